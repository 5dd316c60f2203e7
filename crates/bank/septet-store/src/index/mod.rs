//! An insert-only index from 128-bit keys to 64-bit values: an in-memory overlay over immutable sorted runs.
//!
//! The index has no log of its own. The store's manifest lists the runs that were complete at one block, and the
//! block log refills the overlay from there.

#[cfg(test)]
mod benchmark;
mod compaction;
mod filter;
mod import;
mod overlay;
mod page;
mod partition;
mod repair;
mod run;
mod run_cache;
mod run_set;
mod run_writer;
mod sharding;
#[cfg(test)]
mod tests;
mod truncation;

pub(crate) use compaction::{ALL_LEVELS, LARGE_LEVELS, SMALL_LEVELS};
pub(crate) use import::RunImport;
pub(crate) use partition::Partition;
pub(crate) use repair::{DamagedRun, IndexScan};
pub(crate) use run::RunDescriptor;
pub(crate) use run_writer::RunWriter;

use crate::{
    disk::Directory,
    error::{Result, StoreError},
    shards::ShardClient,
};
use overlay::Overlay;
use parking_lot::RwLock;
use rayon::prelude::*;
use run::{Run, merge_entries};
use run_set::RunSet;
use std::{
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

pub(crate) type Key = u128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IndexEntry {
    pub key: Key,
    pub value: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyKind {
    /// Uniformly random keys with one value each, for point lookups. Runs have filters and are partitioned by key.
    Unique,
    /// Keys with any number of values, which are inserted in ascending order, for range scans. Runs stop growing
    /// before they would be partitioned, so each covers a bounded range of values.
    Repeated,
}

pub(crate) struct Index {
    directory: Directory,
    name: String,
    key_kind: KeyKind,
    /// Compaction treats the runs up to this level as having filters.
    max_filtered_level: u8,
    /// The runs up to this level have their filters in memory.
    max_loaded_level: u8,
    next_run_number: AtomicU64,
    contents: RwLock<Contents>,
    /// Holds the entries that were evicted from the runs, if any.
    pub shards: ShardClient,
    /// Shared from the plan to the commit of a merge, so that no eviction removes its inputs.
    pub merge_lock: RwLock<()>,
}

struct Contents {
    overlay: Overlay,
    /// The previous overlay, until its run replaces it.
    sealed_overlay: Option<Arc<Overlay>>,
    runs: Arc<RunSet>,
    /// The values of an index of repeated keys whose entries are not yet inserted.
    missing_values: Range<u64>,
}

/// New, synced runs and what they replace.
pub(crate) struct RunChange {
    added: Vec<Run>,
    source: RunSource,
}

enum RunSource {
    SealedOverlay,
    Runs(Vec<RunDescriptor>),
    /// This many of the lowest missing values.
    MissingValues(u64),
}

impl Index {
    /// Opens the runs in `descriptors`, and removes other files named `name.N`, which a crash has left.
    pub fn open(
        directory: &Directory,
        name: &str,
        key_kind: KeyKind,
        descriptors: Vec<RunDescriptor>,
        max_filtered_level: u8,
    ) -> Result<Self> {
        let listed_names: BTreeSet<_> = descriptors.iter().map(|descriptor| &descriptor.file_name).collect();
        let mut next_run_number = 0;
        for file_name in directory.list_files()? {
            match parse_run_number(name, &file_name) {
                Some(number) if listed_names.contains(&file_name) => next_run_number = next_run_number.max(number + 1),
                Some(_) => directory.remove_file(&file_name)?,
                None => {}
            }
        }
        let index = Self {
            directory: directory.clone(),
            name: name.to_owned(),
            shards: ShardClient::default(),
            merge_lock: RwLock::default(),
            key_kind,
            max_filtered_level,
            max_loaded_level: max_filtered_level,
            next_run_number: next_run_number.into(),
            contents: RwLock::new(Contents {
                overlay: Overlay::new(key_kind),
                sealed_overlay: None,
                runs: Arc::default(),
                missing_values: 0..0,
            }),
        };
        index.apply_change(RunChange { added: index.open_runs(descriptors)?, source: RunSource::SealedOverlay });
        Ok(index)
    }

    pub fn with_shards(self, shards: ShardClient) -> Self {
        Self { shards, ..self }
    }

    /// Makes compaction keep one more level, whose filters stay on the disk.
    pub fn with_unloaded_level(self) -> Self {
        Self { max_filtered_level: self.max_filtered_level + 1, ..self }
    }

    pub fn insert_entries(&self, entries: Vec<IndexEntry>) {
        self.contents.write().overlay.insert_entries(entries);
    }

    /// Returns the value of each of `keys` in the overlays and runs of an index of unique keys.
    fn find_local_values(&self, keys: &[Key]) -> Result<Vec<Option<u64>>> {
        let contents = self.contents.read();
        let mut values: Vec<_> =
            keys.iter().map(|&key| Some(contents.scan_overlays(key..=key).next()?.value)).collect();
        let runs = contents.runs.clone();
        drop(contents);
        runs.find_values(keys, &mut values)?;
        Ok(values)
    }

    /// Returns the entries within `keys` that have the smallest `limit` values within `value_range`, in order of value.
    pub fn scan_entries(
        &self,
        keys: RangeInclusive<Key>,
        value_range: Range<u64>,
        limit: usize,
    ) -> Result<Vec<IndexEntry>> {
        let is_in_range = |entry: &IndexEntry| value_range.contains(&entry.value);
        let overlaps = |range: &Range<u64>| overlaps(range, &value_range);
        let contents = self.contents.read();
        if overlaps(&contents.missing_values) {
            let (file, offset) = (self.directory.get_path(&self.name), value_range.start);
            return Err(StoreError::HistoryUnavailable { file, offset });
        }
        let mut values: Vec<_> = contents.scan_overlays(keys.clone()).filter(is_in_range).collect();
        let runs = contents.runs.clone();
        drop(contents);
        let mut runs: Vec<_> = runs.iter().filter(|run| overlaps(&run.descriptor.value_range)).collect();
        runs.sort_unstable_by_key(|run| run.descriptor.value_range.start);
        for run in runs {
            if values.iter().filter(|entry| entry.value < run.descriptor.value_range.start).count() >= limit {
                break;
            }
            for batch in run.scan_entries(keys.clone()) {
                values.extend(batch?.iter().copied().filter(is_in_range));
                retain_smallest(&mut values, limit);
            }
        }
        retain_smallest(&mut values, limit);
        values.sort_unstable_by_key(|entry| entry.value);
        Ok(values)
    }

    /// Like [`Self::read_sorted`], without the shards.
    fn read_local_sorted<T>(
        &self,
        keys: RangeInclusive<Key>,
        values: Range<u64>,
        consume: impl FnOnce(&mut dyn Iterator<Item = IndexEntry>) -> T,
    ) -> Result<T> {
        let is_in_range = |entry: &IndexEntry| values.contains(&entry.value);
        let contents = self.contents.read();
        let mut recent_entries: Vec<_> = contents.overlay.list_entries(&keys).filter(is_in_range).collect();
        let sealed_overlay = contents.sealed_overlay.clone();
        let runs = contents.runs.clone();
        drop(contents);
        recent_entries
            .extend(sealed_overlay.iter().flat_map(|overlay| overlay.list_entries(&keys)).filter(is_in_range));
        recent_entries.sort_unstable();
        let is_needed = |run: &&Arc<Run>| {
            run.descriptor.partition.overlaps(&keys) && overlaps(&run.descriptor.value_range, &values)
        };
        merge_entries(runs.iter().filter(is_needed), keys.clone(), recent_entries, consume)
    }

    pub fn get_missing_values(&self) -> Range<u64> {
        self.contents.read().missing_values.clone()
    }

    /// Makes scans of `values` fail until [`Self::write_missing_values`] has supplied them.
    pub fn set_missing_values(&self, values: Range<u64>) {
        self.contents.write().missing_values = values;
    }

    /// Writes the sorted `entries` of the lowest missing values as a run that is never merged.
    pub fn write_missing_values(&self, mut entries: impl Iterator<Item = IndexEntry>) -> Result<RunChange> {
        let mut writer = self.create_run(Partition { level: partition::LAST_UNPARTITIONED_LEVEL, prefix: 0 }, 0)?;
        entries.try_for_each(|entry| writer.push(entry))?;
        let descriptor = writer.finish()?;
        Ok(RunChange {
            source: RunSource::MissingValues(descriptor.entry_count),
            added: self.open_runs(vec![descriptor])?,
        })
    }

    /// Starts a new overlay. The previous sealed overlay must have been replaced by its run.
    pub fn seal_overlay(&self) {
        let mut contents = self.contents.write();
        assert!(contents.sealed_overlay.is_none(), "the sealed overlay of index {} was not flushed", self.name);
        let new_overlay = Overlay::new(self.key_kind);
        contents.sealed_overlay = Some(Arc::new(std::mem::replace(&mut contents.overlay, new_overlay)));
    }

    /// Writes the sealed overlay as a run of level 0.
    pub fn write_sealed_overlay(&self) -> Result<RunChange> {
        let overlay = self.contents.read().sealed_overlay.clone();
        let mut descriptors = Vec::new();
        if let Some(overlay) = overlay.filter(|overlay| overlay.get_entry_count() > 0) {
            let mut writer = self.create_run(Partition::default(), overlay.get_entry_count() as u64)?;
            overlay.iterate_sorted().try_for_each(|entry| writer.push(entry))?;
            descriptors.push(writer.finish()?);
        }
        Ok(RunChange { added: self.open_runs(descriptors)?, source: RunSource::SealedOverlay })
    }

    /// Makes `change` visible to lookups. Returns the files to remove once a manifest without them is durable.
    pub fn apply_change(&self, change: RunChange) -> Vec<String> {
        let mut contents = self.contents.write();
        // The last references to the replaced data are dropped after the lock is released.
        let _replaced = (contents.runs.clone(), contents.sealed_overlay.clone());
        let mut removed = Vec::new();
        match change.source {
            RunSource::SealedOverlay => contents.sealed_overlay = None,
            RunSource::Runs(descriptors) => removed = descriptors,
            RunSource::MissingValues(count) => contents.missing_values.start += count,
        }
        let runs = Arc::make_mut(&mut contents.runs);
        removed.iter().for_each(|descriptor| runs.remove(descriptor));
        change.added.into_iter().for_each(|run| runs.insert(run));
        drop(contents);
        removed.into_iter().map(|descriptor| descriptor.file_name).collect()
    }

    /// Returns whether a lookup reads a page for every key.
    pub fn has_unfiltered_run(&self) -> bool {
        self.contents
            .read()
            .runs
            .0
            .last_key_value()
            .is_some_and(|(partition, _)| partition.level > self.max_loaded_level)
    }

    pub fn list_runs(&self) -> Vec<RunDescriptor> {
        self.contents.read().runs.iter().map(|run| run.descriptor.clone()).collect()
    }

    fn create_run(&self, partition: Partition, expected_entry_count: u64) -> Result<RunWriter> {
        let file_name = format_run_name(&self.name, self.next_run_number.fetch_add(1, Ordering::Relaxed));
        RunWriter::create(&self.directory, file_name, self.key_kind, partition, expected_entry_count)
    }

    fn open_runs(&self, descriptors: Vec<RunDescriptor>) -> Result<Vec<Run>> {
        let open_run = |descriptor| Run::open(&self.directory, descriptor, self.key_kind, self.max_loaded_level);
        descriptors.into_par_iter().map(open_run).collect()
    }
}

impl Contents {
    fn scan_overlays(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = IndexEntry> {
        let overlays = [&self.overlay].into_iter().chain(self.sealed_overlay.as_deref());
        overlays.flat_map(move |overlay| overlay.find_entries(keys.clone()))
    }
}

fn overlaps(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start.max(right.start) < left.end.min(right.end)
}

fn format_run_name(index_name: &str, number: u64) -> String {
    format!("{index_name}.{number:06}")
}

fn parse_run_number(index_name: &str, file_name: &str) -> Option<u64> {
    file_name.strip_prefix(index_name)?.strip_prefix('.')?.parse().ok()
}

fn retain_smallest(values: &mut Vec<IndexEntry>, limit: usize) {
    if values.len() > limit {
        values.select_nth_unstable_by_key(limit, |entry| entry.value);
        values.truncate(limit);
    }
}
