//! The one file that is replaced atomically: a snapshot of execution, and the index runs that belong to it.

use crate::{
    block_log::BlockLog,
    chunked_file::{self, ChunkList, MIN_CHUNKED_SIZE},
    disk::{Directory, File},
    error::{Result, StoreError},
    frame::{FIRST_FORMAT_VERSION, MANIFEST_VERSION, append_frame, decode_payload, split_frame},
    index::RunDescriptor,
    shards::ShardMap,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::NoteFrontier;
use septet_ledger::{
    Checkpoint, Genesis, RuleVersion,
    execution::{Executor, ExecutorSnapshot, StateExtension},
};

const FILE_NAME: &str = "manifest";

/// The state at one height, at which all arrays were synced.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot {
    pub executor: ExecutorSnapshot,
    /// The offset of the next block's frame.
    pub log_size: u64,
}

impl Snapshot {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.executor.state.checkpoint
    }
}

/// The runs and the shards hold exactly the keys and tags of the blocks up to the snapshot.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub snapshot: Snapshot,
    pub key_runs: Vec<RunDescriptor>,
    pub tag_runs: Vec<RunDescriptor>,
    pub shard_map: ShardMap,
    /// The chunks of a large `snapshot`, once this process has written them.
    #[borsh(skip)]
    pub snapshot_chunks: Option<ChunkList>,
}

impl Manifest {
    pub fn exists(directory: &Directory) -> Result<bool> {
        Ok(directory.open_file_if_exists(FILE_NAME)?.is_some())
    }

    /// Writes the manifest of height 0. `notes` and `key_runs` are empty unless `genesis` names a base state.
    pub fn create_file(
        directory: &Directory,
        genesis: &Genesis,
        notes: NoteFrontier,
        key_runs: Vec<RunDescriptor>,
    ) -> Result<Self> {
        let snapshot = Snapshot { executor: Executor::new(genesis.clone(), notes).to_snapshot(), log_size: 0 };
        let mut manifest =
            Self { snapshot, key_runs, tag_runs: Vec::new(), shard_map: ShardMap::default(), snapshot_chunks: None };
        manifest.write_file(directory)?;
        Ok(manifest)
    }

    /// Returns `None` if the store starts at height 0: it is new, or has the first format, whose note records lack the
    /// nullifiers. Replaying its log then derives all other files again.
    pub fn read_file(directory: &Directory, genesis: &Genesis) -> Result<Option<Self>> {
        let content = Self::read_with_version(directory, genesis)?;
        Ok(content.and_then(|(version, manifest)| (version != FIRST_FORMAT_VERSION).then_some(manifest)))
    }

    fn read_with_version(directory: &Directory, genesis: &Genesis) -> Result<Option<(u8, Self)>> {
        if !Self::exists(directory)? && BlockLog::open(directory)?.file.get_size() == 0 {
            return Ok(None);
        }
        let (version, manifest) = Self::decode_file(directory, &directory.open_file(FILE_NAME)?)?;
        let (actual, expected) = (manifest.snapshot.get_checkpoint().ledger_id, genesis.get_ledger_id());
        if actual != expected {
            let cause = format!("it is of ledger {actual}, but the genesis is of ledger {expected}");
            return Err(StoreError::Incompatible { file: directory.get_path(FILE_NAME), cause });
        }
        Ok(Some((version, manifest)))
    }

    /// Returns whether the store exists, and this release has written its manifest.
    pub fn has_current_version(directory: &Directory, genesis: &Genesis) -> Result<bool> {
        // Decoding a large state hashes its freeze tree, which a start needs to do only once.
        if let Some(file) = directory.open_file_if_exists(FILE_NAME)?
            && ChunkList::read_file(&file)?.is_some()
        {
            return Ok(true);
        }
        Ok(Self::read_with_version(directory, genesis)?.is_some_and(|(version, _)| version == MANIFEST_VERSION))
    }

    fn decode_file(directory: &Directory, file: &File) -> Result<(u8, Self)> {
        if let Some((chunks, runs)) = ChunkList::read_file(file)? {
            let mut payload = chunks.read_range(directory, 0..usize::MAX)?;
            payload.extend(runs);
            return Ok((MANIFEST_VERSION, decode_payload(&payload, file.get_path())?));
        }
        let frame = file.read_all()?;
        let (version, payload) = split_frame(&frame, file.get_path())?;
        if version == FIRST_FORMAT_VERSION {
            let extension = septet_crypto::encode(&StateExtension::new(RuleVersion::V1));
            return Ok((version, decode_payload(&[&extension, payload].concat(), file.get_path())?));
        }
        Ok((version, decode_payload(payload, file.get_path())?))
    }

    /// Encodes `snapshot` only if `snapshot_chunks` is `None`, which the caller must ensure when it replaces `snapshot`.
    pub fn write_file(&mut self, directory: &Directory) -> Result<()> {
        let runs = septet_crypto::encode(&(&self.key_runs, &self.tag_runs, &self.shard_map));
        if let Some(chunks) = &self.snapshot_chunks {
            return chunks.write_file(directory, FILE_NAME, &runs);
        }
        let snapshot = septet_crypto::encode(&self.snapshot);
        if snapshot.len() >= MIN_CHUNKED_SIZE {
            self.snapshot_chunks = Some(ChunkList::write_content(directory, FILE_NAME, &snapshot, &runs)?);
            return Ok(());
        }
        let mut frame = Vec::new();
        append_frame(&mut frame, MANIFEST_VERSION, |payload| payload.extend(snapshot.iter().chain(&runs)));
        chunked_file::replace_file(directory, FILE_NAME, &frame, snapshot.len())
    }
}
