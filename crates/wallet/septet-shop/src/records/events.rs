//! The queue of webhook events. An event is stored in the transaction of its cause, and deleted when it is acknowledged.

use borsh::BorshSerialize;
use rusqlite::Connection;
use septet_crypto::hash_value;

use super::{
    cursors::{WebhookSwitch, load_cursor, store_cursor},
    requests::load_request,
};
use crate::{
    error::Result,
    model::{Event, EventData, PaymentEvent, RequestStatus, Transfer},
};

/// A count of more events would delay the other operations.
const MAX_COUNTED_EVENTS: usize = 10_000;

/// An event that the receiver has not acknowledged.
pub struct PendingEvent {
    pub id: String,
    /// The events with one key are sent one at a time. It names the event's transfer, or else is `id`.
    pub ordering_key: String,
    pub body: String,
    pub failure_count: u32,
    /// The time of the next attempt, in milliseconds since the start of the delivery task.
    pub due_time_ms: u64,
}

/// Makes the shop record events from now on, and makes all pending ones due.
pub fn enable_events(connection: &Connection) -> Result<()> {
    connection.execute("UPDATE events SET due_time_ms = 0 WHERE due_time_ms > 0", [])?;
    store_cursor(connection, &WebhookSwitch(true))
}

fn is_enabled(connection: &Connection) -> Result<bool> {
    load_cursor(connection).map(|WebhookSwitch(is_enabled)| is_enabled)
}

/// Stores an event whose id is derived from `key`. `subject` names the fact that can become untrue.
fn insert_event(
    connection: &Connection,
    key: &impl BorshSerialize,
    subject: Option<&str>,
    time_ms: u64,
    data: EventData,
) -> Result<()> {
    if !is_enabled(connection)? {
        return Ok(());
    }
    let transfer = match &data {
        EventData::RequestPaid(_) | EventData::PaymentReceived(_) | EventData::PaymentLost(_) => None,
        EventData::RefundPaid(transfer)
        | EventData::RefundFailed(transfer)
        | EventData::WithdrawalPaid(transfer)
        | EventData::WithdrawalFailed(transfer) => Some(format_failure_subject(transfer)),
    };
    let id = format!("msg_{}", hex::encode(&hash_value("septet/shop-event/v1", key).0[..16]));
    let timestamp = jiff::Timestamp::from_millisecond(time_ms.cast_signed()).unwrap_or(jiff::Timestamp::MAX);
    let body = serde_json::to_string(&Event { timestamp: timestamp.to_string(), data }).expect("an event is JSON");
    let sql = "INSERT OR IGNORE INTO events (id, subject, body, transfer) VALUES (?, ?, ?, ?)";
    connection.prepare_cached(sql)?.execute((id, subject, body, transfer))?;
    Ok(())
}

/// Deletes the pending events about `subject`, which is no longer true.
pub fn delete_events(connection: &Connection, subject: &str) -> Result<()> {
    connection.prepare_cached("DELETE FROM events WHERE subject = ?")?.execute([subject])?;
    Ok(())
}

/// Reports the stored `payment`, which has paid its request if `completes_request`.
///
/// `restart_count` is the number of the ledger's restarts before the payment. Each can make a request unpaid again.
pub fn report_payment(
    connection: &Connection,
    payment: PaymentEvent,
    completes_request: bool,
    restart_count: usize,
) -> Result<()> {
    let (reference, time_ms) = (payment.reference.clone(), payment.time_ms);
    if let Some(id) = payment.request_id.as_ref().filter(|_| completes_request)
        && is_enabled(connection)?
    {
        let request = load_request(connection, id, 0)?;
        let uri = request.uri.clone();
        let key = ("request.paid", &uri, restart_count as u64);
        insert_event(connection, &key, Some(&uri), time_ms, EventData::RequestPaid(request))?;
    }
    let key = ("payment.received", &reference, time_ms);
    insert_event(connection, &key, Some(&reference), time_ms, EventData::PaymentReceived(payment))
}

/// Reports that `payment` is deleted. Its request must be corrected already.
pub fn report_lost_payment(connection: &Connection, payment: PaymentEvent) -> Result<()> {
    let (reference, time_ms) = (payment.reference.clone(), payment.time_ms);
    delete_events(connection, &reference)?;
    let request = payment.request_id.as_ref().map(|id| load_request(connection, id, 0)).transpose()?;
    if let Some(request) = request.filter(|request| request.status != RequestStatus::Paid) {
        delete_events(connection, &request.uri)?;
    }
    insert_event(connection, &("payment.lost", &reference, time_ms), None, time_ms, EventData::PaymentLost(payment))
}

/// Returns the subject of the event that reports the failure of `transfer`.
pub fn format_failure_subject(transfer: &Transfer) -> String {
    format!("{}/{}", transfer.get_kind().get_name(), transfer.id)
}

/// Reports that `transfer` was paid or has failed at `time_ms`, in place of an earlier failure that is undelivered.
pub fn report_transfer(connection: &Connection, transfer: Transfer, time_ms: u64) -> Result<()> {
    let (reference, failure_subject) = (transfer.reference.clone(), format_failure_subject(&transfer));
    delete_events(connection, &failure_subject)?;
    // A transfer can fail repeatedly for one cause, so each failure has a random id.
    let nonce = reference.is_none().then(rand::random::<u128>);
    let data = match (transfer.request_id.is_some(), reference.is_some()) {
        (true, true) => EventData::RefundPaid(transfer),
        (true, false) => EventData::RefundFailed(transfer),
        (false, true) => EventData::WithdrawalPaid(transfer),
        (false, false) => EventData::WithdrawalFailed(transfer),
    };
    insert_event(
        connection,
        &("transfer", &reference, time_ms, nonce),
        Some(reference.as_ref().unwrap_or(&failure_subject)),
        time_ms,
        data,
    )
}

/// Returns the `limit` events that are due first. New events precede those that have failed.
pub fn list_pending_events(connection: &Connection, limit: usize, omits_failures: bool) -> Result<Vec<PendingEvent>> {
    let sql = "SELECT id, coalesce(transfer, id), body, failure_count, due_time_ms FROM events
        WHERE NOT (? AND coalesce(subject = transfer, 0)) ORDER BY due_time_ms, rowid LIMIT ?";
    let mut statement = connection.prepare_cached(sql)?;
    let events = statement.query_map((omits_failures, limit), |row| {
        let (id, ordering_key, body, failure_count, due_time_ms) = row.try_into()?;
        Ok(PendingEvent { id, ordering_key, body, failure_count, due_time_ms })
    })?;
    Ok(events.collect::<Result<_, _>>()?)
}

pub fn count_pending_events(connection: &Connection) -> Result<usize> {
    let sql = "SELECT count(*) FROM (SELECT 1 FROM events INDEXED BY events_by_due_time ORDER BY due_time_ms LIMIT ?)";
    Ok(connection.prepare_cached(sql)?.query_one([MAX_COUNTED_EVENTS], |row| row.get(0))?)
}

pub fn acknowledge_event(connection: &Connection, id: &str) -> Result<()> {
    connection.prepare_cached("DELETE FROM events WHERE id = ?")?.execute([id])?;
    Ok(())
}

pub fn postpone_event(connection: &Connection, id: &str, due_time_ms: u64) -> Result<()> {
    let sql = "UPDATE events SET failure_count = failure_count + 1, due_time_ms = ? WHERE id = ?";
    connection.prepare_cached(sql)?.execute((due_time_ms, id))?;
    Ok(())
}
