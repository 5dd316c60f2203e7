//! Submits the orders that a restart of the ledger has lost in their former order, for each account.

use rusqlite::Row;
use septet_crypto::OrderId;
use septet_ledger::{AccountEffect, Order, OrderKind};

use super::Orders;
use crate::{
    ErrorCode, Result,
    storage::{RowExt as _, query_rows},
};

/// The uncommitted orders that preceded the lost order `?1`, and whose effect is still to come.
///
/// A seizure fails if its balance order is lost too. It counts until it has been entered again and committed.
const EARLIER_LOST_ORDERS: &str = "
    SELECT order_id, status = 'failed' AS is_failed FROM order_states AS earlier
    WHERE sequence IS NULL AND lost_sequence < (SELECT lost_sequence FROM orders WHERE order_id = ?1)
        AND (is_open(status) OR status = 'approved' OR status = 'failed' AND kind = 'seize' AND NOT EXISTS (
            SELECT 1 FROM orders
            WHERE document_hash = earlier.document_hash AND kind = 'seize' AND repeats IS earlier.repeats
                AND derive_case_key(case_number) = derive_case_key(earlier.case_number)
                AND order_number > earlier.order_number AND sequence NOTNULL
        ))";

impl Orders {
    /// Fails while the lost `order` must wait for an earlier lost order of one of its accounts.
    ///
    /// No restriction waits for a release, and a freeze for nothing, because their order changes no outcome.
    pub(super) async fn check_lost_predecessors(&self, order_id: OrderId, order: &Order) -> Result<()> {
        let effect = order.get_kind().get_account_effect().filter(|_| order.get_kind() != OrderKind::Freeze);
        let Some(effect) = effect else { return Ok(()) };
        let read_row = |row: &Row<'_>| Ok((row.parse_column("order_id")?, row.get("is_failed")?));
        let earlier_orders: Vec<(OrderId, bool)> = self
            .storage
            .records
            .read(|connection| query_rows(connection, EARLIER_LOST_ORDERS, [order_id.to_string()], read_row))?;
        if earlier_orders.is_empty() {
            return Ok(());
        }
        let (accounts, is_release) = (self.list_order_accounts(order).await?, effect == AccountEffect::Release);
        for (earlier_id, is_failed) in earlier_orders {
            let earlier = self.order_store.load_proposal(earlier_id)?.proposal.order;
            let is_restriction = earlier.get_kind().get_account_effect() == Some(AccountEffect::Restriction);
            if (is_release || (is_restriction && !is_failed))
                && earlier.list_affected_accounts().any(|account| accounts.contains(account))
                && !self.is_order_accepted(earlier_id).await?
            {
                return Err(ErrorCode::Unavailable.with_message(format_args!(
                    "a restart of the ledger has lost the earlier {} order {earlier_id} of one of its accounts, which {}",
                    earlier.get_kind(),
                    if is_failed { "must be entered again first" } else { "must commit again first" }
                )));
            }
        }
        Ok(())
    }
}
