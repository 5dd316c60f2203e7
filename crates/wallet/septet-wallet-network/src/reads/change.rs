//! The position of an operation's leaves, and the time until their subtree is full.

use crate::{Banks, Result};
use septet_api::reads::{CHANGE_SUBTREE_SIZE, ChangeRow, Table};
use septet_ledger::Sequence;
use septet_ledger::execution::MIN_ANCHOR_INTERVAL_MS;
use std::time::Duration;

/// A busy ledger fills a subtree of [`CHANGE_SUBTREE_SIZE`] notes in this time, which takes 730 payments/s.
const MAX_SUBTREE_INTERVAL_MS: u64 = 700;

/// Returns whether a ledger that gains `note_count` notes in `interval_ms` is busy.
pub(crate) fn is_busy(note_count: u64, interval_ms: u64) -> bool {
    note_count * MAX_SUBTREE_INTERVAL_MS >= CHANGE_SUBTREE_SIZE * interval_ms.max(MIN_ANCHOR_INTERVAL_MS)
}

impl Banks {
    /// Returns the position of the first leaf of the operation with a proof at `sequence`. Three banks see that number.
    pub(crate) async fn fetch_position(&self, sequence: Sequence) -> Result<u64> {
        let table = Table::Change { sequence, since_note_count: 1, awaits_subtree: false };
        Ok(self.read_single_row::<ChangeRow>(table, Duration::ZERO).await?.position)
    }
}
