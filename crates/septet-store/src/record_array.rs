//! An append-only array of fixed-size records, each with its own checksum.

use crate::{
    disk::Directory,
    error::Result,
    frame::{append_value, has_valid_checksum, write_checksum},
    segmented_file::SegmentedFile,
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
    const STRIDE: usize = size_of::<u32>() + T::SIZE;

    pub fn open(directory: &Directory, name: &str) -> Result<Self> {
        Ok(Self { file: SegmentedFile::open(directory, name)?, pinned_records: BTreeMap::new() })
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

    pub fn append(&self, records: &[T]) -> Result<()> {
        let mut bytes = Vec::with_capacity(records.len() * Self::STRIDE);
        for record in records {
            append_value(&mut bytes, &(0u32, record));
        }
        assert_eq!(bytes.len(), records.len() * Self::STRIDE, "Record::SIZE differs from the encoded size");
        bytes.chunks_mut(Self::STRIDE).for_each(write_checksum);
        self.file.append(&bytes)
    }

    pub fn read_record(&self, index: u64) -> Result<T> {
        if let Some(record) = self.pinned_records.get(&index) {
            return Ok(record.clone());
        }
        self.decode_record(index, &self.file.read_bytes(index * Self::STRIDE as u64, Self::STRIDE)?)
    }

    pub fn read_records(&self, indexes: Range<u64>) -> Result<Vec<T>> {
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let size = (indexes.end - indexes.start) as usize * Self::STRIDE;
        let bytes = self.file.read_bytes(indexes.start * Self::STRIDE as u64, size)?;
        indexes.zip(bytes.chunks(Self::STRIDE)).map(|(index, bytes)| self.decode_record(index, bytes)).collect()
    }

    fn decode_record(&self, index: u64, bytes: &[u8]) -> Result<T> {
        match borsh::from_slice::<(u32, T)>(bytes) {
            Ok((_, record)) if has_valid_checksum(bytes) => Ok(record),
            _ => {
                let cause = format!("record {index} fails its checksum");
                Err(self.file.report_corruption(index * Self::STRIDE as u64, cause))
            }
        }
    }
}
