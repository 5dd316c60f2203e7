//! Finds one bank's actions, or a ceremony's entries, without reading the bodies of payments.
//!
//! A page depends only on the ledger and on the query, not on what is archived, so banks can compare their answers.

use super::view::{Answer, CertifiedView, ReadResult, require_certified};
use crate::tables::StoredEntry;
use septet_ledger::{
    BankAction, Operation, Sequence, SignedAction,
    view::{BankActionPage, CeremonyPage, ListBankActions, ListCeremonyEntries},
};
use std::ops::Range;

/// One page reads at most 144 MiB of entry records.
const MAX_SCANNED_ENTRIES: u64 = 1 << 22;
const ENTRIES_PER_READ: u64 = 1 << 16;
/// Bounds the separate reads of one page.
const MAX_READ_BODIES: usize = 1024;
/// Every other operation creates at most one note.
const NOTES_PER_PAYMENT: u64 = 2;

impl CertifiedView {
    /// Returns the entries of the first page of `sequences` that are no payments, and the end of that page.
    fn read_control_page(&self, sequences: Range<u64>) -> ReadResult<(Vec<StoredEntry>, Sequence)> {
        let end = sequences.end.clamp(sequences.start, sequences.start.saturating_add(MAX_SCANNED_ENTRIES));
        let (mut control_sequences, mut start) =
            self.tables.archive.list_control_entries(sequences.start..end, MAX_READ_BODIES + 1);
        while start < end && control_sequences.len() <= MAX_READ_BODIES {
            control_sequences.extend(self.scan_control_entries(start..end.min(start + ENTRIES_PER_READ))?);
            start += ENTRIES_PER_READ;
        }
        let entries = self.read_sorted_entries(&control_sequences[..control_sequences.len().min(MAX_READ_BODIES)])?;
        let next_sequence = control_sequences.get(entries.len()).copied().unwrap_or(Sequence(end));
        Ok((entries, next_sequence))
    }

    /// Returns those of the certified `sequences` whose records show that they are no payments.
    fn scan_control_entries(&self, sequences: Range<u64>) -> ReadResult<Vec<Sequence>> {
        let checkpoint = &self.state.checkpoint;
        let records =
            self.tables.entries.read_records(sequences.start..checkpoint.entry_count.min(sequences.end + 1))?;
        let end_positions = records.iter().skip(1).map(|next| next.first_note_position).chain([checkpoint.note_count]);
        let note_counts = records.iter().zip(end_positions).map(|(record, end)| end - record.first_note_position);
        let entries = sequences.map(Sequence).zip(note_counts);
        Ok(entries.filter(|&(_, note_count)| note_count != NOTES_PER_PAYMENT).map(|(sequence, _)| sequence).collect())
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
