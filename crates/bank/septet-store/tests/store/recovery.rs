//! Power loss, corrupt files, a full disk and a second process.

use crate::threads::RunOnThreads as _;
use crate::{archive::repair_history, consortium::*, test_bank::*};
use septet_crypto::{Digest, TileId};
use septet_ledger::{
    Checkpoint, GenesisContent, Height, Operation, Sequence,
    execution::{Block, Outcome},
    view::*,
};
use septet_store::{Disk, LocalDisk, Reader, Store, StoreError, StoreOptions};
use std::{io, ops::Range, sync::Arc};

/// Returns blocks that cause several snapshots and a compaction, and the bank that has executed them.
pub fn create_history() -> (Vec<Block>, TestBank) {
    let mut bank = TestBank::with_escrow_key();
    let mut blocks = Vec::new();
    for index in 0..12 {
        let mut operations = bank.create_payments(4 * index..4 * index + 5);
        operations.extend((index < 2).then(|| bank.create_freeze(index, [index])));
        operations.extend((index == 3).then(|| bank.create_registration(0)));
        blocks.push(bank.create_block(400, operations.clone()));
        bank.commit_block(400, operations);
    }
    (blocks, bank)
}

/// Reads every table of the bank that [`create_history`] returns.
pub fn read_all_tables(bank: &TestBank) -> Vec<Result<QueryResult, QueryError>> {
    read_all_tables_with(bank, Reader::answer)
}

pub fn read_all_tables_with(
    bank: &TestBank,
    answer_query: fn(&Reader, Query) -> Result<QueryResult, QueryError>,
) -> Vec<Result<QueryResult, QueryError>> {
    let Checkpoint { entry_count, note_count, .. } = bank.store.get_checkpoint();
    let bodies = (0..50).map(|index| create_payment_body(bank.store.get_state(), index));
    let queries: [Query; 5] = [
        GetEntries { sequences: (5..entry_count).map(Sequence).collect(), certified_checkpoint: None }.into(),
        GetBucket { prefix: 0, prefix_bits: 0, positions: 0..note_count }.into(),
        GetTile(TileId { level: 0, index: 0, width: note_count as u16 }).into(),
        GetBlocks { first_height: Height(1) }.into(),
        ListFreezes.into(),
    ];
    let nullifier_queries = bodies.flat_map(|body| body.nullifiers).map(|nullifier| FindPayment(nullifier).into());
    queries.into_iter().chain(nullifier_queries).map(|query| answer_query(&bank.store.get_reader(), query)).collect()
}

/// Executes and certifies the blocks that the bank lacks until a call fails. Returns the last height that was durable.
fn resume_history(bank: &mut TestBank, blocks: &[Block]) -> u64 {
    let mut durable_height = bank.store.get_checkpoint().height;
    while bank.store.get_reader().record_certified(certify_checkpoint(bank.store.get_checkpoint())).is_ok()
        && let Some(block) = blocks.iter().find(|block| block.height > durable_height)
        && bank.store.execute_blocks(vec![block.clone()]).is_ok()
    {
        durable_height = block.height;
    }
    durable_height.0
}

#[test]
fn keeps_every_durable_block_after_power_loss_at_every_write() {
    let (blocks, reference) = create_history();
    let expected = read_all_tables(&reference);
    assert!(!reference.disk.list_files().unwrap().contains(&"keys.000000".into()), "the history has no compaction");
    let first_write = TestBank::with_escrow_key().disk.get_write_count();
    (first_write..reference.disk.get_write_count()).run_on_threads(|write_count| {
        let mut bank = TestBank::with_escrow_key();
        bank.disk.fail_writes_from(write_count, io::ErrorKind::Other);
        let durable_height = resume_history(&mut bank, &blocks);
        // Power can also fail after a killed process has restarted and found unsynced blocks or names.
        let restarted = bank.restart_copy();
        for seed in 0..4 {
            TestBank::open(restarted.disk.copy_after_torn_writes(seed), &bank.genesis).unwrap();
        }
        for (disk, minimum_height) in [
            (bank.disk.copy_after_power_loss(), durable_height),
            (bank.disk.copy_after_torn_writes(write_count), durable_height),
            (restarted.disk.copy_after_power_loss(), durable_height.max(restarted.store.get_checkpoint().height.0)),
        ] {
            let mut recovered = TestBank::open(disk, &bank.genesis).unwrap();
            assert!(recovered.store.get_checkpoint().height >= Height(minimum_height), "write_count is {write_count}");
            resume_history(&mut recovered, &blocks);
            assert!(read_all_tables(&recovered) == expected, "write_count is {write_count}");
        }
    });
}

#[test]
fn makes_a_recovered_block_durable_after_its_sync_failed() {
    let mut bank = TestBank::with_escrow_key();
    bank.disk.fail_writeback();
    assert!(bank.store.execute_blocks(vec![bank.create_block(1, bank.create_payments(0..1))]).is_err());
    let restarted = bank.restart_copy();
    assert_eq!(restarted.store.get_checkpoint().height, Height(2));
    let recovered = TestBank::open(restarted.disk.copy_after_power_loss(), &bank.genesis).unwrap();
    assert_eq!(recovered.store.get_checkpoint(), restarted.store.get_checkpoint());
}

#[test]
fn writes_snapshots_during_a_long_replay() {
    let mut bank = TestBank::with_escrow_key();
    bank.disk = bank.disk.copy_after_process_crash();
    let options = StoreOptions { use_background_threads: false, ..StoreOptions::default() };
    bank.store = Store::open_on(Arc::new(bank.disk.clone()), bank.genesis.clone(), options).unwrap();
    for first_index in (0..12_000).step_by(1_000) {
        bank.commit_block(1, bank.create_payments(first_index..first_index + 1_000));
    }
    let count_runs =
        |bank: &TestBank| bank.disk.list_files().unwrap().iter().filter(|name| name.starts_with("keys.")).count();
    let replayed = bank.restart_copy();
    let resumed = TestBank::open(replayed.disk.copy_after_power_loss(), &bank.genesis).unwrap();
    assert_eq!([count_runs(&replayed), count_runs(&resumed)], [count_runs(&bank) + 1; 2]);
    // The newest certificate is never synced.
    resumed.store.get_reader().record_certified(certify_checkpoint(bank.store.get_checkpoint())).unwrap();
    for index in [0, 11_999] {
        let query = FindPayment(create_payment_body(bank.store.get_state(), index).nullifiers[0]);
        assert!(matches!(resumed.run_query(query), NullifierStatus::Spent(_)), "index is {index}");
    }
}

#[test]
fn serves_blocks_up_to_the_durable_time_after_power_loss() {
    let mut bank = TestBank::with_escrow_key();
    for index in 0..30 {
        bank.commit_block(1_000, bank.create_payments(3 * index..3 * index + 3));
        let durable_time_ms = bank.store.get_reader().get_durable_time_ms();
        assert!(durable_time_ms + 6_000 >= bank.store.get_checkpoint().time_ms);
        for disk in [bank.disk.copy_after_power_loss(), bank.disk.copy_after_torn_writes(index)] {
            let reader = TestBank::open(disk, &bank.genesis).unwrap().store.get_reader();
            let served_blocks = reader.run_query(GetBlocks { first_height: Height(1) }).map(|chunk| chunk.blocks);
            let served_time_ms = served_blocks.map_or(0, |blocks| blocks.last().unwrap().time_ms);
            assert!(served_time_ms >= durable_time_ms, "served {served_time_ms} ms, expected {durable_time_ms} ms");
        }
    }
}

#[test]
fn opens_after_power_loss_at_every_write_of_the_first_start() {
    let reference = TestBank::at_genesis();
    for write_count in 0..reference.disk.get_write_count() {
        let disk = septet_store::MemoryDisk::default();
        disk.fail_writes_from(write_count, io::ErrorKind::Other);
        assert!(TestBank::open(disk.clone(), &reference.genesis).is_err());
        let bank = TestBank::open(disk.copy_after_torn_writes(write_count), &reference.genesis).unwrap();
        assert_eq!(bank.store.get_checkpoint(), reference.store.get_checkpoint());
    }
}

#[test]
fn names_corrupt_file_and_never_gives_wrong_answer() {
    let (_, reference) = create_history();
    let expected = read_all_tables(&reference);
    let names = reference.disk.list_files().unwrap();
    names.iter().filter(|name| !name.ends_with("certificate") && !name.starts_with("tags")).run_on_threads(|name| {
        let size = reference.disk.open_file(name).unwrap().get_size().unwrap();
        let errors = (0..=8).filter_map(|eighth| {
            let disk = reference.disk.copy_after_process_crash();
            let (file, offset, mut byte) = (disk.open_file(name).unwrap(), (size - 1) * eighth / 8, [0]);
            file.read_at(offset, &mut byte).unwrap();
            file.write_at(offset, &[byte[0] ^ 1]).unwrap();
            let result = TestBank::open(disk, &reference.genesis).and_then(|mut bank| {
                for (answer, expected) in read_all_tables(&bank).iter().zip(&expected) {
                    let is_refused = matches!(answer, Err(QueryError::StorageFailure | QueryError::HistoryUnavailable));
                    assert!(answer == expected || is_refused, "{name} at offset {offset}");
                }
                bank.store.execute_blocks(Vec::new())?;
                // A query that meets a damaged key page marks its run for repair, and the store continues.
                if bank.store.get_reader().has_damaged_index() {
                    assert!(name.starts_with("keys"), "damage to {name} marked an index");
                    return Ok(Some(format!("memory/{name} is corrupt, and awaits repair")));
                }
                // Damaged history does not stop the store. It is repaired in the file that holds it.
                if repair_history(&bank, &reference) > 0 {
                    assert!(read_all_tables(&bank) == expected, "{name} at offset {offset}");
                    return Ok(Some(format!("memory/{name} is corrupt, and was repaired")));
                }
                Ok(None)
            });
            result.unwrap_or_else(|error| Some(error.to_string()))
        });
        let errors = Vec::from_iter(errors);
        assert!(!errors.is_empty(), "no corruption of {name} was detected");
        assert!(errors.iter().all(|error| error.starts_with(&format!("memory/{name} is corrupt"))), "{errors:?}");
    });
}

/// Returns a bank whose last block follows its snapshot and has a durable certificate, and the range of that block's frame.
fn create_certified_tail() -> (TestBank, Range<u64>) {
    let mut bank = TestBank::with_escrow_key();
    bank.disk = bank.disk.copy_after_process_crash();
    let options = StoreOptions { use_background_threads: false, ..StoreOptions::default() };
    bank.store = Store::open_on(Arc::new(bank.disk.clone()), bank.genesis.clone(), options).unwrap();
    let get_log_size = |bank: &TestBank| bank.disk.open_file("log.000000").unwrap().get_size().unwrap();
    bank.commit_block(6_000, bank.create_payments(0..1));
    let start = get_log_size(&bank);
    let checkpoint = bank.commit_block(6_000, bank.create_payments(1..2)).checkpoint;
    bank.store.import_certificate(certify_checkpoint(checkpoint)).unwrap();
    let end = get_log_size(&bank);
    (bank, start..end)
}

#[test]
fn opens_a_copy_whose_log_is_older_than_its_certificates() {
    let (reference, frame) = create_certified_tail();
    let expected = reference.store.get_reader().get_checkpoint(Height(2)).unwrap().unwrap();
    for log_size in (frame.start..frame.start + 60).chain([frame.start.midpoint(frame.end), frame.end - 1]) {
        let disk = reference.disk.copy_after_process_crash();
        disk.open_file("log.000000").unwrap().set_size(log_size).unwrap();
        let mut bank = TestBank::open(disk, &reference.genesis).unwrap();
        assert_eq!(bank.store.get_checkpoint(), expected, "log_size is {log_size}");
        assert_eq!(bank.store.get_reader().get_durable_time_ms(), 0);
        // After an all-bank restart, another block can take the height of the removed certificates.
        bank.store.execute_blocks(vec![bank.create_block(1, Vec::new())]).unwrap();
        let mut bank = TestBank::open(bank.disk.copy_after_power_loss(), &reference.genesis).unwrap();
        bank.assert_accepted(&bank.create_payment(1));
    }
}

#[test]
fn keeps_the_durable_certificate_of_a_copy_whose_log_has_its_block() {
    let (mut reference, frame) = create_certified_tail();
    let expected = reference.store.get_reader().get_certified();
    reference.commit_block(1, reference.create_payments(2..3));
    let disk = reference.disk.copy_after_process_crash();
    disk.open_file("log.000000").unwrap().set_size(frame.end).unwrap();
    assert_eq!(TestBank::open(disk, &reference.genesis).unwrap().store.get_reader().get_certified(), expected);
}

#[test]
fn tells_a_damaged_certified_frame_from_the_end_of_the_log() {
    let (reference, frame) = create_certified_tail();
    let flipped_bytes = (frame.start..frame.start + 60).chain([frame.end - 1]).map(|offset| {
        let mut byte = [0];
        reference.disk.open_file("log.000000").unwrap().read_at(offset, &mut byte).unwrap();
        (offset, vec![byte[0] ^ 0x80])
    });
    for (offset, bytes) in flipped_bytes.chain([0, 0xff].map(|byte| (frame.start, vec![byte; 512]))) {
        let disk = reference.disk.copy_after_process_crash();
        disk.open_file("log.000000").unwrap().write_at(offset, &bytes).unwrap();
        let error = TestBank::open(disk, &reference.genesis).err().expect("the store opened");
        assert!(error.to_string().starts_with("memory/log.000000 is corrupt"), "{error}");
    }
}

#[test]
fn refuses_to_open_without_any_synced_file() {
    let (_, reference) = create_history();
    for name in reference.disk.list_files().unwrap() {
        let disk = reference.disk.copy_after_process_crash();
        disk.remove_file(&name).unwrap();
        let is_corrupt = matches!(TestBank::open(disk, &reference.genesis), Err(StoreError::Corrupt { .. }));
        assert_eq!(is_corrupt, !name.ends_with("certificate"), "{name}");
    }
}

#[test]
fn stops_for_good_when_the_disk_is_full() {
    let mut bank = TestBank::with_escrow_key();
    bank.disk.fail_writes_from(0, io::ErrorKind::StorageFull);
    let error = bank.store.execute_blocks(vec![bank.create_block(1, bank.create_payments(0..1))]).unwrap_err();
    assert!(error.to_string().starts_with("cannot write memory/log.000000: the disk is full"));
    bank.disk.fail_writes_from(u64::MAX, io::ErrorKind::StorageFull);
    assert!(matches!(bank.store.execute_blocks(Vec::new()), Err(StoreError::DiskFull { .. })));
    bank.restart_copy().assert_accepted(&bank.create_payment(0));
}

#[test]
fn stops_at_a_conflicting_certificate() {
    let mut bank = TestBank::with_escrow_key();
    let conflicting = certify_checkpoint(Checkpoint { ledger_root: Digest::default(), ..bank.store.get_checkpoint() });
    assert!(bank.store.get_reader().record_certified(conflicting).is_err());
    assert!(matches!(
        bank.store.execute_blocks(Vec::new()),
        Err(StoreError::ConflictingCheckpoint { height: Height(1) })
    ));
}

#[test]
fn refuses_store_of_another_ledger() {
    let bank = TestBank::with_escrow_key();
    let other_genesis = GenesisContent { network_name: "Other".into(), ..(*bank.genesis).clone() }.try_into().unwrap();
    assert!(matches!(TestBank::open(bank.disk, &other_genesis), Err(StoreError::Incompatible { .. })));
}

#[test]
fn locks_directory_and_reopens_it_during_background_maintenance() {
    let (directory, genesis) = (tempfile::tempdir().unwrap(), create_genesis(None));
    let options = StoreOptions { snapshot_interval_bytes: 1, ..StoreOptions::default() };
    for first_height in [1, 31, 61] {
        let disk = Arc::new(LocalDisk::open(directory.path()).unwrap());
        let mut store = Store::open_on(disk, genesis.clone(), options).unwrap();
        assert!(matches!(Store::open(directory.path(), genesis.clone()), Err(StoreError::Locked { .. })));
        for height in first_height..first_height + 30 {
            // Each block repeats all earlier payments and adds five.
            let payments =
                (0..5 * (height - 1)).map(|index| Operation::Payment(create_payment_body(store.get_state(), index)));
            let operations = if height == 1 { create_initial_dealings(store.get_state()) } else { payments.collect() };
            let block =
                Block { height: Height(height), time_ms: 1_000 + height, consensus_data: Vec::new(), operations };
            let outcomes = store.execute_blocks(vec![block]).unwrap().remove(0).outcomes;
            let accepted = outcomes.into_iter().filter(|outcome| matches!(outcome, Outcome::Accepted { .. }));
            assert!(accepted.eq((5 * (height - 1)..5 * height).map(to_accepted)));
        }
    }
}
