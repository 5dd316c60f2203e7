//! The wallets and officers of a simulation, and the certificates that they receive.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use commonware_runtime::{Clock as _, Handle, Spawner as _, Supervisor as _};
use parking_lot::Mutex;
use rand::{
    RngExt as _,
    seq::{IndexedRandom as _, IteratorRandom as _},
};
use septet_bench::simulator::{Draft, PaymentDrafter, Roots};
use septet_crypto::{AccountId, Amount, BankId, Digest, EscrowPlaintext, QUORUM};
use septet_fixtures::{derive_link_key, derive_signing_key};
use septet_ledger::{
    Approvable as _, Approved, CaseReference, Checkpoint, CommitCertificate, Operation, Order, OrderAction, Payment,
    Rejection, Role, view::GetStatus,
};
use septet_link::run_with_timeout;
use septet_messages::worker::WorkerPool;
use septet_store::MemoryDisk;

use crate::{
    Cluster, ProcessId,
    cluster::{LIVENESS_TIMEOUT, QUERY_TIMEOUT},
    genesis::{COMMITTEES, GENESIS},
    process::list_worker_addresses,
};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// An operation that a bank has confirmed.
#[derive(Clone)]
pub struct Acknowledgement {
    pub operation: Operation,
    pub certificate: CommitCertificate,
    /// Present if the operation is a payment.
    pub plaintext: Option<EscrowPlaintext>,
}

/// Submits payments with simulated proofs, and approved orders, until they commit.
pub struct Clients {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) acknowledgements: Mutex<Vec<Acknowledgement>>,
    drafter: std::sync::OnceLock<PaymentDrafter>,
    tasks: Mutex<Vec<Handle<()>>>,
    entry_banks: Mutex<Vec<BankId>>,
}

impl Clients {
    pub(crate) fn new(cluster: Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self {
            cluster,
            acknowledgements: Mutex::default(),
            drafter: Default::default(),
            tasks: Mutex::default(),
            entry_banks: Mutex::new(BankId::ALL.into()),
        })
    }

    /// Restricts later requests to `banks`, which must not be empty.
    pub fn select_banks(&self, banks: &[BankId]) {
        *self.entry_banks.lock() = banks.into();
    }

    /// Returns the certificate of the last acknowledged operation.
    pub fn get_last_certificate(&self) -> Option<CommitCertificate> {
        self.acknowledgements.lock().last().map(|acknowledgement| acknowledgement.certificate.clone())
    }

    fn draw_bank(&self) -> BankId {
        let banks = self.entry_banks.lock();
        banks[self.cluster.context.child("rng").random_range(0..banks.len())]
    }

    /// Asks random banks until one has a certified checkpoint and the escrow key.
    pub async fn fetch_checkpoint(&self) -> (&PaymentDrafter, Checkpoint) {
        loop {
            if let Ok(status) =
                self.cluster.validators[self.draw_bank().to_index()].run_query(GetStatus, QUERY_TIMEOUT).await
                && let Some(escrow_key) = status.parameters.escrow_key
            {
                let drafter = self.drafter.get_or_init(|| PaymentDrafter::new(GENESIS.get_ledger_id(), escrow_key));
                return (drafter, status.certified_checkpoint.checkpoint);
            }
            self.cluster.context.sleep(RETRY_DELAY).await;
        }
    }

    async fn draft_payment(&self) -> Draft {
        let mut rng = self.cluster.context.child("rng");
        let [sender, recipient] = rng.random::<[u64; 2]>().map(|value| AccountId(value.into()));
        let plaintext = EscrowPlaintext { sender, recipient, amount: Amount(rng.random()) };
        let mut draft = self.fetch_checkpoint().await.0.draft_payments(&[plaintext], &mut rng).remove(0);
        // A run with seed 0 repeats the random numbers of the run that made its initial state, but not its times.
        let time_ms =
            self.cluster.context.current().duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_millis();
        draft.nullifiers = draft.nullifiers.map(|nullifier| {
            let hash = septet_crypto::hash_value("simulation/nullifier", &(nullifier, time_ms));
            let index = u64::from_le_bytes(hash.0.as_chunks().0[0]);
            septet_crypto::Nullifier(septet_fixtures::derive_element("simulation/nullifier", index))
        });
        draft
    }

    async fn prove_payment(&self, draft: &Draft) -> Payment {
        let (drafter, Checkpoint { anchor, freeze_root, .. }) = self.fetch_checkpoint().await;
        drafter.complete_drafts([(draft, Roots { anchor, freeze_root })]).remove(0)
    }

    /// Returns a new valid payment without submitting it.
    pub async fn create_payment(&self) -> Payment {
        self.prove_payment(&self.draft_payment().await).await
    }

    /// Submits `draft` to random workers until it commits, or until one reports that a nullifier is spent.
    async fn settle_draft(&self, draft: Draft) -> bool {
        let context = &self.cluster.context;
        let mut payment = self.prove_payment(&draft).await;
        loop {
            let worker = ProcessId::list_workers(self.draw_bank())
                .choose(&mut context.child("rng"))
                .and_then(|id| self.cluster.find_worker(id));
            let attempt = async { Some(worker?.submit_payment(payment.clone()).await) };
            match run_with_timeout(context, ATTEMPT_TIMEOUT, attempt).await.flatten() {
                Some(Ok(certificate)) => {
                    let (operation, plaintext) = (Operation::Payment(payment.body), Some(draft.plaintext));
                    self.acknowledgements.lock().push(Acknowledgement { operation, certificate, plaintext });
                    return true;
                }
                Some(Err(error)) if error == Rejection::SpentNullifier.into() => return false,
                Some(Err(error)) if error == Rejection::StaleFreezeRoot.into() => {
                    payment = self.prove_payment(&draft).await
                }
                Some(Err(error)) => tracing::debug!(%error, "a payment attempt failed"),
                None => {}
            }
            context.sleep(RETRY_DELAY).await;
        }
    }

    /// Submits `count` different payments with the same nullifiers at once. Exactly one must commit.
    async fn settle_conflicting_payments(&self, count: usize) {
        let drafts = futures::future::join_all((0..count).map(|_| self.draft_payment())).await;
        let nullifiers = drafts[0].nullifiers;
        let attempts = drafts.into_iter().map(|mut draft| {
            draft.nullifiers = nullifiers;
            self.settle_draft(draft)
        });
        let committed_count =
            futures::future::join_all(attempts).await.into_iter().filter(|&is_committed| is_committed).count();
        if committed_count != 1 {
            self.cluster
                .monitor
                .lock()
                .violations
                .push(format!("{committed_count} of {count} payments with the same nullifiers committed"));
        }
    }

    /// Makes one payment, and returns the simulated time until its certificate arrived.
    pub async fn settle_payment(&self) -> Result<Duration> {
        let context = &self.cluster.context;
        let start_time = context.current();
        run_with_timeout(context, LIVENESS_TIMEOUT, self.settle_conflicting_payments(1))
            .await
            .context("a payment timed out")?;
        Ok(context.current().duration_since(start_time)?)
    }

    /// Starts `count` payments with the same nullifiers. One of them must commit before the simulation ends.
    pub fn start_payments(self: &Arc<Self>, count: usize) {
        let clients = self.clone();
        self.start_task(async move { clients.settle_conflicting_payments(count).await });
    }

    /// Starts a freeze of a random account. It must commit before the simulation ends.
    pub fn start_freeze(self: &Arc<Self>) {
        let account = AccountId(self.cluster.context.child("rng").random::<u64>().into());
        let (clients, order) = (self.clone(), self.create_order(OrderAction::Freeze { accounts: [account].into() }));
        self.start_task(async move { clients.commit_order(order).await });
    }

    pub(crate) fn start_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.lock().push(self.cluster.context.child("client").spawn(|_| task));
    }

    /// Ends the pending payments and orders, whose anchors a restart may lose.
    pub(crate) fn abort_tasks(&self) {
        self.tasks.lock().drain(..).for_each(|task| task.abort());
    }

    pub(crate) async fn wait_for_tasks(&self) -> Result<()> {
        let tasks = futures::future::try_join_all(std::mem::take(&mut *self.tasks.lock()));
        run_with_timeout(&self.cluster.context, LIVENESS_TIMEOUT, tasks)
            .await
            .context("a pending payment or order timed out")??;
        Ok(())
    }

    /// Returns an unapproved order with `action`.
    pub fn create_order(&self, action: OrderAction) -> Order {
        Order {
            ledger_id: GENESIS.get_ledger_id(),
            proposer: self.draw_bank(),
            case: CaseReference { court: "Court 1".into(), case_number: "1".into() },
            document_hash: Digest(self.cluster.context.child("rng").random()),
            details_hash: Digest::default(),
            approval_deadline_ms: u64::MAX,
            action,
        }
    }

    /// Approves `order` as five random banks, and submits it to random banks until it commits.
    pub async fn commit_order(&self, order: Order) {
        let approvers = BankId::ALL.sample(&mut self.cluster.context.child("rng"), QUORUM);
        let approvals =
            approvers.map(|&bank| (bank, order.sign_approval(&derive_signing_key("approval", bank)))).collect();
        self.commit_operation(Operation::Order(Approved { content: order, approvals })).await;
    }

    pub(crate) async fn commit_operation(&self, operation: Operation) {
        loop {
            let bank = self.draw_bank();
            let (context, key) =
                (self.cluster.create_context(bank, MemoryDisk::default()), derive_link_key(bank, Role::Console));
            let workers = WorkerPool::new(
                context,
                key,
                &list_worker_addresses(bank),
                COMMITTEES.get_newest().get_bank(bank).worker_key,
            );
            match workers.submit_operation(operation.clone(), ATTEMPT_TIMEOUT).await {
                Ok(certificate) => {
                    return self.acknowledgements.lock().push(Acknowledgement {
                        operation,
                        certificate,
                        plaintext: None,
                    });
                }
                Err(error) => tracing::debug!(%error, "a submission failed"),
            }
            self.cluster.context.sleep(RETRY_DELAY).await;
        }
    }
}
