//! The one table from which all wallets bring their paths up to an anchor, so that the read shows nothing about them.
//!
//! Whatever a wallet's paths gain lies on the path of its newest note, above the heights at which that path is already
//! complete. A *tier* has a row for each recent subtree of one height, and a row's result is the complete groups of
//! siblings from that height upwards. A higher tier reaches further back with as many rows.

use super::TileSet;
use super::share::{GROUP_BYTES, Share, list_odd_parents, list_set_bits, trim_zeros, xor_bytes};
use septet_crypto::{
    FieldElement, NOTE_TREE_DEPTH, PartialNoteTree, TILE_HEIGHT, TILE_WIDTH, TREE_ARITY, TileId, hash_nodes,
};
use std::{collections::BTreeSet, ops::Range};

/// The height up to which a wallet completes the path of its change on a busy ledger, before its session ends.
const CHANGE_HEIGHT: usize = 5;
/// Number of notes in a subtree of that height.
pub const CHANGE_SUBTREE_SIZE: u64 = 1 << (2 * CHANGE_HEIGHT);

/// The tiers reach back 2^14, 2^28, 2^31, 2^37 and all notes, less at most a quarter.
const TIERS: [Tier; 5] = [
    Tier { height: 0, row_count: 4_096, first_bit: 0 },
    Tier { height: CHANGE_HEIGHT, row_count: 16_384, first_bit: 4_096 },
    Tier { height: 9, row_count: 2_048, first_bit: 20_480 },
    Tier { height: 12, row_count: 2_048, first_bit: 22_528 },
    Tier { height: 15, row_count: 1_024, first_bit: 24_576 },
];
/// Number of bits in a share.
pub const PATH_ROW_COUNT: usize = 25_600;
const RESULT_BYTES: usize = get_result_offset(NOTE_TREE_DEPTH);
/// A bank keeps the nodes for an anchor until it has this many more notes, which is 8 s at the peak rate.
pub const RETAINED_NOTE_COUNT: u64 = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Tier {
    height: usize,
    row_count: u64,
    /// Row `i` has the bit `first_bit + i % row_count` of a share, so a wallet can select it without knowing the anchor.
    first_bit: usize,
}

/// Returns the height of the subtree below one row at `height`. The rows of the largest tier have four groups, which
/// saves 6 kB of a share for 384 bytes of each result.
const fn get_subtree_height(height: usize) -> usize {
    if height == CHANGE_HEIGHT { height + 2 } else { height + 1 }
}

const fn get_result_offset(height: usize) -> usize {
    GROUP_BYTES * if height > CHANGE_HEIGHT { height + 3 } else { height }
}

/// Returns the indexes of the nodes at `height` in the complete groups of the row with `row_index`.
fn list_row_nodes(height: usize, row_index: u64, note_count: u64) -> Range<u64> {
    let shift = 2 * (get_subtree_height(height) - height);
    let complete_count = (note_count >> (2 * height + 2)) << 2;
    (row_index << shift).min(complete_count)..((row_index + 1) << shift).min(complete_count)
}

/// Returns the index of the first node at `height` that the table of `note_count` notes holds.
fn get_first_node(height: usize, note_count: u64) -> u64 {
    let tier = TIERS.iter().rfind(|tier| tier.height <= height).expect("the first tier has height 0");
    let position = tier.list_rows(note_count).start << (2 * get_subtree_height(tier.height));
    let subtree_height = get_subtree_height(height);
    position >> (2 * subtree_height) << (2 * (subtree_height - height))
}

/// Returns the values that exactly one of two ascending lists has.
fn list_unshared_values(first: &[u64], second: &[u64]) -> Vec<u64> {
    let (mut values, mut first_index, mut second_index) = (Vec::new(), 0, 0);
    while let (Some(&left), Some(&right)) = (first.get(first_index), second.get(second_index)) {
        values.extend((left != right).then_some(left.min(right)));
        first_index += usize::from(left <= right);
        second_index += usize::from(right <= left);
    }
    [&values, &first[first_index..], &second[second_index..]].concat()
}

/// Returns, for each height, the rows that an odd number of the paths which `bits` select contain.
fn list_selected_rows(bits: &[u8], note_count: u64) -> [Vec<u64>; NOTE_TREE_DEPTH] {
    let (mut rows, mut subtree_height) = (Vec::new(), 1);
    std::array::from_fn(|height| {
        while subtree_height < get_subtree_height(height) {
            rows = list_odd_parents::<4>(&rows);
            subtree_height += 1;
        }
        if let Some(tier) = TIERS.iter().find(|tier| tier.height == height) {
            rows = list_unshared_values(&rows, &tier.list_selected_rows(bits, note_count));
        }
        rows.clone()
    })
}

impl Tier {
    /// The first row moves in large steps, so that the results for consecutive anchors differ only at low heights.
    fn list_rows(&self, note_count: u64) -> Range<u64> {
        let end = note_count.div_ceil(1 << (2 * get_subtree_height(self.height)));
        end.saturating_sub(self.row_count).next_multiple_of(self.row_count / 4)..end
    }

    fn list_selected_rows(&self, bits: &[u8], note_count: u64) -> Vec<u64> {
        let Range { start, end } = self.list_rows(note_count);
        let bits = &bits[self.first_bit / 8..][..self.row_count as usize / 8];
        let (wrapped_bits, first_bits) = bits.split_at((start % self.row_count) as usize / 8);
        let offsets = list_set_bits(&[first_bits, wrapped_bits].concat(), (end - start) as usize);
        offsets.into_iter().map(|offset| start + offset).collect()
    }
}

/// A wallet's secret choice of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathRow {
    tier: Tier,
    index: u64,
}

impl Default for PathRow {
    /// Returns the row of a wallet that has no notes.
    fn default() -> Self {
        Self::for_note(&PartialNoteTree::default(), 0)
    }
}

impl PathRow {
    /// Returns the highest row that has all the nodes which `tree` lacks of the path of `position`.
    pub fn for_note(tree: &PartialNoteTree, position: u64) -> Self {
        let is_complete = |height: usize| {
            let first_index = position >> (2 * height + 2) << 2;
            (0..TREE_ARITY as u64).all(|offset| tree.get_node((height as u8, first_index + offset)).is_some())
        };
        let tier = TIERS.into_iter().rfind(|tier| (0..tier.height).all(is_complete));
        let tier = tier.expect("the first tier has height 0");
        Self { tier, index: position >> (2 * get_subtree_height(tier.height)) }
    }

    /// Returns the row's index among the [`PATH_ROW_COUNT`] bits of a share.
    pub fn get_bit_index(&self) -> usize {
        self.tier.first_bit + (self.index % self.tier.row_count) as usize
    }

    /// Adds the nodes of the combined `result` to `frontier`, which is the verified frontier of `note_count` notes.
    ///
    /// If the table does not hold the row, the result is that of the row with the same bit, or empty. It is checked like
    /// any other, and so is every unused byte, so whether a false result is detected does not depend on the row.
    pub fn verify_result(
        &self,
        mut result: Vec<u8>,
        mut frontier: PartialNoteTree,
        note_count: u64,
    ) -> Option<PartialNoteTree> {
        let Self { tier, index } = *self;
        let row_index = tier.list_rows(note_count).find(|other| other % tier.row_count == index % tier.row_count);
        result.resize(result.len().max(RESULT_BYTES), 0);
        let (mut children, mut parents) = (Vec::new(), Vec::new());
        for height in (tier.height..NOTE_TREE_DEPTH).rev() {
            let Some(row_index) = row_index else { break };
            let ancestor = row_index >> (2 * (get_subtree_height(height) - get_subtree_height(tier.height)));
            let slots = result[get_result_offset(height)..].as_chunks_mut::<32>().0;
            for (node_index, slot) in list_row_nodes(height, ancestor, note_count).zip(slots) {
                let node = FieldElement::from_bytes(std::mem::take(slot)).ok()?;
                children.push(node);
                frontier.extend([((height as u8, node_index), node)]);
                if node_index.is_multiple_of(TREE_ARITY as u64) {
                    parents.push(frontier.get_node((height as u8 + 1, node_index / TREE_ARITY as u64))?);
                }
            }
        }
        (result.iter().all(|&byte| byte == 0) && hash_nodes(&children) == parents).then_some(frontier)
    }
}

/// Consecutive complete nodes of one height.
#[derive(Default)]
struct Level {
    first_index: u64,
    nodes: Vec<FieldElement>,
}

impl Level {
    fn get_end(&self) -> u64 {
        self.first_index + self.nodes.len() as u64
    }

    fn get_nodes(&self, indexes: Range<u64>) -> &[FieldElement] {
        &self.nodes[(indexes.start - self.first_index) as usize..(indexes.end - self.first_index) as usize]
    }
}

/// A bank's copy of the table for the newest anchors. It has at most 20 MB.
#[derive(Default)]
pub struct RecentPaths {
    note_count: u64,
    levels: [Level; NOTE_TREE_DEPTH],
}

impl RecentPaths {
    /// Returns whether it holds the table of `note_count` notes.
    pub fn has_table(&self, note_count: u64) -> bool {
        let has_nodes = |(height, level): (usize, &Level)| level.first_index <= get_first_node(height, note_count);
        note_count <= self.note_count && self.levels.iter().enumerate().all(has_nodes)
    }

    /// Returns the nodes at `height` that the tables from `oldest_count` to `note_count` notes add.
    fn list_missing_nodes(&self, height: usize, oldest_count: u64, note_count: u64) -> Range<u64> {
        let (level, first_index) = (&self.levels[height], get_first_node(height, oldest_count));
        let is_contiguous = (level.first_index..=level.get_end()).contains(&first_index);
        (if is_contiguous { level.get_end() } else { first_index })..note_count.max(self.note_count) >> (2 * height)
    }

    /// Lists the tiles that [`Self::add_tables`] needs for the same arguments.
    pub fn list_missing_tiles(&self, oldest_count: u64, note_count: u64) -> BTreeSet<TileId> {
        let list_tiles = |height: usize| {
            let (level, nodes) = (height / TILE_HEIGHT, self.list_missing_nodes(height, oldest_count, note_count));
            let shift = 2 * (TILE_HEIGHT - height % TILE_HEIGHT);
            let indexes = if nodes.is_empty() { 0..0 } else { nodes.start >> shift..nodes.end.div_ceil(1 << shift) };
            let node_count = note_count.max(self.note_count) >> (2 * TILE_HEIGHT * level);
            indexes.map(move |index| {
                let width = (node_count - index * TILE_WIDTH as u64).min(TILE_WIDTH as u64);
                TileId { level: level as u8, index, width: width as u16 }
            })
        };
        (0..NOTE_TREE_DEPTH).flat_map(list_tiles).collect()
    }

    /// Adds the tables of `oldest_count` to `note_count` notes from `tiles`, and drops much older ones.
    pub fn add_tables(&mut self, oldest_count: u64, note_count: u64, tiles: &TileSet) {
        for height in 0..NOTE_TREE_DEPTH {
            let missing = self.list_missing_nodes(height, oldest_count, note_count);
            let level = &mut self.levels[height];
            if missing.start != level.get_end() {
                *level = Level { first_index: missing.start, nodes: Vec::new() };
            }
            level.nodes.extend(tiles.get_nodes(&missing.map(|index| (height as u8, index)).collect::<Vec<_>>()));
            let retained_count = note_count.saturating_sub(RETAINED_NOTE_COUNT).min(oldest_count);
            let outdated_count = get_first_node(height, retained_count).saturating_sub(level.first_index);
            level.nodes.drain(..outdated_count as usize);
            level.first_index += outdated_count;
        }
        self.note_count = self.note_count.max(note_count);
    }

    /// Returns the nodes of [`list_frontier_nodes`](super::list_frontier_nodes) for a table that it holds.
    pub fn get_frontier_nodes(&self, note_count: u64) -> Vec<FieldElement> {
        let get_node = |(height, index): (u8, u64)| self.levels[usize::from(height)].get_nodes(index..index + 1)[0];
        super::list_frontier_nodes(note_count).into_iter().map(get_node).collect()
    }

    /// Returns the result of `share` for each of the descending `note_counts`, whose tables it holds. Each result but the
    /// first is XORed with its predecessor, which leaves few bytes to compute and to send.
    pub fn compute_results(&self, share: &Share, note_counts: &[u64]) -> Vec<Vec<u8>> {
        let bits = share.to_bits(PATH_ROW_COUNT);
        let mut previous: (u64, [Vec<u64>; NOTE_TREE_DEPTH]) = Default::default();
        let compute_result = |&note_count: &u64| {
            let (selected, mut result) = (list_selected_rows(&bits, note_count), vec![0; RESULT_BYTES]);
            for (height, (rows, previous_rows)) in selected.iter().zip(&previous.1).enumerate() {
                let target = &mut result[get_result_offset(height)..];
                let complete_count = note_count >> (2 * get_subtree_height(height));
                let [(rows, open_rows), (previous_rows, later_rows)] =
                    [rows, previous_rows].map(|rows| rows.split_at(rows.partition_point(|&row| row < complete_count)));
                if rows != previous_rows {
                    self.xor_rows(target, height, &list_unshared_values(rows, previous_rows), note_count);
                }
                self.xor_rows(target, height, open_rows, note_count);
                self.xor_rows(target, height, later_rows, previous.0);
            }
            previous = (note_count, selected);
            trim_zeros(result)
        };
        note_counts.iter().map(compute_result).collect()
    }

    fn xor_rows(&self, target: &mut [u8], height: usize, rows: &[u64], note_count: u64) {
        for &row_index in rows {
            let nodes = self.levels[height].get_nodes(list_row_nodes(height, row_index, note_count));
            for (target, node) in target.as_chunks_mut::<32>().0.iter_mut().zip(nodes) {
                xor_bytes(target, node.as_bytes());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::paths::tests::{Ledger, assert_valid_paths};
    use super::super::{combine_results, list_frontier_nodes, split_selection};
    use super::*;

    #[test]
    fn gives_each_tier_its_own_bits_and_a_longer_reach() {
        let ends = TIERS.map(|tier| tier.first_bit + tier.row_count as usize);
        assert_eq!([&TIERS.map(|tier| tier.first_bit)[1..], &[PATH_ROW_COUNT]].concat(), ends);
        let reaches = TIERS.map(|tier| (tier.row_count << (2 * get_subtree_height(tier.height))).ilog2());
        assert_eq!(reaches, [14, 28, 31, 37, 42]);
    }

    fn add_tables(table: &mut RecentPaths, ledger: &Ledger, oldest_count: u64, note_count: u64) {
        let tiles = ledger.hash_tiles(table.list_missing_tiles(oldest_count, note_count));
        table.add_tables(oldest_count, note_count, &tiles);
    }

    /// Returns the frontier and the combined result under the last of `note_counts`.
    fn read_row(table: &RecentPaths, row: PathRow, note_counts: &[u64]) -> (PartialNoteTree, Vec<u8>) {
        let results = split_selection(row.get_bit_index(), PATH_ROW_COUNT).map(|share| {
            let results = table.compute_results(&share, note_counts);
            results.iter().fold(Vec::new(), |sum, result| combine_results([&sum, result, &[]]))
        });
        let (note_count, mut frontier) = (note_counts[note_counts.len() - 1], PartialNoteTree::default());
        frontier.extend(list_frontier_nodes(note_count).into_iter().zip(table.get_frontier_nodes(note_count)));
        (frontier, combine_results(results.each_ref().map(Vec::as_slice)))
    }

    #[test]
    fn completes_paths_from_the_row_of_the_newest_note() {
        let (ledger, mut table) = (Ledger::new(70_000), RecentPaths::default());
        // The wallet's notes, the size of the tree in which it has their paths, and the anchors of one answer.
        for (positions, known_count, note_counts, is_covered) in [
            ([0, 0], 1, [3, 2, 1], true),
            ([3, 70], 71, [1_030, 1_024, 1_023], true),
            ([5, 4_100], 4_101, [16_390, 16_384, 16_380], true),
            ([5, 4_095], 4_096, [20_500, 20_481, 20_470], true),
            ([5, 4_094], 4_095, [20_500, 20_481, 20_470], false),
            ([900, 17_000], 17_408, [65_537, 65_536, 64_000], true),
            ([900, 17_000], 17_407, [69_000, 68_500, 68_000], false),
            ([17_000, 60_000], 60_001, [70_000, 69_990, 69_000], true),
        ] {
            add_tables(&mut table, &ledger, note_counts[2], note_counts[0]);
            for answer_length in 1..=note_counts.len() {
                let (mut tree, note_count) =
                    (ledger.load_paths(&positions, known_count), note_counts[answer_length - 1]);
                let row = PathRow::for_note(&tree, positions[1]);
                let (frontier, result) = read_row(&table, row, &note_counts[..answer_length]);
                tree.merge_nodes(row.verify_result(result, frontier, note_count).unwrap());
                assert_eq!(tree.has_path(positions[1], note_count), is_covered, "{positions:?} under {note_count}");
                if is_covered {
                    assert_valid_paths(&tree, &positions, note_count);
                }
            }
        }
        assert!(table.has_table(65_000) && !table.has_table(20_000) && !table.has_table(70_001));
    }

    #[test]
    fn rejects_any_altered_byte_whatever_the_row() {
        let (ledger, mut table, note_count) = (Ledger::new(20_000), RecentPaths::default(), 20_000);
        add_tables(&mut table, &ledger, note_count, note_count);
        let absent_row = PathRow { tier: TIERS[2], index: 7 };
        let rows = [(10, 11), (10, 2_000), (19_999, 20_000)]
            .map(|(position, known_count)| PathRow::for_note(&ledger.load_paths(&[position], known_count), position));
        for row in rows.into_iter().chain([absent_row]) {
            let (frontier, mut result) = read_row(&table, row, &[note_count]);
            result.resize(RESULT_BYTES + 1, 0);
            assert!(row.verify_result(result.clone(), frontier.clone(), note_count).is_some());
            for index in (0..result.len()).step_by(32) {
                let mut altered = result.clone();
                altered[index] ^= 1;
                assert_eq!(row.verify_result(altered, frontier.clone(), note_count), None, "byte {index} of {row:?}");
            }
        }
    }
}
