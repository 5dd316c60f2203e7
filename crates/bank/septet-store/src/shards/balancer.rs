//! One pass that makes the shards follow the ledger and the operator's list of machines.
//!
//! A pass keeps no state besides the [`ShardMap`], so a crash at any point only repeats it.

use super::{
    map::{Placement, SHARD_COPY_COUNT, SHARD_COUNT, ShardMap, assign_machines, get_shard_keys},
    messages::{MachineStatus, Refusal, Request, Response},
    upload::Uploader,
};
use crate::{
    error::{Result, StoreError},
    index::RunImport,
    priority::run_with_low_priority,
    tables::Tables,
};
use itertools::Itertools as _;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering},
    thread,
    time::Duration,
};

/// The number of shards that are updated at once, unless the store runs without background threads.
const THREAD_COUNT: usize = 8;

/// A pass waits this long for the running merges, and otherwise leaves the eviction to the next one.
const MERGE_TIMEOUT: Duration = Duration::from_millis(100);

/// The outcome of one pass over the shards.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardReport {
    /// The list of machines that the pass has followed.
    pub machines: Vec<String>,
    /// The number of shards that are not where that list puts them, with all keys up to the store's last snapshot.
    /// At 0, the store needs no machine outside the list.
    pub incomplete_shard_count: usize,
    /// The number of keys that the shards hold.
    pub sharded_key_count: u64,
    /// The number of keys in the validator's runs.
    pub local_key_count: u64,
    /// What has kept shards incomplete, at most once for each machine.
    pub problems: Vec<String>,
}

/// A machine, and why it lacks a shard.
type Problem = (String, Refusal);

/// Runs one pass. It fails only if the store cannot write.
pub(crate) fn balance_shards(tables: &Tables, is_cancelled: &AtomicBool) -> Result<()> {
    let Some(link) = tables.keys.shards.link.as_deref() else { return Ok(()) };
    let _guard = tables.keys.shards.pass_lock.lock();
    let Some(machines) = link.list_machines() else { return Ok(()) };
    let mut report = ShardReport { machines, ..ShardReport::default() };
    if report.machines.is_empty() {
        match move_keys_back(tables, is_cancelled) {
            Err(error @ StoreError::ShardUnavailable { .. }) => report.problems.push(error.to_string()),
            result => result?,
        }
        report.incomplete_shard_count = if tables.keys.shards.get_map().is_sharded() { SHARD_COUNT } else { 0 };
    } else {
        let uploader = Uploader { index: &tables.keys, link, is_cancelled };
        let value_count = tables.count_key_values(tables.get_fixed_checkpoint().entry_count);
        distribute_keys(tables, &uploader, [value_count; SHARD_COUNT], &mut report)?;
    }
    if !is_cancelled.load(Ordering::Relaxed) {
        report.sharded_key_count = count_keys(&tables.keys.shards.get_map());
        report.local_key_count = tables.keys.list_runs().iter().map(|run| run.entry_count).sum();
        metrics::gauge!("septet_incomplete_shards").set(report.incomplete_shard_count as f64);
        metrics::gauge!("septet_sharded_keys").set(report.sharded_key_count as f64);
        link.record_report(report);
    }
    Ok(())
}

fn count_keys(map: &ShardMap) -> u64 {
    (0..SHARD_COUNT).map(|shard| map.get_version(shard).key_count).sum()
}

/// Extends each shard to its number in `value_counts`, on the machines of `report`.
pub(super) fn distribute_keys(
    tables: &Tables,
    uploader: &Uploader,
    value_counts: [u64; SHARD_COUNT],
    report: &mut ShardReport,
) -> Result<()> {
    let old_map = tables.keys.shards.get_map();
    let pass = Pass {
        uploader,
        value_counts,
        statuses: fetch_statuses(uploader, &report.machines),
        assignment: assign_machines(&report.machines),
        refill_locks: report.machines.iter().map(|machine| (machine.clone(), Mutex::default())).collect(),
        map: &old_map,
    };
    let outcomes = pass.update_shards(tables.keys.shards.is_parallel);
    let map = ShardMap(Some(Box::new(std::array::from_fn(|shard| outcomes[shard].0.clone()))));
    commit_map(tables, map)?;

    for (shard, (placement, problems)) in outcomes.iter().enumerate() {
        report.incomplete_shard_count += usize::from(!problems.is_empty());
        for (machine, status) in pass.statuses.iter().filter(|_| problems.is_empty()) {
            if status.as_ref().is_ok_and(|status| status.copies[shard].is_some())
                && !placement.machines.contains(machine)
            {
                // The next pass repeats a removal that has failed.
                _ = uploader.run_command(machine, Request::Remove { shard: shard as u8 });
            }
        }
    }
    let problems = outcomes.iter().flat_map(|(_, problems)| problems).unique_by(|(machine, _)| machine);
    report.problems = problems.map(|(machine, refusal)| format!("{machine}: {refusal}")).collect();
    Ok(())
}

fn fetch_statuses(uploader: &Uploader, machines: &[String]) -> BTreeMap<String, Result<MachineStatus, Refusal>> {
    let responses = uploader.call_machines(&Vec::from_iter(machines.iter().map(String::as_str)), Request::GetStatus);
    let mut instances = BTreeMap::new();
    let check_response = |(machine, response): (&String, Response)| {
        let status = match response {
            Response::Status(status) => match instances.insert(status.instance_id, machine.clone()) {
                Some(other) => Err(Refusal::Failed(format!("it is the same process as {other}"))),
                None => Ok(status),
            },
            response => Err(response.into_refusal()),
        };
        if status.is_ok() {
            uploader.index.shards.health.lock().record_response(machine);
        }
        (machine.clone(), status)
    };
    machines.iter().zip(responses).map(check_response).collect()
}

struct Pass<'a> {
    uploader: &'a Uploader<'a>,
    map: &'a ShardMap,
    value_counts: [u64; SHARD_COUNT],
    statuses: BTreeMap<String, Result<MachineStatus, Refusal>>,
    assignment: Vec<Vec<String>>,
    /// A machine receives one missing copy at a time, so that a refill takes about one core and one disk write.
    refill_locks: BTreeMap<String, Mutex<()>>,
}

impl Pass<'_> {
    /// Returns the outcomes in the order of the shards.
    fn update_shards(&self, is_parallel: bool) -> Vec<(Placement, Vec<Problem>)> {
        let (next_shard, outcomes) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
        let run_updates = || {
            while let shard @ ..SHARD_COUNT = next_shard.fetch_add(1, Ordering::Relaxed) {
                let outcome = self.update_shard(shard);
                outcomes.lock().insert(shard, outcome);
            }
        };
        if is_parallel {
            run_with_low_priority(|| {
                thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| drop(scope.spawn(run_updates))))
            });
        } else {
            run_updates();
        }
        outcomes.into_inner().into_values().collect()
    }

    /// Gives the assigned machines the shard's present version, and then the next one. A version becomes the shard's
    /// only once both hold it, so the validator keeps the keys that would have a single copy.
    fn update_shard(&self, shard: usize) -> (Placement, Vec<Problem>) {
        let (version, machines) = (self.map.get_version(shard), &self.assignment[shard]);
        let mut placement = Placement { version, machines: self.map.get_machines(shard).to_vec() };
        let (mut copies, mut problems) = (Vec::new(), Vec::new());
        for machine in machines {
            let result = self.statuses[machine].as_ref().map_err(Refusal::clone).and_then(|status| {
                let mut copy = status.copies[shard].unwrap_or_default();
                let needs_refill = copy.is_damaged || copy.version != version;
                let _guard = needs_refill.then(|| self.refill_locks[machine].lock());
                self.uploader.update_copy(machine, shard, &mut copy, version).map(|()| copy)
            });
            match result {
                Ok(copy) => {
                    self.uploader.index.shards.health.lock().set_refusal(machine, shard, false);
                    copies.push((machine, copy));
                    placement.machines.extend((!placement.machines.contains(machine)).then(|| machine.clone()));
                }
                Err(refusal) => problems.push((machine.clone(), refusal)),
            }
        }
        if machines.len() < SHARD_COPY_COUNT {
            let cause = format!("it is the only machine, expected at least {SHARD_COPY_COUNT}");
            problems.push((machines[0].clone(), Refusal::Failed(cause)));
        }
        if !problems.is_empty() {
            return (placement, problems);
        }
        placement.machines = machines.clone();
        if version.value_count < self.value_counts[shard] {
            let next_version = self.uploader.compute_version(shard, version, self.value_counts[shard]);
            let result =
                next_version.map_err(|refusal| ("the validator".to_owned(), refusal)).and_then(|next_version| {
                    for (machine, copy) in &mut copies {
                        let result = self.uploader.update_copy(machine, shard, copy, next_version);
                        result.map_err(|refusal| (machine.clone(), refusal))?;
                    }
                    Ok(next_version)
                });
            match result {
                Ok(next_version) => placement.version = next_version,
                Err(problem) => problems.push(problem),
            }
        }
        (placement, problems)
    }
}

/// Writes `map` to the manifest, and drops the local runs that it covers.
fn commit_map(tables: &Tables, map: ShardMap) -> Result<()> {
    let (index, value_count) = (&tables.keys, map.count_common_values());
    let is_new = map != *index.shards.get_map();
    if is_new {
        index.shards.set_map(map);
    }
    let guard = index.plan_eviction(value_count).and_then(|_| index.merge_lock.try_write_for(MERGE_TIMEOUT));
    let eviction = guard.as_ref().and_then(|_| index.plan_eviction(value_count));
    if is_new || eviction.is_some() {
        tables.commit_changes(None, Vec::from_iter(eviction.map(|change| (index, change))))?;
    }
    Ok(())
}

/// Downloads the keys that the local runs lack, and then empties the map.
fn move_keys_back(tables: &Tables, is_cancelled: &AtomicBool) -> Result<()> {
    let (index, map) = (&tables.keys, tables.keys.shards.get_map());
    // An install that has uploaded keys must end first.
    if !map.is_sharded() || map.is_ahead_of(tables.count_snapshot_values()) {
        return Ok(());
    }
    let (runs, mut import) = (index.list_runs(), RunImport::new(index, count_keys(&map)));
    let scan_missing_entries = |keys| {
        let own_runs = runs.iter().filter(|run| run.partition.overlaps(&keys));
        let first_local_value = own_runs.map(|run| run.value_range.start).min().unwrap_or(u64::MAX);
        index.shards.scan_entries(&map, keys, 0..first_local_value)
    };
    for page in (0..SHARD_COUNT).map(get_shard_keys).flat_map(scan_missing_entries) {
        if is_cancelled.load(Ordering::Relaxed) {
            return Ok(());
        }
        page?.into_iter().try_for_each(|entry| import.push_entry(index, entry))?;
    }
    tables.commit_changes(None, vec![(index, import.finish_runs(index)?)])?;
    index.shards.set_map(ShardMap::default());
    tables.commit_changes(None, Vec::new())
}
