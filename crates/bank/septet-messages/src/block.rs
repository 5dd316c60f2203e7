//! Consensus blocks, and the rounds in which they are proposed.

use std::{fmt, ops::Add};

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, Digest, hash_value};
use septet_ledger::{
    BankSignatures, Checkpoint, CommitteeChain, CommitteeChange, Height,
    batch::{BatchCertificate, BatchHeader},
};

/// Counts the all-bank restarts. No vote of one epoch counts in another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RestartEpoch(pub u64);

/// One attempt to agree on a block. View 0 is the block that its epoch extends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct View(pub u64);

impl View {
    /// The view before the first proposal of an epoch.
    pub const ZERO: Self = Self(0);

    /// Returns the view `view_count` views earlier, or view 0.
    #[must_use]
    pub fn saturating_sub(self, view_count: u64) -> Self {
        Self(self.0.saturating_sub(view_count))
    }
}

impl Add<u64> for View {
    type Output = Self;

    fn add(self, view_count: u64) -> Self {
        Self(self.0 + view_count)
    }
}

impl fmt::Display for RestartEpoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for View {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A view of an epoch. Later rounds are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Round {
    /// The epoch.
    pub epoch: RestartEpoch,
    /// The view in that epoch.
    pub view: View,
}

/// A bank whose terms as leader are skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Suspension {
    /// The suspended bank.
    pub bank: BankId,
    /// The time of the block that began the suspension.
    pub start_time_ms: u64,
}

/// The fields of a block that differ between format versions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockFormat {
    /// A root, and the blocks that were proposed before the upgrade to version 2. No validator votes for one.
    V1 {
        /// The signatures of each batch, which the block's digest covers.
        acknowledgements: Vec<BankSignatures>,
    },
    /// The format of every proposal.
    V2 {
        /// The only round in which the block is valid.
        round: Round,
        /// The suspended leaders, oldest first.
        suspensions: Vec<Suspension>,
        /// Whether the leader gives up the remaining views of its term.
        is_last_of_term: bool,
    },
}

/// No proposal has view 0.
const RESTART_ROOT_FORMAT: BlockFormat = BlockFormat::V2 {
    round: Round { epoch: RestartEpoch(0), view: View::ZERO },
    suspensions: Vec::new(),
    is_last_of_term: true,
};

/// The unit of consensus: a list of batches and a time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The format version and its fields.
    pub format: BlockFormat,
    /// The parent's height plus one. Executing the block yields the checkpoint of the same height.
    pub height: Height,
    /// Digest of the parent block.
    pub parent: Digest,
    /// Block time in Unix milliseconds.
    pub time_ms: u64,
    /// Random values from starting validators. Finalization of its value proves to a validator that it is current.
    pub nonces: Vec<Digest>,
    /// The batches in execution order.
    pub batches: Vec<BatchHeader>,
}

impl Block {
    /// Returns the block that the first block of the newest committee extends. It is never executed.
    ///
    /// It stands for genesis, or for the last block of the previous committee, whose height and time it has.
    pub fn create_root(committees: &CommitteeChain) -> Self {
        let (height, parent, time_ms) = match committees.get_changes().last().map(CommitteeChange::get_checkpoint) {
            Some(checkpoint) => (checkpoint.height, checkpoint.compute_hash(), checkpoint.time_ms),
            None => (Height::ZERO, committees.get_genesis().get_ledger_id().0, 0),
        };
        BlockV1 { height, parent, time_ms, nonces: Vec::new(), batches: Vec::new() }.into()
    }

    /// Returns the root of an all-bank restart that stands for the block of `checkpoint`. It is never executed.
    pub fn create_restart_root(checkpoint: &Checkpoint) -> Self {
        let (height, parent, time_ms) = (checkpoint.height, checkpoint.compute_hash(), checkpoint.time_ms);
        Self { format: RESTART_ROOT_FORMAT, height, parent, time_ms, nonces: Vec::new(), batches: Vec::new() }
    }

    /// Returns whether the block is a result of [`Self::create_restart_root`].
    pub fn is_restart_root(&self) -> bool {
        self.format == RESTART_ROOT_FORMAT
    }

    /// Returns the round of the proposal, unless the block has format version 1.
    pub fn get_round(&self) -> Option<Round> {
        match self.format {
            BlockFormat::V1 { .. } => None,
            BlockFormat::V2 { round, .. } => Some(round),
        }
    }

    /// Returns whether the leader gives up the remaining views of its term.
    pub fn is_last_of_term(&self) -> bool {
        matches!(self.format, BlockFormat::V2 { is_last_of_term: true, .. })
    }

    /// Returns the suspended leaders, oldest first.
    pub fn get_suspensions(&self) -> &[Suspension] {
        match &self.format {
            BlockFormat::V1 { .. } => &[],
            BlockFormat::V2 { suspensions, .. } => suspensions,
        }
    }

    /// Returns the digest on which validators vote. It covers every field.
    pub fn compute_digest(&self) -> Digest {
        match &self.format {
            BlockFormat::V1 { acknowledgements } if acknowledgements.len() == self.batches.len() => {
                let batches = Vec::from_iter(self.batches.iter().zip(acknowledgements));
                hash_value(
                    "septet/consensus-block/v1",
                    &(self.height, self.parent, self.time_ms, &self.nonces, batches),
                )
            }
            _ => hash_value("septet/consensus-block/v2", self),
        }
    }
}

/// The encoding of a block in a consensus log of format version 1.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BlockV1 {
    height: Height,
    parent: Digest,
    time_ms: u64,
    nonces: Vec<Digest>,
    batches: Vec<BatchCertificate>,
}

impl From<BlockV1> for Block {
    fn from(BlockV1 { height, parent, time_ms, nonces, batches }: BlockV1) -> Self {
        let (batches, acknowledgements) =
            batches.into_iter().map(|batch| (batch.header, batch.acknowledgements)).unzip();
        Self { format: BlockFormat::V1 { acknowledgements }, height, parent, time_ms, nonces, batches }
    }
}

#[cfg(test)]
mod tests {
    use septet_crypto::Signature;
    use septet_ledger::batch::BatchKind;

    use super::*;

    #[test]
    fn keeps_digest_of_version_1_block_and_covers_every_field() {
        let header = BatchHeader {
            origin: BankId::ALL[2],
            kind: BatchKind::Payments,
            created_at_ms: 4,
            operation_count: 5,
            bodies_size: 6,
            bodies_digest: Digest([7; 32]),
            proofs_digest: Digest([8; 32]),
        };
        let acknowledgements = [(BankId::ALL[0], Signature([9; 64]))].into_iter().collect();
        let batches = vec![BatchCertificate { header, acknowledgements }];
        let old = BlockV1 { height: Height(1), parent: Digest([2; 32]), time_ms: 3, nonces: Vec::new(), batches };
        let expected = hash_value("septet/consensus-block/v1", &old);

        let mut block = Block::from(old);
        assert_eq!(block.compute_digest(), expected);
        block.batches.push(header);
        assert_ne!(block.compute_digest(), expected);
    }
}
