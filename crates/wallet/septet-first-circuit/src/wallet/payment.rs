//! Pays instructions exactly once, in as many rounds as their notes require.

use super::change::{CHANGE_LOOKUP_TIMEOUT, POLL_INTERVAL};
use super::context::get_clock_time_ms;
use super::proving::FundedInstruction;
use super::{Progress, SyncOptions, Wallet};
use crate::planner::{Action, Round, Step, plan_round};
use crate::state::SCANNED_PREFIX_LENGTH;
use crate::{Account, Destination, Instruction, PaymentId, Result, Transfer, WalletError};
use septet_account::get_ledger_prefix;
use septet_api::ApiClient;
use septet_crypto::Amount;
use septet_ledger::view::{CommittedOperation, GetWalletOperation};
use septet_ledger::{Checkpoint, CommitCertificate, Operation, Payment, PaymentBody, PaymentReference};
use septet_wallet_network::reject_response;
use std::collections::BTreeSet;
use std::mem::replace;
use std::time::{Duration, Instant};

/// For this ledger time after its commit, an equal instruction counts as a repetition of an unacknowledged payment.
/// A later one may as well be a new payment, such as the next month's rent, and is refused.
const REPETITION_PERIOD: Duration = Duration::from_hours(24);

/// The number of other people's outputs that may precede a payment to a bare address after its check.
const CONCURRENT_OUTPUT_ALLOWANCE: u64 = 16_384;

type InstructionGenerator<'a> = dyn Fn(&Account) -> Vec<Instruction> + Sync + 'a;

/// A committed payment with its verified certificate.
#[derive(Clone, Debug)]
pub struct SettledPayment {
    /// The payment's name in the ledger.
    pub reference: PaymentReference,
    /// All that the banks keep of the payment.
    pub body: PaymentBody,
    /// Five banks' proof that `body` is committed.
    pub certificate: CommitCertificate,
    /// Whether the wallet found the payment on the ledger, instead of submitting it in this call.
    pub was_already_paid: bool,
}

impl Wallet {
    /// Pays `instruction`, unless its id is already paid, and returns the committed payment in both cases.
    ///
    /// It first completes the pending payments, and merges notes if two do not cover the amount.
    pub async fn pay(&mut self, instruction: &Instruction) -> Result<SettledPayment> {
        let instructions = std::slice::from_ref(instruction);
        self.settle_instructions(&|_| instructions.to_vec()).await?;
        let id = &self.resolve_ids(instructions)[0].transfer.id;
        if let Some(settled) = self.recent_payments.get(id) {
            return Ok(settled.clone());
        }
        let reference = self.find_payment(id).expect("the instruction is paid").reference;
        self.fetch_payment(reference).await.map_err(|error| {
            WalletError::Pending(format!("it has committed as {reference}, but its certificate is missing: {error}"))
        })
    }

    /// Pays, one at a time, the `instructions` whose ids are not paid yet. It starts none unless the balance covers all.
    /// [`Account::find_payment`](crate::Account::find_payment) returns each result, also after an error, under the
    /// id from [`Account::resolve_ids`](crate::Account::resolve_ids).
    ///
    /// Returns the number of instructions that had not been paid before.
    pub async fn pay_batch(&mut self, instructions: &[Instruction]) -> Result<usize> {
        self.pay_generated_batch(&|_| instructions.to_vec()).await
    }

    /// Like [`Self::pay_batch`], for instructions whose ids depend on the account's payments. It calls
    /// `generate_instructions` again whenever it learns of another copy's payments.
    pub async fn pay_generated_batch(&mut self, generate_instructions: &InstructionGenerator<'_>) -> Result<usize> {
        let instructions = &self.settle_instructions(generate_instructions).await?;
        let is_new = |instruction: &&Instruction| self.is_newly_paid(&instruction.transfer.id);
        Ok(self.resolve_ids(instructions).iter().filter(is_new).count())
    }

    /// Returns whether the latest call of [`Self::pay`] or [`Self::pay_batch`] paid `id`, even if it then failed.
    pub fn is_newly_paid(&self, id: &PaymentId) -> bool {
        self.recent_payments.contains_key(id)
    }

    /// Proves `instruction` and saves it as pending, without submitting it. [`Self::pay`] submits the latest attempt.
    /// A second call returns another attempt with the same inputs, of which at most one can commit.
    pub async fn prepare_payment(&mut self, instruction: &Instruction) -> Result<Payment> {
        let instructions = std::slice::from_ref(instruction);
        let previous = self
            .state
            .pending
            .iter()
            .find(|pending| !pending.is_committed && pending.instruction.transfer == instruction.transfer);
        let funded = match previous {
            Some(pending) => vec![(instruction.clone(), pending.inputs)],
            None => self.plan_payments(instructions).await?.0,
        };
        if funded.first().is_none_or(|(first, _)| first != instruction) {
            return Err(WalletError::from_invalid_input(
                "the payment is already made, or its notes must be merged first",
            ));
        }
        self.prove_payments(funded).await?;
        Ok(self.state.pending.last().expect("the attempt is saved").payment.clone())
    }

    /// Returns whether the payee of the committed `instruction` may need the receipt to find the payment.
    pub fn needs_receipt(&self, instruction: &Instruction) -> bool {
        self.pays_bare_address(instruction) && self.follows_scanned_prefix(&instruction.transfer.id)
    }

    /// Returns the payments since [`Self::clear_due_receipts`] whose payees need the receipt, whichever call completed them.
    pub fn list_due_receipts(&self) -> Vec<PaymentReference> {
        let ids = self.state.due_receipts.iter().filter(|id| self.follows_scanned_prefix(id));
        ids.filter_map(|id| Some(self.find_payment(id)?.reference)).collect()
    }

    /// Records that the user has the receipts of [`Self::list_due_receipts`].
    pub fn clear_due_receipts(&mut self) -> Result<()> {
        if std::mem::take(&mut self.account.state.due_receipts).is_empty() { Ok(()) } else { self.save_state() }
    }

    fn follows_scanned_prefix(&self, id: &PaymentId) -> bool {
        let estimated_position = self.state.paths.note_count + CONCURRENT_OUTPUT_ALLOWANCE;
        let sent = self.state.sent.get(id);
        sent.is_some_and(|sent| sent.change_position.unwrap_or(estimated_position) + 1 >= SCANNED_PREFIX_LENGTH)
    }

    /// Declares that the following instructions are the rows of a file, which version 0.1.0 may have paid without their ids.
    /// Unless the batch `is_confirmed` as new, they can fail with [`WalletError::PossibleDuplicate`].
    pub fn set_batch_confirmation(&mut self, is_confirmed: bool) {
        self.account.is_batch_confirmed = Some(is_confirmed);
    }

    /// Like [`Self::pay`], for an `instruction` with a random id, which the caller cannot repeat after an interruption.
    ///
    /// Until [`Self::acknowledge_payment`], an equal instruction gets the same id, and so pays nothing more. From a day
    /// after the commit it fails with [`WalletError::UnacknowledgedPayment`] instead.
    pub async fn pay_unnamed(&mut self, instruction: &mut Instruction) -> Result<SettledPayment> {
        let Transfer { amount, destination, .. } = &instruction.transfer;
        let has_same_terms = |other: &&Transfer| other.amount == *amount && other.destination == *destination;
        if let Some(previous_id) = self.state.unacknowledged.iter().find(has_same_terms).map(|previous| previous.id) {
            self.check_repetition(previous_id).await?;
            instruction.transfer.id = previous_id;
            return self.pay(instruction).await;
        }
        self.account.state.unacknowledged.push(instruction.transfer.clone());
        let result = self.pay(instruction).await;
        if result.as_ref().is_err_and(WalletError::is_refusal) {
            self.acknowledge_payment(&instruction.transfer.id)?;
        }
        result
    }

    /// Fails if the payment `id` committed at least [`REPETITION_PERIOD`] ago, by the ledger's time.
    async fn check_repetition(&mut self, id: PaymentId) -> Result<()> {
        let is_old = |time_ms: u64, now_ms: u64| time_ms + REPETITION_PERIOD.as_millis() as u64 <= now_ms;
        let pending = self.state.pending.iter().find(|pending| pending.instruction.transfer.id == id);
        let commit_time_ms = self.find_payment(&id).map(|entry| entry.time_ms);
        let time_ms = commit_time_ms.or(pending.map(|pending| pending.payment.body.anchor_time_ms));
        // Without an attempt in this copy of the wallet, another copy may have paid it at any time.
        if time_ms.is_none_or(|time_ms| is_old(time_ms, get_clock_time_ms())) {
            self.sync_unacknowledged(SyncOptions::default()).await?;
        }
        match self.find_payment(&id).filter(|entry| is_old(entry.time_ms, self.get_ledger_time_ms())) {
            Some(entry) => Err(WalletError::UnacknowledgedPayment { reference: entry.reference }),
            None => Ok(()),
        }
    }

    /// Records that the user has seen the result of payment `id`, so that an equal instruction is a new payment.
    pub fn acknowledge_payment(&mut self, id: &PaymentId) -> Result<()> {
        let removed_count = self.account.state.unacknowledged.extract_if(.., |transfer| transfer.id == *id).count();
        if removed_count > 0 { self.save_state() } else { Ok(()) }
    }

    /// Runs rounds until all instructions are paid, and returns those. It keeps the new certificates in `recent_payments`.
    async fn settle_instructions(
        &mut self,
        generate_instructions: &InstructionGenerator<'_>,
    ) -> Result<Vec<Instruction>> {
        self.recent_payments.clear();
        self.require_recovery()?;
        let mut instructions = generate_instructions(self);
        let known_position = self.banks.get_position();
        let mut result = self.run_rounds(&mut instructions, generate_instructions).await;
        // If all were paid before, no bank has been asked whether the ledger still has them.
        if result.is_ok() && !instructions.is_empty() && self.banks.get_position() == known_position {
            result = self.check_for_restart().await;
        }
        let result = self.check_lost_blocks(result);
        // An error also tells the user which instructions are paid.
        let alias_result = if self.account.add_id_aliases(&instructions) { self.save_state() } else { Ok(()) };
        let can_pay = result
            .as_ref()
            .err()
            .is_none_or(|error| error.is_refusal() || matches!(error, WalletError::IdConflict { .. }));
        if can_pay
            && self.list_pending().next().is_none()
            && self.state.id_aliases.values().any(|is_recorded| !is_recorded)
        {
            // A sync repeats this after a failure.
            self.record_untagged_notes().await.ok();
        }
        let Err(error) = result.and(alias_result) else { return Ok(instructions) };
        let ids = self.list_resolved_ids(&instructions);
        let is_pending =
            self.has_pending_id(&ids) || self.list_discarded_transfers().any(|transfer| ids.contains(&transfer.id));
        Err(match error {
            WalletError::Frozen if is_pending => WalletError::FrozenWhilePending,
            WalletError::Storage(cause) if ids.iter().any(|id| self.find_transfer(id).is_some()) => {
                cause.context("a payment may have committed; repeat the command, which does not pay twice").into()
            }
            WalletError::Pending(_) | WalletError::Rejected(_) | WalletError::LostBlocks => error,
            error if is_pending => WalletError::Pending(error.to_string()),
            error => error,
        })
    }

    fn list_resolved_ids(&self, instructions: &[Instruction]) -> Vec<PaymentId> {
        self.resolve_ids(instructions).iter().map(|instruction| instruction.transfer.id).collect()
    }

    fn has_pending_id(&self, ids: &[PaymentId]) -> bool {
        self.list_pending().any(|transfer| ids.contains(&transfer.id))
    }

    async fn run_rounds(
        &mut self,
        instructions: &mut Vec<Instruction>,
        generate_instructions: &InstructionGenerator<'_>,
    ) -> Result<()> {
        let get_restore_state = |account: &Account| Some((account.get_restore_count(), account.is_restoring()));
        let (mut completed, mut restore_state) = (0, get_restore_state(self));
        match self.list_unpaid_indexes(instructions) {
            // The conflict is final only if the pending payment commits. If it expires, a row must lose its id.
            Err(WalletError::IdConflict { .. }) if self.has_pending_id(&self.list_resolved_ids(instructions)) => {
                restore_state = None;
            }
            result => drop(result?),
        }
        let mut update_instructions = |account: &Account, instructions: &mut Vec<Instruction>| {
            replace(&mut restore_state, get_restore_state(account)) != restore_state
                && replace(instructions, generate_instructions(account)) != *instructions
        };
        loop {
            let submission = self.submit_pending_payments().await;
            update_instructions(self, instructions);
            let settled = match submission {
                // The freeze holds up only another command's payment.
                Err(WalletError::Frozen) if self.list_unpaid_indexes(instructions)?.is_empty() => return Ok(()),
                submission => submission?,
            };
            completed += settled.len() as u64;
            self.recent_payments.extend(settled.into_iter().filter(|(id, _)| self.account.find_payment(id).is_some()));
            if self.list_unpaid_indexes(instructions)?.is_empty() {
                break;
            }
            let plan = self.plan_payments(instructions).await;
            if update_instructions(self, instructions) {
                continue;
            }
            let (funded, remaining_count) = plan?;
            let progress = Progress { activity: "Paying", completed, total: completed + remaining_count as u64 };
            (self.progress_handler)(progress);
            if !funded.is_empty() {
                self.account.add_id_aliases(instructions);
                self.prove_with_progress(funded, Some(progress)).await?;
            }
        }
        // Left to the next payment, this lookup would delay it.
        tokio::time::timeout(CHANGE_LOOKUP_TIMEOUT, self.locate_change()).await.ok();
        Ok(())
    }

    /// Takes the pending payments to their end, after which every note is spendable.
    pub(super) async fn finish_pending_payments(&mut self) -> Result<()> {
        self.submit_pending_payments().await?;
        self.wait_for_change().await
    }

    /// Repeats [`Self::locate_change`] until an anchor covers the change of every committed payment.
    async fn wait_for_change(&mut self) -> Result<()> {
        self.locate_change().await?;
        let start = Instant::now();
        while self.state.pending.iter().any(|pending| pending.is_committed) {
            if start.elapsed() > self.banks.get_timeout() {
                return Err(WalletError::Unavailable("no anchor covers the previous payment's change".to_owned()));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            self.locate_change().await?;
        }
        Ok(())
    }

    /// Validates `instructions`, and returns the indexes of those that have not committed.
    fn list_unpaid_indexes(&self, instructions: &[Instruction]) -> Result<Vec<usize>> {
        let instructions = self.resolve_ids(instructions);
        let mut ids = BTreeSet::new();
        for (index, Instruction { transfer, request, .. }) in instructions.iter().enumerate() {
            if transfer.amount == Amount::ZERO {
                return Err(WalletError::from_invalid_input("the amount is zero"));
            }
            if request
                .as_ref()
                .is_some_and(|request| request.ledger_prefix != get_ledger_prefix(&self.identity.ledger_id))
            {
                return Err(WalletError::from_invalid_input("the payment request is for another network"));
            }
            if !ids.insert(transfer.id) || self.find_transfer(&transfer.id).is_some_and(|previous| previous != transfer)
            {
                return Err(WalletError::IdConflict { index });
            }
        }
        Ok((0..instructions.len())
            .filter(|&index| self.find_payment(&instructions[index].transfer.id).is_none())
            .collect())
    }

    /// Starts the next round, and returns its payments and the estimated number that remain.
    ///
    /// It syncs only before a refusal: money may have arrived, or another copy of the wallet may have paid.
    async fn plan_payments(&mut self, instructions: &[Instruction]) -> Result<(Vec<FundedInstruction>, usize)> {
        self.wait_for_change().await?;
        if !self.state.pending.is_empty() {
            return Err(WalletError::Pending("an earlier payment must end first".to_owned()));
        }
        match self.plan_next_round(instructions).await {
            Err(error) if error.is_refusal() => self.update_notes(SyncOptions::default()).await?,
            result => return result,
        }
        self.plan_next_round(instructions).await
    }

    async fn plan_next_round(&mut self, instructions: &[Instruction]) -> Result<(Vec<FundedInstruction>, usize)> {
        if self.plan_with_known_notes(instructions)?.is_none() {
            return Ok((Vec::new(), 0));
        }
        // Starting a round can include a sync, which can change the notes.
        let checkpoint = self.start_round().await?.certified_checkpoint.checkpoint;
        let Some((Round { steps, remaining_count }, indexes)) = self.plan_with_known_notes(instructions)? else {
            return Ok((Vec::new(), 0));
        };
        self.check_payees(instructions, &indexes, &checkpoint)?;
        self.check_converted_payments(instructions, &indexes)?;
        if self.is_frozen() {
            return Err(WalletError::Frozen);
        }
        let next_instruction = &instructions[indexes[0]];
        if steps.iter().any(|step| matches!(step.action, Action::Pay) && !self.requires_merge(step.inputs)) {
            self.check_withdrawal_delay(next_instruction, checkpoint.time_ms)?;
        }
        let to_instruction = |Step { inputs, action }| match action {
            Action::Pay if !self.requires_merge(inputs) => (next_instruction.clone(), inputs),
            Action::Split => (Instruction::for_self(Destination::Split, Amount::ZERO), inputs),
            Action::Pay | Action::Merge => (Instruction::for_self(Destination::Merge, Amount::ZERO), inputs),
        };
        Ok((steps.into_iter().map(to_instruction).collect(), remaining_count))
    }

    /// Fails if `instruction` is a withdrawal that banks could attribute to the account at ledger time `time_ms`.
    fn check_withdrawal_delay(&self, instruction: &Instruction, time_ms: u64) -> Result<()> {
        let remaining_minutes = self.state.withdrawal_delay.end_time_ms.saturating_sub(time_ms).div_ceil(60_000);
        let is_withdrawal = matches!(instruction.transfer.destination, Destination::Withdrawal { .. });
        if is_withdrawal && remaining_minutes > 0 && !self.allows_linking {
            return Err(WalletError::LinkableWithdrawal { remaining_minutes });
        }
        Ok(())
    }

    /// Returns the next round, and the unpaid indexes in the order of payment. Returns `None` if there are none.
    fn plan_with_known_notes(&self, instructions: &[Instruction]) -> Result<Option<(Round, Vec<usize>)>> {
        let mut indexes = self.list_unpaid_indexes(instructions)?;
        if indexes.is_empty() {
            return Ok(None);
        }
        indexes.sort_by_key(|&index| instructions[index].get_order_key());
        let amounts: Vec<_> = indexes.iter().map(|&index| instructions[index].transfer.amount).collect();
        let round =
            plan_round(self.list_spendable_notes(), &amounts).ok_or_else(|| self.explain_shortfall(&amounts))?;
        Ok(Some((round, indexes)))
    }

    /// Fails unless the payees of the instructions at `indexes` would find payments that follow `checkpoint`.
    fn check_payees(&self, instructions: &[Instruction], indexes: &[usize], checkpoint: &Checkpoint) -> Result<()> {
        let is_expired = |&index: &usize| {
            instructions[index]
                .request
                .as_ref()
                .is_some_and(|request| request.expiry_seconds <= checkpoint.time_ms / 1000)
        };
        if let Some(index) = indexes.iter().copied().find(is_expired) {
            return Err(WalletError::ExpiredRequest { index });
        }
        let needs_scan = |&index: &usize| self.pays_bare_address(&instructions[index]);
        // Each instruction can take a merge and a payment, with two outputs each.
        let end_position = checkpoint.note_count + 4 * indexes.len() as u64 + CONCURRENT_OUTPUT_ALLOWANCE;
        if end_position > SCANNED_PREFIX_LENGTH
            && !self.delivers_receipts
            && let Some(index) = indexes.iter().copied().find(needs_scan)
        {
            return Err(WalletError::RequestRequired { index });
        }
        Ok(())
    }

    fn explain_shortfall(&self, amounts: &[Amount]) -> WalletError {
        if !self.is_registered() {
            return WalletError::NotRegistered(self.get_home_bank());
        }
        let currency = &self.get_genesis().currency;
        WalletError::InsufficientFunds {
            available: currency.format_amount(self.get_balance().available),
            required: currency.format_amount(amounts.iter().copied().sum::<u128>()),
        }
    }

    /// Fetches a committed payment with a new certificate.
    pub(super) async fn fetch_payment(&mut self, reference: PaymentReference) -> Result<SettledPayment> {
        self.open_session_after_status().await;
        let banks = &self.banks;
        let request = |client: ApiClient| async move {
            match client.send_query(&GetWalletOperation(reference.sequence)).await? {
                Some(CommittedOperation { operation: Operation::Payment(body), certificate })
                    if certificate.entry.to_reference() == reference =>
                {
                    banks.learn_committees(&client, &certificate.certified_checkpoint).await?;
                    certificate.verify_payment(&banks.get_current_committee(), &body).map_err(reject_response)?;
                    Ok(SettledPayment { reference, body, certificate, was_already_paid: true })
                }
                _ => Err(reject_response("the entry is not the requested payment")),
            }
        };
        let payment = banks.request_verified(request).await;
        self.close_session();
        self.check_lost_blocks(payment.map_err(Into::into))
    }
}
