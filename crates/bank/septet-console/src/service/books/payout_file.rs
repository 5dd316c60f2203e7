//! The payouts that no file has yet, as a pain.001 file.
//!
//! A new file takes every such payout that was recorded before its end, so no choice of periods leaves one out. Each
//! payout stores its file, and a file is released again only with exactly the same payouts.

use rusqlite::{Connection, Row};
use septet_books::{DebtorAccount, PayoutFile, PayoutInstruction};

use super::Books;
use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    model::PayoutFileQuery,
    service::{ExportedFile, Officer, Permission, transfers::format_period},
    storage::{RowExt as _, query_rows},
    time::{MAX_TIME_MS, format_time_with_seconds, get_block_time_ms},
};

const MAX_PAYOUT_COUNT: usize = 1_000_000;

/// Selects the files that still pay a payout.
const PAYING_CONDITION: &str = "EXISTS (SELECT 1 FROM file_payouts WHERE file_end_ms = end_ms)";

/// What a treasurer must know to request the next file.
pub(crate) struct PayoutFileStatus {
    /// The end of the newest file that any console of the bank may have released.
    pub last_end_ms: Option<u64>,
    /// The number of payouts that wait for a file.
    pub waiting_count: usize,
}

struct StoredFile {
    requested_start_ms: u64,
    start_ms: u64,
    end_ms: u64,
    payout_count: usize,
    debtor_account: Option<String>,
}

fn read_file(row: &Row<'_>) -> rusqlite::Result<StoredFile> {
    Ok(StoredFile {
        requested_start_ms: row.get("requested_start_ms")?,
        start_ms: row.get("start_ms")?,
        end_ms: row.get("end_ms")?,
        payout_count: row.get("payout_count")?,
        debtor_account: row.get("debtor_account")?,
    })
}

fn read_instruction(row: &Row<'_>) -> rusqlite::Result<PayoutInstruction> {
    Ok(PayoutInstruction {
        reference: row.parse_column("reference")?,
        amount: row.parse_column("amount")?,
        beneficiary: row.parse_column("beneficiary")?,
    })
}

fn find_file(connection: &Connection, end_ms: u64) -> Result<Option<StoredFile>> {
    Ok(query_rows(connection, "SELECT * FROM payout_files WHERE end_ms = ?", [end_ms], read_file)?.pop())
}

/// Returns whether the console has read the anchor of the file with `end_ms`. Otherwise it requests one.
fn request_anchor(connection: &Connection, end_ms: u64) -> Result<bool> {
    let sql = "UPDATE payout_files SET needs_anchor = needs_anchor OR sequence ISNULL WHERE end_ms = ?
               RETURNING NOT needs_anchor";
    Ok(connection.query_one(sql, [end_ms], |row| row.get(0))?)
}

/// Fails while a payout of the file with `end_ms` may still be returned, since the customer could then get both.
fn check_no_open_return(connection: &Connection, end_ms: u64) -> Result<()> {
    let sql = "SELECT reference FROM file_payouts WHERE file_end_ms = ? AND +reference IN (
                   SELECT reference FROM transfer_requests WHERE kind = 'return'
                   UNION ALL SELECT reference FROM returns WHERE NOT is_effective
               ) LIMIT 1";
    let reference: Option<String> = query_rows(connection, sql, [end_ms], |row| row.get(0))?.pop();
    let Some(reference) = reference else { return Ok(()) };
    Err(ErrorCode::Conflict.with_message(format_args!(
        "the return of withdrawal {reference}, whose payout is in this period, waits for a checker or for the ledger; \
         export the file once that return is credited or rejected"
    )))
}

impl Books {
    pub fn get_payout_file_status(&self, officer: &Officer) -> Result<PayoutFileStatus> {
        officer.check_permission(Permission::ExportPayouts)?;
        let sql = "SELECT (SELECT max(end_ms) FROM (SELECT end_ms FROM payout_files WHERE is_released
                                                    UNION ALL SELECT end_ms FROM foreign_payout_files)),
                          (SELECT count(*) FROM file_payouts WHERE file_end_ms ISNULL)";
        let (last_end_ms, waiting_count) =
            self.storage.records.read(|connection| Ok(connection.query_one(sql, (), |row| row.try_into())?))?;
        Ok(PayoutFileStatus { last_end_ms, waiting_count })
    }

    /// Returns a refusal that names `file`, and says how to replace it.
    fn create_file_conflict(&self, file: &StoredFile, cause: &str) -> ConsoleError {
        let StoredFile { start_ms, end_ms, .. } = *file;
        ErrorCode::Conflict.with_message(format_args!(
            "the file {}, with start_ms {start_ms} and end_ms {end_ms}, {cause}; if your payment system will never \
             execute it, request a later end with `septet books payout-file --replace {}`",
            self.transfers.describe_file(start_ms, end_ms),
            self.transfers.derive_message_id(start_ms, end_ms)
        ))
    }

    /// Fails if the period overlaps a file, or if a file was never released. The payment system may lack either.
    fn check_earlier_files(&self, connection: &Connection, start_ms: u64, end_ms: u64) -> Result<()> {
        for (condition, cause) in [
            (
                "end_ms > ?1 AND requested_start_ms < ?2",
                "overlaps the requested period; if your payment system lacks it, ",
            ),
            ("NOT is_released AND ?1 < ?2", "was requested and never downloaded; "),
        ] {
            let sql = format!(
                "SELECT * FROM payout_files WHERE {condition} AND {PAYING_CONDITION} ORDER BY end_ms DESC LIMIT 1"
            );
            if let Some(file) = query_rows(connection, &sql, [start_ms, end_ms], read_file)?.pop() {
                let cause = format!("{cause}download it with exactly its period, and then start where it ends");
                return Err(self.create_file_conflict(&file, &cause));
            }
        }
        Ok(())
    }

    /// Lets the payouts of the file with `message_id` wait for a file again, which ends at `end_ms`.
    ///
    /// A stored file takes no further payouts, so a request with its end can only repeat a replacement.
    fn cancel_file(&self, connection: &Connection, officer: &Officer, message_id: &str, end_ms: u64) -> Result<()> {
        let files = query_rows(connection, "SELECT * FROM payout_files WHERE payout_count > 0", (), read_file)?;
        let file = files.iter().find(|file| self.transfers.derive_message_id(file.start_ms, file.end_ms) == message_id);
        let file = file.ok_or_else(|| {
            ErrorCode::InvalidInput
                .with_message(format_args!("replace is {message_id:?}, which is no file of this console"))
        })?;
        let period = format_period(file.start_ms, file.end_ms);
        require!(end_ms > file.end_ms, InvalidInput, "the replacement must end after the replaced file, from {period}");
        if find_file(connection, end_ms)?.is_some() {
            require!(
                !connection.prepare("SELECT 1 FROM file_payouts WHERE file_end_ms = ?")?.exists([file.end_ms])?,
                Conflict,
                "{message_id} was not replaced, because a file with end_ms {end_ms} was already requested without its \
                 payouts; request a later end"
            );
            return Ok(());
        }
        require!(
            connection
                .prepare("SELECT 1 FROM payouts WHERE file_end_ms = ? AND file_note_count NOTNULL AND NOT is_returned")?
                .exists([file.end_ms])?,
            Conflict,
            "{message_id} has no payouts left, because they are returned, settled or in its replacement; name that \
             replacement if your payment system will never execute it either, or omit --replace"
        );
        let sql = "UPDATE payouts SET file_end_ms = NULL
                   WHERE payout_number IN (SELECT payout_number FROM file_payouts WHERE file_end_ms = ?)";
        let detail = format!("{} payouts, from {period}", connection.execute(sql, [file.end_ms])?);
        self.audit_log.log_officer_action(connection, officer, "replace_payout_file", message_id, detail)
    }

    /// Stores the file of `query` with its payouts, unless it is stored. An empty one is stored only for its anchor.
    fn store_file(&self, connection: &Connection, officer: &Officer, query: &PayoutFileQuery) -> Result<()> {
        let PayoutFileQuery { start_ms, end_ms, .. } = *query;
        let stored = find_file(connection, end_ms)?;
        let is_repeat =
            stored.as_ref().is_some_and(|file| [file.requested_start_ms, file.start_ms].contains(&start_ms));
        if let Some(message_id) = &query.replace {
            self.cancel_file(connection, officer, message_id, end_ms)?;
        }
        match stored {
            Some(_) if is_repeat => return Ok(()),
            Some(file) if file.payout_count > 0 => {
                return Err(self.create_file_conflict(&file, "has the requested end and another start"));
            }
            _ => connection.execute("DELETE FROM payout_files WHERE end_ms = ?", [end_ms])?,
        };
        self.check_earlier_files(connection, start_ms, end_ms)?;
        self.transfers.reopen_superseded_payouts(connection, None)?;
        let sql = "UPDATE payouts SET file_end_ms = ?1 WHERE payout_number IN (
                       SELECT payout_number FROM file_payouts WHERE file_end_ms ISNULL AND created_ms < ?1)";
        let payout_count = connection.execute(sql, [end_ms])?;
        require!(payout_count <= MAX_PAYOUT_COUNT, TooLarge, "the period has over {MAX_PAYOUT_COUNT} payouts");
        check_no_open_return(connection, end_ms)?;
        let sql = "INSERT INTO payout_files (requested_start_ms, start_ms, end_ms, payout_count, debtor_account)
                   SELECT ?1, min(?1, coalesce((SELECT min(created_ms) FROM file_payouts WHERE file_end_ms = ?2), ?1)),
                          ?2, ?3, ?4
                   WHERE ?3 > 0 OR EXISTS (SELECT 1 FROM foreign_payout_files WHERE end_ms > ?1 AND start_ms < ?2)";
        Ok(connection.execute(sql, (start_ms, end_ms, payout_count, &query.debtor_account)).map(drop)?)
    }

    fn create_empty_period_error(&self, connection: &Connection, query: &PayoutFileQuery) -> Result<ConsoleError> {
        let has_uncertain_payouts = connection.prepare("SELECT 1 FROM open_payouts WHERE is_uncertain")?.exists(())?;
        let advice = match (self.directory.config.console.pays_by_file, has_uncertain_payouts) {
            (false, _) => "; the console's pays_by_file is not set",
            (true, true) => "; a checker must first settle the uncertain payouts, which are listed under Withdrawals",
            (true, false) => "",
        };
        let period = format_period(query.start_ms, query.end_ms);
        Ok(ErrorCode::NotFound.with_message(format_args!("no payout from {period} is to be paid by file{advice}")))
    }

    /// Returns the stored file of `query`, or `None` until the console has read its anchor.
    ///
    /// The inner error commits the reopened payouts.
    fn release_file(
        &self,
        connection: &Connection,
        officer: &Officer,
        query: &PayoutFileQuery,
        debtor_account: &DebtorAccount,
    ) -> Result<Result<Option<PayoutFile>>> {
        let Some(stored) = find_file(connection, query.end_ms)? else {
            return self.create_empty_period_error(connection, query).map(Err);
        };
        let StoredFile { start_ms, end_ms, payout_count, .. } = stored;
        if !request_anchor(connection, end_ms)? {
            return Ok(Ok(None));
        }
        self.transfers.reopen_superseded_payouts(connection, Some(end_ms))?;
        let sql = "SELECT reference, amount, beneficiary FROM file_payouts WHERE file_end_ms = ?
                   ORDER BY created_ms, payout_number";
        let instructions = query_rows(connection, sql, [end_ms], read_instruction)?;
        if instructions.is_empty() {
            return self.create_empty_period_error(connection, query).map(Err);
        }
        if instructions.len() != payout_count {
            let cause = format!(
                "is not released again, because {} of its {payout_count} payouts are returned, settled or uncertain",
                payout_count - instructions.len()
            );
            return Ok(Err(self.create_file_conflict(&stored, &cause)));
        }
        if let Some(account) = stored.debtor_account.as_ref().filter(|&account| *account != query.debtor_account) {
            return Ok(Err(self.create_file_conflict(&stored, &format!("debits the account {account}"))));
        }
        check_no_open_return(connection, end_ms)?;
        let sql = "UPDATE payout_files SET is_released = TRUE, debtor_account = ? WHERE end_ms = ?";
        connection.execute(sql, (&query.debtor_account, end_ms))?;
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
        let detail = format!("{payout_count} payouts of {total}, from {}", format_period(start_ms, end_ms));
        self.audit_log.log_officer_action(connection, officer, "export_payouts", file.compute_id(), detail)?;
        Ok(Ok(Some(file)))
    }

    pub async fn export_payouts(&self, officer: &Officer, query: &PayoutFileQuery) -> Result<ExportedFile> {
        officer.check_permission(Permission::ExportPayouts)?;
        let debtor_account: DebtorAccount =
            query.debtor_account.parse().map_err(|error| ErrorCode::InvalidInput.with_message(error))?;
        let [start_ms, end_ms] = [query.start_ms, query.end_ms].map(|time_ms| time_ms.min(MAX_TIME_MS));
        let query = &PayoutFileQuery { start_ms, end_ms, debtor_account: debtor_account.to_string(), ..query.clone() };
        let period = format_period(start_ms, end_ms);
        require!(start_ms < end_ms, InvalidInput, "the period from {period} is empty");
        self.operations.read_current_actions().await?;
        require!(
            end_ms <= get_block_time_ms(),
            Conflict,
            "the period from {period} can still get payouts, because the ledger has only reached {}",
            format_time_with_seconds(get_block_time_ms())
        );
        // The write lock waits for a payout that has taken its time, and is not stored yet.
        let export_file = |connection: &Connection| {
            self.store_file(connection, officer, query)?;
            self.release_file(connection, officer, query, &debtor_account)
        };
        let mut file = self.storage.records.write(export_file)??;
        if file.is_none() && self.audit_log.anchor_revocations().await {
            self.operations.read_current_actions().await?;
            file = self.storage.records.write(export_file)??;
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
