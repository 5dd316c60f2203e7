//! Finds the entries of the banks' books. It decodes and hashes no private payment.

use super::view::{Answer, CertifiedView, ReadResult, require_certified};
use crate::frame::compute_checksum;
use septet_ledger::{
    Sequence,
    view::{BookEntry, BookPage, ListBookEntries, MAX_QUERY_ITEMS},
};

impl Answer for ListBookEntries {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<BookPage> {
        let (first, checkpoint) = (self.first_sequence.0, view.state.checkpoint);
        require_certified(first <= checkpoint.entry_count)?;
        let sequences = first..checkpoint.entry_count.min(first + MAX_QUERY_ITEMS as u64);
        let records = sequences.clone().map(Sequence).zip(view.tables.entries.read_records(sequences)?);
        let entries = view.map_bodies(records.collect(), |sequence, record, body| {
            if BookEntry::is_private_operation(body) && compute_checksum(body) == record.body_checksum {
                return Ok(None);
            }
            let stored = view.tables.decode_body(sequence, record, body)?;
            Ok(BookEntry::from_operation(&stored.entry, &stored.operation))
        })?;
        let next_sequence = Sequence(first + entries.len() as u64);
        let entries = entries.into_iter().flatten().collect();
        let (issuance, hold_totals) = (view.state.issuance, view.state.extension.holds.get_totals());
        Ok(BookPage { entries, next_sequence, checkpoint, issuance, hold_totals })
    }
}
