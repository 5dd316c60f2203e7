//! Times each command on a small and a large wallet. The wallet's own proofs are real, and other people's are simulated.
//!
//! ```sh
//! cargo test --release -p septet --test wallet -- --ignored --nocapture --test-threads 1
//! ```

use crate::common::wait_until;
use crate::network::Network;
use crate::shop::load::{Customers, read_setting};
use crate::traffic::create_output;
use crate::user::{RESTORE_WITHOUT_SCAN, User, get_text, wrap_command};
use futures::{StreamExt, stream};
use septet_crypto::Address;
use serde_json::Value;
use std::time::{Duration, Instant};
use x25519_dalek::{X25519_BASEPOINT_BYTES, x25519};

pub fn format_percentiles(mut durations: Vec<Duration>) -> String {
    durations.sort();
    let [median, p99, maximum] =
        [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100].as_millis());
    format!("p50 {median} ms, p99 {p99} ms, maximum {maximum} ms")
}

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
        &["withdraw", "--amount", "0.01", "--beneficiary", "DE02120300000000202051"],
    )
    .await;
    measure_command(user, label, &["receipt", &reference, "--output", "receipt"]).await;
    measure_command(user, label, &["verify-receipt", "receipt"]).await;
    let payment =
        other.run_command(&["pay", &user.get_address().to_string(), "--amount", "0.04", "--receipts", "."]).await;
    let receipt = other.get_path(&format!("{}.receipt", get_text(&payment["reference"])));
    let expected = measure_command(user, label, &["receive", receipt.to_str().unwrap()]).await;
    user.delete_wallet().await;
    let restored = measure_command(user, label, &["restore", "--seed-file", "seed.txt"]).await;
    // The other fields describe the extent of the last sync.
    for key in ["available", "pending", "pending_count", "note_count", "unrecorded", "is_registered", "is_frozen"] {
        assert_eq!(restored["balance"][key], expected["balance"][key], "{key}");
    }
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
async fn measure_sync() {
    let network = Network::start().await;
    let recipient = User::create(&network, 0).await;
    for unrelated_count in [10_000, 100_000] {
        for request in recipient.create_requests(10).await {
            let outputs = [vec![Some(create_output(&request, 1, 1))], vec![None; unrelated_count / 10]].concat();
            network.deliver_outputs(&request.address, &outputs).await;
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
        let backup = user.create_backup();
        for _ in 0..3 {
            user.delete_wallet().await;
            assert_eq!(measure_command(&user, label, &RESTORE_WITHOUT_SCAN).await["balance"]["available"], "1.00");
            user.restore_backup(&backup);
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

/// Pays `SEPTET_ROW_COUNT` addresses on 16 cores, beside `SEPTET_OTHER_RATE` other payments/s. The first command is
/// killed after `SEPTET_KILL_SECONDS`.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn measure_interrupted_payroll() {
    let row_count = u64::from(read_setting("SEPTET_ROW_COUNT", 10_000));
    let kill_delay = Duration::from_secs(read_setting("SEPTET_KILL_SECONDS", 120).into());
    let network = Network::start().await;
    // Row n pays n whole units, so the final balance of 1.00 detects a missing or repeated row.
    let employer = User::create_direct(&network, 100 * (row_count * (row_count + 1) / 2 + 1), None).await;
    let format_row = |(account_id, amount)| {
        format!("{},{amount}\n", Address { account_id, encryption_key: x25519(rand::random(), X25519_BASEPOINT_BYTES) })
    };
    let account_ids = network.register_other_accounts(row_count as usize).await;
    let rows = String::from_iter(account_ids.into_iter().zip(1u64..).map(format_row));
    employer.write_file("payroll.csv", format!("payee,amount\n{rows}"));
    let pay_rows = async || {
        let command = employer.create_command(&["pay", "--batch", "payroll.csv", "--id", "1", "--json"]);
        let output = wrap_command(&["taskset", "--cpu-list", "0-15"], command).output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["paid_count"].take()
    };
    let measure = async {
        let start = Instant::now();
        let result = tokio::time::timeout(kill_delay, pay_rows()).await;
        result.expect_err("the payroll ended within SEPTET_KILL_SECONDS");
        // The killed process holds the wallet's lock until it has exited.
        wait_until("the wallet opens", async || employer.try_command(&["sync"]).await.is_ok()).await;
        println!("killed after {kill_delay:?}, synced after {:.1?}", start.elapsed());
        let paid_count = pay_rows().await;
        println!("{row_count} rows paid after {:.1?}, {paid_count} of them by the second command", start.elapsed());
        let start = Instant::now();
        assert_eq!(pay_rows().await, 0);
        println!("a third command paid nothing in {:.1?}", start.elapsed());
        assert_eq!(employer.sync_balance().await, "1.00");
    };
    let customers = Customers::create(&network).await;
    tokio::select! {
        () = measure => {}
        () = customers.run_other_payments(read_setting("SEPTET_OTHER_RATE", 1_000)) => {}
    }
}
