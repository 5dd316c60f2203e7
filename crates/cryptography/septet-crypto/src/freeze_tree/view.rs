//! What banks publish of the freeze tree. A wallet checks all of it against a certified root.

use super::{EMPTY_ROOTS, FREEZE_SHARD_COUNT, FreezeChange, SHARD_DEPTH, ShardEntry};
use crate::merkle::get_children;
use crate::poseidon::{Domain, hash_many};
use crate::{FieldElement, FreezeRoot, TREE_ARITY};
use borsh::{BorshDeserialize, BorshSerialize};

/// The frozen and held accounts of one shard.
pub type ShardSlots = Vec<ShardEntry>;

/// The part of the tree that every wallet needs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreezeSummary {
    /// The number of changes ever applied.
    pub version: u64,
    /// The number of frozen or held accounts.
    pub account_count: u64,
    /// The root of each shard.
    pub shard_roots: Box<[FieldElement; FREEZE_SHARD_COUNT]>,
}

impl FreezeSummary {
    /// Returns the root of the whole tree, at the cost of 78 hashes.
    pub fn compute_root(&self) -> FreezeRoot {
        FreezeRoot(self.compute_levels().pop().expect("the last level holds the root")[0])
    }

    /// Returns the nodes at each height from the shard roots to the root.
    pub(super) fn compute_levels(&self) -> Vec<Vec<FieldElement>> {
        let mut levels = vec![self.shard_roots.to_vec()];
        for (height, &empty_node) in EMPTY_ROOTS[SHARD_DEPTH..].iter().enumerate() {
            let parent_indexes = 0..levels[height].len().div_ceil(TREE_ARITY);
            let children: Vec<_> =
                parent_indexes.map(|index| get_children(&levels[height], index, empty_node)).collect();
            levels.push(hash_many(Domain::FreezeNode, &children));
        }
        levels
    }
}

/// What a wallet that knows its shard at an earlier version needs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreezeUpdate {
    /// The current state.
    pub summary: FreezeSummary,
    /// The changes since the requested version, or `None` if the bank does not have them all.
    pub changes: Option<Vec<FreezeChange>>,
}

/// Consecutive shards, among which a wallet hides its own.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreezeExcerpt {
    /// The current state.
    pub summary: FreezeSummary,
    /// The requested shards.
    pub shards: Vec<ShardSlots>,
}
