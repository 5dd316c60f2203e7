//! Byte streams to workers, direct or through a SOCKS5 proxy.

use std::{
    error::Error,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt as _, future::BoxFuture};
use hyper::Uri;
use hyper_util::client::legacy::connect::{HttpConnector, proxy::SocksV5};
use tokio::io::{AsyncRead, AsyncReadExt as _, AsyncWrite, AsyncWriteExt as _};
use tower::ServiceExt as _;

use super::find_root_cause;
use crate::ClientError;

/// Allows two lost SYN packets. A proxy has no such limit, because Tor can take longer to build a circuit.
const DIRECT_CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const SOCKS_VERSION: u8 = 5;
const USERNAME_METHOD: u8 = 2;

/// A reliable stream of bytes in both directions.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for S {}

/// Streams with different ids must not share a path through an anonymity network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CircuitId(u128);

impl CircuitId {
    /// Draws a random id.
    pub fn generate() -> Self {
        Self(rand::random())
    }
}

/// Opens the streams of a client. A program can supply its own, for example to emulate a network.
pub trait Dialer: Send + Sync {
    /// Connects to the host and the port of `destination`.
    fn open_stream(&self, destination: Uri, circuit: CircuitId) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>>;
}

/// Returns a dialer that uses the SOCKS5 proxy at `proxy_address`, or direct TCP connections without one.
pub fn create_dialer(proxy_address: Option<&str>) -> Result<Arc<dyn Dialer>, ClientError> {
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    let Some(address) = proxy_address else {
        connector.set_connect_timeout(Some(DIRECT_CONNECT_TIMEOUT));
        return Ok(Arc::new(DirectDialer(connector)));
    };
    let proxy = format!("socks5h://{address}").parse::<Uri>().ok().filter(|proxy| proxy.port().is_some());
    let proxy = proxy
        .ok_or_else(|| ClientError::Configuration(format!("the proxy address is {address:?}, expected host:port")))?;
    Ok(Arc::new(ProxyDialer { proxy, connector, omits_credentials: AtomicBool::new(false) }))
}

/// Keeps the root cause and its kind.
fn convert_error(error: impl Error + 'static) -> io::Error {
    let cause = find_root_cause(&error);
    io::Error::new(cause.downcast_ref().map_or(io::ErrorKind::Other, io::Error::kind), cause.to_string())
}

struct DirectDialer(HttpConnector);

impl Dialer for DirectDialer {
    fn open_stream(&self, destination: Uri, _: CircuitId) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let stream = self.0.clone().oneshot(destination);
        async { Ok(Box::new(stream.await.map_err(convert_error)?.into_inner()) as _) }.boxed()
    }
}

struct ProxyDialer {
    proxy: Uri,
    connector: HttpConnector,
    /// Set once the proxy has refused the username method. Tor always accepts it.
    omits_credentials: AtomicBool,
}

impl ProxyDialer {
    /// Tor uses a separate circuit for each distinct pair of credentials.
    async fn open_tunnel(&self, destination: Uri, circuit: Option<CircuitId>) -> io::Result<Box<dyn ByteStream>> {
        let mut socks = SocksV5::new(self.proxy.clone(), self.connector.clone());
        if let Some(CircuitId(id)) = circuit {
            socks = socks.with_auth(format!("{id:032x}"), "septet".to_owned());
        }
        Ok(Box::new(socks.oneshot(destination).await.map_err(convert_error)?.into_inner()))
    }

    /// Offers the username method of RFC 1928, and returns whether the proxy refuses it.
    ///
    /// `hyper_util` offers only that method if it has credentials, and does not export the type of the resulting error.
    async fn refuses_credentials(&self) -> io::Result<bool> {
        let mut stream = self.connector.clone().oneshot(self.proxy.clone()).await.map_err(convert_error)?.into_inner();
        stream.write_all(&[SOCKS_VERSION, 1, USERNAME_METHOD]).await?;
        let [version, method] = stream.read_u16().await?.to_be_bytes();
        Ok(version == SOCKS_VERSION && method != USERNAME_METHOD)
    }
}

impl Dialer for ProxyDialer {
    fn open_stream(&self, destination: Uri, circuit: CircuitId) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let open_stream = async move {
            if !self.omits_credentials.load(Ordering::Relaxed) {
                let result = self.open_tunnel(destination.clone(), Some(circuit)).await;
                if result.is_ok() || !self.refuses_credentials().await? {
                    return result;
                }
                self.omits_credentials.store(true, Ordering::Relaxed);
            }
            self.open_tunnel(destination, None).await
        };
        open_stream.boxed()
    }
}
