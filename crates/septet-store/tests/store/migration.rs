//! The store that release 0cf39a3 left when its bank crashed.

use rayon::prelude::*;
use septet_ledger::{
    Genesis, Height, Operation, Sequence,
    view::{FindPayment, GetBlocks, GetBucket, GetPaymentKeys, ListEntries, PaymentKey, Query, QueryResult},
};
use septet_store::{Disk, MemoryDisk, Store, StoreError, StoreOptions};
use std::{fs, io, process::Command, sync::Arc};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/release-data/0cf39a3.tar.xz");
const STORE_PATH: &str = "./devnet/bank-1/data/validator/ledger";
const GENESIS_PATH: &str = "./devnet/genesis.json";

fn read_released_store() -> io::Result<(MemoryDisk, Genesis)> {
    let directory = tempfile::tempdir()?;
    let status =
        Command::new("tar").args(["-xf", ARCHIVE, STORE_PATH, GENESIS_PATH]).current_dir(&directory).status()?;
    assert!(status.success());
    let disk = MemoryDisk::default();
    for entry in fs::read_dir(directory.path().join(STORE_PATH))? {
        let entry = entry?;
        let file = disk.create_file(&entry.file_name().to_string_lossy())?;
        file.write_at(0, &fs::read(entry.path())?)?;
        file.sync_data()?;
    }
    disk.sync_directory()?;
    Ok((disk, serde_json::from_slice(&fs::read(directory.path().join(GENESIS_PATH))?)?))
}

/// Every opening ends with a snapshot, which writes the manifest and the runs in the new format.
fn open_store(disk: &MemoryDisk, genesis: &Genesis) -> Result<Store, StoreError> {
    let options = StoreOptions { snapshot_interval_bytes: 1, ..StoreOptions::deterministic() };
    let mut store = Store::open_on(Arc::new(disk.clone()), genesis.clone(), options)?;
    // The second write returns a failure of the first one's snapshot.
    store.execute_blocks(Vec::new())?;
    store.execute_blocks(Vec::new())?;
    Ok(store)
}

/// Reads all blocks and entries, and looks up every tag and nullifier.
fn read_ledger(store: &Store) -> Vec<QueryResult> {
    let reader = store.get_reader();
    let entries_query = ListEntries { first_sequence: Sequence(0), max_count: u32::MAX };
    let note_count = reader.get_certified().unwrap().checkpoint.note_count;
    let mut queries: Vec<Query> = vec![
        GetBlocks { first_height: Height(1) }.into(),
        GetBucket { prefix: 0, prefix_bits: 0, positions: 0..note_count }.into(),
    ];
    let mut payment_keys = reader.run_query(GetPaymentKeys { positions: 0..note_count }).unwrap().into_iter();
    for (_, operation) in reader.run_query(entries_query).unwrap() {
        if let Operation::Payment(body) = operation {
            assert_eq!(payment_keys.next().unwrap().1, PaymentKey::from(&body));
            queries.extend(body.nullifiers.map(|nullifier| FindPayment(nullifier).into()));
        }
    }
    assert!(queries.len() > 2, "the released ledger has no payment");
    queries.into_iter().chain([entries_query.into()]).map(|query| reader.answer(query).unwrap()).collect()
}

#[test]
fn migrates_the_released_store_after_a_crash_at_every_write() {
    let (released_disk, genesis) = read_released_store().unwrap();
    let migrated_disk = released_disk.copy_after_power_loss();
    let reference = open_store(&migrated_disk, &genesis).unwrap();
    assert!(!migrated_disk.list_files().unwrap().contains(&"base-manifest".into()));
    let expected = read_ledger(&reference);
    (0..migrated_disk.get_write_count()).into_par_iter().for_each(|write_count| {
        let disk = released_disk.copy_after_power_loss();
        disk.fail_writes_from(write_count, io::ErrorKind::StorageFull);
        assert!(open_store(&disk, &genesis).is_err(), "write_count is {write_count}");
        for disk in
            [disk.copy_after_process_crash(), disk.copy_after_power_loss(), disk.copy_after_torn_writes(write_count)]
        {
            let store = open_store(&disk, &genesis).unwrap();
            assert_eq!(store.get_checkpoint(), reference.get_checkpoint());
            assert!(read_ledger(&store) == expected, "write_count is {write_count}");
        }
    });
}
