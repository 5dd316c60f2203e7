//! Moves segments to the archive: verify, upload, read back, record, delete.

use super::{
    ObjectStorage,
    refill::RefillPass,
    segment::{Segment, hash_pages},
    snapshot::SnapshotUpload,
    verification::{VerifiedSegment, find_stable_checkpoint, plan_segment, read_segment},
};
use crate::{Reader, StoreError, tables::Tables};
use bytes::Bytes;
use septet_ledger::Height;
use std::{cell::Cell, io, sync::Arc, time::Duration};

/// A file system frees only whole blocks, so a deletion starts at the block in which the previous one ended.
const MAX_DISK_BLOCK_SIZE: u64 = 64 << 10;

/// Which history is archived.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveOptions {
    /// A block stays on the local disk until the newest certified block is this much later.
    pub retention: Duration,
    /// A segment ends with the block that gives it this many bytes.
    pub segment_size: u64,
}

/// A failure of one step, which can be repeated. One that the store cannot survive is also the result of its next write.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The storage is unreachable or full, or returns other bytes than were written.
    #[error("cannot store the object {name}: {cause}")]
    Storage { name: String, cause: io::Error },
    /// The storage is unreachable.
    #[error("cannot read the object {name}: {cause}")]
    Read { name: String, cause: io::Error },
    /// The storage has neither the archived segments nor a request for a refill in the object `name`.
    #[error(
        "the archive lacks its segments: mount it, or write `refill` to the object {name} to refill a lost archive"
    )]
    Unmounted { name: String },
    /// The storage cannot supply a block that the store lacks.
    #[error("cannot restore block {height} from the archive: {cause}")]
    MissingBlock { height: Height, cause: io::Error },
    /// A record of the catalog fails its checksum, and the storage does not supply it at present.
    #[error(
        "{file} is corrupt at record {index}, whose repair needs to list and read the archive; if both work, remove the store directory to download the ledger from the other banks"
    )]
    DamagedCatalog { file: String, index: u64 },
    /// Local history is damaged or cannot be deleted.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Archives, scans and repairs the history of one store. Only one may exist at a time, and every call blocks.
pub struct Archiver {
    pub(super) reader: Reader,
    pub(super) options: ArchiveOptions,
    pub(super) storage: Arc<dyn ObjectStorage>,
    /// The archived bytes of each stream from this offset on may still take local space.
    discarded_sizes: super::PerStream<u64>,
    pub(super) snapshot_upload: Option<SnapshotUpload>,
    /// The entry count of the newest snapshot that the storage is known to have.
    pub(super) snapshot_entry_count: Cell<u64>,
    /// The height of a copy of which the scan could not read an object, until a new copy is complete.
    pub(super) unreadable_copy_height: Cell<Option<Height>>,
    /// The number of consecutive steps that a due upload has waited for the header of its slot.
    pub(super) unreadable_step_count: u32,
    pub(super) refill_pass: Option<RefillPass>,
}

impl Archiver {
    /// Lets [`Reader::answer_from_archive`] read `storage`. It does not block.
    pub fn new(reader: Reader, storage: Arc<dyn ObjectStorage>, options: ArchiveOptions) -> Self {
        let storage = reader.get_tables().archive.storage.get_or_init(|| storage).clone();
        Self {
            reader,
            options,
            storage,
            discarded_sizes: Default::default(),
            snapshot_upload: None,
            snapshot_entry_count: Cell::new(0),
            unreadable_copy_height: Cell::new(None),
            unreadable_step_count: 0,
            refill_pass: None,
        }
    }

    /// Archives the next segment if it is complete and older than the retention period. Returns whether it was.
    pub fn archive_segment(&mut self) -> Result<bool, ArchiveError> {
        let tables = self.reader.get_tables();
        tables.check_failure()?;
        let _guard = tables.archive.catalog_lock.lock();
        self.discard_archived_bytes(&tables)?;
        let catalog = &tables.archive.catalog;
        let position = catalog.get_position();
        metrics::gauge!("septet_archive_height").set(position.boundary.height.0 as f64);
        let Some(stable) = find_stable_checkpoint(&tables) else { return Ok(false) };
        let Some(segment) = plan_segment(&tables, &position, &stable, self.options.segment_size)? else {
            return Ok(false);
        };
        if !self.is_due(&tables, &segment)? {
            return Ok(false);
        }
        let VerifiedSegment { object, summary } = read_segment(&tables, &position, &segment, &stable)?;
        let hashes = hash_pages(&object);
        if position.segment_count == 0 {
            self.probe_storage()?;
        }
        self.store_object(segment.format_name(&catalog.ledger_id), object.into())?;
        self.store_proof(&tables, &segment)?;
        catalog.append_segments(summary.into_extension(hashes)).inspect_err(|error| tables.record_failure(error))?;
        self.discard_archived_bytes(&tables)?;
        Ok(true)
    }

    fn is_due(&self, tables: &Tables, segment: &Segment) -> Result<bool, StoreError> {
        let last = tables.blocks.read_record(segment.end.height.0)?.checkpoint;
        let now_ms = self.reader.get_certified().map_or(0, |certified| certified.checkpoint.time_ms);
        let age = Duration::from_millis(now_ms.saturating_sub(last.time_ms));
        let is_complete = segment.get_object_size() >= self.options.segment_size;
        let delay = if is_complete { age.saturating_sub(self.options.retention) } else { Duration::ZERO };
        metrics::gauge!("septet_archive_delay_seconds").set(delay.as_secs_f64());
        Ok(is_complete && age >= self.options.retention)
    }

    /// Writes an object, and reads it back.
    pub(super) fn store_object(&self, name: String, object: Bytes) -> Result<(), ArchiveError> {
        self.check_storage_identity()?;
        self.write_and_compare(name, object)
    }

    pub(super) fn write_and_compare(&self, name: String, object: Bytes) -> Result<(), ArchiveError> {
        let write_and_compare = || {
            self.storage.write_object(&name, object.clone())?;
            if self.storage.read_range(&name, 0..object.len() as u64)? != object {
                return Err(io::Error::other("it was read back with other bytes"));
            }
            Ok(())
        };
        write_and_compare().map_err(|cause| ArchiveError::Storage { name, cause })
    }

    /// A deletion that a power loss has reverted is repeated after the restart, so none needs a sync.
    fn discard_archived_bytes(&mut self, tables: &Tables) -> Result<(), StoreError> {
        for (stream_index, (file, discarded_size)) in tables.list_files().zip(&mut self.discarded_sizes).enumerate() {
            let size = tables.archive.get_deleted_size(stream_index);
            if size > *discarded_size {
                file.discard(*discarded_size - *discarded_size % MAX_DISK_BLOCK_SIZE..size)?;
                *discarded_size = size;
            }
        }
        Ok(())
    }
}
