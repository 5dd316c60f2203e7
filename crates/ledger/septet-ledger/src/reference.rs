//! The short name by which people and courts identify a payment.

use crate::Sequence;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{DecodeError, Digest, parse_pasted_text};
use std::{fmt, str::FromStr};

/// A sequence number and the first four bytes of the body hash, written like `P1042-7F3A9C2B`.
///
/// The leading letter stops a spreadsheet from converting a reference to a number or a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PaymentReference {
    /// The payment's index in the ledger.
    pub sequence: Sequence,
    /// The start of the body hash, which exposes a mistyped sequence number.
    pub checksum: [u8; 4],
}

impl PaymentReference {
    /// Returns the reference of the payment with `body_hash` at `sequence`.
    pub fn new(sequence: Sequence, body_hash: &Digest) -> Self {
        Self { sequence, checksum: std::array::from_fn(|index| body_hash.0[index]) }
    }
}

impl fmt::Display for PaymentReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("P{}-{:08X}", self.sequence, u32::from_be_bytes(self.checksum)))
    }
}

impl FromStr for PaymentReference {
    type Err = DecodeError;

    /// Accepts either letter case, pasted text, and the dashes that word processors substitute for a hyphen.
    fn from_str(text: &str) -> Result<Self, DecodeError> {
        const DASHES: &str = "-\u{2010}\u{2011}\u{2012}\u{2013}\u{2014}\u{2015}";
        let parse_parts = |text: &str| {
            let (sequence, checksum) =
                text.strip_prefix(['P', 'p'])?.split_once(|character| DASHES.contains(character))?;
            Some(Self { sequence: Sequence(sequence.parse().ok()?), checksum: hex::FromHex::from_hex(checksum).ok()? })
        };
        let cause = "expected a payment reference such as P1042-7F3A9C2B: P, a number, a hyphen, 8 hex digits";
        parse_pasted_text(text, DASHES, |text| parse_parts(text).ok_or_else(|| DecodeError::new(cause)))
    }
}

septet_crypto::impl_serde_as_text!(PaymentReference);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_references_as_people_type_them() {
        for text in ["P1042-0F3A9C2B", " p1042-0f3a9c2b\u{a0}", "P 1042 \u{2013} 0F3A9C2B", "(P1042-\u{200b}0F3A9C2B)."]
        {
            assert_eq!(text.parse::<PaymentReference>().unwrap().to_string(), "P1042-0F3A9C2B");
        }
        for text in ["", "1042-0F3A9C2B", "P1042", "P1042-F3A9C2B", "P1042-0F3A9C2B0", "P-0F3A9C2B", "P1O42-0F3A9C2B"] {
            assert!(text.parse::<PaymentReference>().is_err(), "{text:?} was accepted");
        }
    }
}
