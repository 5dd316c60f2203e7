//! Index entries as banks exchange them.
//!
//! A page is `value size: u8`, then a row for each entry in ascending order: the key without its bucket, and the value
//! less the first of the requested range, both in little endian. The receiver knows the size of each bucket.
//! In the archive, those sizes precede the page.

use super::key_digests::{KEY_SUFFIX_SIZE, get_bucket, get_key_range};
use crate::{
    error::Result,
    index::{Index, IndexEntry, Key},
};
use borsh::BorshDeserialize;
use septet_crypto::encode;
use std::{
    iter::repeat_n,
    ops::{Range, RangeInclusive},
};

/// A page has this many entries unless the requested keys end. It takes about 4 MiB.
pub(crate) const PAGE_ENTRY_COUNT: usize = 1 << 18;
/// A query covers at most this part of the key space, since its part of the overlay is copied under a lock.
pub(super) const MIN_QUERY_PREFIX_BITS: u32 = 4;
/// Bounds the work for a query whose values are rare in the runs that it reads. It is over twice a bucket at ten years.
const MAX_READ_ENTRY_COUNT: usize = 1 << 26;

fn get_value_size(values: &Range<u64>) -> usize {
    (u64::BITS - values.end.saturating_sub(values.start).saturating_sub(1).leading_zeros()).div_ceil(8) as usize
}

/// Splits `keys` into ranges that one query may cover.
pub(crate) fn split_key_range(keys: RangeInclusive<Key>) -> impl Iterator<Item = RangeInclusive<Key>> {
    let (first_key, last_key) = keys.into_inner();
    let get_range = move |start: Key| start..=last_key.min(start | Key::MAX >> MIN_QUERY_PREFIX_BITS);
    std::iter::successors(Some(get_range(first_key)), move |range| {
        (*range.end() < last_key).then(|| get_range(range.end() + 1))
    })
}

/// Returns up to a page of the entries within `keys` and `values`, or `None` if the query exceeds a limit.
pub(crate) fn read_key_entries(
    index: &Index,
    keys: RangeInclusive<Key>,
    values: Range<u64>,
) -> Result<Option<Vec<IndexEntry>>> {
    if keys.is_empty() || (keys.start() ^ keys.end()).leading_zeros() < MIN_QUERY_PREFIX_BITS {
        return Ok(None);
    }
    index.read_sorted(keys, values.clone(), |entries| {
        let mut read_count = 0;
        let entries = entries.take(MAX_READ_ENTRY_COUNT).inspect(|_| read_count += 1);
        let matches = entries.filter(|entry| values.contains(&entry.value)).take(PAGE_ENTRY_COUNT).collect();
        (read_count < MAX_READ_ENTRY_COUNT).then_some(matches)
    })
}

pub(crate) fn encode_key_page(entries: Vec<IndexEntry>, values: &Range<u64>) -> Vec<u8> {
    let value_size = get_value_size(values);
    let mut page = Vec::with_capacity(1 + entries.len() * (KEY_SUFFIX_SIZE + value_size));
    page.push(value_size as u8);
    for entry in entries {
        page.extend_from_slice(&entry.key.to_le_bytes()[..KEY_SUFFIX_SIZE]);
        page.extend_from_slice(&(entry.value - values.start).to_le_bytes()[..value_size]);
    }
    page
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

pub(crate) fn encode_key_object(entries: Vec<IndexEntry>, values: &Range<u64>) -> Vec<u8> {
    let buckets = entries.chunk_by(|left, right| get_bucket(left.key) == get_bucket(right.key));
    let bucket_sizes = Vec::from_iter(buckets.map(|entries| (get_bucket(entries[0].key), entries.len() as u32)));
    [encode(&bucket_sizes), encode_key_page(entries, values)].concat()
}

/// Decodes the result of [`encode_key_object`], or returns `None`. It verifies no entry.
pub(crate) fn decode_key_object(mut object: &[u8], values: &Range<u64>) -> Option<Vec<IndexEntry>> {
    let bucket_sizes = Vec::<(u16, u32)>::deserialize(&mut object).ok()?;
    let buckets = bucket_sizes.into_iter().flat_map(|(bucket, size)| repeat_n(bucket, size as usize));
    decode_key_page(object, &Vec::from_iter(buckets.take(PAGE_ENTRY_COUNT)), values)
}
