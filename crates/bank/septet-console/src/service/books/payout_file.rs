//! The payouts of a past period as a pain.001 file.
//!
//! A payout is recorded once, at a time that is not before the newest block that the console has seen. The periods of
//! consecutive files thus have each payout once. After a restore, a lost payout is uncertain, and is recorded again only
//! if a checker finds that it was not sent.

use rusqlite::Row;
use septet_books::{PayoutFile, PayoutInstruction};
use septet_ledger::PaymentReference;

use super::Books;
use crate::{
    ErrorCode, Result,
    error::require,
    model::{PayoutFileQuery, UNKNOWN_TEXT},
    service::{ExportedFile, Officer, Permission},
    storage::{RowExt as _, query_rows},
    time::{MAX_TIME_MS, format_time_with_seconds, get_block_time_ms},
};

const MAX_PAYOUT_COUNT: usize = 1_000_000;

fn read_instruction(row: &Row<'_>) -> rusqlite::Result<Result<PayoutInstruction>> {
    let (reference, amount): (PaymentReference, _) = (row.parse_column("reference")?, row.parse_column("amount")?);
    // Release 0.3.0 and earlier accepted any text.
    let beneficiary = row.get::<_, String>("beneficiary")?.parse().map_err(|error| {
        ErrorCode::Conflict.with_message(format_args!("the payout of {reference} cannot be exported: {error}"))
    });
    Ok(beneficiary.map(|beneficiary| PayoutInstruction { reference, amount, beneficiary }))
}

impl Books {
    pub async fn export_payouts(&self, officer: &Officer, query: &PayoutFileQuery) -> Result<ExportedFile> {
        officer.check_permission(Permission::ExportPayouts)?;
        let debtor_account =
            query.debtor_account.parse().map_err(|error| ErrorCode::InvalidInput.with_message(error))?;
        let [start_ms, end_ms] = [query.start_ms, query.end_ms].map(|time_ms| time_ms.min(MAX_TIME_MS));
        let period = [start_ms, end_ms].map(format_time_with_seconds).join(" to ");
        require!(start_ms < end_ms, InvalidInput, "the period from {period} is empty");
        self.ledger.wait_for_current_ledger().await?;
        require!(
            end_ms <= get_block_time_ms(),
            Conflict,
            "the period from {period} can still get payouts, because the ledger has only reached {}",
            format_time_with_seconds(get_block_time_ms())
        );
        // The write lock waits for a payout that has taken its time, and is not stored yet.
        let file = self.storage.records.write(|connection| {
            let sql = "SELECT reference, amount, beneficiary FROM payouts
                       WHERE created_ms >= ? AND created_ms < ? AND payer IS NOT ? AND NOT is_returned AND +sequence >= 0
                       ORDER BY created_ms, payout_number LIMIT ?";
            let rows = query_rows(connection, sql, (start_ms, end_ms, UNKNOWN_TEXT, MAX_PAYOUT_COUNT + 1), read_instruction)?;
            require!(!rows.is_empty(), NotFound, "no payout was recorded from {period}");
            require!(rows.len() <= MAX_PAYOUT_COUNT, TooLarge, "over {MAX_PAYOUT_COUNT} payouts were recorded from {period}");
            let file = PayoutFile {
                ledger_id: self.genesis.get_ledger_id(),
                currency: self.genesis.currency.clone(),
                bank: self.bank,
                bank_name: self.banks.get_bank_name(self.bank).into(),
                debtor_account,
                time_ms: end_ms,
                instructions: rows.into_iter().collect::<Result<_>>()?,
            };
            let total = self.genesis.currency.format_amount(file.compute_total());
            let detail = format!("{} payouts of {total}, from {period}", file.instructions.len());
            self.audit_log.log_officer_action(connection, officer, "export_payouts", file.compute_id(), detail)?;
            Ok(file)
        })?;
        Ok(ExportedFile {
            name: format!("{}.xml", file.compute_id()),
            media_type: "application/xml",
            write_content: Box::new(move |output| Ok(file.write_pain001(output)?)),
        })
    }
}
