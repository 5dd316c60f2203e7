//! A shop whose directory is replaced by a backup, or whose account or options change between starts.

use super::Shop;
use crate::common::{retry_until_ok, wait_until};
use crate::gateway::Behavior;
use crate::network::Network;
use crate::old_copies::{get_lookup_tag, get_tag};
use crate::sessions::is_window;
use crate::user::{RESTORE_WITHOUT_SCAN, User, get_text, select_after};
use rustix::process::{Pid, Signal, kill_process};
use septet_api::reads::Table;
use septet_first_circuit::{Instruction, PaymentId, PaymentRequest};
use serde_json::{Value, json};
use std::fs;

impl Shop {
    /// Issues the request `id` as soon as the pool has one, and returns its URI.
    pub(super) async fn issue_request(&self, id: &str, minor_units: u64) -> String {
        let terms = json!({ "minor_units": minor_units, "memo": id, "expires_in_seconds": 86_400 });
        retry_until_ok(async || {
            let request = self.put_object(&format!("requests/{id}"), &terms).await;
            request["uri"].as_str().map(str::to_owned).ok_or(request)
        })
        .await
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
    shop.wait_for_pool().await;

    // The first withdrawal commits without a response, and the freeze precedes the second.
    network.wait_for_anchor().await;
    let note_count = network.get_checkpoint().await.note_count;
    merchant
        .gateways
        .set_policy(|exchange| if exchange.is_submission() { Behavior::DropResponse } else { Behavior::Forward });
    for path in ["withdrawals/1", "withdrawals/2"] {
        shop.put_object(path, &json!({ "minor_units": 100 })).await;
    }
    wait_until("a withdrawal commits", async || network.get_checkpoint().await.note_count > note_count).await;
    shop.kill_process().await;
    merchant.gateways.set_policy(|_| Behavior::Forward);
    network.freeze_accounts([merchant.get_address().account_id]).await;
    let shop = Shop::start(&merchant).await;
    assert!(shop.wait_for_status("withdrawals/1").await["claim"].is_string());
    assert_eq!(shop.get_object("withdrawals/2").await["status"], "pending");
    shop.kill_process().await;

    for index in 0..9 {
        let shop = Shop::start(&merchant).await;
        shop.issue_request(&index.to_string(), 100).await;
        shop.kill_process().await;
    }

    let backup = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    let earlier_request = shop.issue_request("earlier", 1_000).await;
    shop.kill_process().await;
    merchant.restore_backup(&backup);
    let shop = Shop::start(&merchant).await;
    let later_request = shop.issue_request("later", 500).await;
    customer.run_command(&["pay", &earlier_request]).await;
    let payment = shop.wait_for_status("payments").await["payments"][0].take();
    assert_eq!((&payment["minor_units"], &payment["request_id"]), (&1_000.into(), &Value::Null));
    assert_eq!(shop.get_object("requests/later").await["status"], "open");
    customer.run_command(&["pay", &later_request]).await;
    assert_eq!(shop.wait_for_status("requests/later").await["received_minor_units"], 500);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frozen_shop_separates_requests_with_equal_terms() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 0), User::create(&network, 10_000));
    network.freeze_accounts([merchant.get_address().account_id]).await;
    let backup = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    let earlier_sale: PaymentRequest = shop.issue_request("sale", 500).await.parse().unwrap();
    shop.kill_process().await;
    merchant.restore_backup(&backup);
    let shop = Shop::start(&merchant).await;
    let sale: PaymentRequest = shop.issue_request("sale", 500).await.parse().unwrap();
    assert_eq!(sale.get_lookup_tag(), earlier_sale.get_lookup_tag());
    // The two copies could have issued their requests in the same second.
    let other_request = PaymentRequest { expiry_seconds: sale.expiry_seconds, ..earlier_sale };
    customer.run_command(&["pay", &other_request.to_string()]).await;
    let payment = shop.wait_for_status("payments").await["payments"][0].take();
    assert_eq!((&payment["minor_units"], &payment["request_id"]), (&500.into(), &Value::Null));
    customer.run_command(&["pay", &sale.to_string()]).await;
    assert_eq!(shop.wait_for_status("requests/sale").await["received_minor_units"], 500);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frozen_shop_skips_the_tags_of_its_wallet() {
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let invoice = merchant.create_request("1", "Invoice").await;
    network.freeze_accounts([merchant.get_address().account_id]).await;
    let sale = Shop::start(&merchant).await.issue_request("sale", 100).await;
    assert_ne!(get_lookup_tag(&invoice), get_lookup_tag(&sale));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tells_a_sale_from_an_invoice_from_before_a_restore() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 0), User::create(&network, 10_000));
    let invoice = merchant.create_request("1", "Invoice").await;
    merchant.delete_wallet().await;
    merchant.run_command(&RESTORE_WITHOUT_SCAN).await;
    network.freeze_accounts([merchant.get_address().account_id]).await;
    let shop = Shop::start(&merchant).await;
    let sale = shop.issue_request("sale", 100).await;
    shop.kill_process().await;
    assert_eq!(get_lookup_tag(&invoice), get_lookup_tag(&sale));
    assert_ne!(get_tag(&invoice), get_tag(&sale), "the sale has the tag of the invoice");
    for request in [&invoice, &sale] {
        customer.run_command(&["pay", request]).await;
        network.wait_for_anchor().await;
        assert_eq!(merchant.run_command(&["sync"]).await["new_entries"][0]["tag"], get_tag(request));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frozen_wallet_skips_the_tags_of_its_shop() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 0), User::create(&network, 10_000));
    network.freeze_accounts([merchant.get_address().account_id]).await;
    let old_wallet = fs::read(merchant.get_path("septet-wallet/wallet.bin")).unwrap();
    let shop = Shop::start(&merchant).await;
    let mut uris = Vec::new();
    for index in 0..63 {
        uris.push(shop.issue_request(&index.to_string(), 100).await);
    }
    shop.kill_process().await;

    // One of the 64 indexes remains, whether or not the wallet file knows of the shop's reservations.
    let invoice_tag = get_lookup_tag(&merchant.create_request("1", "Invoice").await);
    assert!(uris.iter().all(|uri| get_lookup_tag(uri) != invoice_tag));
    assert_eq!(merchant.get_error_code(&["request"]).await, "account_frozen");
    merchant.write_file("septet-wallet/wallet.bin", old_wallet);
    assert_eq!(get_lookup_tag(&merchant.create_request("1", "Invoice").await), invoice_tag);

    customer.run_command(&["pay", &uris[62]]).await;
    assert_eq!(Shop::start(&merchant).await.wait_for_status("requests/62").await["status"], "paid");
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

/// An old copy would repeat an unrecorded index, and a ledger that commits nothing can show an outdated time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn issues_only_requests_that_the_ledger_records() {
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    merchant
        .gateways
        .set_policy(|exchange| if exchange.is_submission() { Behavior::DropRequest } else { Behavior::Forward });
    let shop = Shop::start(&merchant).await;
    let has_submitted = async || merchant.gateways.take_exchanges().iter().any(|exchange| exchange.is_submission());
    wait_until("the shop records its pool", has_submitted).await;
    let status = shop.get_object("status").await;
    assert_eq!((&status["reserved_request_count"], &status["is_ready"]), (&0.into(), &false.into()));
}

/// Checks the sizes of the wallet file after two runs of a shop without sales, each of which `signal` ends.
///
/// With `loses_memory`, the shop's record in shared memory is deleted as by a reboot.
async fn check_wallet_sizes(signal: Signal, loses_memory: bool) {
    let network = Network::start().await;
    let (merchant, mut sizes) = (User::create(&network, 0).await, [0; 2]);
    for size in &mut sizes {
        let mut shop = Shop::start(&merchant).await;
        shop.wait_for_pool().await;
        let pid = shop.process.id().unwrap();
        if loses_memory {
            let links = fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
            let mut paths = links.filter_map(|link| fs::read_link(link.ok()?.path()).ok());
            fs::remove_file(paths.find(|path| path.to_string_lossy().contains("/septet-shop-")).unwrap()).unwrap();
        }
        kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).unwrap();
        shop.process.wait().await.unwrap();
        *size = merchant.get_path("septet-wallet/wallet.bin").metadata().unwrap().len();
    }
    assert!(sizes[1] < sizes[0] * 3 / 2, "the wallet file grows with each start: {sizes:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stops_watching_the_pool_of_a_stopped_server() {
    check_wallet_sizes(Signal::TERM, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stops_watching_the_pool_of_a_killed_server() {
    check_wallet_sizes(Signal::KILL, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the wallet file grows with each start")]
async fn known_issue_stops_watching_the_pool_after_a_power_loss() {
    check_wallet_sizes(Signal::KILL, true).await;
}

/// Each start is killed after it has reserved a pool, and before it can prove the payment that records it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stops_watching_the_reservations_of_an_interrupted_start() {
    let network = Network::start_with_notes(100_000).await;
    let (merchant, mut sizes) = (User::create(&network, 0).await, [0; 2]);
    fs::remove_file(merchant.get_path("septet-wallet/proving-key.bin")).unwrap();
    for size in &mut sizes {
        let arguments = ["serve", "--listen", "127.0.0.1:0"];
        assert!(merchant.interrupt_command(&arguments, select_after(0, "/v1/proving-keys/")).await);
        *size = merchant.get_path("septet-wallet/wallet.bin").metadata().unwrap().len();
    }
    assert!(sizes[1] < sizes[0] * 3 / 2, "the wallet file grows with each start: {sizes:?}");

    let shop = Shop::start(&merchant).await;
    shop.wait_for_pool().await;
    let output = shop.create_sale(0).await;
    shop.kill_process().await;
    network.commit_outputs(&[output]).await;
    network.wait_for_anchor().await;
    assert_eq!(merchant.sync_balance().await, "1.00");
    merchant.delete_wallet().await;
    assert_eq!(merchant.run_command(&RESTORE_WITHOUT_SCAN).await["balance"]["available"], "1.00");
}

/// The copy looks like the directory of a server that was killed before it issued the request.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watches_a_request_that_followed_the_copy_of_a_running_server() {
    let network = Network::start_with_notes(100_000).await;
    let (merchant, customer) = tokio::join!(User::create(&network, 0), User::create(&network, 10_000));
    let shop = Shop::start(&merchant).await;
    shop.wait_for_pool().await;
    let wallet_file = fs::read(merchant.get_path("septet-wallet/wallet.bin")).unwrap();
    let request = shop.issue_request("later", 1_000).await;
    shop.kill_process().await;
    for path in fs::read_dir(merchant.get_path("septet-wallet")).unwrap().map(|entry| entry.unwrap().path()) {
        if path.file_name().unwrap().to_string_lossy().starts_with("shop.sqlite") {
            fs::remove_file(path).unwrap();
        }
    }
    merchant.write_file("septet-wallet/wallet.bin", wallet_file);
    let shop = Shop::start(&merchant).await;
    shop.wait_for_pool().await;
    let payment = customer.run_command(&["pay", &request]).await;
    assert_eq!(shop.wait_for_status("payments").await["payments"][0]["reference"], payment["reference"]);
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
    shop.wait_for_pool().await;
    assert_eq!(shop.get_object("refunds/1").await["status"], "paid");
    assert_eq!(
        get_failure_code(&shop.run_transfer("refunds/2", &create_terms("second").await).await),
        Some("id_conflict")
    );
    for (path, expected) in [("requests/first", 200), ("requests/second", 0)] {
        assert_eq!(shop.get_object(path).await["refunded_minor_units"], expected);
    }
}

/// Version 0.2.0 recorded no sale in a refund's payment. After the backup, it repeats one failed refund unchanged, and
/// reuses the id of another for a second sale.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attributes_a_payment_without_a_sale_only_to_an_equal_failed_refund() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 0), User::create(&network, 10_000));
    let shop = Shop::start(&merchant).await;
    for id in ["first", "second"] {
        shop.complete_sale(id, 1_000, &customer).await;
    }
    assert_eq!(shop.run_transfer("withdrawals/1", &json!({ "minor_units": 2_000 })).await["status"], "paid");
    let create_terms = |id: &str, payee: &str| json!({ "request_id": id, "payee": payee, "minor_units": 100 });
    let mut payees = Vec::new();
    for path in ["refunds/repeated", "refunds/reused"] {
        payees.push(customer.create_request("1", "").await);
        let refund = shop.run_transfer(path, &create_terms("first", payees.last().unwrap())).await;
        assert_eq!(get_failure_code(&refund), Some("insufficient_funds"));
    }
    shop.kill_process().await;

    payees[1] = customer.create_request("1", "").await;
    network.make_deposit(merchant.get_address().account_id, 1_000).await;
    network.wait_for_anchor().await;
    for (id, payee) in ["repeated", "reused"].into_iter().zip(&payees) {
        let instruction = Instruction::for_request(&payee.parse().unwrap(), None).unwrap();
        merchant
            .open_first_circuit_wallet()
            .pay(&instruction.with_id(PaymentId::derive(&("shop", "refund", id))))
            .await
            .unwrap();
    }

    // The second start compares the stored conflict with the payment again.
    for _ in 0..2 {
        let shop = Shop::start(&merchant).await;
        shop.wait_for_pool().await;
        assert_eq!(shop.get_object("refunds/repeated").await["status"], "paid");
        assert_eq!(get_failure_code(&shop.get_object("refunds/reused").await), Some("id_conflict"));
        shop.kill_process().await;
    }
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.run_transfer("refunds/reused", &create_terms("second", &payees[1])).await["status"], "paid");
    for path in ["requests/first", "requests/second"] {
        assert_eq!(shop.get_object(path).await["refunded_minor_units"], 100);
    }
    assert_eq!(customer.sync_balance().await, "82.00");
}

/// Starts a copy that lacks three payments, and blocks its lookups after it has read the first change record.
async fn start_blocked_restore(merchant: &User) -> Shop {
    let backup = merchant.create_backup();
    let shop = Shop::start(merchant).await;
    for path in ["withdrawals/1", "withdrawals/2"] {
        assert_eq!(shop.run_transfer(path, &json!({ "minor_units": 100 })).await["status"], "paid");
    }
    shop.kill_process().await;
    merchant.restore_backup(&backup);
    // The killed shop may have a read in flight, so only a read that follows the cohort's keys counts.
    let (mut has_read_cohort, mut has_read_record) = (false, false);
    merchant.gateways.set_policy(move |exchange| {
        let tables = exchange.list_tables();
        has_read_cohort |= tables.iter().any(|table| matches!(table, Table::Keys(_)));
        has_read_record |= has_read_cohort && tables.iter().any(is_window);
        let is_lookup = tables.iter().any(|table| matches!(table, Table::Directory(_)));
        if has_read_record && is_lookup { Behavior::DropRequest } else { Behavior::Forward }
    });
    Shop::start(merchant).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_a_restore_in_progress() {
    let network = Network::start().await;
    let merchant = User::create(&network, 5_000).await;
    let shop = start_blocked_restore(&merchant).await;
    wait_until("the status shows the restore", async || shop.get_object("status").await["is_restoring"] == true).await;
    // The two withdrawals follow the first change record.
    let status = shop.get_object("status").await;
    assert!(status["restore_remaining_output_count"].as_u64() >= Some(4), "{status}");
    let terms = json!({ "minor_units": 100 });
    for refusal in [shop.get_object("payments?after=P1-00000000").await, shop.put_object("requests/1", &terms).await] {
        assert_eq!(refusal["code"], "unavailable");
        assert!(get_text(&refusal["message"]).contains("the wallet is restoring"), "{refusal}");
    }
    shop.kill_process().await;

    merchant.gateways.set_policy(|_| Behavior::Forward);
    let shop = Shop::start(&merchant).await;
    shop.wait_for_pool().await;
    let status = shop.get_object("status").await;
    assert_eq!((&status["is_restoring"], &status["restore_remaining_output_count"]), (&false.into(), &Value::Null));
}

/// On a busy ledger, each record that the restore has yet to follow costs two sequential delays.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the shop issues no request during its restore")]
async fn known_issue_sells_during_a_restore() {
    let network = Network::start().await;
    let merchant = User::create(&network, 5_000).await;
    let shop = start_blocked_restore(&merchant).await;
    let request = shop.put_object("requests/1", &json!({ "minor_units": 100 })).await;
    assert!(request["uri"].is_string(), "the shop issues no request during its restore: {request}");
}

/// A restore would have to follow only the payments after the copy of the wallet file.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accepts_a_wallet_file_that_is_newer_than_the_backup() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 5_000), User::create(&network, 10_000));
    let shop = Shop::start(&merchant).await;
    let cursor = shop.complete_sale("first", 1_000, &customer).await;
    shop.kill_process().await;
    let backup = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    let create_terms = async || json!({ "request_id": "first", "payee": customer.create_request("10", "").await, "minor_units": 1_000 });
    assert_eq!(shop.run_transfer("refunds/1", &create_terms().await).await["status"], "paid");
    let wallet_file = fs::read(merchant.get_path("septet-wallet/wallet.bin")).unwrap();
    let lost_request = shop.issue_request("lost", 500).await;
    shop.kill_process().await;

    merchant.restore_backup(&backup);
    merchant.write_file("septet-wallet/wallet.bin", wallet_file);
    let shop = Shop::start(&merchant).await;
    let new_request = shop.issue_request("new", 500).await;
    assert_ne!(get_lookup_tag(&lost_request), get_lookup_tag(&new_request));
    let payment = customer.run_command(&["pay", &lost_request]).await;
    let page = shop.get_object(&format!("payments?after={cursor}&wait_seconds=120")).await;
    assert_eq!(page["payments"][0]["reference"], payment["reference"]);
    assert_eq!(get_failure_code(&shop.run_transfer("refunds/2", &create_terms().await).await), Some("excess_refund"));
}
