//! The file system operations that the store needs, on a real directory or in memory.

mod directory;
mod local;
mod memory;

pub(crate) use directory::{Directory, File};
pub use local::LocalDisk;
pub use memory::MemoryDisk;

use crate::ShardLink;
use std::{io, ops::Range, path::Path, sync::Arc};

/// Runs and arrays are synced in parts of this size, so that a sync of the block log never waits behind a large write.
pub(crate) const BACKGROUND_SYNC_SIZE: usize = 512 << 10;

/// One flat directory. Creating, renaming and removing a file is durable only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    /// Returns the directory's path, for error messages.
    fn get_path(&self) -> &Path;
    /// Returns the names of all files.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Opens an existing file for reading and writing.
    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Creates a file, or fails if `name` exists.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Renames a file atomically, replacing `new_name`.
    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()>;
    /// Removes a name. Open handles stay readable.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes the current set of names durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns the link to the machines on which a store in this directory can keep its older keys.
    fn get_shard_link(&self) -> Option<Arc<dyn ShardLink>> {
        None
    }
}

/// An open file. Its content and size are durable only after [`DiskFile::sync_data`].
pub trait DiskFile: Send + Sync {
    /// Returns the size in bytes.
    fn get_size(&self) -> io::Result<u64>;
    /// Truncates or extends the file.
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Fills `buffer` from `offset`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Frees the space of `range`, which then reads as zeros. The size does not change.
    fn discard(&self, range: Range<u64>) -> io::Result<()>;
    /// Makes the content and size durable.
    fn sync_data(&self) -> io::Result<()>;
}
