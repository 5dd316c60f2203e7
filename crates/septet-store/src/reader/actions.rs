//! Finds one bank's actions, or a ceremony's entries, without reading the bodies of payments.

use super::view::{Answer, CertifiedView, ReadResult};
use septet_ledger::{
    BankAction, LedgerEntry, Operation, Sequence, SignedAction,
    view::{BankActionPage, CeremonyPage, ListBankActions, ListCeremonyEntries, RESULT_SIZE_TARGET},
};

/// One query reads 2 MiB of entry records.
const MAX_SCANNED_ENTRIES: u64 = 1 << 16;
/// Bounds the separate disk reads of one query.
const MAX_READ_BODIES: usize = 1024;
/// Every other operation creates at most one note.
const NOTES_PER_PAYMENT: u64 = 2;

/// Calls `visit` for each entry of one page that may be no payment, and returns the first sequence number after the page.
fn scan_page(
    view: &CertifiedView,
    first_sequence: Sequence,
    mut visit: impl FnMut(LedgerEntry, Operation),
) -> ReadResult<Sequence> {
    let mut next_sequence = first_sequence;
    let start = first_sequence.0;
    let end = view.state.checkpoint.entry_count.min(start.saturating_add(MAX_SCANNED_ENTRIES));
    if start >= end {
        return Ok(next_sequence);
    }
    let records = view.tables.entries.read_records(start..end)?;
    let mut body_count = 0;
    let mut byte_count = 0;
    for (index, record) in records.iter().enumerate() {
        let note_count = records.get(index + 1).map(|next| next.first_note_position - record.first_note_position);
        if note_count != Some(NOTES_PER_PAYMENT) {
            let stored = view.tables.read_body(next_sequence, record)?;
            visit(stored.entry, stored.operation);
            body_count += 1;
            byte_count += record.body_size as usize;
        }
        next_sequence = Sequence(next_sequence.0 + 1);
        if body_count == MAX_READ_BODIES || byte_count >= RESULT_SIZE_TARGET {
            break;
        }
    }
    Ok(next_sequence)
}

impl Answer for ListBankActions {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<BankActionPage> {
        let mut actions = Vec::new();
        let next_sequence = scan_page(view, self.first_sequence, |entry, operation| {
            if let Operation::Bank(signed_action) = operation
                && signed_action.bank == self.bank
            {
                actions.push((entry, signed_action.action));
            }
        })?;
        Ok(BankActionPage { actions, next_sequence })
    }
}

impl Answer for ListCeremonyEntries {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<CeremonyPage> {
        let mut entries = Vec::new();
        let next_sequence = scan_page(view, self.first_sequence, |entry, operation| {
            if let Operation::Resolution(_)
            | Operation::Bank(SignedAction { action: BankAction::PostCeremonyPart(_), .. }) = operation
            {
                entries.push((entry, operation));
            }
        })?;
        Ok(CeremonyPage { entries, next_sequence })
    }
}
