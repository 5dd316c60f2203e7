//! What the note tree and the freeze tree share: four children per node, and zero as the empty leaf.

use crate::FieldElement;
use crate::memo::{MemoTable, truncate_to_hash};
use crate::poseidon::{Domain, hash};
use borsh::{BorshDeserialize, BorshSerialize};
use std::cell::RefCell;

/// Number of children of a tree node.
pub const TREE_ARITY: usize = 4;

/// The children of one node.
pub type Children = [FieldElement; TREE_ARITY];

thread_local! {
    static RECENT_NODES: RefCell<MemoTable<(Domain, Children), FieldElement, 1_024>> = const { RefCell::new(MemoTable::new()) };
}

/// Returns the parent of `children`. A wallet hashes an anchor's edge for each context and each path, so it is cached.
pub(crate) fn hash_recurring_node(domain: Domain, children: &Children) -> FieldElement {
    let key_hash = children.iter().fold(0, |sum: u64, child| sum.rotate_left(7) ^ truncate_to_hash(child.as_bytes()));
    RECENT_NODES.with_borrow_mut(|nodes| nodes.get_or_compute(key_hash, (domain, *children), || hash(domain, children)))
}

/// The evidence that a leaf is in a tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MerklePath<const DEPTH: usize> {
    /// The leaf's index.
    pub position: u64,
    /// For each height from the leaf upwards, the path's own node among its siblings.
    pub levels: [Children; DEPTH],
}

impl<const DEPTH: usize> MerklePath<DEPTH> {
    /// Returns a consistent path from `leaf` at `position` whose siblings are all zero. Its root is that of no real tree.
    pub fn create_dummy(domain: Domain, leaf: FieldElement, position: u64) -> Self {
        let mut node = leaf;
        let levels = std::array::from_fn(|height| {
            let mut children = [FieldElement::ZERO; TREE_ARITY];
            children[get_ancestor_index(position, height) as usize % TREE_ARITY] = node;
            node = hash(domain, &children);
            children
        });
        Self { position, levels }
    }

    /// Returns the root, or `None` if the path does not lead from `leaf`.
    pub fn compute_root(&self, domain: Domain, leaf: FieldElement) -> Option<FieldElement> {
        self.levels.iter().enumerate().try_fold(leaf, |node, (height, children)| {
            let child_index = get_ancestor_index(self.position, height) as usize % TREE_ARITY;
            (children[child_index] == node).then(|| hash_recurring_node(domain, children))
        })
    }
}

/// Returns the index of the node `height` levels above the node at `index`. Given a leaf count, this is also the
/// number of complete nodes at `height`.
pub(crate) const fn get_ancestor_index(index: u64, height: usize) -> u64 {
    index >> (2 * height)
}

/// Returns the roots of empty trees of height 0 to `COUNT - 1`.
pub(crate) fn compute_empty_roots<const COUNT: usize>(domain: Domain) -> [FieldElement; COUNT] {
    let mut roots = [FieldElement::ZERO; COUNT];
    for height in 1..COUNT {
        roots[height] = hash(domain, &[roots[height - 1]; TREE_ARITY]);
    }
    roots
}

/// Returns the children of the node at `parent_index`. Nodes past the end of `level` are `empty_node`.
pub(crate) fn get_children(level: &[FieldElement], parent_index: usize, empty_node: FieldElement) -> Children {
    std::array::from_fn(|offset| level.get(parent_index * TREE_ARITY + offset).copied().unwrap_or(empty_node))
}
