//! Opens the base state of format version 4, which had its own manifest and its own key index.

use super::{BaseNotes, Chunk, TILES_NAME, get_base_digest};
use crate::{
    disk::Directory,
    error::{Result, StoreError},
    frame::read_frame_file,
    index::RunDescriptor,
    manifest::Manifest,
    snapshot::{Description, KeyDigests},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{NoteFrontier, encode, hash_value};
use septet_ledger::{Genesis, Height};

pub(super) const FILE_NAME: &str = "base-manifest";

#[derive(BorshSerialize, BorshDeserialize)]
struct BaseManifest {
    note_frontier: NoteFrontier,
    key_runs: Vec<RunDescriptor>,
    chunks: Vec<Chunk>,
}

/// Restarts the manifest at height 0 with the base's runs, so that replaying the log derives the other keys again, with
/// values that leave 0 to the base. The old manifest is removed last, so a crash repeats every step.
pub(crate) fn migrate_base(directory: &Directory, genesis: &Genesis) -> Result<()> {
    let Some(file) = directory.open_file_if_exists(FILE_NAME)? else { return Ok(()) };
    let base: BaseManifest = read_frame_file(&file)?;
    if Some(hash_value("septet/base-state/v1", &base)) != get_base_digest(genesis) {
        let cause = "the genesis does not name this base state".into();
        return Err(StoreError::Incompatible { file: file.get_path().to_owned(), cause });
    }
    // Fails if the store is of another ledger with the same base state.
    Manifest::read_file(directory, genesis)?;
    let chunks = base.chunks.into_iter().filter(|chunk| chunk.file_name.starts_with(TILES_NAME)).collect();
    let state = encode(&BaseNotes { frontier: base.note_frontier.clone(), chunks });
    Description { height: Height::ZERO, keys: KeyDigests::default(), state }.write_file(directory)?;
    Manifest::create_file(directory, genesis, base.note_frontier, base.key_runs)?;
    directory.remove_file(FILE_NAME)?;
    directory.sync_directory()
}
