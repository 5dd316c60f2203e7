//! The payments that the shop has received.
//!
//! A payment counts toward its request as soon as it is stored. It enters the list only when all that precede it in the
//! ledger are stored, so the list has the same order in every copy of the shop.

use rusqlite::{Connection, OptionalExtension as _};
use septet_wallet::{PaymentRequest, ReceivedPayment};

use super::events::{report_lost_payment, report_payment};
use crate::{
    error::{ErrorCode, Result},
    model::{Payment, PaymentEvent},
};

fn add_amount(total: u64, amount: u64) -> u64 {
    total.saturating_add(amount).min(i64::MAX as u64)
}

/// Stores `payment` unless it is known, and returns the id of the request that it newly pays. `restart_count` restarts
/// of the ledger precede the payment.
pub fn insert_payment(
    connection: &Connection,
    payment: &ReceivedPayment,
    restart_count: usize,
) -> Result<Option<String>> {
    let ReceivedPayment { reference, time_ms, amount, memo, tag, request_fingerprint, .. } = payment;
    let reference = reference.to_string();
    if connection.prepare_cached("SELECT 1 FROM payments WHERE reference = ?")?.exists([&reference])? {
        return Ok(None);
    }
    // A payer of an earlier version does not name the request, so the wallet reports the output's own tag.
    let sql = "SELECT id, uri, received_minor_units, is_recorded IS NOT 0, minor_units
        FROM requests WHERE tag = ?1 OR public_tag = ?2 OR earlier_public_tag = ?2";
    let tags = (tag.0, tag.remove_authenticator().0);
    let mut rows: Vec<(String, String, u64, bool, u64)> =
        connection.prepare_cached(sql)?.query_map(tags, |row| row.try_into())?.collect::<Result<_, _>>()?;
    rows.sort_by_key(|&(_, _, _, has_unique_tag, _)| has_unique_tag);
    // A request of an earlier version can share its tag with another copy's, unless the ledger recorded it first.
    let row = rows.into_iter().find(|(_, uri, _, has_unique_tag, _)| {
        *has_unique_tag && request_fingerprint.is_none()
            || uri
                .parse()
                .is_ok_and(|request: PaymentRequest| request.matches_payment(*amount, memo, *request_fingerprint))
    });
    if let Some((id, _, total, ..)) = &row {
        let sql = "UPDATE requests SET received_minor_units = ? WHERE id = ?";
        connection.prepare_cached(sql)?.execute((add_amount(*total, amount.0), id))?;
    }
    let completes_request = row.as_ref().is_some_and(|&(_, _, total, _, requested_amount)| {
        total < requested_amount && requested_amount <= add_amount(total, amount.0)
    });
    let request_id = row.map(|(id, ..)| id);
    let sql = "INSERT INTO payments (reference, time_ms, minor_units, memo, request_id, completes_request)
        VALUES (?, ?, ?, ?, ?, 0)";
    connection.prepare_cached(sql)?.execute((
        &reference,
        time_ms,
        amount.0.cast_signed(),
        memo.as_str(),
        &request_id,
    ))?;
    let (time_ms, minor_units, memo) = (*time_ms, amount.0, memo.to_string());
    let event = PaymentEvent { reference, time_ms, minor_units, memo, request_id: request_id.clone() };
    report_payment(connection, event, completes_request, restart_count)?;
    Ok(request_id)
}

/// Adds a listed payment of `amount` to the request `id`, and returns whether that payment completes the request.
fn add_listed_amount(connection: &Connection, id: &str, amount: u64) -> Result<bool> {
    let mut statement =
        connection.prepare_cached("SELECT minor_units, listed_minor_units FROM requests WHERE id = ?")?;
    let (requested_amount, previous_total): (u64, u64) = statement.query_one([id], |row| row.try_into())?;
    let total = add_amount(previous_total, amount);
    connection.prepare_cached("UPDATE requests SET listed_minor_units = ? WHERE id = ?")?.execute((total, id))?;
    Ok(previous_total < requested_amount && requested_amount <= total)
}

/// Appends the first `limit` unlisted payments up to ledger time `end_time_ms` to the list, and returns their number.
pub fn extend_list(connection: &Connection, end_time_ms: u64, limit: usize) -> Result<usize> {
    // A reference is "P", the sequence number, a hyphen and a hash.
    let sql = "SELECT number, request_id, minor_units FROM payments WHERE list_index IS NULL AND time_ms <= ?
        ORDER BY CAST(substr(reference, 2) AS INTEGER) LIMIT ?";
    let payments: Vec<(i64, Option<String>, i64)> = connection
        .prepare_cached(sql)?
        .query_map((end_time_ms, limit), |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    let sql = "UPDATE payments SET completes_request = ?,
        list_index = (SELECT coalesce(max(list_index), 0) + 1 FROM payments) WHERE number = ?";
    for (number, request_id, amount) in &payments {
        let result = request_id.as_ref().map(|id| add_listed_amount(connection, id, amount.cast_unsigned()));
        connection.prepare_cached(sql)?.execute((result.unwrap_or(Ok(false))?, number))?;
    }
    Ok(payments.len())
}

/// Returns the number of the unlisted payment that was stored first, and that of the last stored payment.
pub fn find_unlisted_range(connection: &Connection) -> Result<(Option<i64>, Option<i64>)> {
    let sql = "SELECT (SELECT min(number) FROM payments INDEXED BY payments_by_list_index WHERE list_index IS NULL),
        (SELECT max(number) FROM payments)";
    Ok(connection.prepare_cached(sql)?.query_one([], |row| row.try_into())?)
}

/// Deletes the payment `reference` of the block with `time_ms`, and corrects its request.
pub fn delete_payment(connection: &Connection, reference: &str, time_ms: u64) -> Result<()> {
    let sql = "DELETE FROM payments WHERE (reference, time_ms) = (?, ?) RETURNING minor_units, memo, request_id";
    let row: Option<(i64, String, Option<String>)> =
        connection.query_one(sql, (reference, time_ms), |row| row.try_into()).optional()?;
    let Some((amount, memo, request_id)) = row else { return Ok(()) };
    tracing::warn!(reference, ?request_id, "a restart of the ledger has lost a received payment");
    request_id.as_deref().map_or(Ok(()), |id| recompute_request(connection, id))?;
    let (reference, minor_units) = (reference.to_owned(), amount.cast_unsigned());
    report_lost_payment(connection, PaymentEvent { reference, time_ms, minor_units, memo, request_id })
}

/// Computes the sums of the request `id`, and which of its payments completes it.
fn recompute_request(connection: &Connection, id: &str) -> Result<()> {
    let sql =
        "SELECT number, minor_units, list_index IS NOT NULL FROM payments WHERE request_id = ? ORDER BY list_index";
    let payments: Vec<(i64, i64, bool)> =
        connection.prepare(sql)?.query_map([id], |row| row.try_into())?.collect::<Result<_, _>>()?;
    let total = payments.iter().map(|(_, amount, _)| amount.cast_unsigned()).fold(0, add_amount);
    connection
        .execute("UPDATE requests SET received_minor_units = ?, listed_minor_units = 0 WHERE id = ?", (total, id))?;
    for (number, amount, is_listed) in payments {
        let completes_request = is_listed && add_listed_amount(connection, id, amount.cast_unsigned())?;
        connection
            .execute("UPDATE payments SET completes_request = ? WHERE number = ?", (completes_request, number))?;
    }
    Ok(())
}

/// Returns up to `limit` listed payments that follow the one with the reference `after`, or `None` if that is unlisted.
pub fn list_payments(connection: &Connection, after: Option<&str>, limit: usize) -> Result<Option<Vec<Payment>>> {
    let mut list_index = Some(0);
    if let Some(reference) = after {
        let mut statement = connection.prepare_cached("SELECT list_index FROM payments WHERE reference = ?")?;
        list_index =
            statement.query_one([reference], |row| row.get::<_, Option<i64>>(0)).optional()?.ok_or_else(|| {
                ErrorCode::NotFound.with_message(format_args!(
                    "the shop has no payment with the reference {reference:?}; read the payments from the first"
                ))
            })?;
    }
    let Some(list_index) = list_index else { return Ok(None) };
    let mut statement =
        connection.prepare_cached("SELECT * FROM payments WHERE list_index > ? ORDER BY list_index LIMIT ?")?;
    let payments = statement.query_map((list_index, limit), |row| {
        Ok(Payment {
            reference: row.get("reference")?,
            time_ms: row.get("time_ms")?,
            minor_units: row.get::<_, i64>("minor_units")?.cast_unsigned(),
            memo: row.get("memo")?,
            request_id: row.get("request_id")?,
            completes_request: row.get("completes_request")?,
        })
    })?;
    Ok(Some(payments.collect::<Result<_, _>>()?))
}
