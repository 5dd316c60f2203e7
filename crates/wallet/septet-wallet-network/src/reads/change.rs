//! The position of an operation's leaves.

use crate::{Banks, Result};
use septet_api::reads::{ChangeRow, Table};
use septet_ledger::Sequence;
use std::time::Duration;

impl Banks {
    /// Returns the position of the first leaf of the operation with a proof at `sequence`. Three banks see that number.
    pub(crate) async fn fetch_position(&self, sequence: Sequence) -> Result<u64> {
        let table = Table::Change { sequence, since_note_count: 1, awaits_subtree: false };
        Ok(self.read_single_row::<ChangeRow>(table, Duration::ZERO).await?.position)
    }
}
