//! Fetches operations by the positions of their first leaves. Banks see only the covers of those positions.

use super::{MAX_SELECTION_BITS, RowSet, Rows, Selection, decode_row, list_windows};
use crate::{Banks, Result};
use futures::{StreamExt as _, TryStreamExt as _, stream};
use septet_api::reads::{Table, WINDOW_SIZE};
use septet_ledger::view::PositionedOperation;
use std::{ops::Range, time::Duration};

/// The time that a bank may need to load one operation of a window.
const ROW_ALLOWANCE: Duration = Duration::from_micros(40);
/// The shares of this many operations fit one selection of any window.
const MAX_OPERATIONS_PER_SELECTION: usize =
    MAX_SELECTION_BITS / WINDOW_SIZE as usize / SHARE_COUNT_STEP * SHARE_COUNT_STEP;
/// Each selection has a multiple of this many shares, so that banks cannot count the operations in a cover.
const SHARE_COUNT_STEP: usize = 8;
/// A worker scans this many tables at a time.
const MAX_CONCURRENT_COVERS: usize = 4;

/// Selects the row of each of `positions` in `window`. A position of another window selects the row at its offset, so
/// that all full windows can take the same shares.
fn select_rows(window: Range<u64>, positions: &[u64], row_set: RowSet) -> Selection {
    let get_offset =
        |position: &u64| if window.contains(position) { position - window.start } else { position % WINDOW_SIZE };
    let row_count = (window.end - window.start).div_ceil(2) as usize;
    let padded_positions = positions.iter().cycle().take(positions.len().next_multiple_of(SHARE_COUNT_STEP));
    Selection {
        row_indexes: padded_positions.map(|position| get_offset(position) as usize / 2).collect(),
        table: Table::Operations { positions: window },
        row_count,
        allowance: ROW_ALLOWANCE * row_count as u32,
        row_set: Some(row_set),
    }
}

impl Banks {
    /// Returns the operations whose first leaves are at the ascending `positions` among `note_count` notes.
    pub(crate) async fn fetch_operations(
        &self,
        positions: &[u64],
        note_count: u64,
    ) -> Result<Vec<PositionedOperation>> {
        let covers = self.fetch_covers(positions, note_count).await?;
        let reads = stream::iter(covers).map(|cover| self.read_cover(cover, positions, note_count));
        reads.buffered(MAX_CONCURRENT_COVERS).try_concat().await
    }

    /// Reads one row from every window of `cover`, for each of the ascending `positions` that it contains.
    async fn read_cover(
        &self,
        cover: Range<u64>,
        positions: &[u64],
        note_count: u64,
    ) -> Result<Vec<PositionedOperation>> {
        let [start, end] = [cover.start, cover.end].map(|limit| positions.partition_point(|&other| other < limit));
        let mut selections = Vec::new();
        for (index, chunk) in positions[start..end].chunks(MAX_OPERATIONS_PER_SELECTION).enumerate() {
            let windows = list_windows(&cover, note_count).into_iter();
            selections.extend(windows.map(|window| select_rows(window, chunk, RowSet::Offsets(index))));
        }
        let decode_rows = |_, Rows { rows, .. }| {
            rows.iter().filter(|row| !row.is_empty()).map(|row| decode_row(row)).collect::<Result<Vec<_>, _>>()
        };
        let mut operations: Vec<PositionedOperation> = self.read_tables(&selections, decode_rows).await?.concat();
        operations.retain(|operation| positions.binary_search(&operation.position).is_ok());
        operations.sort_by_key(|operation| operation.position);
        operations.dedup_by_key(|operation| operation.position);
        Ok(operations)
    }
}
