//! Downloads the freeze list from a bank.

use std::sync::Arc;

use anyhow::{Result, ensure};
use septet_api::ApiClient;
use septet_crypto::{FREEZE_SHARD_COUNT, FREEZE_TREE_CAPACITY, FreezeRoot, FreezeTree};
use septet_ledger::view::{GetFreezeExcerpt, GetFreezeUpdate};
use tokio::task::spawn_blocking;

/// During a run of lifts, a bank's list can have this many changes beyond the checkpoint that it has just sent.
const MAX_LATER_CHANGES: usize = 256;

/// Returns the tree with `root`: from the changes since `previous` if the bank has them, and otherwise from all shards.
pub async fn fetch_freeze_tree(
    client: &ApiClient,
    previous: Option<Arc<FreezeTree>>,
    root: FreezeRoot,
) -> Result<FreezeTree> {
    let update = client
        .send_query(&GetFreezeUpdate { since_version: previous.as_ref().map_or(0, |tree| tree.version()) })
        .await?;
    let (version, is_same_list) = (update.summary.version, update.summary.compute_root() == root);
    // The tree adds to the version, which no checkpoint certifies.
    ensure!(version < u64::MAX / 2, "the freeze list has version {version}, which no ledger reaches");
    if let (Some(previous), Some(changes)) = (previous, update.changes)
        && previous.account_count() as usize + changes.len() <= FREEZE_TREE_CAPACITY
    {
        let apply_changes = move || {
            let mut tree = FreezeTree::clone(&previous);
            let uncertain_count = if is_same_list { 0 } else { changes.len().min(MAX_LATER_CHANGES) };
            let (certain_changes, last_changes) = changes.split_at(changes.len() - uncertain_count);
            tree.apply(certain_changes);
            for change in last_changes {
                if tree.root() == root {
                    break;
                }
                tree.apply(&[*change]);
            }
            tree
        };
        let tree = spawn_blocking(apply_changes).await?;
        if tree.root() == root {
            return Ok(tree);
        }
    }
    ensure!(is_same_list, "the bank's freeze list is not that of its checkpoint");
    let (mut slots, mut first_shard) = (Vec::new(), 0);
    while first_shard < FREEZE_SHARD_COUNT {
        let query =
            GetFreezeExcerpt { first_shard: first_shard as u8, shard_count: (FREEZE_SHARD_COUNT - first_shard) as u8 };
        let shards = client.send_query(&query).await?.shards;
        ensure!(!shards.is_empty(), "the bank has sent no freeze shard {first_shard}");
        first_shard += shards.len();
        slots.extend(shards.into_iter().flatten());
        ensure!(slots.len() <= FREEZE_TREE_CAPACITY, "the freeze list has over {FREEZE_TREE_CAPACITY} accounts");
    }
    let tree = spawn_blocking(move || FreezeTree::restore(version, slots)).await??;
    ensure!(tree.root() == root, "the freeze shards do not match the checkpoint");
    Ok(tree)
}
