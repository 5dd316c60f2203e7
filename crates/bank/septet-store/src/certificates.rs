//! The newest certified checkpoint, and an older one that survives a power loss.

use crate::{
    disk::{Directory, File},
    error::{Result, StoreError},
    frame::{encode_frame, read_frame_file},
};
use parking_lot::Mutex;
use septet_ledger::{CertifiedCheckpoint, Checkpoint, Height};
use std::sync::atomic::{AtomicU64, Ordering};

/// Overwritten for each certificate, without a sync.
const NEWEST_FILE_NAME: &str = "certificate";
/// Replaced atomically in the background.
const DURABLE_FILE_NAME: &str = "durable-certificate";
/// The last certificate whose block the log lacked when the store was opened.
const UNREACHED_FILE_NAME: &str = "unreached-certificate";
/// Block time between two versions of the durable file.
const SYNC_INTERVAL_MS: u64 = 5_000;

/// Certificates of blocks that are synced in the block log.
pub(crate) struct Certificates {
    directory: Directory,
    newest: Mutex<(File, Option<CertifiedCheckpoint>)>,
    durable_time_ms: AtomicU64,
    sync_lock: Mutex<()>,
}

impl Certificates {
    pub fn open(directory: &Directory) -> Result<Self> {
        let newest_file = directory.open_or_create_file(NEWEST_FILE_NAME)?;
        let durable_file = directory.open_file_if_exists(DURABLE_FILE_NAME)?;
        let durable = durable_file.as_ref().map(read_certificate).transpose()?.flatten();
        let durable_time_ms = durable.as_ref().map_or(0, |certified| certified.checkpoint.time_ms);
        let candidates = read_certificate(&newest_file)?.into_iter().chain(durable);
        let newest = candidates.max_by_key(|certified| certified.checkpoint.height);
        Ok(Self {
            directory: directory.clone(),
            newest: Mutex::new((newest_file, newest)),
            durable_time_ms: durable_time_ms.into(),
            sync_lock: Mutex::default(),
        })
    }

    pub fn get_newest(&self) -> Option<CertifiedCheckpoint> {
        self.newest.lock().1.clone()
    }

    pub fn get_durable_time_ms(&self) -> u64 {
        self.durable_time_ms.load(Ordering::Acquire)
    }

    /// Saves `certified` unless it is not higher than the newest.
    pub fn save_newest(&self, certified: &CertifiedCheckpoint) -> Result<()> {
        let (file, newest) = &mut *self.newest.lock();
        if newest.as_ref().is_some_and(|newest| newest.checkpoint.height >= certified.checkpoint.height) {
            return Ok(());
        }
        *newest = Some(certified.clone());
        let frame = encode_frame(certified);
        file.write_at(0, &frame)?;
        if file.get_size()? != frame.len() as u64 {
            file.set_size(frame.len() as u64)?;
        }
        Ok(())
    }

    /// Returns the last certificate that [`Self::discard_above`] has removed.
    pub fn read_unreached(&self) -> Result<Option<CertifiedCheckpoint>> {
        Ok(self
            .directory
            .open_file_if_exists(UNREACHED_FILE_NAME)?
            .as_ref()
            .map(read_certificate)
            .transpose()?
            .flatten())
    }

    /// Durably removes the certificates above `height`, and keeps the newest as evidence of the missing blocks. It must not run concurrently with [`Self::sync_newest`].
    pub fn discard_above(&self, height: Height) -> Result<()> {
        let (newest_file, newest) = &mut *self.newest.lock();
        if let Some(unreached) = newest {
            self.directory.replace_file(UNREACHED_FILE_NAME, &encode_frame(unreached))?;
        }
        let discard_file = |file: &File| -> Result<_> {
            let certified = read_certificate(file)?.filter(|certified| certified.checkpoint.height <= height);
            if certified.is_none() {
                file.set_size(0)?;
                file.sync_data()?;
            }
            Ok(certified)
        };
        let durable_file = self.directory.open_file_if_exists(DURABLE_FILE_NAME)?;
        let durable = durable_file.as_ref().map(discard_file).transpose()?.flatten();
        let durable_time_ms = durable.as_ref().map_or(0, |certified| certified.checkpoint.time_ms);
        self.durable_time_ms.store(durable_time_ms, Ordering::Release);
        *newest =
            discard_file(newest_file)?.into_iter().chain(durable).max_by_key(|certified| certified.checkpoint.height);
        Ok(())
    }

    pub fn needs_sync(&self) -> bool {
        let due_time_ms = self.get_durable_time_ms() + SYNC_INTERVAL_MS;
        self.newest.lock().1.as_ref().is_some_and(|newest| newest.checkpoint.time_ms >= due_time_ms)
    }

    /// Makes the newest certificate durable if it covers `checkpoint` and the durable one does not. Returns whether it covers it.
    pub fn sync_if_covering(&self, checkpoint: &Checkpoint) -> Result<bool> {
        let is_covered = self.get_newest().is_some_and(|newest| newest.checkpoint.height >= checkpoint.height);
        if is_covered && self.get_durable_time_ms() < checkpoint.time_ms {
            self.sync_newest()?;
        }
        Ok(is_covered)
    }

    /// Makes the newest certificate durable.
    pub fn sync_newest(&self) -> Result<()> {
        let _guard = self.sync_lock.lock();
        let is_unsynced = |newest: &CertifiedCheckpoint| newest.checkpoint.time_ms != self.get_durable_time_ms();
        let Some(certified) = self.get_newest().filter(is_unsynced) else { return Ok(()) };
        self.directory.replace_file(DURABLE_FILE_NAME, &encode_frame(&certified))?;
        self.durable_time_ms.store(certified.checkpoint.time_ms, Ordering::Release);
        Ok(())
    }
}

/// Returns `None` if `file` is empty, torn or damaged, since other banks can supply a certificate again.
fn read_certificate(file: &File) -> Result<Option<CertifiedCheckpoint>> {
    match read_frame_file(file) {
        Err(StoreError::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}
