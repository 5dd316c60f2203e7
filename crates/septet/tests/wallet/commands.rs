//! Everyday use, and recovery from the seed.

use crate::common::{TIMEOUT, wait_until};
use crate::gateway::{Exchange, HostBehavior};
use crate::network::{HOME_BANK, Network};
use crate::traffic::create_output;
use crate::user::{User, get_text, select_after};
use futures::future::try_join_all;
use septet_api::endpoint::{PAYMENTS, READS};
use septet_api::reads::Table;
use septet_console::model::OfficerRole;
use septet_crypto::{Address, Amount};
use septet_ledger::OutputNote;
use septet_wallet::{FeedEvent, HistoryEntry, Instruction, Memo, PaymentId};
use std::fs;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_withdraws_and_proves_a_payment() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let request =
        payee.run_command(&["request", "--amount", "12,50", "--memo", "=1+1 & more", "--qr-file", "qr.svg"]).await;
    let [request, tag] = ["request", "tag"].map(|key| get_text(&request[key]));
    assert!(fs::read_to_string(payee.get_path("qr.svg")).unwrap().contains("<svg"));

    let payment = payer.run_command(&["pay", &request]).await;
    assert_eq!(payment["balance"]["available"], "87.50");
    let repetition = payer.run_command(&["pay", &request]).await;
    assert_eq!((&repetition["reference"], &repetition["was_already_paid"]), (&payment["reference"], &true.into()));

    let address = payee.get_address().to_string();
    assert_eq!(payer.get_error_code(&["pay", &address, "--amount", "87.51"]).await, "insufficient_funds");
    for option in ["--amount=12.51", "--amount=1,234"] {
        assert_eq!(payer.get_error_code(&["pay", &request, option]).await, "invalid_input");
    }
    // An unset shell variable must not make every payment a repetition of the first.
    assert_eq!(payer.get_error_code(&["pay", &address, "--amount", "1", "--id", ""]).await, "invalid_usage");
    for expected in ["86.50", "85.50"] {
        assert_eq!(payer.run_command(&["pay", &address, "--amount", "1"]).await["balance"]["available"], expected);
    }
    for beneficiary in ["not an IBAN", "DE02120300000000202015"] {
        for action in [&["withdraw", "--amount", "1"][..], &["serve"]] {
            assert_eq!(
                payer.get_error_code(&[action, &["--beneficiary", beneficiary]].concat()).await,
                "invalid_input"
            );
        }
    }
    let withdrawal = payer
        .run_command(&["withdraw", "--amount", "5.50", "--beneficiary", "DE02120300000000202051", "--id", "a"])
        .await;
    assert_eq!(payer.get_error_code(&["pay", &address, "--amount", "1", "--id", "a"]).await, "id_conflict");
    let claim = get_text(&withdrawal["withdrawal_claim"]).parse().unwrap();
    let payout = network.sign_in(HOME_BANK, OfficerRole::Maker).pay_out_withdrawal(&claim).await.unwrap();
    assert_eq!((payout.amount.0, payout.beneficiary.as_str()), (550, "DE02120300000000202051"));

    let short_request = payee.run_command(&["request", "--amount", "1", "--expires-in", "1ms"]).await;
    network.wait_for_new_anchor().await;
    assert_eq!(payer.get_error_code(&["pay", &get_text(&short_request["request"])]).await, "expired_request");
    assert_eq!([payer.sync_balance().await, payee.sync_balance().await], ["80.00", "14.50"]);
    payee.run_command(&["history", "--csv", "history.csv"]).await;
    let reference = get_text(&payment["reference"]);
    let csv = fs::read_to_string(payee.get_path("history.csv")).unwrap().replace('"', "");
    assert!(csv.contains(&format!("{reference},received,12.50,EUR,,'=1+1 & more,,{tag}")), "{csv}");

    payer.run_command(&["receipt", &reference, "--output", "receipt"]).await;
    let proven = payer.run_command(&["verify-receipt", "receipt", "--wallet", "absent"]).await;
    let [sender, recipient] = [&payer, &payee].map(|user| user.get_address().account_id.to_string());
    assert_eq!(
        ["sender", "recipient", "amount"].map(|key| get_text(&proven[key])),
        [sender, recipient, "12.50".into()]
    );
    assert_eq!(payer.get_error_code(&["receive", "receipt"]).await, "invalid_input");
    let receipt = fs::read(payer.get_path("receipt")).unwrap();
    // The position, which only the payee checks, precedes the length of the empty list of committee changes.
    for index in (0..receipt.len() - 12).chain(receipt.len() - 4..receipt.len()) {
        let mut bytes = receipt.clone();
        bytes[index] ^= 1;
        let result = septet_wallet::Receipt::from_bytes(&bytes)
            .and_then(|receipt| receipt.verify(&network.devnet.network.verify_committees().unwrap()));
        assert!(result.is_err(), "byte {index}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_wallet_from_seed() {
    let network = Network::start().await;
    let (user, other) = tokio::join!(User::create(&network, 10_000), User::create(&network, 10_000));
    let request = other.create_request("10", "sent").await;
    let output = user.run_example(&request).await;
    let reference = get_text(&user.run_command(&["history"]).await[2]["reference"]);
    assert_eq!(output, format!("{reference} is committed\n"));
    assert_eq!(user.run_example(&request).await, output);
    let backup = user.create_backup();
    user.run_command(&["withdraw", "--amount", "20", "--beneficiary", "DE02120300000000202051"]).await;
    let address = user.get_address().to_string();
    user.run_command(&["pay", &address, "--amount", "3", "--memo", "to self"]).await;
    let payment =
        other.run_command(&["pay", &address, "--amount", "4", "--memo", "bare", "--receipts", "receipts"]).await;
    let receipt = other.get_path(&format!("receipts/{}.receipt", get_text(&payment["reference"])));
    for expected in [false, true] {
        let result = user.run_command(&["receive", receipt.to_str().unwrap()]).await;
        assert_eq!(
            (&result["balance"]["available"], &result["was_already_received"]),
            (&"74.00".into(), &expected.into())
        );
    }
    let requests = [user.create_request("6", "").await, user.create_request("1", "").await];
    let history = user.run_command(&["history"]).await;
    assert_eq!(history.as_array().unwrap().len(), 7);
    user.delete_wallet().await;
    other.run_command(&["pay", &requests[0]]).await;
    network.wait_for_all_banks().await;

    let check_recovery = async || {
        assert_eq!(user.sync_balance().await, "80.00");
        let restored = user.run_command(&["history"]).await;
        let (last, earlier) = restored.as_array().unwrap().split_last().unwrap();
        assert_eq!((earlier, &last["amount"]), (history.as_array().unwrap().as_slice(), &"6.00".into()));
    };
    user.run_command(&["restore", "--seed-file", "seed.txt"]).await;
    check_recovery().await;
    user.restore_backup(&backup);
    check_recovery().await;
    fs::remove_file(user.get_path("septet-wallet/records.sqlite")).unwrap();
    assert_eq!(user.run_command(&["balance"]).await["is_restoring"], true);
    check_recovery().await;
    user.delete_wallet().await;
    assert!(user.interrupt_command(&["restore", "--seed-file", "seed.txt"], select_after(12, READS.path)).await);
    assert_eq!(user.run_command(&["balance"]).await["is_restore_complete"], false);
    check_recovery().await;

    assert_eq!(user.run_command(&["pay", &request]).await["was_already_paid"], true);
    other.run_command(&["pay", &requests[1]]).await;
    network.wait_for_all_banks().await;
    let payment = user.run_command(&["pay", &other.create_request("81", "").await]).await;
    assert_eq!(payment["balance"]["available"], "0.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finds_payments_that_no_mailbox_has_delivered() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    payer.gateways.discard_messages();
    payer.run_command(&["pay", &payee.get_address().to_string(), "--amount", "1"]).await;
    payer.run_command(&["pay", &payee.create_request("2", "").await]).await;
    network.wait_for_anchor().await;
    for (arguments, expected) in [(&["sync"][..], "0.00"), (&["sync", "--full"], "2.00"), (&["sync", "--scan"], "3.00")]
    {
        assert_eq!(payee.run_command(arguments).await["balance"]["available"], expected, "{arguments:?}");
    }
    // The snapshot has both notes.
    assert_eq!(payee.restore_from_seed().await["balance"]["available"], "3.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delivers_a_receipt_in_a_later_command_if_the_hosts_do_not_answer() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    payer.gateways.set_host_policy(|request| {
        if request.path == "/v1/messages" { HostBehavior::DropRequest } else { HostBehavior::Forward }
    });
    payer.set_connection(None, 100);
    payer.run_command(&["pay", &payee.get_address().to_string(), "--amount", "1"]).await;
    payer.set_connection(None, TIMEOUT.as_secs() as u32);
    assert_eq!(payee.sync_balance().await, "0.00");
    // The hosts now store a message more slowly than the rest of the sync runs.
    payer.gateways.set_host_policy(|request| {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        if request.path == "/v1/messages" {
            tokio::spawn(async {
                tokio::time::sleep(std::time::Duration::from_secs(4)).await;
                sender.send(()).ok();
            });
        }
        HostBehavior::ForwardAfter(receiver)
    });
    assert_eq!([payer.sync_balance().await, payee.sync_balance().await], ["99.00", "1.00"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn spends_every_credited_note() {
    let network = Network::start().await;
    for is_delivered in [true, false] {
        let user = User::create(&network, 0).await;
        let requests = user.create_requests(2).await;
        let output = create_output(&requests[0], 100, 100);
        let overstated = create_output(&requests[0], 1, 1_000_000);
        let copied = OutputNote { commitment: overstated.commitment, ..output };
        let outputs = [output, output, create_output(&requests[1], 100, 100), overstated, copied].map(Some);
        let arguments: &[_] = if is_delivered {
            network.deliver_outputs(&user.get_address(), &outputs).await;
            &["sync"]
        } else {
            network.commit_outputs(&outputs).await;
            &["sync", "--full"]
        };
        assert_eq!(user.run_command(arguments).await["balance"]["available"], "3.00", "{arguments:?}");
        let withdrawal =
            user.run_command(&["withdraw", "--amount", "3", "--beneficiary", "DE02120300000000202051"]).await;
        assert_eq!(withdrawal["balance"]["available"], "0.00");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_each_payroll_row_once() {
    let network = Network::start().await;
    let (employer, payee) = tokio::join!(User::create(&network, 100_000), User::create(&network, 0));
    let (address, request) = (payee.get_address(), payee.create_request("10", "").await);
    let rows: String = (1..=20).map(|amount| format!("{address};{amount},00\r\n")).collect();
    let file = format!("\u{feff}Payroll\r\n\r\nPayee;Amount\r\n{rows}{request};\r\n");
    employer.write_file("payroll.csv", &file);
    let backup = employer.create_backup();
    let arguments = ["pay", "--batch", "payroll.csv", "--id", "this month", "--receipts", "receipts"];
    assert!(employer.interrupt_command(&arguments, select_after(14, PAYMENTS.path)).await);
    assert_eq!(employer.run_command(&arguments).await["balance"]["available"], "780.00");
    assert_eq!(fs::read_dir(employer.get_path("receipts")).unwrap().count(), 21);
    assert_eq!(employer.run_command(&arguments).await["paid_count"], 0);
    employer.restore_backup(&backup);
    for new_payee in [payee.create_request("10", "").await, address.to_string()] {
        employer.write_file("payroll.csv", file.replace(&format!("{request};"), &format!("{new_payee};10")));
        assert_eq!(employer.run_command(&arguments).await["paid_count"], 0);
    }
    assert_eq!(employer.run_command(&["pay", &request]).await["was_already_paid"], true);

    employer.write_file("payroll.csv", file.replace(";7,00", ";8,00"));
    assert_eq!(employer.get_error_code(&arguments).await, "id_conflict");
    assert_eq!(employer.run_command(&["pay", "--batch", "payroll.csv", "--id", "next month"]).await["paid_count"], 20);
    network.wait_for_all_banks().await;
    assert_eq!([employer.sync_balance().await, payee.sync_balance().await], ["569.00", "431.00"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_from_an_old_copy_of_the_wallet() {
    let network = Network::start().await;
    let (user, payee) = tokio::join!(User::create(&network, 10_400), User::create(&network, 0));
    let (account_id, address) = (user.get_address().account_id, payee.get_address().to_string());
    // The payroll leaves money in several subaccounts, so that the two copies could pay from different ones.
    user.write_file("payroll.csv", format!("payee,amount\n{}", format!("{address},0.25\n").repeat(16)));
    user.run_command(&["pay", "--batch", "payroll.csv", "--id", "payroll"]).await;
    let deposit_and_sync = async |amount| {
        network.make_deposit(account_id, amount).await;
        network.wait_for_anchor().await;
        user.sync_balance().await
    };
    assert_eq!(deposit_and_sync(300).await, "103.00");
    let backup = user.create_backup();
    assert_eq!(deposit_and_sync(20_000).await, "303.00");
    let requests = [payee.create_request("20", "rent").await, payee.create_request("20", "rent").await];
    assert_eq!(user.run_command(&["pay", &requests[0], "--id", "rent"]).await["was_already_paid"], false);

    let commands = [
        (vec!["pay", &requests[1], "--id", "rent"], true, "283.00"),
        (vec!["pay", &requests[0]], true, "283.00"),
        (vec!["pay", &address, "--amount", "1", "--id", "other"], false, "282.00"),
        (vec!["pay", &address, "--amount", "1", "--id", "other"], true, "282.00"),
    ];
    for (arguments, was_already_paid, expected) in commands {
        user.restore_backup(&backup);
        let result = user.run_command(&arguments).await;
        assert_eq!(result["was_already_paid"], was_already_paid, "{arguments:?}");
        assert_eq!(user.sync_balance().await, expected, "{arguments:?}");
    }
    network.wait_for_all_banks().await;
    assert_eq!(payee.sync_balance().await, "25.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delivers_a_payment_to_the_bare_address_on_a_large_ledger() {
    let network = Network::start_with_notes(70_000).await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    payer.run_command(&["pay", &payee.get_address().to_string(), "--amount", "25"]).await;
    let balance = &payee.run_command(&["sync"]).await["balance"];
    assert_eq!((&balance["available"], &balance["unscanned_count"]), (&"25.00".into(), &0.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn credits_a_receipt_whose_ciphertext_is_unreadable() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let address = Address { encryption_key: [9; 32], ..payee.get_address() }.to_string();
    let payment = payer.run_command(&["pay", &address, "--amount", "4", "--receipts", "."]).await;
    let receipt = payer.get_path(&format!("{}.receipt", get_text(&payment["reference"])));
    assert_eq!(payee.run_command(&["receive", receipt.to_str().unwrap()]).await["is_restorable"], true);
    payee.delete_wallet().await;
    network.wait_for_all_banks().await;
    assert_eq!(payee.run_command(&["restore", "--seed-file", "seed.txt"]).await["balance"]["available"], "4.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recognizes_a_receipt_that_a_newer_copy_has_imported() {
    let network = Network::start().await;
    let (payee, payer) = tokio::join!(User::create(&network, 0), User::create(&network, 10_000));
    let (backup, address) = (payee.create_backup(), payee.get_address().to_string());
    payer.gateways.discard_messages();
    let mut paths = Vec::new();
    for amount in ["4", "5"] {
        let payment =
            payer.run_command(&["pay", &address, "--amount", amount, "--id", amount, "--receipts", "."]).await;
        paths.push(payer.get_path(&format!("{}.receipt", get_text(&payment["reference"]))));
    }
    let import_receipt = async |index: usize| payee.run_command(&["receive", paths[index].to_str().unwrap()]).await;
    assert_eq!(import_receipt(0).await["was_already_received"], false);
    for (index, expected) in [(0, true), (1, false)] {
        network.wait_for_anchor().await;
        payee.restore_backup(&backup);
        assert_eq!(import_receipt(index).await["was_already_received"], expected, "receipt {index}");
    }
    assert_eq!(payee.sync_balance().await, "9.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_each_imported_payment_of_a_request_once() {
    let network = Network::start().await;
    let (payee, payer) = tokio::join!(User::create(&network, 0), User::create(&network, 10_000));
    let requests =
        [payee.create_request("1", "").await, payee.create_request("2", "").await, payee.create_request("3", "").await];
    let mut paths = Vec::new();
    for request in &requests {
        let reference = get_text(&payer.run_command(&["pay", request]).await["reference"]);
        paths.push(payer.get_path(&reference));
        payer.run_command(&["receipt", &reference, "--output", &reference]).await;
    }
    network.wait_for_anchor().await;
    for (index, expected) in [(1, false), (0, false), (0, true), (1, true)] {
        let result = payee.run_command(&["receive", paths[index].to_str().unwrap()]).await;
        assert_eq!(result["was_already_received"], expected, "receipt {index}");
    }
    let report = payee.run_command(&["sync"]).await;
    assert_eq!(report["new_entries"].as_array().unwrap().len(), 1, "{report}");
    assert_eq!(report["new_entries"][0]["amount"], "3.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_while_a_relay_and_a_host_are_down() {
    let mut network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create_direct(&network, 1_000, None), User::create(&network, 0));
    network.services.kill_services(|service| service.name == "relay-2");
    payee.gateways.set_host_policy(|request| {
        if request.host_name == "host-1" { HostBehavior::Fail } else { HostBehavior::Forward }
    });
    payer.run_command(&["pay", &payee.create_request("4", "").await]).await;
    assert_eq!(payee.sync_balance().await, "4.00");

    // On a slow machine, a sync can search at the banks before the second host answers, and then lacks nothing.
    let has_warning = async || payee.run_command(&["sync"]).await["balance"]["has_unread_mailbox"] == true;
    wait_until("the wallet warns", has_warning).await;
    let output = payee.create_command(&["balance"]).output().await.unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("could not read one of its mailboxes"), "{output:?}");
    payee.gateways.set_host_policy(|_| HostBehavior::Forward);
    wait_until("the warning ends", async || !has_warning().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_concurrent_payments_to_a_listening_wallet() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let (wallet, listener) = (payer.open_wallet(), payee.open_wallet());
    let (_, mut cursor) = listener.list_unreported_events().await.unwrap();
    let create_instruction = |amount| {
        Instruction::for_address(&listener.get_address(), Amount(amount), Memo::default(), PaymentId::derive(&amount))
    };
    // Two callers pay each id.
    let payments = try_join_all([1, 2, 3, 1, 2, 3].map(|amount| wallet.pay(create_instruction(amount))));
    let mut amounts = Vec::new();
    let read_feed = async {
        while amounts.len() < 3 {
            for (next_cursor, event) in listener.wait_for_feed(cursor, 2).await? {
                let FeedEvent::Recorded(HistoryEntry::Received(payment)) = event else { panic!("{event:?}") };
                amounts.push(payment.amount.0);
                cursor = next_cursor;
            }
        }
        Ok(())
    };
    tokio::select! {
        result = async { tokio::try_join!(payments, read_feed) } => drop(result.unwrap()),
        Err(error) = listener.listen(true, drop) => panic!("{error}"),
    }
    amounts.sort();
    assert_eq!((amounts, wallet.get_status().available), (vec![1, 2, 3], 994));
    // These commands need no lock.
    assert_eq!(payee.run_command(&["balance"]).await["available"], "0.06");
    assert_eq!(payee.run_command(&["history"]).await.as_array().unwrap().len(), 4);
    assert_eq!(payee.get_error_code(&["sync"]).await, "wallet_in_use");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn searches_only_the_outputs_since_the_last_sync_and_revokes_a_lost_payment() {
    const OPERATION_COUNT: usize = 2_100;
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    let create_arguments = |amount| ["withdraw", "--amount", amount, "--beneficiary", "DE02120300000000202051"];
    network.commit_outputs(&[None; OPERATION_COUNT]).await;
    network.wait_for_anchor().await;
    user.sync_balance().await;
    // No earlier search has had the nullifier of the new state.
    user.run_command(&create_arguments("1")).await;
    user.gateways.take_exchanges();
    assert_eq!(user.sync_balance().await, "9.00");
    let get_start = |table| if let Table::Directory(layout) = table { Some(layout.positions.start) } else { None };
    let start = user.gateways.take_exchanges().iter().flat_map(Exchange::list_tables).filter_map(get_start).min();
    assert!(start > Some(OPERATION_COUNT as u64), "the search starts at {start:?}");

    // The ledger has no trace of the pending withdrawal, so only the files can tell that they are a copy.
    let backup = user.create_backup();
    let pending = user.intercept_payment(&create_arguments("2"), 0).await.unwrap();
    user.restore_backup(&backup);
    assert_eq!(user.get_error_code(&create_arguments("20")).await, "insufficient_funds");
    crate::old_copies::deliver_payment(network.clients[0].clone(), pending).await;
    network.wait_for_anchor().await;
    assert_eq!(user.sync_balance().await, "9.00");
}
