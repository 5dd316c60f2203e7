//! Freezes as the store executes them and answers for them.

use crate::test_bank::*;
use septet_ledger::{
    Operation, Rejection, Sequence,
    execution::Outcome,
    view::{
        FindAccounts, FindOperations, GetFreezeExcerpt, GetFreezeUpdate, GetOrder, GetWalletOperation, ListFreezes,
        ListOrders, ListQueuedOrders, OperationStatus,
    },
};

const STALE: Outcome = Outcome::Rejected(Rejection::StaleFreezeRoot);

fn list_frozen_indexes(bank: &TestBank) -> Vec<u64> {
    let tree = bank.store.get_state().freezes.get_tree();
    (0..5).filter(|&index| tree.find_gap(&derive_account(index)).is_none()).collect()
}

#[test]
fn rejects_cached_payment_after_freeze() {
    let mut bank = TestBank::with_escrow_key();
    let [before, after] = [0, 1].map(|index| bank.create_payment(index));
    let executed = bank.commit_block(1, vec![before, bank.create_freeze(0, [1]), after.clone()]);
    assert_eq!(executed.outcomes, [to_accepted(5), to_accepted(6), STALE]);
    assert_eq!(bank.run_query(ListFreezes)[0].cutoff, Sequence(6));
    assert_eq!(bank.submit_operation(&after), STALE);
    assert_eq!(bank.restart_copy().submit_operation(&after), STALE);
    bank.assert_accepted(&bank.create_payment(1));
}

#[test]
fn lifts_overlapping_freezes_one_at_a_time_without_invalidating_proofs() {
    let mut bank = TestBank::with_escrow_key();
    let (first, second) = (bank.create_freeze(0, [1, 2]), bank.create_freeze(1, [2]));
    bank.assert_accepted(&first);
    let payment = bank.create_payment(0);
    bank.assert_accepted(&second);
    assert_eq!(bank.run_query(FindAccounts(vec![derive_account(2)]))[0].freeze_order_ids.len(), 2);

    bank.assert_accepted(&bank.create_unfreeze(2, &first));
    assert_eq!(list_frozen_indexes(&bank), [2]);
    bank.assert_rejected(&bank.create_unfreeze(3, &first), Rejection::UnknownFreeze);
    assert_eq!(bank.submit_operation(&first), Outcome::Duplicate { sequence: Sequence(5) });
    bank.assert_accepted(&bank.create_unfreeze(4, &second));
    assert!(list_frozen_indexes(&bank).is_empty());
    bank.assert_accepted(&payment);
}

#[test]
fn sequences_queued_orders_together_at_the_end_of_the_interval() {
    let mut bank = TestBank::with_escrow_key();
    let executed = bank.commit_block(1, vec![bank.create_freeze(0, [0]), bank.create_freeze(1, [1])]);
    assert_eq!(executed.outcomes, [to_accepted(5), to_accepted(6)]);
    let (kept, lifted) = (bank.create_freeze(2, [2]), bank.create_freeze(3, [3]));
    let queued = vec![kept.clone(), lifted.clone(), bank.create_unfreeze(4, &lifted)];
    assert_eq!(bank.commit_block(1, [&queued[..], &queued].concat()).outcomes, [Outcome::Queued; 6]);
    bank.assert_rejected(&bank.create_unfreeze(5, &lifted), Rejection::UnknownFreeze);

    let mut bank = bank.restart_copy();
    assert_eq!(bank.commit_block(2_997, vec![bank.create_payment(0)]).outcomes, [to_accepted(7)]);
    let order_id = bank.compute_order_id(&kept);
    assert_eq!(bank.run_query(FindOperations(vec![order_id.0])), [OperationStatus::Queued]);
    let queued_ids = bank.run_query(ListQueuedOrders);
    assert!(queued_ids.len() == 3 && queued.iter().all(|order| queued_ids.contains(&bank.compute_order_id(order))));
    let executed = bank.commit_block(1, vec![bank.create_payment(1), kept]);
    assert_eq!(executed.outcomes, [STALE, Outcome::Duplicate { sequence: Sequence(8) }]);
    assert!(executed.entries.iter().map(|entry| entry.operation_hash).eq(queued.iter().map(Operation::compute_hash)));
    assert_eq!(list_frozen_indexes(&bank), [0, 1, 2]);
    bank.run_query(GetOrder(order_id)).unwrap().verify(&bank.get_committees()).unwrap();
    assert_eq!(bank.run_query(ListOrders { first_index: 2 })[0].order_id, order_id);
    assert_eq!(bank.run_query(GetWalletOperation(Sequence(8))), None);
}

#[test]
fn hides_queued_freeze_from_public_queries() {
    let mut bank = TestBank::with_escrow_key();
    bank.assert_accepted(&bank.create_freeze(0, [0]));
    let read_public_state = |bank: &TestBank| {
        let checkpoint = bank.store.get_checkpoint();
        let excerpt = bank.run_query(GetFreezeExcerpt { first_shard: 0, shard_count: u8::MAX });
        let update = bank.run_query(GetFreezeUpdate { since_version: 0 });
        (checkpoint.freeze_root, checkpoint.ledger_root, checkpoint.parameters_hash, excerpt, update)
    };
    let expected = read_public_state(&bank);
    assert_eq!(bank.submit_operation(&bank.create_freeze(1, [1])), Outcome::Queued);
    assert_eq!(read_public_state(&bank), expected);
}
