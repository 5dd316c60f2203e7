//! Replaces damaged history with the bytes that other banks have at the same offsets.

use super::{
    ArchiveError, Archiver, Damage, run_with_access,
    scan::fetch_object,
    segment::{Segment, hash_pages},
};
use crate::StoreError;
use septet_crypto::Digest;
use septet_ledger::view::{GetSnapshotPart, RESULT_SIZE_TARGET};
use std::ops::Range;

/// Damaged history, and the queries that ask another bank for it.
pub struct HistoryRepair {
    damage: Damage,
    /// By stream index. Each range is that of one query.
    parts: Vec<(usize, Range<u64>)>,
    /// The archived segment that the parts form.
    segment: Option<Segment>,
    object_header: Vec<u8>,
    /// The hashes of its pages, unless they are damaged too.
    page_hashes: Option<Vec<Digest>>,
}

impl HistoryRepair {
    /// Returns the queries, which every honest bank answers with the same bytes.
    pub fn list_queries(&self) -> Vec<GetSnapshotPart> {
        let to_query = |(index, range): &(usize, Range<u64>)| GetSnapshotPart::History {
            stream_index: *index as u8,
            range: range.clone(),
        };
        self.parts.iter().map(to_query).collect()
    }

    /// Returns whether [`Self::is_authentic`] can tell true answers, so that one bank's are enough.
    pub fn can_authenticate(&self) -> bool {
        self.page_hashes.is_some()
    }

    /// Returns whether the local hashes prove the `answers` to [`Self::list_queries`].
    pub fn is_authentic(&self, answers: &[Vec<u8>]) -> bool {
        self.page_hashes.as_ref().is_some_and(|hashes| *hashes == hash_pages(&self.build_object(answers)))
    }

    fn build_object(&self, answers: &[Vec<u8>]) -> Vec<u8> {
        let mut object = self.object_header.clone();
        answers.iter().for_each(|answer| object.extend(answer));
        object
    }
}

impl Archiver {
    /// Returns the repair of the next reported damage that needs other banks, if there is any.
    pub fn start_repair(&self) -> Result<Option<HistoryRepair>, ArchiveError> {
        let tables = self.reader.get_tables();
        let catalog = &tables.archive.catalog;
        let catalog_result = self.repair_catalog(&tables);
        let take_damage = || tables.archive.damages.lock().pop_front();
        while let Some(damage) = take_damage() {
            let mut repair = HistoryRepair {
                damage,
                parts: Vec::new(),
                segment: None,
                object_header: Vec::new(),
                page_hashes: None,
            };
            let ranges = match repair.damage {
                Damage::Local(ref ranges) => ranges.clone(),
                Damage::Archived { segment_index } => {
                    // A read also fails while the storage is unreachable, which no repair helps.
                    let segment = self.probe_storage().and_then(|()| Ok(catalog.read_segment(segment_index)?));
                    let segment = segment.inspect_err(|_| tables.archive.postpone_damage(repair.damage.clone()))?;
                    if fetch_object(&tables, &segment).is_some() {
                        continue;
                    }
                    repair.segment = Some(segment);
                    repair.object_header = segment.encode_header(&catalog.ledger_id);
                    repair.page_hashes =
                        catalog.page_hashes.read_records(segment.start.page_count..segment.end.page_count).ok();
                    segment.list_ranges()
                }
            };
            for (stream_index, range) in ranges {
                let starts = range.clone().step_by(RESULT_SIZE_TARGET);
                let to_part = |start: u64| (stream_index, start..range.end.min(start + RESULT_SIZE_TARGET as u64));
                repair.parts.extend(starts.map(to_part));
            }
            return Ok(Some(repair));
        }
        catalog_result.map(|()| None)
    }

    /// Queues the damage of `repair` again, behind all other.
    pub fn postpone_repair(&self, repair: HistoryRepair) {
        self.reader.get_tables().archive.postpone_damage(repair.damage);
    }

    /// Writes the `answers` to the queries of `repair`. They must be authentic, or equal at three banks.
    pub fn finish_repair(&self, repair: HistoryRepair, answers: &[Vec<u8>]) -> Result<(), ArchiveError> {
        let tables = self.reader.get_tables();
        let sizes = repair.parts.iter().map(|(_, range)| range.end - range.start);
        if !sizes.eq(answers.iter().map(|answer| answer.len() as u64))
            || repair.can_authenticate() && !repair.is_authentic(answers)
        {
            return Err(StoreError::InvalidInput("the answers are not the damaged history".into()).into());
        }
        // A write that fails can still take effect, and then no later attempt finds the damage.
        metrics::counter!("septet_store_history_repairs_total").increment(1);
        if let Some(segment) = repair.segment {
            let catalog = &tables.archive.catalog;
            let object = repair.build_object(answers);
            if !repair.can_authenticate() {
                catalog.page_hashes.overwrite(segment.start.page_count, &hash_pages(&object))?;
                catalog.page_hashes.file.sync_data().inspect_err(|error| tables.record_failure(error))?;
            }
            let result = self.store_object(segment.format_name(&catalog.ledger_id), object.into());
            result.inspect_err(|_| tables.archive.postpone_damage(repair.damage.clone()))?;
            run_with_access(|| self.check_proof(&tables, &segment))?;
        } else {
            for ((stream_index, range), answer) in repair.parts.iter().zip(answers) {
                tables.get_file(*stream_index).overwrite(range.start, answer)?;
            }
        }
        Ok(())
    }
}
