//! Block heights.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{
    fmt,
    ops::{Add, AddAssign, Sub},
};

/// A block's index in the chain. Genesis has height 0. The difference of two heights is a number of blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Height(pub u64);

impl Height {
    /// The height of genesis.
    pub const ZERO: Self = Self(0);

    /// Returns the height `block_count` blocks lower, or that of genesis.
    #[must_use]
    pub fn saturating_sub(self, block_count: u64) -> Self {
        Self(self.0.saturating_sub(block_count))
    }

    /// Returns the number of blocks by which this height exceeds `other`, or 0.
    pub fn count_blocks_above(self, other: Self) -> u64 {
        self.0.saturating_sub(other.0)
    }
}

impl Add<u64> for Height {
    type Output = Self;

    fn add(self, block_count: u64) -> Self {
        Self(self.0 + block_count)
    }
}

impl AddAssign<u64> for Height {
    fn add_assign(&mut self, block_count: u64) {
        self.0 += block_count;
    }
}

impl Sub<u64> for Height {
    type Output = Self;

    fn sub(self, block_count: u64) -> Self {
        Self(self.0 - block_count)
    }
}

impl Sub for Height {
    type Output = u64;

    fn sub(self, other: Self) -> u64 {
        self.0 - other.0
    }
}

impl fmt::Display for Height {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
