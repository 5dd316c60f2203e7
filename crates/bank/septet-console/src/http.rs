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

use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    model::MAX_DOCUMENT_BYTES,
    service::{Console, results::ExportedFile},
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

pub(crate) async fn add_security_headers(State(console): ConsoleState, request: Request, next: Next) -> Response {
    let mut response = next.run(request).await;
    let transport_header =
        console.directory.config.console.tls.as_ref().map(|_| ("strict-transport-security", "max-age=31536000"));
    for (name, value) in SECURITY_HEADERS.into_iter().chain(transport_header) {
        response.headers_mut().insert(HeaderName::from_static(name), HeaderValue::from_static(value));
    }
    metrics::counter!("septet_console_responses_total", "status" => response.status().as_str().to_owned()).increment(1);
    response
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
