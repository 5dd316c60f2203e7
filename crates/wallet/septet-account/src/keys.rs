//! Everything that derives from the seed, as `docs/protocol/wallets.md` and `docs/protocol/accounts.md` specify it.

use crate::RequestTag;
use borsh::BorshSerialize;
use hkdf::Hkdf;
use septet_crypto::{
    AccountId, Address, BankId, Digest, EscrowRandomness, FieldElement, LedgerId, NoteCommitment, Scalar, SpendingKey,
    TracingSecret, encode,
};
use sha2::Sha256;
use x25519_dalek::{PublicKey, StaticSecret};
use zeroize::Zeroizing;

/// The value from which all secrets of one attempt derive.
pub(crate) type Salt = [u8; 16];

/// The secrets of one account.
#[derive(Clone)]
pub struct Keys {
    root_key: Zeroizing<[u8; 32]>,
    pub(crate) home_bank: BankId,
    pub(crate) spending_key: SpendingKey,
    pub(crate) decryption_key: StaticSecret,
    pub(crate) address: Address,
}

fn expand_key<const N: usize>(root_key: &[u8; 32], label: &str, context: &impl BorshSerialize) -> Zeroizing<[u8; N]> {
    let mut output = Zeroizing::new([0; N]);
    let hkdf = Hkdf::<Sha256>::from_prk(root_key).expect("the key has the length of the hash");
    hkdf.expand(&encode(&(label, context)), output.as_mut()).expect("the output is shorter than 255 blocks");
    output
}

fn expand_element(root_key: &[u8; 32], label: &str, context: &impl BorshSerialize) -> FieldElement {
    Scalar::from_be_bytes_mod_order(expand_key::<64>(root_key, label, context).as_slice()).into()
}

impl Keys {
    /// Derives the keys from the 64-byte BIP-39 `seed`. One seed gives unrelated keys at different banks.
    pub fn derive(seed: &[u8; 64], home_bank: BankId) -> Self {
        let salt = [b"septet/wallet/v1".as_slice(), &[home_bank.get()]].concat();
        let root_key = Zeroizing::new(Hkdf::<Sha256>::extract(Some(&salt), seed).0.into());
        let spending_key = SpendingKey::new(expand_element(&root_key, "spending-key", &()));
        let decryption_key = StaticSecret::from(*expand_key(&root_key, "decryption-key", &()));
        let address = Address {
            account_id: AccountId::derive(&spending_key.derive_account_key(), home_bank),
            encryption_key: PublicKey::from(&decryption_key).to_bytes(),
        };
        Self { root_key, home_bank, spending_key, decryption_key, address }
    }

    /// Returns what a payer needs to know of this account.
    pub fn get_address(&self) -> Address {
        self.address
    }

    /// Returns the key from which the account key and all nullifiers derive.
    pub fn get_spending_key(&self) -> &SpendingKey {
        &self.spending_key
    }

    /// Returns the bank that registers the account.
    pub fn get_home_bank(&self) -> BankId {
        self.home_bank
    }

    /// Returns the secret of the address's encryption key, which also opens its mailboxes.
    pub fn get_decryption_key(&self) -> &StaticSecret {
        &self.decryption_key
    }

    /// Returns `K(label, context, N)` of `docs/protocol/wallets.md`.
    pub fn derive_key<const N: usize>(&self, label: &str, context: &impl BorshSerialize) -> Zeroizing<[u8; N]> {
        expand_key(&self.root_key, label, context)
    }

    /// Like [`Self::derive_key`], for a field element.
    pub fn derive_element(&self, label: &str, context: &impl BorshSerialize) -> FieldElement {
        expand_element(&self.root_key, label, context)
    }

    /// Returns the key that encrypts the local files with `purpose`.
    pub fn derive_file_key(&self, purpose: &str) -> Zeroizing<[u8; 32]> {
        self.derive_key("file-key", &purpose)
    }

    /// Returns the tag of the request to which versions up to 0.3.0 gave `index`.
    pub fn derive_request_tag(&self, ledger_id: &LedgerId, index: u32) -> RequestTag {
        RequestTag::from_secret(&self.derive_key("request-tag", &(ledger_id, index)))
    }

    pub(crate) fn derive_tracing_secret(&self, ledger_id: &LedgerId) -> TracingSecret {
        TracingSecret::from_uniform_bytes(&expand_key(&self.root_key, "tracing-secret", ledger_id))
    }

    /// `digest` must cover every value of the attempt, so that repeated entropy repeats no pad with another plaintext.
    pub(crate) fn derive_salt(&self, digest: &Digest) -> Salt {
        *expand_key(&self.root_key, "state-salt", digest)
    }

    pub(crate) fn derive_state_randomness(&self, salt: &Salt) -> EscrowRandomness {
        EscrowRandomness::from_uniform_bytes(&expand_key(&self.root_key, "state-randomness", salt))
    }

    pub(crate) fn derive_state_blinding(&self, salt: &Salt) -> FieldElement {
        expand_element(&self.root_key, "state-blinding", salt)
    }

    pub(crate) fn derive_state_key(&self, state_commitment: &NoteCommitment) -> Zeroizing<[u8; 32]> {
        expand_key(&self.root_key, "state-key", state_commitment)
    }

    /// Returns the blinding in the claim of the withdrawal with `salt`.
    pub fn derive_beneficiary_blinding(&self, salt: &[u8; 16]) -> [u8; 32] {
        *expand_key(&self.root_key, "beneficiary-blinding", salt)
    }

    /// Returns the X25519 secret with which an attempt encrypts its output.
    pub(crate) fn derive_output_secret(&self, salt: &Salt) -> StaticSecret {
        StaticSecret::from(*expand_key(&self.root_key, "output-secret", salt))
    }

    /// Returns the tag of an output that pays no request.
    pub(crate) fn derive_output_tag(&self, salt: &Salt) -> [u8; 16] {
        *expand_key(&self.root_key, "output-tag", salt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_crypto::Note;
    use septet_ledger::NoteTag;

    /// The BIP-39 seed of `abandon` 23 times and `art`.
    const SEED: &str = "408b285c123836004f4b8842c89324c1f01382450c0d439af345ba7fc49acf70\
                        5489c6fc77dbd4e3dc1dd8cc6bc9f043db8ada1e243c4a0eafb290d399480840";

    /// A change to these values would make existing seeds lose their funds, or payees miss their payments.
    #[test]
    fn derives_the_documented_values() {
        let keys = Keys::derive(&hex::FromHex::from_hex(SEED).unwrap(), BankId::ALL[0]);
        let commitment = Note::for_registration(keys.address.account_id).commit();
        let nullifier = keys.spending_key.derive_nullifier(&commitment, 5);
        let name = NoteTag(hex::FromHex::from_hex("506aa48fb042678fdc90a877a1b2c3d4").unwrap());
        let payment_tag = RequestTag::remove_nonce(name).derive_payment_tag((&nullifier).into());
        let values = [keys.address.to_string(), nullifier.to_string(), payment_tag.to_string()];
        let salt = keys.derive_salt(&Digest::default());
        let account_values = [
            keys.derive_tracing_secret(&LedgerId(Digest::default())).derive_tracing_point().to_string(),
            hex::encode(salt),
            keys.derive_state_randomness(&salt).derive_ephemeral_key().to_string(),
            keys.derive_state_blinding(&salt).to_string(),
            hex::encode(keys.derive_state_key(&commitment)),
        ];
        let document = include_str!("../../../../docs/protocol/wallets.md");
        for value in values.iter().chain(&account_values) {
            assert!(document.contains(value), "{value}");
        }
    }
}
