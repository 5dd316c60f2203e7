//! The pipelined store against a plain serial executor of payments and freezes.

use crate::{consortium::*, test_bank::*};
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use septet_crypto::{FreezeRoot, NoteFrontier, Nullifier};
use septet_ledger::{
    Checkpoint, LedgerEntry, Operation, Rejection, Sequence,
    execution::{Block, LedgerState, Outcome},
    merkle_log::Frontier,
};
use std::collections::{BTreeSet, VecDeque};

const BLOCK_COUNT: u64 = 12;
/// Enough that hashing, lookups and writes are split across threads.
const BLOCK_SIZE: u64 = 2_500;
/// The prepared blocks that wait for their commit.
const PENDING_BLOCK_COUNT: usize = 3;

/// Applies one operation at a time, with no batching, index or deferred hashing.
struct SerialExecutor {
    spent: BTreeSet<Nullifier>,
    /// `None` from a freeze to the end of its block.
    freeze_root: Option<FreezeRoot>,
    ledger: Frontier,
    notes: NoteFrontier,
}

impl SerialExecutor {
    fn execute_operation(&mut self, operation: &Operation, time_ms: u64) -> Outcome {
        if let Operation::Payment(body) = operation {
            if body.nullifiers.iter().any(|nullifier| self.spent.contains(nullifier)) {
                return Outcome::Rejected(Rejection::SpentNullifier);
            } else if body.nullifiers[0] == body.nullifiers[1] {
                return Outcome::Rejected(Rejection::DuplicateNullifier);
            } else if Some(body.freeze_root) != self.freeze_root {
                return Outcome::Rejected(Rejection::StaleFreezeRoot);
            }
            self.spent.extend(body.nullifiers);
            self.notes.append(&body.outputs.map(|output| output.commitment));
        } else {
            self.freeze_root = None;
        }
        let sequence = Sequence(self.ledger.get_leaf_count());
        let entry = LedgerEntry { sequence, time_ms, operation_hash: operation.compute_hash() };
        self.ledger.append(entry.compute_hash(), |_, _, _| {});
        Outcome::Accepted { sequence }
    }
}

/// Returns runs of payments with the nullifiers (a, b), (b, c), (c, d) and so on, which overlap those of other blocks.
fn create_conflict_chains(state: &LedgerState, rng: &mut ChaCha8Rng) -> Vec<Operation> {
    let mut nullifier_index = 0;
    let create_payment = |_| {
        let mut body = create_payment_body(state, rng.random::<u32>().into());
        if rng.random_bool(0.2) {
            nullifier_index = rng.random_range(0..2 * BLOCK_COUNT * BLOCK_SIZE);
        }
        let indexes = [nullifier_index, nullifier_index + u64::from(rng.random_bool(0.99))];
        body.nullifiers = indexes.map(|index| Nullifier(derive_element("test/nullifier", index)));
        nullifier_index += 1;
        Operation::Payment(body)
    };
    (0..BLOCK_SIZE).map(create_payment).collect()
}

/// Each block starts a new second, so its anchor covers all notes.
fn create_child(parent: &Checkpoint, operations: Vec<Operation>) -> Block {
    Block { height: parent.height + 1, time_ms: parent.time_ms + 60_000, consensus_data: Vec::new(), operations }
}

#[test]
fn matches_a_serial_executor_with_conflict_chains_freezes_and_discarded_blocks() {
    let mut bank = TestBank::with_escrow_key();
    let mut state = bank.store.get_state().clone();
    let mut serial = SerialExecutor {
        spent: BTreeSet::new(),
        freeze_root: Some(state.checkpoint.freeze_root),
        ledger: state.ledger.clone(),
        notes: NoteFrontier::default(),
    };
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut preparer = bank.store.create_preparer();
    let mut pending = VecDeque::new();
    let mut all_outcomes = Vec::new();
    for block_index in 0..BLOCK_COUNT {
        let mut discarded = create_conflict_chains(&state, &mut rng);
        discarded.push(bank.create_freeze(100 + block_index, [100 + block_index]));
        preparer.prepare_block(create_child(&state.checkpoint, discarded)).unwrap();
        preparer.discard_blocks_above(state.checkpoint.height);

        let mut operations = create_conflict_chains(&state, &mut rng);
        if block_index % 4 == 1 {
            operations.insert(operations.len() / 2, bank.create_freeze(block_index, [block_index]));
        }
        let block = create_child(&state.checkpoint, operations);
        let expected: Vec<_> =
            block.operations.iter().map(|operation| serial.execute_operation(operation, block.time_ms)).collect();
        let prepared = preparer.prepare_block(block).unwrap();
        state = prepared.get_state().clone();
        assert_eq!(prepared.result.outcomes, expected);
        assert_eq!(state.checkpoint.ledger_root, serial.ledger.compute_root());
        assert_eq!(state.checkpoint.anchor.root, serial.notes.compute_root());
        serial.freeze_root.get_or_insert(state.checkpoint.freeze_root);
        all_outcomes.extend(expected);

        pending.push_back(prepared);
        if pending.len() > PENDING_BLOCK_COUNT {
            bank.store.commit_blocks(&Vec::from_iter(pending.drain(..2))).unwrap();
            preparer.release_blocks(bank.store.get_checkpoint().height);
        }
    }
    bank.store.commit_blocks(pending.make_contiguous()).unwrap();
    assert_eq!(bank.restart_copy().store.get_checkpoint(), state.checkpoint);
    for rejection in [Rejection::SpentNullifier, Rejection::DuplicateNullifier, Rejection::StaleFreezeRoot] {
        assert!(all_outcomes.contains(&Outcome::Rejected(rejection)), "no payment was rejected with {rejection:?}");
    }
}
