//! Keeps the periods of payout files in anchors, so that two databases never put one payout into two files.
//!
//! A file has the payouts that no other file had, and its anchor fixes them. A console releases the file only after it
//! has read that anchor back from the ledger, and so every earlier anchor and note too. Whatever shows that another
//! database may have paid a payout, or that its file may not have arrived, makes the payout uncertain: no further file
//! has it until a checker finds that it was not sent.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension as _, Params, Row};
use septet_books::PayoutFile;
use septet_crypto::{Digest, decode, encode};
use septet_ledger::{BankAction, LedgerEntry, PaymentReference};

use super::{Transfers, get_noted_withdrawal, payout_notes::is_settlement_note};
use crate::{
    Result,
    storage::{RowExt as _, query_rows},
    time::{MAX_TIME_MS, format_time_with_seconds, record_block_time},
};

/// Distinguishes the period of a file from the other contents of an anchor.
const PERIOD_TAG: [u8; 4] = *b"pay1";
/// Marks a requested period that had no payout, and that overlaps another database's file.
const EMPTY_PERIOD_TAG: [u8; 4] = *b"pay0";

const LATER_NOTE_CAUSE: &str = "another console or a lost database has settled or returned the withdrawal";

/// Selects the payouts that wait for a file, or for the anchor of one that nobody has got.
const UNEXPORTED_CONDITION: &str = "(file_end_ms ISNULL OR file_end_ms IN (
    SELECT end_ms FROM payout_files WHERE sequence ISNULL AND NOT is_released))";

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
        let sql = "SELECT start_ms, end_ms, file_id, payout_count > 0 FROM payout_files WHERE needs_anchor LIMIT 1";
        let row = connection.prepare_cached(sql)?.query_one((), |row| row.try_into()).optional()?;
        Ok(row.map(|(start_ms, end_ms, file_id, has_payouts)| Self {
            tag: if has_payouts { PERIOD_TAG } else { EMPTY_PERIOD_TAG },
            start_ms,
            end_ms,
            file_id,
        }))
    }

    pub fn mark_anchored(&self, connection: &Connection) -> rusqlite::Result<usize> {
        let sql = "UPDATE payout_files SET needs_anchor = FALSE WHERE end_ms = ? AND file_id = ?";
        connection.execute(sql, (self.end_ms, self.file_id))
    }

    pub fn to_digest(&self) -> Digest {
        Digest(encode(self).try_into().expect("the fields have 32 bytes"))
    }
}

pub(crate) fn format_period(start_ms: u64, end_ms: u64) -> String {
    [start_ms, end_ms].map(format_time_with_seconds).join(" to ")
}

impl Transfers {
    /// Returns the `MsgId` of the file with this period.
    pub fn derive_message_id(&self, start_ms: u64, end_ms: u64) -> String {
        PayoutFile::derive_id(self.genesis.get_ledger_id(), self.bank, start_ms, end_ms)
    }

    pub fn describe_file(&self, start_ms: u64, end_ms: u64) -> String {
        format!("{} ({})", self.derive_message_id(start_ms, end_ms), format_period(start_ms, end_ms))
    }

    /// Marks the files that release 0.4.0 has released, and with how many payouts, which only its audit log shows.
    pub fn mark_released_files(&self) -> Result<()> {
        self.storage.records.write(|connection| {
            let sql = "SELECT start_ms, end_ms FROM payout_files WHERE NOT is_released AND debtor_account ISNULL";
            let periods: Vec<(u64, u64)> = query_rows(connection, sql, (), |row| row.try_into())?;
            if periods.is_empty() {
                return Ok(());
            }
            let sql = "SELECT subject, max(CAST(detail AS INTEGER)) FROM audit_log WHERE action = 'export_payouts'
                       GROUP BY subject";
            let payout_counts: HashMap<String, u64> =
                query_rows(connection, sql, (), |row| <(String, u64)>::try_from(row))?.into_iter().collect();
            for (start_ms, end_ms) in periods {
                if let Some(payout_count) = payout_counts.get(&self.derive_message_id(start_ms, end_ms)) {
                    let sql = "UPDATE payout_files SET is_released = TRUE, payout_count = ? WHERE end_ms = ?";
                    connection.execute(sql, (payout_count, end_ms))?;
                }
            }
            Ok(())
        })
    }

    /// Reopens the payouts that release 0.4.0 has left in gaps between its files. Later releases leave none.
    pub fn reopen_skipped_payouts(&self, connection: &Connection) -> Result<()> {
        let condition = "file_end_ms ISNULL AND created_ms < (SELECT max(end_ms) FROM payout_files)";
        let cause = "release 0.4.0 left the payout between two files, so it may have been paid in another way";
        self.reopen_file_payouts(connection, condition, (), cause)
    }

    /// Records the period that the `encoding` of the anchor in `entry` has, if any.
    pub fn apply_file_period(&self, connection: &Connection, encoding: Digest, entry: LedgerEntry) -> Result<()> {
        let AnchoredPeriod { tag, start_ms, end_ms, file_id } = decode(&encoding.0).map_err(anyhow::Error::from)?;
        if ![PERIOD_TAG, EMPTY_PERIOD_TAG].contains(&tag) || start_ms.max(end_ms) > MAX_TIME_MS {
            return Ok(());
        }
        let sql = "UPDATE payout_files SET sequence = ?, needs_anchor = FALSE WHERE end_ms = ? AND file_id = ?";
        if connection.execute(sql, (entry.sequence.0, end_ms, file_id))? > 0 {
            return Ok(());
        }
        // A payout that this console records from now on must be after the period.
        record_block_time(entry.time_ms);
        let period = format_period(start_ms, end_ms);
        // A treasurer whose payment system had one of this database's files would have started after it. That file
        // can have payouts from before its requested period, which it has taken from a gap or from a replaced file.
        let condition = format!(
            "file_end_ms IN (SELECT end_ms FROM payout_files WHERE end_ms > ?1 AND start_ms < ?2)
             AND NOT {UNEXPORTED_CONDITION}"
        );
        let cause = format!("another console was asked for {period}, so the payout's file may not have arrived");
        self.reopen_file_payouts(connection, &condition, [start_ms, end_ms], &cause)?;
        if tag == EMPTY_PERIOD_TAG {
            return Ok(());
        }
        let sql = "INSERT OR IGNORE INTO foreign_payout_files (file_id, start_ms, end_ms) VALUES (?, ?, ?)";
        connection.execute(sql, (file_id, start_ms, end_ms))?;
        let file = self.describe_file(start_ms, end_ms);
        let cause = format!("the file {file} of another console or of a lost database may have the payout");
        self.reopen_file_payouts(connection, "created_ms >= ? AND created_ms < ?", [start_ms, end_ms], &cause)
    }

    /// Reopens the payouts before `end_ms` that none of this database's files has, because an anchor is lost or unreadable.
    pub fn reopen_unexported_payouts(&self, connection: &Connection, end_ms: u64) -> Result<()> {
        let cause = "a file of another console or of a lost database may have the payout";
        self.reopen_file_payouts(connection, &format!("created_ms < ? AND {UNEXPORTED_CONDITION}"), [end_ms], cause)
    }

    fn reopen_file_payouts(
        &self,
        connection: &Connection,
        condition: &str,
        values: impl Params,
        cause: &str,
    ) -> Result<()> {
        let sql = format!("SELECT reference FROM file_payouts WHERE {condition}");
        query_rows(connection, &sql, values, |row| row.parse_column("reference"))?
            .into_iter()
            .try_for_each(|reference| self.reopen_payout(connection, reference, cause))
    }

    /// Reopens each payout of the file with `file_end_ms`, or of no file, that another database has settled or returned.
    pub fn reopen_superseded_payouts(&self, connection: &Connection, file_end_ms: Option<u64>) -> Result<()> {
        let sql = "SELECT reference, file_note_count FROM file_payouts WHERE file_end_ms IS ? AND +reference NOT IN (
                       SELECT reference FROM returns WHERE NOT is_effective)";
        let read_row = |row: &Row<'_>| Ok((row.parse_column("reference")?, row.get("file_note_count")?));
        for (reference, note_count) in query_rows(connection, sql, [file_end_ms], read_row)? {
            if self.has_later_note(connection, reference, note_count)? {
                self.reopen_payout(connection, reference, LATER_NOTE_CAUSE)?;
            }
        }
        Ok(())
    }

    /// Reopens the completed payout that `note` supersedes, which another database has committed.
    ///
    /// A payout that this database has paid by hand stays complete, unless the other one has left it to a file.
    pub fn apply_foreign_note(&self, connection: &Connection, note: &BankAction) -> Result<()> {
        let Some(sequence) = get_noted_withdrawal(note) else { return Ok(()) };
        let sql = "SELECT reference, file_note_count FROM payouts
                   WHERE sequence = ?1 AND NOT is_returned AND NOT EXISTS (SELECT 1 FROM open_payouts WHERE sequence = ?1)";
        let read_row = |row: &Row<'_>| Ok((row.parse_column("reference")?, row.get("file_note_count")?));
        let Some((reference, note_count)) = query_rows(connection, sql, [sequence.0], read_row)?.pop() else {
            return Ok(());
        };
        let is_superseded = match note_count {
            Some(note_count) => self.has_later_note(connection, reference, note_count)?,
            None => self.directory.config.console.pays_by_file && is_settlement_note(note),
        };
        if is_superseded { self.reopen_payout(connection, reference, LATER_NOTE_CAUSE) } else { Ok(()) }
    }

    /// Makes the completed payout of `reference` uncertain. Its row stays, and the settlement updates it.
    fn reopen_payout(&self, connection: &Connection, reference: PaymentReference, cause: &str) -> Result<()> {
        let sql = "INSERT INTO open_payouts
                       (sequence, reference, amount, beneficiary, maker, checker, request_number, created_ms,
                        operation_id, is_uncertain)
                   SELECT sequence, reference, amount, beneficiary, maker, checker, request_number, created_ms, ?, TRUE
                   FROM payouts WHERE sequence = ?";
        let operation_id = self.derive_payout_id(reference).to_string();
        // A restart of the ledger removes a lost note that only another database has submitted.
        connection.execute("INSERT OR IGNORE INTO operations (operation_id) VALUES (?)", [&operation_id])?;
        connection.prepare_cached(sql)?.execute((operation_id, reference.sequence.0))?;
        // Until its anchor, a file can still lose a payout.
        let sql = "UPDATE payout_files SET payout_count = payout_count - 1
                   WHERE end_ms = (SELECT file_end_ms FROM payouts WHERE sequence = ?) AND sequence ISNULL AND NOT is_released";
        if connection.prepare_cached(sql)?.execute([reference.sequence.0])? > 0 {
            connection.execute("UPDATE payouts SET file_end_ms = NULL WHERE sequence = ?", [reference.sequence.0])?;
        }
        self.audit_log.get_audit_writer().log_console_action(connection, "reopen_payout", reference, cause)
    }
}
