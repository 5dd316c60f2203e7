//! Amounts of money.

use crate::FieldElement;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{
    fmt,
    iter::Sum,
    num::{NonZeroU64, ParseIntError},
    str::FromStr,
};

/// A number of the currency's minor units that one note can hold.
///
/// It has no `+`, because a sum can exceed it and is therefore a `u128`. Its text form counts minor units too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(transparent)]
pub struct Amount(pub u64);

impl Amount {
    /// No money.
    pub const ZERO: Self = Self(0);
    /// The largest amount of one note.
    pub const MAX: Self = Self(u64::MAX);

    /// Returns what remains after `other` is taken, or `None` if `other` is larger.
    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for Amount {
    type Err = ParseIntError;

    fn from_str(minor_units: &str) -> Result<Self, ParseIntError> {
        minor_units.parse().map(Self)
    }
}

impl From<NonZeroU64> for Amount {
    fn from(minor_units: NonZeroU64) -> Self {
        Self(minor_units.get())
    }
}

impl From<Amount> for u128 {
    fn from(amount: Amount) -> Self {
        amount.0.into()
    }
}

impl From<Amount> for i128 {
    fn from(amount: Amount) -> Self {
        amount.0.into()
    }
}

impl From<Amount> for FieldElement {
    fn from(amount: Amount) -> Self {
        amount.0.into()
    }
}

impl Sum<Amount> for u128 {
    fn sum<I: Iterator<Item = Amount>>(amounts: I) -> Self {
        amounts.map(Self::from).sum()
    }
}
