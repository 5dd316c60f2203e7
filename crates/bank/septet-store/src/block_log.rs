//! The log of recorded blocks: one frame for each height.

use crate::{
    disk::Directory,
    error::Result,
    frame::{
        FIRST_FORMAT_VERSION, HEADER_SIZE, append_frame, append_value, decode_frame, get_frame_size, has_valid_checksum,
    },
    segmented_file::SegmentedFile,
};
use borsh::BorshDeserialize;
use septet_crypto::Digest;
use septet_ledger::{
    Height, Operation,
    execution::{Block, BlockResult, OperationSource},
};
use std::ops::Range;

/// The payload of one frame.
#[derive(BorshDeserialize)]
pub(crate) struct LoggedBlock {
    pub checkpoint_hash: Digest,
    pub block: Block,
    /// Copies of the queued orders that the block sequenced, so that each entry's body is in its own block's frame.
    _released_orders: Vec<Operation>,
}

/// Appends the frame of a [`LoggedBlock`] to `buffer`, and returns the range of each entry's body within `buffer`.
pub(crate) fn encode_block(buffer: &mut Vec<u8>, result: &BlockResult) -> Vec<Range<usize>> {
    let Block { height, time_ms, consensus_data, operations } = &result.recorded_block;
    let released_count =
        result.entries.iter().filter(|entry| matches!(entry.source, OperationSource::Queue(_))).count();
    let mut entry_ranges = Vec::with_capacity(result.entries.len());
    append_frame(buffer, FIRST_FORMAT_VERSION, |buffer| {
        let header = (result.checkpoint.compute_hash(), height, time_ms, consensus_data, operations.len() as u32);
        append_value(buffer, &header);
        let ranges: Vec<_> = operations.iter().map(|operation| append_operation(buffer, operation)).collect();
        append_value(buffer, &(released_count as u32));
        entry_ranges.extend(result.entries.iter().map(|entry| match &entry.source {
            OperationSource::Block(index) => ranges[*index].clone(),
            OperationSource::Queue(operation) => append_operation(buffer, operation),
        }));
    });
    entry_ranges
}

fn append_operation(buffer: &mut Vec<u8>, operation: &Operation) -> Range<usize> {
    let start = buffer.len();
    append_value(buffer, operation);
    start..buffer.len()
}

/// Returns the blocks of consecutive `frames`, or `None` if one is damaged.
pub(crate) fn decode_blocks(mut frames: &[u8]) -> Option<Vec<Block>> {
    let mut blocks = Vec::new();
    while !frames.is_empty() {
        let frame = frames.split_off(..get_frame_size(frames.get(..HEADER_SIZE)?) as usize)?;
        blocks.push(decode_frame::<LoggedBlock>(frame, "").ok()?.block);
    }
    Some(blocks)
}

pub(crate) struct BlockLog {
    pub file: SegmentedFile,
}

impl BlockLog {
    pub fn open(directory: &Directory) -> Result<Self> {
        Ok(Self { file: SegmentedFile::open(directory, "log")? })
    }

    /// Reads the consecutive frames from `first_height` that occupy `byte_ranges`, in one read.
    pub fn read_blocks(&self, first_height: Height, byte_ranges: &[Range<u64>]) -> Result<Vec<Block>> {
        let Some((first, last)) = byte_ranges.first().zip(byte_ranges.last()) else { return Ok(Vec::new()) };
        let bytes = self.file.read_bytes(first.start, (last.end - first.start) as usize)?;
        let decode_block = |(range, height): (&Range<u64>, u64)| {
            let frame = &bytes[(range.start - first.start) as usize..(range.end - first.start) as usize];
            if !has_valid_checksum(frame) {
                return Err(self.file.report_damage(range.clone(), "a frame fails its checksum"));
            }
            let block = decode_frame::<LoggedBlock>(frame, &self.file.get_path(range.start))?.block;
            if block.height != Height(height) {
                let cause = format!("a frame has block {}, expected {height}", block.height);
                return Err(self.file.report_damage(range.clone(), cause));
            }
            Ok(block)
        };
        byte_ranges.iter().zip(first_height.0..).map(decode_block).collect()
    }

    /// Reads blocks from `offset` until they fill `minimum_size` bytes or the valid frames end. Returns the next offset.
    pub fn recover_blocks(&self, mut offset: u64, minimum_size: u64) -> Result<(Vec<LoggedBlock>, u64)> {
        let (mut blocks, end_offset) = (Vec::new(), offset + minimum_size);
        while offset < end_offset
            && let Some(frame) = self.recover_frame(offset)?
        {
            blocks.push(decode_frame(&frame, &self.file.get_path(offset))?);
            offset += frame.len() as u64;
        }
        Ok((blocks, offset))
    }

    /// Returns whether the log ends at `offset`, or within a frame of the block at `height` that starts there.
    ///
    /// A complete frame whose size is damaged can exceed the log too, but its payload decodes.
    pub fn is_truncated_at(&self, offset: u64, height: Height) -> Result<bool> {
        /// The header, `checkpoint_hash` and the block's height.
        const PREFIX_SIZE: usize = HEADER_SIZE + size_of::<Digest>() + size_of::<Height>();
        let Some(remaining_size) = self.file.get_size().checked_sub(offset) else { return Ok(false) };
        if remaining_size < PREFIX_SIZE as u64 {
            return Ok(true);
        }
        let prefix = self.file.read_bytes(offset, PREFIX_SIZE)?;
        if !prefix.ends_with(&height.0.to_le_bytes()) || get_frame_size(&prefix) <= remaining_size {
            return Ok(false);
        }
        let bytes = self.file.read_bytes(offset, remaining_size as usize)?;
        Ok(LoggedBlock::deserialize(&mut &bytes[HEADER_SIZE..]).is_err())
    }

    /// Reads the frame at `offset`, or returns `None` if the log ends there or the frame is torn.
    fn recover_frame(&self, offset: u64) -> Result<Option<Vec<u8>>> {
        let remaining_size = self.file.get_size().saturating_sub(offset);
        if remaining_size < HEADER_SIZE as u64 {
            return Ok(None);
        }
        let frame_size = get_frame_size(&self.file.read_bytes(offset, HEADER_SIZE)?);
        if remaining_size < frame_size {
            return Ok(None);
        }
        let frame = self.file.read_bytes(offset, frame_size as usize)?;
        Ok(has_valid_checksum(&frame).then_some(frame))
    }
}
