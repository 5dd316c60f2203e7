//! A directory of the operating system, locked against other processes.

use super::{Disk, DiskFile};
use crate::error::{Result, StoreError};
use nix::fcntl::{FallocateFlags, fallocate};
use std::{
    fs::{self, File, TryLockError},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// A [`Disk`] on the local file system. It holds an exclusive lock on the directory until it is dropped.
pub struct LocalDisk {
    path: PathBuf,
    directory: File,
}

impl LocalDisk {
    /// Creates the directory at `path` if necessary, and locks it.
    pub fn open(path: &Path) -> Result<Self> {
        let to_error = |error| StoreError::from_io(path.display(), error);
        fs::create_dir_all(path).map_err(to_error)?;
        File::open(path.join("..")).and_then(|parent| parent.sync_all()).map_err(to_error)?;
        let directory = File::open(path).map_err(to_error)?;
        match directory.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), directory }),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked { directory: path.display().to_string() }),
            Err(TryLockError::Error(error)) => Err(to_error(error)),
        }
    }
}

impl Disk for LocalDisk {
    fn get_path(&self) -> &Path {
        &self.path
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(File::options().read(true).write(true).open(self.path.join(name))?))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(File::create_new(self.path.join(name))?))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(name), self.path.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }
}

impl DiskFile for File {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn discard(&self, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
        Ok(fallocate(self, flags, range.start as i64, (range.end - range.start) as i64)?)
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }
}
