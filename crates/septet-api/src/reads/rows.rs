//! Rows under a binary hash tree. The tree stops a bank from altering a row through its part of the XOR.
//!
//! A result is the row's path, which is the XOR of the two siblings at each height, then the row, and then the byte 1.

use super::Share;
use super::share::{trim_zeros, xor_bytes, xor_paths};
use septet_crypto::{Digest, Hasher};
use std::sync::Arc;

const CHUNK_HEIGHT: usize = 8;
pub(super) const NODE_BYTES: usize = 32;
const END_MARKER: u8 = 1;

type Node = [u8; NODE_BYTES];

fn hash_row(row: &[u8]) -> Node {
    Hasher::new("septet/table-row/v1").update(row).finalize().0
}

fn hash_pair(pair: &[Node]) -> Node {
    Hasher::new("septet/table-node/v1").update(pair.as_flattened()).finalize().0
}

fn count_heights(row_count: usize) -> usize {
    row_count.next_power_of_two().ilog2() as usize
}

/// Returns `leaves` and the `height` levels above them. Zeros complete the last pair of each level below the top.
fn build_levels(leaves: Vec<Node>, height: usize) -> Vec<Vec<Node>> {
    let mut levels = vec![leaves];
    for index in 0..height {
        let level = &mut levels[index];
        level.resize(level.len().next_multiple_of(2), [0; 32]);
        let parents = level.chunks(2).map(hash_pair).collect();
        levels.push(parents);
    }
    levels
}

/// From 1 to [`Self::SIZE`] consecutive rows with their part of the hash tree, which several tables can share.
pub struct RowChunk {
    /// Each row, followed by [`END_MARKER`].
    rows: Vec<Vec<u8>>,
    max_row_size: usize,
    levels: Vec<Vec<Node>>,
}

impl RowChunk {
    /// Number of rows in every chunk but the last of a table.
    pub const SIZE: usize = 1 << CHUNK_HEIGHT;

    /// Hashes `rows`.
    pub fn new(mut rows: Vec<Vec<u8>>) -> Self {
        let levels = build_levels(rows.iter().map(|row| hash_row(row)).collect(), CHUNK_HEIGHT);
        for row in &mut rows {
            row.push(END_MARKER);
            row.shrink_to_fit();
        }
        Self { max_row_size: rows.iter().map(Vec::len).fold(0, usize::max), rows, levels }
    }

    /// Returns the rows.
    pub fn list_rows(&self) -> impl Iterator<Item = &[u8]> {
        self.rows.iter().map(|row| &row[..row.len() - 1])
    }
}

/// A table of at least one row.
pub struct RowTable {
    chunks: Vec<Arc<RowChunk>>,
    row_count: usize,
    /// The levels from the chunks' roots upwards.
    upper_levels: Vec<Vec<Node>>,
}

impl RowTable {
    /// Joins nonempty `chunks`.
    pub fn from_chunks(chunks: Vec<Arc<RowChunk>>) -> Self {
        let row_count = chunks.iter().map(|chunk| chunk.rows.len()).sum();
        let roots = chunks.iter().map(|chunk| chunk.levels[CHUNK_HEIGHT][0]).collect();
        let upper_levels = build_levels(roots, count_heights(row_count).saturating_sub(CHUNK_HEIGHT));
        Self { chunks, row_count, upper_levels }
    }

    /// Hashes nonempty `rows`.
    pub fn from_rows(rows: impl IntoIterator<Item = Vec<u8>>) -> Self {
        let mut rows = rows.into_iter();
        let chunks = std::iter::repeat_with(|| rows.by_ref().take(RowChunk::SIZE).collect::<Vec<_>>());
        Self::from_chunks(chunks.take_while(|rows| !rows.is_empty()).map(|rows| RowChunk::new(rows).into()).collect())
    }

    /// Returns the root of the hash tree.
    pub fn get_root(&self) -> Digest {
        Digest(self.get_nodes(count_heights(self.row_count), 0)[0])
    }

    /// Returns about how much memory the table takes.
    pub fn count_bytes(&self) -> usize {
        const ROW_OVERHEAD_BYTES: usize = 112;
        self.chunks.iter().flat_map(|chunk| &chunk.rows).map(|row| row.len() + ROW_OVERHEAD_BYTES).sum()
    }

    /// Returns, for each of `shares`, the XOR of the results of the rows that it selects.
    pub fn compute_results(&self, shares: &[Share]) -> Vec<Vec<u8>> {
        let path_size = count_heights(self.row_count) * NODE_BYTES;
        let size = path_size + self.chunks.iter().map(|chunk| chunk.max_row_size).fold(0, usize::max);
        let selections: Vec<_> = shares.iter().map(|share| share.list_rows(self.row_count)).collect();
        let mut results = vec![vec![0; size]; shares.len()];
        // A chunk stays in the processor's cache for all shares, so the table is read from memory once.
        let mut remainders: Vec<_> = selections.iter().map(|indexes| indexes.iter().peekable()).collect();
        for (chunk_index, chunk) in self.chunks.iter().enumerate() {
            for (result, indexes) in results.iter_mut().zip(&mut remainders) {
                while let Some(&index) = indexes.next_if(|&&index| index as usize / RowChunk::SIZE == chunk_index) {
                    xor_bytes(&mut result[path_size..], &chunk.rows[index as usize % RowChunk::SIZE]);
                }
            }
        }
        let add_path = |(mut result, indexes): (Vec<u8>, Vec<u64>)| {
            xor_paths::<2>(
                indexes,
                result[..path_size].chunks_exact_mut(NODE_BYTES),
                |target, height, parent_index| {
                    self.get_nodes(height, 2 * parent_index as usize)[..2]
                        .iter()
                        .for_each(|node| xor_bytes(target, node));
                },
            );
            trim_zeros(result)
        };
        results.into_iter().zip(selections).map(add_path).collect()
    }

    /// Returns the nodes at `height` from `index` to the end of their chunk or level.
    fn get_nodes(&self, height: usize, index: usize) -> &[Node] {
        match height.checked_sub(CHUNK_HEIGHT) {
            Some(upper_height) => &self.upper_levels[upper_height][index..],
            None => {
                let width = RowChunk::SIZE >> height;
                &self.chunks[index / width].levels[height][index % width..]
            }
        }
    }
}

/// Returns the row in the combined `result`, if it is row `row_index` of the table with `row_count` rows and `root`.
pub fn verify_row(mut result: Vec<u8>, row_index: usize, row_count: usize, root: &Digest) -> Option<Vec<u8>> {
    result.pop().filter(|&byte| byte == END_MARKER)?;
    let path_size = count_heights(row_count) * NODE_BYTES;
    let (path, row) = result.split_at_checked(path_size)?;
    let actual = path.chunks(NODE_BYTES).enumerate().fold(hash_row(row), |node, (height, difference)| {
        let mut pair = [node; 2];
        xor_bytes(&mut pair[1 - (row_index >> height) % 2], difference);
        hash_pair(&pair)
    });
    (actual == root.0).then(|| result.split_off(path_size))
}

#[cfg(test)]
mod tests {
    use super::super::{combine_results, split_selection};
    use super::*;

    fn create_row(index: usize) -> Vec<u8> {
        [&index.to_le_bytes()[..], &[0; 5][..index % 6]].concat()
    }

    fn read_row(table: &RowTable, row_index: usize) -> Vec<u8> {
        let results = table.compute_results(&split_selection(row_index, table.row_count));
        combine_results([&results[0], &results[1], &results[2]])
    }

    #[test]
    fn returns_the_selected_row_of_any_table() {
        for row_count in [1, 2, 4, 5, 255, 256, 257, 1_025, 16_384] {
            let table = RowTable::from_rows((0..row_count).map(create_row));
            for row_index in [0, row_count / 2, row_count - 1] {
                let row = verify_row(read_row(&table, row_index), row_index, row_count, &table.get_root());
                assert_eq!(row, Some(create_row(row_index)), "row {row_index} of {row_count}");
            }
        }
    }

    #[test]
    fn rejects_an_altered_or_other_row() {
        let table = RowTable::from_rows((0..20).map(create_row));
        let (result, root) = (read_row(&table, 7), table.get_root());
        for index in 0..result.len() {
            let mut altered = result.clone();
            altered[index] ^= 2;
            assert_eq!(verify_row(altered, 7, 20, &root), None, "byte {index}");
        }
        assert_eq!(verify_row(result, 6, 20, &root), None);
        assert_eq!(verify_row(vec![END_MARKER], 7, 20, &root), None);
    }
}
