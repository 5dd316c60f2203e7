//! An append-only array of fixed-size records, each with its own checksum.

use crate::{
    disk::Directory,
    error::{Result, StoreError},
    frame::{append_value, has_valid_checksum, write_checksum},
    segmented_file::{Mask, SegmentedFile},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::BTreeMap, ops::Range};

/// A value whose encoding always has `SIZE` bytes.
pub(crate) trait Record: Clone + BorshSerialize + BorshDeserialize {
    const SIZE: usize;
}

pub(crate) struct RecordArray<T> {
    pub file: SegmentedFile,
    /// Records that [`Self::read_record`] returns without reading the file.
    pinned_records: BTreeMap<u64, T>,
}

impl<T: Record> RecordArray<T> {
    pub const STRIDE: usize = size_of::<u32>() + T::SIZE;

    pub fn open(directory: &Directory, name: &str) -> Result<Self> {
        let mut file = SegmentedFile::open(directory, name)?;
        file.mask = Mask::read_file(directory, name)?;
        Ok(Self { file, pinned_records: BTreeMap::new() })
    }

    /// Returns the offset of record `index` in the file.
    pub fn get_offset(&self, index: u64) -> u64 {
        index * Self::STRIDE as u64
    }

    pub fn pin_record(&mut self, index: u64, record: T) {
        self.pinned_records.insert(index, record);
    }

    pub fn len(&self) -> u64 {
        self.file.get_size() / Self::STRIDE as u64
    }

    /// Returns the indexes of the records in the file's hole.
    pub fn get_missing_indexes(&self) -> Range<u64> {
        let Range { start, end } = self.file.get_missing_range();
        start / Self::STRIDE as u64..end / Self::STRIDE as u64
    }

    /// Durably discards the records from `index` on.
    pub fn truncate(&self, index: u64) -> Result<()> {
        self.file.truncate(self.get_offset(index))
    }

    pub fn append(&self, records: &[T]) -> Result<()> {
        self.file.append(&Self::encode_records(records))
    }

    /// Replaces the existing records from `index` on.
    pub fn overwrite(&self, index: u64, records: &[T]) -> Result<()> {
        self.file.overwrite(self.get_offset(index), &Self::encode_records(records))
    }

    fn encode_records(records: &[T]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(records.len() * Self::STRIDE);
        for record in records {
            append_value(&mut bytes, &(0u32, record));
        }
        assert_eq!(bytes.len(), records.len() * Self::STRIDE, "Record::SIZE differs from the encoded size");
        bytes.chunks_mut(Self::STRIDE).for_each(write_checksum);
        bytes
    }

    pub fn read_record(&self, index: u64) -> Result<T> {
        if let Some(record) = self.pinned_records.get(&index) {
            return Ok(record.clone());
        }
        let bytes = self.file.read_bytes(index * Self::STRIDE as u64, Self::STRIDE)?;
        decode_record(&bytes).ok_or_else(|| self.report_damage(index..index + 1))
    }

    pub fn read_records(&self, indexes: Range<u64>) -> Result<Vec<T>> {
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let size = (indexes.end - indexes.start) as usize * Self::STRIDE;
        let bytes = self.file.read_bytes(indexes.start * Self::STRIDE as u64, size)?;
        Self::decode_records(&bytes).ok_or_else(|| self.report_damage(indexes))
    }

    /// Returns `None` if any record in `bytes` fails its checksum.
    pub fn decode_records(bytes: &[u8]) -> Option<Vec<T>> {
        bytes.chunks(Self::STRIDE).map(decode_record).collect()
    }

    fn report_damage(&self, indexes: Range<u64>) -> StoreError {
        let cause = format!("one of the records {indexes:?} fails its checksum");
        self.file.report_damage(self.get_offset(indexes.start)..self.get_offset(indexes.end), cause)
    }
}

fn decode_record<T: Record>(bytes: &[u8]) -> Option<T> {
    let (_, record) = borsh::from_slice::<(u32, T)>(bytes).ok()?;
    has_valid_checksum(bytes).then_some(record)
}
