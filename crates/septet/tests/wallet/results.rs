//! A result or an error says what has happened.

use crate::common::retry_until_ok;
use crate::gateway::Behavior;
use crate::network::Network;
use crate::user::{User, get_text};
use septet_api::ErrorCode;
use std::fs;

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
    // The timeout also applies to the hosts' context, without which the wallet cannot exclude a restart.
    let error = retry_until_ok(async || {
        let error = user.try_command(&arguments).await.unwrap_err();
        if error["code"] == "unavailable" { Err(error) } else { Ok(error) }
    })
    .await;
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
