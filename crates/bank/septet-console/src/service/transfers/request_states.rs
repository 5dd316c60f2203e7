//! The states of a transfer request, and the only code that changes them.
//!
//! A request waits until it is approved or rejected. A decision stays stored with its officer, and is final unless
//! [`super::rejections`] finds that two consoles have decided the request differently.

use rusqlite::{Connection, OptionalExtension as _, Row};

use crate::{
    ErrorCode, Result,
    matching::{derive_identity_key, is_same_reference},
    model::{RequestDecision, RequestOutcome, Transfer, TransferKind, TransferRequest},
    storage::{RowExt as _, query_rows},
    time::{get_block_time_ms, get_time_ms},
};

/// Less than any number at which a second start has continued.
const MAX_CONSECUTIVE_NUMBER: u64 = 1 << 40;
/// Keeps the numbers below 2^53, which JSON parsers read exactly, until the year 2106.
const NUMBERS_PER_SECOND: u64 = 1 << 21;

/// All requests. One that waits has no `state`.
pub(super) const REQUESTS: &str = "(
    SELECT request_number, kind, reference, payee, amount, maker, created_ms, payout_note_count,
           NULL AS state, NULL AS decider, NULL AS decided_ms
    FROM transfer_requests
    UNION ALL
    SELECT request_number, kind, reference, payee, amount, maker, created_ms, payout_note_count,
           state, decider, decided_ms
    FROM decided_requests)";

/// The effect of a permitted decision.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Transition {
    /// The request was waiting.
    Decide,
    /// The request has this outcome already, and its first decision stands.
    Repeat,
}

/// Returns the effect of `outcome` on a request whose decision is `current`. The error names the opposite decision.
pub(super) fn select_transition(current: Option<&RequestDecision>, outcome: RequestOutcome) -> Result<Transition> {
    match current {
        None => Ok(Transition::Decide),
        Some(decision) if decision.outcome == outcome => Ok(Transition::Repeat),
        Some(decision) => Err(ErrorCode::Conflict.with_message(format_args!("{decision}, so it cannot be {outcome}"))),
    }
}

pub(super) fn read_request(row: &Row<'_>) -> rusqlite::Result<TransferRequest> {
    Ok(TransferRequest {
        request_number: row.get("request_number")?,
        transfer: Transfer {
            kind: row.parse_column("kind")?,
            reference: row.get("reference")?,
            payee: row.get("payee")?,
            amount: row.parse_column("amount")?,
        },
        maker: row.get("maker")?,
        created_ms: row.get("created_ms")?,
        payout_note_count: row.get("payout_note_count")?,
        earlier_rejection: None,
        warnings: Vec::new(),
    })
}

pub(super) fn read_decision(row: &Row<'_>) -> rusqlite::Result<Option<RequestDecision>> {
    let Some(outcome) = row.parse_optional("state")? else { return Ok(None) };
    let (request_number, officer) = (row.get("request_number")?, row.get("decider")?);
    Ok(Some(RequestDecision { request_number, outcome, officer, time_ms: row.get("decided_ms")? }))
}

/// A request, and its decision unless it waits.
pub(super) type RequestState = (TransferRequest, Option<RequestDecision>);

pub(crate) fn read_state(row: &Row<'_>) -> rusqlite::Result<RequestState> {
    Ok((read_request(row)?, read_decision(row)?))
}

pub(super) fn find_request(connection: &Connection, request_number: u64) -> Result<Option<RequestState>> {
    let Ok(request_number) = i64::try_from(request_number) else { return Ok(None) };
    let sql = format!("SELECT * FROM {REQUESTS} WHERE request_number = ?");
    Ok(connection.query_one(&sql, [request_number], read_state).optional()?)
}

pub(super) fn load_request(connection: &Connection, request_number: u64) -> Result<RequestState> {
    find_request(connection, request_number)?.ok_or_else(|| {
        ErrorCode::NotFound
            .with_message(format_args!("request {request_number} does not exist, or a restore has removed it"))
    })
}

/// Returns the waiting request that has `reference` in any spelling.
pub(super) fn find_waiting_request(
    connection: &Connection,
    kind: TransferKind,
    reference: &str,
) -> Result<Option<TransferRequest>> {
    let sql = "SELECT * FROM transfer_requests WHERE kind = ? AND replace(reference_key, '-', '') = ?
               ORDER BY reference != ?";
    let values = (kind.to_string(), derive_identity_key(reference), reference);
    let mut requests = query_rows(connection, sql, values, read_request)?.into_iter();
    Ok(requests.find(|request| is_same_reference(&request.transfer.reference, reference)))
}

/// Returns the number of the request after `last_number`, at the block time `time_ms`.
///
/// A console counts from 1 until its second start, which moves it past [`MAX_CONSECUTIVE_NUMBER`]. Any later database can
/// be a copy that runs beside another, so each number is then the time in seconds with a random step.
fn generate_request_number(last_number: u64, time_ms: u64) -> u64 {
    if last_number < MAX_CONSECUTIVE_NUMBER {
        return last_number + 1;
    }
    last_number.max(time_ms / 1000 * NUMBERS_PER_SECOND) + rand::random_range(1..NUMBERS_PER_SECOND / 8)
}

/// Returns a number after those that a lost database has used until the block time `time_ms`, at 8 requests a second.
pub(crate) fn compute_unused_request_number(time_ms: u64) -> u64 {
    (time_ms / 1000 + 1) * NUMBERS_PER_SECOND
}

pub(super) fn insert_request(
    connection: &Connection,
    maker: &str,
    Transfer { kind, reference, payee, amount }: &Transfer,
    payout_note_count: u64,
) -> Result<TransferRequest> {
    let sql = "INSERT INTO transfer_requests
                   (kind, reference, reference_key, payee, amount, maker, created_ms, payout_note_count, request_number)
               VALUES (?1, ?2, derive_reference_key(?2), ?3, ?4, ?5, ?6, ?7, ?8) RETURNING *";
    let number_sql = "SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = 'transfer_requests'";
    let number = generate_request_number(connection.query_one(number_sql, (), |row| row.get(0))?, get_block_time_ms());
    let values =
        (kind.to_string(), reference, payee, amount.to_string(), maker, get_time_ms(), payout_note_count, number);
    Ok(connection.query_one(sql, values, read_request)?)
}

/// Where a decision comes from.
#[derive(Clone, Copy)]
pub(super) enum DecisionSource<'a> {
    /// This officer makes it now. A rejection then needs an anchor.
    Officer(&'a str),
    /// The ledger shows that a lost or a second database has it.
    Ledger { officer: &'a str, time_ms: u64 },
}

/// Gives the request its `outcome`, as [`select_transition`] permits.
pub(super) fn decide_request(
    connection: &Connection,
    request_number: u64,
    outcome: RequestOutcome,
    source: DecisionSource<'_>,
) -> Result<Transition> {
    let transition = select_transition(load_request(connection, request_number)?.1.as_ref(), outcome)?;
    if transition == Transition::Decide {
        let (officer, time_ms, needs_anchor) = match source {
            DecisionSource::Officer(officer) => (officer, get_time_ms(), outcome == RequestOutcome::Rejected),
            DecisionSource::Ledger { officer, time_ms } => (officer, time_ms, false),
        };
        let sql = "INSERT INTO decided_requests
                       (request_number, kind, reference, payee, amount, maker, created_ms, payout_note_count,
                        identity_key, state, decider, decided_ms, needs_anchor)
                   SELECT request_number, kind, reference, payee, amount, maker, created_ms, payout_note_count,
                          derive_identity_key(reference), ?, ?, ?, ?
                   FROM transfer_requests WHERE request_number = ?";
        connection.execute(sql, (outcome.to_string(), officer, time_ms, needs_anchor, request_number))?;
        connection.execute("DELETE FROM transfer_requests WHERE request_number = ?", [request_number])?;
    }
    Ok(transition)
}

/// Lets a rejected request wait again, because the ledger has the note of its approval before that rejection.
pub(super) fn overrule_rejection(connection: &Connection, request_number: u64) -> Result<()> {
    let sql = "INSERT INTO transfer_requests (request_number, kind, reference, reference_key, payee, amount, maker, created_ms)
               SELECT request_number, kind, reference, derive_reference_key(reference), payee, amount, maker, created_ms
               FROM decided_requests WHERE request_number = ?";
    connection.execute(sql, [request_number])?;
    Ok(connection.execute("DELETE FROM decided_requests WHERE request_number = ?", [request_number]).map(drop)?)
}

/// Replaces the approval of a request with the `rejection` of another console. The caller discards its transfer.
pub(super) fn overrule_approval(connection: &Connection, rejection: &RequestDecision) -> Result<()> {
    let sql = "UPDATE decided_requests SET state = 'rejected', decider = ?, decided_ms = ? WHERE request_number = ?";
    Ok(connection.execute(sql, (&rejection.officer, rejection.time_ms, rejection.request_number)).map(drop)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_copies_of_a_database_other_numbers_in_the_same_block() {
        let time_ms = 1_800_000_000_000;
        let list_numbers =
            || std::iter::successors(Some(time_ms), |&last| Some(generate_request_number(last, time_ms)));
        let [first, second] = [(); 2].map(|()| Vec::from_iter(list_numbers().skip(1).take(3)));
        assert_ne!(first, second);
        assert!(first.is_sorted_by(|earlier, later| earlier < later) && first[2] < 1 << 53);
        assert!(compute_unused_request_number(time_ms) > first[2]);
    }
}
