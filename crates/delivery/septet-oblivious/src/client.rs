//! A client that reaches gateways through the relays of the directory, and fails over between them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use axum::{
    body::{Body, HttpBody as _},
    http::{Request, Response, StatusCode, header::CONTENT_TYPE},
};
use bytes::Bytes;
use futures::{StreamExt as _, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom as _;
use septet_api::{
    ClientError, ClientOptions, WalletQuery, decode_response,
    endpoint::BINARY_MEDIA_TYPE,
    format_submission_path,
    transport::{Connection, Dialer, Route, create_dialer},
};
use septet_ledger::{CommitCertificate, GatewayId, Payment, RelayEntry, ScheduledKey};
use tokio::time::{sleep, timeout};

use crate::{
    BodyError, Destination, Discovery, DiscoveryDocument, ObliviousError, encapsulate_request, get_time_ms,
    message::MAX_ENCAPSULATED_RESPONSE_BYTES, read_body, resources,
};

/// Covers the largest directory, the keys of all its gateways, and hundreds of committee changes.
const MAX_DOCUMENT_BYTES: usize = 4 << 20;
const MAX_REFUSAL_CHARACTERS: usize = 200;

/// How a client reaches relays.
#[derive(Clone)]
pub struct RelayOptions {
    /// Opens the streams to relays.
    pub dialer: Arc<dyn Dialer>,
    /// The time limit of one attempt through one relay, including the connection and the keys.
    pub timeout: Duration,
    /// The time without a response after which the request also goes through the next relay.
    pub hedge_delay: Duration,
}

impl RelayOptions {
    /// Returns the default options, with the SOCKS5 proxy at `proxy_address` or with direct connections.
    pub fn new(proxy_address: Option<&str>) -> Result<Self, ClientError> {
        let hedge_delay = Duration::from_millis(if proxy_address.is_some() { 3_000 } else { 700 });
        Ok(Self { dialer: create_dialer(proxy_address)?, timeout: Duration::from_secs(20), hedge_delay })
    }
}

/// Sends `request`, whose URI is a path, on `connection`, and reads a response of up to `max_size` bytes.
///
/// A request that is still unanswered after `time_limit` discards the connection, which may have broken silently.
/// `reserve_body` receives the largest size that the body can have, and its result is held while the body arrives.
pub async fn send_bounded_request<R>(
    connection: &Connection,
    mut request: Request<Bytes>,
    max_size: usize,
    time_limit: Duration,
    reserve_body: impl FnOnce(usize) -> Result<R, ClientError>,
) -> Result<Response<Bytes>, ClientError> {
    let uri = format!("{}{}", connection.get_url(), request.uri());
    *request.uri_mut() = uri.parse().map_err(|error| ClientError::Configuration(format!("{uri:?}: {error}")))?;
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
        Err(ClientError::Transport("operation timed out".into()))
    })
}

struct Relay {
    entry: RelayEntry,
    /// An unusable URL or certificate makes only this relay fail.
    connection: Result<Connection, ClientError>,
    /// The relay's clock minus this machine's. With it, all clients of a relay change keys at the same instant.
    clock_offset_ms: AtomicI64,
    /// Held while the document is fetched, so that concurrent requests fetch it once.
    document_lock: tokio::sync::Mutex<()>,
}

impl Relay {
    fn new(entry: &RelayEntry, dialer: Arc<dyn Dialer>) -> Self {
        let root_certificates = entry.tls_certificate.clone().map(String::into_bytes);
        let options = ClientOptions { allow_direct_connection: true, root_certificates, ..Default::default() };
        let connection = Route::new(&entry.url, &options, dialer).map(|route| Connection::new(route.into()));
        Self { entry: entry.clone(), connection, clock_offset_ms: 0.into(), document_lock: Default::default() }
    }

    fn get_time_ms(&self) -> u64 {
        get_time_ms().saturating_add_signed(self.clock_offset_ms.load(Ordering::Relaxed))
    }
}

struct State {
    discovery: Discovery,
    /// The relays of the directory, in the order in which requests try them.
    relays: Vec<Arc<Relay>>,
}

impl State {
    /// Keeps the relays that the directory still lists, and appends its other relays in random order.
    fn update_relays(&mut self, dialer: &Arc<dyn Dialer>) {
        let entries = &self.discovery.get_directory().relays;
        self.relays.retain(|relay| entries.contains(&relay.entry));
        let mut added =
            Vec::from_iter(entries.iter().filter(|entry| self.relays.iter().all(|old| old.entry != **entry)));
        added.shuffle(&mut rand::rng());
        self.relays.extend(added.into_iter().map(|entry| Arc::new(Relay::new(entry, dialer.clone()))));
        let times_ms = Vec::from_iter(self.relays.iter().map(|relay| relay.get_time_ms()).chain([get_time_ms()]));
        self.discovery.remove_unused_keys(&times_ms);
    }
}

/// A client of all gateways. Clones share the connections and the keys.
///
/// A relay can link the requests of one client. A gateway cannot, because each has its own HPKE context.
#[derive(Clone)]
pub struct ObliviousClient {
    state: Arc<Mutex<State>>,
    options: RelayOptions,
}

impl ObliviousClient {
    /// Creates a client that prefers a random relay of `discovery`. It connects on demand.
    pub fn new(discovery: Discovery, options: RelayOptions) -> Self {
        let mut state = State { discovery, relays: Vec::new() };
        state.update_relays(&options.dialer);
        Self { state: Arc::new(state.into()), options }
    }

    /// Returns a clone with another [`RelayOptions::hedge_delay`]. A long poll needs one that exceeds its wait.
    pub fn with_hedge_delay(&self, hedge_delay: Duration) -> Self {
        Self { state: self.state.clone(), options: RelayOptions { hedge_delay, ..self.options.clone() } }
    }

    /// Returns what the client knows by now. A client that starts from it needs no request for the same keys.
    pub fn get_discovery(&self) -> Discovery {
        self.state.lock().discovery.clone()
    }

    /// Changes what the client knows, for example to add a directory that a bank has sent.
    pub fn update_discovery<T>(&self, update: impl FnOnce(&mut Discovery) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state.discovery);
        state.update_relays(&self.options.dialer);
        result
    }

    /// Returns the names of the relays in the order in which requests try them.
    pub fn list_relays(&self) -> Vec<String> {
        self.state.lock().relays.iter().map(|relay| relay.entry.name.clone()).collect()
    }

    /// Makes requests try the relay with `name` first, until another one answers a request sooner.
    pub fn prefer_relay(&self, name: &str) {
        self.state.lock().relays.sort_by_key(|relay| relay.entry.name != name);
    }

    /// Submits `payment` and returns its unverified certificate, as `ApiClient::submit_with_hold` does.
    pub async fn submit_payment(
        &self,
        worker: &Destination,
        payment: &Payment,
        hold: Duration,
    ) -> Result<CommitCertificate, ClientError> {
        self.submit_encoded_payment(worker, payment.to_bytes().into(), hold).await
    }

    /// Like [`Self::submit_payment`], for the wire format of a payment.
    pub async fn submit_encoded_payment(
        &self,
        worker: &Destination,
        payment: Bytes,
        hold: Duration,
    ) -> Result<CommitCertificate, ClientError> {
        let request = Request::post(format_submission_path(hold)).header(CONTENT_TYPE, BINARY_MEDIA_TYPE);
        let request = request.body(payment).expect("the path and the header are valid");
        let response = self.with_hedge_delay(self.options.hedge_delay + hold).send_request(worker, &request).await?;
        decode_response(response.status().as_u16(), response.body())
    }

    /// Returns the unverified answer of `destination` to `query`.
    pub async fn send_query<Q: WalletQuery>(
        &self,
        destination: &Destination,
        query: &Q,
    ) -> Result<Q::Output, ClientError> {
        let request = Request::get(query.to_path()).body(Bytes::new()).expect("the path of a query is valid");
        let response = self.send_request(destination, &request).await?;
        decode_response(response.status().as_u16(), response.body())
    }

    /// Returns the response of `destination` to `request`, whatever its status. No relay can forge it.
    ///
    /// The request must be idempotent, because it can arrive through several relays. An error means that none of them
    /// returned a response, which is also the case if the destination is down.
    pub async fn send_request(
        &self,
        destination: &Destination,
        request: &Request<Bytes>,
    ) -> Result<Response<Bytes>, ClientError> {
        let (mut attempts, mut tried_relays, mut failures) = (FuturesUnordered::new(), Vec::new(), Vec::new());
        loop {
            // An attempt can bring a directory with further relays.
            let next_relay =
                self.state.lock().relays.iter().find(|relay| !tried_relays.contains(&relay.entry)).cloned();
            if let Some(relay) = next_relay.clone() {
                tried_relays.push(relay.entry.clone());
                attempts.push(async move { (self.send_through_relay(&relay, destination, request).await, relay) });
            }
            tokio::select! {
                attempt = attempts.next() => match attempt {
                    Some((Ok(response), relay)) => {
                        self.prefer_relay(&relay.entry.name);
                        return Ok(response);
                    }
                    Some((Err(AttemptError::Request(error)), _)) => {
                        return Err(ClientError::Configuration(error.to_string()));
                    }
                    Some((Err(AttemptError::Relay(cause)), relay)) => {
                        failures.push(format!("relay {}: {cause}", relay.entry.name));
                    }
                    None => return Err(ClientError::Transport(failures.join("; "))),
                },
                () = sleep(self.options.hedge_delay), if next_relay.is_some() => {}
            }
        }
    }

    async fn send_through_relay(
        &self,
        relay: &Relay,
        destination: &Destination,
        request: &Request<Bytes>,
    ) -> Result<Response<Bytes>, AttemptError> {
        let gateway = destination.get_gateway();
        let key = self.acquire_key(relay, &gateway, None).await?;
        match self.send_with_key(relay, destination, &key, request).await {
            // The gateway refuses a key of another day, or of a schedule that a newer directory has replaced.
            Err(AttemptError::Relay(RelayFailure::Refusal { status: StatusCode::BAD_REQUEST, .. })) => {
                let new_key = self.acquire_key(relay, &gateway, Some(&key)).await?;
                self.send_with_key(relay, destination, &new_key, request).await
            }
            result => result,
        }
    }

    /// Returns the key of `gateway` by the clock of `relay`. It fetches the relay's document if that is `refused_key`.
    async fn acquire_key(
        &self,
        relay: &Relay,
        gateway: &GatewayId,
        refused_key: Option<&ScheduledKey>,
    ) -> Result<ScheduledKey, RelayFailure> {
        let find_key = || {
            let key = self.state.lock().discovery.find_key(gateway, relay.get_time_ms()).cloned();
            key.filter(|key| Some(key) != refused_key)
        };
        if let Some(key) = find_key() {
            return Ok(key);
        }
        let fetch_key = async {
            let _guard = relay.document_lock.lock().await;
            if find_key().is_none() {
                self.fetch_document(relay).await?;
            }
            find_key().ok_or_else(|| RelayFailure::MissingKey(gateway.clone()))
        };
        let timeout_error = || ClientError::Transport("operation timed out".into()).into();
        timeout(self.options.timeout, fetch_key).await.unwrap_or_else(|_| Err(timeout_error()))
    }

    async fn fetch_document(&self, relay: &Relay) -> Result<(), RelayFailure> {
        let request = Request::get(resources::DISCOVERY_PATH).body(Bytes::new()).expect("the path is valid");
        let document: DiscoveryDocument =
            decode_response(200, &self.call_relay(relay, request, MAX_DOCUMENT_BYTES).await?)?;
        let clock_offset_ms = document.time_ms.checked_signed_diff(get_time_ms()).unwrap_or_default();
        relay.clock_offset_ms.store(clock_offset_ms, Ordering::Relaxed);
        // A relay whose directory is outdated can still have the keys, and the caller reports a missing one.
        let _ = self.update_discovery(|discovery| discovery.add_document(document));
        Ok(())
    }

    async fn send_with_key(
        &self,
        relay: &Relay,
        destination: &Destination,
        key: &ScheduledKey,
        request: &Request<Bytes>,
    ) -> Result<Response<Bytes>, AttemptError> {
        let (ciphertext, decapsulator) = encapsulate_request(key, request).map_err(AttemptError::Request)?;
        let outer = Request::post(destination.format_relay_path()).header(CONTENT_TYPE, resources::REQUEST_MEDIA_TYPE);
        let outer = outer.body(ciphertext.into()).expect("the directory lists the destination, so its path is valid");
        let ciphertext = self.call_relay(relay, outer, MAX_ENCAPSULATED_RESPONSE_BYTES).await?;
        Ok(decapsulator.decapsulate_response(&ciphertext).map_err(RelayFailure::InvalidResponse)?)
    }

    async fn call_relay(&self, relay: &Relay, request: Request<Bytes>, max_size: usize) -> Result<Bytes, RelayFailure> {
        let connection = relay.connection.as_ref().map_err(Clone::clone)?;
        let (head, body) =
            send_bounded_request(connection, request, max_size, self.options.timeout, |_| Ok(())).await?.into_parts();
        if head.status == StatusCode::OK {
            return Ok(body);
        }
        // Wallets print the message, so it is shortened and limited to printable ASCII.
        let error: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        let characters = error["message"].as_str().unwrap_or("no message").chars();
        let message = characters.filter(|character| matches!(character, ' '..='~')).take(MAX_REFUSAL_CHARACTERS);
        Err(RelayFailure::Refusal { status: head.status, message: message.collect() })
    }
}

#[derive(Debug, thiserror::Error)]
enum RelayFailure {
    #[error(transparent)]
    Exchange(#[from] ClientError),
    #[error("HTTP status {}: {message}", status.as_u16())]
    Refusal { status: StatusCode, message: String },
    #[error("it has no certified key that {0} accepts")]
    MissingKey(GatewayId),
    #[error("the response is not the gateway's: {0}")]
    InvalidResponse(ObliviousError),
}

#[derive(Debug, thiserror::Error)]
enum AttemptError {
    /// The request cannot be encapsulated, so no relay can carry it.
    #[error(transparent)]
    Request(ObliviousError),
    #[error(transparent)]
    Relay(#[from] RelayFailure),
}
