//! Batches of operations, their acknowledgements, and the certificates that blocks list.

use crate::{BankSignatures, Committee, Operation, QuorumError};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, Digest, Hasher, LedgerId, Signature, SigningKey, hash_value};
use septet_proof::Proof;

/// A block may list a batch only within this time of its creation.
pub const BATCH_LIFETIME_MS: u64 = 30_000;
/// A worker acknowledges no batch whose creation time is further in the future.
pub const MAX_BATCH_CLOCK_SKEW_MS: u64 = 10_000;
/// Maximum number of operations in a batch.
pub const MAX_BATCH_OPERATIONS: usize = 256;
/// Maximum size of a batch's encoded operations. It fits the largest freeze order.
pub const MAX_BATCH_BYTES: usize = 4 << 20;

/// The queue in which a batch travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum BatchKind {
    /// Bank actions, orders and resolutions. Execution checks their signatures.
    Control,
    /// Payments, account operations and sweeps, each with a proof.
    Payments,
}

/// The reason why a batch is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum BatchError {
    /// The header is not signed by its origin.
    #[error("the origin's signature is invalid")]
    InvalidSignature,
    /// The bytes are not those that the origin signed.
    #[error("the content does not match the digests in the header")]
    WrongContent,
    /// The batch is empty, exceeds a limit, or misstates its size.
    #[error("a batch has 1 to {MAX_BATCH_OPERATIONS} operations in bodies_size bytes, at most {MAX_BATCH_BYTES}")]
    InvalidSize,
    /// The bodies are not `operation_count` encoded operations.
    #[error("malformed operations: {0}")]
    Malformed(String),
    /// A control batch has a payment, which would escape proof verification, or the reverse.
    #[error("an operation does not belong to the batch's kind")]
    WrongKind,
    /// The batch does not have exactly one proof per payment.
    #[error("the number of proofs differs from the number of payments")]
    WrongProofCount,
    /// A payment's proof does not verify.
    #[error("a payment's proof is invalid")]
    InvalidProof,
}

/// Commits to every byte of a batch. Bodies and proofs have separate digests, so that execution needs no proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    /// The bank whose worker sealed the batch.
    pub origin: BankId,
    /// The queue of the batch.
    pub kind: BatchKind,
    /// The origin's estimate of block time at sealing, in Unix milliseconds.
    pub created_at_ms: u64,
    /// Number of operations.
    pub operation_count: u32,
    /// Size of the concatenated encodings of the operations, in bytes.
    pub bodies_size: u32,
    /// Hash of those encodings.
    pub bodies_digest: Digest,
    /// Hash of the list of proofs.
    pub proofs_digest: Digest,
}

fn hash_bodies(bodies: &[u8]) -> Digest {
    Hasher::new("septet/batch-bodies/v1").update(bodies).finalize()
}

fn hash_proofs(proofs: &[Proof]) -> Digest {
    hash_value("septet/batch-proofs/v1", proofs)
}

impl BatchHeader {
    /// Returns the digest that identifies the batch.
    pub fn compute_digest(&self) -> Digest {
        hash_value("septet/batch/v1", self)
    }

    /// Returns the last block time at which a block may list the batch.
    pub fn get_expiry_ms(&self) -> u64 {
        self.created_at_ms.saturating_add(BATCH_LIFETIME_MS)
    }

    fn compute_signed_digest(&self, ledger_id: &LedgerId) -> Digest {
        hash_value("septet/batch-acknowledgement/v1", &(ledger_id, self))
    }

    /// Signs the statement that this bank has verified and stored the batch.
    pub fn sign_acknowledgement(&self, ledger_id: &LedgerId, worker_key: &SigningKey) -> Signature {
        worker_key.sign(&self.compute_signed_digest(ledger_id))
    }

    /// Returns whether `signature` is the acknowledgement of `bank`.
    #[must_use]
    pub fn verify_acknowledgement(&self, committee: &Committee, bank: BankId, signature: &Signature) -> bool {
        committee.get_bank(bank).worker_key.verify(&self.compute_signed_digest(&committee.get_ledger_id()), signature)
    }

    fn compute_origin_digest(&self, ledger_id: &LedgerId) -> Digest {
        hash_value("septet/batch-origin/v1", &(ledger_id, self))
    }

    /// Signs the statement that this bank has sealed the batch. It is no acknowledgement, since it precedes the sync.
    pub fn sign_as_origin(&self, ledger_id: &LedgerId, worker_key: &SigningKey) -> Signature {
        worker_key.sign(&self.compute_origin_digest(ledger_id))
    }

    /// Returns whether `bodies` are the encoded operations of this batch.
    #[must_use]
    pub fn verify_bodies(&self, bodies: &[u8]) -> bool {
        hash_bodies(bodies) == self.bodies_digest
    }

    /// Decodes `bodies`, which the caller has checked against `bodies_digest`.
    pub fn decode_operations(&self, mut bodies: &[u8]) -> Result<Vec<Operation>, BatchError> {
        let operation_count = self.operation_count as usize;
        let has_valid_size = bodies.len() == self.bodies_size as usize && bodies.len() <= MAX_BATCH_BYTES;
        if !(1..=MAX_BATCH_OPERATIONS).contains(&operation_count) || !has_valid_size {
            return Err(BatchError::InvalidSize);
        }
        let mut operations = Vec::with_capacity(operation_count);
        for _ in 0..operation_count {
            let operation =
                Operation::deserialize(&mut bodies).map_err(|error| BatchError::Malformed(error.to_string()))?;
            if operation.needs_proof() != (self.kind == BatchKind::Payments) {
                return Err(BatchError::WrongKind);
            }
            operations.push(operation);
        }
        if !bodies.is_empty() {
            return Err(BatchError::Malformed(format!("{} bytes follow the last operation", bodies.len())));
        }
        Ok(operations)
    }
}

/// Operations that one bank has sealed and signed. A batch that is authentic but invalid is evidence against it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The signed header.
    pub header: BatchHeader,
    /// The result of [`BatchHeader::sign_as_origin`].
    pub signature: Signature,
    /// The concatenated encodings of the operations.
    pub bodies: Vec<u8>,
    /// The payments' proofs, in the same order.
    pub proofs: Vec<Proof>,
}

/// The content of a batch before it is sealed.
#[derive(Clone, Debug)]
pub struct BatchBuilder {
    kind: BatchKind,
    operation_count: u32,
    bodies: Vec<u8>,
    proofs: Vec<Proof>,
}

impl BatchBuilder {
    /// Starts an empty batch.
    pub fn new(kind: BatchKind) -> Self {
        Self { kind, operation_count: 0, bodies: Vec::new(), proofs: Vec::new() }
    }

    /// Appends `operation`, with its `proof` if it is a payment. The caller observes the size limits.
    pub fn add_operation(&mut self, operation: &Operation, proof: Option<Proof>) -> &mut Self {
        operation.serialize(&mut self.bodies).expect("every encoded collection has fewer than 2^32 elements");
        self.proofs.extend(proof);
        self.operation_count += 1;
        self
    }

    /// Signs the batch as `origin`.
    pub fn seal(self, ledger_id: &LedgerId, origin: BankId, created_at_ms: u64, worker_key: &SigningKey) -> Batch {
        let Self { kind, operation_count, bodies, proofs } = self;
        let (bodies_digest, proofs_digest) = (hash_bodies(&bodies), hash_proofs(&proofs));
        let bodies_size = bodies.len() as u32;
        let header =
            BatchHeader { origin, kind, created_at_ms, operation_count, bodies_size, bodies_digest, proofs_digest };
        Batch { header, signature: header.sign_as_origin(ledger_id, worker_key), bodies, proofs }
    }
}

impl Batch {
    /// Checks that the origin signed exactly these bytes. Any other defect is then the origin's fault.
    pub fn verify_authenticity(&self, committee: &Committee) -> Result<(), BatchError> {
        let digest = self.header.compute_origin_digest(&committee.get_ledger_id());
        if !committee.get_bank(self.header.origin).worker_key.verify(&digest, &self.signature) {
            return Err(BatchError::InvalidSignature);
        }
        self.verify_content()
    }

    /// Checks the bodies and the proofs against the digests in the header.
    pub fn verify_content(&self) -> Result<(), BatchError> {
        if !self.header.verify_bodies(&self.bodies) || hash_proofs(&self.proofs) != self.header.proofs_digest {
            return Err(BatchError::WrongContent);
        }
        Ok(())
    }

    /// Decodes the operations of an authentic batch, and checks every rule except the validity of the proofs.
    pub fn decode_operations(&self) -> Result<Vec<Operation>, BatchError> {
        let operations = self.header.decode_operations(&self.bodies)?;
        let payment_count = if self.header.kind == BatchKind::Payments { operations.len() } else { 0 };
        if self.proofs.len() == payment_count { Ok(operations) } else { Err(BatchError::WrongProofCount) }
    }
}

/// One bank's statement that it has verified and stored a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchAcknowledgement {
    /// The header of the batch.
    pub header: BatchHeader,
    /// The result of [`BatchHeader::sign_acknowledgement`].
    pub signature: Signature,
}

/// Proof that five banks have verified and stored a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchCertificate {
    /// The header of the batch.
    pub header: BatchHeader,
    /// Signatures by the banks' worker keys.
    pub acknowledgements: BankSignatures,
}

impl BatchCertificate {
    /// Returns the digest of the batch. It does not depend on which banks acknowledged.
    pub fn get_digest(&self) -> Digest {
        self.header.compute_digest()
    }

    /// Checks that at least five banks of `committee` acknowledged the batch.
    pub fn verify(&self, committee: &Committee) -> Result<(), QuorumError> {
        let digest = self.header.compute_signed_digest(&committee.get_ledger_id());
        self.acknowledgements.verify_quorum(&digest, |bank| &committee.get_bank(bank).worker_key)
    }
}
