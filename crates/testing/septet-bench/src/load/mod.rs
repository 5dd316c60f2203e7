//! Open-loop load: payments are sent at their scheduled times, whatever the banks answer.

mod arrivals;
mod payer;
mod real_proofs;
mod status_flood;

pub use arrivals::Assignment;
pub(crate) use arrivals::list_assigned_payments;
pub use real_proofs::check_real_proof_workload;

use crate::{
    base_state,
    client::{AccessNetwork, LedgerClient, LedgerView, SHARD_COUNT},
    history::{History, PaymentRecord},
    progress::start_progress,
    simulator::{AccountPayment, Draft, PaymentDrafter},
    wallets::{Population, WalletRecorder},
};
use anyhow::{Context, Result};
use arrivals::ArrivalQueue;
use parking_lot::Mutex;
use septet_crypto::{Amount, EscrowPlaintext};
use septet_ledger::{DirectoryProof, NetworkFile};
use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};
use tokio::{
    sync::Semaphore,
    task::spawn_blocking,
    time::{sleep, sleep_until, timeout},
};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

const KEY_GENERATION_TIMEOUT: Duration = Duration::from_secs(300);
/// Most payments that one task completes, so that a burst spreads over all threads.
const MAX_BATCH_SIZE: usize = 128;
const PRELOAD_CONCURRENCY: usize = 2_048;
const PRELOAD_TIMEOUTS: Timeouts = Timeouts { retry: Duration::from_secs(5), deadline: Duration::from_secs(120) };

#[derive(Clone, Copy)]
struct Timeouts {
    retry: Duration,
    deadline: Duration,
}

/// The scheduled payments of one generator, ready to start.
pub struct Load {
    /// The prepared operations, unless the workload has a `[wallets]` table or they have been sent.
    arrivals: Mutex<Option<ArrivalQueue>>,
    population: Option<Arc<Population>>,
}

impl Load {
    /// Prepares the operations, or opens the wallets that will make them.
    pub async fn prepare(generator: &Arc<Generator>, recorder: &Arc<WalletRecorder>) -> Result<Self> {
        Ok(match generator.assignment.workload.wallets.clone() {
            Some(activity) => {
                Self { arrivals: None.into(), population: Some(Population::start(recorder, activity).await?) }
            }
            None => Self { arrivals: Some(ArrivalQueue::fill(generator.clone()).await?).into(), population: None },
        })
    }

    /// Records what the wallets of a `[wallets]` table have received and hold, and closes them.
    pub async fn record_final_states(&self) -> Result<()> {
        let Some(population) = &self.population else { return Ok(()) };
        population.record_final_states().await
    }
}

/// The simulated wallets of one machine.
pub struct Generator {
    pub assignment: Assignment,
    pub network: Arc<NetworkFile>,
    pub client: Arc<LedgerClient>,
    pub view: Arc<LedgerView>,
    pub drafter: PaymentDrafter,
    /// The payments that have finished.
    pub records: Mutex<Vec<PaymentRecord>>,
    payers: TaskTracker,
    started_batch_count: AtomicUsize,
    /// Bounds the queued proof completions, behind which the connections' tasks would otherwise wait.
    completion_permits: Arc<Semaphore>,
    _view_task: AbortOnDropHandle<()>,
}

impl Generator {
    /// Waits until the ledger of `network` takes payments.
    pub async fn connect(network: &NetworkFile, mut assignment: Assignment) -> Result<Arc<Self>> {
        let client = Arc::new(LedgerClient::new(network, &assignment.workload)?);
        let status = client.wait_for_escrow_key(KEY_GENERATION_TIMEOUT).await?;
        let (checkpoint, escrow_key) = (status.certified_checkpoint.checkpoint, status.parameters.escrow_key);
        assignment.first_sequence.get_or_insert(checkpoint.entry_count);
        let (view, view_task) =
            timeout(KEY_GENERATION_TIMEOUT, LedgerView::start(client.clone())).await.with_context(|| {
                format!("no bank served a monthly key and the freeze list within {KEY_GENERATION_TIMEOUT:?}")
            })?;
        let create_drafter = move || PaymentDrafter::new(checkpoint.ledger_id, escrow_key.expect("it was awaited"));
        Ok(Arc::new(Self {
            network: Arc::new(network.clone()),
            assignment,
            client,
            drafter: spawn_blocking(create_drafter).await?,
            records: Mutex::default(),
            payers: TaskTracker::new(),
            started_batch_count: AtomicUsize::new(0),
            completion_permits: Arc::new(Semaphore::new(4 * SHARD_COUNT)),
            _view_task: view_task,
            view,
        }))
    }

    /// Returns a new network between wallets of the shipped library and the servers.
    pub(crate) fn create_dialer(&self) -> Arc<AccessNetwork> {
        let hosts = match &self.network.directory {
            Some(DirectoryProof::Genesis(directory)) => directory.hosts.iter(),
            _ => [].iter(),
        };
        let proxies = hosts.filter_map(|host| Some((host.url.parse().ok()?, self.assignment.host_round_trip)));
        AccessNetwork::new(
            self.assignment.workload.get_wallet_round_trip(),
            proxies.collect(),
            self.client.failure.clone(),
        )
    }

    /// Commits the workload's preloaded payments as fast as the banks take them.
    pub async fn preload_payments(self: &Arc<Self>) -> Result<()> {
        let count = self.assignment.workload.preloaded_payment_count;
        if count == 0 {
            return Ok(());
        }
        let progress = start_progress("Preloading payments", Some(count.into()));
        let mut queue = ArrivalQueue::for_preloaded_payments(self.clone());
        while let Some(mut arrival) = queue.take_next().await? {
            while self.payers.len() >= PRELOAD_CONCURRENCY {
                sleep(Duration::from_millis(1)).await;
            }
            arrival.schedule.arrival_us = self.client.clock.read_us();
            self.start_payers(vec![arrival], PRELOAD_TIMEOUTS).await;
            progress.inc(1);
        }
        self.wait_for_payers().await;
        Ok(())
    }

    /// Sends each payment and sync of `load` at its time after `start_us`, and the status queries, and waits until all have
    /// finished. Returns the number of status queries by outcome.
    pub async fn send_load(self: &Arc<Self>, load: &Load, start_us: u64) -> Result<BTreeMap<String, u64>> {
        let queries = AbortOnDropHandle::new(tokio::spawn(self.clone().flood_status_queries(start_us)));
        if let Some(population) = load.population.clone() {
            AbortOnDropHandle::new(tokio::spawn(async move { population.send_load(start_us).await })).await?;
        } else {
            let queue = load.arrivals.lock().take().context("the workload has already been executed")?;
            AbortOnDropHandle::new(tokio::spawn(self.clone().send_payments(queue, start_us))).await??;
        }
        Ok(queries.await?)
    }

    async fn send_payments(self: Arc<Self>, mut queue: ArrivalQueue, start_us: u64) -> Result<()> {
        let timeouts = self.get_timeouts();
        // Growing the list during the run would block every payer.
        self.records.lock().reserve(2 * queue.arrival_count);
        let mut batch = Vec::new();
        while let Some(mut arrival) = queue.take_next().await? {
            arrival.schedule.arrival_us += start_us;
            let is_due = arrival.schedule.arrival_us <= self.client.clock.read_us();
            if !is_due || batch.len() == MAX_BATCH_SIZE {
                self.start_payers(std::mem::take(&mut batch), timeouts).await;
            }
            if !is_due {
                sleep_until(self.client.clock.to_instant(arrival.schedule.arrival_us)).await;
            }
            batch.push(arrival);
        }
        self.start_payers(batch, timeouts).await;
        self.wait_for_payers().await;
        Ok(())
    }

    fn get_timeouts(&self) -> Timeouts {
        let workload = &self.assignment.workload;
        Timeouts { retry: workload.get_retry_timeout(), deadline: workload.get_deadline() }
    }

    async fn wait_for_payers(&self) {
        self.payers.close();
        self.payers.wait().await;
    }

    /// Drafts one payment between two preloaded wallets, outside the schedule.
    pub fn draft_payment(&self, payer_index: u32, payee_index: u32, amount: Amount) -> Draft {
        let (sender, recipient) = (base_state::get_account(payer_index), base_state::get_account(payee_index));
        self.drafter.draft_payments(&[EscrowPlaintext { sender, recipient, amount }], &mut rand::rng()).remove(0)
    }

    /// Completes `draft` under the newest roots that its sender can use. The ledger must have an account circuit.
    pub fn complete_draft(&self, draft: &Draft) -> AccountPayment {
        let (circuit, state) = self.view.get_newest_state(&draft.plaintext.sender);
        self.drafter.complete_account_payments(&circuit, [(draft, state.roots)]).remove(0)
    }

    /// Moves the recorded payments and checkpoints into `history`, and ends it now.
    pub fn complete_history(&self, history: History, recorder: &WalletRecorder) -> History {
        let wallets = recorder.take_history();
        let payments = std::mem::take(&mut *self.records.lock());
        History {
            end_us: self.client.clock.read_us(),
            payments,
            wallets,
            checkpoints: self.client.list_checkpoints(),
            ..history
        }
    }
}
