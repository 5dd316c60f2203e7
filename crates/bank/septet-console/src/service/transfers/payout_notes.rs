//! The notes on the ledger by which all consoles of a bank agree on what became of a withdrawal.
//!
//! Before a console tells an officer to pay, it commits a payout note: number 0 for the payout, and the next number for
//! each settlement as not sent. Before it returns the money, it commits the return note whose number is the count of
//! payout notes that its officers have ruled out. That note is effective if it precedes the payout note of that number.
//! A console pays only if no return is effective after its own note, so the ledger's order decides between the two.

use rusqlite::Connection;
use septet_ledger::{BankAction, LedgerEntry, PaymentReference, Sequence};

use super::{Transfers, approval_notes::APPROVAL_FLAG};
use crate::Result;

/// These bits mark the sequence numbers of later notes. No entry has such a number, and each fits an SQLite integer.
const SETTLEMENT_FLAG: u64 = 1 << 62;
const RETURN_FLAG: u64 = 1 << 61;
/// The lowest bit of a note's index in that number.
const INDEX_SHIFT: u32 = 48;

fn create_flagged_note(reference: PaymentReference, flag: u64, index: u64) -> BankAction {
    BankAction::RecordPayout(Sequence(reference.sequence.0 | (index << INDEX_SHIFT) | flag))
}

/// Returns the note of a settlement as not sent that follows `index` earlier ones.
pub(super) fn create_settlement_note(reference: PaymentReference, index: u64) -> BankAction {
    create_flagged_note(reference, SETTLEMENT_FLAG, index)
}

pub(super) fn create_return_note(reference: PaymentReference, payout_note_count: u64) -> BankAction {
    create_flagged_note(reference, RETURN_FLAG, payout_note_count)
}

/// Returns the withdrawal that `action` is a note of.
pub(crate) fn get_noted_withdrawal(action: &BankAction) -> Option<Sequence> {
    let BankAction::RecordPayout(Sequence(number)) = action else { return None };
    (number & APPROVAL_FLAG == 0).then_some(Sequence(number % (1 << INDEX_SHIFT)))
}

pub(crate) fn is_return_note(action: &BankAction) -> bool {
    matches!(action, BankAction::RecordPayout(Sequence(number)) if number & RETURN_FLAG != 0)
}

pub(super) fn is_settlement_note(action: &BankAction) -> bool {
    matches!(action, BankAction::RecordPayout(Sequence(number)) if number & SETTLEMENT_FLAG != 0)
}

impl Transfers {
    /// Returns whether the actions that the console has read settle or return `reference` after `note_count` payout notes.
    pub fn has_later_note(
        &self,
        connection: &Connection,
        reference: PaymentReference,
        note_count: u64,
    ) -> Result<bool> {
        let notes = [create_settlement_note(reference, note_count - 1), create_return_note(reference, note_count)];
        let operation_ids = notes.map(|note| note.compute_id(&self.genesis.get_ledger_id(), self.bank).to_string());
        let sql = "SELECT 1 FROM operations WHERE operation_id IN (?, ?) AND sequence NOTNULL";
        Ok(connection.prepare_cached(sql)?.exists(operation_ids)?)
    }

    async fn find_payout_note(&self, reference: PaymentReference, number: u64) -> Result<Option<LedgerEntry>> {
        let note = match number.checked_sub(1) {
            None => BankAction::RecordPayout(reference.sequence),
            Some(index) => create_settlement_note(reference, index),
        };
        self.ledger.find_action_entry(&note).await
    }

    /// Lists the entries of the payout notes of `reference`, by number.
    pub(super) async fn list_payout_notes(&self, reference: PaymentReference) -> Result<Vec<LedgerEntry>> {
        let mut entries = Vec::new();
        while let Some(entry) = self.find_payout_note(reference, entries.len() as u64).await? {
            entries.push(entry);
        }
        Ok(entries)
    }

    /// Returns the entry of the effective return note of `reference`. Once there is one, it stays effective.
    pub(super) async fn find_effective_return(&self, reference: PaymentReference) -> Result<Option<LedgerEntry>> {
        for number in 0.. {
            // The ledger grows between the queries. In this order, the second finds any note that precedes the first's.
            let return_entry = self.ledger.find_action_entry(&create_return_note(reference, number)).await?;
            let payout_entry = self.find_payout_note(reference, number).await?;
            match (return_entry, payout_entry) {
                (return_entry, None) => return Ok(return_entry),
                (Some(entry), Some(payout_entry)) if entry.sequence < payout_entry.sequence => return Ok(Some(entry)),
                _ => {}
            }
        }
        unreachable!("the ledger has finitely many notes")
    }
}
