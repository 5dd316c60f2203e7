//! The accounts whose tags share a prefix with the wallet's, and whose registrations and deposits it reads alike.

use super::round_start;
use crate::{Banks, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::NoteTag;
use septet_ledger::view::{BucketKey, GetBucket};
use std::{collections::BTreeSet, ops::Range};

/// The number of accounts is estimated from those whose tags start with this many zeros: one in 1,856.
const SAMPLE_BITS: u8 = 11;
/// Each cohort has at least this many times as many accounts as the sample, so about 11,000.
const MIN_SAMPLE_MULTIPLE: usize = 6;
/// This leaves 27,000 of 25 million accounts, however many a faulty bank registers.
const MAX_PREFIX_BITS: u8 = 10;
/// A ledger with fewer notes has too few accounts for two cohorts.
const MIN_SAMPLED_NOTE_COUNT: u64 = 1 << 14;

/// The length of the cohorts' prefixes, which every wallet computes alike.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Cohort {
    prefix_bits: u8,
    /// The end of the positions from which `prefix_bits` was estimated.
    sample_end: u64,
}

impl Cohort {
    /// Returns the bucket of the registrations and deposits at `positions` in the cohort of the account `tag`.
    pub fn select_bucket(&self, tag: &NoteTag, positions: Range<u64>) -> GetBucket {
        let prefix_bits = BucketKey::PUBLIC_PREFIX_BITS + self.prefix_bits;
        GetBucket::for_key(BucketKey::for_account(tag), prefix_bits, round_start(positions))
    }

    /// Estimates the number of accounts again, if the ledger has grown by about a quarter to `note_count` notes.
    pub async fn update_size(&mut self, banks: &Banks, note_count: u64) -> Result<()> {
        let granularity = (1 << note_count.max(4).ilog2()) / 4;
        let sample_end = note_count / granularity * granularity;
        if self.prefix_bits < MAX_PREFIX_BITS && sample_end > self.sample_end && sample_end >= MIN_SAMPLED_NOTE_COUNT {
            let bucket = GetBucket::for_key(BucketKey(0), BucketKey::PUBLIC_PREFIX_BITS + SAMPLE_BITS, 0..sample_end);
            let sample = banks.fetch_public_keys(bucket).await?;
            *self = Self { prefix_bits: select_prefix_bits(sample.into_iter().map(|(key, _)| key)), sample_end };
        }
        Ok(())
    }
}

/// Counts each key of `sample` once, so that no number of deposits shrinks the cohorts.
fn select_prefix_bits(sample: impl Iterator<Item = BucketKey>) -> u8 {
    let cohort_count = sample.collect::<BTreeSet<_>>().len() / MIN_SAMPLE_MULTIPLE;
    MAX_PREFIX_BITS.min(cohort_count.checked_ilog2().unwrap_or(0) as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_cohorts_by_accounts_and_not_by_deposits() {
        let select_bits = |(key_count, note_count): (u32, u32)| {
            select_prefix_bits((0..note_count).map(|index| BucketKey(index % key_count)))
        };
        assert_eq!(
            [(1, 0), (11, 100_000), (12, 12), (6_143, 6_143), (8_192, 100_000)].map(select_bits),
            [0, 0, 1, 9, 10]
        );
    }
}
