//! A commitment to the key index that does not depend on its runs, and that grows at one hash per key.
//!
//! A bucket holds the keys that share their first 16 bits. Its digest is a hash chain over its entries, in the order of
//! their values and then of their keys. Values grow with the ledger, so a later snapshot extends each chain.

use crate::{
    error::Result,
    index::{Index, IndexEntry, Key},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, hash_value};
use sha2::{Digest as _, Sha256};
use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

pub(super) const BUCKET_BITS: u32 = u16::BITS;
/// The bytes of a key that its bucket does not imply.
pub(super) const KEY_SUFFIX_SIZE: usize = ((Key::BITS - BUCKET_BITS) / 8) as usize;
/// One step of a [`KeyHasher`] covers at most this many buckets, since it copies their part of the overlay.
const MAX_STEP_BUCKET_COUNT: u32 = 1 << 10;
/// A step ends with the bucket in which it has read this many entries.
const STEP_ENTRY_COUNT: usize = 1 << 22;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BucketDigest {
    pub key_count: u64,
    hash: Digest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyDigests {
    /// The digests cover the entries whose value is less.
    pub value_count: u64,
    /// The buckets that are not empty.
    pub(super) buckets: BTreeMap<u16, BucketDigest>,
}

pub(super) fn get_bucket(key: Key) -> u16 {
    (key >> (Key::BITS - BUCKET_BITS)) as u16
}

pub(super) fn get_key_range(buckets: RangeInclusive<u16>) -> RangeInclusive<Key> {
    let get_first_key = |bucket| Key::from(bucket) << (Key::BITS - BUCKET_BITS);
    get_first_key(*buckets.start())..=get_first_key(*buckets.end()) | Key::MAX >> BUCKET_BITS
}

impl BucketDigest {
    /// Returns the digest with `entries`, which are of this bucket, sorted by key, and later than those it covers.
    pub fn extend(self, entries: &[IndexEntry]) -> Self {
        let mut entries = entries.to_vec();
        entries.sort_by_key(|entry| entry.value);
        // The 54 bytes of a link fit one block of SHA-256. The chain's first hash separates its domain.
        let hash = entries.iter().fold(self.hash.0, |hash, entry| {
            let mut link = [0; 32 + KEY_SUFFIX_SIZE + 8];
            link[..32].copy_from_slice(&hash);
            link[32..32 + KEY_SUFFIX_SIZE].copy_from_slice(&entry.key.to_le_bytes()[..KEY_SUFFIX_SIZE]);
            link[32 + KEY_SUFFIX_SIZE..].copy_from_slice(&entry.value.to_le_bytes());
            Sha256::digest(link).into()
        });
        Self { key_count: self.key_count + entries.len() as u64, hash: Digest(hash) }
    }
}

impl KeyDigests {
    /// Returns the digests of `entries`, which are sorted and have values below `value_count`.
    pub fn from_entries(entries: impl Iterator<Item = IndexEntry>, value_count: u64) -> Self {
        let mut digests = Self { value_count, ..Self::default() };
        for (_, bucket_entries) in &itertools::Itertools::chunk_by(entries, |entry| get_bucket(entry.key)) {
            digests.extend_bucket(&Vec::from_iter(bucket_entries));
        }
        digests
    }

    /// Adds the buckets of `other`, which this has none of.
    pub fn merge(&mut self, other: Self) {
        self.buckets.extend(other.buckets);
    }

    pub(super) fn get_digest(&self, bucket: u16) -> BucketDigest {
        let create_empty = || BucketDigest { key_count: 0, hash: hash_value("septet/key-bucket/v1", &bucket) };
        self.buckets.get(&bucket).copied().unwrap_or_else(create_empty)
    }

    pub(super) fn count_keys(&self) -> u64 {
        self.buckets.values().map(|digest| digest.key_count).sum()
    }

    fn extend_bucket(&mut self, entries: &[IndexEntry]) {
        if let Some(bucket) = entries.first().map(|entry| get_bucket(entry.key)) {
            self.buckets.insert(bucket, self.get_digest(bucket).extend(entries));
        }
    }
}

/// Extends digests with the later entries of an index, in steps of bounded duration.
pub(super) struct KeyHasher {
    digests: KeyDigests,
    values: Range<u64>,
    next_bucket: u32,
}

impl KeyHasher {
    pub fn new(digests: KeyDigests, value_count: u64) -> Self {
        let values = digests.value_count..value_count;
        let next_bucket = if values.is_empty() { 1 << BUCKET_BITS } else { 0 };
        Self { digests, values, next_bucket }
    }

    /// Hashes the next buckets, and returns the digests once there are no more. It reads only runs with later entries.
    pub fn hash_buckets(&mut self, index: &Index) -> Result<Option<KeyDigests>> {
        let Ok(first_bucket) = u16::try_from(self.next_bucket) else {
            return Ok(Some(KeyDigests { value_count: self.values.end, ..std::mem::take(&mut self.digests) }));
        };
        let last_bucket = first_bucket.saturating_add(MAX_STEP_BUCKET_COUNT as u16 - 1);
        self.next_bucket =
            index.read_sorted(get_key_range(first_bucket..=last_bucket), self.values.clone(), |entries| {
                let (mut bucket, mut bucket_entries) = (first_bucket, Vec::new());
                for (read_count, entry) in entries.enumerate() {
                    if get_bucket(entry.key) != bucket {
                        self.digests.extend_bucket(&bucket_entries);
                        bucket_entries.clear();
                        bucket = get_bucket(entry.key);
                        if read_count >= STEP_ENTRY_COUNT {
                            return bucket.into();
                        }
                    }
                    bucket_entries.extend(self.values.contains(&entry.value).then_some(entry));
                }
                self.digests.extend_bucket(&bucket_entries);
                u32::from(last_bucket) + 1
            })?;
        Ok(None)
    }
}
