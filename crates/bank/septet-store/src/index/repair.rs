//! Finds and rewrites the damaged parts of a run in place. Equal entries always give equal pages.

use super::{
    Index, IndexEntry, Key, KeyKind, RunDescriptor,
    filter::Filter,
    overlaps,
    page::{PAGE_SIZE, Page, PageBuilder},
    run::{Run, read_page_entries},
};
use crate::{
    disk::File,
    error::{Result, StoreError},
    frame::{encode_frame, has_valid_checksum},
};
use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

/// One step of a scan reads 1 MiB.
const STEP_PAGE_COUNT: usize = 256;

/// Derives the first keys and the filter of a run from its pages, and writes them again.
pub(super) fn rewrite_metadata(file: &File, descriptor: &RunDescriptor, key_kind: KeyKind) -> Result<()> {
    let mut first_keys = Vec::new();
    let mut filter = (key_kind == KeyKind::Unique).then(|| Filter::new(descriptor.partition, descriptor.entry_count));
    let offset = descriptor.first_keys_range.start;
    for page in 0..offset as usize / PAGE_SIZE {
        let entries = read_page_entries(file, &[], page..page + 1, &(0..=Key::MAX))
            .map_err(|_| file.report_corruption(format!("neither its metadata nor page {page} can be read")))?;
        first_keys.extend(entries.first().map(|entry| entry.key));
        filter.iter_mut().for_each(|filter| entries.iter().for_each(|entry| filter.insert(entry.key)));
    }
    let frames = [encode_frame(&first_keys), encode_frame(&filter)].concat();
    file.write_at(offset, &frames)?;
    file.set_size(offset + frames.len() as u64)?;
    file.sync_data()?;
    report_repair(file);
    Ok(())
}

fn report_repair(file: &File) {
    metrics::counter!("septet_store_index_repairs_total").increment(1);
    tracing::warn!(file = file.get_path(), "repaired a damaged index file");
}

/// One pass over the runs that an index had at its start.
pub(crate) struct IndexScan {
    file_names: Vec<String>,
    next_page: usize,
}

/// A run with pages that cannot be read.
pub(crate) struct DamagedRun {
    run: Arc<Run>,
    file: Arc<File>,
    first_keys: Arc<Vec<Key>>,
    pub pages: Vec<usize>,
}

impl Index {
    pub fn start_scan(&self) -> IndexScan {
        IndexScan { file_names: self.list_runs().into_iter().map(|run| run.file_name).collect(), next_page: 0 }
    }

    /// Checks the next pages, and marks their run if one is damaged. Returns false at the end of the pass.
    pub fn scan_pages(&self, scan: &mut IndexScan) -> Result<bool> {
        let Some(file_name) = scan.file_names.last() else { return Ok(false) };
        if let Some(run) = self.find_run(|run| run.descriptor.file_name == *file_name && !run.is_damaged()) {
            let pages = scan.next_page..run.count_pages().min(scan.next_page + STEP_PAGE_COUNT);
            scan.next_page = pages.end;
            if !run.list_damaged_pages(pages.clone())?.is_empty() {
                run.mark_damaged();
            } else if !pages.is_empty() {
                return Ok(true);
            } else if !run.has_valid_metadata()? {
                rewrite_metadata(&*run.get_file()?, &run.descriptor, self.key_kind)?;
            }
        }
        scan.file_names.pop();
        scan.next_page = 0;
        Ok(true)
    }

    pub fn has_damaged_run(&self) -> bool {
        self.find_run(|run| run.is_damaged()).is_some()
    }

    /// Reads the whole of a marked run.
    pub fn find_damaged_run(&self) -> Result<Option<DamagedRun>> {
        let Some(run) = self.find_run(|run| run.is_damaged()) else { return Ok(None) };
        let (file, first_keys) = (run.get_file()?, run.get_first_keys()?);
        Ok(Some(DamagedRun { pages: run.list_damaged_pages(0..run.count_pages())?, run, file, first_keys }))
    }

    /// Returns the keys of `page` in a run of unique keys. It holds all of them whose value no other run has.
    pub fn get_page_keys(&self, DamagedRun { run, first_keys, .. }: &DamagedRun, page: usize) -> RangeInclusive<Key> {
        let last_key = *run.descriptor.partition.get_key_range().end();
        first_keys[page]..=first_keys.get(page + 1).map_or(last_key, |next_key| next_key - 1)
    }

    /// Rewrites `page` of a run of unique keys from all `entries` of the index within its keys and the run's values.
    pub fn rewrite_page(&self, damaged: &DamagedRun, page: usize, entries: Vec<IndexEntry>) -> Result<()> {
        let mut other_runs = (*self.contents.read().runs).clone();
        let is_other = |run: &Arc<Run>| {
            !Arc::ptr_eq(run, &damaged.run) && overlaps(&run.descriptor.value_range, &damaged.get_values())
        };
        other_runs.0.values_mut().for_each(|runs| runs.retain(is_other));
        let count_values = |values: &Range<u64>| values.end - values.start;
        let mut is_own = vec![true; entries.len()];
        for (index, run) in other_runs.probe_filters(&Vec::from_iter(entries.iter().map(|entry| entry.key))) {
            let (IndexEntry { key, value }, values) = (entries[index], &run.descriptor.value_range);
            is_own[index] &= !values.contains(&value)
                || match run.find_value(key) {
                    // A run that was merged across an install has none of the values of the narrower, installed run.
                    Err(StoreError::DamagedIndex { .. }) => count_values(&damaged.get_values()) < count_values(values),
                    result => result?.is_none(),
                };
        }
        let own_entries = entries.into_iter().zip(is_own).filter_map(|(entry, is_own)| is_own.then_some(entry));
        damaged.rewrite_pages(page..page + 1, own_entries)
    }

    /// Returns the values of a run of repeated keys. One that was merged across a gap does not have the gap's values.
    pub fn list_value_ranges(&self, damaged: &DamagedRun) -> Vec<Range<u64>> {
        let Range { mut start, end } = damaged.get_values();
        let contents = self.contents.read();
        let other_runs = contents.runs.iter().filter(|run| !Arc::ptr_eq(run, &damaged.run));
        let mut holes: Vec<_> =
            other_runs.map(|run| &run.descriptor.value_range).chain([&contents.missing_values]).collect();
        holes.retain(|hole| start < hole.start && hole.end < end);
        holes.sort_by_key(|hole| hole.start);
        let mut ranges = Vec::new();
        for hole in holes {
            ranges.push(start..hole.start);
            start = start.max(hole.end);
        }
        ranges.push(start..end);
        ranges
    }

    fn find_run(&self, is_match: impl Fn(&Run) -> bool) -> Option<Arc<Run>> {
        self.contents.read().runs.iter().find(|run| is_match(run)).cloned()
    }
}

impl DamagedRun {
    pub fn get_values(&self) -> Range<u64> {
        self.run.descriptor.value_range.clone()
    }

    /// Rewrites the damaged pages from all sorted `entries` of the run.
    pub fn rewrite_all_pages(&self, entries: impl Iterator<Item = IndexEntry>) -> Result<()> {
        self.rewrite_pages(0..self.first_keys.len(), entries)
    }

    /// Syncs the run and removes its mark, once every damaged page has been rewritten.
    pub fn finish_repair(self) -> Result<()> {
        self.file.sync_data()?;
        report_repair(&self.file);
        self.run.remove_mark()
    }

    /// Rewrites the damaged ones of `pages`, which `entries` must fill exactly.
    fn rewrite_pages(&self, pages: Range<usize>, entries: impl Iterator<Item = IndexEntry>) -> Result<()> {
        let mut entries = entries.peekable();
        let mut builder = PageBuilder::default();
        for page in pages.clone() {
            while entries.next_if(|&entry| builder.try_push(entry)).is_some() {}
            let mut bytes = Vec::new();
            let has_first_key = builder.flush_page(&mut bytes) == Some(self.first_keys[page]);
            if !has_first_key || (page + 1 == pages.end && entries.peek().is_some()) {
                return Err(self.file.report_corruption(format!("the ledger's entries do not fit page {page}")));
            }
            if self.pages.contains(&page) {
                self.file.write_at((page * PAGE_SIZE) as u64, &bytes)?;
            }
        }
        Ok(())
    }
}

impl Run {
    /// A page that the disk cannot read is damaged too.
    fn list_damaged_pages(&self, pages: Range<usize>) -> Result<Vec<usize>> {
        let (file, first_keys) = (self.get_file()?, self.get_first_keys()?);
        let is_intact = |pages: Range<usize>| {
            let bytes = file.read_bytes((pages.start * PAGE_SIZE) as u64, pages.len() * PAGE_SIZE);
            let is_valid = |(page, index)| Page::parse(page, first_keys.get(index)).is_some();
            bytes.as_ref().is_ok_and(|bytes| bytes.chunks(PAGE_SIZE).zip(pages).all(is_valid))
        };
        let groups = pages.clone().step_by(STEP_PAGE_COUNT).map(|start| start..pages.end.min(start + STEP_PAGE_COUNT));
        let pages = groups.filter(|group| !is_intact(group.clone())).flatten();
        Ok(pages.filter(|&page| !is_intact(page..page + 1)).collect())
    }

    fn has_valid_metadata(&self) -> Result<bool> {
        let file = self.get_file()?;
        let first_keys_range = self.descriptor.first_keys_range.clone();
        let filter_range = first_keys_range.end..file.get_size().unwrap_or(0).max(first_keys_range.end);
        Ok([first_keys_range, filter_range].into_iter().all(|range| {
            let frame = file.read_bytes(range.start, (range.end - range.start) as usize);
            frame.is_ok_and(|frame| has_valid_checksum(&frame))
        }))
    }
}
