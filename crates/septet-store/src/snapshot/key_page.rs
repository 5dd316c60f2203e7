//! Index entries as banks exchange them.
//!
//! A page is `value size: u8`, then a row for each entry in ascending order: the key without its bucket, and the value
//! less the first of the requested range, both in little endian. The receiver knows the size of each bucket.

use super::key_digests::{KEY_SUFFIX_SIZE, get_key_range};
use crate::{
    error::Result,
    index::{Index, IndexEntry, Key},
};
use std::ops::{Range, RangeInclusive};

/// A page has this many entries unless the requested keys end. It takes about 4 MiB.
pub(super) const PAGE_ENTRY_COUNT: usize = 1 << 18;
/// A query covers at most this part of the key space, since its part of the overlay is copied under a lock.
pub(super) const MIN_QUERY_PREFIX_BITS: u32 = 4;
/// Bounds the work for a query whose values are rare in the runs that it reads. It is over twice a bucket at ten years.
const MAX_READ_ENTRY_COUNT: usize = 1 << 26;

fn get_value_size(values: &Range<u64>) -> usize {
    (u64::BITS - values.end.saturating_sub(values.start).saturating_sub(1).leading_zeros()).div_ceil(8) as usize
}

/// Returns the first page of the entries within `keys` and `values`, or `None` if the query exceeds a limit.
pub(crate) fn read_key_page(index: &Index, keys: RangeInclusive<Key>, values: Range<u64>) -> Result<Option<Vec<u8>>> {
    if keys.is_empty() || (keys.start() ^ keys.end()).leading_zeros() < MIN_QUERY_PREFIX_BITS {
        return Ok(None);
    }
    let value_size = get_value_size(&values);
    index.read_sorted(keys, values.clone(), |entries| {
        let mut page = vec![value_size as u8];
        let mut entries = entries.take(MAX_READ_ENTRY_COUNT);
        let mut read_count = 0;
        let matches = entries.by_ref().inspect(|_| read_count += 1).filter(|entry| values.contains(&entry.value));
        for entry in matches.take(PAGE_ENTRY_COUNT) {
            page.extend_from_slice(&entry.key.to_le_bytes()[..KEY_SUFFIX_SIZE]);
            page.extend_from_slice(&(entry.value - values.start).to_le_bytes()[..value_size]);
        }
        (read_count < MAX_READ_ENTRY_COUNT).then_some(page)
    })
}

/// Decodes a page that must have one entry in each of `buckets`, or returns `None`. It verifies no entry.
pub(super) fn decode_key_page(page: &[u8], buckets: &[u16], values: &Range<u64>) -> Option<Vec<IndexEntry>> {
    let value_size = get_value_size(values);
    let rows = page.strip_prefix(&[value_size as u8])?;
    if rows.len() != buckets.len() * (KEY_SUFFIX_SIZE + value_size) {
        return None;
    }
    let decode_row = |(row, &bucket): (&[u8], &u16)| {
        let (mut key, mut value) = ([0; 16], [0; 8]);
        key[..KEY_SUFFIX_SIZE].copy_from_slice(&row[..KEY_SUFFIX_SIZE]);
        value[..value_size].copy_from_slice(&row[KEY_SUFFIX_SIZE..]);
        IndexEntry {
            key: get_key_range(bucket..=bucket).start() | Key::from_le_bytes(key),
            value: u64::from_le_bytes(value).wrapping_add(values.start),
        }
    };
    Some(rows.chunks_exact(KEY_SUFFIX_SIZE + value_size).zip(buckets).map(decode_row).collect())
}
