//! The payments that the shop has received.

use rusqlite::{Connection, OptionalExtension as _};
use septet_first_circuit::{Event, FingerprintedEntry, HistoryEntry, PaymentRequest};

use crate::{
    error::{ErrorCode, Result},
    model::Payment,
};

/// Returns a request's total after a payment of `amount`, and whether that payment completes the request.
pub(super) fn add_payment(previous_total: u64, amount: u64, requested_amount: u64) -> (u64, bool) {
    let total = previous_total.saturating_add(amount).min(i64::MAX as u64);
    (total, previous_total < requested_amount && requested_amount <= total)
}

/// Stores the incoming payments among `entries` that are new, and returns the request id of each, if it has one.
pub fn insert_payments(connection: &Connection, entries: &[FingerprintedEntry]) -> Result<Vec<Option<String>>> {
    let mut requests = Vec::new();
    for (HistoryEntry { reference, time_ms, event }, fingerprint) in entries {
        let Event::Received { amount, memo, tag } = event else { continue };
        let reference = reference.to_string();
        if connection.prepare_cached("SELECT 1 FROM payments WHERE reference = ?")?.exists([&reference])? {
            continue;
        }
        let sql = "SELECT id, uri, minor_units, received_minor_units, is_recorded FROM requests WHERE tag = ?";
        let row: Option<(String, String, u64, u64, bool)> =
            connection.prepare_cached(sql)?.query_one([tag.0], |row| row.try_into()).optional()?;
        // A stored request without a nonce can share its tag with another copy's, unless the ledger recorded it first.
        let row = row.filter(|(_, uri, _, _, is_recorded)| {
            let matches_payment = |request: PaymentRequest| request.matches_payment(*amount, memo, *fingerprint);
            *is_recorded && fingerprint.is_none() || uri.parse().is_ok_and(matches_payment)
        });
        let mut completes_request = false;
        let mut request_id = None;
        if let Some((id, _, requested_amount, previous_total, _)) = row {
            let total;
            (total, completes_request) = add_payment(previous_total, amount.0, requested_amount);
            connection
                .prepare_cached("UPDATE requests SET received_minor_units = ? WHERE id = ?")?
                .execute((total, &id))?;
            request_id = Some(id);
        }
        let sql = "INSERT INTO payments (reference, time_ms, minor_units, memo, request_id, completes_request)
            VALUES (?, ?, ?, ?, ?, ?)";
        let values = (reference, time_ms, amount.0.cast_signed(), memo.as_str(), &request_id, completes_request);
        connection.prepare_cached(sql)?.execute(values)?;
        requests.push(request_id);
    }
    Ok(requests)
}

/// Returns up to `limit` payments that were found after the one with the reference `after`.
pub fn list_payments(connection: &Connection, after: Option<&str>, limit: u32) -> Result<Vec<Payment>> {
    let mut number = 0;
    if let Some(reference) = after {
        let mut statement = connection.prepare_cached("SELECT number FROM payments WHERE reference = ?")?;
        number = statement.query_one([reference], |row| row.get::<_, i64>(0)).optional()?.ok_or_else(|| {
            ErrorCode::NotFound.with_message(format_args!(
                "the shop has no payment with the reference {reference:?}; read the payments from the first"
            ))
        })?;
    }
    let mut statement = connection.prepare_cached("SELECT * FROM payments WHERE number > ? ORDER BY number LIMIT ?")?;
    let payments = statement.query_map((number, limit), |row| {
        Ok(Payment {
            reference: row.get("reference")?,
            time_ms: row.get("time_ms")?,
            minor_units: row.get::<_, i64>("minor_units")?.cast_unsigned(),
            memo: row.get("memo")?,
            request_id: row.get("request_id")?,
            completes_request: row.get("completes_request")?,
        })
    })?;
    Ok(payments.collect::<Result<_, _>>()?)
}

pub fn count_payments(connection: &Connection) -> Result<usize> {
    Ok(connection.query_one("SELECT count(*) FROM payments", [], |row| row.get(0))?)
}
