//! The inclusion paths of consecutive leaves of a [Merkle log](crate::merkle_log), from the nodes around them.
//!
//! A range of any length needs at most two nodes per level. Its holder hashes the rest.

use crate::merkle_log::{PathBuilder, hash_children};
use septet_crypto::Digest;
use std::ops::Range;

/// Lists, bottom up, the nodes beside `leaves` that complete their paths in a log of `leaf_count` leaves.
fn list_boundary(leaves: Range<u64>, leaf_count: u64) -> impl Iterator<Item = (u32, u64)> {
    (0..count_levels(leaf_count)).flat_map(move |level| {
        let first_index = leaves.start >> level;
        let last_index = (leaves.end - 1) >> level;
        let left = (first_index % 2 == 1).then(|| (level, first_index - 1));
        let right =
            (last_index.is_multiple_of(2) && last_index < (leaf_count - 1) >> level).then_some((level, last_index + 1));
        left.into_iter().chain(right)
    })
}

/// Returns the number of levels below the root.
fn count_levels(leaf_count: u64) -> u32 {
    u64::BITS - (leaf_count - 1).leading_zeros()
}

/// Returns the nodes that [`RangePaths::new`] needs for `leaves`, reading complete nodes from `get_node(level, index)`.
///
/// `leaves` must be a range within the log that is not empty.
pub fn build_boundary(
    log: &PathBuilder,
    leaves: Range<u64>,
    mut get_node: impl FnMut(u32, u64) -> Digest,
) -> Vec<Digest> {
    let get_boundary_node =
        |(level, index)| log.get_incomplete_node(level, index).unwrap_or_else(|| get_node(level, index));
    list_boundary(leaves, log.get_leaf_count()).map(get_boundary_node).collect()
}

/// All nodes on the paths of consecutive leaves.
#[derive(Clone, Debug)]
pub struct RangePaths {
    leaves: Range<u64>,
    /// Level `l` starts at the even index that is at or just below `leaves.start >> l`.
    levels: Vec<Vec<Digest>>,
    root: Digest,
}

impl RangePaths {
    /// Hashes `leaf_hashes`, which start at `first_index`, up to the root of a log of `leaf_count` leaves.
    ///
    /// Returns `None` if there are no leaves, they exceed the log, or `boundary` has the wrong length.
    pub fn new(first_index: u64, leaf_hashes: Vec<Digest>, leaf_count: u64, boundary: &[Digest]) -> Option<Self> {
        let leaves = first_index..first_index.checked_add(leaf_hashes.len() as u64)?;
        if leaves.is_empty()
            || leaves.end > leaf_count
            || list_boundary(leaves.clone(), leaf_count).count() != boundary.len()
        {
            return None;
        }
        let mut boundary = list_boundary(leaves.clone(), leaf_count).zip(boundary).peekable();
        let mut levels = Vec::new();
        let mut nodes = leaf_hashes;
        for level in 0..count_levels(leaf_count) {
            while let Some(((_, index), &node)) = boundary.next_if(|&((node_level, _), _)| node_level == level) {
                nodes.insert(if index % 2 == 0 { 0 } else { nodes.len() }, node);
            }
            let hash_pair = |pair: &[Digest]| pair.get(1).map_or(pair[0], |right| hash_children(&pair[0], right));
            let parents = nodes.chunks(2).map(hash_pair).collect();
            levels.push(std::mem::replace(&mut nodes, parents));
        }
        Some(Self { leaves, levels, root: nodes[0] })
    }

    /// Returns the root to which all paths lead.
    pub fn get_root(&self) -> Digest {
        self.root
    }

    /// Returns the inclusion path of `leaf_index`, or `None` if it is outside the range.
    pub fn build_path(&self, leaf_index: u64) -> Option<Vec<Digest>> {
        let get_sibling = |(level, nodes): (usize, &Vec<Digest>)| {
            nodes.get((((leaf_index >> level) ^ 1) - (self.leaves.start >> level & !1)) as usize).copied()
        };
        self.leaves.contains(&leaf_index).then(|| self.levels.iter().enumerate().filter_map(get_sibling).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::merkle_log::{Frontier, compute_path_root, get_post_order_index};
    use proptest::prelude::*;
    use septet_crypto::hash_value;

    proptest! {
        #[test]
        fn builds_the_paths_of_a_range_from_its_boundary(start in 0u64..70, length in 1u64..40, later_count in 0u64..70) {
            let leaves = start..start + length;
            let leaf_count = leaves.end + later_count;
            let hash_leaf = |index: u64| hash_value("test", &index);
            let mut frontier = Frontier::default();
            let mut nodes = Vec::new();
            (0..leaf_count).for_each(|index| frontier.append(hash_leaf(index), |_, _, node| nodes.push(node)));
            let get_node = |level, index| nodes[get_post_order_index(level, index) as usize];
            let boundary = build_boundary(&frontier.to_path_builder(), leaves.clone(), get_node);
            let create_paths = |boundary| RangePaths::new(start, leaves.clone().map(hash_leaf).collect(), leaf_count, boundary);

            let paths = create_paths(&boundary).unwrap();
            prop_assert_eq!(paths.get_root(), frontier.compute_root());
            for index in 0..leaf_count {
                let root = paths.build_path(index).map(|path| compute_path_root(hash_leaf(index), index, leaf_count, &path));
                prop_assert_eq!(root, leaves.contains(&index).then_some(Some(frontier.compute_root())));
            }
            let longer_boundary = [boundary.as_slice(), &[Digest::default()]].concat();
            prop_assert!(create_paths(&longer_boundary).is_none());
        }
    }
}
