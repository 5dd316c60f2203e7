//! The rows that a restart of the ledger has made false by losing their blocks.

use rusqlite::Connection;
use septet_ledger::{PaymentReference, Restart};
use septet_wallet::HistoryEntry;

use super::{
    cursors::{RestartCursor, load_cursor, store_cursor},
    events::delete_events,
    payments::delete_payment,
};
use crate::error::Result;

/// Returns whether one of `restarts` has lost the entry `reference` in the block with `time_ms`.
pub fn is_lost(restarts: &[Restart], reference: PaymentReference, time_ms: u64) -> bool {
    restarts.iter().any(|restart| {
        time_ms < restart.time_ms
            && reference.sequence >= restart.first_uncertain_sequence
            && !restart.block_times_ms.contains(&time_ms)
    })
}

/// Makes the transfer with the payment `reference` pending again, because anyone can submit that payment once more.
fn discard_sent_payment(connection: &Connection, reference: &str, time_ms: u64) -> Result<()> {
    connection.execute("DELETE FROM refund_payments WHERE (reference, time_ms) = (?, ?)", (reference, time_ms))?;
    let sql = "UPDATE transfers SET reference = NULL, claim = NULL, time_ms = NULL, is_lost = 1
        WHERE reference = ?1 AND coalesce(time_ms, ?2) = ?2";
    if connection.execute(sql, (reference, time_ms))? > 0 {
        tracing::warn!(reference, "a restart of the ledger has lost a transfer");
        delete_events(connection, reference)?;
    }
    Ok(())
}

pub fn discard_entry(connection: &Connection, entry: &HistoryEntry) -> Result<()> {
    let discard = if matches!(entry, HistoryEntry::Sent(_)) { discard_sent_payment } else { delete_payment };
    discard(connection, &entry.get_reference().to_string(), entry.get_time_ms())
}

/// Discards what new ones among `restarts` have lost, which an older copy of the wallet does not report. Returns whether
/// any is new.
pub fn apply_restarts(connection: &Connection, restarts: &[Restart]) -> Result<bool> {
    let RestartCursor(applied_time_ms) = load_cursor(connection)?;
    let Some(newest) = restarts.last().filter(|restart| restart.time_ms > applied_time_ms) else { return Ok(false) };
    let list_lost_rows = |table: &str| -> Result<Vec<(String, u64)>> {
        let mut statement = connection.prepare(&format!("SELECT reference, time_ms FROM {table} WHERE time_ms < ?"))?;
        let is_kept = |(reference, time_ms): &(String, u64)| {
            !reference.parse().is_ok_and(|reference| is_lost(restarts, reference, *time_ms))
        };
        let rows = statement.query_map([newest.time_ms], |row| row.try_into())?;
        Ok(rows.filter(|row| !row.as_ref().is_ok_and(is_kept)).collect::<Result<_, _>>()?)
    };
    for (reference, time_ms) in list_lost_rows("payments")? {
        delete_payment(connection, &reference, time_ms)?;
    }
    for (reference, time_ms) in [list_lost_rows("transfers")?, list_lost_rows("refund_payments")?].concat() {
        discard_sent_payment(connection, &reference, time_ms)?;
    }
    store_cursor(connection, &RestartCursor(newest.time_ms)).map(|()| true)
}
