//! What stays on the local disk for the archived segments: their boundaries, page hashes, upper Merkle nodes and
//! control entries.

use super::{
    PerStream,
    segment::{Boundary, Segment},
};
use crate::{
    disk::Directory,
    error::{Result, StoreError},
    frame::{encode_frame, read_frame_file},
    record_array::{Record, RecordArray},
    segmented_file::Mask,
    streams::{MerkleLog, count_deletable_bytes},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lru::LruCache;
use parking_lot::{Mutex, RwLock};
use septet_crypto::{Digest, LedgerId};
use septet_ledger::{
    Sequence,
    merkle_log::{Frontier, count_nodes, get_post_order_index},
};
use std::{
    io,
    num::NonZeroUsize,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

const FILE_NAME: &str = "archive";
/// Searches for nearby offsets visit the same boundaries, so most need no read.
const CACHE_BOUNDARY_COUNT: NonZeroUsize = NonZeroUsize::new(8_192).unwrap();
/// Nodes from this level up stay local, at 1.1 bytes per leaf. The rest of a path is within 4.5 KiB of its stream.
pub(super) const MIN_UPPER_LEVEL: u32 = 6;

/// The state after a number of segments, from which the next one is verified.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Position {
    pub segment_count: u64,
    pub boundary: Boundary,
    pub block_hash: Digest,
    /// By [`MerkleLog`].
    pub frontiers: [Frontier; 2],
    /// Number of entries that are no payments.
    pub control_entry_count: u64,
}

/// What the catalog keeps of one verified segment.
pub(super) struct SegmentSummary {
    /// The position after the segment.
    pub position: Position,
    /// The nodes from [`MIN_UPPER_LEVEL`] up that it completes, by [`MerkleLog`].
    pub upper_nodes: [Vec<Digest>; 2],
    /// Its entries that are no payments.
    pub control_entries: Vec<Sequence>,
}

/// The records that the catalog has for consecutive segments.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct CatalogExtension {
    /// The position after the last segment.
    pub position: Position,
    pub boundaries: Vec<Boundary>,
    pub page_hashes: Vec<Digest>,
    pub upper_nodes: [Vec<Digest>; 2],
    pub control_entries: Vec<Sequence>,
}

impl SegmentSummary {
    pub fn into_extension(self, page_hashes: Vec<Digest>) -> CatalogExtension {
        let Self { position, upper_nodes, control_entries } = self;
        CatalogExtension { boundaries: vec![position.boundary], position, page_hashes, upper_nodes, control_entries }
    }
}

/// An array that is derived from the archive. It remembers a damaged record until [`Self::take_damaged_index`].
pub(super) struct CatalogArray<T> {
    pub records: RecordArray<T>,
    damaged_index: Mutex<Option<u64>>,
}

impl<T: Record> CatalogArray<T> {
    fn open(directory: &Directory, name: &str) -> Result<Self> {
        Ok(Self { records: RecordArray::open(directory, name)?, damaged_index: Mutex::default() })
    }

    pub fn read_record(&self, index: u64) -> Result<T> {
        self.records.read_record(index).inspect_err(|_| self.mark_damaged(index))
    }

    pub fn read_records(&self, indexes: Range<u64>) -> Result<Vec<T>> {
        self.records.read_records(indexes.clone()).or_else(|_| indexes.map(|index| self.read_record(index)).collect())
    }

    pub fn mark_damaged(&self, index: u64) {
        *self.damaged_index.lock() = Some(index);
    }

    pub fn take_damaged_index(&self) -> Option<u64> {
        self.damaged_index.lock().take()
    }
}

pub(super) struct Catalog {
    directory: Directory,
    pub ledger_id: LedgerId,
    /// The content of the file [`FILE_NAME`]. Records of the arrays beyond it are not valid.
    position: RwLock<Arc<Position>>,
    /// A copy of the position's stream sizes, which every read loads.
    archived_sizes: PerStream<AtomicU64>,
    /// The end of each segment.
    pub boundaries: CatalogArray<Boundary>,
    cached_boundaries: Mutex<LruCache<u64, Boundary>>,
    pub page_hashes: RecordArray<Digest>,
    /// By [`MerkleLog`], in post-order.
    pub upper_nodes: [CatalogArray<Digest>; 2],
    /// The entries that are no payments, in ascending order.
    pub control_entries: CatalogArray<Sequence>,
    /// See [`count_deletable_bytes`].
    old_tiles_size: u64,
}

impl Record for Sequence {
    const SIZE: usize = 8;
}

impl Catalog {
    pub fn open(directory: &Directory, ledger_id: LedgerId) -> Result<Self> {
        let position = directory.open_file_if_exists(FILE_NAME)?.as_ref().map(read_frame_file).transpose()?;
        let boundaries = CatalogArray::open(directory, "archive-segments")?;
        if position.is_none() && boundaries.records.len() > 0 {
            return Err(StoreError::from_io(directory.get_path(FILE_NAME), io::ErrorKind::NotFound.into()));
        }
        let position = position.unwrap_or_else(|| Position {
            segment_count: 0,
            boundary: Boundary::default(),
            block_hash: ledger_id.0,
            frontiers: Default::default(),
            control_entry_count: 0,
        });
        let catalog = Self {
            directory: directory.clone(),
            ledger_id,
            archived_sizes: position.boundary.stream_sizes.map(AtomicU64::new),
            boundaries,
            cached_boundaries: Mutex::new(LruCache::sparse(CACHE_BOUNDARY_COUNT)),
            page_hashes: RecordArray::open(directory, "archive-hashes")?,
            upper_nodes: [
                CatalogArray::open(directory, "archive-ledger-nodes")?,
                CatalogArray::open(directory, "archive-history-nodes")?,
            ],
            control_entries: CatalogArray::open(directory, "archive-control-entries")?,
            old_tiles_size: Mask::read_file(directory, "tiles-0")?.first_offset,
            position: RwLock::new(Arc::new(position.clone())),
        };
        catalog.boundaries.records.truncate(position.segment_count)?;
        catalog.page_hashes.truncate(position.boundary.page_count)?;
        catalog.control_entries.records.truncate(position.control_entry_count)?;
        for (array, frontier) in catalog.upper_nodes.iter().zip(&position.frontiers) {
            array.records.truncate(count_nodes(frontier.get_leaf_count() >> MIN_UPPER_LEVEL))?;
        }
        Ok(catalog)
    }

    pub fn get_position(&self) -> Arc<Position> {
        self.position.read().clone()
    }

    pub fn get_deleted_size(&self, stream_index: usize) -> u64 {
        count_deletable_bytes(
            stream_index,
            self.archived_sizes[stream_index].load(Ordering::SeqCst),
            self.old_tiles_size,
        )
    }

    /// Durably adds the segments of `extension`, and directs their reads to the archive.
    pub fn append_segments(&self, extension: CatalogExtension) -> Result<()> {
        let CatalogExtension { position, boundaries, page_hashes, upper_nodes, control_entries } = extension;
        // The file exists before any boundary, so that its loss is not taken for an empty archive.
        if self.boundaries.records.len() == 0 {
            self.directory.replace_file(FILE_NAME, &encode_frame(&*self.get_position()))?;
        }
        append_durably(&self.boundaries.records, &boundaries)?;
        append_durably(&self.control_entries.records, &control_entries)?;
        for (array, nodes) in self.upper_nodes.iter().zip(&upper_nodes) {
            append_durably(&array.records, nodes)?;
        }
        append_durably(&self.page_hashes, &page_hashes)?;
        self.directory.replace_file(FILE_NAME, &encode_frame(&position))?;
        let sizes = position.boundary.stream_sizes;
        *self.position.write() = Arc::new(position);
        self.archived_sizes.iter().zip(sizes).for_each(|(archived, size)| archived.store(size, Ordering::SeqCst));
        Ok(())
    }

    pub fn read_segment(&self, index: u64) -> Result<Segment> {
        build_segment(index, |index| self.boundaries.read_record(index))
    }

    /// Returns the segment that holds the archived byte at `offset` of stream `stream_index`, with its index.
    pub fn find_segment(&self, stream_index: usize, offset: u64) -> Result<(u64, Segment)> {
        let get_boundary = |index| {
            self.cached_boundaries.lock().try_get_or_insert(index, || self.boundaries.read_record(index)).copied()
        };
        let index = find_first(0..self.get_position().segment_count, |index| {
            Ok(get_boundary(index)?.stream_sizes[stream_index] > offset)
        })?;
        Ok((index, build_segment(index, get_boundary)?))
    }

    /// Returns up to `max_count` archived entries within `sequences` that are no payments, and the end of the archived
    /// part of `sequences`.
    pub fn list_control_entries(&self, sequences: Range<u64>, max_count: usize) -> Result<(Vec<Sequence>, u64)> {
        let position = self.get_position();
        let count = position.control_entry_count;
        let first_index =
            find_first(0..count, |index| Ok(self.control_entries.read_record(index)?.0 >= sequences.start))?;
        let mut entries = self.control_entries.read_records(first_index..count.min(first_index + max_count as u64))?;
        entries.retain(|sequence| sequence.0 < sequences.end);
        let archived_count = position.frontiers[MerkleLog::Ledger as usize].get_leaf_count();
        Ok((entries, archived_count.clamp(sequences.start, sequences.end)))
    }

    /// Returns the local copy of an archived node, if there is an intact one.
    ///
    /// The archived nodes in the path of a leaf that is not archived are all in the frontier.
    pub fn find_node(&self, log: MerkleLog, level: u32, index: u64) -> Option<Digest> {
        let position = self.get_position();
        let frontier = &position.frontiers[log as usize];
        if index >= frontier.get_leaf_count() >> level {
            return None;
        }
        let root =
            frontier.list_nodes().find(|&(root_level, root_index, _)| (root_level, root_index) == (level, index));
        root.map(|(_, _, node)| node).or_else(|| {
            let upper_index = get_post_order_index(level.checked_sub(MIN_UPPER_LEVEL)?, index);
            self.upper_nodes[log as usize].read_record(upper_index).ok()
        })
    }
}

fn append_durably<T: Record>(array: &RecordArray<T>, records: &[T]) -> Result<()> {
    array.append(records)?;
    array.file.sync_data()
}

fn build_segment(index: u64, get_boundary: impl Fn(u64) -> Result<Boundary>) -> Result<Segment> {
    let start = index.checked_sub(1).map(&get_boundary).transpose()?;
    Ok(Segment { start: start.unwrap_or_default(), end: get_boundary(index)? })
}

/// Returns the first of `indexes` for which the monotonic `predicate` holds, or their end.
pub(crate) fn find_first(mut indexes: Range<u64>, predicate: impl Fn(u64) -> Result<bool>) -> Result<u64> {
    while !indexes.is_empty() {
        let middle = indexes.start.midpoint(indexes.end);
        indexes = if predicate(middle)? { indexes.start..middle } else { middle + 1..indexes.end };
    }
    Ok(indexes.start)
}
