//! Pays instructions exactly once, in as many rounds as their notes require.

use super::change::CHANGE_LOOKUP_TIMEOUT;
use super::proving::FundedInstruction;
use super::{Progress, SyncOptions, Wallet};
use crate::banks::reject_response;
use crate::planner::{Action, Round, Step, plan_round};
use crate::request::get_ledger_prefix;
use crate::state::SCANNED_PREFIX_LENGTH;
use crate::{Destination, Instruction, PaymentId, Result, Transfer, WalletError};
use septet_api::ApiClient;
use septet_crypto::Amount;
use septet_ledger::view::{CommittedOperation, GetWalletOperation};
use septet_ledger::{Checkpoint, CommitCertificate, Operation, Payment, PaymentBody, PaymentReference};
use std::collections::BTreeSet;
use std::time::Duration;

/// The ledger time after its commit for which an equal instruction counts as a repetition of an unacknowledged payment.
const REPETITION_PERIOD: Duration = Duration::from_hours(24);

/// The number of other people's outputs that may precede a payment to a bare address after its check.
const CONCURRENT_OUTPUT_ALLOWANCE: u64 = 16_384;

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
        self.settle_instructions(instructions).await?;
        let id = &self.resolve_ids(instructions)[0].transfer.id;
        match self.recent_payments.get(id) {
            Some(settled) => Ok(settled.clone()),
            None => self.fetch_payment(self.find_payment(id).expect("the instruction is paid").reference).await,
        }
    }

    /// Pays, in parallel, the `instructions` whose ids are not paid yet. It starts none unless the balance covers all.
    /// [`Account::find_payment`](crate::Account::find_payment) returns each result, also after an error, under the
    /// id from [`Account::resolve_ids`](crate::Account::resolve_ids).
    ///
    /// Returns the number of instructions that had not been paid before.
    pub async fn pay_batch(&mut self, instructions: &[Instruction]) -> Result<usize> {
        self.settle_instructions(instructions).await?;
        let is_new = |instruction: &&Instruction| self.recent_payments.contains_key(&instruction.transfer.id);
        Ok(self.resolve_ids(instructions).iter().filter(is_new).count())
    }

    /// Proves `instruction` and saves it as pending, without submitting it. [`Self::pay`] submits the latest attempt.
    /// A second call returns another attempt with the same inputs, of which at most one can commit.
    pub async fn prepare_payment(&mut self, instruction: &Instruction) -> Result<Payment> {
        let instructions = std::slice::from_ref(instruction);
        let previous =
            self.state.pending.iter().find(|pending| !pending.is_committed && pending.instruction == *instruction);
        let funded = match previous {
            Some(pending) => vec![(instruction.clone(), pending.inputs)],
            None => self.plan_payments(instructions, true).await?.0,
        };
        if funded.first().is_none_or(|(first, _)| first != instruction) {
            return Err(WalletError::from_invalid_input("the payment is already made, or needs more than two notes"));
        }
        self.prove_payments(funded).await?;
        Ok(self.state.pending.last().expect("the attempt is saved").payment.clone())
    }

    /// Gives `instruction` the id of an equal one that was never [acknowledged](Self::acknowledge_payment), so that
    /// repeating an interrupted command does not pay twice. A caller with ids of its own needs neither function.
    pub fn reuse_unacknowledged_id(&mut self, instruction: &mut Instruction) {
        let is_recent = |transfer: &Transfer| {
            // A local clock that is ahead must not make the wallet forget a payment.
            let is_recent =
                |commit_time_ms| self.get_ledger_time_ms() < commit_time_ms + REPETITION_PERIOD.as_millis() as u64;
            self.find_payment(&transfer.id).is_none_or(|entry| is_recent(entry.time_ms))
        };
        self.account.state.unacknowledged =
            self.state.unacknowledged.iter().filter(|transfer| is_recent(transfer)).cloned().collect();
        let (transfer, unacknowledged) = (&mut instruction.transfer, &mut self.account.state.unacknowledged);
        match unacknowledged
            .iter()
            .find(|other| (other.amount, &other.destination) == (transfer.amount, &transfer.destination))
        {
            Some(previous) => transfer.id = previous.id,
            None => unacknowledged.push(transfer.clone()),
        }
    }

    /// Records that the user has seen the result of payment `id`, so that an equal instruction is a new payment.
    pub fn acknowledge_payment(&mut self, id: &PaymentId) -> Result<()> {
        let removed_count = self.account.state.unacknowledged.extract_if(.., |transfer| transfer.id == *id).count();
        if removed_count > 0 { self.save_state() } else { Ok(()) }
    }

    /// Runs rounds until all `instructions` are paid, and keeps the new certificates in `recent_payments`.
    async fn settle_instructions(&mut self, instructions: &[Instruction]) -> Result<()> {
        self.list_unpaid_indexes(instructions)?;
        self.recent_payments.clear();
        let (mut completed, mut is_newest_copy) = (0, false);
        loop {
            let settled = self.complete_pending_payments().await?;
            completed += settled.len() as u64;
            self.recent_payments.extend(settled.into_iter().filter(|(id, _)| self.account.find_payment(id).is_some()));
            if self.list_unpaid_indexes(instructions)?.is_empty() {
                // Left to the next payment, this lookup would delay it.
                tokio::time::timeout(CHANGE_LOOKUP_TIMEOUT, self.locate_change()).await.ok();
                return Ok(());
            }
            let (funded, remaining_count) = self.plan_payments(instructions, is_newest_copy).await?;
            is_newest_copy |= funded.iter().any(|(_, inputs)| self.spends_oldest_note(*inputs));
            let progress = Progress { activity: "Paying", completed, total: completed + remaining_count as u64 };
            (self.progress_handler)(progress);
            if !funded.is_empty() {
                self.prove_with_progress(funded, Some(progress)).await?;
            }
        }
    }

    fn spends_oldest_note(&self, inputs: (u64, Option<u64>)) -> bool {
        self.find_flagged_note().is_ok_and(|position| inputs.0 == position || inputs.1 == Some(position))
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
    /// It syncs only if the known notes do not suffice. Unless `is_newest_copy`, a round that pays is reduced to the
    /// payment of the oldest flagged note, which another copy of the wallet would have spent.
    async fn plan_payments(
        &mut self,
        instructions: &[Instruction],
        is_newest_copy: bool,
    ) -> Result<(Vec<FundedInstruction>, usize)> {
        self.locate_change().await?;
        if self.plan_with_known_notes(instructions).is_err() {
            self.update_notes(SyncOptions::default()).await?;
        }
        if self.plan_with_known_notes(instructions)?.is_none() {
            return Ok((Vec::new(), 0));
        }
        // Starting a round can include a sync, which can change the notes.
        let checkpoint = self.start_round().await?.certified_checkpoint.checkpoint;
        let Some(Round { mut steps, remaining_count }) = self.plan_with_known_notes(instructions)? else {
            return Ok((Vec::new(), 0));
        };
        if !is_newest_copy && steps.iter().any(|step| matches!(step.action, Action::Pay(_))) {
            steps.retain(|step| self.spends_oldest_note(step.inputs));
        }
        let indexes = self.list_unpaid_indexes(instructions)?;
        self.check_payees(instructions, &indexes, &checkpoint)?;
        let to_instruction = |Step { inputs, action }| match action {
            Action::Pay(index) => (instructions[indexes[index]].clone(), inputs),
            Action::Split(amount) => (Instruction::for_self(Destination::Split, amount), inputs),
            Action::Merge => (Instruction::for_self(Destination::Merge, Amount::ZERO), inputs),
        };
        Ok((steps.into_iter().map(to_instruction).collect(), remaining_count))
    }

    /// Returns `None` if all `instructions` are paid.
    fn plan_with_known_notes(&self, instructions: &[Instruction]) -> Result<Option<Round>> {
        let indexes = self.list_unpaid_indexes(instructions)?;
        let amounts: Vec<_> = indexes.iter().map(|&index| instructions[index].transfer.amount).collect();
        if amounts.is_empty() {
            return Ok(None);
        }
        plan_round(self.list_spendable_notes(), &amounts).map(Some).ok_or_else(|| self.explain_shortfall(&amounts))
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
        let needs_scan = |&index: &usize| {
            let Instruction { request, encryption_key, .. } = &instructions[index];
            request.is_none() && encryption_key.is_some_and(|key| key != self.keys.address.encryption_key)
        };
        // Each instruction can take a split and a payment, with two outputs each.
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
        self.wait_after_reads().await;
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
        banks.isolate_connections().request_verified(request).await
    }
}
