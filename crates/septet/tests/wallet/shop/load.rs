//! Measures a shop under a steady rate of sales. The customers' proofs are simulated, and the shop's are real.

use super::Shop;
use crate::common::{TIMEOUT, retry_until_ok, wait_until};
use crate::network::Network;
use crate::timing::format_percentiles;
use crate::traffic::{Traffic, create_note_output, set_output};
use crate::user::{User, get_text};
use axum::{Json, Router};
use futures::{StreamExt as _, future::join_all, stream};
use septet_ledger::{OutputNote, ProvenOperation, view::CommittedOperation};
use septet_mailbox::{Message, Notice, Receipt};
use septet_mailbox_client::MailboxClient;
use septet_oblivious::{Discovery, ObliviousClient, RelayOptions, get_time_ms};
use serde_json::{Value, json};
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

/// The time that a customer takes to pay, which keeps many requests open.
const CUSTOMER_DELAY: Duration = Duration::from_secs(5);
const REFUND_INTERVAL: Duration = Duration::from_secs(5);
const OTHER_BATCH_SIZE: u32 = 50;
const REAL_PAYMENT_COUNT: usize = 20;
const STATUS_SAMPLE_COUNT: u32 = 10;

pub fn read_setting(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Runs `task` for each of `count` indexes, at fixed intervals whether or not the earlier tasks have ended.
async fn run_schedule<T>(count: u32, interval: Duration, task: impl AsyncFn(u32) -> T) -> Vec<T> {
    let start = Instant::now();
    let indexes = stream::iter(0..count).then(async |index| (sleep_until(start + interval * index).await, index).1);
    indexes.map(|index| task(index)).buffer_unordered(usize::MAX).collect().await
}

/// Pays as wallets do, without their proofs.
pub struct Customers<'a> {
    network: &'a Network,
    traffic: Arc<Traffic>,
    hosts: MailboxClient,
}

impl<'a> Customers<'a> {
    pub async fn create(network: &'a Network) -> Self {
        let discovery = Discovery::from_network(&network.devnet.network).unwrap().unwrap();
        let hosts = MailboxClient::new(ObliviousClient::new(discovery, RelayOptions::new(None).unwrap()));
        Self { network, traffic: Arc::new(network.create_traffic().await), hosts }
    }

    async fn simulate_operations(&self, outputs: Vec<Option<OutputNote>>) -> Vec<ProvenOperation> {
        let traffic = self.traffic.clone();
        tokio::task::spawn_blocking(move || traffic.simulate_operations(&outputs, set_output)).await.unwrap()
    }

    async fn submit_operation(&self, operation: &ProvenOperation) -> CommittedOperation {
        let client = &self.network.clients[rand::random_range(0..self.network.clients.len())];
        let certificate = retry_until_ok(async || client.submit_operation(operation, Duration::ZERO).await).await;
        CommittedOperation { operation: operation.get_operation().clone(), certificate }
    }

    /// Returns the time to issue the request, and that from the payment's certificate to the status `paid`.
    async fn run_sale(&self, shop: &Shop, id: usize, delay: Duration) -> (Duration, Duration) {
        let start = Instant::now();
        let (request, note) = shop.create_note(id).await;
        let issue_latency = start.elapsed();
        let operation = self.simulate_operations(vec![Some(create_note_output(&request, note, 100))]).await.remove(0);
        let deliver_message = async |message| {
            let key = &request.address.encryption_key;
            let mut delivery = self.hosts.prepare_delivery(key, &message, &mut rand::rng()).unwrap();
            retry_until_ok(async || self.hosts.deliver_message(&mut delivery, TIMEOUT).await).await;
        };
        let pay = async {
            sleep_until(start + delay).await;
            let nullifier = operation.get_operation().to_proven_body().unwrap().get_first_nullifier();
            let (anchor_time_ms, request_tag) = (get_time_ms(), Some(request.tag));
            deliver_message(Message::Notice(Notice {
                note,
                nullifier,
                anchor_time_ms,
                request_tag,
                memo: String::new(),
            }))
            .await;
            let (committed, certificate_time) = (self.submit_operation(&operation).await, Instant::now());
            deliver_message(Message::Receipt(Receipt { committed, location: None }.into())).await;
            certificate_time
        };
        let id = id.to_string();
        let (certificate_time, paid_time) = tokio::join!(pay, shop.wait_for_sale(&id));
        (issue_latency, paid_time - certificate_time)
    }

    /// Commits `rate` payments a second between other accounts, without end.
    pub async fn run_other_payments(&self, rate: u32) {
        let run_batch = async |_| {
            let operations = self.simulate_operations(vec![None; OTHER_BATCH_SIZE as usize]).await;
            join_all(operations.iter().map(|operation| self.submit_operation(operation))).await;
        };
        if let Some(interval) = Duration::from_secs(OTHER_BATCH_SIZE.into()).checked_div(rate) {
            run_schedule(u32::MAX, interval, run_batch).await;
        }
        std::future::pending().await
    }
}

impl Shop {
    async fn wait_for_sale(&self, id: &str) -> Instant {
        assert_eq!(self.wait_for_status(&format!("requests/{id}")).await["status"], "paid");
        Instant::now()
    }

    fn read_cpu_time(&self) -> Duration {
        let status = std::fs::read_to_string(format!("/proc/{}/stat", self.process.id().unwrap())).unwrap();
        // Fields 14 and 15 are the user and the system time, in hundredths of a second.
        Duration::from_millis(
            10 * status.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>(),
        )
    }

    /// Returns the references of all payments, in the list's order.
    async fn list_all_references(&self) -> Vec<String> {
        let mut references = Vec::<String>::new();
        loop {
            let page = self.list_references(references.last().map_or("", String::as_str)).await;
            if page.is_empty() {
                return references;
            }
            references.extend(page);
        }
    }
}

/// Times `septet wallet pay`, with a real proof, up to the status `paid`.
async fn measure_real_payments(shop: &Shop, customer: &User) {
    let mut latencies = Vec::new();
    for id in (0..=REAL_PAYMENT_COUNT).map(|index| format!("real-{index}")) {
        let arguments = ["pay", &shop.issue_request(&id, 100).await];
        // A person's payments are too far apart for the delay that separates consecutive ones.
        sleep(CUSTOMER_DELAY).await;
        let start = Instant::now();
        latencies.push(tokio::join!(customer.run_command(&arguments), shop.wait_for_sale(&id)).1 - start);
    }
    // The first payment downloads the proving key.
    println!("from `pay` to paid: {}", format_percentiles(latencies.split_off(1)));
}

async fn measure_load(customers: &Customers<'_>, shop: &Shop, customer: &User, sale_count: u32, duration: Duration) {
    let (start, start_cpu_time, wallet) = (Instant::now(), shop.read_cpu_time(), customer.open_wallet());
    let run_sale = async |index| customers.run_sale(shop, index as usize, CUSTOMER_DELAY).await;
    let run_refund = async |index: u32| {
        sleep(2 * CUSTOMER_DELAY).await;
        shop.wait_for_sale(&index.to_string()).await;
        let payee = wallet.generate_request(None, Default::default(), u32::MAX.into());
        let (terms, start) =
            (json!({ "request_id": index.to_string(), "payee": payee, "minor_units": 100 }), Instant::now());
        assert_eq!(shop.run_transfer(&format!("refunds/{index}"), &terms).await["status"], "paid");
        start.elapsed()
    };
    let print_status = async |_| {
        let (backlog, cpu_time) = (shop.get_object("status").await["unmerged_note_count"].take(), shop.read_cpu_time());
        println!(
            "after {:.0?}: a backlog of {backlog} notes, {:.1?} of CPU time",
            start.elapsed(),
            cpu_time - start_cpu_time
        );
    };
    let (sales, refund_latencies, _) = tokio::join!(
        run_schedule(sale_count, duration / sale_count, run_sale),
        run_schedule(duration.div_duration_f64(REFUND_INTERVAL) as u32, REFUND_INTERVAL, run_refund),
        run_schedule(STATUS_SAMPLE_COUNT + 1, duration / STATUS_SAMPLE_COUNT, print_status),
    );
    let is_absorbed = async || shop.get_object("status").await["unmerged_note_count"].as_u64() < Some(16);
    while !is_absorbed().await {
        sleep(Duration::from_millis(100)).await;
    }
    let cpu_time = (shop.read_cpu_time() - start_cpu_time) / sale_count;
    println!("{sale_count} sales absorbed after {:.1?}, with {cpu_time:.1?} of CPU time each", start.elapsed());
    let (issue_latencies, paid_latencies) = sales.into_iter().unzip();
    println!("request issued: {}", format_percentiles(issue_latencies));
    println!("from the certificate to paid: {}", format_percentiles(paid_latencies));
    println!("refund: {}", format_percentiles(refund_latencies));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement, which `tools/measure-wallet/measure-wallet shop` runs"]
async fn measure_sales() {
    let seconds = read_setting("SEPTET_SHOP_SECONDS", 60);
    let sale_count = seconds * read_setting("SEPTET_SHOP_RATE", 100);
    let taskset = ["taskset", "--cpu-list", &format!("0-{}", read_setting("SEPTET_SHOP_CORES", 16) - 1)];
    let network = Network::start().await;
    let (merchant, customer) =
        tokio::join!(User::create_direct(&network, 0, None), User::create_direct(&network, 1_000_000, None));
    let customers = Customers::create(&network).await;
    let start_shop = async |label: &str, id: usize| {
        let start = Instant::now();
        let shop = Shop::start_wrapped(&merchant, &taskset).await;
        let sell = async { (customers.run_sale(&shop, id, Duration::ZERO).await, start.elapsed()).1 };
        let become_ready = async {
            wait_until("the shop is ready", async || shop.get_object("status").await["is_ready"] == true).await;
            start.elapsed()
        };
        let (sale_time, ready_time) = tokio::join!(sell, become_ready);
        while shop.get_object("payments?after=P0-00000000&wait_seconds=0").await["code"] != "not_found" {
            sleep(Duration::from_millis(100)).await;
        }
        println!(
            "start {label}: first sale {sale_time:.1?}, ready {ready_time:.1?}, list complete {:.1?}",
            start.elapsed()
        );
        shop
    };
    let measure = async {
        let backup = merchant.create_backup();
        let shop = start_shop("of a new shop", sale_count as usize).await;
        // The first sweep downloads its proving key, which a shop does once.
        join_all((3..18).map(|index| customers.run_sale(&shop, sale_count as usize + index, Duration::ZERO))).await;
        shop.wait_for_sweeps(1_600).await;
        if read_setting("SEPTET_SHOP_REAL_PAYMENTS", 1) > 0 {
            measure_real_payments(&shop, &customer).await;
        }
        measure_load(&customers, &shop, &customer, sale_count, Duration::from_secs(seconds.into())).await;
        let references = shop.list_all_references().await;
        assert!(references.len() > sale_count as usize, "the list has {} payments", references.len());
        shop.kill_process().await;
        let shop = start_shop("after a kill", sale_count as usize + 1).await;
        shop.kill_process().await;
        merchant.restore_backup(&backup);
        let shop = start_shop("from a backup that lacks all sales", sale_count as usize + 2).await;
        assert!(shop.list_all_references().await.starts_with(&references), "the restored list differs");
    };
    tokio::select! {
        () = measure => {}
        () = customers.run_other_payments(read_setting("SEPTET_OTHER_RATE", 1_000)) => {}
    }
}

/// Times the webhook `request.paid` from the response of a call that waits for the same request.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement; run it with --ignored --nocapture"]
async fn measure_webhooks() {
    let (seconds, rate) = (read_setting("SEPTET_SHOP_SECONDS", 20), read_setting("SEPTET_SHOP_RATE", 20));
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let record_event = async move |Json(event): Json<Value>| {
        if event["type"] == "request.paid" {
            sender.send((get_text(&event["data"]["id"]), Instant::now())).ok();
        }
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(record_event)).into_future());
    let network = Network::start().await;
    let (merchant, customers) = tokio::join!(User::create_direct(&network, 0, None), Customers::create(&network));
    let mut command = Shop::create_command(&merchant, "DE02120300000000202051");
    command.args(["--webhook-url", &url]);
    let shop = Shop::start_command(command).await;
    shop.wait_for_sync().await;
    let run_sale = async |index: u32| {
        let id = index.to_string();
        shop.create_note(index as usize).await;
        let (_, paid_time) =
            tokio::join!(customers.run_sale(&shop, index as usize, CUSTOMER_DELAY), shop.wait_for_sale(&id));
        (id, paid_time)
    };
    let mut paid_times =
        HashMap::<_, _>::from_iter(run_schedule(seconds * rate, Duration::from_secs(1) / rate, run_sale).await);
    let mut latencies = Vec::new();
    while !paid_times.is_empty() {
        let (id, time) = receiver.recv().await.unwrap();
        latencies.extend(paid_times.remove(&id).map(|paid_time| time - paid_time));
    }
    println!("from paid to the webhook: {}", format_percentiles(latencies));
}
