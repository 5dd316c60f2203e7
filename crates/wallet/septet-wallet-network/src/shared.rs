//! The connections, the committees and the directory, which all wallets of a process can share.

use crate::ledger_data::LedgerData;
use crate::records::{Key, Records};
use crate::{Banks, ConnectionSettings, DelayHandler, NetworkError, Result, reject_response};
use parking_lot::Mutex;
use septet_api::transport::{Dialer, create_dialer};
use septet_api::{ApiClient, ApiError, ErrorCode};
use septet_ledger::view::CommittedOperation;
use septet_ledger::{ChainLink, CommitCertificate, CommitteeChain, GatewayId, NetworkFile, ProvenOperation};
use septet_mailbox_client::MailboxClient;
use septet_oblivious::{
    Discovery, DiscoveryDocument, Health, ObliviousClient, RelayOptions, Statistics, fetch_directory, get_time_ms,
};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// Receives an operation before its submission, and returns the receiver of the result.
pub type SubmissionObserver = Box<dyn Fn(&ProvenOperation) -> ResultReceiver + Send + Sync>;
type ResultReceiver = Box<dyn FnOnce(&Result<CommitCertificate>) + Send>;

/// The ways to the banks and the hosts.
#[derive(Clone)]
struct Routes {
    /// Each session starts as a copy of this one, which itself never connects.
    banks: Banks,
    /// Absent while the wallet knows no service directory.
    relays: Option<ObliviousClient>,
}

pub(crate) struct SharedState {
    pub settings: ConnectionSettings,
    pub dialer: Arc<dyn Dialer>,
    routes: Mutex<Routes>,
    pub ledger_data: LedgerData,
    submission_observer: OnceLock<SubmissionObserver>,
}

/// The access to one ledger that depends on no account. Clones share everything.
#[derive(Clone)]
pub struct SharedNetwork {
    pub(crate) state: Arc<SharedState>,
    has_records: bool,
}

/// The versions of the shared values that one wallet's records have.
#[derive(Default)]
pub(crate) struct SavedVersions {
    chain: Option<ChainVersion>,
    discovery_revision: Option<u64>,
    health: Health,
    parameters_hash: Option<septet_crypto::Digest>,
}

/// The number of links, and the time of the newest restart, which may have replaced some.
type ChainVersion = (usize, u64);

fn get_chain_version(committees: &CommitteeChain) -> ChainVersion {
    (committees.get_links().len(), committees.get_restart_time_ms())
}

impl Routes {
    fn new(
        file: Arc<NetworkFile>,
        settings: &ConnectionSettings,
        dialer: &Arc<dyn Dialer>,
        discovery: Option<Discovery>,
    ) -> Result<Self> {
        let options = RelayOptions::new(settings.proxy_address.as_deref()).map_err(NetworkError::from_invalid_input)?;
        let options = RelayOptions { dialer: dialer.clone(), ..options };
        let relays = discovery.map(|discovery| ObliviousClient::new(discovery, options));
        Ok(Self { banks: Banks::with_relays(file, settings.clone(), dialer.clone(), relays.clone())?, relays })
    }
}

impl SharedNetwork {
    /// Verifies `file`. It connects on demand.
    pub fn new(file: Arc<NetworkFile>, settings: ConnectionSettings) -> Result<Self> {
        let dialer = create_dialer(settings.proxy_address.as_deref()).map_err(NetworkError::from_invalid_input)?;
        Self::with_dialer(file, settings, dialer)
    }

    /// Like [`Self::new`], with the streams of `dialer`.
    pub fn with_dialer(file: Arc<NetworkFile>, settings: ConnectionSettings, dialer: Arc<dyn Dialer>) -> Result<Self> {
        let discovery = Discovery::from_network(&file);
        let discovery = discovery.map_err(|cause| NetworkError::InvalidInput(format!("the network file: {cause}")))?;
        let routes = Routes::new(file, &settings, &dialer, discovery)?.into();
        let state = SharedState {
            settings,
            dialer,
            routes,
            ledger_data: LedgerData::default(),
            submission_observer: OnceLock::new(),
        };
        Ok(Self { state: state.into(), has_records: true })
    }

    /// Returns a clone whose wallets keep no copy of the shared data, for a process with many that live only in memory.
    pub fn omit_shared_records(&self) -> Self {
        Self { state: self.state.clone(), has_records: false }
    }

    /// Makes later requests to the banks report their delays to `handler`.
    pub fn set_delay_handler(&self, handler: DelayHandler) {
        self.state.routes.lock().banks.delay_handler = handler;
    }

    /// Returns the routes, after the banks' sessions and the relays' client have told each other their committees.
    fn get_routes(&self) -> Routes {
        let routes = self.state.routes.lock().clone();
        if let Some(relays) = &routes.relays {
            let relayed = relays.read_discovery(|discovery| discovery.get_committees().clone());
            if get_chain_version(&relayed) != get_chain_version(&routes.banks.get_committees()) {
                // Both chains are verified, so an error means that a restart in one has replaced links of the other.
                let _ = routes.banks.add_links(relayed.get_links());
                let _ = relays.update_discovery(|known| known.add_bank_answer(&routes.banks.get_committees(), None));
            }
        }
        routes
    }

    pub(crate) fn get_relays(&self) -> Option<ObliviousClient> {
        self.get_routes().relays
    }

    /// Returns the client of the hosts, if the directory lists any.
    pub(crate) fn get_hosts(&self) -> Result<MailboxClient> {
        let has_hosts =
            |relays: &ObliviousClient| relays.read_discovery(|known| !known.get_directory().hosts.is_empty());
        let hosts = self.get_relays().filter(has_hosts).map(MailboxClient::new);
        Ok(hosts.ok_or(septet_mailbox_client::HostError::NoHost)?)
    }

    /// See [`ObliviousClient::shuffle_relays`].
    pub(crate) fn shuffle_relays(&self, min_interval: Duration) {
        self.get_relays().inspect(|relays| relays.shuffle_relays(min_interval));
    }

    /// Returns the settings' `timeout_seconds`.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.state.settings.timeout_seconds.into())
    }

    /// Returns the requests and bytes that have passed a relay, and those of direct connections to hosts.
    pub fn get_statistics(&self) -> Statistics {
        self.get_relays().map(|relays| relays.get_statistics()).unwrap_or_default()
    }

    /// Returns the committees and restarts that any response has proved.
    pub fn get_committees(&self) -> CommitteeChain {
        self.get_routes().banks.get_committees()
    }

    /// Returns the network file with the known committee changes.
    pub fn get_network_file(&self) -> Arc<NetworkFile> {
        self.get_routes().banks.get_network_file()
    }

    /// Returns a new session with the banks. It prefers those that have signed the newest checkpoint and have not failed.
    pub fn create_bank_session(&self) -> Banks {
        let (Routes { banks, relays }, signers) = (self.get_routes(), self.state.ledger_data.list_signers());
        let is_suspected = |bank| relays.as_ref().is_some_and(|relays| relays.is_suspected(&GatewayId::Bank(bank)));
        let session = banks.start_session();
        session.rank_banks(|bank| (is_suspected(bank), !signers.contains(&bank)));
        session
    }

    /// Adopts the directory and the committee changes of one random bank. Without a directory, this finds the first.
    pub async fn refresh_directory(&self) -> Result<()> {
        let request = |client: ApiClient| async move {
            let (committees, proof) = fetch_directory(self.get_committees(), &client).await?;
            let discovery = proof.map(|proof| Discovery::from_proof(committees.clone(), proof)).transpose();
            Ok((committees, discovery.map_err(reject_response)?))
        };
        let banks = self.create_bank_session();
        let (committees, discovery) = banks.request_verified(request).await?;
        banks.add_links(committees.get_links()).map_err(NetworkError::from_unavailable)?;
        discovery.map_or(Ok(()), |discovery| self.adopt_discovery(discovery))
    }

    fn adopt_discovery(&self, discovery: Discovery) -> Result<()> {
        let routes = &mut *self.state.routes.lock();
        if let Some(relays) = &routes.relays {
            relays.update_discovery(|known| known.merge_discovery(discovery));
            return Ok(());
        }
        let (file, delay_handler) = (routes.banks.get_network_file(), routes.banks.delay_handler.clone());
        *routes = Routes::new(file, &self.state.settings, &self.state.dialer, Some(discovery))?;
        routes.banks.delay_handler = delay_handler;
        Ok(())
    }

    /// Makes `observer` see every later submission. Only the first call has an effect.
    pub fn set_submission_observer(&self, observer: SubmissionObserver) {
        self.state.submission_observer.get_or_init(|| observer);
    }

    /// Submits `operation` until it has a verified certificate, three banks refuse it alike, or the timeout passes.
    pub async fn settle_operation(&self, operation: &ProvenOperation) -> Result<CommittedOperation> {
        let report_result = self.state.submission_observer.get().map(|observer| observer(operation));
        let result = self.create_bank_session().submit_operation(operation).await;
        let result = result.and_then(|answer| answer.map_err(classify_rejection));
        report_result.into_iter().for_each(|report_result| report_result(&result));
        let certificate = result?;
        self.state.ledger_data.record_checkpoint(&certificate.certified_checkpoint);
        Ok(CommittedOperation { operation: operation.get_operation().clone(), certificate })
    }

    /// Adopts what an earlier process has saved. A record that no longer verifies is ignored.
    pub(crate) fn load_records(&self, records: &Records) {
        if let Some(links) = records.get_value::<Vec<ChainLink>>(&Key::Links) {
            let _ = self.get_routes().banks.add_links(&links);
        }
        if let Some(document) = records.get_value::<DiscoveryDocument>(&Key::Discovery)
            && let Ok(discovery) = Discovery::from_stored_document(self.get_committees(), document)
        {
            let _ = self.adopt_discovery(discovery);
        }
        if let Some((health, relays)) = records.get_value(&Key::Health).zip(self.get_relays()) {
            relays.restore_health(health);
        }
        self.state.ledger_data.restore_activity(records.get_value(&Key::LedgerActivity));
        self.state.ledger_data.restore_parameters(records.get_value(&Key::Parameters));
    }

    /// Writes the shared values that have changed since `saved` to `records`.
    pub(crate) fn update_records(&self, records: &mut Records, saved: &mut SavedVersions) {
        if !self.has_records {
            return;
        }
        let Routes { banks, relays } = self.get_routes();
        let committees = banks.get_committees();
        if saved.chain.replace(get_chain_version(&committees)) != saved.chain {
            records.set_value(Key::Links, &committees.get_links());
        }
        records.set_value(Key::LedgerActivity, &self.state.ledger_data.get_activity());
        if let Some(parameters) = self.state.ledger_data.get_parameters()
            && saved.parameters_hash.replace(parameters.hash) != saved.parameters_hash
        {
            records.set_value(Key::Parameters, &parameters.value);
        }
        let Some(relays) = relays else { return };
        if saved.discovery_revision.replace(relays.get_discovery_revision()) != saved.discovery_revision {
            let document = relays.read_discovery(|discovery| discovery.to_document(get_time_ms()));
            // The document needs only the day, and so stays the same for that long.
            let time_ms = document.time_ms - document.time_ms % septet_ledger::KEY_PERIOD_MS;
            records
                .set_value(Key::Discovery, &DiscoveryDocument { time_ms, committee_changes: Vec::new(), ..document });
        }
        let health = relays.get_health();
        if health.differs_from(&saved.health) {
            records.set_value(Key::Health, &health);
            saved.health = health;
        }
    }
}

fn classify_rejection(rejection: ApiError) -> NetworkError {
    use ErrorCode::*;
    match rejection.code {
        MalformedPayment | RequestTooLarge | WrongLedger | DuplicateNullifier | InvalidProof | Rejected => {
            NetworkError::Rejected(rejection)
        }
        _ => NetworkError::Refused(rejection),
    }
}
