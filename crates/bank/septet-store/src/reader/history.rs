//! Answers to the queries of auditors and of banks that catch up.

use super::view::{
    Answer, CertifiedView, ReadResult, check_item_count, create_node_reader, require_certified, require_valid,
};
use crate::{
    archive::map_reads,
    gap::BlockProof,
    record_array::{Record, RecordArray},
    streams::MerkleLog,
    tables::{BlockRecord, EntryRecord, StoredEntry, Tables},
};
use septet_ledger::{
    Height, Sequence,
    merkle_log::Frontier,
    view::{
        BlockChunk, GetBlocks, GetCommitteeChanges, GetEntries, HashEntries, ListCheckpoints, ListEntries,
        MAX_QUERY_ITEMS, ProvenEntries, ProvenEntry, QueryError, RESULT_SIZE_TARGET,
    },
};
use std::ops::Range;

const MIN_RECORDS_PER_READ: u64 = 128;
/// Bodies or records with at most this many bytes between them share one read, and thus one request to the archive.
const MAX_READ_DISTANCE: u64 = 2_048;

impl Answer for GetEntries {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<ProvenEntries> {
        check_item_count(self.sequences.len())?;
        let certified_checkpoint =
            self.certified_checkpoint.map_or_else(|| view.certified_checkpoint.clone(), |own| *own);
        let checkpoint = certified_checkpoint.checkpoint;
        require_certified(checkpoint.height <= view.state.checkpoint.height)?;
        let is_own_checkpoint = view.tables.blocks.read_record(checkpoint.height.0)?.checkpoint == checkpoint;
        require_valid(is_own_checkpoint, || {
            format!("the ledger has another checkpoint at height {}", checkpoint.height)
        })?;
        require_certified(self.sequences.iter().all(|sequence| sequence.0 < checkpoint.entry_count))?;

        let tables = &view.tables;
        let mut get_node = create_node_reader(tables, MerkleLog::Ledger);
        let path_builder = Frontier::from_nodes(checkpoint.entry_count, &mut get_node)?.to_path_builder();
        let read_record = |sequence: Sequence| tables.entries.read_record(sequence.0).map(|record| (sequence, record));
        let stored_entries = view.read_bodies(map_reads(self.sequences, read_record)?)?;
        let indexes = stored_entries.iter().map(|stored| stored.entry.sequence.0).collect();
        let paths = map_reads(indexes, |index| path_builder.build_path(index, &mut get_node))?;
        let add_path = |(StoredEntry { entry, operation, .. }, path)| ProvenEntry { entry, operation, path };
        Ok(ProvenEntries {
            certified_checkpoint,
            entries: stored_entries.into_iter().zip(paths).map(add_path).collect(),
        })
    }
}

impl Answer for ListEntries {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        let sequences = select_page(self.first_sequence.0, self.max_count, view.state.checkpoint.entry_count);
        let records = view.tables.entries.read_records(sequences.clone())?;
        let entries = view.read_bodies(sequences.map(Sequence).zip(records).collect())?;
        Ok(entries.into_iter().map(|stored| (stored.entry, stored.operation)).collect())
    }
}

impl Answer for HashEntries {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        let entries: Vec<_> = self.0.compute_answer(view)?.into_iter().map(|(entry, _)| entry).collect();
        Ok(Self::compute_hash(&entries))
    }
}

impl Answer for ListCheckpoints {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        let heights = select_page(self.first_height.0, self.max_count, view.state.checkpoint.height.0 + 1);
        Ok(view.tables.blocks.read_records(heights)?.into_iter().map(|record| record.checkpoint).collect())
    }
}

impl Answer for GetBlocks {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<BlockChunk> {
        read_block_chunk(&view.tables, self)
    }
}

/// Answers under the newest certificate. It needs no state in memory.
pub(super) fn read_block_chunk(tables: &Tables, GetBlocks { first_height }: GetBlocks) -> ReadResult<BlockChunk> {
    require_valid(first_height > Height::ZERO, || "first_height is 0, expected at least 1".into())?;
    let certified_checkpoint = tables.certificates.get_newest().ok_or(QueryError::NotCertified)?;
    let is_current = |proof: &BlockProof| proof.certified_checkpoint.verify(&tables.committees.get_current()).is_ok();
    let prefix_proof = tables.find_prefix_proof(first_height).filter(is_current);
    let last_height = prefix_proof.as_ref().map_or(certified_checkpoint.checkpoint.height, |proof| proof.height);
    let records = read_chunk_records(tables, select_page(first_height.0, u32::MAX, last_height.0 + 1))?;
    let BlockProof { certified_checkpoint, path, .. } = match (records.last(), prefix_proof) {
        (None, _) => return Ok(BlockChunk { certified_checkpoint, blocks: Vec::new(), path: Vec::new() }),
        (Some(last), Some(proof)) => proof.derive_earlier(tables, last.checkpoint.height)?,
        (Some(last), None) => BlockProof::build_for(tables, last.checkpoint.height, certified_checkpoint)?,
    };
    let log_ranges = Vec::from_iter(records.into_iter().map(|record| record.log_range));
    Ok(BlockChunk { certified_checkpoint, blocks: tables.log.read_blocks(first_height, &log_ranges)?, path })
}

/// Returns the first records within `heights` whose frames reach [`RESULT_SIZE_TARGET`].
///
/// Each read is larger than all before it. One read of all `heights` would make a request to every archived segment
/// that they cover, which can be hundreds.
fn read_chunk_records(tables: &Tables, mut heights: Range<u64>) -> ReadResult<Vec<BlockRecord>> {
    let get_frame_size = |record: &BlockRecord| record.log_range.end - record.log_range.start;
    let mut records = Vec::new();
    while !heights.is_empty() && records.iter().map(get_frame_size).sum::<u64>() < RESULT_SIZE_TARGET as u64 {
        let end_height = heights.end.min(heights.start + MIN_RECORDS_PER_READ + records.len() as u64);
        records.extend(tables.blocks.read_records(heights.start..end_height)?);
        heights.start = end_height;
    }
    truncate_to_result_size(&mut records, get_frame_size);
    Ok(records)
}

/// Returns the records at the ascending `indexes`. Those that are close to each other share one read.
pub(super) fn read_sorted_records<T: Record + Send + Sync>(
    array: &RecordArray<T>,
    indexes: impl Iterator<Item = u64>,
) -> ReadResult<Vec<T>> {
    let indexes = Vec::from_iter(indexes);
    let groups = indexes.chunk_by(|left, right| array.get_offset(right - left) <= MAX_READ_DISTANCE);
    let read_group = |group: &[u64]| -> ReadResult<Vec<T>> {
        let records = array.read_records(group[0]..group[group.len() - 1] + 1)?;
        Ok(group.iter().map(|index| records[(index - group[0]) as usize].clone()).collect())
    };
    Ok(map_reads(groups.collect(), read_group)?.concat())
}

impl CertifiedView {
    /// Returns the first of the ascending `sequences`, up to the one that reaches [`RESULT_SIZE_TARGET`].
    pub(super) fn read_sorted_entries(&self, sequences: &[Sequence]) -> ReadResult<Vec<StoredEntry>> {
        let records = read_sorted_records(&self.tables.entries, sequences.iter().map(|sequence| sequence.0))?;
        self.read_bodies(sequences.iter().copied().zip(records).collect())
    }

    fn read_bodies(&self, records: Vec<(Sequence, EntryRecord)>) -> ReadResult<Vec<StoredEntry>> {
        self.map_bodies(records, |sequence, record, body| self.tables.decode_body(sequence, record, body))
    }

    /// Applies `convert_body` to the unchecked bodies of `records`, up to the one that reaches [`RESULT_SIZE_TARGET`].
    pub(super) fn map_bodies<T: Send>(
        &self,
        mut records: Vec<(Sequence, EntryRecord)>,
        convert_body: impl Fn(Sequence, &EntryRecord, &[u8]) -> crate::error::Result<T> + Sync,
    ) -> ReadResult<Vec<T>> {
        truncate_to_result_size(&mut records, |(_, record)| record.body_size.into());
        let groups = records.chunk_by(|(_, left), (_, right)| {
            right
                .body_offset
                .checked_sub(left.get_body_range().end)
                .is_some_and(|distance| distance <= MAX_READ_DISTANCE)
        });
        let read_group = |group: &[(Sequence, EntryRecord)]| {
            let (start, end) = (group[0].1.body_offset, group[group.len() - 1].1.get_body_range().end);
            let bytes = self.tables.log.file.read_bytes(start, (end - start) as usize)?;
            let decode_body = |(sequence, record): &(Sequence, EntryRecord)| {
                let body = &bytes[(record.body_offset - start) as usize..][..record.body_size as usize];
                convert_body(*sequence, record, body)
            };
            group.iter().map(decode_body).collect::<Result<Vec<_>, _>>()
        };
        Ok(map_reads(groups.collect(), read_group)?.into_iter().flatten().collect())
    }
}

/// Returns up to `max_count` indexes from `first_index`, below `length`.
fn select_page(first_index: u64, max_count: u32, length: u64) -> Range<u64> {
    first_index..first_index.saturating_add(u64::from(max_count).min(MAX_QUERY_ITEMS as u64)).min(length)
}

fn truncate_to_result_size<T>(items: &mut Vec<T>, get_size: impl Fn(&T) -> u64) {
    let mut preceding_size = 0;
    items.retain(|item| {
        let is_within_target = preceding_size < RESULT_SIZE_TARGET as u64;
        preceding_size += get_size(item);
        is_within_target
    });
}

impl Answer for GetCommitteeChanges {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok(self.select_changes(&view.tables.committees.get_chain()))
    }
}
