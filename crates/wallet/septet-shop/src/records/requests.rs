//! The requests that the shop has issued.

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_ledger::NoteTag;
use septet_wallet::{PaymentRequest, RequestTag};

use super::refunds::sum_unknown_refunds;
use crate::{
    error::{ErrorCode, Result},
    model::{NewRequest, Request, RequestStatus},
};

/// A payment that was under way when its request expired can still commit for this long.
const GRACE_PERIOD_SECONDS: u64 = 48 * 3_600;

/// Returns the status of a row of `requests` as of ledger time `time_ms`. A cancellation never hides a payment.
fn read_status(row: &Row<'_>, time_ms: u64) -> rusqlite::Result<RequestStatus> {
    Ok(match row.get::<_, u64>("received_minor_units")? {
        0 if row.get("is_cancelled")? => RequestStatus::Cancelled,
        0 if time_ms < 1000 * row.get::<_, u64>("expiry_seconds")? => RequestStatus::Open,
        0 => RequestStatus::Expired,
        amount if amount < row.get("minor_units")? => RequestStatus::Underpaid,
        _ => RequestStatus::Paid,
    })
}

/// Returns the request `id` as of ledger time `time_ms`.
pub fn find_request(connection: &Connection, id: &str, time_ms: u64) -> Result<Option<Request>> {
    let sql =
        "SELECT *, (SELECT coalesce(sum(minor_units), 0) FROM transfers WHERE request_id = ?1 AND error_code IS NULL)
        AS refunded_minor_units FROM requests WHERE id = ?1";
    let request = connection.prepare_cached(sql)?.query_one([id], |row| {
        Ok(Request {
            id: id.to_owned(),
            uri: row.get("uri")?,
            status: read_status(row, time_ms)?,
            minor_units: row.get("minor_units")?,
            memo: row.get("memo")?,
            expires_in_seconds: row.get("expires_in_seconds")?,
            expiry_time_ms: 1000 * row.get::<_, u64>("expiry_seconds")?,
            received_minor_units: row.get("received_minor_units")?,
            refunded_minor_units: row.get("refunded_minor_units")?,
            is_cancelled: row.get("is_cancelled")?,
            checkout_path: format!("/checkout/{}", row.get::<_, String>("checkout_id")?),
        })
    });
    let Some(mut request) = request.optional()? else { return Ok(None) };
    request.refunded_minor_units += sum_unknown_refunds(connection, &request)?;
    Ok(Some(request))
}

pub fn load_request(connection: &Connection, id: &str, time_ms: u64) -> Result<Request> {
    find_request(connection, id, time_ms)?
        .ok_or_else(|| ErrorCode::NotFound.with_message(format_args!("there is no request with the id {id:?}")))
}

/// Returns the request `id`, which must have `terms`. If it is new, `issue_request` supplies it.
pub fn insert_request(
    connection: &Connection,
    id: &str,
    terms: &NewRequest,
    time_ms: u64,
    issue_request: impl FnOnce() -> PaymentRequest,
) -> Result<Request> {
    let NewRequest { minor_units, memo, expires_in_seconds } = terms;
    if let Some(request) = find_request(connection, id, time_ms)? {
        if (&request.minor_units, &request.memo, &request.expires_in_seconds) != (minor_units, memo, expires_in_seconds)
        {
            return Err(ErrorCode::IdConflict.with_message(format_args!("request {id:?} has other terms")));
        }
        return Ok(request);
    }
    let request = issue_request();
    let public_tag = request.get_lookup_tag().derive_public_tag();
    let sql = "INSERT INTO requests (id, tag, public_tag, uri, minor_units, memo, expires_in_seconds, expiry_seconds)
        VALUES (?, ?, ?, ?, ?, ?, ?, ?)";
    let values = (
        id,
        request.tag.0,
        public_tag.0,
        request.to_string(),
        minor_units,
        memo,
        expires_in_seconds,
        request.expiry_seconds,
    );
    connection.prepare_cached(sql)?.execute(values)?;
    load_request(connection, id, time_ms)
}

/// Returns the id of the request whose checkout page has `checkout_id`.
pub fn find_checkout_request_id(connection: &Connection, checkout_id: &str) -> Result<Option<String>> {
    let mut statement = connection.prepare_cached("SELECT id FROM requests WHERE checkout_id = ?")?;
    Ok(statement.query_one([checkout_id], |row| row.get(0)).optional()?)
}

/// Marks the request `id` as cancelled. The shop still looks for its payments, since nothing can stop a payer.
pub fn cancel_request(connection: &Connection, id: &str, time_ms: u64) -> Result<Request> {
    let request = load_request(connection, id, time_ms)?;
    if request.status == RequestStatus::Paid && !request.is_cancelled {
        return Err(ErrorCode::AlreadyPaid.with_message(format_args!("request {id:?} is paid; refund it instead")));
    }
    connection.prepare_cached("UPDATE requests SET is_cancelled = 1 WHERE id = ?")?.execute([id])?;
    load_request(connection, id, time_ms)
}

/// Returns those of the `row_count` requests after the request `after` that have `status`, and the id of the last one
/// that it has read. That id is `None` at the end of the table.
pub fn scan_requests(
    connection: &Connection,
    after: Option<&str>,
    status: Option<RequestStatus>,
    row_count: usize,
    time_ms: u64,
) -> Result<(Vec<Request>, Option<String>)> {
    after.map(|id| load_request(connection, id, time_ms)).transpose()?;
    let sql = "SELECT id, minor_units, received_minor_units, expiry_seconds, is_cancelled FROM requests
        WHERE rowid > coalesce((SELECT rowid FROM requests WHERE id = ?), 0) ORDER BY rowid LIMIT ?";
    let mut rows: Vec<(String, RequestStatus)> = connection
        .prepare_cached(sql)?
        .query_map((after, row_count), |row| Ok((row.get("id")?, read_status(row, time_ms)?)))?
        .collect::<Result<_, _>>()?;
    let last_id = rows.get(row_count - 1).map(|(id, _)| id.clone());
    rows.retain(|(_, actual)| status.is_none_or(|expected| *actual == expected));
    Ok((rows.iter().map(|(id, _)| load_request(connection, id, time_ms)).collect::<Result<_>>()?, last_id))
}

fn compute_min_expiry(time_ms: u64) -> u64 {
    (time_ms / 1000).saturating_sub(GRACE_PERIOD_SECONDS)
}

/// Returns the tags of the requests that are not paid, and for which a payment can commit from ledger time `time_ms` on.
pub fn list_unpaid_tags(connection: &Connection, time_ms: u64) -> Result<Vec<RequestTag>> {
    let sql = "SELECT tag FROM requests WHERE received_minor_units < minor_units AND expiry_seconds >= ?";
    let mut statement = connection.prepare_cached(sql)?;
    let tags = statement.query_map([compute_min_expiry(time_ms)], |row| row.get(0).map(NoteTag))?;
    Ok(tags.map(|tag| tag.map(RequestTag::remove_nonce)).collect::<Result<_, _>>()?)
}

/// Like [`list_unpaid_tags`], for the requests of earlier versions. Their payers may not name them in a payment.
pub fn list_earlier_requests(connection: &Connection, time_ms: u64) -> Result<Vec<PaymentRequest>> {
    let sql = "SELECT uri FROM requests INDEXED BY earlier_requests
        WHERE is_recorded IS NOT NULL AND expiry_seconds >= ? AND received_minor_units < minor_units";
    let mut statement = connection.prepare(sql)?;
    let uris = statement.query_map([compute_min_expiry(time_ms)], |row| row.get::<_, String>(0))?;
    let to_error = |error| ErrorCode::StorageFailure.with_message(format_args!("a stored request is damaged: {error}"));
    uris.map(|uri| uri?.parse().map_err(to_error)).collect()
}

/// Computes the public tags of the requests that a version up to 0.3.0 has issued.
pub fn add_earlier_public_tags(connection: &Connection) -> rusqlite::Result<()> {
    let mut statement = connection.prepare("SELECT tag FROM requests WHERE public_tag IS NULL")?;
    let mut update = connection.prepare("UPDATE requests SET earlier_public_tag = ? WHERE tag = ?")?;
    for tag in statement.query_map([], |row| row.get(0).map(NoteTag))?.collect::<Result<Vec<_>, _>>()? {
        update.execute((RequestTag::remove_nonce(tag).derive_public_tag().0, tag.0))?;
    }
    Ok(())
}
