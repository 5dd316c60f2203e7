//! The boundaries of segments, and the format of their objects.
//!
//! An object is one frame with the ledger id, the heights and the offsets, followed by each stream's bytes.

use super::PerStream;
use crate::{
    error::Result,
    frame::{HEADER_SIZE, append_frame, append_value},
    record_array::Record,
    streams::{STREAM_COUNT, Streams},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, LedgerId};
use septet_ledger::Height;
use sha2::{Digest as _, Sha256};
use std::ops::Range;

const OBJECT_FORMAT_VERSION: u8 = 1;
const OBJECT_HEADER_SIZE: u64 = (HEADER_SIZE + Digest::SIZE + 2 * Boundary::SIZE) as u64;
/// The unit in which an object is hashed and read.
pub(super) const PAGE_SIZE: u64 = 16 << 10;

/// The end of one segment, and the start of the next. The default is the start of the ledger.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Boundary {
    /// The last block before it.
    pub height: Height,
    pub stream_sizes: PerStream<u64>,
    /// Number of pages in all objects before it.
    pub page_count: u64,
}

impl Record for Boundary {
    const SIZE: usize = size_of::<u64>() * (STREAM_COUNT + 2);
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Segment {
    pub start: Boundary,
    pub end: Boundary,
}

impl Segment {
    /// Returns the segment from `start` to the block at `last_height`.
    pub fn read_extent(streams: &Streams, start: Boundary, last_height: Height) -> Result<Self> {
        let record = streams.blocks.read_record(last_height.0)?;
        let mut segment = Self { start, end: Boundary { height: last_height, ..start } };
        let sizes = streams.list_sizes(&record.checkpoint, record.log_range.end);
        segment.end.stream_sizes.iter_mut().zip(sizes).for_each(|(end, size)| *end = size);
        segment.end.page_count += segment.get_object_size().div_ceil(PAGE_SIZE);
        Ok(segment)
    }

    pub fn get_range(&self, stream_index: usize) -> Range<u64> {
        self.start.stream_sizes[stream_index]..self.end.stream_sizes[stream_index]
    }

    pub fn list_ranges(&self) -> Vec<(usize, Range<u64>)> {
        (0..STREAM_COUNT).map(|stream_index| (stream_index, self.get_range(stream_index))).collect()
    }

    /// Returns the offset in the object at which the bytes of stream `stream_index` start.
    pub fn get_object_offset(&self, stream_index: usize) -> u64 {
        let sizes = (0..stream_index).map(|index| self.end.stream_sizes[index] - self.start.stream_sizes[index]);
        OBJECT_HEADER_SIZE + sizes.sum::<u64>()
    }

    pub fn get_object_size(&self) -> u64 {
        self.get_object_offset(STREAM_COUNT)
    }

    /// Returns the bytes of stream `stream_index` within the whole `object`.
    pub fn get_part<'a>(&self, object: &'a [u8], stream_index: usize) -> &'a [u8] {
        &object[self.get_object_offset(stream_index) as usize..self.get_object_offset(stream_index + 1) as usize]
    }

    /// A directory holds the objects of at most a million heights.
    pub fn format_name(&self, ledger_id: &LedgerId) -> String {
        let (first_height, last_height) = (self.start.height.0 + 1, self.end.height.0);
        format!("{ledger_id}/{:08}/{first_height:014}-{last_height:014}.segment", first_height / 1_000_000)
    }

    pub fn encode_header(&self, ledger_id: &LedgerId) -> Vec<u8> {
        let mut object = Vec::with_capacity(self.get_object_size() as usize);
        let header = (ledger_id, self.start, self.end);
        append_frame(&mut object, OBJECT_FORMAT_VERSION, |payload| append_value(payload, &header));
        object
    }
}

pub(super) fn hash_pages(bytes: &[u8]) -> Vec<Digest> {
    bytes.chunks(PAGE_SIZE as usize).map(|page| Digest(Sha256::digest(page).into())).collect()
}
