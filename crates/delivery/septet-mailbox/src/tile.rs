//! The parts of the note tree that a host serves. One tile completes a path at any age, and fits a response of 4 KiB.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    FieldElement, MAX_NOTE_COUNT, NOTE_TREE_DEPTH, NodeId, NoteCommitment, PartialNoteTree, TILE_HEIGHT, hash_nodes,
    list_path_nodes,
};
use septet_ledger::CommitCertificate;

use crate::{Context, MailboxError, Witness};

/// The number of heights from a tile's nodes to their common ancestor.
const TILE_DEPTH: usize = 3;
/// The number of nodes in a full tile.
pub const TILE_NODE_COUNT: u64 = 1 << (2 * TILE_DEPTH);
const MAX_LEVEL: u8 = 4;
/// The one level that starts at its own height. It names 32,768 operations, where level 1 would name only 8,192.
const WIDE_LEVEL: u8 = 5;

fn get_first_height(level: u8) -> usize {
    usize::from(level) * if level == WIDE_LEVEL { 1 } else { TILE_HEIGHT }
}

/// Asks for 64 consecutive nodes of height `4 * level`, and the siblings of all their ancestors. The answer never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetTile {
    /// A tile of level 0 names 64 leaves, and each further level up to 4 names 256 times as many. Level 5 has the nodes
    /// of height 5 instead.
    pub level: u8,
    /// The index of the first node, divided by 64.
    pub index: u64,
    /// The size of the tree. Incomplete nodes and those of its frontier are omitted.
    pub note_count: u64,
}

/// Returns the number of nodes at `height` whose parents are complete.
fn count_inner_nodes(note_count: u64, height: usize) -> u64 {
    note_count >> (2 * height) & !3
}

impl GetTile {
    /// Returns the tile that has the leaf at `position`.
    pub fn for_leaf(context: &Context, position: u64) -> Self {
        Self { level: 0, index: position / TILE_NODE_COUNT, note_count: context.get_checkpoint().anchor.note_count }
    }

    /// Returns the widest tile that completes the path of `position`, or `None` if `nodes` and the frontier suffice.
    pub fn for_path(context: &Context, nodes: &PartialNoteTree, position: u64) -> Option<Self> {
        let note_count = context.get_checkpoint().anchor.note_count;
        let is_missing = |node: &NodeId| nodes.get_node(*node).or(context.get_frontier().get_node(*node)).is_none();
        let (height, _) = list_path_nodes(position, note_count).find(is_missing)?;
        let level = match (height / TILE_HEIGHT as u8).min(MAX_LEVEL) {
            1 if height >= WIDE_LEVEL => WIDE_LEVEL,
            level => level,
        };
        Some(Self { level, index: (position >> (2 * get_first_height(level))) / TILE_NODE_COUNT, note_count })
    }

    /// Lists the nodes of the answer, or returns `None` if the tile is not within the tree.
    pub fn list_nodes(&self) -> Option<Vec<NodeId>> {
        let Self { level, index, note_count } = *self;
        let (first_height, first_index) = (get_first_height(level), index.checked_mul(TILE_NODE_COUNT)?);
        if level > WIDE_LEVEL || note_count > MAX_NOTE_COUNT || first_index > note_count >> (2 * first_height) {
            return None;
        }
        let end_index = count_inner_nodes(note_count, first_height).min(first_index + TILE_NODE_COUNT);
        let siblings = (first_height + TILE_DEPTH..NOTE_TREE_DEPTH).flat_map(|height| {
            let ancestor = first_index >> (2 * (height - first_height));
            let group = ancestor & !3..count_inner_nodes(note_count, height).min((ancestor | 3) + 1);
            group.filter(move |&index| index != ancestor).map(move |index| (height as u8, index))
        });
        Some((first_index..end_index).map(|index| (first_height as u8, index)).chain(siblings).collect())
    }

    /// Checks that the answer `values` leads to the frontier of `context`, and returns it with all complete ancestors.
    pub fn verify_response(&self, context: &Context, values: &[FieldElement]) -> Result<PartialNoteTree, MailboxError> {
        let error = MailboxError::Uncertified("tile");
        let is_same_tree = self.note_count == context.get_checkpoint().anchor.note_count;
        let ids = self.list_nodes().filter(|ids| is_same_tree && ids.len() == values.len()).ok_or(error.clone())?;
        let mut nodes = BTreeMap::from_iter(ids.into_iter().zip(values.iter().copied()));
        for height in 0..NOTE_TREE_DEPTH as u8 {
            let boundary = (height, count_inner_nodes(self.note_count, height.into()));
            if nodes
                .range(boundary..(height + 1, 0))
                .any(|(id, node)| context.get_frontier().get_node(*id) != Some(*node))
            {
                return Err(error);
            }
            // The inner nodes of one height are consecutive, and form whole groups.
            let (ids, children): (Vec<NodeId>, Vec<_>) = nodes.range((height, 0)..boundary).unzip();
            nodes.extend(ids.iter().step_by(4).map(|(_, index)| (height + 1, index / 4)).zip(hash_nodes(&children)));
        }
        let mut tree = context.get_frontier().clone();
        tree.extend(nodes);
        Ok(tree)
    }
}

/// Where a note is, as its payer claims. With `siblings`, the payee needs no tile of level 0.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoteLocation {
    /// The note's index in the tree.
    pub position: u64,
    /// For each height below 4, the other three nodes of the path's group.
    pub siblings: Option<[[FieldElement; 3]; TILE_HEIGHT]>,
}

impl NoteLocation {
    /// Returns the location of the leaf of `witness`, with the siblings if all of them are complete.
    pub fn from_witness(witness: &Witness) -> Self {
        let position = witness.path.position;
        let is_complete = witness.nodes.get_node((TILE_HEIGHT as u8, position >> (2 * TILE_HEIGHT))).is_some();
        let list_siblings = |height: usize| {
            let own_offset = (position >> (2 * height)) as usize % 4;
            std::array::from_fn(|offset| witness.path.levels[height][offset + usize::from(offset >= own_offset)])
        };
        Self { position, siblings: is_complete.then(|| std::array::from_fn(list_siblings)) }
    }

    /// Returns the unverified nodes that the location claims for the leaf `commitment`.
    pub fn to_nodes(&self, commitment: NoteCommitment) -> PartialNoteTree {
        let (mut tree, mut node) = (PartialNoteTree::default(), commitment.0);
        for (height, siblings) in self.siblings.iter().flatten().enumerate() {
            let index = self.position >> (2 * height);
            let mut group = siblings.to_vec();
            group.insert(index as usize % 4, node);
            node = hash_nodes(&group)[0];
            tree.extend((index & !3..=index | 3).map(|index| (height as u8, index)).zip(group));
        }
        tree
    }

    /// Returns the lowest position that a note of the certified operation can have. No operation creates over two notes.
    pub fn compute_min_position(certificate: &CommitCertificate) -> u64 {
        let checkpoint = &certificate.certified_checkpoint.checkpoint;
        let entry_count = checkpoint.entry_count.saturating_sub(certificate.entry.sequence.0);
        checkpoint.note_count.saturating_sub(entry_count.saturating_mul(2))
    }
}
