//! Which buckets a wallet requests. Each shows a prefix of a tag, and a bank can link simultaneous requests.

use crate::banks::Banks;
use crate::cohort::Cohort;
use crate::routing::Subject;
use crate::state::Watch;
use crate::{Account, Result};
use septet_ledger::NoteTag;
use septet_ledger::view::{Bucket, BucketEntry, GetBucket};
use std::{collections::BTreeMap, ops::Range};

/// A bucket of payments is expected to hold between this number of outputs and twice as many.
const MIN_BUCKET_SIZE: u64 = 16;
/// A tag that must show no prefix is not looked up among more than this number of new outputs.
const MAX_BUCKET_SIZE: u64 = 256;
const MAX_PREFIX_BITS: u32 = 32;
/// Largest number of tags that one step of a sync looks up.
const MAX_TAGS_PER_STEP: usize = 4096;
/// The subject of each [`Lookup::connection_index`].
pub(super) const CONNECTION_SUBJECTS: [Subject; 3] = [Subject::Account, Subject::Payments, Subject::Payments];

/// The tags that one operation looks up. A restore looks up all of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    /// The change of the pending payments.
    PendingChange,
    /// Also the change tags of unspent notes, which show whether another copy of the wallet has spent them. These are
    /// the tags of the wallet's next payments, so a bank can use their prefixes to recognize those payments.
    AllChange,
    /// The pending change, the requests, the account, and whatever else needs no revealing prefix.
    Sync,
    /// The account tag alone.
    Deposits,
}

/// One bucket and the wallet's tags in it.
pub(super) struct Lookup {
    /// Account, request and change tags never share a connection.
    pub connection_index: usize,
    pub query: GetBucket,
    pub watches: BTreeMap<NoteTag, Watch>,
}

/// Returns the bucket that covers `tag` at `positions`. The prefix grows with the range, so that the bucket neither
/// grows nor singles out one output. The start is rounded down, so that it does not identify the previous sync.
fn select_bucket(tag: &NoteTag, positions: Range<u64>, max_prefix_bits: u32) -> GetBucket {
    let positions = round_start(positions);
    let prefix_bits = ((positions.end - positions.start) / MIN_BUCKET_SIZE).checked_ilog2().unwrap_or(0);
    GetBucket::for_tag(tag, prefix_bits.min(max_prefix_bits) as u8, positions)
}

fn round_start(Range { start, end }: Range<u64>) -> Range<u64> {
    let granularity = (end - start).max(MIN_BUCKET_SIZE).next_power_of_two();
    start.min(end.saturating_sub(MIN_BUCKET_SIZE)) / granularity * granularity..end
}

/// Concatenates the pages of a bucket. Three banks must agree on each, since nothing proves that a bucket is complete.
pub(super) async fn fetch_bucket(banks: &Banks, mut query: GetBucket) -> Result<Vec<BucketEntry>> {
    let mut entries = Vec::new();
    while !query.positions.is_empty() {
        let page = banks.request_agreed(&query).await?;
        query.positions.start = page.next_position.unwrap_or(query.positions.end);
        entries.extend(page.entries);
    }
    Ok(entries)
}

impl Lookup {
    /// Returns the account tag, if this is its lookup.
    pub fn find_account_tag(&self) -> Option<NoteTag> {
        self.watches.iter().find(|(_, watch)| **watch == Watch::Account).map(|(tag, _)| *tag)
    }

    /// Returns the bucket's entries. The request ends at `request_end`, which may exceed the end of the bucket.
    ///
    /// Of a cohort's bucket it returns only the first page, whose registrations determine the prefix of the next.
    pub async fn fetch_entries(&self, banks: &Banks, request_end: u64) -> Result<Bucket> {
        let query = GetBucket { positions: self.query.positions.start..request_end, ..self.query };
        let mut bucket = match self.find_account_tag() {
            Some(_) => banks.request_agreed(&query).await?,
            None => Bucket { entries: fetch_bucket(banks, query).await?, next_position: None },
        };
        bucket.entries.retain(|entry| entry.position < self.query.positions.end);
        bucket.next_position = bucket.next_position.filter(|&position| position < self.query.positions.end);
        Ok(bucket)
    }
}

impl Account {
    /// Returns the next buckets to request, or none once every tag of `scope` is looked up to `note_count`.
    pub(super) fn plan_lookups(&self, scope: Scope, note_count: u64) -> Vec<Lookup> {
        let due_watches =
            self.state.watches.iter().filter(|(_, start)| **start < note_count).filter_map(|(&watch, &start)| {
                let max_prefix_bits = self.get_prefix_limit(scope, watch)?;
                (max_prefix_bits > 0 || note_count - start <= MAX_BUCKET_SIZE).then_some((
                    watch,
                    start,
                    max_prefix_bits,
                ))
            });
        let mut lookups = BTreeMap::new();
        for (watch, start, max_prefix_bits) in due_watches.take(MAX_TAGS_PER_STEP) {
            let (tag, positions) = (self.derive_tag(watch), start..note_count);
            let (connection_index, query) = match watch {
                Watch::Account => {
                    let Cohort { prefix, next_page_position, .. } = &self.state.cohort;
                    // An incomplete lookup continues alone: a change tag would show which step had the registration.
                    if let Some(position) = *next_page_position {
                        let query = prefix.select_bucket(&tag, position.min(start)..note_count);
                        return vec![Lookup { connection_index: 0, query, watches: [(tag, watch)].into() }];
                    }
                    (0, prefix.select_bucket(&tag, round_start(positions)))
                }
                // A range that starts near the registration would show the age of the account.
                Watch::Change(position) if self.state.is_restoring && self.is_public_note(position) => {
                    (2, select_bucket(&tag, 0..note_count, max_prefix_bits))
                }
                Watch::Request(_) => (1, select_bucket(&tag, positions, max_prefix_bits)),
                Watch::Change(_) => (2, select_bucket(&tag, positions, max_prefix_bits)),
            };
            let lookup = lookups.entry((connection_index, query.positions.start, query.prefix_bits, query.prefix));
            lookup.or_insert(Lookup { connection_index, query, watches: BTreeMap::new() }).watches.insert(tag, watch);
        }
        lookups.into_values().collect()
    }

    /// Returns the longest prefix of `watch` that banks may see, or `None` if it is not to be looked up. The
    /// cohort limits the account tag's prefix further.
    pub(super) fn get_prefix_limit(&self, scope: Scope, watch: Watch) -> Option<u32> {
        let is_pending = |position| self.state.pending.iter().any(|pending| pending.inputs.0 == position);
        match (scope, watch) {
            _ if self.state.is_restoring => Some(MAX_PREFIX_BITS),
            (Scope::Deposits | Scope::Sync, Watch::Account) => Some(MAX_PREFIX_BITS),
            (Scope::Deposits, _) => None,
            (_, Watch::Change(position)) if scope == Scope::AllChange || is_pending(position) => Some(MAX_PREFIX_BITS),
            (Scope::Sync, Watch::Request(_)) => Some(MAX_PREFIX_BITS),
            // The old wallet can have paid after the checkpoint at which the restore ended.
            (Scope::Sync, Watch::Change(_)) if self.state.restored_note_count > 0 => Some(MAX_PREFIX_BITS),
            (Scope::Sync, Watch::Change(_)) => Some(0),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn keeps_the_expected_bucket_size_constant(start in 16..1u64 << 35, length in 1..1u64 << 35, shift in 0..35u32) {
            let end = start + (length >> shift).max(1);
            let query = select_bucket(&NoteTag([0xff; 16]), start..end, MAX_PREFIX_BITS);
            prop_assert!(query.positions.start <= start && query.positions.end == end);
            prop_assert!((16..32).contains(&((end - query.positions.start) >> query.prefix_bits)));
        }
    }
}
