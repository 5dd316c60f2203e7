//! The read with which the session of a payment ends.

use super::notes::create_tree;
use crate::{Banks, NetworkError, Result};
use septet_api::reads::{CHANGE_SUBTREE_SIZE, ChangeRow, Table};
use septet_crypto::PartialNoteTree;
use septet_ledger::execution::MIN_ANCHOR_INTERVAL_MS;
use septet_ledger::{Anchor, CommitCertificate, Sequence};
use std::time::Duration;

/// A busy ledger fills a subtree of [`CHANGE_SUBTREE_SIZE`] notes in this time, which takes 730 payments/s.
const MAX_SUBTREE_INTERVAL_MS: u64 = 700;
/// How long a wallet waits for the subtree on a ledger that was busy.
pub(crate) const SUBTREE_TIMEOUT: Duration = Duration::from_millis(1_200);

/// Where a payment's outputs are.
#[derive(Debug)]
pub struct Change {
    /// The position of output 0.
    pub position: u64,
    /// The nodes that complete the outputs' paths, and all paths under the payment's anchor.
    pub nodes: PartialNoteTree,
    /// The size of the tree in which these paths are complete.
    pub note_count: u64,
}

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

    /// Locates the outputs of the payment with `certificate` and `anchor`.
    ///
    /// On a busy ledger it waits until the subtree of the outputs is full, so that the next context read can complete
    /// their paths hours later. The request names the payment, so it belongs in the session that submitted it.
    pub async fn fetch_change(&self, certificate: &CommitCertificate, anchor: &Anchor) -> Result<Change> {
        let read_change = async |awaits_subtree| {
            let table = Table::Change {
                sequence: certificate.entry.sequence,
                since_note_count: anchor.note_count,
                awaits_subtree,
            };
            let ChangeRow { position, nodes } = self.read_single_row(table, Duration::ZERO).await?;
            let note_count = ChangeRow::get_note_count(position, awaits_subtree);
            let nodes = create_tree(ChangeRow::list_nodes(position, anchor.note_count, note_count), &nodes);
            Ok(Change {
                position,
                nodes: nodes.map_err(|error| NetworkError::Unavailable(error.to_string()))?,
                note_count,
            })
        };
        let checkpoint = &certificate.certified_checkpoint.checkpoint;
        if is_busy(
            checkpoint.note_count.saturating_sub(anchor.note_count),
            checkpoint.time_ms.saturating_sub(anchor.time_ms),
        ) && let Ok(result) = tokio::time::timeout(SUBTREE_TIMEOUT, read_change(true)).await
        {
            return result;
        }
        read_change(false).await
    }
}
