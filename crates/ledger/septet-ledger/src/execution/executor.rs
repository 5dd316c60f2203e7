//! Executes blocks: prepares operations in parallel, applies them in order, and computes the checkpoint.

use super::{
    Block, BlockResult, IndexKey, KeyOrigin, LedgerIndex, LedgerState, OperationSource, Outcome, SequencedOperation,
    Verification,
    anchors::{ANCHOR_INTERVAL_MS, MIN_ANCHOR_INTERVAL_MS},
    note_tree::NoteTree,
    preparation::PreparedOperation,
};
use crate::{
    Anchor, ApprovedOrder, Genesis, LedgerEntry, Operation, OrderEffect, OrderKind, Rejection, RuleVersion, Sequence,
    merkle_log::Frontier,
};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use septet_crypto::{CompletedNodes, Digest, MAX_NOTE_COUNT, NoteFrontier, OrderId};
use smallvec::SmallVec;
use std::{collections::HashMap, sync::Arc};

/// Hashing fewer payments than this takes less time than waking another thread.
const MIN_PAYMENTS_PER_TASK: usize = 512;
/// The same for the other operations, whose signatures dominate.
const MIN_SIGNED_OPERATIONS_PER_TASK: usize = 4;

/// All that an [`Executor`] needs to resume, besides its genesis and its index.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ExecutorSnapshot {
    /// The state after the last executed block.
    pub state: LedgerState,
    notes: NoteTree,
}

/// The ledger's state machine. It assumes that the proof of each payment has been verified.
#[derive(Clone, Debug)]
pub struct Executor {
    genesis: Genesis,
    state: LedgerState,
    notes: NoteTree,
    /// The keys that the current block has added.
    new_keys: HashMap<IndexKey, Sequence>,
}

impl Executor {
    /// Returns the executor at height 0. `base_notes` is empty unless `genesis` names a base state.
    pub fn new(genesis: Genesis, base_notes: NoteFrontier) -> Self {
        let state = LedgerState::new(&genesis, &base_notes);
        Self::from_snapshot(genesis, ExecutorSnapshot { state, notes: NoteTree::new(base_notes) })
    }

    /// Resumes from the output of [`Self::to_snapshot`].
    pub fn from_snapshot(genesis: Genesis, ExecutorSnapshot { state, notes }: ExecutorSnapshot) -> Self {
        Self { genesis, state, notes, new_keys: HashMap::new() }
    }

    /// Returns a copy of the executor's state.
    pub fn to_snapshot(&self) -> ExecutorSnapshot {
        ExecutorSnapshot { state: self.state.clone(), notes: self.notes.clone() }
    }

    /// Returns the state after the last executed block.
    pub fn get_state(&self) -> &LedgerState {
        &self.state
    }

    /// Hashes the new notes now. Otherwise the next anchor or [`Self::take_tile_nodes`] does.
    pub fn hash_notes(&mut self) {
        self.notes.hash_notes();
    }

    /// Returns the tile nodes that the blocks since the last call have completed. They accumulate until it is called.
    pub fn take_tile_nodes(&mut self) -> Vec<CompletedNodes> {
        self.notes.take_completed_nodes()
    }

    /// Executes the next block. `index` must hold the keys of all earlier blocks. An error changes nothing.
    pub fn execute_block<I: LedgerIndex>(
        &mut self,
        mut block: Block,
        index: &I,
        verification: Verification,
    ) -> Result<BlockResult, I::Error> {
        self.state.check_successor(&block)?;
        let mut operations = std::mem::take(&mut block.operations);
        let rule_version = self.state.extension.rules.get_version_at(block.height);
        let prepared_operations = self.prepare_operations(&operations, rule_version, verification);
        let keys: Vec<_> = prepared_operations.iter().flat_map(PreparedOperation::get_lookup_keys).copied().collect();
        let origins = index.find_keys(&keys)?;

        let mut result = self.begin_block(block, operations.len());
        let (mut prepared_operations, mut origins) = (prepared_operations.iter(), origins.as_slice());
        let mut recorded_hashes = Vec::with_capacity(operations.len());
        operations.retain(|operation| {
            let prepared = prepared_operations.next().expect("every operation was prepared");
            let key_count = prepared.get_lookup_keys().len();
            let origins = origins.split_off(..key_count).expect("the index answers for every key");
            if !operation.needs_proof() {
                // A change of the committee reads the Merkle log.
                hash_entries(&mut self.state.ledger, &mut result);
            }
            let mut effects = Vec::new();
            let (outcome, has_effect) = self.execute_operation(operation, prepared, origins, &mut effects, &mut result);
            if let Outcome::Accepted { .. } = outcome {
                self.append_entry(prepared, OperationSource::Block(recorded_hashes.len()), &mut result);
                self.append_effects(effects, &mut result);
            }
            result.outcomes.push(outcome);
            recorded_hashes.extend(has_effect.then_some(prepared.hash));
            has_effect
        });
        result.recorded_block.operations = operations;
        self.end_block(&recorded_hashes, &mut result);
        Ok(result)
    }

    fn prepare_operations(
        &self,
        operations: &[Operation],
        rule_version: RuleVersion,
        verification: Verification,
    ) -> Vec<PreparedOperation> {
        let signed_count = operations.iter().filter(|operation| !operation.needs_proof()).count();
        let task_count = operations.len() / MIN_PAYMENTS_PER_TASK + signed_count / MIN_SIGNED_OPERATIONS_PER_TASK;
        let tasks = operations.par_iter().with_min_len(operations.len() / task_count.max(1));
        tasks.map(|operation| self.prepare_operation(operation, rule_version, verification)).collect()
    }

    fn prepare_operation(
        &self,
        operation: &Operation,
        rule_version: RuleVersion,
        verification: Verification,
    ) -> PreparedOperation {
        PreparedOperation::new(
            operation,
            self.state.get_committee(&self.genesis),
            &self.state.parameters.approval_keys,
            rule_version,
            verification,
        )
    }

    /// Advances height and time, removes expired holds, and sequences the queued orders whose interval has ended.
    fn begin_block(&mut self, block: Block, operation_count: usize) -> BlockResult {
        self.state.extension.rules.advance_to(block.height);
        let committee_epoch = self.state.get_next_epoch();
        let checkpoint = &mut self.state.checkpoint;
        checkpoint.previous_hash = checkpoint.compute_hash();
        checkpoint.committee_epoch = committee_epoch;
        (checkpoint.height, checkpoint.time_ms) = (block.height, block.time_ms);
        self.new_keys.clear();
        let mut result = BlockResult {
            checkpoint: *checkpoint,
            outcomes: Vec::with_capacity(operation_count),
            recorded_block: block,
            entries: Vec::with_capacity(operation_count),
            keys: Vec::with_capacity(2 * operation_count),
            notes: Vec::with_capacity(2 * operation_count),
            ledger_nodes: Vec::with_capacity(2 * operation_count),
            history_nodes: Vec::new(),
        };
        let time_ms = checkpoint.time_ms;
        self.state.expire_holds();
        if self.state.freezes.has_due_orders(time_ms) {
            for (order_id, order) in Arc::make_mut(&mut self.state.freezes).drain_queue() {
                Arc::make_mut(&mut self.state.freezes).release_slots(&order.content.action);
                self.sequence_queued_order(order_id, order, &mut result);
            }
        }
        for (order_id, order) in
            self.state.extension.holds.take_due_orders(time_ms, self.genesis.get_hold_interval_ms())
        {
            if self.state.freezes.delays_release(&order.content) {
                Arc::make_mut(&mut self.state.freezes).enqueue_order(order_id, &order);
            } else {
                self.sequence_queued_order(order_id, order, &mut result);
            }
        }
        result
    }

    fn sequence_queued_order(&mut self, order_id: OrderId, order: ApprovedOrder, result: &mut BlockResult) {
        let effects = self.state.apply_order(order_id, &order.content);
        self.add_key(IndexKey::from_operation_id(&order_id.0), result);
        self.append_unlisted_entry(Operation::Order(order), result);
        self.append_effects(effects, result);
    }

    fn append_effects(&mut self, effects: Vec<OrderEffect>, result: &mut BlockResult) {
        effects.into_iter().for_each(|effect| self.append_unlisted_entry(Operation::Effect(effect), result));
    }

    /// Appends an entry that is not among the block's operations.
    fn append_unlisted_entry(&mut self, operation: Operation, result: &mut BlockResult) {
        let prepared = self.prepare_operation(&operation, self.state.get_rule_version(), Verification::Recorded);
        self.append_entry(&prepared, OperationSource::Queue(operation.into()), result);
    }

    /// Returns the outcome, and whether the operation changed the state. `earlier_origins` are those of its lookup keys.
    fn execute_operation(
        &mut self,
        operation: &Operation,
        prepared: &PreparedOperation,
        earlier_origins: &[Option<KeyOrigin>],
        effects: &mut Vec<OrderEffect>,
        result: &mut BlockResult,
    ) -> (Outcome, bool) {
        if matches!(operation, Operation::Order(_)) && self.state.is_order_queued(&OrderId(prepared.id)) {
            return (Outcome::Queued, false);
        }
        let is_seizure = matches!(operation, Operation::Order(order) if order.content.get_kind() == OrderKind::Seize);
        if self.notes.get_note_count() + prepared.outputs.len() as u64 + u64::from(is_seizure) > MAX_NOTE_COUNT {
            return (Outcome::Rejected(Rejection::NoteTreeFull), false);
        }
        let earlier_origins = earlier_origins.iter().chain(std::iter::repeat(&None));
        let origins: SmallVec<[_; 2]> = (prepared.keys.iter().zip(earlier_origins))
            .map(|(key, origin)| origin.or_else(|| self.new_keys.get(key).copied().map(KeyOrigin::Entry)))
            .collect();
        let outcome = self.state.apply_operation(&self.genesis, operation, prepared, &origins, effects);
        if let Ok(Outcome::Accepted { .. }) = outcome {
            let absent_keys = prepared.get_own_keys().iter().zip(origins).filter(|(_, origin)| origin.is_none());
            absent_keys.for_each(|(&key, _)| self.add_key(key, result));
        }
        let has_effect = matches!(outcome, Ok(Outcome::Accepted { .. } | Outcome::Queued))
            || outcome.is_err_and(Rejection::is_recorded);
        (outcome.unwrap_or_else(Outcome::Rejected), has_effect)
    }

    fn add_key(&mut self, key: IndexKey, result: &mut BlockResult) {
        let sequence = self.state.get_next_sequence();
        self.new_keys.insert(key, sequence);
        result.keys.push((key, sequence));
    }

    fn append_entry(&mut self, prepared: &PreparedOperation, source: OperationSource, result: &mut BlockResult) {
        let sequence = self.state.get_next_sequence();
        let entry = LedgerEntry { sequence, time_ms: self.state.checkpoint.time_ms, operation_hash: prepared.hash };
        self.state.checkpoint.entry_count += 1;
        result.entries.push(SequencedOperation { entry, source, first_note_position: self.notes.get_note_count() });
        for &(commitment, tag) in &prepared.outputs {
            self.notes.push(commitment);
            result.notes.push((tag, sequence));
        }
    }

    fn end_block(&mut self, recorded_hashes: &[Digest], result: &mut BlockResult) {
        if result.entries.len() < MIN_PAYMENTS_PER_TASK {
            hash_entries(&mut self.state.ledger, result);
        } else {
            rayon::in_place_scope(|scope| {
                scope.spawn(|_| self.notes.hash_notes());
                hash_entries(&mut self.state.ledger, result);
            });
        }
        self.update_anchor();
        let state = &mut self.state;
        state.update_freeze_interval(&self.genesis);
        state.complete_epoch_end(&result.ledger_nodes);
        if state.freezes.needs_root() {
            Arc::make_mut(&mut state.freezes).update_root();
        }
        state.block_hash = result.recorded_block.compute_hash(&state.block_hash, recorded_hashes);
        state.history.append(state.block_hash, |_, _, node| result.history_nodes.push(node));
        state.consensus_data.clone_from(&result.recorded_block.consensus_data);
        let checkpoint = &mut state.checkpoint;
        checkpoint.ledger_root = state.ledger.compute_root();
        checkpoint.history_root = state.history.compute_root();
        checkpoint.note_count = self.notes.get_note_count();
        checkpoint.freeze_root = state.freezes.get_tree().root();
        checkpoint.parameters_hash = state.parameters.compute_hash();
        result.checkpoint = *checkpoint;
    }

    /// The first block of each anchor interval of block time ends with a new anchor.
    fn update_anchor(&mut self) {
        let (previous, block_time_ms) = (self.state.checkpoint.anchor, self.state.checkpoint.time_ms);
        let interval_ms =
            if self.state.get_rule_version() >= RuleVersion::V2 { MIN_ANCHOR_INTERVAL_MS } else { ANCHOR_INTERVAL_MS };
        let time_ms = block_time_ms - block_time_ms % interval_ms;
        if time_ms > previous.time_ms {
            let note_count = self.notes.get_note_count();
            let root = if note_count == previous.note_count { previous.root } else { self.notes.compute_root() };
            self.state.checkpoint.anchor = Anchor { time_ms, root, note_count };
            Arc::make_mut(&mut self.state.anchors).push(&self.state.checkpoint.anchor);
        }
    }
}

/// Appends the entries of `result` that `ledger` lacks.
fn hash_entries(ledger: &mut Frontier, result: &mut BlockResult) {
    let hashed_count = result.entries.partition_point(|item| item.entry.sequence.0 < ledger.get_leaf_count());
    for item in &result.entries[hashed_count..] {
        ledger.append(item.entry.compute_hash(), |_, _, node| result.ledger_nodes.push(node));
    }
}
