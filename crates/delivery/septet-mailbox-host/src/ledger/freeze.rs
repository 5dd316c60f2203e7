//! Downloads the freeze list from a bank.

use std::sync::Arc;

use anyhow::{Result, ensure};
use septet_api::ApiClient;
use septet_crypto::{FREEZE_SHARD_COUNT, FREEZE_TREE_CAPACITY, FreezeRoot, FreezeTree};
use septet_ledger::view::{GetFreezeExcerpt, GetFreezeUpdate};
use tokio::task::spawn_blocking;

/// Returns the tree with `root`: from the changes since `previous` if the bank has them, and otherwise from all shards.
pub async fn fetch_freeze_tree(
    client: &ApiClient,
    previous: Option<Arc<FreezeTree>>,
    root: FreezeRoot,
) -> Result<FreezeTree> {
    let update = client
        .send_query(&GetFreezeUpdate { since_version: previous.as_ref().map_or(0, |tree| tree.version()) })
        .await?;
    let version = update.summary.version;
    ensure!(update.summary.compute_root() == root, "the bank's freeze list is not that of its checkpoint");
    // The tree adds to the version, which no checkpoint certifies.
    ensure!(version < u64::MAX / 2, "the freeze list has version {version}, which no ledger reaches");
    if let (Some(previous), Some(changes)) = (previous, update.changes)
        && previous.account_count() as usize + changes.len() <= FREEZE_TREE_CAPACITY
    {
        let apply_changes = move || {
            let mut tree = FreezeTree::clone(&previous);
            tree.apply(&changes);
            tree
        };
        let tree = spawn_blocking(apply_changes).await?;
        if tree.root() == root {
            return Ok(tree);
        }
    }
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
