//! The block log with the arrays and indexes that are derived from it.

use crate::{
    StoreOptions,
    archive::Archive,
    base::{Base, get_base_digest},
    certificates::Certificates,
    committees::Committees,
    disk::Directory,
    error::{Result, StoreError},
    frame::compute_checksum,
    gap::{BlockProof, Gap},
    index::{Index, IndexEntry, KeyKind, RunChange},
    manifest::{Manifest, Snapshot},
    record_array::Record,
    rollback_point::RollbackPoint,
    segmented_file::Mask,
    shards::ShardClient,
    snapshot::{Catalog, InstallRecord, open_manifest},
    streams::{MerkleLog, Streams},
};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use septet_crypto::{Digest, FieldElement};
use septet_ledger::{
    Checkpoint, Genesis, Height, LedgerEntry, Operation, Sequence,
    execution::{BlockResult, IndexKey, KeyOrigin, LedgerIndex},
    merkle_log::get_post_order_index,
    view::BucketKey,
};
use std::{
    ops::{Deref, Range},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockRecord {
    pub checkpoint: Checkpoint,
    /// The block's frame in the log. It is empty at height 0.
    pub log_range: Range<u64>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryRecord {
    pub body_offset: u64,
    pub body_size: u32,
    pub body_checksum: u32,
    pub time_ms: u64,
    pub first_note_position: u64,
}

impl EntryRecord {
    pub fn get_body_range(&self) -> Range<u64> {
        self.body_offset..self.body_offset + u64::from(self.body_size)
    }
}

impl Record for BlockRecord {
    const SIZE: usize = 288;
}

impl Record for EntryRecord {
    const SIZE: usize = 32;
}

impl Record for Digest {
    const SIZE: usize = 32;
}

/// An entry as it was read from the log.
pub(crate) struct StoredEntry {
    pub entry: LedgerEntry,
    pub operation: Operation,
    pub first_note_position: u64,
}

/// Every table is append-only, so readers share them with the writer and ignore what is not yet certified.
pub(crate) struct Tables {
    pub directory: Directory,
    pub genesis: Genesis,
    pub base: Base,
    streams: Streams,
    /// From [`IndexKey`] to the value that [`Self::count_key_values`] gives for the sequence number.
    pub keys: Index,
    /// From tag prefix to note position.
    pub tags: Index,
    pub archive: Arc<Archive>,
    pub certificates: Certificates,
    pub rollback_point: RollbackPoint,
    pub committees: Arc<Committees>,
    pub snapshots: Arc<Catalog>,
    /// The last block of the [`Gap`], until it is filled.
    pub gap_end_height: Mutex<Option<Height>>,
    /// Whether a [`Backfill`](crate::Backfill) exists. That of an aborted task lasts until its step ends.
    pub has_backfill: AtomicBool,
    /// The last durable block before the missing ones. The archiver stops there.
    pub saved_prefix_end: Mutex<Option<Checkpoint>>,
    /// Proves the last block that the backfill has written, until the gap is filled.
    pub prefix_proof: Mutex<Option<BlockProof>>,
    /// The set of runs changes only under this lock.
    manifest: Mutex<Manifest>,
    log_sync_lock: Mutex<()>,
    first_failure: OnceLock<StoreError>,
}

impl Deref for Tables {
    type Target = Streams;

    fn deref(&self) -> &Streams {
        &self.streams
    }
}

impl Tables {
    /// Opens the derived tables as they were at the manifest's snapshot, and the whole log.
    ///
    /// `archive` is that of the tables that these replace.
    pub fn open(
        directory: Directory,
        genesis: Genesis,
        options: &StoreOptions,
        archive: Option<Arc<Archive>>,
    ) -> Result<Self> {
        // A killed process may have left a manifest whose name is not durable, while the old one's runs get removed.
        directory.sync_directory()?;
        let is_masked = Manifest::has_current_version(&directory, &genesis)?;
        Mask::enable_all(&directory, is_masked)?;
        let mut manifest = open_manifest(&directory, &genesis)?;
        if !is_masked {
            manifest.write_file(&directory)?;
        }
        let base = Base::open(&directory, &genesis)?;
        let checkpoint = *manifest.snapshot.get_checkpoint();
        let open_index = |name, key_kind, runs: &[_]| {
            Index::open(&directory, name, key_kind, runs.to_vec(), options.max_filtered_level)
        };
        let tags = open_index("tags", KeyKind::Repeated, &manifest.tag_runs)?;
        let mut streams = Streams::open(&directory, base.get_note_count())?;
        let gap = Gap::read_file(&directory)?;
        let missing_count =
            gap.as_ref().map_or(0, |gap| gap.end.checkpoint.height - gap.get_saved_end().checkpoint.height);
        metrics::gauge!("septet_store_missing_blocks").set(missing_count as f64);
        // A store without shards runs no pass over them, which would set this gauge.
        metrics::gauge!("septet_incomplete_shards").set(0.0);
        if let Some(gap) = &gap {
            gap.apply_to(&mut streams)?;
            // Each note has one tag, and the backfill adds the missing ones in ascending order.
            let tag_count: u64 = manifest.tag_runs.iter().map(|run| run.entry_count).sum();
            let missing_count = checkpoint.note_count - base.get_note_count() - tag_count;
            tags.set_missing_values(gap.end.checkpoint.note_count - missing_count..gap.end.checkpoint.note_count);
        }
        streams.truncate_arrays(&checkpoint)?;
        let archive = archive.map_or_else(|| Archive::open(&directory, genesis.get_ledger_id()).map(Arc::new), Ok)?;
        streams.list_files().enumerate().for_each(|(index, file)| file.attach_archive(archive.clone(), index));
        let is_adopting =
            |gap: &Gap| gap.find_prefix_end().is_some() && archive.get_height() > gap.start.get_checkpoint().height;
        archive.is_adopting.store(gap.as_ref().is_some_and(is_adopting), Ordering::Relaxed);
        let gap_end_height = gap.as_ref().map(|gap| gap.end.checkpoint.height);
        Ok(Self {
            archive,
            rollback_point: RollbackPoint::open(&directory, checkpoint.height, gap_end_height)?,
            has_backfill: false.into(),
            saved_prefix_end: Mutex::new(gap.as_ref().and_then(Gap::find_prefix_end)),
            keys: open_index("keys", KeyKind::Unique, &manifest.key_runs)?.with_shards(ShardClient::new(
                directory.get_shard_link(),
                manifest.shard_map.clone(),
                options.use_background_threads,
            )),
            certificates: Certificates::open(&directory)?,
            committees: Arc::new(Committees::open(&directory, &genesis)?),
            snapshots: Arc::new(Catalog::open(&directory)?),
            prefix_proof: Mutex::new(gap.as_ref().and_then(|gap| gap.read_proof(&directory))),
            gap_end_height: Mutex::new(gap_end_height),
            manifest: Mutex::new(manifest),
            log_sync_lock: Mutex::default(),
            first_failure: OnceLock::new(),
            tags,
            streams,
            base,
            genesis,
            directory,
        })
    }

    /// Returns the proof of the last block before the gap, if `height` is at most that block's.
    pub fn find_prefix_proof(&self, height: Height) -> Option<BlockProof> {
        self.prefix_proof.lock().clone().filter(|proof| height <= proof.height)
    }

    /// Returns the snapshot in the manifest.
    pub fn get_snapshot(&self) -> Snapshot {
        self.manifest.lock().snapshot.clone()
    }

    /// Returns the checkpoint of the snapshot in the manifest.
    pub fn get_snapshot_checkpoint(&self) -> Checkpoint {
        *self.manifest.lock().snapshot.get_checkpoint()
    }

    /// Applies `changes`, writes the manifest with them and with a new `snapshot`, and removes the replaced runs.
    pub fn commit_changes(&self, snapshot: Option<Snapshot>, changes: Vec<(&Index, RunChange)>) -> Result<()> {
        let mut manifest = self.manifest.lock();
        // After a failed write, the indexes can have the runs of a later snapshot than that of `manifest`.
        self.check_failure()?;
        let obsolete_files: Vec<_> =
            changes.into_iter().flat_map(|(index, change)| index.apply_change(change)).collect();
        let mut next_manifest = Manifest {
            snapshot_chunks: manifest.snapshot_chunks.clone().filter(|_| snapshot.is_none()),
            snapshot: snapshot.unwrap_or_else(|| manifest.snapshot.clone()),
            key_runs: self.keys.list_runs(),
            tag_runs: self.tags.list_runs(),
            shard_map: self.keys.shards.get_map().as_ref().clone(),
        };
        // The archiver deletes the blocks below the snapshot, so it must see only a durable one.
        next_manifest.write_file(&self.directory).inspect_err(|error| self.record_failure(error))?;
        *manifest = next_manifest;
        metrics::gauge!("septet_store_snapshot_height").set(manifest.snapshot.get_checkpoint().height.0 as f64);
        metrics::gauge!("septet_store_index_runs").set((manifest.key_runs.len() + manifest.tag_runs.len()) as f64);
        obsolete_files.iter().try_for_each(|name| self.directory.remove_file(name))
    }

    /// Returns the number of values that the key index has after `entry_count` entries, which is also the next entry's
    /// value. The keys of a base state have value 0.
    pub fn count_key_values(&self, entry_count: u64) -> u64 {
        entry_count + u64::from(get_base_digest(&self.genesis).is_some())
    }

    /// Returns the result of [`Self::count_key_values`] for the snapshot in the manifest.
    pub fn count_snapshot_values(&self) -> u64 {
        self.count_key_values(self.get_snapshot_checkpoint().entry_count)
    }

    /// Fails if the shards have keys after the first `entry_count` entries, which only their install may continue from.
    pub fn check_shard_versions(&self, entry_count: u64) -> Result<()> {
        if !self.keys.shards.get_map().is_ahead_of(self.count_key_values(entry_count)) {
            return Ok(());
        }
        let cause = "the shards have keys of an install that the store no longer continues".into();
        Err(StoreError::Corrupt { file: self.directory.get_path(InstallRecord::FILE_NAME), cause })
    }

    pub fn read_entry(&self, sequence: Sequence) -> Result<StoredEntry> {
        self.read_body(sequence, &self.entries.read_record(sequence.0)?)
    }

    pub fn read_body(&self, sequence: Sequence, record: &EntryRecord) -> Result<StoredEntry> {
        let body = self.log.file.read_bytes(record.body_offset, record.body_size as usize)?;
        self.decode_body(sequence, record, &body)
    }

    pub fn decode_body(&self, sequence: Sequence, record: &EntryRecord, body: &[u8]) -> Result<StoredEntry> {
        match septet_crypto::decode::<Operation>(body) {
            Ok(operation) if compute_checksum(body) == record.body_checksum => {
                let entry = LedgerEntry { sequence, time_ms: record.time_ms, operation_hash: operation.compute_hash() };
                self.check_unmasked_entry(&entry)?;
                Ok(StoredEntry { entry, operation, first_note_position: record.first_note_position })
            }
            _ => Err(self
                .log
                .file
                .report_damage(record.get_body_range(), format!("entry {sequence} fails its checksum"))),
        }
    }

    /// A local record of an earlier release passes its checksum at any index, so its entry is compared with its leaf.
    fn check_unmasked_entry(&self, entry: &LedgerEntry) -> Result<()> {
        let Sequence(index) = entry.sequence;
        let is_unmasked = self.entries.get_offset(index) < self.entries.file.mask.first_offset;
        if !is_unmasked
            || index < self.archive.count_entries()
            || self.read_node(MerkleLog::Ledger, 0, index)? == entry.compute_hash()
        {
            return Ok(());
        }
        let cause = format!("entry {index} differs from its Merkle leaf");
        let (nodes, node_index) = (&self.ledger_nodes, get_post_order_index(0, index));
        nodes.file.report_damage(nodes.get_offset(node_index)..nodes.get_offset(node_index + 1), &cause);
        Err(self.entries.file.report_damage(self.entries.get_offset(index)..self.entries.get_offset(index + 1), cause))
    }

    /// Reads a complete node. The path of a leaf that is not archived never needs the archive's storage.
    pub fn read_node(&self, log: MerkleLog, level: u32, index: u64) -> Result<Digest> {
        let nodes = match log {
            MerkleLog::Ledger => &self.ledger_nodes,
            MerkleLog::History => &self.history_nodes,
        };
        match self.archive.find_node(log, level, index) {
            Some(node) => Ok(node),
            // The node may have been archived since.
            None => nodes
                .read_record(get_post_order_index(level, index))
                .or_else(|error| self.archive.find_node(log, level, index).ok_or(error)),
        }
    }

    /// Returns the nodes at `indexes` of `tile_level`, including those of the base state.
    pub fn read_tile_nodes(&self, tile_level: usize, indexes: &Range<u64>) -> Result<Vec<FieldElement>> {
        Ok([self.base.tiles.read_nodes(tile_level, indexes)?, self.tiles.read_nodes(tile_level, indexes)?].concat())
    }

    /// Syncs the block log. Linux reports a write error to one sync only, so none may succeed during or after a failed one.
    pub fn sync_log(&self) -> Result<()> {
        let _guard = self.log_sync_lock.lock();
        self.check_failure()?;
        self.log.file.sync_data().inspect_err(|error| self.record_failure(error))
    }

    /// Makes `error` the result of every later write, whichever thread has met it. A failed lookup in the shards has
    /// written nothing, and is not recorded.
    pub fn record_failure(&self, error: &StoreError) {
        if !matches!(error, StoreError::ShardUnavailable { .. }) {
            self.first_failure.get_or_init(|| error.clone());
        }
    }

    pub fn check_failure(&self) -> Result<()> {
        self.first_failure.get().cloned().map_or(Ok(()), Err)
    }
}

impl LedgerIndex for Tables {
    type Error = StoreError;

    fn find_keys(&self, keys: &[IndexKey]) -> Result<Vec<Option<KeyOrigin>>> {
        let keys: Vec<_> = keys.iter().map(|key| key.0).collect();
        let first_value = self.count_key_values(0);
        let to_origin = |value: u64| {
            value.checked_sub(first_value).map_or(KeyOrigin::BaseState, |sequence| KeyOrigin::Entry(Sequence(sequence)))
        };
        Ok(self.keys.find_values(&keys)?.into_iter().map(|value| value.map(to_origin)).collect())
    }
}

impl Tables {
    pub fn insert_keys(&self, result: &BlockResult) {
        let entries = result
            .keys
            .iter()
            .map(|(key, sequence)| IndexEntry { key: key.0, value: self.count_key_values(sequence.0) });
        self.keys.insert_entries(entries.collect());
    }

    pub fn insert_tags(&self, result: &BlockResult) {
        let notes = BucketKey::list_for_block(result).zip(result.checkpoint.note_count - result.notes.len() as u64..);
        let entries = notes.map(|((key, _), position)| IndexEntry { key: key.0.into(), value: position });
        self.tags.insert_entries(entries.collect());
    }

    /// Returns the sorted entries that the tag index has for the notes in `position_ranges`.
    pub fn read_tag_entries(
        &self,
        position_ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> Result<impl Iterator<Item = IndexEntry>> {
        const NOTES_PER_READ: u64 = 1 << 16;
        let base_count = self.base.get_note_count();
        let mut tags = Vec::new();
        for positions in position_ranges {
            for start in positions.clone().step_by(NOTES_PER_READ as usize) {
                let end = positions.end.min(start + NOTES_PER_READ);
                let notes = self.notes.read_records(start - base_count..end - base_count)?;
                tags.extend(notes.iter().map(|note| note.tag_prefix).zip(start..));
            }
        }
        tags.sort_unstable();
        Ok(tags.into_iter().map(|(prefix, position)| IndexEntry { key: prefix.into(), value: position }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn keeps_the_durable_snapshot_after_a_failed_manifest_write() {
        let disk = MemoryDisk::default();
        let (directory, genesis) = (Directory::new(Arc::new(disk.clone())), septet_fixtures::create_genesis(None));
        let tables = Tables::open(directory, genesis, &StoreOptions::deterministic(), None).unwrap();
        disk.fail_writes_from(0, std::io::ErrorKind::StorageFull);
        tables.commit_changes(Some(Snapshot { log_size: 100, ..tables.get_snapshot() }), Vec::new()).unwrap_err();
        assert_eq!(tables.get_snapshot().log_size, 0);
        assert!(tables.check_failure().is_err());
    }
}
