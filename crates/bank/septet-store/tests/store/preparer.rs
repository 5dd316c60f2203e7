//! Prepared blocks that are discarded, committed later, or lost before their sync.

use crate::{consortium::*, test_bank::*};
use septet_ledger::{
    Height, Rejection,
    execution::{Block, Outcome},
    view::GetStatus,
};
use septet_store::{Disk as _, MemoryDisk, StoreError};
use std::collections::BTreeSet;

/// Returns a block `offset` heights after the bank's next one, with the payments of `indexes`.
fn create_block(bank: &TestBank, offset: u64, indexes: std::ops::Range<u64>) -> Block {
    let block = bank.create_block(1 + offset, bank.create_payments(indexes));
    Block { height: block.height + offset, ..block }
}

#[test]
fn spends_the_keys_of_pending_blocks_but_not_of_discarded_ones() {
    let mut bank = TestBank::with_escrow_key();
    let blocks = [create_block(&bank, 0, 0..1), create_block(&bank, 1, 0..3), create_block(&bank, 2, 2..4)];
    let mut preparer = bank.store.create_preparer();
    let first = preparer.prepare_block(blocks[0].clone()).unwrap();
    let abandoned = preparer.prepare_block(create_block(&bank, 1, 1..4)).unwrap();
    preparer.discard_blocks_above(Height(2));
    let second = preparer.prepare_block(blocks[1].clone()).unwrap();
    assert_eq!(second.result.outcomes, [Outcome::Rejected(Rejection::SpentNullifier), to_accepted(6), to_accepted(7)]);

    bank.store.commit_blocks(&[first, second]).unwrap();
    preparer.release_blocks(Height(3));
    let third = preparer.prepare_block(blocks[2].clone()).unwrap();
    bank.store.commit_blocks(&[third]).unwrap();
    let expected = TestBank::with_escrow_key().store.execute_blocks(blocks.into()).unwrap()[2].checkpoint;
    assert_eq!(bank.store.get_checkpoint(), expected);
    assert_eq!(bank.restart_copy().store.get_checkpoint(), expected);
    assert!(matches!(bank.store.commit_blocks(&[abandoned]), Err(StoreError::InvalidInput(_))));
}

#[test]
fn ignores_the_keys_of_a_committed_sibling() {
    let mut bank = TestBank::with_escrow_key();
    let mut preparer = bank.store.create_preparer();
    let block = create_block(&bank, 0, 0..1);
    bank.commit_block(5, bank.create_payments(0..1));
    assert_eq!(preparer.prepare_block(block).unwrap().result.outcomes, [to_accepted(5)]);
}

#[test]
fn saves_a_certificate_only_after_its_block_is_synced() {
    let mut bank = TestBank::with_escrow_key();
    let block = bank.store.create_preparer().prepare_block(create_block(&bank, 0, 0..1)).unwrap();
    let certified = certify_checkpoint(block.result.checkpoint);
    bank.store.commit_blocks(&[block]).unwrap();
    let reader = bank.store.get_reader();
    reader.record_certified(certified.clone()).unwrap();
    assert_eq!(bank.run_query(GetStatus).certified_checkpoint, certified);
    assert_eq!(reader.get_certified().unwrap().checkpoint.height, Height(1));
    for seed in 0..16 {
        TestBank::open(bank.disk.copy_after_torn_writes(seed), &bank.genesis).unwrap();
    }

    assert_eq!(reader.sync_blocks().unwrap(), certified.checkpoint);
    assert_eq!(reader.get_certified().as_ref(), Some(&certified));
    let restarted = TestBank::open(bank.disk.copy_after_power_loss(), &bank.genesis).unwrap();
    assert_eq!(restarted.store.get_checkpoint(), certified.checkpoint);
}

#[test]
fn keeps_its_snapshot_at_or_below_the_certificate_that_survives_a_power_loss() {
    let mut bank = TestBank::with_escrow_key();
    let reader = bank.store.get_reader();
    let read_manifest = |disk: &MemoryDisk| {
        let file = disk.open_file("manifest").unwrap();
        let mut content = vec![0; file.get_size().unwrap() as usize];
        file.read_at(0, &mut content).unwrap();
        content
    };
    let (mut manifests, mut checkpoints) = (BTreeSet::new(), Vec::new());
    for index in 0..24 {
        let block = bank.store.create_preparer().prepare_block(create_block(&bank, 0, index..index + 1)).unwrap();
        checkpoints.push(block.result.checkpoint);
        bank.store.commit_blocks(&[block]).unwrap();
        reader.sync_blocks().unwrap();
        // Each certificate arrives two blocks late.
        if let Some(&checkpoint) = checkpoints.iter().nth_back(2) {
            reader.record_certified(certify_checkpoint(checkpoint)).unwrap();
        }
        manifests.insert(read_manifest(&bank.disk));

        let store = TestBank::open(bank.disk.copy_after_power_loss(), &bank.genesis).unwrap().store;
        let certified = store.get_reader().get_certified().unwrap().checkpoint;
        assert_eq!(store.discard_blocks_above(certified.height).unwrap().get_checkpoint(), certified);
    }
    assert!(manifests.len() > 4, "the store has written only {} manifests", manifests.len());
}
