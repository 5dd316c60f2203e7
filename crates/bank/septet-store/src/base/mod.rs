//! The snapshot at height 0 of a test network: accounts, notes and nullifiers that no block has created.
//!
//! Its keys are installed into the key index like those of any snapshot. Its notes cannot be derived from blocks, so
//! the description lists their tiles. All its files are immutable, and banks on one machine can share them by hard links.

mod build;
mod migration;

pub use build::{BaseSource, build_base, link_base};
pub(crate) use migration::migrate_base;

use crate::{
    ImportError,
    disk::Directory,
    error::Result,
    frame::decode_frame,
    index::RunDescriptor,
    manifest::Manifest,
    snapshot::{Description, InstallRecord},
    tiles::Tiles,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, Hasher, NoteFrontier};
use septet_ledger::{Genesis, Height, view::AnswerError};

const TILES_NAME: &str = "base-tiles";

/// The part of a base state that is downloaded as files.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BaseFiles {
    pub frontier: NoteFrontier,
    /// Empty unless the base state is of format version 4.
    pub key_runs: Vec<RunDescriptor>,
    /// The parts of the tiles and of `key_runs`, file by file.
    pub chunks: Vec<Chunk>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Chunk {
    file_name: String,
    offset: u64,
    size: u32,
    hash: Digest,
}

impl BaseFiles {
    pub fn read_file(directory: &Directory) -> Result<Self> {
        Description::read_file(directory, Height::ZERO)?.decode_state(directory)
    }

    /// Creates the files that the chunks are written to, unless they exist.
    pub fn create_files(&self, directory: &Directory) -> Result<()> {
        let mut first_chunks = self.chunks.iter().filter(|chunk| chunk.offset == 0);
        first_chunks.try_for_each(|chunk| directory.open_or_create_file(&chunk.file_name).map(drop))
    }
}

impl Chunk {
    /// Verifies `bytes`, and writes them durably.
    pub fn write_bytes(&self, directory: &Directory, bytes: &[u8]) -> Result<(), ImportError> {
        if hash_chunk(bytes) != self.hash {
            return Err(AnswerError::NotCommitted("base notes").into());
        }
        let file = directory.open_file(&self.file_name)?;
        file.write_at(self.offset, bytes)?;
        Ok(file.sync_data()?)
    }
}

fn hash_chunk(bytes: &[u8]) -> Digest {
    Hasher::new("septet/base-chunk/v1").update(bytes).finalize()
}

pub(crate) fn get_base_digest(genesis: &Genesis) -> Option<Digest> {
    genesis.test_network.as_ref()?.base_state
}

/// Returns whether `frame` is the description of the base state of `genesis`.
pub(crate) fn is_base_description(genesis: &Genesis, frame: &[u8]) -> bool {
    let compute_file_digest = || migration::compute_file_digest(&decode_frame(frame, "").ok()?);
    get_base_digest(genesis)
        .is_some_and(|digest| Description::hash_frame(frame) == digest || compute_file_digest() == Some(digest))
}

/// Returns whether `directory` holds a store, or a complete base state from which one can be created.
pub(crate) fn has_base(directory: &Directory) -> Result<bool> {
    Ok(Manifest::exists(directory)?
        || directory.open_file_if_exists(migration::FILE_NAME)?.is_some()
        || InstallRecord::read_file(directory)?.is_some_and(|record| record.is_complete()))
}

/// The notes that exist at height 0. There are none unless genesis names a base state.
pub(crate) struct Base {
    notes: BaseFiles,
    pub tiles: Tiles,
}

impl Base {
    pub fn open(directory: &Directory, genesis: &Genesis) -> Result<Self> {
        let notes = get_base_digest(genesis).map(|_| BaseFiles::read_file(directory)).transpose()?.unwrap_or_default();
        let tiles = Tiles::open(directory, TILES_NAME, 0)?;
        let sizes = tiles.list_sizes(notes.frontier.note_count());
        tiles.list_files().zip(sizes).try_for_each(|(file, size)| file.check_size(size))?;
        Ok(Self { notes, tiles })
    }

    pub fn get_note_count(&self) -> u64 {
        self.notes.frontier.note_count()
    }

    /// Returns `None` if there is no such chunk, if it is damaged, or if compaction has replaced its run.
    pub fn read_chunk(&self, directory: &Directory, index: u32) -> Result<Option<Vec<u8>>> {
        let Some(chunk) = self.notes.chunks.get(index as usize) else { return Ok(None) };
        let file = directory.open_file_if_exists(&chunk.file_name)?;
        let bytes = file.map(|file| file.read_bytes(chunk.offset, chunk.size as usize)).transpose()?;
        Ok(bytes.filter(|bytes| hash_chunk(bytes) == chunk.hash))
    }
}
