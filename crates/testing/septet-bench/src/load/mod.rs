//! Open-loop load: payments are sent at their scheduled times, whatever the banks answer.

mod arrivals;
mod payer;
mod real_proofs;
mod real_wallets;
mod sessions;
mod status_flood;
mod wallet_reads;

pub use arrivals::{ArrivalQueue, Assignment};
pub use real_proofs::check_real_proof_workload;
pub use real_wallets::RealWallets;

use crate::{
    base_state,
    client::{LedgerClient, LedgerView, SHARD_COUNT},
    history::{History, PaymentRecord},
    progress::start_progress,
    simulator::{AccountPayment, Draft, PaymentDrafter},
};
use anyhow::{Context, Result};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use septet_crypto::{Amount, EscrowPlaintext};
use septet_ledger::{CircuitKind, NetworkFile};
use sessions::Sessions;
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

/// The simulated wallets of one machine.
pub struct Generator {
    pub assignment: Assignment,
    pub client: Arc<LedgerClient>,
    pub view: Arc<LedgerView>,
    pub drafter: PaymentDrafter,
    /// The payments that have finished.
    pub records: Mutex<Vec<PaymentRecord>>,
    /// `None` unless the workload has a `[wallets]` table.
    sessions: Option<Sessions>,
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
        let kind = if assignment.workload.wallets.is_some() { CircuitKind::Payment } else { CircuitKind::Account };
        let (view, view_task) =
            timeout(KEY_GENERATION_TIMEOUT, LedgerView::start(client.clone(), kind)).await.with_context(|| {
                format!("no bank served a monthly key and the freeze list within {KEY_GENERATION_TIMEOUT:?}")
            })?;
        let create_drafter = move || PaymentDrafter::new(checkpoint.ledger_id, escrow_key.expect("it was awaited"));
        let sessions = assignment.workload.wallets.clone().map(|activity| Sessions::new(network, &client, activity));
        Ok(Arc::new(Self {
            sessions: OptionFuture::from(sessions).await.transpose()?,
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

    /// Sends each payment of `queue` at its time after `start_us`, the syncs and the status queries, and waits until all have
    /// finished. Returns the number of status queries by outcome.
    pub async fn send_load(self: &Arc<Self>, queue: ArrivalQueue, start_us: u64) -> Result<BTreeMap<String, u64>> {
        let queries = AbortOnDropHandle::new(tokio::spawn(self.clone().flood_status_queries(start_us)));
        let syncs = AbortOnDropHandle::new(tokio::spawn(self.clone().send_syncs(start_us)));
        AbortOnDropHandle::new(tokio::spawn(self.clone().send_payments(queue, start_us))).await??;
        syncs.await?;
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
            match self.sessions {
                Some(_) => drop(self.payers.spawn(self.clone().run_payment_sessions(arrival, timeouts))),
                None => batch.push(arrival),
            }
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
    pub fn complete_history(&self, history: History) -> History {
        let payments = std::mem::take(&mut *self.records.lock());
        History {
            end_us: self.client.clock.read_us(),
            payments,
            sessions: self.sessions.as_ref().map(Sessions::take_history).unwrap_or_default(),
            checkpoints: self.client.list_checkpoints(),
            ..history
        }
    }
}
