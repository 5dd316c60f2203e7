//! The commitment to a snapshot, from which a bank can resume without the blocks before it.

use crate::{BankSignatures, CertificateError, Checkpoint, CommitteeChain, CommitteeSource};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, hash_value};

/// What validators sign once they have hashed the state and the key index of a certified block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotId {
    /// The checkpoint of that block.
    pub checkpoint: Checkpoint,
    /// The digest of the snapshot's description, whose format the store defines.
    pub digest: Digest,
    /// The description's size in bytes, which reaches 70 MB with a full freeze list.
    pub description_size: u64,
}

impl SnapshotId {
    /// Returns the snapshot's hash.
    pub fn compute_hash(&self) -> Digest {
        hash_value("septet/snapshot/v1", self)
    }

    /// Returns the digest that validators sign: the hash, bound to the restart of `committees` that led to the block.
    pub fn compute_signed_digest(&self, committees: &CommitteeChain) -> Digest {
        committees.compute_signed_digest(&self.checkpoint, &self.compute_hash())
    }

    /// Returns whether a snapshot is taken after the block that leads from `previous` to `checkpoint`: once for every
    /// `interval` entries and blocks, and once in every hour of block time.
    pub fn is_due(previous: &Checkpoint, checkpoint: &Checkpoint, interval: u64) -> bool {
        const HOUR_MS: u64 = 3_600_000;
        let get_period = |checkpoint: &Checkpoint| {
            ((checkpoint.entry_count + checkpoint.height.0) / interval, checkpoint.time_ms / HOUR_MS)
        };
        previous.entry_count > 0 && get_period(previous) != get_period(checkpoint)
    }
}

/// A snapshot with the signatures of at least five banks' consensus keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedSnapshot {
    /// The signed snapshot.
    pub id: SnapshotId,
    /// Signatures over [`SnapshotId::compute_signed_digest`].
    pub signatures: BankSignatures,
}

impl CertifiedSnapshot {
    /// Checks that five banks of `committees` signed this snapshot for that ledger.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<(), CertificateError> {
        self.id.checkpoint.verify_signatures(&self.id.compute_hash(), &self.signatures, committees)
    }
}
