//! A new operator for a bank.

use crate::{APPROVAL_DEADLINE_MS, derive_signing_key};
use septet_crypto::{BankId, SigningKey, hash_value};
use septet_escrow::{DecryptionKey, ResultSecretKey};
use septet_ledger::{Committee, KeyId, MemberReplacement, NewKeys, Resolution, ResolutionAction};

const PURPOSES: [&str; 5] = ["validator", "worker", "custodian", "console", "approval"];

/// Returns the first seed of `purpose` whose key, according to `derive_id`, names `bank` as its owner.
fn derive_owned_seed(purpose: &str, bank: BankId, derive_id: fn(&[u8; 32]) -> KeyId) -> [u8; 32] {
    let mut seeds = (0_u32..).map(|attempt| hash_value("test/successor", &(purpose, bank, attempt)).0);
    seeds.find(|seed| derive_id(seed).get_owner() == Some(bank)).expect("one key in eight names the bank")
}

/// Returns the key that replaces `derive_signing_key(purpose, bank)`.
pub fn derive_successor_key(purpose: &str, bank: BankId) -> SigningKey {
    let derive_id = |seed: &_| KeyId::new(&SigningKey::from_seed(seed).get_public_key());
    SigningKey::from_seed(&derive_owned_seed(purpose, bank, derive_id))
}

/// Returns a decryption key that `bank` can take. Each `purpose` has its own.
pub fn derive_new_decryption_key(purpose: &str, bank: BankId) -> DecryptionKey {
    let derive_id = |seed: &_| KeyId::new(&DecryptionKey::from_seed(seed).get_encryption_key());
    DecryptionKey::from_seed(&derive_owned_seed(purpose, bank, derive_id))
}

pub fn derive_successor_decryption_key(bank: BankId) -> DecryptionKey {
    derive_new_decryption_key("decryption", bank)
}

pub fn derive_successor_result_key(bank: BankId) -> ResultSecretKey {
    let derive_id = |seed: &_| KeyId::new(&ResultSecretKey::from_seed(seed).get_public_key());
    ResultSecretKey::from_seed(&derive_owned_seed("result", bank, derive_id))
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
