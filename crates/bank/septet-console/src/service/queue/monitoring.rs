//! Exports the orders that wait for this bank's officers as metrics.

use std::{sync::Arc, time::Duration};

use metrics::gauge;

use super::OrderQueue;
use crate::{
    Result,
    time::{DAY_MS, get_time_ms},
};

const UPDATE_INTERVAL: Duration = Duration::from_secs(5);

impl OrderQueue {
    pub async fn export_order_metrics(self: Arc<Self>) {
        loop {
            if let Err(error) = self.update_order_metrics() {
                tracing::warn!(%error, "cannot count the waiting orders");
            }
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    }

    /// An order that this bank has rejected is not counted, so that its officers can end an alert.
    fn update_order_metrics(&self) -> Result<()> {
        let sql = "SELECT
                       count(*) FILTER (WHERE is_undecided AND maker IS NULL),
                       count(*) FILTER (WHERE is_undecided AND maker NOTNULL),
                       count(*) FILTER (WHERE deadline_ms < ?1 + ?2)
                   FROM (SELECT *, own_decision IS NOT 'approved' AND unexpired_status IN ('draft', 'pending') AS is_undecided
                         FROM orders WHERE in_progress_until_ms >= ?1)
                   WHERE own_decision IS NOT 'rejected' OR maker NOTNULL OR sequence NOTNULL";
        let (maker_count, checker_count, due_count): (u32, u32, u32) = self.storage.records.read(|connection| {
            Ok(connection.prepare_cached(sql)?.query_one((get_time_ms(), DAY_MS), |row| row.try_into())?)
        })?;
        gauge!("septet_console_waiting_orders", "awaited_role" => "maker").set(maker_count);
        gauge!("septet_console_waiting_orders", "awaited_role" => "checker").set(checker_count);
        gauge!("septet_console_due_orders").set(due_count);
        Ok(())
    }
}
