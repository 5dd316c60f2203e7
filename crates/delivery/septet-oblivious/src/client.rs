//! A client that reaches gateways through the relays of the directory.

use std::{
    slice,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use axum::http::{Request, Response, header::CONTENT_TYPE};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::SliceRandom as _;
use septet_api::{
    ClientError, WalletQuery, decode_response,
    endpoint::BINARY_MEDIA_TYPE,
    format_submission_path,
    transport::{Dialer, create_dialer},
};
use septet_ledger::{CommitCertificate, GatewayId, Payment};
use tokio::time::Instant;

use crate::{Destination, Discovery, Health, Statistics, Traffic, get_time_ms, health::HedgeBudget, relay::Relay};

/// The time that a bank may need to commit a payment.
const SETTLEMENT_TIME: Duration = Duration::from_millis(500);

/// How a client reaches relays.
#[derive(Clone)]
pub struct RelayOptions {
    /// Opens the streams to relays.
    pub dialer: Arc<dyn Dialer>,
    /// The time without progress after which one attempt through one relay fails.
    pub timeout: Duration,
    /// A request gets another attempt once it has had no response for this time and twice the usual latency.
    pub hedge_delay: Duration,
    /// The usual latency until the client has measured one.
    pub initial_latency: Duration,
}

impl RelayOptions {
    /// Returns the default options, with the SOCKS5 proxy at `proxy_address` or with direct connections.
    pub fn new(proxy_address: Option<&str>) -> Result<Self, ClientError> {
        let [timeout, hedge_delay, initial_latency] =
            if proxy_address.is_some() { [60_000, 1_000, 500] } else { [20_000, 100, 150] }.map(Duration::from_millis);
        Ok(Self { dialer: create_dialer(proxy_address)?, timeout, hedge_delay, initial_latency })
    }
}

/// How one request differs from a small one that its gateway answers at once.
#[derive(Clone, Default)]
pub struct RequestOptions {
    /// The time that the gateway may wait or work before it answers. It postpones each hedge.
    pub wait: Duration,
    /// Counts the bytes that have arrived of a large response. No hedge starts while it grows.
    pub received_size: Option<Arc<AtomicUsize>>,
    /// Set by a caller with its own schedule of retries. The request then has no hedge, and starts with the relay at
    /// this index of the preference. It uses another only after a failure that the gateway cannot have caused.
    pub relay_index: Option<usize>,
}

pub(crate) struct State {
    discovery: Discovery,
    discovery_revision: u64,
    /// The relays of the directory, in the order in which requests try them.
    pub relays: Vec<Arc<Relay>>,
    /// The time of the last [`ObliviousClient::shuffle_relays`].
    pub shuffle_time: Option<Instant>,
    pub health: Health,
    pub hedge_budget: HedgeBudget,
    pub uplink: crate::uplink::Uplink,
    statistics: Statistics,
}

impl State {
    fn demote_suspected_relays(&mut self) {
        let time_ms = get_time_ms();
        self.relays.sort_by_key(|relay| self.health.is_relay_suspected(&relay.entry.name, time_ms));
    }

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
    pub(crate) state: Arc<Mutex<State>>,
    pub(crate) options: RelayOptions,
    pub(crate) request_options: RequestOptions,
}

impl ObliviousClient {
    /// Creates a client that prefers a random relay of `discovery`. It connects on demand.
    pub fn new(discovery: Discovery, options: RelayOptions) -> Self {
        let (health, statistics) = Default::default();
        let mut state = State {
            discovery,
            discovery_revision: 0,
            relays: Vec::new(),
            shuffle_time: None,
            health,
            hedge_budget: HedgeBudget::new(),
            uplink: Default::default(),
            statistics,
        };
        state.update_relays(&options.dialer);
        Self { state: Arc::new(state.into()), options, request_options: RequestOptions::default() }
    }

    /// Returns a clone whose requests have `request_options`.
    pub fn with_request_options(&self, request_options: RequestOptions) -> Self {
        Self { state: self.state.clone(), options: self.options.clone(), request_options }
    }

    /// Returns what the client knows by now. A client that starts from it needs no request for the same keys.
    pub fn get_discovery(&self) -> Discovery {
        self.state.lock().discovery.clone()
    }

    /// Returns the result of `read` for what the client knows, without a copy.
    pub fn read_discovery<T>(&self, read: impl FnOnce(&Discovery) -> T) -> T {
        read(&self.state.lock().discovery)
    }

    /// Returns a number that grows whenever the result of [`Self::get_discovery`] may have changed.
    pub fn get_discovery_revision(&self) -> u64 {
        self.state.lock().discovery_revision
    }

    /// Changes what the client knows, for example to add a directory that a bank has sent.
    pub fn update_discovery<T>(&self, update: impl FnOnce(&mut Discovery) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state.discovery);
        state.discovery_revision += 1;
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

    pub(crate) fn demote_relay(&self, name: &str) {
        let state = &mut *self.state.lock();
        state.health.record_relay_failure(name, get_time_ms());
        state.relays.sort_by_key(|relay| relay.entry.name == name);
    }

    /// Makes requests try the preferred relay last, because it has been slow.
    pub fn demote_first_relay(&self) {
        self.list_relays().first().inspect(|name| self.demote_relay(name));
    }

    /// Draws a new order of the relays, with those that have recently failed last, unless the previous draw is within
    /// `min_interval`. A gateway sees each request's relay, so a lasting preference would divide the clients into groups.
    pub fn shuffle_relays(&self, min_interval: Duration) {
        let state = &mut *self.state.lock();
        if state.shuffle_time.is_none_or(|time| time.elapsed() >= min_interval) {
            state.shuffle_time = Some(Instant::now());
            state.relays.shuffle(&mut rand::rng());
            state.demote_suspected_relays();
        }
    }

    /// Returns the latency and the recent failures.
    pub fn get_health(&self) -> Health {
        self.state.lock().health.clone()
    }

    /// Continues from the result of [`Self::get_health`] in an earlier process.
    pub fn restore_health(&self, health: Health) {
        let state = &mut *self.state.lock();
        state.health = health;
        state.demote_suspected_relays();
    }

    /// Returns whether `gateway` has recently failed or stalled, and has not answered since.
    pub fn is_suspected(&self, gateway: &GatewayId) -> bool {
        self.state.lock().health.is_suspected(gateway, get_time_ms())
    }

    /// Makes requests prefer other gateways to `gateway` for a while.
    pub fn record_failure(&self, gateway: GatewayId) {
        self.state.lock().health.record_failure(gateway, get_time_ms());
    }

    /// Returns whether `gateway` has had a recent [`Self::record_outage`], and has not answered any request since.
    ///
    /// One late response makes a gateway suspected, which suffices only where another gateway has the same data.
    pub fn is_down(&self, gateway: &GatewayId) -> bool {
        self.state.lock().health.is_down(gateway, get_time_ms())
    }

    /// Like [`Self::record_failure`], for a gateway that has exceeded a timeout of many hedge delays.
    pub fn record_outage(&self, gateway: GatewayId) {
        self.state.lock().health.record_outage(gateway, get_time_ms());
    }

    pub(crate) fn get_latency(&self) -> Duration {
        self.state.lock().health.get_latency().unwrap_or(self.options.initial_latency)
    }

    /// Returns the time after which a small request on an open connection is overdue.
    pub fn get_hedge_delay(&self) -> Duration {
        self.options.hedge_delay + 2 * self.get_latency()
    }

    /// Returns whether requests wait for the preferred relay's rate limit, so that a delay says nothing of a gateway.
    pub fn is_rate_limited(&self) -> bool {
        self.state.lock().relays.first().is_some_and(|relay| relay.pacer.is_active())
    }

    /// Returns the traffic of this client and its clones.
    pub fn get_statistics(&self) -> Statistics {
        self.state.lock().statistics.clone()
    }

    /// Counts `traffic` for the resource at `path` of `destination`, or of a relay.
    pub fn record_traffic(&self, destination: Option<&Destination>, path: &str, traffic: Traffic) {
        self.state.lock().statistics.record_traffic(destination, path, traffic);
    }

    /// Submits `payment` and returns its unverified certificate, as `ApiClient::submit_operation` does.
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
        let options = RequestOptions { wait: hold + SETTLEMENT_TIME, ..RequestOptions::default() };
        let response = self.with_request_options(options).send_request(worker, &request).await?;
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

    /// Like [`Self::send_to_any`], and returns the response of `destination` whatever its status.
    ///
    /// An error means that no relay has returned a response, which is also the case if the destination is down.
    pub async fn send_request(
        &self,
        destination: &Destination,
        request: &Request<Bytes>,
    ) -> Result<Response<Bytes>, ClientError> {
        let result = self.send_to_any(slice::from_ref(destination), request, |_, response| response).await;
        result.map_err(|mut errors| errors.pop().expect("each destination has an error"))
    }
}
