//! A deterministic in-memory disk with simulated power loss and write failures.

use super::{Disk, DiskFile};
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, io, ops::Range, path::Path, sync::Arc};

/// The unit in which an unsynced write survives a power loss or does not.
const SECTOR_SIZE: usize = 512;

/// A [`Disk`] that keeps the synced and the current version of each file. Clones share their content.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

#[derive(Default)]
struct DiskState {
    files: BTreeMap<String, SharedContent>,
    synced_files: BTreeMap<String, SharedContent>,
    write_count: u64,
    failure: Option<(u64, io::ErrorKind)>,
    is_writeback_failing: bool,
}

type SharedContent = Arc<Mutex<Content>>;

#[derive(Clone)]
struct Content {
    current: Vec<u8>,
    synced: Vec<u8>,
    /// A sync writes nothing below this offset.
    first_unsynced_offset: usize,
    unreadable_offset: Option<u64>,
}

struct MemoryFile {
    disk: MemoryDisk,
    content: SharedContent,
}

impl MemoryDisk {
    /// Returns the number of writes, syncs and directory changes so far.
    pub fn get_write_count(&self) -> u64 {
        self.0.lock().write_count
    }

    /// Makes every write, sync and directory change fail with `kind` once the write count is `write_count`.
    pub fn fail_writes_from(&self, write_count: u64, kind: io::ErrorKind) {
        self.0.lock().failure = Some((write_count, kind));
    }

    /// Makes every file sync fail as on Linux: the unsynced bytes stay readable, but no later sync writes them.
    pub fn fail_writeback(&self) {
        self.0.lock().is_writeback_failing = true;
    }

    /// Makes reads of the byte at `offset` of the existing file `name` fail, until it is written again.
    pub fn fail_reads_at(&self, name: &str, offset: u64) {
        self.0.lock().files[name].lock().unreadable_offset = Some(offset);
    }

    /// Returns an independent disk as a killed process leaves it: every write is visible, and no more are durable.
    pub fn copy_after_process_crash(&self) -> Self {
        let state = self.0.lock();
        let mut copies = BTreeMap::new();
        let [files, synced_files] = [&state.files, &state.synced_files].map(|files| {
            let mut files = files.clone();
            for content in files.values_mut() {
                let copy_content = || Arc::new(Mutex::new(content.lock().clone()));
                *content = copies.entry(Arc::as_ptr(content)).or_insert_with(copy_content).clone();
            }
            files
        });
        Self(Arc::new(Mutex::new(DiskState { files, synced_files, ..DiskState::default() })))
    }

    /// Returns an independent disk without any unsynced write or directory change.
    pub fn copy_after_power_loss(&self) -> Self {
        let state = self.0.lock();
        Self::from_files(state.synced_files.iter().map(|(name, content)| (name, content.lock().synced.clone())))
    }

    /// Returns an independent disk on which `seed` selects the unsynced sectors and directory changes that survive.
    pub fn copy_after_torn_writes(&self, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let state = self.0.lock();
        let mut files = state.synced_files.clone();
        files.retain(|name, _| state.files.contains_key(name) || rng.random());
        files.extend(state.files.clone().into_iter().filter(|_| rng.random()));
        Self::from_files(files.iter().map(|(name, content)| (name, content.lock().select_sectors(&mut rng))))
    }

    fn from_files<'a>(files: impl Iterator<Item = (&'a String, Vec<u8>)>) -> Self {
        let files: BTreeMap<_, _> = files.map(|(name, bytes)| (name.clone(), Content::new_shared(bytes))).collect();
        Self(Arc::new(Mutex::new(DiskState { synced_files: files.clone(), files, ..DiskState::default() })))
    }

    fn begin_write(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.0.lock();
        if let Some((_, kind)) = state.failure.filter(|&(write_count, _)| state.write_count >= write_count) {
            return Err(kind.into());
        }
        state.write_count += 1;
        Ok(state)
    }
}

impl Content {
    fn new_shared(bytes: Vec<u8>) -> SharedContent {
        Arc::new(Mutex::new(Self {
            first_unsynced_offset: bytes.len(),
            unreadable_offset: None,
            synced: bytes.clone(),
            current: bytes,
        }))
    }

    fn select_sectors(&self, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let (synced_size, current_size) = (self.synced.len(), self.current.len());
        let mut bytes = self.synced.clone();
        bytes.resize(synced_size.max(current_size), 0);
        for (sector, current_sector) in bytes.chunks_mut(SECTOR_SIZE).zip(self.current.chunks(SECTOR_SIZE)) {
            if rng.random_ratio(3, 4) {
                sector[..current_sector.len()].copy_from_slice(current_sector);
            }
        }
        let partial_size = rng.random_range(synced_size.min(current_size)..=bytes.len());
        bytes.truncate(if rng.random() { current_size } else { partial_size });
        bytes
    }
}

impl Disk for MemoryDisk {
    fn get_path(&self) -> &Path {
        Path::new("memory")
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().files.keys().cloned().collect())
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let content = self.0.lock().files.get(name).ok_or(io::ErrorKind::NotFound)?.clone();
        Ok(Box::new(MemoryFile { disk: self.clone(), content }))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.begin_write()?;
        if state.files.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let content = Content::new_shared(Vec::new());
        state.files.insert(name.to_owned(), content.clone());
        Ok(Box::new(MemoryFile { disk: self.clone(), content }))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.begin_write()?;
        let content = state.files.remove(name).ok_or(io::ErrorKind::NotFound)?;
        state.files.insert(new_name.to_owned(), content);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.begin_write()?.files.remove(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.begin_write()?;
        state.synced_files = state.files.clone();
        Ok(())
    }
}

impl MemoryFile {
    fn begin_write(&self, offset: usize) -> io::Result<MutexGuard<'_, Content>> {
        drop(self.disk.begin_write()?);
        let mut content = self.content.lock();
        content.first_unsynced_offset = content.first_unsynced_offset.min(offset);
        Ok(content)
    }
}

impl DiskFile for MemoryFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.content.lock().current.len() as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.begin_write(size as usize)?.current.resize(size as usize, 0);
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let range = offset as usize..offset as usize + buffer.len();
        let content = self.content.lock();
        if content.unreadable_offset.is_some_and(|offset| range.contains(&(offset as usize))) {
            return Err(io::Error::other("the sector is unreadable"));
        }
        buffer.copy_from_slice(content.current.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let range = offset as usize..offset as usize + bytes.len();
        let Content { current, unreadable_offset, .. } = &mut *self.begin_write(range.start)?;
        unreadable_offset.take_if(|offset| range.contains(&(*offset as usize)));
        current.resize(current.len().max(range.end), 0);
        current[range].copy_from_slice(bytes);
        Ok(())
    }

    fn discard(&self, range: Range<u64>) -> io::Result<()> {
        self.begin_write(range.start as usize)?.current[range.start as usize..range.end as usize].fill(0);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let is_writeback_failing = self.disk.0.lock().is_writeback_failing;
        let Content { current, synced, first_unsynced_offset, .. } = &mut *self.begin_write(usize::MAX)?;
        if is_writeback_failing {
            *first_unsynced_offset = current.len();
            return Err(io::Error::other("writeback failed"));
        }
        synced.resize(*first_unsynced_offset, 0);
        synced.extend_from_slice(&current[*first_unsynced_offset..]);
        *first_unsynced_offset = current.len();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn discards_unsynced_writes_and_names_on_power_loss() -> io::Result<()> {
        let disk = MemoryDisk::default();
        let file = disk.create_file("synced")?;
        file.write_at(0, b"abc")?;
        file.sync_data()?;
        disk.sync_directory()?;
        file.write_at(2, b"XYZ")?;
        disk.create_file("unsynced")?.sync_data()?;

        let restarted = disk.copy_after_power_loss();
        assert_eq!(restarted.list_files()?, ["synced"]);
        let mut content = [0; 3];
        restarted.open_file("synced")?.read_at(0, &mut content)?;
        assert_eq!((&content, restarted.open_file("synced")?.get_size()?), (b"abc", 3));
        assert_eq!(disk.copy_after_process_crash().open_file("synced")?.get_size()?, 5);
        Ok(())
    }
}
