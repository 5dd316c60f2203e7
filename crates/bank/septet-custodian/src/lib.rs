//! The custodian: the only process that holds the bank's share of the escrow key.
//!
//! It stores nothing. After every start it recovers the share from the dealings on the ledger with its decryption key.
//! It checks certificates and approvals itself, so its own bank's validator can delay it but cannot make it decrypt.

mod key_manager;
mod keyring;
mod month_shares;
mod scheduler;
mod share_service;

pub use keyring::Keyring;

use anyhow::Result;
use key_manager::KeyManager;
use parking_lot::Mutex;
use septet_config::BankDirectory;
use septet_crypto::{BankId, SigningKey};
use septet_escrow::{KeyShare, ShareChunk};
use septet_ledger::{CommitteeChain, Role};
use septet_link::{Environment, PeerAddress, run_process, serve};
use septet_messages::{custodian::CustodianProtocol, validator::ValidatorClient, worker::WorkerPool};
use share_service::ShareService;
use std::{net::SocketAddr, sync::Arc};

const ASYNC_THREAD_COUNT: usize = 2;

/// The share of the newest completed key epoch, once it is recovered.
type CurrentShare = Arc<Mutex<Option<Arc<KeyShare>>>>;

/// The newest certified key state, once it is known.
type CurrentMonthShares = Arc<Mutex<Option<Arc<month_shares::MonthShares>>>>;

/// The identity and the addresses of a custodian.
#[derive(Clone, Debug)]
pub struct CustodianSettings {
    /// The known committees. The custodian is a member of the newest.
    pub committees: CommitteeChain,
    /// The custodian's bank.
    pub bank: BankId,
    /// The bank's custodian key.
    pub signing_key: SigningKey,
    /// The address on which consoles request shares.
    pub listen_address: SocketAddr,
    /// The bank's own validator.
    pub validator_address: PeerAddress,
    /// The bank's own workers.
    pub worker_addresses: Vec<PeerAddress>,
    /// Number of chunks that are computed at once.
    pub thread_count: usize,
}

impl CustodianSettings {
    /// Reads the settings and the signing key in `directory`.
    pub fn from_directory(directory: &BankDirectory) -> Result<Self> {
        let addresses = directory.config.get_addresses(directory.get_bank());
        Ok(Self {
            committees: directory.committees.clone(),
            bank: directory.get_bank(),
            signing_key: directory.read_signing_key(Role::Custodian)?,
            listen_address: directory.config.custodian.listen,
            validator_address: addresses.validator,
            worker_addresses: addresses.workers.clone(),
            thread_count: directory.config.get_thread_count(Role::Custodian, 0),
        })
    }
}

/// Runs the custodian of `directory` until SIGTERM.
pub fn run(directory: &BankDirectory) -> Result<()> {
    run_with(directory, |_| {})
}

/// Like [`run`], but passes each chunk to `before_signing` once it is computed and proved.
pub fn run_with(
    directory: &BankDirectory,
    before_signing: impl Fn(&mut ShareChunk) + Send + Sync + 'static,
) -> Result<()> {
    let settings = CustodianSettings::from_directory(directory)?;
    run_process(&directory.get_data_directory(Role::Custodian, 0), ASYNC_THREAD_COUNT, |context| {
        start(context, settings, Arc::new(directory.secrets.clone()), before_signing)
    })
}

/// Runs a custodian in `context`. It returns only if it cannot listen.
pub async fn start<E: Environment>(
    context: E,
    settings: CustodianSettings,
    keyring: Arc<dyn Keyring>,
    before_signing: impl Fn(&mut ShareChunk) + Send + Sync + 'static,
) -> Result<()> {
    let committee = settings.committees.get_newest();
    let descriptor = committee.get_bank(settings.bank);
    let key = &settings.signing_key;
    let validator = ValidatorClient::new(
        context.child("validator"),
        key.clone(),
        settings.validator_address,
        descriptor.consensus_key,
    );
    let workers =
        WorkerPool::new(context.child("workers"), key.clone(), &settings.worker_addresses, descriptor.worker_key);
    let (share, month_shares) = (CurrentShare::default(), CurrentMonthShares::default());

    let service = ShareService::new(
        context.child("shares"),
        &settings,
        validator.clone(),
        share.clone(),
        month_shares.clone(),
        before_signing,
    );
    let service = Arc::new(service);
    let console_keys = committee.get_members().each_ref().map(|bank| bank.console_key);
    let handle_request = move |caller, request| service.clone().handle_request(caller, request);
    let server = serve::<CustodianProtocol, _>(
        context.child("server"),
        settings.listen_address,
        key.clone(),
        console_keys,
        handle_request,
    )
    .await?;
    let is_connected = move |key: &_| server.callers.contains(key);
    septet_config::require_incoming_connections(committee, settings.bank, Role::Custodian, is_connected);

    match KeyManager::new(context, settings, validator, workers, keyring, share, month_shares).follow_ledger().await {}
}
