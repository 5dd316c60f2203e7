//! Compaction. In the low levels, the oldest [`FANOUT`] runs of a partition become runs of the next level.
//!
//! Runs that leave those levels are merged with the **lower tier** of their keys, whose level follows from its size. A run
//! of that tier that reaches [`TRANSIT_LEVEL`] is merged with the **upper tier** of its keys. A key therefore has at most
//! two runs without a filter, and the runs that leave the low levels never rewrite more than 34 billion keys.

use super::{
    Index, IndexEntry, Key, KeyKind, Partition, RunChange, RunDescriptor, RunSource,
    partition::{FANOUT, LAST_UNPARTITIONED_LEVEL},
    run::{Run, merge_entries},
    run_set::RunSet,
};
use crate::error::{Result, StoreError};
use itertools::Itertools;
use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

/// The level of over 34 billion keys, in 4,096 partitions. The upper tier has the levels above it.
const TRANSIT_LEVEL: u8 = if cfg!(test) { 7 } else { 9 };

/// The source levels of the merges that take seconds at most.
pub(crate) const SMALL_LEVELS: RangeInclusive<u8> = 0..=LAST_UNPARTITIONED_LEVEL - 1;
/// The source levels of all other merges.
pub(crate) const LARGE_LEVELS: RangeInclusive<u8> = LAST_UNPARTITIONED_LEVEL..=TRANSIT_LEVEL;
pub(crate) const ALL_LEVELS: RangeInclusive<u8> = 0..=TRANSIT_LEVEL;

struct MergePlan {
    inputs: Vec<Arc<Run>>,
    output_level: u8,
    /// The expected number of entries in each output run.
    run_entry_count: u64,
}

impl MergePlan {
    /// Claims all inputs or none. Only a merge without a result releases them, so no run is merged twice.
    fn claim_inputs(&self) -> bool {
        let claimed_count = self.inputs.iter().take_while(|run| !run.is_claimed.swap(true, Ordering::AcqRel)).count();
        if claimed_count < self.inputs.len() {
            release_runs(&self.inputs[..claimed_count]);
        }
        claimed_count == self.inputs.len()
    }
}

fn release_runs(runs: &[Arc<Run>]) {
    runs.iter().for_each(|run| run.is_claimed.store(false, Ordering::Release));
}

impl Index {
    /// Merges the runs of the lowest due partition within `levels` that no other thread merges. The caller must apply the
    /// result. Returns `None` if there is no such partition, or if `is_cancelled` becomes true.
    ///
    /// A damaged input postpones the merge until its repair. The next start removes the incomplete outputs.
    pub fn merge_runs_from(&self, levels: RangeInclusive<u8>, is_cancelled: &AtomicBool) -> Result<Option<RunChange>> {
        let runs = self.contents.read().runs.clone();
        let Some(plan) = self.list_plans(&runs, levels).find(MergePlan::claim_inputs) else { return Ok(None) };
        drop(runs);
        let result = self.execute_plan(&plan, is_cancelled);
        if !matches!(result, Ok(Some(_))) {
            release_runs(&plan.inputs);
        }
        result
    }

    fn execute_plan(&self, plan: &MergePlan, is_cancelled: &AtomicBool) -> Result<Option<RunChange>> {
        let outputs = merge_entries(plan.inputs.iter(), 0..=Key::MAX, Vec::new(), |entries| {
            self.write_runs(plan, entries.take_while(|_| !is_cancelled.load(Ordering::Relaxed)))
        });
        let outputs = match outputs {
            Err(StoreError::DamagedIndex { .. }) => return Ok(None),
            outputs => outputs??,
        };
        if is_cancelled.load(Ordering::Relaxed) {
            return Ok(None);
        }
        let source = RunSource::Runs(plan.inputs.iter().map(|run| run.descriptor.clone()).collect());
        Ok(Some(RunChange { added: self.open_runs(outputs)?, source }))
    }

    /// Returns whether [`Self::merge_runs_from`] has work within `levels`.
    pub fn has_due_merge(&self, levels: RangeInclusive<u8>) -> bool {
        let runs = self.contents.read().runs.clone();
        self.list_plans(&runs, levels).next().is_some()
    }

    fn list_plans(&self, runs: &RunSet, levels: RangeInclusive<u8>) -> impl Iterator<Item = MergePlan> {
        let partitions = runs.list_partitions(levels, 0..=Key::MAX);
        partitions.filter_map(|(&source, own_runs)| self.plan_merge(runs, source, own_runs))
    }

    fn plan_merge(&self, runs: &RunSet, source: Partition, own_runs: &[Arc<Run>]) -> Option<MergePlan> {
        let is_unique = self.key_kind == KeyKind::Unique;
        if !is_unique && source.level >= LAST_UNPARTITIONED_LEVEL {
            return None;
        }
        // The highest level with filters belongs to the lower tier, so a small ledger has a filter for every key.
        let (own_runs, target_levels) = match source.level {
            TRANSIT_LEVEL => (own_runs, Some(TRANSIT_LEVEL + 1..=u8::MAX)),
            level if is_unique && level + 1 >= self.max_filtered_level => {
                (own_runs.get(..FANOUT)?, Some(level + 1..=TRANSIT_LEVEL - 1))
            }
            _ => (own_runs.get(..FANOUT)?, None),
        };
        let targets =
            target_levels.iter().flat_map(|levels| runs.list_partitions(levels.clone(), source.get_key_range()));
        let inputs = Vec::from_iter(own_runs.iter().chain(targets.flat_map(|(_, runs)| runs)).cloned());
        if inputs.iter().any(|run| run.is_damaged() || run.is_claimed.load(Ordering::Acquire)) {
            return None;
        }
        // The size of the inputs, as if they were a sample of the whole key space.
        let key_count = inputs.iter().map(|run| run.descriptor.entry_count).sum::<u64>() << source.get_prefix_bits();
        let output_level = match target_levels {
            Some(_) => Partition::find_level(source.level + 1, key_count),
            None => source.level + 1,
        };
        let run_entry_count = key_count >> Partition::for_key(output_level, 0).get_prefix_bits();
        Some(MergePlan { inputs, output_level, run_entry_count })
    }

    fn write_runs(&self, plan: &MergePlan, entries: impl Iterator<Item = IndexEntry>) -> Result<Vec<RunDescriptor>> {
        let mut descriptors = Vec::new();
        let mut entries = entries.peekable();
        while let Some(first) = entries.peek() {
            let partition = Partition::for_key(plan.output_level, first.key);
            let last_key = *partition.get_key_range().end();
            let mut writer = self.create_run(partition, plan.run_entry_count)?;
            entries.peeking_take_while(|entry| entry.key <= last_key).try_for_each(|entry| writer.push(entry))?;
            descriptors.push(writer.finish()?);
        }
        Ok(descriptors)
    }
}
