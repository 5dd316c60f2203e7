//! Seven banks' secret keys, and their genesis.

use septet_crypto::{Amount, BankId, Digest, SigningKey, hash_value};
use septet_escrow::{DecryptionKey, ResultSecretKey};
use septet_ledger::{BankDescriptor, CircuitParameters, Currency, Genesis, GenesisContent, Role, TestNetwork};

pub const ISSUANCE_LIMIT: Amount = Amount(1_000);

/// The genesis lists the keys whose `purpose` is "approval" or the name of a role. The prefix "successor " selects
/// [`crate::derive_successor_key`].
pub fn derive_signing_key(purpose: &str, bank: BankId) -> SigningKey {
    if let Some(purpose) = purpose.strip_prefix("successor ") {
        return crate::derive_successor_key(purpose, bank);
    }
    SigningKey::from_seed(&hash_value("test/key", &(purpose, bank)).0)
}

pub fn derive_decryption_key(bank: BankId) -> DecryptionKey {
    DecryptionKey::from_seed(&[bank.get(); 32])
}

pub fn derive_link_key(bank: BankId, role: Role) -> SigningKey {
    derive_signing_key(&role.to_string(), bank)
}

pub fn derive_result_key(bank: BankId) -> ResultSecretKey {
    ResultSecretKey::from_seed(&[bank.get(); 32])
}

/// Returns a genesis without proof parameters.
pub fn create_genesis_content() -> GenesisContent {
    let banks = BankId::ALL.map(|bank| BankDescriptor {
        bank,
        name: format!("Bank {bank}"),
        consensus_key: derive_link_key(bank, Role::Validator).get_public_key(),
        worker_key: derive_link_key(bank, Role::Worker).get_public_key(),
        custodian_key: derive_link_key(bank, Role::Custodian).get_public_key(),
        console_key: derive_link_key(bank, Role::Console).get_public_key(),
        approval_key: derive_signing_key("approval", bank).get_public_key(),
        encryption_key: derive_decryption_key(bank).get_encryption_key(),
        result_key: derive_result_key(bank).get_public_key(),
    });
    GenesisContent::new("Test".into(), Currency { code: "XTS".into(), decimals: 2 }, ISSUANCE_LIMIT, banks)
}

/// Returns the genesis of a test network for code that verifies no proof.
pub fn create_genesis(base_state: Option<Digest>) -> Genesis {
    let mut content = create_genesis_content();
    let circuit =
        CircuitParameters { circuit_version: 1, verifying_key: Vec::new(), proving_key_hash: Digest::default() };
    content.test_network = Some(TestNetwork { circuits: vec![circuit], base_state });
    content.try_into().unwrap()
}
