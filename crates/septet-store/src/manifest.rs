//! The one file that is replaced atomically: a snapshot of execution, and the index runs that belong to it.

use crate::{
    block_log::BlockLog,
    disk::{Directory, File},
    error::{Result, StoreError},
    frame::{FIRST_FORMAT_VERSION, decode_payload, encode_frame, split_frame},
    index::RunDescriptor,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::NoteFrontier;
use septet_ledger::{
    Genesis, RuleVersion,
    execution::{Executor, ExecutorSnapshot, StateExtension},
};

const FILE_NAME: &str = "manifest";

/// The state at one height, at which all arrays were synced.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot {
    pub executor: ExecutorSnapshot,
    /// The offset of the next block's frame.
    pub log_size: u64,
}

/// The runs hold exactly the keys and tags of the blocks up to the snapshot.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub snapshot: Snapshot,
    pub key_runs: Vec<RunDescriptor>,
    pub tag_runs: Vec<RunDescriptor>,
}

impl Manifest {
    /// Reads the manifest, or writes that of height 0 if the store is new.
    pub fn read_or_create(directory: &Directory, genesis: &Genesis, base_notes: &NoteFrontier) -> Result<Self> {
        if directory.open_file_if_exists(FILE_NAME)?.is_none() && BlockLog::open(directory)?.file.get_size() == 0 {
            let executor = Executor::new(genesis.clone(), base_notes.clone()).to_snapshot();
            let snapshot = Snapshot { executor, log_size: 0 };
            let manifest = Self { snapshot, key_runs: Vec::new(), tag_runs: Vec::new() };
            manifest.write_file(directory)?;
            return Ok(manifest);
        }
        let manifest = Self::read_file(&directory.open_file(FILE_NAME)?)?;
        let (actual, expected) = (manifest.snapshot.executor.state.checkpoint.ledger_id, genesis.get_ledger_id());
        if actual != expected {
            let cause = format!("it is of ledger {actual}, but the genesis is of ledger {expected}");
            return Err(StoreError::Incompatible { file: directory.get_path(FILE_NAME), cause });
        }
        Ok(manifest)
    }

    fn read_file(file: &File) -> Result<Self> {
        let frame = file.read_bytes(0, file.get_size()? as usize)?;
        let (version, payload) = split_frame(&frame, file.get_path())?;
        if version == FIRST_FORMAT_VERSION {
            let extension = septet_crypto::encode(&StateExtension::new(RuleVersion::V1));
            return decode_payload(&[&extension, payload].concat(), file.get_path());
        }
        decode_payload(payload, file.get_path())
    }

    pub fn write_file(&self, directory: &Directory) -> Result<()> {
        directory.replace_file(FILE_NAME, &encode_frame(self))
    }
}
