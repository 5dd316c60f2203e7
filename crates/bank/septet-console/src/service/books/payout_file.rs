//! The payouts of a past period as a pain.001 file.
//!
//! A payout is recorded once, at the time of the newest block that the console has seen. The periods of consecutive
//! files thus have each payout once. A payout is uncertain if a restore has lost it, or if another database has exported
//! its period or settled it. It is recorded again only if a checker finds that it was not sent.

use rusqlite::{Connection, Row};
use septet_books::{DebtorAccount, PayoutFile, PayoutInstruction};

use super::Books;
use crate::{
    ErrorCode, Result,
    error::require,
    model::PayoutFileQuery,
    service::{ExportedFile, Officer, Permission, transfers::FILE_PAYOUT_CONDITION},
    storage::{RowExt as _, query_rows},
    time::{MAX_TIME_MS, format_time_with_seconds, get_block_time_ms},
};

const MAX_PAYOUT_COUNT: usize = 1_000_000;

fn read_instruction(row: &Row<'_>) -> rusqlite::Result<PayoutInstruction> {
    Ok(PayoutInstruction {
        reference: row.parse_column("reference")?,
        amount: row.parse_column("amount")?,
        beneficiary: row.parse_column("beneficiary")?,
    })
}

fn format_period(start_ms: u64, end_ms: u64) -> String {
    [start_ms, end_ms].map(format_time_with_seconds).join(" to ")
}

/// Fails if the period overlaps that of another file, whose payouts would be paid twice.
fn check_no_overlap(connection: &Connection, start_ms: u64, end_ms: u64) -> Result<()> {
    let sql = "SELECT start_ms, end_ms FROM payout_files
               WHERE end_ms > ?1 AND start_ms < ?2 AND (start_ms, end_ms) != (?1, ?2) ORDER BY end_ms DESC LIMIT 1";
    if let Some((other_start_ms, other_end_ms)) =
        query_rows(connection, sql, [start_ms, end_ms], |row| row.try_into())?.pop()
    {
        return Err(ErrorCode::Conflict.with_message(format_args!(
            "the period overlaps that of the file from {} (start_ms {other_start_ms}, end_ms {other_end_ms}); if \
             your payment system lacks that file, download it with exactly its period; then start where it ends",
            format_period(other_start_ms, other_end_ms)
        )));
    }
    Ok(())
}

/// Stores the period of a file, and returns whether the console has read its anchor. Otherwise it requests one.
fn store_period(connection: &Connection, start_ms: u64, end_ms: u64) -> Result<bool> {
    let sql = "INSERT INTO payout_files (start_ms, end_ms) VALUES (?, ?)
               ON CONFLICT DO UPDATE SET needs_anchor = needs_anchor OR sequence ISNULL RETURNING NOT needs_anchor";
    Ok(connection.query_one(sql, [start_ms, end_ms], |row| row.get(0))?)
}

/// Fails while a payout of the period may still be returned. With the payout, the file could pay what the customer
/// gets back, and without it, no file would pay it after a rejection of the return.
fn check_no_open_return(connection: &Connection, start_ms: u64, end_ms: u64) -> Result<()> {
    let sql = "SELECT reference FROM payouts
               WHERE created_ms >= ? AND created_ms < ? AND file_note_count NOTNULL AND +reference IN (
                   SELECT reference FROM transfer_requests WHERE kind = 'return'
                   UNION ALL SELECT reference FROM returns WHERE NOT is_effective
               ) LIMIT 1";
    let reference: Option<String> = query_rows(connection, sql, [start_ms, end_ms], |row| row.get(0))?.pop();
    let Some(reference) = reference else { return Ok(()) };
    Err(ErrorCode::Conflict.with_message(format_args!(
        "the return of withdrawal {reference}, whose payout is in this period, waits for a checker or for the ledger; \
         export the file once that return is credited or rejected"
    )))
}

impl Books {
    /// Lists the period's payouts, and reopens each that another database has settled or returned.
    fn list_instructions(&self, connection: &Connection, start_ms: u64, end_ms: u64) -> Result<Vec<PayoutInstruction>> {
        check_no_open_return(connection, start_ms, end_ms)?;
        let sql = &format!(
            "SELECT reference, amount, beneficiary, file_note_count FROM payouts WHERE {FILE_PAYOUT_CONDITION}
             ORDER BY created_ms, payout_number LIMIT ?3"
        );
        let read_row = |row: &Row<'_>| Ok((row.get("file_note_count")?, read_instruction(row)?));
        let rows = query_rows(connection, sql, (start_ms, end_ms, MAX_PAYOUT_COUNT + 1), read_row)?;
        require!(rows.len() <= MAX_PAYOUT_COUNT, TooLarge, "the period has over {MAX_PAYOUT_COUNT} payouts");
        let mut instructions = Vec::new();
        for (note_count, instruction) in rows {
            let reference = instruction.reference;
            if self.transfers.has_later_note(connection, reference, note_count)? {
                let cause = "another console or a lost database has settled or returned the withdrawal";
                self.transfers.reopen_payout(connection, reference, cause)?;
            } else {
                instructions.push(instruction);
            }
        }
        Ok(instructions)
    }

    pub async fn export_payouts(&self, officer: &Officer, query: &PayoutFileQuery) -> Result<ExportedFile> {
        officer.check_permission(Permission::ExportPayouts)?;
        let debtor_account: DebtorAccount =
            query.debtor_account.parse().map_err(|error| ErrorCode::InvalidInput.with_message(error))?;
        let [start_ms, end_ms] = [query.start_ms, query.end_ms].map(|time_ms| time_ms.min(MAX_TIME_MS));
        let period = format_period(start_ms, end_ms);
        require!(start_ms < end_ms, InvalidInput, "the period from {period} is empty");
        self.operations.read_current_actions().await?;
        require!(
            end_ms <= get_block_time_ms(),
            Conflict,
            "the period from {period} can still get payouts, because the ledger has only reached {}",
            format_time_with_seconds(get_block_time_ms())
        );
        // The write lock waits for a payout that has taken its time, and is not stored yet. The inner error commits the
        // reopened payouts.
        let create_file = |connection: &Connection| {
            check_no_overlap(connection, start_ms, end_ms)?;
            let instructions = self.list_instructions(connection, start_ms, end_ms)?;
            if instructions.is_empty() {
                let advice = match self.directory.config.console.pays_by_file {
                    true => "a checker must first settle any uncertain payouts, which are listed under Withdrawals",
                    false => "the console's pays_by_file is not set",
                };
                let message = format!("no payout from {period} is to be paid by file; {advice}");
                return Ok(Err(ErrorCode::NotFound.with_message(message)));
            }
            if !store_period(connection, start_ms, end_ms)? {
                return Ok(Ok(None));
            }
            let file = PayoutFile {
                ledger_id: self.genesis.get_ledger_id(),
                currency: self.genesis.currency.clone(),
                bank: self.bank,
                bank_name: self.banks.get_bank_name(self.bank).into(),
                debtor_account: debtor_account.clone(),
                start_ms,
                end_ms,
                instructions,
            };
            let total = self.genesis.currency.format_amount(file.compute_total());
            let detail = format!("{} payouts of {total}, from {period}", file.instructions.len());
            self.audit_log.log_officer_action(connection, officer, "export_payouts", file.compute_id(), detail)?;
            Ok(Ok(Some(file)))
        };
        let mut file = self.storage.records.write(create_file)??;
        if file.is_none() && self.audit_log.anchor_revocations().await {
            self.operations.read_current_actions().await?;
            file = self.storage.records.write(create_file)??;
        }
        let file = file.ok_or_else(|| {
            ErrorCode::Unavailable.with_message(format_args!(
                "the ledger has not noted the period from {period} yet; repeat the request with the same period"
            ))
        })?;
        Ok(ExportedFile {
            name: format!("{}.xml", file.compute_id()),
            media_type: "application/xml",
            write_content: Box::new(move |output| Ok(file.write_pain001(output)?)),
        })
    }
}
