//! The unencrypted errors of relays and gateways, and the checks of a request that both make.

use axum::{
    body::{Body, HttpBody as _},
    http::{StatusCode, header::CONTENT_TYPE, request::Parts},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use septet_http::{BufferReservation, ConnectionHandle};

use crate::{BodyError, message::MAX_ENCAPSULATED_REQUEST_BYTES, read_body, resources::REQUEST_MEDIA_TYPE};

/// An error whose body is JSON with `code` and `message`, as in the wallet API.
#[derive(Clone, Debug)]
pub struct Refusal {
    /// The HTTP status.
    pub status: StatusCode,
    /// The stable name of the cause.
    pub code: &'static str,
    /// The cause, for people.
    pub message: String,
}

impl Refusal {
    /// Returns the refusal with these fields.
    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self { status, code, message: message.to_string() }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.status, axum::Json(serde_json::json!({ "code": self.code, "message": self.message }))).into_response()
    }
}

/// Reads the body of an encapsulated request. It counts toward the server's memory limit until the reservation is dropped.
pub async fn read_encapsulated_request(head: &Parts, body: Body) -> Result<(Bytes, BufferReservation), Refusal> {
    let media_type = head.headers.get(CONTENT_TYPE).map_or(&[][..], |value| value.as_bytes());
    if !media_type.eq_ignore_ascii_case(REQUEST_MEDIA_TYPE.as_bytes()) {
        let message = format!("Content-Type must be {REQUEST_MEDIA_TYPE}");
        return Err(Refusal::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "unsupported_media_type", message));
    }
    let connection: &ConnectionHandle = head.extensions.get().expect("the server gives each request its connection");
    let max_size = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_ENCAPSULATED_REQUEST_BYTES as u64) as usize;
    let reservation = connection.reserve_bytes(max_size);
    match read_body(body, max_size).await {
        Ok(bytes) => Ok((bytes, reservation)),
        Err(error @ BodyError::TooLarge(_)) => {
            Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", error))
        }
        Err(error @ BodyError::Incomplete) => Err(Refusal::new(StatusCode::BAD_REQUEST, "incomplete_request", error)),
    }
}
