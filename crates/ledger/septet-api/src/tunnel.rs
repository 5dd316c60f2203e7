//! An indirect way to a worker, such as through relays.

use std::sync::{Arc, atomic::AtomicUsize};

use bytes::Bytes;
use futures::future::BoxFuture;
use hyper::{Request, Response};

use crate::ClientError;

/// What a [`Tunnel`] needs besides the request.
pub struct TunnelOptions {
    /// Set by a caller that repeats the request itself. It selects one of the tunnel's routes, and 0 is the preferred one.
    pub route_index: Option<usize>,
    /// The tunnel adds the bytes of the response to it as they arrive.
    pub received_size: Arc<AtomicUsize>,
}

/// Carries the requests of an [`ApiClient`](crate::ApiClient), with its own limits on their time and size.
pub trait Tunnel: Send + Sync {
    /// Returns whether a slow link may still be sending the padded requests of this or another tunnel.
    fn may_be_uploading(&self) -> bool;

    /// Returns the worker's response to `request`, whose URI is a path.
    ///
    /// It fails with [`ClientError::Connection`] only if none of its routes has accepted a connection.
    fn send_request(
        &self,
        request: Request<Bytes>,
        options: TunnelOptions,
    ) -> BoxFuture<'_, Result<Response<Bytes>, ClientError>>;
}
