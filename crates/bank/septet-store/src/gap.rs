//! The blocks that an installed snapshot has skipped, and that the backfill has yet to write.
//!
//! Each stream has a hole for them. The key index has none, so execution does not depend on a gap.

mod proof;

pub(crate) use proof::BlockProof;

use crate::{
    chunked_file,
    disk::Directory,
    error::Result,
    frame::{decode_frame, encode_frame},
    manifest::Snapshot,
    streams::Streams,
    tables::BlockRecord,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{
    Checkpoint,
    merkle_log::{Frontier, get_post_order_index},
};
use std::ops::Range;

const FILE_NAME: &str = "gap";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    /// The state before the first missing block.
    pub start: Snapshot,
    pub end: GapEnd,
}

/// The installed snapshot, without the state that only execution needs.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct GapEnd {
    pub checkpoint: Checkpoint,
    pub log_size: u64,
    ledger: Frontier,
    history: Frontier,
}

impl Gap {
    pub fn new(start: Snapshot, end: &Snapshot) -> Self {
        let state = &end.executor.state;
        let end = GapEnd {
            checkpoint: state.checkpoint,
            log_size: end.log_size,
            ledger: state.ledger.clone(),
            history: state.history.clone(),
        };
        Self { start, end }
    }

    pub fn read_file(directory: &Directory) -> Result<Option<Self>> {
        let frame = chunked_file::read_frame_range(directory, FILE_NAME, 0..usize::MAX)?;
        frame.map(|frame| decode_frame(&frame, &directory.get_path(FILE_NAME))).transpose()
    }

    pub fn write_file(&self, directory: &Directory) -> Result<()> {
        let frame = encode_frame(self);
        chunked_file::replace_file(directory, FILE_NAME, &frame, frame.len())
    }

    /// Returns the saved proof of a block before the gap. A crash can leave that of a block within it.
    pub fn read_proof(&self, directory: &Directory) -> Option<BlockProof> {
        BlockProof::read_file(directory).filter(|proof| proof.height <= self.start.get_checkpoint().height)
    }

    pub fn remove_file(directory: &Directory) -> Result<()> {
        if directory.open_file_if_exists(proof::FILE_NAME)?.is_some() {
            directory.remove_file(proof::FILE_NAME)?;
        }
        directory.remove_file(FILE_NAME)?;
        directory.sync_directory()
    }

    /// Returns the missing bytes of each of [`Streams::list_files`].
    pub fn list_ranges(&self, streams: &Streams) -> Vec<Range<u64>> {
        let starts = streams.list_sizes(self.start.get_checkpoint(), self.start.log_size);
        starts.zip(streams.list_sizes(&self.end.checkpoint, self.end.log_size)).map(|(start, end)| start..end).collect()
    }

    /// Extends `streams` to the gap's end, and marks its bytes as missing.
    ///
    /// The last checkpoint and the roots of the Merkle logs' subtrees stay readable, since the paths of all later
    /// entries and blocks contain them.
    pub fn apply_to(&self, streams: &mut Streams) -> Result<()> {
        for (file, range) in streams.list_files().zip(self.list_ranges(streams)) {
            file.extend_to(range.end)?;
            file.set_missing_range(range);
        }
        let GapEnd { checkpoint, log_size, ref ledger, ref history } = self.end;
        streams.blocks.pin_record(checkpoint.height.0, BlockRecord { checkpoint, log_range: log_size..log_size });
        for (array, frontier) in [(&mut streams.ledger_nodes, ledger), (&mut streams.history_nodes, history)] {
            frontier
                .list_nodes()
                .for_each(|(level, index, node)| array.pin_record(get_post_order_index(level, index), node));
        }
        Ok(())
    }
}
