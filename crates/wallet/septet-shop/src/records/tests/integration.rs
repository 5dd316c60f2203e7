//! Cancellations, lists of requests, tokens and webhook events.

use serde_json::Value;

use super::*;
use crate::{
    model::{Scope, Token},
    records::{events::*, tokens::*},
    token::TokenHash,
};

/// Acknowledges the pending events, and returns their ids and bodies.
fn take_events(connection: &Connection) -> Vec<(String, Value)> {
    let events = list_pending_events(connection, 100, false).unwrap();
    events.iter().for_each(|event| acknowledge_event(connection, &event.id).unwrap());
    events.into_iter().map(|event| (event.id, serde_json::from_str(&event.body).unwrap())).collect()
}

fn list_types(events: &[(String, Value)]) -> Vec<&str> {
    events.iter().map(|(_, body)| body["type"].as_str().unwrap()).collect()
}

fn create_reporting_connection() -> Connection {
    let connection = create_connection();
    enable_events(&connection).unwrap();
    connection
}

#[test]
fn reports_the_payments_of_a_cancelled_request() {
    let connection = &create_reporting_connection();
    let cancel = || cancel_request(connection, "sale", 0).map(|request| request.status).map_err(|error| error.code);
    assert_eq!([cancel(), cancel()], [Ok(RequestStatus::Cancelled); 2]);
    assert_eq!(insert_sale(connection, 100).unwrap().status, RequestStatus::Cancelled);
    assert_eq!(list_unpaid_tags(connection, 0).unwrap().len(), 1);
    for (sequence, expected) in [(1, RequestStatus::Underpaid), (2, RequestStatus::Paid)] {
        insert_payments(connection, &[create_payment(sequence, 1, 50)]).unwrap();
        assert_eq!(cancel(), Ok(expected));
    }
    extend_list(connection, 2, 10).unwrap();
    assert_eq!(list_rows(connection, None), [(1, false), (2, true)]);
    let events = take_events(connection);
    assert_eq!(list_types(&events), ["payment.received", "request.paid", "payment.received"]);
    assert_eq!(events[1].1["data"]["is_cancelled"], true);
    insert_transfer(connection, Transfer::new("a".into(), 100, "payee".into(), Some("sale".into()))).unwrap();
}

#[test]
fn refuses_to_cancel_a_paid_request() {
    let connection = &create_connection();
    insert_payments(connection, &[create_payment(1, 1, 100)]).unwrap();
    assert_eq!(cancel_request(connection, "sale", 0).unwrap_err().code, ErrorCode::AlreadyPaid);
    assert!(!load_request(connection, "sale", 0).unwrap().is_cancelled);
    assert!(take_events(connection).is_empty(), "a shop without a receiver records no events");
}

#[test]
fn scans_requests_in_the_order_of_their_issue() {
    let connection = &create_connection();
    for (tag_byte, id) in (2..).zip(["c", "b", "a"]) {
        let terms = NewRequest { minor_units: 1, memo: String::new(), expires_in_seconds: 10 };
        let request = PaymentRequest { tag: NoteTag([tag_byte; 16]), ..create_request(1) };
        insert_request(connection, id, &terms, 0, || request).unwrap();
    }
    cancel_request(connection, "b", 0).unwrap();
    let scan = |after, status, time_ms| {
        let (requests, last_id) = scan_requests(connection, after, status, 3, time_ms).unwrap();
        (Vec::from_iter(requests.into_iter().map(|request| request.id)).join(" "), last_id)
    };
    assert_eq!(scan(None, None, 0), ("sale c b".into(), Some("b".into())));
    assert_eq!(scan(Some("b"), None, 0), ("a".into(), None));
    assert_eq!(scan(None, Some(RequestStatus::Paid), 0), ("".into(), Some("b".into())));
    assert_eq!(scan(Some("sale"), Some(RequestStatus::Expired), 10_000).0, "c a");
    assert_eq!(scan_requests(connection, Some("x"), None, 3, 0).unwrap_err().code, ErrorCode::NotFound);
}

#[test]
fn gives_an_event_the_same_id_in_every_copy() {
    let list_ids = |sequences: [u64; 3]| {
        let connection = &create_reporting_connection();
        let payments = sequences.map(|sequence| create_payment(sequence, 1, 50));
        insert_payments(connection, &payments).unwrap();
        let ids = std::collections::BTreeSet::from_iter(take_events(connection).into_iter().map(|(id, _)| id));
        insert_payments(connection, &payments).unwrap();
        assert!(take_events(connection).is_empty());
        ids
    };
    assert_eq!(list_ids([1, 2, 3]).len(), 4);
    assert_eq!(list_ids([1, 2, 3]), list_ids([3, 2, 1]));
}

#[test]
fn replaces_the_events_of_a_lost_payment() {
    let connection = &create_reporting_connection();
    insert_payments(connection, &[create_payment(1, 1, 100)]).unwrap();
    let lost_id = list_pending_events(connection, 1, false).unwrap().remove(0).id;
    discard_entry(connection, &HistoryEntry::Received(create_payment(1, 1, 100))).unwrap();
    assert_eq!(list_types(&take_events(connection)), ["payment.lost"]);
    insert_payment(connection, &create_payment(2, 1, 100), 1).unwrap();
    let events = take_events(connection);
    assert_eq!(list_types(&events), ["request.paid", "payment.received"]);
    assert_ne!(events[0].0, lost_id);
}

#[test]
fn reports_each_end_of_a_transfer_once() {
    let connection = &create_connection();
    insert_payments(connection, &[create_payment(1, 1, 100)]).unwrap();
    enable_events(connection).unwrap();
    let refund = Transfer::new("a".into(), 10, create_request(10).to_string(), Some("sale".into()));
    let mut events = Vec::new();
    for _ in 0..2 {
        insert_transfer(connection, refund.clone()).unwrap();
        // A second event would replace an undelivered one, so each is taken at once.
        for _ in 0..2 {
            record_failure(connection, &refund, "insufficient_funds");
            events.extend(take_events(connection));
        }
    }
    insert_transfer(connection, refund.clone()).unwrap();
    let payment = create_refund_payment(refund.derive_payment_id(), 2, 10, PaymentLabel::Unmarked);
    for _ in 0..2 {
        settle_transfer(connection, &payment).unwrap();
        events.extend(take_events(connection));
    }
    assert_eq!(list_types(&events), ["refund.failed", "refund.failed", "refund.paid"]);
    assert_ne!(events[0].0, events[1].0);
    assert_eq!(events[2].1["timestamp"], "1970-01-01T00:00:00.002Z");
}

/// A postponed event follows every new one, so the receiver would end with a failure of a paid refund.
#[test]
fn withdraws_the_undelivered_failure_of_a_transfer_that_is_pending_or_paid() {
    for is_repeated in [false, true] {
        let connection = &create_connection();
        insert_payments(connection, &[create_payment(1, 1, 100)]).unwrap();
        enable_events(connection).unwrap();
        let refund = Transfer::new("a".into(), 10, create_request(10).to_string(), Some("sale".into()));
        for transfer in [&refund, &Transfer::new("a".into(), 10, "payee".into(), None)] {
            insert_transfer(connection, transfer.clone()).unwrap();
            record_failure(connection, transfer, "insufficient_funds");
        }
        if is_repeated {
            insert_transfer(connection, refund.clone()).unwrap();
            assert_eq!(count_pending_events(connection).unwrap(), 1);
        }
        let label = PaymentLabel::Group(PaymentGroup::from_sale(&create_request(100).to_string()));
        settle_transfer(connection, &create_refund_payment(refund.derive_payment_id(), 2, 10, label)).unwrap();
        assert_eq!(list_types(&take_events(connection)), ["withdrawal.failed", "refund.paid"]);
    }
}

#[test]
fn revokes_a_token_by_its_id_or_with_the_main_token() {
    let connection = &create_connection();
    let [first_hash, second_hash, main_hash, new_main_hash] = [1, 2, 3, 4].map(|byte| TokenHash([byte; 32]));
    let insert = |id: &str, hash| {
        insert_token(connection, &Token { id: id.into(), scopes: [Scope::Sell].into() }, hash, main_hash)
    };
    let find_ids = || [first_hash, second_hash].map(|hash| find_token(connection, hash).unwrap().map(|token| token.id));
    insert("a", first_hash).unwrap();
    assert_eq!(insert("a", second_hash).unwrap_err().code, ErrorCode::IdConflict);
    insert("b", second_hash).unwrap();
    revoke_token(connection, "a").unwrap();
    set_main_token(connection, main_hash).unwrap();
    assert_eq!(find_ids(), [None, Some("b".into())]);
    set_main_token(connection, new_main_hash).unwrap();
    assert_eq!(find_ids(), [None, None]);
}
