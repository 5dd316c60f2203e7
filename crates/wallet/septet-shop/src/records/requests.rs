//! The requests that the shop has issued.

use rusqlite::{Connection, OptionalExtension as _};

use crate::{
    error::{ErrorCode, Result},
    model::{NewRequest, Request, RequestStatus},
    pool::PooledRequest,
};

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
    Ok(request.optional()?)
}

pub fn load_request(connection: &Connection, id: &str, time_ms: u64) -> Result<Request> {
    find_request(connection, id, time_ms)?
        .ok_or_else(|| ErrorCode::NotFound.with_message(format_args!("there is no request with the id {id:?}")))
}

/// Returns the request `id`, which must have `terms`. If it is new, `issue_request` supplies it, or nothing is stored.
pub fn insert_request(
    connection: &Connection,
    id: &str,
    terms: &NewRequest,
    time_ms: u64,
    issue_request: impl FnOnce() -> Option<PooledRequest>,
) -> Result<Option<Request>> {
    let NewRequest { minor_units, memo, expires_in_seconds } = terms;
    if let Some(request) = find_request(connection, id, time_ms)? {
        if (&request.minor_units, &request.memo, &request.expires_in_seconds) != (minor_units, memo, expires_in_seconds)
        {
            return Err(ErrorCode::IdConflict.with_message(format_args!("request {id:?} has other terms")));
        }
        return Ok(Some(request));
    }
    let Some(PooledRequest { reserved, is_recorded }) = issue_request() else { return Ok(None) };
    let (index, request) = (reserved.index, reserved.request);
    let sql = "INSERT INTO requests
        (id, request_index, tag, uri, minor_units, memo, expires_in_seconds, expiry_seconds, is_recorded)
        VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)";
    let uri = request.to_string();
    let values =
        (id, index, request.tag.0, uri, minor_units, memo, expires_in_seconds, request.expiry_seconds, is_recorded);
    connection.prepare_cached(sql)?.execute(values)?;
    find_request(connection, id, time_ms)
}

/// Returns the index above those of all issued requests.
pub fn count_used_indexes(connection: &Connection) -> Result<u32> {
    Ok(connection.query_one("SELECT coalesce(max(request_index) + 1, 0) FROM requests", [], |row| row.get(0))?)
}
