//! Writes ascending entries from another machine as runs of the level that fits their number.

use super::{Index, IndexEntry, Partition, RunChange, RunDescriptor, RunSource, RunWriter, partition::FANOUT};
use crate::{disk::Directory, error::Result};

/// The usual number of keys in a shard's run of level 0: its part of one snapshot's keys.
const FIRST_LEVEL_KEY_COUNT: u64 = 1 << 13;
/// The first level of the lower tier. Above it, the size of the files selects the level.
const MAX_SIZE_LEVEL: u8 = 6;
/// Bounds the filter that a wrong `expected_entry_count` can allocate.
const MAX_FILTER_KEY_COUNT: u64 = 1 << 26;

/// Dropping it removes its files.
pub(crate) struct RunImport {
    directory: Directory,
    level: u8,
    expected_entry_count: u64,
    writer: Option<(Partition, RunWriter)>,
    descriptors: Vec<RunDescriptor>,
}

impl RunImport {
    /// `expected_entry_count` only selects the level and sizes the filters.
    pub fn new(index: &Index, expected_entry_count: u64) -> Self {
        let size_level = (expected_entry_count / FIRST_LEVEL_KEY_COUNT).max(1).ilog(FANOUT as u64) as u8;
        let level = Partition::find_level(size_level.min(MAX_SIZE_LEVEL), expected_entry_count);
        Self { directory: index.directory.clone(), level, expected_entry_count, writer: None, descriptors: Vec::new() }
    }

    pub fn push_entry(&mut self, index: &Index, entry: IndexEntry) -> Result<()> {
        let partition = Partition::for_key(self.level, entry.key);
        let writer = match &mut self.writer {
            Some((current, writer)) if *current == partition => writer,
            _ => {
                self.finish_writer()?;
                let entry_count = (self.expected_entry_count >> partition.get_prefix_bits()).min(MAX_FILTER_KEY_COUNT);
                &mut self.writer.insert((partition, index.create_run(partition, entry_count)?)).1
            }
        };
        writer.push(entry)
    }

    /// Syncs the runs, and returns the change that adds them to `index`.
    pub fn finish_runs(mut self, index: &Index) -> Result<RunChange> {
        self.finish_writer()?;
        let added = index.open_runs(std::mem::take(&mut self.descriptors))?;
        Ok(RunChange { added, source: RunSource::Runs(Vec::new()) })
    }

    fn finish_writer(&mut self) -> Result<()> {
        self.descriptors.extend(self.writer.take().map(|(_, writer)| writer.finish()).transpose()?);
        Ok(())
    }
}

impl Drop for RunImport {
    fn drop(&mut self) {
        // Opening the index removes the files that an error leaves.
        _ = self.finish_writer();
        self.descriptors.iter().for_each(|descriptor| _ = self.directory.remove_file(&descriptor.file_name));
    }
}
