//! Reads of archived bytes. Each page is checked against its local hash.

use super::{
    Archive, Damage,
    access::has_access,
    segment::{PAGE_SIZE, Segment, hash_pages},
};
use crate::streams::{ENTRIES_INDEX, LOG_INDEX, MerkleLog};
use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use septet_crypto::Digest;
use septet_ledger::Sequence;
use std::{
    io,
    num::NonZeroUsize,
    ops::Range,
    sync::{Arc, OnceLock},
};

/// 32 MiB.
const CACHE_PAGE_COUNT: NonZeroUsize = NonZeroUsize::new(2_048).unwrap();
/// A longer read is one request, and bypasses the cache.
const MAX_CACHED_READ_PAGES: u64 = 2;
/// Two reads for each of 65,536 payments, which take about 70 MB.
const CACHE_READ_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 17).unwrap();
/// A payment's body is smaller.
const MAX_CACHED_READ_SIZE: usize = 1_024;

/// Verified entry records and bodies, by stream index and byte range.
///
/// A reveal reads each when the order is proposed, and again when it is committed. Their pages would take 35 times as
/// much memory.
pub(super) struct EntryCache(Mutex<LruCache<(usize, Range<u64>), Bytes>>);

impl Default for EntryCache {
    fn default() -> Self {
        let mut cache = LruCache::unbounded();
        // Unlike `LruCache::new`, this allocates nothing in advance.
        cache.resize(CACHE_READ_COUNT);
        Self(Mutex::new(cache))
    }
}

/// Verified pages by their index among all objects. Concurrent reads of one page share a request.
pub(super) struct PageCache(Mutex<LruCache<u64, Arc<OnceLock<Option<Bytes>>>>>);

impl Default for PageCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(CACHE_PAGE_COUNT)))
    }
}

impl PageCache {
    fn get_or_fetch(&self, page_index: u64, fetch_page: impl FnOnce() -> Option<Bytes>) -> Option<Bytes> {
        let cell = self.0.lock().get_or_insert(page_index, Arc::default).clone();
        let page = cell.get_or_init(fetch_page).clone();
        if page.is_none() {
            self.0.lock().pop(&page_index);
        }
        page
    }
}

impl Archive {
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
    pub fn read_stream(&self, stream_index: usize, offset: u64, buffer: &mut [u8]) -> Option<()> {
        let is_entry_read = [LOG_INDEX, ENTRIES_INDEX].contains(&stream_index) && buffer.len() <= MAX_CACHED_READ_SIZE;
        if !is_entry_read || !has_access() {
            return self.read_segments(stream_index, offset, buffer);
        }
        let key = (stream_index, offset..offset + buffer.len() as u64);
        if let Some(bytes) = self.entries.0.lock().get(&key) {
            buffer.copy_from_slice(bytes);
            return Some(());
        }
        self.read_segments(stream_index, offset, buffer)?;
        self.entries.0.lock().put(key, Bytes::copy_from_slice(buffer));
        Some(())
    }

    fn read_segments(&self, stream_index: usize, mut offset: u64, mut buffer: &mut [u8]) -> Option<()> {
        while !buffer.is_empty() {
            has_access().then_some(())?;
            let log_error = |error: &_| tracing::warn!(%error, "cannot read the archive's catalog");
            let segment_index = self.catalog.find_segment(stream_index, offset).inspect_err(log_error).ok()?;
            let segment = self.catalog.read_segment(segment_index).inspect_err(log_error).ok()?;
            let range = segment.get_range(stream_index);
            let (part, remainder) = buffer.split_at_mut(buffer.len().min((range.end - offset) as usize));
            let object_offset = segment.get_object_offset(stream_index) + offset - range.start;
            if self.read_object(&segment, object_offset, part).is_none() {
                self.report_damage(Damage::Archived { segment_index });
                return None;
            }
            offset += part.len() as u64;
            buffer = remainder;
        }
        Some(())
    }

    fn read_object(&self, segment: &Segment, offset: u64, buffer: &mut [u8]) -> Option<()> {
        let pages = offset / PAGE_SIZE..(offset + buffer.len() as u64).div_ceil(PAGE_SIZE);
        let bytes = if pages.end - pages.start > MAX_CACHED_READ_PAGES {
            self.fetch_pages(segment, pages).ok()?
        } else {
            let get_page = |page| {
                self.pages
                    .get_or_fetch(segment.start.page_count + page, || self.fetch_pages(segment, page..page + 1).ok())
            };
            match pages.map(get_page).collect::<Option<Vec<_>>>()?.as_slice() {
                [page] => page.clone(),
                pages => pages.concat().into(),
            }
        };
        buffer.copy_from_slice(&bytes[(offset % PAGE_SIZE) as usize..][..buffer.len()]);
        Some(())
    }

    /// Requests `pages` of the object of `segment`, and checks them against their local hashes.
    pub(super) fn fetch_pages(&self, segment: &Segment, pages: Range<u64>) -> io::Result<Bytes> {
        let storage = self.storage.get().ok_or_else(|| io::Error::other("the store has no archive"))?;
        let range = pages.start * PAGE_SIZE..segment.get_object_size().min(pages.end * PAGE_SIZE);
        let first_page = segment.start.page_count;
        let hashes = self.catalog.page_hashes.read_records(first_page + pages.start..first_page + pages.end);
        metrics::counter!("septet_archive_reads_total").increment(1);
        let bytes = storage.read_range(&segment.format_name(&self.catalog.ledger_id), range.clone())?;
        if hash_pages(&bytes) != hashes.map_err(io::Error::other)? {
            return Err(io::Error::other(format!("bytes {range:?} differ from those that were archived")));
        }
        Ok(bytes)
    }
}
