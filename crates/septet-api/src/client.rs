//! The HTTP client of one worker.

use std::{
    error::Error,
    iter,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use reqwest::{Certificate, Client, RequestBuilder, Response, header::CONTENT_TYPE, redirect};
use septet_crypto::Digest;
use septet_ledger::{CommitCertificate, NoteTag, Payment, view::CommittedOperation};
use url::{Host, Url};

use crate::{
    ClientError, HealthyBanks, WalletQuery,
    endpoint::{self, BINARY_MEDIA_TYPE},
    format_submission_path,
    proxy::{create_proxy, refuses_credentials},
    reads::{ReadRequest, ReadResponse},
    response::{decode_error, decode_response},
};

const PROVING_KEY_TIMEOUT: Duration = Duration::from_secs(600);
/// Allows two lost SYN packets. A proxy has no such limit, because Tor can take longer to build a circuit.
const DIRECT_CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

/// How a client reaches banks. Proxy settings in the environment are ignored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientOptions {
    /// `host:port` of a SOCKS5 proxy, which also resolves host names.
    pub proxy_address: Option<String>,
    /// Allows a non-loopback bank without a proxy. That bank then sees the client's address.
    pub allow_direct_connection: bool,
    /// PEM root certificates to trust instead of the system's.
    pub root_certificates: Option<Vec<u8>>,
    /// The time limit of a request, and of each pause in the download of a proving key.
    pub timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        let timeout = Duration::from_secs(15);
        Self { proxy_address: None, allow_direct_connection: false, root_certificates: None, timeout }
    }
}

/// A client of one worker's wallet API. It connects on demand, and clones share the connections.
///
/// A bank can link the requests of one client. Two clients share no connection, TLS session or proxy credentials.
#[derive(Clone, Debug)]
pub struct ApiClient(Arc<ClientState>);

#[derive(Debug)]
struct ClientState {
    base_url: Url,
    options: ClientOptions,
    /// The pool with proxy credentials, and the one without.
    connection_pools: [OnceLock<Result<Client, ClientError>>; 2],
    omits_credentials: AtomicBool,
    healthy_banks: Mutex<Option<HealthyBanks>>,
}

impl ApiClient {
    /// Creates a client of the worker at `base_url`, such as `https://wallet.bank.example`.
    pub fn new(base_url: &str, options: &ClientOptions) -> Result<Self, ClientError> {
        let create_error = |cause| ClientError::Configuration(format!("the bank URL {base_url:?} {cause}"));
        let url = Url::parse(base_url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.ok_or_else(|| create_error("is not an http or https URL"))?;
        if options.proxy_address.is_none() && !options.allow_direct_connection && !is_loopback(&url) {
            return Err(create_error("is not a loopback address: set a SOCKS5 proxy, or allow direct connections"));
        }
        options.proxy_address.as_deref().map(|address| create_proxy(address, false)).transpose()?;
        options.root_certificates.as_deref().map(parse_certificates).transpose()?;
        Ok(Self(Arc::new(ClientState {
            base_url: url,
            options: options.clone(),
            connection_pools: Default::default(),
            omits_credentials: AtomicBool::new(false),
            healthy_banks: Mutex::default(),
        })))
    }

    /// Returns the base URL, without a trailing slash.
    pub fn get_url(&self) -> &str {
        self.0.base_url.as_str().trim_end_matches('/')
    }

    /// Submits `payment` and returns its unverified certificate. Submitting again, to any bank, is always safe.
    pub async fn submit_payment(&self, payment: &Payment) -> Result<CommitCertificate, ClientError> {
        self.submit_with_hold(payment, Duration::ZERO).await
    }

    /// Like [`Self::submit_payment`], but the bank starts `payment` only if no other bank has within `hold`.
    pub async fn submit_with_hold(&self, payment: &Payment, hold: Duration) -> Result<CommitCertificate, ClientError> {
        let url = format!("{}{}", self.get_url(), format_submission_path(hold));
        let build_request =
            |pool: Client| pool.post(&url).header(CONTENT_TYPE, BINARY_MEDIA_TYPE).body(payment.to_bytes());
        let response = self.send_request(build_request).await?;
        decode_response(200, &read_body(response, endpoint::PAYMENTS.max_response_bytes, |_, _| {}).await?)
    }

    /// Returns the bank's unverified answer to `query`.
    pub async fn send_query<Q: WalletQuery>(&self, query: &Q) -> Result<Q::Output, ClientError> {
        let url = format!("{}{}", self.get_url(), query.to_path());
        let response = self.send_request(|pool| pool.get(&url)).await?;
        decode_response(200, &read_body(response, Q::ENDPOINT.max_response_bytes, |_, _| {}).await?)
    }

    /// Returns the banks that the worker reported as healthy in its latest response with such a report.
    pub fn get_healthy_banks(&self) -> Option<HealthyBanks> {
        *self.0.healthy_banks.lock()
    }

    /// Returns the bank's unverified part of private reads.
    pub async fn send_reads(&self, request: &ReadRequest) -> Result<ReadResponse, ClientError> {
        let url = format!("{}{}", self.get_url(), endpoint::READS.path);
        let build_request =
            |pool: Client| pool.post(&url).header(CONTENT_TYPE, BINARY_MEDIA_TYPE).body(request.to_bytes());
        let response = self.send_request(build_request).await?;
        decode_response(200, &read_body(response, endpoint::READS.max_response_bytes, |_, _| {}).await?)
    }

    /// Returns the bank's unverified recent operations with `tag`, for which it waits up to ten seconds.
    pub async fn wait_for_tag(&self, tag: &NoteTag) -> Result<Vec<CommittedOperation>, ClientError> {
        let url = format!("{}{}{tag}", self.get_url(), endpoint::TAG.get_prefix());
        let response = self.send_request(|pool| pool.get(&url)).await?;
        decode_response(200, &read_body(response, endpoint::TAG.max_response_bytes, |_, _| {}).await?)
    }

    /// Downloads a proving key, which the caller checks against `hash`.
    ///
    /// `report_progress` receives the number of bytes so far and the total that the bank announced.
    pub async fn download_proving_key(
        &self,
        hash: &Digest,
        report_progress: impl FnMut(u64, Option<u64>),
    ) -> Result<Vec<u8>, ClientError> {
        let url = format!("{}{}{hash}", self.get_url(), endpoint::PROVING_KEY.get_prefix());
        let build_request = |pool: Client| pool.get(&url).timeout(PROVING_KEY_TIMEOUT);
        let response = self.send_request(build_request).await?;
        read_body(response, endpoint::PROVING_KEY.max_response_bytes, report_progress).await
    }

    /// Sends a request, without proxy credentials if the proxy supports no authentication. Tor always accepts them.
    async fn send_request(&self, build_request: impl Fn(Client) -> RequestBuilder) -> Result<Response, ClientError> {
        loop {
            let omits_credentials = self.0.omits_credentials.load(Ordering::Relaxed);
            let request = build_request(self.get_connection_pool(omits_credentials)?);
            match request.send().await.map_err(convert_error) {
                Err(ClientError::Connection(_))
                    if !omits_credentials && self.has_proxy_without_authentication().await =>
                {
                    self.0.omits_credentials.store(true, Ordering::Relaxed);
                }
                Ok(response) => {
                    if let Some(banks) = HealthyBanks::from_headers(response.headers()) {
                        *self.0.healthy_banks.lock() = Some(banks);
                    }
                    return Ok(response);
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn has_proxy_without_authentication(&self) -> bool {
        let ClientOptions { proxy_address: Some(address), timeout, .. } = &self.0.options else { return false };
        matches!(tokio::time::timeout(*timeout, refuses_credentials(address)).await, Ok(Ok(true)))
    }

    fn get_connection_pool(&self, omits_credentials: bool) -> Result<Client, ClientError> {
        let pool = &self.0.connection_pools[usize::from(omits_credentials)];
        pool.get_or_init(|| self.create_connection_pool(omits_credentials)).clone()
    }

    fn create_connection_pool(&self, omits_credentials: bool) -> Result<Client, ClientError> {
        let ClientState { base_url, options, .. } = &*self.0;
        // A redirect would let a bank choose another host for the client to contact.
        let mut builder = Client::builder().no_proxy().redirect(redirect::Policy::none());
        builder = match &options.proxy_address {
            Some(address) => builder.proxy(create_proxy(address, omits_credentials)?),
            None => builder.connect_timeout(DIRECT_CONNECT_TIMEOUT),
        };
        if let Some(pem) = &options.root_certificates {
            builder = builder.tls_certs_only(parse_certificates(pem)?);
        } else if base_url.scheme() == "http" {
            // Avoids reading the system's certificates.
            builder = builder.tls_certs_only([]);
        }
        let client = builder.timeout(options.timeout).read_timeout(options.timeout).build();
        client.map_err(|error| ClientError::Configuration(describe_root_cause(&error)))
    }
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

fn parse_certificates(pem: &[u8]) -> Result<Vec<Certificate>, ClientError> {
    let certificates = Certificate::from_pem_bundle(pem).ok().filter(|certificates| !certificates.is_empty());
    certificates.ok_or_else(|| ClientError::Configuration("the root certificates are not in PEM format".to_owned()))
}

/// The outer errors name the URL, which can contain a nullifier.
fn describe_root_cause(error: &(dyn Error + 'static)) -> String {
    iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error).to_string()
}

fn convert_error(error: reqwest::Error) -> ClientError {
    let cause = describe_root_cause(&error);
    if error.is_connect() { ClientError::Connection(cause) } else { ClientError::Transport(cause) }
}

/// Returns the body of a response with status 200.
async fn read_body(
    mut response: Response,
    size_limit: usize,
    mut report_progress: impl FnMut(u64, Option<u64>),
) -> Result<Vec<u8>, ClientError> {
    let (status, total_size) = (response.status().as_u16(), response.content_length());
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(convert_error)? {
        if body.len() + chunk.len() > size_limit {
            return Err(ClientError::InvalidResponse(format!("the body exceeds {size_limit} bytes")));
        }
        body.extend_from_slice(&chunk);
        report_progress(body.len() as u64, total_size);
    }
    if status == 200 { Ok(body) } else { Err(decode_error(status, &body)) }
}
