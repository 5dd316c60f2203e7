//! Which keys a shard has, and which machines hold it.

use crate::index::{IndexEntry, Key, RunDescriptor};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::hash_value;
use sha2::{Digest as _, Sha256};
use std::{io, ops::RangeInclusive};

/// A shard holds the keys that share this many leading bits.
pub(super) const SHARD_BITS: u32 = 6;
/// The number of shards, whatever the number of machines.
pub const SHARD_COUNT: usize = 1 << SHARD_BITS;
/// The number of machines that hold each shard.
pub const SHARD_COPY_COUNT: usize = 2;

pub(crate) fn get_shard(key: Key) -> usize {
    (key >> (Key::BITS - SHARD_BITS)) as usize
}

pub(super) fn get_shard_keys(shard: usize) -> RangeInclusive<Key> {
    let first_key = (shard as Key) << (Key::BITS - SHARD_BITS);
    first_key..=first_key | Key::MAX >> SHARD_BITS
}

/// Identifies the entries of one shard whose values are below `value_count`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ShardVersion {
    pub value_count: u64,
    pub key_count: u64,
    /// The sum of the entries' hashes, which depends neither on their order nor on the runs.
    checksum: u128,
}

impl ShardVersion {
    pub(super) fn with_value_count(self, value_count: u64) -> Self {
        Self { value_count, ..self }
    }

    pub(super) fn add_entry(self, entry: IndexEntry) -> Self {
        Self {
            key_count: self.key_count.wrapping_add(1),
            checksum: self.checksum.wrapping_add(hash_entry(entry)),
            ..self
        }
    }

    pub(super) fn remove_entry(self, entry: IndexEntry) -> Self {
        Self {
            key_count: self.key_count.wrapping_sub(1),
            checksum: self.checksum.wrapping_sub(hash_entry(entry)),
            ..self
        }
    }
}

fn hash_entry(IndexEntry { key, value }: IndexEntry) -> u128 {
    let hash: [u8; 32] =
        Sha256::new().chain_update(key.to_le_bytes()).chain_update(value.to_le_bytes()).finalize().into();
    u128::from_le_bytes(hash.as_chunks().0[0])
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Placement {
    /// The validator's runs hold all later entries of the shard.
    pub version: ShardVersion,
    /// The machines that have confirmed `version`. No answer depends on this list being current.
    pub machines: Vec<String>,
}

/// The placement of every shard, or `None` if the validator's runs hold all keys.
///
/// It ends the manifest, and `None` takes no bytes. Releases without shards thus refuse exactly the stores that have them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ShardMap(pub Option<Box<[Placement; SHARD_COUNT]>>);

impl BorshSerialize for ShardMap {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|placements| placements.serialize(writer))
    }
}

impl BorshDeserialize for ShardMap {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        (!bytes.is_empty()).then(|| borsh::from_slice(&bytes)).transpose().map(Self)
    }
}

impl ShardMap {
    pub fn is_sharded(&self) -> bool {
        self.0.is_some()
    }

    pub fn get_version(&self, shard: usize) -> ShardVersion {
        self.0.as_ref().map(|placements| placements[shard].version).unwrap_or_default()
    }

    pub fn get_machines(&self, shard: usize) -> &[String] {
        self.0.as_ref().map_or(&[], |placements| &placements[shard].machines)
    }

    /// Returns whether the shards have every entry of `run`.
    pub fn covers_run(&self, run: &RunDescriptor) -> bool {
        let keys = run.partition.get_key_range();
        let mut shards = get_shard(*keys.start())..=get_shard(*keys.end());
        shards.all(|shard| run.value_range.end <= self.get_version(shard).value_count)
    }

    /// Returns whether a shard covers more than `value_count` values, as it does for a store's height during an install.
    pub fn is_ahead_of(&self, value_count: u64) -> bool {
        self.0
            .iter()
            .flat_map(|placements| placements.iter())
            .any(|placement| placement.version.value_count > value_count)
    }

    /// Returns the number of values whose entries all shards have.
    pub fn count_common_values(&self) -> u64 {
        (0..SHARD_COUNT).map(|shard| self.get_version(shard).value_count).min().unwrap_or(0)
    }
}

/// Returns the machines of each shard, by rendezvous hashing with a bound on each machine's share.
///
/// The result does not depend on the order of `machines`, and adding or removing one moves few other copies.
pub(super) fn assign_machines(machines: &[String]) -> Vec<Vec<String>> {
    let rank_machines = |shard: u8| {
        let mut indexes = Vec::from_iter(0..machines.len());
        indexes.sort_by_cached_key(|&index| hash_value("septet/shard-placement/v1", &(shard, &machines[index])).0);
        indexes
    };
    // The first machines of a shard's ranking hold it.
    let mut rankings = Vec::from_iter((0..SHARD_COUNT as u8).map(rank_machines));
    let (copy_count, mut loads) = (SHARD_COPY_COUNT.min(machines.len()), vec![0; machines.len()]);
    rankings.iter().flat_map(|ranking| &ranking[..copy_count]).for_each(|&index| loads[index] += 1);
    let max_load = (SHARD_COUNT * SHARD_COPY_COUNT).div_ceil(machines.len().max(1));
    for ranking in &mut rankings {
        for rank in 0..copy_count {
            if loads[ranking[rank]] > max_load
                && let Some(other_rank) = (copy_count..machines.len()).find(|&rank| loads[ranking[rank]] < max_load)
            {
                loads[ranking[rank]] -= 1;
                loads[ranking[other_rank]] += 1;
                ranking.swap(rank, other_rank);
            }
        }
    }
    rankings
        .iter()
        .map(|ranking| ranking[..copy_count].iter().map(|&index| machines[index].clone()).collect())
        .collect()
}
