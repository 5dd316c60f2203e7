//! Finds one bank's actions, or a ceremony's entries, without reading the bodies of payments.
//!
//! A page depends only on the ledger and on the query, not on what is archived, so banks can compare their answers.

use super::view::{Answer, CertifiedView, ReadResult, require_certified};
use crate::{Reader, archive::map_reads, tables::StoredEntry};
use septet_ledger::{
    BankAction, Operation, Sequence, SignedAction,
    view::{BankActionPage, CeremonyPage, ListBankActions, ListCeremonyEntries},
};
use std::ops::Range;

/// Bounds the separate reads of one page.
const MAX_READ_BODIES: usize = 1024;
/// Every other operation creates at most one note.
const NOTES_PER_PAYMENT: u64 = 2;

/// Consecutive entries, and the notes that they have created.
#[derive(Clone)]
struct EntryRange {
    sequences: Range<u64>,
    positions: Range<u64>,
}

impl EntryRange {
    fn count_entries(&self) -> u64 {
        self.sequences.end - self.sequences.start
    }

    /// Returns a lower bound of the entries that are no payments, which is 0 only if there are none.
    fn bound_control_entries(&self) -> u64 {
        self.count_entries() - (self.positions.end - self.positions.start) / NOTES_PER_PAYMENT
    }
}

impl Reader {
    /// Returns the first archived entry from `first_sequence` on that is no payment, if there is one and it can be read.
    pub(crate) fn find_control_entry(&self, first_sequence: u64) -> Option<Sequence> {
        let view = self.get_view().ok()?;
        let sequences = first_sequence..view.tables.archive.count_entries();
        view.find_control_entries(sequences, 1).ok()?.first().copied()
    }
}

impl CertifiedView {
    /// Returns the entries of the first page of `sequences` that are no payments, and the end of that page.
    fn read_control_page(&self, sequences: Range<u64>) -> ReadResult<(Vec<StoredEntry>, Sequence)> {
        let end = sequences.end.max(sequences.start);
        let (mut control_sequences, start) =
            self.tables.archive.list_control_entries(sequences.start..end, MAX_READ_BODIES + 1);
        control_sequences.extend(self.find_control_entries(start..end, MAX_READ_BODIES + 1 - control_sequences.len())?);
        let entries = self.read_sorted_entries(&control_sequences[..control_sequences.len().min(MAX_READ_BODIES)])?;
        let next_sequence = control_sequences.get(entries.len()).copied().unwrap_or(Sequence(end));
        Ok((entries, next_sequence))
    }

    /// Returns the first `max_count` of the certified `sequences` that are no payments.
    ///
    /// It bisects the ranges that have such an entry, so its reads grow with the logarithm of the number of payments.
    fn find_control_entries(&self, sequences: Range<u64>, max_count: usize) -> ReadResult<Vec<Sequence>> {
        if sequences.is_empty() || max_count == 0 {
            return Ok(Vec::new());
        }
        let positions = self.read_first_position(sequences.start)?..self.read_first_position(sequences.end)?;
        let mut ranges = vec![EntryRange { sequences, positions }];
        loop {
            let mut preceding_count = 0;
            ranges.retain(|range| {
                let is_needed = preceding_count < max_count as u64 && range.bound_control_entries() > 0;
                preceding_count += range.bound_control_entries();
                is_needed
            });
            if ranges.iter().all(|range| range.count_entries() == 1) {
                return Ok(ranges.into_iter().map(|range| Sequence(range.sequences.start)).collect());
            }
            ranges = map_reads(ranges, |range| self.split_range(range))?.concat();
        }
    }

    fn split_range(&self, range: EntryRange) -> ReadResult<Vec<EntryRange>> {
        if range.count_entries() == 1 {
            return Ok(vec![range]);
        }
        let EntryRange { sequences, positions } = range;
        let sequence = sequences.start.midpoint(sequences.end);
        let position = self.read_first_position(sequence)?;
        Ok(vec![
            EntryRange { sequences: sequences.start..sequence, positions: positions.start..position },
            EntryRange { sequences: sequence..sequences.end, positions: position..positions.end },
        ])
    }

    /// Returns the number of notes before the entry `sequence`, which may be the end of the certified ledger.
    fn read_first_position(&self, sequence: u64) -> ReadResult<u64> {
        if !self.is_certified(Sequence(sequence)) {
            return Ok(self.state.checkpoint.note_count);
        }
        Ok(self.tables.entries.read_record(sequence)?.first_note_position)
    }
}

impl Answer for ListBankActions {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<BankActionPage> {
        require_certified(self.end_sequence.0 <= view.state.checkpoint.entry_count)?;
        let (entries, next_sequence) = view.read_control_page(self.first_sequence.0..self.end_sequence.0)?;
        let select_action = |stored: StoredEntry| match stored.operation {
            Operation::Bank(SignedAction { bank, action, .. }) if bank == self.bank => Some((stored.entry, action)),
            _ => None,
        };
        Ok(BankActionPage { actions: entries.into_iter().filter_map(select_action).collect(), next_sequence })
    }
}

impl Answer for ListCeremonyEntries {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<CeremonyPage> {
        let (entries, next_sequence) =
            view.read_control_page(self.first_sequence.0..view.state.checkpoint.entry_count)?;
        let entries = entries.into_iter().map(|stored| (stored.entry, stored.operation)).filter(|(_, operation)| {
            matches!(
                operation,
                Operation::Resolution(_)
                    | Operation::Bank(SignedAction { action: BankAction::PostCeremonyPart(_), .. })
            )
        });
        Ok(CeremonyPage { entries: entries.collect(), next_sequence })
    }
}
