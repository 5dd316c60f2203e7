//! The tables that give the positions of the notes with a [`DirectoryKey`].
//!
//! A row is the end of the positions that its table covers as `u64`, and then one little-endian integer for each note
//! whose key ends in the row's index: the key's other bits, below the note's offset from the table's first position.

use super::rows::NODE_BYTES;
use super::{DirectoryKey, DirectoryKind, RowTable, SHARE_COUNT};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::view::{BucketKeys, MAX_BUCKET_KEYS, PaymentKey};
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
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct DirectoryLayout {
    /// Which of the notes have a key.
    pub kind: DirectoryKind,
    /// The positions that the directory covers, unless it ends early.
    pub positions: Range<u64>,
    /// At most [`MAX_SLOT_BITS`].
    pub slot_bits: u8,
}

impl DirectoryLayout {
    /// Returns the layout with which one lookup among all keys at `positions` transfers the fewest bytes.
    pub fn for_lookup(kind: DirectoryKind, positions: Range<u64>) -> Self {
        let layouts =
            (0..=MAX_SLOT_BITS).step_by(2).map(|slot_bits| Self { kind, positions: positions.clone(), slot_bits });
        layouts.min_by_key(|layout| layout.estimate_bytes(1)).expect("the range is not empty")
    }

    /// Returns the layout of a bucket of registrations and deposits.
    pub fn for_public_notes(positions: Range<u64>) -> Self {
        Self { kind: DirectoryKind::Public, positions, slot_bits: 0 }
    }

    /// Returns about how many bytes `lookup_count` lookups transfer, if all notes are of payments.
    pub fn estimate_bytes(&self, lookup_count: usize) -> u64 {
        let key_count = (self.positions.end - self.positions.start).div_ceil(2) >> self.slot_bits;
        if self.slot_bits == 0 {
            return key_count * self.get_key_size() as u64;
        }
        // A result is as long as the longest selected row, which is about four standard deviations above the mean.
        let row_bytes = (key_count + 4 * key_count.isqrt()) * self.get_key_size() as u64;
        let result_bytes = row_bytes + NODE_BYTES as u64 * u64::from(self.slot_bits);
        lookup_count as u64 * ((1 << self.slot_bits) / 8 + SHARE_COUNT as u64 * result_bytes)
    }

    /// Returns the keys and positions in `row`, which has `slot_index`, and the end of the positions that it covers.
    pub fn decode_row(&self, slot_index: usize, row: &[u8]) -> Option<(Vec<(DirectoryKey, u64)>, u64)> {
        let (end, keys) = row.split_first_chunk::<END_BYTES>()?;
        let stored_bits = self.count_stored_bits();
        let decode_key = |bytes: &[u8]| {
            let value = bytes.iter().rfold(0, |value, &byte| value << 8 | u128::from(byte));
            let key = DirectoryKey((value % (1 << stored_bits)) << self.slot_bits | slot_index as u128);
            (key, self.positions.start + (value >> stored_bits) as u64)
        };
        Some((keys.chunks_exact(self.get_key_size()).map(decode_key).collect(), u64::from_le_bytes(*end)))
    }

    /// Returns the number of a key's bits that its row's index does not give.
    fn count_stored_bits(&self) -> u32 {
        self.kind.count_key_bits() - u32::from(self.slot_bits)
    }

    fn get_key_size(&self) -> usize {
        let offset_bits = (self.positions.end - self.positions.start).min(1 << 32).next_power_of_two().ilog2();
        (self.count_stored_bits() + offset_bits).div_ceil(8) as usize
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
    pub fn insert_public_keys(&mut self, page: BucketKeys) {
        let start = self.end;
        self.insert_keys(page.keys.into_iter().map(|(key, offset)| (key.into(), start + u64::from(offset))), page.end);
    }

    /// Adds the `payments` with an output at the missing positions before `end`, each with the position of output 0.
    pub fn insert_payments(&mut self, payments: Vec<(u64, PaymentKey)>, end: u64) {
        let (positions, is_change) = (self.end..end, self.layout.kind == DirectoryKind::Change);
        let keys = payments.into_iter().map(|(position, key)| {
            if is_change { (key.nullifier_prefix.into(), position) } else { (key.into(), position + 1) }
        });
        self.insert_keys(keys.filter(|(_, position)| positions.contains(position)), end);
    }

    fn insert_keys(&mut self, keys: impl Iterator<Item = (DirectoryKey, u64)>, end: u64) {
        let DirectoryLayout { ref positions, slot_bits, .. } = self.layout;
        let (key_size, stored_bits) = (self.layout.get_key_size(), self.layout.count_stored_bits());
        let max_size = END_BYTES + key_size * if slot_bits == 0 { MAX_BUCKET_KEYS } else { MAX_SLOT_KEYS };
        self.end = end;
        for (key, position) in keys {
            let row = &mut self.rows[key.get_slot_index(slot_bits)];
            if row.len() == max_size {
                self.end = position;
                self.is_full = true;
                return;
            }
            let value = key.0 >> slot_bits | u128::from(position - positions.start) << stored_bits;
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

    use septet_ledger::view::{BucketKey, NullifierPrefix, TagPrefix};

    fn create_key(byte: u8) -> PaymentKey {
        PaymentKey {
            nullifier_prefix: NullifierPrefix([255, 1, 2, 3, byte]),
            tag_prefix: TagPrefix(BucketKey(u32::MAX - 4), byte),
        }
    }

    fn read_row(builder: DirectoryBuilder, key: DirectoryKey) -> (Vec<(DirectoryKey, u64)>, u64) {
        assert_eq!(builder.get_missing_positions(), None);
        let layout = builder.layout.clone();
        let (table, slot_index, row_count) =
            (builder.build_table(), key.get_slot_index(layout.slot_bits), 1 << layout.slot_bits);
        let results = table.compute_results(&split_selection(slot_index, row_count));
        let result = combine_results([&results[0], &results[1], &results[2]]);
        layout.decode_row(slot_index, &verify_row(result, slot_index, row_count, &table.get_root()).unwrap()).unwrap()
    }

    #[test]
    fn returns_the_first_and_the_last_position_of_a_public_key() {
        let (key, start, end) = (BucketKey(u32::MAX), 5 << 32, 6 << 32);
        let mut builder = DirectoryBuilder::new(DirectoryLayout::for_public_notes(start..end));
        builder.insert_public_keys(BucketKeys { keys: vec![(key, 0), (key, u32::MAX)], end });
        assert_eq!(read_row(builder, key.into()), (vec![(key.into(), start), (key.into(), end - 1)], end));
    }

    /// Each of the three payments has one output on either side of a boundary: of the directory, or of its two pages.
    #[test]
    fn lists_each_output_of_a_payment_once() {
        let (key, start) = (create_key(255), 5 << 32);
        assert_eq!(DirectoryKey::from(key).to_payment_key(), key);
        for (length, slot_bits) in [(4, 0), (1 << 16, 10), (1 << 24, 16), (1 << 24, 0)] {
            let end = start + length;
            let cases = [
                (DirectoryKind::Change, key.nullifier_prefix.into(), [start + 1, end - 1]),
                (DirectoryKind::Payee, key.into(), [start, start + 2]),
            ];
            for (kind, expected_key, expected_positions) in cases {
                let mut builder = DirectoryBuilder::new(DirectoryLayout { kind, positions: start..end, slot_bits });
                builder.insert_payments(vec![(start - 1, key), (start + 1, key)], start + 2);
                builder.insert_payments(vec![(start + 1, key), (end - 1, key)], end);
                let expected = expected_positions.map(|position| (expected_key, position));
                assert_eq!(read_row(builder, expected_key), (expected.into(), end));
            }
        }
    }

    #[test]
    fn ends_the_directory_at_an_overfull_row() {
        for (byte, expected_count) in [(5, 16_384), (6, 0)] {
            let mut builder = DirectoryBuilder::new(DirectoryLayout {
                kind: DirectoryKind::Payee,
                positions: 100..60_000,
                slot_bits: 2,
            });
            builder
                .insert_payments((100..40_000).step_by(2).map(|position| (position, create_key(5))).collect(), 50_000);
            let (keys, end) = read_row(builder, create_key(byte).into());
            assert_eq!((keys.len(), end), (expected_count, 101 + 2 * 16_384));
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
        let select_bits = |length| DirectoryLayout::for_lookup(DirectoryKind::Payee, 0..length).slot_bits;
        assert_eq!([50, 1 << 16, FULL].map(select_bits), [0, 12, 16]);
    }
}
