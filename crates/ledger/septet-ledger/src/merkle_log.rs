//! An append-only Merkle tree with the shape of RFC 6962.
//!
//! Node (`level`, `index`) is the root of the complete subtree over leaves `index << level` up to, and excluding,
//! `(index + 1) << level`. Level 0 holds the leaf hashes. A complete node never changes.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{DecodeError, Digest, Hasher};
use std::io;

/// Returns the parent of two nodes.
pub fn hash_children(left: &Digest, right: &Digest) -> Digest {
    Hasher::new("septet/log-node/v1").update(&left.0).update(&right.0).finalize()
}

/// Returns the number of complete nodes in a log of `leaf_count` leaves.
pub fn count_nodes(leaf_count: u64) -> u64 {
    2 * leaf_count - u64::from(leaf_count.count_ones())
}

/// Returns the index of a complete node in the order of completion: `level` after that of its last leaf.
pub fn get_post_order_index(level: u32, index: u64) -> u64 {
    count_nodes(((index + 1) << level) - 1) + u64::from(level)
}

/// Lists the complete subtrees that cover leaves `start..end`, left to right. `start` is aligned to the largest.
fn list_subtrees(start: u64, end: u64) -> impl Iterator<Item = (u32, u64)> {
    let leaf_count = end - start;
    let levels = (0..u64::BITS - leaf_count.leading_zeros()).rev();
    levels.filter(move |level| leaf_count >> level & 1 == 1).map(move |level| (level, (end >> level) - 1))
}

fn fold_subtree_roots(roots: &[Digest]) -> Digest {
    roots.iter().copied().rev().reduce(|right, left| hash_children(&left, &right)).unwrap_or_default()
}

/// The roots of the complete subtrees that cover a log: all that an append needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Frontier {
    leaf_count: u64,
    subtree_roots: Vec<Digest>,
}

impl Frontier {
    /// Reads the frontier of the first `leaf_count` leaves from `get_node(level, index)`.
    pub fn from_nodes<E>(leaf_count: u64, mut get_node: impl FnMut(u32, u64) -> Result<Digest, E>) -> Result<Self, E> {
        let roots = list_subtrees(0, leaf_count).map(|(level, index)| get_node(level, index));
        Ok(Self { leaf_count, subtree_roots: roots.collect::<Result<_, E>>()? })
    }

    /// Returns the number of leaves.
    pub fn get_leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Returns the level, the index and the hash of each subtree's root.
    pub fn list_nodes(&self) -> impl Iterator<Item = (u32, u64, Digest)> {
        list_subtrees(0, self.leaf_count).zip(&self.subtree_roots).map(|((level, index), root)| (level, index, *root))
    }

    /// Appends a leaf, and calls `store_node(level, index, hash)` for the leaf and each node that it completes.
    pub fn append(&mut self, leaf_hash: Digest, mut store_node: impl FnMut(u32, u64, Digest)) {
        let mut node = leaf_hash;
        store_node(0, self.leaf_count, node);
        for level in 1..=self.leaf_count.trailing_ones() {
            let left = self.subtree_roots.pop().expect("there is one subtree root per set bit of leaf_count");
            node = hash_children(&left, &node);
            store_node(level, self.leaf_count >> level, node);
        }
        self.subtree_roots.push(node);
        self.leaf_count += 1;
    }

    /// Returns the log's root. An empty log's root is 32 zero bytes.
    pub fn compute_root(&self) -> Digest {
        fold_subtree_roots(&self.subtree_roots)
    }

    /// Returns whether these leaves are the first of the log with `leaf_count` and `root`.
    ///
    /// `proof` is the next leaf followed by its inclusion path, or empty if the log has no further leaf.
    pub fn is_prefix_of(&self, leaf_count: u64, root: Digest, proof: &[Digest]) -> bool {
        let Some((&next_leaf, path)) = proof.split_first() else {
            return (self.leaf_count, self.compute_root()) == (leaf_count, root);
        };
        compute_path_root(next_leaf, self.leaf_count, leaf_count, path) == Some(root) && {
            let siblings = list_siblings(self.leaf_count, leaf_count).zip(path);
            let left_siblings = siblings.filter(|((_, index), _)| index % 2 == 0).map(|(_, sibling)| sibling);
            left_siblings.eq(self.subtree_roots.iter().rev())
        }
    }

    /// Prepares to build inclusion paths in this log.
    pub fn to_path_builder(&self) -> PathBuilder {
        let mut suffix_roots = self.subtree_roots.clone();
        for index in (1..suffix_roots.len()).rev() {
            suffix_roots[index - 1] = hash_children(&suffix_roots[index - 1], &suffix_roots[index]);
        }
        PathBuilder { leaf_count: self.leaf_count, suffix_roots }
    }
}

impl BorshDeserialize for Frontier {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (leaf_count, subtree_roots): (u64, Vec<Digest>) = BorshDeserialize::deserialize_reader(reader)?;
        let (actual, expected) = (subtree_roots.len(), leaf_count.count_ones() as usize);
        if actual != expected {
            return Err(DecodeError::new(format!("frontier has {actual} subtree roots, expected {expected}")).into());
        }
        Ok(Self { leaf_count, subtree_roots })
    }
}

/// Lists the siblings on the path of `leaf_index`, bottom up. A node without a right sibling moves up unchanged.
fn list_siblings(leaf_index: u64, leaf_count: u64) -> impl Iterator<Item = (u32, u64)> {
    let last_index = leaf_count - 1;
    (0..u64::BITS - last_index.leading_zeros())
        .map(move |level| (level, (leaf_index >> level) ^ 1))
        .filter(move |(level, index)| *index <= last_index >> level)
}

/// Builds inclusion paths for one log size without hashing, from the incomplete nodes on the log's right edge.
#[derive(Clone, Debug)]
pub struct PathBuilder {
    leaf_count: u64,
    /// Element `i` is the root over the frontier's subtrees `i..`.
    suffix_roots: Vec<Digest>,
}

impl PathBuilder {
    /// Returns the inclusion path of `leaf_index`, reading complete nodes from `get_node(level, index)`.
    ///
    /// # Panics
    /// If `leaf_index` is not in the log.
    pub fn build_path<E>(
        &self,
        leaf_index: u64,
        mut get_node: impl FnMut(u32, u64) -> Result<Digest, E>,
    ) -> Result<Vec<Digest>, E> {
        assert!(leaf_index < self.leaf_count, "leaf_index {leaf_index} is not below leaf_count {}", self.leaf_count);
        let get_sibling =
            |(level, index)| self.get_incomplete_node(level, index).map_or_else(|| get_node(level, index), Ok);
        list_siblings(leaf_index, self.leaf_count).map(get_sibling).collect()
    }

    pub(crate) fn get_leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Returns the node of the log at `level` and `index`, unless it is complete.
    pub(crate) fn get_incomplete_node(&self, level: u32, index: u64) -> Option<Digest> {
        (index >= self.leaf_count >> level).then(|| self.suffix_roots[index.count_ones() as usize])
    }
}

/// Returns the root to which `path` leads, or `None` if it is not a path of `leaf_index` among `leaf_count` leaves.
pub fn compute_path_root(leaf_hash: Digest, leaf_index: u64, leaf_count: u64, path: &[Digest]) -> Option<Digest> {
    if leaf_index >= leaf_count || list_siblings(leaf_index, leaf_count).count() != path.len() {
        return None;
    }
    Some(list_siblings(leaf_index, leaf_count).zip(path).fold(leaf_hash, |node, ((_, index), sibling)| {
        if index % 2 == 0 { hash_children(sibling, &node) } else { hash_children(&node, sibling) }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use septet_crypto::hash_value;

    /// The recursive definition of RFC 6962, section 2.1.
    fn compute_reference_root(leaves: &[Digest]) -> Digest {
        if let [leaf] = leaves {
            return *leaf;
        }
        let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
        hash_children(&compute_reference_root(left), &compute_reference_root(right))
    }

    proptest! {
        #[test]
        fn builds_paths_that_verify_only_at_their_index(old_count in 0u64..70, new_count in 1u64..70) {
            let leaf_count = old_count + new_count;
            let leaves: Vec<_> = (0..leaf_count).map(|index| hash_value("test", &index)).collect();
            let get_node = |level: u32, index: u64| {
                Ok::<_, ()>(compute_reference_root(&leaves[(index << level) as usize..][..1 << level]))
            };
            let mut frontier = Frontier::from_nodes(old_count, get_node).unwrap();
            leaves[old_count as usize..].iter().for_each(|&leaf| frontier.append(leaf, |_, _, _| {}));
            let expected_root = Some(compute_reference_root(&leaves));
            prop_assert_eq!(Some(frontier.compute_root()), expected_root);
            for (index, leaf) in (0..).zip(&leaves) {
                let mut path = frontier.to_path_builder().build_path(index, get_node).unwrap();
                prop_assert_eq!(compute_path_root(*leaf, index, leaf_count, &path), expected_root);
                prop_assert_ne!(compute_path_root(*leaf, index ^ 1, leaf_count, &path), expected_root);
                path.push(*leaf);
                prop_assert_eq!(compute_path_root(*leaf, index, leaf_count, &path), None);
            }
        }
    }
}
