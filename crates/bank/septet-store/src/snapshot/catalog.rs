//! The snapshots that this bank has to hash, has signed, and can offer to others.

use super::{Description, format_file_name};
use crate::{
    disk::Directory,
    error::{Result, StoreError},
    frame::{encode_frame, read_frame_file},
};
use parking_lot::Mutex;
use septet_crypto::Signature;
use septet_ledger::{CertifiedSnapshot, Height, SnapshotId, execution::ExecutorSnapshot, view::SnapshotStatus};

const CERTIFICATE_FILE_NAME: &str = "snapshot-certificate";

pub(crate) struct Catalog {
    directory: Directory,
    /// The state at the newest snapshot height that is not yet hashed.
    candidate: Mutex<Option<ExecutorSnapshot>>,
    /// It is locked while descriptions are added or removed, which `candidate` never waits for.
    status: Mutex<SnapshotStatus>,
}

impl Catalog {
    /// A damaged certificate is ignored, since the next snapshot replaces it.
    pub fn open(directory: &Directory) -> Result<Self> {
        let certified = match directory.open_file_if_exists(CERTIFICATE_FILE_NAME)?.as_ref().map(read_frame_file) {
            Some(Err(StoreError::Corrupt { .. })) => None,
            result => result.transpose()?,
        };
        let status = Mutex::new(SnapshotStatus { certified, signed: None });
        Ok(Self { directory: directory.clone(), candidate: Mutex::default(), status })
    }

    pub fn set_candidate(&self, candidate: ExecutorSnapshot) {
        *self.candidate.lock() = Some(candidate);
    }

    pub fn get_candidate_height(&self) -> Option<Height> {
        self.candidate.lock().as_ref().map(|candidate| candidate.state.checkpoint.height)
    }

    /// Removes the candidate if its block is certified and synced.
    pub fn take_candidate(&self, certified_height: Height) -> Option<ExecutorSnapshot> {
        self.candidate.lock().take_if(|candidate| candidate.state.checkpoint.height <= certified_height)
    }

    pub fn get_status(&self) -> SnapshotStatus {
        self.status.lock().clone()
    }

    /// Offers this bank's signature, and removes the older descriptions but those of the base and the certificate.
    pub fn add_signed(&self, id: SnapshotId, signature: Signature) -> Result<()> {
        let mut status = self.status.lock();
        status.signed = Some((id, signature));
        let certified_height = status.certified.as_ref().map(|certified| certified.id.checkpoint.height);
        let is_obsolete = |&height: &Height| {
            height > Height::ZERO && height < id.checkpoint.height && Some(height) != certified_height
        };
        let mut heights = Description::list_heights(&self.directory)?.into_iter().filter(is_obsolete);
        heights.try_for_each(|height| self.directory.remove_file(&format_file_name(height)))
    }

    /// Durably removes the certificate and the descriptions above `height`.
    pub fn discard_above(&self, height: Height) -> Result<()> {
        let mut status = self.status.lock();
        if status.certified.take_if(|certified| certified.id.checkpoint.height > height).is_some() {
            self.directory.remove_file(CERTIFICATE_FILE_NAME)?;
        }
        let mut heights = Description::list_heights(&self.directory)?.into_iter().filter(|&stored| stored > height);
        heights.try_for_each(|height| self.directory.remove_file(&format_file_name(height)))?;
        self.directory.sync_directory()
    }

    /// Offers `certified`, whose description is stored, unless a higher snapshot is offered.
    pub fn add_certified(&self, certified: CertifiedSnapshot) -> Result<()> {
        let mut status = self.status.lock();
        let height = certified.id.checkpoint.height;
        if status.certified.as_ref().is_none_or(|known| known.id.checkpoint.height < height) {
            self.directory.replace_file(CERTIFICATE_FILE_NAME, &encode_frame(&certified))?;
            status.certified = Some(certified);
            metrics::gauge!("septet_store_certified_snapshot_height").set(height.0 as f64);
        }
        Ok(())
    }
}
