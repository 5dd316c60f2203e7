//! The descriptors and first keys of the runs whose number grows with the ledger. All indexes of a process share them.

use super::Key;
use crate::{disk::File, error::Result};
use lru::LruCache;
use parking_lot::Mutex;
use std::{
    num::NonZeroUsize,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering},
    },
};

/// The runs of 30 billion keys fit. Beyond that, a lookup mostly opens its file, which takes a few microseconds.
pub(super) static FILES: RunCache<File> = RunCache(LazyLock::new(|| create_cache(if cfg!(test) { 8 } else { 2_048 })));
/// Only scans use them. They take up to 2 MB for a run of keys, and 0.4 MB for a run of tags.
pub(super) static FIRST_KEYS: RunCache<Vec<Key>> = RunCache(LazyLock::new(|| create_cache(64)));

type Entries<T> = Mutex<LruCache<u64, Arc<T>>>;

pub(super) struct RunCache<T>(LazyLock<Entries<T>>);

/// Identifies an open run in the caches. Dropping it closes the run's file, so that a removed one frees its space.
pub(super) struct CacheKey(u64);

fn create_cache<T>(capacity: usize) -> Entries<T> {
    Mutex::new(LruCache::new(NonZeroUsize::new(capacity).expect("every capacity is positive")))
}

impl CacheKey {
    pub fn allocate() -> Self {
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
        Self(NEXT_NUMBER.fetch_add(1, Ordering::Relaxed))
    }
}

impl Drop for CacheKey {
    fn drop(&mut self) {
        // Closing a removed file can take long, so no lock is held meanwhile.
        let _file = FILES.0.lock().pop(&self.0);
        let _first_keys = FIRST_KEYS.0.lock().pop(&self.0);
    }
}

impl<T> RunCache<T> {
    /// No lock is held while `load_value` runs, or while the evicted value is dropped.
    pub fn get_or_load(&self, key: &CacheKey, load_value: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        if let Some(value) = self.0.lock().get(&key.0) {
            return Ok(value.clone());
        }
        let value = Arc::new(load_value()?);
        let _evicted = self.0.lock().push(key.0, value.clone());
        Ok(value)
    }
}
