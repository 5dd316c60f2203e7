//! Moves the runs of an install to the shards while it runs, so that the validator's disk need not hold the whole index.
//!
//! The shard map then covers entries above the store's height. Queries ignore them, and no block is executed before the
//! install ends. The install's record keeps listing the removed runs, which its commit leaves out.

use super::{
    SHARD_COUNT, ShardClient, ShardMap, ShardReport, balancer::distribute_keys, map::get_shard_keys, upload::Uploader,
};
use crate::{
    error::Result,
    index::{Index, KeyKind, Partition, RunDescriptor},
    tables::Tables,
};
use std::sync::atomic::AtomicBool;

/// The shards are uploaded once this many are complete, so the disk holds about an eighth of the keys at most.
const MIN_SHARD_COUNT: usize = 8;

/// The state of an install's downloads of keys.
pub(crate) struct InstallProgress {
    /// The number of values in the snapshot.
    pub value_count: u64,
    pub completed_runs: Vec<RunDescriptor>,
    pub missing_partitions: Vec<Partition>,
}

/// Uploads the shards whose keys the install has downloaded, and removes their runs. The keys of a shard
/// without two reachable machines stay on the disk.
///
/// `uploaded_count` is the number of downloaded shards at the install's last upload.
pub(crate) fn upload_installed_runs(
    tables: &Tables,
    uploaded_count: &mut usize,
    get_progress: impl FnOnce() -> InstallProgress,
) -> Result<()> {
    let shards = &tables.keys.shards;
    let Some(link) = shards.link.as_deref() else { return Ok(()) };
    let Some(machines) = link.list_machines().filter(|machines| !machines.is_empty()) else { return Ok(()) };
    let InstallProgress { value_count, mut completed_runs, missing_partitions } = get_progress();
    let is_downloaded = |shard| !missing_partitions.iter().any(|partition| partition.overlaps(&get_shard_keys(shard)));
    let downloaded_count = (0..SHARD_COUNT).filter(|&shard| is_downloaded(shard)).count();
    if downloaded_count < *uploaded_count + MIN_SHARD_COUNT {
        return Ok(());
    }
    *uploaded_count = downloaded_count;
    let _guard = shards.pass_lock.lock();
    let run_pass = |index, value_counts| {
        let mut report = ShardReport { machines: machines.clone(), ..ShardReport::default() };
        distribute_keys(
            tables,
            &Uploader { index, link, is_cancelled: &AtomicBool::new(false) },
            value_counts,
            &mut report,
        )
    };
    // The store's own runs go first, so that the remaining runs of each shard have no gap in their values.
    if !tables.keys.list_runs().is_empty() {
        run_pass(&tables.keys, [tables.count_snapshot_values(); SHARD_COUNT])?;
        if !tables.keys.list_runs().is_empty() {
            return Ok(());
        }
    }
    let old_map = shards.get_map();
    completed_runs.retain(|run| !old_map.covers_run(run));
    let index = Index::open(&tables.directory, "uploaded-keys", KeyKind::Unique, completed_runs.clone(), 0)?;
    let index = index.with_shards(ShardClient::new(shards.link.clone(), ShardMap::clone(&old_map), shards.is_parallel));
    run_pass(&index, std::array::from_fn(|shard| if is_downloaded(shard) { value_count } else { 0 }))?;
    let map = shards.get_map();
    let mut uploaded_runs = completed_runs.iter().filter(|run| map.covers_run(run));
    uploaded_runs.try_for_each(|run| tables.directory.remove_file(&run.file_name))
}
