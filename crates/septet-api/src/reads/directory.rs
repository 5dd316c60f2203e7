//! The table that gives the positions of the notes with a [`BucketKey`].

use super::share::GROUP_BYTES;
use super::{RowTable, SHARE_COUNT};
use septet_crypto::encode;
use septet_ledger::view::{BucketKey, BucketKeys, MAX_BUCKET_KEYS};

/// A directory has at most `2^MAX_SLOT_BITS` rows.
pub const MAX_SLOT_BITS: u8 = 12;

/// The notes whose keys end in the bits of one row index.
pub type DirectoryRow = BucketKeys;

/// Returns the row of `key`.
pub fn get_slot_index(key: BucketKey, slot_bits: u8) -> usize {
    key.0 as usize % (1 << slot_bits)
}

/// Distributes `keys`, whose offsets count from position `start`, over `2^slot_bits` rows.
///
/// Anyone can repeat a key, so the directory ends before the results of `share_count` shares exceed one whole bucket.
pub fn build_directory(keys: BucketKeys, start: u64, slot_bits: u8, share_count: usize) -> RowTable {
    let (mut slots, mut end) = (vec![Vec::new(); 1 << slot_bits], keys.end);
    for (key, offset) in keys.keys {
        let slot = &mut slots[get_slot_index(key, slot_bits)];
        if slot.len() == MAX_BUCKET_KEYS / share_count {
            end = start + u64::from(offset);
            break;
        }
        slot.push((key, offset));
    }
    RowTable::from_rows(slots.into_iter().map(|keys| encode(&DirectoryRow { keys, end })))
}

/// Returns the `slot_bits` with which looking up `lookup_count` keys among about `key_count` transfers the fewest bytes.
pub fn select_slot_bits(key_count: u64, lookup_count: usize) -> u8 {
    const KEY_BYTES: u64 = size_of::<(BucketKey, u32)>() as u64;
    let estimate_bytes = |&slot_bits: &u8| {
        // A result is as long as the longest selected row, which is about twice the mean.
        let result_bytes = 2 * KEY_BYTES * (key_count >> slot_bits) + (GROUP_BYTES as u64) * u64::from(slot_bits / 2);
        let lookup_bytes = (1 << slot_bits) / 8 + SHARE_COUNT as u64 * (result_bytes + 64);
        if slot_bits == 0 { KEY_BYTES * key_count } else { lookup_bytes * lookup_count as u64 }
    };
    (0..=MAX_SLOT_BITS).step_by(2).min_by_key(estimate_bytes).expect("the range is not empty")
}

#[cfg(test)]
mod tests {
    use super::super::{Share, verify_row};
    use super::*;

    #[test]
    fn ends_the_directory_at_an_overfull_row() {
        let keys = BucketKeys { keys: (0..20_000).map(|offset| (BucketKey(5), offset)).collect(), end: 30_000 };
        let table = build_directory(keys, 100, 2, 32);
        let row = verify_row(table.compute_result(&Share::Bits(vec![0b10])), 1, 4, &table.get_root()).unwrap();
        let row: DirectoryRow = septet_crypto::decode(&row).unwrap();
        assert_eq!((row.keys.len(), row.end), (16_384, 16_484));
    }

    #[test]
    fn downloads_a_small_directory_whole() {
        assert_eq!(
            [(50, 1), (250_000, 1), (250_000, 1_000)].map(|(keys, lookups)| select_slot_bits(keys, lookups)),
            [0, 12, 0]
        );
    }
}
