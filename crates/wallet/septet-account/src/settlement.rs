//! Applies what the ledger has committed. Only this module changes a balance or marks an id as paid.
//!
//! The wallet's own commit, a duplicate, another copy's operation and a restore all take the same path.

use crate::chains::{Action, Head};
use crate::committed::{Effects, decrypt_operation};
use crate::jobs::{Job, JobId};
use crate::notes::{PositionUse, UnspentNote};
use crate::receiving::credit_delivery;
use crate::records::IndexKey;
use crate::rollback::UndoRecord;
use crate::step::Step;
use crate::{
    Account, CommittedBody, CommittedOperation, Delivery, Destination, Instruction, PaymentId, SentPayment, attempts,
    paid_ids, revocation, scan,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{NoteCommitment, Nullifier, Subaccount};
use septet_ledger::Sequence;

/// Withdrawals are public and few, so none starts for a random time after an operation that banks can attribute.
const MIN_WITHDRAWAL_DELAY_MS: u32 = 3_600_000;
pub(crate) const MAX_WITHDRAWAL_DELAY_MS: u32 = 4 * 3_600_000;

/// An operation's index in the ledger, the time of its block, and the position of its first leaf.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Location {
    pub sequence: Sequence,
    pub time_ms: u64,
    pub position: u64,
}

/// Is idempotent. `is_scan` tells that a scan has found the operation, and so will find the others too.
pub(crate) fn settle_operation(account: &mut Account, step: &mut Step, operation: &CommittedOperation, is_scan: bool) {
    if let CommittedBody::FirstCircuit(nullifiers) = &operation.body {
        return spend_reserved_notes(account, step, nullifiers);
    }
    let Some(effects) = decrypt_operation(&account.identity, operation) else { return };
    let CommittedOperation { sequence, time_ms, position, .. } = *operation;
    settle_effects(account, step, effects, Location { sequence, time_ms, position }, &operation.receipt, is_scan);
}

pub(crate) fn settle_effects(
    account: &mut Account,
    step: &mut Step,
    effects: Effects,
    Location { sequence, time_ms, position }: Location,
    receipt: &[u8],
    is_scan: bool,
) {
    let Effects { state, is_parallel, absorbed_positions, payment, alias, own_output } = effects;
    let chain = &account.chains[state.subaccount];
    if state.counter <= chain.get_counter() {
        return;
    }
    let previous_head = chain.head;
    let is_next = state.counter == chain.get_counter() + 1;
    let submissions = chain.attempt.as_ref().and_then(|attempt| attempt.submissions.as_ref());
    let commitment = state.commit(&account.identity.tracing_secret);
    let is_own = submissions.is_some_and(|submissions| submissions.state_commitments.contains(&commitment));
    let is_attributable = submissions.is_some_and(|submissions| submissions.is_attributable) && payment.is_none();
    let is_gathering =
        is_own && !is_attributable && chain.attempt.as_ref().is_some_and(|attempt| attempt.action == Action::Gather);
    let settlement_time_ms = step.time_ms;
    let gathering_start_ms =
        previous_head.filter(|_| is_gathering).map_or(step.time_ms, |head| head.gathering_start_ms);
    if !is_next || !(is_own || is_scan) {
        scan::mark_behind(account);
    }

    account.progress.is_parallel |= is_parallel;
    if is_next {
        account.chains[state.subaccount].head =
            Some(Head { state, position, sequence, time_ms, settlement_time_ms, gathering_start_ms, is_parallel });
        attempts::end_attempt(account, step, state.subaccount);
        if !is_own {
            revocation::record_copy(account, step);
            if (state.subaccount, state.counter) == (Subaccount::MAIN, 1) {
                step.report_event(crate::Event::FoundOpening);
            }
        }
        for &position in &absorbed_positions {
            if !spend_note(account, step, position, false) {
                account.jobs.add_job(step, Job::ReadOutput(position));
            }
        }
        if let Some((note, output)) = own_output {
            let position = position + 1;
            if let Some(SentPayment { reference, .. }) = payment {
                credit_delivery(account, step, &Delivery { reference, time_ms, position, output }, Some(note));
            }
            credit_note(account, step, position, UnspentNote { note, is_exposed: false, time_ms }, None);
        }
        if is_attributable || account.progress.has_frozen_attempt {
            let delay_ms = u64::from(MIN_WITHDRAWAL_DELAY_MS)
                + step.generate_number(MAX_WITHDRAWAL_DELAY_MS - MIN_WITHDRAWAL_DELAY_MS);
            account.progress.withdrawal_time_ms = account.progress.withdrawal_time_ms.max(time_ms + delay_ms);
            account.progress.has_frozen_attempt &= account.notes.has_flagged_note();
        }
        let burn = payment.as_ref().filter(|payment| payment.terms.destination == Destination::Seizure);
        if let Some(burn) = burn {
            account.progress.holds.record_burn(burn.terms.amount, time_ms);
            account.floor = None;
        }
        // The opening and a burn name the account.
        if (state.subaccount, state.counter) == (Subaccount::MAIN, 1) || burn.is_some() {
            account.progress.access_time_ms = step.time_ms;
        }
    }
    alias.inspect(|&alias| record_alias(account, step, alias));
    let instruction = payment.and_then(|payment| record_payment(account, step, &payment));
    if let Some(payee) = instruction.as_ref().and_then(Instruction::get_address) {
        let (receipt, start_time_ms) = (receipt.to_vec(), step.time_ms);
        // A scan runs next to a read of the mailbox, whereas any other answer follows the attempt's delay.
        account.jobs.schedule_job(step, Job::StoreReceipt { sequence, payee, receipt, start_time_ms }, is_scan);
    }
    if is_next {
        let undo = UndoRecord { previous_head, absorbed_positions, instruction, alias };
        step.write_index(IndexKey::Undo(state.subaccount, state.counter), &undo);
    }
}

pub(crate) fn credit_note(
    account: &mut Account,
    step: &mut Step,
    position: u64,
    unspent: UnspentNote,
    sequence: Option<Sequence>,
) {
    match PositionUse::read(step, position).note {
        Some(note) if note != unspent.note => discard_lost_note(account, step, position, None),
        Some(_) => {}
        // The range of a deposit or a registration could name the account.
        None => account.jobs.remove_job(step, JobId::ReadOutput(position)),
    }
    account.notes.credit_note(step, position, unspent, sequence);
}

/// Forgets the note at `position` unless it has the ledger's `commitment`. A restart can lose an imported note unnoticed.
pub(crate) fn discard_lost_note(
    account: &mut Account,
    step: &mut Step,
    position: u64,
    commitment: Option<NoteCommitment>,
) {
    if PositionUse::read(step, position).note.is_some_and(|note| Some(note.commit()) != commitment) {
        spend_note(account, step, position, false);
        step.delete_index(IndexKey::Position(position));
    }
}

/// Returns the pending instruction that `payment` fulfils.
pub(crate) fn record_payment(account: &mut Account, step: &mut Step, payment: &SentPayment) -> Option<Instruction> {
    let pending = account.payments.resolve_id(payment.id).and_then(|id| account.payments.get_instruction(id));
    let instruction = pending.filter(|instruction| instruction.to_terms() == payment.terms).cloned();
    paid_ids::add_payment(step, payment);
    end_alias(account, step, payment.id);
    finish_pending_payments(account, step, payment.id);
    instruction
}

/// Applies an alias that is on the ledger.
pub(crate) fn record_alias(account: &mut Account, step: &mut Step, alias: PaymentId) {
    paid_ids::add_alias(step, alias);
    end_alias(account, step, alias);
    if paid_ids::find_by_request_key(step, alias.get_request_key()).is_some() {
        finish_pending_payments(account, step, alias);
    }
}

/// Stops recording the alias with the caller key of `id`, if there is one. The ledger accepts that key only once.
pub(crate) fn end_alias(account: &mut Account, step: &mut Step, id: PaymentId) {
    let Some(alias) = account.payments.get_unrecorded_alias(id) else { return };
    account.payments.remove_unrecorded_alias(step, alias);
    if let Some(subaccount) = account.chains.find_attempt(|attempt| attempt.action == Action::RecordAlias(alias)) {
        attempts::abandon_attempt(account, step, subaccount);
    }
}

/// Ends the pending payments that have a key of the paid `id` or of its aliases. Their attempts must not pay any more.
fn finish_pending_payments(account: &mut Account, step: &mut Step, id: PaymentId) {
    let mut visited_keys = Vec::new();
    // Ending a payment can add an alias.
    loop {
        let aliases = paid_ids::list_aliases(step, id.get_request_key());
        let mut keys = id.to_keys().into_iter().chain(aliases.into_iter().map(PaymentId::get_caller_key));
        let Some(key) = keys.find(|key| !visited_keys.contains(key)) else { return };
        visited_keys.push(key);
        for pending_id in account.payments.list_by_key(key).collect::<Vec<_>>() {
            let is_paid = paid_ids::find_payment(step, pending_id).is_some();
            if !is_paid {
                account.payments.finish_joined_calls(step, pending_id);
                continue;
            }
            if let Some(subaccount) = account.chains.find_attempt(|attempt| attempt.payment == Some(pending_id)) {
                attempts::detach_payment(account, step, subaccount);
            }
            account.payments.finish_payment(step, pending_id);
        }
    }
}

/// Returns whether the note had been credited.
pub(crate) fn spend_note(account: &mut Account, step: &mut Step, position: u64, is_first_circuit: bool) -> bool {
    if let Some(subaccount) = account.chains.find_attempt(|attempt| attempt.positions.contains(&position)) {
        attempts::remove_note(account, step, subaccount, position);
    }
    account.notes.spend_note(step, position, is_first_circuit)
}

/// Only a lookup of an attempt's nullifiers finds a payment of the first circuit, so only reserved notes can match.
fn spend_reserved_notes(account: &mut Account, step: &mut Step, nullifiers: &[Nullifier]) {
    let positions = account.chains.list_attempts().flat_map(|(_, attempt)| attempt.positions.iter().copied());
    let is_spent = |&position: &u64| nullifiers.contains(&attempts::derive_note_nullifier(account, position));
    for position in positions.filter(is_spent).collect::<Vec<_>>() {
        spend_note(account, step, position, true);
    }
}
