//! Positions, daily statements and the list of unpaid withdrawals.

use std::{sync::Arc, time::Duration};

use rusqlite::Row;
use septet_books::{Statement, Totals};
use septet_ledger::{Checkpoint, Height, PaymentReference, WithdrawalClaim, view::ListCheckpoints};

use super::{Books, journal::list_statement_lines};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{BookReport, Day, MomentQuery, Page, PageQuery, StatementFormat, WithdrawalRecord},
    service::{ExportedFile, Officer, Permission},
    storage::{RowExt as _, Search, query_rows},
};

/// Without a quorum, a report has the newest checkpoint of this bank, whose time it states.
const CURRENT_LEDGER_TIMEOUT: Duration = Duration::from_secs(2);

fn read_withdrawal(row: &Row<'_>) -> rusqlite::Result<WithdrawalRecord> {
    let claim: Option<WithdrawalClaim> = row.parse_optional("claim")?;
    Ok(WithdrawalRecord {
        reference: row.parse_column("reference")?,
        amount: row.parse_column("amount")?,
        time_ms: row.get("time_ms")?,
        beneficiary: claim.as_ref().map(|claim| claim.beneficiary.clone()),
        claim,
    })
}

impl Books {
    async fn update_to_current_ledger(&self) -> Result<Checkpoint> {
        let _ = tokio::time::timeout(CURRENT_LEDGER_TIMEOUT, self.ledger.wait_for_current_ledger()).await;
        self.update_books().await
    }

    /// Fails unless the books are current. Call it before an answer that says what the ledger lacks.
    async fn update_to_confirmed_ledger(&self) -> Result<Checkpoint> {
        self.ledger.confirm_current_ledger().await?;
        self.update_books().await
    }

    /// Returns the last millisecond of `moment`, the totals before its day, and the totals up to it.
    async fn read_moment(&self, moment: MomentQuery) -> Result<(u64, Totals, Totals)> {
        require!(moment.day.is_none() || moment.height.is_none(), InvalidInput, "give either day or height, not both");
        let mut newest = self.update_to_current_ledger().await?;
        if moment.day.is_some_and(|day| day.select_last_time_ms(&newest).is_err())
            || moment.height > Some(newest.height.0)
        {
            newest = self.update_to_confirmed_ledger().await?;
        }
        let time_ms = match (moment.day, moment.height.map(Height)) {
            (Some(day), _) => {
                day.select_last_time_ms(&newest).map_err(|error| ErrorCode::NotFound.with_message(error))?
            }
            (_, Some(height)) => {
                let query = ListCheckpoints { first_height: height, max_count: 1 };
                let checkpoint = self.ledger.query_ledger(query).await?.pop().filter(|_| height <= newest.height);
                let cause = format!("height is {height}, but the ledger has only reached {}", newest.height);
                checkpoint.ok_or_else(|| ErrorCode::NotFound.with_message(cause))?.time_ms
            }
            _ => newest.time_ms,
        };
        self.storage.records.read(|connection| {
            let (journal, start_ms) = (self.to_journal(connection), Day::from_time_ms(time_ms).get_start_ms());
            Ok((time_ms, journal.read_totals_before(start_ms)?, journal.read_totals_before(time_ms + 1)?))
        })
    }

    pub async fn get_report(&self, officer: &Officer, moment: MomentQuery) -> Result<BookReport> {
        officer.check_permission(Permission::ViewPositions)?;
        let (time_ms, opening, closing) = self.read_moment(moment).await?;
        Ok(BookReport::new(time_ms, &opening, &closing))
    }

    pub async fn export_statement(
        self: &Arc<Self>,
        officer: &Officer,
        day: Day,
        format: StatementFormat,
    ) -> Result<ExportedFile> {
        officer.check_permission(Permission::ExportStatements)?;
        let (time_ms, opening, closing) = self.read_moment(MomentQuery { day: Some(day), height: None }).await?;
        let owner = (self.bank, self.banks.get_bank_name(self.bank));
        let statement = Statement::new(&self.genesis, owner, time_ms, &opening, &closing);
        let (extension, media_type) = match format {
            StatementFormat::Csv => ("csv", "text/csv; charset=utf-8"),
            StatementFormat::Camt053 => {
                statement.check_camt053().map_err(|error| ErrorCode::TooLarge.with_message(error))?;
                ("xml", "application/xml")
            }
        };
        self.audit_log.log_export(officer, "export_statement", day, format)?;
        let books = self.clone();
        Ok(ExportedFile {
            name: format!("statement-{day}{}.{extension}", if statement.is_final() { "" } else { "-interim" }),
            media_type,
            write_content: Box::new(move |output| {
                let lines = list_statement_lines(&books.storage.records, books.bank, day.get_start_ms()..=time_ms)?;
                Ok(match format {
                    StatementFormat::Csv => statement.write_csv(lines, output),
                    StatementFormat::Camt053 => statement.write_camt053(lines, output),
                }?)
            }),
        })
    }

    pub async fn get_withdrawal(&self, officer: &Officer, reference: PaymentReference) -> Result<WithdrawalRecord> {
        officer.check_permission(Permission::ViewWithdrawals)?;
        self.audit_log.log_view(officer, "view_withdrawal", reference, "")?;
        let sql = "SELECT * FROM withdrawals WHERE sequence = ? AND reference = ? AND bank = ?";
        let values = (reference.sequence.0.to_string(), reference.to_string(), self.bank.get());
        let find_record =
            || self.storage.records.read(|connection| query_rows(connection, sql, values.clone(), read_withdrawal));
        if find_record()?.is_empty() {
            self.update_to_confirmed_ledger().await?;
        }
        find_record()?
            .pop()
            .ok_or_else(|| ErrorCode::NotFound.with_message(format_args!("this bank pays no withdrawal {reference}")))
    }

    /// Lists the withdrawals that this bank owes, oldest first.
    pub async fn list_unpaid_withdrawals(
        &self,
        officer: &Officer,
        query: &PageQuery,
    ) -> Result<Page<WithdrawalRecord>> {
        officer.check_permission(Permission::ViewWithdrawals)?;
        self.update_to_confirmed_ledger().await?;
        self.audit_log.log_page_view(officer, "list_withdrawals", "", query)?;
        let mut search = Search::new("(SELECT *, reference AS search_text FROM withdrawals)");
        search.add_condition("closing_sequence IS NULL").add_filter("bank = ?", Some(self.bank));
        search.add_words(&query.search)?;
        self.storage.records.read(|connection| search.read_page(connection, "sequence", query, read_withdrawal))
    }
}
