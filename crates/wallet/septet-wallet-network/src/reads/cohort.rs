//! The accounts whose tags share a prefix with the wallet's, and whose registrations and deposits it reads alike.

use super::round_start;
use crate::banks::reject_response;
use crate::{Banks, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt as _, TryStreamExt as _, stream};
use rand::seq::SliceRandom as _;
use septet_api::ApiClient;
use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS};
use septet_ledger::view::{BucketKey, GetBucket, GetWalletOperation};
use septet_ledger::{BankAction, NoteTag, Operation, SignedAction};
use std::{collections::BTreeMap, ops::Range};

/// The number of accounts is estimated from those whose tags share this many bits: at most one in 1,856.
const SAMPLE_BITS: u8 = 11;
/// Each cohort has at least this many times as many accounts as the sample, so about 11,000.
const MIN_SAMPLE_MULTIPLE: usize = 6;
/// Most accounts of a sample whose home banks the wallet looks up.
const MAX_CHECKED_COUNT: usize = 128;
const MAX_CONCURRENT_CHECKS: usize = 16;
/// A sample has at most 8,192 distinct keys, which cannot support more bits.
const MAX_PREFIX_BITS: u8 = septet_mailbox::MAX_COHORT_BITS;
/// A ledger with fewer notes has too few accounts for two cohorts.
const MIN_SAMPLED_NOTE_COUNT: u64 = 1 << 14;

/// The length of the prefix that the wallet shows. It does not depend on the account.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Cohort {
    prefix_bits: u8,
    /// The end of the positions from which `prefix_bits` was estimated.
    sample_end: u64,
}

impl Cohort {
    /// Returns how many bits of their tags the members share.
    pub fn get_prefix_bits(&self) -> u8 {
        self.prefix_bits
    }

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
            *self = Self { prefix_bits: banks.estimate_prefix_bits(sample_end).await?, sample_end };
        }
        Ok(())
    }
}

impl Banks {
    /// Returns the longest prefix that leaves a full cohort among the first `note_count` notes, without the accounts
    /// of any two banks.
    async fn estimate_prefix_bits(&self, note_count: u64) -> Result<u8> {
        // Banks can add accounts to this fixed sample, so it can only show that there are too few.
        if self.fetch_sample(BucketKey(0), note_count).await?.len() < 2 * MIN_SAMPLE_MULTIPLE {
            return Ok(0);
        }
        let mut positions = self.fetch_sample(BucketKey::for_account(&NoteTag(rand::random())), note_count).await?;
        let sample_size = positions.len();
        positions.shuffle(&mut rand::rng());
        positions.truncate(MAX_CHECKED_COUNT);
        Ok(select_prefix_bits(sample_size, self.count_registrations(positions).await?))
    }

    /// Returns the first position of each account in the sample that has `key`.
    async fn fetch_sample(&self, key: BucketKey, note_count: u64) -> Result<Vec<u64>> {
        let bucket = GetBucket::for_key(key, BucketKey::PUBLIC_PREFIX_BITS + SAMPLE_BITS, 0..note_count);
        Ok(list_first_positions(self.fetch_public_keys(bucket).await?))
    }

    /// Returns how many of the notes at `positions` are registrations by each bank. Banks see the positions.
    pub async fn count_registrations(&self, positions: Vec<u64>) -> Result<[usize; BANK_COUNT]> {
        let lookups = stream::iter(positions).map(|position| self.fetch_home_bank(position));
        let home_banks: Vec<_> = lookups.buffer_unordered(MAX_CONCURRENT_CHECKS).try_collect().await?;
        Ok(BankId::ALL.map(|bank| home_banks.iter().filter(|&&home_bank| home_bank == Some(bank)).count()))
    }

    /// Returns `None` unless the note at `position` is a registration.
    async fn fetch_home_bank(&self, position: u64) -> Result<Option<BankId>> {
        let Some(entry) = self.fetch_outputs(position..position + 1).await?.pop() else { return Ok(None) };
        let reference = entry.reference;
        let request = |client: ApiClient| async move {
            let committed = client.send_query(&GetWalletOperation(reference.sequence)).await?;
            let committed = committed.filter(|committed| committed.certificate.entry.to_reference() == reference);
            let committed = committed.ok_or_else(|| reject_response(format!("the entry is not {reference}")))?;
            self.learn_committees(&client, &committed.certificate.certified_checkpoint).await?;
            committed.verify(&self.get_current_committee()).map_err(reject_response)?;
            Ok(match committed.operation {
                Operation::Bank(SignedAction { bank, action: BankAction::Register(_), .. }) => Some(bank),
                _ => None,
            })
        };
        self.request_verified(request).await
    }
}

/// Returns the first position of each key among `notes`, so that an account's deposits do not count.
fn list_first_positions(notes: Vec<(BucketKey, u64)>) -> Vec<u64> {
    let mut first_positions = BTreeMap::new();
    for (key, position) in notes {
        first_positions.entry(key).or_insert(position);
    }
    first_positions.into_values().collect()
}

/// `registration_counts` are those of each bank among [`MAX_CHECKED_COUNT`] random accounts of a sample, or all of it.
fn select_prefix_bits(sample_size: usize, mut registration_counts: [usize; BANK_COUNT]) -> u8 {
    registration_counts.sort_unstable();
    let honest_count: usize = registration_counts[..BANK_COUNT - MAX_FAULTY_BANKS].iter().sum();
    // Two standard deviations keep chance from splitting a cohort too early.
    let min_count = honest_count.saturating_sub((4 * honest_count).isqrt());
    let cohort_count = min_count * sample_size.max(MAX_CHECKED_COUNT) / MAX_CHECKED_COUNT / MIN_SAMPLE_MULTIPLE;
    MAX_PREFIX_BITS.min(cohort_count.checked_ilog2().unwrap_or(0) as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_accounts_and_not_deposits() {
        for (account_count, note_count) in [(1, 1), (11, 100_000), (12, 12), (8_192, 100_000)] {
            let notes = (0..note_count).map(|position| (BucketKey((position % account_count) as u32), position));
            assert_eq!(list_first_positions(notes.collect()), Vec::from_iter(0..account_count));
        }
    }

    #[test]
    fn splits_no_cohort_for_the_accounts_of_two_banks() {
        let cases = [
            (0, [0; 7], 0),
            (14, [2; 7], 0),
            (35, [5; 7], 1),
            (100, [0, 0, 0, 0, 0, 50, 50], 0),
            (8_192, [1, 1, 1, 1, 0, 62, 62], 0),
            // 25 million accounts, of which the two largest banks have half.
            (6_610, [38, 26, 19, 19, 13, 7, 6], 8),
        ];
        for (sample_size, registration_counts, expected) in cases {
            assert_eq!(select_prefix_bits(sample_size, registration_counts), expected, "{registration_counts:?}");
        }
    }
}
