//! The base states of format version 4, whose digest covers the files of their key runs instead of the keys.

use super::{BaseFiles, get_base_digest};
use crate::{
    disk::Directory,
    error::{Result, StoreError},
    frame::read_frame_file,
    manifest::Manifest,
    snapshot::{Description, KeyDigests},
};
use septet_crypto::{Digest, Hasher, encode};
use septet_ledger::{Genesis, Height};

pub(super) const FILE_NAME: &str = "base-manifest";

/// Returns the digest by which a genesis of that version names `description`, if it can.
pub(super) fn compute_file_digest(description: &Description) -> Option<Digest> {
    let has_only_files = description.height == Height::ZERO && description.keys == KeyDigests::default();
    has_only_files.then(|| Hasher::new("septet/base-state/v1").update(&description.state).finalize())
}

/// Restarts the manifest at height 0 with the base's runs, so that replaying the log derives the other keys again, with
/// values that leave 0 to the base. The old file is removed last, so a crash repeats every step.
pub(crate) fn migrate_base(directory: &Directory, genesis: &Genesis) -> Result<()> {
    let Some(file) = directory.open_file_if_exists(FILE_NAME)? else { return Ok(()) };
    let base: BaseFiles = read_frame_file(&file)?;
    let description = Description { height: Height::ZERO, keys: KeyDigests::default(), state: encode(&base) };
    if compute_file_digest(&description) != get_base_digest(genesis) {
        let cause = "the genesis does not name this base state".into();
        return Err(StoreError::Incompatible { file: file.get_path().to_owned(), cause });
    }
    // Fails if the store is of another ledger with the same base state.
    Manifest::read_file(directory, genesis)?;
    description.write_file(directory)?;
    Manifest::create_file(directory, genesis, base.frontier, base.key_runs)?;
    directory.remove_file(FILE_NAME)?;
    directory.sync_directory()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Install, MemoryDisk, Store, StoreOptions,
        base::build::hash_files,
        frame::encode_frame,
        index::{IndexEntry, KeyKind, Partition, RunWriter},
    };
    use septet_crypto::BankId;
    use septet_fixtures::{add_approvals, certify_checkpoint, create_genesis};
    use septet_ledger::{
        Operation, Resolution, ResolutionAction, Sequence,
        execution::{Block, IndexKey, KeyOrigin, LedgerIndex},
        view::GetSnapshotPart,
    };
    use std::{io, sync::Arc};

    const BASE_KEY: IndexKey = IndexKey(7);

    fn open_store(disk: &MemoryDisk, genesis: &Genesis) -> Result<Store> {
        let options = StoreOptions { snapshot_interval_bytes: 1, ..StoreOptions::deterministic() };
        Store::open_on(Arc::new(disk.clone()), genesis.clone(), options)
    }

    /// Returns a store with one entry beside the old file of a base state with one key, and that entry's key.
    fn create_old_store() -> Result<(MemoryDisk, Genesis, IndexKey)> {
        let disk = MemoryDisk::default();
        let directory = Directory::new(Arc::new(disk.clone()));
        let partition = Partition::for_key(6, BASE_KEY.0);
        let mut writer = RunWriter::create(&directory, "base-keys.000000".into(), KeyKind::Unique, partition, 1)?;
        writer.push(IndexEntry { key: BASE_KEY.0, value: 0 })?;
        let base =
            BaseFiles { key_runs: vec![writer.finish()?], chunks: hash_files(&directory)?, ..BaseFiles::default() };
        let genesis = create_genesis(Some(septet_crypto::hash_value("septet/base-state/v1", &base)));
        directory.replace_file(FILE_NAME, &encode_frame(&base))?;
        let mut store = open_store(&disk, &genesis)?;
        let action = ResolutionAction::SetIssuanceLimit { bank: BankId::ALL[0], limit: septet_crypto::Amount(1) };
        let ledger_id = genesis.get_ledger_id();
        let operation =
            Operation::Resolution(add_approvals(Resolution { ledger_id, approval_deadline_ms: 1_000, action }));
        let key = IndexKey::from_operation_id(&operation.compute_id(&ledger_id));
        let operations = vec![operation];
        store.execute_blocks(vec![Block { height: Height(1), time_ms: 1_000, operations, ..Block::default() }])?;
        store.get_reader().record_certified(certify_checkpoint(store.get_checkpoint()))?;
        directory.replace_file(FILE_NAME, &encode_frame(&base))?;
        Ok((disk, genesis, key))
    }

    #[test]
    fn migrates_after_power_loss_at_every_write_and_serves_the_base() -> Result<()> {
        let (old_disk, genesis, key) = create_old_store()?;
        let migrated_disk = old_disk.copy_after_power_loss();
        let peer = open_store(&migrated_disk, &genesis)?;
        for write_count in 0..migrated_disk.get_write_count() {
            let disk = old_disk.copy_after_power_loss();
            disk.fail_writes_from(write_count, io::ErrorKind::Other);
            assert!(open_store(&disk, &genesis).is_err());
            let store = open_store(&disk.copy_after_torn_writes(write_count), &genesis)?;
            assert_eq!(store.get_checkpoint(), peer.get_checkpoint());
            let expected = [KeyOrigin::BaseState, KeyOrigin::Entry(Sequence(0))].map(Some);
            assert_eq!(store.tables.find_keys(&[BASE_KEY, key])?, expected);
        }

        let reader = peer.get_reader();
        reader.record_certified(certify_checkpoint(peer.get_checkpoint()))?;
        let disk = MemoryDisk::default();
        let frame = reader.run_query(GetSnapshotPart::Description { height: Height::ZERO, offset: 0 }).unwrap();
        for mut task in Install::start_base(Arc::new(disk.clone()), &genesis, &frame).unwrap().tasks {
            task.import_answer(&reader.run_query(task.get_query().unwrap()).unwrap()).unwrap();
        }
        assert_eq!(open_store(&disk, &genesis)?.tables.find_keys(&[BASE_KEY])?, [Some(KeyOrigin::BaseState)]);
        Ok(())
    }
}
