//! The complete nodes of the note tree, one array for each tile level.

use crate::{
    disk::Directory,
    error::Result,
    record_array::{Record, RecordArray},
    segmented_file::SegmentedFile,
};
use septet_crypto::{CompletedNodes, FieldElement, TILE_LEVEL_COUNT, TILE_WIDTH};
use std::ops::Range;

impl Record for FieldElement {
    const SIZE: usize = 32;
}

/// The nodes that the notes from `first_position` on have completed.
pub(crate) struct Tiles {
    first_position: u64,
    levels: Vec<RecordArray<FieldElement>>,
}

/// Returns the number of complete nodes at `tile_level` in a tree of `note_count` notes.
pub(crate) fn count_tile_nodes(tile_level: usize, note_count: u64) -> u64 {
    note_count >> (tile_level as u32 * TILE_WIDTH.ilog2())
}

impl Tiles {
    pub fn open(directory: &Directory, name: &str, first_position: u64) -> Result<Self> {
        let levels = (0..TILE_LEVEL_COUNT).map(|level| RecordArray::open(directory, &format!("{name}-{level}")));
        Ok(Self { first_position, levels: levels.collect::<Result<_>>()? })
    }

    /// Returns the size of each of [`Self::list_files`] in a tree of `note_count` notes.
    pub fn list_sizes(&self, note_count: u64) -> impl Iterator<Item = u64> {
        self.levels.iter().enumerate().map(move |(level, array)| {
            array.get_offset(count_tile_nodes(level, note_count) - count_tile_nodes(level, self.first_position))
        })
    }

    pub fn append(&self, completed: &[CompletedNodes]) -> Result<()> {
        completed
            .iter()
            .try_for_each(|completed| self.levels[usize::from(completed.tile_level)].append(&completed.nodes))
    }

    /// Returns those of the nodes at `indexes` of `tile_level` that these arrays hold.
    pub fn read_nodes(&self, tile_level: usize, indexes: &Range<u64>) -> Result<Vec<FieldElement>> {
        let (array, first_index) = (&self.levels[tile_level], count_tile_nodes(tile_level, self.first_position));
        let [start, end] = [indexes.start, indexes.end].map(|index| index.saturating_sub(first_index).min(array.len()));
        array.read_records(start..end)
    }

    pub fn list_files(&self) -> impl Iterator<Item = &SegmentedFile> {
        self.levels.iter().map(|array| &array.file)
    }
}
