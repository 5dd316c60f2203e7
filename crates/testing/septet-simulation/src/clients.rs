//! The wallets and officers of a simulation, and the certificates that they receive.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use commonware_runtime::{Clock as _, Handle, Spawner as _, Supervisor as _};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::{
    RngExt as _,
    seq::{IndexedRandom as _, IteratorRandom as _},
};
use septet_api::ErrorCode;
use septet_bench::simulator::{Draft, PaymentDrafter};
use septet_crypto::{AccountId, AccountKey, Amount, BankId, Digest, EscrowPlaintext, Nullifier, QUORUM};
use septet_escrow::{IdentityCiphertext, IdentityRecord};
use septet_fixtures::{derive_link_key, derive_signing_key};
use septet_ledger::{
    Approvable as _, Approved, BankAction, CaseReference, Checkpoint, CommitCertificate, Operation, Order, OrderAction,
    ProvenOperation, Registration, Rejection, Role, SignedAction,
    view::{CertifiedMonthSchedule, GetMonthSchedule},
};
use septet_link::run_with_timeout;
use septet_messages::worker::WorkerPool;
use septet_proof::SWEEP_NOTE_COUNT;
use septet_store::MemoryDisk;

use crate::{
    Cluster, ProcessId,
    cluster::{LIVENESS_TIMEOUT, QUERY_TIMEOUT},
    genesis::{COMMITTEES, GENESIS},
    operations::{OperationKind, ProvingContext, derive_nullifier},
    process::list_worker_addresses,
};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);

/// An operation that a bank has confirmed.
#[derive(Clone)]
pub struct Acknowledgement {
    pub operation: Operation,
    pub certificate: CommitCertificate,
    /// Present if the operation has an escrow.
    pub plaintext: Option<EscrowPlaintext>,
}

/// What two operations on account states have in common, so that the ledger must reject one.
#[derive(Clone, Copy, Debug)]
pub enum Conflict {
    /// The id of two payments.
    Id,
    /// The state that a payment and a sweep consume.
    State,
    /// The note that a payment and a sweep absorb.
    Note,
    /// The note that two sweeps absorb.
    SweptNote,
    /// The account of two openings.
    Opening,
}

impl Conflict {
    /// Every kind of conflict.
    pub const ALL: [Self; 5] = [Self::Id, Self::State, Self::Note, Self::SweptNote, Self::Opening];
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

    pub(crate) fn draw_bank(&self) -> BankId {
        let banks = self.entry_banks.lock();
        banks[self.cluster.context.child("rng").random_range(0..banks.len())]
    }

    /// Asks random banks until one has a certified checkpoint and all keys that a proof needs.
    async fn fetch_context(&self) -> ProvingContext<'_> {
        loop {
            if let Ok(CertifiedMonthSchedule { months, status }) =
                self.cluster.validators[self.draw_bank().to_index()].run_query(GetMonthSchedule, QUERY_TIMEOUT).await
                && let Some(escrow_key) = status.parameters.escrow_key
            {
                let drafter = self.drafter.get_or_init(|| PaymentDrafter::new(GENESIS.get_ledger_id(), escrow_key));
                let checkpoint = status.certified_checkpoint.checkpoint;
                if !status.parameters.needs_month_keys() {
                    return ProvingContext { drafter, checkpoint, month: None };
                }
                if let Some((month, &key)) = months.schedule.find_month_key(checkpoint.anchor.time_ms) {
                    return ProvingContext { drafter, checkpoint, month: Some((month, key)) };
                }
            }
            self.cluster.context.sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the checkpoint of a random bank, once payments are possible.
    pub async fn fetch_checkpoint(&self) -> Checkpoint {
        self.fetch_context().await.checkpoint
    }

    /// Returns `value` mixed with the time. A run with seed 0 repeats the random numbers of the run that made its
    /// initial state, but not its times.
    fn make_unique(&self, value: Nullifier) -> Nullifier {
        let time = self.cluster.context.current().duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
        derive_nullifier(value, time.as_millis() as u64)
    }

    pub(crate) async fn draft_payment(&self) -> Draft {
        let mut rng = self.cluster.context.child("rng");
        let [sender, recipient] = rng.random::<[u64; 2]>().map(|value| AccountId(value.into()));
        let plaintext = EscrowPlaintext { sender, recipient, amount: Amount(rng.random()) };
        let mut draft = self.fetch_context().await.drafter.draft_payments(&[plaintext], &mut rng).remove(0);
        draft.nullifiers = draft.nullifiers.map(|nullifier| self.make_unique(nullifier));
        draft.id_nullifier = self.make_unique(draft.id_nullifier);
        draft
    }

    async fn prove_operation(&self, draft: &Draft, kind: OperationKind) -> ProvenOperation {
        self.fetch_context().await.prove_operation(draft, kind, &mut self.cluster.context.child("rng"))
    }

    /// Returns a new valid payment without submitting it.
    pub async fn create_payment(&self) -> ProvenOperation {
        self.prove_operation(&self.draft_payment().await, OperationKind::Payment).await
    }

    /// Submits `draft` to random workers until it commits, or until one reports that a nullifier or the id is spent.
    pub(crate) async fn settle_draft(&self, draft: Draft, kind: OperationKind) -> bool {
        let context = &self.cluster.context;
        let mut proven = self.prove_operation(&draft, kind).await;
        loop {
            let worker = ProcessId::list_workers(self.draw_bank())
                .choose(&mut context.child("rng"))
                .and_then(|id| self.cluster.find_worker(id));
            let attempt = async { Some(worker?.submit_payment(proven.clone()).await) };
            match run_with_timeout(context, ATTEMPT_TIMEOUT, attempt).await.flatten() {
                Some(Ok(certificate)) => {
                    let operation = proven.get_operation().clone();
                    let plaintext = proven.get_body().get_escrow().map(|_| draft.plaintext);
                    self.acknowledgements.lock().push(Acknowledgement { operation, certificate, plaintext });
                    return true;
                }
                Some(Err(error)) if matches!(error.code, ErrorCode::SpentNullifier | ErrorCode::RepeatedId) => {
                    return false;
                }
                Some(Err(error)) if error == Rejection::StaleFreezeRoot.into() => {
                    proven = self.prove_operation(&draft, kind).await
                }
                Some(Err(error)) => tracing::debug!(%error, "a payment attempt failed"),
                None => {}
            }
            context.sleep(RETRY_DELAY).await;
        }
    }

    /// Submits the conflicting `drafts` at once. Exactly one must commit.
    async fn settle_one_draft(&self, drafts: Vec<(Draft, OperationKind)>) {
        let kinds = Vec::from_iter(drafts.iter().map(|(_, kind)| *kind));
        let attempts = drafts.into_iter().map(|(draft, kind)| self.settle_draft(draft, kind));
        let committed_count = join_all(attempts).await.into_iter().filter(|&is_committed| is_committed).count();
        if committed_count != 1 {
            let violation = format!("{committed_count} of the conflicting operations {kinds:?} committed");
            self.cluster.monitor.lock().violations.push(violation);
        }
    }

    /// Submits `count` different payments with the same nullifiers at once.
    async fn settle_conflicting_payments(&self, count: usize) {
        let mut drafts = join_all((0..count).map(|_| self.draft_payment())).await;
        let nullifiers = drafts[0].nullifiers;
        drafts.iter_mut().for_each(|draft| draft.nullifiers = nullifiers);
        self.settle_one_draft(drafts.into_iter().map(|draft| (draft, OperationKind::Payment)).collect()).await;
    }

    pub(crate) async fn register_account(&self, account_key: AccountKey) -> AccountId {
        let (bank, ledger_id) = (self.draw_bank(), GENESIS.get_ledger_id());
        let (account, escrow_key) =
            (AccountId::derive(&account_key, bank), self.fetch_context().await.drafter.escrow_key);
        let mut rng = self.cluster.context.child("rng");
        let identity =
            IdentityCiphertext::encrypt(&IdentityRecord::default(), &escrow_key, ledger_id, account, &mut rng);
        let registration = Registration { account_key, identity: identity.expect("an empty record fits") };
        let action = BankAction::Register(registration.into());
        let signed_action = SignedAction::sign(&ledger_id, bank, action, &derive_signing_key("approval", bank));
        self.commit_operation(Operation::Bank(signed_action)).await;
        account
    }

    async fn settle_conflict(&self, conflict: Conflict) {
        let (first, mut second) = futures::join!(self.draft_payment(), self.draft_payment());
        let note_index = self.cluster.context.child("rng").random_range(0..SWEEP_NOTE_COUNT);
        let (payment, sweep) = (OperationKind::Payment, OperationKind::Sweep { note_index });
        let kinds = match conflict {
            Conflict::Id => {
                second.id_nullifier = first.id_nullifier;
                [payment; 2]
            }
            Conflict::State => {
                second.nullifiers[0] = first.nullifiers[0];
                [sweep, payment]
            }
            Conflict::Note => {
                second.nullifiers[1] = first.nullifiers[1];
                [payment, sweep]
            }
            Conflict::SweptNote => {
                second.nullifiers[1] = first.nullifiers[1];
                [OperationKind::Sweep { note_index: 0 }, sweep]
            }
            Conflict::Opening => {
                [OperationKind::Opening(self.register_account(AccountKey(first.id_nullifier.0)).await); 2]
            }
        };
        self.settle_one_draft([first, second].into_iter().zip(kinds).collect()).await;
    }

    /// Starts two operations that share only the value of `conflict`. One must commit before the simulation ends.
    pub fn start_conflict(self: &Arc<Self>, conflict: Conflict) {
        let clients = self.clone();
        self.start_task(async move { clients.settle_conflict(conflict).await });
    }

    /// Starts a payment with a nullifier of a random acknowledged one. The final check fails if the ledger has both.
    pub(crate) fn start_late_double_spend(self: &Arc<Self>) {
        let spent_nullifier = self.list_spent_nullifiers().into_iter().choose(&mut self.cluster.context.child("rng"));
        let clients = self.clone();
        self.start_task(async move {
            let mut draft = clients.draft_payment().await;
            draft.nullifiers[0] = spent_nullifier.unwrap_or(draft.nullifiers[0]);
            clients.settle_draft(draft, OperationKind::Payment).await;
        });
    }

    /// Lists one nullifier of each acknowledged operation on an account state.
    pub(crate) fn list_spent_nullifiers(&self) -> Vec<Nullifier> {
        let get_nullifier = |acknowledgement: &Acknowledgement| match &acknowledgement.operation {
            Operation::Account(body) => Some(body.transition.state_nullifier),
            _ => None,
        };
        self.acknowledgements.lock().iter().filter_map(get_nullifier).collect()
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

    /// Submits `operation` to random banks until it commits.
    pub async fn commit_operation(&self, operation: Operation) {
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
