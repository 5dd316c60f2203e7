//! Installs a snapshot from banks that may lie: a certified one into an open store, or a base state before it opens.

use super::{
    Description, InstallRecord, InstallTask, KeyDigests, format_file_name,
    key_digests::KeyHasher,
    task::{KeyDownload, TaskContext, TaskKind},
};
use crate::{
    Disk, ImportError, Store,
    base::{BaseFiles, get_base_digest, has_base, is_base_description},
    disk::Directory,
    error::{Result, StoreError},
    frame::decode_frame,
    tables::Tables,
};
use parking_lot::Mutex;
use septet_ledger::{CertifiedSnapshot, Checkpoint, Genesis, Height, view::AnswerError};
use std::{collections::BTreeMap, sync::Arc};

/// The parts of a snapshot that the store lacks. Its tasks can run in any order, on any threads.
///
/// A completed task is durable, so an install that is resumed after a crash repeats only those that were running.
pub struct Install {
    /// The snapshot's height.
    pub height: Height,
    /// The tasks that are not complete.
    pub tasks: Vec<InstallTask>,
}

impl Install {
    /// Returns whether the store on `disk` can open only after [`Self::start_base`] and its tasks.
    pub fn needs_base(disk: Arc<dyn Disk>, genesis: &Genesis) -> Result<bool> {
        Ok(get_base_digest(genesis).is_some() && !has_base(&Directory::new(disk))?)
    }

    /// Starts or resumes the install of the base state. `frame` is a bank's description of the snapshot at height 0.
    pub fn start_base(disk: Arc<dyn Disk>, genesis: &Genesis, frame: &[u8]) -> Result<Self, ImportError> {
        let directory = Directory::new(disk);
        let description = save_description(&directory, Height::ZERO, is_base_description(genesis, frame), frame)?;
        let notes: BaseFiles = description.decode_state(&directory)?;
        notes.create_files(&directory)?;
        let chunk_tasks = (0..).zip(notes.chunks).map(|(index, chunk)| TaskKind::BaseChunk { index, chunk }).collect();
        Ok(Self::plan_tasks(directory, Height::ZERO, KeyDigests::default(), description, chunk_tasks, None)?)
    }

    /// `own_keys` are the digests of the index at `start_height`.
    fn plan_tasks(
        directory: Directory,
        start_height: Height,
        own_keys: KeyDigests,
        Description { height, keys, .. }: Description,
        mut kinds: Vec<TaskKind>,
        tables: Option<Arc<Tables>>,
    ) -> Result<Self> {
        let is_prefix = own_keys.buckets.iter().all(|(&bucket, &own)| {
            let expected = keys.get_digest(bucket);
            own.key_count < expected.key_count || own == expected
        });
        if !is_prefix {
            let cause = format!("its keys differ from those of the certified snapshot at height {height}");
            return Err(StoreError::Corrupt { file: directory.get_path("keys"), cause });
        }
        kinds.extend(KeyDownload::plan_all(&own_keys, &keys).map(|download| TaskKind::Keys(Box::new(download))));

        let partitions = (0..).zip(&kinds).filter_map(|(index, kind)| Some((index, kind.get_partition()?))).collect();
        let task_count = kinds.len() as u32;
        let is_same = |record: &InstallRecord| (record.start_height, record.height) == (start_height, height);
        let record = InstallRecord::read_file(&directory)?.filter(is_same);
        let record =
            record.unwrap_or(InstallRecord { start_height, height, task_count, completed_tasks: BTreeMap::new() });
        record.write_file(&directory)?;
        let kinds: Vec<_> = (0..).zip(kinds).filter(|(index, _)| !record.completed_tasks.contains_key(index)).collect();
        let context = Arc::new(TaskContext {
            directory,
            height,
            own_keys,
            keys,
            record: Mutex::new(record),
            tables,
            partitions,
            uploaded_shard_count: Mutex::default(),
        });
        let tasks = kinds.into_iter().map(|(index, kind)| InstallTask::new(context.clone(), index, kind)).collect();
        Ok(Self { height, tasks })
    }
}

fn save_description(
    directory: &Directory,
    height: Height,
    is_committed: bool,
    frame: &[u8],
) -> Result<Description, ImportError> {
    if !is_committed {
        return Err(AnswerError::NotCommitted("snapshot description").into());
    }
    let description: Description = decode_frame(frame, &directory.get_path(&format_file_name(height)))?;
    description.write_frame(directory, frame)?;
    Ok(description)
}

impl Store {
    /// Returns whether installing a snapshot at `checkpoint` saves more work than it takes.
    ///
    /// A store has at most one gap. An install extends it if no block follows it, and else must wait for its backfill.
    pub fn should_install(&self, checkpoint: &Checkpoint) -> bool {
        let own = self.get_checkpoint();
        checkpoint.entry_count >= own.entry_count + self.options.certified_snapshot_interval
            && self.tables.gap_end_height.lock().is_none_or(|height| height == own.height)
    }

    /// Starts to install `certified`. `frame` is a bank's description of it. No block may be executed meanwhile.
    pub fn start_install(&mut self, certified: CertifiedSnapshot, frame: &[u8]) -> Result<Install, ImportError> {
        certified.verify(&self.tables.committees.get_chain()).map_err(AnswerError::from)?;
        let height = certified.id.checkpoint.height;
        if !self.should_install(&certified.id.checkpoint) {
            return Err(StoreError::InvalidInput(format!("the store cannot install the snapshot at {height}")).into());
        }
        self.tables.check_shard_versions(self.get_checkpoint().entry_count)?;
        let is_committed = Description::hash_frame(frame) == certified.id.digest;
        let description = save_description(&self.tables.directory, height, is_committed, frame)?;
        self.get_reader().record_certified_snapshot(certified)?;
        Ok(self.plan_install(description)?)
    }

    /// Returns the install that was interrupted at the store's present height, if there is one.
    pub fn resume_install(&mut self) -> Result<Option<Install>> {
        let own_height = self.get_checkpoint().height;
        let record = InstallRecord::read_file(&self.tables.directory)?;
        let Some(record) = record.filter(|record| record.start_height == own_height) else { return Ok(None) };
        self.plan_install(Description::read_file(&self.tables.directory, record.height)?).map(Some)
    }

    fn plan_install(&mut self, description: Description) -> Result<Install> {
        self.write_snapshot()?;
        let (tables, checkpoint) = (&self.tables, self.get_checkpoint());
        let digests = Description::read_newest_keys(&tables.directory, checkpoint.height)?;
        let mut hasher = KeyHasher::new(digests, tables.count_key_values(checkpoint.entry_count));
        let own_keys = loop {
            if let Some(own_keys) = hasher.hash_buckets(&tables.keys)? {
                break own_keys;
            }
        };
        Install::plan_tasks(
            tables.directory.clone(),
            checkpoint.height,
            own_keys,
            description,
            Vec::new(),
            Some(tables.clone()),
        )
    }

    /// Returns the store at the height of the install whose tasks are complete. Existing readers follow it.
    pub fn finish_install(self) -> Result<Self> {
        let (old_tables, reader, options) = (self.tables.clone(), self.get_reader(), self.options);
        drop(self);
        Self::reopen_tables(&old_tables, reader, options)
    }

    /// Opens the files of `old_tables` again, whose store must have been dropped, and makes `reader` follow.
    pub(crate) fn reopen_tables(
        old_tables: &Tables,
        reader: crate::Reader,
        options: crate::StoreOptions,
    ) -> Result<Self> {
        old_tables.check_failure()?;
        let archive = Some(old_tables.archive.clone());
        let mut tables = Tables::open(old_tables.directory.clone(), old_tables.genesis.clone(), &options, archive)?;
        tables.snapshots = old_tables.snapshots.clone();
        tables.committees = old_tables.committees.clone();
        let tables = Arc::new(tables);
        reader.replace_tables(tables.clone());
        Self::from_tables(tables, reader, options)
    }
}
