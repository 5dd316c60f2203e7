//! A bank's consent to the replacement of its encryption key.

use crate::{Committee, Resolution, ResolutionAction};
use septet_crypto::{BankId, Digest, LedgerId, hash_value};
use septet_escrow::EncryptionKey;

impl Resolution {
    /// Returns the digest that the custodian key of `bank` signs to request `encryption_key`.
    ///
    /// It covers every other field of the resolution, which applies at most once. Another resolution therefore cannot
    /// reuse the signature to restore a key that `bank` has since replaced.
    pub fn compute_owner_digest(
        ledger_id: &LedgerId,
        approval_deadline_ms: u64,
        bank: BankId,
        encryption_key: &EncryptionKey,
    ) -> Digest {
        hash_value("septet/encryption-key-replacement/v1", &(ledger_id, approval_deadline_ms, bank, encryption_key))
    }

    /// Returns false if the resolution replaces an encryption key without its owner's valid signature.
    #[must_use]
    pub fn verify_owner_signature(&self, committee: &Committee) -> bool {
        let ResolutionAction::ReplaceEncryptionKey { bank, encryption_key, owner_signature } = &self.action else {
            return true;
        };
        let digest = Self::compute_owner_digest(&self.ledger_id, self.approval_deadline_ms, *bank, encryption_key);
        committee.get_bank(*bank).custodian_key.verify(&digest, owner_signature)
    }
}
