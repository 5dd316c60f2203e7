//! Tells the bank's archive from an empty mount point, and refills one that has lost segments.
//!
//! The probe object holds the ledger id. Any other text requests a refill, so a refill resumes after a restart.

use super::{ArchiveError, Archiver, Damage, is_missing_object, restore::fetch_proof, run_with_access};
use crate::Reader;
use futures::executor::block_on;
use std::{io, ops::Range, sync::atomic::Ordering};

/// One step checks this many segments. The queue of repairs has room for all of them.
const SEGMENTS_PER_STEP: usize = 32;

/// One pass over all segments, newest first. The refill ends with a pass that finds every object.
pub(super) struct RefillPass {
    segment_indexes: Range<u64>,
    has_missing_object: bool,
    /// The archive's `adoption_count` at the start of the pass.
    adoption_count: u64,
}

impl Reader {
    /// Returns whether the archive may lack segments that this store has deleted. It does not block.
    pub fn is_refilling_archive(&self) -> bool {
        self.get_tables().archive.is_refilling.load(Ordering::Relaxed)
    }

    /// Returns whether the archive has yet to show its segments after a restore or a refill. It does not block.
    pub fn is_archive_unconfirmed(&self) -> bool {
        let archive = &self.get_tables().archive;
        archive.is_unconfirmed.load(Ordering::Relaxed) && archive.catalog.get_position().segment_count > 0
    }
}

impl Archiver {
    /// An empty file in the store. It tells a lost archive from one that is only unreachable, also after a restart.
    pub const UNCONFIRMED_FILE_NAME: &str = "archive-unconfirmed";
    /// A content of the object `LEDGER/probe` that requests a refill.
    pub const REFILL_TEXT: &str = "refill";

    /// Checks that the storage accepts an object and returns it.
    pub fn probe_storage(&self) -> Result<(), ArchiveError> {
        // The storage may have lost its snapshots since the last probe.
        self.snapshot_entry_count.set(0);
        let archive = &self.reader.get_tables().archive;
        let _guard = archive.catalog_lock.lock();
        let result = self.check_storage_identity().and_then(|()| self.write_probe(self.reader.is_refilling_archive()));
        archive.is_unreachable.store(result.is_err(), Ordering::Relaxed);
        result
    }

    fn write_probe(&self, is_refilling: bool) -> Result<(), ArchiveError> {
        let ledger_id = self.reader.get_tables().archive.catalog.ledger_id;
        let text = if is_refilling { Self::REFILL_TEXT.to_owned() } else { ledger_id.to_string() };
        self.write_and_compare(format!("{ledger_id}/probe"), text.into())
    }

    /// Fails unless the storage has archived segments or is to be refilled. A mount would hide objects written beneath it.
    pub(super) fn check_storage_identity(&self) -> Result<(), ArchiveError> {
        let archive = &self.reader.get_tables().archive;
        let Some(newest_index) = archive.catalog.get_position().segment_count.checked_sub(1) else {
            return self.set_unconfirmed(false);
        };
        let ledger_id = archive.catalog.ledger_id.to_string();
        let name = format!("{ledger_id}/probe");
        let is_requested = match self.storage.read_range(&name, 0..ledger_id.len() as u64) {
            Ok(text) => text != ledger_id,
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Err(ArchiveError::Unmounted { name }),
            Err(cause) => return Err(ArchiveError::Storage { name, cause }),
        };
        // An empty mount point answers that an object is missing. A failed read is damage, whose repair needs a write.
        let has_object = |index| self.find_object(index).map(|request| block_on(request).ok());
        if !is_requested {
            match has_object(newest_index)? {
                Some(true) => return self.set_unconfirmed(self.reader.is_refilling_archive()),
                None => return Ok(()),
                Some(false) if has_object(0)? == Some(false) => return Err(ArchiveError::Unmounted { name }),
                Some(false) => {}
            }
        }
        archive.is_refilling.store(true, Ordering::Relaxed);
        self.set_unconfirmed(true)
    }

    fn set_unconfirmed(&self, is_unconfirmed: bool) -> Result<(), ArchiveError> {
        let tables = self.reader.get_tables();
        if tables.archive.is_unconfirmed.load(Ordering::Relaxed) != is_unconfirmed {
            if is_unconfirmed {
                tables.directory.replace_file(Self::UNCONFIRMED_FILE_NAME, &[])?;
            } else {
                tables.directory.remove_file(Self::UNCONFIRMED_FILE_NAME)?;
            }
            tables.archive.is_unconfirmed.store(is_unconfirmed, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Starts a request that tells whether the storage has the object of a segment, up to its last byte.
    fn find_object(
        &self,
        segment_index: u64,
    ) -> Result<impl Future<Output = Result<bool, ArchiveError>> + use<>, ArchiveError> {
        let catalog = &self.reader.get_tables().archive.catalog;
        let segment = catalog.read_segment(segment_index)?;
        let (name, size) = (segment.format_name(&catalog.ledger_id), segment.get_object_size());
        let response = self.storage.start_read(&name, size - 1..size);
        Ok(async move {
            match response.await {
                Err(cause) if is_missing_object(&cause) => Ok(false),
                result => result.map(|bytes| !bytes.is_empty()).map_err(|cause| ArchiveError::Read { name, cause }),
            }
        })
    }

    /// Writes the missing proofs of the segments at `segment_indexes`. Returns whether the refill needs another pass.
    ///
    /// A proof needs nodes from adjacent segments, so the repair of a segment skips it while one of those is missing.
    fn refill_proofs(&self, segment_indexes: &[u64]) -> Result<bool, ArchiveError> {
        let tables = self.reader.get_tables();
        let catalog = &tables.archive.catalog;
        let mut requests = Vec::new();
        for &index in segment_indexes {
            let segment = catalog.read_segment(index)?;
            requests.push((segment, fetch_proof(&*self.storage, &catalog.ledger_id, segment.get_name())));
        }
        let mut has_missing_proof = false;
        for (segment, request) in requests {
            if block_on(request).is_err() {
                has_missing_proof = true;
                run_with_access(|| self.check_proof(&tables, &segment))?;
            }
        }
        // A gap can hide a proof's path indefinitely. The scan adds that proof later.
        Ok(has_missing_proof && tables.saved_prefix_end.lock().is_none())
    }

    /// During a refill, reports the next missing segments to [`Self::start_repair`], and writes the missing proofs of
    /// the others. Returns whether the pass continues.
    pub fn run_refill_step(&mut self) -> Result<bool, ArchiveError> {
        let archive = &self.reader.get_tables().archive;
        let _guard = archive.catalog_lock.lock();
        if !self.reader.is_refilling_archive() || archive.is_adopting.load(Ordering::Relaxed) {
            return Ok(false);
        }
        let adoption_count = archive.adoption_count.load(Ordering::Relaxed);
        self.refill_pass.take_if(|pass| pass.adoption_count != adoption_count);
        let start_pass = || RefillPass {
            segment_indexes: 0..archive.catalog.get_position().segment_count,
            has_missing_object: false,
            adoption_count,
        };
        if self.refill_pass.is_none() {
            // The objects that it has written may be lost too.
            self.snapshot_upload = None;
        }
        let mut pass = self.refill_pass.take().unwrap_or_else(start_pass);
        let indexes = pass.segment_indexes.by_ref().rev().take(SEGMENTS_PER_STEP);
        let mut found_indexes = Vec::new();
        for (segment_index, request) in Vec::from_iter(indexes.map(|index| (index, self.find_object(index)))) {
            if request.and_then(block_on).unwrap_or(false) {
                found_indexes.push(segment_index);
            } else {
                archive.report_damage(Damage::Archived { segment_index });
                pass.has_missing_object = true;
            }
        }
        let proof_result = self.refill_proofs(&found_indexes);
        pass.has_missing_object |= !matches!(proof_result, Ok(false));
        let is_last_step = pass.segment_indexes.is_empty();
        if is_last_step && !pass.has_missing_object {
            self.write_probe(false)?;
            self.set_unconfirmed(false)?;
            archive.is_refilling.store(false, Ordering::Relaxed);
        } else {
            self.refill_pass = Some(if is_last_step { start_pass() } else { pass });
        }
        proof_result.map(|_| !is_last_step)
    }
}
