//! The whole freeze tree, as a bank keeps it in memory.

use super::{
    FREEZE_SHARD_COUNT, FreezeChange, FreezeExcerpt, FreezeShard, FreezeSummary, FreezeUpdate, GapWitness,
    MAX_EXCERPT_ACCOUNTS, get_freeze_shard_index,
};
use crate::{AccountId, DecodeError, FreezeRoot};
use rayon::prelude::*;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Number of changes that [`FreezeTree::get_update`] can return: about as many bytes as two shards of a full list.
const MAX_RECENT_CHANGES: usize = 8192;

/// The set of frozen accounts and the tree of its gaps. A clone shares the shards until they change.
#[derive(Clone, Debug)]
pub struct FreezeTree {
    shards: Vec<Arc<FreezeShard>>,
    summary: FreezeSummary,
    root: FreezeRoot,
    recent_changes: VecDeque<FreezeChange>,
}

impl Default for FreezeTree {
    fn default() -> Self {
        Self::restore(0, []).expect("an empty list has no invalid slot")
    }
}

impl FreezeTree {
    /// Rebuilds a tree from its [`version`](Self::version) and the [slot](Self::get_slot) of each frozen account.
    pub fn restore(version: u64, slots: impl IntoIterator<Item = (AccountId, u32)>) -> Result<Self, DecodeError> {
        let mut shard_slots = vec![Vec::new(); FREEZE_SHARD_COUNT];
        for (account, slot) in slots {
            shard_slots[get_freeze_shard_index(&account)].push((account, slot));
        }
        let shards =
            shard_slots.par_iter().enumerate().map(|(index, slots)| FreezeShard::restore(index, slots).map(Arc::new));
        let shards: Vec<_> = shards.collect::<Result<_, _>>()?;
        let summary = summarize_shards(version, &shards);
        Ok(Self { shards, root: summary.compute_root(), summary, recent_changes: VecDeque::new() })
    }

    /// Returns the root.
    pub fn root(&self) -> FreezeRoot {
        self.root
    }

    /// Returns the number of changes ever applied.
    pub fn version(&self) -> u64 {
        self.summary.version
    }

    /// Returns the number of frozen accounts.
    pub fn account_count(&self) -> u64 {
        self.summary.account_count
    }

    /// Returns the slot of `account` within its shard if the account is frozen.
    pub fn get_slot(&self, account: &AccountId) -> Option<u32> {
        self.shards[get_freeze_shard_index(account)].get_slot(account)
    }

    /// Applies `changes` in order, with at most 22 hashes for each and 78 for the call.
    ///
    /// # Panics
    ///
    /// If a shard would hold more than [`FREEZE_TREE_CAPACITY`](super::FREEZE_TREE_CAPACITY) accounts.
    pub fn apply(&mut self, changes: &[FreezeChange]) {
        let mut shard_changes = BTreeMap::<_, Vec<_>>::new();
        for change in changes {
            shard_changes.entry(change.get_shard_index()).or_default().push(*change);
        }
        let shards = self.shards.iter_mut().enumerate();
        let tasks: Vec<_> = shards.filter_map(|(index, shard)| Some((shard, shard_changes.remove(&index)?))).collect();
        tasks.into_par_iter().for_each(|(shard, changes)| Arc::make_mut(shard).apply(&changes));

        self.summary = summarize_shards(self.version() + changes.len() as u64, &self.shards);
        self.root = self.summary.compute_root();
        self.recent_changes.extend(&changes[changes.len().saturating_sub(MAX_RECENT_CHANGES)..]);
        self.recent_changes.drain(..self.recent_changes.len().saturating_sub(MAX_RECENT_CHANGES));
    }

    /// Returns the gap of `account`, or `None` if the account is frozen.
    pub fn find_gap(&self, account: &AccountId) -> Option<GapWitness> {
        self.shards[get_freeze_shard_index(account)].find_gap(account, &self.summary)
    }

    /// Returns the summary and the changes that followed `since_version`.
    pub fn get_update(&self, since_version: u64) -> FreezeUpdate {
        let first_index = (self.version().checked_sub(since_version))
            .and_then(|change_count| (self.recent_changes.len() as u64).checked_sub(change_count));
        let changes = first_index.map(|index| self.recent_changes.range(index as usize..).copied().collect());
        FreezeUpdate { summary: self.summary.clone(), changes }
    }

    /// Returns the summary and up to `shard_count` shards, starting at `first_shard`. To bound the response, it
    /// adds no further shard once it holds [`MAX_EXCERPT_ACCOUNTS`] accounts.
    pub fn get_excerpt(&self, first_shard: usize, shard_count: usize) -> FreezeExcerpt {
        let mut shards = Vec::new();
        let mut account_count = 0;
        for shard in self.shards.iter().skip(first_shard).take(shard_count) {
            if account_count < MAX_EXCERPT_ACCOUNTS {
                account_count += shard.account_count();
                shards.push(shard.list_slots());
            }
        }
        FreezeExcerpt { summary: self.summary.clone(), shards }
    }
}

fn summarize_shards(version: u64, shards: &[Arc<FreezeShard>]) -> FreezeSummary {
    FreezeSummary {
        version,
        account_count: shards.iter().map(|shard| shard.account_count() as u64).sum(),
        shard_roots: Box::new(std::array::from_fn(|index| shards[index].root())),
    }
}
