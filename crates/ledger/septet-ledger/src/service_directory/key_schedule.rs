//! A gateway's commitment to one key for each day.
//!
//! The commitment fixes the key of every day, so a gateway cannot give one wallet a key of its own, and a rotation needs
//! no operation on the ledger.

use crate::merkle_log::{Frontier, compute_path_root, get_post_order_index};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, hash_value};
use serde::{Deserialize, Serialize};
use std::convert::Infallible;

/// The time for which clients use one key.
pub const KEY_PERIOD_MS: u64 = 24 * 3_600_000;

/// The root of a Merkle tree over a gateway's daily X25519 keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeySchedule {
    /// The day of the key with index 0, counted from 1970-01-01 in UTC.
    pub first_day: u32,
    /// The number of keys.
    pub key_count: u32,
    /// The root of the tree.
    pub root: Digest,
}

/// One key of a [`KeySchedule`] with its proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScheduledKey {
    /// The key's index in the schedule.
    pub index: u32,
    /// The X25519 public key.
    pub public_key: [u8; 32],
    /// Sibling hashes from the key to the schedule's root.
    pub path: Vec<Digest>,
}

fn hash_key(index: u32, public_key: &[u8; 32]) -> Digest {
    hash_value("septet/gateway-key/v1", &(index, public_key))
}

impl KeySchedule {
    /// The largest `key_count`, which bounds the length of a path.
    pub const MAX_KEY_COUNT: u32 = 1 << 16;

    /// Returns the index of the key for the Unix time `time_ms`.
    ///
    /// The first key also covers all earlier days and the last one all later days, so no time lacks a key.
    pub fn get_key_index(&self, time_ms: u64) -> u32 {
        let index = (time_ms / KEY_PERIOD_MS).saturating_sub(self.first_day.into());
        index.min(self.key_count.saturating_sub(1).into()) as u32
    }

    /// Returns whether `key` is the schedule's key for its index.
    #[must_use]
    pub fn verify_key(&self, key: &ScheduledKey) -> bool {
        let leaf_hash = hash_key(key.index, &key.public_key);
        compute_path_root(leaf_hash, key.index.into(), self.key_count.into(), &key.path) == Some(self.root)
    }
}

/// All public keys of a schedule, from which its owner builds proofs.
#[derive(Clone, Debug)]
pub struct KeyTree {
    schedule: KeySchedule,
    public_keys: Vec<[u8; 32]>,
    frontier: Frontier,
    /// The complete nodes in the order of their completion.
    nodes: Vec<Digest>,
}

impl KeyTree {
    /// Builds the tree of `public_keys`, the first of which is for `first_day`.
    pub fn new(first_day: u32, public_keys: Vec<[u8; 32]>) -> Self {
        let (mut frontier, mut nodes) = (Frontier::default(), Vec::new());
        for (index, public_key) in (0..).zip(&public_keys) {
            frontier.append(hash_key(index, public_key), |_, _, node| nodes.push(node));
        }
        let schedule = KeySchedule { first_day, key_count: public_keys.len() as u32, root: frontier.compute_root() };
        Self { schedule, public_keys, frontier, nodes }
    }

    /// Returns the commitment.
    pub fn get_schedule(&self) -> KeySchedule {
        self.schedule
    }

    /// Returns the keys in order of index.
    pub fn get_public_keys(&self) -> &[[u8; 32]] {
        &self.public_keys
    }

    /// Returns the key with `index` and its proof, if the schedule has one.
    pub fn prove_key(&self, index: u32) -> Option<ScheduledKey> {
        let public_key = *self.public_keys.get(index as usize)?;
        let get_node = |level, index| Ok::<_, Infallible>(self.nodes[get_post_order_index(level, index) as usize]);
        let Ok(path) = self.frontier.to_path_builder().build_path(index.into(), get_node);
        Some(ScheduledKey { index, public_key, path })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verifies_only_the_committed_key_of_each_index() {
        let tree = KeyTree::new(10, (0..11).map(|index| [index; 32]).collect());
        let schedule = tree.get_schedule();
        for key in (0..11).map(|index| tree.prove_key(index).unwrap()) {
            assert!(schedule.verify_key(&key));
            assert!(!schedule.verify_key(&ScheduledKey { public_key: [99; 32], ..key.clone() }));
            assert!(!schedule.verify_key(&ScheduledKey { index: key.index + 1, ..key }));
        }
        assert_eq!(tree.prove_key(11), None);
    }

    #[test]
    fn has_a_key_for_every_time() {
        let schedule = KeySchedule { first_day: 10, key_count: 3, root: Digest::default() };
        let times_ms = [0, 11 * KEY_PERIOD_MS - 1, 11 * KEY_PERIOD_MS, 12 * KEY_PERIOD_MS, u64::MAX];
        assert_eq!(times_ms.map(|time_ms| schedule.get_key_index(time_ms)), [0, 0, 1, 2, 2]);
    }
}
