//! How the key space is divided at each level of an index.

use super::Key;
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::RangeInclusive;

/// Number of runs that one compaction merges.
pub(super) const FANOUT: usize = 4;
/// The highest level whose runs cover all keys. Each higher level has [`FANOUT`] times as many partitions as the one
/// before, so that the size of a file and the duration of a compaction stop growing.
pub(super) const LAST_UNPARTITIONED_LEVEL: u8 = 3;

/// The highest level, whose partitions have 16 bits.
const MAX_LEVEL: u8 = LAST_UNPARTITIONED_LEVEL + 8;
/// A run that is not the result of tiering is split if it would have more keys.
const MAX_RUN_KEY_COUNT: u64 = if cfg!(test) { 1 << 10 } else { 1 << 25 };

/// The keys of one level that start with `prefix`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Partition {
    pub level: u8,
    pub prefix: u64,
}

impl Partition {
    pub fn for_key(level: u8, key: Key) -> Self {
        let prefix_bits = Self { level, prefix: 0 }.get_prefix_bits();
        Self { level, prefix: key.unbounded_shr(Key::BITS - prefix_bits) as u64 }
    }

    /// Returns the lowest level whose partitions have at least `prefix_bits`, which must be positive.
    pub fn get_min_level(prefix_bits: u32) -> u8 {
        LAST_UNPARTITIONED_LEVEL + prefix_bits.div_ceil(FANOUT.ilog2()) as u8
    }

    /// Returns the lowest level from `min_level` at which `key_count` keys fit one run per partition.
    pub fn find_level(min_level: u8, key_count: u64) -> u8 {
        let has_capacity = |&level: &u8| key_count >> Self { level, prefix: 0 }.get_prefix_bits() <= MAX_RUN_KEY_COUNT;
        (min_level..MAX_LEVEL).find(has_capacity).unwrap_or(MAX_LEVEL.max(min_level))
    }

    pub fn get_key_range(self) -> RangeInclusive<Key> {
        let first_key = Key::from(self.prefix).unbounded_shl(Key::BITS - self.get_prefix_bits());
        first_key..=first_key | Key::MAX >> self.get_prefix_bits()
    }

    pub fn overlaps(self, keys: &RangeInclusive<Key>) -> bool {
        let own_keys = self.get_key_range();
        own_keys.start() <= keys.end() && keys.start() <= own_keys.end()
    }

    pub fn get_prefix_bits(self) -> u32 {
        FANOUT.ilog2() * u32::from(self.level.saturating_sub(LAST_UNPARTITIONED_LEVEL))
    }
}
