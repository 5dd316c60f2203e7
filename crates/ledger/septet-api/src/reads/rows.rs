//! Rows under a binary hash tree. The tree stops a bank from altering a row through its part of the XOR.
//!
//! A result is the row's path, which is the XOR of the two siblings at each height, then the row, and then the byte 1.

use super::Share;
use super::scan::{BLOCK_SIZE, Scan};
use super::share::{trim_zeros, xor_bytes, xor_paths};
use septet_crypto::{Digest, Hasher};
use septet_simd::BackendKind;
use std::{array::from_fn, sync::Arc};

const CHUNK_HEIGHT: usize = 8;
pub(super) const NODE_BYTES: usize = 32;
const END_MARKER: u8 = 1;
/// One pass over all rows costs about as much as this many single shares.
const MIN_SCAN_SHARES: usize = 3;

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

    /// Returns the XOR of the two siblings at each height above the row with `row_index`, or zeros if there are none.
    fn get_path(&self, row_index: usize) -> [Node; CHUNK_HEIGHT] {
        from_fn(|height| {
            let pair = self.levels[height].as_chunks().0.get(row_index >> (height + 1));
            pair.map_or([0; NODE_BYTES], |[left, right]| from_fn(|index| left[index] ^ right[index]))
        })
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
        if shares.len() < MIN_SCAN_SHARES {
            return shares.iter().map(|share| self.compute_result(share)).collect();
        }
        self.scan_rows(shares, BackendKind::detect())
    }

    /// Reads only the rows that `share` selects.
    fn compute_result(&self, share: &Share) -> Vec<u8> {
        let indexes = share.list_rows(self.row_count);
        let mut row_sum = vec![0; self.chunks.iter().map(|chunk| chunk.max_row_size).fold(0, usize::max)];
        for &index in &indexes {
            let (chunk_index, offset) = (index as usize / RowChunk::SIZE, index as usize % RowChunk::SIZE);
            xor_bytes(&mut row_sum, &self.chunks[chunk_index].rows[offset]);
        }
        trim_zeros([self.compute_path_sum(0, indexes), row_sum].concat())
    }

    /// Reads every row once for all `shares`.
    fn scan_rows(&self, shares: &[Share], backend: BackendKind) -> Vec<Vec<u8>> {
        let bits: Vec<_> = shares.iter().map(|share| share.to_bits(self.chunks.len() * RowChunk::SIZE)).collect();
        let (mut row_scan, mut path_scan) = (Scan::new(backend), Scan::new(backend));
        // For each share, the chunks of which it selects an odd number of rows.
        let mut odd_chunks = vec![Vec::new(); shares.len()];
        for (chunk_index, chunk) in self.chunks.iter().enumerate() {
            let mut parities = vec![0; shares.len()];
            for (block_index, rows) in chunk.rows.chunks(BLOCK_SIZE).enumerate() {
                let offset = block_index * BLOCK_SIZE;
                let word_index = (chunk_index * RowChunk::SIZE + offset) / BLOCK_SIZE;
                let mask = u32::MAX >> (BLOCK_SIZE - rows.len());
                let get_selection = |bits: &Vec<u8>| u32::from_le_bytes(bits.as_chunks().0[word_index]) & mask;
                let selections: Vec<_> = bits.iter().map(get_selection).collect();
                row_scan.add_rows(&from_fn(|index| rows.get(index).map_or(&[][..], Vec::as_slice)), &selections);
                let paths: [_; BLOCK_SIZE / 2] = from_fn(|index| chunk.get_path(offset + 2 * index));
                path_scan.add_rows(&from_fn(|index| paths[index / 2].as_flattened()), &selections);
                parities.iter_mut().zip(selections).for_each(|(parity, selection)| *parity ^= selection);
            }
            for (indexes, parity) in odd_chunks.iter_mut().zip(parities) {
                indexes.extend((parity.count_ones() % 2 == 1).then_some(chunk_index as u64));
            }
        }
        let lower_size = count_heights(self.row_count).min(CHUNK_HEIGHT) * NODE_BYTES;
        let join_sums = |(index, odd_chunks)| {
            let upper_path = self.compute_path_sum(CHUNK_HEIGHT, odd_chunks);
            trim_zeros([&path_scan.get_sum(index)[..lower_size], &upper_path, &row_scan.get_sum(index)].concat())
        };
        odd_chunks.into_iter().enumerate().map(join_sums).collect()
    }

    /// Returns the XOR of the paths of the nodes at `first_height` with the ascending `indexes`.
    fn compute_path_sum(&self, first_height: usize, indexes: Vec<u64>) -> Vec<u8> {
        let mut sum = vec![0; count_heights(self.row_count).saturating_sub(first_height) * NODE_BYTES];
        xor_paths::<2>(indexes, sum.chunks_exact_mut(NODE_BYTES), |target, offset, parent_index| {
            let pair = &self.get_nodes(first_height + offset, 2 * parent_index as usize)[..2];
            pair.iter().for_each(|node| xor_bytes(target, node));
        });
        sum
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
    fn scans_to_the_results_of_single_shares() {
        let shares = [Share::Seed([1; 32]), Share::Seed([2; 32]), Share::Bits(vec![255; 300]), Share::Bits(Vec::new())];
        for row_count in [1, 2, 5, 31, 32, 33, 255, 256, 257, 1_025] {
            let create_row = |_| Vec::from_iter((0..rand::random_range(0..600)).map(|_| rand::random()));
            let table = RowTable::from_rows((0..row_count).map(create_row));
            let expected = shares.each_ref().map(|share| table.compute_result(share));
            for &backend in BackendKind::list_supported() {
                assert_eq!(table.scan_rows(&shares, backend), expected, "{row_count} rows on {backend}");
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
