//! Old history in object storage. `docs/archive.md` describes it.
//!
//! A segment is a range of blocks, and its object holds every stream's bytes for them. The [`Archiver`] verifies a
//! segment against the ledger's roots and keeps a hash of each page of its object, so the storage is never trusted.

mod access;
mod adoption;
mod archiver;
mod catalog;
mod catalog_repair;
mod reading;
mod refill;
mod repair;
mod restore;
mod scan;
mod segment;
mod snapshot;
mod verification;

pub(crate) use access::{map_reads, run_with_access};
pub(crate) use adoption::{CatalogPart, find_local_segment_time_ms};
pub use archiver::{ArchiveError, ArchiveOptions, Archiver};
pub(crate) use catalog::find_first;
pub use repair::HistoryRepair;
pub(crate) use restore::SegmentFinder;
pub use scan::HistoryScan;
pub use snapshot::ArchivedSnapshot;

use crate::{disk::Directory, error::Result, streams::STREAM_COUNT};
use bytes::Bytes;
use catalog::Catalog;
use futures::{executor::block_on, future::BoxFuture};
use parking_lot::{Mutex, ReentrantMutex};
use reading::{EntryCache, PageCache};
use septet_crypto::LedgerId;
use std::{
    collections::VecDeque,
    io,
    mem::discriminant,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64},
    },
};

/// Further reports of one kind are dropped. A later read or the scan repeats them.
const MAX_DAMAGE_COUNT: usize = 64;

/// Named byte strings. Every request must fail after a timeout.
pub trait ObjectStorage: Send + Sync {
    /// Creates or replaces an object, atomically and durably. It blocks.
    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// Starts a request for the bytes of an object in `range`, or fewer if it ends earlier. The future needs no runtime.
    fn start_read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>>;
    /// Returns the names of the objects whose names start with `directory` and a slash. It blocks.
    fn list_objects(&self, directory: &str) -> io::Result<Vec<String>>;

    /// Blocks until the result of [`Self::start_read`].
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        block_on(self.start_read(name, range))
    }
}

/// Returns whether the storage works, but has no usable object. S3 answers 403 for it if the key may not list objects.
fn is_missing_object(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidData)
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
    /// Orders the archiver's and the backfill's changes to the catalog and to the probe object.
    catalog_lock: ReentrantMutex<()>,
    /// The number of times that this process has adopted segments. Each starts the refill again.
    adoption_count: AtomicU64,
    /// Whether the blocks after adopted segments are still missing. The segments' proofs need them, so the refill waits.
    pub is_adopting: AtomicBool,
    storage: OnceLock<Arc<dyn ObjectStorage>>,
    pages: PageCache,
    entries: EntryCache,
    damages: Mutex<VecDeque<Damage>>,
    is_refilling: AtomicBool,
    /// Whether the store has the file [`Archiver::UNCONFIRMED_FILE_NAME`].
    is_unconfirmed: AtomicBool,
    /// Whether the last probe has failed.
    is_unreachable: AtomicBool,
}

impl Archive {
    pub fn open(directory: &Directory, ledger_id: LedgerId) -> Result<Self> {
        Ok(Self {
            catalog: Catalog::open(directory, ledger_id)?,
            catalog_lock: ReentrantMutex::default(),
            adoption_count: 0.into(),
            is_adopting: false.into(),
            storage: OnceLock::new(),
            pages: PageCache::default(),
            entries: EntryCache::default(),
            damages: Mutex::default(),
            is_refilling: false.into(),
            is_unconfirmed: directory.open_file_if_exists(Archiver::UNCONFIRMED_FILE_NAME)?.is_some().into(),
            is_unreachable: false.into(),
        })
    }

    /// Returns the offset below which the bytes of stream `stream_index` may be deleted from the local disk.
    pub fn get_deleted_size(&self, stream_index: usize) -> u64 {
        self.catalog.get_deleted_size(stream_index)
    }

    /// Queues `damage` for [`Archiver::start_repair`]. Local damage comes first, since its repair needs no storage.
    pub fn report_damage(&self, damage: Damage) {
        let is_local = matches!(damage, Damage::Local(_));
        self.queue_damage(damage, if is_local { VecDeque::push_front } else { VecDeque::push_back });
    }

    /// Queues `damage` behind all other.
    fn postpone_damage(&self, damage: Damage) {
        self.queue_damage(damage, VecDeque::push_back);
    }

    fn queue_damage(&self, damage: Damage, push_damage: fn(&mut VecDeque<Damage>, Damage)) {
        let mut damages = self.damages.lock();
        let count = damages.iter().filter(|&other| discriminant(other) == discriminant(&damage)).count();
        if count < MAX_DAMAGE_COUNT && !damages.contains(&damage) {
            push_damage(&mut damages, damage);
        }
    }
}

/// One value for each stream.
type PerStream<T> = [T; STREAM_COUNT];
