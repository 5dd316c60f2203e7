//! The path from a client to one worker: a byte stream, TLS, and one HTTP connection.

mod connection;
mod counting;
mod dialer;
mod pinning;
mod tls;

pub use connection::Connection;
pub use dialer::{ByteStream, CircuitId, Dialer, create_dialer};
pub use tls::seed_tls_generator;

use std::{
    error::Error,
    io, iter,
    sync::{Arc, OnceLock, atomic::AtomicUsize},
};

use hyper::Uri;
use url::{Host, Url};

use self::{counting::CountingStream, tls::TlsSettings};
use crate::{ClientError, ClientOptions};

/// An open stream to a worker, after any TLS handshake.
pub struct WorkerStream {
    /// The plaintext.
    pub stream: Box<dyn ByteStream>,
    /// False if the server's TLS handshake did not select HTTP/2.
    pub supports_http2: bool,
}

/// How to reach one worker. It has no state by which a bank could link two connections.
pub struct Route {
    base_url: Url,
    /// The host and the explicit port.
    destination: Uri,
    tls: Option<TlsSettings>,
    dialer: Arc<dyn Dialer>,
}

impl Route {
    /// Validates `base_url` and `options`. Streams come from `dialer`, usually that of [`create_dialer`].
    pub fn new(base_url: &str, options: &ClientOptions, dialer: Arc<dyn Dialer>) -> Result<Self, ClientError> {
        let create_error = |cause| ClientError::Configuration(format!("the URL {base_url:?} {cause}"));
        let parse_url = || {
            let url = Url::parse(base_url).ok().filter(|url| matches!(url.scheme(), "http" | "https"))?;
            let destination = format!("{}://{}:{}", url.scheme(), url.host()?, url.port_or_known_default()?);
            url.as_str().parse::<Uri>().ok().and(destination.parse::<Uri>().ok()).map(|destination| (url, destination))
        };
        let (url, destination) = parse_url().ok_or_else(|| create_error("is not an http or https URL"))?;
        let host = url.host().expect("the destination has a host");
        if options.proxy_address.is_none() && !options.allow_direct_connection && !is_loopback(&host) {
            return Err(create_error("is not a loopback address: set a SOCKS5 proxy, or allow direct connections"));
        }
        let tls = (url.scheme() == "https").then(|| TlsSettings::new(host, options.root_certificates.as_deref()));
        Ok(Self { tls: tls.transpose()?, base_url: url, destination, dialer })
    }

    /// Returns the base URL, without a trailing slash.
    pub fn get_url(&self) -> &str {
        self.base_url.as_str().trim_end_matches('/')
    }

    /// Connects through `circuit`. A worker without TLS is expected to accept HTTP/2.
    pub async fn open_stream(&self, circuit: CircuitId) -> io::Result<WorkerStream> {
        self.perform_handshake(self.dialer.open_stream(self.destination.clone(), circuit).await?).await
    }

    /// Like [`Self::open_stream`], and adds the bytes that arrive after the handshake to `received_size`.
    async fn open_counted_stream(
        &self,
        circuit: CircuitId,
        received_size: Arc<AtomicUsize>,
    ) -> io::Result<WorkerStream> {
        let (stream, counter) =
            (self.dialer.open_stream(self.destination.clone(), circuit).await?, Arc::new(OnceLock::new()));
        let stream =
            self.perform_handshake(Box::new(CountingStream { stream, received_size: counter.clone() })).await?;
        counter.get_or_init(|| received_size);
        Ok(stream)
    }

    async fn perform_handshake(&self, stream: Box<dyn ByteStream>) -> io::Result<WorkerStream> {
        match &self.tls {
            Some(tls) => tls.perform_handshake(stream).await,
            None => Ok(WorkerStream { stream, supports_http2: true }),
        }
    }
}

fn is_loopback(host: &Host<&str>) -> bool {
    match host {
        Host::Ipv4(address) => address.is_loopback(),
        Host::Ipv6(address) => address.is_loopback(),
        Host::Domain(name) => *name == "localhost",
    }
}

fn find_root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error)
}

pub(crate) fn convert_transport_error(error: hyper::Error) -> ClientError {
    ClientError::Transport(find_root_cause(&error).to_string())
}
