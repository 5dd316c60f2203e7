//! The record with which a console fixes the end of its audit log on the ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, Digest, LedgerId, hash_value};

/// A numbered ciphertext that only its bank can read. Every anchor has the same size.
///
/// Its operation id depends on the bank and the number alone. The ledger therefore accepts one anchor per number, and a
/// console finds its newest anchor by id, without trusting its own database.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditAnchor {
    /// A console numbers its anchors consecutively from 1.
    pub number: u64,
    /// The ledger does not interpret it.
    pub ciphertext: [u8; Self::CIPHERTEXT_SIZE],
}

impl AuditAnchor {
    /// Size of `ciphertext` in bytes.
    pub const CIPHERTEXT_SIZE: usize = 113;

    /// Returns the operation id of the anchor of `bank` with `number`.
    pub fn derive_id(ledger_id: &LedgerId, bank: BankId, number: u64) -> Digest {
        hash_value("septet/audit-anchor-id/v1", &(ledger_id, bank, number))
    }
}
