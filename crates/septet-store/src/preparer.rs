//! Executes blocks without writing them, so that they can still be discarded.

use crate::{
    error::{Result, StoreError},
    tables::Tables,
};
use septet_crypto::CompletedNodes;
use septet_ledger::{
    Genesis, Height, Sequence,
    execution::{
        Block, BlockResult, Executor, ExecutorSnapshot, IndexKey, KeyOrigin, LedgerIndex, LedgerState, Verification,
    },
    merkle_log::Frontier,
};
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

/// An executed block that [`Store::commit_blocks`](crate::Store::commit_blocks) can write.
pub struct PreparedBlock {
    /// What the block adds to the ledger.
    pub result: BlockResult,
    /// The ledger's Merkle log before the block.
    pub frontier_before: Frontier,
    /// The state after the block.
    pub(crate) snapshot: ExecutorSnapshot,
    pub(crate) tile_nodes: Vec<CompletedNodes>,
}

impl PreparedBlock {
    /// Returns the state after the block.
    pub fn get_state(&self) -> &LedgerState {
        &self.snapshot.state
    }
}

/// A chain of prepared blocks on top of a committed one. It works while another thread commits.
pub struct Preparer {
    genesis: Genesis,
    executor: Executor,
    /// The state after the last released block.
    base: ExecutorSnapshot,
    blocks: VecDeque<Arc<PreparedBlock>>,
    index: PendingIndex,
}

/// The keys of the base state and of the prepared blocks.
struct PendingIndex {
    tables: Arc<Tables>,
    /// Keys of later entries in `tables` are ignored, because they may come from another chain.
    base_entry_count: u64,
    pending_keys: HashMap<IndexKey, Sequence>,
}

impl LedgerIndex for PendingIndex {
    type Error = StoreError;

    fn find_keys(&self, keys: &[IndexKey]) -> Result<Vec<Option<KeyOrigin>>> {
        let is_in_base =
            |origin: &KeyOrigin| origin.to_sequence().is_none_or(|sequence| sequence.0 < self.base_entry_count);
        let mut origins = self.tables.find_keys(keys)?;
        for (origin, key) in origins.iter_mut().zip(keys) {
            *origin = origin.filter(is_in_base).or_else(|| self.pending_keys.get(key).copied().map(KeyOrigin::Entry));
        }
        Ok(origins)
    }
}

impl PendingIndex {
    fn remove_keys(&mut self, block: &PreparedBlock) {
        for (key, _) in &block.result.keys {
            self.pending_keys.remove(key);
        }
    }
}

impl Preparer {
    /// `tables` must hold the keys of `base`.
    pub(crate) fn new(genesis: Genesis, tables: Arc<Tables>, base: ExecutorSnapshot) -> Self {
        let base_entry_count = base.state.checkpoint.entry_count;
        Self {
            executor: Executor::from_snapshot(genesis.clone(), base.clone()),
            genesis,
            base,
            blocks: VecDeque::new(),
            index: PendingIndex { tables, base_entry_count, pending_keys: HashMap::new() },
        }
    }

    /// Executes `block` on top of the last prepared one. An error changes nothing.
    pub fn prepare_block(&mut self, block: Block) -> Result<Arc<PreparedBlock>> {
        self.execute_block(block, Verification::Full, true)
    }

    /// If `hashes_notes` is false, the block can be committed only together with a later one for which it is true.
    pub(crate) fn execute_block(
        &mut self,
        block: Block,
        verification: Verification,
        hashes_notes: bool,
    ) -> Result<Arc<PreparedBlock>> {
        let frontier_before = self.executor.get_state().ledger.clone();
        let result = self.executor.execute_block(block, &self.index, verification)?;
        self.index.pending_keys.extend(result.keys.iter().copied());
        let tile_nodes = if hashes_notes { self.executor.take_tile_nodes() } else { Vec::new() };
        let snapshot = self.executor.to_snapshot();
        let prepared = Arc::new(PreparedBlock { result, frontier_before, snapshot, tile_nodes });
        self.blocks.push_back(prepared.clone());
        Ok(prepared)
    }

    /// Discards the prepared blocks above `height`, so that another chain can follow it.
    pub fn discard_blocks_above(&mut self, height: Height) {
        let kept_count = self.blocks.partition_point(|block| block.result.checkpoint.height <= height);
        if kept_count < self.blocks.len() {
            self.blocks.drain(kept_count..).for_each(|block| self.index.remove_keys(&block));
            let snapshot = self.blocks.back().map_or(&self.base, |block| &block.snapshot);
            self.executor = Executor::from_snapshot(self.genesis.clone(), snapshot.clone());
        }
    }

    /// Frees the prepared blocks up to `committed_height`, which the store must have committed.
    pub fn release_blocks(&mut self, committed_height: Height) {
        let released_count = self.blocks.partition_point(|block| block.result.checkpoint.height <= committed_height);
        if let Some(last) = self.blocks.range(..released_count).next_back() {
            self.base = last.snapshot.clone();
            self.index.base_entry_count = last.result.checkpoint.entry_count;
        }
        self.blocks.drain(..released_count).for_each(|block| self.index.remove_keys(&block));
    }
}
