//! Holds, lifts, expiries, seizures and burns.

use crate::{
    accounts::{create_bank_under_rules, create_operation},
    memory_bank::MemoryBank,
};
use septet_crypto::{AccountId, Amount, HeldAmounts, Note, Restriction, encode};
use septet_fixtures::*;
use septet_ledger::{
    AccountKind, HoldId, HoldRow, MAX_HOLD_ROWS, Operation, OrderAction, OrderEffect, Rejection, RowOutcome,
    RowRefusal, RuleVersion, SeizureRow, Sequence,
    batch::MAX_BATCH_BYTES,
    execution::{MAX_ACCOUNT_HOLDS, MAX_SHARD_HOLDS, Outcome, list_outputs},
    view::{AccountHolds, HoldTotals},
};
use std::time::Instant;

/// The index of the court's account.
pub const COURT: u64 = 99;

pub fn create_bank() -> MemoryBank {
    let mut bank = crate::accounts::create_bank();
    bank.assert_accepted(&bank.create_registration(COURT));
    bank
}

/// Equal actions at different heights are different orders.
pub fn approve_action(bank: &MemoryBank, action: OrderAction) -> Operation {
    Operation::Order(add_approvals(bank.create_order(bank.get_state().checkpoint.height.0, action)))
}

pub fn create_burn(bank: &MemoryBank, index: u64, account: AccountId, amount: u64) -> Operation {
    create_operation(bank, index, |body| body.kind = AccountKind::Burn { account, amount: amount.try_into().unwrap() })
}

fn create_hold(bank: &MemoryBank, is_urgent: bool, rows: impl IntoIterator<Item = HoldRow>) -> Operation {
    approve_action(bank, OrderAction::Hold { is_urgent, rows: rows.into_iter().collect() })
}

fn create_lift(bank: &MemoryBank, account: AccountId, hold_id: HoldId, amount: Option<u64>) -> Operation {
    approve_action(bank, OrderAction::LiftHold { rows: vec![create_lift_row(account, hold_id, amount)] })
}

/// Names the account's current version.
fn create_seizure(bank: &MemoryBank, account: AccountId, rows: &[(HoldId, u64)]) -> Operation {
    let AccountHolds { version, held_since, .. } = get_holds(bank, account);
    let rows = rows.iter().map(|&(hold_id, amount)| create_seizure_row(account, hold_id, version, amount)).collect();
    approve_action(bank, create_seizure_action(bank, COURT, held_since, rows))
}

pub fn create_seizure_action(
    bank: &MemoryBank,
    recipient_index: u64,
    inquiry_sequence: Sequence,
    rows: Vec<SeizureRow>,
) -> OrderAction {
    let inquiry = bank.get_state().extension.holds.get_inquiry_id(inquiry_sequence).unwrap();
    OrderAction::Seize { recipient: derive_account(recipient_index), inquiry, rows }
}

fn get_holds(bank: &MemoryBank, account: AccountId) -> AccountHolds {
    bank.get_state().extension.holds.get_account(&account).unwrap().clone()
}

fn get_hold_id(bank: &MemoryBank, order: &Operation, row_index: u32) -> HoldId {
    HoldId { order_id: bank.compute_order_id(order), row_index }
}

fn get_restriction(bank: &MemoryBank, account: AccountId) -> Restriction {
    bank.get_state().freezes.get_tree().get_restriction(&account)
}

fn to_held(floor: u64, seized: u64) -> Restriction {
    Restriction::Held(HeldAmounts { floor: Amount(floor), seized: Amount(seized) })
}

/// Commits `order`, and returns the amount or the refusal of each row.
#[track_caller]
fn commit_rows(bank: &mut MemoryBank, order: &Operation) -> Vec<Result<u64, RowRefusal>> {
    let sequence = bank.assert_accepted(order);
    let Operation::Effect(OrderEffect::Outcomes { order_id, outcomes }) = bank.get_operation(Sequence(sequence.0 + 1))
    else {
        panic!("the entry after the order has no outcomes")
    };
    assert_eq!(order_id, bank.compute_order_id(order));
    let to_result = |outcome| match outcome {
        RowOutcome::Applied { amount } => Ok(amount.0),
        RowOutcome::Refused { cause } => Err(cause),
    };
    outcomes.into_iter().map(to_result).collect()
}

fn commit_hold(bank: &mut MemoryBank, row: HoldRow) -> HoldId {
    bank.commit_block(30_000, Vec::new());
    let order = create_hold(bank, true, [row]);
    assert_eq!(commit_rows(bank, &order), [Ok(row.amount.0)]);
    get_hold_id(bank, &order, 0)
}

#[test]
fn makes_proofs_stale_at_the_cutoff_of_a_hold_and_at_no_other_change() {
    let (mut bank, account) = (create_bank(), derive_account(1));
    let expiring =
        HoldRow { expiry_ms: Some(bank.get_state().checkpoint.time_ms + 100), ..create_hold_row(account, 7) };
    let hold = create_hold(&bank, true, [create_hold_row(account, 500), expiring]);
    let [before, after] = [0, 1].map(|index| create_operation(&bank, index, |_| {}));
    let outcomes = bank.commit_block(1, vec![before, hold.clone(), after, bank.create_payment(2)]).outcomes;
    assert!(matches!(outcomes[..2], [Outcome::Accepted { .. }, Outcome::Accepted { .. }]));
    assert_eq!(outcomes[2..], [Outcome::Rejected(Rejection::StaleFreezeRoot); 2]);
    let (tree, root) = (bank.get_state().freezes.get_tree(), bank.get_state().checkpoint.freeze_root);
    assert_eq!(tree.find_gap(&account), None, "the first circuit could pay");
    assert_eq!(tree.find_hold(&account).map(|leaf| (leaf.floor.0, leaf.compute_root())), Some((507, Some(root))));

    let (payment, hold_id) = (create_operation(&bank, 1, |_| {}), get_hold_id(&bank, &hold, 0));
    bank.commit_block(98, Vec::new());
    assert_eq!(get_restriction(&bank, account), to_held(507, 0));
    bank.commit_block(1, Vec::new());
    assert_eq!(get_restriction(&bank, account), to_held(500, 0));
    bank.assert_accepted(&create_lift(&bank, account, hold_id, Some(100)));
    bank.assert_accepted(&create_seizure(&bank, account, &[(hold_id, 150)]));
    assert_eq!(get_restriction(&bank, account), to_held(400, 150));
    bank.assert_accepted(&create_burn(&bank, 3, account, 50));
    let lift = create_lift(&bank, account, hold_id, None);
    assert_eq!(commit_rows(&mut bank, &lift), [Ok(250)]);
    assert_eq!(get_restriction(&bank, account), to_held(100, 100));
    bank.assert_rejected(&create_burn(&bank, 4, account, 101), Rejection::ExcessBurn);
    bank.assert_accepted(&create_burn(&bank, 4, account, 100));
    assert_eq!(get_restriction(&bank, account), Restriction::None);
    bank.assert_accepted(&payment);
    let expected = HoldTotals { account_count: 0, held: 0, seized: 150, burned: 150 };
    assert_eq!(bank.get_state().extension.holds.get_totals(), expected);
}

#[test]
fn records_why_each_refused_row_changed_nothing() {
    let (mut bank, [first, second]) = (create_bank(), [1, 2].map(derive_account));
    let expired = HoldRow { expiry_ms: Some(bank.get_state().checkpoint.time_ms + 1), ..create_hold_row(first, 1) };
    let rows = [create_hold_row(first, u64::MAX), create_hold_row(first, 1), expired];
    let hold = create_hold(&bank, true, rows.into_iter().chain([create_hold_row(second, 5); MAX_ACCOUNT_HOLDS + 1]));
    let results = commit_rows(&mut bank, &hold);
    assert_eq!(results[..3], [Ok(u64::MAX), Err(RowRefusal::FloorOverflow), Err(RowRefusal::Expired)]);
    assert_eq!(results[2 + MAX_ACCOUNT_HOLDS..], [Ok(5), Err(RowRefusal::TooManyHolds)]);

    let ids = [0, 1, 3, 4, 5].map(|row_index| get_hold_id(&bank, &hold, row_index));
    let seizure = create_seizure(&bank, second, &[(ids[0], 1), (ids[2], 5), (ids[3], 6), (ids[4], 2)]);
    let stale = create_seizure(&bank, second, &[(ids[3], 1)]);
    let note_count = bank.get_state().checkpoint.note_count;
    assert_eq!(
        commit_rows(&mut bank, &seizure),
        [Err(RowRefusal::UnknownHold), Ok(5), Err(RowRefusal::ExcessAmount), Ok(2)]
    );
    let credit = bank.get_operation(Sequence(bank.get_state().checkpoint.entry_count - 1));
    let commitments = Vec::from_iter(list_outputs(&credit).iter().map(|output| output.commitment));
    assert_eq!(commitments, [Note::for_deposit(derive_account(COURT), Amount(7)).commit()]);
    assert_eq!(commit_rows(&mut bank, &stale), [Err(RowRefusal::StaleVersion)]);
    assert!(matches!(bank.submit_operation(&seizure), Outcome::Duplicate { .. }));
    bank.assert_rejected(&credit, Rejection::InvalidOrder);
    assert_eq!(bank.get_state().checkpoint.note_count, note_count + 1);

    let rows = vec![create_lift_row(first, ids[1], None), create_lift_row(second, ids[4], Some(4))];
    let lift = approve_action(&bank, OrderAction::LiftHold { rows });
    assert_eq!(commit_rows(&mut bank, &lift), [Err(RowRefusal::UnknownHold), Err(RowRefusal::ExcessAmount)]);
}

#[test]
fn rejects_malformed_orders_and_an_unregistered_recipient() {
    let (mut bank, account) = (create_bank(), derive_account(1));
    let hold_id = commit_hold(&mut bank, create_hold_row(account, 9));
    let other_id = HoldId { row_index: 1, ..hold_id };
    for order in [
        create_hold(&bank, true, []),
        create_hold(&bank, true, [create_hold_row(account, 0)]),
        create_hold(&bank, false, vec![create_hold_row(account, 1); MAX_HOLD_ROWS + 1]),
        create_lift(&bank, account, hold_id, Some(0)),
        create_seizure(&bank, account, &[(hold_id, 1), (hold_id, 1)]),
        create_seizure(&bank, account, &[(hold_id, 1), (other_id, u64::MAX)]),
    ] {
        bank.assert_rejected(&order, Rejection::InvalidOrder);
    }
    let rows = vec![create_seizure_row(account, hold_id, get_holds(&bank, account).version, 1)];
    let seizure = approve_action(&bank, create_seizure_action(&bank, 2, get_holds(&bank, account).held_since, rows));
    bank.assert_rejected(&seizure, Rejection::UnknownAccount);
    bank.assert_accepted(&bank.create_registration(2));
    assert_eq!(commit_rows(&mut bank, &seizure), [Ok(1)]);
    assert!(
        encode(&create_seizure(&bank, account, &vec![(hold_id, 1); MAX_HOLD_ROWS])).len() < MAX_BATCH_BYTES - 2_000
    );

    let mut old_bank = MemoryBank::with_escrow_key(RuleVersion::V3);
    old_bank.assert_rejected(&create_hold(&old_bank, true, [create_hold_row(account, 1)]), Rejection::InactiveRule);
}

/// After a restart, the same inquiry commits at the same sequence number and time, but after another operation.
#[test]
fn rejects_a_seizure_whose_inquiry_a_restart_has_lost() {
    for (is_hold, is_same_block) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut root, account) = (create_bank(), derive_account(1));
        let hold_id = commit_hold(&mut root, create_hold_row(account, 500));
        root.commit_block(30_000, Vec::new());
        let inquiry = if is_hold {
            create_hold(&root, true, [create_hold_row(account, 1)])
        } else {
            approve_action(&root, OrderAction::Balances { accounts: [account].into() })
        };
        let sequence = Sequence(root.get_state().checkpoint.entry_count + 1);
        let [mut lost, mut restarted] = [0, 1].map(|index| {
            let mut bank = root.restart_copy();
            let mut operations = vec![create_operation(&bank, index, |_| {}), inquiry.clone()];
            if !is_same_block {
                bank.assert_accepted(&operations.remove(0));
            }
            assert_eq!(bank.commit_block(1, operations).outcomes.last(), Some(&Outcome::Accepted { sequence }));
            bank.restart_copy()
        });
        assert_eq!(get_holds(&lost, account), get_holds(&restarted, account));
        let rows = vec![create_seizure_row(account, hold_id, get_holds(&lost, account).version, 500)];
        let seizure = approve_action(&lost, create_seizure_action(&lost, COURT, sequence, rows.clone()));
        root.assert_rejected(&seizure, Rejection::UnknownInquiry);
        restarted.assert_rejected(&seizure, Rejection::UnknownInquiry);
        assert_eq!(commit_rows(&mut lost, &seizure), [Ok(500)]);
        let seizure = approve_action(&restarted, create_seizure_action(&restarted, COURT, sequence, rows));
        assert_eq!(commit_rows(&mut restarted, &seizure), [Ok(500)]);
    }
}

#[test]
fn sequences_routine_holds_together_and_delays_no_freeze() {
    [RuleVersion::V4, RuleVersion::LATEST].into_iter().for_each(check_routine_holds);
}

fn check_routine_holds(rule_version: RuleVersion) {
    let (mut bank, accounts) = (create_bank_under_rules(rule_version), [1, 2, 3].map(derive_account));
    let holds = accounts.map(|account| create_hold(&bank, false, [create_hold_row(account, 5)]));
    bank.assert_accepted(&holds[0]);
    let start_ms = bank.get_state().checkpoint.time_ms;
    bank.assert_accepted(&bank.create_freeze(1, [7]));
    let payment = create_operation(&bank, 0, |_| {});
    assert_eq!(bank.commit_block(1, [&holds[1..], &holds[1..2]].concat()).outcomes, [Outcome::Queued; 3]);
    let lift = create_lift(&bank, accounts[1], get_hold_id(&bank, &holds[1], 0), Some(1));
    // Later versions queue the lift, which `releases` checks.
    if rule_version == RuleVersion::V4 {
        bank.assert_rejected(&lift, Rejection::QueuedHold);
    }
    let revocation = septet_ledger::BankAction::RevokeOrder(bank.compute_order_id(&holds[1]));
    bank.assert_rejected(&bank.sign_action(revocation), Rejection::CommittedOrder);

    let mut bank = bank.restart_copy();
    let result = bank.commit_block(start_ms + 599_999 - bank.get_state().checkpoint.time_ms, vec![payment]);
    assert_eq!(result.entries.len(), 1);
    assert_eq!(bank.commit_block(1, Vec::new()).entries.len(), 4);
    assert_eq!(accounts.map(|account| get_restriction(&bank, account)), [to_held(5, 0); 3]);
    bank.assert_accepted(&bank.create_freeze(2, [8]));
    assert!(matches!(bank.submit_operation(&holds[2]), Outcome::Duplicate { .. }));
    assert_eq!(commit_rows(&mut bank, &lift), [Ok(1)]);
}

#[test]
fn bounds_the_queue_of_routine_holds() {
    let mut bank = create_bank();
    bank.assert_accepted(&create_hold(&bank, false, [create_hold_row(derive_account(1), 1)]));
    let rows = |amount| vec![create_hold_row(derive_account(1), amount); 25_000];
    let outcomes =
        bank.commit_block(1, (1..=9).map(|amount| create_hold(&bank, false, rows(amount))).collect()).outcomes;
    assert_eq!(outcomes[7..], [Outcome::Queued, Outcome::Rejected(Rejection::HoldQueueFull)]);

    // Lifts have the same limit for themselves, also after a restart, and an unfreeze has none.
    let hold_id = get_holds(&bank, derive_account(1)).holds[0].id;
    let create_row = |row_index| create_lift_row(derive_account(1), HoldId { row_index, ..hold_id }, None);
    for _ in 0..8 {
        let lift = approve_action(&bank, OrderAction::LiftHold { rows: (0..25_000).map(create_row).collect() });
        assert_eq!(bank.submit_operation(&lift), Outcome::Queued);
    }
    let mut bank = bank.restart_copy();
    bank.assert_rejected(&create_lift(&bank, derive_account(1), hold_id, None), Rejection::HoldQueueFull);
    let freeze = bank.create_freeze(1, [1]);
    bank.assert_accepted(&freeze);
    assert_eq!(bank.submit_operation(&bank.create_unfreeze(2, &freeze)), Outcome::Queued);
}

#[test]
fn never_releases_an_account_between_a_freeze_and_a_hold() {
    let (mut bank, [first, second]) = (create_bank(), [1, 2].map(derive_account));
    let freeze = bank.create_freeze(1, [1]);
    bank.assert_accepted(&freeze);
    let payment = create_operation(&bank, 0, |_| {});
    let hold = create_hold(&bank, true, [create_hold_row(first, 5)]);
    bank.assert_accepted(&hold);
    bank.assert_accepted(&payment);
    assert_eq!(get_restriction(&bank, first), Restriction::Frozen);

    let wider_hold = create_hold(&bank, true, [first, second].map(|account| create_hold_row(account, 20)));
    let lift = create_lift(&bank, first, get_hold_id(&bank, &hold, 0), Some(2));
    let orders = vec![wider_hold, bank.create_unfreeze(2, &freeze), lift];
    assert_eq!(bank.commit_block(1, orders).outcomes, [Outcome::Queued; 3]);
    bank.commit_block(3_000, Vec::new());
    assert_eq!([first, second].map(|account| get_restriction(&bank, account)), [to_held(23, 0), to_held(20, 0)]);

    bank.commit_block(30_000, Vec::new());
    let payment = create_operation(&bank, 1, |_| {});
    bank.assert_accepted(&bank.create_freeze(3, [1]));
    bank.assert_rejected(&payment, Rejection::StaleFreezeRoot);
}

#[test]
fn refuses_only_the_row_of_a_seizure_whose_lift_waits_for_a_freeze() {
    let (mut bank, account) = (create_bank(), derive_account(1));
    let ids = [5, 7].map(|amount| commit_hold(&mut bank, create_hold_row(account, amount)));
    let orders = vec![bank.create_freeze(1, [1]), create_lift(&bank, account, ids[0], Some(1))];
    assert_eq!(bank.commit_block(1, orders).outcomes, [Outcome::Queued; 2]);
    let seizure = create_seizure(&bank, account, &[(ids[0], 5), (ids[1], 7)]);
    assert_eq!(commit_rows(&mut bank, &seizure), [Err(RowRefusal::StaleVersion), Ok(7)]);
}

#[test]
fn seizes_no_hold_that_a_queued_hold_outranks() {
    for (rule_version, is_urgent) in [(RuleVersion::V4, false), (RuleVersion::V5, false), (RuleVersion::V5, true)] {
        let (mut bank, account) = (create_bank_under_rules(rule_version), derive_account(1));
        bank.assert_accepted(&bank.create_registration(COURT));
        let create_row = |account, priority| HoldRow { priority, ..create_hold_row(account, 5) };
        let hold = create_hold(&bank, is_urgent, [9, 10, 11].map(|priority| create_row(account, priority)));
        bank.assert_accepted(&hold);
        let queued_rows = [create_row(account, 200), create_row(account, 10), create_row(derive_account(2), 0)];
        assert_eq!(bank.submit_operation(&create_hold(&bank, is_urgent, queued_rows)), Outcome::Queued);
        let seizure = create_seizure(&bank, account, &[0, 1, 2].map(|index| (get_hold_id(&bank, &hold, index), 5)));
        let expected = if rule_version == RuleVersion::V4 { Ok(5) } else { Err(RowRefusal::StaleVersion) };
        assert_eq!(commit_rows(&mut bank, &seizure), [Ok(5), Ok(5), expected], "{rule_version:?}, {is_urgent}");
    }
}

#[test]
fn ranks_holds_by_priority_and_then_by_age() {
    let (mut bank, account) = (create_bank(), derive_account(1));
    let ids = [(100, 5), (200, 1), (300, 5)]
        .map(|(amount, priority)| commit_hold(&mut bank, HoldRow { priority, ..create_hold_row(account, amount) }));
    let list_caught = |bank: &MemoryBank, sum, sequence| {
        ids.map(|id| get_holds(bank, account).compute_caught(&id, Amount(sum), sequence).map(|amount| amount.0))
    };
    let get_next_sequence = |bank: &MemoryBank| Sequence(bank.get_state().checkpoint.entry_count);
    let before_seizure = get_next_sequence(&bank);
    assert_eq!(list_caught(&bank, 250, before_seizure), [50, 200, 0].map(Some));
    assert_eq!(list_caught(&bank, 900, before_seizure), [100, 200, 300].map(Some));
    bank.assert_accepted(&create_seizure(&bank, account, &[(ids[0], 50)]));
    assert_eq!(list_caught(&bank, 250, Sequence(before_seizure.0 - 1)), [None; 3]);

    let before_burn = get_next_sequence(&bank);
    bank.assert_accepted(&create_burn(&bank, 0, account, 50));
    assert_eq!(list_caught(&bank, 250, before_burn), [0, 200, 0].map(Some));
    assert_eq!(list_caught(&bank, 200, get_next_sequence(&bank)), [0, 200, 0].map(Some));
}

#[test]
fn seizes_no_expired_hold_that_awaits_its_removal() {
    let mut bank = create_bank();
    let expiry_ms = Some(bank.get_state().checkpoint.time_ms + 2);
    let accounts = Vec::from_iter((0..3_000).map(|index| AccountId(index.into())));
    let hold =
        create_hold(&bank, true, accounts.iter().map(|&account| HoldRow { expiry_ms, ..create_hold_row(account, 1) }));
    bank.assert_accepted(&hold);
    let seizure = create_seizure(&bank, accounts[2_999], &[(get_hold_id(&bank, &hold, 2_999), 1)]);
    assert_eq!(commit_rows(&mut bank, &seizure), [Err(RowRefusal::Expired)]);
    bank.commit_block(1, Vec::new());
    assert_eq!(bank.get_state().freezes.get_tree().account_count(), 0);
}

#[test]
fn refuses_the_holds_beyond_the_capacity_of_a_shard() {
    let mut bank = create_bank();
    let rows = Vec::from_iter((0..u64::from(MAX_SHARD_HOLDS)).map(|index| create_hold_row(AccountId(index.into()), 1)));
    bank.commit_block(1, rows.chunks(MAX_HOLD_ROWS).map(|rows| create_hold(&bank, false, rows.to_vec())).collect());
    let accounts = [AccountId(u64::MAX.into()), rows[0].account, derive_account(1)];
    let hold = create_hold(&bank, true, accounts.map(|account| create_hold_row(account, 1)));
    assert_eq!(commit_rows(&mut bank, &hold), [Err(RowRefusal::HoldListFull), Ok(1), Ok(1)]);
    let leaf = bank.get_state().freezes.get_tree().find_hold(&rows[rows.len() - 1].account).unwrap();
    assert_eq!(leaf.compute_root(), Some(bank.get_state().checkpoint.freeze_root));
}

/// Prints the times of blocks while held accounts accumulate. A copy of the earlier state is alive, as in a store.
#[test]
#[ignore = "a measurement"]
fn measure_blocks_with_many_held_accounts() {
    let mut bank = create_bank();
    let measure_block = |bank: &mut MemoryBank, delay_ms, operations| {
        let (_earlier_state, start) = (bank.get_state().clone(), Instant::now());
        let outcomes = bank.commit_block(delay_ms, operations).outcomes;
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Accepted { .. })), "{outcomes:?}");
        start.elapsed()
    };
    for round in 0..75_u64 {
        let derive_debtor = |index: u64| AccountId(derive_element("test/debtor", round << 32 | index));
        let accounts = Vec::from_iter((0..27_000).map(derive_debtor));
        let hold = create_hold(&bank, false, accounts.iter().map(|&account| create_hold_row(account, 9)));
        let hold_time = measure_block(&mut bank, 600_000, vec![hold.clone()]);
        let order_id = bank.compute_order_id(&hold);
        let to_row = |(&account, row_index): (&AccountId, _)| {
            create_seizure_row(account, HoldId { order_id, row_index }, get_holds(&bank, account).version, 5)
        };
        let rows = accounts.iter().zip(0..22_000).map(to_row).collect();
        let seizure =
            approve_action(&bank, create_seizure_action(&bank, COURT, get_holds(&bank, accounts[0]).held_since, rows));
        let seizure_time = measure_block(&mut bank, 1, vec![seizure]);
        let measure_burn = |index: u64| {
            let burn = create_burn(&bank, round << 32 | index, accounts[index as usize], 5);
            measure_block(&mut bank, 1, vec![burn])
        };
        let burn_time = (0..20).map(measure_burn).min().unwrap();
        let empty_time = measure_block(&mut bank, 1, Vec::new());
        if [0, 1, 9, 36, 74].contains(&round) {
            let count = bank.get_state().extension.holds.get_totals().account_count;
            println!(
                "{count} accounts: holds {hold_time:?}, seizures {seizure_time:?}, fastest burn {burn_time:?}, none {empty_time:?}"
            );
        }
    }
}
