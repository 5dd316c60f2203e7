//! Absorbs the notes that no payment has absorbed, because a court cannot find another account's note until then.

use crate::Account;
use crate::attempts::end_attempt;
use crate::chains::{Action, Phase, list_subaccounts};
use crate::planner::{plan_absorption, select_notes, select_sweep_notes};
use crate::step::Step;
use septet_crypto::Subaccount;

/// A payment absorbs a note at no cost, and most wallets pay within this time.
const MAX_NOTE_AGE_MS: u64 = 2 * 86_400_000;

impl Account {
    /// Returns whether a sweep for [`crate::Input::SweepNotes`] is in progress. A freeze does not stop it.
    pub fn has_frozen_sweep(&self) -> bool {
        self.chains.find_attempt(|attempt| attempt.action == Action::Sweep).is_some()
    }
}

/// Selects the notes that are overdue at block time `time_ms`, or all notes of a held account.
pub(crate) fn select_due_notes(account: &mut Account, time_ms: u64) {
    let holds = account.progress.holds;
    let max_age_ms = if holds.held.0 > 0 || holds.seized.0 > 0 { 0 } else { MAX_NOTE_AGE_MS };
    let is_due = |&position: &u64| {
        account.notes.get_note(position).is_some_and(|note| time_ms.saturating_sub(note.time_ms) >= max_age_ms)
    };
    account.due_positions = account.notes.list_positions(0).filter(is_due).collect();
    account.must_sweep = false;
}

/// Selects all notes of a frozen account.
pub(crate) fn select_all_notes(account: &mut Account) {
    (account.due_positions, account.must_sweep) = (account.notes.list_positions(0).collect(), true);
}

/// Leaves the due notes to the next sync if a payment is waiting, or if a freeze stops their absorption.
pub(crate) fn cancel_due_absorption(account: &mut Account, step: &mut Step) {
    let (is_paying, is_frozen) = (account.payments.count_waiting() > 0, account.frozen_time_ms.is_some());
    if let Some(attempt) = &account.chains[Subaccount::MAIN].attempt
        && matches!(attempt.action, Action::Absorb | Action::Sweep)
        && attempt.submissions.is_none()
    {
        let is_due = |position| account.due_positions.contains(position);
        // The planner would start the absorption of an exposed or flagged note again at once.
        let can_wait = |&position: &u64| {
            account.notes.get_note(position).is_some_and(|note| !note.is_exposed && !note.note.is_registered)
        };
        let is_stopped = is_frozen && !attempt.is_sweep() && attempt.positions.iter().any(can_wait);
        if is_stopped || is_paying && attempt.positions.iter().any(is_due) {
            end_attempt(account, step, Subaccount::MAIN);
        }
    }
    if is_paying || is_frozen && !account.must_sweep {
        account.due_positions.clear();
    }
}

/// Converts each attempt that keeps a frozen account's due notes unabsorbed to a sweep, which needs no leaf of the freeze
/// tree. A payment keeps its attempt until it expires.
pub(crate) fn convert_attempts_to_sweeps(account: &mut Account, step: &mut Step) {
    if !account.must_sweep || account.due_positions.is_empty() {
        return;
    }
    for subaccount in list_subaccounts() {
        let Some(attempt) = &account.chains[subaccount].attempt else { continue };
        if attempt.is_sweep() || attempt.payment.is_some() || attempt.action == Action::Open {
            continue;
        }
        let is_due = |position: &u64| account.due_positions.contains(position);
        let position = match attempt.positions.first().copied() {
            None if subaccount == Subaccount::MAIN => {
                let due_notes = account.notes.list_free().rev().filter(|(_, position)| is_due(position));
                select_sweep_notes(account, subaccount, due_notes).first().copied()
            }
            position => position.filter(is_due),
        };
        let Some(position) = position else { continue };
        account.notes.reserve_note(position);
        let attempt = account.chains[subaccount].attempt.as_mut().expect("the subaccount has an attempt");
        (attempt.action, attempt.positions) = (Action::Sweep, vec![position]);
        // An open request is for the previous action.
        if !matches!(attempt.phase, Phase::Waiting { .. }) {
            attempt.phase = Phase::Suspended;
        }
        attempt.submissions.iter_mut().for_each(|submissions| submissions.is_attributable = true);
        account.chains.save_chain(step, subaccount);
    }
}

/// Absorbs due notes in subaccount 0, which is the only one that pays under a hold.
pub(crate) fn plan_due_absorption(account: &mut Account, step: &mut Step) {
    if account.due_positions.is_empty() || account.chains[Subaccount::MAIN].attempt.is_some() {
        return;
    }
    let due_notes = account.notes.list_free().rev().filter(|(_, position)| account.due_positions.contains(position));
    let (action, positions) = if account.must_sweep {
        (Action::Sweep, select_sweep_notes(account, Subaccount::MAIN, due_notes))
    } else {
        (Action::Absorb, select_notes(account, Subaccount::MAIN, due_notes))
    };
    if positions.is_empty() {
        account.due_positions.clear();
    }
    plan_absorption(account, step, Subaccount::MAIN, action, positions);
}
