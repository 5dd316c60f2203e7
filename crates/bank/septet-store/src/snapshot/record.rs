//! The durable progress of an install, and its commit when the store opens.

use super::{Description, format_file_name};
use crate::{
    base::{BaseFiles, get_base_digest, is_base_description, migrate_base},
    block_log::BlockLog,
    disk::Directory,
    error::{Result, StoreError},
    frame::{encode_frame, read_frame_file},
    gap::Gap,
    index::RunDescriptor,
    manifest::{Manifest, Snapshot},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::NoteFrontier;
use septet_ledger::{Genesis, Height};
use std::collections::{BTreeMap, BTreeSet};

const RUN_PREFIX: &str = "installed-keys.";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct InstallRecord {
    /// The height of the store that the install extends, which is 0 for a base state.
    pub start_height: Height,
    /// The snapshot's height, whose description is stored.
    pub height: Height,
    pub task_count: u32,
    /// The tasks whose data is synced, each with its run if it has one.
    pub completed_tasks: BTreeMap<u32, Option<RunDescriptor>>,
}

impl InstallRecord {
    pub const FILE_NAME: &str = "install";

    /// A damaged record is ignored, and the install starts again.
    pub fn read_file(directory: &Directory) -> Result<Option<Self>> {
        match directory.open_file_if_exists(Self::FILE_NAME)?.as_ref().map(read_frame_file) {
            Some(Err(StoreError::Corrupt { .. })) => Ok(None),
            result => result.transpose(),
        }
    }

    pub fn write_file(&self, directory: &Directory) -> Result<()> {
        directory.replace_file(Self::FILE_NAME, &encode_frame(self))
    }

    pub fn is_complete(&self) -> bool {
        self.completed_tasks.len() == self.task_count as usize
    }

    pub fn list_runs(&self) -> impl Iterator<Item = &RunDescriptor> {
        self.completed_tasks.values().flatten()
    }
}

pub(crate) fn format_installed_run_name(height: Height, prefix: u64) -> String {
    format!("{RUN_PREFIX}{height}.{prefix:05}")
}

/// Reads or creates the manifest, and commits a complete install to it. A crash at any step repeats the commit.
pub(crate) fn open_manifest(directory: &Directory, genesis: &Genesis) -> Result<Manifest> {
    migrate_base(directory, genesis)?;
    let mut record = InstallRecord::read_file(directory)?;
    let mut manifest = match Manifest::read_file(directory, genesis)? {
        Some(manifest) => manifest,
        None => create_manifest(directory, genesis, record.as_ref())?,
    };
    if let Some(install) = &record {
        let is_current = |manifest: &Manifest| {
            install.start_height == manifest.snapshot.get_checkpoint().height && install.start_height < install.height
        };
        let has_no_later_block = BlockLog::open(directory)?.file.get_size() == manifest.snapshot.log_size;
        if install.is_complete() && is_current(&manifest) && has_no_later_block {
            let snapshot: Snapshot = Description::read_file(directory, install.height)?.decode_state(directory)?;
            let start = std::mem::replace(&mut manifest.snapshot, snapshot);
            manifest.snapshot_chunks = None;
            let start = Gap::read_file(directory)?.map_or(start, |gap| gap.start);
            Gap::new(start, &manifest.snapshot).write_file(directory)?;
            manifest.key_runs.extend(install.list_runs().filter(|run| !manifest.shard_map.covers_run(run)).cloned());
            manifest.write_file(directory)?;
        }
        if !is_current(&manifest) {
            directory.remove_file(InstallRecord::FILE_NAME)?;
            directory.sync_directory()?;
            record = None;
        }
    }
    let runs = manifest.key_runs.iter().chain(record.iter().flat_map(InstallRecord::list_runs));
    let listed_names: BTreeSet<_> = runs.map(|run| &run.file_name).collect();
    let is_unlisted = |name: &&String| name.starts_with(RUN_PREFIX) && !listed_names.contains(name);
    directory.list_files()?.iter().filter(is_unlisted).try_for_each(|name| directory.remove_file(name))?;
    Ok(manifest)
}

/// Writes the manifest of height 0, with the keys of the base state that `record` has installed.
fn create_manifest(directory: &Directory, genesis: &Genesis, record: Option<&InstallRecord>) -> Result<Manifest> {
    let file = directory.get_path(&format_file_name(Height::ZERO));
    if Description::read_frame(directory, Height::ZERO)?.is_some_and(|frame| !is_base_description(genesis, &frame)) {
        return Err(StoreError::Incompatible { file, cause: "the genesis does not name this base state".into() });
    }
    if get_base_digest(genesis).is_none() {
        return Manifest::create_file(directory, genesis, NoteFrontier::default(), Vec::new());
    }
    let record = record.filter(|record| record.is_complete()).ok_or(StoreError::BaseMissing { file })?;
    let BaseFiles { frontier, mut key_runs, .. } = BaseFiles::read_file(directory)?;
    key_runs.extend(record.list_runs().cloned());
    Manifest::create_file(directory, genesis, frontier, key_runs)
}
