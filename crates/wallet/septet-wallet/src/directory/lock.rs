//! The lock of a wallet, whose file also tells whether the records are still those that the last holder left.

use std::fs::{File, TryLockError};
use std::io::{self, Read as _};
use std::os::unix::fs::{FileExt as _, MetadataExt as _};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The inode number and the status change time of a file. A copy has others, even if it overwrites the original.
type Stamp = [u64; 3];

/// Excludes other writers until it is dropped.
pub(crate) struct Lock {
    file: File,
    records_path: PathBuf,
    has_known_records: bool,
    /// The inode number of the records that [`Self::adopt_records`] has accepted.
    adopted_inode: Option<u64>,
}

fn read_stamp(path: &Path) -> Option<Stamp> {
    path.metadata().ok().map(|metadata| [metadata.ino(), metadata.ctime() as u64, metadata.ctime_nsec() as u64])
}

impl Lock {
    /// Returns `None` if another process holds the lock at `path` for all of `timeout`.
    pub fn acquire(path: &Path, records_path: PathBuf, timeout: Duration) -> io::Result<Option<Self>> {
        let (mut file, start) =
            (File::options().read(true).write(true).create(true).truncate(false).open(path)?, Instant::now());
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if start.elapsed() < timeout => std::thread::sleep(POLL_INTERVAL),
                Err(TryLockError::WouldBlock) => return Ok(None),
                result => break result?,
            }
        }
        let mut bytes = [0; size_of::<Stamp>()];
        let saved_stamp = file.read_exact(&mut bytes).ok().and_then(|()| septet_crypto::decode::<Stamp>(&bytes).ok());
        let has_known_records = saved_stamp.is_some() && saved_stamp == read_stamp(&records_path);
        Ok(Some(Self { file, records_path, has_known_records, adopted_inode: None }))
    }

    /// Returns false if the records may be a copy, or if the last holder has crashed.
    pub fn has_known_records(&self) -> bool {
        self.has_known_records
    }

    /// Makes the next holder know the records as they are when this lock is dropped, which must be after they are closed.
    pub fn adopt_records(&mut self) {
        self.adopted_inode = read_stamp(&self.records_path).map(|[inode, ..]| inode);
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        if let Some(stamp) = read_stamp(&self.records_path).filter(|[inode, ..]| Some(*inode) == self.adopted_inode) {
            // After a failure, the next holder takes the records for a copy.
            self.file.write_all_at(&septet_crypto::encode(&stamp), 0).ok();
        }
    }
}
