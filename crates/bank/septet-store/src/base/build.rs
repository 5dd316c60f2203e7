//! Bulk loading of a base state as a complete install, and sharing it by hard links.

use super::{BaseFiles, Chunk, TILES_NAME, hash_chunk};
use crate::{
    LocalDisk,
    disk::Directory,
    error::{Result, StoreError},
    index::{IndexEntry, Key, KeyKind, Partition, RunDescriptor, RunWriter},
    snapshot::{Description, InstallRecord, KeyDigests, format_installed_run_name},
    tiles::Tiles,
};
use rayon::prelude::*;
use septet_crypto::{AccountId, Digest, NoteCommitment, NoteFrontier, Nullifier, encode};
use septet_ledger::{Height, execution::IndexKey, view::RESULT_SIZE_TARGET};
use std::{collections::BTreeMap, fs, io, path::Path, sync::Arc};

/// The level that a billion keys reach by compaction. It has 64 partitions.
const KEY_LEVEL: u8 = 6;
/// Number of accounts or notes between two progress reports.
const BATCH_SIZE: u64 = 1 << 18;

/// The content of a base state. Each item is requested once, from any thread.
pub trait BaseSource: Sync {
    /// Returns the number of registered accounts.
    fn account_count(&self) -> u64;
    /// Returns a registered account.
    fn get_account(&self, index: u64) -> AccountId;
    /// Returns the number of notes.
    fn note_count(&self) -> u64;
    /// Returns the note at `position`.
    fn get_note(&self, position: u64) -> NoteCommitment;
    /// Returns the number of spent nullifiers.
    fn nullifier_count(&self) -> u64;
    /// Returns a spent nullifier. Its first byte must be `index % 256`, so that each partition of the index can be
    /// generated and sorted on its own, and its next 15 bytes should be pseudorandom.
    fn get_nullifier(&self, index: u64) -> Nullifier;
}

/// Writes the base state of `source` to the empty directory at `path`, and returns its digest for genesis.
///
/// `report_progress` receives increments that add up to the number of accounts, notes and nullifiers. Each thread
/// needs a quarter of a byte of memory per nullifier.
pub fn build_base(path: &Path, source: &impl BaseSource, report_progress: impl Fn(u64) + Sync) -> Result<Digest> {
    let directory = Directory::new(Arc::new(LocalDisk::open(path)?));
    if !directory.list_files()?.is_empty() {
        return Err(StoreError::InvalidInput(format!("the directory {} is not empty", path.display())));
    }
    let builder = BaseBuilder { directory, source, report_progress };
    let notes =
        BaseFiles { frontier: builder.write_tiles()?, key_runs: Vec::new(), chunks: hash_files(&builder.directory)? };
    let mut keys = KeyDigests::from_entries(std::iter::empty(), 1);
    let mut completed_tasks = BTreeMap::new();
    for (index, (run, digests)) in (0..).zip(builder.write_key_runs()?) {
        keys.merge(digests);
        completed_tasks.insert(index, Some(run));
    }
    let height = Height::ZERO;
    let (digest, size) = Description { height, keys, state: encode(&notes) }.write_file(&builder.directory)?;
    if size > RESULT_SIZE_TARGET as u64 {
        let cause = format!("the base state's description has {size} bytes, expected at most {RESULT_SIZE_TARGET}");
        return Err(StoreError::InvalidInput(cause));
    }
    let task_count = completed_tasks.len() as u32;
    InstallRecord { start_height: height, height, task_count, completed_tasks }.write_file(&builder.directory)?;
    Ok(digest)
}

/// Adds the base state at `base_path` to the store directory at `store_path`, on the same file system.
pub fn link_base(base_path: &Path, store_path: &Path) -> Result<()> {
    let directory = Directory::new(Arc::new(LocalDisk::open(store_path)?));
    let list_names = || fs::read_dir(base_path)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>();
    let mut names = list_names().map_err(|error| StoreError::from_io(base_path.display(), error))?;
    names.sort_by_key(|name| name == InstallRecord::FILE_NAME);
    for name in names {
        let result = fs::hard_link(base_path.join(&name), store_path.join(&name));
        result.map_err(|error| StoreError::from_io(store_path.join(&name).display(), error))?;
    }
    directory.sync_directory()
}

struct BaseBuilder<'a, S, P> {
    directory: Directory,
    source: &'a S,
    report_progress: P,
}

impl<S: BaseSource, P: Fn(u64) + Sync> BaseBuilder<'_, S, P> {
    /// Returns `generate_item` of each index below `count`, in batches that are generated in parallel.
    fn generate_batches<T: Send>(
        &self,
        count: u64,
        generate_item: impl Fn(u64) -> T + Sync,
    ) -> impl Iterator<Item = Vec<T>> {
        (0..count).step_by(BATCH_SIZE as usize).map(move |start| {
            let batch: Vec<_> = (start..count.min(start + BATCH_SIZE)).into_par_iter().map(&generate_item).collect();
            (self.report_progress)(batch.len() as u64);
            batch
        })
    }

    fn write_tiles(&self) -> Result<NoteFrontier> {
        let tiles = Tiles::open(&self.directory, TILES_NAME, 0)?;
        let mut frontier = NoteFrontier::default();
        for notes in self.generate_batches(self.source.note_count(), |position| self.source.get_note(position)) {
            tiles.append(&frontier.append(&notes))?;
        }
        tiles.list_files().try_for_each(|file| file.sync_data())?;
        Ok(frontier)
    }

    fn write_key_runs(&self) -> Result<Vec<(RunDescriptor, KeyDigests)>> {
        let mut partitions = vec![Vec::new(); 1 << Partition::for_key(KEY_LEVEL, 0).get_prefix_bits()];
        let generate_key = |index| IndexKey::from_account(&self.source.get_account(index)).0;
        for key in self.generate_batches(self.source.account_count(), generate_key).flatten() {
            partitions[Partition::for_key(KEY_LEVEL, key).prefix as usize].push(key);
        }
        let partitions = partitions.into_par_iter().enumerate().with_max_len(1);
        partitions
            .map(|(prefix, keys)| self.write_run(Partition { level: KEY_LEVEL, prefix: prefix as u64 }, keys))
            .collect()
    }

    /// Adds the nullifiers of `partition` to its account `keys`, and writes them as one run.
    fn write_run(&self, partition: Partition, mut keys: Vec<Key>) -> Result<(RunDescriptor, KeyDigests)> {
        let account_count = keys.len();
        let is_in_partition = |key| Partition::for_key(KEY_LEVEL, key) == partition;
        let first_bytes = (0..256).filter(|&byte| is_in_partition(Key::from(byte) << (Key::BITS - 8)));
        for index in first_bytes.flat_map(|byte| (byte..self.source.nullifier_count()).step_by(256)) {
            let IndexKey(key) = IndexKey::from_nullifier(&self.source.get_nullifier(index));
            if !is_in_partition(key) {
                return Err(StoreError::InvalidInput(format!(
                    "the first byte of nullifier {index} is not {}",
                    index % 256
                )));
            }
            keys.push(key);
        }
        let nullifier_count = keys.len() - account_count;
        keys.sort_unstable();
        keys.dedup();
        let file_name = format_installed_run_name(Height::ZERO, partition.prefix);
        let mut writer = RunWriter::create(&self.directory, file_name, KeyKind::Unique, partition, keys.len() as u64)?;
        let mut entries = keys.iter().map(|&key| IndexEntry { key, value: 0 });
        let digests = KeyDigests::from_entries(entries.clone(), 1);
        entries.try_for_each(|entry| writer.push(entry))?;
        (self.report_progress)(nullifier_count as u64);
        Ok((writer.finish()?, digests))
    }
}

pub(super) fn hash_files(directory: &Directory) -> Result<Vec<Chunk>> {
    let mut chunks = Vec::new();
    for file_name in itertools::sorted(directory.list_files()?) {
        let file_size = directory.open_file(&file_name)?.get_size()?;
        for offset in (0..file_size).step_by(RESULT_SIZE_TARGET) {
            let size = (file_size - offset).min(RESULT_SIZE_TARGET as u64) as u32;
            chunks.push(Chunk { file_name: file_name.clone(), offset, size, hash: Digest::default() });
        }
    }
    let add_hash = |chunk: Chunk| {
        let hash = hash_chunk(&directory.open_file(&chunk.file_name)?.read_bytes(chunk.offset, chunk.size as usize)?);
        Ok(Chunk { hash, ..chunk })
    };
    chunks.into_par_iter().map(add_hash).collect()
}
