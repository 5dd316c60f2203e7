//! Removes the approvals that a replaced approval key has signed, so that their banks are asked to approve again.

use rusqlite::Connection;
use septet_crypto::{BankId, OrderId, Signature};

use super::Orders;
use crate::{
    Result,
    storage::{RowExt as _, query_rows},
    time::get_time_ms,
};

/// Ends the maker's review of `order_id` if it predates a restore, because a lost rejection may have retracted it.
/// The restore itself keeps the reviews of approved orders.
fn clear_restored_review(connection: &Connection, order_id: OrderId) -> Result<()> {
    let sql = "UPDATE orders SET maker = NULL WHERE order_id = ?1 AND 'detect_restore' = (
                   SELECT action FROM audit_log
                   WHERE action = 'detect_restore' OR (action = 'review_order' AND subject = ?1)
                   ORDER BY number DESC LIMIT 1
               )";
    Ok(connection.prepare_cached(sql)?.execute([order_id.to_string()]).map(drop)?)
}

impl Orders {
    /// Removes the void approvals of `order_id`, or of all orders that can still commit.
    pub(super) async fn remove_void_approvals(&self, order_id: Option<OrderId>) -> Result<()> {
        let sql = "SELECT order_id, bank, approval FROM statements WHERE order_id = ?1 AND approval NOTNULL
                   UNION ALL SELECT order_id, bank, approval FROM orders JOIN statements USING (order_id)
                   WHERE ?1 IS NULL AND approval NOTNULL AND sequence IS NULL AND NOT is_queued
                       AND approval_deadline_ms >= ?2";
        let is_void = |(order_id, bank, signature): &(OrderId, BankId, Signature)| {
            !self.is_valid_approval(*bank, *order_id, signature)
        };
        let mut approvals = self.storage.records.read(|connection| {
            query_rows(connection, sql, (order_id.map(|id| id.to_string()), get_time_ms()), |row| {
                Ok((row.parse_column("order_id")?, row.get_bank("bank")?, Signature(row.get("approval")?)))
            })
        })?;
        tokio::task::block_in_place(|| approvals.retain(is_void));
        if approvals.is_empty() {
            return Ok(());
        }
        // A ledger that is behind lacks the key of a valid approval, and no feed would repeat that approval.
        self.ledger.wait_for_current_ledger().await?;
        self.record_queued_orders().await?;
        self.storage.records.write(|connection| {
            for (order_id, bank, signature) in approvals.into_iter().filter(is_void) {
                self.remove_approval(connection, order_id, bank, signature)?;
            }
            Ok(())
        })
    }

    /// Removes this bank's approval of `order_id` if the bank has replaced its key. The approval keys must be current.
    pub(super) fn remove_own_void_approval(&self, connection: &Connection, order_id: OrderId) -> Result<()> {
        match self.find_void_approval(connection, order_id, self.bank)? {
            Some(signature) => self.remove_approval(connection, order_id, self.bank, signature),
            None => Ok(()),
        }
    }

    /// Returns the stored approval of `bank` if it is invalid under the bank's key and the ledger has not accepted `order_id`.
    pub(super) fn find_void_approval(
        &self,
        connection: &Connection,
        order_id: OrderId,
        bank: BankId,
    ) -> Result<Option<Signature>> {
        let sql = "SELECT approval FROM statements LEFT JOIN orders USING (order_id)
                   WHERE order_id = ? AND bank = ? AND approval NOTNULL AND sequence IS NULL AND is_queued IS NOT TRUE";
        let mut approvals =
            query_rows(connection, sql, (order_id.to_string(), bank.get()), |row| row.get(0).map(Signature))?;
        Ok(approvals.pop().filter(|signature| !self.is_valid_approval(bank, order_id, signature)))
    }

    /// A committed or queued order keeps its approvals, which the ledger has accepted. A rejection by `bank` is kept, because it
    /// may be newer than the approval.
    fn remove_approval(
        &self,
        connection: &Connection,
        order_id: OrderId,
        bank: BankId,
        signature: Signature,
    ) -> Result<()> {
        let sql = "UPDATE statements SET approval = NULL
                   WHERE order_id = ?1 AND bank = ?2 AND approval = ?3
                       AND NOT EXISTS (SELECT 1 FROM orders WHERE order_id = ?1 AND (sequence NOTNULL OR is_queued))";
        let row_count = connection.prepare_cached(sql)?.execute((order_id.to_string(), bank.get(), signature.0))?;
        if row_count > 0 && bank == self.bank {
            clear_restored_review(connection, order_id)?;
        }
        self.tally_statements(connection, order_id)?;
        let sql = "UPDATE orders SET checker = NULL WHERE order_id = ? AND own_decision IS NOT 'approved'";
        Ok(connection.prepare_cached(sql)?.execute([order_id.to_string()]).map(drop)?)
    }
}
