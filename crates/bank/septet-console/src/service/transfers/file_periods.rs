//! Keeps the periods of payout files in anchors, so that two databases never put one payout into two files.
//!
//! A console releases a file only after it has read its anchor back from the ledger. It has then read every earlier
//! anchor too. A payout in the period of another database's file may or may not be in that file, so it becomes
//! uncertain: no file has it until a checker finds that it was not sent.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{Digest, decode, encode};
use septet_ledger::{LedgerEntry, PaymentReference};

use super::Transfers;
use crate::{
    Result,
    storage::{RowExt as _, query_rows},
    time::{MAX_TIME_MS, record_block_time},
};

/// Distinguishes a period from the other contents of an anchor.
const PERIOD_TAG: [u8; 4] = *b"pay1";

/// Selects the payouts from `?1` until `?2` that a file pays.
pub(crate) const FILE_PAYOUT_CONDITION: &str = "
    created_ms >= ?1 AND created_ms < ?2 AND file_note_count NOTNULL AND NOT is_returned AND +sequence >= 0
    AND +sequence NOT IN (SELECT sequence FROM open_payouts)";

/// The period of a file, in the 32 bytes that an anchor has for a revocation.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AnchoredPeriod {
    tag: [u8; 4],
    start_ms: u64,
    end_ms: u64,
    /// A random value, which distinguishes the files of two databases for one period.
    file_id: [u8; 12],
}

impl AnchoredPeriod {
    /// Returns any stored period that needs an anchor.
    pub fn find_pending(connection: &Connection) -> Result<Option<Self>> {
        let sql = "SELECT start_ms, end_ms, file_id FROM payout_files WHERE needs_anchor LIMIT 1";
        let row = connection.prepare_cached(sql)?.query_one((), |row| row.try_into()).optional()?;
        Ok(row.map(|(start_ms, end_ms, file_id)| Self { tag: PERIOD_TAG, start_ms, end_ms, file_id }))
    }

    pub fn mark_anchored(&self, connection: &Connection) -> rusqlite::Result<usize> {
        connection.execute("UPDATE payout_files SET needs_anchor = FALSE WHERE end_ms = ?", [self.end_ms])
    }

    pub fn to_digest(&self) -> Digest {
        Digest(encode(self).try_into().expect("the fields have 32 bytes"))
    }
}

impl Transfers {
    /// Records the period that the `encoding` of the anchor in `entry` has, if any.
    pub fn apply_file_period(&self, connection: &Connection, encoding: Digest, entry: LedgerEntry) -> Result<()> {
        let AnchoredPeriod { tag, start_ms, end_ms, file_id } = decode(&encoding.0).map_err(anyhow::Error::from)?;
        if tag != PERIOD_TAG || start_ms.max(end_ms) > MAX_TIME_MS {
            return Ok(());
        }
        let sql = "UPDATE payout_files SET sequence = ?, needs_anchor = FALSE WHERE end_ms = ? AND file_id = ?";
        if connection.execute(sql, (entry.sequence.0, end_ms, file_id))? > 0 {
            return Ok(());
        }
        // A payout that this console records from now on must be after the period.
        record_block_time(entry.time_ms);
        self.reopen_unexported_payouts(connection, start_ms, end_ms)
    }

    /// Reopens the payouts from `start_ms` until `end_ms`, except those of this database's anchored files.
    pub fn reopen_unexported_payouts(&self, connection: &Connection, start_ms: u64, end_ms: u64) -> Result<()> {
        let sql = format!(
            "SELECT reference FROM payouts WHERE {FILE_PAYOUT_CONDITION} AND (
                 SELECT start_ms <= created_ms AND file.sequence NOTNULL FROM payout_files AS file
                 WHERE end_ms > created_ms ORDER BY end_ms LIMIT 1
             ) IS NOT TRUE"
        );
        let read_reference = |row: &Row<'_>| row.parse_column("reference");
        let cause = "a file of another console or of a lost database may have the payout";
        query_rows(connection, &sql, [start_ms, end_ms], read_reference)?
            .into_iter()
            .try_for_each(|reference| self.reopen_payout(connection, reference, cause))
    }

    /// Makes the completed payout of `reference` uncertain. Its row stays, and the settlement updates it.
    pub fn reopen_payout(&self, connection: &Connection, reference: PaymentReference, cause: &str) -> Result<()> {
        let sql = "INSERT INTO open_payouts
                       (sequence, reference, amount, beneficiary, maker, checker, request_number, created_ms,
                        operation_id, is_uncertain)
                   SELECT sequence, reference, amount, beneficiary, maker, checker, request_number, created_ms, ?, TRUE
                   FROM payouts WHERE sequence = ?";
        let operation_id = self.derive_payout_id(reference).to_string();
        // A restart of the ledger removes a lost note that only another database has submitted.
        connection.execute("INSERT OR IGNORE INTO operations (operation_id) VALUES (?)", [&operation_id])?;
        connection.prepare_cached(sql)?.execute((operation_id, reference.sequence.0))?;
        self.audit_log.get_audit_writer().log_console_action(connection, "reopen_payout", reference, cause)
    }
}
