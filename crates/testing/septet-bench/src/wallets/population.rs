//! The people, shops and employers of a workload with a `[wallets]` table, their set-up and their final state.

use super::{
    WalletRecorder,
    member::{Member, retry_step},
    provers::SimulatedProver,
};
use crate::{
    base_state::{self, WALLET_BALANCE},
    client::{AccessNetwork, get_shard_runtime},
    history::Traffic,
    progress::start_progress,
    workload::{PopulationSize, WalletActivity},
};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use septet_wallet::{Options, SharedNetwork, SyncOptions, Wallet};
use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Deref, Range},
    sync::Arc,
    time::Duration,
};
use tokio::{runtime::Handle, sync::Semaphore, task::JoinSet, time::sleep};
use tokio_util::task::AbortOnDropHandle;

/// The payments per second of one thread. More threads would send smaller batches, which cost more CPU time.
const RATE_PER_THREAD: f64 = 40.0;
/// For each thread, the wallets that are opened at the same time, or that have their last sync at the same time.
const SETUP_CONCURRENCY_PER_THREAD: usize = 256;
/// No wallet pays sooner than this after its set-up.
const IDLE_TIME: Duration = Duration::from_secs(5);

/// A wallet with the thread that runs it.
pub(super) struct Resident {
    member: Member,
    pub prover: Arc<SimulatedProver>,
    pub runtime: &'static Handle,
}

impl Deref for Resident {
    type Target = Member;

    fn deref(&self) -> &Member {
        &self.member
    }
}

/// The connections of the shops, or those of all other wallets.
struct Access {
    dialer: Arc<AccessNetwork>,
    /// One for each thread.
    networks: Vec<SharedNetwork>,
}

/// The wallets that have no command running, the longest idle first.
pub(super) struct IdleQueue {
    indexes: Mutex<VecDeque<usize>>,
    permits: Semaphore,
}

impl IdleQueue {
    fn new(indexes: Range<usize>) -> Self {
        Self { permits: Semaphore::new(indexes.len()), indexes: Mutex::new(indexes.collect()) }
    }

    pub async fn take_wallet(&self) -> usize {
        self.permits.acquire().await.expect("the semaphore is never closed").forget();
        self.indexes.lock().pop_front().expect("each permit stands for an index")
    }

    pub fn return_wallet(&self, index: usize) {
        self.indexes.lock().push_back(index);
        self.permits.add_permits(1);
    }
}

/// One generator's share of the wallets. They pay only each other.
pub struct Population {
    pub(super) recorder: Arc<WalletRecorder>,
    pub(super) activity: WalletActivity,
    pub(super) size: PopulationSize,
    pub(super) residents: Vec<Resident>,
    pub(super) idle_persons: IdleQueue,
    pub(super) idle_employers: IdleQueue,
    accesses: [Access; 2],
    /// The tasks in which the shops wait for their payments.
    listeners: Mutex<JoinSet<()>>,
}

impl Population {
    /// Creates the wallets, opens their accounts, and makes the shops listen.
    pub async fn start(recorder: &Arc<WalletRecorder>, activity: WalletActivity) -> Result<Arc<Self>> {
        let assignment = &recorder.generator.assignment;
        let (workload, generator_count) = (&assignment.workload, assignment.generator_count);
        let size = activity.compute_size(workload, generator_count);
        let count = size.count_wallets() * generator_count;
        let preloaded_count = workload.count_preloaded_wallets();
        ensure!(
            count <= preloaded_count,
            "{generator_count} generators need {count} wallets, but the base state has {preloaded_count}"
        );
        let thread_count = (workload.get_peak_rate() / generator_count as f64 / RATE_PER_THREAD).ceil() as usize;
        let thread_count = thread_count.clamp(1, rayon::current_num_threads());
        let create_access = || {
            let dialer = recorder.generator.create_dialer();
            let networks = (0..thread_count).map(|_| recorder.create_network(dialer.clone())).collect::<Result<_>>()?;
            anyhow::Ok(Access { dialer, networks })
        };
        let accesses = [create_access()?, create_access()?];

        let progress = start_progress("Opening the wallets", Some(size.count_wallets() as u64));
        let open_resident = |index: usize| {
            let (is_shop, thread_index) = (size.shops.contains(&index), index % thread_count);
            let options = match () {
                () if is_shop => Options::for_shop(),
                () if size.employers.contains(&index) => Options::for_batch(),
                () => Options::default(),
            };
            let network = accesses[usize::from(is_shop)].networks[thread_index].clone();
            let (wallet_index, runtime) =
                (index * generator_count + assignment.generator_index, get_shard_runtime(thread_index));
            AbortOnDropHandle::new(runtime.spawn(Resident::open(
                recorder.clone(),
                network,
                wallet_index,
                options,
                runtime,
            )))
        };
        let residents = stream::iter(0..size.count_wallets())
            .map(open_resident)
            .buffered(thread_count * SETUP_CONCURRENCY_PER_THREAD);
        let residents = residents.map(|result| result?).inspect(|_| progress.inc(1)).try_collect().await;
        let population = Arc::new(Self {
            recorder: recorder.clone(),
            activity,
            residents: residents.context("cannot open the wallets")?,
            idle_persons: IdleQueue::new(size.persons.clone()),
            idle_employers: IdleQueue::new(size.employers.clone()),
            size,
            accesses,
            listeners: Mutex::default(),
        });
        for index in population.size.shops.clone() {
            let runtime = population.residents[index].runtime;
            population.listeners.lock().spawn_on(population.clone().run_shop(index), runtime);
        }
        sleep(IDLE_TIME).await;
        Ok(population)
    }

    async fn run_shop(self: Arc<Self>, index: usize) {
        let (shop, recorder) = (&self.residents[index], &self.recorder);
        let report_sync =
            |result: Result<(), _>| result.unwrap_or_else(|error| recorder.record_failure("shop_sync", error));
        let record_sales = async {
            loop {
                if let Err(error) = shop.record_receptions(recorder, true).await {
                    return error;
                }
            }
        };
        let error = tokio::select! {
            Err(error) = shop.wallet.listen(true, report_sync) => error,
            error = record_sales => error,
        };
        recorder.record_failure("shop", error);
    }

    /// Returns the traffic so far of all connections of the payers and of the shops, and their requests by kind.
    pub(super) fn read_traffic(&self) -> ([Traffic; 2], BTreeMap<String, Traffic>) {
        let mut requests = BTreeMap::<String, Traffic>::new();
        for network in self.accesses.iter().flat_map(|access| &access.networks) {
            for (kind, traffic) in network.get_statistics().0 {
                let (count, sent_bytes, received_bytes) =
                    (traffic.request_count, traffic.sent_bytes, traffic.received_bytes);
                *requests.entry(kind).or_default() += Traffic { count, sent_bytes, received_bytes };
            }
        }
        (self.accesses.each_ref().map(|access| access.dialer.get_traffic()), requests)
    }

    /// Records what each wallet has received and holds, and closes it.
    pub async fn record_final_states(self: &Arc<Self>) -> Result<()> {
        let result = async {
            self.run_for_each("Completing the payments", |population, index| async move {
                population.residents[index].complete_payments().await
            })
            .await?;
            let mut listeners = std::mem::take(&mut *self.listeners.lock());
            listeners.shutdown().await;
            self.run_for_each("Reading the mailboxes", |population, index| async move {
                let resident = &population.residents[index];
                resident.record_final_state(&population.recorder, WALLET_BALANCE).await?;
                Ok(resident.wallet.close()?)
            })
            .await
        };
        let result = result.await;
        self.listeners.lock().abort_all();
        self.residents.iter().try_for_each(|resident| resident.wallet.close())?;
        result
    }

    async fn run_for_each<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        label: &'static str,
        run_step: impl Fn(Arc<Self>, usize) -> F,
    ) -> Result<()> {
        let progress = start_progress(label, Some(self.residents.len() as u64));
        let start_step =
            |index: usize| AbortOnDropHandle::new(self.residents[index].runtime.spawn(run_step(self.clone(), index)));
        let concurrency = self.accesses[0].networks.len() * SETUP_CONCURRENCY_PER_THREAD;
        let steps = stream::iter(0..self.residents.len()).map(start_step).buffer_unordered(concurrency);
        steps.map(|result| result?).inspect(|_| progress.inc(1)).try_collect().await
    }
}

impl Resident {
    /// Opens the account of the base state's wallet with `wallet_index`, and syncs once.
    async fn open(
        recorder: Arc<WalletRecorder>,
        network: SharedNetwork,
        wallet_index: usize,
        options: Options,
        runtime: &'static Handle,
    ) -> Result<Self> {
        let (seed, home_bank) = base_state::get_wallet_seed(wallet_index);
        let note = base_state::get_wallet_note(&recorder.generator.assignment.workload, wallet_index);
        let prover = Arc::new(SimulatedProver {
            recorder,
            network: network.clone(),
            account: note.note.owner,
            start_us: 0.into(),
        });
        let options = Options { prover: Some(prover.clone()), ..options };
        let wallet = Wallet::create_in_memory(&network, &seed, home_bank, options)?;
        let open_account = || async {
            wallet.start_preloaded_account(vec![note]).await?;
            wallet.sync(SyncOptions::default()).await?;
            ensure!(wallet.get_status().is_opened, "the account is not opened");
            Ok(())
        };
        retry_step(open_account).await?;
        ensure!(wallet.list_history().await?.is_empty(), "the ledger has already had a run with a [wallets] table");
        Ok(Self { member: Member::new(wallet), prover, runtime })
    }
}
