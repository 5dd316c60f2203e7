//! Undoes what the wallet has learned from blocks that a restart of the ledger has lost.

use crate::chains::{Action, Attempt, Head, Phase, Submissions, list_subaccounts};
use crate::records::IndexKey;
use crate::step::Step;
use crate::{Account, Event, HistoryEntry, Instruction, RestartCutoff, attempts, scan, settlement};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Subaccount;

/// What one operation has changed in its chain.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct UndoRecord {
    pub previous_head: Option<Head>,
    pub absorbed_positions: Vec<u64>,
    /// The instruction of this copy that the operation has fulfilled.
    pub instruction: Option<Instruction>,
}

pub(crate) fn apply_restart(account: &mut Account, step: &mut Step, restart: RestartCutoff) {
    if restart.number <= account.progress.restart_count {
        return;
    }
    account.progress.restart_count = restart.number;
    // The answer to any earlier request can describe a lost block.
    account.request_ids.invalidate_requests();
    (account.scanner, account.import) = Default::default();
    account.jobs.discard_lost_jobs(step, &restart);
    scan::mark_behind(account);
    account.progress.is_imported = false;

    for entry in step.truncate_history(restart.entry_count) {
        if let HistoryEntry::Sent(payment) = &entry {
            step.delete_index(IndexKey::PaidId(payment.id));
        }
        step.report_event(Event::Lost(entry));
    }
    for position in account.notes.list_positions(restart.note_count).collect::<Vec<_>>() {
        settlement::spend_note(account, step, position, false);
    }
    step.truncate_positions(restart.note_count);
    for subaccount in list_subaccounts() {
        rewind_chain(account, step, subaccount, restart.note_count);
    }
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
        let is_opening = subaccount == Subaccount::MAIN && undo.previous_head.is_none();
        let chain = &mut account.chains[subaccount];
        chain.head = undo.previous_head;
        chain.exposed_state_count = chain.exposed_state_count.max(exposed_state_count);
        chain.attempt = Some(Attempt {
            action: if is_opening { Action::Open } else { Action::Absorb },
            payment,
            positions,
            submissions: Some(Submissions { expiry_ms: u64::MAX, state_commitments: Vec::new() }),
            phase: Phase::default(),
            failure_count: 0,
        });
        account.chains.save_chain(step, subaccount);
    }
}
