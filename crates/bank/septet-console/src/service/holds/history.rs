//! What has become of the holds that the ledger no longer has.

use std::collections::HashMap;

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{AccountId, Amount, encode};
use septet_ledger::{HoldId, OrderKind, Sequence, TargetLabel};

use super::Holds;
use crate::{
    Result,
    model::{CaughtAmount, EndedHold, OrderRecord, OrderRow, Page, PageQuery},
    service::{Officer, Permission, order_store::read_order},
    storage::{RowExt as _, query_rows},
    time::get_ledger_time_ms,
};

/// Records that the hold had caught `amount` at the balance order with `sequence` and `time_ms`.
pub(super) fn insert_caught_amount(
    connection: &Connection,
    (account, hold_id): (&AccountId, &HoldId),
    (sequence, time_ms): (Sequence, u64),
    amount: Amount,
) -> Result<()> {
    let values = (encode(hold_id), sequence.0, encode(account), amount.0.to_string(), time_ms);
    Ok(connection.prepare_cached("REPLACE INTO caught_amounts VALUES (?, ?, ?, ?, ?)")?.execute(values).map(drop)?)
}

fn read_caught_amount(row: &Row<'_>) -> rusqlite::Result<CaughtAmount> {
    Ok(CaughtAmount::Known { amount: row.parse_column("amount")?, time_ms: row.get("time_ms")? })
}

impl Holds {
    /// Describes the hold of each of `rows`, which must have been applied and must have ended.
    pub(super) async fn describe_ended_holds(
        &self,
        officer: &Officer,
        rows: Vec<&OrderRow>,
    ) -> Result<HashMap<HoldId, EndedHold>> {
        let labels = Vec::from_iter(rows.iter().filter_map(|row| row.account).map(TargetLabel::Account));
        let order_ids = serde_json::json!(Vec::from_iter(self.order_store.count_shared_targets(&labels)?.into_keys()));
        let sql = "SELECT * FROM order_states WHERE order_id IN (SELECT value FROM json_each(?))
                       AND kind IN ('lift_hold', 'seize') AND sequence NOTNULL ORDER BY sequence";
        let orders: Vec<OrderRecord> =
            self.storage.records.read(|connection| query_rows(connection, sql, [order_ids.to_string()], read_order))?;
        // Each hold has its remaining amount.
        let create_hold = |row: &&OrderRow| {
            let end_ms = row.expiry_ms.filter(|expiry_ms| *expiry_ms <= get_ledger_time_ms());
            Some((row.hold_id?, (row.applied_amount?.0, EndedHold { end_ms, ..EndedHold::default() })))
        };
        let mut holds = HashMap::<_, _>::from_iter(rows.iter().filter_map(create_hold));
        for order in &orders {
            for row in self.load_applied_rows(order).await? {
                let Some((remaining_amount, hold)) = row.hold_id.and_then(|id| holds.get_mut(&id)) else { continue };
                let amount = row.applied_amount.unwrap_or_default().0;
                *remaining_amount = remaining_amount.saturating_sub(amount);
                hold.seized_amount.0 += if order.kind == OrderKind::Seize { amount } else { 0 };
                hold.end_ms = if *remaining_amount == 0 { order.committed_ms } else { hold.end_ms };
            }
        }
        let sql = "SELECT * FROM caught_amounts WHERE hold_id = ? ORDER BY sequence DESC LIMIT 1";
        self.storage.records.read(|connection| {
            let add_caught_amount = |(hold_id, (_, hold)): (HoldId, (u64, EndedHold))| {
                let caught =
                    connection.prepare_cached(sql)?.query_one([encode(&hold_id)], read_caught_amount).optional()?;
                let caught = caught.filter(|_| officer.has_permission(Permission::ViewResults));
                Ok((hold_id, EndedHold { caught, ..hold }))
            };
            holds.into_iter().map(add_caught_amount).collect()
        })
    }

    /// Lists what the holds had caught at the balance order `order`, as far as this bank has decrypted it.
    pub fn list_caught_amounts(
        &self,
        officer: &Officer,
        order: &OrderRecord,
        query: &PageQuery,
    ) -> Result<Page<(AccountId, HoldId, CaughtAmount)>> {
        officer.check_permission(Permission::ViewResults)?;
        let sql = "SELECT * FROM caught_amounts WHERE sequence = ? ORDER BY account_id, hold_id";
        let read_row = |row: &Row<'_>| {
            Ok((row.decode_column("account_id")?, row.decode_column("hold_id")?, read_caught_amount(row)?))
        };
        let items: Vec<_> =
            self.storage.records.read(|connection| query_rows(connection, sql, [order.sequence], read_row))?;
        Ok(query.select_page(&items))
    }
}
