//! The validator: orders batch certificates, executes blocks and certifies checkpoints.
//!
//! `docs/protocol/ordering.md` specifies the rules. Locks are taken in the order in which `Validator` declares them.

mod block;
mod blocks;
mod certifier;
mod chain;
mod consensus;
mod executor;
mod hooks;
pub(crate) mod log;
mod ordering;
mod peers;
mod pool;
mod process;
mod progress;
mod readiness;
mod restart;
mod service;
mod startup;
mod transfer;

use std::{collections::VecDeque, convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use commonware_runtime::Handle;
use commonware_utils::SystemTimeExt as _;
use futures::FutureExt as _;
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId, Digest, SigningKey};
use septet_ledger::{Genesis, Role};
use septet_link::{AllowedCaller, Environment, Watched};
use septet_messages::{
    validator::{Block, SignedRestart, ValidatorProtocol},
    worker::WorkerPool,
};
use septet_store::{BaseDownload, Disk, Reader, Store, StoreError, StoreOptions};
use tokio::sync::Semaphore;

use self::{
    block::HashedBlock,
    chain::Chain,
    consensus::{EngineClock, Inbox},
    log::{ConsensusLog, Effect, LogWriter},
    peers::Peers,
};
pub use self::{
    hooks::Hooks,
    log::LogStatus,
    process::{
        LogSummary, agree_to_restart, get_store_directory, initialize, initialize_log, read_log_summary, run,
        run_with_hooks, seal_log,
    },
};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
/// Each bank's violations are logged at most once in this time.
const MISBEHAVIOR_LOG_INTERVAL_MS: u64 = 10_000;

/// The identity and the addresses of one validator.
#[derive(Clone)]
pub struct ValidatorConfig {
    /// The ledger's genesis.
    pub genesis: Arc<Genesis>,
    /// The validator's bank.
    pub bank: BankId,
    /// The bank's consensus key.
    pub signing_key: SigningKey,
    /// The address of the link port.
    pub listen_address: SocketAddr,
    /// The addresses of all validators, in bank order.
    pub validator_addresses: [SocketAddr; BANK_COUNT],
    /// The addresses of this bank's workers.
    pub worker_addresses: Vec<SocketAddr>,
    /// Callbacks on the validator's output; `Arc::new(())` for none.
    pub hooks: Arc<dyn Hooks>,
}

/// The last unverified blocks from each bank.
type ProposalCaches = [VecDeque<Arc<HashedBlock>>; BANK_COUNT];

/// The state that the validator's tasks share.
struct Validator<E: Environment> {
    context: E,
    config: ValidatorConfig,
    startup_nonce: Digest,
    peers: Peers,
    workers: WorkerPool,
    reader: Reader,
    admission_permits: [Semaphore; BANK_COUNT],
    query_permits: service::QueryPermits,
    pool: Watched<pool::Pool>,
    chain: Watched<Chain>,
    progress: Watched<progress::Progress>,
    log: Arc<ConsensusLog>,
    engine_clock: Arc<EngineClock<E>>,
    inbox: Mutex<Inbox>,
    proposals: Watched<ProposalCaches>,
    prefetches: Mutex<executor::Prefetches>,
    pending_signatures: Watched<certifier::PendingSignatures>,
    misbehavior_log_times_ms: Mutex<[u64; BANK_COUNT]>,
    halt_reason: Watched<Option<String>>,
}

/// Runs a validator until a fatal error. Its ledger is on `disk`, and its consensus log in the storage of `context`.
pub async fn start<E: Environment>(
    context: E,
    config: ValidatorConfig,
    disk: Arc<dyn Disk>,
    options: StoreOptions,
) -> Result<Infallible> {
    let (writer, blocks) = LogWriter::open(context.child("log")).await?;
    if let LogStatus::Halted { reason } = writer.get_log().read_state(|state| state.status.clone()) {
        bail!("the validator has halted: {reason}");
    }
    let peers = Peers::connect(&context, &config);
    transfer::download_base(&context, &peers, BaseDownload::new(disk.clone(), &config.genesis)?).await?;
    let genesis = Genesis::clone(&config.genesis);
    let store = septet_link::run_blocking(&context, move || Store::open_on(disk, genesis, options)).await?;
    let validator =
        Arc::new(Validator::new(context.child("validator"), config, peers, writer.get_log(), store.get_reader()));
    for block in blocks.into_iter().chain([Arc::new(Block::create_genesis(&validator.config.genesis))]) {
        validator.chain.lock().insert_block(HashedBlock::new(block));
    }
    validator.publish_store_state(&store);
    validator.clone().start_server().await?;
    run_tasks(context, validator, writer, store).await
}

/// Runs the validator's tasks until one fails. A halt stops them all and is then recorded in the log.
async fn run_tasks<E: Environment>(
    context: E,
    validator: Arc<Validator<E>>,
    writer: LogWriter<E>,
    store: Store,
) -> Result<Infallible> {
    let releaser = validator.clone();
    let mut writer = context.child("writer").spawn(|_| writer.run(move |effects| releaser.release_effects(effects)));
    let tasks = [
        ("consensus", validator.clone().run_consensus().boxed()),
        ("connections", consensus::watch_connections(validator.clone()).boxed()),
        ("backfill", validator.clone().backfill_blocks().boxed()),
        ("executor", validator.clone().execute_chain(store).boxed()),
        ("certifier", validator.clone().certify_checkpoints().boxed()),
        ("poller", validator.clone().poll_peer_checkpoints().boxed()),
        ("maintenance", validator.clone().run_maintenance().boxed()),
    ];
    let tasks = Handle::select(tasks.map(|(name, task)| context.child(name).spawn(|_| task)));
    let halt_reason = tokio::select! {
        biased;
        reason = validator.halt_reason.wait_until(Option::take) => reason,
        result = &mut writer => return result?,
        result = tasks => match result? {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::ConflictingCheckpoint { .. })) => format!("{error:#}"),
            result => return result,
        },
    };
    validator.log.change_state(|state| state.status = LogStatus::Halted { reason: halt_reason.clone() });
    tokio::select! {
        biased;
        result = writer => result?,
        () = validator.log.wait_until_durable() => bail!("the validator has halted: {halt_reason}"),
    }
}

impl<E: Environment> Validator<E> {
    fn new(mut context: E, config: ValidatorConfig, peers: Peers, log: Arc<ConsensusLog>, reader: Reader) -> Self {
        let mut startup_nonce = Digest::default();
        context.fill_bytes(&mut startup_nonce.0);
        let worker_key = config.genesis.get_bank(config.bank).worker_key;
        Self {
            startup_nonce,
            peers,
            workers: WorkerPool::new(
                context.child("workers"),
                config.signing_key.clone(),
                &config.worker_addresses,
                worker_key,
            ),
            engine_clock: EngineClock::new(context.child("clock")),
            context,
            config,
            reader,
            log,
            admission_permits: [const { Semaphore::const_new(1) }; BANK_COUNT],
            query_permits: Default::default(),
            pool: Default::default(),
            chain: Default::default(),
            progress: Default::default(),
            inbox: Default::default(),
            proposals: Default::default(),
            prefetches: Default::default(),
            pending_signatures: Default::default(),
            misbehavior_log_times_ms: Default::default(),
            halt_reason: Default::default(),
        }
    }

    async fn start_server(self: Arc<Self>) -> Result<()> {
        let ValidatorConfig { genesis, signing_key, listen_address, .. } = self.config.clone();
        let list_callers = |bank| {
            let limits = (bank != self.config.bank).then_some(ValidatorProtocol::PEER_LIMITS);
            Role::ALL.map(|role| AllowedCaller { key: *genesis.get_bank(bank).get_link_key(role), limits })
        };
        let callers = BankId::ALL.map(list_callers).concat();
        let context = self.context.child("server");
        let handler = move |caller_key, request| self.clone().answer_request(caller_key, request);
        septet_link::serve::<ValidatorProtocol, _>(context, listen_address, signing_key, callers, handler).await?;
        Ok(())
    }

    fn get_time_ms(&self) -> u64 {
        self.context.current().epoch_millis()
    }

    /// Returns the digest of the block that the epoch after `restart` extends.
    fn get_root_digest(&self, restart: Option<&SignedRestart>) -> Digest {
        restart.map_or_else(
            || Block::create_genesis(&self.config.genesis).compute_digest(),
            |restart| restart.plan.root_digest,
        )
    }

    fn release_effects(&self, effects: Vec<Effect>) {
        let mut messages = Vec::new();
        for effect in effects {
            match effect {
                Effect::Send { recipient, message } => messages.push((recipient, message)),
                Effect::Finalize(digest) => {
                    self.chain.lock().clear_missing_tip();
                    self.finalize_block(digest);
                }
                Effect::Wake(waiter) => _ = waiter.send(()),
            }
        }
        self.peers.send_messages(&messages);
    }

    /// Prunes old blocks and publishes the validator's health.
    async fn run_maintenance(self: Arc<Self>) -> Result<Infallible> {
        loop {
            let certified_height = self.progress.lock().get_highest_certified_height();
            let lowest_retained_height = self.chain.lock().prune_blocks(certified_height);
            self.log.prune_blocks(lowest_retained_height);
            let status = self.get_status();
            septet_config::set_ready(status.is_ready);
            metrics::gauge!("septet_finalized_height").set(status.finalized_height.0 as f64);
            metrics::gauge!("septet_executed_height").set(status.executed_height.0 as f64);
            metrics::gauge!("septet_certified_height").set(status.certified_height.0 as f64);
            metrics::gauge!("septet_certified_time_seconds").set(status.certified_time_ms as f64 / 1_000.0);
            metrics::gauge!("septet_connected_validators").set(status.connected_peer_count);
            metrics::counter!("septet_ledger_entries_total").absolute(status.entry_count);
            self.context.sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    /// Stops the validator for good, because more than two banks are faulty or this bank's state is wrong.
    fn halt_bank(&self, reason: String) {
        self.halt_reason.update(|halt_reason| _ = halt_reason.get_or_insert(reason));
    }

    fn report_misbehavior(&self, bank: BankId, cause: &str) {
        metrics::counter!("septet_validator_violations_total", "bank" => bank.to_string()).increment(1);
        self.config.hooks.record_misbehavior(bank, cause);
        let last_time_ms = &mut self.misbehavior_log_times_ms.lock()[bank.to_index()];
        if self.get_time_ms().abs_diff(*last_time_ms) >= MISBEHAVIOR_LOG_INTERVAL_MS {
            *last_time_ms = self.get_time_ms();
            tracing::warn!(%bank, cause, "a bank violated the protocol");
        }
    }
}
