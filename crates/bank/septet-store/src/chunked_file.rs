//! Files that hold the executor's state. A large one shares its unchanged bytes with its predecessor.
//!
//! Its content is cut into content-defined chunks, and each is stored once as `state.HASH`. The file itself is then a
//! frame of [`CHUNK_LIST_VERSION`] with the list of those chunks and the bytes that follow them.

use crate::{
    disk::{Directory, File},
    error::{Result, StoreError},
    frame::{CHUNK_LIST_VERSION, HEADER_SIZE, append_frame, append_value, decode_frame, split_frame},
};
use borsh::{BorshDeserialize, BorshSerialize};
use fastcdc::v2020::FastCDC;
use septet_crypto::{Digest, Hasher};
use std::{collections::HashSet, ops::Range};

const CHUNK_PREFIX: &str = "state.";
/// These files can list chunks. They are opened by name, because a directory listing may omit a name that another thread
/// is replacing, as a compaction does with the manifest.
const LIST_NAMES: [&str; 2] = ["manifest", "gap"];
/// So can the files whose names start with this. Their lists are written only under the lock of the chunks.
const LIST_PREFIX: &str = "snapshot.";
/// Rewriting a smaller state takes less time than syncing its changed chunks.
pub(crate) const MIN_CHUNKED_SIZE: usize = 2 << 20;
const AVERAGE_CHUNK_SIZE: usize = 256 << 10;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Chunk {
    hash: Digest,
    size: u32,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkList(Vec<Chunk>);

impl Chunk {
    fn new(bytes: &[u8]) -> Self {
        Self { hash: Hasher::new("septet/state-chunk/v1").update(bytes).finalize(), size: bytes.len() as u32 }
    }

    fn format_file_name(&self) -> String {
        format!("{CHUNK_PREFIX}{}", self.hash)
    }

    /// Writes and syncs `bytes` unless the chunk's file has them, so a damaged chunk lasts only until the next snapshot.
    fn write_file(&self, directory: &Directory, bytes: &[u8]) -> Result<()> {
        let name = self.format_file_name();
        if directory.open_file_if_exists(&name)?.is_some_and(|file| file.read_all().is_ok_and(|stored| stored == bytes))
        {
            return Ok(());
        }
        metrics::counter!("septet_store_state_written_bytes_total").increment(bytes.len() as u64);
        directory.rename_file(&directory.write_temporary_file(&name, bytes)?, &name)
    }

    fn read_file(&self, directory: &Directory) -> Result<Vec<u8>> {
        let name = self.format_file_name();
        let bytes = directory.open_file_if_exists(&name)?.as_ref().map(File::read_all).transpose()?;
        bytes.filter(|bytes| Self::new(bytes).hash == self.hash).ok_or_else(|| StoreError::Corrupt {
            file: directory.get_path(&name),
            cause: "the file is missing or differs from its hash".into(),
        })
    }
}

impl ChunkList {
    /// Atomically and durably replaces the file `name` with the chunks of `content`, followed by `suffix`.
    pub fn write_content(directory: &Directory, name: &str, content: &[u8], suffix: &[u8]) -> Result<Self> {
        let cuts = FastCDC::new(content, AVERAGE_CHUNK_SIZE / 4, AVERAGE_CHUNK_SIZE, AVERAGE_CHUNK_SIZE * 4);
        let parts = Vec::from_iter(cuts.map(|cut| &content[cut.offset..][..cut.length]));
        let list = Self(parts.iter().map(|part| Chunk::new(part)).collect());
        let _guard = directory.lock_chunks();
        list.0.iter().zip(parts).try_for_each(|(chunk, part)| chunk.write_file(directory, part))?;
        list.write_file(directory, name, suffix)?;
        remove_unlisted_chunks(directory)?;
        Ok(list)
    }

    /// Replaces the `suffix` of the file `name`. That file must list these chunks, or they may have been removed.
    pub fn write_file(&self, directory: &Directory, name: &str, suffix: &[u8]) -> Result<()> {
        let mut frame = Vec::new();
        append_frame(&mut frame, CHUNK_LIST_VERSION, |payload| append_value(payload, &(self, suffix)));
        directory.replace_file(name, &frame)
    }

    /// Returns the chunks and the suffix of `file`, unless it holds its content itself.
    pub fn read_file(file: &File) -> Result<Option<(Self, Vec<u8>)>> {
        if file.get_size()? < HEADER_SIZE as u64 || file.read_bytes(HEADER_SIZE as u64 - 1, 1)? != [CHUNK_LIST_VERSION]
        {
            return Ok(None);
        }
        decode_frame(&file.read_all()?, file.get_path()).map(Some)
    }

    /// Returns the bytes of the chunks within `range`, or fewer if they end earlier.
    pub fn read_range(&self, directory: &Directory, range: Range<usize>) -> Result<Vec<u8>> {
        let (mut bytes, mut offset) = (Vec::new(), 0);
        for chunk in &self.0 {
            let (start, end) = (range.start.max(offset), range.end.min(offset + chunk.size as usize));
            if start < end {
                bytes.extend_from_slice(&chunk.read_file(directory)?[start - offset..end - offset]);
            }
            offset += chunk.size as usize;
        }
        Ok(bytes)
    }
}

/// Atomically and durably replaces the file `name` with `frame`, of which `state_size` bytes are the executor's state.
pub(crate) fn replace_file(directory: &Directory, name: &str, frame: &[u8], state_size: usize) -> Result<()> {
    if state_size >= MIN_CHUNKED_SIZE {
        return ChunkList::write_content(directory, name, frame, &[]).map(drop);
    }
    directory.replace_file(name, frame)?;
    let _guard = directory.lock_chunks();
    remove_unlisted_chunks(directory)
}

/// Returns the verified bytes within `range` of the frame that [`replace_file`] has written, if the file exists.
pub(crate) fn read_frame_range(directory: &Directory, name: &str, range: Range<usize>) -> Result<Option<Vec<u8>>> {
    let Some(file) = directory.open_file_if_exists(name)? else { return Ok(None) };
    if let Some((list, _)) = ChunkList::read_file(&file)? {
        return list.read_range(directory, range).map(Some);
    }
    let frame = file.read_all()?;
    split_frame(&frame, file.get_path())?;
    Ok(Some(frame[range.start.min(frame.len())..range.end.min(frame.len())].to_vec()))
}

/// The caller must hold the lock of the chunks. A damaged file may list any chunk, so none is removed while one exists.
fn remove_unlisted_chunks(directory: &Directory) -> Result<()> {
    let names = directory.list_files()?;
    let mut unlisted_names: HashSet<_> = names.iter().filter(|name| name.starts_with(CHUNK_PREFIX)).collect();
    if unlisted_names.is_empty() {
        return Ok(());
    }
    let is_list = |name: &&str| name.starts_with(LIST_PREFIX) && !name.ends_with(".tmp");
    for name in names.iter().map(String::as_str).filter(is_list).chain(LIST_NAMES) {
        let Some(file) = directory.open_file_if_exists(name)? else { continue };
        if !file.read_all().is_ok_and(|frame| split_frame(&frame, name).is_ok()) {
            return Ok(());
        }
        for chunk in ChunkList::read_file(&file)?.into_iter().flat_map(|(list, _)| list.0) {
            unlisted_names.remove(&chunk.format_file_name());
        }
    }
    // Another thread may have replaced or removed a list, which a power loss must not restore without its chunks.
    directory.sync_directory()?;
    itertools::sorted(unlisted_names).try_for_each(|name| directory.remove_file(name))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, MemoryDisk, disk::DiskFile, frame::encode_frame};
    use rand::{RngExt as _, SeedableRng as _};
    use std::{collections::BTreeSet, io, path::Path, sync::Arc};

    /// Returns two frames of 6 MiB. The second has 32 more bytes in the middle.
    fn create_frames() -> [Vec<u8>; 2] {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let state: Vec<u8> = (0..6 << 20).map(|_| rng.random()).collect();
        [encode_frame(&state), encode_frame(&[&state[..3 << 20], &[7; 32], &state[3 << 20..]].concat())]
    }

    fn write_frame(disk: &MemoryDisk, name: &str, frame: &[u8]) -> Result<()> {
        replace_file(&Directory::new(Arc::new(disk.clone())), name, frame, frame.len())
    }

    fn read_frame(disk: &MemoryDisk, name: &str, range: Range<usize>) -> Result<Vec<u8>> {
        Ok(read_frame_range(&Directory::new(Arc::new(disk.clone())), name, range)?.unwrap())
    }

    fn list_chunks(disk: &MemoryDisk) -> BTreeSet<String> {
        disk.list_files().unwrap().into_iter().filter(|name| name.starts_with(CHUNK_PREFIX)).collect()
    }

    #[test]
    fn writes_only_changed_chunks_and_keeps_those_that_any_file_lists() -> Result<()> {
        let ([old_frame, new_frame], disk) = (create_frames(), MemoryDisk::default());
        write_frame(&disk, "gap", &old_frame)?;
        let old_chunks = list_chunks(&disk);
        write_frame(&disk, "snapshot.1", &new_frame)?;
        assert!(old_chunks.len() > 10 && list_chunks(&disk).len() <= old_chunks.len() + 3);
        assert!(read_frame(&disk, "gap", 0..usize::MAX)? == old_frame);
        assert!(read_frame(&disk, "snapshot.1", 1_000_000..5_000_000)? == new_frame[1_000_000..5_000_000]);

        write_frame(&disk, "snapshot.1", &encode_frame(&1))?;
        assert_eq!(list_chunks(&disk), old_chunks);
        Ok(())
    }

    #[test]
    fn has_one_whole_version_after_a_power_loss_at_every_write() -> Result<()> {
        let (frames, old_disk) = (create_frames(), MemoryDisk::default());
        write_frame(&old_disk, "gap", &frames[0])?;
        for write_count in 0.. {
            let disk = old_disk.copy_after_power_loss();
            disk.fail_writes_from(write_count, io::ErrorKind::Other);
            let is_complete = write_frame(&disk, "gap", &frames[1]).is_ok();
            let disk = disk.copy_after_torn_writes(write_count);
            assert!(frames[usize::from(is_complete)..].contains(&read_frame(&disk, "gap", 0..usize::MAX)?));
            write_frame(&disk, "gap", &frames[1])?;
            assert!(read_frame(&disk.copy_after_power_loss(), "gap", 0..usize::MAX)? == frames[1]);
            if is_complete {
                break;
            }
        }
        Ok(())
    }

    /// Its listings lack one name, as `readdir` may while another thread renames a file to that name.
    struct IncompleteListingDisk(MemoryDisk, &'static str);

    impl Disk for IncompleteListingDisk {
        fn get_path(&self) -> &Path {
            self.0.get_path()
        }

        fn list_files(&self) -> io::Result<Vec<String>> {
            Ok(self.0.list_files()?.into_iter().filter(|name| name != self.1).collect())
        }

        fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
            self.0.open_file(name)
        }

        fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
            self.0.create_file(name)
        }

        fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
            self.0.rename_file(name, new_name)
        }

        fn remove_file(&self, name: &str) -> io::Result<()> {
            self.0.remove_file(name)
        }

        fn sync_directory(&self) -> io::Result<()> {
            self.0.sync_directory()
        }
    }

    #[test]
    fn keeps_the_chunks_of_a_manifest_that_a_compaction_replaces_during_the_listing() -> Result<()> {
        let ([frame, _], disk) = (create_frames(), MemoryDisk::default());
        write_frame(&disk, "manifest", &frame)?;
        let directory = Directory::new(Arc::new(IncompleteListingDisk(disk.clone(), "manifest")));
        replace_file(&directory, "snapshot.1", &encode_frame(&1), 0)?;
        assert!(read_frame(&disk, "manifest", 0..usize::MAX)? == frame);
        Ok(())
    }

    #[test]
    fn reports_a_damaged_chunk_and_writes_it_again() -> Result<()> {
        let ([frame, _], disk) = (create_frames(), MemoryDisk::default());
        write_frame(&disk, "gap", &frame)?;
        disk.open_file(list_chunks(&disk).first().unwrap()).unwrap().write_at(100, &[0; 8]).unwrap();
        assert!(matches!(read_frame(&disk, "gap", 0..usize::MAX), Err(StoreError::Corrupt { .. })));
        write_frame(&disk, "gap", &frame)?;
        assert!(read_frame(&disk, "gap", 0..usize::MAX)? == frame);
        Ok(())
    }
}
