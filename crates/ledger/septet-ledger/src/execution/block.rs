//! The input and the output of executing one block.

use super::IndexKey;
use crate::{Checkpoint, Height, LedgerEntry, NoteTag, Operation, Rejection, RuleVersion, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, encoding::deserialize_bounded_list, hash_value};

/// The operations that consensus ordered at one height, without proofs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// One more than the previous block's height. Genesis has height 0.
    pub height: Height,
    /// Unix milliseconds, later than the previous block's time.
    pub time_ms: u64,
    /// Bytes that execution commits to without interpreting them.
    pub consensus_data: Vec<u8>,
    /// The operations in order.
    #[borsh(deserialize_with = "deserialize_bounded_list::<{ Block::MAX_OPERATION_COUNT }, _>")]
    pub operations: Vec<Operation>,
}

impl Block {
    /// A block with more operations cannot be decoded.
    pub const MAX_OPERATION_COUNT: usize = 1 << 16;

    /// Returns the block's leaf in the history log. It covers all earlier blocks through `previous_hash`.
    pub fn compute_hash(&self, previous_hash: &Digest, operation_hashes: &[Digest]) -> Digest {
        let content = (previous_hash, self.height, self.time_ms, &self.consensus_data, operation_hashes);
        hash_value("septet/recorded-block/v1", &content)
    }
}

/// The reason why a block cannot be executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// A block was skipped or repeated.
    #[error("block height is {actual}, expected {expected}")]
    WrongHeight { actual: Height, expected: Height },
    /// Block time did not advance.
    #[error("block time_ms is {actual}, expected more than {previous}")]
    TimeNotIncreasing { actual: u64, previous: u64 },
    /// Five banks have activated rules that this software lacks.
    #[error(
        "the banks activated rule version {rule_version} at height {height}, but this software has only versions up \
         to {}; install a newer release and start it again",
        RuleVersion::LATEST
    )]
    UnsupportedRules { rule_version: RuleVersion, height: Height },
}

/// What execution did with one operation of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The operation is now the ledger's entry `sequence`.
    Accepted { sequence: Sequence },
    /// Entry `sequence` has already applied this bank action, order or resolution, possibly with other signatures. For
    /// an account operation, that entry has spent its id nullifier.
    Duplicate { sequence: Sequence },
    /// The order will be sequenced at the end of the current freeze interval, or hold interval.
    Queued,
    /// The operation is not part of the ledger.
    Rejected(Rejection),
}

/// Where the body of a sequenced operation is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OperationSource {
    /// At this index of the recorded block's operations.
    Block(usize),
    /// It is an order that an earlier block queued, or the effect of an order.
    Queue(Box<Operation>),
}

/// A new entry of the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SequencedOperation {
    /// The leaf of the ledger's Merkle log.
    pub entry: LedgerEntry,
    /// The operation's body.
    pub source: OperationSource,
    /// Number of notes that precede the operation's outputs.
    pub first_note_position: u64,
}

/// Everything that one block adds to the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockResult {
    /// The state after the block.
    pub checkpoint: Checkpoint,
    /// One outcome for each operation of the executed block.
    pub outcomes: Vec<Outcome>,
    /// The block without the operations that had no effect. Executing it instead gives the same checkpoint.
    pub recorded_block: Block,
    /// The new entries in order.
    pub entries: Vec<SequencedOperation>,
    /// The keys that the [`LedgerIndex`](super::LedgerIndex) must contain when the next block is executed.
    pub keys: Vec<(IndexKey, Sequence)>,
    /// The tag and the entry of each new note, in order of position.
    pub notes: Vec<(NoteTag, Sequence)>,
    /// The nodes that the ledger's Merkle log completed, in post-order.
    pub ledger_nodes: Vec<Digest>,
    /// The nodes that the history log completed, in post-order.
    pub history_nodes: Vec<Digest>,
}
