//! Wrappers of the disk traits that name the file in every error.

use super::{Disk, DiskFile};
use crate::error::{Result, StoreError};
use parking_lot::{Mutex, MutexGuard};
use std::{io, ops::Range, sync::Arc};

#[derive(Clone)]
pub(crate) struct Directory {
    disk: Arc<dyn Disk>,
    chunk_lock: Arc<Mutex<()>>,
}

pub(crate) struct File {
    path: String,
    inner: Box<dyn DiskFile>,
}

impl Directory {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, chunk_lock: Arc::default() }
    }

    /// Excludes the other threads that add or remove [chunks](crate::chunked_file).
    pub fn lock_chunks(&self) -> MutexGuard<'_, ()> {
        self.chunk_lock.lock()
    }

    pub fn get_shard_link(&self) -> Option<Arc<dyn crate::ShardLink>> {
        self.disk.get_shard_link()
    }

    pub fn get_path(&self, name: &str) -> String {
        self.disk.get_path().join(name).display().to_string()
    }

    pub fn list_files(&self) -> Result<Vec<String>> {
        self.convert_error("", self.disk.list_files())
    }

    pub fn open_file(&self, name: &str) -> Result<File> {
        self.wrap_file(name, self.disk.open_file(name))
    }

    pub fn open_file_if_exists(&self, name: &str) -> Result<Option<File>> {
        match self.disk.open_file(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => self.wrap_file(name, result).map(Some),
        }
    }

    pub fn create_file(&self, name: &str) -> Result<File> {
        self.wrap_file(name, self.disk.create_file(name))
    }

    pub fn open_or_create_file(&self, name: &str) -> Result<File> {
        self.open_file_if_exists(name)?.map_or_else(|| self.create_file(name), Ok)
    }

    /// Atomically and durably replaces the content of `name`. All existing names become durable first, so `bytes`
    /// may refer to them.
    pub fn replace_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let temporary_name = self.write_temporary_file(name, bytes)?;
        self.sync_directory()?;
        self.rename_file(&temporary_name, name)?;
        self.sync_directory()
    }

    /// Writes and syncs `bytes` beside the file `name`, and returns the new file's name, which is not yet durable.
    pub fn write_temporary_file(&self, name: &str, bytes: &[u8]) -> Result<String> {
        let temporary_name = format!("{name}.tmp");
        let file = self.open_or_create_file(&temporary_name)?;
        file.write_at(0, bytes)?;
        file.set_size(bytes.len() as u64)?;
        file.sync_data()?;
        Ok(temporary_name)
    }

    pub fn rename_file(&self, name: &str, new_name: &str) -> Result<()> {
        self.convert_error(new_name, self.disk.rename_file(name, new_name))
    }

    pub fn remove_file(&self, name: &str) -> Result<()> {
        self.convert_error(name, self.disk.remove_file(name))
    }

    pub fn sync_directory(&self) -> Result<()> {
        self.convert_error("", self.disk.sync_directory())
    }

    fn wrap_file(&self, name: &str, result: io::Result<Box<dyn DiskFile>>) -> Result<File> {
        Ok(File { path: self.get_path(name), inner: self.convert_error(name, result)? })
    }

    fn convert_error<T>(&self, name: &str, result: io::Result<T>) -> Result<T> {
        result.map_err(|error| StoreError::from_io(self.get_path(name), error))
    }
}

impl File {
    pub fn get_path(&self) -> &str {
        &self.path
    }

    pub fn get_size(&self) -> Result<u64> {
        self.convert_error(self.inner.get_size())
    }

    pub fn set_size(&self, size: u64) -> Result<()> {
        self.convert_error(self.inner.set_size(size))
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.convert_error(self.inner.read_at(offset, buffer))
    }

    pub fn read_bytes(&self, offset: u64, size: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; size];
        self.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }

    pub fn read_all(&self) -> Result<Vec<u8>> {
        self.read_bytes(0, self.get_size()? as usize)
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.convert_error(self.inner.write_at(offset, bytes))
    }

    pub fn discard(&self, range: Range<u64>) -> Result<()> {
        self.convert_error(self.inner.discard(range))
    }

    pub fn sync_data(&self) -> Result<()> {
        self.convert_error(self.inner.sync_data())
    }

    pub fn report_corruption(&self, cause: impl ToString) -> StoreError {
        StoreError::Corrupt { file: self.path.clone(), cause: cause.to_string() }
    }

    fn convert_error<T>(&self, result: io::Result<T>) -> Result<T> {
        result.map_err(|error| StoreError::from_io(&self.path, error))
    }
}
