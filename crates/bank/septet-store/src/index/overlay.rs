//! The entries of an index that are not yet in a run.

use super::{IndexEntry, Key, KeyKind};
use itertools::{Either, Itertools};
use std::{
    collections::{BTreeSet, HashMap},
    ops::RangeInclusive,
};

const SHARD_COUNT: usize = 96;

pub(super) enum Overlay {
    /// Payers can search for nullifiers with chosen bits, so each shard keeps the standard library's keyed hash.
    Unique(Vec<HashMap<Key, u64>>),
    Repeated(BTreeSet<IndexEntry>),
}

impl Overlay {
    pub fn new(key_kind: KeyKind) -> Self {
        match key_kind {
            KeyKind::Unique => Self::Unique(vec![HashMap::new(); SHARD_COUNT]),
            KeyKind::Repeated => Self::Repeated(BTreeSet::new()),
        }
    }

    pub fn get_entry_count(&self) -> usize {
        match self {
            Self::Unique(shards) => shards.iter().map(HashMap::len).sum(),
            Self::Repeated(entries) => entries.len(),
        }
    }

    pub fn insert_entries(&mut self, mut new_entries: Vec<IndexEntry>) {
        match self {
            Self::Unique(shards) => {
                for IndexEntry { key, value } in new_entries {
                    shards[get_shard_index(key)].insert(key, value);
                }
            }
            Self::Repeated(entries) => {
                new_entries.sort_unstable();
                entries.extend(new_entries);
            }
        }
    }

    /// Returns the entries of `keys`. An overlay of unique keys looks up the first key only.
    pub fn find_entries(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = IndexEntry> {
        let (first_key, last_key) = keys.into_inner();
        match self {
            Self::Unique(shards) => Either::Left(
                shards[get_shard_index(first_key)]
                    .get(&first_key)
                    .map(|&value| IndexEntry { key: first_key, value })
                    .into_iter(),
            ),
            Self::Repeated(entries) => {
                let range = IndexEntry { key: first_key, value: 0 }..=IndexEntry { key: last_key, value: u64::MAX };
                Either::Right(entries.range(range).copied())
            }
        }
    }

    /// Returns the entries within `keys`, in any order.
    pub fn list_entries(&self, keys: &RangeInclusive<Key>) -> impl Iterator<Item = IndexEntry> {
        let entries = match self {
            Self::Unique(shards) => {
                let shards = &shards[get_shard_index(*keys.start())..=get_shard_index(*keys.end())];
                Either::Left(shards.iter().flatten().map(|(&key, &value)| IndexEntry { key, value }))
            }
            Self::Repeated(entries) => Either::Right(entries.iter().copied()),
        };
        entries.filter(|entry| keys.contains(&entry.key))
    }

    pub fn iterate_sorted(&self) -> impl Iterator<Item = IndexEntry> {
        self.list_entries(&(0..=Key::MAX)).sorted_unstable()
    }
}

/// The first shard gets twice as many keys as the last, so the shards double at evenly spread times, and no block waits
/// while the whole overlay is rehashed.
fn get_shard_index(key: Key) -> usize {
    // A fixed-point number from 1 to 2, whose square is from 1 to 4.
    let position = (1 << 16) + (key >> (Key::BITS - 16)) as u64;
    (((position * position - (1 << 32)) * SHARD_COUNT as u64 / 3) >> 32) as usize
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn rehashes_a_small_part_of_a_large_overlay_in_each_block() {
        let (mut rng, mut overlay) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Overlay::new(KeyKind::Unique));
        let capacities = (0..200).map(|value| {
            overlay.insert_entries((0..500).map(|_| IndexEntry { key: rng.random(), value }).collect());
            let Overlay::Unique(shards) = &overlay else { unreachable!() };
            shards.iter().map(HashMap::capacity).sum::<usize>()
        });
        for (before, after) in capacities.collect_vec()[80..].iter().tuple_windows() {
            assert!(after * 10 < before * 11, "the capacity grew from {before} to {after}");
        }
    }
}
