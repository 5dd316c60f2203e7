//! A new operator for a bank.

use crate::{APPROVAL_DEADLINE_MS, derive_signing_key};
use septet_crypto::{BankId, Digest, SigningKey, hash_value};
use septet_escrow::{DecryptionKey, ResultSecretKey};
use septet_ledger::{Committee, MemberReplacement, NewKeys, Resolution, ResolutionAction};

const PURPOSES: [&str; 5] = ["validator", "worker", "custodian", "console", "approval"];

/// Returns the key that replaces `derive_signing_key(purpose, bank)`.
pub fn derive_successor_key(purpose: &str, bank: BankId) -> SigningKey {
    derive_signing_key(&format!("successor {purpose}"), bank)
}

pub fn derive_successor_decryption_key(bank: BankId) -> DecryptionKey {
    DecryptionKey::from_seed(&derive_successor_seed(bank).0)
}

pub fn derive_successor_result_key(bank: BankId) -> ResultSecretKey {
    ResultSecretKey::from_seed(&derive_successor_seed(bank).0)
}

fn derive_successor_seed(bank: BankId) -> Digest {
    hash_value("test/successor", &bank)
}

/// Returns all seven public keys of the successor of `bank`.
pub fn list_successor_keys(bank: BankId) -> NewKeys {
    let [consensus_key, worker_key, custodian_key, console_key, approval_key] =
        PURPOSES.map(|purpose| Some(derive_successor_key(purpose, bank).get_public_key()));
    let encryption_key = Some(derive_successor_decryption_key(bank).get_encryption_key());
    let result_key = Some(derive_successor_result_key(bank).get_public_key());
    NewKeys { consensus_key, worker_key, custodian_key, console_key, approval_key, encryption_key, result_key }
}

/// Returns the resolution that gives `bank` the `keys`, which may be any bank's founding or successor keys.
pub fn create_replacement(committee: &Committee, bank: BankId, keys: NewKeys) -> Resolution {
    let derive_keys = |owner| PURPOSES.map(|name| [derive_successor_key(name, owner), derive_signing_key(name, owner)]);
    let secrets = Vec::from_iter(BankId::ALL.into_iter().flat_map(derive_keys).flatten());
    let ledger_id = committee.get_ledger_id();
    let replacement = MemberReplacement::new(bank, committee.get_bank(bank).first_epoch, keys);
    let action = ResolutionAction::ReplaceMember(replacement.sign(&ledger_id, APPROVAL_DEADLINE_MS, &secrets).into());
    Resolution { ledger_id, approval_deadline_ms: APPROVAL_DEADLINE_MS, action }
}
