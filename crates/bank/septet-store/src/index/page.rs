//! The pages of a run, with frame-of-reference compression.
//!
//! A page is a checksum, a [`Header`], and one fixed-width row per entry: `key - first_key` in `key_size` bytes, then
//! `value - minimum_value` in `value_size` bytes, both in little endian.

use super::{IndexEntry, Key};
use crate::frame::{append_value, has_valid_checksum, write_checksum};
use borsh::{BorshDeserialize, BorshSerialize};

pub(super) const PAGE_SIZE: usize = 4096;
/// The bytes that remain after the checksum and the header.
const ROW_CAPACITY: usize = PAGE_SIZE - 32;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Header {
    entry_count: u16,
    key_size: u8,
    value_size: u8,
    first_key: Key,
    minimum_value: u64,
}

impl Header {
    fn get_row_size(&self) -> usize {
        usize::from(self.key_size) + usize::from(self.value_size)
    }
}

/// Collects ascending entries until a page is full.
#[derive(Default)]
pub(super) struct PageBuilder {
    header: Header,
    maximum_value: u64,
    entries: Vec<IndexEntry>,
}

impl PageBuilder {
    /// Adds `entry`, or returns false if it does not fit. An empty page accepts any entry.
    pub fn try_push(&mut self, entry: IndexEntry) -> bool {
        if self.entries.is_empty() {
            self.header = Header { first_key: entry.key, minimum_value: entry.value, ..Header::default() };
            self.maximum_value = entry.value;
        }
        let minimum_value = self.header.minimum_value.min(entry.value);
        let maximum_value = self.maximum_value.max(entry.value);
        let header = Header {
            entry_count: self.header.entry_count + 1,
            key_size: count_significant_bytes(entry.key - self.header.first_key).max(1),
            value_size: count_significant_bytes((maximum_value - minimum_value).into()),
            first_key: self.header.first_key,
            minimum_value,
        };
        if usize::from(header.entry_count) * header.get_row_size() > ROW_CAPACITY {
            return false;
        }
        (self.header, self.maximum_value) = (header, maximum_value);
        self.entries.push(entry);
        true
    }

    /// Moves the page to the end of `buffer` and returns its first key, unless it is empty.
    pub fn flush_page(&mut self, buffer: &mut Vec<u8>) -> Option<Key> {
        let first_key = self.entries.first()?.key;
        let start = buffer.len();
        append_value(buffer, &(0u32, self.header));
        for entry in self.entries.drain(..) {
            append_integer(buffer, entry.key - first_key, self.header.key_size);
            append_integer(buffer, (entry.value - self.header.minimum_value).into(), self.header.value_size);
        }
        buffer.resize(start + PAGE_SIZE, 0);
        write_checksum(&mut buffer[start..]);
        Some(first_key)
    }
}

/// A page whose checksum is valid.
pub(super) struct Page<'a> {
    header: Header,
    rows: &'a [u8],
}

impl<'a> Page<'a> {
    /// The checksum does not cover a page's position, so only `expected_first_key` detects a misdirected write.
    pub fn parse(bytes: &'a [u8], expected_first_key: Option<&Key>) -> Option<Self> {
        let mut rows = bytes;
        let (_checksum, header) = <(u32, Header)>::deserialize(&mut rows).ok()?;
        (has_valid_checksum(bytes) && expected_first_key.is_none_or(|&key| key == header.first_key))
            .then_some(Self { header, rows })
    }

    /// Returns the entries whose key is at least `key`, in ascending order.
    pub fn iterate_from(&self, key: Key) -> impl Iterator<Item = IndexEntry> {
        let entry_count = usize::from(self.header.entry_count);
        let (mut start, mut end) = (0, entry_count);
        while start < end {
            let middle = start.midpoint(end);
            if self.get_entry(middle).key < key { start = middle + 1 } else { end = middle }
        }
        (start..entry_count).map(|index| self.get_entry(index))
    }

    fn get_entry(&self, index: usize) -> IndexEntry {
        let Header { key_size, value_size, first_key, minimum_value, .. } = self.header;
        let row = &self.rows[index * self.header.get_row_size()..];
        IndexEntry {
            key: first_key + read_integer(row, key_size),
            value: minimum_value + read_integer(&row[key_size.into()..], value_size) as u64,
        }
    }
}

fn count_significant_bytes(integer: u128) -> u8 {
    (u128::BITS - integer.leading_zeros()).div_ceil(8) as u8
}

/// Appends the low `size` bytes of `integer`. A fixed-size copy is faster than a variable one.
fn append_integer(buffer: &mut Vec<u8>, integer: u128, size: u8) {
    let end = buffer.len() + usize::from(size);
    buffer.extend_from_slice(&integer.to_le_bytes());
    buffer.truncate(end);
}

/// Reads the integer in the first `size` bytes of `bytes`.
fn read_integer(bytes: &[u8], size: u8) -> u128 {
    let integer = match bytes.first_chunk() {
        Some(&bytes) => u128::from_le_bytes(bytes),
        None => bytes.iter().rev().fold(0, |integer, &byte| (integer << 8) | u128::from(byte)),
    };
    integer & !u128::MAX.unbounded_shl(8 * u32::from(size))
}
