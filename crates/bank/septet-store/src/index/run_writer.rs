//! Writes a run from ascending entries.

use super::{IndexEntry, Key, KeyKind, Partition, RunDescriptor, filter::Filter, page::PageBuilder};
use crate::{
    disk::{BACKGROUND_SYNC_SIZE, Directory, File},
    error::Result,
    frame::encode_frame,
};
use std::ops::Range;

pub(crate) struct RunWriter {
    file: File,
    descriptor: RunDescriptor,
    page: PageBuilder,
    first_keys: Vec<Key>,
    filter: Option<Filter>,
    buffer: Vec<u8>,
    written_size: u64,
}

impl RunWriter {
    /// Creates the file. `expected_entry_count` only sizes the filter.
    pub fn create(
        directory: &Directory,
        file_name: String,
        key_kind: KeyKind,
        partition: Partition,
        expected_entry_count: u64,
    ) -> Result<Self> {
        let value_range = Range { start: u64::MAX, end: 0 };
        Ok(Self {
            file: directory.create_file(&file_name)?,
            descriptor: RunDescriptor { file_name, partition, entry_count: 0, value_range, first_keys_range: 0..0 },
            page: PageBuilder::default(),
            first_keys: Vec::new(),
            filter: (key_kind == KeyKind::Unique).then(|| Filter::new(partition, expected_entry_count)),
            buffer: Vec::new(),
            written_size: 0,
        })
    }

    pub fn push(&mut self, entry: IndexEntry) -> Result<()> {
        while !self.page.try_push(entry) {
            self.first_keys.extend(self.page.flush_page(&mut self.buffer));
            if self.buffer.len() >= BACKGROUND_SYNC_SIZE {
                self.flush_buffer()?;
            }
        }
        if let Some(filter) = &mut self.filter {
            filter.insert(entry.key);
        }
        let RunDescriptor { entry_count, value_range, .. } = &mut self.descriptor;
        *entry_count += 1;
        *value_range = value_range.start.min(entry.value)..value_range.end.max(entry.value + 1);
        Ok(())
    }

    /// Writes the metadata and syncs the file, but not its directory entry.
    pub fn finish(mut self) -> Result<RunDescriptor> {
        self.first_keys.extend(self.page.flush_page(&mut self.buffer));
        let first_keys_offset = self.get_size();
        self.buffer.extend(encode_frame(&self.first_keys));
        self.descriptor.first_keys_range = first_keys_offset..self.get_size();
        self.buffer.extend(encode_frame(&self.filter));
        self.flush_buffer()?;
        Ok(self.descriptor)
    }

    fn get_size(&self) -> u64 {
        self.written_size + self.buffer.len() as u64
    }

    fn flush_buffer(&mut self) -> Result<()> {
        for part in self.buffer.chunks(BACKGROUND_SYNC_SIZE) {
            self.file.write_at(self.written_size, part)?;
            self.file.sync_data()?;
            self.written_size += part.len() as u64;
        }
        self.buffer.clear();
        Ok(())
    }
}
