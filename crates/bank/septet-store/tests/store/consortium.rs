//! The shared fixtures, a base state, and the signatures of a snapshot.

use septet_crypto::{AccountId, BankId, NoteCommitment, Nullifier};
pub use septet_fixtures::*;
use septet_ledger::{CertifiedSnapshot, Role, SnapshotId};

/// A base state of pseudorandom items, with one note for each account.
pub struct SyntheticBase {
    pub account_count: u64,
    pub nullifier_count: u64,
}

impl septet_store::BaseSource for SyntheticBase {
    fn account_count(&self) -> u64 {
        self.account_count
    }

    fn get_account(&self, index: u64) -> AccountId {
        AccountId(derive_element("test/base-account", index))
    }

    fn note_count(&self) -> u64 {
        self.account_count
    }

    fn get_note(&self, position: u64) -> NoteCommitment {
        NoteCommitment(derive_element("test/base-note", position))
    }

    fn nullifier_count(&self) -> u64 {
        self.nullifier_count
    }

    fn get_nullifier(&self, index: u64) -> Nullifier {
        Nullifier(derive_element("test/base-nullifier", index))
    }
}

pub fn sign_snapshot(id: SnapshotId) -> CertifiedSnapshot {
    let sign = |bank| (bank, derive_link_key(bank, Role::Validator).sign(&id.compute_hash()));
    CertifiedSnapshot { id, signatures: BankId::ALL.into_iter().take(5).map(sign).collect() }
}
