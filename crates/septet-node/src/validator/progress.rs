//! How far this validator has executed and certified the ledger, and the recent results that workers poll for.

use std::{collections::VecDeque, sync::Arc};

use septet_crypto::Digest;
use septet_ledger::{CertifiedCheckpoint, Height, LedgerEntry, execution::Outcome, merkle_log::Frontier};
use septet_messages::validator::{CertifiedResults, MAX_LAG_MS, VotingMode};

const MAX_RETAINED_BLOCKS: usize = 1_024;
/// About 30 MB.
const MAX_RETAINED_OPERATIONS: usize = 1 << 19;
/// A validator that is behind by at most this many blocks is current, however old they are.
pub const MAX_LAG_BLOCKS: u64 = 8;

/// The result of executing one block.
pub struct BlockResult {
    pub height: Height,
    pub frontier_before: Frontier,
    pub entries: Vec<LedgerEntry>,
    pub batches: Vec<(Digest, Vec<Outcome>)>,
    pub operation_count: usize,
}

#[derive(Default)]
pub struct Progress {
    pub mode: VotingMode,
    /// Whether the validator answers queries.
    pub is_ready: bool,
    pub executed_height: Height,
    /// The highest certified checkpoint that this validator has executed.
    pub certified: Option<Arc<CertifiedCheckpoint>>,
    /// The highest certified checkpoint that a peer has shown.
    pub peer_certified: Option<Arc<CertifiedCheckpoint>>,
    /// Height of the finalized block that holds this process's startup nonce.
    pub nonce_height: Option<Height>,
    /// Consecutive blocks.
    results: VecDeque<Arc<BlockResult>>,
    retained_operation_count: usize,
}

fn get_height(certified: &Option<Arc<CertifiedCheckpoint>>) -> Height {
    certified.as_ref().map_or(Height::ZERO, |certified| certified.checkpoint.height)
}

impl Progress {
    pub fn get_certified_height(&self) -> Height {
        get_height(&self.certified)
    }

    /// Returns the highest height that is known to be certified, whether or not this validator has executed it.
    pub fn get_highest_certified_height(&self) -> Height {
        get_height(&self.certified).max(get_height(&self.peer_certified))
    }

    /// Returns the highest height that this validator or a quorum has executed.
    pub fn get_highest_executed_height(&self) -> Height {
        self.executed_height.max(get_height(&self.peer_certified))
    }

    /// Returns whether a peer's certified checkpoint is ahead by more than both [`MAX_LAG_BLOCKS`] and [`MAX_LAG_MS`].
    pub fn is_lagging(&self) -> bool {
        let (Some(own), Some(peer)) = (&self.certified, &self.peer_certified) else { return false };
        peer.checkpoint.height > own.checkpoint.height + MAX_LAG_BLOCKS
            && peer.checkpoint.time_ms > own.checkpoint.time_ms + MAX_LAG_MS
    }

    pub fn raise_certified(&mut self, certified: Arc<CertifiedCheckpoint>) {
        if certified.checkpoint.height > self.get_certified_height() {
            self.certified = Some(certified);
        }
    }

    pub fn add_result(&mut self, result: BlockResult) {
        if self.results.back().is_some_and(|last| last.height + 1 != result.height) {
            (self.results, self.retained_operation_count) = Default::default();
        }
        while self.results.len() >= MAX_RETAINED_BLOCKS || self.retained_operation_count > MAX_RETAINED_OPERATIONS {
            self.retained_operation_count -= self.results.pop_front().map_or(0, |oldest| oldest.operation_count);
        }
        self.executed_height = result.height;
        self.retained_operation_count += result.operation_count;
        self.results.push_back(Arc::new(result));
    }

    /// Returns the certified checkpoint if it is above `after_height`, with the retained blocks that lead to it.
    pub fn find_results(&self, after_height: Option<Height>) -> Option<ResultRange> {
        let checkpoint = self.certified.clone().filter(|certified| Some(certified.checkpoint.height) > after_height)?;
        let last_height = checkpoint.checkpoint.height;
        let find_end = |height| self.results.partition_point(|result| result.height <= height);
        let range = self.results.range(find_end(after_height.unwrap_or(last_height))..find_end(last_height));
        let reaches_checkpoint = range.clone().next_back().is_some_and(|result| result.height == last_height);
        let blocks = range.filter(|_| reaches_checkpoint).cloned().collect();
        Some(ResultRange { checkpoint, blocks, is_lagging: self.is_lagging() })
    }
}

/// Consecutive blocks that end at `checkpoint`. There are none if this process has not executed its block.
pub struct ResultRange {
    checkpoint: Arc<CertifiedCheckpoint>,
    blocks: Vec<Arc<BlockResult>>,
    is_lagging: bool,
}

impl ResultRange {
    /// `finalized_time_ms` is the time of the newest finalized block.
    pub fn into_results(self, finalized_time_ms: u64) -> CertifiedResults {
        let Self { checkpoint, blocks, is_lagging } = self;
        CertifiedResults {
            execution_delay_ms: finalized_time_ms.saturating_sub(checkpoint.checkpoint.time_ms),
            first_height: checkpoint.checkpoint.height + 1 - blocks.len() as u64,
            checkpoint: Arc::unwrap_or_clone(checkpoint),
            frontier: blocks.first().map(|block| block.frontier_before.clone()).unwrap_or_default(),
            entries: blocks.iter().flat_map(|block| &block.entries).copied().collect(),
            batches: blocks.iter().flat_map(|block| &block.batches).cloned().collect(),
            is_lagging,
        }
    }
}

#[cfg(test)]
mod tests {
    use septet_ledger::{Checkpoint, execution::Executor};

    use super::*;

    #[test]
    fn reports_lag_only_beyond_both_limits() {
        let initial = Executor::new(septet_fixtures::create_genesis(None), Default::default()).get_state().checkpoint;
        let create_certified = |height, time_ms| {
            Some(Arc::new(septet_fixtures::certify_checkpoint(Checkpoint { height, time_ms, ..initial })))
        };
        for (height, time_ms, expected) in [(9, 3_001, true), (8, 60_000, false), (200, 3_000, false)] {
            let (certified, peer_certified) =
                (create_certified(Height::ZERO, 0), create_certified(Height(height), time_ms));
            let progress = Progress { certified, peer_certified, ..Progress::default() };
            let results = progress.find_results(None).unwrap().into_results(700);
            assert_eq!(results.execution_delay_ms, 700);
            assert_eq!(results.is_lagging, expected, "height {height}, time_ms {time_ms}");
        }
    }
}
