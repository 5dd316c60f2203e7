//! Reads of archived bytes. Each page is checked against its local hash.

use super::{
    Archive, Damage,
    access::{has_access, map_reads, read_range},
    segment::{PAGE_SIZE, Segment, hash_pages},
};
use crate::{
    Reader,
    streams::{ENTRIES_INDEX, LOG_INDEX, MerkleLog},
};
use bytes::Bytes;
use futures::executor::block_on;
use lru::LruCache;
use parking_lot::{Mutex, MutexGuard};
use septet_crypto::Digest;
use septet_ledger::{Height, Sequence};
use std::{
    io,
    num::NonZeroUsize,
    ops::Range,
    sync::{Arc, OnceLock, atomic::Ordering},
};

/// 32 MiB.
const CACHE_PAGE_COUNT: NonZeroUsize = NonZeroUsize::new(2_048).unwrap();
/// A read of many records requests the aligned extent around them, because a wallet's next queries read the adjacent ones.
const PAGES_PER_EXTENT: u64 = 16;
/// 16 MiB.
const CACHE_EXTENT_COUNT: NonZeroUsize = NonZeroUsize::new(64).unwrap();
/// Two reads for each of 65,536 payments, which take about 70 MB.
const CACHE_READ_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 17).unwrap();
/// A payment's body is smaller.
const MAX_CACHED_READ_SIZE: usize = 1_024;

/// A stream's index, and offsets in that stream.
pub(super) type StreamRange = (usize, Range<u64>);

/// Verified entry records and bodies.
///
/// A reveal reads each when the order is proposed, and again when it is committed. Their pages would take 35 times as
/// much memory.
pub(super) struct EntryCache(Mutex<LruCache<StreamRange, Bytes>>);

impl Default for EntryCache {
    fn default() -> Self {
        let mut cache = LruCache::unbounded();
        // Unlike `LruCache::new`, this allocates nothing in advance.
        cache.resize(CACHE_READ_COUNT);
        Self(Mutex::new(cache))
    }
}

type PageCells = LruCache<Range<u64>, Arc<OnceLock<Option<Bytes>>>>;

/// Verified pages and extents, by their page indexes among all objects.
pub(super) struct PageCache {
    pages: Mutex<PageCells>,
    extents: Mutex<PageCells>,
}

impl Default for PageCache {
    fn default() -> Self {
        Self { pages: LruCache::new(CACHE_PAGE_COUNT).into(), extents: LruCache::new(CACHE_EXTENT_COUNT).into() }
    }
}

impl PageCache {
    fn lock_cells(&self, page_indexes: &Range<u64>) -> MutexGuard<'_, PageCells> {
        if page_indexes.end - page_indexes.start == 1 { self.pages.lock() } else { self.extents.lock() }
    }

    fn find_pages(&self, page_indexes: &Range<u64>) -> Option<Bytes> {
        self.lock_cells(page_indexes).get(page_indexes)?.get()?.clone()
    }

    fn insert_pages(&self, page_indexes: Range<u64>, pages: Bytes) {
        self.lock_cells(&page_indexes).put(page_indexes, Arc::new(Some(pages).into()));
    }

    /// Concurrent callers share one call of `fetch_pages`.
    fn get_or_fetch(&self, page_indexes: Range<u64>, fetch_pages: impl FnOnce() -> Option<Bytes>) -> Option<Bytes> {
        let cell = self.lock_cells(&page_indexes).get_or_insert(page_indexes.clone(), Arc::default).clone();
        let pages = cell.get_or_init(fetch_pages).clone();
        if pages.is_none() {
            self.lock_cells(&page_indexes).pop(&page_indexes);
        }
        pages
    }
}

impl Reader {
    /// Returns whether the last probe of the archive has failed. It does not block.
    pub fn is_archive_unreachable(&self) -> bool {
        self.get_tables().archive.is_unreachable()
    }
}

impl Archive {
    /// Returns the height of the last archived block.
    pub fn get_height(&self) -> Height {
        self.catalog.get_position().boundary.height
    }

    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable.load(Ordering::Relaxed)
    }

    pub fn count_segments(&self) -> u64 {
        self.catalog.get_position().segment_count
    }

    /// Returns the number of archived bytes of each stream.
    pub fn list_archived_sizes(&self) -> super::PerStream<u64> {
        self.catalog.get_position().boundary.stream_sizes
    }

    /// Returns the number of archived entries.
    pub fn count_entries(&self) -> u64 {
        self.catalog.get_position().frontiers[MerkleLog::Ledger as usize].get_leaf_count()
    }

    /// Returns whether [`super::run_with_access`] can read more than other code.
    pub fn has_segments(&self) -> bool {
        self.storage.get().is_some() && self.catalog.get_position().segment_count > 0
    }

    /// Returns the local copy of an archived node of a Merkle log, if there is one.
    pub fn find_node(&self, log: MerkleLog, level: u32, index: u64) -> Option<Digest> {
        self.catalog.find_node(log, level, index)
    }

    /// Returns the first `max_count` entries that are no payments in a prefix of `sequences`, and the end of that prefix.
    ///
    /// The prefix is the archived part, or empty if the local list is damaged. The entry records tell the rest.
    pub fn list_control_entries(&self, sequences: Range<u64>, max_count: usize) -> (Vec<Sequence>, u64) {
        self.catalog.list_control_entries(sequences.clone(), max_count).unwrap_or((Vec::new(), sequences.start))
    }

    /// Fills `buffer` from the archived `offset` of stream `stream_index`, or returns `None` if it cannot at present.
    pub fn read_stream(self: &Arc<Self>, stream_index: usize, offset: u64, buffer: &mut [u8]) -> Option<()> {
        let range = (stream_index, offset..offset + buffer.len() as u64);
        let is_entry_read =
            [LOG_INDEX, ENTRIES_INDEX].contains(&stream_index) && (1..=MAX_CACHED_READ_SIZE).contains(&buffer.len());
        if !is_entry_read || !has_access() {
            return self.read_segments(range, buffer);
        }
        if let Some(bytes) = self.entries.0.lock().get(&range) {
            buffer.copy_from_slice(bytes);
            return Some(());
        }
        self.read_segments(range.clone(), buffer)?;
        self.entries.0.lock().put(range, Bytes::copy_from_slice(buffer));
        Some(())
    }

    /// The requests for different segments overlap.
    fn read_segments(self: &Arc<Self>, (stream_index, range): StreamRange, buffer: &mut [u8]) -> Option<()> {
        if buffer.is_empty() || !has_access() {
            return buffer.is_empty().then_some(());
        }
        let (mut parts, mut start) = (Vec::new(), range.start);
        while start < range.end {
            let end = self.catalog.find_segment(stream_index, start).ok()?.1.get_range(stream_index).end.min(range.end);
            parts.push((start < end).then_some(start..end)?);
            start = end;
        }
        let read_part = |mut part: Range<u64>| {
            while !part.is_empty() {
                let remainder = (stream_index, part.start..range.end);
                let bytes = read_range(&remainder, || self.plan_read(remainder.clone())).ok_or(())?;
                buffer[(part.start - range.start) as usize..][..bytes.len()].copy_from_slice(&bytes);
                part.start += bytes.len() as u64;
            }
            Ok::<_, ()>(())
        };
        map_reads(parts, read_part).ok().map(drop)
    }

    fn plan_read(self: &Arc<Self>, range: StreamRange) -> Option<SegmentRead> {
        let (stream_index, Range { start, end }) = range;
        let (segment_index, segment) = self.catalog.find_segment(stream_index, start).ok()?;
        let segment_range = segment.get_range(stream_index);
        let to_object_offset = |offset| segment.get_object_offset(stream_index) + offset - segment_range.start;
        let mut object_range = to_object_offset(start)..to_object_offset(end.min(segment_range.end));
        let mut pages = object_range.start / PAGE_SIZE..object_range.end.div_ceil(PAGE_SIZE);
        let cached_page_count = count_cached_pages(stream_index, end - start);
        if let Some(page_count) = cached_page_count {
            pages.start -= pages.start % page_count;
            pages.end = (pages.start + page_count).min(segment.end.page_count - segment.start.page_count);
            object_range.end = object_range.end.min(pages.end * PAGE_SIZE);
        }
        let is_cached = cached_page_count.is_some();
        Some(SegmentRead { archive: self.clone(), range, segment_index, segment, object_range, pages, is_cached })
    }

    /// Requests `pages` of the object of `segment`, and checks them against their local hashes.
    pub(super) fn fetch_pages(&self, segment: &Segment, pages: Range<u64>) -> io::Result<Bytes> {
        block_on(self.start_fetch(segment, pages))
    }

    /// Like [`Self::fetch_pages`], but it returns once the request has started.
    fn start_fetch(&self, segment: &Segment, pages: Range<u64>) -> impl Future<Output = io::Result<Bytes>> + use<> {
        let range = pages.start * PAGE_SIZE..segment.get_object_size().min(pages.end * PAGE_SIZE);
        let name = segment.format_name(&self.catalog.ledger_id);
        let response = self.storage.get().map(|storage| storage.start_read(&name, range.clone()));
        metrics::counter!("septet_archive_reads_total").increment(1);
        let first_page = segment.start.page_count;
        let hashes = self.catalog.page_hashes.read_records(first_page + pages.start..first_page + pages.end);
        let (segment, ledger_id) = (*segment, self.catalog.ledger_id);
        async move {
            let bytes = response.ok_or_else(|| io::Error::other("the store has no archive"))?.await?;
            let bytes = if pages.start == 0 { segment.restore_header(&ledger_id, bytes) } else { bytes };
            if hash_pages(&bytes) != hashes.map_err(io::Error::other)? {
                return Err(io::Error::other(format!("bytes {range:?} differ from those that were archived")));
            }
            Ok(bytes)
        }
    }
}

/// Returns how many pages a read of `size` bytes requests and caches at a time, or `None` if it bypasses the cache.
fn count_cached_pages(stream_index: usize, size: u64) -> Option<u64> {
    if size <= MAX_CACHED_READ_SIZE as u64 {
        return Some(1);
    }
    (stream_index != LOG_INDEX && size <= 2 * PAGE_SIZE).then_some(PAGES_PER_EXTENT)
}

/// A read of the prefix of a [`StreamRange`] that one request supplies.
pub(super) struct SegmentRead {
    archive: Arc<Archive>,
    pub range: StreamRange,
    segment_index: u64,
    segment: Segment,
    object_range: Range<u64>,
    /// The pages of the object that are requested.
    pages: Range<u64>,
    is_cached: bool,
}

impl SegmentRead {
    /// Returns the indexes of its pages among all objects.
    pub fn get_page_indexes(&self) -> Range<u64> {
        self.segment.start.page_count + self.pages.start..self.segment.start.page_count + self.pages.end
    }

    /// Returns its bytes within the result of [`Self::request_pages`].
    pub fn select_bytes(&self, pages: &Bytes) -> Bytes {
        let start = (self.object_range.start - self.pages.start * PAGE_SIZE) as usize;
        pages.slice(start..start + (self.object_range.end - self.object_range.start) as usize)
    }

    pub fn find_cached_bytes(&self) -> Option<Bytes> {
        self.archive.pages.find_pages(&self.get_page_indexes()).map(|pages| self.select_bytes(&pages))
    }

    pub fn wait_for_bytes(&self) -> Option<Bytes> {
        let fetch_pages = || block_on(self.request_pages());
        let pages = match self.is_cached {
            true => self.archive.pages.get_or_fetch(self.get_page_indexes(), fetch_pages),
            false => fetch_pages(),
        };
        pages.map(|pages| self.select_bytes(&pages))
    }

    /// Starts the request for its pages. The future verifies and caches them, or reports the segment as damaged.
    pub fn request_pages(&self) -> impl Future<Output = Option<Bytes>> + use<> {
        let (archive, segment_index) = (self.archive.clone(), self.segment_index);
        let cache_key = self.is_cached.then(|| self.get_page_indexes());
        let response = archive.start_fetch(&self.segment, self.pages.clone());
        async move {
            let Ok(pages) = response.await else {
                archive.report_damage(Damage::Archived { segment_index });
                return None;
            };
            if let Some(page_indexes) = cache_key {
                archive.pages.insert_pages(page_indexes, pages.clone());
            }
            Some(pages)
        }
    }
}
