//! A result or an error says what has happened.

use crate::common::wait_until;
use crate::gateway::{Behavior, HostBehavior};
use crate::network::Network;
use crate::user::{PASSPHRASE, User, get_text};
use septet_api::ErrorCode;
use septet_wallet::{FeedEvent, HistoryEntry, Options, Wallet};
use serde_json::json;
use std::{fs, process::Stdio};
use tokio::io::AsyncReadExt as _;

/// Runs a command whose standard output has no reader.
async fn run_without_reader(user: &User, arguments: &[&str]) {
    let (_, writer) = std::io::pipe().unwrap();
    assert!(!user.create_command(arguments).stdout(writer).status().await.unwrap().success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledges_no_result_that_was_not_written() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    for arguments in
        [["pay", &address, "--amount", "1"], ["withdraw", "--beneficiary=DE02120300000000202051", "--amount", "1"]]
    {
        run_without_reader(&payer, &arguments).await;
        assert_eq!(payer.run_command(&arguments).await["was_already_paid"], true);
    }
    network.wait_for_anchor().await;
    run_without_reader(&payee, &["sync"]).await;
    for expected in [1, 0] {
        assert_eq!(payee.run_command(&["sync"]).await["new_entries"].as_array().unwrap().len(), expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_a_partly_paid_batch_with_its_receipts() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    let arguments = ["pay", "--batch", "batch.csv", "--id", "first", "--receipts", "receipts"];
    payer.write_batch([(address.as_str(), 1)]);
    payer.intercept_payment(&arguments, 0).await.unwrap();
    let request = get_text(&payee.run_command(&["request", "--expires-in", "1ms"]).await["request"]);
    network.wait_for_new_anchor().await;
    payer.write_batch([(address.as_str(), 1), (&request, 2)]);
    // The second run pays nothing itself.
    for _ in 0..2 {
        let error = payer.try_command(&arguments).await.unwrap_err();
        let has_text = |text| get_text(&error["message"]).contains(text);
        assert!(
            error["code"] == "partly_paid" && has_text("1 of 2 rows are paid") && has_text("has expired"),
            "{error}"
        );
        assert_eq!(fs::read_dir(payer.get_path("receipts")).unwrap().count(), 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delivers_a_pending_payment_whichever_command_completes_it() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    payer.write_batch([(payer.get_address().to_string().as_str(), 1)]);
    let batch = ["pay", "--batch", "batch.csv", "--id", "first"];
    for (id, next_arguments) in [("1", None), ("2", Some(&["sync"][..])), ("3", Some(&batch))] {
        let arguments = ["pay", &address, "--amount", "1", "--id", id];
        payer.intercept_payment(&arguments, 0).await.unwrap();
        payer.run_command(next_arguments.unwrap_or(&arguments)).await;
        assert_eq!(payee.sync_balance().await, format!("{id}.00"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn names_a_committed_payment_whose_certificate_is_unavailable() {
    let network = Network::start().await;
    let user = User::create(&network, 10_000).await;
    let arguments = ["withdraw", "--amount", "1", "--beneficiary", "DE02120300000000202051", "--id", "first"];
    let reference = get_text(&user.run_command(&arguments).await["reference"]);
    user.gateways.set_policy(|_| Behavior::Reject(ErrorCode::Overloaded));
    user.set_connection(None, 5);
    let error = user.try_command(&arguments).await.unwrap_err();
    assert!(error["code"] == "pending" && get_text(&error["message"]).contains(&reference), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn issues_requests_after_the_restore_of_a_frozen_account() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let first_request = payee.create_request("1", "").await;
    network.freeze_accounts([payee.get_address().account_id]).await;
    payee.restore_from_seed().await;
    for request in [payee.create_request("2", "").await, payee.create_request("4", "").await, first_request] {
        payer.run_command(&["pay", &request]).await;
    }
    network.wait_for_anchor().await;
    assert_eq!(payee.sync_balance().await, "7.00");
    assert_eq!(payee.restore_from_seed().await["balance"]["available"], "7.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_a_paid_id_while_a_freeze_holds_another_payment() {
    let network = Network::start().await;
    let user = User::create(&network, 10_000).await;
    let create_arguments = |id| ["withdraw", "--amount", "1", "--beneficiary", "DE02120300000000202051", "--id", id];
    user.run_command(&create_arguments("first")).await;
    user.intercept_payment(&create_arguments("second"), 0).await.unwrap();
    network.freeze_accounts([user.get_address().account_id]).await;
    assert_eq!(user.run_command(&create_arguments("first")).await["was_already_paid"], true);
}

/// A withdrawal that lacks funds syncs, and spends what it finds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_once_each_payment_that_a_withdrawal_has_found() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let mut references = Vec::new();
    let address = payee.get_address().to_string();
    for payee_text in [&address, &address, &payee.create_request("1", "").await] {
        let arguments = ["pay", payee_text, "--amount", "1", "--receipts", "."];
        references.push(payer.run_command(&arguments).await["reference"].take());
    }
    network.wait_for_anchor().await;
    payee.run_command(&["withdraw", "--amount", "3", "--beneficiary", "DE02120300000000202051"]).await;
    for reference in [&references[0], &references[2]] {
        let receipt = payer.get_path(&format!("{}.receipt", reference.as_str().unwrap()));
        for expected in [false, true] {
            let result = payee.run_command(&["receive", receipt.to_str().unwrap()]).await;
            assert_eq!(result["was_already_received"], expected, "{reference}");
        }
    }
    let entries = payee.run_command(&["sync"]).await["new_entries"].take();
    assert_eq!(Vec::from_iter(entries.as_array().unwrap().iter().map(|entry| &entry["reference"])), [&references[1]]);
}

/// The hosts do not answer after the submission, so the command waits for the receipt's delivery after its output.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeats_no_payment_whose_command_was_killed_after_its_output() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let arguments = ["pay", &payee.get_address().to_string(), "--amount", "1"];
    let (sender, is_submitted) = tokio::sync::watch::channel(false);
    payer.gateways.set_policy(move |exchange| {
        sender.send_modify(|is_submitted| *is_submitted |= exchange.is_submission());
        Behavior::Forward
    });
    payer.gateways.set_host_policy(move |request| {
        if request.path == "/v1/messages" && *is_submitted.borrow() {
            HostBehavior::DropRequest
        } else {
            HostBehavior::Forward
        }
    });
    let mut process = payer.create_command(&arguments).stdout(Stdio::piped()).spawn().unwrap();
    process.stdout.as_mut().unwrap().read_u8().await.unwrap();
    // The command marks its payment as reported after the output.
    wait_until("the command has saved a step after its output", async || {
        let directory = tempfile::tempdir().unwrap();
        for entry in fs::read_dir(payer.get_path("septet-wallet")).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
        }
        let Ok(copy) = Wallet::open(directory.path(), PASSPHRASE, Options::default()) else { return false };
        let (events, _) = copy.list_unreported_events().await.unwrap();
        !events.iter().any(|event| matches!(event, FeedEvent::Recorded(HistoryEntry::Sent(_))))
    })
    .await;
    process.start_kill().unwrap();
    assert!(!process.wait().await.unwrap().success(), "the command has ended before the signal");
    payer.gateways.set_host_policy(|_| HostBehavior::Forward);
    assert_eq!(payer.run_command(&arguments).await["was_already_paid"], true);
    assert_eq!(payer.run_command(&arguments).await["was_already_paid"], false);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_no_outdated_failure_in_a_sync() {
    const ANCHOR_LIFETIME_MS: u64 = 20_000;
    let network = Network::start_with_anchor_lifetime(ANCHOR_LIFETIME_MS).await;
    let (payer, payee) = tokio::join!(User::create(&network, 0), User::create(&network, 0));
    let arguments = ["pay", &payee.create_request("1", "").await];
    assert_eq!(payer.get_error_code(&arguments).await, "insufficient_funds");
    network.make_deposit(payer.get_address().account_id, 1_000).await;
    network.wait_for_anchor().await;
    payer.intercept_payment(&arguments, 0).await.unwrap();
    let report = payer.run_command(&["sync"]).await;
    assert_eq!((&report["balance"]["available"], &report["expired_payments"]), (&"9.00".into(), &json!([])));

    // An unnamed payment expires, and its repetition commits.
    let arguments = ["pay", &payee.get_address().to_string(), "--amount", "2"];
    payer.intercept_payment(&arguments, 0).await.unwrap();
    network.wait_for_time(network.get_checkpoint().await.time_ms + ANCHOR_LIFETIME_MS).await;
    payer.run_command(&arguments).await;
    let report = payer.run_command(&["sync"]).await;
    assert_eq!((&report["balance"]["available"], &report["expired_payments"]), (&"7.00".into(), &json!([])));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn denies_no_earlier_payment_without_a_network() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    payer.write_batch([(address.as_str(), 1), (&address, 2)]);
    let commands = [
        (&["pay", "--batch", "batch.csv", "--id", "first"][..], "at least 2 of 2 rows are paid"),
        (&["pay", &address, "--amount", "3", "--id", "rent"], "it has committed as P"),
        (&["pay", &address, "--amount", "4"], "it has committed as P"),
        (&["pay", &address, "--amount", "5"], "may still commit"),
    ];
    payer.run_command(commands[0].0).await;
    for (arguments, _) in &commands[1..3] {
        run_without_reader(&payer, arguments).await;
    }
    payer.intercept_payment(commands[3].0, 0).await.unwrap();
    payer.gateways.set_policy(|_| Behavior::Reject(ErrorCode::Unavailable));
    payer.gateways.fail_hosts();
    payer.set_connection(None, 1);
    for (arguments, expected) in commands {
        let error = payer.try_command(arguments).await.unwrap_err();
        assert!(error["code"] == "pending" && get_text(&error["message"]).contains(expected), "{error}");
    }
    assert_eq!(payer.get_error_code(&["pay", &address, "--amount", "6"]).await, "unavailable");
}

/// The stored balance covers the payment, but another copy has spent that money.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn looks_for_deposits_before_it_reports_insufficient_funds() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let (address, backup) = (payee.get_address().to_string(), payer.create_backup());
    payer.run_command(&["pay", &address, "--amount", "80"]).await;
    network.make_deposit(payer.get_address().account_id, 50_000).await;
    network.wait_for_anchor().await;
    payer.restore_backup(&backup);
    assert_eq!(payer.run_command(&["pay", &address, "--amount", "50"]).await["balance"]["available"], "470.00");
}
