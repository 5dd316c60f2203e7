//! The rules for freezes: their approvals, their interval and the capacity of their list.

use crate::memory_bank::MemoryBank;
use septet_crypto::{AccountId, Digest, FREEZE_TREE_CAPACITY, LedgerId};
use septet_fixtures::*;
use septet_ledger::{MAX_FREEZE_ACCOUNTS, Operation, Order, OrderAction, Rejection, RuleVersion, execution::Outcome};

#[test]
fn changes_freeze_root_once_per_interval_under_continuous_freezes() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let mut change_times_ms = Vec::new();
    for block_index in 0..100 {
        let previous_root = bank.get_state().checkpoint.freeze_root;
        let freezes = (20 * block_index..20 * block_index + 20).map(|index| bank.create_freeze(index, [index]));
        let checkpoint = bank.commit_block(100, freezes.collect()).checkpoint;
        change_times_ms.extend((checkpoint.freeze_root != previous_root).then_some(checkpoint.time_ms));
    }
    assert_eq!(change_times_ms, [1_100, 4_100, 7_100, 10_100]);
    bank.commit_block(4_500, Vec::new());
    assert_eq!(bank.get_state().freezes.list_active().len(), 2_000);
}

#[test]
fn settles_a_payment_that_takes_ten_seconds_to_prove_during_any_run_of_freezes_under_version_4() {
    for freeze_period_s in [1, 5, 9] {
        let mut bank = MemoryBank::with_escrow_key(RuleVersion::V4);
        let mut payment = bank.create_payment(0);
        let settlement_time_s = (1..=100).find(|&time_s| {
            let freezes = (time_s % freeze_period_s == 0).then(|| bank.create_freeze(time_s, [time_s]));
            bank.commit_block(1_000, Vec::from_iter(freezes));
            let is_proved = time_s % 10 == 0;
            is_proved && {
                let proved_payment = std::mem::replace(&mut payment, bank.create_payment(0));
                bank.submit_operation(&proved_payment) != Outcome::Rejected(Rejection::StaleFreezeRoot)
            }
        });
        assert!(settlement_time_s.is_some(), "freeze_period_s {freeze_period_s}");
        assert!(!bank.get_state().freezes.list_active().is_empty());
    }
}

#[test]
fn rejects_order_without_five_current_approvals_for_its_content() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    let order = bank.create_order(0, OrderAction::Freeze { accounts: [derive_account(0)].into() });
    let mut four_approvals = add_approvals(order.clone());
    four_approvals.approvals.0.pop_last();
    bank.assert_rejected(&Operation::Order(four_approvals), Rejection::InsufficientApprovals);
    let mut replayed = add_approvals(order.clone());
    replayed.content.action = OrderAction::Freeze { accounts: [derive_account(1)].into() };
    bank.assert_rejected(&Operation::Order(replayed), Rejection::InsufficientApprovals);

    for (content, expected) in [
        (Order { ledger_id: LedgerId(Digest::default()), ..order.clone() }, Rejection::WrongLedger),
        (Order { approval_deadline_ms: 1_003, ..order.clone() }, Rejection::ExpiredApprovals),
        (Order { action: OrderAction::Freeze { accounts: [].into() }, ..order.clone() }, Rejection::InvalidOrder),
    ] {
        bank.assert_rejected(&Operation::Order(add_approvals(content)), expected);
    }
    assert_eq!(bank.get_state().freezes.get_tree().account_count(), 0);
    bank.assert_accepted(&Operation::Order(add_approvals(Order { approval_deadline_ms: 1_006, ..order })));
}

#[test]
fn reserves_freeze_list_capacity_for_queued_orders() {
    let mut bank = MemoryBank::with_escrow_key(RuleVersion::LATEST);
    bank.assert_accepted(&bank.create_freeze(0, [0]));
    let accounts: Vec<_> = (1..=FREEZE_TREE_CAPACITY as u64).map(|index| AccountId(index.into())).collect();
    let actions = accounts
        .chunks(MAX_FREEZE_ACCOUNTS)
        .map(|chunk| OrderAction::Freeze { accounts: chunk.iter().copied().collect() });
    let freezes = actions.map(|action| Operation::Order(add_approvals(bank.create_order(1, action))));
    assert_eq!(bank.commit_block(1, freezes.collect()).outcomes, [Outcome::Queued; 11]);
    let action = OrderAction::Freeze { accounts: [AccountId(0.into())].into() };
    bank.assert_rejected(&Operation::Order(add_approvals(bank.create_order(2, action))), Rejection::FreezeListFull);
    // The other shards have their own capacity.
    assert_eq!(bank.submit_operation(&bank.create_freeze(3, [2])), Outcome::Queued);
}
