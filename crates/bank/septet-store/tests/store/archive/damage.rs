//! Misplaced pages, false records with valid checksums, and damage to the archive's catalog.

use super::*;
use crate::snapshots::certify_snapshot;
use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use std::sync::atomic::AtomicU64;

/// The arrays of the history, with the sizes of their records.
const ARRAYS: [(&str, usize); 6] =
    [("blocks", 292), ("entries", 36), ("notes", 19), ("ledger-nodes", 36), ("history-nodes", 36), ("tiles-0", 36)];

fn write_bytes(bank: &TestBank, name: &str, offset: usize, bytes: &[u8]) {
    bank.disk.open_file(name).unwrap().write_at(offset as u64, bytes).unwrap();
}

#[test]
fn refuses_and_repairs_misplaced_records_of_every_array() {
    let (_, reference) = create_history();
    let expected = read_all_tables(&reference);
    for (name, stride) in ARRAYS {
        let (bank, name) = (reference.restart_copy(), format!("{name}.000000"));
        let content = read_file(&bank.disk, &name);
        write_bytes(&bank, &name, 2 * stride, &content[..content.len() - 2 * stride]);
        for (answer, expected) in read_all_tables(&bank).iter().zip(&expected) {
            assert!(answer == expected || *answer == Err(QueryError::HistoryUnavailable), "wrong answer from {name}");
        }
        assert!(repair_history(&bank, &reference) > 0 && read_file(&bank.disk, &name) == content, "{name}");
    }
}

#[test]
fn refuses_and_repairs_a_misplaced_frame_of_the_log() {
    let mut reference = TestBank::at_genesis();
    (0..2).for_each(|_| drop(reference.commit_block(1, Vec::new())));
    let bank = reference.restart_copy();
    let log = read_file(&bank.disk, "log.000000");
    write_bytes(&bank, "log.000000", log.len() / 2, &log[..log.len() / 2]);
    let answer = bank.store.get_reader().run_query(GetBlocks { first_height: Height(1) });
    assert!(answer == Err(QueryError::HistoryUnavailable));
    assert!(repair_history(&bank, &reference) == 1 && read_file(&bank.disk, "log.000000") == log);
}

#[test]
fn never_archives_a_false_note_or_tile_that_has_a_valid_checksum() {
    let mut reference = TestBank::with_escrow_key();
    reference.commit_block(1, reference.create_payments(0..130));
    reference.commit_block(2_000, reference.create_payments(130..150));
    // Each offset is within the first record. That of `entries` is in its first note position.
    for (name, stride, offset) in [("notes", 19, 4), ("tiles-0", 36, 20), ("tiles-1", 36, 20), ("entries", 36, 28)] {
        let (bank, storage, name) = (reference.restart_copy(), Arc::default(), format!("{name}.000000"));
        let content = read_file(&bank.disk, &name);
        // A CRC is linear, so the change of the checksum depends only on the flipped bit.
        let mut change = flip_bit(&vec![0; stride], offset).to_vec();
        let checksum_change = crc_fast::crc32_iscsi(&change[4..]) ^ crc_fast::crc32_iscsi(&vec![0; stride - 4]);
        change[..4].copy_from_slice(&checksum_change.to_le_bytes());
        write_bytes(&bank, &name, 0, &Vec::from_iter(content.iter().zip(change).map(|(byte, mask)| byte ^ mask)));
        let mut archiver = create_archiver(&bank, &storage);
        let error = archive_all(&mut archiver).expect_err(&name).to_string();
        assert!(!error.contains("checksum"), "{error}");
        assert!(run_repairs(&archiver, &reference) > 0 && read_file(&bank.disk, &name) == content, "{name}");
        archive_all(&mut archiver).unwrap();
    }
}

#[test]
fn hides_from_the_peers_which_entry_met_the_damage() {
    let (_, bank) = create_history();
    write_bytes(&bank, "log.000000", 0, &vec![1; read_file(&bank.disk, "log.000000").len()]);
    let archiver = create_archiver(&bank, &Arc::default());
    let [first_queries, second_queries] = [10, 20].map(|sequence| {
        bank.store
            .get_reader()
            .run_query(ListEntries { first_sequence: Sequence(sequence), max_count: 1 })
            .unwrap_err();
        archiver.start_repair().unwrap().unwrap().list_queries()
    });
    assert_eq!(first_queries, second_queries);
}

#[test]
fn repairs_every_array_of_the_catalog() {
    let (_, mut reference) = create_history();
    for first_index in [100, 200] {
        reference.commit_block(2_000, reference.create_payments(first_index..first_index + 90));
    }
    reference.commit_block(2_000, (10..60).map(|index| reference.create_registration(index)).collect());
    let end_sequence = Sequence(reference.store.get_checkpoint().entry_count);
    let query = Query::from(ListBankActions { bank: BANK_1, first_sequence: Sequence(0), end_sequence });
    let read_answers = |bank: &TestBank| {
        [read_with_archive(bank), vec![bank.store.get_reader().answer_from_archive(query.clone())]].concat()
    };
    for name in ["segments", "ledger-nodes", "control-entries"].map(|name| format!("archive-{name}.000000")) {
        let (bank, storage) = create_archived_bank(&reference);
        let content = read_file(&bank.disk, &name);
        write_bytes(&bank, &name, 0, &vec![0; content.len() / 2]);
        let bank = bank.restart_copy();
        let archiver = create_archiver(&bank, &storage);
        read_answers(&bank);
        run_repairs(&archiver, &reference);
        assert!(read_file(&bank.disk, &name) == content && read_answers(&bank) == read_answers(&reference), "{name}");
    }
}

#[test]
fn repairs_notes_that_are_damaged_during_the_backfill() {
    let (peer, certified) = create_peer();
    let mut old_peer = TestBank::with_escrow_key();
    old_peer.commit_block(400, create_history().0.remove(0).operations);
    let bank = catch_up(TestBank::at_genesis(), &peer, &certified).unwrap();
    let mut backfill = bank.store.get_reader().start_backfill().unwrap().unwrap();
    backfill.import_chunk(old_peer.run_query(backfill.get_query().unwrap())).unwrap();
    write_bytes(&bank, "notes.000000", 0, &flip_bit(&read_file(&bank.disk, "notes.000000"), 5));
    backfill.import_chunk(peer.run_query(backfill.get_query().unwrap())).unwrap();
    assert_eq!(repair_history(&bank, &peer), 1);
    backfill.import_chunk(peer.run_query(backfill.get_query().unwrap())).unwrap();
    assert!(!bank.store.get_reader().has_gap() && read_all_tables(&bank) == read_all_tables(&peer));
}

#[test]
fn hashes_a_snapshot_whose_block_is_archived() {
    let (_, mut bank) = create_history();
    let expected = certify_snapshot(&create_history().1);
    for _ in 0..2 {
        let block =
            septet_ledger::execution::Block { consensus_data: vec![0; 12_000], ..bank.create_block(2_000, vec![]) };
        let checkpoint = bank.store.execute_blocks(vec![block]).unwrap()[0].checkpoint;
        bank.store.get_reader().record_certified(certify_checkpoint(checkpoint)).unwrap();
    }
    archive_all(&mut create_archiver(&bank, &Arc::default())).unwrap();
    assert!(bank.store.get_reader().get_checkpoint(expected.id.checkpoint.height).is_err());
    assert_eq!(certify_snapshot(&bank).id, expected.id);
}

#[test]
fn opens_and_repairs_a_store_whose_block_records_are_all_damaged() {
    let (_, mut reference) = create_history();
    // This block ends with a snapshot, so no replay rewrites its record.
    reference.commit_block(1, reference.create_payments(100..120));
    let (bank, content) = (reference.restart_copy(), read_file(&reference.disk, "blocks.000000"));
    write_bytes(&bank, "blocks.000000", 0, &vec![0; content.len()]);
    let bank = bank.restart_copy();
    assert!(repair_history(&bank, &reference) == 1 && read_file(&bank.disk, "blocks.000000") == content);
}

/// Records only `septet_store_history_repairs_total`.
#[derive(Default)]
struct RepairRecorder(Arc<AtomicU64>);

impl Recorder for RepairRecorder {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata) -> Counter {
        match key.name() {
            "septet_store_history_repairs_total" => Counter::from_arc(self.0.clone()),
            _ => Counter::noop(),
        }
    }

    fn register_gauge(&self, _: &Key, _: &Metadata) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata) -> Histogram {
        Histogram::noop()
    }
}

/// Repairs a lost object while `inject_fault` makes the repair fail after its write, and returns the metric's value.
fn count_interrupted_repairs(inject_fault: fn(&MemoryStorage)) -> u64 {
    let (_, reference) = create_history();
    let (bank, storage) = create_archived_bank(&reference);
    let (name, object) = storage.list_segments().remove(1);
    storage.objects.lock().remove(&name);
    let (archiver, recorder) = (create_archiver(&bank, &storage), RepairRecorder::default());
    read_with_archive(&bank);
    metrics::with_local_recorder(&recorder, || {
        let repair = archiver.start_repair().unwrap().unwrap();
        let answers = Vec::from_iter(repair.list_queries().into_iter().map(|query| reference.run_query(query)));
        inject_fault(&storage);
        archiver.finish_repair(repair, &answers).unwrap_err();
        (*storage.fault.lock(), *storage.unreadable_suffix.lock()) = (None, None);
        assert_eq!(run_repairs(&archiver, &reference), 0);
    });
    assert_eq!(storage.objects.lock()[&name], object);
    recorder.0.load(Ordering::Relaxed)
}

#[test]
fn counts_a_repair_whose_write_times_out_but_succeeds() {
    assert_eq!(count_interrupted_repairs(|storage| *storage.fault.lock() = Some(Fault::LostResponse)), 1);
}

#[test]
fn counts_a_repair_whose_proof_cannot_be_checked() {
    assert_eq!(count_interrupted_repairs(|storage| *storage.unreadable_suffix.lock() = Some(".proof")), 1);
}
