//! Finds one bank's actions without reading the bodies of payments.

use super::view::{Answer, CertifiedView, ReadResult};
use septet_ledger::{
    Operation, Sequence,
    view::{BankActionPage, ListBankActions, RESULT_SIZE_TARGET},
};

/// One query reads 2 MiB of entry records.
const MAX_SCANNED_ENTRIES: u64 = 1 << 16;
/// Bounds the separate disk reads of one query.
const MAX_READ_BODIES: usize = 1024;
/// Every other operation creates at most one note.
const NOTES_PER_PAYMENT: u64 = 2;

impl Answer for ListBankActions {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<BankActionPage> {
        let mut page = BankActionPage { actions: Vec::new(), next_sequence: self.first_sequence };
        let start = self.first_sequence.0;
        let end = view.state.checkpoint.entry_count.min(start.saturating_add(MAX_SCANNED_ENTRIES));
        if start >= end {
            return Ok(page);
        }
        let records = view.tables.entries.read_records(start..end)?;
        let mut body_count = 0;
        let mut byte_count = 0;
        for (index, record) in records.iter().enumerate() {
            let note_count = records.get(index + 1).map(|next| next.first_note_position - record.first_note_position);
            if note_count != Some(NOTES_PER_PAYMENT) {
                let stored = view.tables.read_body(page.next_sequence, record)?;
                if let Operation::Bank(signed_action) = stored.operation
                    && signed_action.bank == self.bank
                {
                    page.actions.push((stored.entry, signed_action.action));
                }
                body_count += 1;
                byte_count += record.body_size as usize;
            }
            page.next_sequence = Sequence(page.next_sequence.0 + 1);
            if body_count == MAX_READ_BODIES || byte_count >= RESULT_SIZE_TARGET {
                break;
            }
        }
        Ok(page)
    }
}
