//! Payments and withdrawals.

use super::{SyncOptions, Wallet};
use crate::engine::{Draft, Outcome, Store};
use crate::{Result, Status, WalletError};
use septet_account::{Account, Failure, Input, Instruction, PaymentGroup, PaymentId, RowCheck, SentPayment, Terms};
use septet_ledger::{RuleVersion, view::CommittedOperation};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

/// A committed payment or withdrawal.
#[derive(Clone, Debug)]
pub struct Paid {
    /// Its entry in the history.
    pub payment: SentPayment,
    /// Whether the wallet found the payment in its records or on the ledger, instead of submitting it since it was opened.
    pub was_already_paid: bool,
    /// The operation with its verified certificate, unless it was already paid. [`Wallet::fetch_operation`] has any.
    pub committed: Option<CommittedOperation>,
}

impl Paid {
    /// `receipt` is that of the core's committed operation, if this process has submitted it.
    pub(crate) fn new(payment: SentPayment, receipt: Option<&[u8]>) -> Self {
        let decode = |bytes| septet_crypto::decode::<septet_mailbox::Receipt>(bytes).ok();
        let committed = receipt.and_then(decode).map(|receipt| receipt.committed);
        Self { payment, was_already_paid: receipt.is_none(), committed }
    }
}

/// Why a batch has not ended with every row paid.
#[derive(Clone, Debug)]
pub struct BatchError {
    /// The index of the row that caused it, if one did.
    pub row_index: Option<usize>,
    /// The cause.
    pub error: WalletError,
}

impl From<WalletError> for BatchError {
    fn from(error: WalletError) -> Self {
        Self { row_index: None, error }
    }
}

/// The result of a batch.
#[derive(Debug)]
pub struct BatchReport {
    /// The payment of each row that is known to be paid.
    pub rows: Vec<Option<Paid>>,
    /// Whether the wallet has compared the rows with the ledger. Otherwise any further row may have been paid earlier.
    pub is_checked: bool,
    /// The first failure, unless every row is paid.
    pub error: Option<BatchError>,
}

type Outcomes = UnboundedReceiver<(PaymentId, Outcome)>;

impl Store {
    fn find_payment(&self, id: PaymentId) -> Result<Option<SentPayment>> {
        Ok(self.account.as_ref().map(|account| account.find_payment(&self.records, id)).transpose()?.flatten())
    }

    fn find_pending_terms(&self, id: PaymentId) -> Option<Terms> {
        self.account.as_ref()?.find_pending(id).map(Instruction::to_terms)
    }
}

impl Wallet {
    /// Converts the end of payments of `required` minor units in total.
    pub fn describe_failure(&self, failure: Failure, required: u128) -> WalletError {
        let currency = &self.get_genesis().currency;
        match failure {
            Failure::InsufficientFunds => {
                let Status { available, held, .. } = self.get_status();
                let hold_note = match held {
                    0 => String::new(),
                    _ => format!(" beyond the {} that a court order holds", currency.format_amount(held)),
                };
                WalletError::InsufficientFunds {
                    available: currency.format_amount(available) + &hold_note,
                    required: currency.format_amount(required),
                }
            }
            Failure::Frozen => WalletError::Frozen,
            Failure::Expired => WalletError::ExpiredRequest,
            Failure::Rejected | Failure::Unsupported => WalletError::Rejected(failure.to_string()),
            Failure::IdConflict => WalletError::IdConflict,
            Failure::PossibleDuplicate(reference) => WalletError::UnacknowledgedPayment(reference),
            Failure::LinkableWithdrawal { remaining_ms } => {
                WalletError::LinkableWithdrawal { remaining_minutes: remaining_ms.div_ceil(60_000) }
            }
            Failure::AnchorExpired | Failure::Cancelled | Failure::Lost | Failure::GroupLimit => {
                WalletError::Unpaid(failure.to_string())
            }
        }
    }

    /// Stores `input`, which pays `ids`, and returns the receiver of their outcomes.
    async fn queue_payments(&self, ids: Vec<PaymentId>, input: Input) -> Result<Outcomes> {
        let (sender, receiver) = unbounded_channel();
        let waiting_ids = ids.clone();
        let prepare = move |draft: &mut Draft<'_>| {
            if !draft.store.get_status().is_registered {
                return Err(WalletError::NotRegistered(draft.engine.profile.get_home_bank()));
            }
            waiting_ids.into_iter().for_each(|id| draft.store.add_waiter(id, sender.clone()));
            draft.inputs.push(input);
            Ok(())
        };
        match self.engine.run_command(ids, prepare).await {
            Err(error @ WalletError::Storage(_)) => Err(error.into_pending()),
            result => result.map(|()| receiver),
        }
    }

    /// Returns the next outcome, or the failure after which the caller stops waiting.
    async fn receive_outcome(&self, outcomes: &mut Outcomes, failure_count: u64) -> Result<(PaymentId, Outcome)> {
        tokio::select! {
            biased;
            Some(outcome) = outcomes.recv() => Ok(outcome),
            error = self.engine.wait_for_failure(failure_count) => Err(error.into_pending()),
        }
    }

    /// Returns once the wallet can pay and every earlier payment has ended.
    async fn wait_for_pending_payments(&self) -> Result<()> {
        // The core resumes its work at its first input.
        self.apply_input(Input::Pay(Vec::new())).await?;
        let failure_count = self.engine.get_failure_count();
        self.engine.wait_until(failure_count, |_, status| status.is_ready() && status.pending_count == 0).await
    }

    /// Does all that can still fail without leaving `instruction` pending: it reads the ledger's context, and the
    /// mailboxes if the known funds are short. `id` is that under which it may be paid. Returns whether it has synced.
    async fn prepare_payment(&self, instruction: &Instruction, id: PaymentId) -> Result<bool> {
        self.engine.preload_proving_key();
        let status = self.get_status();
        let find_id = move |store: &Store| Ok((store.find_pending_terms(id), store.find_payment(id)?.is_some()));
        let (pending_terms, is_paid) = self.engine.read_store(find_id).await?;
        let is_short = status.available < instruction.amount.into() && pending_terms.is_none() && !is_paid;
        let needs_sync = is_short || !status.is_registered || status.is_restoring;
        if needs_sync {
            self.update_balance(SyncOptions::default()).await?;
        }
        // This also shows any restart, which may have lost an earlier payment of the id.
        self.read_context().await?;
        // The id conflicts with other terms only if their payment commits.
        if pending_terms.is_some_and(|terms| terms != instruction.to_terms()) {
            self.wait_for_pending_payments().await?;
        }
        if !is_paid && self.get_shared_network().get_circuit(false).is_none() {
            self.get_shared_network().fetch_circuit(false).await?;
        }
        Ok(needs_sync)
    }

    /// Converts the `error` that has kept a command from its result, so that it does not deny the payment of `id`.
    async fn describe_interruption(&self, error: WalletError, id: PaymentId, terms: Terms) -> WalletError {
        let find_id = move |store: &Store| Ok((store.find_pending_terms(id).is_some(), store.find_payment(id)?));
        match self.engine.read_store(find_id).await {
            Ok((_, Some(SentPayment { reference, terms: paid_terms, .. }))) if paid_terms == terms => {
                WalletError::Pending(match error {
                    WalletError::Frozen | WalletError::FrozenWhilePending => format!(
                        "it has committed as {reference}, but a frozen account cannot record its new id; repeat the \
                         command with the same request after the freeze"
                    ),
                    WalletError::Pending(cause) => format!("it has committed as {reference}: {cause}"),
                    error => format!("it has committed as {reference}: {error}"),
                })
            }
            Ok((false, _)) => error,
            _ if error.is_pending() => error,
            _ => error.into_pending(),
        }
    }

    /// Queues `instruction` until it has a result that is its own. `id` is as in [`Self::prepare_payment`].
    async fn run_instruction(&self, instruction: &Instruction, id: PaymentId, is_unnamed: bool) -> Result<Outcome> {
        // This future has about 20 kB, which a caller that joins several payments would copy on its stack.
        let mut has_synced = Box::pin(self.prepare_payment(instruction, id)).await?;
        loop {
            let failure_count = self.engine.get_failure_count();
            let input =
                if is_unnamed { Input::PayUnnamed(instruction.clone()) } else { Input::Pay(vec![instruction.clone()]) };
            let mut outcomes = self.queue_payments(vec![instruction.id], input).await?;
            match self.receive_outcome(&mut outcomes, failure_count).await?.1 {
                // That was the end of an earlier command's attempt, and this command asks for the payment again.
                Outcome::Failed(Failure::AnchorExpired | Failure::Lost) => {}
                // A hold or another copy has lowered the known funds, and unread mail can raise them.
                Outcome::Failed(Failure::InsufficientFunds) if !has_synced => {
                    Box::pin(self.update_balance(SyncOptions::default())).await?;
                    has_synced = true;
                }
                outcome => return Ok(outcome),
            }
        }
    }

    async fn pay_once(&self, instruction: Instruction, is_unnamed: bool) -> Result<Paid> {
        let mut id = instruction.id;
        if is_unnamed {
            let instruction = instruction.clone();
            let resolve_id = move |account: &Account| account.resolve_unnamed_id(&instruction);
            id = self.engine.read_store(|store| Ok(store.account.as_ref().map(resolve_id))).await?.unwrap_or(id);
        }
        match self.run_instruction(&instruction, id, is_unnamed).await {
            Ok(Outcome::Paid(paid)) => Ok(*paid),
            Ok(Outcome::Failed(failure)) => Err(self.describe_failure(failure, instruction.amount.into())),
            Ok(Outcome::Refused(error)) => Err(error),
            Err(error) => {
                Box::pin(self.store_frozen_aliases()).await;
                Err(self.describe_interruption(error, id, instruction.to_terms()).await)
            }
        }
    }

    /// Pays `instruction`, unless its id is already paid, and returns the committed payment in both cases.
    ///
    /// After an error that [`WalletError::is_pending`], the wallet goes on trying while it is open, and in later syncs,
    /// until the ledger's anchor lifetime has passed since the last call.
    pub async fn pay(&self, instruction: Instruction) -> Result<Paid> {
        self.pay_once(instruction, false).await
    }

    /// Like [`Self::pay`], for an `instruction` with a random id, which the caller cannot repeat after an interruption.
    ///
    /// Until [`Self::acknowledge_payment`], an equal instruction pays nothing more. From a day after the commit it fails
    /// with [`WalletError::UnacknowledgedPayment`] instead.
    pub async fn pay_unnamed(&self, instruction: Instruction) -> Result<Paid> {
        self.pay_once(instruction, true).await
    }

    /// Records that the user has seen the payment with `id` or its failure, so that an equal instruction is a new payment.
    pub async fn acknowledge_payment(&self, id: PaymentId) -> Result<()> {
        self.apply_input(Input::Acknowledge(id)).await
    }

    /// Stops a pending payment, which can still end as paid.
    pub async fn cancel_payment(&self, id: PaymentId) -> Result<()> {
        self.apply_input(Input::Cancel(id)).await
    }

    /// Pays the rows of the batch `batch_name` that are not paid yet, concurrently. It starts none unless all are valid
    /// and the balance covers them. Earlier payments end first. Closing the wallet drops the rows that have not started.
    ///
    /// `is_confirmed` says that no row repeats a payment of version 0.1.0, which did not record its batch.
    pub async fn pay_batch(&self, batch_name: &str, instructions: Vec<Instruction>, is_confirmed: bool) -> BatchReport {
        let mut report = BatchReport { rows: vec![None; instructions.len()], is_checked: false, error: None };
        report.error = self.pay_rows(batch_name.to_owned(), instructions, is_confirmed, &mut report).await.err();
        Box::pin(self.store_frozen_aliases()).await;
        report
    }

    /// Gives each row the id under which the batch has paid it, or an unused one.
    async fn assign_row_ids(
        &self,
        batch_name: String,
        mut instructions: Vec<Instruction>,
        is_confirmed: bool,
    ) -> Result<Vec<Instruction>, BatchError> {
        let check = match self.get_genesis().format_version {
            RuleVersion::V1 if is_confirmed => RowCheck::Confirmed,
            RuleVersion::V1 => RowCheck::Unconfirmed,
            _ => RowCheck::None,
        };
        let assign_ids = move |store: &Store| {
            let account = store.account.as_ref().expect("a sync has loaded the core");
            Ok(match account.assign_row_ids(&store.records, &batch_name, &mut instructions, check) {
                Ok(()) => Ok(instructions),
                Err(septet_account::BatchError::Storage(error)) => return Err(error.into()),
                Err(septet_account::BatchError::PossibleDuplicate { index, reference }) => {
                    Err(BatchError { row_index: Some(index), error: WalletError::PossibleDuplicate(reference) })
                }
            })
        };
        self.engine.read_store(assign_ids).await?
    }

    async fn pay_rows(
        &self,
        batch_name: String,
        instructions: Vec<Instruction>,
        is_confirmed: bool,
        BatchReport { rows, is_checked, .. }: &mut BatchReport,
    ) -> Result<(), BatchError> {
        self.engine.preload_proving_key();
        // The ids depend on all earlier payments, including those of other copies and of the first circuit.
        let had_pending_payments = self.get_status().pending_count > 0;
        let prepare = async {
            self.update_balance(SyncOptions::default()).await?;
            self.get_shared_network().fetch_circuit(false).await?;
            self.wait_for_pending_payments().await
        };
        if let Err(error) = prepare.await {
            self.find_named_rows(batch_name, instructions, rows).await.ok();
            let is_started = had_pending_payments || rows.iter().any(Option::is_some);
            return Err(if is_started { error.into_pending() } else { error }.into());
        }
        let instructions = self.assign_row_ids(batch_name, instructions, is_confirmed).await?;

        let ids: Vec<_> = instructions.iter().map(|instruction| instruction.id).collect();
        let indexes: BTreeMap<_, _> = ids.iter().copied().zip(0..).collect();
        let failure_count = self.engine.get_failure_count();
        let mut outcomes = self.queue_payments(ids, Input::PayBatch(instructions.clone())).await?;
        let (mut first_failure, mut failed_amount) = (None, 0);
        *is_checked = true;
        for ended_count in 0..indexes.len() {
            self.engine.report_progress("Paying", ended_count as u64, indexes.len() as u64);
            let (id, outcome) = self.receive_outcome(&mut outcomes, failure_count).await?;
            let index = indexes[&id];
            match outcome {
                Outcome::Paid(paid) => rows[index] = Some(*paid),
                Outcome::Failed(failure) => {
                    first_failure.get_or_insert((index, failure));
                    failed_amount += u128::from(instructions[index].amount);
                }
                Outcome::Refused(error) => {
                    self.find_paid_rows(instructions, rows).await?;
                    return Err(BatchError { row_index: Some(index), error });
                }
            }
        }
        let Some((index, failure)) = first_failure else { return Ok(()) };
        let row_index = Some(index).filter(|_| !matches!(failure, Failure::InsufficientFunds | Failure::Frozen));
        Err(BatchError { row_index, error: self.describe_failure(failure, failed_amount) })
    }

    /// Fills `rows` with the payments that the records have under the batch's own ids, without the network.
    async fn find_named_rows(
        &self,
        batch_name: String,
        mut instructions: Vec<Instruction>,
        rows: &mut [Option<Paid>],
    ) -> Result<()> {
        let find_payments = move |store: &Store| {
            let Some(account) = &store.account else { return Ok(Vec::new()) };
            if account.assign_row_ids(&store.records, &batch_name, &mut instructions, RowCheck::None).is_err() {
                return Ok(Vec::new());
            }
            // A row whose request was paid under no id of the batch would be paid again with a reissued request.
            let find_row = |row: &Instruction| {
                let name = PaymentId::from_keys([0; 8], row.id.get_caller_key());
                Ok(store.find_payment(name)?.filter(|payment| payment.terms == row.to_terms()))
            };
            instructions.iter().map(find_row).collect::<Result<Vec<_>>>()
        };
        for (row, payment) in rows.iter_mut().zip(self.engine.read_store(find_payments).await?) {
            *row = payment.map(|payment| Paid::new(payment, None));
        }
        Ok(())
    }

    async fn find_paid_rows(&self, instructions: Vec<Instruction>, rows: &mut [Option<Paid>]) -> Result<()> {
        let find_payments = move |store: &Store| {
            // A changed row has the id of a payment with other terms.
            let find_row = |row: &Instruction| {
                let payment = store.find_payment(row.id)?.filter(|payment| payment.terms == row.to_terms());
                Ok(payment.map(|payment| Paid::new(payment, None)))
            };
            instructions.iter().map(find_row).collect::<Result<Vec<_>>>()
        };
        rows.clone_from_slice(&self.engine.read_store(find_payments).await?);
        Ok(())
    }

    /// Returns the committed payment whose request or name is that of `id`, as far as this copy knows.
    pub async fn find_payment(&self, id: PaymentId) -> Result<Option<SentPayment>> {
        self.engine.read_store(move |store| store.find_payment(id)).await
    }

    /// Calls [`Self::record_marker`] for the new ones among `ids`, and waits through any failures of the network until the
    /// ledger has at least one of `ids`. Returns for each whether it has.
    pub async fn commit_markers(&self, ids: Vec<PaymentId>) -> Result<Vec<bool>> {
        let new_ids = ids.iter().zip(self.find_markers(ids.clone()).await?).filter(|&(_, is_known)| !is_known);
        futures::future::try_join_all(new_ids.map(|(&id, _)| self.record_marker(id))).await?;
        let mut activity = self.engine.activity.subscribe();
        loop {
            let list_aliases = |store: &Store| Ok(store.account.as_ref().map(Account::list_unrecorded_aliases));
            let aliases = self.engine.read_store(list_aliases).await?.expect("a marker needs the core");
            let keys: BTreeSet<_> = aliases.into_iter().map(PaymentId::get_caller_key).collect();
            let flags: Vec<_> = ids.iter().map(|id| !keys.contains(&id.get_caller_key())).collect();
            if flags.contains(&true) {
                return Ok(flags);
            }
            activity.changed().await.expect("the engine has the sender");
        }
    }

    /// Returns the committed payments of `group`, as far as this copy knows.
    pub async fn list_group_payments(&self, group: PaymentGroup) -> Result<Vec<SentPayment>> {
        let list_payments = move |store: &Store| match &store.account {
            Some(account) => Ok(account.list_group_payments(&store.records, group)?),
            None => Ok(Vec::new()),
        };
        self.engine.read_store(list_payments).await
    }

    /// Returns the instructions that have not ended yet.
    pub async fn list_pending(&self) -> Result<Vec<Instruction>> {
        let engine = self.engine.clone();
        let list = move |store: &Store| match &store.account {
            Some(account) => Ok(account.list_pending().cloned().collect()),
            None => crate::import::list_file_instructions(&store.records, engine.profile.get_genesis()),
        };
        self.engine.read_store(list).await
    }

    /// Waits up to `max_duration` for the receipts that are on their way to payees' hosts, and returns whether all have
    /// ended. Every later sync retries those that have not arrived. A receipt's random delay does not count.
    pub async fn wait_for_deliveries(&self, max_duration: Duration) -> bool {
        let max_delay = Duration::from_millis(self.engine.options.settings.max_delay_ms.into());
        let wait = self.engine.wait_until(u64::MAX, |activity, _| activity.delayed_receipt_count == 0);
        tokio::time::timeout(max_delay, wait).await.ok();
        let wait = self.engine.wait_until(u64::MAX, |activity, _| activity.delivery_count == 0);
        matches!(tokio::time::timeout(max_duration, wait).await, Ok(Ok(())))
    }

    /// Returns why a receipt has last failed to reach its payee's hosts, such as a full mailbox, since the wallet was opened.
    pub fn get_delivery_failure(&self) -> Option<WalletError> {
        self.engine.activity.borrow().delivery_failure.clone()
    }

    pub(super) async fn apply_input(&self, input: Input) -> Result<()> {
        let prepare = |draft: &mut Draft<'_>| {
            draft.inputs.push(input);
            Ok(())
        };
        self.engine.run_command(Vec::new(), prepare).await
    }
}
