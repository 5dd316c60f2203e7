//! The generator's copy of the freeze list, and the roots under which each account was frozen.

use anyhow::{Result, ensure};
use foldhash::HashMap;
use itertools::{EitherOrBoth, Itertools};
use rayon::prelude::*;
use septet_crypto::{
    AccountId, FREEZE_SHARD_COUNT, FreezeChange, FreezeRoot, FreezeShard, FreezeSummary, FreezeTree, Restriction,
    ShardEntry, ShardSlots, get_freeze_shard_index,
};
use std::ops::Range;

/// A copy of the list that hashes only what has changed. Between two certified roots, its shards may differ in version.
pub(super) struct FreezeList {
    /// The version of the last summary that all shards matched.
    pub version: u64,
    shards: Vec<FreezeShard>,
    /// The accounts that may have changed since that summary.
    changed_accounts: Vec<AccountId>,
}

impl Default for FreezeList {
    fn default() -> Self {
        let create_shard = |index| FreezeShard::restore(index, &[]).expect("an empty shard has no invalid slot");
        Self { version: 0, shards: (0..FREEZE_SHARD_COUNT).map(create_shard).collect(), changed_accounts: Vec::new() }
    }
}

impl FreezeList {
    /// Applies unverified `changes`.
    pub fn apply_changes(&mut self, changes: &[FreezeChange]) {
        let changes_by_shard = changes.iter().copied().into_group_map_by(FreezeChange::get_shard_index);
        let shards = self.shards.par_iter_mut().enumerate();
        shards.for_each(|(index, shard)| changes_by_shard.get(&index).into_iter().for_each(|own| shard.apply(own)));
        self.changed_accounts.extend(changes.iter().map(FreezeChange::get_account));
    }

    /// Replaces the shards from `first_index` on with the unverified `contents`.
    pub fn replace_shards(&mut self, first_index: usize, contents: &[ShardSlots]) -> Result<()> {
        let replace_shard = |((index, shard), slots): ((usize, &mut FreezeShard), &ShardSlots)| {
            let changes = list_changes(&shard.list_slots(), slots);
            shard.apply(&changes);
            // The difference does not give the slots if freezes and unfreezes have alternated.
            let restored = (shard.list_slots() != *slots).then(|| FreezeShard::restore(index, slots));
            (changes, restored.map_or(Ok(()), |result| result.map(|restored| *shard = restored)))
        };
        let shards = self.shards.par_iter_mut().enumerate().skip(first_index);
        let (changes, results): (Vec<_>, Vec<_>) = shards.zip(contents).map(replace_shard).unzip();
        self.changed_accounts.extend(changes.iter().flatten().map(FreezeChange::get_account));
        Ok(results.into_iter().collect::<Result<_, _>>()?)
    }

    /// Returns the first run of consecutive shards, from `first_index` on, that differ from `summary`.
    pub fn find_outdated_shards(&self, summary: &FreezeSummary, first_index: usize) -> Option<Range<usize>> {
        let is_outdated = |index: &usize| self.shards[*index].root() != summary.shard_roots[*index];
        let start = (first_index..FREEZE_SHARD_COUNT).find(is_outdated)?;
        Some(start..start + (start..FREEZE_SHARD_COUNT).take_while(is_outdated).count())
    }

    /// Checks that the list is that of `summary`, and returns whether each changed account is frozen in it.
    pub fn take_changes(&mut self, summary: &FreezeSummary) -> Result<Vec<(AccountId, bool)>> {
        let outdated = self.find_outdated_shards(summary, 0);
        ensure!(outdated.is_none(), "freeze shards {outdated:?} differ from the certified ones");
        self.version = summary.version;
        let is_frozen =
            |account| self.shards[get_freeze_shard_index(&account)].get_restriction(&account) == Restriction::Frozen;
        Ok(self.changed_accounts.drain(..).map(|account| (account, is_frozen(account))).collect())
    }
}

/// Returns the removals, and then the other changes by slot, that lead from `old` to `new`. Both are sorted by account.
fn list_changes(old: &ShardSlots, new: &ShardSlots) -> Vec<FreezeChange> {
    let pairs = old.iter().merge_join_by(new, |left, right| left.account.cmp(&right.account));
    let changes = pairs.filter_map(|pair| match pair {
        EitherOrBoth::Left(entry) => Some((0, FreezeChange::Unfreeze(entry.account))),
        EitherOrBoth::Both(old, new) if old.held == new.held => None,
        EitherOrBoth::Right(&ShardEntry { account, slot, held })
        | EitherOrBoth::Both(_, &ShardEntry { account, slot, held }) => {
            Some((slot, FreezeChange::new(account, held.map_or(Restriction::Frozen, Restriction::Held))))
        }
    });
    changes.sorted_by_key(|(slot, _)| *slot).map(|(_, change)| change).collect()
}

/// The certified freeze roots, each with the time from which it is known. The first is that of the empty list.
pub(super) struct FreezeHistory {
    roots: Vec<(u64, FreezeRoot)>,
    /// For each account, the maximal ranges of indexes into `roots` under which it is frozen.
    frozen_ranges: HashMap<AccountId, Vec<Range<usize>>>,
}

impl Default for FreezeHistory {
    fn default() -> Self {
        Self { roots: vec![(0, FreezeTree::default().root())], frozen_ranges: HashMap::default() }
    }
}

impl FreezeHistory {
    /// Adds `root`, which is known from `time_us`, with the result of [`FreezeList::take_changes`].
    pub fn add_root(&mut self, time_us: u64, root: FreezeRoot, changes: &[(AccountId, bool)]) {
        let index = self.roots.len();
        self.roots.push((time_us, root));
        for &(account, is_frozen) in changes {
            let ranges = self.frozen_ranges.entry(account).or_default();
            match (ranges.last_mut().filter(|range| range.end == usize::MAX), is_frozen) {
                (None, true) => ranges.push(index..usize::MAX),
                (Some(range), false) => range.end = index,
                _ => {}
            }
        }
    }

    pub fn has_been_frozen(&self, account: &AccountId) -> bool {
        self.frozen_ranges.get(account).is_some_and(|ranges| !ranges.is_empty())
    }

    pub fn get_newest_root(&self) -> FreezeRoot {
        self.roots[self.roots.len() - 1].1
    }

    /// Returns the newest root that is known at `time_us` and does not cover `account`, and whether a later one does.
    pub fn find_usable_root(&self, account: &AccountId, time_us: u64) -> (FreezeRoot, bool) {
        let index = self.roots.partition_point(|(known_us, _)| *known_us <= time_us) - 1;
        let range = self.frozen_ranges.get(account).into_iter().flatten().find(|range| range.contains(&index));
        (self.roots[range.map_or(index, |range| range.start - 1)].1, range.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base_state::get_account;

    fn create_changes(indexes: Range<u32>, create_change: fn(AccountId) -> FreezeChange) -> Vec<FreezeChange> {
        indexes.map(get_account).map(create_change).collect()
    }

    #[test]
    fn follows_changes_and_replaced_shards() {
        let (mut tree, mut list, mut history) =
            (FreezeTree::default(), FreezeList::default(), FreezeHistory::default());
        let mut roots = vec![tree.root()];
        let alternating =
            [create_changes(2_000..3_000, FreezeChange::Freeze), create_changes(0..500, FreezeChange::Unfreeze)];
        for (changes, has_changes) in [
            (create_changes(0..1_000, FreezeChange::Freeze), true),
            (create_changes(1_000..1_003, FreezeChange::Freeze), false),
            (alternating.concat(), false),
            (create_changes(0..1, FreezeChange::Freeze), true),
        ] {
            tree.apply(&changes);
            let summary = tree.get_update(0).summary;
            assert!(list.take_changes(&summary).is_err());
            if has_changes {
                list.apply_changes(&changes);
            }
            let mut replaced_count = 0;
            while let Some(indexes) = list.find_outdated_shards(&summary, 0) {
                list.replace_shards(indexes.start, &tree.get_excerpt(indexes.start, indexes.len()).shards).unwrap();
                replaced_count += indexes.len();
            }
            let changed_count = changes.iter().map(FreezeChange::get_shard_index).unique().count();
            assert_eq!(replaced_count, if has_changes { 0 } else { changed_count });
            history.add_root(10 * roots.len() as u64, tree.root(), &list.take_changes(&summary).unwrap());
            roots.push(tree.root());
        }
        for (account_index, time_us, root_index, is_frozen) in [
            (0, 9, 0, false),
            (0, 29, 0, true),
            (0, 30, 3, false),
            (0, 40, 3, true),
            (1, 40, 4, false),
            (999, 40, 0, true),
            (1_002, 40, 1, true),
            (2_999, 40, 2, true),
            (3_000, 40, 4, false),
        ] {
            assert_eq!(history.find_usable_root(&get_account(account_index), time_us), (roots[root_index], is_frozen));
        }
    }

    #[test]
    fn forgets_the_changes_of_a_lying_bank() {
        let (mut tree, mut list) = (FreezeTree::default(), FreezeList::default());
        tree.apply(&create_changes(0..1, FreezeChange::Freeze));
        let excerpt = tree.get_excerpt(0, FREEZE_SHARD_COUNT);
        list.apply_changes(&create_changes(1..2, FreezeChange::Freeze));
        assert!(list.take_changes(&excerpt.summary).is_err());
        list.replace_shards(0, &excerpt.shards).unwrap();
        let changes = list.take_changes(&excerpt.summary).unwrap();
        assert_eq!(Vec::from_iter(changes.into_iter().filter(|(_, is_frozen)| *is_frozen)), [(get_account(0), true)]);
    }
}
