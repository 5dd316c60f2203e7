//! Commit certificates: offline proof that an operation is in the ledger.

use crate::{
    CertifiedCheckpoint, Checkpoint, CommitteeEpoch, CommitteeSource, Height, Operation, PaymentBody, PaymentReference,
    QuorumError, merkle_log,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{DecodeError, Digest, LedgerId, encoding, hash_value};
use serde::{Deserialize, Serialize};
use std::fmt;

const FORMAT_VERSION: u8 = 1;

/// An accepted operation's index in the ledger, from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Sequence(pub u64);

impl fmt::Display for Sequence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The reason why a certificate is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// The checkpoint belongs to another genesis.
    #[error("the checkpoint is of ledger {actual}, expected {expected}")]
    WrongLedger { actual: LedgerId, expected: LedgerId },
    /// The verifier lacks the changes that lead to the checkpoint's committee.
    #[error("the checkpoint is of committee epoch {epoch}, but the known committee is that of epoch {known_epoch}")]
    UnknownEpoch { epoch: CommitteeEpoch, known_epoch: CommitteeEpoch },
    /// A replaced committee has signed a state that its epoch did not reach.
    #[error(
        "the checkpoint at height {height} is not part of committee epoch {epoch}, which ended at height {last_height}"
    )]
    EndedEpoch { epoch: CommitteeEpoch, height: Height, last_height: Height },
    /// A committee change certifies another operation, or another block than the replacement's.
    #[error("the certificate is not that of the replacement that ended committee epoch {0}")]
    NotEndOfEpoch(CommitteeEpoch),
    /// A committee that has been replaced describes the present.
    #[error("the checkpoint is of committee epoch {0}, which has ended since")]
    FormerEpoch(CommitteeEpoch),
    /// The checkpoint was certified, but the ledger no longer has its block.
    #[error("a restart of the ledger has lost the block at height {height}, for which this certificate was issued")]
    LostBlock { height: Height },
    /// A restart follows a committee change or a restart that the verifier lacks.
    #[error("the restart with time_ms {time_ms} does not follow the known changes and restarts")]
    UnlinkedRestart { time_ms: u64 },
    /// A restart contradicts links that are later, or that have replaced five of its signers.
    #[error("the restart with time_ms {time_ms} contradicts the known changes and restarts")]
    SupersededRestart { time_ms: u64 },
    /// The checkpoint is older than the payment that it certifies.
    #[error("the checkpoint has time_ms {time_ms}, which precedes the payment's anchor_time_ms {anchor_time_ms}")]
    Backdated { time_ms: u64, anchor_time_ms: u64 },
    /// The checkpoint lacks five valid signatures.
    #[error(transparent)]
    Signatures(#[from] QuorumError),
    /// The inclusion path does not lead to the checkpoint's ledger root.
    #[error("entry {0} is not under the checkpoint's ledger root")]
    NotIncluded(Sequence),
    /// The certificate is for another operation.
    #[error("the certificate is for operation {actual}, expected {expected}")]
    WrongOperation { actual: Digest, expected: Digest },
}

/// A leaf of the ledger's Merkle log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
pub struct LedgerEntry {
    /// The leaf's index.
    pub sequence: Sequence,
    /// Time of the block that sequenced the operation, in Unix milliseconds.
    pub time_ms: u64,
    /// The operation's hash. For a payment this is the body hash.
    pub operation_hash: Digest,
}

impl LedgerEntry {
    /// Returns the leaf hash.
    pub fn compute_hash(&self) -> Digest {
        hash_value("septet/entry/v1", self)
    }

    /// Returns the reference by which people name this entry's payment.
    pub fn to_reference(&self) -> PaymentReference {
        PaymentReference::new(self.sequence, &self.operation_hash)
    }

    /// Checks that `path` leads from this entry to the ledger root of `checkpoint`.
    pub fn verify_inclusion(&self, path: &[Digest], checkpoint: &Checkpoint) -> Result<(), CertificateError> {
        let root = merkle_log::compute_path_root(self.compute_hash(), self.sequence.0, checkpoint.entry_count, path);
        if root == Some(checkpoint.ledger_root) { Ok(()) } else { Err(CertificateError::NotIncluded(self.sequence)) }
    }
}

/// Proof that one operation is committed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CommitCertificate {
    /// The operation's entry.
    pub entry: LedgerEntry,
    /// Sibling hashes from the entry to the checkpoint's ledger root.
    pub path: Vec<Digest>,
    /// The checkpoint of the entry's block, or of any later block.
    pub certified_checkpoint: CertifiedCheckpoint,
}

impl CommitCertificate {
    /// Checks that the ledger of `committees` committed the operation whose hash is `operation_hash`.
    pub fn verify(&self, committees: &impl CommitteeSource, operation_hash: &Digest) -> Result<(), CertificateError> {
        self.verify_inclusion(operation_hash)?;
        self.certified_checkpoint.verify(committees)
    }

    /// Like [`Self::verify`], for a payment. A committee whose epoch ended before the payment's anchor cannot certify it.
    pub fn verify_payment(
        &self,
        committees: &impl CommitteeSource,
        body: &PaymentBody,
    ) -> Result<(), CertificateError> {
        self.verify(committees, &body.compute_hash())?;
        self.check_anchor_time(body.anchor_time_ms)
    }

    /// Like [`Self::verify_payment`], for any operation.
    pub fn verify_operation(
        &self,
        committees: &impl CommitteeSource,
        operation: &Operation,
    ) -> Result<(), CertificateError> {
        self.verify(committees, &operation.compute_hash())?;
        operation.to_proven_body().map_or(Ok(()), |body| self.check_anchor_time(body.get_context().anchor_time_ms))
    }

    fn check_anchor_time(&self, anchor_time_ms: u64) -> Result<(), CertificateError> {
        let time_ms = self.certified_checkpoint.checkpoint.time_ms;
        if time_ms < anchor_time_ms { Err(CertificateError::Backdated { time_ms, anchor_time_ms }) } else { Ok(()) }
    }

    /// Returns the checkpoint under which the entry is proven.
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.certified_checkpoint.checkpoint
    }

    /// Returns the epoch of the committee that signed.
    pub fn get_epoch(&self) -> CommitteeEpoch {
        self.certified_checkpoint.checkpoint.committee_epoch
    }

    /// The part of [`Self::verify`] that remains for a caller that has already verified `certified_checkpoint`.
    pub fn verify_inclusion(&self, operation_hash: &Digest) -> Result<(), CertificateError> {
        let (actual, expected) = (self.entry.operation_hash, *operation_hash);
        if actual != expected {
            return Err(CertificateError::WrongOperation { actual, expected });
        }
        self.entry.verify_inclusion(&self.path, &self.certified_checkpoint.checkpoint)
    }

    /// Returns the versioned encoding that the wallet API and certificate files use.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, self)
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        encoding::decode_versioned(FORMAT_VERSION, bytes)
    }
}
