//! Finds the positions of the notes with given keys. Banks see a prefix of the keys and a range of positions.

use super::{Rows, Selection, decode_row};
use crate::banks::reject_response;
use crate::{Banks, Result};
use septet_api::reads::{DirectoryRow, Table, WINDOW_SIZE, get_slot_index, select_slot_bits};
use septet_ledger::NoteTag;
use septet_ledger::view::{BucketKey, GetBucket, MAX_BUCKET_KEYS};
use std::collections::BTreeSet;
use std::{ops::Range, time::Duration};

/// A bank scans at most this many keys for one lookup, so a tag shows one bit for each doubling of a longer range.
pub const MAX_UNPREFIXED_POSITIONS: u64 = MAX_BUCKET_KEYS as u64 / 2;
/// One lookup covers at most this many positions.
const MAX_LOOKUP_POSITIONS: u64 = 1 << 32;
const KEY_ALLOWANCE: Duration = Duration::from_nanos(500);
const COHORT_ALLOWANCE: Duration = Duration::from_millis(100);

/// The keys and positions of notes, in order of position.
pub type Directory = Vec<(BucketKey, u64)>;

/// Rounds the start of `positions` down, so that it does not identify the previous sync.
pub fn round_start(Range { start, end }: Range<u64>) -> Range<u64> {
    let granularity = end.saturating_sub(start).next_power_of_two().min(WINDOW_SIZE);
    start / granularity * granularity..end
}

/// Returns the bucket in which to look for the payments with `tag` at the first of the nonempty `positions`.
pub fn select_tag_bucket(tag: &NoteTag, positions: Range<u64>) -> GetBucket {
    let start = positions.start / WINDOW_SIZE * WINDOW_SIZE;
    let end = positions.end.min(start + MAX_LOOKUP_POSITIONS);
    let prefix_bits = (end - start).div_ceil(MAX_UNPREFIXED_POSITIONS).next_power_of_two().ilog2();
    GetBucket::for_tag(tag, prefix_bits as u8, start..end)
}

/// A bucket with the keys to find in it, or with `None` for all of them.
type Lookup = (GetBucket, Option<BTreeSet<BucketKey>>);

fn select_rows((bucket, keys): &Lookup) -> Vec<Selection> {
    let create_table = |slot_bits| Table::Keys { bucket: bucket.clone(), slot_bits };
    let Some(keys) = keys else { return vec![Selection::for_single_row(create_table(0), COHORT_ALLOWANCE)] };
    let key_count = (bucket.positions.end - bucket.positions.start) >> bucket.prefix_bits;
    let (slot_bits, allowance) = (select_slot_bits(key_count, keys.len()), KEY_ALLOWANCE * key_count as u32);
    if slot_bits == 0 {
        return vec![Selection::for_single_row(create_table(0), 16 * allowance)];
    }
    let row_indexes: Vec<_> = keys.iter().map(|&key| get_slot_index(key, slot_bits)).collect();
    Selection::for_rows(create_table(slot_bits), 1 << slot_bits, &row_indexes, allowance)
}

impl Banks {
    /// Returns, for each of `lookups`, the notes of its bucket that have one of its keys, or all for `None`.
    pub async fn look_up_keys(&self, mut lookups: Vec<Lookup>) -> Result<Vec<Directory>> {
        let mut matches = vec![BTreeSet::new(); lookups.len()];
        loop {
            let unfinished = lookups.iter().enumerate().filter(|(_, (bucket, _))| !bucket.positions.is_empty());
            let (lookup_indexes, selections): (Vec<_>, Vec<_>) = unfinished
                .flat_map(|(index, lookup)| select_rows(lookup).into_iter().map(move |selection| (index, selection)))
                .unzip();
            if selections.is_empty() {
                let to_directory =
                    |matches: BTreeSet<_>| matches.into_iter().map(|(position, key)| (key, position)).collect();
                return Ok(matches.into_iter().map(to_directory).collect());
            }
            let decode = |index: usize, rows: Rows| {
                let rows = rows.rows.iter().map(|row| decode_row(row)).collect::<Result<Vec<DirectoryRow>, _>>()?;
                let is_advancing = rows[0].end > lookups[lookup_indexes[index]].0.positions.start;
                if is_advancing { Ok(rows) } else { Err(reject_response("the directory is empty")) }
            };
            let results = self.read_tables(&selections, decode).await?;
            let mut ends: Vec<_> = lookups.iter().map(|(bucket, _)| bucket.positions.end).collect();
            for (index, row) in lookup_indexes
                .into_iter()
                .zip(results)
                .flat_map(|(index, rows)| rows.into_iter().map(move |row| (index, row)))
            {
                let (bucket, keys) = &lookups[index];
                let selected =
                    row.keys.into_iter().filter(|(key, _)| keys.as_ref().is_none_or(|keys| keys.contains(key)));
                matches[index].extend(selected.map(|(key, offset)| (bucket.positions.start + u64::from(offset), key)));
                ends[index] = ends[index].min(row.end);
            }
            lookups.iter_mut().zip(ends).for_each(|((bucket, _), end)| bucket.positions.start = end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn shows_the_shortest_prefix_that_bounds_the_scan(start in 0..1u64 << 40, length in 1..1u64 << 35, shift in 0..35u32) {
            let end = start + (length >> shift).max(1);
            let GetBucket { prefix_bits, positions, .. } = select_tag_bucket(&NoteTag([0xff; 16]), start..end);
            prop_assert!(positions.contains(&start) && positions.end <= end && positions.start.is_multiple_of(WINDOW_SIZE));
            let key_count = (positions.end - positions.start) >> prefix_bits;
            prop_assert!(key_count <= MAX_UNPREFIXED_POSITIONS && (prefix_bits == 0 || 2 * key_count >= MAX_UNPREFIXED_POSITIONS));
        }
    }
}
