//! Chooses the next operation of each idle subaccount. A poor choice costs time, and cannot pay twice or lose money.

use crate::absorption::{cancel_due_absorption, convert_attempts_to_sweeps, plan_due_absorption};
use crate::attempts::{end_attempt, start_attempt};
use crate::chains::{Action, list_subaccounts};
use crate::holds::plan_burn;
use crate::step::Step;
use crate::{Account, Failure, Instruction, PaymentId, Request, paid_ids};
use septet_crypto::{Amount, Subaccount};
use septet_proof::SWEEP_NOTE_COUNT;

/// A sweep takes as long to prove as 4.5 account operations.
const MIN_SWEEP_NOTE_COUNT: usize = 5;
/// Another subaccount gets money only while this many payments wait for each one that is at work.
const MIN_PAYMENTS_PER_SUBACCOUNT: usize = 4;
const MAX_BALANCE: u128 = u64::MAX as u128;

pub(crate) fn plan_attempts(account: &mut Account, step: &mut Step) {
    if !account.progress.is_started || account.progress.is_behind {
        return;
    }
    if account.chains[Subaccount::MAIN].head.is_none() {
        return plan_opening(account, step);
    }
    cancel_due_absorption(account, step);
    cancel_unprovable_sweeps(account, step);
    for subaccount in list_subaccounts() {
        let chain = &account.chains[subaccount];
        if chain.attempt.is_none() && chain.is_exposed() {
            start_attempt(account, step, subaccount, (Action::Absorb, None), Vec::new());
        }
    }
    for subaccount in list_idle_subaccounts(account) {
        let positions = select_notes(account, subaccount, account.notes.list_urgent());
        plan_absorption(account, step, subaccount, Action::Absorb, positions);
    }
    convert_attempts_to_sweeps(account, step);
    if account.notes.has_flagged_note() || !account.progress.is_imported {
        return plan_import(account, step);
    }
    while plan_next_payment(account, step) {}
    // Other operations would take the notes that a payment or a burn is gathering.
    if is_gathering(account) || plan_burn(account, step) {
        return;
    }
    for subaccount in list_idle_subaccounts(account) {
        if let Some(alias) = select_alias(account, step) {
            start_attempt(account, step, subaccount, (Action::RecordAlias(alias), None), Vec::new());
        } else if account.notes.list_free().len() >= SWEEP_NOTE_COUNT && !must_avoid_sweep(account, subaccount) {
            // Fewer notes wait for later payments, each of which absorbs one at no cost.
            let positions = select_notes(account, subaccount, account.notes.list_free());
            if positions.len() > 1 || account.frozen_time_ms.is_none() {
                plan_absorption(account, step, subaccount, Action::Absorb, positions);
            }
        }
    }
    plan_due_absorption(account, step);
}

/// Only subaccount 0 pays refunds, so it starts no sweep that would wait for the prover behind those of other subaccounts.
fn must_avoid_sweep(account: &Account, subaccount: Subaccount) -> bool {
    subaccount == Subaccount::MAIN && account.chains.find_attempt(|attempt| attempt.positions.len() > 1).is_some()
}

/// Ends the unsubmitted sweeps if [`crate::Settings::can_sweep`] has become false, which frees their notes.
fn cancel_unprovable_sweeps(account: &mut Account, step: &mut Step) {
    while !account.settings.can_sweep
        && let Some(subaccount) = account.chains.find_attempt(|attempt| {
            attempt.positions.len() > 1 && attempt.action != Action::Sweep && attempt.submissions.is_none()
        })
    {
        end_attempt(account, step, subaccount);
    }
}

/// Returns an unrecorded alias that no attempt has. It drops those of a snapshot whose payments a restart has lost,
/// because the ledger would refuse a later payment with such a name.
fn select_alias(account: &mut Account, step: &mut Step) -> Option<PaymentId> {
    loop {
        let is_free = |&alias: &PaymentId| {
            account.chains.find_attempt(|attempt| attempt.action == Action::RecordAlias(alias)).is_none()
        };
        let alias = account.payments.list_unrecorded_aliases().find(is_free)?;
        if alias == alias.to_marker() || paid_ids::find_by_request_key(step, alias.get_request_key()).is_some() {
            return Some(alias);
        }
        account.payments.remove_unrecorded_alias(step, alias);
        if let Some(next_alias) = paid_ids::remove_alias(step, alias) {
            account.payments.add_unrecorded_alias(step, next_alias);
        }
    }
}

/// The import follows the last flagged note. A frozen account cannot spend those, and imports so that payments can fail.
fn plan_import(account: &mut Account, step: &mut Step) {
    let failing_ids = account.payments.list_failing();
    let can_fail = account.frozen_time_ms.is_some_and(|time_ms| time_ms > account.progress.first_circuit_expiry_ms)
        && !account.progress.is_imported
        && !failing_ids.is_subset(&account.scanner.imported_failing_ids);
    if (can_fail || !account.notes.has_flagged_note()) && account.import.is_due(step) {
        account.importing_failing_ids = if can_fail { failing_ids.clone() } else { Default::default() };
        account.import.request = Some(account.request_ids.add_request(step, Request::ImportFirstCircuit));
    }
}

/// Returns whether subaccounts other than 0 may pay. A hold forbids that. So does a state of subaccount 0 that precedes the
/// announcement, as after lost blocks, because a payment without a name note can still consume it. So does a group limit
/// in the next payment, which must conflict with every payment of its group that the wallet does not know.
fn can_pay_in_parallel(account: &Account) -> bool {
    account.floor.is_none()
        && account.chains[Subaccount::MAIN].head.is_some_and(|head| head.is_parallel)
        && account.payments.get_next_waiting().is_none_or(|instruction| instruction.group_limit.is_none())
}

/// The result holds until the state of subaccount 0 is spent, which ends any attempt at `instruction`.
fn exceeds_group_limit(step: &mut Step, instruction: &Instruction) -> bool {
    instruction.label.get_group().zip(instruction.group_limit).is_some_and(|(group, limit)| {
        let amounts = paid_ids::list_group_payments(step, group).into_iter().map(|payment| payment.terms.amount);
        amounts.chain([instruction.amount]).sum::<u128>() > limit.into()
    })
}

/// Returns whether no subaccount can make the next payment with one note.
fn is_gathering(account: &Account) -> bool {
    let note_amount = account.notes.list_free().next_back().map_or(0, |(amount, _)| u128::from(amount));
    account.payments.get_next_waiting().is_some_and(|instruction| {
        let required = u128::from(instruction.amount) + account.floor.map_or(0, u128::from);
        let mut payers = list_subaccounts().filter(|&payer| can_pay_in_parallel(account) || payer == Subaccount::MAIN);
        payers.all(|payer| account.chains[payer].get_balance() + note_amount < required)
    })
}

/// The opening names the account, so it must not absorb a note whose nullifier banks have seen.
fn plan_opening(account: &mut Account, step: &mut Step) {
    if account.chains[Subaccount::MAIN].attempt.is_none() {
        let is_unseen = |&position: &u64| account.notes.get_note(position).is_some_and(|note| !note.is_exposed);
        let position = account.notes.list_urgent().map(|(_, position)| position).find(is_unseen);
        start_attempt(account, step, Subaccount::MAIN, (Action::Open, None), position.into_iter().collect());
    }
}

pub(crate) fn plan_absorption(
    account: &mut Account,
    step: &mut Step,
    subaccount: Subaccount,
    action: Action,
    positions: Vec<u64>,
) {
    if !positions.is_empty() {
        start_attempt(account, step, subaccount, (action, None), positions);
    }
}

/// Lists the subaccounts without an attempt that are in use or have money, in ascending order of balance.
pub(crate) fn list_idle_subaccounts(account: &Account) -> Vec<Subaccount> {
    let count = if account.progress.is_parallel { account.settings.subaccount_count.max(1) } else { 1 };
    let is_idle = |&subaccount: &Subaccount| {
        let chain = &account.chains[subaccount];
        chain.attempt.is_none() && (subaccount.get() < count || chain.get_balance() > 0)
    };
    let mut subaccounts: Vec<_> = list_subaccounts().filter(is_idle).collect();
    subaccounts.sort_by_key(|&subaccount| account.chains[subaccount].get_balance());
    subaccounts
}

/// Returns the first `candidates` that one sweep of `subaccount` can absorb.
pub(crate) fn select_sweep_notes(
    account: &Account,
    subaccount: Subaccount,
    candidates: impl Iterator<Item = (Amount, u64)>,
) -> Vec<u64> {
    let mut balance = account.chains[subaccount].get_balance();
    let fitting = candidates.take(SWEEP_NOTE_COUNT).take_while(|&(amount, _)| {
        balance += u128::from(amount);
        balance <= MAX_BALANCE
    });
    fitting.map(|(_, position)| position).collect()
}

/// Returns the first `candidates` that the cheapest operation of `subaccount` absorbs.
pub(crate) fn select_notes(
    account: &Account,
    subaccount: Subaccount,
    candidates: impl Iterator<Item = (Amount, u64)>,
) -> Vec<u64> {
    let mut positions = select_sweep_notes(account, subaccount, candidates);
    if !account.settings.can_sweep || positions.len() < MIN_SWEEP_NOTE_COUNT {
        positions.truncate(1);
    }
    positions
}

fn list_pending_moves(account: &Account) -> impl Iterator<Item = Amount> {
    let attempts = account.chains.list_attempts();
    attempts.filter_map(|(_, attempt)| if let Action::Move(amount) = attempt.action { Some(amount) } else { None })
}

/// Starts one operation that merges the balances of `idle` in pairs, and returns whether it has. The caller has found that
/// none of those subaccounts can make the next payment, even with a note.
///
/// A batch that spends nearly all funds needs the remainder of each subaccount. Pairs merge those concurrently, in a
/// logarithmic number of rounds, whereas [`plan_gathering`] absorbs one at a time unless it can sweep.
fn plan_merge(account: &mut Account, step: &mut Step, idle: &[Subaccount]) -> bool {
    if account.payments.count_waiting() < 2 || account.settings.can_sweep || !can_pay_in_parallel(account) {
        return false;
    }
    let get_balance = |subaccount: Subaccount| account.chains[subaccount].get_balance();
    // The smallest balances stay where they are if the pending payments do not need them.
    let (surplus, mut total) = (account.get_funds().saturating_sub(account.payments.get_total()), 0);
    let is_surplus = |&&subaccount: &&Subaccount| {
        total += get_balance(subaccount);
        total <= surplus
    };
    let required = &idle[idle.iter().take_while(is_surplus).count()..];
    let (subaccount, action, positions) = match (required, account.notes.list_free().next_back()) {
        ([.., richest], Some((_, position))) => (*richest, Action::Gather, vec![position]),
        // Each pending move needs an idle subaccount that absorbs its note.
        ([poorest, others @ ..], None) if others.len() > list_pending_moves(account).count() => {
            (*poorest, Action::Move(Amount(get_balance(*poorest) as u64)), Vec::new())
        }
        _ => return false,
    };
    start_attempt(account, step, subaccount, (action, None), positions);
    true
}

/// Works on the oldest waiting payment, and returns whether the planner can continue without an answer.
fn plan_next_payment(account: &mut Account, step: &mut Step) -> bool {
    let Some(instruction) = account.payments.get_next_waiting() else { return false };
    let (id, amount) = (instruction.id, u128::from(instruction.amount));
    if account.payments.is_expired(id, account.ledger_time_ms) {
        account.payments.fail_payment(step, id, Failure::AnchorExpired);
        return true;
    }
    if exceeds_group_limit(step, instruction) {
        account.payments.fail_payment(step, id, Failure::GroupLimit);
        return true;
    }
    if amount > account.get_funds() {
        account.payments.fail_payment(step, id, Failure::InsufficientFunds);
        return true;
    }
    let required = amount + account.floor.map_or(0, u128::from);
    let idle = list_idle_subaccounts(account);
    let note = account.notes.list_free().next_back();
    let note_amount = note.map_or(0, |(amount, _)| u128::from(amount));
    let get_balance = |subaccount: Subaccount| account.chains[subaccount].get_balance();

    // Halving the richest subaccount doubles the number that can pay in each round.
    let unfunded_count = idle.iter().filter(|&&subaccount| get_balance(subaccount) + note_amount < amount).count();
    let busy_count = account.chains.list_attempts().count();
    let has_long_queue = account.payments.count_waiting() >= MIN_PAYMENTS_PER_SUBACCOUNT * (busy_count + 2);
    if let Some(&richest) = idle.last()
        && can_pay_in_parallel(account)
        && unfunded_count > list_pending_moves(account).count()
        && has_long_queue
        && get_balance(richest) / 2 >= amount
    {
        let half = Amount((get_balance(richest) / 2) as u64);
        start_attempt(account, step, richest, (Action::Move(half), None), Vec::new());
        return true;
    }

    let may_pay = |subaccount: &&Subaccount| can_pay_in_parallel(account) || **subaccount == Subaccount::MAIN;
    let Some(&payer) = idle.iter().filter(may_pay).find(|&&payer| get_balance(payer) + note_amount >= required) else {
        if !has_long_queue && plan_merge(account, step, &idle) {
            return true;
        }
        plan_gathering(account, step, required, &idle);
        return false;
    };
    // Two copies of a parallel account need not conflict on a state, so a name takes the input of the note. A subaccount
    // without money does not pay either, so that a revocation can leave it out.
    let needs_input = account.progress.is_parallel && account.payments.is_named(id);
    if !needs_input && (payer == Subaccount::MAIN || get_balance(payer) > 0) {
        let position = note.filter(|_| get_balance(payer) + note_amount - amount <= MAX_BALANCE).map(|note| note.1);
        start_attempt(account, step, payer, (Action::Pay, Some(id)), position.into_iter().collect());
        return true;
    }
    let funded = idle.iter().filter(may_pay).find(|&&funded| get_balance(funded) >= required).copied();
    let gather_count = account.chains.list_attempts().filter(|(_, attempt)| attempt.action == Action::Gather).count();
    let min_waiting_count = if funded.is_some() { MIN_PAYMENTS_PER_SUBACCOUNT * busy_count + 1 } else { gather_count };
    let needs_note = funded != Some(payer) && account.payments.count_waiting() > min_waiting_count;
    let excess = (get_balance(payer) + note_amount).saturating_sub(MAX_BALANCE);
    match (note.filter(|_| needs_note), funded) {
        (Some((_, position)), _) if excess == 0 => {
            start_attempt(account, step, payer, (Action::Gather, None), vec![position]);
        }
        (_, Some(funded)) => start_attempt(account, step, funded, (Action::Pay, Some(id)), Vec::new()),
        (Some(_), None) => start_attempt(account, step, payer, (Action::Move(Amount(excess as u64)), None), Vec::new()),
        (None, None) => return false,
    }
    true
}

/// Raises one subaccount's balance toward `required`, from the free notes of one sweep and then from the other `idle`
/// subaccounts.
pub(crate) fn plan_gathering(account: &mut Account, step: &mut Step, required: u128, idle: &[Subaccount]) {
    let richest = list_subaccounts()
        .max_by_key(|&subaccount| (account.chains[subaccount].get_balance(), std::cmp::Reverse(subaccount)));
    let target = richest.filter(|_| can_pay_in_parallel(account)).unwrap_or(Subaccount::MAIN);
    if !idle.contains(&target) {
        return;
    }
    let balance = account.chains[target].get_balance();
    let note_count = if must_avoid_sweep(account, target) { 1 } else { SWEEP_NOTE_COUNT };
    let note_amounts = account.notes.list_free().rev().take(note_count).map(|(amount, _)| amount);
    let mut expected = balance + note_amounts.chain(list_pending_moves(account)).sum::<u128>();
    for &source in idle.iter().rev().filter(|&&source| source != target) {
        if let Some(head) = account.chains[source].head.filter(|head| head.state.balance.0 > 0 && expected < required) {
            expected += u128::from(head.state.balance);
            start_attempt(account, step, source, (Action::Move(head.state.balance), None), Vec::new());
        }
    }
    // The target stays idle for a moved note that suffices, or else another subaccount's sweep could take that note.
    if list_pending_moves(account).any(|amount| balance + u128::from(amount) >= required) {
        return;
    }
    let positions = select_notes(account, target, account.notes.list_free().rev().take(note_count));
    plan_absorption(account, step, target, Action::Gather, positions);
}
