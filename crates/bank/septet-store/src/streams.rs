//! The block log and the arrays that are derived from it. Every bank has the same bytes at the same offsets.

use crate::{
    block_log::BlockLog,
    disk::Directory,
    error::Result,
    note_record::NoteRecord,
    record_array::RecordArray,
    segmented_file::SegmentedFile,
    tables::{BlockRecord, EntryRecord},
    tiles::Tiles,
};
use septet_crypto::{Digest, TILE_LEVEL_COUNT, TILE_WIDTH};
use septet_ledger::{Checkpoint, Height, merkle_log::count_nodes};

/// Indexes in [`Streams::list_files`]. The archive's objects and the queries of repairs depend on them.
pub(crate) const LOG_INDEX: usize = 0;
pub(crate) const BLOCKS_INDEX: usize = 1;
pub(crate) const ENTRIES_INDEX: usize = 2;
pub(crate) const NOTES_INDEX: usize = 3;
pub(crate) const FIRST_TILES_INDEX: usize = 6;
pub(crate) const STREAM_COUNT: usize = FIRST_TILES_INDEX + TILE_LEVEL_COUNT;

/// Returns whether a stream stays whole on the local disk. The paths of new notes need the upper tiles.
pub(crate) fn is_kept_locally(stream_index: usize) -> bool {
    stream_index > FIRST_TILES_INDEX
}

/// Every payment needs a worker's table of recent paths, which it computes from the last 2^14 notes.
const LOCAL_NOTE_COUNT: usize = (1 << 14) + TILE_WIDTH;
/// That table also has the upper nodes of the last 2^28 notes.
const RECENT_UPPER_NODE_COUNT: usize = (1 << 20) + TILE_WIDTH;

/// Returns how many of a stream's last bytes a worker needs for its table of recent paths.
pub(crate) fn count_recent_tile_bytes(stream_index: usize) -> u64 {
    let node_count = match stream_index {
        ..FIRST_TILES_INDEX => 0,
        FIRST_TILES_INDEX => LOCAL_NOTE_COUNT,
        _ => RECENT_UPPER_NODE_COUNT,
    };
    (node_count * RecordArray::<Digest>::STRIDE) as u64
}

/// Returns how many bytes of a stream may be deleted once `archived_size` are archived. The last tiles stay.
///
/// An earlier release wrote `old_tiles_size` bytes of the lowest tiles, and may have deleted all but the last tile.
pub(crate) fn count_deletable_bytes(stream_index: usize, archived_size: u64, old_tiles_size: u64) -> u64 {
    let keep_nodes = |count: usize| archived_size.saturating_sub((count * RecordArray::<Digest>::STRIDE) as u64);
    match stream_index {
        FIRST_TILES_INDEX => keep_nodes(LOCAL_NOTE_COUNT).max(keep_nodes(TILE_WIDTH).min(old_tiles_size)),
        _ if is_kept_locally(stream_index) => 0,
        _ => archived_size,
    }
}

#[derive(Clone, Copy)]
pub(crate) enum MerkleLog {
    /// Its leaves are entries.
    Ledger,
    /// Its leaves are blocks.
    History,
}

impl MerkleLog {
    pub fn get_stream_index(self) -> usize {
        NOTES_INDEX + 1 + self as usize
    }
}

pub(crate) struct Streams {
    pub log: BlockLog,
    /// By height.
    pub blocks: RecordArray<BlockRecord>,
    /// By sequence number.
    pub entries: RecordArray<EntryRecord>,
    /// By note position, less the number of base notes.
    pub notes: RecordArray<NoteRecord>,
    /// By post-order index.
    pub ledger_nodes: RecordArray<Digest>,
    /// By post-order index.
    pub history_nodes: RecordArray<Digest>,
    pub tiles: Tiles,
    base_note_count: u64,
}

impl Streams {
    /// Opens the files with their present sizes.
    pub fn open(directory: &Directory, base_note_count: u64) -> Result<Self> {
        Ok(Self {
            log: BlockLog::open(directory)?,
            blocks: RecordArray::open(directory, "blocks")?,
            entries: RecordArray::open(directory, "entries")?,
            notes: RecordArray::open(directory, "notes")?,
            ledger_nodes: RecordArray::open(directory, "ledger-nodes")?,
            history_nodes: RecordArray::open(directory, "history-nodes")?,
            tiles: Tiles::open(directory, "tiles", base_note_count)?,
            base_note_count,
        })
    }

    /// Discards the records after the block of `checkpoint`, which may be torn. That of height 0 is written again.
    pub fn truncate_arrays(&self, checkpoint: &Checkpoint) -> Result<()> {
        if checkpoint.height == Height::ZERO {
            self.blocks.file.truncate(0)?;
            self.blocks.append(&[BlockRecord { checkpoint: *checkpoint, log_range: 0..0 }])?;
        }
        self.list_files().zip(self.list_sizes(checkpoint, 0)).skip(1).try_for_each(|(file, size)| file.truncate(size))
    }

    /// Returns every stream, starting with the log.
    pub fn list_files(&self) -> impl Iterator<Item = &SegmentedFile> {
        std::iter::once(&self.log.file).chain(self.list_array_files())
    }

    /// Returns the element of [`Self::list_files`] at `stream_index`, which must be below [`STREAM_COUNT`].
    pub fn get_file(&self, stream_index: usize) -> &SegmentedFile {
        self.list_files().nth(stream_index).expect("the index is that of a stream")
    }

    pub fn list_array_files(&self) -> impl Iterator<Item = &SegmentedFile> {
        let Self { blocks, entries, notes, ledger_nodes, history_nodes, tiles, .. } = self;
        let files = [&blocks.file, &entries.file, &notes.file, &ledger_nodes.file, &history_nodes.file];
        files.into_iter().chain(tiles.list_files())
    }

    /// Returns the size of each of [`Self::list_files`] after the block of `checkpoint`, whose frame ends at `log_size`.
    pub fn list_sizes(&self, checkpoint: &Checkpoint, log_size: u64) -> impl Iterator<Item = u64> {
        let Checkpoint { height: Height(height), entry_count, note_count, .. } = *checkpoint;
        let sizes = [
            log_size,
            self.blocks.get_offset(height + 1),
            self.entries.get_offset(entry_count),
            self.notes.get_offset(note_count - self.base_note_count),
            self.ledger_nodes.get_offset(count_nodes(entry_count)),
            self.history_nodes.get_offset(count_nodes(height)),
        ];
        sizes.into_iter().chain(self.tiles.list_sizes(note_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_no_tile_locally_that_an_earlier_release_may_have_deleted() {
        for (archived_count, old_count, expected) in
            [(20_000, 0, 3_360), (20_000, 25_000, 19_744), (30_000, 25_000, 25_000), (50_000, 25_000, 33_360)]
        {
            assert_eq!(count_deletable_bytes(FIRST_TILES_INDEX, 36 * archived_count, 36 * old_count), 36 * expected);
        }
    }
}
