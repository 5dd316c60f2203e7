//! Signatures of several banks over one digest.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BANK_COUNT, BankId, Digest, PublicKey, QUORUM, Signature, SigningKey};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The reason why signatures do not form a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    /// Fewer than five distinct banks signed.
    #[error("{0} banks signed, expected at least {QUORUM}")]
    TooFewSignatures(usize),
    /// The named bank's signature does not verify.
    #[error("the signature of bank {0} is invalid")]
    InvalidSignature(BankId),
}

/// At most one signature per bank. The encoding lists banks in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BankSignatures(pub BTreeMap<BankId, Signature>);

impl BankSignatures {
    /// Returns whether at least five banks are listed. It verifies no signature.
    pub fn has_quorum(&self) -> bool {
        self.0.len() >= QUORUM
    }

    /// Returns the listed banks in ascending order.
    pub fn list_banks(&self) -> Vec<BankId> {
        self.0.keys().copied().collect()
    }

    /// Checks that at least five banks are listed and that each signed `digest` with the key that `get_key` returns.
    pub fn verify_quorum<'a>(
        &self,
        digest: &Digest,
        get_key: impl Fn(BankId) -> &'a PublicKey,
    ) -> Result<(), QuorumError> {
        if !self.has_quorum() {
            return Err(QuorumError::TooFewSignatures(self.0.len()));
        }
        match self.0.iter().find(|(bank, signature)| !get_key(**bank).verify_recurring(digest, signature)) {
            Some((bank, _)) => Err(QuorumError::InvalidSignature(*bank)),
            None => Ok(()),
        }
    }
}

impl FromIterator<(BankId, Signature)> for BankSignatures {
    fn from_iter<I: IntoIterator<Item = (BankId, Signature)>>(signatures: I) -> Self {
        Self(signatures.into_iter().collect())
    }
}

/// Content that takes effect when five banks approve it.
pub trait Approvable {
    /// Returns the digest that an approval signs. It binds the ledger and the whole content.
    fn compute_approval_digest(&self) -> Digest;

    /// Returns one bank's approval.
    fn sign_approval(&self, approval_key: &SigningKey) -> Signature {
        approval_key.sign(&self.compute_approval_digest())
    }
}

/// An order or resolution with its approvals.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approved<T> {
    /// What the banks approve.
    pub content: T,
    /// Signatures by the banks' approval keys.
    pub approvals: BankSignatures,
}

impl<T: Approvable> Approved<T> {
    /// Checks that at least five banks approved exactly this content with their keys in `approval_keys`.
    pub fn verify_approvals(&self, approval_keys: &[PublicKey; BANK_COUNT]) -> Result<(), QuorumError> {
        self.approvals.verify_quorum(&self.content.compute_approval_digest(), |bank| &approval_keys[bank.to_index()])
    }
}
