//! The append-only tree of note commitments.
//!
//! A node is *complete* once every leaf below it exists, and never changes afterwards. Banks keep a [`NoteFrontier`]
//! and publish the complete nodes of every fourth height as tiles. Wallets keep a [`PartialNoteTree`] built from tiles.

mod frontier;
mod partial;
#[cfg(test)]
mod tests;

pub use frontier::{CompletedNodes, NoteFrontier};
pub use partial::{NodeId, PartialNoteTree, TileId, list_path_nodes};

use crate::merkle::compute_empty_roots;
use crate::poseidon::{Domain, hash_many};
use crate::{FieldElement, MerklePath};
use std::sync::LazyLock;

/// Number of hashes between a leaf and the root.
pub const NOTE_TREE_DEPTH: usize = 21;
/// Largest number of notes. The last leaf stays empty, so that the root is never a complete node.
pub const MAX_NOTE_COUNT: u64 = (1 << (2 * NOTE_TREE_DEPTH)) - 1;
/// Number of tree levels that one tile spans.
pub const TILE_HEIGHT: usize = 4;
/// Number of nodes in a full tile.
pub const TILE_WIDTH: usize = 1 << (2 * TILE_HEIGHT);
/// Number of tile levels. Level `t` holds the complete nodes of height `4 * t`.
pub const TILE_LEVEL_COUNT: usize = NOTE_TREE_DEPTH.div_ceil(TILE_HEIGHT);

/// The path of a note commitment.
pub type NotePath = MerklePath<NOTE_TREE_DEPTH>;

static EMPTY_ROOTS: LazyLock<[FieldElement; NOTE_TREE_DEPTH]> = LazyLock::new(|| compute_empty_roots(Domain::NoteNode));

/// Returns the parent of each whole group of four `children`.
pub fn hash_nodes(children: &[FieldElement]) -> Vec<FieldElement> {
    hash_many(Domain::NoteNode, children.as_chunks::<4>().0)
}
