//! Finds the positions of the notes with given keys. Banks see a range of positions, and no bit of a payment's key.

use super::{Rows, Selection};
use crate::banks::reject_response;
use crate::{Banks, Result};
use septet_api::reads::{DirectoryLayout, MAX_SHARES, Table, list_directories};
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

/// The keys and positions of notes, in order of position.
pub type Directory = Vec<(BucketKey, u64)>;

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
    bucket: GetBucket,
    slot_bits: u8,
    /// The keys to find, or `None` for all.
    keys: Option<BTreeSet<BucketKey>>,
}

impl Lookup {
    /// Looks up those of `starts` that start before the end of `directory`, in rows or by a download.
    fn for_directory(directory: Range<u64>, starts: &BTreeMap<BucketKey, u64>) -> Self {
        let starts = starts.iter().filter(|&(_, &start)| start < directory.end);
        let first_start = starts.clone().map(|(_, &start)| start).min().unwrap_or_default().max(directory.start);
        let download = DirectoryLayout { positions: first_start..directory.end, slot_bits: 0 };
        let keys: BTreeSet<_> = starts.map(|(&key, _)| key).collect();
        let layouts = [download, DirectoryLayout::for_lookup(directory)];
        let layout = layouts.into_iter().min_by_key(|layout| layout.estimate_bytes(pad_key_count(keys.len())));
        let DirectoryLayout { positions, slot_bits } = layout.expect("there are two layouts");
        Self { bucket: GetBucket { prefix: 0, prefix_bits: 0, positions }, slot_bits, keys: Some(keys) }
    }

    fn get_layout(&self) -> DirectoryLayout {
        DirectoryLayout { positions: self.bucket.positions.clone(), slot_bits: self.slot_bits }
    }

    fn select_rows(&self) -> Vec<Selection> {
        let table = Table::Keys { bucket: self.bucket.clone(), slot_bits: self.slot_bits };
        let Some(keys) = &self.keys else { return vec![Selection::for_single_row(table, COHORT_ALLOWANCE)] };
        let (layout, key_count) = (self.get_layout(), (self.bucket.positions.end - self.bucket.positions.start) as u32);
        if self.slot_bits == 0 {
            return vec![Selection::for_single_row(
                table,
                KEY_TRANSFER_ALLOWANCE * key_count.min(MAX_BUCKET_KEYS as u32),
            )];
        }
        let mut row_indexes: Vec<_> = keys.iter().map(|&key| layout.get_slot_index(key)).collect();
        row_indexes.resize(pad_key_count(keys.len()), 0);
        Selection::for_rows(table, 1 << self.slot_bits, &row_indexes, KEY_LOAD_ALLOWANCE * key_count)
    }
}

impl Banks {
    /// Returns all notes of `bucket`, which has only registrations and deposits.
    pub async fn fetch_public_keys(&self, bucket: GetBucket) -> Result<Directory> {
        self.run_lookups(vec![Lookup { bucket, slot_bits: 0, keys: None }]).await
    }

    /// Looks for each key of `starts` from its position, which banks may learn, in at most `max_directory_count`
    /// directories below `note_count`. Returns the notes, which can include earlier ones, and the end of the search.
    pub async fn look_up_keys(
        &self,
        starts: &BTreeMap<BucketKey, u64>,
        note_count: u64,
        max_directory_count: usize,
    ) -> Result<(Directory, u64)> {
        let first_start = starts.values().copied().fold(note_count, u64::min);
        let directories = list_directories(first_start..note_count).take(max_directory_count);
        let lookups: Vec<_> = directories.map(|directory| Lookup::for_directory(directory, starts)).collect();
        let end = lookups.last().map_or(note_count, |lookup| lookup.bucket.positions.end);
        Ok((self.run_lookups(lookups).await?, end))
    }

    async fn run_lookups(&self, mut lookups: Vec<Lookup>) -> Result<Directory> {
        let mut matches = BTreeSet::new();
        loop {
            lookups.retain(|lookup| !lookup.bucket.positions.is_empty());
            if lookups.is_empty() {
                return Ok(matches.into_iter().map(|(position, key)| (key, position)).collect());
            }
            let mut parts = Vec::new();
            for (index, lookup) in lookups.iter().enumerate() {
                let selections = lookup.select_rows().into_iter().enumerate();
                parts.extend(selections.map(|(part_index, selection)| (part_index, (index, selection))));
            }
            // Adjacent selections of the same rows need one set of shares.
            parts.sort_by_key(|&(part_index, _)| part_index);
            let (lookup_indexes, selections): (Vec<_>, Vec<_>) = parts.into_iter().map(|(_, part)| part).unzip();
            let decode = |index: usize, Rows { rows, .. }| {
                let layout = lookups[lookup_indexes[index]].get_layout();
                let decode_row = |(row, &slot_index): (&Vec<u8>, &usize)| {
                    let row = layout.decode_row(slot_index, row).filter(|&(_, end)| end > layout.positions.start);
                    row.ok_or_else(|| reject_response("the directory is empty"))
                };
                rows.iter().zip(&selections[index].row_indexes).map(decode_row).collect::<Result<Vec<_>, _>>()
            };
            for (rows, &index) in self.read_tables(&selections, decode).await?.into_iter().zip(&lookup_indexes) {
                let Lookup { bucket, keys, .. } = &mut lookups[index];
                for (notes, end) in rows {
                    let selected =
                        notes.into_iter().filter(|(key, _)| keys.as_ref().is_none_or(|keys| keys.contains(key)));
                    matches.extend(selected.map(|(key, position)| (position, key)));
                    bucket.positions.start = end;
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

    proptest! {
        #[test]
        fn shows_only_the_class_of_an_age(end in 1u64 << 29..1 << 40, shift in 3..28u32, fraction in 0.0..1.0f64) {
            let (max_age, age) = (1 << shift, (1 << (shift - 1)) + 1 + (fraction * f64::from(1 << (shift - 1))) as u64);
            let start = round_start(end - age..end).start;
            prop_assert!(start <= end - age && start + 5 * max_age / 4 > end);
            prop_assert!(start == round_start(end - max_age..end).start || start.is_multiple_of(MAX_ROUNDING));
        }

        #[test]
        fn names_the_same_tables_for_any_keys(keys: [u32; 3], other_keys: [u32; 4], note_count in 1u64..1 << 27) {
            let list_tables = |keys: &[u32]| {
                let starts = (0..).zip(keys).map(|(index, key)| (BucketKey(key << 2 | index), 0)).collect();
                let lookups = list_directories(0..note_count).map(|directory| Lookup::for_directory(directory, &starts));
                let selections: Vec<_> = lookups.flat_map(|lookup| lookup.select_rows()).collect();
                let [request, ..] = split_selections(&selections);
                request.tables.into_iter().map(|read| (read.table, read.shares.len())).collect::<Vec<_>>()
            };
            let tables = list_tables(&keys);
            prop_assert_eq!(&tables, &list_tables(&other_keys));
            prop_assert!(note_count < 2 << 24 || (tables[0].1, tables[1].1) == (4, 0), "{:?}", tables);
        }
    }
}
