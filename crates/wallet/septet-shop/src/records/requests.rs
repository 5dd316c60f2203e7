//! The requests that the shop has issued.

use rusqlite::{Connection, OptionalExtension as _};
use septet_ledger::NoteTag;
use septet_wallet::{PaymentRequest, RequestTag};

use super::refunds::sum_unknown_refunds;
use crate::{
    error::{ErrorCode, Result},
    model::{NewRequest, Request, RequestStatus},
};

/// A payment that was under way when its request expired can still commit for this long.
const GRACE_PERIOD_SECONDS: u64 = 48 * 3_600;

/// Returns the request `id` as of ledger time `time_ms`.
pub fn find_request(connection: &Connection, id: &str, time_ms: u64) -> Result<Option<Request>> {
    let sql =
        "SELECT *, (SELECT coalesce(sum(minor_units), 0) FROM transfers WHERE request_id = ?1 AND error_code IS NULL)
        AS refunded_minor_units FROM requests WHERE id = ?1";
    let request = connection.prepare_cached(sql)?.query_one([id], |row| {
        let minor_units = row.get("minor_units")?;
        let received_minor_units = row.get("received_minor_units")?;
        let expiry_time_ms = 1000 * row.get::<_, u64>("expiry_seconds")?;
        let status = match received_minor_units {
            0 if time_ms < expiry_time_ms => RequestStatus::Open,
            0 => RequestStatus::Expired,
            _ if received_minor_units < minor_units => RequestStatus::Underpaid,
            _ => RequestStatus::Paid,
        };
        Ok(Request {
            id: id.to_owned(),
            uri: row.get("uri")?,
            status,
            minor_units,
            memo: row.get("memo")?,
            expires_in_seconds: row.get("expires_in_seconds")?,
            expiry_time_ms,
            received_minor_units,
            refunded_minor_units: row.get("refunded_minor_units")?,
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
