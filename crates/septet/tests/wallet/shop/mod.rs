//! `septet wallet serve`.

mod backup;
mod load;
mod model;
mod old_copies;

use crate::common::wait_until;
use crate::gateway::{Behavior, Exchange};
use crate::network::Network;
use crate::sessions::is_window;
use crate::traffic::create_output;
use crate::user::{RESTORE_WITHOUT_SCAN, User, get_text};
use futures::{StreamExt as _, stream::FuturesUnordered};
use reqwest::{Client, Method, RequestBuilder};
use septet_api::endpoint::PAYMENTS;
use septet_first_circuit::{Instruction, PaymentId, PaymentRequest};
use septet_ledger::{OutputNote, Payment};
use serde_json::{Value, json};
use std::time::{Duration, Instant};
use std::{collections::HashSet, fs, process::Stdio, sync::Arc};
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

    async fn wait_for_pool(&self) {
        wait_until("the pool is full", async || {
            self.get_object("status").await["reserved_request_count"].as_u64() > Some(64)
        })
        .await;
    }

    /// Issues the request `id` for 1.00, and returns an output that pays it.
    async fn create_sale(&self, id: usize) -> Option<OutputNote> {
        let request = self.put_object(&format!("requests/{id}"), &json!({ "minor_units": 100 })).await;
        let uri = request["uri"].as_str().unwrap_or_else(|| panic!("request {id}: {request}"));
        Some(create_output(&uri.parse().unwrap(), 100, 100))
    }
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
    shop.wait_for_pool().await;
    let refund = sell_to_customer(&shop, &customer).await;
    let mut outputs = Vec::new();
    for id in 0..200 {
        outputs.push(shop.create_sale(id).await);
    }
    shop.kill_process().await;
    let file_names = ["wallet.bin", "shop.sqlite", "shop.sqlite-wal"].map(|name| format!("septet-wallet/{name}"));
    let old_files = file_names.map(|name| (fs::read(merchant.get_path(&name)).unwrap(), name));

    // The payments arrive while the shop is down, and their requests lie far beyond the last paid one.
    network.commit_outputs(&outputs[180..]).await;
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.wait_for_status("requests/199").await["status"], "paid");
    wait_until("all notes are merged", async || {
        let status = shop.get_object("status").await;
        status["available_minor_units"] == 2_500 && status["unmerged_note_count"] == 0
    })
    .await;

    // While no payment of the wallet reaches a bank, the shop still issues requests and reports their payments.
    let submission = Arc::new(Notify::new());
    let notifier = submission.clone();
    merchant.gateways.set_policy(move |exchange| match exchange.path.starts_with(PAYMENTS.path) {
        true => {
            notifier.notify_one();
            Behavior::DropRequest
        }
        false => Behavior::Forward,
    });
    shop.put_object("refunds/1", &refund).await;
    submission.notified().await;
    network.commit_outputs(&[shop.create_sale(200).await]).await;
    assert_eq!(shop.wait_for_status("requests/200").await["status"], "paid");
    assert_eq!(shop.get_object("refunds/1").await["status"], "pending");
    shop.kill_process().await;
    merchant.gateways.set_policy(|_| Behavior::Forward);
    let shop = Shop::start(&merchant).await;
    let paid_refund = shop.wait_for_status("refunds/1").await;
    assert_eq!(paid_refund["status"], "paid");
    shop.kill_process().await;

    // An old backup knows nothing of the refund, and the customer has replaced its request.
    old_files.iter().for_each(|(content, name)| merchant.write_file(name, content));
    let shop = Shop::start(&merchant).await;
    let mut refund = refund;
    refund["payee"] = customer.create_request("2", "").await.into();
    shop.put_object("refunds/1", &refund).await;
    assert_eq!(shop.wait_for_status("refunds/1").await["reference"], paid_refund["reference"]);
    assert_eq!(shop.get_object("payments").await["payments"].as_array().unwrap().len(), 22);
    for (id, minor_units, expected) in [("1", 2_401, "failed"), ("1", 400, "paid")] {
        shop.put_object(&format!("withdrawals/{id}"), &json!({ "minor_units": minor_units })).await;
        let withdrawal = shop.wait_for_status(&format!("withdrawals/{id}")).await;
        assert_eq!(withdrawal["status"], expected);
        assert_eq!(withdrawal["claim"].is_string(), expected == "paid");
    }
    check_concurrent_refunds(&shop, &customer).await;
    shop.wait_for_pool().await;
    for id in 300..400 {
        outputs.push(shop.create_sale(id).await);
    }
    shop.kill_process().await;

    // A frozen account cannot pay itself, and still issues requests after a restart.
    network.freeze_accounts([merchant.get_address().account_id]).await;
    for id in [400, 401] {
        let shop = Shop::start(&merchant).await;
        assert!(shop.create_sale(id).await.is_some());
        shop.kill_process().await;
    }

    network.commit_outputs(&outputs[299..]).await;
    assert_eq!(customer.sync_balance().await, "9.00");
    merchant.delete_wallet().await;
    assert_eq!(merchant.run_command(&RESTORE_WITHOUT_SCAN).await["balance"]["available"], "19.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_wait_beyond_the_limit_and_answers_the_others() {
    // This file limit allows 256 connections and 128 waits.
    const FILE_LIMIT: &str = "512";
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let direct_command = Shop::create_command(&merchant, "DE02120300000000202051").into_std();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n "$0" && exec "$@""#, FILE_LIMIT]).arg(direct_command.get_program());
    command
        .args(direct_command.get_args())
        .current_dir(merchant.get_path(""))
        .env_remove("SEPTET_WALLET")
        .kill_on_drop(true);
    command.envs(direct_command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let shop = Shop::start_command(command).await;
    shop.wait_for_pool().await;
    let output = shop.create_sale(1).await;
    let mut waits: FuturesUnordered<_> = (0..129).map(|_| shop.wait_for_status("requests/1")).collect();
    assert_eq!(waits.next().await.unwrap()["code"], "unavailable");
    network.commit_outputs(&[output]).await;
    assert!(waits.all(async |request| request["status"] == "paid").await);
}

/// Banks recognize a shop's syncs by their cohort and their number of requests, so an early one would show a sale.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn syncs_no_earlier_after_a_sale() {
    const IDLE_CYCLE_DURATION: Duration = Duration::from_secs(10);
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let start = Instant::now();
    let shop = Shop::start(&merchant).await;
    shop.wait_for_pool().await;
    network.commit_outputs(&[shop.create_sale(0).await]).await;
    wait_until("a sync finds the sale", async || shop.get_object("status").await["available_minor_units"] == 100).await;
    assert!(start.elapsed() >= IDLE_CYCLE_DURATION, "the second sync ended after {:?}", start.elapsed());
}

/// If banks can group a shop's reads by their times, the sale is in the intersection of a poll and a sync.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the wallet reads the sale again")]
async fn known_issue_reads_each_sale_once() {
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let shop = Shop::start(&merchant).await;
    shop.wait_for_pool().await;
    merchant.gateways.take_exchanges();
    network.commit_outputs(&[shop.create_sale(0).await]).await;
    wait_until("a sync finds the sale", async || shop.get_object("status").await["available_minor_units"] == 100).await;
    // On this ledger, the monitor downloads the new outputs instead of reading a window.
    let tables = Vec::from_iter(merchant.gateways.take_exchanges().iter().flat_map(Exchange::list_tables));
    assert!(!tables.iter().any(is_window), "the wallet reads the sale again");
}

/// Customers prove on their own devices, so the backlog can outgrow a shop that needs a proof for each sale.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "each sale costs a proof")]
async fn known_issue_merges_several_sales_with_one_proof() {
    const SALE_COUNT: usize = 64;
    /// The shop leaves a smaller backlog unmerged.
    const MERGE_THRESHOLD: u64 = 16;
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let shop = Shop::start(&merchant).await;
    shop.wait_for_pool().await;
    let mut outputs = Vec::new();
    for id in 0..SALE_COUNT {
        outputs.push(shop.create_sale(id).await);
    }
    merchant.gateways.take_exchanges();
    network.commit_outputs(&outputs).await;
    wait_until("the sales are merged", async || {
        let status = shop.get_object("status").await;
        status["available_minor_units"] == 100 * SALE_COUNT
            && status["unmerged_note_count"].as_u64().unwrap() < MERGE_THRESHOLD
    })
    .await;
    // All attempts of one merge have the same first nullifier.
    let submissions = merchant.gateways.take_exchanges().into_iter().filter(Exchange::is_submission);
    let nullifiers = submissions.map(|exchange| Payment::from_bytes(&exchange.body).unwrap().body.nullifiers[0]);
    let merge_count = HashSet::<_>::from_iter(nullifiers).len();
    assert!(merge_count < SALE_COUNT / 2, "each sale costs a proof: {merge_count} merges for {SALE_COUNT} sales");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fails_a_refund_whose_id_is_an_alias_of_another_refund() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 0), User::create(&network, 1_000));
    let shop = Shop::start(&merchant).await;
    shop.wait_for_pool().await;
    let mut terms = sell_to_customer(&shop, &customer).await;
    assert_eq!(shop.run_transfer("refunds/1", &terms).await["status"], "paid");
    shop.kill_process().await;

    // The shop makes this call if it learns only while it pays refund 2 that another copy has paid the payee request.
    let instruction = Instruction::for_request(&get_text(&terms["payee"]).parse().unwrap(), None).unwrap();
    let id = PaymentId::derive(&("shop", "refund", "2"));
    merchant.open_first_circuit_wallet().pay_batch(&[instruction.with_id(id)]).await.unwrap();

    let shop = Shop::start(&merchant).await;
    terms["payee"] = customer.create_request("2", "").await.into();
    shop.put_object("refunds/2", &terms).await;
    let refund = shop.wait_for_status("refunds/2").await;
    assert_eq!(refund["error"]["code"], "id_conflict", "{refund}");
    assert_eq!(shop.run_transfer("refunds/3", &terms).await["status"], "paid");
}
