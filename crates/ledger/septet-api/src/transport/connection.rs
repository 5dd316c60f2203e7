//! One HTTP/2 connection, which opens on demand and carries all requests of a client.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering},
};

use bytes::Bytes;
use http_body_util::Full;
use hyper::{
    Request, Response, Uri,
    body::Incoming,
    client::conn::{http1, http2},
    header::HOST,
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::sync::Mutex;

use super::{CircuitId, Route, WorkerStream, convert_transport_error};
use crate::ClientError;

type Body = Full<Bytes>;

enum Sender {
    Http2(http2::SendRequest<Body>),
    /// A gateway without HTTP/2 gets one connection for each request.
    Http1(http1::SendRequest<Body>),
}

/// The HTTP connection to one server. It opens on demand, and again after a failure.
pub struct Connection {
    pub(crate) route: Arc<Route>,
    circuit: CircuitId,
    /// The bytes that have arrived on any of its streams since this value was reset.
    pub(crate) received_size: Arc<AtomicUsize>,
    /// Held while connecting, so that concurrent requests open one connection.
    sender: Mutex<Option<http2::SendRequest<Body>>>,
    has_used_http2: AtomicBool,
}

impl Connection {
    /// Returns a connection that is not open yet.
    pub fn new(route: Arc<Route>) -> Self {
        Self {
            route,
            circuit: CircuitId::generate(),
            received_size: Arc::default(),
            sender: Mutex::default(),
            has_used_http2: false.into(),
        }
    }

    /// Returns the server's base URL, without a trailing slash.
    pub fn get_url(&self) -> &str {
        self.route.get_url()
    }

    /// Connects, unless the connection is open.
    pub async fn open(&self) -> Result<(), ClientError> {
        self.acquire_sender().await.map(drop)
    }

    /// Returns whether a request would need no handshake.
    pub fn is_open(&self) -> bool {
        self.sender.try_lock().is_ok_and(|sender| sender.as_ref().is_some_and(|sender| !sender.is_closed()))
    }

    /// Returns whether the server has ever accepted HTTP/2, without which [`Self::open`] gains nothing.
    pub fn has_used_http2(&self) -> bool {
        self.has_used_http2.load(Ordering::Relaxed)
    }

    /// Makes the next request open a new connection. Requests in flight continue on the old one.
    pub fn discard(&self) {
        // A request that holds the lock is connecting already.
        drop(self.sender.try_lock().map(|mut sender| sender.take()));
    }

    /// Sends `request`, whose URI is absolute.
    pub async fn send_request(&self, mut request: Request<Body>) -> Result<Response<Incoming>, ClientError> {
        // The server may have just closed an idle connection. A request that was not sent then gets a new one.
        let mut may_reconnect = true;
        loop {
            let mut error = match self.acquire_sender().await? {
                Sender::Http1(mut sender) => {
                    return sender.send_request(convert_to_origin_form(request)).await.map_err(convert_transport_error);
                }
                Sender::Http2(mut sender) => match sender.try_send_request(request).await {
                    Ok(response) => return Ok(response),
                    Err(error) => error,
                },
            };
            self.discard();
            match error.take_message().filter(|_| std::mem::take(&mut may_reconnect)) {
                Some(unsent_request) => request = unsent_request,
                None => return Err(convert_transport_error(error.into_error())),
            }
        }
    }

    async fn acquire_sender(&self) -> Result<Sender, ClientError> {
        let mut shared_sender = self.sender.lock().await;
        if let Some(sender) = shared_sender.as_ref().filter(|sender| !sender.is_closed()) {
            return Ok(Sender::Http2(sender.clone()));
        }
        let stream = self.route.open_counted_stream(self.circuit, self.received_size.clone()).await;
        let WorkerStream { stream, supports_http2 } =
            stream.map_err(|error| ClientError::Connection(error.to_string()))?;
        let stream = TokioIo::new(stream);
        if !supports_http2 {
            let (sender, connection) = http1::handshake(stream).await.map_err(convert_transport_error)?;
            tokio::spawn(connection);
            return Ok(Sender::Http1(sender));
        }
        let mut builder = http2::Builder::new(TokioExecutor::new());
        // A late response to a cancelled request can count as such an error, and the default limit closes the connection.
        builder.max_local_error_reset_streams(None);
        let (sender, connection) = builder.handshake(stream).await.map_err(convert_transport_error)?;
        tokio::spawn(connection);
        self.has_used_http2.store(true, Ordering::Relaxed);
        Ok(Sender::Http2(shared_sender.insert(sender).clone()))
    }
}

/// Moves the authority of the URI to the `Host` header, as HTTP/1.1 requires.
fn convert_to_origin_form(mut request: Request<Body>) -> Request<Body> {
    let uri = std::mem::take(request.uri_mut()).into_parts();
    let host = uri.authority.and_then(|authority| authority.as_str().try_into().ok());
    request.headers_mut().extend(host.map(|host| (HOST, host)));
    *request.uri_mut() = uri.path_and_query.map(Uri::from).unwrap_or_default();
    request
}
