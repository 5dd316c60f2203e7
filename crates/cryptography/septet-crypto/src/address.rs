//! Addresses, and the checksummed text form of the other values that people copy.

use crate::{AccountId, DecodeError, encoding, parse_pasted_text};
use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, str::FromStr};

const FORMAT_VERSION: u8 = 1;
const ADDRESS_PREFIX: &str = "septet";

/// Writes the versioned encoding of `value`, which must be shorter than 600 bytes, in Bech32m.
pub fn encode_bech32<T: BorshSerialize>(prefix: &'static str, value: &T) -> String {
    let bytes = encoding::encode_versioned(FORMAT_VERSION, value);
    bech32::encode::<Bech32m>(Hrp::parse_unchecked(prefix), &bytes).expect("the encoding is shorter than 600 bytes")
}

/// Decodes the output of [`encode_bech32`] in either letter case, and in any form that [`parse_pasted_text`] accepts.
pub fn decode_bech32<T: BorshDeserialize>(prefix: &'static str, text: &str) -> Result<T, DecodeError> {
    parse_pasted_text(text, "", |text| {
        let text = text.to_ascii_lowercase();
        if text.rsplit_once('1').is_none_or(|(actual_prefix, _)| actual_prefix != prefix) {
            return Err(DecodeError::new(format!(
                "expected \"{prefix}1\" followed by letters and digits other than 1"
            )));
        }
        let checked = CheckedHrpstring::new::<Bech32m>(&text)
            .map_err(|_| DecodeError::new("checksum mismatch: a character is wrong, missing or extra"))?;
        encoding::decode_versioned(FORMAT_VERSION, &checked.byte_iter().collect::<Vec<_>>())
    })
}

/// What a payer needs to know of a payee, written `septet1...`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Address {
    /// The account that will own the note.
    pub account_id: AccountId,
    /// The X25519 key to which the payer encrypts the note.
    pub encryption_key: [u8; 32],
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&encode_bech32(ADDRESS_PREFIX, self))
    }
}

impl FromStr for Address {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        decode_bech32(ADDRESS_PREFIX, text).map_err(|error| DecodeError::new(format!("invalid address: {error}")))
    }
}

crate::impl_serde_as_text!(Address);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_every_wrong_or_missing_character() {
        let address = Address { account_id: AccountId(7.into()), encryption_key: [9; 32] };
        let text = address.to_string();
        assert_eq!(format!(" {}\n{} ", &text[..50], &text[50..]).to_uppercase().parse(), Ok(address));
        for index in 0..text.len() {
            for replacement in ["", if &text[index..=index] == "q" { "p" } else { "q" }] {
                assert!([&text[..index], replacement, &text[index + 1..]].concat().parse::<Address>().is_err());
            }
        }
    }
}
