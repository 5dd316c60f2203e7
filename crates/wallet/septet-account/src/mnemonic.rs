//! Seed phrases.

use bip39::{Language, Mnemonic};
use septet_crypto::{BankId, DecodeError, Hasher};
use zeroize::Zeroizing;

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
pub fn parse_mnemonic(text: &str) -> Result<Mnemonic, DecodeError> {
    let normalize = |character: char| if character.is_alphabetic() { character.to_ascii_lowercase() } else { ' ' };
    let words = Zeroizing::new(text.chars().map(normalize).collect::<String>());
    Mnemonic::parse_in_normalized(Language::English, &words).map_err(|error| {
        DecodeError::new(match error {
            bip39::Error::UnknownWord(index) => format!("word {} of the seed phrase is not a BIP-39 word", index + 1),
            bip39::Error::BadWordCount(count) => format!("the seed phrase has {count} words, expected 24"),
            _ => "the seed phrase has a wrong checksum: a word is wrong or out of order".to_owned(),
        })
    })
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
}
