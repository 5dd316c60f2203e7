//! The host's API. It is the same behind the gateway and on a direct connection, and logs no request.

use std::sync::Arc;

use axum::{
    Extension, Router,
    body::{Body, HttpBody as _},
    http::{StatusCode, header},
    response::{IntoResponse as _, Response},
    routing::post,
};
use metrics::counter;
use septet_api::endpoint::{BINARY_MEDIA_TYPE, JSON_MEDIA_TYPE};
use septet_http::ConnectionHandle;
use septet_mailbox::{DIRECTORY_VERSION_HEADER, GetDirectory, HostRequest, Refusal, RefusalCode, SNAPSHOT_SIZES};
use septet_oblivious::{BodyError, read_body};

use crate::Host;

/// The largest snapshot, and the rest of its request.
const MAX_REQUEST_BYTES: usize = SNAPSHOT_SIZES[SNAPSHOT_SIZES.len() - 1] + 1_024;

fn encode_refusal(refusal: &Refusal) -> Response {
    let status = StatusCode::from_u16(refusal.code.get_status()).expect("every code has a valid status");
    (status, [(header::CONTENT_TYPE, JSON_MEDIA_TYPE)], refusal.to_bytes()).into_response()
}

async fn read_request<R: HostRequest>(body: Body, max_size: usize) -> Result<R, Refusal> {
    let bytes = read_body(body, max_size).await.map_err(|error| match error {
        BodyError::TooLarge(_) => Refusal::new(RefusalCode::TooLarge, error),
        BodyError::Incomplete => Refusal::new(RefusalCode::MalformedRequest, error),
    })?;
    R::from_bytes(&bytes).map_err(|error| Refusal::new(RefusalCode::MalformedRequest, error))
}

fn create_route<R: HostRequest, F: Future<Output = Result<R::Response, Refusal>> + Send + 'static>(
    host: &Arc<Host>,
    answer_request: fn(Arc<Host>, R) -> F,
) -> Router {
    let host = host.clone();
    let handler = async move |Extension(connection): Extension<ConnectionHandle>, body: Body| {
        let answer = async {
            let permit = host.request_permits.try_acquire();
            let _permit =
                permit.map_err(|_| Refusal::new(RefusalCode::Overloaded, "the host has too many open requests"))?;
            let max_size = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_REQUEST_BYTES as u64) as usize;
            let _reservation = connection.reserve_bytes(max_size);
            answer_request(host.clone(), read_request(body, max_size).await?).await
        };
        let mut response = match answer.await {
            Ok(response) => {
                ([(header::CONTENT_TYPE, BINARY_MEDIA_TYPE)], R::encode_response(&response)).into_response()
            }
            Err(refusal) => {
                counter!("septet_mailbox_refusals_total", "code" => format!("{:?}", refusal.code)).increment(1);
                encode_refusal(&refusal)
            }
        };
        let version = host.ledger.banks.get_directory().map_or(0, |directory| directory.version);
        response.headers_mut().insert(DIRECTORY_VERSION_HEADER, version.into());
        counter!("septet_mailbox_requests_total", "path" => R::PATH).increment(1);
        response
    };
    Router::new().route(R::PATH, post(handler))
}

pub fn create_router(host: &Arc<Host>) -> Router {
    let routes = [
        create_route(host, |host, request| async move { host.mailboxes.write_message(request).await }),
        create_route(host, |host, request| async move { host.mailboxes.answer_owner(request).await }),
        create_route(host, |host, request| async move { host.ledger.get_context(request).await }),
        create_route(host, |host, GetDirectory| async move {
            Ok(host.ledger.banks.get_directory().map(|directory| directory.get_proof().clone()))
        }),
        create_route(host, |host, request| async move { host.ledger.get_parameters(request).await }),
        create_route(host, |host, request| async move { host.ledger.get_tile(request).await }),
        create_route(host, |host, request| async move { host.ledger.get_freeze_changes(request).await }),
        create_route(host, |host, request| async move { host.ledger.get_freeze_shards(request).await }),
        create_route(host, |host, request| async move { host.ledger.get_public_note_filter(request).await }),
    ];
    let refuse_request =
        async || encode_refusal(&Refusal::new(RefusalCode::NotFound, "the host has no such path and method"));
    let api = routes
        .into_iter()
        .fold(Router::new(), Router::merge)
        .fallback(refuse_request)
        .method_not_allowed_fallback(refuse_request);
    host.gateway.create_router(api.clone()).merge(api)
}
