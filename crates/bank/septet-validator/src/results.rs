//! The results of recent blocks, which workers poll for.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use septet_crypto::{BankId, Digest};
use septet_ledger::{
    Height,
    execution::Outcome,
    merkle_log::{Frontier, count_nodes, get_post_order_index},
    merkle_range::build_boundary,
};
use septet_messages::{
    validator::{CertifiedResults, ExecutedBatch},
    worker::select_worker_index,
};
use septet_store::PreparedBlock;

use super::{ValidatorConfig, ordering::HashedBlock, progress::ProgressTracker};

const MAX_RETAINED_BLOCKS: usize = 1_024;
/// About 150 MB, and seven seconds at 300,000 payments per second.
const MAX_RETAINED_OPERATIONS: usize = 1 << 21;

/// The result of executing one block.
struct BlockResult {
    height: Height,
    batch_digests: Vec<Digest>,
    /// The batches of this bank. Their `boundary` is empty, because it depends on the checkpoint.
    own_batches: Vec<ExecutedBatch>,
    operation_count: usize,
    frontier_before: Frontier,
    frontier_after: Frontier,
    /// The nodes of the ledger's Merkle log that the block completed, in post-order.
    ledger_nodes: Vec<Digest>,
}

impl BlockResult {
    fn new(block: &HashedBlock, prepared: &PreparedBlock, own_bank: BankId) -> Self {
        let PreparedBlock { result, frontier_before, .. } = prepared;
        let find_entry = |outcome: &Outcome| match *outcome {
            Outcome::Accepted { sequence } => {
                Some(result.entries[(sequence.0 - frontier_before.get_leaf_count()) as usize].entry)
            }
            Outcome::Duplicate { .. } | Outcome::Queued | Outcome::Rejected(_) => None,
        };
        let mut remaining_outcomes = result.outcomes.as_slice();
        let mut own_batches = Vec::new();
        for (digest, header) in block.list_batches() {
            let outcomes = remaining_outcomes.split_off(..header.operation_count as usize);
            let outcomes = outcomes.expect("every operation has an outcome");
            if header.origin == own_bank {
                let entries = outcomes.iter().filter_map(find_entry).collect();
                own_batches.push(ExecutedBatch { digest, outcomes: outcomes.to_vec(), entries, boundary: Vec::new() });
            }
        }
        Self {
            height: block.height,
            batch_digests: block.batch_digests.clone(),
            own_batches,
            operation_count: result.outcomes.len(),
            frontier_before: frontier_before.clone(),
            frontier_after: prepared.get_state().ledger.clone(),
            ledger_nodes: result.ledger_nodes.clone(),
        }
    }
}

/// Returns a complete node of the ledger's Merkle log that consecutive `blocks` have completed or started from.
fn get_node(blocks: &[Arc<BlockResult>], level: u32, index: u64) -> Digest {
    let end_leaf_index = (index + 1) << level;
    let block = &blocks[blocks.partition_point(|block| block.frontier_after.get_leaf_count() < end_leaf_index)];
    match get_post_order_index(level, index).checked_sub(count_nodes(block.frontier_before.get_leaf_count())) {
        Some(offset) => block.ledger_nodes[offset as usize],
        None => {
            let older_sibling = block.frontier_before.list_nodes().find(|&(root_level, ..)| root_level == level);
            older_sibling.expect("an older sibling is in the frontier").2
        }
    }
}

pub struct RecentResults {
    own_bank: BankId,
    worker_count: usize,
    retained: Mutex<RetainedBlocks>,
}

#[derive(Default)]
struct RetainedBlocks {
    /// Consecutive blocks.
    results: VecDeque<Arc<BlockResult>>,
    operation_count: usize,
}

impl RecentResults {
    pub fn new(config: &ValidatorConfig) -> Self {
        Self { own_bank: config.bank, worker_count: config.worker_addresses.len(), retained: Mutex::default() }
    }

    /// Adds a final block.
    pub fn add_block(&self, block: &HashedBlock, prepared: &PreparedBlock) {
        let result = BlockResult::new(block, prepared, self.own_bank);
        let retained = &mut *self.retained.lock();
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
        worker_index: Option<u32>,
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
            durable_time_ms,
            batch_digests: blocks.iter().flat_map(|block| &block.batch_digests).copied().collect(),
            own_batches: worker_index.map_or_else(Vec::new, |index| self.list_own_batches(&blocks, index as usize)),
            is_lagging: progress.is_lagging(),
        }
    }

    /// Returns the batches of the worker `worker_index`, with their boundaries at the last of `blocks`.
    fn list_own_batches(&self, blocks: &[Arc<BlockResult>], worker_index: usize) -> Vec<ExecutedBatch> {
        let is_selected =
            |batch: &&ExecutedBatch| select_worker_index(&batch.digest, self.worker_count) == worker_index;
        let mut batches: Vec<_> =
            blocks.iter().flat_map(|block| &block.own_batches).filter(is_selected).cloned().collect();
        let Some(last_block) = blocks.last().filter(|_| !batches.is_empty()) else { return batches };
        let log = last_block.frontier_after.to_path_builder();
        for batch in &mut batches {
            if let Some(first) = batch.entries.first() {
                let leaves = first.sequence.0..first.sequence.0 + batch.entries.len() as u64;
                batch.boundary = build_boundary(&log, leaves, |level, index| get_node(blocks, level, index));
            }
        }
        batches
    }

    /// Returns the retained blocks above `after_height` up to `last_height`, or none if the last one is missing.
    fn list_blocks(&self, after_height: Height, last_height: Height) -> Vec<Arc<BlockResult>> {
        let results = &self.retained.lock().results;
        let find_end = |height| results.partition_point(|result| result.height <= height);
        let range = results.range(find_end(after_height)..find_end(last_height));
        let has_last_block = range.clone().next_back().is_some_and(|result| result.height == last_height);
        range.filter(|_| has_last_block).cloned().collect()
    }
}
