//! A shop whose directory is replaced by a backup, or whose account or options change between starts.

use super::Shop;
use crate::common::wait_until;
use crate::gateway::{Behavior, HostBehavior};
use crate::network::Network;
use crate::user::{User, get_text};
use septet_api::reads::Table;
use serde_json::{Value, json};
use std::{fs, path::PathBuf};

impl Shop {
    /// Issues the request `id`, and returns its URI.
    pub(super) async fn issue_request(&self, id: &str, minor_units: u64) -> String {
        let terms = json!({ "minor_units": minor_units, "memo": id, "expires_in_seconds": 86_400 });
        get_text(&self.put_object(&format!("requests/{id}"), &terms).await["uri"])
    }

    /// Returns the refusal or the final state of a transfer.
    pub(super) async fn run_transfer(&self, path: &str, terms: &Value) -> Value {
        let mut transfer = self.put_object(path, terms).await;
        wait_until("the transfer ends", async || {
            if transfer["status"] == "pending" {
                transfer = self.wait_for_status(path).await;
            }
            transfer["status"] != "pending"
        })
        .await;
        transfer
    }

    /// Returns the reference of the payment of a new sale.
    pub(super) async fn complete_sale(&self, id: &str, minor_units: u64, customer: &User) -> String {
        let payment = customer.run_command(&["pay", &self.issue_request(id, minor_units).await]).await;
        assert_eq!(self.wait_for_status(&format!("requests/{id}")).await["status"], "paid");
        get_text(&payment["reference"])
    }
}

/// Returns the code of a refused or a failed transfer.
pub(super) fn get_failure_code(transfer: &Value) -> Option<&str> {
    transfer["code"].as_str().or(transfer["error"]["code"].as_str())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continues_the_feed_after_a_backup_is_restored() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 0), User::create(&network, 10_000));
    let shop = Shop::start(&merchant).await;
    let invoice = shop.issue_request("invoice", 3_000).await;
    shop.kill_process().await;
    let backup = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    let cursor = shop.complete_sale("later", 1_000, &customer).await;
    shop.kill_process().await;
    let payment = customer.run_command(&["pay", &invoice]).await;
    network.wait_for_anchor().await;

    merchant.restore_backup(&backup);
    let shop = Shop::start(&merchant).await;
    wait_until("both payments are found", async || shop.get_object("payments").await["payments"][1].is_object()).await;
    let page = shop.get_object(&format!("payments?after={cursor}")).await;
    assert_eq!(page["payments"][0]["reference"], payment["reference"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn knows_the_transfers_that_followed_a_backup() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 5_000), User::create(&network, 10_000));
    let shop = Shop::start(&merchant).await;
    for id in ["first", "second"] {
        shop.complete_sale(id, 1_000, &customer).await;
    }
    assert_eq!(shop.run_transfer("withdrawals/1", &json!({ "minor_units": 9_000 })).await["status"], "failed");
    shop.kill_process().await;
    let backup = merchant.create_backup();
    let create_terms = |id: &str, payee: &str| json!({ "request_id": id, "payee": payee, "minor_units": 1_000 });
    let [paid_payee, new_payee] = [customer.create_request("10", "").await, customer.create_request("10", "").await];
    let shop = Shop::start(&merchant).await;
    let refund = shop.run_transfer("refunds/1", &create_terms("first", &paid_payee)).await;
    let withdrawal = shop.run_transfer("withdrawals/1", &json!({ "minor_units": 900 })).await;
    shop.kill_process().await;

    // The first refund is accepted before the shop can sync.
    merchant.restore_backup(&backup);
    merchant.gateways.set_policy(|_| Behavior::DropRequest);
    let shop = Shop::start(&merchant).await;
    shop.put_object("refunds/2", &create_terms("first", &new_payee)).await;
    shop.kill_process().await;
    merchant.gateways.set_policy(|_| Behavior::Forward);
    let shop = Shop::start(&merchant).await;
    assert_eq!(get_failure_code(&shop.wait_for_status("refunds/2").await), Some("excess_refund"));
    assert_eq!(shop.put_object("refunds/3", &create_terms("first", &new_payee)).await["code"], "excess_refund");
    assert_eq!(shop.get_object("requests/first").await["refunded_minor_units"], 1_000);
    let repetition = shop.run_transfer("refunds/4", &create_terms("second", &paid_payee)).await;
    assert_eq!(get_failure_code(&repetition), Some("id_conflict"));
    assert_eq!(shop.run_transfer("refunds/1", &create_terms("first", &paid_payee)).await, refund);
    assert_eq!(shop.get_object("requests/first").await["refunded_minor_units"], 1_000);
    assert_eq!(shop.get_object("withdrawals/1").await, withdrawal);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sells_and_reports_transfers_while_frozen() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 5_000), User::create(&network, 10_000));
    let shop = Shop::start(&merchant).await;
    shop.wait_for_sync().await;

    // The first withdrawal commits without a response, and the freeze precedes the second.
    network.wait_for_anchor().await;
    let note_count = network.get_checkpoint().await.note_count;
    merchant
        .gateways
        .set_policy(|exchange| if exchange.is_submission() { Behavior::DropResponse } else { Behavior::Forward });
    shop.put_object("withdrawals/1", &json!({ "minor_units": 100 })).await;
    wait_until("a withdrawal commits", async || network.get_checkpoint().await.note_count > note_count).await;
    merchant.gateways.set_policy(super::drop_submissions);
    shop.put_object("withdrawals/2", &json!({ "minor_units": 100 })).await;
    shop.kill_process().await;
    merchant.gateways.set_policy(|_| Behavior::Forward);
    network.freeze_accounts([merchant.get_address().account_id]).await;
    let shop = Shop::start(&merchant).await;
    assert!(shop.wait_for_status("withdrawals/1").await["claim"].is_string());
    assert_eq!(shop.get_object("withdrawals/2").await["status"], "pending");
    shop.kill_process().await;

    let backup = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    // The two copies issue requests with the same id and terms.
    let earlier_request = shop.issue_request("sale", 500).await;
    shop.kill_process().await;
    merchant.restore_backup(&backup);
    let shop = Shop::start(&merchant).await;
    let later_request = shop.issue_request("sale", 500).await;
    customer.run_command(&["pay", &earlier_request]).await;
    let payment = shop.wait_for_status("payments").await["payments"][0].take();
    assert_eq!((&payment["minor_units"], &payment["request_id"]), (&500.into(), &Value::Null));
    assert_eq!(shop.get_object("requests/sale").await["status"], "open");
    customer.run_command(&["pay", &later_request]).await;
    assert_eq!(shop.wait_for_status("requests/sale").await["received_minor_units"], 500);
    assert_eq!(shop.get_object("withdrawals/2").await["status"], "pending");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn withdraws_only_to_the_present_beneficiary() {
    let network = Network::start().await;
    let merchant = User::create(&network, 5_000).await;
    let terms = json!({ "minor_units": 100 });
    let shop = Shop::start(&merchant).await;
    let paid_withdrawal = shop.run_transfer("withdrawals/1", &terms).await;
    merchant.gateways.set_policy(|_| Behavior::DropRequest);
    shop.put_object("withdrawals/2", &terms).await;
    shop.kill_process().await;
    merchant.gateways.set_policy(|_| Behavior::Forward);

    let shop = Shop::start_with_beneficiary(&merchant, "DE89370400440532013000").await;
    assert_eq!(shop.put_object("withdrawals/1", &terms).await, paid_withdrawal);
    assert_eq!(get_failure_code(&shop.wait_for_status("withdrawals/2").await), Some("beneficiary_changed"));
    let withdrawal = shop.run_transfer("withdrawals/2", &terms).await;
    assert_eq!((&withdrawal["status"], &withdrawal["payee"]), (&"paid".into(), &"DE89370400440532013000".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attributes_a_later_refund_to_its_own_id_and_sale() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 5_000), User::create(&network, 10_000));
    let paid_payee = customer.create_request("1", "").await;
    merchant.run_command(&["pay", &paid_payee]).await;
    let create_terms = async |id: &str| json!({ "request_id": id, "payee": customer.create_request("1", "").await, "minor_units": 100 });
    let shop = Shop::start(&merchant).await;
    for id in ["first", "second"] {
        shop.complete_sale(id, 1_000, &customer).await;
    }
    let terms = json!({ "request_id": "first", "payee": paid_payee, "minor_units": 100 });
    assert_eq!(get_failure_code(&shop.run_transfer("refunds/1", &terms).await), Some("id_conflict"));
    shop.kill_process().await;
    let backup = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    for path in ["refunds/1", "refunds/2"] {
        assert_eq!(shop.run_transfer(path, &create_terms("first").await).await["status"], "paid");
    }
    shop.kill_process().await;

    merchant.restore_backup(&backup);
    let shop = Shop::start(&merchant).await;
    shop.wait_for_sync().await;
    assert_eq!(shop.get_object("refunds/1").await["status"], "paid");
    assert_eq!(
        get_failure_code(&shop.run_transfer("refunds/2", &create_terms("second").await).await),
        Some("id_conflict")
    );
    for (path, expected) in [("requests/first", 200), ("requests/second", 0)] {
        assert_eq!(shop.get_object(path).await["refunded_minor_units"], expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sells_during_a_restore() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 5_000), User::create(&network, 10_000));
    let shop = Shop::start(&merchant).await;
    let cursor = shop.complete_sale("earlier", 1_000, &customer).await;
    assert_eq!(shop.run_transfer("withdrawals/1", &json!({ "minor_units": 100 })).await["status"], "paid");
    shop.kill_process().await;

    // Only the seed remains, and the restore cannot look its operations up.
    remove_database(&merchant, "records.sqlite");
    remove_database(&merchant, "shop.sqlite");
    merchant.gateways.set_policy(|exchange| {
        let is_lookup = exchange.list_tables().iter().any(|table| matches!(table, Table::Directory(_)));
        if is_lookup { Behavior::DropRequest } else { Behavior::Forward }
    });
    let shop = Shop::start(&merchant).await;
    let reference = shop.complete_sale("later", 500, &customer).await;
    let status = shop.get_object("status").await;
    assert!(status["is_restoring"] == true && status["restore_remaining_output_count"].is_u64(), "{status}");
    let refusal = shop.get_object(&format!("payments?after={cursor}")).await;
    assert_eq!(refusal["code"], "unavailable");
    assert!(get_text(&refusal["message"]).contains("the wallet is restoring"), "{refusal}");
    shop.kill_process().await;

    merchant.gateways.set_policy(|_| Behavior::Forward);
    let shop = Shop::start(&merchant).await;
    shop.wait_for_sync().await;
    assert_eq!(shop.list_references(&cursor).await, [reference]);
    let status = shop.get_object("status").await;
    assert_eq!((&status["is_restoring"], &status["restore_remaining_output_count"]), (&false.into(), &Value::Null));
    assert_eq!(status["available_minor_units"], 6_400);
}

/// Deletes the database `name` of a stopped wallet, and returns its files.
fn remove_database(user: &User, name: &str) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = ["", "-wal", "-shm"].map(|suffix| user.get_path(&format!("septet-wallet/{name}{suffix}")));
    let files = Vec::from_iter(paths.into_iter().filter_map(|path| Some((path.clone(), fs::read(path).ok()?))));
    files.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    files
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accepts_records_that_are_newer_than_the_database() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 5_000), User::create(&network, 10_000));
    let shop = Shop::start(&merchant).await;
    let cursor = shop.complete_sale("first", 1_000, &customer).await;
    shop.kill_process().await;
    let backup = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    let create_terms = async || json!({ "request_id": "first", "payee": customer.create_request("10", "").await, "minor_units": 1_000 });
    assert_eq!(shop.run_transfer("refunds/1", &create_terms().await).await["status"], "paid");
    let lost_request = shop.issue_request("lost", 500).await;
    shop.kill_process().await;

    let records = remove_database(&merchant, "records.sqlite");
    merchant.restore_backup(&backup);
    remove_database(&merchant, "records.sqlite");
    records.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.put_object("refunds/2", &create_terms().await).await["code"], "excess_refund");
    let payment = customer.run_command(&["pay", &lost_request]).await;
    let page = shop.get_object(&format!("payments?after={cursor}&wait_seconds=120")).await;
    assert_eq!(page["payments"][0]["reference"], payment["reference"]);
}

/// A copy has checked a refund against its sale, and another copy refunds the sale before that refund commits.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refunds_a_sale_once_from_two_copies() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 5_000), User::create(&network, 10_000));
    let create_terms = async |minor_units: u64| {
        let payee = customer.create_request(&(minor_units / 100).to_string(), "").await;
        json!({ "request_id": "sale", "payee": payee, "minor_units": minor_units })
    };
    let shop = Shop::start(&merchant).await;
    shop.complete_sale("sale", 1_000, &customer).await;
    shop.kill_process().await;
    let second_copy = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    // It completes the revocation that follows a crash, so the next submission is the refund.
    assert_eq!(shop.run_transfer("refunds/1", &create_terms(100).await).await["status"], "paid");
    shop.intercept_refund(&merchant, "refunds/2", &create_terms(900).await).await;
    let first_copy = merchant.create_backup();

    merchant.restore_backup(&second_copy);
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.run_transfer("refunds/3", &create_terms(900).await).await["status"], "paid");
    shop.kill_process().await;
    merchant.restore_backup(&first_copy);
    let shop = Shop::start(&merchant).await;
    wait_until("the refund ends", async || shop.wait_for_status("refunds/2").await["status"] != "pending").await;
    let refund = shop.get_object("refunds/2").await;
    assert_eq!(refund["error"]["code"], "excess_refund", "{refund}");
    assert_eq!(shop.get_object("requests/sale").await["refunded_minor_units"], 1_000);
}

/// The copy has the withdrawal as pending, and the money that it had lacked has arrived since.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_no_failed_transfer_from_an_old_copy() {
    let network = Network::start().await;
    let merchant = User::create(&network, 123).await;
    let terms = json!({ "minor_units": 300 });
    merchant.gateways.set_policy(|_| Behavior::Reject(septet_api::ErrorCode::Unavailable));
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.put_object("withdrawals/1", &terms).await["status"], "pending");
    shop.kill_process().await;
    let backup = merchant.create_backup();
    merchant.gateways.set_policy(|_| Behavior::Forward);
    let shop = Shop::start(&merchant).await;
    let error = shop.run_transfer("withdrawals/1", &terms).await["error"].take();
    shop.kill_process().await;

    network.make_deposit(merchant.get_address().account_id, 1_000).await;
    network.wait_for_anchor().await;
    merchant.restore_backup(&backup);
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.wait_for_status("withdrawals/1").await["status"], "failed");
    assert_eq!(shop.run_transfer("withdrawals/1", &terms).await["status"], "paid");
    // A token without the scope `read` gets this message.
    assert!(error["code"] == "insufficient_funds" && !get_text(&error["message"]).contains("1.23"), "{error}");
}

/// A restart of the ledger can have lost a payment whose receipt has waited for the shop, and only a checkpoint shows that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_no_waiting_receipt_before_it_has_read_a_checkpoint() {
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let shop = Shop::start(&merchant).await;
    let output = shop.create_sale(0).await;
    shop.kill_process().await;
    network.deliver_outputs(&merchant.get_address(), &[output]).await;
    network.wait_for_time(network.get_checkpoint().await.time_ms + 11_000).await;
    merchant.gateways.set_policy(|_| Behavior::Reject(septet_api::ErrorCode::Unavailable));
    merchant.gateways.set_host_policy(|request| {
        if request.path == "/v1/context" { HostBehavior::Fail } else { HostBehavior::Forward }
    });
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.get_object("requests/0?wait_seconds=5").await["status"], "open");
    merchant.gateways.set_policy(|_| Behavior::Forward);
    merchant.gateways.set_host_policy(|_| HostBehavior::Forward);
    assert_eq!(shop.wait_for_status("requests/0").await["status"], "paid");
}
