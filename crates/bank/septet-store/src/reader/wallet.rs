//! Answers to the public queries.

use super::{
    history::read_sorted_records,
    view::{Answer, CertifiedView, ReadResult, require_certified, require_valid},
};
use crate::tiles::count_tile_nodes;
use itertools::Itertools as _;
use septet_crypto::{FieldElement, FreezeExcerpt, FreezeUpdate, TILE_LEVEL_COUNT, TILE_WIDTH, TileId};
use septet_ledger::{
    BankAction, Operation, OrderEffect, Sequence, SignedAction,
    execution::{IndexKey, KeyOrigin, list_outputs},
    view::{
        Bucket, BucketEntry, BucketKey, BucketKeys, CommittedOperation, FindPayment, GetBucket, GetBucketKeys,
        GetDirectory, GetFirstNotePosition, GetFreezeExcerpt, GetFreezeUpdate, GetNoteOperations, GetNotePosition,
        GetPaymentKeys, GetStatus, GetTile, GetWalletOperation, LedgerStatus, ListFreezeChanges, MAX_BUCKET_ENTRIES,
        MAX_BUCKET_KEYS, MAX_PAYMENT_KEY_POSITIONS, NullifierStatus, PaymentKey, PositionedOperation,
    },
};
use std::ops::{Range, RangeInclusive};

/// Up to this many positions, scanning the note array reads less than the tag index would with so short a prefix.
const MAX_SCANNED_POSITIONS: u64 = 1 << 14;
/// One page covers at most this many positions, which bounds the index runs that it reads to about 300.
const MAX_PAGE_POSITIONS: u64 = 1 << 32;
/// Registrations and deposits are sparse, so a prefix of theirs that has this length gets the largest page. A
/// shorter one gets a page that has few of them.
const MIN_SPARSE_PREFIX_BITS: u8 = BucketKey::PUBLIC_PREFIX_BITS + 8;

impl Answer for GetStatus {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<LedgerStatus> {
        let parameters = view.state.parameters.as_ref().clone();
        Ok(LedgerStatus { certified_checkpoint: view.certified_checkpoint.clone(), parameters })
    }
}

impl Answer for GetTile {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Vec<FieldElement>> {
        let TileId { level, index, width } = self.0;
        let level = usize::from(level);
        require_valid(level < TILE_LEVEL_COUNT, || format!("level is {level}, expected less than {TILE_LEVEL_COUNT}"))?;
        let is_width_valid = (1..=TILE_WIDTH).contains(&width.into());
        require_valid(is_width_valid, || format!("width is {width}, expected 1 to {TILE_WIDTH}"))?;
        let first_index = index.saturating_mul(TILE_WIDTH as u64);
        let indexes = first_index..first_index.saturating_add(width.into());
        require_certified(indexes.end <= count_tile_nodes(level, view.state.checkpoint.note_count))?;
        Ok(view.tables.read_tile_nodes(level, &indexes)?)
    }
}

impl Answer for GetBucket {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Bucket> {
        let (keys, end) = view.find_bucket_page(&self, MAX_BUCKET_ENTRIES, MAX_BUCKET_ENTRIES)?;
        Ok(Bucket {
            entries: view.read_bucket_entries(&Vec::from_iter(keys.into_iter().map(|(_, position)| position)))?,
            next_position: (end < self.positions.end).then_some(end),
        })
    }
}

impl Answer for GetBucketKeys {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<BucketKeys> {
        let Self(mut bucket) = self;
        let start = bucket.positions.start;
        bucket.positions.end = bucket.positions.end.min(start.saturating_add(MAX_PAGE_POSITIONS));
        let (keys, end) = view.find_bucket_page(&bucket, MAX_BUCKET_KEYS / 2, MAX_BUCKET_KEYS)?;
        Ok(BucketKeys { keys: keys.into_iter().map(|(key, position)| (key, (position - start) as u32)).collect(), end })
    }
}

impl Answer for GetPaymentKeys {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Vec<(u64, PaymentKey)>> {
        let (Range { start, end }, note_count) = (self.positions, view.state.checkpoint.note_count);
        require_valid(start < end && end - start <= MAX_PAYMENT_KEY_POSITIONS, || {
            format!("positions are {start}..{end}, expected 1 to {MAX_PAYMENT_KEY_POSITIONS}")
        })?;
        require_certified(end <= note_count)?;
        // A payment at either end can have its other output beyond it.
        let base_count = view.tables.base.get_note_count();
        let [start, end] = [start.saturating_sub(1), end + 1].map(|position| position.clamp(base_count, note_count));
        let notes = view.tables.notes.read_records(start - base_count..end - base_count)?;
        let keys = notes.iter().tuple_windows().map(|(note, next)| note.to_payment_key(next));
        Ok((start..).zip(keys).filter_map(|(position, key)| Some((position, key?))).collect())
    }
}

impl Answer for GetNoteOperations {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Vec<PositionedOperation>> {
        let (Range { start, end }, max_count) = (self.positions, 2 * MAX_BUCKET_ENTRIES as u64);
        require_valid(start < end && end - start <= max_count, || {
            format!("positions are {start}..{end}, expected 1 to {max_count}")
        })?;
        require_certified(end <= view.state.checkpoint.note_count)?;
        let base_count = view.tables.base.get_note_count();
        let notes = view.tables.notes.read_records(start.saturating_sub(base_count)..end.saturating_sub(base_count))?;
        // The entries of so few notes are far below the size at which this result is cut.
        let entries = view.read_sorted_entries(&Vec::from_iter(notes.iter().map(|note| note.sequence).dedup()))?;
        let entries =
            entries.into_iter().filter(|stored| stored.operation.needs_proof() && stored.first_note_position >= start);
        Ok(Vec::from_iter(entries.map(|stored| PositionedOperation {
            position: stored.first_note_position,
            sequence: stored.entry.sequence,
            time_ms: stored.entry.time_ms,
            operation: stored.operation,
        })))
    }
}

impl Answer for GetFirstNotePosition {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<u64> {
        require_certified(view.is_certified(self.0))?;
        Ok(view.tables.entries.read_record(self.0.0)?.first_note_position)
    }
}

impl Answer for GetNotePosition {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Option<u64>> {
        require_certified(view.is_certified(self.0))?;
        let read_position = |sequence: Sequence| -> ReadResult<u64> {
            if !view.is_certified(sequence) {
                return Ok(view.state.checkpoint.note_count);
            }
            Ok(view.tables.entries.read_record(sequence.0)?.first_note_position)
        };
        let position = read_position(self.0)?;
        Ok((read_position(Sequence(self.0.0 + 1))? == position + 2).then_some(position))
    }
}

/// Returns the end of the first page of `positions`, which is halved until `is_sparse` holds or it has `min_size`.
///
/// `is_sparse` must depend only on the notes in its range, so that banks at different heights return the same page.
fn find_page_end(
    Range { start, end }: Range<u64>,
    min_size: u64,
    is_sparse: impl Fn(Range<u64>) -> ReadResult<bool>,
) -> ReadResult<u64> {
    let mut size = end.saturating_sub(start).min(MAX_PAGE_POSITIONS);
    while size > min_size && !is_sparse(start..start + size)? {
        size = min_size.max(size / 2);
    }
    Ok(start + size)
}

impl CertifiedView {
    /// Returns an upper bound of the registrations and deposits at `positions`: only an operation with a proof creates two notes.
    fn bound_public_notes(&self, positions: Range<u64>) -> ReadResult<u64> {
        if positions.is_empty() {
            return Ok(0);
        }
        let read_note = |position| self.tables.notes.read_record(position - self.tables.base.get_note_count());
        let entry_count = read_note(positions.end - 1)?.sequence.0 + 1 - read_note(positions.start)?.sequence.0;
        Ok(2 * entry_count - (positions.end - positions.start))
    }

    /// Returns the keys and positions of the first page of `bucket`, and the end of the positions that it covers.
    ///
    /// A page has at most `max_count` notes, and covers no more positions than uniform tags need for `expected_count`.
    fn find_bucket_page(
        &self,
        bucket: &GetBucket,
        expected_count: usize,
        max_count: usize,
    ) -> ReadResult<(Vec<(BucketKey, u64)>, u64)> {
        let GetBucket { prefix, prefix_bits, positions: Range { start, end } } = *bucket;
        require_valid(prefix_bits <= 32, || format!("prefix_bits is {prefix_bits}, expected 0 to 32"))?;
        require_valid(u64::from(prefix) >> prefix_bits == 0, || format!("prefix {prefix} exceeds {prefix_bits} bits"))?;
        require_valid(start <= end, || format!("positions {start}..{end} end before they start"))?;
        require_certified(end <= self.state.checkpoint.note_count)?;

        // Base notes have no tags.
        let start = start.max(self.tables.base.get_note_count());
        if start >= end {
            return Ok((Vec::new(), end));
        }
        let first_prefix = u128::from(prefix) << (32 - prefix_bits);
        let is_public = prefix_bits >= BucketKey::PUBLIC_PREFIX_BITS && BucketKey(first_prefix as u32).is_public();
        let is_sparse = |positions| {
            Ok(is_public
                && (prefix_bits >= MIN_SPARSE_PREFIX_BITS
                    || self.bound_public_notes(positions)? >> (prefix_bits - BucketKey::PUBLIC_PREFIX_BITS)
                        <= MAX_SCANNED_POSITIONS))
        };
        let page_end = find_page_end(start..end, (expected_count as u64) << prefix_bits, is_sparse)?;
        let prefixes = first_prefix..=first_prefix + (1 << (32 - prefix_bits)) - 1;
        let mut keys = if prefix_bits == 0 || page_end - start <= MAX_SCANNED_POSITIONS {
            self.scan_note_keys(prefixes, start..page_end)?
        } else {
            let entries = self.tables.tags.scan_entries(prefixes, start..page_end, max_count + 1)?;
            entries.into_iter().map(|entry| (BucketKey(entry.key as u32), entry.value)).collect()
        };
        let end = keys.get(max_count).map_or(page_end, |&(_, position)| position);
        keys.truncate(max_count);
        Ok((keys, end))
    }

    fn scan_note_keys(
        &self,
        prefixes: RangeInclusive<u128>,
        positions: Range<u64>,
    ) -> ReadResult<Vec<(BucketKey, u64)>> {
        let base_count = self.tables.base.get_note_count();
        let notes = self.tables.notes.read_records(positions.start - base_count..positions.end - base_count)?;
        let keys = notes.into_iter().map(|note| BucketKey(note.tag_prefix)).zip(positions);
        Ok(keys.filter(|(key, _)| prefixes.contains(&key.0.into())).collect())
    }

    /// Reads each entry once, and adjacent records and bodies together. `positions` must be ascending.
    fn read_bucket_entries(&self, positions: &[u64]) -> ReadResult<Vec<BucketEntry>> {
        let base_count = self.tables.base.get_note_count();
        let notes = read_sorted_records(&self.tables.notes, positions.iter().map(|position| position - base_count))?;
        // A page of entries with notes is far below the size at which this result is cut.
        let entries = self.read_sorted_entries(&Vec::from_iter(notes.iter().map(|note| note.sequence).dedup()))?;
        let position_groups = positions.iter().zip(notes).chunk_by(|(_, note)| note.sequence);
        let mut bucket_entries = Vec::with_capacity(positions.len());
        for ((_, group), stored) in position_groups.into_iter().zip(entries) {
            let (outputs, reference) = (list_outputs(&stored.operation), stored.entry.to_reference());
            bucket_entries.extend(group.map(|(&position, _)| {
                let output = outputs[(position - stored.first_note_position) as usize];
                BucketEntry { position, reference, time_ms: stored.entry.time_ms, output }
            }));
        }
        Ok(bucket_entries)
    }
}

impl Answer for GetFreezeUpdate {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<FreezeUpdate> {
        Ok(view.state.freezes.get_tree().get_update(self.since_version))
    }
}

impl Answer for ListFreezeChanges {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok(view.state.freezes.get_tree().list_changes(self.since_version))
    }
}

impl Answer for GetFreezeExcerpt {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<FreezeExcerpt> {
        Ok(view.state.freezes.get_tree().get_excerpt(self.first_shard.into(), self.shard_count.into()))
    }
}

impl Answer for FindPayment {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<NullifierStatus> {
        Ok(match view.find_keys([IndexKey::from_nullifier(&self.0)])?[0] {
            None => NullifierStatus::Unspent { time_ms: view.state.checkpoint.time_ms },
            Some(KeyOrigin::Entry(sequence)) => NullifierStatus::Spent(view.read_committed_operation(sequence)?.into()),
            Some(KeyOrigin::BaseState) => NullifierStatus::SpentInBaseState,
        })
    }
}

impl Answer for GetWalletOperation {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Option<CommittedOperation>> {
        // A sweep is the largest wallet operation. The size check keeps a public query from reading a large order.
        let max_size = septet_ledger::ProvenOperation::MAX_OPERATION_SIZE as u32;
        let is_fetched = view.fetched_entries.contains_key(&self.0);
        if !view.is_certified(self.0) || !is_fetched && view.tables.entries.read_record(self.0.0)?.body_size > max_size
        {
            return Ok(None);
        }
        let committed = view.read_committed_operation(self.0)?;
        let is_wallet_operation = committed.operation.needs_proof()
            || matches!(
                committed.operation,
                Operation::Bank(SignedAction { action: BankAction::Register(_) | BankAction::Deposit(_), .. })
                    | Operation::Effect(OrderEffect::Credit { .. })
            );
        Ok(is_wallet_operation.then_some(committed))
    }
}

impl Answer for GetDirectory {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Option<CommittedOperation>> {
        view.state.extension.directory_entry.map(|(_, sequence)| view.read_committed_operation(sequence)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn halves_the_page_until_it_is_sparse() {
        for (note_spacing, expected_size) in [(100_000, 1_000_000_000), (20_000, 250_000_000), (1, 65_536)] {
            let is_sparse = |range: Range<u64>| Ok((range.end - range.start) / note_spacing <= MAX_SCANNED_POSITIONS);
            assert_eq!(find_page_end(7..1_000_000_007, 65_536, is_sparse).ok(), Some(7 + expected_size));
        }
        assert_eq!(find_page_end(7..100, 65_536, |_| Ok(false)).ok(), Some(100));
        assert_eq!(find_page_end(0..1 << 40, 1 << 40, |_| Ok(true)).ok(), Some(MAX_PAGE_POSITIONS));
    }
}
