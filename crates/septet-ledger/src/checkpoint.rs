//! The state commitment that validators sign after each block.

use crate::{BankSignatures, CertificateError, Genesis, Height};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, FreezeRoot, LedgerId, NoteRoot, hash_value};
use serde::{Deserialize, Serialize};

/// The note tree at a regular boundary of block time. Payments prove that their inputs are under an anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Anchor {
    /// The boundary, in Unix milliseconds. The anchor's lifetime starts here.
    pub time_ms: u64,
    /// Root of the note tree.
    pub root: NoteRoot,
    /// Number of notes under `root`.
    pub note_count: u64,
}

/// The ledger's state after one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The ledger that the checkpoint describes.
    pub ledger_id: LedgerId,
    /// Height of the block.
    pub height: Height,
    /// Block time in Unix milliseconds.
    pub time_ms: u64,
    /// Hash of the checkpoint at `height - 1`.
    pub previous_hash: Digest,
    /// Number of accepted operations since genesis: the next sequence number.
    pub entry_count: u64,
    /// Root of the Merkle log of those operations' entries.
    pub ledger_root: Digest,
    /// Root of the Merkle log of blocks. Execution is deterministic, so it commits to all remaining state.
    pub history_root: Digest,
    /// The newest anchor.
    pub anchor: Anchor,
    /// Number of notes, including those that are newer than `anchor`.
    pub note_count: u64,
    /// Root of the freeze tree.
    pub freeze_root: FreezeRoot,
    /// Hash of the public parameters, such as the escrow key and the circuits.
    pub parameters_hash: Digest,
}

impl Checkpoint {
    /// Returns the digest that validators sign.
    pub fn compute_hash(&self) -> Digest {
        hash_value("septet/checkpoint/v1", self)
    }

    /// Checks that this checkpoint is of the ledger of `genesis`, and that five of its validators signed `digest`.
    pub(crate) fn verify_signatures(
        &self,
        digest: &Digest,
        signatures: &BankSignatures,
        genesis: &Genesis,
    ) -> Result<(), CertificateError> {
        let (actual, expected) = (self.ledger_id, genesis.get_ledger_id());
        if actual != expected {
            return Err(CertificateError::WrongLedger { actual, expected });
        }
        Ok(signatures.verify_quorum(digest, |bank| &genesis.get_bank(bank).consensus_key)?)
    }
}

/// A checkpoint with the signatures of at least five banks' consensus keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CertifiedCheckpoint {
    /// The signed checkpoint.
    pub checkpoint: Checkpoint,
    /// Signatures over [`Checkpoint::compute_hash`].
    pub signatures: BankSignatures,
}

impl CertifiedCheckpoint {
    /// Checks that five banks of `genesis` signed this checkpoint for that ledger.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), CertificateError> {
        self.checkpoint.verify_signatures(&self.checkpoint.compute_hash(), &self.signatures, genesis)
    }
}
