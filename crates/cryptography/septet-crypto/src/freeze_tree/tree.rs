//! The whole freeze tree, as a bank keeps it in memory.

use super::{
    FREEZE_SHARD_COUNT, FREEZE_TREE_CAPACITY, FreezeChange, FreezeExcerpt, FreezeShard, FreezeSummary, FreezeUpdate,
    GapWitness, HoldWitness, MAX_EXCERPT_ACCOUNTS, Restriction, ShardEntry, ShardSlots, chunks::ChangeLog,
    get_freeze_shard_index,
};
use crate::{AccountId, DecodeError, FreezeRoot};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Most changes in one response: about as many bytes as two shards of a list of a million accounts.
const MAX_LISTED_CHANGES: usize = 8192;

/// The frozen and held accounts, and the tree of their gaps and floors. A clone shares the shards until they change.
#[derive(Clone, Debug)]
pub struct FreezeTree {
    shards: Vec<Arc<FreezeShard>>,
    summary: FreezeSummary,
    root: FreezeRoot,
    recent_changes: ChangeLog,
}

impl Default for FreezeTree {
    fn default() -> Self {
        Self::restore(0, []).expect("an empty list has no invalid slot")
    }
}

impl FreezeTree {
    /// Rebuilds a tree from its [`version`](Self::version) and its [entries](Self::list_entries).
    pub fn restore(version: u64, entries: impl IntoIterator<Item = ShardEntry>) -> Result<Self, DecodeError> {
        let mut shard_slots = vec![Vec::new(); FREEZE_SHARD_COUNT];
        for entry in entries {
            shard_slots[get_freeze_shard_index(&entry.account)].push(entry);
        }
        let shards =
            shard_slots.par_iter().enumerate().map(|(index, slots)| FreezeShard::restore(index, slots).map(Arc::new));
        let shards: Vec<_> = shards.collect::<Result<_, _>>()?;
        let summary = summarize_shards(version, &shards);
        Ok(Self { shards, root: summary.compute_root(), summary, recent_changes: ChangeLog::default() })
    }

    /// Returns the root.
    pub fn root(&self) -> FreezeRoot {
        self.root
    }

    /// Returns the number of changes ever applied.
    pub fn version(&self) -> u64 {
        self.summary.version
    }

    /// Returns the number of frozen or held accounts.
    pub fn account_count(&self) -> u64 {
        self.summary.account_count
    }

    /// Returns the shards in order.
    pub fn list_shards(&self) -> impl Iterator<Item = &FreezeShard> {
        self.shards.iter().map(Arc::as_ref)
    }

    /// Returns the frozen and held accounts in ascending order.
    pub fn list_entries(&self) -> impl Iterator<Item = ShardEntry> {
        self.list_shards().flat_map(FreezeShard::list_slots)
    }

    /// Returns what the tree records of `account`.
    pub fn get_restriction(&self, account: &AccountId) -> Restriction {
        self.shards[get_freeze_shard_index(account)].get_restriction(account)
    }

    /// Returns the slot of `account` within its shard if the account is frozen or held.
    pub fn get_slot(&self, account: &AccountId) -> Option<u32> {
        self.shards[get_freeze_shard_index(account)].get_slot(account)
    }

    /// Applies `changes` in order, with at most 32 hashes for each and 78 for the call.
    ///
    /// # Panics
    ///
    /// If a shard would hold more than [`FREEZE_TREE_CAPACITY`] accounts.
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
        self.recent_changes.append(changes);
    }

    /// Returns whether [`Self::apply`] can apply `changes` without a panic.
    pub fn has_capacity_for(&self, changes: &[FreezeChange]) -> bool {
        let mut counts = Vec::from_iter(self.list_shards().map(FreezeShard::account_count));
        let mut listed = BTreeMap::new();
        changes.iter().all(|change| {
            let (account, is_listed) = (change.get_account(), !matches!(change, FreezeChange::Unfreeze(_)));
            let was_listed = listed.insert(account, is_listed).unwrap_or_else(|| self.get_slot(&account).is_some());
            let count = &mut counts[change.get_shard_index()];
            *count = *count + usize::from(is_listed) - usize::from(was_listed);
            *count <= FREEZE_TREE_CAPACITY
        })
    }

    /// Replaces the shards from `first_shard` on with `contents`, sets the version, and forgets the earlier changes.
    pub fn replace_shards(
        &mut self,
        version: u64,
        first_shard: usize,
        contents: &[ShardSlots],
    ) -> Result<(), DecodeError> {
        let shards = self.shards.par_iter_mut().enumerate().skip(first_shard).zip(contents);
        let result = shards
            .try_for_each(|((index, shard), slots)| FreezeShard::restore(index, slots).map(|new| *shard = new.into()));
        self.summary = summarize_shards(version, &self.shards);
        (self.root, self.recent_changes) = (self.summary.compute_root(), ChangeLog::default());
        result
    }

    /// Returns the gap of `account`, or `None` if the account is frozen or held.
    pub fn find_gap(&self, account: &AccountId) -> Option<GapWitness> {
        self.shards[get_freeze_shard_index(account)].find_gap(account, &self.summary)
    }

    /// Returns the hold leaf of `account`, or `None` unless the account is held and not frozen.
    pub fn find_hold(&self, account: &AccountId) -> Option<HoldWitness> {
        self.shards[get_freeze_shard_index(account)].find_hold(account, &self.summary)
    }

    /// Returns the summary, and the changes that followed `since_version` if one response can hold them all.
    pub fn get_update(&self, since_version: u64) -> FreezeUpdate {
        let is_short = self.version().saturating_sub(since_version) <= MAX_LISTED_CHANGES as u64;
        let changes = is_short.then(|| self.list_changes(since_version)).flatten();
        FreezeUpdate { summary: self.summary.clone(), changes }
    }

    /// Returns the first page of the changes that followed `since_version`, or `None` if the tree no longer has them.
    pub fn list_changes(&self, since_version: u64) -> Option<Vec<FreezeChange>> {
        let changes = self.recent_changes.list_last(self.version().checked_sub(since_version)?)?;
        Some(changes.take(MAX_LISTED_CHANGES).collect())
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
