//! `septet wallet serve`.

mod backup;
pub mod load;
mod model;
mod old_copies;
mod tokens;

use crate::common::{retry_until_ok, wait_until};
use crate::gateway::{Behavior, Exchange};
use crate::network::Network;
use crate::sessions::is_window;
use crate::traffic::{create_note_output, set_output};
use crate::user::{RESTORE_WITHOUT_SCAN, User, get_text, wrap_command};
use futures::{StreamExt as _, stream::FuturesUnordered};
use reqwest::{Client, Method, RequestBuilder};
use septet_api::ErrorCode;
use septet_crypto::{Amount, Note};
use septet_ledger::{OutputNote, ProvenOperation};
use septet_wallet::{Instruction, PaymentId, PaymentRequest};
use serde_json::{Value, json};
use std::{collections::HashSet, fs, process::Stdio, sync::Arc, time::Instant};
use tokio::io::{AsyncBufReadExt as _, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::Notify;

/// A running server, whose process is killed when it is dropped.
struct Shop {
    process: Child,
    client: Client,
    url: String,
    token: String,
}

impl Shop {
    async fn start(user: &User) -> Self {
        Self::start_with_beneficiary(user, "DE02120300000000202051").await
    }

    async fn start_with_beneficiary(user: &User, beneficiary: &str) -> Self {
        Self::start_command(Self::create_command(user, beneficiary)).await
    }

    fn create_command(user: &User, beneficiary: &str) -> Command {
        user.create_command(&["serve", "--listen", "127.0.0.1:0", "--beneficiary", beneficiary, "--json"])
    }

    /// Starts the server as the last arguments of the command `wrapper`, which must replace itself with it.
    async fn start_wrapped(user: &User, wrapper: &[&str]) -> Self {
        Self::start_command(wrap_command(wrapper, Self::create_command(user, "DE02120300000000202051"))).await
    }

    async fn start_command(mut command: Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
        let started: Value = serde_json::from_str(&line).unwrap();
        let directory = command.as_std().get_current_dir().unwrap();
        let token = fs::read_to_string(directory.join(get_text(&started["token_file"]))).unwrap();
        Self { process, client: Client::builder().no_proxy().build().unwrap(), url: get_text(&started["url"]), token }
    }

    async fn kill_process(mut self) {
        self.process.kill().await.unwrap();
    }

    fn create_call(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}/v1/{path}", self.url))
    }

    async fn send_call(&self, call: RequestBuilder) -> Value {
        serde_json::from_slice(&call.bearer_auth(&self.token).send().await.unwrap().bytes().await.unwrap()).unwrap()
    }

    async fn get_object(&self, path: &str) -> Value {
        self.send_call(self.create_call(Method::GET, path)).await
    }

    async fn put_object(&self, path: &str, body: &Value) -> Value {
        self.send_call(self.create_call(Method::PUT, path).body(body.to_string())).await
    }

    async fn wait_for_status(&self, path: &str) -> Value {
        self.get_object(&format!("{path}?wait_seconds=120")).await
    }

    /// Waits until the wallet has all operations of its other copies, and the list has all payments before the start.
    async fn wait_for_sync(&self) {
        let is_listing = async || self.get_object("payments?after=P0-00000000").await["code"] == "not_found";
        wait_until("the shop has synced", is_listing).await;
    }

    /// Issues the request `id` for 1.00, and returns it with the note of a payment.
    async fn create_note(&self, id: usize) -> (PaymentRequest, Note) {
        let response = self.put_object(&format!("requests/{id}"), &json!({ "minor_units": 100 })).await;
        let uri = response["uri"].as_str().unwrap_or_else(|| panic!("request {id}: {response}"));
        let request: PaymentRequest = uri.parse().unwrap();
        let (owner, blinding) = (request.address.account_id, (id as u64).into());
        (request, Note { owner, amount: Amount(100), is_registered: false, blinding })
    }

    /// Issues the request `id` for 1.00, and returns an output that pays it.
    async fn create_sale(&self, id: usize) -> Option<OutputNote> {
        let (request, note) = self.create_note(id).await;
        Some(create_note_output(&request, note, 100))
    }

    /// Starts a refund, kills the server before a bank has its payment, and returns that payment.
    async fn intercept_refund(self, merchant: &User, path: &str, terms: &Value) -> ProvenOperation {
        let (sender, receiver) = std::sync::mpsc::channel();
        self.wait_for_sync().await;
        merchant.gateways.set_policy(move |exchange| {
            exchange.is_submission().then(|| sender.send(exchange.body.clone()));
            drop_submissions(exchange)
        });
        self.put_object(path, terms).await;
        let body = retry_until_ok(async || receiver.try_recv()).await;
        self.kill_process().await;
        // The payment goes to three banks, so its other requests may still be in flight.
        let dropped_body = body.clone();
        merchant.gateways.set_policy(move |exchange| {
            if exchange.body == dropped_body { Behavior::DropRequest } else { Behavior::Forward }
        });
        ProvenOperation::from_bytes(&body).unwrap()
    }

    /// Waits until the balance is `minor_units`, and too few notes remain for a sweep.
    async fn wait_for_sweeps(&self, minor_units: u64) {
        wait_until("the sales are absorbed", async || {
            let status = self.get_object("status").await;
            status["available_minor_units"] == minor_units && status["unmerged_note_count"].as_u64() < Some(16)
        })
        .await;
    }

    /// Returns the references of the payments that follow the one with the reference `after`.
    async fn list_references(&self, after: &str) -> Vec<String> {
        let page = self.get_object(&format!("payments?after={after}")).await;
        let payments = page["payments"].as_array().unwrap_or_else(|| panic!("{page}"));
        payments.iter().map(|payment| get_text(&payment["reference"])).collect()
    }
}

fn drop_submissions(exchange: &Exchange) -> Behavior {
    if exchange.is_submission() { Behavior::DropRequest } else { Behavior::Forward }
}

async fn check_refusals(shop: &Shop) {
    for call in [shop.create_call(Method::GET, "status"), shop.create_call(Method::PUT, "refunds/1").bearer_auth("0")] {
        assert_eq!(call.send().await.unwrap().status(), 401);
    }
    assert_eq!(shop.create_call(Method::GET, "openapi.json").send().await.unwrap().status(), 200);
    for body in [json!({ "minor_units": 0 }), json!({ "minor_units": 1.5 }), json!({ "minor_units": 1, "amount": "1" })]
    {
        assert_eq!(shop.put_object("requests/invalid", &body).await["code"], "invalid_input", "{body}");
    }
    assert_eq!(shop.get_object("requests/invalid").await["code"], "not_found");
    let call = shop.create_call(Method::POST, "tokens").body(r#"{"id": "..", "scopes": ["sell"]}"#);
    assert_eq!(shop.send_call(call).await["code"], "invalid_input");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ends_a_wait_when_its_request_expires() {
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let shop = Shop::start(&merchant).await;
    shop.wait_for_sync().await;
    shop.put_object("requests/1", &json!({ "minor_units": 1, "expires_in_seconds": 3 })).await;
    let start = Instant::now();
    assert_eq!(shop.wait_for_status("requests/1").await["status"], "expired");
    assert!(start.elapsed().as_secs() < 120, "the call has waited for all of wait_seconds");
}

/// Sells for 5.00 to `customer`, and returns the terms of a refund of 2.00.
async fn sell_to_customer(shop: &Shop, customer: &User) -> Value {
    let terms = json!({ "minor_units": 500, "memo": "Order 1/A" });
    let request = shop.put_object("requests/order%201%2FA", &terms).await;
    assert_eq!(shop.put_object("requests/order%201%2FA", &terms).await, request);
    let arguments = ["pay", request["uri"].as_str().unwrap()];
    let (page, request, payment) = tokio::join!(
        shop.wait_for_status("payments"),
        shop.wait_for_status("requests/order%201%2FA"),
        customer.run_command(&arguments)
    );
    assert_eq!(request["status"], "paid");
    assert_eq!(page["payments"][0]["reference"], payment["reference"]);
    assert_eq!(page["payments"][0]["request_id"], "order 1/A");
    json!({ "request_id": "order 1/A", "payee": customer.create_request("2", "").await, "minor_units": 200 })
}

/// Refunds 2.00 in three calls in quick succession. The request of the second has expired.
async fn check_concurrent_refunds(shop: &Shop, customer: &User) {
    let mut request: PaymentRequest = customer.create_request("1", "").await.parse().unwrap();
    request.expiry_seconds = 1;
    let payees = [customer.create_request("1", "").await, request.to_string(), customer.create_request("1", "").await];
    for (id, payee) in (197..).zip(payees) {
        let terms = json!({ "request_id": id.to_string(), "payee": payee, "minor_units": 100 });
        shop.put_object(&format!("refunds/{id}"), &terms).await;
    }
    assert_eq!(shop.wait_for_status("refunds/197").await["status"], "paid");
    assert_eq!(shop.wait_for_status("refunds/198").await["error"]["code"], "expired_request");
    assert_eq!(shop.wait_for_status("refunds/199").await["status"], "paid");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn loses_no_sale_and_refunds_once_across_crashes() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 0), User::create(&network, 1_000));
    let shop = Shop::start(&merchant).await;
    check_refusals(&shop).await;
    let refund = sell_to_customer(&shop, &customer).await;
    let mut outputs = Vec::new();
    for id in 0..200 {
        outputs.push(shop.create_sale(id).await);
    }
    shop.kill_process().await;
    let backup = merchant.create_backup();

    // The payments arrive while the shop is down, and no mailbox has them.
    network.commit_outputs(&outputs[180..]).await;
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.wait_for_status("requests/199").await["status"], "paid");
    shop.wait_for_sweeps(2_500).await;

    // While no payment of the wallet reaches a bank, the shop still issues requests and reports their payments.
    let submission = Arc::new(Notify::new());
    let notifier = submission.clone();
    merchant.gateways.set_policy(move |exchange| {
        exchange.is_submission().then(|| notifier.notify_one());
        drop_submissions(exchange)
    });
    shop.put_object("refunds/1", &refund).await;
    submission.notified().await;
    network.deliver_outputs(&merchant.get_address(), &[shop.create_sale(200).await]).await;
    assert_eq!(shop.wait_for_status("requests/200").await["status"], "paid");
    assert_eq!(shop.get_object("refunds/1").await["status"], "pending");
    shop.kill_process().await;
    merchant.gateways.set_policy(|_| Behavior::Forward);
    let shop = Shop::start(&merchant).await;
    let paid_refund = shop.wait_for_status("refunds/1").await;
    assert_eq!(paid_refund["status"], "paid");
    shop.kill_process().await;

    // An old backup knows nothing of the refund, and the customer has replaced its request.
    merchant.restore_backup(&backup);
    let shop = Shop::start(&merchant).await;
    let mut refund = refund;
    refund["payee"] = customer.create_request("2", "").await.into();
    shop.put_object("refunds/1", &refund).await;
    assert_eq!(shop.wait_for_status("refunds/1").await["reference"], paid_refund["reference"]);
    assert_eq!(shop.list_references("").await.len(), 22);
    for (id, minor_units, expected) in [("1", 2_401, "failed"), ("1", 400, "paid")] {
        shop.put_object(&format!("withdrawals/{id}"), &json!({ "minor_units": minor_units })).await;
        let withdrawal = shop.wait_for_status(&format!("withdrawals/{id}")).await;
        assert_eq!(withdrawal["status"], expected);
        assert_eq!(withdrawal["claim"].is_string(), expected == "paid");
    }
    check_concurrent_refunds(&shop, &customer).await;
    let output = shop.create_sale(300).await;
    shop.kill_process().await;

    network.deliver_outputs(&merchant.get_address(), &[output]).await;
    assert_eq!(customer.sync_balance().await, "9.00");
    merchant.delete_wallet().await;
    let balance = merchant.run_command(&RESTORE_WITHOUT_SCAN).await["balance"].take();
    assert_eq!(balance["available"], "19.00", "{balance}, {}", merchant.run_command(&["history"]).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_wait_beyond_the_limit_and_answers_the_others() {
    // This file limit allows 256 connections and 128 waits.
    const FILE_LIMIT: &str = "512";
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let shop = Shop::start_wrapped(&merchant, &["sh", "-c", r#"ulimit -n "$0" && exec "$@""#, FILE_LIMIT]).await;
    let output = shop.create_sale(1).await;
    let mut waits: FuturesUnordered<_> = (0..129).map(|_| shop.wait_for_status("requests/1")).collect();
    assert_eq!(waits.next().await.unwrap()["code"], "unavailable");
    network.commit_outputs(&[output]).await;
    assert!(waits.all(async |request| request["status"] == "paid").await);
}

/// If banks could group a shop's reads by their times, each read of a window would narrow a sale down.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sells_without_banks_and_reads_no_delivered_sale_there() {
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let shop = Shop::start(&merchant).await;
    shop.wait_for_sync().await;
    merchant.gateways.set_policy(|_| Behavior::Reject(ErrorCode::Unavailable));
    merchant.gateways.take_exchanges();
    network.deliver_outputs(&merchant.get_address(), &[shop.create_sale(0).await]).await;
    assert_eq!(shop.wait_for_status("requests/0").await["status"], "paid");
    merchant.gateways.set_policy(|_| Behavior::Forward);
    assert_eq!(shop.wait_for_status("payments").await["payments"][0]["request_id"], "0");
    let exchanges = merchant.gateways.take_exchanges();
    assert!(
        !exchanges.iter().flat_map(Exchange::list_tables).any(|table| is_window(&table)),
        "the shop reads the sale"
    );
    assert!(!exchanges.iter().any(Exchange::is_submission), "the shop pays itself");
}

/// Customers prove on their own devices, so the backlog would outgrow a shop that needed a proof for each sale.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn absorbs_sixteen_sales_with_one_proof_and_sells_without_hosts() {
    const SALE_COUNT: usize = 64;
    let mut network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let shop = Shop::start(&merchant).await;
    let mut outputs = Vec::new();
    for id in 0..SALE_COUNT {
        outputs.push(shop.create_sale(id).await);
    }
    shop.wait_for_sync().await;
    merchant.gateways.take_exchanges();
    network.deliver_outputs(&merchant.get_address(), &outputs).await;
    shop.wait_for_sweeps(100 * SALE_COUNT as u64).await;
    // All attempts of one operation have the same first nullifier.
    let submissions = merchant.gateways.take_exchanges().into_iter().filter(Exchange::is_submission);
    let get_nullifier = |exchange: Exchange| {
        let operation = ProvenOperation::from_bytes(&exchange.body).unwrap();
        operation.get_operation().to_proven_body().unwrap().get_first_nullifier()
    };
    assert_eq!(HashSet::<_>::from_iter(submissions.map(get_nullifier)).len(), SALE_COUNT / 16);

    network.services.kill_services(|service| !service.is_relay());
    network.commit_outputs(&[shop.create_sale(SALE_COUNT).await]).await;
    assert_eq!(shop.wait_for_status(&format!("requests/{SALE_COUNT}")).await["status"], "paid");
}

/// The receipts arrive in the reverse of the ledger's order, and the first payment has none.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lists_payments_in_ledger_order_in_every_copy() {
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let shop = Shop::start(&merchant).await;
    let outputs = [shop.create_sale(0).await, shop.create_sale(1).await, shop.create_sale(2).await];
    shop.kill_process().await;
    let backup = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    shop.wait_for_sync().await;
    merchant.gateways.set_policy(|_| Behavior::Reject(ErrorCode::Unavailable));
    let mut operations = Vec::new();
    for output in outputs {
        operations.extend(network.commit_payments(&[output], set_output).await);
    }
    let expected =
        Vec::from_iter(operations.iter().map(|committed| committed.certificate.entry.to_reference().to_string()));
    for id in [2, 1] {
        network.deliver_receipts(&merchant.get_address(), [operations[id].clone()]).await;
        assert_eq!(shop.wait_for_status(&format!("requests/{id}")).await["status"], "paid");
    }
    merchant.gateways.set_policy(|_| Behavior::Forward);
    assert_eq!(shop.wait_for_status("payments").await["payments"][0]["reference"], expected[0]);
    assert_eq!(shop.list_references("").await, expected);
    shop.kill_process().await;

    merchant.restore_backup(&backup);
    let shop = Shop::start(&merchant).await;
    shop.wait_for_sync().await;
    assert_eq!(shop.list_references(&expected[0]).await, expected[1..]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_each_refund_id_and_each_payee_request_once() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 1_000), User::create(&network, 1_000));
    // An earlier version recorded such an alias if it learned only during refund 2 that its request was paid.
    let instruction = Instruction::for_request(&customer.create_request("2", "").await.parse().unwrap(), None).unwrap();
    let wallet = merchant.open_with_options(network.create_options(Default::default()).await);
    for instruction in [instruction.clone(), instruction.with_id(PaymentId::derive(&("shop", "refund", "2")))] {
        wallet.pay(instruction).await.unwrap();
    }
    wallet.close().unwrap();
    let shop = Shop::start(&merchant).await;
    let mut terms = sell_to_customer(&shop, &customer).await;
    assert_eq!(shop.run_transfer("refunds/2", &terms).await["error"]["code"], "id_conflict");
    shop.kill_process().await;

    // Two copies pay refund 3 to different requests. The ledger accepts one id nullifier once, in any subaccount.
    let (backup, mut id_nullifiers) = (merchant.create_backup(), HashSet::new());
    for _ in 0..2 {
        merchant.restore_backup(&backup);
        terms["payee"] = customer.create_request("2", "").await.into();
        let shop = Shop::start(&merchant).await;
        let operation = shop.intercept_refund(&merchant, "refunds/3", &terms).await;
        let septet_ledger::Operation::Account(body) = operation.get_operation() else { panic!("expected a payment") };
        id_nullifiers.insert(body.id_nullifier);
    }
    assert_eq!(id_nullifiers.len(), 1);
    let shop = Shop::start(&merchant).await;
    let refund = shop.wait_for_status("refunds/3").await;
    assert_eq!(refund["status"], "paid");
    shop.kill_process().await;
    let repetition = merchant.run_command(&["pay", &get_text(&terms["payee"]), "--id", "other"]).await;
    assert_eq!((&repetition["was_already_paid"], &repetition["reference"]), (&true.into(), &refund["reference"]));
}
