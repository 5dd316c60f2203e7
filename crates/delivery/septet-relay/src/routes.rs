//! The relay's HTTP resources.

use std::{sync::Arc, time::Instant};

use axum::{
    Router,
    extract::{Path, Request, State, rejection::PathRejection},
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse as _, Response},
    routing::{get, post},
};
use metrics::{counter, histogram};
use septet_api::{encode_response, endpoint::BINARY_MEDIA_TYPE};
use septet_crypto::BankId;
use septet_oblivious::{Destination, Refusal, read_encapsulated_request, resources};

use crate::{Relay, clients::ClientConnection};

type RelayState = State<Arc<Relay>>;

pub(crate) fn create_router(relay: Arc<Relay>) -> Router {
    let forward_to_worker =
        async |State(relay): RelayState, path: Result<Path<(String, usize)>, PathRejection>, request| {
            let destination = path.ok().and_then(|Path((bank, worker_index))| {
                Some(Destination::Worker { bank: bank.parse::<BankId>().ok()?, worker_index })
            });
            finish_response(relay.forward_request(destination, request).await)
        };
    let forward_to_host = async |State(relay): RelayState, path: Result<Path<String>, PathRejection>, request| {
        finish_response(relay.forward_request(path.ok().map(|Path(name)| Destination::Host(name)), request).await)
    };
    let refuse_request =
        |status, code, message| async move || finish_response(Err(Refusal::new(status, code, message)));
    Router::new()
        .route(resources::WORKER_ROUTE, post(forward_to_worker))
        .route(resources::HOST_ROUTE, post(forward_to_host))
        .route(
            resources::DISCOVERY_PATH,
            get(async |State(relay): RelayState, request| finish_response(relay.answer_discovery(&request))),
        )
        .fallback(refuse_request(StatusCode::NOT_FOUND, "not_found", "the relay has no resource at this path"))
        .method_not_allowed_fallback(refuse_request(
            StatusCode::METHOD_NOT_ALLOWED,
            "method_not_allowed",
            "the path does not support this HTTP method",
        ))
        .with_state(relay)
}

fn finish_response(result: Result<Response, Refusal>) -> Response {
    let code = result.as_ref().map_or_else(|refusal| refusal.code, |_| "answered");
    counter!("septet_relay_requests_total", "result" => code).increment(1);
    let mut response = result.into_response();
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    if matches!(response.status(), StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
        response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}

fn get_client(request: &Request) -> Arc<ClientConnection> {
    request.extensions().get().cloned().expect("the server gives each request its client")
}

impl Relay {
    fn answer_discovery(&self, request: &Request) -> Result<Response, Refusal> {
        let (client, now) = (get_client(request), Instant::now());
        let _permit = client.admit_request(now)?;
        let document = self.get_document().ok_or_else(|| {
            Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", "the relay knows no service directory")
        })?;
        let body = encode_response(&document);
        client.charge_bytes(body.len(), now);
        Ok(([(header::CONTENT_TYPE, BINARY_MEDIA_TYPE)], body).into_response())
    }

    /// Only the two bodies pass. No header does, so the gateway learns nothing of the client and cannot mark it.
    async fn forward_request(&self, destination: Option<Destination>, request: Request) -> Result<Response, Refusal> {
        let (client, start_time) = (get_client(&request), Instant::now());
        let _permit = client.admit_request(start_time)?;
        let server = destination.and_then(|destination| self.gateways.find_server(&destination)).ok_or_else(|| {
            Refusal::new(StatusCode::NOT_FOUND, "unknown_gateway", "the path names no bank or host of this ledger")
        })?;
        let (head, body) = request.into_parts();
        let (ciphertext, _reservation) = read_encapsulated_request(&head, body).await?;
        drop(head);
        client.charge_bytes(ciphertext.len(), start_time);
        let (head, body) = server.forward_request(ciphertext).await?.into_parts();
        client.charge_bytes(body.len(), Instant::now());
        histogram!("septet_relay_request_duration_seconds").record(start_time.elapsed());
        match head.status {
            StatusCode::OK => Ok(([(header::CONTENT_TYPE, resources::RESPONSE_MEDIA_TYPE)], body).into_response()),
            StatusCode::BAD_REQUEST => Err(Refusal::new(
                StatusCode::BAD_REQUEST,
                "undecryptable_request",
                "the gateway cannot decrypt the request with a key that it accepts today",
            )),
            status => Err(Refusal::new(
                StatusCode::BAD_GATEWAY,
                "gateway_error",
                format!("the gateway answered with HTTP status {}", status.as_u16()),
            )),
        }
    }
}
