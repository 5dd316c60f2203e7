//! An immutable file of sorted entries: pages, a frame with the first key of each page, and a frame with the filter.

use super::{
    IndexEntry, Key, KeyKind, Partition,
    filter::Filter,
    page::{PAGE_SIZE, Page},
    repair::rewrite_metadata,
};
use crate::{
    disk::{Directory, File},
    error::{Result, StoreError},
    frame::read_frame,
};
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::{Either, Itertools};
use std::{
    cell::OnceCell,
    ops::{Range, RangeInclusive},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

/// Number of pages in one read of a sequential scan.
const SCAN_PAGE_COUNT: usize = 32;

/// What the manifest records about a run.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunDescriptor {
    pub file_name: String,
    pub partition: Partition,
    pub entry_count: u64,
    /// Contains every value of the run.
    pub value_range: Range<u64>,
    /// Byte range of the first keys. The pages precede it and the filter follows it.
    pub first_keys_range: Range<u64>,
}

pub(super) struct Run {
    pub descriptor: RunDescriptor,
    pub file: File,
    pub first_keys: Vec<Key>,
    filter: Option<Filter>,
    directory: Directory,
    is_damaged: AtomicBool,
}

impl Run {
    /// Opens the run, and loads its filter if its level is at most `max_filtered_level`.
    pub fn open(
        directory: &Directory,
        descriptor: RunDescriptor,
        key_kind: KeyKind,
        max_filtered_level: u8,
    ) -> Result<Self> {
        let file = directory.open_file(&descriptor.file_name)?;
        let read_metadata = || -> Result<_> {
            let first_keys = read_frame(&file, descriptor.first_keys_range.clone())?;
            if descriptor.partition.level > max_filtered_level {
                return Ok((first_keys, None));
            }
            Ok((first_keys, read_frame(&file, descriptor.first_keys_range.end..file.get_size()?)?))
        };
        let (first_keys, filter) = match read_metadata() {
            Err(StoreError::Corrupt { .. } | StoreError::Io { .. }) => {
                rewrite_metadata(&file, &descriptor, key_kind).and_then(|()| read_metadata())
            }
            result => result,
        }?;
        let is_damaged = directory.open_file_if_exists(&format_mark_name(&descriptor))?.is_some().into();
        Ok(Self { descriptor, file, first_keys, filter, directory: directory.clone(), is_damaged })
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Acquire)
    }

    /// Requests a repair, also from the next process, since a failed read stops this one.
    pub fn mark_damaged(&self) {
        if !self.is_damaged.swap(true, Ordering::AcqRel)
            && let Err(error) = self.directory.open_or_create_file(&format_mark_name(&self.descriptor))
        {
            tracing::warn!(%error, "cannot mark a damaged index file");
        }
    }

    pub fn remove_mark(&self) -> Result<()> {
        let name = format_mark_name(&self.descriptor);
        if self.directory.open_file_if_exists(&name)?.is_some() {
            self.directory.remove_file(&name)?;
        }
        self.is_damaged.store(false, Ordering::Release);
        Ok(())
    }

    pub fn may_contain(&self, key: Key) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.may_contain(key))
    }

    /// Returns the value of `key` in a run of unique keys. It reads one page.
    pub fn find_value(&self, key: Key) -> Result<Option<u64>> {
        let end = self.first_keys.partition_point(|&first_key| first_key <= key);
        Ok(self.read_entries(end.saturating_sub(1)..end, &(key..=key))?.first().map(|entry| entry.value))
    }

    /// Returns the entries within `keys` in ascending order, in batches of bounded size.
    pub fn scan_entries(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = Result<Vec<IndexEntry>>> {
        let start = self.first_keys.partition_point(|first_key| first_key < keys.start()).saturating_sub(1);
        let end = self.first_keys.partition_point(|first_key| first_key <= keys.end());
        let batch_starts = (start..end).step_by(SCAN_PAGE_COUNT);
        batch_starts.map(move |start| self.read_entries(start..end.min(start + SCAN_PAGE_COUNT), &keys))
    }

    fn read_entries(&self, pages: Range<usize>, keys: &RangeInclusive<Key>) -> Result<Vec<IndexEntry>> {
        read_page_entries(&self.file, &self.first_keys, pages, keys).inspect_err(|_| self.mark_damaged())
    }
}

/// Returns the name of the empty file that exists while a run is damaged.
fn format_mark_name(descriptor: &RunDescriptor) -> String {
    format!("damaged.{}", descriptor.file_name)
}

/// `first_keys` is empty only while they are derived again. A page that the disk cannot read is damaged too.
pub(super) fn read_page_entries(
    file: &File,
    first_keys: &[Key],
    pages: Range<usize>,
    keys: &RangeInclusive<Key>,
) -> Result<Vec<IndexEntry>> {
    let bytes = file.read_bytes((pages.start * PAGE_SIZE) as u64, pages.len() * PAGE_SIZE);
    let to_error = |page| StoreError::DamagedIndex { file: file.get_path().to_owned(), page };
    let bytes = bytes.inspect_err(|error| tracing::warn!(%error)).map_err(|_| to_error(pages.start))?;
    let mut entries = Vec::new();
    for (index, bytes) in pages.zip(bytes.chunks(PAGE_SIZE)) {
        let page = Page::parse(bytes, first_keys.get(index)).ok_or_else(|| to_error(index))?;
        entries.extend(page.iterate_from(*keys.start()).take_while(|entry| entry.key <= *keys.end()));
    }
    Ok(entries)
}

/// Passes the entries of `runs` within `keys` and the sorted `other_entries` to `consume`, in ascending order.
///
/// A read error ends that run's entries, and is returned instead of the result.
pub(super) fn merge_entries<'a, T>(
    runs: impl Iterator<Item = &'a Arc<Run>>,
    keys: RangeInclusive<Key>,
    other_entries: Vec<IndexEntry>,
    consume: impl FnOnce(&mut dyn Iterator<Item = IndexEntry>) -> T,
) -> Result<T> {
    let read_error = OnceCell::new();
    let scans = runs.map(|run| {
        let batches = run.scan_entries(keys.clone());
        Either::Left(batches.map_while(|batch| batch.map_err(|error| read_error.get_or_init(|| error)).ok()).flatten())
    });
    let output = consume(&mut scans.chain([Either::Right(other_entries.into_iter())]).kmerge());
    read_error.into_inner().map_or(Ok(output), Err)
}
