//! Follows the ledger's queues. A queued order commits, whatever happens to its approvals, its deadline or its withdrawal.

use rusqlite::Connection;
use septet_crypto::OrderId;
use septet_ledger::view::ListQueuedOrders;

use super::Orders;
use crate::{
    Result,
    storage::{RowExt as _, query_rows},
};

impl Orders {
    /// Records which of the stored orders the ledger has queued.
    pub(super) async fn record_queued_orders(&self) -> Result<()> {
        let queued_ids = serde_json::json!(self.ledger.query_ledger(ListQueuedOrders).await?).to_string();
        let sql = "SELECT order_id FROM orders WHERE order_id IN (SELECT value FROM json_each(?)) AND NOT is_queued";
        let new_ids: Vec<OrderId> = self
            .storage
            .records
            .read(|connection| query_rows(connection, sql, [queued_ids], |row| row.parse_column("order_id")))?;
        if new_ids.is_empty() {
            return Ok(());
        }
        self.storage.records.write(|connection| {
            for order_id in new_ids {
                let sql = "UPDATE orders SET is_queued = TRUE, ledger_rejection = NULL WHERE order_id = ?";
                connection.prepare_cached(sql)?.execute([order_id.to_string()])?;
                self.tally_statements(connection, order_id)?;
            }
            Ok(())
        })
    }

    /// Lets the decisions of each uncommitted order count again, because a restart of the ledger may have lost its queues.
    pub fn reset_queued_orders(&self, connection: &Connection) -> Result<()> {
        let sql = "UPDATE orders SET is_queued = FALSE WHERE is_queued AND sequence IS NULL RETURNING order_id";
        for order_id in query_rows(connection, sql, (), |row| row.parse_column("order_id"))? {
            self.tally_statements(connection, order_id)?;
        }
        Ok(())
    }
}
