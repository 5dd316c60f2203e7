//! The background scan of both indexes. Tags are repaired from the notes, and keys from other banks' indexes.

use crate::{
    Disk, Reader, StoreOptions,
    archive::run_with_access,
    disk::Directory,
    error::{Result, StoreError},
    index::{DamagedRun, IndexEntry, IndexScan},
    snapshot::split_key_range,
    tables::Tables,
};
use septet_crypto::decode;
use septet_ledger::{Genesis, view::GetSnapshotPart};
use std::sync::Arc;

/// One pass over the files of both indexes.
pub struct IndexCheck {
    reader: Reader,
    keys: IndexScan,
    tags: IndexScan,
}

/// The repair of one run of the key index.
pub struct KeyRepair {
    tables: Arc<Tables>,
    run: DamagedRun,
}

impl Reader {
    /// Opens the indexes on `disk` without replaying the log, which may need their damaged pages. It answers no query.
    pub fn open_for_repair(disk: Arc<dyn Disk>, genesis: Genesis, options: StoreOptions) -> Result<Self> {
        Ok(Self::new(Arc::new(Tables::open(Directory::new(disk), genesis, &options, None)?)))
    }

    /// Starts a pass that marks the damaged files of the indexes.
    pub fn start_index_check(&self) -> IndexCheck {
        let tables = self.get_tables();
        IndexCheck { reader: self.clone(), keys: tables.keys.start_scan(), tags: tables.tags.start_scan() }
    }

    /// Returns whether a check or a failed read, even of an earlier process, has marked a file. It does not block.
    pub fn has_damaged_index(&self) -> bool {
        let tables = self.get_tables();
        tables.keys.has_damaged_run() || tables.tags.has_damaged_run()
    }

    /// Repairs the marked runs of the tag index, up to the first whose notes cannot be read at present.
    pub fn repair_tags(&self) -> Result<()> {
        let tables = self.get_tables();
        while let Some(run) = tables.tags.find_damaged_run()? {
            let positions = Vec::from_iter(tables.tags.list_value_ranges(&run));
            match run_with_access(|| tables.read_tag_entries(positions)) {
                Err(StoreError::HistoryUnavailable { .. } | StoreError::DamagedHistory { .. }) => break,
                entries => run.rewrite_all_pages(entries?)?,
            }
            run.finish_repair()?;
        }
        Ok(())
    }

    /// Returns the repair of a marked run of the key index, if there is one.
    pub fn start_key_repair(&self) -> Result<Option<KeyRepair>> {
        let tables = self.get_tables();
        Ok(tables.keys.find_damaged_run()?.map(|run| KeyRepair { run, tables }))
    }
}

impl IndexCheck {
    /// Reads about 1 MiB, and returns whether the pass continues.
    pub fn run_step(&mut self) -> Result<bool> {
        let tables = self.reader.get_tables();
        Ok(tables.keys.scan_pages(&mut self.keys)? || tables.tags.scan_pages(&mut self.tags)?)
    }
}

impl KeyRepair {
    /// Returns the queries for the next damaged page, of which there are none after the last.
    pub fn list_queries(&self) -> Vec<GetSnapshotPart> {
        let key_ranges =
            self.run.pages.last().map(|&page| split_key_range(self.tables.keys.get_page_keys(&self.run, page)));
        let to_query = |keys: std::ops::RangeInclusive<u128>| GetSnapshotPart::KeyEntries {
            first_key: *keys.start(),
            last_key: *keys.end(),
            values: self.run.get_values(),
        };
        key_ranges.into_iter().flatten().map(to_query).collect()
    }

    /// Rewrites that page from the `answers` to [`Self::list_queries`]. The caller must know them to be true.
    pub fn import_answers(&mut self, answers: &[Vec<u8>]) -> Result<()> {
        let Some(&page) = self.run.pages.last() else { return Ok(()) };
        let mut entries = Vec::new();
        for answer in answers {
            let pairs: Vec<_> = decode(answer).map_err(|error| StoreError::InvalidInput(error.to_string()))?;
            entries.extend(pairs.into_iter().map(|(key, value)| IndexEntry { key, value }));
        }
        self.tables.keys.rewrite_page(&self.run, page, entries)?;
        self.run.pages.pop();
        Ok(())
    }

    /// Makes the repair durable, once [`Self::list_queries`] returns nothing.
    pub fn finish_repair(self) -> Result<()> {
        self.run.finish_repair()
    }
}
