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
    cell::RefCell,
    collections::{HashMap, VecDeque},
    sync::Arc,
};

/// Looking up fewer keys than this takes less time than waking another thread.
const MIN_KEYS_PER_TASK: usize = 1_024;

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
    pending_keys: RefCell<PendingKeys>,
}

/// The keys of the prepared blocks. Changes wait for the next lookup, during which this thread would otherwise idle.
#[derive(Default)]
struct PendingKeys {
    sequences: HashMap<IndexKey, Sequence>,
    changes: Vec<KeyChange>,
}

enum KeyChange {
    Insert(Arc<PreparedBlock>),
    Remove(Arc<PreparedBlock>),
}

impl PendingKeys {
    fn find_sequences(&mut self, keys: &[IndexKey]) -> Vec<Option<Sequence>> {
        for change in self.changes.drain(..) {
            match change {
                KeyChange::Insert(block) => self.sequences.extend(block.result.keys.iter().copied()),
                KeyChange::Remove(block) => {
                    block.result.keys.iter().for_each(|(key, _)| _ = self.sequences.remove(key))
                }
            }
        }
        keys.iter().map(|key| self.sequences.get(key).copied()).collect()
    }
}

impl LedgerIndex for PendingIndex {
    type Error = StoreError;

    fn find_keys(&self, keys: &[IndexKey]) -> Result<Vec<Option<KeyOrigin>>> {
        let is_in_base =
            |origin: &KeyOrigin| origin.to_sequence().is_none_or(|sequence| sequence.0 < self.base_entry_count);
        let tables = &self.tables;
        let mut origins = Ok(Vec::new());
        let sequences = rayon::in_place_scope(|scope| {
            if keys.len() < MIN_KEYS_PER_TASK {
                origins = tables.find_keys(keys);
            } else {
                scope.spawn(|_| origins = tables.find_keys(keys));
            }
            self.pending_keys.borrow_mut().find_sequences(keys)
        });
        let pairs = origins?.into_iter().zip(sequences);
        Ok(pairs.map(|(origin, sequence)| origin.filter(is_in_base).or(sequence.map(KeyOrigin::Entry))).collect())
    }
}

impl PendingIndex {
    fn queue_changes(&mut self, changes: impl IntoIterator<Item = KeyChange>) {
        self.pending_keys.get_mut().changes.extend(changes);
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
            index: PendingIndex { tables, base_entry_count, pending_keys: RefCell::default() },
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
        let tile_nodes = if hashes_notes { self.executor.take_tile_nodes() } else { Vec::new() };
        let snapshot = self.executor.to_snapshot();
        let prepared = Arc::new(PreparedBlock { result, frontier_before, snapshot, tile_nodes });
        self.index.queue_changes([KeyChange::Insert(prepared.clone())]);
        self.blocks.push_back(prepared.clone());
        Ok(prepared)
    }

    /// Discards the prepared blocks above `height`, so that another chain can follow it.
    pub fn discard_blocks_above(&mut self, height: Height) {
        let kept_count = self.blocks.partition_point(|block| block.result.checkpoint.height <= height);
        if kept_count < self.blocks.len() {
            self.index.queue_changes(self.blocks.drain(kept_count..).map(KeyChange::Remove));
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
        self.index.queue_changes(self.blocks.drain(..released_count).map(KeyChange::Remove));
    }
}
