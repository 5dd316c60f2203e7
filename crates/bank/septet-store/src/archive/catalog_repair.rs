//! Derives damaged records of the catalog from the archive again.

use super::{
    ArchiveError, Archiver,
    catalog::{CatalogArray, MIN_UPPER_LEVEL, find_first},
    run_with_access,
    segment::{Boundary, Segment, SegmentName},
};
use crate::{record_array::Record, streams::MerkleLog, tables::Tables};
use septet_crypto::Digest;
use septet_ledger::{Sequence, merkle_log::count_nodes};

impl Archiver {
    /// Rewrites the records that reads have found damaged.
    pub(super) fn repair_catalog(&self, tables: &Tables) -> Result<(), ArchiveError> {
        let catalog = &tables.archive.catalog;
        run_with_access(|| {
            repair_records(&catalog.boundaries, |index| self.derive_boundary(tables, index))?;
            for log in [MerkleLog::Ledger, MerkleLog::History] {
                repair_records(&catalog.upper_nodes[log as usize], |index| derive_upper_node(tables, log, index))?;
            }
            repair_records(&catalog.control_entries, |index| {
                let previous = index.checked_sub(1).map(|index| catalog.control_entries.read_record(index));
                self.reader.find_control_entry(previous.transpose().ok()?.map_or(0, |Sequence(sequence)| sequence + 1))
            })
        })
    }

    /// Reads the end of a segment from the header of its object, which the hash of its first page authenticates.
    fn derive_boundary(&self, tables: &Tables, index: u64) -> Option<Boundary> {
        let catalog = &tables.archive.catalog;
        let start = index.checked_sub(1).map(|index| catalog.boundaries.read_record(index));
        let start = start.transpose().ok()?.unwrap_or_default();
        let names = SegmentName::list_near(&*self.storage, &catalog.ledger_id, start.height + 1).ok()?;
        names.into_iter().filter(|name| name.first_height == start.height + 1).find_map(|name| {
            let stored = Segment::read_header(&*self.storage, &catalog.ledger_id, name).ok()?;
            let segment = stored.start.has_same_offsets(&start).then(|| Segment::new(start, stored.end))?;
            tables.archive.fetch_pages(&segment, 0..1).is_ok().then_some(segment.end)
        })
    }
}

fn derive_upper_node(tables: &Tables, log: MerkleLog, post_order_index: u64) -> Option<Digest> {
    let last_leaf = find_first(0..post_order_index, |leaf| Ok(count_nodes(leaf + 1) > post_order_index)).ok()?;
    let level = (post_order_index - count_nodes(last_leaf)) as u32;
    tables.read_node(log, MIN_UPPER_LEVEL + level, last_leaf >> level).ok()
}

/// Rewrites the damaged record of `array` and its damaged neighbors, in ascending order.
fn repair_records<T: Record>(
    array: &CatalogArray<T>,
    derive_record: impl Fn(u64) -> Option<T>,
) -> Result<(), ArchiveError> {
    let Some(damaged_index) = array.take_damaged_index() else { return Ok(()) };
    let records = &array.records;
    let is_damaged = |&index: &u64| records.read_record(index).is_err();
    let Some(first_index) = (0..=damaged_index).rev().take_while(is_damaged).last() else { return Ok(()) };
    let rewrite_record = |index| {
        let file = records.file.get_path(records.get_offset(index));
        let record = derive_record(index).ok_or(ArchiveError::DamagedCatalog { file, index })?;
        Ok::<_, ArchiveError>(records.overwrite(index, &[record])?)
    };
    for index in (first_index..records.len()).take_while(is_damaged) {
        rewrite_record(index).inspect_err(|_| array.mark_damaged(index))?;
    }
    records.file.sync_data()?;
    metrics::counter!("septet_store_history_repairs_total").increment(1);
    tracing::warn!(file = records.file.get_path(records.get_offset(first_index)), "repaired the archive's catalog");
    Ok(())
}
