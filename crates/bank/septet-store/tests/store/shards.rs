//! A ledger whose key index is on shard machines gives the same results as one without.

use crate::threads::RunOnThreads as _;
use crate::{
    consortium::*,
    recovery::{create_history, read_all_tables},
    snapshots::{catch_up, certify_snapshot, create_peer, fill_gap, read_description},
    test_bank::*,
};
use septet_ledger::{
    Rejection,
    execution::{Block, Outcome},
    view::{FindPayment, QueryError},
};
use septet_store::{Disk as _, ImportError, MemoryDisk, MemoryShards, ShardFault, StoreError, attach_shard_link};
use std::{io, sync::Arc};

fn list_names(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("machine-{number}")).collect()
}

pub fn create_shards(machine_count: usize) -> Arc<MemoryShards> {
    let shards = MemoryShards::default();
    shards.set_machines(list_names(machine_count));
    shards.into()
}

pub fn open_bank(disk: MemoryDisk, shards: &Arc<MemoryShards>) -> TestBank {
    let linked_disk = attach_shard_link(Arc::new(disk.clone()), shards.clone());
    TestBank::open_through(linked_disk, disk, &create_genesis(None)).unwrap()
}

fn create_bank(shards: &Arc<MemoryShards>) -> TestBank {
    open_bank(TestBank::with_escrow_key().disk.copy_after_process_crash(), shards)
}

/// Executes the blocks that `bank` lacks, up to the first failure.
fn execute_blocks(bank: &mut TestBank, blocks: &[Block]) -> Result<(), StoreError> {
    let height = bank.store.get_checkpoint().height;
    for block in blocks.iter().filter(|block| block.height > height) {
        bank.store.execute_blocks(vec![block.clone()])?;
    }
    bank.store.get_reader().record_certified(certify_checkpoint(bank.store.get_checkpoint()))
}

/// Commits enough empty blocks in each of `banks` for a snapshot and a pass over the shards.
fn commit_empty_blocks(banks: &mut [&mut TestBank]) {
    banks.iter_mut().for_each(|bank| (0..10).for_each(|_| drop(bank.commit_block(1, Vec::new()))));
}

fn has_key_runs(bank: &TestBank) -> bool {
    bank.disk.list_files().unwrap().iter().any(|name| name.contains("keys."))
}

#[track_caller]
fn assert_equal_ledgers(bank: &TestBank, reference: &TestBank) {
    assert_eq!(bank.store.get_checkpoint(), reference.store.get_checkpoint());
    assert!(read_all_tables(bank) == read_all_tables(reference));
}

#[test]
fn prepares_prefetched_blocks_without_a_call_to_the_shards() {
    let ((blocks, mut reference), shards) = (create_history(), create_shards(2));
    let mut bank = create_bank(&shards);
    execute_blocks(&mut bank, &blocks).unwrap();
    commit_empty_blocks(&mut [&mut bank, &mut reference]);
    let payment_lists = [0..30, 1_000..1_030].map(|indexes| reference.create_payments(indexes));
    payment_lists.iter().for_each(|payments| bank.store.get_reader().prefetch_keys(payments));
    list_names(2).iter().for_each(|machine| shards.set_fault(machine, Some(ShardFault::Stopped)));
    for payments in payment_lists {
        assert_eq!(bank.commit_block(1, payments.clone()), reference.commit_block(1, payments));
    }
}

#[test]
fn gives_equal_outcomes_and_snapshots_with_any_number_of_machines_and_after_the_move_back() {
    let (blocks, mut reference) = create_history();
    let shard_sets = [2, 3, 8].map(create_shards);
    let mut banks = shard_sets.each_ref().map(create_bank);
    commit_empty_blocks(&mut [&mut reference]);
    let expected_id = certify_snapshot(&reference).id;
    let payments = reference.create_payments(0..60);
    let expected = reference.commit_block(1, payments.clone());
    assert_eq!(expected.outcomes[0], Outcome::Rejected(Rejection::SpentNullifier));
    for bank in &mut banks {
        execute_blocks(bank, &blocks).unwrap();
        commit_empty_blocks(&mut [bank]);
        assert!(!has_key_runs(bank));
        assert_eq!(certify_snapshot(bank).id, expected_id);
        assert_eq!(bank.commit_block(1, payments.clone()), expected);
        assert_equal_ledgers(bank, &reference);
    }

    let [mut bank, ..] = banks;
    shard_sets[0].set_machines(Vec::new());
    commit_empty_blocks(&mut [&mut bank, &mut reference]);
    assert_equal_ledgers(&bank.restart_copy(), &reference);
}

#[test]
fn refuses_lookups_without_a_copy_and_continues_afterwards() {
    let (blocks, mut reference) = create_history();
    let shards = create_shards(2);
    let mut bank = create_bank(&shards);
    execute_blocks(&mut bank, &blocks).unwrap();
    commit_empty_blocks(&mut [&mut bank, &mut reference]);
    let query = FindPayment(create_payment_body(bank.store.get_state(), 0).nullifiers[0]);
    let unlinked_bank = bank.restart_copy();
    assert_eq!(unlinked_bank.store.get_reader().run_query(query), Err(QueryError::HistoryUnavailable));

    list_names(2).iter().for_each(|machine| shards.set_fault(machine, Some(ShardFault::Stopped)));
    assert_eq!(bank.store.get_reader().run_query(query), Err(QueryError::HistoryUnavailable));
    let block = bank.create_block(1, bank.create_payments(0..10));
    assert!(matches!(bank.store.execute_blocks(vec![block]), Err(StoreError::ShardUnavailable { .. })));
    shards.set_fault("machine-1", None);
    let payments = bank.create_payments(40..60);
    assert_eq!(bank.commit_block(1, payments.clone()), reference.commit_block(1, payments));
}

#[test]
fn transfers_state_from_and_to_a_sharded_bank() {
    let (mut reference, certified) = create_peer();
    let shards = create_shards(3);
    let mut bank = catch_up(open_bank(MemoryDisk::default(), &shards), &reference, &certified).unwrap();
    commit_empty_blocks(&mut [&mut bank, &mut reference]);
    assert!(!has_key_runs(&bank));
    fill_gap(&bank, &reference).unwrap();
    assert_equal_ledgers(&bank, &reference);

    let certified = certify_snapshot(&bank);
    commit_empty_blocks(&mut [&mut bank, &mut reference]);
    // The validator's disk is lost, and the machines still have later versions than it needs.
    for disk_shards in [Arc::default(), Arc::new(shards.copy_machines(MemoryDisk::copy_after_power_loss))] {
        let receiver = catch_up(open_bank(MemoryDisk::default(), &disk_shards), &bank, &certified).unwrap();
        fill_gap(&receiver, &bank).unwrap();
        assert_equal_ledgers(&receiver, &reference);
    }
}

#[test]
fn uploads_the_keys_of_an_install_while_it_runs_and_survives_power_loss_at_every_write() {
    let (reference, certified) = create_peer();
    let start_install =
        |bank: &mut TestBank| bank.store.start_install(certified.clone(), &read_description(&reference, &certified));
    let count_runs =
        |bank: &TestBank| bank.disk.list_files().unwrap().iter().filter(|name| name.contains("keys.")).count();
    let mut bank = create_bank(&create_shards(3));
    let tasks = start_install(&mut bank).unwrap().tasks;
    assert!(tasks.len() >= 8);
    for mut task in tasks {
        task.import_answer(&reference.run_query(task.get_query().unwrap())).unwrap();
        assert!(count_runs(&bank) <= 2);
    }
    // Without its record, the install cannot continue, and no other chain may use its keys.
    let disk = bank.disk.copy_after_process_crash();
    disk.remove_file("install").unwrap();
    let mut damaged_bank = open_bank(disk, &create_shards(3));
    assert!(matches!(start_install(&mut damaged_bank), Err(ImportError::Store(StoreError::Corrupt { .. }))));
    assert!(matches!(
        damaged_bank.store.execute_blocks(vec![bank.create_block(1, Vec::new())]),
        Err(StoreError::Corrupt { .. })
    ));

    (0..bank.disk.get_write_count() + 20).run_on_threads(|write_count| {
        let shards = create_shards(3);
        let bank = create_bank(&shards);
        let disk = bank.disk.clone();
        disk.fail_writes_from(disk.get_write_count() + write_count, io::ErrorKind::Other);
        drop(catch_up(bank, &reference, &certified));
        let shards = Arc::new(shards.copy_machines(MemoryDisk::copy_after_power_loss));
        match write_count % 3 {
            0 => shards.set_fault("machine-0", Some(ShardFault::Stopped)),
            1 => shards.set_machines(Vec::new()),
            _ => {}
        }
        let bank =
            catch_up(open_bank(disk.copy_after_torn_writes(write_count), &shards), &reference, &certified).unwrap();
        fill_gap(&bank, &reference).unwrap();
        assert_equal_ledgers(&bank, &reference);

        let (mut bank, mut reference) = (bank, reference.restart_copy());
        shards.set_machines(Vec::new());
        commit_empty_blocks(&mut [&mut bank, &mut reference]);
        assert_equal_ledgers(&bank.restart_copy(), &reference);
        assert_eq!(certify_snapshot(&bank).id, certify_snapshot(&reference).id);
    });
}

#[test]
fn uses_the_machines_after_the_validator_is_restored_from_an_old_copy() {
    let (blocks, mut reference) = create_history();
    let shards = create_shards(2);
    let mut bank = create_bank(&shards);
    execute_blocks(&mut bank, &blocks[..8]).unwrap();
    let old_disk = bank.disk.copy_after_power_loss();
    assert!(shards.get_report().unwrap().sharded_key_count > 0);
    // These blocks are later lost, as in an all-bank restart. The shards then move to other machines.
    for index in 0..80 {
        bank.commit_block(1, bank.create_payments(1_000 + index..1_001 + index));
    }
    shards.set_machines(vec!["other-0".into(), "other-1".into()]);
    commit_empty_blocks(&mut [&mut bank]);
    list_names(2).iter().for_each(|machine| shards.set_fault(machine, Some(ShardFault::Stopped)));

    let mut bank = open_bank(old_disk, &shards);
    execute_blocks(&mut bank, &blocks).unwrap();
    assert_equal_ledgers(&bank, &reference);
    commit_empty_blocks(&mut [&mut bank, &mut reference]);
    assert!(!has_key_runs(&bank));
    let payments = [bank.create_payments(0..10), bank.create_payments(1_000..1_010)].concat();
    assert_eq!(bank.commit_block(1, payments.clone()), reference.commit_block(1, payments));
}

#[test]
fn keeps_every_key_after_power_loss_at_every_write_of_the_move_to_shards_and_back() {
    let (blocks, reference) = create_history();
    let run_history = |write_count| {
        let shards = create_shards(2);
        let mut bank = create_bank(&shards);
        bank.disk.fail_writes_from(write_count, io::ErrorKind::Other);
        let result = execute_blocks(&mut bank, &blocks[..7]).and_then(|()| {
            assert!(shards.get_report().unwrap().sharded_key_count > 0);
            shards.set_machines(Vec::new());
            execute_blocks(&mut bank, &blocks)
        });
        (bank, shards, result)
    };
    let (bank, shards, result) = run_history(u64::MAX);
    result.unwrap();
    assert_eq!(shards.get_report().unwrap().sharded_key_count, 0);
    (0..bank.disk.get_write_count()).run_on_threads(|write_count| {
        let (bank, shards, _) = run_history(write_count);
        let shards = Arc::new(shards.copy_machines(MemoryDisk::copy_after_power_loss));
        let mut recovered = open_bank(bank.disk.copy_after_torn_writes(write_count), &shards);
        execute_blocks(&mut recovered, &blocks).unwrap();
        assert_equal_ledgers(&recovered, &reference);
    });
}
