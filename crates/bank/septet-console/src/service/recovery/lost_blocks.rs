//! Corrects the records that a restart of the ledger has made false by losing their blocks.
//!
//! A restart is a link of the committee chain, so the console starts again when it learns of one. Before it serves a
//! request, it looks up each record that the restart does not prove, by its id and not by its sequence number.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{Amount, Digest, OrderId, encode};
use septet_ledger::{
    BankAction, PaymentReference, Sequence,
    view::{FindOperations, OperationStatus},
};

use super::Reconciler;
use crate::{
    Result,
    model::UNKNOWN_TEXT,
    service::{
        holds::discard_balances,
        to_ledger_error,
        transfers::{get_noted_withdrawal, is_return_note},
    },
    storage::{RowExt as _, query_rows},
    time::{MAX_TIME_MS, format_time_with_seconds},
};

/// Each id of a query costs a certificate in its result.
const IDS_PER_QUERY: usize = 256;

/// Stored ids whose sequence number has changed, with the new one, or `None` if the ledger lacks the operation.
type Corrections = BTreeMap<Digest, Option<Sequence>>;

/// Returns whether the ledger has lost the operation, and the console cannot submit it again.
pub(crate) fn is_operation_lost(connection: &Connection, operation_id: Digest) -> Result<bool> {
    let sql = "SELECT 1 FROM operations WHERE operation_id = ? AND sequence ISNULL AND pending_action ISNULL";
    Ok(connection.prepare_cached(sql)?.exists([operation_id.to_string()])?)
}

impl Reconciler {
    /// Compares the records with the ledger, if it has restarted since the last call.
    pub(super) async fn reconcile_restarts(&self) -> Result<()> {
        let (committees, records) = (&self.directory.committees, &self.storage.records);
        // Fails until this process has started again, if the validator knows a later restart.
        let status = self.ledger.query_status().await?;
        status.verify(committees).map_err(to_ledger_error)?;
        let entry_count = status.certified_checkpoint.checkpoint.entry_count;
        let sql = "SELECT restart_time_ms FROM console_state";
        let known_time_ms = records.read(|connection| Ok(connection.query_one(sql, (), |row| row.get(0))?))?;
        let restarts = committees.list_restarts_after(known_time_ms);
        let Some(Sequence(first_sequence)) = restarts.map(|restart| restart.first_uncertain_sequence).min() else {
            return Ok(());
        };
        // The roots of the chain say nothing of the records that followed a restart which it no longer has.
        let first_sequence = if committees.has_replaced_restart(known_time_ms) { 0 } else { first_sequence };
        let operations = self.find_corrections("operation_id", "operations", first_sequence).await?;
        let orders = self.find_corrections("order_id", "orders", first_sequence).await?;
        let lost_withdrawals = self.list_lost_withdrawals(first_sequence).await?;
        // The evidence of such an order has a certificate that verifiers refuse.
        orders.keys().try_for_each(|&order_id| self.results.remove_result_files(OrderId(order_id)))?;
        // This needs the sequence numbers of the payouts' notes, which may be lost.
        self.transfers.mark_uncertain_payouts()?;
        records.write(|connection| {
            self.discard_payouts(connection, &lost_withdrawals, first_sequence)?;
            // Another database can anchor an overlapping period before the lost anchor is submitted again.
            let sql = "UPDATE payout_files SET needs_anchor = TRUE, sequence = NULL WHERE sequence >= ?";
            connection.execute(sql, [first_sequence])?;
            // The lost blocks may have had another database's files, and the notes of payouts that only it has.
            self.transfers.reopen_unexported_payouts(connection, MAX_TIME_MS)?;
            connection
                .execute("UPDATE console_state SET first_traceable_sequence = ? WHERE is_restored", [entry_count])?;
            operations.iter().try_for_each(|(&id, &sequence)| self.correct_operation(connection, id, sequence))?;
            orders.keys().try_for_each(|&order_id| self.reopen_order(connection, OrderId(order_id)))?;
            self.orders.reset_queued_orders(connection)?;
            discard_balances(connection, first_sequence)?;
            // The console reads these again from the ledger.
            connection.execute("DELETE FROM blames WHERE sequence >= ?", [first_sequence])?;
            crate::service::books::discard_book_entries(connection, first_sequence)?;
            let sql = "UPDATE console_state SET next_sequence = min(next_sequence, ?), restart_time_ms = ?";
            Ok(connection.execute(sql, (first_sequence, committees.get_restart_time_ms())).map(drop)?)
        })
    }

    /// Looks up the rows of `table` from `first_sequence` on.
    async fn find_corrections(&self, id_column: &str, table: &str, first_sequence: u64) -> Result<Corrections> {
        let sql = format!("SELECT {id_column}, sequence FROM {table} WHERE sequence >= ?");
        let read_row = |row: &Row<'_>| Ok((row.parse_column::<Digest>(id_column)?, Sequence(row.get("sequence")?)));
        let rows = self.storage.records.read(|connection| query_rows(connection, &sql, [first_sequence], read_row))?;
        let mut corrections = Corrections::new();
        for rows in rows.chunks(IDS_PER_QUERY) {
            let statuses = self.ledger.query_ledger(FindOperations(rows.iter().map(|&(id, _)| id).collect())).await?;
            for (&(id, stored), status) in rows.iter().zip(statuses) {
                let actual = match status {
                    OperationStatus::Committed(certificate) => Some(certificate.entry.sequence),
                    _ => None,
                };
                corrections.extend((actual != Some(stored)).then_some((id, actual)));
            }
        }
        Ok(corrections)
    }

    /// Lists the withdrawals that have a payout, a return or a request for either, and that the ledger lacks.
    async fn list_lost_withdrawals(&self, first_sequence: u64) -> Result<Vec<PaymentReference>> {
        let sql = "SELECT reference FROM payouts WHERE sequence >= ?1
                   UNION SELECT reference FROM open_payouts WHERE sequence >= ?1
                   UNION SELECT reference FROM returns WHERE sequence >= ?1
                   UNION SELECT reference FROM transfer_requests WHERE kind IN ('payout', 'return')";
        let read_row = |row: &Row<'_>| row.parse_column::<PaymentReference>("reference");
        let mut lost_withdrawals = Vec::new();
        for reference in
            self.storage.records.read(|connection| query_rows(connection, sql, [first_sequence], read_row))?
        {
            let actual =
                self.transfers.find_withdrawal(reference.sequence).await?.map(|withdrawal| withdrawal.reference);
            lost_withdrawals.extend((actual != Some(reference)).then_some(reference));
        }
        Ok(lost_withdrawals)
    }

    fn log_loss(&self, connection: &Connection, action: &str, subject: &str, detail: &str) -> Result<()> {
        tracing::warn!(action, "a restart of the ledger has lost a record; the audit log has its details");
        self.audit_log.get_audit_writer().log_console_action(connection, action, subject, detail)
    }

    /// Ends the payouts and returns of `withdrawals`, and logs each, so that new withdrawals can take their sequence numbers.
    fn discard_payouts(
        &self,
        connection: &Connection,
        withdrawals: &[PaymentReference],
        first_sequence: u64,
    ) -> Result<()> {
        let describe_payout = |row: &Row<'_>| {
            let amount = self.genesis.currency.format_amount(row.parse_column::<Amount>("amount")?);
            let maker = row.get::<_, Option<String>>("maker")?.unwrap_or_else(|| UNKNOWN_TEXT.into());
            let (time, outcome) = (format_time_with_seconds(row.get("created_ms")?), row.get::<_, String>("outcome")?);
            let file_end_ms: Option<u64> = row.get("paying_file_end_ms")?;
            let file =
                file_end_ms.map(|end_ms| format!(" by the file that ends at {}", format_time_with_seconds(end_ms)));
            Ok(format!("{amount}, entered by {maker} at {time}, {outcome}{}", file.unwrap_or_default()))
        };
        let mut operation_ids =
            Vec::from_iter(withdrawals.iter().map(|&reference| self.transfers.derive_payout_id(reference).to_string()));
        for reference in withdrawals.iter().map(PaymentReference::to_string) {
            let sql = "SELECT operation_id FROM returns WHERE reference = ?";
            operation_ids.extend(query_rows(connection, sql, [&reference], |row| row.get::<_, String>(0))?);
            for sql in [
                // The row stays in the list of payouts. No withdrawal has a negative sequence number.
                "UPDATE payouts SET sequence = -payout_number WHERE reference = ? AND sequence >= 0
                 RETURNING *, iif(is_returned OR file_note_count ISNULL, NULL, file_end_ms) AS paying_file_end_ms,
                     CASE WHEN is_returned THEN 'returned'
                          WHEN reference IN (SELECT reference FROM open_payouts) THEN 'possibly paid out'
                          WHEN file_note_count ISNULL THEN 'paid out'
                          WHEN file_end_ms IN (SELECT end_ms FROM payout_files WHERE is_released) THEN 'paid out'
                          WHEN (SELECT is_restored FROM console_state) THEN 'possibly paid out'
                          ELSE 'not paid out' END AS outcome",
                "DELETE FROM returns WHERE reference = ? RETURNING *, 'returned' AS outcome, NULL AS paying_file_end_ms",
                "DELETE FROM open_payouts WHERE reference = ?
                 RETURNING *, iif(is_uncertain, 'possibly paid out', 'not paid out') AS outcome, NULL AS paying_file_end_ms",
                "DELETE FROM transfer_requests WHERE kind IN ('payout', 'return') AND reference = ?
                 RETURNING *, 'not paid out' AS outcome, NULL AS paying_file_end_ms",
            ] {
                for detail in query_rows(connection, sql, [&reference], describe_payout)? {
                    self.log_loss(connection, "lose_withdrawal", &reference, &detail)?;
                }
            }
        }
        // A note names only a sequence number, and so would count for the withdrawal that takes it.
        let sequences = BTreeSet::from_iter(withdrawals.iter().map(|reference| reference.sequence));
        let sql = "SELECT operation_id, action FROM operations JOIN committed_actions USING (operation_id)
                   WHERE sequence >= ?
                   UNION ALL SELECT operation_id, pending_action FROM operations WHERE pending_action NOTNULL";
        let read_row = |row: &Row<'_>| Ok((row.get::<_, String>("operation_id")?, row.decode_column("action")?));
        let is_lost_note = |(_, action): &(String, BankAction)| {
            get_noted_withdrawal(action).is_some_and(|sequence| sequences.contains(&sequence))
        };
        let notes = query_rows(connection, sql, [first_sequence], read_row)?.into_iter().filter(is_lost_note);
        for operation_id in notes.map(|(operation_id, _)| operation_id).chain(operation_ids) {
            connection.execute("DELETE FROM operations WHERE operation_id = ?", [operation_id])?;
        }
        Ok(())
    }

    /// Gives the operation its new `sequence`, or makes it pending, so that a job submits it again.
    fn correct_operation(&self, connection: &Connection, id: Digest, sequence: Option<Sequence>) -> Result<()> {
        let id = id.to_string();
        let sql = "UPDATE operations SET sequence = ? WHERE operation_id = ?";
        if connection.execute(sql, (sequence.map(|sequence| sequence.0), &id))? == 0 || sequence.is_some() {
            return Ok(());
        }
        let sql = "SELECT action FROM committed_actions WHERE operation_id = ?";
        let action = connection.query_one(sql, [&id], |row| row.decode_column("action")).optional()?;
        let sql = "SELECT sequence FROM open_payouts WHERE operation_id = ?";
        let payout_note =
            connection.query_one(sql, [&id], |row| Ok(BankAction::RecordPayout(Sequence(row.get(0)?)))).optional()?;
        // A return submits its own note. One that a payout had superseded must not become effective.
        let Some(action) = action.or(payout_note).filter(|action| !is_return_note(action)) else {
            return self.discard_operation(connection, &id);
        };
        connection
            .execute("UPDATE operations SET pending_action = ? WHERE operation_id = ?", (encode(&action), &id))?;
        self.log_loss(connection, "resubmit_lost_operation", &id, "")
    }

    /// Ends a lost operation whose action this database lacks, so that an officer can enter it again.
    fn discard_operation(&self, connection: &Connection, id: &str) -> Result<()> {
        let describe_deposit = |row: &Row<'_>| {
            let amount = self.genesis.currency.format_amount(row.parse_column::<Amount>("amount")?);
            let reference = row.get::<_, Option<String>>("reference")?.unwrap_or_else(|| UNKNOWN_TEXT.into());
            Ok((row.get::<_, String>("account_id")?, format!("{amount}, reference {reference:?}")))
        };
        let sql = "SELECT * FROM deposit_states WHERE operation_id = ?";
        for (account_id, detail) in query_rows(connection, sql, [id], describe_deposit)? {
            self.log_loss(connection, "lose_deposit", &account_id, &detail)?;
        }
        let sql = "SELECT account_id FROM accounts WHERE operation_id = ?";
        if let Some(account_id) = connection.query_one(sql, [id], |row| row.get::<_, String>(0)).optional()? {
            // The account stays, as not committed, until an officer registers it again.
            return self.log_loss(connection, "lose_registration", &account_id, "");
        }
        let sql = "SELECT reference FROM returns WHERE operation_id = ?";
        if let Some(reference) = connection.query_one(sql, [id], |row| row.get::<_, String>(0)).optional()? {
            self.log_loss(connection, "lose_return", &reference, "")?;
        }
        for table in ["deposits", "recovered_deposits", "returns", "operations"] {
            connection.execute(&format!("DELETE FROM {table} WHERE operation_id = ?"), [id])?;
        }
        Ok(())
    }

    /// Undoes the order's commit. It keeps its five approvals, so a job submits it unless the ledger has it again.
    fn reopen_order(&self, connection: &Connection, order_id: OrderId) -> Result<()> {
        let order_id = order_id.to_string();
        for sql in [
            "UPDATE orders SET lost_sequence = sequence, sequence = NULL, committed_ms = NULL,
                 final_progress = NULL, refused_row_count = 0
             WHERE order_id = ?",
            "UPDATE orders SET lifted_by = NULL WHERE order_id = (SELECT lifts FROM orders WHERE order_id = ?)",
        ] {
            connection.execute(sql, [&order_id])?;
        }
        self.log_loss(connection, "resubmit_lost_order", &order_id, "")
    }
}
