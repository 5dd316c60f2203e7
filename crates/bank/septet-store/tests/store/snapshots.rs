//! Certified snapshots: their digests, their install from banks that may lie, and the backfill of skipped blocks.

use crate::threads::RunOnThreads as _;
use crate::{
    archive::{Fault, MemoryStorage, archive_all, create_archiver},
    archived_snapshots::{install_archived, open_snapshot, upload_snapshot},
    consortium::*,
    recovery::{create_history, read_all_tables},
    test_bank::*,
};
use septet_crypto::{Digest, Nullifier, TileId};
use septet_ledger::{
    CertifiedSnapshot, Height, Operation, PaymentReference, Rejection, Sequence, SnapshotId,
    execution::{Block, Outcome, PaymentProbe},
    view::*,
};
use septet_store::{Disk, ImportError, Install, InstallTask, MemoryDisk, Reader, Store, StoreError, StoreOptions};
use std::{io, sync::Arc, time::Duration};

/// Hashes the newest snapshot of `reader`.
fn hash_snapshot(reader: &Reader) -> SnapshotId {
    let mut builder = reader.start_snapshot().unwrap().expect("a snapshot is due");
    std::iter::repeat_with(|| builder.run_step().unwrap()).flatten().next().unwrap()
}

pub fn certify_snapshot(bank: &TestBank) -> CertifiedSnapshot {
    sign_snapshot(hash_snapshot(&bank.store.get_reader()))
}

pub fn read_description(peer: &TestBank, certified: &CertifiedSnapshot) -> Vec<u8> {
    let read_part =
        |offset| peer.run_query(GetSnapshotPart::Description { height: certified.id.checkpoint.height, offset });
    (0..certified.id.description_size).step_by(RESULT_SIZE_TARGET).flat_map(read_part).collect()
}

pub fn run_task_with_false_answers(mut task: InstallTask, peer: &Reader) {
    while let Some(query) = task.get_query() {
        let answer = peer.run_query(query).unwrap();
        let flip_bit = |index: usize| [&answer[..index], &[answer[index] ^ 1], &answer[index + 1..]].concat();
        let last_index = answer.len() - 1;
        for false_answer in [flip_bit(0), flip_bit(1), flip_bit(last_index), answer[..last_index].into(), Vec::new()] {
            assert!(matches!(task.import_answer(&false_answer), Err(ImportError::InvalidChunk(_))));
        }
        task.import_answer(&answer).unwrap();
    }
}

fn run_tasks(install: Install, peer: &TestBank) -> Result<(), ImportError> {
    for mut task in install.tasks {
        while let Some(query) = task.get_query() {
            task.import_answer(&peer.run_query(query))?;
        }
    }
    Ok(())
}

/// Does what is left of the install of `certified`.
fn install_snapshot(
    mut bank: TestBank,
    peer: &TestBank,
    certified: &CertifiedSnapshot,
) -> Result<TestBank, ImportError> {
    if bank.store.should_install(&certified.id.checkpoint) {
        let install = match bank.store.resume_install()? {
            Some(install) => install,
            None => bank.store.start_install(certified.clone(), &read_description(peer, certified))?,
        };
        run_tasks(install, peer)?;
        bank.store = bank.store.finish_install()?;
    }
    Ok(bank)
}

/// Does what is left of the install of `certified` and of the blocks after it.
pub fn catch_up(bank: TestBank, peer: &TestBank, certified: &CertifiedSnapshot) -> Result<TestBank, ImportError> {
    let mut bank = install_snapshot(bank, peer, certified)?;
    while !bank.store.import_chunk(peer.run_query(bank.store.get_transfer_query()))?.is_complete {}
    Ok(bank)
}

pub fn fill_gap(bank: &TestBank, peer: &TestBank) -> Result<(), ImportError> {
    let Some(mut backfill) = bank.store.get_reader().start_backfill()? else { return Ok(()) };
    while let Some(query) = backfill.get_query() {
        backfill.import_chunk(peer.run_query(query))?;
    }
    Ok(())
}

/// Archives the first blocks before their tags are indexed, and writes the others while the archive is unreachable.
fn fill_gap_while_archiving(bank: &TestBank, peer: &TestBank) {
    let (reader, storage) = (bank.store.get_reader(), Arc::<MemoryStorage>::default());
    let (retention, max_size) = (Duration::from_secs(1), 32 << 20);
    let mut backfill = reader.start_backfill().unwrap().unwrap();
    while !backfill.is_ahead_of_archive(retention, max_size) {
        backfill.import_chunk(peer.run_query(backfill.get_query().unwrap())).unwrap();
    }
    assert!(!backfill.is_ahead_of_archive(Duration::from_secs(60), max_size));
    archive_all(&mut create_archiver(bank, &storage)).unwrap();
    assert!(!backfill.is_ahead_of_archive(retention, max_size));
    *storage.fault.lock() = Some(Fault::Unreachable);
    while !backfill.get_missing_heights().is_empty() {
        backfill.import_chunk(peer.run_query(backfill.get_query().unwrap())).unwrap();
    }
    assert!(reader.has_gap());
    *storage.fault.lock() = None;
    backfill.import_chunk(peer.run_query(backfill.get_query().unwrap())).unwrap();
    assert!(!reader.has_gap());
}

/// Returns the bank of [`create_history`] after one more block, with its snapshot below that block.
pub fn create_peer() -> (TestBank, CertifiedSnapshot) {
    let (_, mut peer) = create_history();
    let certified = certify_snapshot(&peer);
    peer.commit_block(1, peer.create_payments(100..103));
    (peer, certified)
}

fn read_streams(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    let read_file = |name: String| {
        let file = disk.open_file(&name).unwrap();
        let mut bytes = vec![0; file.get_size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        (name, bytes)
    };
    let is_stream = |name: &String| name.ends_with(".000000") && !name.starts_with("keys") && !name.starts_with("tags");
    disk.list_files().unwrap().into_iter().filter(is_stream).map(read_file).collect()
}

#[test]
fn computes_one_digest_whatever_the_runs_and_the_earlier_snapshots() {
    let (blocks, reference) = create_history();
    let expected = hash_snapshot(&reference.store.get_reader());

    let mut incremental = TestBank::with_escrow_key();
    let mut ids = Vec::new();
    for block in blocks {
        incremental.commit_block(400, block.operations);
        let reader = incremental.store.get_reader();
        ids.extend(reader.is_snapshot_due().then(|| hash_snapshot(&reader)));
    }
    assert!(ids.len() > 2);
    assert_eq!(ids.last(), Some(&expected));

    let options = StoreOptions { certified_snapshot_interval: 16, ..StoreOptions::default() };
    let mut replica = Store::open_on(Arc::new(MemoryDisk::default()), reference.genesis.clone(), options).unwrap();
    replica.import_chunk(reference.run_query(replica.get_transfer_query())).unwrap();
    assert_eq!(hash_snapshot(&replica.get_reader()), expected);
}

#[test]
fn refuses_false_snapshots_and_parts() {
    let (peer, certified) = create_peer();
    let frame = read_description(&peer, &certified);
    let mut bank = TestBank::at_genesis();
    let alterations: [fn(&mut CertifiedSnapshot, &mut Vec<u8>); 4] = [
        |certified, _| certified.signatures.0.retain(|&signer, _| signer != BANK_1),
        |certified, _| certified.id.digest = Digest::default(),
        |certified, _| certified.id.checkpoint.entry_count += 1,
        |_, frame| frame[30] ^= 1,
    ];
    let write_count = bank.disk.get_write_count();
    for alter in alterations {
        let (mut certified, mut frame) = (certified.clone(), frame.clone());
        alter(&mut certified, &mut frame);
        assert!(matches!(bank.store.start_install(certified, &frame), Err(ImportError::InvalidChunk(_))));
    }
    assert_eq!(bank.disk.get_write_count(), write_count);

    let tasks = bank.store.start_install(certified.clone(), &frame).unwrap().tasks;
    tasks.into_iter().for_each(|task| run_task_with_false_answers(task, &peer.store.get_reader()));
    assert_eq!(bank.store.finish_install().unwrap().get_checkpoint(), certified.id.checkpoint);
}

#[test]
fn executes_and_certifies_before_the_backfill_and_never_answers_from_the_gap() {
    let (mut peer, certified) = create_peer();
    let mut bank = catch_up(TestBank::at_genesis(), &peer, &certified).unwrap();
    let spent = create_payment_body(peer.store.get_state(), 7);
    let mut operations = peer.create_payments(200..230);
    operations.push(Operation::Payment(spent.clone()));
    let executed = bank.commit_block(1, operations.clone());
    assert_eq!(executed, peer.commit_block(1, operations));
    assert_eq!(executed.outcomes[30], Outcome::Rejected(Rejection::SpentNullifier));
    assert_eq!(certify_snapshot(&bank), certify_snapshot(&peer));

    let new_entries =
        GetEntries { sequences: vec![Sequence(certified.id.checkpoint.entry_count)], certified_checkpoint: None };
    assert_eq!(bank.run_query(new_entries.clone()), peer.run_query(new_entries));
    let new_blocks = GetBlocks { first_height: certified.id.checkpoint.height + 1 };
    assert_eq!(bank.run_query(new_blocks), peer.run_query(new_blocks));
    let probes = [spent, create_payment_body(peer.store.get_state(), 999)]
        .map(|body| PaymentProbe::new(&body, body.compute_hash()));
    assert_eq!(bank.run_query(CheckPayments(probes.into())), [PaymentCheck::Unknown, PaymentCheck::Admissible]);
    let answers = read_all_tables(&bank);
    assert_eq!(answers[..4], vec![Err(QueryError::HistoryUnavailable); 4]);
    for (answer, expected) in answers.iter().zip(read_all_tables(&peer)) {
        assert!(*answer == expected || *answer == Err(QueryError::HistoryUnavailable));
    }
    let old_checkpoint = peer.store.get_reader().get_checkpoint(Height(2)).unwrap().unwrap();
    bank.store.get_reader().record_certified(certify_checkpoint(old_checkpoint)).unwrap();

    fill_gap(&bank, &peer).unwrap();
    assert!(read_all_tables(&bank) == read_all_tables(&peer));
    assert!(read_streams(&bank.disk) == read_streams(&peer.disk));
}

#[test]
fn answers_from_fetched_entries_before_the_backfill() {
    let (peer, certified) = create_peer();
    let reader = catch_up(TestBank::at_genesis(), &peer, &certified).unwrap().store.get_reader();
    let accounts = vec![derive_account(0), derive_account(1)];
    assert_eq!(reader.run_query(FindAccounts(accounts.clone())), Ok(peer.run_query(FindAccounts(accounts.clone()))));

    let order_id = peer.run_query(ListOrders { first_index: 0 })[0].order_id;
    let entries = peer.run_query(ListEntries { first_sequence: Sequence(0), max_count: 100 });
    let mut references = Vec::from_iter(entries.iter().map(|(entry, _)| entry.to_reference()));
    references.push(PaymentReference { sequence: Sequence(1_000), ..references[0] });
    let queries: [Query; 6] = [
        GetOrderOutcomes(order_id).into(),
        FindOperations(vec![order_id.0, Digest::default()]).into(),
        FindRegistrations(accounts).into(),
        GetOrder(order_id).into(),
        GetWalletOperation(Sequence(6)).into(),
        ResolveReferences(references).into(),
    ];
    for query in queries {
        assert_eq!(reader.answer(query.clone()), Err(QueryError::HistoryUnavailable));
        let sequences = reader.list_required_entries(&query).unwrap().unwrap();
        let ProvenEntries { certified_checkpoint, entries } =
            peer.run_query(GetEntries { sequences, certified_checkpoint: None });
        let entries = entries.into_iter().map(|proven| proven.into_committed(certified_checkpoint.clone())).collect();
        assert_eq!(reader.answer_with_entries(query.clone(), entries), peer.store.get_reader().answer(query));
    }
}

#[test]
fn names_the_gap_only_for_a_query_that_needs_it() {
    let (peer, certified) = create_peer();
    let bank = catch_up(TestBank::with_escrow_key(), &peer, &certified).unwrap();
    let (first_sequence, last_sequence) = (Sequence(5), Sequence(certified.id.checkpoint.entry_count - 1));
    let diagnose_entry =
        |sequence| bank.store.get_reader().diagnose_unavailable_history(&GetWalletOperation(sequence).into());
    assert_eq!(diagnose_entry(last_sequence), QueryError::HistoryIncomplete { first_sequence, last_sequence });
    assert_eq!(diagnose_entry(Sequence(4)), QueryError::HistoryUnavailable);
    fill_gap(&bank, &peer).unwrap();
    assert_eq!(diagnose_entry(last_sequence), QueryError::HistoryUnavailable);
}

#[test]
fn offers_an_installable_snapshot_after_power_loss_at_every_write_of_the_next() {
    let publish_snapshot = |bank: &TestBank| -> Result<SnapshotId, StoreError> {
        let reader = bank.store.get_reader();
        let mut builder = reader.start_snapshot()?.expect("a snapshot is due");
        let id = std::iter::repeat_with(|| builder.run_step()).find_map(Result::transpose).unwrap()?;
        let certified = sign_snapshot(id);
        reader.record_signed_snapshot(id, certified.signatures.0[&BANK_1])?;
        reader.record_certified_snapshot(certified).map(|()| id)
    };
    let add_payments = |mut bank: TestBank, first_index: u64| {
        bank.commit_block(1, bank.create_payments(first_index..first_index + 16));
        bank
    };
    // The third snapshot also removes the description of the first.
    let initial = add_payments(create_peer().0, 200);
    publish_snapshot(&initial).unwrap();
    let reference = add_payments(initial.restart_copy(), 300);
    let first_write = reference.disk.get_write_count();
    publish_snapshot(&reference).unwrap();
    let write_counts = first_write..reference.disk.get_write_count();
    assert!(write_counts.clone().count() > 8, "write_counts is {write_counts:?}");
    let expected = publish_snapshot(&add_payments(reference, 400)).unwrap();
    write_counts.run_on_threads(|write_count| {
        let bank = add_payments(initial.restart_copy(), 300);
        bank.disk.fail_writes_from(write_count, io::ErrorKind::StorageFull);
        assert!(matches!(publish_snapshot(&bank), Err(StoreError::DiskFull { .. })), "write_count is {write_count}");
        for disk in [bank.disk.copy_after_power_loss(), bank.disk.copy_after_torn_writes(write_count)] {
            let recovered = add_payments(TestBank::open(disk, &bank.genesis).unwrap(), 400);
            let offered = recovered.run_query(GetSnapshotStatus).certified.unwrap();
            let installed = install_snapshot(TestBank::at_genesis(), &recovered, &offered).unwrap();
            assert_eq!(installed.store.get_checkpoint(), offered.id.checkpoint);
            assert_eq!(publish_snapshot(&recovered).unwrap(), expected, "write_count is {write_count}");
        }
    });
}

#[test]
fn recovers_from_power_loss_at_every_write_of_two_installs_and_backfill() {
    let (mut peer, first_snapshot) = create_peer();
    peer.commit_block(1, peer.create_payments(200..216));
    let second_snapshot = certify_snapshot(&peer);
    peer.commit_block(1, peer.create_payments(216..217));
    let expected = read_all_tables(&peer);
    let mut outdated = TestBank::with_escrow_key();
    outdated.commit_block(400, create_history().0.remove(0).operations);
    let recover = |bank| {
        let bank = catch_up(install_snapshot(bank, &peer, &first_snapshot)?, &peer, &second_snapshot)?;
        fill_gap(&bank, &peer).map(|()| bank)
    };
    let first_write = outdated.restart_copy().disk.get_write_count();
    let last_write = recover(outdated.restart_copy()).unwrap().disk.get_write_count();
    (first_write..last_write).run_on_threads(|write_count| {
        let bank = outdated.restart_copy();
        let disk = bank.disk.clone();
        disk.fail_writes_from(write_count, io::ErrorKind::StorageFull);
        assert!(recover(bank).is_err(), "write_count is {write_count}");
        for disk in [disk.copy_after_power_loss(), disk.copy_after_torn_writes(write_count)] {
            let bank = recover(TestBank::open(disk, &peer.genesis).unwrap()).unwrap();
            assert!(read_all_tables(&bank) == expected, "write_count is {write_count}");
            let restarted = TestBank::open(bank.disk.copy_after_power_loss(), &peer.genesis).unwrap();
            assert!(read_streams(&restarted.disk) == read_streams(&peer.disk), "write_count is {write_count}");
            assert!(!restarted.store.get_reader().has_gap());
        }
    });
}

/// Payers can search for nullifiers of one bucket, and a bucket of a year's ledger has eleven pages too.
#[test]
fn installs_a_description_and_a_bucket_of_several_pages_and_restores_the_tag_index() {
    let mut peer = TestBank::with_escrow_key();
    let template = create_payment_body(peer.store.get_state(), 0);
    let create_payment = |index: u64| {
        let mut body = template.clone();
        body.nullifiers = [0, 1].map(|side| Nullifier(septet_crypto::FieldElement::from((2 * index + side) << 16)));
        Operation::Payment(body)
    };
    let options = StoreOptions { certified_snapshot_interval: 16, ..StoreOptions::default() };
    peer.store = Store::open_on(Arc::new(peer.disk.copy_after_process_crash()), peer.genesis.clone(), options).unwrap();
    for first_index in (0..135_000).step_by(5_000) {
        peer.commit_block(1, (first_index..first_index + 5_000).map(create_payment).collect());
    }
    // A block's consensus data is part of the state, as a large freeze list would be.
    let block =
        Block { consensus_data: vec![7; RESULT_SIZE_TARGET], ..peer.create_block(1, peer.create_payments(0..16)) };
    let checkpoint = peer.store.execute_blocks(vec![block]).unwrap()[0].checkpoint;
    peer.store.get_reader().record_certified(certify_checkpoint(checkpoint)).unwrap();
    let certified = certify_snapshot(&peer);
    assert!(certified.id.description_size > RESULT_SIZE_TARGET as u64);
    let mut bank = TestBank::at_genesis();
    let mut install = bank.store.start_install(certified.clone(), &read_description(&peer, &certified)).unwrap();
    let task = &mut install.tasks[0];
    let import_page = |task: &mut InstallTask, mask: u8| {
        let mut page = peer.run_query(task.get_query().unwrap());
        *page.last_mut().unwrap() ^= mask;
        task.import_answer(&page).is_ok()
    };
    assert!(import_page(task, 1) && task.has_unverified_answers());
    assert!(!import_page(task, 0) && !task.has_unverified_answers());
    run_tasks(install, &peer).unwrap();
    bank.store = bank.store.finish_install().unwrap();
    bank.assert_rejected(&create_payment(134_999), Rejection::SpentNullifier);

    let prefix = BucketKey::for_payment(&template.outputs[0].tag).0;
    let bucket = GetBucket { prefix, prefix_bits: 32, positions: 100_000..200_000 };
    assert_eq!(bank.store.get_reader().run_query(bucket.clone()), Err(QueryError::HistoryUnavailable));
    peer.commit_block(2_000, Vec::new());
    bank.commit_block(2_000, Vec::new());
    fill_gap_while_archiving(&bank, &peer);
    let expected = peer.run_query(bucket.clone());
    assert_eq!(expected.entries.len(), MAX_BUCKET_ENTRIES);
    assert_eq!(bank.store.get_reader().answer_from_archive(bucket.into()), Ok(GetBucket::wrap_output(expected)));

    let storage = Arc::<MemoryStorage>::default();
    peer.store.get_reader().record_certified_snapshot(certified).unwrap();
    let mut archiver = create_archiver(&peer, &storage);
    assert!(archiver.archive_segment().unwrap());
    upload_snapshot(&mut archiver);
    let snapshot = open_snapshot(&peer, &storage).unwrap();
    *storage.read_count.lock() = 0;
    let (mut restored, query_count) = install_archived(TestBank::at_genesis(), &snapshot).unwrap();
    assert_eq!(*storage.read_count.lock(), 1 + query_count);
    restored.assert_rejected(&create_payment(134_999), Rejection::SpentNullifier);
}

#[test]
fn serves_the_recent_tiles_before_the_blocks_of_the_gap() {
    let mut peer = TestBank::with_escrow_key();
    peer.commit_block(1, peer.create_payments(0..300));
    let certified = certify_snapshot(&peer);
    peer.commit_block(1, peer.create_payments(300..303));
    let read_tiles = |bank: &TestBank| {
        [(0, 0, 256), (0, 2, 94), (1, 0, 2)]
            .map(|(level, index, width)| bank.run_query(GetTile(TileId { level, index, width })))
    };
    let bank = catch_up(TestBank::at_genesis(), &peer, &certified).unwrap();
    let mut backfill = bank.store.get_reader().start_backfill().unwrap().unwrap();
    while let Some(query) = backfill.get_tile_query() {
        backfill.import_tiles(&peer.run_query(query)).unwrap();
    }
    for source in [&TestBank::with_escrow_key(), &peer] {
        assert!(bank.store.get_reader().has_gap() && read_tiles(&bank) == read_tiles(&peer));
        backfill.import_chunk(source.run_query(backfill.get_query().unwrap())).unwrap();
    }
    assert!(!bank.store.get_reader().has_gap() && read_streams(&bank.disk) == read_streams(&peer.disk));
}

#[test]
fn writes_a_large_freeze_list_once_and_installs_it() {
    let mut peer = TestBank::with_escrow_key();
    peer.assert_accepted(&peer.create_freeze(0, 1_000..51_000));
    let list_chunks = |bank: &TestBank| {
        let names = bank.disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("state."));
        std::collections::BTreeSet::from_iter(names)
    };
    let old_chunks = list_chunks(&peer);
    for first_index in [0, 20, 40] {
        peer.commit_block(1, peer.create_payments(first_index..first_index + 20));
    }
    let certified = certify_snapshot(&peer);
    // The manifest and the description each have their own first and last chunks.
    let new_count = list_chunks(&peer).difference(&old_chunks).count();
    assert!(old_chunks.len() >= 8 && (2..=6).contains(&new_count), "{new_count} chunks are new");
    assert!(peer.disk.open_file("manifest").unwrap().get_size().unwrap() < 4_096);

    peer.commit_block(1, peer.create_payments(60..61));
    let bank = catch_up(TestBank::at_genesis(), &peer, &certified).unwrap();
    fill_gap(&bank, &peer).unwrap();
    for bank in [bank, peer] {
        let bank = TestBank::open(bank.disk.copy_after_power_loss(), &bank.genesis).unwrap();
        assert_eq!(bank.store.get_state().freezes.get_tree().account_count(), 50_000);
    }
}
