mod integration;

use rusqlite::Connection;
use septet_crypto::{AccountId, Address, Amount, TracingSecret};
use septet_ledger::NoteTag;
use septet_wallet::{
    Destination, HistoryEntry, Memo, PaymentGroup, PaymentId, PaymentLabel, PaymentRequest, ReceivedKind,
    ReceivedPayment, SentPayment, Terms,
};

use super::{lost_blocks::*, payments::*, refunds::*, requests::*, transfers::*};
use crate::{
    database::{Database, MIGRATIONS},
    error::{ErrorCode, Result},
    model::{Failure, NewRequest, Request, RequestStatus, Transfer, TransferStatus},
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
fn insert_sale(connection: &Connection, minor_units: u64) -> Result<Request> {
    let terms = NewRequest { minor_units, memo: "secret memo".into(), expires_in_seconds: 10 };
    insert_request(connection, "sale", &terms, 0, || create_request(minor_units))
}

/// Returns a payment of the request with the tag `tag_byte`, in a block whose time is `sequence`.
fn create_payment(sequence: u64, tag_byte: u8, amount: u64) -> ReceivedPayment {
    ReceivedPayment {
        reference: format!("P{sequence}-00000000").parse().unwrap(),
        time_ms: sequence,
        kind: ReceivedKind::Payment,
        amount: Amount(amount),
        memo: Memo::default(),
        tag: NoteTag([tag_byte; 16]),
        request_fingerprint: Some(create_request(amount).compute_fingerprint()),
    }
}

fn insert_payments(connection: &Connection, payments: &[ReceivedPayment]) -> Result<Vec<Option<String>>> {
    payments.iter().map(|payment| insert_payment(connection, payment, 0)).collect()
}

fn create_refund_payment(id: PaymentId, time_ms: u64, amount: u64, label: PaymentLabel) -> SentPayment {
    let destination = Destination::Account(create_request(amount).address.account_id);
    SentPayment {
        id,
        reference: "P2-00000000".parse().unwrap(),
        time_ms,
        position: 0,
        terms: Terms { amount: Amount(amount), destination, memo: Memo::default() },
        label,
        shared_point: TracingSecret::from_uniform_bytes(&[1; 64]).derive_tracing_point(),
        beneficiary_blinding: None,
    }
}

/// Returns the sequence number of each listed payment that follows `after`, and whether it completes its request.
fn list_rows(connection: &Connection, after: Option<&str>) -> Vec<(u64, bool)> {
    let payments = list_payments(connection, after, 10).unwrap().unwrap();
    payments.iter().map(|payment| (payment.time_ms, payment.completes_request)).collect()
}

/// Returns a database whose request `sale` asks for 100 minor units.
fn create_connection() -> Connection {
    let connection = Connection::open_in_memory().unwrap();
    connection.execute_batch(&MIGRATIONS.concat()).unwrap();
    insert_sale(&connection, 100).unwrap();
    connection
}

/// Fails the stored transfer with the id of `transfer`, which is pending until the ledger has the marker of that.
fn record_failure(connection: &Connection, transfer: &Transfer, code: &str) {
    let load_transfer = || find_transfer(connection, transfer.get_kind(), &transfer.id).unwrap().unwrap();
    fail_transfer(connection, &load_transfer(), &Failure::new(code, "")).unwrap();
    for unrecorded in list_unrecorded_failures(connection, 1).unwrap() {
        assert_eq!((load_transfer().status, load_transfer().error), (TransferStatus::Pending, None));
        confirm_failure(connection, &unrecorded).unwrap();
    }
}

#[test]
fn completes_a_request_once() {
    let connection = &create_connection();
    let get_status = |time_ms| load_request(connection, "sale", time_ms).unwrap().status;
    assert_eq!([9_999, 10_000].map(get_status), [RequestStatus::Open, RequestStatus::Expired]);
    assert_eq!(insert_sale(connection, 101).unwrap_err().code, ErrorCode::IdConflict);
    insert_payments(connection, &[create_payment(5, 1, 99), create_payment(5, 1, 99)]).unwrap();
    assert_eq!(get_status(0), RequestStatus::Underpaid);

    assert_eq!(list_unpaid_tags(connection, 0).unwrap(), [create_request(100).get_lookup_tag()]);
    assert!(list_unpaid_tags(connection, 11_000 + 48 * 3_600_000).unwrap().is_empty());

    insert_payments(connection, &[create_payment(3, 1, 1), create_payment(6, 1, u64::MAX), create_payment(7, 2, 5)])
        .unwrap();
    assert_eq!(get_status(20_000), RequestStatus::Paid);
    assert!(list_unpaid_tags(connection, 0).unwrap().is_empty());
    extend_list(connection, 7, 10).unwrap();
    let payments = list_payments(connection, Some("P3-00000000"), 10).unwrap().unwrap();
    let rows: Vec<_> =
        payments.iter().map(|row| (row.minor_units, row.request_id.is_some(), row.completes_request)).collect();
    assert_eq!(rows, [(99, true, true), (u64::MAX, true, false), (5, false, false)]);
    assert_eq!(list_payments(connection, Some("P4-00000000"), 10).unwrap_err().code, ErrorCode::NotFound);
}

#[test]
fn lists_payments_in_ledger_order_whatever_the_order_of_their_receipts() {
    for sequences in [[9, 10, 11], [11, 10, 9], [10, 11, 9]] {
        let connection = &create_connection();
        insert_payments(connection, &sequences.map(|sequence| create_payment(sequence, 1, 50))).unwrap();
        assert_eq!(load_request(connection, "sale", 0).unwrap().status, RequestStatus::Paid);
        assert!(list_rows(connection, None).is_empty());
        assert!(list_payments(connection, Some("P9-00000000"), 10).unwrap().is_none());
        extend_list(connection, 10, 10).unwrap();
        assert_eq!(list_rows(connection, None), [(9, false), (10, true)]);
        // No search covers a payment to the bare address, so it can arrive after later ones are listed.
        insert_payment(connection, &create_payment(8, 2, 1), 0).unwrap();
        extend_list(connection, 11, 10).unwrap();
        assert_eq!(list_rows(connection, Some("P10-00000000")), [(8, false), (11, false)]);
    }
}

#[test]
fn attributes_the_payment_of_an_earlier_version_by_its_output_tag() {
    let prefix = septet_ledger::view::NullifierPrefix([3; 5]);
    let tag = create_request(100).get_lookup_tag().derive_payment_tag(prefix);
    let payment = ReceivedPayment { tag, ..create_payment(1, 1, 100) };
    assert_eq!(insert_payment(&create_connection(), &payment, 0).unwrap().unwrap(), "sale");
}

#[test]
fn corrects_a_request_whose_payment_is_lost() {
    let connection = &create_connection();
    insert_payments(connection, &[create_payment(1, 1, 60), create_payment(2, 1, 60), create_payment(3, 1, 60)])
        .unwrap();
    extend_list(connection, 3, 10).unwrap();
    discard_entry(connection, &HistoryEntry::Received(create_payment(2, 1, 60))).unwrap();
    assert_eq!(list_rows(connection, None), [(1, false), (3, true)]);
    discard_entry(connection, &HistoryEntry::Received(create_payment(3, 1, 60))).unwrap();
    assert_eq!(load_request(connection, "sale", 0).unwrap().status, RequestStatus::Underpaid);
}

#[test]
fn counts_a_refund_of_another_copy_once() {
    let connection = &create_connection();
    insert_payment(connection, &create_payment(1, 1, 100), 0).unwrap();
    let (request, [key, _]) = (create_request(100), TransferKind::Refund.derive_payment_id("a").to_keys());
    let label = PaymentLabel::Group(PaymentGroup::from_sale(&request.to_string()));
    let payment = create_refund_payment(PaymentId::from_keys(key, [9; 8]), 2, 60, label);
    insert_refund_payment(connection, &payment).unwrap();
    let insert_refund = |id: &str| {
        let refund = Transfer::new(id.into(), 60, request.to_string(), Some("sale".into()));
        insert_transfer(connection, refund).err().map(|error| error.code)
    };
    let get_sum = || load_request(connection, "sale", 0).unwrap().refunded_minor_units;
    assert_eq!((get_sum(), insert_refund("b")), (60, Some(ErrorCode::ExcessRefund)));
    assert_eq!((insert_refund("a"), get_sum()), (None, 60));
    assert_eq!(settle_transfer(connection, &payment).unwrap().unwrap(), "a");
    assert_eq!(find_transfer(connection, TransferKind::Refund, "a").unwrap().unwrap().status, TransferStatus::Paid);
    discard_entry(connection, &HistoryEntry::Sent(payment)).unwrap();
    assert!(list_pending_transfers(connection).unwrap()[0].is_lost);
}

/// Version 0.2.0 recorded no sale in a refund's payment. After the backup, it either repeats the failed refund
/// unchanged, or reuses its id for another sale.
#[test]
fn attributes_a_payment_without_a_sale_only_to_an_equal_failed_refund() {
    let (request, id) = (create_request(10), TransferKind::Refund.derive_payment_id("a"));
    let other_request = PaymentRequest { expiry_seconds: 11, ..request.clone() };
    for (paid_request, expected) in [(&request, None), (&other_request, Some("id_conflict"))] {
        let connection = &create_connection();
        insert_payment(connection, &create_payment(1, 1, 100), 0).unwrap();
        let refund = Transfer::new("a".into(), 10, request.to_string(), Some("sale".into()));
        let refund = insert_transfer(connection, refund).unwrap();
        record_failure(connection, &refund, "insufficient_funds");
        let id = PaymentId::from_keys(PaymentId::from_request(paid_request).get_request_key(), id.get_caller_key());
        let payment = create_refund_payment(id, 2, 10, PaymentLabel::Unmarked);
        let get_error = || find_transfer(connection, TransferKind::Refund, "a").unwrap().unwrap().error;
        // A copy of the wallet with another feed reports the payment again.
        for _ in 0..2 {
            insert_refund_payment(connection, &payment).unwrap();
            settle_transfer(connection, &payment).unwrap();
            assert_eq!(get_error().map(|error| error.code).as_deref(), expected);
        }
        insert_transfer(connection, Transfer { payee: paid_request.to_string(), ..refund }).unwrap();
        settle_transfer(connection, &payment).unwrap();
        assert_eq!((get_error(), load_request(connection, "sale", 0).unwrap().refunded_minor_units), (None, 10));
    }
}

#[test]
fn attributes_no_payment_of_another_request_with_the_same_tag() {
    let connection = &create_connection();
    connection.execute("UPDATE requests SET is_recorded = 0", []).unwrap();
    let other_request = PaymentRequest { expiry_seconds: 9, ..create_request(100) };
    let payments = [
        ReceivedPayment { request_fingerprint: Some(other_request.compute_fingerprint()), ..create_payment(1, 1, 100) },
        ReceivedPayment { request_fingerprint: None, ..create_payment(2, 1, 200) },
        ReceivedPayment { request_fingerprint: None, ..create_payment(3, 1, 100) },
        create_payment(4, 1, 5),
    ];
    assert_eq!(insert_payments(connection, &payments).unwrap(), [None, None, Some("sale".into()), Some("sale".into())]);
}

/// Another copy of an earlier version has issued a request with the same tag, amount and memo, and a later expiry. Its
/// payer, of version 0.2.0, sends no fingerprint.
#[test]
#[should_panic(expected = "the other request's payment counts for this one")]
fn known_issue_attributes_no_payment_of_an_equal_request_without_a_fingerprint() {
    let connection = &create_connection();
    connection.execute("UPDATE requests SET is_recorded = 0", []).unwrap();
    let payment = ReceivedPayment { request_fingerprint: None, ..create_payment(1, 1, 100) };
    assert_eq!(
        insert_payment(connection, &payment, 0).unwrap(),
        None,
        "the other request's payment counts for this one"
    );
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
    let sql = "INSERT INTO payments VALUES (1, 'P1-00000000', 1, 60, '', 'sale', 0);
        INSERT INTO transfers (kind, id, minor_units, payee, request_id) VALUES ('refund', 'a', 10, 'payee', 'sale')";
    connection.execute_batch(sql).unwrap();
    drop(connection);
    let pay_remainder = |connection: &Connection| {
        assert_eq!(list_earlier_requests(connection, 0)?, [create_request(100)]);
        insert_payment(connection, &ReceivedPayment { request_fingerprint: None, ..create_payment(2, 1, 40) }, 0)?;
        extend_list(connection, 2, 10)?;
        assert_eq!(list_rows(connection, None), [(1, false), (2, true)]);
        // A wallet that has not stored the request reports the output's own tag.
        let tag = create_request(100).get_lookup_tag().derive_public_tag();
        assert_eq!(
            insert_payment(connection, &ReceivedPayment { tag, ..create_payment(3, 1, 100) }, 0)?.unwrap(),
            "sale"
        );
        let id = TransferKind::Refund.derive_payment_id("a");
        assert!(settle_transfer(connection, &create_refund_payment(id, 3, 10, PaymentLabel::Unmarked))?.is_some());
        load_request(connection, "sale", 0)
    };
    let request = Database::open(&path, &[1; 32]).unwrap().run_operation(pay_remainder).await.unwrap();
    assert_eq!((request.status, request.checkout_path.len()), (RequestStatus::Paid, "/checkout/".len() + 32));
}

/// The sale has 100 minor units from time 1, and version 0.2.0 has paid the refund `lost` after the database's backup.
#[test]
fn counts_a_refund_of_version_0_2_0_that_the_database_lacks() {
    let run_refunds = |(time_ms, minor_units), refunds: &[(&str, u64, bool)]| {
        let connection = &create_connection();
        insert_payments(connection, &[create_payment(1, 1, 100)]).unwrap();
        let id = TransferKind::Refund.derive_payment_id("lost");
        let payment = create_refund_payment(id, time_ms, minor_units, PaymentLabel::Unmarked);
        insert_refund_payment(connection, &payment).unwrap();
        let insert_refund = |&(id, minor_units, is_confirmed): &(&str, u64, bool)| {
            let refund =
                Transfer { is_confirmed, ..Transfer::new(id.into(), minor_units, id.into(), Some("sale".into())) };
            insert_transfer(connection, refund).err().map(|error| error.code)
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
        insert_transfer(connection, refund).map_err(|error| error.code)
    };
    assert_eq!(insert_refund("a", 60, "first").unwrap_err(), ErrorCode::ExcessRefund);
    insert_payments(connection, &[create_payment(1, 1, 100)]).unwrap();
    let refund = insert_refund("a", 60, "first").unwrap();
    insert_refund("a", 60, "first").unwrap();
    assert_eq!(insert_refund("a", 60, "second").unwrap_err(), ErrorCode::IdConflict);
    assert_eq!(insert_refund("b", 40, "first").unwrap_err(), ErrorCode::IdConflict);
    assert_eq!(insert_refund("b", 41, "second").unwrap_err(), ErrorCode::ExcessRefund);
    assert_eq!(list_pending_transfers(connection).unwrap().len(), 1);

    record_failure(connection, &refund, "expired_request");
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
    assert_eq!(success.unwrap().minor_units, 3);
    for entry in directory.path().read_dir().unwrap() {
        assert!(!String::from_utf8_lossy(&std::fs::read(entry.unwrap().path()).unwrap()).contains("secret memo"));
    }
    let message = format!("{:#}", Database::open(&path, &[2; 32]).err().unwrap());
    assert!(message.contains("belongs to another wallet"), "{message}");
}
