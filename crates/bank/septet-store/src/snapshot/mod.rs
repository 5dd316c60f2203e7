//! Certified snapshots: the state and the key index at one height, in a form that every bank computes alike.
//!
//! A [`Description`] holds the state and a digest of each bucket of the key index. Five banks sign its hash, or a test
//! network's genesis names it. Any bank that has reached the height can serve the keys from its live index.

mod builder;
mod catalog;
mod install;
mod key_digests;
mod key_page;
mod record;
mod task;

pub use builder::SnapshotBuilder;
pub(crate) use catalog::Catalog;
pub use install::Install;
pub(crate) use key_digests::KeyDigests;
pub(crate) use key_page::{
    PAGE_ENTRY_COUNT, decode_key_object, encode_key_object, encode_key_page, read_key_entries, split_key_range,
};
pub(crate) use record::{InstallRecord, format_installed_run_name, open_manifest};
pub use task::InstallTask;
pub(crate) use task::list_query_ranges;

use crate::{
    chunked_file,
    disk::Directory,
    error::{Result, StoreError},
    frame::{decode_frame, decode_payload, encode_frame},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, Hasher};
use septet_ledger::Height;
use std::ops::Range;

const FILE_PREFIX: &str = "snapshot.";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Description {
    pub height: Height,
    pub keys: KeyDigests,
    /// The encoding of the base notes at height 0, and of a [`Snapshot`](crate::manifest::Snapshot) otherwise.
    /// Decoding the latter hashes the freeze tree, so only an install does it.
    pub state: Vec<u8>,
}

impl Description {
    /// Returns the digest of a description's frame, which banks sign.
    pub fn hash_frame(frame: &[u8]) -> Digest {
        Hasher::new("septet/snapshot-description/v1").update(frame).finalize()
    }

    pub fn read_frame(directory: &Directory, height: Height) -> Result<Option<Vec<u8>>> {
        Self::read_frame_range(directory, height, 0..usize::MAX)
    }

    /// Returns the bytes of the frame within `range`, or fewer if it ends earlier. Damage is an error.
    pub fn read_frame_range(directory: &Directory, height: Height, range: Range<usize>) -> Result<Option<Vec<u8>>> {
        chunked_file::read_frame_range(directory, &format_file_name(height), range)
    }

    pub fn read_file(directory: &Directory, height: Height) -> Result<Self> {
        let file = directory.get_path(&format_file_name(height));
        match Self::read_frame(directory, height)? {
            Some(frame) => decode_frame(&frame, &file),
            None => Err(StoreError::Corrupt { file, cause: "the file is missing".into() }),
        }
    }

    /// Writes the description durably, and returns its digest and its size.
    pub fn write_file(&self, directory: &Directory) -> Result<(Digest, u64)> {
        let frame = encode_frame(self);
        self.write_frame(directory, &frame)?;
        Ok((Self::hash_frame(&frame), frame.len() as u64))
    }

    /// Writes `frame`, which is the encoding of this description. That of a base state stays one file, for hard links.
    fn write_frame(&self, directory: &Directory, frame: &[u8]) -> Result<()> {
        let state_size = if self.height == Height::ZERO { 0 } else { self.state.len() };
        chunked_file::replace_file(directory, &format_file_name(self.height), frame, state_size)
    }

    pub fn decode_state<T: BorshDeserialize>(&self, directory: &Directory) -> Result<T> {
        decode_payload(&self.state, &directory.get_path(&format_file_name(self.height)))
    }

    /// Returns the heights of the stored descriptions in ascending order.
    fn list_heights(directory: &Directory) -> Result<Vec<Height>> {
        let names = directory.list_files()?;
        let heights = names.iter().filter_map(|name| name.strip_prefix(FILE_PREFIX)?.parse().ok());
        Ok(itertools::sorted(heights.map(Height)).collect())
    }

    /// Returns the key digests of the highest intact description up to `height`. All others follow from the index.
    pub fn read_newest_keys(directory: &Directory, height: Height) -> Result<KeyDigests> {
        for stored_height in Self::list_heights(directory)?.into_iter().rev().filter(|&stored| stored <= height) {
            match Self::read_file(directory, stored_height) {
                Err(StoreError::Corrupt { .. }) => {}
                result => return Ok(result?.keys),
            }
        }
        Ok(KeyDigests::default())
    }
}

pub(crate) fn format_file_name(height: Height) -> String {
    format!("{FILE_PREFIX}{height}")
}
