//! The runs of an index at one moment, grouped by partition.

use super::{Key, Partition, RunDescriptor, run::Run};
use crate::error::Result;
use rayon::prelude::*;
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

/// A lookup with more page reads than this spreads them over the thread pool.
const SERIAL_READ_LIMIT: usize = 128;

#[derive(Clone, Default)]
pub(super) struct RunSet(pub BTreeMap<Partition, Vec<Arc<Run>>>);

impl RunSet {
    pub fn insert(&mut self, run: Run) {
        self.0.entry(run.descriptor.partition).or_default().push(Arc::new(run));
    }

    pub fn remove(&mut self, descriptor: &RunDescriptor) {
        let runs = self.0.entry(descriptor.partition).or_default();
        runs.extract_if(.., |run| run.descriptor == *descriptor).for_each(|run| run.pin_file());
        if runs.is_empty() {
            self.0.remove(&descriptor.partition);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.0.values().flatten()
    }

    /// Returns the partitions within `levels` that overlap `keys`, by level and then by prefix.
    pub fn list_partitions(
        &self,
        levels: RangeInclusive<u8>,
        keys: RangeInclusive<Key>,
    ) -> impl Iterator<Item = (&Partition, &Vec<Arc<Run>>)> {
        let top_level = self.0.last_key_value().map_or(0, |(partition, _)| partition.level);
        let levels = levels.take_while(move |&level| level <= top_level);
        levels.flat_map(move |level| {
            self.0.range(Partition::for_key(level, *keys.start())..=Partition::for_key(level, *keys.end()))
        })
    }

    /// Sets `values[i]` for each `keys[i]` that a run contains.
    pub fn find_values(&self, keys: &[Key], values: &mut [Option<u64>]) -> Result<()> {
        let candidates = self.probe_filters(keys);
        metrics::counter!("septet_store_key_lookups_total").increment(keys.len() as u64);
        metrics::counter!("septet_store_key_page_reads_total").increment(candidates.len() as u64);
        let minimum_task_size = if candidates.len() > SERIAL_READ_LIMIT { 16 } else { SERIAL_READ_LIMIT };
        let reads = candidates.par_iter().with_min_len(minimum_task_size);
        let found: Vec<_> = reads.map(|&(index, run)| run.find_value(keys[index])).collect::<Result<_>>()?;
        for ((index, _), value) in candidates.into_iter().zip(found) {
            values[index] = values[index].or(value);
        }
        Ok(())
    }

    /// Returns the pairs of an index in `keys` and a run that may contain that key.
    ///
    /// All keys probe one filter before the next, in ascending order, so that their cache misses overlap.
    pub fn probe_filters(&self, keys: &[Key]) -> Vec<(usize, &Run)> {
        let mut sorted_keys: Vec<(Key, usize)> = keys.iter().copied().zip(0..).collect();
        sorted_keys.sort_unstable_by_key(|&(key, _)| key);
        let level_count = self.0.last_key_value().map_or(0, |(partition, _)| partition.level + 1);
        let mut candidates = Vec::new();
        for level in 0..level_count {
            let get_partition = |&(key, _): &(Key, usize)| Partition::for_key(level, key);
            for group in sorted_keys.chunk_by(|left, right| get_partition(left) == get_partition(right)) {
                for run in self.0.get(&get_partition(&group[0])).into_iter().flatten() {
                    let matches = group.iter().filter(|&&(key, _)| run.may_contain(key));
                    candidates.extend(matches.map(|&(_, index)| (index, run.as_ref())));
                }
            }
        }
        candidates
    }
}
