//! Archiving, reading archived history, and the scan and repair of all history.

mod adoption;
mod damage;
mod loss;

use crate::threads::RunOnThreads as _;
use crate::{
    consortium::*,
    recovery::{create_history, read_all_tables, read_all_tables_with},
    snapshots::{catch_up, create_peer, fill_gap},
    test_bank::*,
};
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use septet_crypto::TileId;
use septet_ledger::{Checkpoint, Height, Sequence, merkle_log::compute_path_root, view::*};
use septet_store::{ArchiveError, ArchiveOptions, Archiver, Disk, MemoryDisk, ObjectStorage, Reader, StoreError};
use std::{
    collections::{BTreeMap, HashSet},
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread::{self, ThreadId},
    time::Duration,
};

const OPTIONS: ArchiveOptions = ArchiveOptions { retention: Duration::from_secs(1), segment_size: 12_000 };

/// Every read of an object with this content fails, as on a bad sector.
pub const UNREADABLE_OBJECT: Bytes = Bytes::from_static(b"unreadable");

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Unreachable,
    Full,
    /// A write succeeds, but its response is lost.
    LostResponse,
    /// A write reports success, but stores nothing.
    LostWrite,
    FlippedBit,
}

#[derive(Default)]
pub struct MemoryStorage {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    pub fault: Mutex<Option<Fault>>,
    /// Reads of the objects whose names end with this time out.
    pub unreadable_suffix: Mutex<Option<&'static str>>,
    /// Each entry fails one read of an object whose name ends with its suffix.
    pub read_errors: Mutex<Vec<(&'static str, io::ErrorKind)>>,
    pub read_count: Mutex<usize>,
    reading_threads: Mutex<HashSet<ThreadId>>,
    /// Each read holds a reference until its result is taken.
    pending_reads: Arc<()>,
    max_pending_count: AtomicUsize,
}

impl ObjectStorage for MemoryStorage {
    fn write_object(&self, name: &str, mut bytes: Bytes) -> io::Result<()> {
        let fault = *self.fault.lock();
        match fault {
            Some(Fault::Unreachable) => return Err(io::ErrorKind::TimedOut.into()),
            Some(Fault::Full) => return Err(io::ErrorKind::StorageFull.into()),
            Some(Fault::LostWrite) => return Ok(()),
            Some(Fault::FlippedBit) => bytes = flip_bit(&bytes, bytes.len() - 1),
            Some(Fault::LostResponse) | None => {}
        }
        self.objects.lock().insert(name.to_owned(), bytes);
        if fault == Some(Fault::LostResponse) { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }

    fn list_objects(&self, directory: &str) -> io::Result<Vec<String>> {
        Ok(self.objects.lock().keys().filter(|name| name.starts_with(&format!("{directory}/"))).cloned().collect())
    }

    fn start_read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        *self.read_count.lock() += 1;
        self.reading_threads.lock().insert(thread::current().id());
        self.max_pending_count.fetch_max(Arc::strong_count(&self.pending_reads), Ordering::Relaxed);
        let (result, reference) = (self.read_object(name, range), self.pending_reads.clone());
        Box::pin(async move { (result, reference).0 })
    }
}

impl MemoryStorage {
    fn read_object(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let is_unreadable = self.unreadable_suffix.lock().is_some_and(|suffix| name.ends_with(suffix));
        if is_unreadable || *self.fault.lock() == Some(Fault::Unreachable) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        if let Some((_, kind)) = self.read_errors.lock().extract_if(.., |(suffix, _)| name.ends_with(*suffix)).next() {
            return Err(kind.into());
        }
        let object = self.objects.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        if object == UNREADABLE_OBJECT {
            return Err(io::Error::other("internal server error"));
        }
        Ok(object.slice(object.len().min(range.start as usize)..object.len().min(range.end as usize)))
    }

    fn list_segments(&self) -> Vec<(String, Bytes)> {
        self.objects.lock().clone().into_iter().filter(|(name, _)| name.ends_with(".segment")).collect()
    }
}

pub fn flip_bit(bytes: &[u8], index: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[index] ^= 1;
    bytes.into()
}

pub fn create_archiver(bank: &TestBank, storage: &Arc<MemoryStorage>) -> Archiver {
    Archiver::new(bank.store.get_reader(), storage.clone(), OPTIONS)
}

pub fn archive_all(archiver: &mut Archiver) -> Result<(), ArchiveError> {
    while archiver.archive_segment()? {}
    Ok(())
}

fn create_archived_bank(reference: &TestBank) -> (TestBank, Arc<MemoryStorage>) {
    let (bank, storage) = (reference.restart_copy(), Arc::default());
    archive_all(&mut create_archiver(&bank, &storage)).unwrap();
    (bank, storage)
}

fn read_with_archive(bank: &TestBank) -> Vec<Result<QueryResult, QueryError>> {
    read_all_tables_with(bank, Reader::answer_from_archive)
}

fn verify_entries(ProvenEntries { certified_checkpoint, entries }: &ProvenEntries) {
    let Checkpoint { entry_count, ledger_root, .. } = certified_checkpoint.checkpoint;
    for ProvenEntry { entry, path, .. } in entries {
        assert_eq!(compute_path_root(entry.compute_hash(), entry.sequence.0, entry_count, path), Some(ledger_root));
    }
}

fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    let mut bytes = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

fn count_deleted_bytes(bank: &TestBank) -> usize {
    read_file(&bank.disk, "log.000000").iter().take_while(|&&byte| byte == 0).count()
}

/// Repairs all reported damage from `peer`, and returns the number of repairs.
fn run_repairs(archiver: &Archiver, peer: &TestBank) -> usize {
    let answer_query = |query: GetSnapshotPart| {
        GetSnapshotPart::extract_output(peer.store.get_reader().answer_from_archive(query.into()).unwrap()).unwrap()
    };
    let repairs = std::iter::from_fn(|| archiver.start_repair().unwrap()).map(|repair| {
        let answers = Vec::from_iter(repair.list_queries().into_iter().map(answer_query));
        let mut false_answers = answers.clone();
        false_answers[0][0] ^= 1;
        assert!(repair.is_authentic(&answers) == repair.can_authenticate() && !repair.is_authentic(&false_answers));
        archiver.finish_repair(repair, &answers).unwrap();
    });
    repairs.count()
}

/// Repairs the damage that the queries of a `bank` without archived history have met.
pub fn repair_history(bank: &TestBank, peer: &TestBank) -> usize {
    run_repairs(&create_archiver(bank, &Arc::default()), peer)
}

fn scan_and_repair(archiver: &Archiver, peer: &TestBank) -> usize {
    let mut scan = archiver.start_scan(5);
    let mut repair_count = 0;
    loop {
        let result = archiver.run_scan_step(&mut scan);
        assert!(!result.as_ref().is_err_and(|error| error.to_string().contains("remove the store")), "{result:?}");
        repair_count += run_repairs(archiver, peer);
        assert!(repair_count < 20, "{result:?}");
        if matches!(result, Ok(false)) {
            return repair_count;
        }
    }
}

#[test]
fn answers_every_query_from_archived_history_and_only_when_asked_to() {
    let (_, reference) = create_history();
    let (bank, storage) = create_archived_bank(&reference);
    assert!(storage.list_segments().len() >= 3 && count_deleted_bytes(&bank) > 25_000);
    let read_count = *storage.read_count.lock();
    let answers = read_all_tables(&bank);
    assert!([0, 1, 3, 5].iter().all(|&index| answers[index] == Err(QueryError::HistoryUnavailable)));
    assert_eq!(*storage.read_count.lock(), read_count);
    assert!(read_with_archive(&bank) == read_all_tables(&reference));

    let chunk = bank.store.get_reader().answer_from_archive(GetBlocks { first_height: Height(1) }.into());
    let mut new_bank = TestBank::at_genesis();
    new_bank.store.import_chunk(GetBlocks::extract_output(chunk.unwrap()).unwrap()).unwrap();
    assert_eq!(new_bank.store.get_checkpoint(), reference.store.get_checkpoint());
}

fn count_requests(bank: &TestBank, storage: &MemoryStorage, query: impl TypedQuery) -> usize {
    let initial_count = *storage.read_count.lock();
    bank.store.get_reader().answer_from_archive(query.into()).unwrap();
    *storage.read_count.lock() - initial_count
}

#[test]
fn reads_consecutive_bodies_with_one_request() {
    let mut bank = TestBank::with_escrow_key();
    for first_index in (0..1_500).step_by(500) {
        bank.commit_block(2_000, bank.create_payments(first_index..first_index + 500));
    }
    let (bank, storage) = create_archived_bank(&bank);
    let query = ListEntries { first_sequence: Sequence(10), max_count: 400 };
    // The entries' records take one page or two.
    assert!((2..=3).contains(&count_requests(&bank, &storage, query)));
}

#[test]
fn reads_adjacent_tiles_with_one_request() {
    let mut bank = TestBank::with_escrow_key();
    bank.commit_block(1, bank.create_payments(0..9_620));
    bank.commit_block(2_000, bank.create_payments(9_620..9_720));
    let (bank, storage) = create_archived_bank(&bank);
    let read_locally = |index| bank.store.get_reader().run_query(GetTile(TileId { level: 0, index, width: 256 }));
    assert!((0..10).all(|index| read_locally(index) == Err(QueryError::HistoryUnavailable)));
    let read_tile = |index| count_requests(&bank, &storage, GetTile(TileId { level: 0, index, width: 256 }));
    // They take six pages, in one extent or two.
    assert!((1..=2).contains(&(0..10).map(read_tile).sum::<usize>()));
}

#[test]
fn overlaps_a_bounded_number_of_requests_on_the_calling_thread() {
    let mut reference = TestBank::with_escrow_key();
    for first_index in (0..12_000).step_by(2_000) {
        reference.commit_block(2_000, reference.create_payments(first_index..first_index + 2_000));
    }
    let (bank, storage) = create_archived_bank(&reference);
    // No two of these bodies share a page.
    let sequences = (5..12_000).step_by(25).map(Sequence).collect();
    let query = Query::from(GetEntries { sequences, certified_checkpoint: None });
    assert!(bank.store.get_reader().answer_from_archive(query.clone()) == reference.store.get_reader().answer(query));
    assert_eq!(*storage.reading_threads.lock(), [thread::current().id()].into());
    assert_eq!(storage.max_pending_count.load(Ordering::Relaxed), 256);
}

#[test]
fn overlaps_the_requests_for_the_segments_of_one_chunk() {
    let (bank, storage) = create_archived_bank(&create_history().1);
    storage.max_pending_count.store(0, Ordering::Relaxed);
    count_requests(&bank, &storage, GetBlocks { first_height: Height(1) });
    assert_eq!(storage.max_pending_count.load(Ordering::Relaxed), storage.list_segments().len());
}

#[test]
fn keeps_the_tiles_of_recent_notes_local() {
    let mut bank = TestBank::with_escrow_key();
    bank.commit_block(1, bank.create_payments(0..600));
    bank.commit_block(2_000, bank.create_payments(600..620));
    let query = GetTile(TileId { level: 0, index: 0, width: 256 });
    assert_eq!(create_archived_bank(&bank).0.run_query(query), bank.run_query(query));
}

#[test]
fn writes_nothing_beneath_an_unmounted_archive() {
    let (_, bank) = create_history();
    let storage = Arc::new(MemoryStorage::default());
    let mut archiver = create_archiver(&bank, &storage);
    assert!(archiver.archive_segment().unwrap());
    let objects = std::mem::take(&mut *storage.objects.lock());
    for error in [archiver.probe_storage().unwrap_err(), archiver.archive_segment().unwrap_err()] {
        assert!(error.to_string().contains("mount it"), "{error}");
    }
    assert!(std::mem::replace(&mut *storage.objects.lock(), objects).is_empty());
    assert!(archiver.archive_segment().unwrap());
}

#[test]
fn keeps_blocks_for_the_retention_period() {
    let (_, mut bank) = create_history();
    let storage = Arc::new(MemoryStorage::default());
    let options = ArchiveOptions { retention: Duration::from_secs(60), ..OPTIONS };
    let mut archiver = Archiver::new(bank.store.get_reader(), storage.clone(), options);
    assert!(!archiver.archive_segment().unwrap());
    bank.commit_block(60_000, Vec::new());
    assert!(archiver.archive_segment().unwrap());
}

#[test]
fn certifies_new_payments_without_the_storage() {
    let mut bank = TestBank::with_escrow_key();
    let storage = Arc::new(MemoryStorage::default());
    let mut archiver = create_archiver(&bank, &storage);
    for index in 0..40 {
        let block = bank.commit_block(1_000, bank.create_payments(7 * index..7 * index + 7));
        archive_all(&mut archiver).unwrap();
        let sequences = block.entries.iter().map(|entry| entry.sequence).collect();
        verify_entries(&bank.run_query(GetEntries { sequences, certified_checkpoint: None }));
        let note_count = block.checkpoint.note_count;
        for (level, node_count) in [(0, note_count), (1, note_count / 256)] {
            let tile = TileId { level, index: node_count / 256, width: node_count as u16 % 256 };
            assert!(tile.width == 0 || bank.run_query(GetTile(tile)).len() == usize::from(tile.width));
        }
        bank.run_query(GetBlocks { first_height: block.checkpoint.height });
    }
    let sequences = (5..285).map(Sequence).collect();
    let answer =
        bank.store.get_reader().answer_from_archive(GetEntries { sequences, certified_checkpoint: None }.into());
    verify_entries(&GetEntries::extract_output(answer.unwrap()).unwrap());
    assert!(count_deleted_bytes(&bank) > 200_000);

    let upper_tiles = read_file(&bank.disk, "tiles-1.000000");
    let peer = bank.restart_copy();
    bank.disk.open_file("tiles-1.000000").unwrap().write_at(0, &flip_bit(&upper_tiles, 9)).unwrap();
    assert!(scan_and_repair(&archiver, &peer) == 1 && read_file(&bank.disk, "tiles-1.000000") == upper_tiles);
}

#[test]
fn deletes_nothing_until_the_storage_returns_the_segment() {
    let (_, reference) = create_history();
    let expected = read_all_tables(&reference);
    for fault in [Fault::Unreachable, Fault::Full, Fault::LostResponse, Fault::LostWrite, Fault::FlippedBit] {
        let bank = reference.restart_copy();
        let storage = Arc::new(MemoryStorage { fault: Some(fault).into(), ..MemoryStorage::default() });
        let mut archiver = create_archiver(&bank, &storage);
        let write_count = bank.disk.get_write_count();
        assert!(matches!(archiver.archive_segment(), Err(ArchiveError::Storage { .. })), "{fault:?}");
        assert!(archiver.probe_storage().is_err() && bank.disk.get_write_count() == write_count, "{fault:?}");
        assert!(read_all_tables(&bank) == expected);
        *storage.fault.lock() = None;
        archive_all(&mut archiver).unwrap();
        assert!(count_deleted_bytes(&bank) > 0 && read_with_archive(&bank) == expected, "{fault:?}");
    }
}

#[test]
fn loses_nothing_after_a_full_disk_or_power_loss_at_every_write() {
    let (_, reference) = create_history();
    let expected = read_all_tables(&reference);
    let (archived, complete_storage) = create_archived_bank(&reference);
    let first_write = reference.restart_copy().disk.get_write_count();
    (first_write..=archived.disk.get_write_count()).run_on_threads(|write_count| {
        let (bank, storage) = (reference.restart_copy(), Arc::default());
        bank.disk.fail_writes_from(write_count, io::ErrorKind::StorageFull);
        match archive_all(&mut create_archiver(&bank, &storage)) {
            Ok(()) => assert_eq!(write_count, archived.disk.get_write_count()),
            Err(error) => assert!(matches!(error, ArchiveError::Store(StoreError::DiskFull { .. })), "{error}"),
        }
        let restarted = bank.restart_copy();
        create_archiver(&restarted, &storage).archive_segment().unwrap();
        let objects = storage.objects.lock().clone();
        for disk in [
            bank.disk.copy_after_power_loss(),
            bank.disk.copy_after_torn_writes(write_count),
            restarted.disk.copy_after_torn_writes(write_count),
        ] {
            let recovered = TestBank::open(disk, &reference.genesis).unwrap();
            recovered
                .store
                .get_reader()
                .record_certified(certify_checkpoint(reference.store.get_checkpoint()))
                .unwrap();
            let storage = Arc::new(MemoryStorage { objects: objects.clone().into(), ..MemoryStorage::default() });
            archive_all(&mut create_archiver(&recovered, &storage)).unwrap();
            assert!(read_with_archive(&recovered) == expected, "write_count is {write_count}");
            assert!(storage.list_segments() == complete_storage.list_segments(), "write_count is {write_count}");
            assert_eq!(count_deleted_bytes(&recovered), count_deleted_bytes(&archived));
        }
    });
}

#[test]
fn refuses_to_open_without_the_record_of_what_is_archived() {
    let (bank, _) = create_archived_bank(&create_history().1);
    bank.disk.remove_file("archive").unwrap();
    assert!(matches!(TestBank::open(bank.disk.clone(), &bank.genesis), Err(StoreError::Corrupt { .. })));
}

#[test]
fn repairs_a_damaged_or_missing_object_from_a_bank_that_has_archived_it() {
    let (_, reference) = create_history();
    let expected = read_all_tables(&reference);
    let (peer, peer_storage) = create_archived_bank(&reference);
    let damages: [fn(&Bytes) -> Option<Bytes>; 3] =
        [|_| None, |object| Some(object.slice(..100)), |object| Some(flip_bit(object, 2_000))];
    for (index, (name, object)) in peer_storage.list_segments().iter().enumerate() {
        for is_found_by_scan in [false, true] {
            let (bank, storage) = create_archived_bank(&reference);
            let archiver = create_archiver(&bank, &storage);
            storage.objects.lock().remove(name);
            storage.objects.lock().extend(damages[index % 3](object).map(|damaged| (name.clone(), damaged)));
            if is_found_by_scan {
                assert_eq!(scan_and_repair(&archiver, &peer), 1);
            } else {
                let answers = read_with_archive(&bank);
                let mut errors =
                    answers.iter().zip(&expected).filter(|(answer, expected)| answer != expected).peekable();
                assert!(
                    errors.peek().is_some() && errors.all(|(answer, _)| *answer == Err(QueryError::HistoryUnavailable))
                );
                assert_eq!(run_repairs(&archiver, &peer), 1);
            }
            assert!(storage.list_segments() == peer_storage.list_segments() && read_with_archive(&bank) == expected);
        }
    }
}

#[test]
fn starts_no_repair_for_an_outage() {
    let (_, reference) = create_history();
    let (bank, storage) = create_archived_bank(&reference);
    let archiver = create_archiver(&bank, &storage);
    *storage.fault.lock() = Some(Fault::Unreachable);
    assert_eq!(read_with_archive(&bank)[0], Err(QueryError::HistoryUnavailable));
    assert!(matches!(archiver.start_repair(), Err(ArchiveError::Storage { .. })));
    *storage.fault.lock() = None;
    assert!(archiver.start_repair().unwrap().is_none() && read_with_archive(&bank) == read_all_tables(&reference));
}

#[test]
fn repairs_every_local_stream_and_the_page_hashes() {
    let (_, reference) = create_history();
    let (peer, _) = create_archived_bank(&reference);
    for name in ["log", "blocks", "entries", "notes", "ledger-nodes", "history-nodes", "tiles-0", "archive-hashes"] {
        let (bank, storage) = match name {
            "archive-hashes" => create_archived_bank(&reference),
            _ => (reference.restart_copy(), Arc::default()),
        };
        let name = format!("{name}.000000");
        let content = read_file(&bank.disk, &name);
        let archiver = create_archiver(&bank, &storage);
        assert_eq!(scan_and_repair(&archiver, &peer), 0);
        bank.disk.open_file(&name).unwrap().write_at(0, &flip_bit(&content, content.len() / 3)).unwrap();
        assert!(scan_and_repair(&archiver, &peer) > 0 && read_file(&bank.disk, &name) == content, "{name}");
    }
}

#[test]
fn never_archives_history_that_has_valid_checksums_but_other_roots() {
    let (_, reference) = create_history();
    let mut fork = TestBank::with_escrow_key();
    let (mut blocks, _) = create_history();
    blocks[0].operations.swap(0, 1);
    fork.store.execute_blocks(blocks).unwrap();
    let bank = reference.restart_copy();
    // The fork's history is consistent in itself, up to the records that the paths to the roots end with.
    for name in
        ["log", "blocks", "entries", "notes", "ledger-nodes", "history-nodes"].map(|name| format!("{name}.000000"))
    {
        let content = read_file(&fork.disk, &name);
        bank.disk.open_file(&name).unwrap().write_at(0, &content).unwrap();
    }
    let storage = Arc::default();
    let error = archive_all(&mut create_archiver(&bank, &storage)).unwrap_err();
    assert!(error.to_string().contains("do not match the ledger's roots"), "{error}");
    assert!(storage.list_segments().is_empty());
}

#[test]
fn archives_nothing_of_a_gap_and_the_same_objects_after_it() {
    let (peer, certified) = create_peer();
    let (_, peer_storage) = create_archived_bank(&peer);
    let (bank, storage) = (TestBank::at_genesis(), Arc::default());
    let mut archiver = create_archiver(&bank, &storage);
    let bank = catch_up(bank, &peer, &certified).unwrap();
    assert!(!archiver.archive_segment().unwrap() && scan_and_repair(&archiver, &peer) == 0);
    fill_gap(&bank, &peer).unwrap();
    archive_all(&mut archiver).unwrap();
    assert!(storage.list_segments()[..3] == peer_storage.list_segments()[..3]);
    assert!(read_with_archive(&bank) == read_all_tables(&peer));
}
