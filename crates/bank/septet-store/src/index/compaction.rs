//! Compaction. Among the levels with filters, the oldest [`FANOUT`] runs of a partition become runs of the next level.
//!
//! Runs that leave those levels are merged with all higher runs of their keys. A key therefore has one run without a
//! filter, and a lookup reads one page however large the index is.

use super::{
    Index, IndexEntry, Key, KeyKind, Partition, RunChange, RunDescriptor, RunSource,
    partition::{FANOUT, LAST_UNPARTITIONED_LEVEL},
    run::{Run, merge_entries},
};
use crate::error::{Result, StoreError};
use itertools::Itertools;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

struct MergePlan {
    inputs: Vec<Arc<Run>>,
    output_level: u8,
    /// The expected number of entries in each output run.
    run_entry_count: u64,
}

impl Index {
    /// Merges the runs of the lowest full partition. Returns `None` if there is none or if `is_cancelled` becomes true.
    ///
    /// A damaged input postpones the merge until its repair. The next start removes the incomplete outputs.
    pub fn merge_runs(&self, is_cancelled: &AtomicBool) -> Result<Option<RunChange>> {
        let Some(plan) = self.plan_merge() else { return Ok(None) };
        let outputs = merge_entries(plan.inputs.iter(), 0..=Key::MAX, Vec::new(), |entries| {
            self.write_runs(&plan, entries.take_while(|_| !is_cancelled.load(Ordering::Relaxed)))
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

    pub fn needs_compaction(&self) -> bool {
        self.plan_merge().is_some()
    }

    fn plan_merge(&self) -> Option<MergePlan> {
        let runs = self.contents.read().runs.clone();
        let is_unique = self.key_kind == KeyKind::Unique;
        let mut partitions =
            runs.0.iter().filter(|(partition, _)| is_unique || partition.level < LAST_UNPARTITIONED_LEVEL);
        let (source, mut inputs) =
            partitions.find_map(|(&partition, runs)| Some((partition, runs.get(..FANOUT)?.to_vec())))?;
        let is_final = is_unique && source.level >= self.max_filtered_level;
        if is_final {
            let is_above =
                |partition: Partition| partition.level > source.level && partition.overlaps(&source.get_key_range());
            inputs.extend(runs.iter().filter(|run| is_above(run.descriptor.partition)).cloned());
        }
        if inputs.iter().any(|run| run.is_damaged()) {
            return None;
        }
        // The size of the inputs, as if they were a sample of the whole key space.
        let key_count = inputs.iter().map(|run| run.descriptor.entry_count).sum::<u64>() << source.get_prefix_bits();
        let output_level = if is_final { Partition::find_level(source.level + 1, key_count) } else { source.level + 1 };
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
