//! The reads of an index of unique keys, whose older entries can be on shard machines, and the eviction of those entries.
//!
//! A run is dropped only after a shard map that covers it is set, and a map is emptied only after the runs are back. A
//! read is thus complete if the map is the same before and after it has taken the local runs.

use super::{Index, IndexEntry, Key, RunChange, RunSource};
use crate::{error::Result, shards::get_shard};
use itertools::Itertools as _;
use rayon::prelude::*;
use std::{
    cell::OnceCell,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

/// A smaller lookup stays on the calling thread.
const KEYS_PER_TASK: usize = 1_024;

impl Index {
    /// Returns the value of each of `keys`. With shards it takes one round trip for each 65,536 keys.
    pub fn find_values(&self, keys: &[Key]) -> Result<Vec<Option<u64>>> {
        loop {
            let map = self.shards.get_map();
            let chunks: Result<Vec<_>> =
                keys.par_chunks(KEYS_PER_TASK).map(|keys| self.find_local_values(keys)).collect();
            let mut values = chunks?.concat();
            if Arc::ptr_eq(&map, &self.shards.get_map()) {
                if map.is_sharded() {
                    self.shards.find_values(&map, keys, &mut values)?;
                }
                return Ok(values);
            }
        }
    }

    /// Passes the entries within `keys` to `consume` in ascending order: all with a value in `values`, and some others.
    pub fn read_sorted<T>(
        &self,
        keys: RangeInclusive<Key>,
        values: Range<u64>,
        consume: impl FnOnce(&mut dyn Iterator<Item = IndexEntry>) -> T,
    ) -> Result<T> {
        let mut consume = Some(consume);
        loop {
            let (map, shard_error) = (self.shards.get_map(), OnceCell::new());
            let output = self.read_local_sorted(keys.clone(), values.clone(), |local_entries| {
                let consume = consume.take_if(|_| Arc::ptr_eq(&map, &self.shards.get_map()))?;
                if !map.is_sharded() {
                    return Some(consume(local_entries));
                }
                let pages = self.shards.scan_entries(&map, keys.clone(), values.clone());
                let shard_entries =
                    pages.map_while(|page| page.map_err(|error| shard_error.get_or_init(|| error)).ok());
                let is_later = |entry: &IndexEntry| entry.value >= map.get_version(get_shard(entry.key)).value_count;
                Some(consume(&mut shard_entries.flatten().merge(local_entries.filter(is_later))))
            })?;
            if let Some(output) = output {
                return shard_error.into_inner().map_or(Ok(output), Err);
            }
        }
    }

    /// Returns the change that drops runs whose values are below `value_count`. The caller must hold `merge_lock`
    /// exclusively until it has applied it.
    ///
    /// The remaining runs hold every entry from their lowest value on, which repairs and the move back rely on.
    pub fn plan_eviction(&self, value_count: u64) -> Option<RunChange> {
        let mut runs = self.list_runs();
        runs.sort_by_key(|run| std::cmp::Reverse(run.value_range.end));
        let mut end = value_count;
        runs.retain(|run| {
            let is_evicted = run.value_range.end <= end;
            if !is_evicted {
                end = end.min(run.value_range.start);
            }
            is_evicted
        });
        (!runs.is_empty()).then_some(RunChange { added: Vec::new(), source: RunSource::Runs(runs) })
    }
}
