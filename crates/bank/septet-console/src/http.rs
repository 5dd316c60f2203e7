//! The parts of HTTP handling that the operator API and the web pages share.

use std::{
    io::{self, BufWriter, Write},
    sync::Arc,
};

use axum::{
    Json,
    body::Body,
    extract::{
        FromRequestParts, Request, State,
        multipart::{MultipartError, MultipartRejection},
        rejection::{FormRejection, JsonRejection, PathRejection, QueryRejection},
    },
    http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use septet_table::MAX_FILE_BYTES;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    model::MAX_DOCUMENT_BYTES,
    service::{Console, ExportedFile},
};

pub(crate) type ConsoleState = State<Arc<Console>>;

/// Fits the largest document and the largest target file in Base64.
pub(crate) const MAX_UPLOAD_BYTES: usize = (MAX_DOCUMENT_BYTES + MAX_FILE_BYTES) / 3 * 4 + (1 << 20);
const DOWNLOAD_CHUNK_BYTES: usize = 256 << 10;

const SECURITY_HEADERS: [(&str, &str); 6] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
         form-action 'self'; base-uri 'none'; frame-ancestors 'none'",
    ),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "no-referrer"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("cache-control", "no-store"),
];

/// Returns whether browsers may send this console's cookies only over TLS or to their own machine.
///
/// A production console without a certificate listens on loopback, where it cannot tell whether a proxy terminates TLS.
pub(crate) fn requires_https(console: &Console) -> bool {
    console.directory.config.console.tls.is_some() || console.genesis.test_network.is_none()
}

pub(crate) async fn add_security_headers(State(console): ConsoleState, request: Request, next: Next) -> Response {
    let is_https = requires_https(&console) || get_header(request.headers(), "x-forwarded-proto") == Some("https");
    let mut response = next.run(request).await;
    let transport_header = is_https.then_some(("strict-transport-security", "max-age=31536000"));
    for (name, value) in SECURITY_HEADERS.into_iter().chain(transport_header) {
        response.headers_mut().insert(HeaderName::from_static(name), HeaderValue::from_static(value));
    }
    for (_, cookie) in response.headers_mut().iter_mut().filter(|(name, _)| is_https && *name == header::SET_COOKIE) {
        *cookie = HeaderValue::from_bytes(&[cookie.as_bytes(), b"; Secure"].concat()).expect("both parts are valid");
    }
    metrics::counter!("septet_console_responses_total", "status" => response.status().as_str().to_owned()).increment(1);
    response
}

/// Runs the request in its own task, which ends if the request is cancelled.
///
/// The server polls all requests of an HTTP/2 connection in one task, which a handler's `block_in_place` would suspend.
pub(crate) async fn spawn_handler(request: Request, next: Next) -> Response {
    AbortOnDropHandle::new(tokio::spawn(next.run(request)))
        .await
        .unwrap_or_else(|error| ConsoleError::from(anyhow::Error::from(error)).into_response())
}

pub(crate) fn get_header(headers: &HeaderMap, name: impl header::AsHeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

/// Refuses an upload by its declared size, before any of it is read.
pub(crate) fn check_upload_size(headers: &HeaderMap) -> Result<()> {
    let size: usize = get_header(headers, header::CONTENT_LENGTH).and_then(|text| text.parse().ok()).unwrap_or(0);
    let [document_limit, targets_limit] = [MAX_DOCUMENT_BYTES >> 20, MAX_FILE_BYTES >> 20];
    require!(
        size <= MAX_UPLOAD_BYTES,
        TooLarge,
        "the limits are {document_limit} MiB for the document and {targets_limit} MiB for the targets"
    );
    Ok(())
}

impl IntoResponse for ConsoleError {
    fn into_response(self) -> Response {
        // The web pages' middleware reads the extension and renders the error as a page.
        (self.code.to_http_status(), axum::Extension(self.clone()), Json(self)).into_response()
    }
}

macro_rules! convert_rejections {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for ConsoleError {
            fn from(rejection: $rejection) -> Self {
                let is_too_large = rejection.status() == StatusCode::PAYLOAD_TOO_LARGE;
                let code = if is_too_large { ErrorCode::TooLarge } else { ErrorCode::InvalidInput };
                code.with_message(rejection.body_text())
            }
        }
    )*};
}
convert_rejections!(FormRejection, JsonRejection, MultipartError, MultipartRejection, PathRejection, QueryRejection);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ConsoleError))]
pub(crate) struct Path<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ConsoleError))]
pub(crate) struct Query<T>(pub T);

struct ChannelWriter(mpsc::Sender<io::Result<Vec<u8>>>);

impl Write for ChannelWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(DOWNLOAD_CHUNK_BYTES)];
        self.0.blocking_send(Ok(chunk.to_vec())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl IntoResponse for ExportedFile {
    fn into_response(self) -> Response {
        let (sender, mut receiver) = mpsc::channel(4);
        tokio::task::spawn_blocking(move || {
            let mut output = BufWriter::with_capacity(DOWNLOAD_CHUNK_BYTES, ChannelWriter(sender.clone()));
            if let Err(error) = (self.write_content)(&mut output).and_then(|()| Ok(output.flush()?)) {
                tracing::warn!("a download was aborted: {error:#}");
                // This aborts the response, so that the client cannot take a truncated file for a complete one.
                let _ = sender.blocking_send(Err(io::Error::other(error)));
            }
        });
        let encoded_name: String = self.name.bytes().map(|byte| format!("%{byte:02X}")).collect();
        let headers = [
            (header::CONTENT_TYPE, self.media_type.to_owned()),
            (header::CONTENT_DISPOSITION, format!("attachment; filename*=UTF-8''{encoded_name}")),
        ];
        (headers, Body::from_stream(futures::stream::poll_fn(move |context| receiver.poll_recv(context))))
            .into_response()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::{Router, middleware::from_fn, routing::get};
    use septet_http::{HttpLimits, HttpServer};
    use tokio::sync::Notify;

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn serves_a_connection_while_one_of_its_handlers_blocks() {
        static IS_BLOCKING: Notify = Notify::const_new();
        static IS_RELEASED: Notify = Notify::const_new();
        let block_until_released = async || {
            IS_BLOCKING.notify_one();
            let release = tokio::time::timeout(Duration::from_secs(60), IS_RELEASED.notified());
            tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(release)).is_ok().to_string()
        };
        let router = Router::new()
            .route("/block", get(block_until_released))
            .route("/release", get(async || IS_RELEASED.notify_one()))
            .layer(from_fn(spawn_handler));
        let server = HttpServer::bind(([127, 0, 0, 1], 0).into(), None, HttpLimits::default()).unwrap();
        let url = format!("http://{}", server.get_address());
        tokio::spawn(server.serve(router));
        let client = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
        let release = async {
            IS_BLOCKING.notified().await;
            client.get(format!("{url}/release")).send().await.unwrap()
        };
        let (response, _) = tokio::join!(client.get(format!("{url}/block")).send(), release);
        assert_eq!(response.unwrap().text().await.unwrap(), "true");
    }
}
