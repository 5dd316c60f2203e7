//! Paths of the note tree, in three parts: the frontier, the nodes that a range of positions has in common, and the
//! lower groups of siblings, which depend on the position and so travel as a XOR.

use super::share::{GROUP_BYTES, trim_zeros, xor_bytes, xor_paths};
use super::{CHANGE_SUBTREE_SIZE, ChangeRow};
use septet_crypto::{
    FieldElement, NodeId, TILE_HEIGHT, TILE_LEVEL_COUNT, TILE_WIDTH, TileId, hash_nodes, list_path_nodes,
};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::Arc};

/// Returns the number of heights at which the paths of nonempty `positions` can have different groups of siblings, and
/// one more, whose group they share.
fn count_lower_heights(positions: &Range<u64>) -> usize {
    ((positions.start ^ (positions.end - 1)) | 1).ilog2() as usize / 2 + 1
}

/// Lists the complete nodes whose parents are incomplete, in a tree of `note_count` notes.
pub fn list_frontier_nodes(note_count: u64) -> Vec<NodeId> {
    list_path_nodes(note_count, note_count).collect()
}

/// Lists the upper nodes that the paths of all `positions` contain, except for those of the frontier.
pub fn list_common_nodes(positions: &Range<u64>, note_count: u64) -> Vec<NodeId> {
    let (lower_count, frontier) = (count_lower_heights(positions), list_frontier_nodes(note_count));
    let nodes = list_path_nodes(positions.start, note_count);
    nodes.filter(|node| usize::from(node.0) >= lower_count && !frontier.contains(node)).collect()
}

/// Lists the tiles that hold the frontier and the paths of `positions`.
pub fn list_tiles(positions: impl IntoIterator<Item = u64>, note_count: u64) -> BTreeSet<TileId> {
    let mut tiles = BTreeSet::new();
    for position in positions.into_iter().chain([note_count]) {
        for level in 0..TILE_LEVEL_COUNT {
            let shift = 2 * TILE_HEIGHT * level;
            let index = (position >> shift) / TILE_WIDTH as u64;
            let width = (note_count >> shift).saturating_sub(index * TILE_WIDTH as u64).min(TILE_WIDTH as u64) as u16;
            // The tiles above a known one are known too.
            if width > 0 && !tiles.insert(TileId { level: level as u8, index, width }) {
                break;
            }
        }
    }
    tiles
}

impl ChangeRow {
    /// Returns the size of the tree up to which the row of the outputs at `position` completes paths.
    pub fn get_note_count(position: u64, awaits_subtree: bool) -> u64 {
        (position + 2).next_multiple_of(if awaits_subtree { CHANGE_SUBTREE_SIZE } else { 1 })
    }

    /// Lists the nodes that paths which were complete at `since_note_count` notes, and those of the outputs at
    /// `position`, gain up to `note_count` notes. `since_note_count` is from 1 to `position`.
    pub fn list_nodes(position: u64, since_note_count: u64, note_count: u64) -> Vec<NodeId> {
        let positions = [since_note_count - 1, position, position + 1];
        let nodes = positions.into_iter().flat_map(|other| list_path_nodes(other, note_count));
        let new_nodes = nodes.filter(|&(height, index)| index >= since_note_count >> (2 * height));
        new_nodes.collect::<BTreeSet<_>>().into_iter().collect()
    }
}

/// A tile with the complete nodes of the three heights above it.
pub struct HashedTile([Vec<FieldElement>; TILE_HEIGHT]);

impl HashedTile {
    /// Hashes the `nodes` of a tile.
    pub fn new(nodes: Vec<FieldElement>) -> Self {
        let mut levels = [nodes, Vec::new(), Vec::new(), Vec::new()];
        for height in 1..TILE_HEIGHT {
            levels[height] = hash_nodes(&levels[height - 1]);
        }
        Self(levels)
    }
}

/// The tiles of [`list_tiles`], by level and index.
pub struct TileSet(BTreeMap<(u8, u64), Arc<HashedTile>>);

impl FromIterator<(TileId, Arc<HashedTile>)> for TileSet {
    fn from_iter<T: IntoIterator<Item = (TileId, Arc<HashedTile>)>>(tiles: T) -> Self {
        Self(tiles.into_iter().map(|(id, tile)| ((id.level, id.index), tile)).collect())
    }
}

impl TileSet {
    /// Returns the values of `nodes`, which the tiles must hold.
    pub fn get_nodes(&self, nodes: &[NodeId]) -> Vec<FieldElement> {
        nodes.iter().map(|&(height, index)| self.get_tail(height.into(), index)[0]).collect()
    }

    /// Returns the XOR of the lower paths of the ascending `selected` positions among `positions`. Incomplete nodes are zero.
    pub fn compute_result(&self, positions: &Range<u64>, selected: Vec<u64>) -> Vec<u8> {
        let mut result = vec![0; count_lower_heights(positions) * GROUP_BYTES];
        // The height, the first index and the nodes of the latest tile, which usually has the next group too.
        let (mut tail_height, mut first_index, mut tail) = (0, 0, &[][..]);
        xor_paths::<4>(selected, result.chunks_exact_mut(GROUP_BYTES), |target, height, parent_index| {
            let index = 4 * parent_index;
            if height != tail_height || index - first_index >= tail.len() as u64 {
                (tail_height, first_index, tail) = (height, index, self.get_tail(height, index));
            }
            for (target, node) in target.as_chunks_mut::<32>().0.iter_mut().zip(&tail[(index - first_index) as usize..])
            {
                xor_bytes(target, node.as_bytes());
            }
        });
        trim_zeros(result)
    }

    /// Returns the complete nodes at `height` from `index` to the end of their tile.
    fn get_tail(&self, height: usize, index: u64) -> &[FieldElement] {
        let (level, offset) = (height / TILE_HEIGHT, height % TILE_HEIGHT);
        let width = 1 << (2 * (TILE_HEIGHT - offset));
        let tile = self.0.get(&(level as u8, index / width));
        tile.and_then(|tile| tile.0[offset].get((index % width) as usize..)).unwrap_or_default()
    }
}

/// Returns the nodes in the combined `result` for `position` among `positions`. The caller verifies them against an anchor.
///
/// Every other byte must be zero. Otherwise a bank could alter a byte that only some positions use, and watch for a retry.
pub fn decode_path(
    mut result: Vec<u8>,
    positions: &Range<u64>,
    position: u64,
    note_count: u64,
) -> Option<Vec<(NodeId, FieldElement)>> {
    let lower_count = count_lower_heights(positions);
    result.resize(result.len().max(lower_count * GROUP_BYTES), 0);
    let take_node = |(height, index): NodeId| {
        let bytes = std::mem::take(&mut result.as_chunks_mut::<32>().0[4 * usize::from(height) + index as usize % 4]);
        Some(((height, index), FieldElement::from_bytes(bytes).ok()?))
    };
    let lower_nodes = list_path_nodes(position, note_count).filter(|node| usize::from(node.0) < lower_count);
    let nodes = lower_nodes.map(take_node).collect::<Option<_>>()?;
    result.iter().all(|&byte| byte == 0).then_some(nodes)
}

#[cfg(test)]
pub(super) mod tests {
    use super::super::{combine_results, split_selection};
    use super::*;
    use septet_crypto::{NoteCommitment, NoteFrontier, PartialNoteTree, poseidon::Domain};

    pub struct Ledger {
        levels: [Vec<FieldElement>; TILE_LEVEL_COUNT],
    }

    impl Ledger {
        pub fn new(note_count: u64) -> Self {
            let mut levels: [_; TILE_LEVEL_COUNT] = Default::default();
            let leaves: Vec<_> = (1..=note_count).map(|value| NoteCommitment(value.into())).collect();
            for completed in NoteFrontier::default().append(&leaves) {
                levels[usize::from(completed.tile_level)] = completed.nodes;
            }
            Self { levels }
        }

        pub fn hash_tiles(&self, tiles: BTreeSet<TileId>) -> TileSet {
            let load_tile = |tile: TileId| {
                let nodes = &self.levels[usize::from(tile.level)][256 * tile.index as usize..][..tile.width.into()];
                (tile, Arc::new(HashedTile::new(nodes.to_vec())))
            };
            tiles.into_iter().map(load_tile).collect()
        }

        fn load_tiles(&self, positions: impl IntoIterator<Item = u64>, note_count: u64) -> TileSet {
            self.hash_tiles(list_tiles(positions, note_count))
        }

        /// Returns exactly the nodes that the paths of `positions` have among `note_count` notes.
        pub fn load_paths(&self, positions: &[u64], note_count: u64) -> PartialNoteTree {
            let (tiles, mut tree) =
                (self.load_tiles(positions.iter().copied(), note_count), PartialNoteTree::default());
            let nodes: Vec<_> = positions.iter().flat_map(|&position| list_path_nodes(position, note_count)).collect();
            tree.extend(nodes.iter().copied().zip(tiles.get_nodes(&nodes)));
            tree
        }

        /// Adds the path of `position` to `tree` as a wallet does.
        fn read_path(&self, tree: &mut PartialNoteTree, positions: Range<u64>, position: u64, note_count: u64) {
            let tiles = self.load_tiles(positions.clone().step_by(64), note_count);
            let row_count = (positions.end.min(note_count) - positions.start) as usize;
            let results = split_selection((position - positions.start) as usize, row_count).map(|share| {
                let selected = share.list_rows(row_count).into_iter().map(|index| positions.start + index);
                tiles.compute_result(&positions, selected.collect())
            });
            let result = combine_results(results.each_ref().map(Vec::as_slice));
            assert_eq!(decode_path([&result[..], &[0; 2_000], &[1]].concat(), &positions, position, note_count), None);
            tree.extend(decode_path(result, &positions, position, note_count).unwrap());
            let nodes = [list_frontier_nodes(note_count), list_common_nodes(&positions, note_count)].concat();
            tree.extend(nodes.iter().copied().zip(tiles.get_nodes(&nodes)));
        }
    }

    pub fn assert_valid_paths(tree: &PartialNoteTree, positions: &[u64], note_count: u64) {
        let expected = tree.get_frontier(note_count).unwrap().compute_root().0;
        for path in tree.compute_paths(positions, note_count).unwrap() {
            assert_eq!(path.compute_root(Domain::NoteNode, (path.position + 1).into()), Some(expected));
        }
    }

    #[test]
    fn keeps_old_paths_complete_through_the_change() {
        let ledger = Ledger::new(5_120);
        for [position, first_count, change_position] in
            [[0, 1, 1], [3, 4, 255], [70, 256, 1_022], [300, 1_500, 1_700], [5, 1_025, 4_095]]
        {
            for awaits_subtree in [false, true] {
                let (mut tree, start) = (PartialNoteTree::default(), position / 1_280 * 1_280);
                ledger.read_path(&mut tree, start..start + 1_280, position, first_count);
                assert_valid_paths(&tree, &[position], first_count);

                let count = ChangeRow::get_note_count(change_position, awaits_subtree);
                let nodes = ChangeRow::list_nodes(change_position, first_count, count);
                let tiles = ledger.load_tiles([first_count - 1, change_position, change_position + 1], count);
                tree.extend(nodes.iter().copied().zip(tiles.get_nodes(&nodes)));
                assert_valid_paths(&tree, &[position, change_position, change_position + 1], count);
            }
        }
    }
}
