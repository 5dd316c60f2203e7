//! Old history in object storage. `docs/archive.md` describes it.
//!
//! A segment is a range of blocks, and its object holds every stream's bytes for them. The [`Archiver`] verifies a
//! segment against the ledger's roots and keeps a hash of each page of its object, so the storage is never trusted.

mod access;
mod archiver;
mod catalog;
mod reading;
mod repair;
mod scan;
mod segment;
mod snapshot;
mod verification;

pub(crate) use access::{map_reads, run_with_access};
pub use archiver::{ArchiveError, ArchiveOptions, Archiver};
pub use repair::HistoryRepair;
pub use scan::HistoryScan;
pub use snapshot::ArchivedSnapshot;

use crate::{disk::Directory, error::Result, streams::STREAM_COUNT};
use bytes::Bytes;
use catalog::Catalog;
use futures::{executor::block_on, future::BoxFuture};
use parking_lot::Mutex;
use reading::{EntryCache, PageCache};
use septet_crypto::LedgerId;
use std::{
    collections::VecDeque,
    io,
    ops::Range,
    sync::{Arc, OnceLock},
};

/// Further reports are dropped. A later read or the scan repeats them.
const MAX_DAMAGE_COUNT: usize = 64;

/// Named byte strings. Every request must fail after a timeout.
pub trait ObjectStorage: Send + Sync {
    /// Creates or replaces an object, atomically and durably. It blocks.
    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// Starts a request for the bytes of an object in `range`, or fewer if it ends earlier. The future needs no runtime.
    fn start_read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>>;

    /// Blocks until the result of [`Self::start_read`].
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        block_on(self.start_read(name, range))
    }
}

/// History that a read could not use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Damage {
    /// Bytes on the local disk, by stream index.
    Local(Vec<(usize, Range<u64>)>),
    /// The object of a segment, unless the storage was unreachable.
    Archived { segment_index: u64 },
}

/// The archived prefix of every stream. It outlives the tables that an install replaces.
pub(crate) struct Archive {
    catalog: Catalog,
    storage: OnceLock<Arc<dyn ObjectStorage>>,
    pages: PageCache,
    entries: EntryCache,
    damages: Mutex<VecDeque<Damage>>,
}

impl Archive {
    pub fn open(directory: &Directory, ledger_id: LedgerId) -> Result<Self> {
        Ok(Self {
            catalog: Catalog::open(directory, ledger_id)?,
            storage: OnceLock::new(),
            pages: PageCache::default(),
            entries: EntryCache::default(),
            damages: Mutex::default(),
        })
    }

    /// Returns the offset below which the bytes of stream `stream_index` may be deleted from the local disk.
    pub fn get_deleted_size(&self, stream_index: usize) -> u64 {
        self.catalog.get_deleted_size(stream_index)
    }

    /// Queues `damage` for [`Archiver::start_repair`].
    pub fn report_damage(&self, damage: Damage) {
        let mut damages = self.damages.lock();
        if damages.len() < MAX_DAMAGE_COUNT && !damages.contains(&damage) {
            damages.push_back(damage);
        }
    }
}

/// One value for each stream.
type PerStream<T> = [T; STREAM_COUNT];
