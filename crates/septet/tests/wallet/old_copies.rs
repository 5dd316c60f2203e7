//! Old copies of a wallet, restores, and the payments that an earlier copy left in flight.

use crate::common::{TIMEOUT, retry_until_ok};
use crate::gateway::{Behavior, Exchange, HostBehavior, get_account_body};
use crate::network::{HOME_BANK, Network};
use crate::user::{User, get_text};
use septet_account::RequestTag;
use septet_api::{ApiClient, ErrorCode};
use septet_crypto::{AccountId, Address};
use septet_ledger::ProvenOperation;
use septet_mailbox::{HostRequest as _, WriteMessage};
use septet_wallet::{Instruction, Memo, PaymentGroup, PaymentId, PaymentRequest};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, path::PathBuf, sync::Arc, time::Duration};
use tokio::sync::Notify;

/// The files of a wallet's directory.
pub struct Backup(Vec<(PathBuf, Vec<u8>)>);

impl User {
    pub fn create_backup(&self) -> Backup {
        let paths = fs::read_dir(self.get_path("septet-wallet")).unwrap().map(|entry| entry.unwrap().path());
        Backup(paths.filter(|path| path.is_file()).map(|path| (path.clone(), fs::read(path).unwrap())).collect())
    }

    pub fn restore_backup(&self, backup: &Backup) {
        fs::remove_dir_all(self.get_path("septet-wallet")).unwrap();
        fs::create_dir(self.get_path("septet-wallet")).unwrap();
        backup.0.iter().for_each(|(path, content)| septet_config::files::write_private_file(path, content).unwrap());
    }

    pub async fn restore_from_seed(&self) -> Value {
        self.delete_wallet().await;
        self.run_command(&["restore", "--seed-file", "seed.txt"]).await
    }

    /// Kills a command when it submits the payment that follows `skipped_count` others, and returns that payment.
    pub async fn intercept_payment(&self, arguments: &[&str], skipped_count: usize) -> Option<ProvenOperation> {
        let ((sender, receiver), mut skipped_bodies) = (std::sync::mpsc::channel(), BTreeSet::new());
        let is_last = move |exchange: &Exchange| {
            if exchange.is_submission() && skipped_bodies.len() < skipped_count {
                skipped_bodies.insert(exchange.body.clone());
            }
            exchange.is_submission()
                && !skipped_bodies.contains(&exchange.body)
                && sender.send(exchange.body.clone()).is_ok()
        };
        self.interrupt_command(arguments, is_last).await;
        receiver.try_recv().ok().map(|body| ProvenOperation::from_bytes(&body).unwrap())
    }

    /// Writes `batch.csv`, with one row for each payee and amount.
    pub fn write_batch<'a>(&self, rows: impl IntoIterator<Item = (&'a str, u32)>) {
        let rows: String = rows.into_iter().map(|(payee, amount)| format!("{payee},{amount}\n")).collect();
        self.write_file("batch.csv", format!("payee,amount\n{rows}"));
    }

    /// Returns the number of rows of `batch.csv` that were not paid before.
    async fn pay_batch(&self, id: &str) -> Value {
        self.run_command(&["pay", "--batch", "batch.csv", "--id", id]).await["paid_count"].take()
    }
}

/// Submits `payment` until a bank certifies or rejects it.
pub async fn deliver_payment(client: ApiClient, payment: ProvenOperation) {
    retry_until_ok(async || match client.submit_operation(&payment, Duration::ZERO).await {
        Err(error) if error.get_code().is_none_or(ErrorCode::is_transient) => Err(error),
        _ => Ok(()),
    })
    .await;
}

pub fn get_lookup_tag(request: &str) -> RequestTag {
    request.parse::<PaymentRequest>().unwrap().get_lookup_tag()
}

pub fn get_tag(request: &str) -> Value {
    request.parse::<PaymentRequest>().unwrap().tag.to_string().into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finds_what_a_newer_copy_did_in_a_plain_sync() {
    let network = Network::start_with_notes(300_000).await;
    let (user, other) = tokio::join!(User::create(&network, 0), User::create(&network, 50_000));
    // This backup has never synced, so it is the whole ledger behind.
    user.delete_wallet().await;
    let account = user.run_command(&["init", "--home-bank", &HOME_BANK.to_string()]).await;
    user.set_connection(None, crate::common::TIMEOUT.as_secs() as u32);
    let first_backup = user.create_backup();
    network.register_account(get_text(&account["account_key"]).parse().unwrap()).await;
    user.run_command(&["register"]).await;
    let second_backup = user.create_backup();
    let paid_request = user.create_request("120", "first").await;
    other.run_command(&["pay", &paid_request]).await;
    network.wait_for_anchor().await;

    user.restore_backup(&second_backup);
    assert_ne!(get_lookup_tag(&user.create_request("5", "second").await), get_lookup_tag(&paid_request));
    let report = user.run_command(&["sync"]).await;
    assert_eq!(report["balance"]["available"], "120.00");
    assert_eq!(report["new_entries"][0]["tag"], get_tag(&paid_request));

    // The first copy has deleted the messages, so this one finds the payment in its snapshot.
    user.restore_backup(&second_backup);
    let report = user.run_command(&["sync"]).await;
    assert_eq!(report["balance"]["available"], "120.00");
    assert_eq!(report["new_entries"][0]["tag"], get_tag(&paid_request));

    user.run_command(&["withdraw", "--amount", "70", "--beneficiary", "DE02120300000000202051"]).await;
    network.wait_for_anchor().await;
    user.restore_backup(&first_backup);
    assert_eq!(user.sync_balance().await, "50.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_a_receipt_that_an_old_copy_imports() {
    let network = Network::start_with_notes(100_000).await;
    let (user, other) = tokio::join!(User::create(&network, 1_000), User::create(&network, 50_000));
    let backup = user.create_backup();
    user.run_command(&["withdraw", "--amount", "10", "--beneficiary", "DE02120300000000202051"]).await;
    user.restore_backup(&backup);
    let payment =
        other.run_command(&["pay", &user.get_address().to_string(), "--amount", "200", "--receipts", "."]).await;
    let receipt = other.get_path(&format!("{}.receipt", get_text(&payment["reference"])));
    assert_eq!(user.run_command(&["receive", receipt.to_str().unwrap()]).await["is_restorable"], true);
    network.wait_for_anchor().await;
    assert_eq!(user.restore_from_seed().await["balance"]["available"], "200.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_no_row_twice_beside_a_delayed_payment() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 150_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    // So many rows leave money in several subaccounts, from which two copies can pay independently.
    let amounts = [
        12, 11, 11, 14, 14, 12, 11, 10, 14, 12, 10, 12, 11, 14, 10, 10, 13, 14, 13, 10, 10, 11, 12, 11, 12, 10, 11, 14,
        12, 13, 11, 10,
    ];
    payer.write_batch(amounts.map(|amount| (address.as_str(), amount)));
    payer.pay_batch("first").await;
    let arguments = ["pay", "--batch", "batch.csv", "--id", "second"];
    let rows = [52, 23, 59, 41, 37, 29, 47, 31].map(|amount| (address.as_str(), amount));
    payer.write_batch(rows);
    payer.gateways.take_exchanges();
    // The banks keep the first submission of each subaccount. Its fourth request is a retry.
    let (mut request_counts, signal) = (BTreeMap::<_, usize>::new(), Arc::new(Notify::new()));
    let notifier = signal.clone();
    payer.gateways.set_policy(move |exchange| {
        let Some(operation) = exchange.to_operation() else { return Behavior::Forward };
        *request_counts.entry(*get_account_body(&operation).transition.state_nullifier.0.as_bytes()).or_default() += 1;
        if request_counts.len() > 1 && request_counts.values().all(|&request_count| request_count > 3) {
            notifier.notify_one();
        }
        Behavior::DropRequest
    });
    tokio::select! {
        () = signal.notified() => {}
        result = payer.try_command(&arguments) => panic!("the batch has used one subaccount: {result:?}"),
    }
    let submissions = payer.gateways.take_exchanges().into_iter().filter(Exchange::is_submission);
    let delayed_bodies: BTreeSet<_> = submissions.map(|exchange| exchange.body).collect();

    // With one row, the restored wallet has no need for most of its subaccounts.
    payer.restore_from_seed().await;
    payer.gateways.set_policy(|_| Behavior::Forward);
    payer.write_batch([rows[1]]);
    assert_eq!(payer.pay_batch("second").await, 1);
    for body in delayed_bodies {
        deliver_payment(network.clients[0].clone(), ProvenOperation::from_bytes(&body).unwrap()).await;
    }
    network.wait_for_anchor().await;
    // Each row has another amount, so the payee's history shows which have committed.
    payee.sync_balance().await;
    let history = payee.run_command(&["history"]).await;
    let count_payments =
        |amount| history.as_array().unwrap().iter().filter(|row| row["amount"] == format!("{amount}.00")).count();
    let payment_counts = rows.map(|(_, amount)| count_payments(amount));
    assert!(payment_counts[1] == 1 && payment_counts.iter().all(|&count| count <= 1), "{payment_counts:?}");
    payer.write_batch(rows.into_iter().rev());
    assert_eq!(payer.pay_batch("second").await, payment_counts.iter().filter(|&&count| count == 0).count());
    assert_eq!(payer.pay_batch("second").await, 0);
    network.wait_for_anchor().await;
    assert_eq!(payee.sync_balance().await, format!("{}.00", amounts.iter().sum::<u32>() + 319));
}

/// The payer stops before the commit, so the payee has only a notice, whose receipt is not overdue yet.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn credits_a_payment_without_a_receipt_in_each_sync_that_follows_its_commit() {
    let network = Network::start().await;
    let payee = User::create(&network, 0).await;
    let arguments = ["pay", &payee.get_address().to_string(), "--amount", "5"];
    // A payer submits without its notice if no host stores it in time.
    let payment = retry_until_ok(async || {
        let payer = User::create(&network, 10_000).await;
        payer.gateways.take_host_requests();
        let payment = payer.intercept_payment(&arguments, 0).await.unwrap();
        let requests = payer.gateways.take_host_requests();
        let has_notice = requests.iter().any(|request| request.path == WriteMessage::PATH && request.has_succeeded);
        has_notice.then_some(payment).ok_or("no host has stored the notice")
    })
    .await;
    assert_eq!(payee.sync_balance().await, "0.00");
    retry_until_ok(async || network.clients[0].submit_operation(&payment, Duration::ZERO).await).await;
    network.wait_for_anchor().await;
    assert_eq!(payee.sync_balance().await, "5.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_only_the_added_row_from_an_old_copy() {
    let network = Network::start().await;
    let (payer, first, second) =
        tokio::join!(User::create(&network, 200_000), User::create(&network, 0), User::create(&network, 0));
    let [first, second] = [first, second].map(|user| user.get_address().to_string());
    let third = Address { account_id: AccountId(3.into()), encryption_key: [9; 32] }.to_string();
    let make_deposit = async |amount| {
        network.make_deposit(payer.get_address().account_id, amount).await;
        network.wait_for_anchor().await;
        payer.sync_balance().await;
    };
    payer.write_batch([(third.as_str(), 10); 4]);
    payer.pay_batch("first").await;
    make_deposit(3_000).await;
    payer.run_command(&["pay", &third, "--amount", "50"]).await;
    make_deposit(500).await;
    let backup = payer.create_backup();
    let rows = [(first.as_str(), 120), (&second, 100), (&third, 110)];
    payer.write_batch([rows[0], rows[1]]);
    payer.pay_batch("second").await;

    payer.restore_backup(&backup);
    payer.write_batch(rows);
    assert_eq!(payer.pay_batch("second").await, 1);
    // This added row has the id of a paid one until the copy has learned of that payment.
    payer.restore_backup(&backup);
    payer.write_batch([(first.as_str(), 7)].into_iter().chain(rows));
    assert_eq!(payer.pay_batch("second").await, 1);
    assert_eq!(payer.sync_balance().await, "1608.00");
}

/// A killed command's submission reaches a bank during each step of the next command, and at last after it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_once_when_a_killed_command_commits_late() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    let arguments = ["pay", &address, "--amount", "1"];
    for next_arguments in [&arguments[..], &["sync"]] {
        for request_count in [0, 2, 4, 7, 12, usize::MAX] {
            let payment = payer.intercept_payment(&arguments, 0).await.unwrap();
            let mut delivery = Some((network.clients[0].clone(), payment.clone()));
            let mut request_indexes = 0..request_count;
            payer.gateways.set_policy(move |_| {
                if let Some((client, payment)) = delivery.take_if(|_| request_indexes.next().is_none()) {
                    tokio::spawn(async move { client.submit_operation(&payment, Duration::ZERO).await });
                }
                Behavior::Forward
            });
            payer.run_command(next_arguments).await;
            if next_arguments != arguments {
                assert_eq!(payer.run_command(&arguments).await["was_already_paid"], true);
            }
            deliver_payment(network.clients[0].clone(), payment).await;
        }
    }
    network.wait_for_anchor().await;
    assert_eq!([payer.sync_balance().await, payee.sync_balance().await], ["88.00", "12.00"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_the_id_of_a_request_that_was_paid_earlier() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 100_000), User::create(&network, 0));
    let request = payee.create_request("300", "").await;
    payer.run_command(&["pay", &request]).await;
    let backup = payer.create_backup();
    payer.write_batch([(request.as_str(), 300)]);
    assert_eq!(payer.pay_batch("first").await, 0);
    payer.write_batch([(payee.create_request("300", "").await.as_str(), 300)]);
    assert_eq!(payer.pay_batch("first").await, 0);
    payer.restore_backup(&backup);
    assert_eq!(payer.pay_batch("first").await, 0);
    payer.restore_from_seed().await;
    assert_eq!(payer.pay_batch("first").await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_an_address_row_that_follows_a_paid_request() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 100_000), User::create(&network, 0));
    let (request, address) = (payee.create_request("300", "").await, payee.get_address().to_string());
    let rows = [(request.as_str(), 300), (&address, 20), (&address, 300)];
    for row_count in 1..=3 {
        payer.write_batch(rows[..row_count].iter().copied());
        assert_eq!(payer.pay_batch("first").await, 1);
    }
    payer.write_batch([rows[1]]);
    assert_eq!(payer.pay_batch("first").await, 0);
    assert_eq!(payer.sync_balance().await, "380.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_the_paid_rows_of_a_refused_batch() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 50_000), User::create(&network, 0));
    let (request, address) = (payee.create_request("120", "").await, payee.get_address().to_string());
    payer.run_command(&["pay", &request]).await;
    payer.write_batch([(request.as_str(), 120), (&address, 900)]);
    let error = payer.try_command(&["pay", "--batch", "batch.csv", "--id", "first"]).await.unwrap_err();
    assert!(error["code"] == "partly_paid" && get_text(&error["message"]).contains("the balance is 380.00"), "{error}");
    network.wait_for_anchor().await;
    payer.restore_from_seed().await;
    payer.write_batch([(payee.create_request("120", "").await.as_str(), 120), (&address, 90)]);
    assert_eq!(payer.pay_batch("first").await, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gives_no_paid_id_to_a_row_with_its_own_payment() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 50_000), User::create(&network, 0));
    payer.write_batch([(payee.create_request("120", "").await.as_str(), 120)]);
    payer.pay_batch("first").await;
    let request = payee.create_request("120", "").await;
    payer.run_command(&["pay", &request]).await;
    payer.write_batch([(request.as_str(), 120), (&payee.create_request("120", "").await, 120)]);
    assert_eq!(payer.pay_batch("first").await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn matches_rows_again_after_an_old_copy_finds_their_payments() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 50_000), User::create(&network, 0));
    let backup = payer.create_backup();
    // The request is the second row, and is paid first.
    payer.write_batch([(payee.get_address().to_string().as_str(), 30), (&payee.create_request("120", "").await, 120)]);
    payer.intercept_payment(&["pay", "--batch", "batch.csv", "--id", "first"], 1).await.unwrap();
    payer.restore_backup(&backup);
    payer.write_batch([(payee.create_request("120", "").await.as_str(), 120)]);
    assert_eq!(payer.pay_batch("first").await, 0);
}

/// Returns a request of `payee` for 120.00, with the id of its row `row_index` in the batch `first`.
async fn create_row_instruction(payee: &User, row_index: u32) -> Instruction {
    let request = payee.create_request("120", "").await.parse().unwrap();
    let id = PaymentId::derive(&("batch", "first", Some(payee.get_address().account_id), row_index));
    Instruction::for_request(&request, None).unwrap().with_id(id)
}

/// The old copy first gives the row index 0, which is unpaid.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn renumbers_a_row_after_an_old_copy_finds_its_payment() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 50_000), User::create(&network, 0));
    let backup = payer.create_backup();
    payer.open_wallet().pay(create_row_instruction(&payee, 1).await).await.unwrap();
    network.wait_for_anchor().await;
    payer.restore_backup(&backup);
    payer.write_batch([(payee.create_request("120", "").await.as_str(), 120)]);
    assert_eq!(payer.pay_batch("first").await, 0);
}

/// Version 0.2.0 could pay any row first. Its salts are random, so one can also equal that of a group.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finds_a_paid_row_after_any_number_of_unpaid_ids() {
    let network = Network::start().await;
    let (payer, payee, other) =
        tokio::join!(User::create(&network, 50_000), User::create(&network, 0), User::create(&network, 0));
    let instruction = create_row_instruction(&payee, 9_999).await.with_group(PaymentGroup::derive("random"));
    payer.open_wallet().pay(instruction).await.unwrap();
    network.wait_for_anchor().await;
    for (user, amount) in [(&payee, 200), (&other, 120)] {
        payer.write_batch([(user.get_address().to_string().as_str(), amount)]);
        assert_eq!(payer.get_error_code(&["pay", "--batch", "batch.csv", "--id", "first"]).await, "id_conflict");
    }
    payer.write_batch([(payee.create_request("120", "").await.as_str(), 120), (&payee.get_address().to_string(), 30)]);
    assert_eq!(payer.pay_batch("first").await, 1);
    assert_eq!(payer.sync_balance().await, "350.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_the_id_of_a_request_that_is_pending() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 50_000), User::create(&network, 0));
    let request = payee.create_request("120", "").await;
    payer.intercept_payment(&["pay", &request], 0).await.unwrap();
    payer.intercept_payment(&["pay", &request, "--id", "first"], 0).await.unwrap();
    let result = payer.run_command(&["pay", &payee.create_request("120", "").await, "--id", "first"]).await;
    assert_eq!(result["balance"]["available"], "380.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_paid_row_with_another_payee() {
    let network = Network::start().await;
    let (payer, first, second) =
        tokio::join!(User::create(&network, 50_000), User::create(&network, 0), User::create(&network, 0));
    let backup = payer.create_backup();
    let paid_request = first.create_request("80", "").await;
    payer.write_batch([(paid_request.as_str(), 80)]);
    payer.pay_batch("first").await;
    let address = second.get_address().to_string();
    for payee in [&second.create_request("80", "").await, &second.create_request("80", "January").await, &address] {
        payer.write_batch([(payee.as_str(), 80)]);
        let error = payer.try_command(&["pay", "--batch", "batch.csv", "--id", "first"]).await.unwrap_err();
        assert!(error["code"] == "id_conflict" && get_text(&error["message"]).starts_with("0 of 1 rows"), "{error}");
        payer.restore_backup(&backup);
    }
    payer.write_batch([(address.as_str(), 80), (&paid_request, 80)]);
    assert_eq!(payer.pay_batch("first").await, 1);
    assert_eq!(payer.sync_balance().await, "340.00");
}

/// The batch pays the payee's second row first, because its request expires first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_changed_paid_row_that_followed_an_unpaid_one() {
    let network = Network::start().await;
    let (payer, payee, other) =
        tokio::join!(User::create(&network, 50_000), User::create(&network, 0), User::create(&network, 0));
    let create_request = async |user: &User, lifetime| {
        get_text(&user.run_command(&["request", "--expires-in", lifetime]).await["request"])
    };
    let (late_request, early_request) = (create_request(&payee, "30d").await, create_request(&payee, "1d").await);
    let other_request = create_request(&other, "7d").await;
    payer.write_batch([(late_request.as_str(), 80), (&early_request, 50), (&other_request, 1)]);
    let arguments = ["pay", "--batch", "batch.csv", "--id", "first"];
    payer.intercept_payment(&arguments, 1).await.unwrap();

    payer.write_batch([(create_request(&payee, "30d").await.as_str(), 130), (&other_request, 1)]);
    // The first repetition completes the pending row, and none starts the row that the file no longer has.
    for _ in 0..2 {
        let error = payer.try_command(&arguments).await.unwrap_err();
        assert!(error["code"] == "id_conflict" && get_text(&error["message"]).starts_with("1 of 2 rows"), "{error}");
        assert_eq!(payer.sync_balance().await, "449.00");
    }
    payer.write_batch([(late_request.as_str(), 80), (&early_request, 50), (&other_request, 1)]);
    payer.pay_batch("first").await;
    network.wait_for_anchor().await;
    assert_eq!(payee.sync_balance().await, "130.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn completes_a_pending_payment_before_refusing_other_terms() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    let create_arguments = |amount| ["pay", &address, "--id", "rent", "--amount", amount];
    payer.intercept_payment(&create_arguments("5"), 0).await.unwrap();
    assert_eq!(payer.get_error_code(&create_arguments("6")).await, "id_conflict");
    let balance = payer.run_command(&["balance"]).await;
    assert_eq!((&balance["available"], &balance["pending"]), (&"95.00".into(), &"0.00".into()));
}

/// While the first payee's payment is pending, the row of the second has its id.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_a_replaced_payee_once_after_the_pending_row_has_expired() {
    const ANCHOR_LIFETIME_MS: u64 = 10_000;
    let network = Network::start_with_anchor_lifetime(ANCHOR_LIFETIME_MS).await;
    let (payer, first, second) =
        tokio::join!(User::create(&network, 10_000), User::create(&network, 0), User::create(&network, 0));
    payer.write_batch([(first.get_address().to_string().as_str(), 30)]);
    let attempt = payer.intercept_payment(&["pay", "--batch", "batch.csv", "--id", "first"], 0).await.unwrap();
    let expiry_ms = get_account_body(&attempt).header.anchor_time_ms + ANCHOR_LIFETIME_MS;
    network.wait_for_time(expiry_ms).await;
    payer.write_batch([(second.get_address().to_string().as_str(), 30)]);
    for expected in [1, 0] {
        assert_eq!(payer.pay_batch("first").await, expected);
    }
    assert_eq!(payer.sync_balance().await, "70.00");
}

/// The batch starts with the last row, whose request expires first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_row_that_combines_many_rows_with_a_paid_one() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 50_000), User::create(&network, 0));
    let (wallet, mut requests) = (payee.open_wallet(), Vec::new());
    for hour_count in (1..=30).rev() {
        let request = wallet.create_request(None, Memo::default(), Duration::from_hours(hour_count)).await;
        requests.push(request.unwrap().to_string());
    }
    payer.write_batch(requests.iter().map(|request| (request.as_str(), 10)));
    let arguments = ["pay", "--batch", "batch.csv", "--id", "first"];
    payer.intercept_payment(&arguments, 0).await.unwrap();
    assert_eq!(payer.sync_balance().await, "490.00");
    payer.write_batch([(requests[0].as_str(), 300)]);
    assert_eq!(payer.get_error_code(&arguments).await, "id_conflict");
}

/// A name becomes an alias of a pending request. That attempt expires, and the request is then paid without the name.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frees_the_alias_of_an_expired_payment() {
    const ANCHOR_LIFETIME_MS: u64 = 10_000;
    let network = Network::start_with_anchor_lifetime(ANCHOR_LIFETIME_MS).await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let (first_request, second_request) = (payee.create_request("30", "").await, payee.create_request("50", "").await);
    payer.intercept_payment(&["pay", &first_request], 0).await.unwrap();
    payer.intercept_payment(&["pay", &first_request, "--id", "rent"], 0).await.unwrap();
    // Only a saved name makes the result `pending`.
    payer.gateways.set_policy(|_| Behavior::Reject(ErrorCode::Unavailable));
    payer.gateways.fail_hosts();
    payer.set_connection(None, 1);
    assert_eq!(payer.get_error_code(&["pay", &second_request, "--id", "rent"]).await, "pending");
    payer.gateways.set_host_policy(|_| HostBehavior::Forward);
    payer.set_connection(None, TIMEOUT.as_secs() as u32);
    let expiry_ms = network.get_checkpoint().await.time_ms + ANCHOR_LIFETIME_MS;
    network.wait_for_time(expiry_ms).await;
    payer.gateways.set_policy(|_| Behavior::Forward);
    assert_eq!(payer.sync_balance().await, "100.00");
    payer.run_command(&["pay", &first_request]).await;
    assert_eq!(payer.run_command(&["pay", &second_request, "--id", "rent"]).await["balance"]["available"], "20.00");
}

/// Each of the two ids becomes an alias of both requests.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_an_added_row_after_two_copies_gave_aliases_in_different_orders() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 50_000), User::create(&network, 0));
    let mut requests = Vec::new();
    for _ in 0..4 {
        requests.push(payee.create_request("10", "").await);
    }
    let write_rows = |indexes: &[usize]| payer.write_batch(indexes.iter().map(|&index| (requests[index].as_str(), 10)));
    for request in &requests[..2] {
        payer.run_command(&["pay", request]).await;
    }
    let backup = payer.create_backup();
    for indexes in [[0, 1], [1, 0]] {
        payer.restore_backup(&backup);
        write_rows(&indexes);
        assert_eq!(payer.pay_batch("first").await, 0);
        network.wait_for_anchor().await;
    }
    // A request that replaces either of the two is not paid.
    for indexes in [[0, 2], [1, 2]] {
        let backup = payer.create_backup();
        write_rows(&indexes);
        payer.try_command(&["pay", "--batch", "batch.csv", "--id", "first"]).await.ok();
        assert_eq!(payer.sync_balance().await, "480.00");
        payer.restore_backup(&backup);
    }
    write_rows(&[1, 0, 3]);
    assert_eq!(payer.pay_batch("first").await, 1);
    assert_eq!(payer.pay_batch("first").await, 0);
    assert_eq!(payer.sync_balance().await, "470.00");
}

/// Each of the two ids is an alias of both requests, as above, and the payee then replaces either request or both.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counts_a_replaced_request_as_paid_after_two_copies_gave_aliases() {
    const AMOUNTS: [u32; 5] = [10, 20, 10, 20, 5];
    let network = Network::start().await;
    let (payer, payee, other_payee) =
        tokio::join!(User::create(&network, 50_000), User::create(&network, 0), User::create(&network, 0));
    let mut requests = Vec::new();
    for amount in AMOUNTS {
        requests.push(payee.create_request(&amount.to_string(), "").await);
    }
    let get_row = |index: usize| (requests[index].as_str(), AMOUNTS[index]);
    for request in &requests[..2] {
        payer.run_command(&["pay", request]).await;
    }
    let backup = payer.create_backup();
    for indexes in [[0, 1], [1, 0]] {
        payer.restore_backup(&backup);
        payer.write_batch(indexes.map(get_row));
        assert_eq!(payer.pay_batch("first").await, 0);
        network.wait_for_anchor().await;
    }
    assert_eq!(payer.sync_balance().await, "470.00");
    for indexes in [[0, 3], [2, 1], [2, 3], [3, 2], [0, 1]] {
        payer.write_batch(indexes.map(get_row));
        assert_eq!(payer.pay_batch("first").await, 0, "{indexes:?}");
    }
    // Another amount or another payee is still a change of a paid row.
    for (kept_index, changed_index) in [(0, 1), (1, 0)] {
        let other_request = other_payee.create_request(&AMOUNTS[changed_index].to_string(), "").await;
        for changed_row in [get_row(4), (other_request.as_str(), AMOUNTS[changed_index])] {
            payer.write_batch([get_row(kept_index), changed_row]);
            assert_eq!(payer.get_error_code(&["pay", "--batch", "batch.csv", "--id", "first"]).await, "id_conflict");
        }
    }
    payer.write_batch([4, 2, 3].map(get_row));
    assert_eq!(payer.pay_batch("first").await, 1);
    assert_eq!(payer.pay_batch("first").await, 0);
    assert_eq!(payer.sync_balance().await, "465.00");
}
