//! Lets the ledger decide between the approval of a deposit at one console and its rejection at another.
//!
//! A signed deposit cannot be taken back. A console therefore commits a note of the approval first, and signs the
//! deposit only if no rejection precedes that note. A console that rejects the request looks for the note after its
//! own anchor has committed. Whichever entry is second, its console sees the first. Payouts and returns get the same
//! order from their [own notes](super::payout_notes).

use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::Digest;
use septet_ledger::{BankAction, LedgerEntry, Sequence};

use super::Transfers;
use crate::{
    Result,
    matching::derive_identity_key,
    model::{TransferKind, TransferRequest},
    service::{ledger::SUBMIT_TIMEOUT, to_ledger_error},
};

/// Marks the number of an approval note, whose lower bits are a keyed hash. No entry or payout note has this bit.
pub(super) const APPROVAL_FLAG: u64 = 1 << 60;

/// Returns the number and the reference of the approved request that the deposit with `operation_id` executes.
fn find_approved_request(connection: &Connection, operation_id: Digest) -> Result<Option<(u64, String)>> {
    let sql = "SELECT request_number, reference FROM deposits CROSS JOIN decided_requests USING (reference)
               WHERE operation_id = ? AND checker NOTNULL AND kind = 'deposit' AND state = 'approved'
               ORDER BY request_number DESC LIMIT 1";
    Ok(connection.query_one(sql, [operation_id.to_string()], |row| row.try_into()).optional()?)
}

impl Transfers {
    /// Returns one note for each hashing key, the current one first.
    pub(super) fn list_approval_notes(&self, request_number: u64, reference: &str) -> Vec<BankAction> {
        let value = (request_number, derive_identity_key(reference));
        let create_note = |hash: Digest| {
            let number = u64::from_le_bytes(hash.0.as_chunks().0[0]) % APPROVAL_FLAG;
            BankAction::RecordPayout(Sequence(APPROVAL_FLAG | number))
        };
        self.storage.key.list_hashes("septet/console/approval-note/v1", &value).into_iter().map(create_note).collect()
    }

    /// Returns whether the database has a note of the approval of `request` that is committed before `end_sequence`.
    ///
    /// Without `end_sequence`, a note that is still to be submitted counts too.
    pub(super) fn has_approval_note(
        &self,
        connection: &Connection,
        request: &TransferRequest,
        end_sequence: Option<Sequence>,
    ) -> Result<bool> {
        for note in self.list_approval_notes(request.request_number, &request.transfer.reference) {
            let operation_id = note.compute_id(&self.genesis.get_ledger_id(), self.bank).to_string();
            let sql = "SELECT 1 FROM operations WHERE operation_id = ?1 AND (?2 ISNULL OR sequence < ?2)";
            if connection.prepare_cached(sql)?.exists((operation_id, end_sequence.map(|sequence| sequence.0)))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the entry of the note with which any console of the bank has approved the request.
    pub(super) async fn find_approval_note(&self, request_number: u64, reference: &str) -> Result<Option<LedgerEntry>> {
        for note in self.list_approval_notes(request_number, reference) {
            if let Some(entry) = self.ledger.find_action_entry(&note).await? {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Commits the approval note of the stored deposit with `operation_id`, and returns its entry.
    ///
    /// Returns `None` if the deposit has no request, or if a rejection is known and the ledger has no note. The caller
    /// then reads the bank's actions, which include every rejection that precedes the note.
    pub(super) async fn commit_approval_note(&self, operation_id: Digest) -> Result<Option<LedgerEntry>> {
        let records = &self.storage.records;
        let request = records.read(|connection| find_approved_request(connection, operation_id))?;
        let Some((request_number, reference)) = request else { return Ok(None) };
        if let Some(entry) = self.find_approval_note(request_number, &reference).await? {
            return Ok(Some(entry));
        }
        let note = self.list_approval_notes(request_number, &reference).swap_remove(0);
        let is_stored = records.write(|connection| {
            if self.find_overruling_rejection(connection, TransferKind::Deposit, &reference)?.is_some() {
                return Ok(false);
            }
            self.operations.insert_operation(connection, note.clone()).map(|_| true)
        })?;
        if !is_stored {
            return Ok(None);
        }
        let submission = self.ledger.workers.submit_operation(self.ledger.sign_action(note)?, SUBMIT_TIMEOUT);
        let entry = submission.await.map_err(to_ledger_error)?.entry;
        self.ledger.wait_for_current_ledger().await.map(|_| Some(entry))
    }
}
