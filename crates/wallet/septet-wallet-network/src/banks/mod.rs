//! Requests to seven banks, of which two may lie, stall or be down.

mod collection;
mod committees;
mod failures;
mod operations;
mod schedule;
mod shared_read;
mod spare_connections;
mod submission;
mod tunnel;

pub(crate) use operations::Spend;

use crate::{NetworkError, Result};
use committees::{KnownNetwork, has_moved};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use schedule::{Attempt, RequestKind};
use septet_api::transport::{Dialer, create_dialer};
use septet_api::{ApiClient, ClientError};
use septet_crypto::{BankId, MAX_FAULTY_BANKS, QUORUM};
use septet_ledger::{BlockPosition, NetworkFile};
use septet_ledger::{
    Height,
    view::{GetStatus, LedgerStatus},
};
use septet_oblivious::ObliviousClient;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, atomic::AtomicBool};
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::{Instant, sleep, timeout_at};

/// Number of banks among which one is honest.
pub(crate) const AGREEMENT_COUNT: usize = MAX_FAULTY_BANKS + 1;
/// An idle ledger certifies a checkpoint every second. The remainder allows for an inexact local clock.
const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(30);
/// How long the wallet waits for a newer checkpoint after three banks have given an outdated one.
const STATUS_POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// A function that is called when a request has had no result for two seconds. Its argument names the banks.
pub type DelayHandler = Arc<dyn Fn(&str) + Send + Sync>;

/// How a wallet reaches the banks. It is stored as `connection.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectionSettings {
    /// `host:port` of a SOCKS5 proxy such as Tor.
    pub proxy_address: Option<String>,
    /// Allows banks outside loopback without a proxy. They then see the wallet's network address.
    pub allow_direct_connection: bool,
    /// How long to wait for a result before reporting that the banks are unavailable or that a payment is pending.
    pub timeout_seconds: u32,
}

impl Default for ConnectionSettings {
    fn default() -> Self {
        Self { proxy_address: None, allow_direct_connection: false, timeout_seconds: 20 }
    }
}

/// Marks a response that fails the wallet's own checks.
pub fn reject_response(cause: impl ToString) -> ClientError {
    ClientError::InvalidResponse(cause.to_string())
}

/// Returns whether a checkpoint of ledger time `time_ms` may be outdated. A clock that is behind it proves nothing.
pub fn is_outdated(time_ms: u64) -> bool {
    UNIX_EPOCH.elapsed().unwrap_or_default().abs_diff(Duration::from_millis(time_ms)) > MAX_CHECKPOINT_AGE
}

/// One session: connections to the banks, each of which can link the requests that it receives through them.
#[derive(Clone)]
pub struct Banks {
    known_network: Arc<Mutex<KnownNetwork>>,
    /// The newest block on which the caller's state depends. It no longer advances once a restart has lost it.
    position: Arc<Mutex<BlockPosition>>,
    /// The addresses of `workers`.
    session_network: Arc<Mutex<Arc<NetworkFile>>>,
    settings: ConnectionSettings,
    /// Each bank's workers, the preferred one first.
    workers: Arc<[Mutex<VecDeque<ApiClient>>]>,
    /// A random order of the banks, with those that answered the last read first, and those that failed or stalled last.
    preference: Arc<Mutex<Vec<BankId>>>,
    /// Groups of banks whose results did not combine.
    failed_groups: Arc<Mutex<VecDeque<[BankId; AGREEMENT_COUNT]>>>,
    /// Whether a private read has started to connect.
    has_connected: Arc<AtomicBool>,
    /// Learns of requests that take long.
    pub delay_handler: DelayHandler,
}

impl Banks {
    /// Creates a session, which connects on demand.
    pub fn new(network: Arc<NetworkFile>, settings: ConnectionSettings) -> Result<Self> {
        let dialer = create_dialer(settings.proxy_address.as_deref()).map_err(NetworkError::from_invalid_input)?;
        Self::with_dialer(network, settings, dialer)
    }

    /// Like [`Self::new`], with the streams of `dialer`.
    pub fn with_dialer(
        network: Arc<NetworkFile>,
        settings: ConnectionSettings,
        dialer: Arc<dyn Dialer>,
    ) -> Result<Self> {
        Self::with_relays(network, settings, dialer, None)
    }

    /// With `relays`, the session connects to a bank only if no relay accepts a connection and `settings` allow it.
    pub(crate) fn with_relays(
        network: Arc<NetworkFile>,
        settings: ConnectionSettings,
        dialer: Arc<dyn Dialer>,
        relays: Option<ObliviousClient>,
    ) -> Result<Self> {
        let known = KnownNetwork::verify_file(network.clone(), dialer, relays)?;
        let create_clients = |bank| known.check_clients(bank, known.create_clients(&network, &settings, bank));
        let workers = BankId::ALL.into_iter().map(create_clients).collect::<Result<_>>()?;
        Ok(Self::from_clients(Arc::new(Mutex::new(known)), network, settings, workers, Arc::new(|_| {})))
    }

    /// Puts the banks, and the `workers` of each, in a random order.
    fn from_clients(
        known_network: Arc<Mutex<KnownNetwork>>,
        network: Arc<NetworkFile>,
        settings: ConnectionSettings,
        mut workers: Vec<Vec<ApiClient>>,
        delay_handler: DelayHandler,
    ) -> Self {
        let mut preference: Vec<_> =
            BankId::ALL.into_iter().filter(|bank| !workers[bank.to_index()].is_empty()).collect();
        preference.shuffle(&mut rand::rng());
        workers.iter_mut().for_each(|clients| clients.shuffle(&mut rand::rng()));
        Self {
            workers: workers.into_iter().map(|clients| Mutex::new(clients.into())).collect(),
            preference: Arc::new(Mutex::new(preference)),
            failed_groups: Arc::default(),
            has_connected: Arc::default(),
            delay_handler,
            known_network,
            position: Arc::default(),
            session_network: Arc::new(Mutex::new(network)),
            settings,
        }
    }

    /// Returns a session that shares no connection, proxy circuit or choice of banks with this one.
    pub fn isolate_connections(&self) -> Self {
        Self { position: self.position.clone(), ..self.start_session() }
    }

    /// Like [`Self::isolate_connections`], for a caller that depends on no block yet.
    pub(crate) fn start_session(&self) -> Self {
        let session_network = self.session_network.lock();
        let workers =
            self.workers.iter().map(|clients| clients.lock().iter().map(ApiClient::isolate_connection).collect());
        Self::from_clients(
            self.known_network.clone(),
            session_network.clone(),
            self.settings.clone(),
            workers.collect(),
            self.delay_handler.clone(),
        )
    }

    /// Returns the time after which a request without progress fails.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.settings.timeout_seconds.into())
    }

    /// Returns the first result of `request`, which must itself verify the response.
    pub async fn request_verified<T, F>(&self, request: impl Fn(ApiClient) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let request = |_, client| request(client);
        self.collect_answers(Instant::now(), RequestKind::VerifiedQuery, request, |_, answer| Some(answer)).await
    }

    /// Returns the newest of three banks' certified states, since one bank could mark the wallet with an old anchor.
    /// If that state is outdated, every bank is asked: two of the three may lie while the third is cut off.
    ///
    /// With `requires_quorum`, an outdated state is returned only if five banks have answered. One of any five is
    /// honest and has signed the newest checkpoint.
    pub async fn fetch_status(&self, min_height: Height, requires_quorum: bool) -> Result<LedgerStatus> {
        let get_height = |status: &LedgerStatus| status.certified_checkpoint.checkpoint.height;
        let request = |client: ApiClient| async move {
            let status = client.send_query(&GetStatus).await?;
            self.learn_committees(&client, &status.certified_checkpoint).await?;
            status.verify(&self.get_current_committee()).map_err(reject_response)?;
            if get_height(&status) < min_height {
                Err(reject_response("the checkpoint is outdated"))
            } else {
                Ok(status)
            }
        };
        let mut answers = BTreeMap::new();
        let decide = |bank, status| {
            answers.insert(bank, status);
            let newest = answers.values().max_by_key(|status| get_height(status))?;
            let needs_more_answers = requires_quorum && is_outdated(newest.certified_checkpoint.checkpoint.time_ms);
            (answers.len() >= if needs_more_answers { QUORUM } else { AGREEMENT_COUNT }).then(|| newest.clone())
        };
        let kind = RequestKind::AgreedQuery(Duration::ZERO);
        let mut newest = self.collect_answers(Instant::now(), kind, |_, client| request(client), decide).await?;
        let (banks, request) = (self.preference.lock().clone(), |_, client| request(client));
        // No request is sent unless it is polled.
        let mut requests: FuturesUnordered<_> =
            banks.into_iter().map(|bank| self.call_bank(Attempt::from(bank), &request)).collect();
        let deadline = Instant::now() + STATUS_POLL_TIMEOUT;
        while is_outdated(newest.certified_checkpoint.checkpoint.time_ms)
            && let Ok(Some((Attempt { bank, .. }, answer))) = timeout_at(deadline, requests.next()).await
        {
            match answer {
                Ok(status) if get_height(&status) > get_height(&newest) => newest = status,
                _ => self.demote_banks(&[bank]),
            }
        }
        Ok(newest)
    }

    /// Calls the preferred worker of the bank of `attempt`. After a failure, the next call goes to another worker.
    async fn call_bank<T, F>(&self, attempt: Attempt, request: &impl Fn(BankId, ApiClient) -> F) -> (Attempt, F::Output)
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let Attempt { bank, delay } = attempt;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let network = self.update_workers();
        let Some(client) = self.workers[bank.to_index()].lock().front().cloned() else {
            return (attempt, Err(reject_response("the bank has published no usable address")));
        };
        let answer = request(bank, client.clone()).await;
        // A former operator must not count as one of three agreeing banks.
        if has_moved(bank, &network, &self.update_workers()) {
            return (attempt, Err(reject_response("the answer is from the bank's former address")));
        }
        if answer.is_err() {
            self.workers[bank.to_index()]
                .lock()
                .make_contiguous()
                .sort_by_key(|other| other.get_url() == client.get_url());
        }
        (attempt, answer)
    }

    /// Orders the banks by `get_rank`, and keeps the order among equals.
    pub(crate) fn rank_banks<K: Ord>(&self, get_rank: impl Fn(BankId) -> K) {
        self.preference.lock().sort_by_key(|&bank| get_rank(bank));
    }

    /// Returns the banks, the preferred one first.
    pub(crate) fn list_banks(&self) -> Vec<BankId> {
        self.preference.lock().clone()
    }

    /// Returns the result of `request` for one worker of `bank`.
    pub(crate) async fn ask_bank<T, F>(&self, bank: BankId, request: impl Fn(ApiClient) -> F) -> F::Output
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        self.call_bank(Attempt::from(bank), &|_, client| request(client)).await.1
    }

    fn demote_banks(&self, banks: &[BankId]) {
        self.preference.lock().sort_by_key(|bank| banks.contains(bank));
    }
}
