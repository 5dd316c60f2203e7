//! Holds, lifts, seizures and signed batches. `tests/browser/test_holds.py` seizes the money of real wallets.

use std::fs;

use septet_console::{ErrorCode, model::*};
use septet_crypto::{AccountId, Amount, OrderId, encode, hash_value};
use septet_escrow::ResultSecretKey;
use septet_evidence::holds::SignedBatch;
use septet_ledger::{HoldId, OrderKind};
use serde_json::json;

use crate::{commands::*, common::wait_until, consoles::*};

pub const APPROVERS: [u8; 5] = [1, 2, 3, 4, 5];

/// Signs `list` as the file `name` with the key in the file `key_name`.
pub fn sign_batch(consoles: &Consoles, name: &str, key_name: &str, list: &str, is_urgent: bool) -> BatchRequest {
    let timing = if is_urgent { " --urgent" } else { "" };
    fs::write(consoles.devnet.path.join("list.csv"), list).unwrap();
    let command = format!(
        "audit sign-batch hold list.csv{timing} --court Court --case-number B-1 --legal-basis Act --deadline 2099-01-31 \
         --key {key_name} --genesis genesis.json --output {name}"
    );
    run_successfully(consoles, &command);
    let batch = fs::read(consoles.devnet.path.join(name)).unwrap();
    BatchRequest { file_name: name.into(), batch, served_ms: None, exclude_invalid_rows: true }
}

pub fn create_request(kind: OrderKind, case_number: &str, rows: &[(AccountId, HoldId, &str)]) -> OrderRequest {
    let rows = rows.iter().map(|(account, hold_id, amount)| format!("{account};{hold_id};{amount}"));
    OrderRequest::new_sample(kind, case_number, ["account;hold;amount".into()].into_iter().chain(rows))
}

async fn list_statuses(consoles: &Consoles, bank: u8, order_id: OrderId) -> Vec<RowStatus> {
    let page = consoles.get_maker(bank).list_outcomes(order_id, &PageQuery::default()).await.unwrap();
    page.items.iter().map(|result| result.row.status).collect()
}

pub async fn list_holds(consoles: &Consoles, role: OfficerRole, account: AccountId) -> Vec<HoldState> {
    let filter = HoldFilter { account: Some(account), order_id: None };
    consoles.get_client(1, role).list_holds(filter, &PageQuery::default()).await.unwrap().items
}

/// Bank 7 enters the batch of the draft `order_id` too. A bank approves both only if the ledger has revoked one.
async fn check_duplicate_batch(consoles: &Consoles, order_id: OrderId, request: &BatchRequest) {
    let duplicate_id = consoles.propose_order(&request.clone().into_order_request().unwrap(), &[7, 2]).await;
    consoles.approve_order(order_id, &[1]).await;
    consoles.wait_until(1, duplicate_id, |_| true).await;
    assert_eq!(get_error_code(consoles.get_maker(1).approve_order(duplicate_id).await), Some(ErrorCode::Conflict));

    // Bank 2 learns of a withdrawal that the ledger does not have.
    let records = septet_console::open_records(&consoles.devnet.banks[1]).unwrap();
    let sql = format!(
        "BEGIN IMMEDIATE;
         UPDATE statements SET withdrawal_reason = 'false' WHERE order_id = '{duplicate_id}' AND bank = 7;
         UPDATE orders SET withdrawal_reason = 'false' WHERE order_id = '{duplicate_id}';
         COMMIT"
    );
    records.execute_batch(&sql).unwrap();
    consoles.wait_until(2, order_id, |_| true).await;
    let error = consoles.get_maker(2).approve_order(order_id).await.unwrap_err();
    assert!(error.message.contains("the ledger has not revoked it"), "{error}");
    consoles.get_checker(7).withdraw_order(duplicate_id, "duplicate").await.unwrap();
}

/// Commits a batch with two rows for `accounts[0]`, one for an unregistered account and one for `accounts[1]`.
async fn commit_batch(consoles: &Consoles, [first, second]: [AccountId; 2]) -> OrderId {
    let court_key = run_successfully(consoles, "audit court-key --key court.key")["court_key"].clone();
    register_court_key(consoles, "Court", court_key.as_str().unwrap());
    let unknown = AccountId(77.into());
    let list = format!("case;account;amount\nC-1;{first};5,00\nC-2;{first};7\nC-3;{unknown};1\nC-4;{second};9.50\n");
    let request = sign_batch(consoles, "court.batch", "court.key", &list, true);

    run_successfully(consoles, "audit court-key --key other.key");
    let mut changed = request.clone();
    let index = changed.batch.windows(4).position(|bytes| bytes == b"9.50").unwrap();
    changed.batch[index] = b'8';
    for (request, expected_cause) in [
        (sign_batch(consoles, "other.batch", "other.key", &list, true), "is not registered"),
        (changed, "signature is invalid"),
        (BatchRequest { exclude_invalid_rows: false, ..request.clone() }, "row 4: no bank has registered this account"),
    ] {
        let error = consoles.get_maker(1).propose_batch(&request).await.unwrap_err();
        assert!(error.message.contains(expected_cause), "{error}");
    }

    let command = format_order_command(1, "maker", "propose-batch court.batch --exclude-invalid-rows");
    let order_id: OrderId =
        run_successfully(consoles, &command)["order"]["order_id"].as_str().unwrap().parse().unwrap();
    assert_eq!(consoles.get_maker(1).propose_batch(&request).await.unwrap().order_id, order_id);
    check_duplicate_batch(consoles, order_id, &request).await;
    consoles.approve_order(order_id, &APPROVERS).await;
    for bank in [1, 2, 6] {
        consoles.wait_until(bank, order_id, |detail| detail.order.sequence.and(detail.order.batch_key).is_some()).await;
        let expected = [RowStatus::Applied, RowStatus::Applied, RowStatus::Excluded, RowStatus::Applied];
        assert_eq!(list_statuses(consoles, bank, order_id).await, expected);
    }
    assert_eq!(consoles.get_maker(6).propose_batch(&request).await.unwrap().order_id, order_id);
    order_id
}

fn check_evidence(consoles: &Consoles, order_id: OrderId) {
    run_successfully(
        consoles,
        &format_order_command(2, "maker", &format!("download {order_id} evidence --output holds.bin")),
    );
    let verify_file =
        |arguments: &str| run_command(consoles, &format!("audit verify {arguments} --genesis genesis.json"), "");
    let (report, _) = verify_file("holds.bin --batch court.batch --rows rows.csv");
    assert_eq!([&report["excluded_count"], &report["totals"]["applied_amount"]], [&json!(1), &json!(2150)]);
    let rows = fs::read_to_string(consoles.devnet.path.join("rows.csv")).unwrap();
    assert!(rows.lines().any(|line| line.starts_with("4,C-3,") && line.contains("excluded")), "{rows}");
    assert_eq!(verify_file("holds.bin --batch other.batch").1, "invalid_evidence");

    let bytes = fs::read(consoles.devnet.path.join("holds.bin")).unwrap();
    let genesis = consoles.devnet.banks[0].genesis.clone();
    let committees = septet_ledger::CommitteeChain::new(genesis);
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        assert!(septet_evidence::holds::HoldBundle::verify_file(&changed, &committees).is_err(), "byte {index}");
    }
}

/// Bank 1 pretends that the empty `account` has money. No other bank approves its seizure.
async fn check_false_seizure(consoles: &Consoles, account: AccountId, hold_id: HoldId, court_account: AccountId) {
    let request = create_request(OrderKind::Seize, "S-1", &[(account, hold_id, "0.01")]);
    let request = OrderRequest { court_account: Some(court_account), ..request };
    let error = consoles.get_maker(1).propose_order(&request).await.unwrap_err();
    assert!(error.message.contains("the hold has caught 0.00 EUR"), "{error}");

    let records = septet_console::open_records(&consoles.devnet.banks[0]).unwrap();
    records.execute("UPDATE balance_inquiries SET balance = '100000'", ()).unwrap();
    let to_debtor = OrderRequest { court_account: Some(account), ..request.clone() };
    let error = consoles.get_maker(1).propose_order(&to_debtor).await.unwrap_err();
    assert!(error.message.contains("the court's account is the debtor's own account"), "{error}");
    let order_id = consoles.propose_order(&request, &[1]).await;
    consoles.wait_until(2, order_id, |_| true).await;
    // The checker's own request makes the check, whatever a maker has recorded.
    let records = septet_console::open_records(&consoles.devnet.banks[1]).unwrap();
    records.execute("UPDATE orders SET maker = 'maker-1' WHERE order_id = ?", [order_id.to_string()]).unwrap();
    for client in [consoles.get_checker(2), consoles.get_maker(2)] {
        let error = client.approve_order(order_id).await.unwrap_err();
        assert!(error.code == ErrorCode::InvalidTargets && error.message.contains("has caught 0.00 EUR"), "{error}");
    }
    assert_eq!(consoles.get_maker(2).get_order(order_id).await.unwrap().order.approval_count, 1);

    // A restart could lose an inquiry after the one that the seizure names, so its balance must not count.
    let sql = "INSERT INTO balance_inquiries (account_id, sequence, order_id, time_ms, balance)
               SELECT account_id, sequence + 1, order_id, time_ms, '100000' FROM balance_inquiries";
    assert!(records.execute(sql, ()).unwrap() > 0);
    let error = consoles.get_checker(2).approve_order(order_id).await.unwrap_err();
    assert!(error.message.contains("has caught 0.00 EUR"), "{error}");
}

/// Enters two lifts that each fit the hold, but not both. The ledger's refusal of a row is reported.
async fn check_refused_row(consoles: &Consoles, holds: [(AccountId, HoldId); 2]) {
    let [(first, first_id), (second, second_id)] = holds;
    let requests = [
        create_request(OrderKind::LiftHold, "L-1", &[(first, first_id, "3.00")]),
        create_request(OrderKind::LiftHold, "L-2", &[(first, first_id, "4.00"), (second, second_id, "all")]),
    ];
    let mut order_ids = Vec::new();
    for request in &requests {
        order_ids.push(consoles.propose_order(request, &[1]).await);
    }
    for (&order_id, expected_count) in order_ids.iter().zip([0, 1]) {
        consoles.approve_order(order_id, &APPROVERS[1..]).await;
        let order = consoles.wait_for_status(1, order_id, OrderStatus::Committed).await.order;
        assert_eq!(order.refused_row_count, expected_count);
        let command = format_order_command(1, "maker", &format!("show {order_id} --wait 60"));
        assert_eq!(run_command(consoles, &command, "").1.is_null(), expected_count == 0);
    }
    assert_eq!(list_statuses(consoles, 1, order_ids[1]).await, [RowStatus::Refused, RowStatus::Applied]);
    assert!(list_holds(consoles, OfficerRole::Maker, second).await.is_empty());
    let hold = list_holds(consoles, OfficerRole::Maker, first).await.remove(0);
    assert_eq!((hold.remaining_amount, hold.caught), (Amount(200), Some(CaughtAmount::Outdated)));
}

#[tokio::test(flavor = "multi_thread")]
async fn executes_a_batch_once_if_it_is_signed_in_two_format_versions() {
    let consoles = &Consoles::start().await;
    let account = consoles.register_customer(1).await;
    let court_key = run_successfully(consoles, "audit court-key --key court.key")["court_key"].clone();
    register_court_key(consoles, "Court", court_key.as_str().unwrap());
    let request = sign_batch(consoles, "court.batch", "court.key", &format!("account;amount\n{account};4\n"), true);
    let seed = septet_config::SecretStore::read_seed_file(&consoles.devnet.path.join("court.key")).unwrap();
    let content = SignedBatch::from_bytes(&request.batch).unwrap().content;
    let signature = ResultSecretKey::from_seed(&seed).sign(&hash_value("septet/court-batch/v1", &content));
    let batch = [&b"septet/court-batch/v1\n"[..], &encode(&(content, signature))].concat();
    let version_1_request = BatchRequest { batch, ..request.clone() };

    let order_id = consoles.get_maker(1).propose_batch(&version_1_request).await.unwrap().order_id;
    check_duplicate_batch(consoles, order_id, &request).await;
    consoles.approve_order(order_id, &APPROVERS).await;
    consoles.wait_until(6, order_id, |detail| detail.order.sequence.and(detail.order.batch_key).is_some()).await;
    let error = consoles.get_maker(6).propose_batch(&request).await.unwrap_err();
    assert!(error.message.contains(&format!("order {order_id} already executes this signed batch")), "{error}");

    let other = sign_batch(consoles, "other.batch", "court.key", &format!("account;amount\n{account};5\n"), true);
    assert_ne!(consoles.get_maker(6).propose_batch(&other).await.unwrap().order_id, order_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn executes_a_batch_once_and_refuses_a_seizure_of_missing_money() {
    let consoles = &Consoles::start().await;
    let (first, second) = (consoles.register_customer(1).await, consoles.register_customer(2).await);
    let order_id = commit_batch(consoles, [first, second]).await;
    let [first_id, second_id] = [0, 2].map(|row_index| HoldId { order_id, row_index });
    check_evidence(consoles, order_id);
    assert!(list_holds(consoles, OfficerRole::Auditor, first).await.iter().map(|hold| hold.caught).eq([None, None]));
    let court_account = consoles.register_customer(3).await;
    assert_eq!(list_holds(consoles, OfficerRole::Maker, first).await[0].caught, Some(CaughtAmount::Outdated));
    let inquiry_id =
        consoles.propose_order(&OrderRequest::new_sample(OrderKind::Balances, "Q-0", [first]), &APPROVERS).await;
    consoles.wait_for_status(1, inquiry_id, OrderStatus::Committed).await;
    check_false_seizure(consoles, first, first_id, court_account).await;
    check_refused_row(consoles, [(first, first_id), (second, second_id)]).await;

    let request = OrderRequest::new_sample(OrderKind::Balances, "Q-1", [first, second]);
    let error = consoles.get_maker(1).propose_order(&request).await.unwrap_err();
    assert!(error.message.contains("row 2: the account has no active hold"), "{error}");
    let request = OrderRequest { exclude_invalid_rows: true, ..request };
    let inquiry_id = consoles.propose_order(&request, &APPROVERS).await;
    wait_until("the new balance is decrypted", async || {
        let caught = list_holds(consoles, OfficerRole::Maker, first).await[0].caught;
        matches!(caught, Some(CaughtAmount::Known { amount: Amount::ZERO, .. }))
    })
    .await;
    // The same document can ask for the balances again.
    assert_ne!(consoles.get_maker(1).propose_order(&request).await.unwrap().order_id, inquiry_id);
}
