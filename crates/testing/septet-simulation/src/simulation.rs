//! One run: the initial state, a scenario, recovery of all banks, and the final checks.

use std::{
    sync::{Arc, LazyLock},
    time::{Duration, SystemTime},
};

use anyhow::{Result, bail};
use commonware_runtime::{Clock as _, Runner as _, deterministic};
use septet_crypto::BankId;
use septet_validator as validator;

use crate::{Clients, Cluster, CrashKind, DiskImages, checks, monitor::Monitor};

/// Simulated time that each round of task polls takes.
const SCHEDULER_CYCLE: Duration = Duration::from_micros(20);
/// Unix time at which the ledger is created.
const GENESIS_TIME: Duration = Duration::from_secs(1_800_000_000);

/// The ledger with which a simulation starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InitialState {
    /// A new ledger. The custodians generate the escrow key during the scenario.
    Genesis,
    /// A ledger whose banks were killed after key generation. All runs of a process share that computation.
    KeyGenerated,
}

/// The outcome of a simulation that found no violation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunSummary {
    /// A hash of every scheduling decision and random value. Equal seeds give equal fingerprints.
    pub fingerprint: String,
    /// Simulated duration of the run.
    pub duration: Duration,
    /// Number of payments and orders that received a certificate.
    pub operation_count: usize,
}

struct Snapshot {
    disks: DiskImages,
    monitor: Monitor,
    time: SystemTime,
}

static KEY_GENERATED: LazyLock<Snapshot> = LazyLock::new(|| {
    run_cluster(0, InitialState::Genesis, async |cluster, clients| {
        clients.settle_payment().await.expect("a cluster without faults generates its key");
        cluster.context.sleep(Duration::from_secs(1)).await;
        // Disks from the middle of a view would make its leader's term fail, and so add a fault to every scenario.
        let read_height = async || Some(cluster.get_status(BankId::ALL[0]).await?.certified_height);
        let height = read_height().await;
        let next_block = cluster.wait_for("an idle block", async || (read_height().await > height).then_some(()));
        next_block.await.expect("an idle ledger has a block every second");
        cluster.context.sleep(Duration::from_millis(100)).await;
        Snapshot {
            disks: cluster.copy_disks(),
            monitor: cluster.monitor.lock().clone(),
            time: cluster.context.current(),
        }
    })
});

fn run_cluster<T>(
    seed: u64,
    initial_state: InitialState,
    task: impl AsyncFnOnce(&Arc<Cluster>, &Arc<Clients>) -> T,
) -> T {
    let snapshot = (initial_state == InitialState::KeyGenerated).then(|| &*KEY_GENERATED);
    let start_time = snapshot.map_or(SystemTime::UNIX_EPOCH + GENESIS_TIME, |snapshot| snapshot.time);
    let config = deterministic::Config::new().with_seed(seed).with_cycle(SCHEDULER_CYCLE).with_start_time(start_time);
    deterministic::Runner::new(config).start(|context| async move {
        let cluster = Cluster::new(context, snapshot.map(|snapshot| snapshot.monitor.clone()).unwrap_or_default());
        for bank in BankId::ALL {
            match snapshot {
                Some(snapshot) => cluster.replace_disks(&[bank], &snapshot.disks),
                None => {
                    validator::initialize_log(cluster.create_operator_context(bank)).await.expect("the disk is empty")
                }
            }
        }
        cluster.start_banks(&BankId::ALL);
        let output = task(&cluster, &Clients::new(cluster.clone())).await;
        cluster.crash_banks(&BankId::ALL, CrashKind::Kill);
        output
    })
}

/// Starts seven banks and runs `scenario`. Then ends all faults and checks every promise; an error names a violation.
pub fn run_simulation(
    seed: u64,
    initial_state: InitialState,
    scenario: impl AsyncFnOnce(&Arc<Cluster>, &Arc<Clients>) -> Result<()>,
) -> Result<RunSummary> {
    run_cluster(seed, initial_state, async |cluster, clients| {
        let start_time = cluster.context.current();
        let result = match scenario(cluster, clients).await {
            Ok(()) => recover_and_check(cluster, clients).await,
            error => error,
        };
        if result.is_err() {
            for bank in BankId::ALL {
                let status = cluster.get_status(bank).await;
                tracing::info!(%bank, ?status, "status after the failure");
            }
        }
        if let Some(violation) = cluster.monitor.lock().violations.first() {
            bail!("{violation}");
        }
        result?;
        Ok(RunSummary {
            fingerprint: cluster.context.auditor().state(),
            duration: cluster.context.current().duration_since(start_time)?,
            operation_count: clients.acknowledgements.lock().len(),
        })
    })
}

async fn recover_and_check(cluster: &Arc<Cluster>, clients: &Clients) -> Result<()> {
    cluster.reset_conditions();
    cluster.start_banks(&BankId::ALL);
    cluster.wait_until_ready(&BankId::ALL).await?;
    clients.wait_for_tasks().await?;
    clients.settle_payment().await?;
    checks::check_reveal(clients).await?;
    checks::check_ledgers(clients).await
}
