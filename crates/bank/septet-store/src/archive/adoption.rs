//! Adopts the catalog of other banks, so that a gap's archived blocks are neither executed nor written to the disk.
//!
//! Banks cut their segments alike, so they have equal catalogs. The adopted page hashes then authenticate each object, whether
//! an earlier store has left it in this bank's archive or the refill fetches it from another bank.

use super::{
    ArchiveError, Archiver,
    catalog::{CatalogExtension, MIN_UPPER_LEVEL, Position, find_first},
    segment::Boundary,
    verification::plan_segment,
};
use crate::{
    error::{ImportError, Result, StoreError},
    record_array::RecordArray,
    streams::{ENTRIES_INDEX, FIRST_TILES_INDEX, MerkleLog, STREAM_COUNT, Streams, count_deletable_bytes},
    tables::{EntryRecord, Tables},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Digest;
use septet_ledger::{
    Checkpoint,
    merkle_log::{Frontier, count_nodes},
    view::{AnswerError, RESULT_SIZE_TARGET},
};
use std::{ops::Range, sync::atomic::Ordering};

const LOGS: [MerkleLog; 2] = [MerkleLog::Ledger, MerkleLog::History];
/// Bounds the work for one part whose segments are small.
const MAX_PART_SEGMENT_COUNT: usize = 1_024;

/// All that a store keeps locally of consecutive archived segments.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CatalogPart {
    start: Boundary,
    extension: CatalogExtension,
    /// The bytes of [`list_tile_ranges`].
    tiles: Vec<Vec<u8>>,
    /// By [`MerkleLog`], the leaf after the segments and its path at the gap's end. It is empty if there is no such leaf.
    next_leaves: [Vec<Digest>; 2],
}

/// Returns the bytes of the tile streams between `start` and `end` that stay local, by stream index.
fn list_tile_ranges(start: Boundary, end: Boundary) -> impl Iterator<Item = (usize, Range<u64>)> {
    (FIRST_TILES_INDEX..STREAM_COUNT).map(move |index| {
        let end_size = end.stream_sizes[index];
        (index, start.stream_sizes[index].max(count_deletable_bytes(index, end_size, 0))..end_size)
    })
}

/// Returns the number of leaves of each of [`LOGS`] before `boundary`.
fn count_leaves(boundary: &Boundary) -> [u64; 2] {
    [boundary.stream_sizes[ENTRIES_INDEX] / RecordArray::<EntryRecord>::STRIDE as u64, boundary.height.0]
}

fn list_roots(checkpoint: &Checkpoint) -> [(u64, Digest); 2] {
    [(checkpoint.entry_count, checkpoint.ledger_root), (checkpoint.height.0, checkpoint.history_root)]
}

impl CatalogPart {
    /// Returns the first of the archived segments at `indexes` that end before `gap_end` and fit one answer.
    ///
    /// Returns `None` if there are none, or if the answer would depend on how far this bank has archived.
    pub fn read_segments(tables: &Tables, indexes: Range<u64>, gap_end: &Checkpoint) -> Result<Option<Self>> {
        let catalog = &tables.archive.catalog;
        let archived = catalog.get_position();
        if indexes.is_empty() || indexes.end > archived.segment_count {
            return Ok(None);
        }
        let count_control_entries = |boundary: &Boundary| {
            find_first(0..archived.control_entry_count, |index| {
                Ok(catalog.control_entries.read_record(index)?.0 >= count_leaves(boundary)[0])
            })
        };
        let start = catalog.read_segment(indexes.start)?.start;
        let first_control_index = count_control_entries(&start)?;
        let (mut boundaries, mut control_entry_count) = (Vec::new(), first_control_index);
        for index in indexes.clone().take(MAX_PART_SEGMENT_COUNT) {
            let end = catalog.boundaries.read_record(index)?;
            if end.height >= gap_end.height {
                break;
            }
            boundaries.push(end);
            control_entry_count = count_control_entries(&end)?;
            // The upper nodes and tiles take fewer bytes than the page hashes.
            let hash_size = (end.page_count - start.page_count) as usize * size_of::<Digest>();
            if 2 * hash_size + 8 * (control_entry_count - first_control_index) as usize >= RESULT_SIZE_TARGET {
                break;
            }
        }
        let Some(&end) = boundaries.last() else { return Ok(None) };

        let (mut frontiers, mut upper_nodes, mut next_leaves) = <([_; 2], [_; 2], [Vec<_>; 2])>::default();
        for (index, log) in LOGS.into_iter().enumerate() {
            let get_node = |level, index| tables.read_node(log, level, index);
            let leaf_counts = [start, end].map(|boundary| count_leaves(&boundary)[index]);
            let [first_node, end_node] = leaf_counts.map(|count| count_nodes(count >> MIN_UPPER_LEVEL));
            upper_nodes[index] = catalog.upper_nodes[index].read_records(first_node..end_node)?;
            frontiers[index] = Frontier::from_nodes(leaf_counts[1], get_node)?;
            let (leaf_index, (total_count, _)) = (leaf_counts[1], list_roots(gap_end)[index]);
            if leaf_index < total_count {
                let path_builder = Frontier::from_nodes(total_count, get_node)?.to_path_builder();
                next_leaves[index].push(get_node(0, leaf_index)?);
                next_leaves[index].extend(path_builder.build_path(leaf_index, get_node)?);
            }
        }
        let read_tiles = |(index, range): (usize, Range<u64>)| {
            tables.get_file(index).read_bytes(range.start, (range.end - range.start) as usize)
        };
        let extension = CatalogExtension {
            position: Position {
                segment_count: indexes.start + boundaries.len() as u64,
                boundary: end,
                block_hash: tables.read_node(MerkleLog::History, 0, end.height.0 - 1)?,
                frontiers,
                control_entry_count,
            },
            boundaries,
            page_hashes: catalog.page_hashes.read_records(start.page_count..end.page_count)?,
            upper_nodes,
            control_entries: catalog.control_entries.read_records(first_control_index..control_entry_count)?,
        };
        let tiles = list_tile_ranges(start, end).map(read_tiles).collect::<Result<_>>()?;
        Ok(Some(Self { start, extension, tiles, next_leaves }))
    }

    /// Checks that the segments' entries and blocks are the first ones under the roots of the certified `gap_end`.
    fn verify_roots(&self, gap_end: &Checkpoint) -> Result<(), AnswerError> {
        let Position { boundary, frontiers, .. } = &self.extension.position;
        let is_committed = |index: usize| {
            let (frontier, (leaf_count, root)) = (&frontiers[index], list_roots(gap_end)[index]);
            frontier.get_leaf_count() == count_leaves(boundary)[index]
                && frontier.is_prefix_of(leaf_count, root, &self.next_leaves[index])
        };
        let is_valid = boundary.height < gap_end.height && (0..LOGS.len()).all(is_committed);
        is_valid.then_some(()).ok_or(AnswerError::NotCommitted("archived segments"))
    }

    /// Durably appends the segments to the catalog of `tables`, and starts a refill. `streams` write within the gap.
    ///
    /// Three banks must have given this part. Returns false if it does not continue the catalog.
    pub fn adopt_segments(self, tables: &Tables, streams: &Streams, gap_end: &Checkpoint) -> Result<bool, ImportError> {
        self.verify_roots(gap_end)?;
        let archive = &tables.archive;
        let _guard = archive.catalog_lock.lock();
        let own = archive.catalog.get_position().boundary;
        if !own.has_same_offsets(&self.start) || own.page_count != self.start.page_count {
            return Ok(false);
        }
        if let Err(error) = request_refill(tables) {
            tracing::warn!(%error, "cannot adopt archived segments");
            return Ok(false);
        }
        for ((index, range), bytes) in list_tile_ranges(self.start, self.extension.position.boundary).zip(&self.tiles) {
            let file = streams.get_file(index);
            file.append_within(range);
            file.append(bytes)?;
            file.sync_data()?;
        }
        archive.adoption_count.fetch_add(1, Ordering::Relaxed);
        archive.catalog.append_segments(self.extension)?;
        Ok(true)
    }
}

/// Makes the archive look up every segment, also after a restart. An unmounted one has no probe, and fails this.
fn request_refill(tables: &Tables) -> Result<(), ArchiveError> {
    let archive = &tables.archive;
    if !archive.is_refilling.load(Ordering::Relaxed) {
        let storage = archive.storage.get().ok_or(StoreError::InvalidInput("the store has no archive".into()))?;
        let name = format!("{}/probe", archive.catalog.ledger_id);
        let result =
            storage.read_range(&name, 0..1).and_then(|_| storage.write_object(&name, Archiver::REFILL_TEXT.into()));
        result.map_err(|cause| ArchiveError::Storage { name, cause })?;
        archive.is_refilling.store(true, Ordering::Relaxed);
    }
    Ok(())
}

/// Returns the last block time of the first segment of `min_size` bytes that the store has below `stable`, and has not
/// archived. Adopting that segment would delete this bank's copy before its upload.
pub(crate) fn find_local_segment_time_ms(tables: &Tables, stable: &Checkpoint, min_size: u64) -> Result<Option<u64>> {
    let _guard = tables.archive.catalog_lock.lock();
    let segment = plan_segment(tables, &tables.archive.catalog.get_position(), stable, min_size)?;
    let segment = segment.filter(|segment| segment.get_object_size() >= min_size);
    segment.map(|segment| Ok(tables.blocks.read_record(segment.end.height.0)?.checkpoint.time_ms)).transpose()
}
