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
    note_record::NoteRecord,
    record_array::{Record, RecordArray},
    streams::{BLOCKS_INDEX, ENTRIES_INDEX, FIRST_TILES_INDEX, LOG_INDEX, MerkleLog, NOTES_INDEX},
    tables::{BlockRecord, EntryRecord, StoredEntry, Tables},
    tiles::count_tile_nodes,
};
use septet_crypto::{Digest, FieldElement, NoteCommitment, NoteFrontier, TILE_LEVEL_COUNT, TILE_WIDTH};
use septet_ledger::{
    Checkpoint, Height, Operation, Sequence,
    execution::list_outputs,
    merkle_log::{Frontier, compute_path_root},
};
use std::ops::Range;

pub(super) struct VerifiedSegment {
    pub object: Vec<u8>,
    pub summary: SegmentSummary,
}

/// Returns the newest certified checkpoint below which no stream is ever written again, nor read by a restart.
pub(super) fn find_stable_checkpoint(tables: &Tables) -> Option<Checkpoint> {
    let certified = tables.certificates.get_newest()?;
    let prefix_end = *tables.saved_prefix_end.lock();
    let saved = prefix_end.unwrap_or_else(|| tables.get_fixed_checkpoint());
    Some(std::cmp::min_by_key(certified.checkpoint, saved, |checkpoint| checkpoint.height))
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
        let entries = self.decode_entries(ledger.get_leaf_count())?;
        let entry_hashes = Vec::from_iter(entries.iter().map(|stored| stored.entry.compute_hash()));
        let control_entries = entries.iter().filter(|stored| !stored.operation.needs_proof());
        let control_entries = Vec::from_iter(control_entries.map(|stored| stored.entry.sequence));
        position.control_entry_count += control_entries.len() as u64;
        let upper_nodes = [
            self.verify_log(MerkleLog::Ledger, ledger, &entry_hashes, stable.entry_count, stable.ledger_root)?,
            self.verify_log(MerkleLog::History, history, &block_hashes, stable.height.0, stable.history_root)?,
        ];
        self.verify_notes(&entries)?;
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

    fn decode_entries(&self, first_sequence: u64) -> Result<Vec<StoredEntry>> {
        let decode_entry = |(record, sequence): (EntryRecord, u64)| {
            self.tables.decode_body(Sequence(sequence), &record, self.get_log_bytes(record.get_body_range())?)
        };
        self.decode_records(ENTRIES_INDEX)?.into_iter().zip(first_sequence..).map(decode_entry).collect()
    }

    /// Derives the notes, their positions and their tiles from the authenticated `entries`, and compares them.
    fn verify_notes(&self, entries: &[StoredEntry]) -> Result<()> {
        let preceding_count = self.segment.get_range(NOTES_INDEX).start / RecordArray::<NoteRecord>::STRIDE as u64;
        let first_position = self.tables.base.get_note_count() + preceding_count;
        let (mut notes, mut commitments) = (Vec::new(), Vec::new());
        for StoredEntry { entry, operation, first_note_position } in entries {
            self.require(*first_note_position == first_position + notes.len() as u64, "a note position is wrong")?;
            let outputs = list_outputs(operation);
            notes.extend(NoteRecord::list_for_entry(entry.sequence, operation, &outputs));
            commitments.extend(outputs.iter().map(|output| output.commitment.0));
        }
        self.require(self.decode_records::<NoteRecord>(NOTES_INDEX)? == notes, "a note differs from its entry")?;
        for level in 0..TILE_LEVEL_COUNT {
            let [start, end] = [0, notes.len() as u64].map(|count| count_tile_nodes(level, first_position + count));
            let expected = match level.checked_sub(1) {
                None => std::mem::take(&mut commitments),
                Some(child_level) => {
                    (start..end).map(|index| self.hash_tile(child_level, index)).collect::<Result<_>>()?
                }
            };
            let nodes = self.decode_records::<FieldElement>(FIRST_TILES_INDEX + level)?;
            self.require(nodes == expected, "a node of the note tree is wrong")?;
        }
        Ok(())
    }

    /// Returns the root of a complete tile, whose nodes this segment or an earlier one has verified.
    fn hash_tile(&self, level: usize, index: u64) -> Result<FieldElement> {
        let indexes = index * TILE_WIDTH as u64..(index + 1) * TILE_WIDTH as u64;
        let leaves = Vec::from_iter(self.tables.read_tile_nodes(level, &indexes)?.into_iter().map(NoteCommitment));
        let root = NoteFrontier::default().append(&leaves).get(1).map(|completed| completed.nodes[0]);
        root.ok_or_else(|| self.create_error("a tile is incomplete"))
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
