//! The validator: orders batch certificates, executes blocks and certifies checkpoints.
//!
//! Each component owns its state, and this module connects them:
//!
//! - [`ordering`] finalizes blocks, as the application of [`septet_consensus`].
//! - [`execution`] owns the store and executes blocks, or lends the store to [`transfer`] when it is far behind.
//! - [`certifier`] signs the resulting checkpoints and collects five signatures for them.
//! - [`queries`] and [`results`] answer from certified state.
//! - [`archive`] moves old history to object storage, and repairs damaged history.
//! - [`handover`] keeps the store open across a change of the committee.
//! - [`service`] authorizes the requests on the link port and passes each to its component.

mod archive;
mod background;
mod certifier;
mod execution;
mod faults;
mod handover;
mod hooks;
mod log_identity;
mod ordering;
mod peers;
mod process;
mod progress;
mod queries;
#[cfg(test)]
mod replay_benchmark;
mod results;
mod service;
mod timers;
mod transfer;

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use commonware_runtime::Handle;
use futures::{FutureExt as _, future::BoxFuture};
pub use septet_consensus::LogStatus;
use septet_consensus::LogWriter;
use septet_crypto::{BANK_COUNT, BankId, SigningKey};
use septet_ledger::{Committee, CommitteeChain, CommitteeEpoch, CurrentCommittee, Genesis};
use septet_link::{Environment, PeerAddress, run_with_timeout};
use septet_messages::worker::WorkerPool;
use septet_store::{Disk, Store, StoreError, StoreOptions};
use tokio::sync::{mpsc, oneshot};

pub use self::{
    archive::ArchiveSettings,
    faults::requires_operator,
    handover::{Handover, start_with_handovers},
    hooks::Hooks,
    process::{
        LogSummary, agree_to_restart, discard_blocks_above, get_store_directory, import_certificate, initialize,
        initialize_log, is_lock_error, mark_log_incomplete, permit_block_loss, prepare_rejoin, read_log_summary, run,
        run_with_hooks, seal_log,
    },
};
use self::{
    certifier::Certifier,
    execution::{ChainExecutor, ChainHead, Fetcher},
    faults::{FaultReporter, HaltError},
    handover::STORE_RELEASE_TIMEOUT,
    ordering::Orderer,
    peers::Peers,
    progress::ProgressTracker,
    queries::QueryService,
    results::RecentResults,
    service::LinkService,
};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);

/// The identity and the addresses of one validator.
#[derive(Clone)]
pub struct ValidatorConfig {
    /// The known committees. The validator is a member of the newest, and stops at the end of its epoch.
    pub committees: CommitteeChain,
    /// The validator's bank.
    pub bank: BankId,
    /// The bank's consensus key.
    pub signing_key: SigningKey,
    /// The address of the link port.
    pub listen_address: SocketAddr,
    /// The addresses of all validators, in bank order.
    pub validator_addresses: [PeerAddress; BANK_COUNT],
    /// The addresses of this bank's workers.
    pub worker_addresses: Vec<PeerAddress>,
    /// The archive. Without one, all history stays in the store, and none is repaired.
    pub archive: Option<ArchiveSettings>,
    /// Callbacks on the validator's output; `Arc::new(())` for none.
    pub hooks: Arc<dyn Hooks>,
}

impl ValidatorConfig {
    fn get_genesis(&self) -> &Genesis {
        self.committees.get_genesis()
    }

    fn get_committee(&self) -> &Committee {
        self.committees.get_newest()
    }

    /// Returns the signers of the checkpoints that a peer sends.
    fn get_current_committee(&self) -> CurrentCommittee {
        CurrentCommittee(self.committees.clone())
    }

    fn get_committee_epoch(&self) -> CommitteeEpoch {
        self.get_committee().get_epoch()
    }

    fn connect_workers(&self, context: &impl Environment) -> WorkerPool {
        let worker_key = self.get_committee().get_bank(self.bank).worker_key;
        WorkerPool::new(context.child("workers"), self.signing_key.clone(), &self.worker_addresses, worker_key)
    }
}

/// What every component uses.
struct Services<E> {
    config: Arc<ValidatorConfig>,
    peers: Arc<Peers>,
    faults: Arc<FaultReporter<E>>,
    progress: Arc<ProgressTracker>,
}

impl<E> Clone for Services<E> {
    fn clone(&self) -> Self {
        Self {
            config: self.config.clone(),
            peers: self.peers.clone(),
            faults: self.faults.clone(),
            progress: self.progress.clone(),
        }
    }
}

/// A name and a future that runs until a fatal error.
type Task = (&'static str, BoxFuture<'static, Result<Infallible>>);

/// Runs a validator until a fatal error. Its ledger is on `disk`, and its consensus log in the storage of `context`.
pub async fn start<E: Environment>(
    context: E,
    config: ValidatorConfig,
    disk: Arc<dyn Disk>,
    options: StoreOptions,
) -> Result<Infallible> {
    start_with_handovers(context, config, disk, options, mpsc::channel(1).1).await
}

/// The parts of a validator within one committee.
struct Components<E: Environment> {
    service: Arc<LinkService<E>>,
    writer: LogWriter<E>,
    tasks: Vec<Task>,
    head: Arc<ChainHead>,
    /// Gets the store after [`ChainHead::request_stop`].
    released_store: oneshot::Receiver<Store>,
}

/// Opens the log, and the store unless there is an `open_store`. Then it connects the components, and starts the server.
async fn open_components<E: Environment>(
    context: &E,
    config: ValidatorConfig,
    disk: Arc<dyn Disk>,
    options: StoreOptions,
    open_store: Option<Store>,
) -> Result<Components<E>> {
    let (writer, blocks) = LogWriter::open(context.child("log")).await?;
    if let LogStatus::Halted { reason } = writer.get_log().read_state(|state| state.status.clone()) {
        bail!(HaltError(reason));
    }
    if !writer.get_log().enter_committee(config.get_committee_epoch()) {
        anyhow::ensure!(open_store.is_none(), "the consensus log has passed the next committee");
        tracing::warn!("waiting for a committee change that the consensus log has already passed");
        return std::future::pending().await;
    }
    let services = Services {
        peers: Arc::new(Peers::connect(context, &config)),
        faults: Arc::new(FaultReporter::new(context.child("faults"), config.hooks.clone())),
        progress: Arc::default(),
        config: Arc::new(config),
    };
    let store = match open_store {
        Some(store) => store,
        None => {
            transfer::install_base(context, &services, &disk).await?;
            transfer::open_store(context, &services, disk, options).await?
        }
    };
    let (store_sender, released_store) = oneshot::channel();

    let results = Arc::new(RecentResults::new(&services.config));
    let head = Arc::new(ChainHead::default());
    let certifier = Arc::new(Certifier::new(context.child("certifier"), services.clone(), store.get_reader()));
    let log = writer.get_log();
    let orderer =
        Arc::new(Orderer::new(context.child("orderer"), &services, log, blocks, head.clone(), certifier.clone()));
    let executor = ChainExecutor {
        context: context.child("executor"),
        services: services.clone(),
        chain: orderer.get_finalized_chain(),
        head: head.clone(),
        fetcher: Fetcher::new(context.child("fetcher"), &services.config, certifier.get_reader().clone()),
        certifier: certifier.clone(),
        results: results.clone(),
    };
    certifier.load_committees(&store)?;
    certifier.publish_store_state(&store);
    let service = Arc::new(LinkService {
        context: context.child("service"),
        services: services.clone(),
        orderer: orderer.clone(),
        certifier: certifier.clone(),
        queries: QueryService::new(context.child("queries"), services.clone(), store.get_reader()),
        results,
    });
    service.start_server_on_released_port().await?;
    let tasks = vec![
        ("consensus", orderer.consensus.clone().run(orderer.clone()).boxed()),
        ("confirmation", orderer.clone().confirm_store().boxed()),
        ("terms", orderer.clone().monitor_terms().boxed()),
        ("time", orderer.clone().report_time().boxed()),
        ("backfill", orderer.clone().backfill_blocks().boxed()),
        (
            "snapshots",
            transfer::certify_snapshots(context.child("signer"), services.clone(), store.get_reader()).boxed(),
        ),
        ("history", transfer::restore_history(context.child("restorer"), services.clone(), store.get_reader()).boxed()),
        ("archive", archive::run_archive(context.child("archiver"), services.clone(), store.get_reader()).boxed()),
        ("execution", run_execution(executor, store, store_sender).boxed()),
        ("poller", certifier.poll_peer_checkpoints().boxed()),
        ("maintenance", run_maintenance(service.clone()).boxed()),
    ];
    Ok(Components { service, writer, tasks, head, released_store })
}

async fn run_execution<E: Environment>(
    executor: ChainExecutor<E>,
    store: Store,
    store_sender: oneshot::Sender<Store>,
) -> Result<Infallible> {
    let height = store.get_checkpoint().height;
    let store = transfer::resume_install(&executor.context, &executor.services, store).await?;
    if store.get_checkpoint().height != height {
        executor.certifier.publish_store_state(&store);
    }
    _ = store_sender.send(executor.execute_chain(store).await?);
    std::future::pending().await
}

/// Returns the next of `handovers` with the store. If the validator cannot follow it, it is dropped.
async fn wait_for_handover<E: Environment>(
    service: &LinkService<E>,
    head: &ChainHead,
    released_store: oneshot::Receiver<Store>,
    handovers: &mut mpsc::Receiver<Handover>,
) -> (Store, Handover) {
    let Services { config, progress, .. } = &service.services;
    if let Some(handover) = handovers.recv().await
        && handover.can_continue(config)
        && !progress.read().is_transferring
    {
        head.request_stop();
        if let Some(Ok(store)) = run_with_timeout(&service.context, STORE_RELEASE_TIMEOUT, released_store).await {
            return (store, handover);
        }
    }
    handovers.close();
    std::future::pending().await
}

/// Runs `writer` and `tasks` until one fails, or until a handover. A halt stops `tasks` and is then recorded in the log.
async fn run_tasks<E: Environment>(
    context: E,
    Components { service, writer, tasks, head, released_store }: Components<E>,
    handovers: &mut mpsc::Receiver<Handover>,
) -> Result<(Store, Handover)> {
    let log = writer.get_log();
    let orderer = service.orderer.clone();
    // The writer returns what it is stopped with, so that the log is opened again only after its last write.
    let (stop_sender, stop) = oneshot::channel();
    let stop = async { if let Ok(output) = stop.await { output } else { std::future::pending().await } };
    let mut writer =
        context.child("writer").spawn(|_| writer.run_until(stop, move |effects| orderer.release_effects(effects)));
    let stop_writer = async {
        _ = stop_sender.send(wait_for_handover(&service, &head, released_store, handovers).await);
        std::future::pending::<Infallible>().await
    };
    let tasks: Vec<_> = tasks.into_iter().map(|(name, task)| context.child(name).spawn(|_| task)).collect();
    let tasks = Handle::select(tasks);
    let halt_reason = tokio::select! {
        biased;
        reason = service.services.faults.wait_for_halt() => reason,
        result = &mut writer => return result?,
        result = tasks => match result? {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::ConflictingCheckpoint { .. })) => format!("{error:#}"),
            Err(error) => return Err(error),
        },
        never = stop_writer => match never {},
    };
    log.change_state(|state| state.status = LogStatus::Halted { reason: halt_reason.clone() });
    tokio::select! {
        biased;
        result = writer => result?.and(Err(HaltError(halt_reason).into())),
        () = log.wait_until_durable() => bail!(HaltError(halt_reason)),
    }
}

/// Prunes old blocks and publishes the validator's health.
async fn run_maintenance<E: Environment>(service: Arc<LinkService<E>>) -> Result<Infallible> {
    let mut stall_timer = septet_link::StallTimer::default();
    loop {
        service.orderer.prune_blocks();
        let status = service.get_status();
        if let Some(duration) = stall_timer.record_value(Some(status.certified_height), MAINTENANCE_INTERVAL) {
            service.log_stall(&status, duration);
        }
        let is_stalled = stall_timer.get_duration() > Duration::from_millis(septet_messages::validator::MAX_LAG_MS);
        septet_config::set_ready(status.is_ready && !is_stalled);
        metrics::gauge!("septet_finalized_height").set(status.finalized_height.0 as f64);
        metrics::gauge!("septet_executed_height").set(status.executed_height.0 as f64);
        metrics::gauge!("septet_certified_height").set(status.certified_height.0 as f64);
        metrics::gauge!("septet_certified_time_seconds").set(status.certified_time_ms as f64 / 1_000.0);
        metrics::gauge!("septet_connected_validators").set(status.connected_peer_count);
        metrics::counter!("septet_ledger_entries_total").absolute(status.entry_count);
        service.context.sleep(MAINTENANCE_INTERVAL).await;
    }
}
