//! The copies of snapshots in the archive, and installs from them.

use crate::{
    archive::{MemoryStorage, archive_all, create_archiver, flip_bit},
    recovery::read_all_tables,
    snapshots::{catch_up, certify_snapshot, create_peer, fill_gap},
    test_bank::*,
};
use septet_ledger::CertifiedSnapshot;
use septet_store::{ArchivedSnapshot, Archiver, ImportError};
use std::{io::ErrorKind, sync::Arc};

/// Returns the number of steps.
pub fn upload_snapshot(archiver: &mut Archiver) -> usize {
    std::iter::repeat_with(|| archiver.upload_snapshot_part().unwrap()).take_while(|&has_step| has_step).count()
}

pub fn open_snapshot(bank: &TestBank, storage: &Arc<MemoryStorage>) -> Option<ArchivedSnapshot> {
    ArchivedSnapshot::open(storage.clone(), &bank.genesis.get_ledger_id())
}

/// Returns the bank at the height of `snapshot`, and the number of queries that it has made.
pub fn install_archived(mut bank: TestBank, snapshot: &ArchivedSnapshot) -> anyhow::Result<(TestBank, usize)> {
    let mut query_count = 0;
    for mut task in bank.store.start_install(snapshot.get_certified().clone(), &snapshot.read_description()?)?.tasks {
        while let Some(query) = task.get_query() {
            task.import_answer(&snapshot.answer_query(&query)?)?;
            query_count += 1;
        }
    }
    bank.store = bank.store.finish_install()?;
    Ok((bank, query_count))
}

/// Adds `payment_count` payments, and offers the snapshot after them.
fn grow_ledger(bank: &mut TestBank, payment_count: u64) -> CertifiedSnapshot {
    let first_index = 1_000 * bank.store.get_checkpoint().height.0;
    bank.commit_block(1, bank.create_payments(first_index..first_index + payment_count));
    let certified = certify_snapshot(bank);
    bank.store.get_reader().record_certified_snapshot(certified.clone()).unwrap();
    certified
}

/// Returns a peer, and the archive of a bank that has executed the same blocks.
fn create_archive() -> (TestBank, Archiver, Arc<MemoryStorage>) {
    let (peer, certified) = create_peer();
    let (bank, storage) = (peer.restart_copy(), Arc::default());
    bank.store.get_reader().record_certified_snapshot(certified).unwrap();
    let mut archiver = create_archiver(&bank, &storage);
    assert_eq!(upload_snapshot(&mut archiver), 0, "no history is older than the retention period");
    archive_all(&mut archiver).unwrap();
    assert!(upload_snapshot(&mut archiver) > 2);
    (peer, archiver, storage)
}

#[test]
fn installs_from_the_archive_and_then_only_the_later_keys_from_a_peer() {
    let (mut peer, _, storage) = create_archive();
    let snapshot = open_snapshot(&peer, &storage).unwrap();
    let newest = grow_ledger(&mut peer, 20);
    peer.commit_block(1, peer.create_payments(200..201));
    for bank in [TestBank::at_genesis(), TestBank::with_escrow_key()] {
        let (bank, _) = install_archived(bank, &snapshot).unwrap();
        assert!(bank.store.get_reader().start_backfill().unwrap().is_none());
        assert!(bank.store.should_install(&newest.id.checkpoint));
        let bank = catch_up(bank, &peer, &newest).unwrap();
        fill_gap(&bank, &peer).unwrap();
        assert!(read_all_tables(&bank) == read_all_tables(&peer));
    }
}

#[test]
fn refuses_every_damaged_or_missing_object() {
    let (peer, _, storage) = create_archive();
    let objects = storage.objects.lock().clone();
    for (name, object) in objects.iter().filter(|(name, _)| name.contains("/snapshots/")) {
        for damaged in [None, Some(flip_bit(object, 0)), Some(flip_bit(object, object.len() - 1))] {
            let mut objects = objects.clone();
            objects.remove(name);
            objects.extend(damaged.map(|damaged| (name.clone(), damaged)));
            *storage.objects.lock() = objects;
            let Some(snapshot) = open_snapshot(&peer, &storage) else { continue };
            let error = install_archived(TestBank::at_genesis(), &snapshot).err().expect(name);
            assert!(!matches!(error.downcast_ref(), Some(ImportError::Store(_))), "{name}: {error}");
        }
    }
}

#[test]
fn keeps_a_complete_copy_at_every_step_and_writes_one_only_after_growth() {
    let (mut bank, certified) = create_peer();
    let storage = Arc::default();
    let mut archiver = create_archiver(&bank, &storage);
    bank.store.get_reader().record_certified_snapshot(certified.clone()).unwrap();
    archive_all(&mut archiver).unwrap();
    upload_snapshot(&mut archiver);
    let mut previous = certified;
    for _ in 0..2 {
        let newest = grow_ledger(&mut bank, 40);
        while open_snapshot(&bank, &storage).unwrap().get_certified() != &newest {
            let (installed, _) =
                install_archived(TestBank::at_genesis(), &open_snapshot(&bank, &storage).unwrap()).unwrap();
            assert_eq!(installed.store.get_checkpoint(), previous.id.checkpoint);
            assert!(archiver.upload_snapshot_part().unwrap());
        }
        previous = newest;
    }
    grow_ledger(&mut bank, 16);
    assert_eq!(upload_snapshot(&mut archiver), 0);
    assert_eq!(upload_snapshot(&mut create_archiver(&bank, &storage)), 0);
}

#[test]
fn overwrites_no_copy_whose_header_cannot_be_read() {
    let (mut bank, _, storage) = create_archive();
    let mut archiver = create_archiver(&bank, &storage);
    archive_all(&mut archiver).unwrap();
    grow_ledger(&mut bank, 40);
    let objects = storage.objects.lock().clone();
    *storage.unreadable_suffix.lock() = Some("0/header");
    assert!(archiver.upload_snapshot_part().is_err() && *storage.objects.lock() == objects);
}

/// Completes the due upload, and checks before each step that the archive has a copy from which a bank can install.
fn upload_and_check_installs(bank: &TestBank, archiver: &mut Archiver, storage: &Arc<MemoryStorage>) {
    loop {
        let snapshot = open_snapshot(bank, storage).expect("the archive has no copy");
        install_archived(TestBank::at_genesis(), &snapshot).expect("the archive has no complete copy");
        if !archiver.upload_snapshot_part().unwrap() {
            return;
        }
    }
}

/// Returns a bank whose next copy is due, with its archiver and an archive that has one copy.
fn create_outdated_archive() -> (TestBank, Archiver, Arc<MemoryStorage>) {
    let (mut bank, _, storage) = create_archive();
    let mut archiver = create_archiver(&bank, &storage);
    archive_all(&mut archiver).unwrap();
    grow_ledger(&mut bank, 40);
    (bank, archiver, storage)
}

#[test]
fn keeps_the_only_copy_after_transient_errors_of_its_header() {
    for kind in [ErrorKind::Other, ErrorKind::PermissionDenied] {
        for suffixes in [&["0/header"; 2][..], &["0/header", "0/header", "1/header", "1/header"]] {
            let (bank, mut archiver, storage) = create_outdated_archive();
            *storage.read_errors.lock() = suffixes.iter().map(|&suffix| (suffix, kind)).collect();
            archiver.upload_snapshot_part().unwrap();
            storage.read_errors.lock().clear();
            upload_and_check_installs(&bank, &mut archiver, &storage);
            let height = open_snapshot(&bank, &storage).unwrap().get_certified().id.checkpoint.height;
            assert_eq!(height, bank.store.get_checkpoint().height);
        }
    }
}

#[test]
fn keeps_the_only_copy_after_transient_errors_in_the_scan() {
    for suffix in ["description", "pages", ".keys"] {
        let (peer, mut archiver, storage) = create_archive();
        *storage.read_errors.lock() = vec![(suffix, ErrorKind::Other); 2];
        let mut scan = archiver.start_scan(0);
        while archiver.run_scan_step(&mut scan).unwrap() {}
        assert!(storage.read_errors.lock().is_empty());
        upload_and_check_installs(&peer, &mut archiver, &storage);
    }
}

#[test]
fn resumes_an_interrupted_upload_in_its_slot_after_transient_errors() {
    let (mut bank, mut archiver, storage) = create_outdated_archive();
    upload_snapshot(&mut archiver);
    grow_ledger(&mut bank, 60);
    assert!(archiver.upload_snapshot_part().unwrap());
    let mut archiver = create_archiver(&bank, &storage);
    *storage.read_errors.lock() = vec![("1/header", ErrorKind::Other); 2];
    archiver.upload_snapshot_part().unwrap();
    upload_and_check_installs(&bank, &mut archiver, &storage);
}

#[test]
fn writes_a_copy_if_both_headers_remain_unreadable() {
    let (bank, mut archiver, storage) = create_outdated_archive();
    for index in 0..2 {
        let name = format!("{}/snapshots/{index}/header", bank.genesis.get_ledger_id());
        storage.objects.lock().insert(name, crate::archive::UNREADABLE_OBJECT);
    }
    assert!((0..100).any(|_| upload_snapshot(&mut archiver) > 0));
    install_archived(TestBank::at_genesis(), &open_snapshot(&bank, &storage).unwrap()).unwrap();
}

#[test]
fn replaces_a_copy_of_which_any_object_is_lost_or_altered() {
    let (peer, mut archiver, storage) = create_archive();
    let objects = storage.objects.lock().clone();
    for (name, object) in objects.iter().filter(|(name, _)| name.contains("/snapshots/")) {
        for damaged in [None, Some(flip_bit(object, object.len() - 1)), Some(crate::archive::UNREADABLE_OBJECT)] {
            *storage.objects.lock() = objects.clone();
            storage.objects.lock().remove(name);
            storage.objects.lock().extend(damaged.map(|damaged| (name.clone(), damaged)));
            let mut scan = archiver.start_scan(0);
            while archiver.run_scan_step(&mut scan).unwrap() {}
            archiver.probe_storage().unwrap();
            upload_snapshot(&mut archiver);
            install_archived(TestBank::at_genesis(), &open_snapshot(&peer, &storage).expect(name)).expect(name);
        }
    }
}
