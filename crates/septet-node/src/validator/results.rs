//! The results of recent blocks, which workers poll for.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use septet_crypto::Digest;
use septet_ledger::{Height, LedgerEntry, batch::BatchHeader, execution::Outcome, merkle_log::Frontier};
use septet_messages::validator::CertifiedResults;
use septet_store::PreparedBlock;

use super::{ordering::HashedBlock, progress::ProgressTracker};

const MAX_RETAINED_BLOCKS: usize = 1_024;
/// About 30 MB.
const MAX_RETAINED_OPERATIONS: usize = 1 << 19;

/// The result of executing one block.
pub struct BlockResult {
    pub height: Height,
    pub frontier_before: Frontier,
    pub entries: Vec<LedgerEntry>,
    pub batches: Vec<(Digest, Vec<Outcome>)>,
    pub operation_count: usize,
}

impl BlockResult {
    /// Assigns the outcomes of `prepared` to the batches of `block`.
    pub fn new(block: &HashedBlock, PreparedBlock { result, frontier_before, .. }: &PreparedBlock) -> Self {
        let mut outcomes = result.outcomes.iter().copied();
        let take_outcomes = |(digest, batch): (_, &BatchHeader)| {
            (digest, outcomes.by_ref().take(batch.operation_count as usize).collect())
        };
        Self {
            height: block.height,
            frontier_before: frontier_before.clone(),
            entries: result.entries.iter().map(|item| item.entry).collect(),
            batches: block.list_batches().map(take_outcomes).collect(),
            operation_count: result.outcomes.len(),
        }
    }
}

#[derive(Default)]
pub struct RecentResults(Mutex<RetainedBlocks>);

#[derive(Default)]
struct RetainedBlocks {
    /// Consecutive blocks.
    results: VecDeque<Arc<BlockResult>>,
    operation_count: usize,
}

impl RecentResults {
    pub fn add_result(&self, result: BlockResult) {
        let retained = &mut *self.0.lock();
        if retained.results.back().is_some_and(|last| last.height + 1 != result.height) {
            *retained = RetainedBlocks::default();
        }
        while retained.results.len() >= MAX_RETAINED_BLOCKS || retained.operation_count > MAX_RETAINED_OPERATIONS {
            retained.operation_count -= retained.results.pop_front().map_or(0, |oldest| oldest.operation_count);
        }
        retained.operation_count += result.operation_count;
        retained.results.push_back(Arc::new(result));
    }

    /// Waits for a certified checkpoint above `after_height`, and returns it with the retained blocks that lead to it.
    pub async fn wait_for_results(
        &self,
        progress: &ProgressTracker,
        after_height: Option<Height>,
        durable_time_ms: u64,
    ) -> CertifiedResults {
        let is_new = |height| Some(height) > after_height;
        let certified = progress
            .wait_until(|progress| progress.certified.clone().filter(|certified| is_new(certified.checkpoint.height)))
            .await;
        let height = certified.checkpoint.height;
        let blocks = self.list_blocks(after_height.unwrap_or(height), height);
        let progress = progress.read().clone();
        CertifiedResults {
            execution_delay_ms: progress.finalized_time_ms.saturating_sub(certified.checkpoint.time_ms),
            first_height: height + 1 - blocks.len() as u64,
            checkpoint: Arc::unwrap_or_clone(certified),
            frontier: blocks.first().map(|block| block.frontier_before.clone()).unwrap_or_default(),
            entries: blocks.iter().flat_map(|block| &block.entries).copied().collect(),
            batches: blocks.iter().flat_map(|block| &block.batches).cloned().collect(),
            durable_time_ms,
            is_lagging: progress.is_lagging(),
        }
    }

    /// Returns the retained blocks above `after_height` up to `last_height`, or none if the last one is missing.
    fn list_blocks(&self, after_height: Height, last_height: Height) -> Vec<Arc<BlockResult>> {
        let results = &self.0.lock().results;
        let find_end = |height| results.partition_point(|result| result.height <= height);
        let range = results.range(find_end(after_height)..find_end(last_height));
        let has_last_block = range.clone().next_back().is_some_and(|result| result.height == last_height);
        range.filter(|_| has_last_block).cloned().collect()
    }
}
