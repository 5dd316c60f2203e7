//! An immutable file of sorted entries: pages, a frame with the first key of each page, and a frame with the filter.

use super::{
    IndexEntry, Key, KeyKind, Partition,
    filter::Filter,
    page::{PAGE_SIZE, Page},
    partition::LAST_UNPARTITIONED_LEVEL,
    repair::rewrite_metadata,
    run_cache::{CacheKey, FILES, FIRST_KEYS},
};
use crate::{
    disk::{Directory, File},
    error::{Result, StoreError},
    frame::{HEADER_SIZE, read_frame},
};
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::{Either, Itertools};
use std::{
    cell::OnceCell,
    ops::{Range, RangeInclusive},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

/// Number of pages in one read of a sequential scan.
const SCAN_PAGE_COUNT: usize = 32;

/// Among 34 million random keys, a key's page differs from the expected one by 11 pages, as a standard deviation.
const WINDOW_RADIUS: usize = 96;
/// The frame's header and the number of first keys.
const FIRST_KEYS_HEADER_SIZE: usize = HEADER_SIZE + size_of::<u32>();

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

/// A run with a filter, and a run of tags that will be merged, is resident: its file stays open, and its first keys stay
/// in memory. The number of the others grows with the ledger, so they keep nothing outside the caches.
pub(super) struct Run {
    pub descriptor: RunDescriptor,
    key_kind: KeyKind,
    cache_key: CacheKey,
    pinned_file: OnceLock<Arc<File>>,
    resident_first_keys: Option<Arc<Vec<Key>>>,
    filter: Option<Filter>,
    directory: Directory,
    is_damaged: AtomicBool,
    /// Whether a merge has this run as an input.
    pub is_claimed: AtomicBool,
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
        let is_resident = match key_kind {
            KeyKind::Unique => descriptor.partition.level <= max_filtered_level,
            KeyKind::Repeated => descriptor.partition.level < LAST_UNPARTITIONED_LEVEL,
        };
        let mut run = Self {
            is_damaged: directory.open_file_if_exists(&format_mark_name(&descriptor))?.is_some().into(),
            descriptor,
            key_kind,
            cache_key: CacheKey::allocate(),
            pinned_file: OnceLock::new(),
            resident_first_keys: None,
            filter: None,
            directory: directory.clone(),
            is_claimed: false.into(),
        };
        if is_resident {
            let range = run.descriptor.first_keys_range.clone();
            run.filter = run.read_metadata(&file, || read_frame(&file, range.end..file.get_size()?))?;
            run.resident_first_keys = Some(Arc::new(run.read_metadata(&file, || read_frame(&file, range.clone()))?));
            run.pinned_file = Arc::new(file).into();
        }
        Ok(run)
    }

    /// Returns the result of `read_value`, which is repeated after a repair if the metadata is damaged.
    fn read_metadata<T>(&self, file: &File, read_value: impl Fn() -> Result<T>) -> Result<T> {
        match read_value() {
            Err(StoreError::Corrupt { .. } | StoreError::Io { .. }) => {
                rewrite_metadata(file, &self.descriptor, self.key_kind).and_then(|()| read_value())
            }
            result => result,
        }
    }

    pub fn get_file(&self) -> Result<Arc<File>> {
        let open_file = || FILES.get_or_load(&self.cache_key, || self.directory.open_file(&self.descriptor.file_name));
        // The file may have been pinned and removed meanwhile.
        let find_pinned = || self.pinned_file.get().cloned();
        find_pinned().map_or_else(|| open_file().or_else(|error| find_pinned().ok_or(error)), Ok)
    }

    /// Keeps the file open, so that the lookups that have started can finish after its removal.
    pub fn pin_file(&self) {
        match self.get_file() {
            Ok(file) => _ = self.pinned_file.set(file),
            Err(error) => tracing::warn!(%error, "cannot open an index file before its removal"),
        }
    }

    /// Returns the first key of each page.
    pub fn get_first_keys(&self) -> Result<Arc<Vec<Key>>> {
        let read_first_keys = || {
            let file = self.get_file()?;
            self.read_metadata(&file, || read_frame(&file, self.descriptor.first_keys_range.clone()))
        };
        self.resident_first_keys.clone().map_or_else(|| FIRST_KEYS.get_or_load(&self.cache_key, read_first_keys), Ok)
    }

    pub fn count_pages(&self) -> usize {
        self.descriptor.first_keys_range.start as usize / PAGE_SIZE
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
        if self.resident_first_keys.is_none()
            && let Some(value) = self.find_value_by_interpolation(key)
        {
            return Ok(value);
        }
        let first_keys = self.get_first_keys()?;
        let end = first_keys.partition_point(|&first_key| first_key <= key);
        let entries = self.read_entries(&first_keys, end.saturating_sub(1)..end, &(key..=key))?;
        Ok(entries.first().map(|entry| entry.value))
    }

    /// Reads the first keys around the expected page of the uniformly random `key`, and then its page.
    ///
    /// Those first keys have no checksum of their own, so only pages decide the result: one that spans `key`, or the two
    /// between which it falls. Returns `None` if they do not, or if a read fails.
    fn find_value_by_interpolation(&self, key: Key) -> Option<Option<u64>> {
        let (file, page_count) = (self.get_file().ok()?, self.count_pages());
        let fraction = (key << self.descriptor.partition.get_prefix_bits()) >> u64::BITS;
        let expected_page = ((fraction * page_count as u128) >> u64::BITS) as usize;
        let window = expected_page.saturating_sub(WINDOW_RADIUS)..page_count.min(expected_page + WINDOW_RADIUS);
        let offset = FIRST_KEYS_HEADER_SIZE + window.start * size_of::<Key>();
        let offset = self.descriptor.first_keys_range.start + offset as u64;
        let bytes = file.read_bytes(offset, window.len() * size_of::<Key>()).ok()?;
        let first_keys = bytes.as_chunks().0;
        let first_index =
            first_keys.partition_point(|&first_key| Key::from_le_bytes(first_key) <= key).saturating_sub(1);
        let mut buffer = [0; PAGE_SIZE];
        for (index, page_index) in (first_index..).zip(window.start + first_index..page_count).take(2) {
            let first_key = Key::from_le_bytes(*first_keys.get(index)?);
            file.read_at((page_index * PAGE_SIZE) as u64, &mut buffer).ok()?;
            let page = Page::parse(&buffer, Some(&first_key))?;
            if first_key > key {
                return (page_index == 0 || index > first_index).then_some(None);
            }
            match page.iterate_from(key).next() {
                Some(entry) => return Some((entry.key == key).then_some(entry.value)),
                None if page_index + 1 == page_count => return Some(None),
                None => {}
            }
        }
        None
    }

    /// Returns the entries within `keys` in ascending order, in batches of bounded size.
    pub fn scan_entries(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = Result<Vec<IndexEntry>>> {
        let first_keys = match self.get_first_keys() {
            Ok(first_keys) => first_keys,
            Err(error) => return Either::Left(std::iter::once(Err(error))),
        };
        let start = first_keys.partition_point(|first_key| first_key < keys.start()).saturating_sub(1);
        let end = first_keys.partition_point(|first_key| first_key <= keys.end());
        let read_batch = move |start| self.read_entries(&first_keys, start..end.min(start + SCAN_PAGE_COUNT), &keys);
        Either::Right((start..end).step_by(SCAN_PAGE_COUNT).map(read_batch))
    }

    fn read_entries(
        &self,
        first_keys: &[Key],
        pages: Range<usize>,
        keys: &RangeInclusive<Key>,
    ) -> Result<Vec<IndexEntry>> {
        read_page_entries(&*self.get_file()?, first_keys, pages, keys).inspect_err(|_| self.mark_damaged())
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
/// A read error ends the entries of its scan, and is returned instead of the result.
pub(super) fn merge_entries<'a, T>(
    runs: impl Iterator<Item = &'a Arc<Run>>,
    keys: RangeInclusive<Key>,
    other_entries: Vec<IndexEntry>,
    consume: impl FnOnce(&mut dyn Iterator<Item = IndexEntry>) -> T,
) -> Result<T> {
    let read_error = OnceCell::new();
    // Runs of one level with ascending partitions form one scan, so few runs are read at a time.
    let mut chains = Vec::<Vec<&Arc<Run>>>::new();
    for run in runs {
        let partition = run.descriptor.partition;
        let is_before = |last: &&Arc<Run>| {
            last.descriptor.partition.level == partition.level && last.descriptor.partition < partition
        };
        match chains.iter_mut().find(|chain| chain.last().is_some_and(is_before)) {
            Some(chain) => chain.push(run),
            None => chains.push(vec![run]),
        }
    }
    let scans = chains.into_iter().map(|chain| {
        let batches = chain.into_iter().flat_map(|run| run.scan_entries(keys.clone()));
        Either::Left(batches.map_while(|batch| batch.map_err(|error| read_error.get_or_init(|| error)).ok()).flatten())
    });
    let output = consume(&mut scans.chain([Either::Right(other_entries.into_iter())]).kmerge());
    read_error.into_inner().map_or(Ok(output), Err)
}
