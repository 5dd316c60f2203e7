//! Preloaded state: building, sharing and downloading it.

use crate::{consortium::*, queries::assert_tiles_match_anchor, snapshots::run_task_with_false_answers, test_bank::*};
use septet_crypto::{Amount, Digest};
use septet_ledger::{
    BankAction, Deposit, Genesis, Height, Operation, Rejection,
    view::{FindPayment, GetBucket, GetSnapshotPart, NullifierStatus},
};
use septet_store::{BaseSource, Install, MemoryDisk, Reader, Store, StoreError, build_base, link_base};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

const SOURCE: SyntheticBase = SyntheticBase { account_count: 700, nullifier_count: 50_001 };

/// Installs the base state from `peer`, with a false answer before each true one and a power loss after 10 tasks.
fn download_base(peer: &Reader, genesis: &Genesis) -> MemoryDisk {
    let mut disk = MemoryDisk::default();
    let frame = peer.run_query(GetSnapshotPart::Description { height: Height::ZERO, offset: 0 }).unwrap();
    assert!(Install::start_base(Arc::new(disk.clone()), genesis, &frame[1..]).is_err());
    for (expected_task_count, completed_count) in [(18, 10), (8, 8)] {
        assert!(matches!(TestBank::open(disk.clone(), genesis), Err(StoreError::BaseMissing { .. })));
        assert!(Install::needs_base(Arc::new(disk.clone()), genesis).unwrap());
        let tasks = Install::start_base(Arc::new(disk.clone()), genesis, &frame).unwrap().tasks;
        assert_eq!(tasks.len(), expected_task_count);
        tasks.into_iter().rev().take(completed_count).for_each(|task| run_task_with_false_answers(task, peer));
        disk = disk.copy_after_power_loss();
    }
    assert!(!Install::needs_base(Arc::new(disk.clone()), genesis).unwrap());
    disk
}

#[test]
fn continues_ledger_from_linked_and_downloaded_base_state() {
    let directory = tempfile::tempdir().unwrap();
    let [base_path, copy_path, store_path] = ["base", "copy", "store"].map(|name| directory.path().join(name));
    let progress = AtomicU64::new(0);
    let digest = build_base(&base_path, &SOURCE, |count| _ = progress.fetch_add(count, Ordering::Relaxed)).unwrap();
    assert_eq!(progress.into_inner(), 51_401);
    assert_eq!(build_base(&copy_path, &SOURCE, drop).unwrap(), digest);
    link_base(&base_path, &store_path).unwrap();
    assert!(matches!(Store::open(&store_path, create_genesis(None)), Err(StoreError::Incompatible { .. })));
    let genesis = create_genesis(Some(digest));
    let peer = Store::open(&store_path, genesis.clone()).unwrap();
    peer.get_reader().record_certified(certify_checkpoint(peer.get_checkpoint())).unwrap();

    let mut bank = TestBank::open(download_base(&peer.get_reader(), &genesis), &genesis).unwrap();
    bank.generate_escrow_key();
    for index in 0..=SOURCE.nullifier_count {
        let status = bank.run_query(FindPayment(SOURCE.get_nullifier(index)));
        assert_eq!(status == NullifierStatus::SpentInBaseState, index < SOURCE.nullifier_count);
    }
    let mut double_spend = create_payment_body(bank.store.get_state(), 0);
    double_spend.nullifiers[1] = SOURCE.get_nullifier(7);
    bank.assert_rejected(&Operation::Payment(double_spend), Rejection::SpentNullifier);
    let deposit = Deposit { deposit_id: Digest::default(), account_id: SOURCE.get_account(699), amount: Amount(1) };
    bank.assert_accepted(&bank.sign_action(BankAction::Deposit(deposit)));
    bank.commit_block(1_000, bank.create_payments(0..100));

    let bank = bank.restart_copy();
    assert_tiles_match_anchor(&bank, &[0, 699, 700, 900]);
    for (positions, expected) in [(0..901, 700..901), (0..10, 0..0)] {
        let bucket = bank.run_query(GetBucket { prefix: 0, prefix_bits: 0, positions });
        assert!(bucket.entries.iter().map(|entry| entry.position).eq(expected));
    }
}
