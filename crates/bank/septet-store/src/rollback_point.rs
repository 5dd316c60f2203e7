//! The last snapshot that no all-bank restart can discard, while the manifest has a later one without a certificate.
//!
//! Neither the archive nor the shards receive anything after it, so a rollback can return to it.

use crate::{
    disk::Directory,
    error::{Result, StoreError},
    frame::{encode_frame, read_frame_file},
    index::{Index, RunChange},
    manifest::Snapshot,
    store::Finality,
    tables::Tables,
};
use parking_lot::Mutex;
use septet_ledger::{Checkpoint, Height};
use std::sync::atomic::{AtomicU64, Ordering};

const FILE_NAME: &str = "rollback-point";

pub(crate) struct RollbackPoint {
    /// That of the file. The manifest's snapshot changes only under this lock.
    checkpoint: Mutex<Option<Checkpoint>>,
    /// The height of the manifest's snapshot while the file exists, and otherwise `u64::MAX`.
    release_height: AtomicU64,
}

impl RollbackPoint {
    /// Removes a file that is damaged, or is not below `manifest_height`, or precedes the install that ends at `gap_end_height`.
    pub fn open(directory: &Directory, manifest_height: Height, gap_end_height: Option<Height>) -> Result<Self> {
        let valid_heights = gap_end_height.unwrap_or_default()..manifest_height;
        let checkpoint = read_snapshot(directory)?.map(|snapshot| *snapshot.get_checkpoint());
        let checkpoint = checkpoint.filter(|checkpoint| valid_heights.contains(&checkpoint.height));
        if checkpoint.is_none() && directory.open_file_if_exists(FILE_NAME)?.is_some() {
            directory.remove_file(FILE_NAME)?;
        }
        let release_height = checkpoint.map_or(u64::MAX, |_| manifest_height.0).into();
        Ok(Self { checkpoint: Mutex::new(checkpoint), release_height })
    }
}

fn read_snapshot(directory: &Directory) -> Result<Option<Snapshot>> {
    match directory.open_file_if_exists(FILE_NAME)?.as_ref().map(read_frame_file) {
        Some(Err(StoreError::Corrupt { .. })) => Ok(None),
        result => result.transpose(),
    }
}

impl Tables {
    /// Returns the checkpoint below which the store never rolls back.
    pub fn get_fixed_checkpoint(&self) -> Checkpoint {
        let checkpoint = self.rollback_point.checkpoint.lock();
        checkpoint.unwrap_or_else(|| self.get_snapshot_checkpoint())
    }

    /// Returns the rollback point, if there is an intact one.
    pub fn read_rollback_point(&self) -> Result<Option<Snapshot>> {
        read_snapshot(&self.directory)
    }

    /// Writes the manifest with `snapshot`, after the rollback point if a restart may have to discard its block.
    pub fn commit_snapshot(
        &self,
        snapshot: Snapshot,
        changes: Vec<(&Index, RunChange)>,
        finality: Finality,
    ) -> Result<()> {
        let checkpoint = *snapshot.get_checkpoint();
        let mut point = self.rollback_point.checkpoint.lock();
        if self.certificates.sync_if_covering(&checkpoint)? || matches!(finality, Finality::Fixed) {
            self.commit_changes(Some(snapshot), changes)?;
            return self.remove_rollback_point(&mut point);
        }
        if point.is_none() {
            let previous = self.get_snapshot();
            self.directory.replace_file(FILE_NAME, &encode_frame(&previous))?;
            *point = Some(*previous.get_checkpoint());
        }
        self.rollback_point.release_height.store(checkpoint.height.0, Ordering::Relaxed);
        self.commit_changes(Some(snapshot), changes)
    }

    /// Returns whether [`Self::release_rollback_point`] has work. It does not wait for a write of the manifest.
    pub fn has_obsolete_rollback_point(&self) -> bool {
        let height = self.rollback_point.release_height.load(Ordering::Relaxed);
        height != u64::MAX && self.certificates.get_newest().is_some_and(|newest| newest.checkpoint.height.0 >= height)
    }

    /// Removes the rollback point if a certificate covers the manifest's snapshot.
    pub fn release_rollback_point(&self) -> Result<()> {
        let mut point = self.rollback_point.checkpoint.lock();
        if point.is_some() && self.certificates.sync_if_covering(&self.get_snapshot_checkpoint())? {
            self.remove_rollback_point(&mut point)?;
        }
        Ok(())
    }

    /// A file that returns after a power loss is released again, so the removal needs no sync.
    fn remove_rollback_point(&self, point: &mut Option<Checkpoint>) -> Result<()> {
        self.rollback_point.release_height.store(u64::MAX, Ordering::Relaxed);
        point.take().map_or(Ok(()), |_| self.directory.remove_file(FILE_NAME))
    }
}
