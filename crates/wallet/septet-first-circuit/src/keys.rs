//! Everything that derives from the seed.

use crate::{RequestTag, Result, WalletError};
use bip39::{Language, Mnemonic};
use borsh::BorshSerialize;
use hkdf::Hkdf;
use septet_crypto::{
    AccountId, Address, BankId, EscrowRandomness, FieldElement, Hasher, LedgerId, NoteCommitment, Nullifier, Scalar,
    SpendingKey, encode,
};
use septet_ledger::NoteTag;
use sha2::Sha256;
use x25519_dalek::{PublicKey, StaticSecret};
use zeroize::Zeroizing;

/// The fresh randomness of one payment attempt, from which its other secrets derive.
pub(crate) type Salt = [u8; 16];

/// Returns the home bank that `mnemonic` encodes, which is arbitrary unless [`generate_mnemonic_for_bank`] chose it.
///
/// A restore cannot search for the home bank: the tags of a seed's seven possible accounts together identify it.
pub fn derive_home_bank(mnemonic: &Mnemonic) -> BankId {
    let hash = Hasher::new("septet/home-bank/v1").update(&Zeroizing::new(mnemonic.to_entropy())).finalize();
    BankId::ALL[usize::from(hash.0[0]) % BankId::ALL.len()]
}

/// Generates a seed phrase of 24 words that encodes `home_bank`, at the cost of 3 of its 256 bits.
pub fn generate_mnemonic_for_bank(home_bank: BankId) -> Mnemonic {
    let mut mnemonics = std::iter::repeat_with(generate_mnemonic);
    mnemonics.find(|mnemonic| derive_home_bank(mnemonic) == home_bank).expect("the iterator is infinite")
}

/// Generates a seed phrase of 24 words.
pub fn generate_mnemonic() -> Mnemonic {
    Mnemonic::from_entropy(Zeroizing::new(rand::random::<[u8; 32]>()).as_slice()).expect("BIP-39 allows 256 bits")
}

/// Parses an English seed phrase in either letter case, ignoring numbering and punctuation.
pub fn parse_mnemonic(text: &str) -> Result<Mnemonic> {
    let normalize = |character: char| if character.is_alphabetic() { character.to_ascii_lowercase() } else { ' ' };
    let words = Zeroizing::new(text.chars().map(normalize).collect::<String>());
    Mnemonic::parse_in_normalized(Language::English, &words).map_err(|error| {
        WalletError::InvalidInput(match error {
            bip39::Error::UnknownWord(index) => format!("word {} of the seed phrase is not a BIP-39 word", index + 1),
            bip39::Error::BadWordCount(count) => format!("the seed phrase has {count} words, expected 24"),
            _ => "the seed phrase has a wrong checksum: a word is wrong or out of order".to_owned(),
        })
    })
}

/// The secrets of one account.
pub(crate) struct Keys {
    root_key: Zeroizing<[u8; 32]>,
    pub spending_key: SpendingKey,
    pub decryption_key: StaticSecret,
    pub address: Address,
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
        Self { root_key, spending_key, decryption_key, address }
    }

    pub fn derive_request_tag(&self, ledger_id: &LedgerId, index: u32) -> RequestTag {
        RequestTag::from_secret(&expand_key(&self.root_key, "request-tag", &(ledger_id, index)))
    }

    /// Returns the tag of the change of the payment whose input 0 has `nullifier`.
    pub fn derive_change_tag(&self, nullifier: &Nullifier) -> NoteTag {
        NoteTag(*expand_key(&self.root_key, "change-tag", nullifier))
    }

    pub fn derive_file_key(&self, purpose: &str) -> Zeroizing<[u8; 32]> {
        expand_key(&self.root_key, "file-key", &purpose)
    }

    pub fn derive_change_key(&self, commitment: &NoteCommitment) -> Zeroizing<[u8; 32]> {
        expand_key(&self.root_key, "change-key", commitment)
    }

    /// Every attempt has the same dummy, as it would have the same real input 1.
    pub fn derive_dummy_blinding(&self, first_nullifier: &Nullifier) -> FieldElement {
        expand_element(&self.root_key, "dummy-blinding", first_nullifier)
    }

    pub fn derive_change_blinding(&self, salt: &Salt) -> FieldElement {
        expand_element(&self.root_key, "change-blinding", salt)
    }

    pub fn derive_escrow_randomness(&self, salt: &Salt) -> EscrowRandomness {
        EscrowRandomness::from_uniform_bytes(&expand_key(&self.root_key, "escrow-randomness", salt))
    }

    pub fn derive_beneficiary_blinding(&self, salt: &Salt) -> [u8; 32] {
        *expand_key(&self.root_key, "beneficiary-blinding", salt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_seed_phrase_as_people_write_it() {
        let mnemonic = Mnemonic::from_entropy(&[7; 32]).unwrap();
        let lines =
            mnemonic.words().enumerate().map(|(index, word)| format!("{}. {},\r\n", index + 1, word.to_uppercase()));
        assert_eq!(parse_mnemonic(&format!("\u{feff}{}", lines.collect::<String>())).unwrap(), mnemonic);

        let mut words: Vec<_> = mnemonic.words().collect();
        assert!(parse_mnemonic(&words[1..].join(" ")).unwrap_err().to_string().contains("23 words"));
        words.swap(0, 1);
        assert!(parse_mnemonic(&words.join(" ")).unwrap_err().to_string().contains("checksum"));
        words[2] = "septet";
        assert!(parse_mnemonic(&words.join(" ")).unwrap_err().to_string().starts_with("word 3 "));
    }

    /// A change to these values, which the protocol document repeats, would make existing seeds lose their funds.
    #[test]
    fn derives_the_documented_values() {
        let keys = Keys::derive(&Mnemonic::from_entropy(&[0; 32]).unwrap().to_seed(""), BankId::ALL[0]);
        let commitment = septet_crypto::Note::for_registration(keys.address.account_id).commit();
        let nullifier = keys.spending_key.derive_nullifier(&commitment, 5);
        let request_tag = keys.derive_request_tag(&LedgerId(Default::default()), 1);
        let values = [
            keys.spending_key.expose_secret().to_string(),
            keys.address.account_id.to_string(),
            keys.address.to_string(),
            commitment.to_string(),
            nullifier.to_string(),
            keys.derive_change_tag(&nullifier).to_string(),
            hex::encode(keys.derive_change_key(&commitment)),
            request_tag.0.to_string(),
            request_tag.derive_payment_tag((&nullifier).into()).to_string(),
            keys.derive_change_blinding(&[0; 16]).to_string(),
            keys.derive_escrow_randomness(&[0; 16]).derive_ephemeral_key().to_string(),
        ];
        let document = include_str!("../../../../docs/protocol/wallets.md");
        assert!(values.iter().all(|value| document.contains(value)), "{values:#?}");
    }
}
