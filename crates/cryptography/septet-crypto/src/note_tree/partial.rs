//! Merkle paths from tiles.

use super::{NOTE_TREE_DEPTH, NoteFrontier, NotePath, TILE_HEIGHT, TILE_WIDTH, hash_nodes};
use crate::merkle::get_ancestor_index;
use crate::{FieldElement, TREE_ARITY};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};

/// The first `width` of the 256 nodes that start at index `256 * index` of a tile level. Its content never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct TileId {
    /// The tile level. Level 0 holds the note commitments.
    pub level: u8,
    /// The tile's index within its level.
    pub index: u64,
    /// The number of nodes, from 1 to 256.
    pub width: u16,
}

/// A node's height and its index at that height.
pub type NodeId = (u8, u64);

impl TileId {
    /// Returns the tile from which a complete node is computed, in a tree of `note_count` notes.
    fn for_node((height, node_index): NodeId, note_count: u64) -> Self {
        let level = usize::from(height) / TILE_HEIGHT;
        let index = get_ancestor_index(node_index, TILE_HEIGHT - usize::from(height) % TILE_HEIGHT);
        let remaining_count = get_ancestor_index(note_count, level * TILE_HEIGHT) - index * TILE_WIDTH as u64;
        Self { level: level as u8, index, width: remaining_count.min(TILE_WIDTH as u64) as u16 }
    }
}

/// Some complete nodes of the note tree. Nothing here is authenticated: compare a path's root with a certified one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartialNoteTree {
    nodes: BTreeMap<NodeId, FieldElement>,
}

impl PartialNoteTree {
    /// Returns the tiles that [`Self::compute_paths`] still needs for the same arguments.
    pub fn find_missing_tiles(&self, positions: &[u64], note_count: u64) -> BTreeSet<TileId> {
        list_required_nodes(positions, note_count)
            .filter(|node| !self.nodes.contains_key(node))
            .map(|node| TileId::for_node(node, note_count))
            .collect()
    }

    /// Adds the `nodes` of `tile` and the complete nodes of the three heights above them.
    pub fn insert_tile(&mut self, tile: TileId, mut nodes: Vec<FieldElement>) {
        for offset in 0..TILE_HEIGHT {
            if offset > 0 {
                nodes = hash_nodes(&nodes);
            }
            let height = (usize::from(tile.level) * TILE_HEIGHT + offset) as u8;
            let first_index = get_ancestor_index(tile.index * TILE_WIDTH as u64, offset);
            self.nodes.extend((first_index..).zip(&nodes).map(|(index, node)| ((height, index), *node)));
        }
    }

    /// Returns the paths of `positions` in the tree of the first `note_count` notes, or `None` if a tile is missing.
    pub fn compute_paths(&self, positions: &[u64], note_count: u64) -> Option<Vec<NotePath>> {
        let edge = self.get_frontier(note_count)?.compute_edge();
        let compute_path = |&position: &u64| {
            // A group of siblings is either complete or on the edge.
            let mut levels = edge;
            for (height, index) in list_path_nodes(position, note_count) {
                levels[usize::from(height)][index as usize % TREE_ARITY] = *self.nodes.get(&(height, index))?;
            }
            (position < note_count).then_some(NotePath { position, levels })
        };
        positions.iter().map(compute_path).collect()
    }

    /// Returns whether the tree holds every complete node in the path of `position`, among `note_count` notes.
    pub fn has_path(&self, position: u64, note_count: u64) -> bool {
        position < note_count && list_path_nodes(position, note_count).all(|node| self.nodes.contains_key(&node))
    }

    /// Returns the value of `node`, if the tree holds it.
    pub fn get_node(&self, node: NodeId) -> Option<FieldElement> {
        self.nodes.get(&node).copied()
    }

    /// Returns the frontier of the first `note_count` notes, or `None` if a tile is missing.
    pub fn get_frontier(&self, note_count: u64) -> Option<NoteFrontier> {
        NoteFrontier::from_nodes(note_count, |height, index| self.nodes.get(&(height as u8, index)).copied())
    }

    /// Returns a copy with only the nodes that the paths of `positions` need.
    pub fn extract_paths(&self, positions: &[u64], note_count: u64) -> Self {
        let nodes = list_required_nodes(positions, note_count).filter_map(|node| Some((node, *self.nodes.get(&node)?)));
        Self { nodes: nodes.collect() }
    }

    /// Returns whether `other` has another value for any node. A complete node never changes within one ledger.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        other.nodes.iter().any(|(id, node)| self.nodes.get(id).is_some_and(|known| known != node))
    }

    /// Adds the nodes of `other`.
    pub fn merge_nodes(&mut self, other: Self) {
        self.nodes.extend(other.nodes);
    }
}

impl Extend<(NodeId, FieldElement)> for PartialNoteTree {
    fn extend<T: IntoIterator<Item = (NodeId, FieldElement)>>(&mut self, nodes: T) {
        self.nodes.extend(nodes);
    }
}

/// Lists the complete nodes in the paths of `positions` and in the frontier.
fn list_required_nodes(positions: &[u64], note_count: u64) -> impl Iterator<Item = NodeId> {
    positions.iter().copied().chain([note_count]).flat_map(move |position| list_path_nodes(position, note_count))
}

/// Lists the complete nodes in the path of `position`.
pub fn list_path_nodes(position: u64, note_count: u64) -> impl Iterator<Item = NodeId> {
    (0..NOTE_TREE_DEPTH).flat_map(move |height| {
        let start = get_ancestor_index(position, height + 1) * TREE_ARITY as u64;
        let end = get_ancestor_index(note_count, height).min(start + TREE_ARITY as u64);
        (start..end).map(move |index| (height as u8, index))
    })
}
