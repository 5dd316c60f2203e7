//! The block log with the arrays and indexes that are derived from it.

use crate::{
    base::Base,
    block_log::BlockLog,
    certificates::Certificates,
    disk::Directory,
    error::{Result, StoreError},
    frame::compute_checksum,
    index::{Index, IndexEntry, KeyKind},
    manifest::Manifest,
    record_array::{Record, RecordArray},
    segmented_file::SegmentedFile,
    tiles::Tiles,
};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rayon::prelude::*;
use septet_crypto::Digest;
use septet_ledger::{
    Checkpoint, Height, LedgerEntry, Operation, Sequence,
    execution::{BlockResult, IndexKey, KeyOrigin, LedgerIndex},
    view::BucketKey,
};
use std::{ops::Range, sync::OnceLock};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockRecord {
    pub checkpoint: Checkpoint,
    /// The block's frame in the log. It is empty at height 0.
    pub log_range: Range<u64>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryRecord {
    pub body_offset: u64,
    pub body_size: u32,
    pub body_checksum: u32,
    pub time_ms: u64,
    pub first_note_position: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct NoteRecord {
    pub tag_prefix: u32,
    pub sequence: Sequence,
}

impl Record for BlockRecord {
    const SIZE: usize = 288;
}

impl Record for EntryRecord {
    const SIZE: usize = 32;
}

impl Record for NoteRecord {
    const SIZE: usize = 12;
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
    pub base: Base,
    pub log: BlockLog,
    /// By height.
    pub blocks: RecordArray<BlockRecord>,
    /// By sequence number.
    pub entries: RecordArray<EntryRecord>,
    /// By note position, less the number of base notes.
    pub notes: RecordArray<NoteRecord>,
    /// By [`get_node_index`].
    pub ledger_nodes: RecordArray<Digest>,
    /// By [`get_node_index`].
    pub history_nodes: RecordArray<Digest>,
    pub tiles: Tiles,
    /// From [`IndexKey`] to sequence number.
    pub keys: Index,
    /// From tag prefix to note position.
    pub tags: Index,
    pub certificates: Certificates,
    log_sync_lock: Mutex<()>,
    first_failure: OnceLock<StoreError>,
}

/// Returns the number of complete nodes in a Merkle log of `leaf_count` leaves.
fn count_nodes(leaf_count: u64) -> u64 {
    2 * leaf_count - u64::from(leaf_count.count_ones())
}

/// Returns the post-order index of a complete node: `level` after that of its last leaf.
pub(crate) fn get_node_index(level: u32, index: u64) -> u64 {
    count_nodes(((index + 1) << level) - 1) + u64::from(level)
}

impl Tables {
    /// Opens the derived tables as they were at the snapshot in `manifest`, and the whole log.
    pub fn open(directory: Directory, base: Base, manifest: &Manifest, max_filtered_level: u8) -> Result<Self> {
        let Checkpoint { height: Height(height), entry_count, note_count, .. } =
            manifest.snapshot.executor.state.checkpoint;
        let open_index =
            |name, key_kind, runs: &[_]| Index::open(&directory, name, key_kind, runs.to_vec(), max_filtered_level);
        let tables = Self {
            log: BlockLog::open(&directory)?,
            blocks: RecordArray::open(&directory, "blocks", if height == 0 { 0 } else { height + 1 })?,
            entries: RecordArray::open(&directory, "entries", entry_count)?,
            notes: RecordArray::open(&directory, "notes", note_count - base.get_note_count())?,
            ledger_nodes: RecordArray::open(&directory, "ledger-nodes", count_nodes(entry_count))?,
            history_nodes: RecordArray::open(&directory, "history-nodes", count_nodes(height))?,
            tiles: Tiles::open(&directory, "tiles", base.get_note_count()..note_count)?,
            keys: open_index("keys", KeyKind::Unique, &manifest.key_runs)?,
            tags: open_index("tags", KeyKind::Repeated, &manifest.tag_runs)?,
            certificates: Certificates::open(&directory)?,
            log_sync_lock: Mutex::default(),
            first_failure: OnceLock::new(),
            base,
            directory,
        };
        if height == 0 {
            let checkpoint = manifest.snapshot.executor.state.checkpoint;
            tables.blocks.append(&[BlockRecord { checkpoint, log_range: 0..0 }])?;
        }
        Ok(tables)
    }

    pub fn list_array_files(&self) -> impl Iterator<Item = &SegmentedFile> {
        let Self { blocks, entries, notes, ledger_nodes, history_nodes, tiles, .. } = self;
        let files = [&blocks.file, &entries.file, &notes.file, &ledger_nodes.file, &history_nodes.file];
        files.into_iter().chain(tiles.list_files())
    }

    pub fn read_entry(&self, sequence: Sequence) -> Result<StoredEntry> {
        self.read_body(sequence, &self.entries.read_record(sequence.0)?)
    }

    pub fn read_body(&self, sequence: Sequence, record: &EntryRecord) -> Result<StoredEntry> {
        let body = self.log.file.read_bytes(record.body_offset, record.body_size as usize)?;
        match septet_crypto::decode::<Operation>(&body) {
            Ok(operation) if compute_checksum(&body) == record.body_checksum => {
                let entry = LedgerEntry { sequence, time_ms: record.time_ms, operation_hash: operation.compute_hash() };
                Ok(StoredEntry { entry, operation, first_note_position: record.first_note_position })
            }
            _ => {
                Err(self.log.file.report_corruption(record.body_offset, format!("entry {sequence} fails its checksum")))
            }
        }
    }

    /// Syncs the block log. Linux reports a write error to one sync only, so none may succeed during or after a failed one.
    pub fn sync_log(&self) -> Result<()> {
        let _guard = self.log_sync_lock.lock();
        self.check_failure()?;
        self.log.file.sync_data().inspect_err(|error| self.record_failure(error))
    }

    /// Makes `error` the result of every later write, whichever thread has met it.
    pub fn record_failure(&self, error: &StoreError) {
        self.first_failure.get_or_init(|| error.clone());
    }

    pub fn check_failure(&self) -> Result<()> {
        self.first_failure.get().cloned().map_or(Ok(()), Err)
    }
}

impl LedgerIndex for Tables {
    type Error = StoreError;

    fn find_keys(&self, keys: &[IndexKey]) -> Result<Vec<Option<KeyOrigin>>> {
        /// A smaller lookup stays on the calling thread.
        const KEYS_PER_TASK: usize = 1_024;
        let chunks: Result<Vec<_>> = keys.par_chunks(KEYS_PER_TASK).map(|keys| self.find_origins(keys)).collect();
        Ok(chunks?.concat())
    }
}

impl Tables {
    pub fn insert_keys(&self, result: &BlockResult) {
        let entries = result.keys.iter().map(|(key, sequence)| IndexEntry { key: key.0, value: sequence.0 });
        self.keys.insert_entries(entries.collect());
    }

    pub fn insert_tags(&self, result: &BlockResult) {
        let notes = BucketKey::list_for_block(result).zip(result.checkpoint.note_count - result.notes.len() as u64..);
        let entries = notes.map(|((key, _), position)| IndexEntry { key: key.0.into(), value: position });
        self.tags.insert_entries(entries.collect());
    }

    fn find_origins(&self, keys: &[IndexKey]) -> Result<Vec<Option<KeyOrigin>>> {
        let keys: Vec<_> = keys.iter().map(|key| key.0).collect();
        let values = self.keys.find_values(&keys)?.into_iter().zip(self.base.keys.find_values(&keys)?);
        let to_origin = |(sequence, base_value): (Option<u64>, Option<u64>)| {
            sequence.map(Sequence).map(KeyOrigin::Entry).or(base_value.map(|_| KeyOrigin::BaseState))
        };
        Ok(values.map(to_origin).collect())
    }
}
