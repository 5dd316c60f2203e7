//! Times each command on a small and a large wallet. The wallet's own proofs are real, and other people's are simulated.
//!
//! ```sh
//! cargo test --release -p septet --test wallet -- --ignored --nocapture --test-threads 1
//! ```

use crate::common::wait_until;
use crate::network::Network;
use crate::proxy::{Usernames, relay_connection};
use crate::traffic::create_output;
use crate::user::{RESTORE_WITHOUT_SCAN, User, get_text};
use futures::{StreamExt, stream};
use septet_crypto::BankId;
use serde_json::Value;
use std::time::{Duration, Instant};
use tokio::net::TcpListener;

const PAYMENT_COUNT: usize = 21;

/// Runs a command, and prints its duration and the bytes that it downloaded.
async fn measure_command(user: &User, label: &str, arguments: &[&str]) -> Value {
    user.gateways.take_exchanges();
    let start = Instant::now();
    let result = user.run_command(arguments).await;
    let (duration, exchanges) = (start.elapsed(), user.gateways.take_exchanges());
    let byte_count: usize = exchanges.iter().map(|exchange| exchange.response_size).sum();
    println!("{:<15} {label:<45} {:>8.3} s {:>7} kB", arguments[0], duration.as_secs_f64(), byte_count / 1000);
    result
}

async fn measure_common_commands(network: &Network, [user, other]: [&User; 2], label: &str) {
    for arguments in
        [&["show"][..], &["balance"], &["history"], &["history", "--csv", "a.csv"], &["request", "--qr"], &["register"]]
    {
        measure_command(user, label, arguments).await;
    }
    let mut reference = String::new();
    for _ in 0..3 {
        network.wait_for_anchor().await;
        measure_command(user, label, &["sync"]).await;
        reference = get_text(
            &measure_command(user, label, &["pay", &other.create_request("0.01", "").await]).await["reference"],
        );
    }
    measure_command(
        user,
        &format!("{label}, right after a payment"),
        &["withdraw", "--amount", "0.01", "--beneficiary", "x"],
    )
    .await;
    measure_command(user, label, &["receipt", &reference, "--output", "receipt"]).await;
    measure_command(user, label, &["verify-receipt", "receipt"]).await;
    let payment =
        other.run_command(&["pay", &user.get_address().to_string(), "--amount", "0.04", "--receipts", "."]).await;
    let receipt = other.get_path(&format!("{}.receipt", get_text(&payment["reference"])));
    let expected = measure_command(user, label, &["receive", receipt.to_str().unwrap()]).await;
    user.delete_wallet().await;
    assert_eq!(
        measure_command(user, label, &["restore", "--seed-file", "seed.txt"]).await["balance"]["available"],
        expected["balance"]["available"]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn measure_small_wallet() {
    let network = Network::start().await;
    let (user, other) = tokio::join!(User::create(&network, 1_000_000), User::create(&network, 1_000));
    measure_command(&user, "", &["init", "--home-bank", "1", "--wallet", "second"]).await;
    measure_common_commands(&network, [&user, &other], "2 notes").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn measure_payments() {
    let network = Network::start().await;
    let (user, other) = tokio::join!(User::create(&network, 1_000_000), User::create(&network, 0));
    // The wallet connects to the banks without the recording gateways, by a name that the proxy resolves.
    let network_file =
        serde_json::to_string(&network.devnet.network).unwrap().replace("http://127.0.0.1", "http://localhost");
    user.write_file("septet-wallet/network.json", network_file);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            socket.set_nodelay(true).unwrap();
            tokio::spawn(relay_connection(socket, Usernames::default(), true));
        }
    });
    let address = other.get_address().to_string();
    let measure_payments = async |label: &str, pause_ms, proxy_address: Option<&String>| {
        user.set_connection(proxy_address.cloned(), 20);
        let mut durations = Vec::new();
        for _ in 0..PAYMENT_COUNT {
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            let start = Instant::now();
            assert_eq!(user.run_command(&["pay", &address, "--amount", "1"]).await["was_already_paid"], false);
            durations.push(start.elapsed().as_secs_f64());
        }
        durations.sort_by(f64::total_cmp);
        let [median, p90, max] = [50, 90, 100].map(|percent| durations[(PAYMENT_COUNT - 1) * percent / 100]);
        println!("pay, {label:<35} median {median:.3} s, p90 {p90:.3} s, max {max:.3} s");
    };
    measure_payments("0.3 s apart", 330, None).await;
    measure_payments("consecutive", 0, None).await;
    measure_payments("through a proxy", 330, Some(&proxy_address)).await;
    BankId::ALL[5..].iter().for_each(|&bank| network.cluster.pause_bank(bank));
    measure_payments("two banks paused", 330, None).await;
    measure_payments("two banks paused, through a proxy", 330, Some(&proxy_address)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn measure_sync() {
    let network = Network::start().await;
    let recipient = User::create(&network, 0).await;
    for unrelated_count in [10_000, 100_000] {
        for request in recipient.create_requests(10).await {
            network
                .commit_outputs(&[vec![Some(create_output(&request, 1, 1))], vec![None; unrelated_count / 10]].concat())
                .await;
        }
        let report = measure_command(&recipient, &format!("10 new payments among {unrelated_count}"), &["sync"]).await;
        assert_eq!(report["new_entries"].as_array().unwrap().len(), 10);
    }

    network.make_deposit(recipient.get_address().account_id, 100).await;
    network.wait_for_anchor().await;
    assert_eq!(measure_command(&recipient, "a deposit", &["sync"]).await["balance"]["available"], "1.20");
    recipient.delete_wallet().await;
    let report = measure_command(&recipient, "20 payments among 110000", &["restore", "--seed-file", "seed.txt"]).await;
    assert_eq!(report["balance"]["available"], "1.20");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn measure_cohort() {
    let network = Network::start().await;
    let user = User::create(&network, 100).await;
    // As on a busy ledger, the cohort's public notes are spread over many leaf tiles.
    for (label, count) in [("50 public notes of others", 50), ("1,000 public notes of others", 1_000)] {
        let register_accounts = async {
            let start = network.get_checkpoint().await.note_count;
            let register_account = async |index: u64| {
                wait_until("the tile is full", async || {
                    network.get_checkpoint().await.note_count >= start + 256 * index
                })
                .await;
                network.register_other_accounts(1).await;
            };
            stream::iter(0..count).for_each_concurrent(32, register_account).await;
        };
        let outputs = vec![None; 128 * count as usize];
        tokio::join!(network.commit_outputs(&outputs), register_accounts);
        network.wait_for_anchor().await;
        let wallet_file = std::fs::read(user.get_path("septet-wallet/wallet.bin")).unwrap();
        for _ in 0..3 {
            user.delete_wallet().await;
            assert_eq!(measure_command(&user, label, &RESTORE_WITHOUT_SCAN).await["balance"]["available"], "1.00");
            user.write_file("septet-wallet/wallet.bin", &wallet_file);
            assert_eq!(measure_command(&user, label, &["sync"]).await["balance"]["available"], "1.00");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn measure_large_wallet() {
    let network = Network::start().await;
    let (merchant, other) = tokio::join!(User::create(&network, 0), User::create(&network, 1_000));
    network.pay_new_requests(&merchant, 1_000, 5).await;
    network.wait_for_anchor().await;
    measure_command(&merchant, "1,000 new payments", &["sync"]).await;
    measure_common_commands(&network, [&merchant, &other], "1,000 notes").await;
    measure_command(&merchant, "all of 1,000 notes", &["pay", &other.create_request("50", "").await]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn measure_payroll() {
    let network = Network::start().await;
    let (user, other) = tokio::join!(User::create(&network, 1_000_000), User::create(&network, 0));
    user.write_file("payroll.csv", format!("payee,amount\n{}", format!("{},1\n", other.get_address()).repeat(1_000)));
    for label in ["1,000 rows", "1,000 rows that are paid"] {
        measure_command(&user, label, &["pay", "--batch", "payroll.csv", "--id", "1"]).await;
    }
    user.delete_wallet().await;
    measure_command(&user, "after those 1,000 payments", &["restore", "--seed-file", "seed.txt"]).await;
    user.delete_wallet().await;
    measure_command(&user, "after those 1,000 payments, by tags", &RESTORE_WITHOUT_SCAN).await;
}
