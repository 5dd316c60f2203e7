//! Large ledgers and large wallets.

use crate::common::wait_until;
use crate::gateway::Exchange;
use crate::network::Network;
use crate::traffic::{create_output, simulate_proof};
use crate::user::{RESTORE_WITHOUT_SCAN, User, select_after};
use septet_api::{
    endpoint::PAYMENTS,
    reads::{Share, Table},
};
use septet_proof::circuit::synthesize_assignment;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
};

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

/// Checks that the exchanges of `user` since the last call have fewer than `budget_bytes`.
fn assert_within_budget(user: &User, budget_bytes: usize) {
    let byte_count = count_bytes(&user.gateways.take_exchanges());
    println!("{byte_count} of {budget_bytes} bytes");
    assert!(byte_count < budget_bytes, "{byte_count} of {budget_bytes} bytes");
}

/// Returns the exchanges of `run_command`, from the first run in which no bank is slow enough to be replaced.
async fn record_unhedged_run(user: &User, mut run_command: impl AsyncFnMut()) -> Vec<Exchange> {
    let mut exchanges = Vec::new();
    wait_until("three connections suffice", async || {
        run_command().await;
        exchanges = user.gateways.take_exchanges();
        // The gateways speak HTTP/1.1, in which cancelling a backup submission closes its connection.
        let is_change = |exchange: &&Exchange| matches!(exchange.list_tables()[..], [Table::Change { .. }]);
        let connections =
            exchanges.iter().filter(|exchange| !is_change(exchange)).map(|exchange| (exchange.bank, exchange.peer));
        let banks = exchanges.iter().map(|exchange| exchange.bank);
        connections.collect::<BTreeSet<_>>().len() <= 3 && banks.collect::<BTreeSet<_>>().len() <= 3
    })
    .await;
    exchanges
}

/// The wallet's hashing and decryption are proportional to what it downloads, so the budgets bound its CPU time too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bounds_requests_and_bytes_on_a_large_ledger() {
    let network = Network::start_with_notes(1_000_000).await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000_000), User::create(&network, 0));
    [&payer, &payee].iter().for_each(|user| user.gateways.prevent_read_retries());
    for (unrelated_count, expected) in [(100, "10.00"), (10_000, "20.00")] {
        let mut outputs = Vec::new();
        for request in payee.create_requests(10).await {
            outputs.push(Some(create_output(&request, 100, 100)));
            outputs.extend(vec![None; unrelated_count / 10]);
        }
        network.commit_outputs(&outputs).await;
        network.wait_for_anchor().await;
        payee.gateways.take_exchanges();
        assert_eq!(payee.sync_balance().await, expected);
        assert_within_budget(&payee, SYNC_BUDGET_BYTES);
    }

    let other_payee = User::create(&network, 0).await;
    other_payee.gateways.prevent_read_retries();
    other_payee.sync_balance().await;
    let payment = record_unhedged_run(&payer, async || {
        let request = other_payee.create_request("1", "").await;
        network.wait_for_anchor().await;
        payer.run_command(&["pay", &request]).await;
    })
    .await;
    let first_submission = payment.iter().position(Exchange::is_submission).unwrap();
    assert!(first_submission == 3 && payment[..3].iter().all(Exchange::is_context), "{payment:#?}");
    other_payee.sync_balance().await;
    other_payee.gateways.take_exchanges();
    payer.run_command(&["pay", &other_payee.create_requests(1).await[0].to_string(), "--amount", "1"]).await;
    network.wait_for_anchor().await;
    assert_eq!(other_payee.run_command(&["sync"]).await["new_entries"].as_array().unwrap().len(), 1);
    assert_within_budget(&other_payee, PAYMENT_BUDGET_BYTES - count_bytes(&payment));

    for user in [&payer, &payee] {
        let history = user.run_command(&["history"]).await;
        user.delete_wallet().await;
        user.run_command(&["restore", "--seed-file", "seed.txt"]).await;
        assert_eq!(user.run_command(&["history"]).await, history);
    }
    // The old wallet pays after the restore has ended.
    let restored_file = fs::read(payee.get_path("septet-wallet/wallet.bin")).unwrap();
    payee.run_command(&["withdraw", "--amount", "1", "--beneficiary", "DE02120300000000202051"]).await;
    payee.write_file("septet-wallet/wallet.bin", restored_file);
    network.wait_for_all_banks().await;
    assert_eq!(payee.sync_balance().await, "19.00");
}

/// The window of the change starts in the previous directory, which the restore must not search repeatedly.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_change_that_follows_a_directory_boundary() {
    const MAX_REQUEST_COUNT: usize = 1_000;
    let network = Network::start_with_notes(1 << 16).await;
    let user = User::create(&network, 1_000).await;
    user.open_first_circuit_wallet().merge_note(None).await.unwrap();
    network.commit_outputs(&[None; 300]).await;
    network.wait_for_anchor().await;
    user.delete_wallet().await;
    let is_interrupted = user.interrupt_command(&RESTORE_WITHOUT_SCAN, select_after(MAX_REQUEST_COUNT, "/")).await;
    assert!(!is_interrupted, "the restore sent {MAX_REQUEST_COUNT} requests");
    assert_eq!(user.run_command(&["balance"]).await["available"], "10.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn spends_fragmented_balance() {
    let network = Network::start().await;
    let (merchant, supplier) = tokio::join!(User::create(&network, 0), User::create(&network, 0));
    network.pay_new_requests(&merchant, 1_000, 5).await;
    assert_eq!(merchant.sync_balance().await, "50.00");
    let request = supplier.create_request("50", "").await;
    assert!(merchant.interrupt_command(&["pay", &request], select_after(3 * 110, PAYMENTS.path)).await);

    let (mut wallet, (sender, receiver)) = (merchant.open_first_circuit_wallet(), std::sync::mpsc::channel());
    wallet.set_progress_handler(Box::new(move |progress| sender.send(progress).unwrap()));
    // The payments above had real proofs. Each remaining witness must satisfy every constraint of the circuit, and only
    // the prover's group arithmetic is replaced.
    wallet.set_prover(|_, inputs, witness| {
        Ok(synthesize_assignment(inputs, witness).map(|_| simulate_proof(inputs.clone()))?)
    });
    wallet
        .pay(&septet_first_circuit::Instruction::for_request(&request.parse().unwrap(), None).unwrap())
        .await
        .unwrap();
    assert_eq!(wallet.get_balance().available, 0);
    let reports: Vec<_> = receiver.try_iter().collect();
    assert!(reports.len() > 20 && reports.is_sorted_by_key(|report| report.completed), "{reports:?}");
    assert!(reports.iter().all(|report| (850..1000).contains(&report.total)), "the merge restarted: {reports:?}");
    network.wait_for_all_banks().await;
    assert_eq!(supplier.sync_balance().await, "50.00");
}
