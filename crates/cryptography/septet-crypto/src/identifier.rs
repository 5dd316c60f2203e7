//! Identifiers of banks, ledgers, orders and key epochs.

use crate::{DecodeError, Digest};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{fmt, io, str::FromStr};

/// Number of banks in the consortium.
pub const BANK_COUNT: usize = 7;
/// Largest number of Byzantine banks under which every promise holds.
pub const MAX_FAULTY_BANKS: usize = 2;
/// Number of banks that certify, approve or decrypt.
pub const QUORUM: usize = BANK_COUNT - MAX_FAULTY_BANKS;

/// A bank's number, from 1 to 7.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema
)]
#[serde(try_from = "u8")]
pub struct BankId(u8);

impl BankId {
    /// The seven banks in ascending order.
    pub const ALL: [Self; BANK_COUNT] = [Self(1), Self(2), Self(3), Self(4), Self(5), Self(6), Self(7)];

    /// Returns the bank's number, from 1 to 7.
    pub const fn get(self) -> u8 {
        self.0
    }

    /// Returns the bank's index in per-bank arrays, from 0 to 6.
    pub const fn to_index(self) -> usize {
        self.0 as usize - 1
    }
}

impl TryFrom<u8> for BankId {
    type Error = DecodeError;

    fn try_from(number: u8) -> Result<Self, DecodeError> {
        if (1..=BANK_COUNT).contains(&number.into()) {
            Ok(Self(number))
        } else {
            Err(DecodeError::new(format!("bank number is {number}, expected 1 to {BANK_COUNT}")))
        }
    }
}

impl FromStr for BankId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let number = text.trim().parse::<u8>();
        number.map_err(|_| DecodeError::new(format!("bank number is {text:?}, expected 1 to {BANK_COUNT}")))?.try_into()
    }
}

impl BorshDeserialize for BankId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(u8::deserialize_reader(reader)?.try_into()?)
    }
}

impl fmt::Display for BankId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The hash of a ledger's genesis. Every signature and proof binds it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct LedgerId(pub Digest);

crate::impl_hex_format!(LedgerId);

/// The hash of a court order's whole content.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct OrderId(pub Digest);

crate::impl_hex_format!(OrderId);

/// A sharing of the escrow key. Key generation is epoch 0, and each resharing has a higher epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct KeyEpoch(pub u32);

impl fmt::Display for KeyEpoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_only_member_bank_numbers() {
        for number in 0..=u8::MAX {
            let is_member = (1..=7).contains(&number);
            assert_eq!(crate::decode::<BankId>(&[number]).is_ok(), is_member);
            assert_eq!(serde_json::from_str::<BankId>(&number.to_string()).is_ok(), is_member);
        }
    }
}
