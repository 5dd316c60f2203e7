//! The boundaries of segments, and the format of their objects.
//!
//! An object is one frame with the ledger id, the heights and the offsets, followed by each stream's bytes.

use super::{ObjectStorage, PerStream};
use crate::{
    error::Result,
    frame::{HEADER_SIZE, append_frame, append_value, has_valid_checksum},
    record_array::Record,
    streams::{STREAM_COUNT, Streams},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_crypto::{Digest, LedgerId};
use septet_ledger::Height;
use sha2::{Digest as _, Sha256};
use std::{io, ops::Range};

const OBJECT_FORMAT_VERSION: u8 = 1;
const OBJECT_HEADER_SIZE: u64 = (HEADER_SIZE + Digest::SIZE + 2 * Boundary::SIZE) as u64;
/// The unit in which an object is hashed and read.
pub(super) const PAGE_SIZE: u64 = 16 << 10;
/// Bounds what a false header can make a bank read. It is four times the largest `segment_size`.
const MAX_OBJECT_SIZE: u64 = 1 << 30;
/// A directory holds the objects that start within this many heights. No segment has as many blocks.
const HEIGHTS_PER_GROUP: u64 = 1_000_000;

/// The heights by which the objects of a segment are named.
#[derive(Clone, Copy)]
pub(super) struct SegmentName {
    pub first_height: Height,
    last_height: Height,
}

impl SegmentName {
    /// Lists the segments of the groups that can have the block at `height`.
    pub fn list_near(storage: &dyn ObjectStorage, ledger_id: &LedgerId, height: Height) -> io::Result<Vec<Self>> {
        let parse_name = |name: String| {
            let (first, last) = name.rsplit_once('/')?.1.strip_suffix(".segment")?.split_once('-')?;
            Some(Self { first_height: Height(first.parse().ok()?), last_height: Height(last.parse().ok()?) })
        };
        let (last_group, mut names) = (height.0 / HEIGHTS_PER_GROUP, Vec::new());
        for group in last_group.saturating_sub(1)..=last_group {
            names.extend(storage.list_objects(&format!("{ledger_id}/{group:08}"))?.into_iter().filter_map(parse_name));
        }
        Ok(names)
    }

    pub fn contains(self, height: Height) -> bool {
        (self.first_height..=self.last_height).contains(&height)
    }

    pub fn format_object(self, ledger_id: &LedgerId) -> String {
        format!("{ledger_id}/{}.segment", self.format_heights())
    }

    pub fn format_proof(self, ledger_id: &LedgerId) -> String {
        format!("{ledger_id}/proofs/{}.proof", self.format_heights())
    }

    fn format_heights(self) -> String {
        let Self { first_height: Height(first), last_height: Height(last) } = self;
        format!("{:08}/{first:014}-{last:014}", first / HEIGHTS_PER_GROUP)
    }
}

/// The end of one segment, and the start of the next. The default is the start of the ledger.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Boundary {
    /// The last block before it.
    pub height: Height,
    pub stream_sizes: PerStream<u64>,
    /// Number of pages in all objects before it.
    pub page_count: u64,
}

impl Boundary {
    pub fn has_same_offsets(&self, other: &Self) -> bool {
        (self.height, self.stream_sizes) == (other.height, other.stream_sizes)
    }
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
    /// Computes the `page_count` of `end`.
    pub fn new(start: Boundary, end: Boundary) -> Self {
        let page_count = start.page_count + Self { start, end }.get_object_size().div_ceil(PAGE_SIZE);
        Self { start, end: Boundary { page_count, ..end } }
    }

    /// Returns the segment from `start` to the block at `last_height`.
    pub fn read_extent(streams: &Streams, start: Boundary, last_height: Height) -> Result<Self> {
        let record = streams.blocks.read_record(last_height.0)?;
        let mut end = Boundary { height: last_height, ..start };
        let sizes = streams.list_sizes(&record.checkpoint, record.log_range.end);
        end.stream_sizes.iter_mut().zip(sizes).for_each(|(end, size)| *end = size);
        Ok(Self::new(start, end))
    }

    /// Returns the unverified segment that the header of an object describes.
    pub fn read_header(storage: &dyn ObjectStorage, ledger_id: &LedgerId, name: SegmentName) -> io::Result<Self> {
        let header = storage.read_range(&name.format_object(ledger_id), 0..OBJECT_HEADER_SIZE)?;
        Self::decode_header(&header, ledger_id).ok_or_else(|| io::Error::other("its header is damaged"))
    }

    fn decode_header(object: &[u8], ledger_id: &LedgerId) -> Option<Self> {
        let frame = object.get(..OBJECT_HEADER_SIZE as usize)?;
        if !has_valid_checksum(frame) || frame[HEADER_SIZE - 1] != OBJECT_FORMAT_VERSION {
            return None;
        }
        let (stored_id, start, end): (LedgerId, Boundary, Boundary) = borsh::from_slice(&frame[HEADER_SIZE..]).ok()?;
        let add_size = |sum: u64, (end, start): (u64, u64)| sum.checked_add(end.checked_sub(start)?);
        let size = end.stream_sizes.into_iter().zip(start.stream_sizes).try_fold(0, add_size)?;
        (stored_id == *ledger_id && size <= MAX_OBJECT_SIZE).then_some(Self { start, end })
    }

    /// Returns the first `pages` of the object as this store wrote them.
    ///
    /// A store whose earlier segments differ writes the same object with other page counts in its header.
    pub fn restore_header(&self, ledger_id: &LedgerId, pages: Bytes) -> Bytes {
        let is_from_other_store = |stored: Self| {
            stored.start.page_count != self.start.page_count
                && stored.start.has_same_offsets(&self.start)
                && stored.end.has_same_offsets(&self.end)
        };
        if !Self::decode_header(&pages, ledger_id).is_some_and(is_from_other_store) {
            return pages;
        }
        [&self.encode_header(ledger_id), &pages[OBJECT_HEADER_SIZE as usize..]].concat().into()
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

    pub fn get_name(&self) -> SegmentName {
        SegmentName { first_height: self.start.height + 1, last_height: self.end.height }
    }

    pub fn format_name(&self, ledger_id: &LedgerId) -> String {
        self.get_name().format_object(ledger_id)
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
