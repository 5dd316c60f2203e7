//! Large ledgers and large wallets.

use crate::common::wait_until;
use crate::gateway::Exchange;
use crate::network::Network;
use crate::sessions::{WITHDRAW, is_window};
use crate::traffic::{SimulatedProver, create_output};
use crate::user::{RESTORE_WITHOUT_SCAN, User, select_after};
use futures::future::BoxFuture;
use septet_api::endpoint::PROVING_KEY_PART;
use septet_api::reads::{Share, Table};
use septet_proof::{Proof, circuit::synthesize_assignment};
use septet_wallet::{Instruction, Options, ProofTask, Prover};
use std::{collections::BTreeMap, sync::Arc};

const SYNC_BUDGET_BYTES: usize = 520_000;
/// A payment and a sync that finds it, without HTTP headers.
const PAYMENT_BUDGET_BYTES: usize = 60_000;

/// Counts each share once, however many banks got it. Two of the three shares of a single row are equal.
fn count_bytes(exchanges: &[Exchange]) -> usize {
    let count_exchange = |exchange: &Exchange| {
        let tables = exchange.to_reads().unwrap_or_default().tables;
        let is_empty_share = tables.iter().all(|read| read.shares == [Share::Bits(Vec::new())]) && !tables.is_empty();
        let bank_count = if exchange.is_submission() { 3 } else { 1 + usize::from(is_empty_share) };
        bank_count * (exchange.body.len() + exchange.response_size)
    };
    let sizes = exchanges.iter().map(|exchange| {
        // Only its path identifies a GET request. The paths of one payment's submissions differ in `hold_ms`.
        let key = if exchange.body.is_empty() { exchange.path.as_bytes() } else { &exchange.body };
        (key, count_exchange(exchange))
    });
    BTreeMap::from_iter(sizes).values().sum()
}

/// Returns the bytes that `user` has exchanged with banks and hosts since the last call, and its requests to banks.
fn take_traffic(user: &User) -> (usize, Vec<Exchange>) {
    let (mut exchanges, requests) = (user.gateways.take_exchanges(), user.gateways.take_host_requests());
    // `register` downloads the key, unless its proof is simulated as here.
    exchanges.retain(|exchange| !exchange.path.starts_with(PROVING_KEY_PART.get_prefix()));
    // A slow host's request is repeated at the other. A mailbox's requests differ for each host.
    let sizes =
        requests.iter().map(|request| ((&request.path, &request.body), request.body.len() + request.response_size));
    (count_bytes(&exchanges) + BTreeMap::from_iter(sizes).values().sum::<usize>(), exchanges)
}

/// Returns whether the traffic of `user` since the last call has fewer than `budget_bytes`.
///
/// Only a wallet that has read outputs at the banks, as it does while the hosts stall, may exceed the budget.
fn check_budget(user: &User, budget_bytes: usize) -> bool {
    let (byte_count, exchanges) = take_traffic(user);
    let mut tables = exchanges.iter().flat_map(Exchange::list_tables);
    let has_fallback = tables.any(|table| matches!(table, Table::Outputs { .. }) || is_window(&table));
    println!("{byte_count} of {budget_bytes} bytes, has_fallback {has_fallback}");
    assert!(byte_count < budget_bytes || has_fallback, "{byte_count} of {budget_bytes} bytes");
    byte_count < budget_bytes
}

/// The wallet's hashing and decryption are proportional to what it downloads, so the budgets bound its CPU time too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bounds_requests_and_bytes_on_a_large_ledger() {
    let network = Network::start_with_notes(1_000_000).await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000_000), User::create(&network, 0));
    [&payer, &payee].iter().for_each(|user| user.gateways.prevent_read_retries());
    let mut balance = 0;
    for unrelated_count in [100, 10_000] {
        wait_until("a sync of ten payments is within its budget", async || {
            let mut outputs = Vec::new();
            for request in payee.create_requests(10).await {
                outputs.push(Some(create_output(&request, 100, 100)));
                outputs.extend(vec![None; unrelated_count / 10]);
            }
            network.deliver_outputs(&payee.get_address(), &outputs).await;
            network.wait_for_anchor().await;
            take_traffic(&payee);
            balance += 10;
            assert_eq!(payee.sync_balance().await, format!("{balance}.00"));
            check_budget(&payee, SYNC_BUDGET_BYTES)
        })
        .await;
    }

    let other_payee = User::create(&network, 0).await;
    other_payee.gateways.prevent_read_retries();
    other_payee.sync_balance().await;
    // A slow host makes a payment ask the banks.
    let mut payment_size = 0;
    wait_until("a payment sends the banks only its submission", async || {
        payer.run_command(&["pay", &other_payee.create_request("1", "").await]).await;
        let exchanges;
        (payment_size, exchanges) = take_traffic(&payer);
        exchanges.iter().all(Exchange::is_submission)
    })
    .await;
    other_payee.sync_balance().await;
    wait_until("a payment and its sync are within their budget", async || {
        take_traffic(&other_payee);
        payer.run_command(&["pay", &other_payee.create_requests(1).await[0].to_string(), "--amount", "1"]).await;
        network.wait_for_anchor().await;
        assert_eq!(other_payee.run_command(&["sync"]).await["new_entries"].as_array().unwrap().len(), 1);
        check_budget(&other_payee, PAYMENT_BUDGET_BYTES.saturating_sub(payment_size))
    })
    .await;

    for user in [&payer, &payee] {
        let history = user.run_command(&["history"]).await;
        user.delete_wallet().await;
        user.run_command(&["restore", "--seed-file", "seed.txt"]).await;
        assert_eq!(user.run_command(&["history"]).await, history);
    }
    // The old wallet pays after the restore has ended.
    let backup = payee.create_backup();
    payee.run_command(&["withdraw", "--amount", "1", "--beneficiary", "DE02120300000000202051"]).await;
    payee.restore_backup(&backup);
    network.wait_for_all_banks().await;
    assert_eq!(payee.sync_balance().await, format!("{}.00", balance - 1));
}

/// The window of the state starts in the previous directory, which the restore must not search repeatedly.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_a_state_that_follows_a_directory_boundary() {
    const MAX_REQUEST_COUNT: usize = 1_000;
    let network = Network::start_with_notes(1 << 16).await;
    let user = User::create(&network, 1_000).await;
    user.run_command(&WITHDRAW).await;
    network.commit_outputs(&[None; 300]).await;
    network.wait_for_anchor().await;
    user.delete_wallet().await;
    let is_interrupted = user.interrupt_command(&RESTORE_WITHOUT_SCAN, select_after(MAX_REQUEST_COUNT, "/")).await;
    assert!(!is_interrupted, "the restore sent {MAX_REQUEST_COUNT} requests");
    assert_eq!(user.run_command(&["balance"]).await["available"], "9.00");
}

/// Checks each witness against every constraint of its circuit, and replaces only the prover's group arithmetic.
struct CheckingProver(SimulatedProver);

impl Prover for CheckingProver {
    fn prove(&self, task: ProofTask) -> BoxFuture<'static, Result<Proof, String>> {
        match &task {
            ProofTask::Account(task) => drop(synthesize_assignment(&task.0, &task.1).unwrap()),
            ProofTask::Sweep(task) => drop(synthesize_assignment(&task.0, &task.1).unwrap()),
        }
        self.0.prove(task)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn spends_fragmented_balance() {
    let network = Network::start().await;
    let (merchant, supplier) = tokio::join!(User::create(&network, 0), User::create(&network, 0));
    network.pay_new_requests(&merchant, 1_000, 5).await;
    let request = supplier.create_request("50", "").await;
    merchant.intercept_payment(&["pay", &request], 2).await.unwrap();

    let prover = Arc::new(CheckingProver(network.create_prover().await));
    let wallet = merchant.open_with_options(Options { prover: Some(prover), ..Options::for_shop() });
    wallet.pay(Instruction::for_request(&request.parse().unwrap(), None).unwrap()).await.unwrap();
    assert_eq!(wallet.get_status().available, 0);
    assert!(wallet.wait_for_deliveries(crate::common::TIMEOUT).await);
    assert_eq!(supplier.sync_balance().await, "50.00");
}

/// An upgraded ledger has the account circuit before the sweep circuit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn spends_fragmented_balance_without_sweep_circuit() {
    let network =
        Network::start_with_genesis(|genesis| genesis.test_network.as_mut().unwrap().circuits.truncate(1), |_| {})
            .await;
    let (merchant, supplier) = tokio::join!(User::create(&network, 0), User::create(&network, 0));
    network.pay_new_requests(&merchant, 6, 5).await;
    let request = supplier.create_request("0.30", "").await;
    let wallet = merchant.open_with_options(network.create_options(Options::for_shop()).await);
    wallet.pay(Instruction::for_request(&request.parse().unwrap(), None).unwrap()).await.unwrap();
    assert_eq!(wallet.get_status().available, 0);
}
