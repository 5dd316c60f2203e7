use rusqlite::Connection;
use septet_crypto::{AccountId, Address, Amount};
use septet_ledger::NoteTag;
use septet_wallet::{Event, FingerprintedEntry, HistoryEntry, Memo, PaymentRequest, ReservedRequest};

use super::{payments::*, refunds::*, requests::*, transfers::*};
use crate::{
    database::Database,
    error::{ErrorCode, Result},
    model::{Failure, NewRequest, Request, RequestStatus, Transfer, TransferStatus},
};

/// Stores the request `sale`, which has the tag 1 and expires after 10 seconds.
fn insert_sale(connection: &Connection, minor_units: u64) -> Result<Option<Request>> {
    let request = PaymentRequest {
        address: Address { account_id: AccountId(1.into()), encryption_key: [2; 32] },
        ledger_prefix: [3; 4],
        tag: NoteTag([1; 16]),
        expiry_seconds: 10,
        amount: Some(Amount(minor_units)),
        memo: Memo::default(),
    };
    let terms = NewRequest { minor_units, memo: "secret memo".into(), expires_in_seconds: 10 };
    insert_request(connection, "sale", &terms, 0, || Some(ReservedRequest { index: 7, start_position: 0, request }))
}

fn create_payment(sequence: u64, tag_byte: u8, amount: u64) -> FingerprintedEntry {
    let event = Event::Received { amount: Amount(amount), memo: Memo::default(), tag: NoteTag([tag_byte; 16]) };
    (HistoryEntry { reference: format!("P{sequence}-00000000").parse().unwrap(), time_ms: 1, event }, None)
}

/// Returns a database whose request `sale` asks for 100 minor units.
fn create_connection() -> Connection {
    let connection = Connection::open_in_memory().unwrap();
    connection.execute_batch(include_str!("../schema.sql")).unwrap();
    insert_sale(&connection, 100).unwrap();
    connection
}

#[test]
fn completes_a_request_once() {
    let connection = &create_connection();
    let get_status = |time_ms| load_request(connection, "sale", time_ms).unwrap().status;
    assert_eq!([9_999, 10_000].map(get_status), [RequestStatus::Open, RequestStatus::Expired]);
    assert_eq!(insert_sale(connection, 101).unwrap_err().code, ErrorCode::IdConflict);
    insert_payments(connection, &[create_payment(5, 1, 99), create_payment(5, 1, 99)]).unwrap();
    assert_eq!(get_status(0), RequestStatus::Underpaid);

    insert_payments(connection, &[create_payment(3, 1, 1), create_payment(6, 1, u64::MAX), create_payment(7, 2, 5)])
        .unwrap();
    assert_eq!(get_status(20_000), RequestStatus::Paid);
    let payments = list_payments(connection, Some("P5-00000000"), 10).unwrap();
    let rows: Vec<_> =
        payments.iter().map(|row| (row.minor_units, row.request_id.is_some(), row.completes_request)).collect();
    assert_eq!(rows, [(1, true, true), (u64::MAX, true, false), (5, false, false)]);
    assert_eq!(list_payments(connection, Some("P4-00000000"), 10).unwrap_err().code, ErrorCode::NotFound);
}

#[test]
fn limits_refunds_to_the_payments_of_their_sale() {
    let connection = &create_connection();
    let insert_refund = |id: &str, minor_units, payee: &str| {
        let refund = Transfer::new(id.into(), minor_units, payee.into(), Some("sale".into()));
        insert_transfer(connection, refund, &CommittedRefunds::default()).map_err(|error| error.code)
    };
    assert_eq!(insert_refund("a", 60, "first").unwrap_err(), ErrorCode::ExcessRefund);
    insert_payments(connection, &[create_payment(1, 1, 100)]).unwrap();
    let refund = insert_refund("a", 60, "first").unwrap();
    insert_refund("a", 60, "first").unwrap();
    assert_eq!(insert_refund("a", 60, "second").unwrap_err(), ErrorCode::IdConflict);
    assert_eq!(insert_refund("b", 40, "first").unwrap_err(), ErrorCode::IdConflict);
    assert_eq!(insert_refund("b", 41, "second").unwrap_err(), ErrorCode::ExcessRefund);
    assert_eq!(list_pending_transfers(connection).unwrap().len(), 1);

    let error = Some(Failure { code: "expired_request".into(), message: String::new() });
    finish_transfer(connection, &Transfer { error, ..refund }).unwrap();
    assert_eq!(find_transfer(connection, TransferKind::Refund, "a").unwrap().unwrap().status, TransferStatus::Failed);
    assert_eq!(insert_refund("a", 100, "second").unwrap().status, TransferStatus::Pending);
    assert_eq!(load_request(connection, "sale", 0).unwrap().refunded_minor_units, 100);
}

#[tokio::test]
async fn encrypts_the_file_and_undoes_a_failed_operation() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("shop.sqlite");
    let database = Database::open(&path, &[1; 32]).unwrap();
    let fail_after_write = |connection: &Connection| insert_sale(connection, 1).and(insert_sale(connection, 2));
    let (failure, success) = tokio::join!(
        database.run_operation(fail_after_write),
        database.run_operation(|connection| insert_sale(connection, 3))
    );
    assert_eq!(failure.unwrap_err().code, ErrorCode::IdConflict);
    assert_eq!(success.unwrap().unwrap().minor_units, 3);
    for entry in directory.path().read_dir().unwrap() {
        assert!(!String::from_utf8_lossy(&std::fs::read(entry.unwrap().path()).unwrap()).contains("secret memo"));
    }
    let message = format!("{:#}", Database::open(&path, &[2; 32]).err().unwrap());
    assert!(message.contains("belongs to another wallet"), "{message}");
}
