//! The tables that give the positions of the notes with a [`BucketKey`].
//!
//! A row is the end of the positions that its table covers as `u64`, and then one little-endian integer for each note
//! whose key ends in the row's index: the key's other bits, below the note's offset from the table's first position.

use super::rows::NODE_BYTES;
use super::{RowTable, SHARE_COUNT};
use septet_ledger::view::{BucketKey, BucketKeys, MAX_BUCKET_KEYS};
use std::ops::Range;

/// A directory has at most `2^MAX_SLOT_BITS` rows.
pub const MAX_SLOT_BITS: u8 = 16;
/// Most positions in one directory of payments.
pub const MAX_DIRECTORY_POSITIONS: u64 = 1 << 24;
/// The notes after the last full directory are in three more, which end at multiples of these sizes.
const PARTIAL_DIRECTORY_UNITS: [u64; 3] = [1 << 20, 1 << 16, 1];
/// Anyone can repeat a key, so a directory of several rows ends where one of them would get more keys than this.
const MAX_SLOT_KEYS: usize = 1 << 14;
const END_BYTES: usize = size_of::<u64>();

/// Lists the directories that hold `positions`, which end at an anchor. All wallets divide the ledger alike, so a
/// bank builds each directory once.
pub fn list_directories(positions: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let full_indexes = positions.start / MAX_DIRECTORY_POSITIONS..positions.end / MAX_DIRECTORY_POSITIONS;
    let mut start = full_indexes.end * MAX_DIRECTORY_POSITIONS;
    let partial = PARTIAL_DIRECTORY_UNITS.map(|unit| {
        let end = positions.end / unit * unit;
        std::mem::replace(&mut start, end)..end
    });
    let full = full_indexes.map(|index| index * MAX_DIRECTORY_POSITIONS..(index + 1) * MAX_DIRECTORY_POSITIONS);
    full.chain(partial).filter(move |range| !range.is_empty() && range.end > positions.start)
}

/// How the keys of nonempty `positions` are distributed over `2^slot_bits` rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DirectoryLayout {
    /// The positions that the directory covers, unless it ends early.
    pub positions: Range<u64>,
    /// At most [`MAX_SLOT_BITS`].
    pub slot_bits: u8,
}

impl DirectoryLayout {
    /// Returns the layout with which one lookup among all keys at `positions` transfers the fewest bytes.
    pub fn for_lookup(positions: Range<u64>) -> Self {
        let layouts = (0..=MAX_SLOT_BITS).step_by(2).map(|slot_bits| Self { positions: positions.clone(), slot_bits });
        layouts.min_by_key(|layout| layout.estimate_bytes(1)).expect("the range is not empty")
    }

    /// Returns about how many bytes `lookup_count` lookups transfer, if every position has a key.
    pub fn estimate_bytes(&self, lookup_count: usize) -> u64 {
        let key_count = (self.positions.end - self.positions.start) >> self.slot_bits;
        if self.slot_bits == 0 {
            return key_count * self.get_key_size() as u64;
        }
        // A result is as long as the longest selected row, which is about four standard deviations above the mean.
        let row_bytes = (key_count + 4 * key_count.isqrt()) * self.get_key_size() as u64;
        let result_bytes = row_bytes + NODE_BYTES as u64 * u64::from(self.slot_bits);
        lookup_count as u64 * ((1 << self.slot_bits) / 8 + SHARE_COUNT as u64 * result_bytes)
    }

    /// Returns the row of `key`.
    pub fn get_slot_index(&self, key: BucketKey) -> usize {
        key.0 as usize % (1 << self.slot_bits)
    }

    /// Returns the keys and positions in `row`, which has `slot_index`, and the end of the positions that it covers.
    pub fn decode_row(&self, slot_index: usize, row: &[u8]) -> Option<(Vec<(BucketKey, u64)>, u64)> {
        let (end, keys) = row.split_first_chunk::<END_BYTES>()?;
        let decode_key = |bytes: &[u8]| {
            let value = bytes.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte));
            let key = BucketKey((value as u32) << self.slot_bits | slot_index as u32);
            (key, self.positions.start + (value >> (32 - self.slot_bits)))
        };
        Some((keys.chunks_exact(self.get_key_size()).map(decode_key).collect(), u64::from_le_bytes(*end)))
    }

    fn get_key_size(&self) -> usize {
        let offset_bits = (self.positions.end - self.positions.start).min(1 << 32).next_power_of_two().ilog2();
        (32 - u32::from(self.slot_bits) + offset_bits).div_ceil(8) as usize
    }
}

/// Collects the keys of a directory in order of position. They span at most 2^32 positions.
pub struct DirectoryBuilder {
    layout: DirectoryLayout,
    rows: Vec<Vec<u8>>,
    end: u64,
    is_full: bool,
}

impl DirectoryBuilder {
    /// Starts an empty directory.
    pub fn new(layout: DirectoryLayout) -> Self {
        let rows = vec![vec![0; END_BYTES]; 1 << layout.slot_bits];
        Self { rows, end: layout.positions.start, is_full: false, layout }
    }

    /// Returns the positions whose keys it still takes, if there are any.
    pub fn get_missing_positions(&self) -> Option<Range<u64>> {
        Some(self.end..self.layout.positions.end).filter(|positions| !self.is_full && !positions.is_empty())
    }

    /// Adds `page`, which has the first of the missing positions.
    pub fn insert_keys(&mut self, page: BucketKeys) {
        let DirectoryLayout { ref positions, slot_bits } = self.layout;
        let key_size = self.layout.get_key_size();
        let max_size = END_BYTES + key_size * if slot_bits == 0 { MAX_BUCKET_KEYS } else { MAX_SLOT_KEYS };
        let start = std::mem::replace(&mut self.end, page.end);
        for (key, offset) in page.keys {
            let (row, position) = (&mut self.rows[self.layout.get_slot_index(key)], start + u64::from(offset));
            if row.len() == max_size {
                self.end = position;
                self.is_full = true;
                return;
            }
            let value = u64::from(key.0 >> slot_bits) | (position - positions.start) << (32 - slot_bits);
            row.extend_from_slice(&value.to_le_bytes()[..key_size]);
        }
    }

    /// Hashes the rows.
    pub fn build_table(mut self) -> RowTable {
        self.rows.iter_mut().for_each(|row| row[..END_BYTES].copy_from_slice(&self.end.to_le_bytes()));
        RowTable::from_rows(self.rows)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{combine_results, split_selection, verify_row};
    use super::*;

    fn read_row(layout: &DirectoryLayout, pages: Vec<BucketKeys>, key: BucketKey) -> (Vec<(BucketKey, u64)>, u64) {
        let mut builder = DirectoryBuilder::new(layout.clone());
        pages.into_iter().for_each(|page| builder.insert_keys(page));
        assert_eq!(builder.get_missing_positions(), None);
        let (table, slot_index, row_count) = (builder.build_table(), layout.get_slot_index(key), 1 << layout.slot_bits);
        let results = table.compute_results(&split_selection(slot_index, row_count));
        let result = combine_results([&results[0], &results[1], &results[2]]);
        layout.decode_row(slot_index, &verify_row(result, slot_index, row_count, &table.get_root()).unwrap()).unwrap()
    }

    #[test]
    fn returns_the_first_and_the_last_position_of_a_key() {
        for (length, slot_bits) in [(2, 0), (1 << 16, 10), (1 << 24, 16), (1 << 32, 0)] {
            let (key, start) = (BucketKey(u32::MAX), 5 << 32);
            let end = start + length;
            let pages = [start + 1, end].into_iter().zip([0, length - 2]);
            let pages = pages.map(|(end, offset)| BucketKeys { keys: vec![(key, offset as u32)], end }).collect();
            let layout = DirectoryLayout { positions: start..end, slot_bits };
            assert_eq!(read_row(&layout, pages, key), (vec![(key, start), (key, end - 1)], end));
        }
    }

    #[test]
    fn ends_the_directory_at_an_overfull_row() {
        let page = BucketKeys { keys: (0..20_000).map(|offset| (BucketKey(5), offset)).collect(), end: 30_000 };
        let layout = DirectoryLayout { positions: 100..40_000, slot_bits: 2 };
        for (key, expected_count) in [(5, 16_384), (6, 0)] {
            let (keys, end) = read_row(&layout, vec![page.clone()], BucketKey(key));
            assert_eq!((keys.len(), end), (expected_count, 16_484));
        }
    }

    #[test]
    fn divides_the_ledger_at_shared_boundaries() {
        const FULL: u64 = MAX_DIRECTORY_POSITIONS;
        let list_starts = |positions| list_directories(positions).map(|range| range.start).collect::<Vec<_>>();
        let end = 2 * FULL + (3 << 20) + (5 << 16) + 7;
        assert_eq!(list_starts(FULL + 9..end), [FULL, 2 * FULL, 2 * FULL + (3 << 20), end - 7]);
        assert_eq!(list_starts(end - 8..end), [2 * FULL + (3 << 20), end - 7]);
        assert_eq!(list_starts(0..2 * FULL), [0, FULL]);
        assert_eq!([50, 1 << 16, FULL].map(|length| DirectoryLayout::for_lookup(0..length).slot_bits), [0, 12, 16]);
    }
}
