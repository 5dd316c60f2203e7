//! The background scan of local and archived history.

use super::{
    ArchiveError, Archiver, Damage,
    catalog::Position,
    run_with_access,
    segment::Segment,
    snapshot::SnapshotCheck,
    verification::{find_stable_checkpoint, plan_segment, read_segment},
};
use crate::{streams::is_kept_locally, tables::Tables};
use bytes::Bytes;
use std::{ops::Range, sync::Arc};

/// During a long pass over the archive, a local pass that has ended starts again after at most this many segments.
const LOCAL_PASS_INTERVAL: u64 = 1 << 16;

/// The progress of one pass over the local history, and of one over the archive.
pub struct HistoryScan {
    /// The end of the verified local history, until the pass has ended.
    local_position: Option<Arc<Position>>,
    /// Taken modulo `segment_count`.
    segment_indexes: Range<u64>,
    segment_count: u64,
    /// `None` once the archive's newest snapshot is checked.
    snapshot_check: Option<SnapshotCheck>,
}

impl Archiver {
    /// Starts both passes. That of the archive takes months, so it starts at a random `seed` to survive restarts.
    pub fn start_scan(&self, seed: u64) -> HistoryScan {
        let position = self.reader.get_tables().archive.catalog.get_position();
        let segment_count = position.segment_count;
        let first_index = seed.checked_rem(segment_count).unwrap_or(0);
        let segment_indexes = first_index..first_index + segment_count;
        HistoryScan {
            local_position: Some(position),
            segment_indexes,
            segment_count,
            snapshot_check: (segment_count > 0).then_some(SnapshotCheck::Start),
        }
    }

    /// Checks one local segment, one archived segment and one object of a snapshot, and returns whether `scan` continues.
    ///
    /// After an error, the next step checks the same local segment again, which is then due for repair.
    pub fn run_scan_step(&self, scan: &mut HistoryScan) -> Result<bool, ArchiveError> {
        let tables = self.reader.get_tables();
        if let Some(index) = scan.segment_indexes.next() {
            check_archived_segment(self, &tables, index % scan.segment_count)?;
            if scan.local_position.is_none() && scan.segment_indexes.start.is_multiple_of(LOCAL_PASS_INTERVAL) {
                scan.local_position = Some(tables.archive.catalog.get_position());
            }
        }
        if let Some(position) = &scan.local_position {
            scan.local_position = self.check_local_segment(&tables, position)?.map(Arc::new);
        }
        if let Some(check) = scan.snapshot_check.take() {
            scan.snapshot_check = self.check_snapshot_part(check)?;
        }
        Ok(scan.snapshot_check.is_some() || scan.local_position.is_some() || !scan.segment_indexes.is_empty())
    }

    /// Returns the position after the segment at `position`, unless the stable history ends there.
    fn check_local_segment(&self, tables: &Tables, position: &Position) -> Result<Option<Position>, ArchiveError> {
        let archived = tables.archive.catalog.get_position();
        let position = std::cmp::max_by_key(position, &archived, |position| position.boundary.height);
        let Some(stable) = find_stable_checkpoint(tables) else { return Ok(None) };
        let Some(segment) = plan_segment(tables, position, &stable, self.options.segment_size)? else {
            return Ok(None);
        };
        Ok(Some(read_segment(tables, position, &segment, &stable)?.summary.position))
    }
}

/// Checks the objects of a segment, and against them the streams that also stay local.
fn check_archived_segment(archiver: &Archiver, tables: &Tables, segment_index: u64) -> Result<(), ArchiveError> {
    let segment = tables.archive.catalog.read_segment(segment_index)?;
    let Some(object) = fetch_object(tables, &segment) else {
        tables.archive.report_damage(Damage::Archived { segment_index });
        return Ok(());
    };
    for (index, file) in tables.list_files().enumerate().filter(|&(index, _)| is_kept_locally(index)) {
        let (range, expected) = (segment.get_range(index), segment.get_part(&object, index));
        if !file.read_bytes(range.start, expected.len()).is_ok_and(|bytes| bytes == expected) {
            tables.archive.report_damage(Damage::Local(vec![(index, range)]));
        }
    }
    run_with_access(|| archiver.check_proof(tables, &segment))
}

/// Returns the object of `segment` if it can be read and has its local hashes.
pub(super) fn fetch_object(tables: &Tables, segment: &Segment) -> Option<Bytes> {
    let result = tables.archive.fetch_pages(segment, 0..segment.end.page_count - segment.start.page_count);
    let name = segment.format_name(&tables.archive.catalog.ledger_id);
    result.inspect_err(|error| tracing::warn!(name, %error, "cannot read an archived segment")).ok()
}
