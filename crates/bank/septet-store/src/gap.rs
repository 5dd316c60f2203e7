//! The blocks that an installed snapshot has skipped, and that the backfill has yet to write.
//!
//! Each stream has a hole for them. The key index has none, so execution does not depend on a gap.

mod part;
mod proof;

pub(crate) use part::{BlockPart, StreamEnd, read_gap_part};
pub(crate) use proof::BlockProof;

use crate::{
    chunked_file,
    disk::Directory,
    error::Result,
    frame::{decode_frame, encode_frame, read_frame_file},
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
const COPIED_END_FILE_NAME: &str = "gap-copy";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    /// The state after the last block that this store has executed and saved.
    pub start: Snapshot,
    pub end: GapEnd,
    /// The last saved block, if it was copied and not executed. It has a file of its own.
    #[borsh(skip)]
    copied_end: Option<StreamEnd>,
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
        Self { start, end, copied_end: None }
    }

    pub fn read_file(directory: &Directory) -> Result<Option<Self>> {
        let Some(frame) = chunked_file::read_frame_range(directory, FILE_NAME, 0..usize::MAX)? else { return Ok(None) };
        let gap: Self = decode_frame(&frame, &directory.get_path(FILE_NAME))?;
        let copied_end: Option<StreamEnd> =
            directory.open_file_if_exists(COPIED_END_FILE_NAME)?.as_ref().map(read_frame_file).transpose()?;
        // A crash can leave the file of an earlier gap.
        let copied_end = copied_end.filter(|end| end.checkpoint.height > gap.start.get_checkpoint().height);
        Ok(Some(Self { copied_end, ..gap }))
    }

    /// Returns the last block before the gap that is durable, apart from adopted segments.
    pub fn get_saved_end(&self) -> StreamEnd {
        self.copied_end.unwrap_or(StreamEnd { checkpoint: *self.start.get_checkpoint(), log_size: self.start.log_size })
    }

    /// Returns the checkpoint of that block, unless only tags are missing.
    pub fn find_prefix_end(&self) -> Option<Checkpoint> {
        Some(self.get_saved_end().checkpoint).filter(|checkpoint| checkpoint.height < self.end.checkpoint.height)
    }

    pub fn save_copied_end(&mut self, directory: &Directory, end: StreamEnd) -> Result<()> {
        directory.replace_file(COPIED_END_FILE_NAME, &encode_frame(&end))?;
        self.copied_end = Some(end);
        Ok(())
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
        directory.sync_directory()?;
        if directory.open_file_if_exists(COPIED_END_FILE_NAME)?.is_some() {
            directory.remove_file(COPIED_END_FILE_NAME)?;
        }
        Ok(())
    }

    /// Returns the missing bytes of each of [`Streams::list_files`].
    pub fn list_ranges(&self, streams: &Streams) -> Vec<Range<u64>> {
        let start = self.get_saved_end();
        let starts = streams.list_sizes(&start.checkpoint, start.log_size);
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
