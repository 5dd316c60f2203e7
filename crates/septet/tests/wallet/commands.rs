//! Everyday use, and recovery from the seed.

use crate::common::TIMEOUT;
use crate::network::{HOME_BANK, Network};
use crate::traffic::create_output;
use crate::user::{RESTORE_WITHOUT_SCAN, User, get_text, select_after};
use septet_api::endpoint::{PAYMENTS, READS};
use septet_console::model::OfficerRole;
use septet_crypto::Address;
use septet_first_circuit::PaymentRequest;
use septet_ledger::{NoteTag, OutputNote};
use std::{fs, time::Duration};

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
    network.wait_for_all_banks().await;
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
    // The last 8 bytes are the position, which only the payee checks.
    for index in 0..receipt.len() - 8 {
        let mut bytes = receipt.clone();
        bytes[index] ^= 1;
        let result = septet_first_circuit::Receipt::from_bytes(&bytes)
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
    let old_wallet_file = fs::read(user.get_path("septet-wallet/wallet.bin")).unwrap();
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
    let requests = user.create_requests(200).await;
    let history = user.run_command(&["history"]).await;
    assert_eq!(history.as_array().unwrap().len(), 7);
    user.delete_wallet().await;
    other.run_command(&["pay", &requests[199].to_string(), "--amount", "6"]).await;
    network.wait_for_all_banks().await;

    let check_recovery = async || {
        assert_eq!(user.sync_balance().await, "80.00");
        let restored = user.run_command(&["history"]).await;
        let (last, earlier) = restored.as_array().unwrap().split_last().unwrap();
        assert_eq!((earlier, &last["amount"]), (history.as_array().unwrap().as_slice(), &"6.00".into()));
    };
    user.run_command(&["restore", "--seed-file", "seed.txt"]).await;
    check_recovery().await;
    user.write_file("septet-wallet/wallet.bin", old_wallet_file);
    user.run_command(&["sync", "--full"]).await;
    check_recovery().await;
    user.delete_wallet().await;
    let (wallet_path, mut is_late) = (user.get_path("septet-wallet/wallet.bin"), select_after(20, READS.path));
    // Without a scan, as on a large ledger, only tags and change records can lead to the notes.
    assert!(
        user.interrupt_command(&RESTORE_WITHOUT_SCAN, move |exchange| wallet_path.exists() && is_late(exchange)).await
    );
    assert_eq!(user.run_command(&["balance"]).await["is_restore_complete"], false);
    assert_ne!(user.run_command(&["sync", "--max-scan-count", "0"]).await["balance"]["unscanned_count"], 0);
    check_recovery().await;

    assert_eq!(user.run_command(&["pay", &request]).await["was_already_paid"], true);
    let new_request = user.create_requests(1).await.remove(0);
    assert!(requests.iter().all(|request| request.get_lookup_tag() != new_request.get_lookup_tag()));
    other.run_command(&["pay", &requests[100].to_string(), "--amount", "1"]).await;
    network.wait_for_all_banks().await;
    let payment = user.run_command(&["pay", &other.create_request("81", "").await]).await;
    assert_eq!(payment["balance"]["available"], "0.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_or_reports_payments_to_the_bare_address() {
    let network = Network::start_with_notes(70_000).await;
    let user = User::create(&network, 0).await;
    user.run_command(&["sync", "--scan"]).await;
    let untagged_request = PaymentRequest { tag: NoteTag([1; 16]), ..user.create_requests(1).await.remove(0) };
    let pay_address = async |amount| {
        network.commit_outputs(&[Some(create_output(&untagged_request, amount, amount))]).await;
        // The next payment is in another page.
        network.commit_outputs(&[None; 128]).await;
    };
    pay_address(100).await;
    pay_address(200).await;
    assert!(user.interrupt_command(&["sync"], select_after(0, PAYMENTS.path)).await);
    assert_eq!(user.run_command(&["balance"]).await["unrecorded"], "3.00");
    assert!(user.run_command(&["sync"]).await["balance"]["unrecorded"].is_null());
    pay_address(400).await;

    let check_balance = async |expected: &str, is_complete: bool| {
        let balance = user.run_command(&["balance"]).await;
        assert_eq!((&balance["available"], &balance["is_restore_complete"]), (&expected.into(), &is_complete.into()));
        network.wait_for_all_banks().await;
    };
    for expected in ["3.00", "7.00"] {
        user.delete_wallet().await;
        user.run_command(&["restore", "--seed-file", "seed.txt"]).await;
        check_balance(expected, false).await;
        user.run_command(&["sync", "--scan"]).await;
        check_balance("7.00", true).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn spends_every_credited_note() {
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    let requests = user.create_requests(2).await;
    assert!(!user.open_wallet().wait_for_notes(Duration::from_millis(100)).await.unwrap());
    let output = create_output(&requests[0], 100, 100);
    let overstated = create_output(&requests[0], 1, 1_000_000);
    let copied = OutputNote { commitment: overstated.commitment, ..output };
    network
        .commit_outputs(&[output, output, create_output(&requests[1], 100, 100), overstated, copied].map(Some))
        .await;
    assert!(user.open_wallet().wait_for_notes(TIMEOUT).await.unwrap());
    assert_eq!(user.sync_balance().await, "3.00");
    let withdrawal = user.run_command(&["withdraw", "--amount", "3", "--beneficiary", "DE02120300000000202051"]).await;
    assert_eq!(withdrawal["balance"]["available"], "0.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_each_payroll_row_once() {
    let network = Network::start().await;
    let (employer, payee) = tokio::join!(User::create(&network, 100_000), User::create(&network, 0));
    let (address, request) = (payee.get_address(), payee.create_request("10", "").await);
    let rows: String = (1..=20).map(|amount| format!("{address};{amount},00\r\n")).collect();
    let file = format!("\u{feff}Payroll\r\n\r\nPayee;Amount\r\n{rows}{request};\r\n");
    employer.write_file("payroll.csv", &file);
    let old_wallet_file = fs::read(employer.get_path("septet-wallet/wallet.bin")).unwrap();
    let arguments = ["pay", "--batch", "payroll.csv", "--id", "this month", "--receipts", "receipts"];
    assert!(employer.interrupt_command(&arguments, select_after(14, PAYMENTS.path)).await);
    assert_eq!(employer.run_command(&arguments).await["balance"]["available"], "780.00");
    assert_eq!(fs::read_dir(employer.get_path("receipts")).unwrap().count(), 21);
    assert_eq!(employer.run_command(&arguments).await["paid_count"], 0);
    employer.write_file("septet-wallet/wallet.bin", old_wallet_file);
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
async fn pays_from_an_old_copy_of_the_wallet_file() {
    let network = Network::start().await;
    let (user, payee) = tokio::join!(User::create(&network, 10_400), User::create(&network, 0));
    let (account_id, address) = (user.get_address().account_id, payee.get_address().to_string());
    // The payroll leaves several flagged notes, so that the two copies could select disjoint inputs.
    user.write_file("payroll.csv", format!("payee,amount\n{}", format!("{address},1\n").repeat(4)));
    user.run_command(&["pay", "--batch", "payroll.csv", "--id", "payroll"]).await;
    let deposit_and_sync = async |amount| {
        network.make_deposit(account_id, amount).await;
        network.wait_for_anchor().await;
        user.sync_balance().await
    };
    assert_eq!(deposit_and_sync(300).await, "103.00");
    let old_wallet_file = fs::read(user.get_path("septet-wallet/wallet.bin")).unwrap();

    // The merge of a receipt makes the oldest flagged note's successor the largest note.
    let mut wallet = user.open_wallet();
    wallet.merge_note(None).await.unwrap();
    drop(wallet);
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
        user.write_file("septet-wallet/wallet.bin", &old_wallet_file);
        let result = user.run_command(&arguments).await;
        let actual = (&result["was_already_paid"], &result["balance"]["available"]);
        assert_eq!(actual, (&was_already_paid.into(), &expected.into()), "{arguments:?}");
    }
    network.wait_for_all_banks().await;
    assert_eq!(payee.sync_balance().await, "25.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finds_or_refuses_a_payment_to_the_bare_address() {
    let network = Network::start_with_notes(49_000).await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    let arguments = ["pay", &address, "--amount", "25"];
    payee.sync_balance().await;
    payer.run_command(&arguments).await;
    network.commit_outputs(&vec![None; 8_300]).await;

    let error = payer.try_command(&arguments).await.unwrap_err();
    assert!(error["code"] == "request_required" && get_text(&error["message"]).contains("--receipts"), "{error}");
    let payment = payer.run_command(&[&arguments[..], &["--receipts", "."]].concat()).await;
    network.commit_outputs(&[None; 600]).await;
    assert_eq!(payee.sync_balance().await, "25.00");
    let text = String::from_utf8(payee.create_command(&["balance"]).output().await.unwrap().stdout).unwrap();
    assert!(text.contains("may be incomplete"), "{text}");
    let receipt = payer.get_path(&format!("{}.receipt", get_text(&payment["reference"])));
    assert_eq!(payee.run_command(&["receive", receipt.to_str().unwrap()]).await["balance"]["available"], "50.00");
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
