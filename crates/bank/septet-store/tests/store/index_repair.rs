//! The scan of the indexes, and the repair of their files.

use crate::threads::RunOnThreads as _;
use crate::{
    recovery::read_all_tables,
    snapshots::{catch_up, create_peer, fill_gap},
    test_bank::*,
};
use septet_crypto::Amount;
use septet_ledger::{Operation, Rejection, view::QueryError};
use septet_store::{Disk, MemoryDisk, Reader, StoreError, StoreOptions};
use std::sync::Arc;

fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    let mut bytes = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

fn flip_bit(disk: &MemoryDisk, name: &str, offset: usize) {
    let file = disk.open_file(name).unwrap();
    file.write_at(offset as u64, &[read_file(disk, name)[offset] ^ 1]).unwrap();
    file.sync_data().unwrap();
}

fn list_runs(disk: &MemoryDisk) -> Vec<String> {
    let is_run = |name: &String| ["keys.", "installed-keys.", "tags."].iter().any(|prefix| name.starts_with(prefix));
    disk.list_files().unwrap().into_iter().filter(is_run).collect()
}

fn repair_indexes(reader: &Reader, peer: &TestBank) {
    reader.repair_tags().unwrap();
    while let Some(mut repair) = reader.start_key_repair().unwrap() {
        while let queries = repair.list_queries()
            && !queries.is_empty()
        {
            repair.import_answers(&Vec::from_iter(queries.into_iter().map(|query| peer.run_query(query)))).unwrap();
        }
        repair.finish_repair().unwrap();
    }
    assert!(!reader.has_damaged_index());
}

/// Returns a bank whose runs have several pages, and whose merged runs span a gap that it has filled, and its peer.
fn create_banks() -> (TestBank, TestBank) {
    let (mut peer, certified) = create_peer();
    let mut bank = TestBank::with_escrow_key();
    bank.commit_block(400, crate::recovery::create_history().0.remove(0).operations);
    let mut bank = catch_up(bank, &peer, &certified).unwrap();
    fill_gap(&bank, &peer).unwrap();
    for index in 1..6 {
        let payments = peer.create_payments(1_000 * index..1_000 * index + 400);
        peer.commit_block(1, payments.clone());
        bank.commit_block(1, payments);
    }
    (bank, peer)
}

#[test]
fn finds_and_repairs_damage_in_every_part_of_every_run() {
    let (reference, peer) = create_banks();
    list_runs(&reference.disk).iter().run_on_threads(|name| {
        let expected = read_file(&reference.disk, name);
        let page_bytes = expected.len() / 4_096 * 4_096;
        for offsets in [vec![5], vec![page_bytes / 2 + 9, page_bytes - 1], vec![expected.len() - 1]] {
            let bank = reference.restart_copy();
            offsets.iter().for_each(|&offset| flip_bit(&bank.disk, name, offset));
            let mut check = bank.store.get_reader().start_index_check();
            while check.run_step().unwrap() {}
            repair_indexes(&bank.store.get_reader(), &peer);
            let repaired = read_file(&bank.disk.copy_after_power_loss(), name);
            assert!(repaired[..page_bytes] == expected[..page_bytes], "{name} at offsets {offsets:?}");
            assert_eq!(repaired.last(), expected.last(), "{name} at offsets {offsets:?}");
        }
    });
}

#[test]
fn stops_at_a_damaged_page_and_repairs_it_after_the_restart() {
    let (mut bank, peer) = create_banks();
    let names = list_runs(&bank.disk);
    names.iter().filter(|name| name.starts_with("keys")).for_each(|name| flip_bit(&bank.disk, name, 5));
    // Damaged metadata is derived again when the store opens.
    let name = names.iter().find(|name| name.starts_with("installed")).unwrap();
    flip_bit(&bank.disk, name, 4_096 + 12);
    let double_spends: Vec<Operation> =
        (1..6).flat_map(|index| bank.create_payments(1_000 * index..1_000 * index + 400)).collect();
    let error = bank.store.execute_blocks(vec![bank.create_block(1, double_spends)]).unwrap_err();
    assert!(matches!(error, StoreError::DamagedIndex { .. }), "{error}");

    let mut bank = bank.restart_copy();
    assert!(bank.store.get_reader().has_damaged_index());
    let mut check = bank.store.get_reader().start_index_check();
    while check.run_step().unwrap() {}
    repair_indexes(&bank.store.get_reader(), &peer);
    assert!(read_all_tables(&bank) == read_all_tables(&peer));
    bank.assert_rejected(&bank.create_payment(1_000), Rejection::SpentNullifier);
}

fn damage_all_pages(disk: &MemoryDisk, prefix: &str) {
    for name in list_runs(disk).iter().filter(|name| name.starts_with(prefix)) {
        (0..read_file(disk, name).len() / 4_096).for_each(|page| flip_bit(disk, name, page * 4_096 + 5));
    }
}

#[test]
fn repairs_a_page_that_the_replay_needs() {
    let mut peer = TestBank::with_escrow_key();
    peer.assert_accepted(&peer.create_registration(0));
    peer.commit_block(1, peer.create_payments(0..400));
    peer.assert_accepted(&peer.create_deposit(0, Amount(1)));
    let disk = peer.disk.copy_after_process_crash();
    damage_all_pages(&disk, "keys");
    let mut repair_count = 0;
    while let Err(error) = TestBank::open(disk.clone(), &peer.genesis) {
        assert!(matches!(error, StoreError::DamagedIndex { .. }) && repair_count < 10, "{error}");
        let reader =
            Reader::open_for_repair(Arc::new(disk.clone()), peer.genesis.clone(), StoreOptions::deterministic());
        repair_indexes(&reader.unwrap(), &peer);
        repair_count += 1;
    }
    assert!(repair_count > 0);
    assert_eq!(TestBank::open(disk, &peer.genesis).unwrap().store.get_checkpoint(), peer.store.get_checkpoint());
}

#[test]
fn keeps_executing_after_a_query_meets_a_damaged_page() {
    let mut bank = TestBank::with_escrow_key();
    bank.commit_block(1, bank.create_payments(0..400));
    damage_all_pages(&bank.disk, "keys");
    assert!(read_all_tables(&bank).contains(&Err(QueryError::HistoryUnavailable)));
    assert!(bank.store.get_reader().has_damaged_index());
    bank.store.execute_blocks(Vec::new()).unwrap();
}

#[test]
fn accepts_no_double_spend_after_a_misdirected_or_unreadable_page() {
    let mut peer = TestBank::with_escrow_key();
    peer.commit_block(1, peer.create_payments(0..400));
    let is_large = |name: &String| name.starts_with("keys") && read_file(&peer.disk, name).len() > 2 * 4_096;
    let name = list_runs(&peer.disk).into_iter().find(is_large).unwrap();
    let expected = read_file(&peer.disk, &name);
    for is_misdirected in [true, false] {
        let mut bank = peer.restart_copy();
        if is_misdirected {
            bank.disk.open_file(&name).unwrap().write_at(4_096, &expected[..4_096]).unwrap();
        } else {
            bank.disk.fail_reads_at(&name, 4_096);
        }
        let error = bank.store.execute_blocks(vec![bank.create_block(1, bank.create_payments(0..400))]).err();
        assert!(matches!(error, Some(StoreError::DamagedIndex { .. })), "{error:?}");
        let bank = TestBank::open(bank.disk.copy_after_process_crash(), &peer.genesis).unwrap();
        repair_indexes(&bank.store.get_reader(), &peer);
        assert!(read_file(&bank.disk, &name) == expected);
    }
}

#[test]
fn repairs_an_unreadable_sector_that_a_query_meets() {
    let (_, peer) = crate::recovery::create_history();
    let bank = peer.restart_copy();
    bank.disk.fail_reads_at("entries.000000", 300);
    assert!(read_all_tables(&bank).contains(&Err(QueryError::HistoryUnavailable)));
    assert!(crate::archive::repair_history(&bank, &peer) > 0);
    assert!(read_all_tables(&bank) == read_all_tables(&peer));
}

#[test]
fn repairs_runs_that_overlap_and_are_all_damaged() {
    let (bank, peer) = create_banks();
    let names = Vec::from_iter(list_runs(&bank.disk).into_iter().filter(|name| name.contains("keys")));
    let expected = Vec::from_iter(names.iter().map(|name| read_file(&bank.disk, name)));
    for (name, content) in names.iter().zip(&expected) {
        (0..content.len() / 4_096).for_each(|page| flip_bit(&bank.disk, name, page * 4_096 + 5));
    }
    let mut check = bank.store.get_reader().start_index_check();
    while check.run_step().unwrap() {}
    repair_indexes(&bank.store.get_reader(), &peer);
    assert!(names.iter().map(|name| read_file(&bank.disk, name)).eq(expected));
}
