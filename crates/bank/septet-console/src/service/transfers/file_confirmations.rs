//! Tells an officer who returns a payout, or settles it as not sent, which payout files can still pay it.
//!
//! The officer confirms with the `MsgId` of the newest of them. The console compares it again after the note of the
//! return or the settlement has committed, because a file that is anchored after that note lacks the payout.

use rusqlite::{Connection, OptionalExtension as _};
use septet_ledger::PaymentReference;

use super::Transfers;
use crate::{ErrorCode, Result, model::UNKNOWN_TEXT, storage::query_rows};

/// The files that have a payout, or may have it.
pub(crate) struct PayingFiles {
    /// The `MsgId` of the newest one.
    pub message_id: String,
    /// A clause that names them.
    pub description: String,
}

impl Transfers {
    pub(super) fn find_paying_files(
        &self,
        connection: &Connection,
        reference: PaymentReference,
    ) -> Result<Option<PayingFiles>> {
        let values = (reference.sequence.0.to_string(), reference.to_string());
        let sql = "SELECT start_ms, end_ms FROM payouts JOIN payout_files ON end_ms = file_end_ms
                   WHERE payouts.sequence = ? AND reference = ?";
        let mut periods: Vec<(u64, u64)> = query_rows(connection, sql, values.clone(), |row| row.try_into())?;
        let own_count = periods.len();
        // Another database may have recorded the payout at any later time. One that a checker found sent has no payer.
        let sql = "SELECT start_ms, end_ms FROM foreign_payout_files WHERE end_ms > (
                       SELECT created_ms FROM open_payouts WHERE sequence = ?1 AND reference = ?2 AND is_uncertain
                       UNION ALL SELECT created_ms FROM payouts WHERE sequence = ?1 AND reference = ?2 AND payer = ?3
                   ) ORDER BY file_number";
        let values = (values.0, values.1, UNKNOWN_TEXT);
        periods.extend(query_rows(connection, sql, values, |row| <(u64, u64)>::try_from(row))?);
        let describe_file = |&(start_ms, end_ms): &(u64, u64)| self.describe_file(start_ms, end_ms);
        let description = match &periods[..] {
            [] => return Ok(None),
            [period] if own_count == 1 => format!("the payout file {} has this payout", describe_file(period)),
            [period] => format!("the payout file {} of another console may have this payout", describe_file(period)),
            [first, .., last] => format!(
                "any of {} payout files may have this payout, of which the first is {} and the last is {}",
                periods.len(),
                describe_file(first),
                describe_file(last)
            ),
        };
        let (start_ms, end_ms) = periods[periods.len() - 1];
        Ok(Some(PayingFiles { message_id: self.derive_message_id(start_ms, end_ms), description }))
    }

    pub fn read_paying_files(&self, reference: PaymentReference) -> Result<Option<PayingFiles>> {
        self.storage.records.read(|connection| self.find_paying_files(connection, reference))
    }

    /// Fails if a file can pay `reference`, unless `unpaid_file` is the `MsgId` of the newest such file.
    pub(super) fn check_unpaid_file(
        &self,
        connection: &Connection,
        reference: PaymentReference,
        unpaid_file: Option<&str>,
    ) -> Result<()> {
        let files = self.find_paying_files(connection, reference)?;
        let Some(PayingFiles { message_id, description }) =
            files.filter(|files| unpaid_file != Some(&files.message_id))
        else {
            return Ok(());
        };
        Err(ErrorCode::Conflict.with_message(format_args!(
            "{description}, so withdrawal {reference} could be paid twice; if your payment system will never execute \
             that payment, or the money has come back, tick the box, or pass --unpaid-file {message_id}"
        )))
    }

    /// Fails if a file can pay `reference` that the maker of its return has not ruled out.
    pub(super) fn check_return_confirmation(&self, connection: &Connection, reference: PaymentReference) -> Result<()> {
        let Some(files) = self.find_paying_files(connection, reference)? else { return Ok(()) };
        let sql = "SELECT message_id FROM unpaid_file_confirmations WHERE reference = ?";
        if connection.query_one(sql, [reference.to_string()], |row| row.get(0)).optional()? == Some(files.message_id) {
            return Ok(());
        }
        Err(ErrorCode::AlreadyPaidOut.with_message(format_args!(
            "nothing was returned, because {}, which the maker has not ruled out; if your payment system will never \
             execute that payment, a maker enters the return of withdrawal {reference} again",
            files.description
        )))
    }
}
