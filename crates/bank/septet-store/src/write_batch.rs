//! The bytes and records of executed blocks that are not yet written.

use crate::{
    PreparedBlock,
    block_log::encode_block,
    error::Result,
    frame::compute_checksum,
    note_record::NoteRecord,
    store::BlockSource,
    streams::Streams,
    tables::{BlockRecord, EntryRecord},
};
use septet_crypto::Digest;
use septet_ledger::execution::BlockResult;
use std::{mem::take, sync::Arc};

#[derive(Default)]
pub(crate) struct WriteBatch {
    /// The offset in the log at which `frames` belong.
    log_offset: u64,
    frames: Vec<u8>,
    records: Records,
}

#[derive(Default)]
struct Records {
    blocks: Vec<BlockRecord>,
    entries: Vec<EntryRecord>,
    notes: Vec<NoteRecord>,
    ledger_nodes: Vec<Digest>,
    history_nodes: Vec<Digest>,
}

impl WriteBatch {
    pub fn new(log_offset: u64) -> Self {
        Self { log_offset, ..Self::default() }
    }

    /// Returns the offset of the next block's frame.
    pub fn get_log_size(&self) -> u64 {
        self.log_offset + self.frames.len() as u64
    }

    /// Adds the records of `blocks`, and appends their frames without a sync unless the log is their `source`.
    pub fn add_blocks(&mut self, streams: &Streams, blocks: &[Arc<PreparedBlock>], source: BlockSource) -> Result<()> {
        self.log_offset = self.get_log_size();
        self.frames.clear();
        blocks.iter().for_each(|block| self.add_block(&block.result));
        if source == BlockSource::Log { Ok(()) } else { streams.log.file.append(&self.frames) }
    }

    fn add_block(&mut self, result: &BlockResult) {
        let frame_offset = self.get_log_size();
        let body_ranges = encode_block(&mut self.frames, result);
        let log_range = frame_offset..self.get_log_size();
        let records = &mut self.records;
        records.blocks.push(BlockRecord { checkpoint: result.checkpoint, log_range });
        records.entries.extend(result.entries.iter().zip(body_ranges).map(|(sequenced, range)| EntryRecord {
            body_offset: self.log_offset + range.start as u64,
            body_size: range.len() as u32,
            body_checksum: compute_checksum(&self.frames[range]),
            time_ms: sequenced.entry.time_ms,
            first_note_position: sequenced.first_note_position,
        }));
        records.notes.extend(NoteRecord::list_for_block(result));
        records.ledger_nodes.extend(&result.ledger_nodes);
        records.history_nodes.extend(&result.history_nodes);
    }

    /// Moves the records to `streams`, without syncing them.
    pub fn write_records(&mut self, streams: &Streams) -> Result<()> {
        let records = take(&mut self.records);
        streams.blocks.append(&records.blocks)?;
        streams.entries.append(&records.entries)?;
        streams.notes.append(&records.notes)?;
        streams.ledger_nodes.append(&records.ledger_nodes)?;
        streams.history_nodes.append(&records.history_nodes)
    }
}
