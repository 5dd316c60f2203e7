//! Finds the positions of the notes with given keys. Banks see a range of positions, and no bit of a payment's key.

use super::{KeyMatch, KeySet, LookupKey, RowSet, Rows, Selection};
use crate::banks::reject_response;
use crate::{Banks, Result};
use septet_api::reads::{
    DirectoryKey, DirectoryKind, DirectoryLayout, MAX_SHARES, MAX_SLOT_BITS, Table, list_directories,
};
use septet_ledger::view::{BucketKey, GetBucket, MAX_BUCKET_KEYS};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, time::Duration};

/// Rounding adds at most this many positions to a range, which is 12 hours at 3,000 payments/s.
const MAX_ROUNDING: u64 = 1 << 28;
/// The time that a bank may need to load one key.
const KEY_LOAD_ALLOWANCE: Duration = Duration::from_nanos(100);
/// The time that one key takes at 1 MB/s.
const KEY_TRANSFER_ALLOWANCE: Duration = Duration::from_micros(8);
const COHORT_ALLOWANCE: Duration = Duration::from_millis(100);

/// Moves the start of `positions` back, so that it shows only their number rounded up to a power of two, or else a
/// multiple of [`MAX_ROUNDING`].
pub fn round_start(Range { start, end }: Range<u64>) -> Range<u64> {
    let unit = end.saturating_sub(start).div_ceil(4).next_power_of_two();
    (end.saturating_sub(4 * unit) / unit * unit).max(start / MAX_ROUNDING * MAX_ROUNDING)..end
}

/// Returns the number of rows that a wallet reads in order to look up `key_count` keys.
fn pad_key_count(key_count: usize) -> usize {
    key_count.next_power_of_two().min(key_count.next_multiple_of(MAX_SHARES))
}

/// The part of a directory that remains to be read.
struct Lookup {
    layout: DirectoryLayout,
    content: Content,
}

enum Content {
    /// All registrations and deposits with this bucket's prefix.
    Bucket(GetBucket),
    /// The rows with these indexes, one for each key.
    Rows(Vec<usize>),
}

impl Lookup {
    /// Looks up those of `starts` that have `kind` and start before the end of `directory`, in rows or by a download.
    fn for_directory(kind: DirectoryKind, directory: Range<u64>, starts: &BTreeMap<LookupKey, u64>) -> Option<Self> {
        let starts = starts.iter().filter(|&(key, &start)| key.get_kind() == kind && start < directory.end);
        let first_start = starts.clone().map(|(_, &start)| start).min()?.max(directory.start);
        let download = DirectoryLayout { kind, positions: first_start..directory.end, slot_bits: 0 };
        let row_count = pad_key_count(starts.clone().count());
        let layouts = [download, DirectoryLayout::for_lookup(kind, directory.clone())];
        let layout = layouts.into_iter().min_by_key(|layout| layout.estimate_bytes(row_count))?;
        let row_indexes = starts.map(|(key, _)| key.get_slot_index(layout.slot_bits)).collect();
        Some(Self { layout, content: Content::Rows(row_indexes) })
    }

    fn select_rows(&self) -> Vec<Selection> {
        let DirectoryLayout { kind, positions, slot_bits } = self.layout.clone();
        let (table, key_count) = (Table::Directory(self.layout.clone()), (positions.end - positions.start) as u32);
        match &self.content {
            Content::Bucket(bucket) => {
                vec![Selection::for_single_row(Table::Keys(GetBucket { positions, ..*bucket }), COHORT_ALLOWANCE)]
            }
            Content::Rows(_) if slot_bits == 0 => {
                vec![Selection::for_single_row(table, KEY_TRANSFER_ALLOWANCE * key_count.min(MAX_BUCKET_KEYS as u32))]
            }
            Content::Rows(indexes) => {
                let mut padded_indexes = indexes.clone();
                padded_indexes.resize(pad_key_count(indexes.len()), 0);
                let mut parts =
                    Selection::for_rows(table, 1 << slot_bits, &padded_indexes, KEY_LOAD_ALLOWANCE * key_count);
                for (part_index, part) in parts.iter_mut().enumerate() {
                    part.row_set = Some(RowSet::Keys(KeySet { kind, key_count: indexes.len(), part_index }));
                }
                parts
            }
        }
    }
}

fn plan_lookups(directories: &[Range<u64>], starts: &BTreeMap<LookupKey, u64>) -> Vec<Lookup> {
    let plan_kind =
        |kind| directories.iter().filter_map(move |directory| Lookup::for_directory(kind, directory.clone(), starts));
    [DirectoryKind::Change, DirectoryKind::Payee].into_iter().flat_map(plan_kind).collect()
}

impl Banks {
    /// Returns the keys and the ascending positions of all notes of `bucket`, which has only registrations and deposits.
    pub async fn fetch_public_keys(&self, bucket: GetBucket) -> Result<Vec<(BucketKey, u64)>> {
        let (layout, mut keys) = (DirectoryLayout::for_public_notes(bucket.positions.clone()), Vec::new());
        let lookup = Lookup { layout, content: Content::Bucket(bucket) };
        self.run_lookups(vec![lookup], |_, key, position| keys.push((key.to_bucket_key(), position))).await?;
        Ok(keys)
    }

    /// Looks for each key of `starts` from its position, which banks may learn, in at most `max_directory_count`
    /// directories below `note_count`. Returns the matches in order of position, which can include earlier ones, and
    /// the end of the search.
    pub async fn look_up_keys(
        &self,
        starts: &BTreeMap<LookupKey, u64>,
        note_count: u64,
        max_directory_count: usize,
    ) -> Result<(Vec<KeyMatch>, u64)> {
        let first_start = starts.values().copied().fold(note_count, u64::min);
        let directories: Vec<_> = list_directories(first_start..note_count).take(max_directory_count).collect();
        // A shop has many requests, and each check of an entry against one takes a hash.
        let (mut keys_by_slot, mut matches) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for &key in starts.keys() {
            keys_by_slot.entry((key.get_kind(), key.get_slot_index(MAX_SLOT_BITS))).or_default().push(key);
        }
        let check_entry = |kind, directory_key: DirectoryKey, position| {
            let keys = keys_by_slot.get(&(kind, directory_key.get_slot_index(MAX_SLOT_BITS))).into_iter().flatten();
            matches.extend(keys.filter_map(|key| key.match_entry(directory_key, position)));
        };
        self.run_lookups(plan_lookups(&directories, starts), check_entry).await?;
        Ok((matches.into_iter().collect(), directories.last().map_or(note_count, |directory| directory.end)))
    }

    /// Calls `visit_entry` with each key and position in the rows of `lookups`.
    async fn run_lookups(
        &self,
        mut lookups: Vec<Lookup>,
        mut visit_entry: impl FnMut(DirectoryKind, DirectoryKey, u64),
    ) -> Result<()> {
        loop {
            lookups.retain(|lookup| !lookup.layout.positions.is_empty());
            if lookups.is_empty() {
                return Ok(());
            }
            let mut parts = Vec::new();
            for (index, lookup) in lookups.iter().enumerate() {
                let selections = lookup.select_rows().into_iter().enumerate();
                parts.extend(selections.map(|(part_index, selection)| (part_index, (index, selection))));
            }
            // Adjacent selections of the same rows need one set of shares.
            parts.sort_by_key(|&(part_index, (index, _))| (lookups[index].layout.kind, part_index));
            let (lookup_indexes, selections): (Vec<_>, Vec<_>) = parts.into_iter().map(|(_, part)| part).unzip();
            let decode = |index: usize, Rows { rows, .. }| {
                let layout = &lookups[lookup_indexes[index]].layout;
                let decode_row = |(row, &slot_index): (&Vec<u8>, &usize)| {
                    let row = layout.decode_row(slot_index, row).filter(|&(_, end)| end > layout.positions.start);
                    row.ok_or_else(|| reject_response("the directory is empty"))
                };
                rows.iter().zip(&selections[index].row_indexes).map(decode_row).collect::<Result<Vec<_>, _>>()
            };
            for (rows, &index) in self.read_tables(&selections, decode).await?.into_iter().zip(&lookup_indexes) {
                let layout = &mut lookups[index].layout;
                for (entries, end) in rows {
                    entries.into_iter().for_each(|(key, position)| visit_entry(layout.kind, key, position));
                    layout.positions.start = end;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::split_selections;
    use super::*;
    use proptest::prelude::*;
    use septet_account::RequestTag;
    use septet_ledger::view::NullifierPrefix;

    #[test]
    fn sends_the_same_shares_for_key_counts_with_the_same_padding() {
        let count_shares = |key_count: u8| {
            let keys = (1..=key_count).map(|byte| (LookupKey::Request(RequestTag::from_secret(&[byte; 12])), 0));
            let lookups = plan_lookups(&Vec::from_iter(list_directories(0..2 << 24)), &keys.collect());
            let [request, ..] = split_selections(&Vec::from_iter(lookups.iter().flat_map(Lookup::select_rows)));
            Vec::from_iter(request.tables.iter().map(|read| read.shares.len()))
        };
        assert_eq!([count_shares(33), count_shares(41)], [count_shares(64), count_shares(64)]);
    }

    proptest! {
        #[test]
        fn shows_only_the_class_of_an_age(end in 1u64 << 29..1 << 40, shift in 3..28u32, fraction in 0.0..1.0f64) {
            let (max_age, age) = (1 << shift, (1 << (shift - 1)) + 1 + (fraction * f64::from(1 << (shift - 1))) as u64);
            let start = round_start(end - age..end).start;
            prop_assert!(start <= end - age && start + 5 * max_age / 4 > end);
            prop_assert!(start == round_start(end - max_age..end).start || start.is_multiple_of(MAX_ROUNDING));
        }

        #[test]
        fn names_the_same_tables_for_any_keys(keys: [[u8; 12]; 3], other_keys: [[u8; 12]; 4], note_count in 1u64..1 << 27) {
            let list_tables = |secrets: &[[u8; 12]]| {
                let requests = secrets.iter().map(|secret| LookupKey::Request(RequestTag::from_secret(secret)));
                let change = secrets.iter().map(|secret| LookupKey::Change(NullifierPrefix(secret.as_chunks().0[0])));
                let starts = requests.chain(change).map(|key| (key, 0)).collect();
                let lookups = plan_lookups(&Vec::from_iter(list_directories(0..note_count)), &starts);
                let selections: Vec<_> = lookups.iter().flat_map(Lookup::select_rows).collect();
                let [request, ..] = split_selections(&selections);
                request.tables.into_iter().map(|read| (read.table, read.shares.len())).collect::<Vec<_>>()
            };
            let tables = list_tables(&keys);
            prop_assert_eq!(&tables, &list_tables(&other_keys));
            prop_assert!(note_count < 2 << 24 || (tables[0].1, tables[1].1) == (4, 0), "{:?}", tables);
        }
    }
}
