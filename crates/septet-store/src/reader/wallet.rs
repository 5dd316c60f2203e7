//! Answers to the public queries.

use super::view::{Answer, CertifiedView, ReadResult, require_certified, require_valid};
use crate::tiles::count_tile_nodes;
use septet_crypto::{FieldElement, FreezeExcerpt, FreezeUpdate, TILE_LEVEL_COUNT, TILE_WIDTH, TileId};
use septet_ledger::{
    BankAction, Operation, SignedAction,
    execution::{IndexKey, KeyOrigin, list_outputs},
    view::{
        Bucket, BucketEntry, BucketKey, CommittedOperation, FindPayment, GetBucket, GetFreezeExcerpt, GetFreezeUpdate,
        GetStatus, GetTile, GetWalletOperation, LedgerStatus, MAX_BUCKET_ENTRIES, NullifierStatus,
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
        let base_nodes = view.tables.base.tiles.read_nodes(level, &indexes)?;
        Ok([base_nodes, view.tables.tiles.read_nodes(level, &indexes)?].concat())
    }
}

impl Answer for GetBucket {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Bucket> {
        let Self { prefix, prefix_bits, positions: Range { start, end } } = self;
        require_valid(prefix_bits <= 32, || format!("prefix_bits is {prefix_bits}, expected 0 to 32"))?;
        require_valid(u64::from(prefix) >> prefix_bits == 0, || format!("prefix {prefix} exceeds {prefix_bits} bits"))?;
        require_valid(start <= end, || format!("positions {start}..{end} end before they start"))?;
        require_certified(end <= view.state.checkpoint.note_count)?;

        // Base notes have no tags. A page covers no more positions than uniform tags need to fill it.
        let start = start.max(view.tables.base.get_note_count());
        let first_prefix = u128::from(prefix) << (32 - prefix_bits);
        let is_public = prefix_bits >= BucketKey::PUBLIC_PREFIX_BITS && BucketKey(first_prefix as u32).is_public();
        let is_sparse = |positions| {
            Ok(is_public
                && (prefix_bits >= MIN_SPARSE_PREFIX_BITS
                    || view.bound_public_notes(positions)? >> (prefix_bits - BucketKey::PUBLIC_PREFIX_BITS)
                        <= MAX_SCANNED_POSITIONS))
        };
        let page_end = find_page_end(start..end, (MAX_BUCKET_ENTRIES as u64) << prefix_bits, is_sparse)?;
        let prefixes = first_prefix..=first_prefix + (1 << (32 - prefix_bits)) - 1;
        let positions = view.find_note_positions(prefixes, start..page_end, MAX_BUCKET_ENTRIES + 1)?;
        let next_position = positions.get(MAX_BUCKET_ENTRIES).copied().or((page_end < end).then_some(page_end));
        let entries = positions.into_iter().take(MAX_BUCKET_ENTRIES).map(|position| view.read_bucket_entry(position));
        Ok(Bucket { entries: entries.collect::<ReadResult<_>>()?, next_position })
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
    /// Returns an upper bound of the registrations and deposits at `positions`: only a payment creates two notes.
    fn bound_public_notes(&self, positions: Range<u64>) -> ReadResult<u64> {
        if positions.is_empty() {
            return Ok(0);
        }
        let read_note = |position| self.tables.notes.read_record(position - self.tables.base.get_note_count());
        let entry_count = read_note(positions.end - 1)?.sequence.0 + 1 - read_note(positions.start)?.sequence.0;
        Ok(2 * entry_count - (positions.end - positions.start))
    }

    fn find_note_positions(
        &self,
        prefixes: RangeInclusive<u128>,
        positions: Range<u64>,
        limit: usize,
    ) -> ReadResult<Vec<u64>> {
        if positions.end - positions.start > MAX_SCANNED_POSITIONS {
            return Ok(self.tables.tags.scan_values(prefixes, positions, limit)?);
        }
        let base_count = self.tables.base.get_note_count();
        let notes = self.tables.notes.read_records(positions.start - base_count..positions.end - base_count)?;
        let matches = positions.zip(notes).filter(|(_, note)| prefixes.contains(&note.tag_prefix.into()));
        Ok(matches.map(|(position, _)| position).take(limit).collect())
    }

    fn read_bucket_entry(&self, position: u64) -> ReadResult<BucketEntry> {
        let note = self.tables.notes.read_record(position - self.tables.base.get_note_count())?;
        let stored = self.tables.read_entry(note.sequence)?;
        let output = list_outputs(&stored.operation)[(position - stored.first_note_position) as usize];
        Ok(BucketEntry { position, reference: stored.entry.to_reference(), time_ms: stored.entry.time_ms, output })
    }
}

impl Answer for GetFreezeUpdate {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<FreezeUpdate> {
        Ok(view.state.freezes.get_tree().get_update(self.since_version))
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
        // A payment is the largest wallet operation. The size check keeps a public query from reading a large order.
        let max_size = 1 + septet_ledger::PaymentBody::ENCODED_SIZE as u32;
        if !view.is_certified(self.0) || view.tables.entries.read_record(self.0.0)?.body_size > max_size {
            return Ok(None);
        }
        let committed = view.read_committed_operation(self.0)?;
        let is_wallet_operation = matches!(
            committed.operation,
            Operation::Payment(_)
                | Operation::Bank(SignedAction { action: BankAction::Register(_) | BankAction::Deposit(_), .. })
        );
        Ok(is_wallet_operation.then_some(committed))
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
