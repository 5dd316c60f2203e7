//! A gap that is filled by adopting the peers' archived segments and copying the later blocks.

use super::*;
use crate::snapshots::certify_snapshot;
use septet_ledger::{CertifiedSnapshot, execution::Block};
use septet_store::{AdoptionStatus, Backfill, ImportError};

struct Peer {
    /// The same ledger without an archive.
    reference: TestBank,
    bank: TestBank,
    storage: Arc<MemoryStorage>,
    certified: CertifiedSnapshot,
}

impl Peer {
    /// Its archive ends before the snapshot, so a gap has both archived and local blocks.
    fn new() -> Self {
        let (reference, certified) = create_peer();
        let (bank, storage) = create_archived_bank(&reference);
        Self { reference, bank, storage, certified }
    }

    fn install_snapshot(&self) -> TestBank {
        catch_up(TestBank::at_genesis(), &self.reference, &self.certified).unwrap()
    }

    fn find_answer(&self, query: GetSnapshotPart) -> Option<Vec<u8>> {
        GetSnapshotPart::extract_output(self.bank.store.get_reader().answer_from_archive(query.into()).ok()?).ok()
    }

    /// Imports parts of `kind` and of up to `span` items, as long as this peer has them. Returns their number.
    fn copy_parts(&self, backfill: &mut Backfill, kind: GapPartKind, span: u64) -> Result<usize, ImportError> {
        for part_count in 0.. {
            let first_index = backfill.get_next_index(kind);
            let query = backfill.create_part_query(kind, first_index..first_index + span);
            let Some(answer) = self.find_answer(GetSnapshotPart::GapPart(query.clone())) else { return Ok(part_count) };
            let hash = self.find_answer(GetSnapshotPart::GapPartHash(query.clone())).unwrap();
            assert_eq!(hash, GapQuery::hash_answer(&answer).0);
            assert!(backfill.import_part(&query, &answer)?);
        }
        unreachable!("a gap has fewer parts")
    }

    /// Does what is left of the adoption and the copy.
    fn copy_gap(&self, bank: &TestBank) -> Result<(), ImportError> {
        let Some(mut backfill) = bank.store.get_reader().start_backfill()? else { return Ok(()) };
        for (kind, span) in [(GapPartKind::Segments, 2), (GapPartKind::Segments, 1), (GapPartKind::Blocks, 2)] {
            self.copy_parts(&mut backfill, kind, span)?;
        }
        assert!(backfill.is_copying() && backfill.get_missing_heights().is_empty());
        Ok(())
    }

    fn copy_storage(&self) -> Arc<MemoryStorage> {
        Arc::new(MemoryStorage { objects: self.storage.objects.lock().clone().into(), ..Default::default() })
    }
}

fn open_archiver(bank: &TestBank, storage: &Arc<MemoryStorage>) -> Archiver {
    let archiver = create_archiver(bank, storage);
    archiver.probe_storage().unwrap();
    archiver
}

/// Refills the archive and indexes the tags. Returns the number of segments that came from `peer`.
fn finish_recovery(bank: &TestBank, archiver: &mut Archiver, peer: &Peer) -> usize {
    let (reader, mut repair_count) = (bank.store.get_reader(), 0);
    for _ in 0..10 {
        // A proof fails while an adjacent object is missing, and the next pass writes it.
        _ = archiver.run_refill_step();
        repair_count += run_repairs(archiver, &peer.bank);
        reader.start_backfill().unwrap();
    }
    assert!(!reader.has_gap() && !reader.is_refilling_archive() && !reader.is_archive_unconfirmed());
    repair_count
}

#[test]
fn adopts_its_own_archive_without_reading_or_writing_the_blocks() {
    let peer = Peer::new();
    let (bank, storage) = (peer.install_snapshot(), peer.copy_storage());
    let mut archiver = open_archiver(&bank, &storage);
    peer.copy_gap(&bank).unwrap();
    assert!(count_deleted_bytes(&bank) > 25_000);
    assert_eq!(finish_recovery(&bank, &mut archiver, &peer), 0);
    assert!(read_with_archive(&bank) == read_all_tables(&peer.reference));
    assert_eq!(scan_and_repair(&archiver, &peer.bank), 0);
}

#[test]
fn replaces_false_objects_of_its_own_archive() {
    let peer = Peer::new();
    let (bank, storage) = (peer.install_snapshot(), peer.copy_storage());
    let (name, object) = storage.list_segments().remove(1);
    storage.objects.lock().insert(name, flip_bit(&object, object.len() / 2));
    let mut archiver = open_archiver(&bank, &storage);
    peer.copy_gap(&bank).unwrap();
    assert_eq!(finish_recovery(&bank, &mut archiver, &peer) + scan_and_repair(&archiver, &peer.bank), 1);
    assert!(storage.list_segments() == peer.storage.list_segments());
}

#[test]
fn archives_the_blocks_after_a_gap_while_its_lost_archive_is_empty() {
    let peer = Peer::new();
    let (mut bank, storage) = (peer.install_snapshot(), Arc::default());
    let mut archiver = open_archiver(&bank, &storage);
    peer.copy_gap(&bank).unwrap();
    let mut reference = peer.reference.restart_copy();
    for first_index in [200, 300, 400] {
        for bank in [&mut bank, &mut reference] {
            bank.commit_block(2_000, bank.create_payments(first_index..first_index + 20));
        }
    }
    archive_all(&mut archiver).unwrap();
    let reader = bank.store.get_reader();
    assert!(reader.has_gap() && reader.is_refilling_archive());
    let first_height = peer.certified.id.checkpoint.height + 1;
    assert_eq!(reader.run_query(GetBlocks { first_height }).unwrap_err(), QueryError::HistoryUnavailable);
    assert!(reader.answer_from_archive(GetBlocks { first_height }.into()).is_ok());

    assert_eq!(finish_recovery(&bank, &mut archiver, &peer), peer.storage.list_segments().len());
    assert!(read_with_archive(&bank) == read_all_tables(&reference));
    let expected_storage = create_archived_bank(&reference).1;
    assert!(storage.list_segments() == expected_storage.list_segments());
    assert_eq!(storage.objects.lock().len(), expected_storage.objects.lock().len());
}

/// A bank executes its gap if it lacks three peers with equal segments.
#[test]
#[should_panic(expected = "no block after the gap is archived")]
fn known_issue_archives_the_blocks_after_a_gap_without_adoption() {
    let (peer, certified) = create_peer();
    let mut bank = catch_up(TestBank::at_genesis(), &peer, &certified).unwrap();
    for first_index in [200, 300, 400] {
        bank.commit_block(2_000, bank.create_payments(first_index..first_index + 20));
    }
    assert!(create_archiver(&bank, &Arc::default()).archive_segment().unwrap(), "no block after the gap is archived");
}

/// The copy is saved after each 64 MiB. It pauses until the archive has those blocks, and the refill waits for the copy.
#[test]
fn archives_a_partial_copy_and_resumes_it_after_a_power_loss() {
    let mut reference = TestBank::with_escrow_key();
    for index in 0..76 {
        let block = reference.create_block(400, reference.create_payments(3 * index..3 * index + 3));
        let blocks = vec![Block { consensus_data: vec![index as u8; 1 << 20], ..block }];
        let checkpoint = reference.store.execute_blocks(blocks).unwrap()[0].checkpoint;
        reference.store.get_reader().record_certified(certify_checkpoint(checkpoint)).unwrap();
    }
    let certified = certify_snapshot(&reference);
    reference.commit_block(2_000, reference.create_payments(1_000..1_003));
    let peer = Peer { bank: reference.restart_copy(), storage: Arc::default(), reference, certified };
    let mut peer_archiver = create_archiver(&peer.bank, &peer.storage);
    assert!((0..2).all(|_| peer_archiver.archive_segment().unwrap()));

    let (bank, storage) = (peer.install_snapshot(), Arc::default());
    let mut archiver = open_archiver(&bank, &storage);
    let mut backfill = bank.store.get_reader().start_backfill().unwrap().unwrap();
    assert_eq!(peer.copy_parts(&mut backfill, GapPartKind::Segments, 1).unwrap(), 2);
    while !backfill.is_ahead_of_archive(OPTIONS.retention, 32 << 20) {
        let index = backfill.get_next_index(GapPartKind::Blocks);
        let query = backfill.create_part_query(GapPartKind::Blocks, index..index + 1);
        assert!(
            backfill.import_part(&query, &peer.find_answer(GetSnapshotPart::GapPart(query.clone())).unwrap()).unwrap()
        );
    }
    let missing_heights = backfill.get_missing_heights();
    assert!(!missing_heights.is_empty());
    assert_eq!(backfill.get_adoption_status(OPTIONS), AdoptionStatus::WaitingForArchive);
    archive_all(&mut archiver).unwrap();
    assert!(!backfill.is_ahead_of_archive(OPTIONS.retention, 32 << 20));
    assert_eq!(backfill.get_adoption_status(OPTIONS), AdoptionStatus::Permitted);

    let bank = TestBank::open(bank.disk.copy_after_power_loss(), &bank.genesis).unwrap();
    // The newest certificate was not synced.
    bank.store.get_reader().record_certified(certify_checkpoint(bank.store.get_checkpoint())).unwrap();
    let mut archiver = open_archiver(&bank, &storage);
    assert_eq!(bank.store.get_reader().start_backfill().unwrap().unwrap().get_missing_heights(), missing_heights);
    archive_all(&mut peer_archiver).unwrap();
    peer.copy_gap(&bank).unwrap();
    finish_recovery(&bank, &mut archiver, &peer);
    // Each block is a segment, and the last block of the gap is copied.
    assert!(storage.list_segments() == peer.storage.list_segments()[..75]);
    assert!(read_with_archive(&bank) == read_all_tables(&peer.reference));
}

#[test]
fn completes_an_adoption_after_a_power_loss_at_every_write() {
    let peer = Peer::new();
    let (installed, expected) = (peer.install_snapshot(), read_all_tables(&peer.reference));
    let run_until_failure = |write_count: Option<u64>| {
        let (bank, storage) = (installed.restart_copy(), Arc::default());
        let (_archiver, first_count) = (open_archiver(&bank, &storage), bank.disk.get_write_count());
        write_count.inspect(|count| bank.disk.fail_writes_from(first_count + count, io::ErrorKind::Other));
        assert_eq!(peer.copy_gap(&bank).is_ok(), write_count.is_none());
        (bank.disk.get_write_count() - first_count, bank, storage)
    };
    (0..run_until_failure(None).0).run_on_threads(|write_count| {
        let (_, bank, storage) = run_until_failure(Some(write_count));
        let bank = TestBank::open(bank.disk.copy_after_torn_writes(write_count), &bank.genesis).unwrap();
        let mut archiver = open_archiver(&bank, &storage);
        peer.copy_gap(&bank).unwrap();
        finish_recovery(&bank, &mut archiver, &peer);
        assert!(read_with_archive(&bank) == expected, "write_count is {write_count}");
        assert!(storage.list_segments() == peer.storage.list_segments(), "write_count is {write_count}");
    });
}

#[test]
fn refuses_the_segments_of_another_ledger_history() {
    let peer = Peer::new();
    let mut fork = TestBank::with_escrow_key();
    for index in 0..12 {
        fork.commit_block(400, fork.create_payments(500 + 5 * index..505 + 5 * index));
    }
    let certified = certify_snapshot(&fork);
    fork.commit_block(1, fork.create_payments(100..103));
    let bank = catch_up(TestBank::at_genesis(), &fork, &certified).unwrap();
    let _archiver = open_archiver(&bank, &Arc::default());
    let mut backfill = bank.store.get_reader().start_backfill().unwrap().unwrap();
    let query = backfill.create_part_query(GapPartKind::Segments, 0..1);
    assert_eq!(peer.find_answer(GetSnapshotPart::GapPart(query.clone())), None);

    let end = peer.certified.id.checkpoint;
    let other_query = GapQuery { end_height: end.height, end_hash: end.compute_hash(), ..query.clone() };
    let answer = peer.find_answer(GetSnapshotPart::GapPart(other_query)).unwrap();
    for answer in [&answer[..], &answer[..answer.len() - 1], &[]] {
        assert!(matches!(backfill.import_part(&query, answer), Err(ImportError::InvalidChunk(_))));
    }
    assert!(!backfill.is_copying());
}

#[test]
fn adopts_nothing_before_its_own_blocks_are_archived_or_without_a_mounted_archive() {
    let (blocks, _) = create_history();
    let (peer, mut bank, storage) = (Peer::new(), TestBank::with_escrow_key(), Arc::<MemoryStorage>::default());
    bank.store.execute_blocks(blocks[..4].to_vec()).unwrap();
    let bank = catch_up(bank, &peer.reference, &peer.certified).unwrap();
    let mut archiver = open_archiver(&bank, &storage);
    let mut backfill = bank.store.get_reader().start_backfill().unwrap().unwrap();
    let long_retention = ArchiveOptions { retention: Duration::from_secs(3_600), ..OPTIONS };
    assert_eq!(backfill.get_adoption_status(long_retention), AdoptionStatus::Forbidden);
    assert_eq!(backfill.get_adoption_status(OPTIONS), AdoptionStatus::WaitingForArchive);
    archive_all(&mut archiver).unwrap();
    assert_eq!(backfill.get_adoption_status(OPTIONS), AdoptionStatus::Permitted);

    let objects = std::mem::take(&mut *storage.objects.lock());
    let index = backfill.get_next_index(GapPartKind::Segments);
    let query = backfill.create_part_query(GapPartKind::Segments, index..index + 1);
    let answer = peer.find_answer(GetSnapshotPart::GapPart(query.clone())).unwrap();
    assert!(!backfill.import_part(&query, &answer).unwrap() && storage.objects.lock().is_empty());

    *storage.objects.lock() = objects;
    drop(backfill);
    peer.copy_gap(&bank).unwrap();
    finish_recovery(&bank, &mut archiver, &peer);
    assert!(read_with_archive(&bank) == read_all_tables(&peer.reference));
}
