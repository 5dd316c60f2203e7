//! Absorbs the notes that no payment has absorbed, because holds and statements cover only the states.

use crate::Account;
use crate::attempts::end_attempt;
use crate::chains::Action;
use crate::planner::{plan_absorption, select_notes};
use crate::step::Step;
use septet_crypto::Subaccount;

/// A payment absorbs a note at no cost, and most wallets pay within this time.
const MAX_NOTE_AGE_MS: u64 = 2 * 86_400_000;

/// Selects the notes that are overdue at block time `time_ms`, or all notes of a held account.
pub(crate) fn select_due_notes(account: &mut Account, time_ms: u64) {
    let holds = account.progress.holds;
    let max_age_ms = if holds.held.0 > 0 || holds.seized.0 > 0 { 0 } else { MAX_NOTE_AGE_MS };
    let is_due = |&position: &u64| {
        account.notes.get_note(position).is_some_and(|note| time_ms.saturating_sub(note.time_ms) >= max_age_ms)
    };
    account.due_positions = account.notes.list_positions(0).filter(is_due).collect();
}

/// Leaves the due notes to the next sync if a payment is waiting or the account is frozen.
pub(crate) fn cancel_due_absorption(account: &mut Account, step: &mut Step) {
    if account.payments.count_waiting() == 0 && account.frozen_time_ms.is_none() {
        return;
    }
    let due_positions = std::mem::take(&mut account.due_positions);
    if let Some(attempt) = &account.chains[Subaccount::MAIN].attempt
        && attempt.action == Action::Absorb
        && attempt.submissions.is_none()
        && attempt.positions.iter().any(|position| due_positions.contains(position))
    {
        end_attempt(account, step, Subaccount::MAIN);
    }
}

/// Absorbs due notes in subaccount 0, which is the only one that pays under a hold.
pub(crate) fn plan_due_absorption(account: &mut Account, step: &mut Step) {
    if account.due_positions.is_empty() || account.chains[Subaccount::MAIN].attempt.is_some() {
        return;
    }
    let due_notes = account.notes.list_free().rev().filter(|(_, position)| account.due_positions.contains(position));
    let positions = select_notes(account, Subaccount::MAIN, due_notes);
    if positions.is_empty() {
        account.due_positions.clear();
    }
    plan_absorption(account, step, Subaccount::MAIN, Action::Absorb, positions);
}
