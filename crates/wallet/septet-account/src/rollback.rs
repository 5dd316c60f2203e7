//! Undoes what the wallet has learned from blocks that a restart of the ledger has lost.

use crate::chains::{Action, Attempt, Head, Phase, Submissions, list_subaccounts};
use crate::jobs::{Job, JobId};
use crate::notes::PositionUse;
use crate::receiving::Reception;
use crate::records::IndexKey;
use crate::step::Step;
use crate::{Account, Event, HistoryEntry, Instruction, PaymentId, Table, attempts, paid_ids, scan, settlement};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Subaccount;
use septet_ledger::{Restart, Sequence};

/// What a certified restart of the ledger states about the entries that it keeps.
#[derive(Clone, Debug)]
pub struct RestartCutoff {
    /// The number of the ledger's restarts, including this one.
    pub number: u32,
    /// It keeps all earlier entries.
    pub first_uncertain_sequence: Sequence,
    /// It keeps a later entry if its block has one of these times.
    pub kept_times_ms: Vec<u64>,
}

impl RestartCutoff {
    /// Describes `restart`, which has the given `number` among those of its chain, counted from 1.
    pub fn new(number: u32, restart: &Restart) -> Self {
        let (first_uncertain_sequence, kept_times_ms) =
            (restart.first_uncertain_sequence, restart.block_times_ms.clone());
        Self { number, first_uncertain_sequence, kept_times_ms }
    }

    /// Returns whether the restart has lost an entry that was certified before it, in a block with `time_ms`.
    pub fn is_lost(&self, sequence: Sequence, time_ms: u64) -> bool {
        sequence >= self.first_uncertain_sequence && !self.kept_times_ms.contains(&time_ms)
    }
}

/// What one operation has changed in its chain.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct UndoRecord {
    pub previous_head: Option<Head>,
    pub absorbed_positions: Vec<u64>,
    /// The instruction of this copy that the operation has fulfilled.
    pub instruction: Option<Instruction>,
    pub alias: Option<PaymentId>,
}

pub(crate) fn apply_restart(account: &mut Account, step: &mut Step, restart: &RestartCutoff) {
    if restart.number <= account.progress.restart_count {
        return;
    }
    account.progress.restart_count = restart.number;
    // The answer to any earlier request can describe a lost block.
    account.request_ids.invalidate_requests();
    (account.scanner, account.import) = Default::default();
    account.jobs.restart_jobs();
    account.notices.restart_lookups(step);
    scan::mark_behind(account);
    account.progress.is_imported = false;
    // The lost blocks may have announced the use of other subaccounts to only some copies.
    account.progress.is_parallel = true;
    (account.progress.holds, account.opening) = Default::default();

    // The restart does not state its number of leaves. All that the wallet knows from the first lost one on is lost.
    let mut note_count = u64::MAX;
    let start_key = restart.first_uncertain_sequence.0.to_be_bytes();
    for entry in step.list_records::<HistoryEntry>(Table::History, &start_key) {
        if restart.is_lost(entry.get_reference().sequence, entry.get_time_ms()) {
            note_count = note_count.min(remove_entry(account, step, entry).unwrap_or(u64::MAX));
        }
    }
    for subaccount in list_subaccounts() {
        let mut next_head = account.chains[subaccount].head;
        while let Some(head) = next_head.filter(|head| restart.is_lost(head.sequence, head.time_ms)) {
            note_count = note_count.min(head.position);
            let undo = step.read_required_index::<UndoRecord>(IndexKey::Undo(subaccount, head.state.counter));
            next_head = undo.and_then(|undo| undo.previous_head);
        }
    }
    for position in account.notes.list_positions(note_count).collect::<Vec<_>>() {
        settlement::spend_note(account, step, position, false);
    }
    step.truncate_positions(note_count);
    for subaccount in list_subaccounts() {
        rewind_chain(account, step, subaccount, note_count);
    }
    // Nothing tells the sequence number of an imported note, so the ledger must confirm it.
    for position in account.notes.list_positions(0).collect::<Vec<_>>() {
        if PositionUse::read(step, position).sequence.is_none() {
            account.jobs.add_job(step, Job::ReadOutput(position));
        }
    }
}

/// Removes a lost entry, and returns the position of its first leaf that the wallet knows.
fn remove_entry(account: &mut Account, step: &mut Step, entry: HistoryEntry) -> Option<u64> {
    let sequence = entry.get_reference().sequence;
    let mut first_position = None;
    if let HistoryEntry::Sent(payment) = &entry {
        for alias in paid_ids::remove_payment(step, payment) {
            if account.payments.get_unrecorded_alias(alias) == Some(alias) {
                settlement::end_alias(account, step, alias);
            }
        }
        account.jobs.remove_job(step, JobId::StoreReceipt(sequence));
        first_position = payment.position.checked_sub(1);
    } else {
        if let Some(Reception::Verified { commitment, position }) = step.read_index(IndexKey::Reception(sequence)) {
            step.delete_index(IndexKey::Commitment(commitment));
            first_position = position;
        }
        step.delete_index(IndexKey::Reception(sequence));
        account.jobs.remove_job(step, JobId::LocateOutput(sequence));
    }
    step.delete_history(&entry);
    step.report_event(Event::Lost(entry));
    first_position
}

/// Anyone can submit a chain's first lost operation again, so it becomes an abandoned attempt. The later ones, and the
/// current attempt, are dead: their anchors contain a lost state.
fn rewind_chain(account: &mut Account, step: &mut Step, subaccount: Subaccount, note_count: u64) {
    let chain = &mut account.chains[subaccount];
    if let Some(attempt) = &mut chain.attempt {
        attempt.phase = Phase::default();
    }
    let is_submitted = chain.attempt.as_ref().is_some_and(|attempt| attempt.submissions.is_some());
    let exposed_state_count = chain.get_counter() + u64::from(is_submitted);
    while let Some(head) = account.chains[subaccount].head.filter(|head| head.position >= note_count) {
        let Some(undo) = step.read_required_index::<UndoRecord>(IndexKey::Undo(subaccount, head.state.counter)) else {
            return;
        };
        attempts::end_attempt(account, step, subaccount);
        let mut positions = undo.absorbed_positions;
        positions.retain(|&position| position < note_count && account.notes.revive_note(step, position));
        positions.iter().for_each(|&position| account.notes.reserve_note(position));
        let payment = undo.instruction.and_then(|instruction| account.payments.add_lost_payment(step, instruction));
        // The alias of a lost payment has left the index with it.
        if let Some(alias) = undo.alias.filter(|id| paid_ids::list_aliases(step, id.get_request_key()).contains(id)) {
            account.payments.add_unrecorded_alias(step, alias);
        }
        let is_opening = subaccount == Subaccount::MAIN && undo.previous_head.is_none();
        let chain = &mut account.chains[subaccount];
        chain.head = undo.previous_head;
        chain.exposed_state_count = chain.exposed_state_count.max(exposed_state_count);
        chain.attempt = Some(Attempt {
            action: if is_opening { Action::Open } else { Action::Absorb },
            payment,
            positions,
            submissions: Some(Submissions { expiry_ms: u64::MAX, ..Submissions::default() }),
            phase: Phase::default(),
            failure_count: 0,
            second_delay: Default::default(),
        });
        account.chains.save_chain(step, subaccount);
    }
}
