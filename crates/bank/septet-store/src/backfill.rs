//! Fills a [`Gap`] beside the execution of new blocks: by [`copying`] if the peers have archived any of it, and else by
//! executing its blocks.

mod copying;

pub use copying::AdoptionStatus;

use crate::{
    ArchiveError, ImportError, Preparer,
    archive::{SegmentFinder, run_with_access},
    error::{Result, StoreError},
    gap::{BlockProof, Gap, StreamEnd},
    manifest::Snapshot,
    store::BlockSource,
    streams::{LOG_INDEX, Streams, count_recent_tile_bytes},
    tables::Tables,
    write_batch::WriteBatch,
};
use septet_ledger::{
    Height,
    execution::{Block, ExecutorSnapshot, Verification},
    view::{BlockChunk, GetBlocks, GetSnapshotPart},
};
use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

/// The start of the gap is saved after this many bytes of log. A restart downloads at most this much again.
const SAVE_INTERVAL_BYTES: u64 = 64 << 20;
/// Number of notes in one run of the tag index. Sorting them takes 128 MiB.
const NOTES_PER_TAG_RUN: u64 = 1 << 23;
/// Every peer answers a query for tiles, so it is small.
const TILE_QUERY_SIZE: u64 = 1 << 20;

/// Restores the history that an installed snapshot has skipped. Every call blocks.
pub struct Backfill {
    tables: Arc<Tables>,
    /// Other handles on the files of `tables`, which append within the gap.
    streams: Streams,
    gap: Gap,
    /// The state after the last written block.
    executor: ExecutorSnapshot,
    batch: WriteBatch,
    /// The last copied block, which may not be saved yet.
    copied_end: StreamEnd,
    is_complete: bool,
    segment_finder: SegmentFinder,
    _permit: Permit,
}

/// The right to be the only backfill of a store.
struct Permit(Arc<Tables>);

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.has_backfill.store(false, Ordering::Release);
    }
}

impl Backfill {
    pub(crate) fn open(tables: Arc<Tables>) -> Result<Option<Self>> {
        if tables.has_backfill.swap(true, Ordering::AcqRel) {
            return Ok(None);
        }
        let permit = Permit(tables.clone());
        let Some(gap) = Gap::read_file(&tables.directory)? else { return Ok(None) };
        let streams = Streams::open(&tables.directory, tables.base.get_note_count())?;
        let mut backfill = Self {
            executor: gap.start.executor.clone(),
            batch: WriteBatch::new(gap.start.log_size),
            copied_end: gap.get_saved_end(),
            is_complete: false,
            segment_finder: SegmentFinder::default(),
            _permit: permit,
            tables,
            streams,
            gap,
        };
        backfill.resume_writing()?;
        Ok((!backfill.is_complete).then_some(backfill))
    }

    /// Returns the heights of the blocks that are still missing.
    pub fn get_missing_heights(&self) -> Range<Height> {
        let end_height = self.gap.end.checkpoint.height;
        let height = if self.is_copying() { self.get_copied_height() } else { self.executor.state.checkpoint.height };
        height.min(end_height) + 1..end_height + 1
    }

    /// Returns the query whose answer, from any bank, [`Self::import_chunk`] needs next, unless no block is missing.
    pub fn get_query(&self) -> Option<GetBlocks> {
        (!self.is_complete).then(|| GetBlocks { first_height: self.get_missing_heights().start })
    }

    /// Returns the query for the next missing tiles at the gap's end, without which the bank serves no payment's context.
    pub fn get_tile_query(&self) -> Option<GetSnapshotPart> {
        let (stream_index, range) = self.find_missing_tiles()?;
        Some(GetSnapshotPart::History { stream_index: stream_index as u8, range })
    }

    /// Makes the `answer` to [`Self::get_tile_query`] readable until the next restart. Three banks must have given it.
    pub fn import_tiles(&mut self, answer: &[u8]) -> Result<()> {
        let missing = self.find_missing_tiles().filter(|(_, range)| range.end - range.start == answer.len() as u64);
        let (stream_index, range) =
            missing.ok_or_else(|| StoreError::InvalidInput(format!("no missing tiles have {} bytes", answer.len())))?;
        let file = self.tables.get_file(stream_index);
        file.overwrite(range.start, answer)?;
        file.set_missing_range(file.get_missing_range().start..range.start);
        Ok(())
    }

    fn find_missing_tiles(&self) -> Option<(usize, Range<u64>)> {
        let streams = self.tables.list_files().zip(self.gap.list_ranges(&self.streams));
        streams.enumerate().find_map(|(stream_index, (file, gap_range))| {
            let Range { start, end } = file.get_missing_range();
            let recent_start = gap_range.end.saturating_sub(count_recent_tile_bytes(stream_index));
            let start = start.max(recent_start).max(end.saturating_sub(TILE_QUERY_SIZE));
            (start < end).then_some((stream_index, start..end))
        })
    }

    /// Returns whether the written blocks are older than `retention`, and over `max_size` bytes of them are not archived.
    ///
    /// The archive gets only blocks below the saved start of the gap, so later ones do not count.
    pub fn is_ahead_of_archive(&self, retention: Duration, max_size: u64) -> bool {
        let StreamEnd { checkpoint, log_size } = self.gap.get_saved_end();
        self.get_age(checkpoint.time_ms) > retention
            && log_size > self.tables.archive.get_deleted_size(LOG_INDEX) + max_size
    }

    /// Verifies a chunk from another bank, and makes its missing blocks readable.
    pub fn import_chunk(&mut self, chunk: BlockChunk) -> Result<(), ImportError> {
        chunk.verify(&self.tables.committees.get_current(), &self.executor.state)?;
        Ok(self.write_chunk(chunk)?)
    }

    /// Imports the next missing blocks from a segment that an earlier store has left in this bank's archive.
    pub fn import_archived_blocks(&mut self) -> Result<(), ArchiveError> {
        let height = self.get_missing_heights().start;
        let chunk = self.segment_finder.read_chunk(&self.tables, &self.executor.state);
        Ok(self.write_chunk(chunk.map_err(|cause| ArchiveError::MissingBlock { height, cause })?)?)
    }

    /// Indexes the next missing tags, the last of which end a gap that lacks no block. Returns false if their notes are
    /// unreadable at present.
    pub fn index_next_tags(&mut self) -> Result<bool> {
        let missing_before = self.tables.tags.get_missing_values();
        self.publish_progress(None).inspect_err(|error| self.tables.record_failure(error))?;
        Ok(self.tables.tags.get_missing_values() != missing_before)
    }

    fn write_chunk(&mut self, BlockChunk { certified_checkpoint, mut blocks, path }: BlockChunk) -> Result<()> {
        let proof = blocks.last().map(|last| BlockProof { height: last.height, certified_checkpoint, path });
        if self.is_copying() {
            return Err(StoreError::InvalidInput("the blocks after adopted segments cannot be executed".into()));
        }
        blocks.retain(|block| block.height <= self.gap.end.checkpoint.height);
        self.tables.check_failure()?;
        let result = self.write_blocks(blocks).and_then(|()| self.publish_progress(proof));
        result.inspect_err(|error| self.tables.record_failure(error))
    }

    fn write_blocks(&mut self, blocks: Vec<Block>) -> Result<()> {
        let mut preparer = Preparer::new(self.tables.genesis.clone(), self.tables.clone(), self.executor.clone());
        let last_height = blocks.last().map(|block| block.height);
        let execute_block = |block: Block| {
            let is_last = Some(block.height) == last_height;
            preparer.execute_block(block, Verification::Recorded, is_last)
        };
        let blocks: Vec<_> = blocks.into_iter().map(execute_block).collect::<Result<_>>()?;
        let Some(last) = blocks.last() else { return Ok(()) };
        self.batch.add_blocks(&self.streams, &blocks, BlockSource::Network)?;
        self.batch.write_records(&self.streams)?;
        self.streams.tiles.append(&last.tile_nodes)?;
        self.executor = last.snapshot.clone();
        self.streams.list_files().try_for_each(|file| file.sync_data())
    }

    /// Lets queries read the written blocks, indexes their tags, and saves or removes the gap.
    ///
    /// `proof` is that of the last block, if any are new.
    fn publish_progress(&mut self, proof: Option<BlockProof>) -> Result<()> {
        let executed_end =
            StreamEnd { checkpoint: self.executor.state.checkpoint, log_size: self.batch.get_log_size() };
        let StreamEnd { checkpoint, log_size } = if self.is_copying() { self.copied_end } else { executed_end };
        let has_all_blocks = checkpoint.height == self.gap.end.checkpoint.height;
        if has_all_blocks && (checkpoint, log_size) != (self.gap.end.checkpoint, self.gap.end.log_size) {
            return Err(StoreError::ConflictingCheckpoint { height: checkpoint.height });
        }
        for (shared_file, file) in self.tables.list_files().zip(self.streams.list_files()) {
            shared_file.set_missing_range(file.get_size()..shared_file.get_missing_range().end);
        }
        if has_all_blocks || proof.is_some() {
            *self.tables.prefix_proof.lock() = proof.clone().filter(|_| !has_all_blocks);
        }
        if self.is_copying() {
            self.save_copied_end(has_all_blocks)?;
        }
        // Reading the notes of adopted segments takes days, which must not delay the copy.
        if has_all_blocks || !self.is_copying() {
            self.index_tags(checkpoint.note_count)?;
        }
        let missing_heights = self.get_missing_heights();
        metrics::gauge!("septet_store_missing_blocks").set((missing_heights.end - missing_heights.start) as f64);
        if has_all_blocks && self.tables.tags.get_missing_values().is_empty() {
            Gap::remove_file(&self.tables.directory)?;
            *self.tables.gap_end_height.lock() = None;
            self.is_complete = true;
        } else if !has_all_blocks && !self.is_copying() && log_size >= self.gap.start.log_size + SAVE_INTERVAL_BYTES {
            self.gap.start = Snapshot { executor: self.executor.clone(), log_size };
            proof.iter().try_for_each(|proof| proof.write_file(&self.tables.directory))?;
            self.gap.write_file(&self.tables.directory)?;
        }
        *self.tables.saved_prefix_end.lock() = self.gap.find_prefix_end().filter(|_| !self.is_complete);
        Ok(())
    }

    /// Adds a run to the tag index for the next group of missing notes, if it is complete below `note_count`.
    ///
    /// The notes may be archived by now. If the archive is unreachable or they await repair, a later call adds the run.
    fn index_tags(&self, note_count: u64) -> Result<()> {
        let missing = self.tables.tags.get_missing_values();
        let positions = missing.start..missing.end.min(missing.start + NOTES_PER_TAG_RUN);
        if positions.is_empty() || positions.end > note_count {
            return Ok(());
        }
        let entries = match run_with_access(|| self.tables.read_tag_entries([positions])) {
            Err(StoreError::HistoryUnavailable { .. } | StoreError::DamagedHistory { .. }) => return Ok(()),
            entries => entries?,
        };
        let change = self.tables.tags.write_missing_values(entries)?;
        self.tables.commit_changes(None, vec![(&self.tables.tags, change)])
    }
}
