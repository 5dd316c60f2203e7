//! A store returns to its certificate, whatever snapshots it has written since.

use crate::threads::RunOnThreads as _;
use crate::{
    archive::{archive_all, create_archiver},
    consortium::*,
    recovery::read_all_tables_with,
    shards::{create_shards, open_bank},
    snapshots::{catch_up, certify_snapshot, create_peer, fill_gap, read_description, run_task_with_false_answers},
    test_bank::*,
};
use septet_ledger::{
    Checkpoint, Height,
    execution::Block,
    view::{GetBlocks, GetSnapshotStatus, QueryError},
};
use septet_store::{Disk as _, MemoryDisk, Reader};
use std::{io, sync::Arc, thread, time::Duration};

/// Returns a bank whose last block is certified, and above its snapshot.
fn create_certified_bank() -> TestBank {
    let mut bank = TestBank::with_escrow_key();
    for index in 0..7 {
        bank.commit_block(2_000, bank.create_payments(4 * index..4 * index + 4));
    }
    bank.commit_block(6_000, bank.create_payments(28..29));
    bank.restart_copy()
}

/// Commits blocks of many snapshot intervals without a certificate.
fn commit_uncertified_blocks(bank: &mut TestBank) {
    for index in 10..50 {
        let block = bank.create_block(300, bank.create_payments(4 * index..4 * index + 4));
        let block = bank.store.create_preparer().prepare_block(block).unwrap();
        bank.store.commit_blocks(&[block]).unwrap();
    }
    bank.store.get_reader().sync_blocks().unwrap();
}

/// Returns a bank that has imported the first chunks of a transfer after `start`, and the peer that has sent them.
fn start_transfer(start: &TestBank, mut bank: TestBank) -> (TestBank, TestBank) {
    let mut peer = start.restart_copy();
    for index in 10..26 {
        let block = peer.create_block(300, peer.create_payments(4 * index..4 * index + 4));
        peer.store.execute_blocks(vec![Block { consensus_data: vec![0; 1 << 20], ..block }]).unwrap();
    }
    peer.commit_block(300, Vec::new());
    for _ in 0..2 {
        assert!(!bank.store.import_chunk(peer.run_query(bank.store.get_transfer_query())).unwrap().is_complete);
    }
    (bank, peer)
}

fn discard_blocks(bank: TestBank, last: &Checkpoint) -> TestBank {
    let store = bank.store.discard_blocks_above(last.height).unwrap();
    assert_eq!(store.get_checkpoint(), *last);
    TestBank { store, ..bank }
}

/// Checks that `bank` accepts the payments of its discarded blocks again, and then equals a copy of `start`.
#[track_caller]
fn assert_continues_from(mut bank: TestBank, start: &TestBank) {
    let mut reference = start.restart_copy();
    for first_index in [0, 60, 150] {
        let payments = reference.create_payments(first_index..first_index + 50);
        assert_eq!(bank.commit_block(7, payments.clone()), reference.commit_block(7, payments));
    }
    let read_tables = |bank| read_all_tables_with(bank, Reader::answer_from_archive);
    assert!(read_tables(&bank) == read_tables(&reference));
    assert_eq!(certify_snapshot(&bank).id, certify_snapshot(&reference).id);
}

#[test]
fn discards_many_snapshot_intervals_of_uncertified_blocks() {
    let mut start = create_certified_bank();
    let mut bank = start.restart_copy();
    commit_uncertified_blocks(&mut bank);
    // The certificate is then well above the rollback point, and only the latter stops the archiver.
    for index in 10..20 {
        start.commit_block(300, start.create_payments(4 * index..4 * index + 4));
    }
    bank.store.import_certificate(certify_checkpoint(start.store.get_checkpoint())).unwrap();
    archive_all(&mut create_archiver(&bank, &Arc::default())).unwrap();
    assert!(bank.store.get_reader().has_archived_history());
    assert_continues_from(discard_blocks(bank, &start.store.get_checkpoint()), &start);
}

#[test]
fn discards_the_blocks_of_an_incomplete_transfer_with_and_without_shards() {
    let start = create_certified_bank();
    for machine_count in [0, 3] {
        let shards = create_shards(machine_count);
        let (mut bank, _) = start_transfer(&start, open_bank(start.disk.copy_after_process_crash(), &shards));
        commit_uncertified_blocks(&mut bank);
        assert_eq!(shards.get_report().unwrap().sharded_key_count > 0, machine_count > 0);
        let bank = open_bank(bank.disk.copy_after_power_loss(), &shards);
        assert_continues_from(discard_blocks(bank, &start.store.get_checkpoint()), &start);
    }
}

#[test]
fn discards_the_blocks_before_an_incomplete_install() {
    let start = create_certified_bank();
    let (mut bank, mut peer) = start_transfer(&start, start.restart_copy());
    peer.commit_block(300, peer.create_payments(500..520));
    let certified = certify_snapshot(&peer);
    let frame = read_description(&peer, &certified);
    bank.store.start_install(certified, &frame).unwrap();
    assert_continues_from(discard_blocks(bank.restart_copy(), &start.store.get_checkpoint()), &start);
}

#[test]
fn discards_the_snapshot_of_an_incomplete_install() {
    let start = create_certified_bank();
    let (transferring, mut peer) = start_transfer(&start, start.restart_copy());
    peer.commit_block(300, peer.create_payments(500..520));
    let certified = certify_snapshot(&peer);
    // The second bank has no block to discard.
    for mut bank in [transferring, start.restart_copy()] {
        bank.store.start_install(certified.clone(), &read_description(&peer, &certified)).unwrap();
        let mut banks = [discard_blocks(bank.restart_copy(), &start.store.get_checkpoint()), start.restart_copy()];
        let results = banks.each_mut().map(|bank| {
            let has_install = bank.store.resume_install().unwrap().is_some();
            // The next snapshot is above the discarded one, and has other keys.
            while bank.store.get_checkpoint().height <= certified.id.checkpoint.height {
                bank.commit_block(7, Vec::new());
            }
            bank.commit_block(7, bank.create_payments(600..620));
            (has_install, certify_snapshot(bank).id, bank.restart_copy().run_query(GetSnapshotStatus))
        });
        assert_eq!(results[0], results[1]);
    }
}

#[test]
fn answers_or_defers_each_query_during_a_rollback() {
    let start = create_certified_bank();
    let mut ahead = start.restart_copy();
    commit_uncertified_blocks(&mut ahead);
    let query = || GetBlocks { first_height: Height(1) };
    let (last, expected) = (start.store.get_checkpoint(), start.run_query(query()));
    for _ in 0..5 {
        let bank = ahead.restart_copy();
        let reader = bank.store.get_reader();
        let rollback = thread::spawn(move || discard_blocks(bank, &last));
        while !rollback.is_finished() {
            match reader.run_query(query()) {
                Ok(chunk) => assert!(chunk == expected),
                Err(error) => assert_eq!(error, QueryError::NotCertified),
            }
            thread::sleep(Duration::from_micros(100));
        }
        assert!(rollback.join().unwrap().run_query(query()) == expected);
    }
}

#[test]
fn completes_a_rollback_below_its_snapshot_after_a_power_loss_at_every_write() {
    let start = create_certified_bank();
    let (mut ahead, last) = (start.restart_copy(), start.store.get_checkpoint());
    commit_uncertified_blocks(&mut ahead);
    let run_until_failure = |write_count: Option<u64>| -> (u64, MemoryDisk) {
        let TestBank { store, disk, .. } = ahead.restart_copy();
        let first_count = disk.get_write_count();
        write_count.inspect(|count| disk.fail_writes_from(first_count + count, io::ErrorKind::Other));
        assert_eq!(store.discard_blocks_above(last.height).is_ok(), write_count.is_none());
        (disk.get_write_count() - first_count, disk)
    };
    (0..run_until_failure(None).0).run_on_threads(|write_count| {
        let disk = run_until_failure(Some(write_count)).1.copy_after_torn_writes(write_count);
        assert_continues_from(discard_blocks(TestBank::open(disk, &start.genesis).unwrap(), &last), &start);
    });
}

#[test]
fn removes_its_rollback_point_once_a_transfer_reaches_a_certificate() {
    let start = create_certified_bank();
    let (mut bank, peer) = start_transfer(&start, start.restart_copy());
    let has_rollback_point = |bank: &TestBank| bank.disk.list_files().unwrap().contains(&"rollback-point".into());
    assert!(has_rollback_point(&bank));
    while !bank.store.import_chunk(peer.run_query(bank.store.get_transfer_query())).unwrap().is_complete {}
    assert!(!has_rollback_point(&bank));
}

#[test]
fn discards_uncertified_blocks_after_a_gap_and_then_fills_it() {
    let (peer, certified) = create_peer();
    let mut bank = catch_up(TestBank::at_genesis(), &peer, &certified).unwrap();
    commit_uncertified_blocks(&mut bank);
    let bank = discard_blocks(bank, &peer.store.get_checkpoint());
    fill_gap(&bank, &peer).unwrap();
    assert_continues_from(bank, &peer);
}

#[test]
#[should_panic(expected = "the store is fixed up to height")]
fn known_issue_discards_an_installed_snapshot() {
    let (peer, certified) = create_peer();
    let mut bank = TestBank::with_escrow_key();
    let (last, frame) = (bank.store.get_checkpoint(), read_description(&peer, &certified));
    let install = bank.store.start_install(certified, &frame).unwrap();
    install.tasks.into_iter().for_each(|task| run_task_with_false_answers(task, &peer.store.get_reader()));
    discard_blocks(TestBank { store: bank.store.finish_install().unwrap(), ..bank }, &last);
}
