//! An HTTP/1.1 and HTTP/2 server with optional TLS, timeouts, and limits on connections and memory.
//!
//! Client addresses are discarded when a connection is accepted, so no handler or log can record them. Only the
//! function that admits a connection sees one.

mod connections;
mod handlers;
mod output;
mod service;
mod tls;
mod upload;

use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::Context as _;
use axum::{Router, http::Extensions};
use rustix::process::{Resource, getrlimit};
use tokio::{
    net::{TcpListener, TcpSocket},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout},
};

use self::{connections::ConnectionTable, service::Service};
pub use self::{
    connections::{BufferReservation, ConnectionHandle},
    tls::{TlsIdentity, check_certificate_host, check_private_key},
};

const LISTEN_BACKLOG: u32 = 4096;
/// A failure to accept connections is logged at most once in this time.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// While a client waits at the connection limit, further connections are evicted at this interval.
const EVICTION_INTERVAL: Duration = Duration::from_millis(10);
/// This many evictions drain all connections, so that slow requests cannot hold the limit for long.
const EVICTIONS_PER_FULL_DRAIN: usize = 128;
/// The file descriptors that connections leave to the process's files and links, unless they are over half of its limit.
const RESERVED_DESCRIPTOR_COUNT: u64 = 2048;

/// The resource limits of one server.
#[derive(Clone, Copy, Debug)]
pub struct HttpLimits {
    /// At this number of connections, a new one waits until an idle one is closed or an active one is drained.
    pub max_connections: usize,
    /// Maximum number of concurrent requests on one HTTP/2 connection.
    pub max_streams_per_connection: u32,
    /// The memory for requests and unsent responses. Beyond it, the connection that holds the most is closed.
    pub max_buffered_bytes: usize,
    /// Time for the TLS handshake, for the headers of a request, between requests, and for the client to read output.
    pub idle_timeout: Duration,
    /// Time from the headers of a request to those of its response, after which the status is 408.
    /// Each KiB that has arrived of a body of 4 KiB or more adds a second, for at most 128 KiB.
    pub request_timeout: Duration,
    /// Time for the requests of a drained connection to finish. It must exceed the longest wait of a handler.
    pub drain_timeout: Duration,
}

impl Default for HttpLimits {
    fn default() -> Self {
        Self {
            max_connections: 512,
            max_streams_per_connection: 128,
            max_buffered_bytes: 1 << 30,
            idle_timeout: Duration::from_secs(30),
            request_timeout: Duration::from_secs(300),
            drain_timeout: Duration::from_secs(5),
        }
    }
}

/// A response extension: the body's bytes exist anyway, so they do not count toward `max_buffered_bytes`.
#[derive(Clone, Copy, Debug)]
pub struct SharedBody;

/// A bound listener.
pub struct HttpServer {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<TlsIdentity>,
    limits: HttpLimits,
}

impl HttpServer {
    /// Binds `address`, inside a tokio runtime. Without `tls`, HTTP/2 needs prior knowledge.
    pub fn bind(address: SocketAddr, tls: Option<TlsIdentity>, mut limits: HttpLimits) -> anyhow::Result<Self> {
        if let Some(file_limit) = getrlimit(Resource::Nofile).current {
            let available_count = file_limit - RESERVED_DESCRIPTOR_COUNT.min(file_limit / 2);
            limits.max_connections = limits.max_connections.min(available_count as usize);
        }
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_nodelay(true)?;
        let listener = socket.bind(address).and_then(|()| socket.listen(LISTEN_BACKLOG));
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { address: listener.local_addr()?, listener, tls, limits })
    }

    /// Returns the bound address, with the assigned port if the requested port was 0.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the connection limit, which the process's file limit can have lowered.
    pub fn get_max_connections(&self) -> usize {
        self.limits.max_connections
    }

    /// Answers requests with `router`. Dropping the future closes the listener.
    pub async fn serve(self, router: Router) -> Infallible {
        self.serve_admitted_clients(router, |_| Some(())).await
    }

    /// Like [`Self::serve`]. A connection is closed at once if `admit_client` returns `None` for its address.
    ///
    /// Otherwise that value lives as long as the connection, and each request has a clone of it as an extension.
    pub async fn serve_admitted_clients<T: Clone + Send + Sync + 'static>(
        self,
        router: Router,
        admit_client: impl Fn(IpAddr) -> Option<T>,
    ) -> Infallible {
        let Self { listener, address, tls, limits } = self;
        let permits = Arc::new(Semaphore::new(limits.max_connections));
        let connections = ConnectionTable::new(limits.max_buffered_bytes, address.port());
        let evict_connections =
            || connections.evict_connections(limits.max_connections.div_ceil(EVICTIONS_PER_FULL_DRAIN));
        let service = Arc::new(Service { router: router.with_state(()), tls, limits });
        let mut last_warning_time = None;
        loop {
            let (stream, client) = match listener.accept().await {
                Ok((stream, address)) => (stream, admit_client(address.ip())),
                Err(error) => {
                    if last_warning_time.is_none_or(|time: Instant| time.elapsed() >= WARNING_INTERVAL) {
                        tracing::warn!(%error, "cannot accept an HTTP connection");
                        last_warning_time = Some(Instant::now());
                    }
                    evict_connections();
                    sleep(EVICTION_INTERVAL).await;
                    continue;
                }
            };
            let Some(client) = client else { continue };
            let mut extensions = Extensions::new();
            extensions.insert(client);
            let permit = acquire_permit(&permits, evict_connections).await;
            let registration = connections.register_connection();
            let service = service.clone();
            tokio::spawn(async move {
                service.serve_stream(stream, &registration.handle, &registration.signals, extensions).await;
                drop((registration, permit));
            });
        }
    }
}

async fn acquire_permit(permits: &Arc<Semaphore>, evict_connections: impl Fn()) -> OwnedSemaphorePermit {
    loop {
        if permits.available_permits() == 0 {
            evict_connections();
        }
        if let Ok(permit) = timeout(EVICTION_INTERVAL, permits.clone().acquire_owned()).await {
            return permit.expect("the semaphore is never closed");
        }
    }
}
