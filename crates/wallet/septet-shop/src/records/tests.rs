use rusqlite::Connection;
use septet_crypto::{AccountId, Address, Amount};
use septet_first_circuit::{Event, FingerprintedEntry, HistoryEntry, Memo, PaymentRequest, ReservedRequest};
use septet_ledger::NoteTag;

use super::{payments::*, refunds::*, requests::*, transfers::*};
use crate::{
    database::{Database, MIGRATIONS},
    error::{ErrorCode, Result},
    model::{Failure, NewRequest, Request, RequestStatus, Transfer, TransferStatus},
    pool::PooledRequest,
};

/// Returns a request that has the tag 1 and expires after 10 seconds.
fn create_request(minor_units: u64) -> PaymentRequest {
    PaymentRequest {
        address: Address { account_id: AccountId(1.into()), encryption_key: [2; 32] },
        ledger_prefix: [3; 4],
        tag: NoteTag([1; 16]),
        expiry_seconds: 10,
        amount: Some(Amount(minor_units)),
        memo: Memo::default(),
    }
}

/// Stores the request `sale`.
fn insert_sale(connection: &Connection, minor_units: u64) -> Result<Option<Request>> {
    let reserved = ReservedRequest { index: 7, start_position: 0, request: create_request(minor_units) };
    let terms = NewRequest { minor_units, memo: "secret memo".into(), expires_in_seconds: 10 };
    insert_request(connection, "sale", &terms, 0, || Some(PooledRequest { reserved, is_recorded: true }))
}

fn create_payment(sequence: u64, tag_byte: u8, amount: u64) -> FingerprintedEntry {
    let event = Event::Received { amount: Amount(amount), memo: Memo::default(), tag: NoteTag([tag_byte; 16]) };
    (HistoryEntry { reference: format!("P{sequence}-00000000").parse().unwrap(), time_ms: 1, event }, None)
}

/// Returns a database whose request `sale` asks for 100 minor units.
fn create_connection() -> Connection {
    let connection = Connection::open_in_memory().unwrap();
    connection.execute_batch(&MIGRATIONS.concat()).unwrap();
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
fn attributes_no_payment_of_another_request_with_the_same_tag() {
    let connection = &create_connection();
    connection.execute("UPDATE requests SET is_recorded = 0", []).unwrap();
    let other_request = PaymentRequest { expiry_seconds: 9, ..create_request(100) };
    let payments = [
        (create_payment(1, 1, 100).0, Some(other_request.compute_fingerprint())),
        create_payment(2, 1, 200),
        create_payment(3, 1, 100),
        (create_payment(4, 1, 5).0, Some(create_request(5).compute_fingerprint())),
    ];
    assert_eq!(insert_payments(connection, &payments).unwrap(), [None, None, Some("sale".into()), Some("sale".into())]);
}

#[tokio::test]
async fn converts_schema_version_1() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("shop.sqlite");
    septet_database::create_database(&path, &[1; 32]).unwrap();
    let connection = septet_database::open_encrypted(&path, &[1; 32]).unwrap();
    connection.execute_batch(MIGRATIONS[0]).unwrap();
    let sql = "INSERT INTO requests VALUES ('sale', 7, ?, ?, 100, '', 10, 10, 60)";
    connection.execute(sql, ([1u8; 16], create_request(100).to_string())).unwrap();
    drop(connection);
    let pay_remainder = |connection: &Connection| {
        insert_payments(connection, &[create_payment(1, 1, 40)])?;
        load_request(connection, "sale", 0)
    };
    let request = Database::open(&path, &[1; 32]).unwrap().run_operation(pay_remainder).await.unwrap();
    assert_eq!(request.status, RequestStatus::Paid);
}

/// The sale has 100 minor units from time 1, and version 0.2.0 has paid the refund `lost` after the database's backup.
#[test]
fn counts_a_refund_of_version_0_2_0_that_the_database_lacks() {
    let run_refunds = |(time_ms, minor_units), refunds: &[(&str, u64, bool)]| {
        let (connection, mut committed) = (&create_connection(), CommittedRefunds::default());
        insert_payments(connection, &[create_payment(1, 1, 100)]).unwrap();
        let (id, reference) = (TransferKind::Refund.derive_payment_id("lost"), "P2-00000000".parse().unwrap());
        committed.add_ungrouped_payment(UngroupedPayment { id, reference, time_ms, minor_units });
        let insert_refund = |&(id, minor_units, is_confirmed): &(&str, u64, bool)| {
            let refund =
                Transfer { is_confirmed, ..Transfer::new(id.into(), minor_units, id.into(), Some("sale".into())) };
            insert_transfer(connection, refund, &committed).err().map(|error| error.code)
        };
        let codes = Vec::from_iter(refunds.iter().map(insert_refund));
        (codes, list_pending_transfers(connection).unwrap().iter().any(|refund| refund.is_confirmed))
    };
    let [duplicate, excess] = [ErrorCode::PossibleDuplicate, ErrorCode::ExcessRefund].map(Some);
    assert_eq!(run_refunds((2, 60), &[("a", 41, false), ("a", 40, false)]), (vec![duplicate, None], false));
    assert_eq!(run_refunds((2, 60), &[("a", 101, true), ("a", 100, true)]), (vec![excess, None], true));
    let refunds = [("lost", 60, false), ("a", 41, false), ("a", 40, false)];
    assert_eq!(run_refunds((2, 60), &refunds).0, [None, excess, None]);
    assert_eq!(run_refunds((2, 100), &[("a", 40, true), ("b", 40, false)]).0, [None, duplicate]);
    for unrelated_payment in [(0, 60), (2, 101)] {
        assert_eq!(run_refunds(unrelated_payment, &[("a", 100, false)]).0, [None]);
    }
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
