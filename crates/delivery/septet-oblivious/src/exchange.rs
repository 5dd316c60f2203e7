//! One request on a connection, with limits on its time and on the size of its response.

use std::time::Duration;

use axum::{
    body::{Body, HttpBody as _},
    http::{Request, Response},
};
use bytes::Bytes;
use septet_api::{ClientError, transport::Connection};
use tokio::time::timeout;

use crate::{BodyError, read_body};

pub(crate) fn create_timeout_error() -> ClientError {
    ClientError::Transport("operation timed out".into())
}

/// Puts the URL of `connection` before the path of `request`.
pub(crate) fn to_absolute_request(
    connection: &Connection,
    mut request: Request<Bytes>,
) -> Result<Request<Bytes>, ClientError> {
    let uri = format!("{}{}", connection.get_url(), request.uri());
    *request.uri_mut() = uri.parse().map_err(|error| ClientError::Configuration(format!("{uri:?}: {error}")))?;
    Ok(request)
}

/// Sends `request`, whose URI is a path, on `connection`, and reads a response of up to `max_size` bytes.
///
/// A request that is still unanswered after `time_limit` discards the connection, which may have broken silently.
/// `reserve_body` receives the largest size that the body can have, and its result is held while the body arrives.
pub async fn send_bounded_request<R>(
    connection: &Connection,
    request: Request<Bytes>,
    max_size: usize,
    time_limit: Duration,
    reserve_body: impl FnOnce(usize) -> Result<R, ClientError>,
) -> Result<Response<Bytes>, ClientError> {
    let request = to_absolute_request(connection, request)?;
    let exchange = async {
        let (head, body) = connection.send_request(request.map(Into::into)).await?.into_parts();
        let _reservation = reserve_body(body.size_hint().upper().unwrap_or(u64::MAX).min(max_size as u64) as usize)?;
        match read_body(Body::new(body), max_size).await {
            Ok(body) => Ok(Response::from_parts(head, body)),
            Err(error @ BodyError::Incomplete) => Err(ClientError::Transport(error.to_string())),
            Err(error @ BodyError::TooLarge(_)) => Err(ClientError::InvalidResponse(error.to_string())),
        }
    };
    timeout(time_limit, exchange).await.unwrap_or_else(|_| {
        connection.discard();
        Err(create_timeout_error())
    })
}
