//! Fills a gap without execution: adopts the segments that the peers have archived, and copies the later blocks.
//!
//! Once segments are adopted, the store has no state from which it could execute the rest.

use super::{Backfill, SAVE_INTERVAL_BYTES};
use crate::{
    ArchiveOptions, ImportError,
    archive::{CatalogPart, find_local_segment_time_ms},
    error::{Result, StoreError},
    gap::{BlockPart, StreamEnd},
};
use septet_ledger::{
    Height,
    view::{AnswerError, GapPartKind, GapQuery},
};
use std::{ops::Range, sync::atomic::Ordering, time::Duration};

/// Whether a backfill may adopt the next archived segments of its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdoptionStatus {
    /// The store has no whole segment that is not archived.
    Permitted,
    /// It has one that is due, and must upload that first.
    WaitingForArchive,
    /// It has one that is not due, is damaged, or cannot be uploaded.
    Forbidden,
}

impl Backfill {
    /// Returns whether segments are adopted, so that only [`Self::import_part`] can supply the missing blocks.
    pub fn is_copying(&self) -> bool {
        self.tables.archive.get_height() > self.gap.start.get_checkpoint().height
    }

    /// Returns whether [`GapPartKind::Segments`] may be imported into an archive with `options`.
    pub fn get_adoption_status(&self, options: ArchiveOptions) -> AdoptionStatus {
        match find_local_segment_time_ms(&self.tables, &self.gap.get_saved_end().checkpoint, options.segment_size) {
            Ok(None) => AdoptionStatus::Permitted,
            Ok(Some(time_ms))
                if self.get_age(time_ms) >= options.retention && !self.tables.archive.is_unreachable() =>
            {
                AdoptionStatus::WaitingForArchive
            }
            _ => AdoptionStatus::Forbidden,
        }
    }

    pub(super) fn get_age(&self, time_ms: u64) -> Duration {
        let newest_time_ms = self.tables.certificates.get_newest().map_or(0, |newest| newest.checkpoint.time_ms);
        Duration::from_millis(newest_time_ms.saturating_sub(time_ms))
    }

    /// Returns the index of the next segment, or the height of the next block.
    pub fn get_next_index(&self, kind: GapPartKind) -> u64 {
        match kind {
            GapPartKind::Segments => self.tables.archive.count_segments(),
            GapPartKind::Blocks => self.get_missing_heights().start.0,
        }
    }

    /// Returns the query for the first of the segments or blocks at `indexes`.
    pub fn create_part_query(&self, kind: GapPartKind, indexes: Range<u64>) -> GapQuery {
        let end = self.gap.end.checkpoint;
        GapQuery { kind, indexes, end_height: end.height, end_hash: end.compute_hash() }
    }

    /// Imports the `answer` to `query`, whose hash three banks must have given. Returns false if it is not the next part.
    pub fn import_part(&mut self, query: &GapQuery, answer: &[u8]) -> Result<bool, ImportError> {
        self.tables.check_failure()?;
        if query.indexes.start != self.get_next_index(query.kind) {
            return Ok(false);
        }
        let to_error = |_| AnswerError::NotCommitted("part of a gap");
        let result = match query.kind {
            GapPartKind::Segments => self.adopt_segments(septet_crypto::decode(answer).map_err(to_error)?),
            GapPartKind::Blocks => {
                self.copy_blocks(septet_crypto::decode(answer).map_err(to_error)?).map_err(Into::into)
            }
        };
        if let Err(ImportError::Store(error)) = &result {
            self.tables.record_failure(error);
        }
        result
    }

    fn adopt_segments(&mut self, part: CatalogPart) -> Result<bool, ImportError> {
        let is_adopted = part.adopt_segments(&self.tables, &self.streams, &self.gap.end.checkpoint)?;
        if is_adopted {
            self.resume_writing()?;
        }
        Ok(is_adopted)
    }

    /// Returns the last block that is adopted or copied.
    pub(super) fn get_copied_height(&self) -> Height {
        self.copied_end.checkpoint.height.max(self.tables.archive.get_height())
    }

    /// Discards the unsaved progress, and continues after the archive or the saved start of the gap.
    pub(super) fn resume_writing(&mut self) -> Result<()> {
        self.copied_end = self.gap.get_saved_end();
        self.executor = self.gap.start.executor.clone();
        self.batch = crate::write_batch::WriteBatch::new(self.gap.start.log_size);
        let ranges = self.gap.list_ranges(&self.streams).into_iter().zip(self.tables.archive.list_archived_sizes());
        for (file, (range, archived_size)) in self.streams.list_files().zip(ranges) {
            file.append_within(range.start.max(archived_size).min(range.end)..range.end);
        }
        self.tables.archive.is_adopting.store(self.is_copying(), Ordering::Relaxed);
        self.publish_progress(None)
    }

    fn copy_blocks(&mut self, BlockPart { end, streams }: BlockPart) -> Result<bool> {
        if !self.is_copying() {
            return Ok(false);
        }
        for ((file, bytes), expected_size) in
            self.streams.list_files().zip(&streams).zip(self.streams.list_sizes(&end.checkpoint, end.log_size))
        {
            if file.get_size() + bytes.len() as u64 != expected_size {
                return Err(StoreError::ConflictingCheckpoint { height: end.checkpoint.height });
            }
            file.append(bytes)?;
            file.sync_data()?;
        }
        self.copied_end = end;
        self.publish_progress(None).map(|()| true)
    }

    /// Lets the archive move the copied blocks. After the last one, it also moves those that follow the gap.
    pub(super) fn save_copied_end(&mut self, has_all_blocks: bool) -> Result<()> {
        let saved: StreamEnd = self.gap.get_saved_end();
        if saved != self.copied_end
            && (has_all_blocks || self.copied_end.log_size >= saved.log_size + SAVE_INTERVAL_BYTES)
        {
            self.gap.save_copied_end(&self.tables.directory, self.copied_end)?;
        }
        if has_all_blocks {
            self.tables.archive.is_adopting.store(false, Ordering::Relaxed);
        }
        Ok(())
    }
}
