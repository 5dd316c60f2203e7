//! Archives that are unmounted, lost or rewritten, and history that only an archive still has.

use super::*;
use septet_store::Backfill;

#[test]
fn writes_nothing_beneath_a_volume_that_was_mounted_after_the_first_probe() {
    let (_, bank) = create_history();
    let storage = Arc::new(MemoryStorage::default());
    let mut archiver = create_archiver(&bank, &storage);
    archiver.probe_storage().unwrap();
    let hidden_objects = std::mem::take(&mut *storage.objects.lock());
    assert!(archiver.archive_segment().unwrap());
    *storage.objects.lock() = hidden_objects.clone();
    for error in [archiver.probe_storage().unwrap_err(), archiver.archive_segment().unwrap_err()] {
        assert!(error.to_string().contains("mount it"), "{error}");
    }
    assert!(*storage.objects.lock() == hidden_objects);
}

#[test]
fn repairs_damage_that_was_reported_during_an_outage() {
    let (_, reference) = create_history();
    let (bank, storage) = create_archived_bank(&reference);
    let archiver = create_archiver(&bank, &storage);
    let (name, _) = storage.list_segments().remove(1);
    storage.objects.lock().remove(&name);
    read_with_archive(&bank);
    *storage.fault.lock() = Some(Fault::Unreachable);
    assert!(archiver.start_repair().is_err());
    *storage.fault.lock() = None;
    assert_eq!(run_repairs(&archiver, &reference), 1);
}

#[test]
fn names_the_archived_entries_to_an_audit_during_an_outage() {
    let (bank, storage) = create_archived_bank(&create_history().1);
    *storage.fault.lock() = Some(Fault::Unreachable);
    let reader = bank.store.get_reader();
    let error = reader.diagnose_unavailable_history(&GetBlocks { first_height: Height(1) }.into());
    let QueryError::ArchiveUnavailable { entry_count, .. } = error else { panic!("{error}") };
    let can_read = |sequence| {
        reader.answer_from_archive(ListEntries { first_sequence: Sequence(sequence), max_count: 1 }.into()).is_ok()
    };
    assert!(!can_read(entry_count - 1) && can_read(entry_count));
}

#[test]
fn reads_the_objects_that_a_store_with_another_segment_size_has_overwritten() {
    let (_, mut reference) = create_history();
    for first_index in [100, 200, 300] {
        reference.commit_block(2_000, reference.create_payments(first_index..first_index + 20));
    }
    let (bank, storage) = create_archived_bank(&reference);
    let segments = storage.list_segments();
    let (other, options) = (reference.restart_copy(), ArchiveOptions { segment_size: 4_096, ..OPTIONS });
    archive_all(&mut Archiver::new(other.store.get_reader(), storage.clone(), options)).unwrap();
    assert!(segments.iter().any(|(name, object)| storage.objects.lock()[name] != object));
    assert!(read_with_archive(&bank) == read_all_tables(&reference));
}

/// Returns a bank that has installed a snapshot, its backfill, a peer, and the archive of the bank's previous store.
fn create_replaced_bank() -> (TestBank, Backfill, TestBank, Arc<MemoryStorage>) {
    let (mut peer, certified) = create_peer();
    for first_index in [200, 300, 400] {
        peer.commit_block(2_000, peer.create_payments(first_index..first_index + 20));
    }
    let (_, storage) = create_archived_bank(&peer);
    let bank = catch_up(TestBank::at_genesis(), &peer, &certified).unwrap();
    create_archiver(&bank, &storage);
    let backfill = bank.store.get_reader().start_backfill().unwrap().unwrap();
    (bank, backfill, peer, storage)
}

#[test]
fn fills_a_gap_from_the_archive_of_the_previous_store() {
    let (bank, mut backfill, peer, _) = create_replaced_bank();
    while backfill.get_query().is_some() {
        backfill.import_archived_blocks().unwrap();
    }
    assert!(!bank.store.get_reader().has_gap() && read_all_tables(&bank) == read_all_tables(&peer));
}

#[test]
fn restores_no_block_from_a_damaged_or_false_object() {
    let (_, mut backfill, _, storage) = create_replaced_bank();
    let objects = storage.objects.lock().clone();
    for suffix in [".segment", ".proof"] {
        let matches = Vec::from_iter(objects.iter().filter(|(name, _)| name.ends_with(suffix)));
        let (name, object) = matches[0];
        for damaged in [flip_bit(object, 20), flip_bit(object, 500), object.slice(..400), matches[1].1.clone()] {
            storage.objects.lock().insert(name.clone(), damaged);
            let result = backfill.import_archived_blocks();
            assert!(matches!(result, Err(ArchiveError::MissingBlock { height: Height(1), .. })), "{name}");
        }
        *storage.objects.lock() = objects.clone();
    }
    backfill.import_archived_blocks().unwrap();
}

#[test]
fn serves_the_restored_blocks_while_later_ones_are_missing() {
    let (bank, mut backfill, ..) = create_replaced_bank();
    let mut receiver = TestBank::at_genesis();
    for _ in 0..3 {
        backfill.import_archived_blocks().unwrap();
        assert!(bank.store.get_reader().has_gap());
        receiver.store.import_chunk(bank.run_query(receiver.store.get_transfer_query())).unwrap();
        assert_eq!(receiver.store.get_checkpoint().height + 1, backfill.get_missing_heights().start);
    }
}

#[test]
fn adds_the_proofs_that_an_archive_lacks() {
    let (_, reference) = create_history();
    let (bank, storage) = create_archived_bank(&reference);
    let objects = storage.objects.lock().clone();
    storage.objects.lock().retain(|name, _| !name.ends_with(".proof"));
    assert!(*storage.objects.lock() != objects);
    scan_and_repair(&create_archiver(&bank, &storage), &reference);
    assert!(*storage.objects.lock() == objects);
}

#[test]
fn rewrites_segments_and_proofs_whose_reads_fail() {
    let (_, reference) = create_history();
    let (bank, storage) = create_archived_bank(&reference);
    let objects = storage.objects.lock().clone();
    for suffix in [".proof", ".segment"] {
        let names = objects.keys().filter(|name| name.ends_with(suffix));
        storage.objects.lock().extend(names.map(|name| (name.clone(), UNREADABLE_OBJECT)));
        scan_and_repair(&create_archiver(&bank, &storage), &reference);
        assert!(*storage.objects.lock() == objects, "{suffix}");
    }
}

#[test]
fn refills_a_truncated_segment() {
    let (_, reference) = create_history();
    let (bank, storage) = create_archived_bank(&reference);
    let objects = storage.objects.lock().clone();
    let (name, object) = storage.list_segments().remove(1);
    let probe_name = format!("{}/probe", bank.genesis.get_ledger_id());
    storage.objects.lock().extend([(name, object.slice(..object.len() - 1)), (probe_name, "refill".into())]);
    let mut archiver = create_archiver(&bank, &storage);
    archiver.probe_storage().unwrap();
    while bank.store.get_reader().is_refilling_archive() {
        archiver.run_refill_step().unwrap();
        run_repairs(&archiver, &reference);
    }
    assert!(*storage.objects.lock() == objects);
}

#[test]
fn refills_missing_and_truncated_proofs() {
    let (_, reference) = create_history();
    let (bank, storage) = create_archived_bank(&reference);
    let objects = storage.objects.lock().clone();
    let (name, proof) = objects.iter().find(|(name, _)| name.ends_with(".proof")).unwrap();
    let probe_name = format!("{}/probe", bank.genesis.get_ledger_id());
    storage.objects.lock().retain(|name, _| !name.ends_with(".proof"));
    storage.objects.lock().extend([(name.clone(), proof.slice(..proof.len() - 1)), (probe_name, "refill".into())]);
    let mut archiver = create_archiver(&bank, &storage);
    archiver.probe_storage().unwrap();
    storage.read_errors.lock().push((".proof", io::ErrorKind::TimedOut));
    for _ in 0..2 {
        archiver.run_refill_step().unwrap();
    }
    assert!(!bank.store.get_reader().is_refilling_archive());
    assert!(*storage.objects.lock() == objects, "the refill has ended without the proofs");
}

#[test]
fn refills_a_lost_or_outdated_archive_without_reads_and_across_a_restart() {
    let (_, reference) = create_history();
    for is_lost in [true, false] {
        let (bank, storage) = create_archived_bank(&reference);
        let objects = storage.objects.lock().clone();
        if is_lost {
            *storage.objects.lock() = [(format!("{}/probe", bank.genesis.get_ledger_id()), "any text".into())].into();
        } else {
            storage.list_segments()[1..].iter().for_each(|(name, _)| drop(storage.objects.lock().remove(name)));
        }
        create_archiver(&bank, &storage).probe_storage().unwrap();
        let bank = bank.restart_copy();
        assert!(bank.store.get_reader().is_archive_unconfirmed());
        let mut archiver = create_archiver(&bank, &storage);
        archiver.probe_storage().unwrap();
        for _ in 0..2 {
            assert!(bank.store.get_reader().is_refilling_archive());
            archiver.run_refill_step().unwrap();
            run_repairs(&archiver, &reference);
        }
        assert!(!bank.store.get_reader().is_refilling_archive() && *storage.objects.lock() == objects);
        assert!(!bank.store.get_reader().is_archive_unconfirmed());
    }
}
