//! The right edge of the note tree, which is all that appending needs.

use super::{EMPTY_ROOTS, MAX_NOTE_COUNT, NOTE_TREE_DEPTH, TILE_HEIGHT, hash_nodes};
use crate::merkle::{Children, get_ancestor_index, get_children, hash_recurring_node};
use crate::poseidon::Domain;
use crate::{FieldElement, NoteCommitment, NoteRoot, TREE_ARITY};
use borsh::{BorshDeserialize, BorshSerialize};

/// The complete nodes whose parents are not complete.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoteFrontier {
    note_count: u64,
    /// At each height, as many nodes as that base-4 digit of `note_count`, followed by zeros.
    levels: [Children; NOTE_TREE_DEPTH],
}

/// Consecutive nodes that one append added to one tile level.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompletedNodes {
    /// The tile level. Level 0 holds the note commitments.
    pub tile_level: u8,
    /// The index of `nodes[0]` among all nodes of the level.
    pub first_index: u64,
    /// The nodes, of which there is at least one.
    pub nodes: Vec<FieldElement>,
}

impl NoteFrontier {
    /// Builds the frontier at `note_count` from `get_node(height, index)`, or returns `None` if a node is missing.
    pub(super) fn from_nodes(note_count: u64, get_node: impl Fn(usize, u64) -> Option<FieldElement>) -> Option<Self> {
        let mut frontier = Self { note_count, ..Self::default() };
        for height in 0..NOTE_TREE_DEPTH {
            let first_index = get_ancestor_index(note_count, height + 1) * TREE_ARITY as u64;
            for offset in 0..frontier.get_level(height).len() {
                frontier.levels[height][offset] = get_node(height, first_index + offset as u64)?;
            }
        }
        Some(frontier)
    }

    /// Returns the number of notes, which is also the position of the next note.
    pub fn note_count(&self) -> u64 {
        self.note_count
    }

    /// Appends `commitments` at an amortized cost of one hash per three notes, and returns what the tiles gain.
    ///
    /// # Panics
    ///
    /// If the tree would hold more than [`MAX_NOTE_COUNT`] notes.
    pub fn append(&mut self, commitments: &[NoteCommitment]) -> Vec<CompletedNodes> {
        let note_count = self.note_count + commitments.len() as u64;
        assert!(note_count <= MAX_NOTE_COUNT, "note count {note_count} exceeds the capacity of the note tree");
        let mut completed = Vec::new();
        let mut nodes: Vec<_> = commitments.iter().map(|commitment| commitment.0).collect();
        let mut height = 0;
        while !nodes.is_empty() {
            let children = [self.get_level(height), &nodes].concat();
            if height % TILE_HEIGHT == 0 {
                let first_index = get_ancestor_index(self.note_count, height);
                completed.push(CompletedNodes { tile_level: (height / TILE_HEIGHT) as u8, first_index, nodes });
            }
            nodes = hash_nodes(&children);
            self.levels[height] = get_children(&children, nodes.len(), FieldElement::ZERO);
            height += 1;
        }
        self.note_count = note_count;
        completed
    }

    /// Returns the root, at the cost of 21 hashes.
    pub fn compute_root(&self) -> NoteRoot {
        NoteRoot(hash_recurring_node(Domain::NoteNode, &self.compute_edge()[NOTE_TREE_DEPTH - 1]))
    }

    /// Returns the levels of the path of the first empty leaf.
    pub(super) fn compute_edge(&self) -> [Children; NOTE_TREE_DEPTH] {
        let mut edge: [_; NOTE_TREE_DEPTH] =
            std::array::from_fn(|height| get_children(self.get_level(height), 0, EMPTY_ROOTS[height]));
        for height in 1..NOTE_TREE_DEPTH {
            edge[height][self.get_level(height).len()] = hash_recurring_node(Domain::NoteNode, &edge[height - 1]);
        }
        edge
    }

    fn get_level(&self, height: usize) -> &[FieldElement] {
        &self.levels[height][..get_ancestor_index(self.note_count, height) as usize % TREE_ARITY]
    }
}
