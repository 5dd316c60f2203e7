//! Reading an HTTP body with a size limit.

use axum::body::Body;
use bytes::Bytes;
use futures::StreamExt as _;

/// The reason why a body was not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BodyError {
    /// The body exceeds this limit.
    #[error("the body exceeds {0} bytes")]
    TooLarge(usize),
    /// The stream ended before the body did.
    #[error("the body is incomplete")]
    Incomplete,
}

/// Reads `body`, unless it exceeds `max_size`.
///
/// It copies each frame, because a retained frame of one byte would keep a whole read buffer in memory.
pub async fn read_body(body: Body, max_size: usize) -> Result<Bytes, BodyError> {
    let min_size = axum::body::HttpBody::size_hint(&body).lower();
    if min_size > max_size as u64 {
        return Err(BodyError::TooLarge(max_size));
    }
    let (mut frames, mut bytes) = (body.into_data_stream(), Vec::with_capacity(min_size as usize));
    while let Some(frame) = frames.next().await {
        let frame = frame.map_err(|_| BodyError::Incomplete)?;
        if bytes.len() + frame.len() > max_size {
            return Err(BodyError::TooLarge(max_size));
        }
        bytes.extend_from_slice(&frame);
    }
    Ok(bytes.into())
}
