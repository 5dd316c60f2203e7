//! Proofs of blocks, including those before a gap, whose paths to the newest checkpoint need nodes within it.

use crate::{
    disk::Directory,
    error::Result,
    frame::{encode_frame, read_frame_file},
    streams::MerkleLog,
    tables::Tables,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Digest;
use septet_ledger::{
    CertifiedCheckpoint, Checkpoint, Height,
    merkle_log::{Frontier, compute_path_root},
};

/// It proves the last block before the saved start of the gap.
pub(super) const FILE_NAME: &str = "gap-proof";

/// The path from the block at `height` to a certified `history_root`. It authenticates all earlier blocks too.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockProof {
    pub height: Height,
    pub certified_checkpoint: CertifiedCheckpoint,
    pub path: Vec<Digest>,
}

impl BlockProof {
    /// `height` must be from 1 to that of `certified_checkpoint`.
    pub fn build_for(tables: &Tables, height: Height, certified_checkpoint: CertifiedCheckpoint) -> Result<Self> {
        let path = build_path(tables, height.0 - 1, 0, certified_checkpoint.checkpoint.height.0)?;
        Ok(Self { height, certified_checkpoint, path })
    }

    /// Returns the proof of `height`, which must be from 1 to `self.height`. It reads no node of a later block.
    pub fn derive_earlier(self, tables: &Tables, height: Height) -> Result<Self> {
        let (leaf_index, own_index) = (height.0 - 1, self.height.0 - 1);
        // The two leaves are in sibling subtrees of this level, above which their paths are equal.
        let Some(level) = (leaf_index ^ own_index).checked_ilog2() else { return Ok(self) };
        let mut path = build_path(tables, leaf_index, leaf_index >> level << level, 1 << level)?;
        let first_index = own_index >> level << level;
        let leaf_count = (self.certified_checkpoint.checkpoint.height.0 - first_index).min(1 << level);
        let own_leaf = tables.read_node(MerkleLog::History, 0, own_index)?;
        let split_path = |length| {
            let (lower, upper) = (&self.path[..length], &self.path[length + 1..]);
            Some([&[compute_path_root(own_leaf, own_index - first_index, leaf_count, lower)?], upper].concat())
        };
        path.extend((0..self.path.len()).find_map(split_path).expect("a verified path leads through each subtree"));
        Ok(Self { height, path, ..self })
    }

    /// Returns whether the path leads from `block_hash` to the root. It checks no signature.
    pub fn has_valid_path(&self, block_hash: Digest) -> bool {
        let Checkpoint { height, history_root, .. } = self.certified_checkpoint.checkpoint;
        compute_path_root(block_hash, self.height.0.wrapping_sub(1), height.0, &self.path) == Some(history_root)
    }

    /// A damaged file is ignored, since the next chunk brings another proof.
    pub fn read_file(directory: &Directory) -> Option<Self> {
        read_frame_file(&directory.open_file(FILE_NAME).ok()?).ok()
    }

    pub fn write_file(&self, directory: &Directory) -> Result<()> {
        directory.replace_file(FILE_NAME, &encode_frame(self))
    }
}

/// Returns the path of `leaf_index` within the subtree of `leaf_count` leaves that starts at `first_index`.
fn build_path(tables: &Tables, leaf_index: u64, first_index: u64, leaf_count: u64) -> Result<Vec<Digest>> {
    let get_node = |level: u32, index| tables.read_node(MerkleLog::History, level, (first_index >> level) + index);
    Frontier::from_nodes(leaf_count, get_node)?.to_path_builder().build_path(leaf_index - first_index, get_node)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryDisk, Store, StoreOptions};
    use septet_fixtures::{certify_checkpoint, create_genesis};
    use septet_ledger::execution::Block;
    use std::sync::Arc;

    #[test]
    fn derives_the_path_of_every_earlier_block() -> Result<()> {
        let mut store =
            Store::open_on(Arc::new(MemoryDisk::default()), create_genesis(None), StoreOptions::deterministic())?;
        for block_count in 1..20 {
            store.execute_blocks(vec![Block {
                height: Height(block_count),
                time_ms: block_count,
                ..Block::default()
            }])?;
            let certified = certify_checkpoint(store.get_checkpoint());
            let build_proof = |height| BlockProof::build_for(&store.tables, Height(height), certified.clone());
            for (earlier, later) in (1..=block_count).flat_map(|later| (1..=later).map(move |earlier| (earlier, later)))
            {
                assert_eq!(
                    build_proof(later)?.derive_earlier(&store.tables, Height(earlier))?.path,
                    build_proof(earlier)?.path
                );
            }
        }
        Ok(())
    }
}
