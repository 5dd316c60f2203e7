//! Reads a segment from the local disk, and authenticates it by the roots of a later checkpoint.

use super::{
    Damage,
    catalog::{MIN_UPPER_LEVEL, Position, SegmentSummary, find_first},
    segment::Segment,
};
use crate::{
    block_log::LoggedBlock,
    error::{Result, StoreError},
    frame::decode_frame,
    gap::Gap,
    note_record::NoteRecord,
    record_array::{Record, RecordArray},
    streams::{BLOCKS_INDEX, ENTRIES_INDEX, FIRST_TILES_INDEX, LOG_INDEX, MerkleLog, NOTES_INDEX, STREAM_COUNT},
    tables::{BlockRecord, EntryRecord, Tables},
};
use septet_crypto::Digest;
use septet_ledger::{
    Checkpoint, Height, Operation, Sequence,
    merkle_log::{Frontier, compute_path_root},
};
use std::ops::Range;

pub(super) struct VerifiedSegment {
    pub object: Vec<u8>,
    pub summary: SegmentSummary,
}

/// Returns the newest certified checkpoint below which no stream is ever written again, nor read by a restart.
pub(super) fn find_stable_checkpoint(tables: &Tables) -> Result<Option<Checkpoint>> {
    let Some(certified) = tables.certificates.get_newest() else { return Ok(None) };
    let snapshot = Gap::read_file(&tables.directory)?.map_or_else(|| tables.get_snapshot(), |gap| gap.start);
    Ok(Some(std::cmp::min_by_key(certified.checkpoint, *snapshot.get_checkpoint(), |checkpoint| checkpoint.height)))
}

/// Returns the shortest segment from `position` that has `min_size` bytes, or else the longest one below `stable`.
pub(super) fn plan_segment(
    tables: &Tables,
    position: &Position,
    stable: &Checkpoint,
    min_size: u64,
) -> Result<Option<Segment>> {
    let read_extent = |height| Segment::read_extent(tables, position.boundary, Height(height));
    let heights = position.boundary.height.0 + 1..stable.height.0;
    if heights.is_empty() {
        return Ok(None);
    }
    let is_complete = |height| Ok(read_extent(height)?.get_object_size() >= min_size);
    read_extent(find_first(heights.start..heights.end - 1, is_complete)?).map(Some)
}

/// Returns the object of `segment`, which starts at `position`. Any failure is reported as damage.
pub(super) fn read_segment(
    tables: &Tables,
    position: &Position,
    segment: &Segment,
    stable: &Checkpoint,
) -> Result<VerifiedSegment> {
    let read_and_verify = || {
        let mut object = segment.encode_header(&stable.ledger_id);
        for (file, (_, range)) in tables.list_files().zip(segment.list_ranges()) {
            object.extend(file.read_bytes(range.start, (range.end - range.start) as usize)?);
        }
        let summary = Verifier { tables, segment, object: &object }.verify_segment(position, stable)?;
        Ok(VerifiedSegment { object, summary })
    };
    read_and_verify().inspect_err(|_| tables.archive.report_damage(Damage::Local(segment.list_ranges())))
}

struct Verifier<'a> {
    tables: &'a Tables,
    segment: &'a Segment,
    object: &'a [u8],
}

impl Verifier<'_> {
    fn verify_segment(&self, start: &Position, stable: &Checkpoint) -> Result<SegmentSummary> {
        let mut position =
            Position { segment_count: start.segment_count + 1, boundary: self.segment.end, ..start.clone() };
        let block_hashes = self.hash_blocks(start.block_hash)?;
        position.block_hash = block_hashes.last().copied().unwrap_or(start.block_hash);
        let [ledger, history] = &mut position.frontiers;
        let (entry_hashes, control_entries) = self.hash_entries(ledger.get_leaf_count())?;
        position.control_entry_count += control_entries.len() as u64;
        let upper_nodes = [
            self.verify_log(MerkleLog::Ledger, ledger, &entry_hashes, stable.entry_count, stable.ledger_root)?,
            self.verify_log(MerkleLog::History, history, &block_hashes, stable.height.0, stable.history_root)?,
        ];
        // Notes and tiles follow from the bodies, and wallets verify them. They have only their checksums checked.
        self.decode_records::<NoteRecord>(NOTES_INDEX)?;
        (FIRST_TILES_INDEX..STREAM_COUNT).try_for_each(|index| self.decode_records::<Digest>(index).map(drop))?;
        Ok(SegmentSummary { position, upper_nodes, control_entries })
    }

    fn hash_blocks(&self, mut block_hash: Digest) -> Result<Vec<Digest>> {
        let records = self.decode_records::<BlockRecord>(BLOCKS_INDEX)?;
        let hash_block = |BlockRecord { checkpoint, log_range }| {
            let logged: LoggedBlock = decode_frame(self.get_log_bytes(log_range)?, "")
                .map_err(|_| self.create_error("a frame of the log fails its checksum"))?;
            self.require(logged.checkpoint_hash == checkpoint.compute_hash(), "a checkpoint differs from its frame")?;
            let operation_hashes = Vec::from_iter(logged.block.operations.iter().map(Operation::compute_hash));
            block_hash = logged.block.compute_hash(&block_hash, &operation_hashes);
            Ok(block_hash)
        };
        records.into_iter().filter(|record| record.checkpoint.height > Height::ZERO).map(hash_block).collect()
    }

    /// Returns the hashes of all entries, and those entries that are no payments.
    fn hash_entries(&self, first_sequence: u64) -> Result<(Vec<Digest>, Vec<Sequence>)> {
        let (mut hashes, mut control_entries) = (Vec::new(), Vec::new());
        for (record, sequence) in self.decode_records::<EntryRecord>(ENTRIES_INDEX)?.iter().zip(first_sequence..) {
            let body = self.get_log_bytes(record.get_body_range())?;
            let stored = self.tables.decode_body(Sequence(sequence), record, body)?;
            hashes.push(stored.entry.compute_hash());
            control_entries.extend((!matches!(stored.operation, Operation::Payment(_))).then_some(Sequence(sequence)));
        }
        Ok((hashes, control_entries))
    }

    /// Appends `leaves` to `frontier`, checks them against the `root` of `leaf_count` leaves and the segment's
    /// nodes against them, and returns the upper nodes.
    fn verify_log(
        &self,
        log: MerkleLog,
        frontier: &mut Frontier,
        leaves: &[Digest],
        leaf_count: u64,
        root: Digest,
    ) -> Result<Vec<Digest>> {
        let mut nodes = Vec::new();
        let mut upper_nodes = Vec::new();
        let mut store_node = |level, _, node| {
            nodes.push(node);
            upper_nodes.extend((level >= MIN_UPPER_LEVEL).then_some(node));
        };
        if let Some((&last_leaf, leaves)) = leaves.split_last() {
            leaves.iter().for_each(|&leaf| frontier.append(leaf, &mut store_node));
            // The left siblings in the last leaf's path are computed here, and cover every other leaf.
            let left_siblings = Vec::from_iter(frontier.list_nodes());
            let mut get_node = |level, index| {
                let computed = left_siblings.iter().find(|sibling| (sibling.0, sibling.1) == (level, index));
                computed.map_or_else(|| self.tables.read_node(log, level, index), |sibling| Ok(sibling.2))
            };
            let leaf_index = frontier.get_leaf_count();
            let path_builder = Frontier::from_nodes(leaf_count, &mut get_node)?.to_path_builder();
            let path = path_builder.build_path(leaf_index, get_node)?;
            let is_committed = compute_path_root(last_leaf, leaf_index, leaf_count, &path) == Some(root);
            self.require(is_committed, "they do not match the ledger's roots")?;
            frontier.append(last_leaf, store_node);
        }
        self.require(self.decode_records::<Digest>(log.get_stream_index())? == nodes, "a Merkle node is wrong")?;
        Ok(upper_nodes)
    }

    fn decode_records<T: Record>(&self, stream_index: usize) -> Result<Vec<T>> {
        let records = RecordArray::decode_records(self.segment.get_part(self.object, stream_index));
        records.ok_or_else(|| self.create_error("a record fails its checksum"))
    }

    fn get_log_bytes(&self, range: Range<u64>) -> Result<&[u8]> {
        let first_offset = self.segment.get_range(LOG_INDEX).start;
        let [start, end] = [range.start, range.end].map(|offset| offset.wrapping_sub(first_offset) as usize);
        let bytes = self.segment.get_part(self.object, LOG_INDEX).get(start..end);
        bytes.ok_or_else(|| self.create_error("a record points outside them"))
    }

    fn require(&self, is_valid: bool, cause: &str) -> Result<()> {
        if is_valid { Ok(()) } else { Err(self.create_error(cause)) }
    }

    fn create_error(&self, cause: &str) -> StoreError {
        let Segment { start, end } = self.segment;
        StoreError::DamagedHistory {
            file: self.tables.directory.get_path(""),
            cause: format!("in blocks {} to {}, {cause}", start.height + 1, end.height),
        }
    }
}
