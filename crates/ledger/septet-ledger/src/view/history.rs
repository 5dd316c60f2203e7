//! The queries of auditors, and of banks that catch up.

use super::{AnswerError, CommittedOperation, MAX_QUERY_ITEMS, RESULT_SIZE_TARGET};
use crate::{
    CertificateError, CertifiedCheckpoint, CertifiedSnapshot, ChainLink, Checkpoint, CommitCertificate, CommitteeChain,
    CommitteeEpoch, CommitteeSource, Height, LedgerEntry, Operation, Sequence, SnapshotId,
    execution::{Block, LedgerState},
    merkle_log::compute_path_root,
};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use septet_crypto::{Digest, Hasher, Signature, encoding::DecodeError, hash_value};
use std::{io, ops::Range};

/// Asks for entries with their inclusion paths under one checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetEntries {
    /// The entries, all of which the checkpoint must cover.
    pub sequences: Vec<Sequence>,
    /// The checkpoint of an earlier page, or `None` for the bank's newest.
    pub certified_checkpoint: Option<Box<CertifiedCheckpoint>>,
}

/// Entries under one checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenEntries {
    /// The checkpoint that the paths lead to.
    pub certified_checkpoint: CertifiedCheckpoint,
    /// The requested entries in order, up to [`RESULT_SIZE_TARGET`]. That is more than
    /// 5,000 payments or registrations.
    pub entries: Vec<ProvenEntry>,
}

/// An operation with its inclusion path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenEntry {
    /// The leaf of the ledger's Merkle log.
    pub entry: LedgerEntry,
    /// The entry's operation.
    pub operation: Operation,
    /// Sibling hashes from the entry to the ledger root.
    pub path: Vec<Digest>,
}

impl ProvenEntry {
    /// Returns the operation with its certificate. The path must lead to `certified_checkpoint`.
    pub fn into_committed(self, certified_checkpoint: CertifiedCheckpoint) -> CommittedOperation {
        let Self { entry, operation, path } = self;
        CommittedOperation { operation, certificate: CommitCertificate { entry, path, certified_checkpoint } }
    }

    /// Checks that the operation is under the ledger root of `checkpoint`.
    pub fn verify_inclusion(&self, checkpoint: &Checkpoint) -> Result<(), CertificateError> {
        let (actual, expected) = (self.entry.operation_hash, self.operation.compute_hash());
        if actual != expected {
            return Err(CertificateError::WrongOperation { actual, expected });
        }
        self.entry.verify_inclusion(&self.path, checkpoint)
    }
}

/// Asks for consecutive entries. The result may be shorter, and is empty only at the end of the certified ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListEntries {
    /// The first entry.
    pub first_sequence: Sequence,
    /// The largest number of entries to return.
    pub max_count: u32,
}

/// Asks for the hash of the result of [`ListEntries`], so that comparing several banks' ledgers takes one download.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HashEntries(pub ListEntries);

impl HashEntries {
    /// Returns the answer of a bank that lists `entries`, whose `operation_hash` it has computed from each operation.
    pub fn compute_hash(entries: &[LedgerEntry]) -> Digest {
        hash_value("septet/entry-page/v1", entries)
    }
}

/// Asks for consecutive checkpoints. Each one's hash is in the next, up to the certified one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListCheckpoints {
    /// The first height, from 0.
    pub first_height: Height,
    /// The largest number of checkpoints to return.
    pub max_count: u32,
}

/// Asks for the restarts and the ends of consecutive committee epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetCommitteeChanges {
    /// The newest epoch that the caller knows.
    pub first_epoch: CommitteeEpoch,
}

impl GetCommitteeChanges {
    /// Most epochs in one result. A change has about 2 kB, and at most 32 kB.
    pub const MAX_COUNT: usize = 128;

    /// Returns the result of a bank that has `chain`.
    pub fn select_changes(self, chain: &CommitteeChain) -> Vec<ChainLink> {
        let epochs = usize::from(self.first_epoch.0)..usize::from(self.first_epoch.0) + Self::MAX_COUNT;
        chain.get_links().iter().filter(|link| epochs.contains(&link.get_epoch().0.into())).cloned().collect()
    }
}

/// Asks for consecutive recorded blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetBlocks {
    /// The first height, from 1.
    pub first_height: Height,
}

/// Consecutive recorded blocks under the history root of a certified checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockChunk {
    /// The bank's newest certified checkpoint.
    pub certified_checkpoint: CertifiedCheckpoint,
    /// The blocks. There are none if the first requested height is above the checkpoint.
    #[borsh(deserialize_with = "deserialize_blocks")]
    pub blocks: Vec<Block>,
    /// Sibling hashes from the last block to the history root.
    pub path: Vec<Digest>,
}

/// An operation has more than 32 bytes, so a chunk reaches [`RESULT_SIZE_TARGET`] before it has this many.
const MAX_PRECEDING_OPERATIONS: usize = RESULT_SIZE_TARGET / 32;

/// Bounds the memory of a chunk that is not yet verified.
fn deserialize_blocks(reader: &mut impl io::Read) -> io::Result<Vec<Block>> {
    let (mut blocks, mut operation_count) = (Vec::new(), 0);
    for _ in 0..u32::deserialize_reader(reader)? {
        if operation_count > MAX_PRECEDING_OPERATIONS || blocks.len() == MAX_QUERY_ITEMS {
            let block_count = blocks.len();
            let cause = format!("the chunk continues after {block_count} blocks with {operation_count} operations");
            return Err(DecodeError::new(cause).into());
        }
        let block = Block::deserialize_reader(reader)?;
        operation_count += block.operations.len();
        blocks.push(block);
    }
    Ok(blocks)
}

impl BlockChunk {
    /// Checks that five banks of `committees` certified these blocks as the ones that follow `state`.
    ///
    /// Block hashes form a chain, so the path of the last block authenticates every byte of all of them.
    pub fn verify(&self, committees: &impl CommitteeSource, state: &LedgerState) -> Result<(), AnswerError> {
        self.certified_checkpoint.verify(committees)?;
        let Checkpoint { height, history_root, .. } = self.certified_checkpoint.checkpoint;
        let is_committed = match self.blocks.len() as u64 {
            0 => height <= state.checkpoint.height,
            block_count => {
                let leaf_index = state.checkpoint.height.0 + block_count - 1;
                let leaf_hash = self.compute_last_hash(state.block_hash);
                compute_path_root(leaf_hash, leaf_index, height.0, &self.path) == Some(history_root)
            }
        };
        if is_committed { Ok(()) } else { Err(AnswerError::NotCommitted("blocks")) }
    }

    fn compute_last_hash(&self, previous_hash: Digest) -> Digest {
        let hash_operations = |block: &Block| Vec::from_iter(block.operations.iter().map(Operation::compute_hash));
        let operation_hashes: Vec<_> = self.blocks.par_iter().map(hash_operations).collect();
        let blocks = self.blocks.iter().zip(operation_hashes);
        blocks.fold(previous_hash, |previous_hash, (block, hashes)| block.compute_hash(&previous_hash, &hashes))
    }
}

/// Asks which snapshots a bank has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetSnapshotStatus;

/// A bank's newest snapshots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotStatus {
    /// The newest snapshot for which the bank has five signatures.
    pub certified: Option<CertifiedSnapshot>,
    /// The newest snapshot that the bank has hashed, with its own signature.
    pub signed: Option<(SnapshotId, Signature)>,
}

/// Asks for a part of a snapshot, in the store's encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GetSnapshotPart {
    /// The state and the digests of all other parts. A test network's base state has height 0.
    ///
    /// The answer starts at `offset`, and has [`RESULT_SIZE_TARGET`] bytes unless the description ends.
    Description { height: Height, offset: u64 },
    /// The first entries of the key index from `first_key` to `last_key` whose value is within `values`.
    Keys { first_key: u128, last_key: u128, values: Range<u64> },
    /// The same entries with their whole keys, for a bank that repairs a page of its index.
    KeyEntries { first_key: u128, last_key: u128, values: Range<u64> },
    /// A chunk of the base state's files.
    BaseChunk { index: u32 },
    /// At most [`RESULT_SIZE_TARGET`](super::RESULT_SIZE_TARGET) bytes of the block log or an array, for a repair.
    History { stream_index: u8, range: Range<u64> },
    /// History before a snapshot, for a bank that copies it instead of executing it.
    GapPart(GapQuery),
    /// The [hash](GapQuery::hash_answer) of the answer to [`Self::GapPart`].
    GapPartHash(GapQuery),
}

/// What the indexes of a [`GapQuery`] count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GapPartKind {
    /// Archived segments, from 0. The answer has what a store keeps locally of them.
    Segments,
    /// Blocks, by height. The answer has their bytes in the block log and in every array.
    Blocks,
}

/// Asks for as many of the first items at `indexes` as fit one answer, up to the end of the caller's gap.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GapQuery {
    /// What `indexes` count.
    pub kind: GapPartKind,
    /// The requested segments or blocks.
    pub indexes: Range<u64>,
    /// The height of the certified snapshot that the caller has installed.
    pub end_height: Height,
    /// The hash of that snapshot's checkpoint. A bank with another checkpoint gives no answer.
    pub end_hash: Digest,
}

impl GapQuery {
    /// Returns the hash on which three banks must agree before `answer` is used.
    pub fn hash_answer(answer: &[u8]) -> Digest {
        Hasher::new("septet/gap-part/v1").update(answer).finalize()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BankAction, SignedAction};
    use septet_crypto::{BankId, Signature, encode};

    #[test]
    fn bounds_the_operations_of_a_chunk() {
        let (bank, action, signature) = (BankId::ALL[0], BankAction::RecordPayout(Sequence(0)), Signature([0; 64]));
        let operation = Operation::Bank(SignedAction { bank, action, signature });
        let is_decoded = |block_count, operation_count| {
            let block = Block { operations: vec![operation.clone(); operation_count], ..Block::default() };
            deserialize_blocks(&mut &encode(&vec![&block; block_count])[..]).is_ok()
        };
        assert!(is_decoded(2, Block::MAX_OPERATION_COUNT) && is_decoded(MAX_QUERY_ITEMS, 1));
        assert!(!is_decoded(4, Block::MAX_OPERATION_COUNT) && !is_decoded(1, Block::MAX_OPERATION_COUNT + 1));
    }
}
