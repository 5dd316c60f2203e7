//! Tells the next start which requests a killed server had not issued, so that the wallet can stop watching them.
//!
//! No file of the wallet's directory can do that: it may be a copy from before the server issued more. This record is in
//! shared memory, which no backup puts back. A reboot loses it, and the wallet then watches the whole pool.

use std::{
    fs::{self, File},
    ops::Range,
    os::unix::fs::{FileExt as _, MetadataExt as _},
    path::{Path, PathBuf},
};

use rustix::fs::{Mode, OFlags, fstatfs, open};
use septet_first_circuit::Account;

const DIRECTORY: &str = "/dev/shm";
const TMPFS_MAGIC: u32 = 0x0102_1994;

/// A locked file with one range of request indexes, which the ledger records and no payer has received.
pub struct PoolRecord {
    file: File,
    path: PathBuf,
}

impl PoolRecord {
    /// Returns `None` if the machine has no shared memory, or if a running server of the account has the record.
    pub fn open(account: &Account) -> Option<Self> {
        let name = account.derive_file_key(&format!("shop-pool-record/{}", account.get_genesis().get_ledger_id()));
        Self::open_file(Path::new(DIRECTORY).join(format!("septet-shop-{}", hex::encode(&name[..16]))))
    }

    fn open_file(path: PathBuf) -> Option<Self> {
        let flags = OFlags::CREATE | OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(open(&path, flags, Mode::RUSR | Mode::WUSR).ok()?);
        file.try_lock().ok()?;
        // Every user can create files in the directory, and a disk can lose the latest write.
        let metadata = file.metadata().ok()?;
        let is_own_file = metadata.uid() == rustix::process::geteuid().as_raw() && metadata.nlink() == 1;
        (is_own_file && u32::try_from(fstatfs(&file).ok()?.f_type) == Ok(TMPFS_MAGIC)).then_some(Self { file, path })
    }

    /// Returns the range of the latest [`Self::write_indexes`] of any process.
    pub fn read_indexes(&self) -> Range<u32> {
        let mut bounds = [[0; 4]; 2];
        let result = self.file.read_exact_at(bounds.as_flattened_mut(), 0);
        result.map_or(0..0, |()| u32::from_le_bytes(bounds[0])..u32::from_le_bytes(bounds[1]))
    }

    /// Replaces the range. After a failure it deletes the record, and returns `None`.
    pub fn write_indexes(self, indexes: Range<u32>) -> Option<Self> {
        let bounds = [indexes.start, indexes.end].map(u32::to_le_bytes);
        if self.file.write_all_at(bounds.as_flattened(), 0).is_err() {
            self.delete_file();
            return None;
        }
        Some(self)
    }

    pub fn delete_file(self) {
        fs::remove_file(&self.path).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_read_only_after_its_writer_has_ended() {
        let directory = tempfile::tempdir_in(DIRECTORY).unwrap();
        let open_record = |name| PoolRecord::open_file(directory.path().join(name));
        let record = open_record("record").unwrap();
        assert_eq!(record.read_indexes(), 0..0);
        let record = record.write_indexes(5..9);
        assert!(open_record("record").is_none());
        drop(record);
        assert_eq!(open_record("record").unwrap().read_indexes(), 5..9);
        std::os::unix::fs::symlink("record", directory.path().join("link")).unwrap();
        assert!(open_record("link").is_none());
    }
}
