//! Follows a bank's freeze list. It hashes only what has changed, and downloads a shard only if the bank lacks the changes.

use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use septet_api::ApiClient;
use septet_crypto::{FREEZE_SHARD_COUNT, FREEZE_TREE_CAPACITY, FreezeChange, FreezeRoot, FreezeSummary, FreezeTree};
use septet_ledger::view::{GetFreezeExcerpt, GetFreezeUpdate, ListFreezeChanges};
use tokio::task::spawn_blocking;

/// During a run of lifts, a bank's list can have this many changes beyond the checkpoint that it has just sent.
const MAX_LATER_CHANGES: usize = 256;
/// Most changes and accounts that a follower takes from its bank without a checkpoint that certifies them.
const MAX_UNCERTIFIED_COUNT: u64 = 1 << 21;

/// What a host has of one bank's freeze list.
#[derive(Default)]
pub struct FreezeFollower {
    /// The list as the bank has sent it, if that was newer than its checkpoint. The next call continues from it.
    uncertified_tree: Option<FreezeTree>,
    uncertified_count: u64,
}

impl FreezeFollower {
    /// Returns the tree with `root`, or `None` if the bank's list is already newer. `certified` is an earlier tree.
    pub async fn fetch_tree(
        &mut self,
        client: &ApiClient,
        certified: Option<&Arc<FreezeTree>>,
        root: FreezeRoot,
    ) -> Result<Option<FreezeTree>> {
        let certified = certified.map(|tree| FreezeTree::clone(tree)).unwrap_or_default();
        let mut tree =
            self.uncertified_tree.take().filter(|tree| tree.version() > certified.version()).unwrap_or(certified);
        if tree.root() != root {
            tree = self.update_tree(client, tree, root).await?;
        }
        if tree.root() == root {
            self.uncertified_count = 0;
            return Ok(Some(tree));
        }
        self.uncertified_tree = Some(tree);
        Ok(None)
    }

    /// Returns the tree with `root`, or else the bank's newest.
    async fn update_tree(&mut self, client: &ApiClient, mut tree: FreezeTree, root: FreezeRoot) -> Result<FreezeTree> {
        let update = client.send_query(&GetFreezeUpdate { since_version: tree.version() }).await?;
        let (summary, newest_root) = (&update.summary, update.summary.compute_root());
        let changes = match update.changes {
            Some(changes) => self.count_uncertified(changes.len() as u64).map(|()| Some(changes))?,
            None => self.fetch_changes(client, tree.version(), summary.version).await?,
        };
        if let Some(changes) = changes {
            tree = apply_changes(tree, changes, (newest_root != root).then_some(root)).await?;
            // The version of a list is not certified, so a bank may have given a false one to the earlier tree.
            if [root, newest_root].contains(&tree.root()) {
                return Ok(tree);
            }
        }
        ensure!(newest_root == root, "the bank's freeze list is not that of its checkpoint");
        self.download_shards(client, tree, summary).await
    }

    /// Returns the changes between two versions, or `None` if the bank lacks them.
    async fn fetch_changes(&mut self, client: &ApiClient, start: u64, end: u64) -> Result<Option<Vec<FreezeChange>>> {
        let Some(count) = end.checked_sub(start).filter(|&count| count <= MAX_UNCERTIFIED_COUNT) else {
            return Ok(None);
        };
        let mut changes = Vec::new();
        while (changes.len() as u64) < count {
            let page = client.send_query(&ListFreezeChanges { since_version: start + changes.len() as u64 }).await?;
            let Some(page) = page.filter(|page| !page.is_empty()) else { return Ok(None) };
            self.count_uncertified(page.len() as u64)?;
            changes.extend(page);
        }
        changes.truncate(count as usize);
        Ok(Some(changes))
    }

    /// Replaces the shards that differ from the `certified` summary, and follows the changes that the bank makes meanwhile.
    async fn download_shards(
        &mut self,
        client: &ApiClient,
        mut tree: FreezeTree,
        certified: &FreezeSummary,
    ) -> Result<FreezeTree> {
        // The tree adds to the version, which no checkpoint certifies.
        ensure!(certified.version < u64::MAX / 2, "the freeze list has a version that no ledger reaches");
        tree.replace_shards(certified.version, 0, &[])?;
        let (mut summary, mut next_shard) = (certified.clone(), 0);
        loop {
            let roots = Vec::from_iter(tree.list_shards().map(|shard| shard.root()));
            let is_outdated = |index: &usize| roots[*index] != summary.shard_roots[*index];
            let Some(first_shard) = (0..FREEZE_SHARD_COUNT).find(is_outdated) else { return Ok(tree) };
            ensure!(first_shard >= next_shard, "freeze shard {first_shard} does not match the bank's summary");
            let shard_count = (first_shard..FREEZE_SHARD_COUNT).take_while(is_outdated).count();
            let query = GetFreezeExcerpt { first_shard: first_shard as u8, shard_count: shard_count as u8 };
            let excerpt = client.send_query(&query).await?;
            ensure!((1..=shard_count).contains(&excerpt.shards.len()), "the bank has sent other shards than {query:?}");
            (summary, next_shard) = (excerpt.summary, first_shard + excerpt.shards.len());
            let changes = self.fetch_changes(client, tree.version(), summary.version).await?;
            tree = apply_changes(tree, changes.context("the bank lacks its newest freeze changes")?, None).await?;
            let replace_shards =
                move || tree.replace_shards(tree.version(), first_shard, &excerpt.shards).map(|()| tree);
            tree = spawn_blocking(replace_shards).await??;
            let shards = tree.list_shards().zip(&*certified.shard_roots).take(next_shard).skip(first_shard);
            let changed_shards = shards.filter(|(shard, root)| shard.root() != **root);
            self.count_uncertified(changed_shards.map(|(shard, _)| shard.account_count() as u64).sum())?;
        }
    }

    fn count_uncertified(&mut self, count: u64) -> Result<()> {
        self.uncertified_count += count;
        ensure!(self.uncertified_count <= MAX_UNCERTIFIED_COUNT, "no checkpoint certifies the bank's freeze list");
        Ok(())
    }
}

/// Applies `changes`, but none after the tree has reached `earlier_root` among the last [`MAX_LATER_CHANGES`].
async fn apply_changes(
    mut tree: FreezeTree,
    changes: Vec<FreezeChange>,
    earlier_root: Option<FreezeRoot>,
) -> Result<FreezeTree> {
    let apply_all = move || {
        let uncertain_count = earlier_root.map_or(0, |_| changes.len().min(MAX_LATER_CHANGES));
        let (certain_changes, last_changes) = changes.split_at(changes.len() - uncertain_count);
        ensure!(tree.has_capacity_for(&changes), "a freeze shard would have over {FREEZE_TREE_CAPACITY} accounts");
        tree.apply(certain_changes);
        for change in last_changes {
            if Some(tree.root()) == earlier_root {
                break;
            }
            tree.apply(&[*change]);
        }
        Ok(tree)
    };
    spawn_blocking(apply_all).await?
}
