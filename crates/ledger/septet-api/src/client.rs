//! The HTTP client of one worker.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use http_body_util::BodyExt as _;
use hyper::{
    Method, Request,
    body::Body as _,
    header::{ACCEPT, CONTENT_TYPE},
};
use parking_lot::Mutex;
use septet_crypto::Digest;
use septet_ledger::{CommitCertificate, NoteTag, ProvenOperation, view::CommittedOperation};
use tokio::time::{Instant, timeout_at};

use crate::{
    ClientError, HealthyBanks, Tunnel, TunnelOptions, WalletQuery,
    endpoint::{self, BINARY_MEDIA_TYPE, Endpoint},
    format_submission_path,
    reads::{ReadRequest, ReadResponse},
    response::{decode_error, decode_response},
    transport::{Connection, Dialer, Route, convert_transport_error, create_dialer},
};

/// A response that gains this many bytes within a timeout gets another timeout.
pub const MIN_PROGRESS_BYTES: usize = 4 << 10;
/// The time limit of a response that keeps making progress.
pub const MAX_TRANSFER_TIME: Duration = Duration::from_mins(30);

/// Returns how long the upload of a request body with `size` bytes may take, at 1 KiB/s.
///
/// The socket and a proxy accept the whole body at once, so the client cannot observe how much of it has left.
pub const fn compute_upload_time(size: usize) -> Duration {
    Duration::from_secs(((size - size % MIN_PROGRESS_BYTES) >> 10) as u64)
}

/// How a client reaches banks. Proxy settings in the environment are ignored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientOptions {
    /// `host:port` of a SOCKS5 proxy, which also resolves host names.
    pub proxy_address: Option<String>,
    /// Allows a non-loopback bank without a proxy. That bank then sees the client's address.
    pub allow_direct_connection: bool,
    /// PEM root certificates to trust instead of the system's. A server that presents one of them may have any host name.
    pub root_certificates: Option<Vec<u8>>,
    /// The time limit of a request, which starts after [`compute_upload_time`], and restarts after each [`MIN_PROGRESS_BYTES`] of the response.
    pub timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        let timeout = Duration::from_secs(15);
        Self { proxy_address: None, allow_direct_connection: false, root_certificates: None, timeout }
    }
}

/// A client of one worker's wallet API. It connects on demand, and clones share the connection.
///
/// A bank can link the requests of one client. Two clients share no connection, TLS session or proxy credentials.
#[derive(Clone)]
pub struct ApiClient(Arc<ClientState>);

struct ClientState {
    connection: Connection,
    detour: Option<Detour>,
    timeout: Duration,
    healthy_banks: Mutex<Option<HealthyBanks>>,
    /// The total size of all [`PartialBody`] values.
    partial_size: AtomicUsize,
    /// The number of [`PartialBody`] values, and so of requests in flight.
    request_count: AtomicUsize,
    /// The latest time until which the body of a request in flight may still be leaving.
    upload_end: Mutex<Option<Instant>>,
}

/// A tunnel that carries the requests in place of the connection.
#[derive(Clone)]
struct Detour {
    tunnel: Arc<dyn Tunnel>,
    /// Whether the client may use the connection while the tunnel has no route.
    is_optional: bool,
}

/// The received part of a response.
struct PartialBody<'a> {
    size: usize,
    client: &'a ClientState,
}

impl<'a> PartialBody<'a> {
    fn new(client: &'a ClientState) -> Self {
        client.request_count.fetch_add(1, Ordering::Relaxed);
        client.connection.received_size.store(0, Ordering::Relaxed);
        Self { size: 0, client }
    }

    fn add_chunk(&mut self, chunk_size: usize) {
        self.size += chunk_size;
        self.client.partial_size.fetch_add(chunk_size, Ordering::Relaxed);
    }
}

impl Drop for PartialBody<'_> {
    fn drop(&mut self) {
        self.client.partial_size.fetch_sub(self.size, Ordering::Relaxed);
        self.client.connection.received_size.store(0, Ordering::Relaxed);
        if self.client.request_count.fetch_sub(1, Ordering::Relaxed) == 1 {
            *self.client.upload_end.lock() = None;
        }
    }
}

/// The time limit of one request.
struct Deadline {
    start: Instant,
    time: Instant,
    /// The result of [`ApiClient::count_stream_bytes`] when `time` was set.
    stream_size: usize,
}

impl fmt::Debug for ApiClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("ApiClient").field(&self.get_url()).finish()
    }
}

impl ApiClient {
    /// Creates a client of the worker at `base_url`, such as `https://wallet.bank.example`.
    pub fn new(base_url: &str, options: &ClientOptions) -> Result<Self, ClientError> {
        Self::with_dialer(base_url, options, create_dialer(options.proxy_address.as_deref())?)
    }

    /// Like [`Self::new`], with the streams of `dialer`.
    pub fn with_dialer(base_url: &str, options: &ClientOptions, dialer: Arc<dyn Dialer>) -> Result<Self, ClientError> {
        Ok(Self::from_route(Route::new(base_url, options, dialer)?.into(), None, options.timeout))
    }

    /// Creates a client that sends its requests through `tunnel`.
    ///
    /// It connects to `base_url` only while the tunnel has no route, and only if [`Self::with_dialer`] would.
    pub fn with_tunnel(
        base_url: &str,
        options: &ClientOptions,
        dialer: Arc<dyn Dialer>,
        tunnel: Arc<dyn Tunnel>,
    ) -> Result<Self, ClientError> {
        let route = Route::new(base_url, options, dialer.clone());
        let detour = Detour { tunnel, is_optional: route.is_ok() };
        // This route only holds the URL.
        let route = route.or_else(|_| {
            Route::new(base_url, &ClientOptions { allow_direct_connection: true, ..options.clone() }, dialer)
        });
        Ok(Self::from_route(route?.into(), Some(detour), options.timeout))
    }

    fn from_route(route: Arc<Route>, detour: Option<Detour>, timeout: Duration) -> Self {
        Self(Arc::new(ClientState {
            connection: Connection::new(route),
            detour,
            timeout,
            healthy_banks: Mutex::default(),
            partial_size: AtomicUsize::new(0),
            request_count: AtomicUsize::new(0),
            upload_end: Mutex::default(),
        }))
    }

    /// Returns another client of the same worker, which the bank cannot link to this one.
    pub fn isolate_connection(&self) -> Self {
        Self::from_route(self.0.connection.route.clone(), self.0.detour.clone(), self.0.timeout)
    }

    /// Returns the base URL, without a trailing slash.
    pub fn get_url(&self) -> &str {
        self.0.connection.route.get_url()
    }

    /// Returns the number of bytes that have arrived of the responses which are still incomplete.
    pub fn count_partial_bytes(&self) -> usize {
        self.0.partial_size.load(Ordering::Relaxed).max(self.count_stream_bytes())
    }

    /// Returns whether a request in flight has a body that a slow link may still be sending.
    pub fn may_be_uploading(&self) -> bool {
        self.0.upload_end.lock().is_some_and(|time| Instant::now() < time)
    }

    /// Returns whether a request in flight may be waiting behind the uploads of other clients of the same link.
    pub fn may_be_queued(&self) -> bool {
        let detour = self.0.detour.as_ref().filter(|_| self.0.request_count.load(Ordering::Relaxed) > 0);
        detour.is_some_and(|detour| detour.tunnel.may_be_uploading())
    }

    /// Returns the bytes of the only request in flight, including those of an incomplete frame, or zero if there are several.
    fn count_stream_bytes(&self) -> usize {
        let is_only_request = self.0.request_count.load(Ordering::Relaxed) == 1;
        if is_only_request { self.0.connection.received_size.load(Ordering::Relaxed) } else { 0 }
    }

    /// Connects ahead of the first request, and sends none.
    pub async fn open_connection(&self) -> Result<(), ClientError> {
        if self.0.detour.is_some() {
            return Ok(());
        }
        self.run_with_timeout(&mut self.create_deadline(), self.0.connection.open()).await
    }

    /// Submits `operation` and returns its unverified certificate. Submitting again, to any bank, is always safe.
    ///
    /// The bank starts `operation` only if no other bank has within `hold`.
    pub async fn submit_operation(
        &self,
        operation: &ProvenOperation,
        hold: Duration,
    ) -> Result<CommitCertificate, ClientError> {
        self.submit_attempt(operation, hold, 0).await
    }

    /// Like [`Self::submit_operation`], with the [`TunnelOptions::route_index`] of a client that has a tunnel.
    pub async fn submit_attempt(
        &self,
        operation: &ProvenOperation,
        hold: Duration,
        route_index: usize,
    ) -> Result<CommitCertificate, ClientError> {
        let (path, body) = (format_submission_path(hold), Some(operation.to_bytes()));
        decode_response(200, &self.fetch_body(&endpoint::PAYMENTS, &path, body, Some(route_index), |_, _| {}).await?)
    }

    /// Returns the size of the proving key with `hash`, and up to `size` of its bytes from `offset` on, all unverified.
    pub async fn get_proving_key_part(
        &self,
        hash: &Digest,
        offset: u64,
        size: u32,
    ) -> Result<(u64, Vec<u8>), ClientError> {
        let path = format!("{}{hash}/{offset}/{size}", endpoint::PROVING_KEY_PART.get_prefix());
        self.call_endpoint(&endpoint::PROVING_KEY_PART, &path, None).await
    }

    /// Returns the bank's unverified answer to `query`.
    pub async fn send_query<Q: WalletQuery>(&self, query: &Q) -> Result<Q::Output, ClientError> {
        self.call_endpoint(&Q::ENDPOINT, &query.to_path(), None).await
    }

    /// Returns the banks that the worker reported as healthy in its latest response with such a report.
    pub fn get_healthy_banks(&self) -> Option<HealthyBanks> {
        *self.0.healthy_banks.lock()
    }

    /// Returns the bank's unverified part of private reads.
    pub async fn send_reads(&self, request: &ReadRequest) -> Result<ReadResponse, ClientError> {
        self.call_endpoint(&endpoint::READS, endpoint::READS.path, Some(request.to_bytes())).await
    }

    /// Returns the bank's unverified recent operations with `tag`, for which it waits up to ten seconds.
    pub async fn wait_for_tag(&self, tag: &NoteTag) -> Result<Vec<CommittedOperation>, ClientError> {
        self.call_endpoint(&endpoint::TAG, &format!("{}{tag}", endpoint::TAG.get_prefix()), None).await
    }

    /// Returns the unverified parameters of a recent checkpoint whose `parameters_hash` is `hash`.
    pub async fn get_parameters(&self, hash: &Digest) -> Result<septet_ledger::view::ProvingParameters, ClientError> {
        self.call_endpoint(&endpoint::PARAMETERS, &format!("{}{hash}", endpoint::PARAMETERS.get_prefix()), None).await
    }

    /// Downloads a proving key, which the caller checks against `hash`.
    ///
    /// `report_progress` receives the number of bytes so far and the total that the bank announced.
    pub async fn download_proving_key(
        &self,
        hash: &Digest,
        report_progress: impl FnMut(u64, Option<u64>),
    ) -> Result<Vec<u8>, ClientError> {
        let path = format!("{}{hash}", endpoint::PROVING_KEY.get_prefix());
        self.fetch_body(&endpoint::PROVING_KEY, &path, None, None, report_progress).await
    }

    /// Sends a POST with `body`, or a GET without one, and decodes the response.
    async fn call_endpoint<T: borsh::BorshDeserialize>(
        &self,
        endpoint: &Endpoint,
        path: &str,
        body: Option<Vec<u8>>,
    ) -> Result<T, ClientError> {
        decode_response(200, &self.fetch_body(endpoint, path, body, None, |_, _| {}).await?)
    }

    /// Returns the body of a response with status 200. A redirect is an error, so that no bank chooses a host to contact.
    async fn fetch_body(
        &self,
        endpoint: &Endpoint,
        path: &str,
        body: Option<Vec<u8>>,
        route_index: Option<usize>,
        mut report_progress: impl FnMut(u64, Option<u64>),
    ) -> Result<Vec<u8>, ClientError> {
        let upload_time = compute_upload_time(body.as_ref().map_or(0, Vec::len));
        let body = body.map(Bytes::from);
        let create_request = |base_url: &str| {
            let mut request = Request::builder().uri(format!("{base_url}{path}")).header(ACCEPT, "*/*");
            if body.is_some() {
                request = request.method(Method::POST).header(CONTENT_TYPE, BINARY_MEDIA_TYPE);
            }
            request
                .body(body.clone().unwrap_or_default())
                .map_err(|error| ClientError::Configuration(error.to_string()))
        };
        let mut partial_body = PartialBody::new(&self.0);
        if !upload_time.is_zero() {
            let mut upload_end = self.0.upload_end.lock();
            *upload_end = upload_end.max(Some(Instant::now() + upload_time));
        }
        if let Some(Detour { tunnel, is_optional }) = &self.0.detour {
            let options = TunnelOptions { route_index, received_size: self.0.connection.received_size.clone() };
            match tunnel.send_request(create_request("")?, options).await.map(hyper::Response::into_parts) {
                Ok((head, bytes)) => return self.accept_response(&head, bytes.into()),
                Err(ClientError::Connection(_)) if *is_optional => {}
                Err(error) => return Err(error),
            }
        }
        let (request, mut deadline) = (create_request(self.get_url())?.map(Into::into), self.create_deadline());
        deadline.time += upload_time;
        let response = self.run_with_timeout(&mut deadline, self.0.connection.send_request(request)).await?;
        let (head, mut frames) = response.into_parts();
        let (size_limit, total_size, mut bytes) = (endpoint.max_response_bytes, frames.size_hint().exact(), Vec::new());
        while let next_frame = async { frames.frame().await.transpose().map_err(convert_transport_error) }
            && let Some(frame) = self.run_with_timeout(&mut deadline, next_frame).await?
        {
            let chunk = frame.into_data().unwrap_or_default();
            if bytes.len() + chunk.len() > size_limit {
                return Err(ClientError::InvalidResponse(format!("the body exceeds {size_limit} bytes")));
            }
            if bytes.len() % MIN_PROGRESS_BYTES + chunk.len() >= MIN_PROGRESS_BYTES {
                self.restart_deadline(&mut deadline);
            }
            partial_body.add_chunk(chunk.len());
            bytes.extend_from_slice(&chunk);
            report_progress(bytes.len() as u64, total_size);
        }
        self.accept_response(&head, bytes)
    }

    fn accept_response(&self, head: &hyper::http::response::Parts, bytes: Vec<u8>) -> Result<Vec<u8>, ClientError> {
        if let Some(banks) = HealthyBanks::from_headers(&head.headers) {
            *self.0.healthy_banks.lock() = Some(banks);
        }
        if head.status == 200 { Ok(bytes) } else { Err(decode_error(head.status.as_u16(), &bytes)) }
    }

    fn create_deadline(&self) -> Deadline {
        let start = Instant::now();
        Deadline { start, time: start + self.0.timeout, stream_size: self.count_stream_bytes() }
    }

    fn restart_deadline(&self, deadline: &mut Deadline) {
        deadline.time = Instant::now().min(deadline.start + MAX_TRANSFER_TIME) + self.0.timeout;
        deadline.stream_size = self.count_stream_bytes();
    }

    /// A timeout also discards the connection, which may have broken silently.
    async fn run_with_timeout<T>(
        &self,
        deadline: &mut Deadline,
        future: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let mut future = std::pin::pin!(future);
        loop {
            if let Ok(result) = timeout_at(deadline.time, &mut future).await {
                return result;
            }
            if self.count_stream_bytes() < deadline.stream_size + MIN_PROGRESS_BYTES {
                self.0.connection.discard();
                return Err(ClientError::Transport("operation timed out".to_owned()));
            }
            self.restart_deadline(deadline);
        }
    }
}
