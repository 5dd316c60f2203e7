//! Whether two checkpoints can be of one chain. After five lost disks, a restart can abandon certified blocks.

use crate::banks::reject_response;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_api::ClientError;
use septet_api::reads::{ReadResponse, SHARE_COUNT};
use septet_ledger::{Checkpoint, Height};

/// The values of a checkpoint that grow along a chain.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct CheckpointSummary {
    height: Height,
    time_ms: u64,
    pub(crate) note_count: u64,
}

impl From<&Checkpoint> for CheckpointSummary {
    fn from(&Checkpoint { height, time_ms, note_count, .. }: &Checkpoint) -> Self {
        Self { height, time_ms, note_count }
    }
}

impl CheckpointSummary {
    /// Along a chain, the time strictly increases with the height, and the note count never falls.
    fn conflicts_with(&self, other: Self) -> bool {
        let order = other.height.cmp(&self.height);
        let note_order = other.note_count.cmp(&self.note_count);
        other.time_ms.cmp(&self.time_ms) != order || note_order.is_ne() && note_order != order
    }
}

/// Returns whether all three banks, and so an honest one, are on a chain without the checkpoint `known`.
pub(super) fn is_abandoned(known: Option<CheckpointSummary>, responses: &[ReadResponse; SHARE_COUNT]) -> bool {
    responses.iter().all(|response| {
        let checkpoint = response.context.as_ref().map(|answer| &answer.certified_checkpoint.checkpoint);
        checkpoint.is_some_and(|checkpoint| check_same_chain(known, checkpoint).is_err())
    })
}

/// Fails if `checkpoint` conflicts with `known`. Verify its certificate before rejecting a response for that: a bank could
/// otherwise learn `known` from the retries that its claims cause.
pub(super) fn check_same_chain(known: Option<CheckpointSummary>, checkpoint: &Checkpoint) -> Result<(), ClientError> {
    if known.is_some_and(|known| known.conflicts_with(checkpoint.into())) {
        return Err(reject_response("the checkpoint conflicts with one that the wallet has seen"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_conflict_only_between_checkpoints_of_two_chains() {
        let create_summary =
            |(height, time_ms, note_count)| CheckpointSummary { height: Height(height), time_ms, note_count };
        let has_conflict = |other| create_summary((10, 100, 6)).conflicts_with(create_summary(other));
        assert_eq!([(10, 100, 6), (11, 101, 6), (11, 101, 8), (9, 99, 6), (9, 99, 4)].map(has_conflict), [false; 5]);
        assert_eq!([(9, 101, 6), (10, 101, 6), (11, 101, 4), (11, 100, 6), (9, 99, 8)].map(has_conflict), [true; 5]);
    }
}
