//! The filter with which a host tells the accounts of a cohort that the banks have no new public note for them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::view::BucketKey;

/// The longest prefix of a cohort.
pub const MAX_COHORT_BITS: u8 = 10;
/// The number of bits of a public note's [`BucketKey`] that depend on its account.
pub const ACCOUNT_KEY_BITS: u8 = 32 - BucketKey::PUBLIC_PREFIX_BITS;
/// A filter fits a padded response of 4 KiB.
const FILTER_BYTES: usize = 3_840;

/// Asks for the [`PublicNoteFilter`] of one cohort's registrations, deposits and seizures at `positions`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetPublicNoteFilter {
    /// The first `prefix_bits` bits of the accounts' tags.
    pub prefix: u16,
    /// At most [`MAX_COHORT_BITS`].
    pub prefix_bits: u8,
    /// Positions in the note tree.
    pub positions: Range<u64>,
    /// The time of the ledger's newest restart, or 0. A restart can give `positions` to other notes.
    pub restart_time_ms: u64,
}

impl GetPublicNoteFilter {
    /// Returns the request for the cohort of the account with `key`. `prefix_bits` is at most [`MAX_COHORT_BITS`].
    pub fn for_key(key: BucketKey, prefix_bits: u8, positions: Range<u64>, restart_time_ms: u64) -> Self {
        Self { prefix: (key.0 >> (ACCOUNT_KEY_BITS - prefix_bits)) as u16, prefix_bits, positions, restart_time_ms }
    }

    /// Returns the prefixes of [`MAX_COHORT_BITS`] bits that the cohort includes, or `None` if its own is invalid.
    pub fn list_prefixes(&self) -> Option<Range<usize>> {
        let (shift, prefix) = (MAX_COHORT_BITS.checked_sub(self.prefix_bits)?, usize::from(self.prefix));
        (prefix >> self.prefix_bits == 0).then_some(prefix << shift..(prefix + 1) << shift)
    }
}

/// A set of keys with false positives: one bit for each remainder of a key. It has no proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicNoteFilter(Box<[u8; FILTER_BYTES]>);

/// Returns the index of the byte of `key`, and the mask of its bit.
fn locate_bit(key: BucketKey) -> (usize, u8) {
    (key.0 as usize / 8 % FILTER_BYTES, 1 << (key.0 % 8))
}

impl PublicNoteFilter {
    /// Returns the filter that contains every key.
    pub fn create_full() -> Self {
        Self([u8::MAX; FILTER_BYTES].into())
    }

    /// Returns whether `key` can be in the set.
    pub fn may_contain(&self, key: BucketKey) -> bool {
        let (index, mask) = locate_bit(key);
        self.0[index] & mask != 0
    }
}

impl FromIterator<BucketKey> for PublicNoteFilter {
    fn from_iter<I: IntoIterator<Item = BucketKey>>(keys: I) -> Self {
        let mut bytes = Box::new([0; FILTER_BYTES]);
        keys.into_iter().map(locate_bit).for_each(|(index, mask)| bytes[index] |= mask);
        Self(bytes)
    }
}
