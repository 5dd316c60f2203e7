//! Payments that a freeze of their own account interrupts.

use crate::common::commit_order;
use crate::gateway::{Behavior, Exchange, get_account_body};
use crate::network::Network;
use crate::old_copies::deliver_payment;
use crate::sessions::WITHDRAW;
use crate::user::{User, get_text};
use septet_console::model::OrderRequest;
use septet_crypto::{Nullifier, OrderId};
use septet_ledger::{AccountBody, AccountKind, Operation, OrderKind, ProvenOperation};
use serde_json::json;

const ANCHOR_LIFETIME_MS: u64 = 10_000;
const NAMED_WITHDRAWAL: [&str; 7] =
    ["withdraw", "--amount", "2", "--beneficiary", "DE02120300000000202051", "--id", "first"];

/// Returns a frozen user with 10.00, its withdrawal of 2.00 that no bank has committed, and the freeze.
async fn interrupt_withdrawal(network: &Network) -> (User, ProvenOperation, OrderId) {
    let user = User::create(network, 1_000).await;
    let attempt = user.intercept_payment(&NAMED_WITHDRAWAL, 0).await.unwrap();
    let freeze = OrderRequest::new_sample(OrderKind::Freeze, "F-1", [user.get_address().account_id]);
    let order_id = commit_order(&network.devnet, &freeze).await;
    network.wait_for_all_banks().await;
    network.wait_for_freeze_root().await;
    user.gateways.set_policy(|_| Behavior::Forward);
    user.gateways.take_exchanges();
    (user, attempt, order_id)
}

async fn lift_freeze(network: &Network, order_id: OrderId) {
    commit_order(&network.devnet, &OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [order_id])).await;
    network.wait_for_all_banks().await;
    network.wait_for_freeze_root().await;
}

fn list_nullifiers(body: &AccountBody) -> [Nullifier; 2] {
    [body.transition.state_nullifier, body.transition.note_nullifiers[0]]
}

fn shares_nullifier(body: &AccountBody, attempt: &AccountBody) -> bool {
    list_nullifiers(body).iter().any(|nullifier| list_nullifiers(attempt).contains(nullifier))
}

fn is_withdrawal(body: &AccountBody) -> bool {
    matches!(body.kind, AccountKind::Private { withdrawal: Some(_), .. })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submits_nothing_while_frozen_and_reports_a_later_commit() {
    let network = Network::start().await;
    let (user, attempt, order_id) = interrupt_withdrawal(&network).await;
    // The first command does not know of the freeze yet.
    assert_eq!(user.get_error_code(&NAMED_WITHDRAWAL).await, "pending");
    let report = user.run_command(&["sync"]).await;
    assert_eq!((&report["expired_payments"], &report["balance"]["pending"]), (&json!([]), &json!("2.00")));
    assert!(user.gateways.take_bodies().is_empty(), "the frozen wallet has submitted an operation");

    // The unfreeze restores the root of the proof.
    lift_freeze(&network, order_id).await;
    deliver_payment(network.clients[0].clone(), attempt).await;
    network.wait_for_anchor().await;
    let report = user.run_command(&["sync"]).await;
    assert!(user.gateways.take_bodies().is_empty(), "the attempt has not committed");
    let amounts = Vec::from_iter(report["new_entries"].as_array().unwrap().iter().map(|entry| &entry["amount"]));
    assert_eq!((&report["expired_payments"], amounts.last()), (&json!([]), Some(&&json!("-2.00"))));
    assert_eq!((&report["balance"]["available"], &report["balance"]["pending"]), (&json!("8.00"), &json!("0.00")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_an_id_that_a_paid_request_got_during_a_freeze() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let [first_request, second_request] = [payee.create_request("2", "").await, payee.create_request("2", "").await];
    let payment = payer.run_command(&["pay", &first_request]).await;
    payer.sync_balance().await;
    let freeze = OrderRequest::new_sample(OrderKind::Freeze, "F-1", [payer.get_address().account_id]);
    let order_id = commit_order(&network.devnet, &freeze).await;
    network.wait_for_all_banks().await;
    network.wait_for_freeze_root().await;
    let error = payer.try_command(&["pay", &first_request, "--id", "rent"]).await.unwrap_err();
    let names_payment = get_text(&error["message"]).contains(&get_text(&payment["reference"]));
    assert!(error["code"] == "pending" && names_payment, "{error}");
    payer.restore_from_seed().await;
    lift_freeze(&network, order_id).await;
    payer.sync_balance().await;
    assert_eq!(payer.run_command(&["pay", &second_request, "--id", "rent"]).await["reference"], payment["reference"]);
}

/// Returns the result of [`interrupt_withdrawal`] once the attempt has expired.
///
/// Banks have seen the nullifiers of an attempt that no new proof followed, so they can guess its account.
async fn expire_attempt(sees_freeze: bool) -> (Network, User, AccountBody, OrderId) {
    let network = Network::start_with_anchor_lifetime(ANCHOR_LIFETIME_MS).await;
    let (user, attempt, order_id) = interrupt_withdrawal(&network).await;
    let attempt = get_account_body(&attempt);
    if sees_freeze {
        assert_eq!(user.run_command(&["sync"]).await["balance"]["is_frozen"], true);
    }
    network.wait_for_time(attempt.header.anchor_time_ms + ANCHOR_LIFETIME_MS).await;
    (network, user, attempt, order_id)
}

async fn check_expiry_report(user: &User) {
    let report = user.run_command(&["sync"]).await;
    assert_eq!(report["expired_payments"].as_array().unwrap().len(), 1, "{report}");
    assert_eq!(report["expired_payments"][0]["minor_units"], 200);
    assert_eq!((&report["balance"]["available"], &report["balance"]["pending"]), (&json!("10.00"), &json!("0.00")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_an_expiry_while_frozen_and_pays_without_the_exposed_nullifiers() {
    let (network, user, attempt, order_id) = expire_attempt(false).await;
    // The kill looks like the loss of a copy, whose attempts a frozen account can only outlast.
    assert_eq!(user.run_command(&["sync"]).await["expired_payments"], json!([]));
    network.wait_for_time(network.get_checkpoint().await.time_ms + ANCHOR_LIFETIME_MS).await;
    network.wait_for_new_anchor().await;
    check_expiry_report(&user).await;
    assert_eq!(user.get_error_code(&WITHDRAW).await, "account_frozen");
    lift_freeze(&network, order_id).await;
    let result = user.run_command(&["pay", &user.get_address().to_string(), "--amount", "1"]).await;
    let is_payment = |body: &AccountBody| json!(body.compute_hash()) == result["body_hash"];
    // The frozen wallet has also submitted a sweep, which has consumed the exposed state.
    let mut operations = Vec::from_iter(user.gateways.take_exchanges().iter().filter_map(Exchange::to_operation));
    operations.retain(|operation| !matches!(operation.get_operation(), Operation::Sweep(_)));
    let payment = operations.iter().map(get_account_body).find(is_payment).unwrap();
    assert!(!shares_nullifier(&payment, &attempt), "a nullifier is exposed");
    assert_eq!(user.sync_balance().await, "10.00");
}

/// Withdrawals are public and few, so a delay does not hide one that follows an attributable operation.
async fn check_withdrawal_after_unfreeze(syncs_first: bool) {
    let (network, user, attempt, order_id) = expire_attempt(true).await;
    lift_freeze(&network, order_id).await;
    if syncs_first {
        check_expiry_report(&user).await;
        assert!(!user.gateways.take_bodies().is_empty(), "the sync has not consumed the exposed state");
    }
    for _ in 0..2 {
        assert_eq!(user.get_error_code(&WITHDRAW).await, "linkable_withdrawal");
    }
    assert!(!user.gateways.take_bodies().iter().any(is_withdrawal), "a refused command submits a withdrawal");
    let withdrawal = user.run_command(&[&WITHDRAW[..], &["--allow-linking"]].concat()).await;
    assert_eq!(withdrawal["balance"]["available"], "9.00");
    let is_linked = |body: &AccountBody| is_withdrawal(body) && shares_nullifier(body, &attempt);
    assert!(!user.gateways.take_bodies().iter().any(is_linked), "the withdrawal has an exposed nullifier");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn consumes_the_state_of_an_expired_attempt_in_the_sync_that_reports_it() {
    check_withdrawal_after_unfreeze(true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_withdrawal_that_is_the_first_command_after_an_unfreeze() {
    check_withdrawal_after_unfreeze(false).await;
}

/// Banks have seen the nullifier in a rejected attempt that no new proof followed, so they can guess its account.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the payment has the nullifier of the frozen attempt")]
async fn known_issue_exposed_nullifier_is_not_paid_after_an_unfreeze() {
    let network = Network::start().await;
    let (user, attempt, order_id) = interrupt_withdrawal(&network).await;
    user.try_command(&NAMED_WITHDRAWAL).await.unwrap_err();
    lift_freeze(&network, order_id).await;
    user.run_command(&NAMED_WITHDRAWAL).await;
    let payment = user.gateways.take_bodies().pop().unwrap();
    assert!(
        !shares_nullifier(&payment, &get_account_body(&attempt)),
        "the payment has the nullifier of the frozen attempt"
    );
}

/// The lift has restored the freeze root, so only the changes of the freeze list show that the account was frozen.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_withdrawal_after_an_unseen_freeze() {
    let (network, user, _, order_id) = expire_attempt(false).await;
    lift_freeze(&network, order_id).await;
    check_expiry_report(&user).await;
    assert_eq!(user.get_error_code(&WITHDRAW).await, "linkable_withdrawal");
}
