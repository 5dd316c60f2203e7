//! The stores that releases 0cf39a3, a4e529d and fa8179a left when their banks crashed.

use crate::threads::RunOnThreads as _;
use crate::{
    archive::{MemoryStorage, archive_all},
    consortium::certify_checkpoint,
};
use septet_ledger::{
    Genesis, Height, Operation, Sequence,
    execution::Block,
    view::{
        FindPayment, GetBlocks, GetBucket, GetPaymentKeys, ListEntries, PaymentKey, Query, QueryError, QueryResult,
        TypedQuery,
    },
};
use septet_store::{ArchiveOptions, Archiver, Disk, MemoryDisk, Store, StoreError, StoreOptions};
use std::{fs, io, path::Path, process::Command, sync::Arc, time::Duration};
use tempfile::TempDir;

const DATA_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/release-data");
const BANK_PATH: &str = "./devnet/bank-1";
const ARCHIVE_PATH: &str = "./devnet/bank-1/data/archive";
const STORE_PATH: &str = "./devnet/bank-1/data/validator/ledger";
const GENESIS_PATH: &str = "./devnet/genesis.json";

fn extract_release(release: &str) -> io::Result<TempDir> {
    let (directory, path) = (tempfile::tempdir()?, format!("{DATA_PATH}/{release}.tar.xz"));
    assert!(
        Command::new("tar").args(["-xf", &path, BANK_PATH, GENESIS_PATH]).current_dir(&directory).status()?.success()
    );
    Ok(directory)
}

fn read_released_store() -> io::Result<(MemoryDisk, Genesis)> {
    read_store(&extract_release("0cf39a3")?)
}

/// Adds the files below `path` to `storage`, with names that start with `prefix`.
fn read_objects(storage: &MemoryStorage, path: &Path, prefix: &str) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let name = format!("{prefix}{}", entry.file_name().display());
        match entry.file_type()?.is_dir() {
            true => read_objects(storage, &entry.path(), &format!("{name}/"))?,
            false => drop(storage.objects.lock().insert(name, fs::read(entry.path())?.into())),
        }
    }
    Ok(())
}

fn read_store(directory: &TempDir) -> io::Result<(MemoryDisk, Genesis)> {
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

fn run_query<Q: TypedQuery>(store: &Store, query: Q) -> Q::Output {
    Q::extract_output(store.get_reader().answer_from_archive(query.into()).unwrap()).unwrap()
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
    let mut payment_keys = run_query(store, GetPaymentKeys { positions: 0..note_count }).into_iter();
    for (_, operation) in run_query(store, entries_query) {
        if let Operation::Payment(body) = operation {
            assert_eq!(payment_keys.next().unwrap().1, PaymentKey::from(&body));
            queries.extend(body.nullifiers.map(|nullifier| FindPayment(nullifier).into()));
        }
    }
    assert!(queries.len() > 2, "the released ledger has no payment");
    queries.into_iter().chain([entries_query.into()]).map(|query| reader.answer_from_archive(query).unwrap()).collect()
}

#[test]
fn migrates_the_released_store_after_a_crash_at_every_write() {
    let (released_disk, genesis) = read_released_store().unwrap();
    let migrated_disk = released_disk.copy_after_power_loss();
    let reference = open_store(&migrated_disk, &genesis).unwrap();
    assert!(!migrated_disk.list_files().unwrap().contains(&"base-manifest".into()));
    let expected = read_ledger(&reference);
    (0..migrated_disk.get_write_count()).run_on_threads(|write_count| {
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

#[test]
fn archives_the_history_of_the_released_store() {
    let (disk, genesis) = read_released_store().unwrap();
    let store = open_store(&disk, &genesis).unwrap();
    let expected = read_ledger(&store);
    let options = ArchiveOptions { retention: Duration::ZERO, segment_size: 16 << 10 };
    archive_all(&mut Archiver::new(store.get_reader(), Arc::<MemoryStorage>::default(), options)).unwrap();
    let local_answer = store.get_reader().run_query(GetBlocks { first_height: Height(1) });
    assert_eq!(local_answer, Err(QueryError::HistoryUnavailable));
    assert!(read_ledger(&store) == expected);
}

#[test]
fn extends_and_archives_the_unmasked_store_after_a_crash_at_every_write_of_its_upgrade() {
    let directory = extract_release("a4e529d").unwrap();
    let (released_disk, genesis) = read_store(&directory).unwrap();
    let open_with_archive = |disk: &MemoryDisk| {
        let (store, storage) = (open_store(disk, &genesis).unwrap(), Arc::<MemoryStorage>::default());
        // The snapshot of `open_store` can be above the saved certificate.
        store.get_reader().record_certified(certify_checkpoint(store.get_checkpoint())).unwrap();
        read_objects(&storage, &directory.path().join(ARCHIVE_PATH), "").unwrap();
        let options = ArchiveOptions { retention: Duration::ZERO, segment_size: 4_096 };
        (Archiver::new(store.get_reader(), storage, options), store)
    };
    let upgraded_disk = released_disk.copy_after_power_loss();
    open_store(&upgraded_disk, &genesis).unwrap();
    let write_counts = 0..upgraded_disk.get_write_count();
    let (_, mut store) = open_with_archive(&upgraded_disk);
    let expected = read_ledger(&store);
    write_counts.run_on_threads(|write_count| {
        let disk = released_disk.copy_after_power_loss();
        disk.fail_writes_from(write_count, io::ErrorKind::StorageFull);
        assert!(open_store(&disk, &genesis).is_err(), "write_count is {write_count}");
        let (_, store) = open_with_archive(&disk.copy_after_torn_writes(write_count));
        assert!(read_ledger(&store) == expected, "write_count is {write_count}");
    });

    let last = store.get_checkpoint();
    let create_block = |index| Block { height: last.height + index, time_ms: last.time_ms + index, ..Block::default() };
    store.execute_blocks((1..30).map(create_block).collect()).unwrap();
    let (mut archiver, store) = open_with_archive(&upgraded_disk.copy_after_process_crash());
    let expected = read_ledger(&store);
    archive_all(&mut archiver).unwrap();
    assert!(store.get_reader().get_checkpoint(last.height + 1).is_err() && read_ledger(&store) == expected);
    let mut scan = archiver.start_scan(0);
    while archiver.run_scan_step(&mut scan).unwrap() {}
    assert!(archiver.start_repair().unwrap().is_none() && !store.get_reader().is_refilling_archive());
}

#[test]
fn reads_and_extends_the_archive_of_the_third_release() {
    let directory = extract_release("fa8179a").unwrap();
    let (disk, genesis) = read_store(&directory).unwrap();
    let (store, storage) = (open_store(&disk, &genesis).unwrap(), Arc::<MemoryStorage>::default());
    store.get_reader().record_certified(certify_checkpoint(store.get_checkpoint())).unwrap();
    read_objects(&storage, &directory.path().join(ARCHIVE_PATH), "").unwrap();
    let options = ArchiveOptions { retention: Duration::ZERO, segment_size: 4_096 };
    let mut archiver = Archiver::new(store.get_reader(), storage, options);
    let expected = read_ledger(&store);
    archive_all(&mut archiver).unwrap();
    assert!(store.get_reader().get_checkpoint(Height(1)).is_err() && read_ledger(&store) == expected);
    let mut scan = archiver.start_scan(0);
    while archiver.run_scan_step(&mut scan).unwrap() {}
    assert!(archiver.start_repair().unwrap().is_none());
}

#[test]
fn serves_no_other_entry_from_a_misplaced_record_that_is_not_masked() {
    let (disk, genesis) = read_released_store().unwrap();
    let store = open_store(&disk, &genesis).unwrap();
    let (file, mut record) = (disk.open_file("entries.000000").unwrap(), [0; 36]);
    file.read_at(0, &mut record).unwrap();
    file.write_at(record.len() as u64, &record).unwrap();
    let answer = store.get_reader().run_query(ListEntries { first_sequence: Sequence(1), max_count: 1 });
    assert!(answer == Err(QueryError::HistoryUnavailable));
    let archiver = Archiver::new(
        store.get_reader(),
        Arc::<MemoryStorage>::default(),
        ArchiveOptions { retention: Duration::ZERO, segment_size: 4_096 },
    );
    assert!(archiver.start_repair().unwrap().is_some());
}
