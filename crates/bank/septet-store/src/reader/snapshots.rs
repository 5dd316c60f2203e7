//! The work on snapshots and on skipped history that runs beside execution, and the answers to banks that catch up.

use super::view::{Answer, CertifiedView, ReadResult, require_certified};
use crate::{
    Backfill, Reader, SnapshotBuilder,
    error::{Result, StoreError},
    gap::read_gap_part,
    index::IndexEntry,
    snapshot::{Description, encode_key_page, read_key_entries},
};
use septet_crypto::{Signature, encode};
use septet_ledger::{
    CertifiedSnapshot, SnapshotId,
    view::{GapQuery, GetSnapshotPart, GetSnapshotStatus, QueryError, RESULT_SIZE_TARGET, SnapshotStatus},
};
use std::ops::{Range, RangeInclusive};

impl Reader {
    /// Returns whether [`Self::start_snapshot`] has a snapshot to hash. It does not block.
    pub fn is_snapshot_due(&self) -> bool {
        let height = self.get_tables().snapshots.get_candidate_height();
        height.zip(self.get_certified()).is_some_and(|(height, certified)| height <= certified.checkpoint.height)
            && !self.get_tables().keys.has_damaged_run()
    }

    /// Returns the builder of the newest snapshot whose block is certified, once for each snapshot.
    pub fn start_snapshot(&self) -> Result<Option<SnapshotBuilder>> {
        let tables = self.get_tables();
        let candidate =
            self.get_certified().and_then(|certified| tables.snapshots.take_candidate(certified.checkpoint.height));
        candidate.map(|candidate| SnapshotBuilder::new(tables, candidate)).transpose()
    }

    /// Offers this bank's `signature` of the snapshot that a [`SnapshotBuilder`] has returned to the other banks.
    pub fn record_signed_snapshot(&self, id: SnapshotId, signature: Signature) -> Result<()> {
        // A bank serves a snapshot only under a certificate that covers it, so a power loss must not remove that.
        self.get_tables().certificates.sync_newest()?;
        self.get_tables().snapshots.add_signed(id, signature)
    }

    /// Offers `certified` to banks that catch up. The caller must have verified it, and the store its description.
    pub fn record_certified_snapshot(&self, certified: CertifiedSnapshot) -> Result<()> {
        self.get_tables().snapshots.add_certified(certified)
    }

    /// Returns whether blocks that an install has skipped are missing. It does not block.
    pub fn has_gap(&self) -> bool {
        self.get_tables().gap_end_height.lock().is_some()
    }

    /// Returns the backfill of the blocks that an install has skipped, if any are missing and no other exists.
    ///
    /// There is none until a block follows the gap, since another install may extend it.
    pub fn start_backfill(&self) -> Result<Option<Backfill>> {
        // An install replaces the tables first, so in this order the height is never of newer ones.
        let executed_height = self.get_executed_height();
        let tables = self.get_tables();
        let is_gap_final = tables.gap_end_height.lock().is_some_and(|height| height < executed_height);
        if is_gap_final { Backfill::open(tables) } else { Ok(None) }
    }
}

impl Answer for GetSnapshotStatus {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<SnapshotStatus> {
        Ok(view.tables.snapshots.get_status())
    }
}

impl Answer for GetSnapshotPart {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Vec<u8>> {
        let tables = &view.tables;
        let part = match self.clone() {
            Self::Description { height, offset } => {
                let range = offset as usize..(offset as usize).saturating_add(RESULT_SIZE_TARGET);
                match Description::read_frame_range(&tables.directory, height, range) {
                    // A damaged description must not make this bank look faulty.
                    Ok(None) | Err(StoreError::Corrupt { .. }) => return Err(QueryError::HistoryUnavailable.into()),
                    result => result?.filter(|bytes| !bytes.is_empty()),
                }
            }
            Self::Keys { first_key, last_key, values } => view
                .read_key_entries(first_key..=last_key, values.clone())?
                .map(|entries| encode_key_page(entries, &values)),
            Self::KeyEntries { first_key, last_key, values } => view
                .read_key_entries(first_key..=last_key, values)?
                .map(|entries| encode(&Vec::from_iter(entries.iter().map(|entry| (entry.key, entry.value))))),
            Self::History { stream_index, range } => view.read_stream(stream_index.into(), range)?,
            Self::GapPart(query) => Some(view.read_gap_part(&query)?),
            Self::GapPartHash(query) => Some(encode(&GapQuery::hash_answer(&view.read_gap_part(&query)?))),
            Self::BaseChunk { index } => tables.base.read_chunk(&tables.directory, index)?,
        };
        Ok(part.ok_or_else(|| QueryError::Invalid(format!("no snapshot has the part {self:?}")))?)
    }
}

impl CertifiedView {
    fn read_gap_part(&self, query: &GapQuery) -> ReadResult<Vec<u8>> {
        require_certified(query.end_height <= self.state.checkpoint.height)?;
        match read_gap_part(&self.tables, query) {
            Ok(Some(answer)) => Ok(answer),
            // A damaged catalog is repaired in the background, and must not stop this bank.
            Ok(None) | Err(StoreError::Corrupt { .. }) => Err(QueryError::NotCertified.into()),
            Err(error) => Err(error.into()),
        }
    }

    fn read_stream(&self, stream_index: usize, range: Range<u64>) -> ReadResult<Option<Vec<u8>>> {
        let size = range.end.checked_sub(range.start).filter(|&size| size <= RESULT_SIZE_TARGET as u64);
        let checkpoint = &self.state.checkpoint;
        let log_size = self.tables.blocks.read_record(checkpoint.height.0)?.log_range.end;
        let stream = self.tables.list_files().zip(self.tables.list_sizes(checkpoint, log_size)).nth(stream_index);
        let Some(((file, certified_size), size)) = stream.zip(size) else { return Ok(None) };
        require_certified(range.end <= certified_size.min(file.get_size()))?;
        Ok(Some(file.read_bytes(range.start, size as usize)?))
    }

    fn read_key_entries(&self, keys: RangeInclusive<u128>, values: Range<u64>) -> ReadResult<Option<Vec<IndexEntry>>> {
        require_certified(values.end <= self.tables.count_key_values(self.state.checkpoint.entry_count))?;
        match read_key_entries(&self.tables.keys, keys, values) {
            // The run is now marked for repair, and another bank can answer meanwhile.
            Err(StoreError::DamagedIndex { .. }) => Err(QueryError::HistoryUnavailable.into()),
            result => Ok(result?),
        }
    }
}
