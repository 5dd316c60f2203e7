//! Restores that meet a new result key.

use septet_bench::simulator::TEST_PARAMETERS;
use septet_config::{BankDirectory, files};
use septet_console::{ConsoleClient, open_records};
use septet_ledger::{HoldId, OrderKind};

use super::*;
use crate::{
    committees::{commit_resolution, run_command},
    common::wait_until,
};

/// Replaces the result key of bank 1 while its console is down, and starts that console.
pub async fn replace_result_key(consoles: &mut Consoles) {
    consoles.kill_console(1);
    let name = format!("Epoch-{}", consoles.devnet.banks[0].get_committee().get_epoch().0 + 1);
    commit_resolution(consoles, &format!("member --keys result --name {name}"));
    for bank in 2..=7 {
        let has_restarted = async || {
            let health = consoles.get_maker(bank).get_health().await;
            health.is_ok_and(|health| health.banks[0].name == name && health.banks[0].has_ready_validator())
        };
        wait_until("every other console is in the new epoch", has_restarted).await;
    }
    let open_directory = || BankDirectory::open(&consoles.devnet.banks[0].path).unwrap();
    let has_change = async || open_directory().get_committee().get_bank(to_bank(1)).name == name;
    wait_until("bank 1 has stored the change", has_change).await;
    consoles.devnet.banks[0] = open_directory();
    consoles.restart_console(1).await;
    consoles.provision_officers(1);
}

#[tokio::test(flavor = "multi_thread")]
async fn renews_identity_secret_and_recovers_with_former_one() {
    let mut consoles = Consoles::start().await;
    let read_secret = |consoles: &Consoles| -> [u8; 32] {
        let sql = "SELECT identity_secret FROM console_state";
        open_records(&consoles.devnet.banks[0]).unwrap().query_one(sql, (), |row| row.get(0)).unwrap()
    };
    for (number, is_restore_detected) in [(1, true), (2, false)] {
        let (name, old_secret) = (format!("backup-{number}"), read_secret(&consoles));
        create_backup(&consoles, &name);
        consoles.register_customer(number).await;
        erase_console(&mut consoles);
        install_backup(&mut consoles, &name);
        if is_restore_detected {
            consoles.provision_officers(1);
        }
        replace_result_key(&mut consoles).await;
        assert!(list_customer_names(&consoles).await.contains(&format!("Customer {number}")));
        assert_ne!(read_secret(&consoles), old_secret);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replaces_lost_result_key_and_credits_no_deposit_again() {
    let mut consoles = Consoles::start().await;
    let account_id = serve_later_customer(&consoles, 1).await;
    erase_console(&mut consoles);
    fs::remove_file(consoles.devnet.banks[0].secrets.get_path(SecretName::Result)).unwrap();
    replace_result_key(&mut consoles).await;

    for amount in [5, 6] {
        assert_eq!(make_deposit(&consoles, 1, ("CASH-1", account_id, amount)).await, Err(ErrorCode::Conflict));
    }
    let request = DepositRequest { reference: "CASH-2".into(), account_id, amount: Amount(6) };
    let options = DepositOptions { confirm_new_deposit: true, wallet_address: None };
    assert!(!consoles.get_maker(1).deposit_with_options(&request, options).await.unwrap().is_repeat);
    // After the period in which a deposit may be entered again, only an equal amount needs the confirmation.
    let sql = "UPDATE recovered_deposits SET created_ms = created_ms - 32 * 86400000";
    septet_console::open_records(&consoles.devnet.banks[0]).unwrap().execute(sql, ()).unwrap();
    assert_eq!(make_deposit(&consoles, 1, ("CASH-1", account_id, 5)).await, Err(ErrorCode::Conflict));
    assert_eq!(make_deposit(&consoles, 1, ("CASH-3", account_id, 7)).await, Ok(false));
}

async fn assert_console_refuses_to_start(consoles: &Consoles, expected_message: &str) {
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.args("bank run --role console --directory bank-1".split(' ')).current_dir(&consoles.devnet.path);
    let output = tokio::time::timeout(TIMEOUT, command.kill_on_drop(true).output()).await;
    let output = output.expect("the console runs without its hashing key").unwrap();
    let log = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.code() == Some(78) && log.contains(expected_message), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn starts_without_its_hashing_key_only_after_a_replacement() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let request = OrderRequest::new_sample(septet_ledger::OrderKind::Freeze, "F-1", [account_id]);
    consoles.propose_order(&request, &[1]).await;
    let wait_for_search = async |consoles: &Consoles| {
        let (filter, query) =
            (OrderFilter::default(), PageQuery { search: account_id.to_string(), ..PageQuery::default() });
        let has_order = async || consoles.get_maker(1).list_orders(&filter, &query).await.unwrap().total_count == 1;
        wait_until("the search by target finds the order", has_order).await;
    };
    wait_for_search(&consoles).await;
    replace_result_key(&mut consoles).await;
    create_backup(&consoles, "backup");
    assert_eq!(make_deposit(&consoles, 1, ("INV-1", account_id, 5)).await, Ok(false));
    install_backup(&mut consoles, "backup");
    let secrets_path = consoles.devnet.banks[0].path.join("secrets/console");
    fs::remove_file(secrets_path.join("hashing.key")).unwrap();

    assert_console_refuses_to_start(&consoles, "hashing.key is missing").await;

    for path in septet_config::SecretStore::list_key_files(&secrets_path).unwrap() {
        if path.file_name().unwrap().to_string_lossy().starts_with("anchor-") {
            fs::remove_file(path).unwrap();
        }
    }
    // A standby that has got only the new result key has the same files.
    assert_console_refuses_to_start(&consoles, "a hashing.key that this machine lacks").await;
    replace_result_key(&mut consoles).await;
    assert_eq!(make_deposit(&consoles, 1, ("INV-1", account_id, 5)).await, Err(ErrorCode::Conflict));
    assert_eq!(list_customer_names(&consoles).await, ["Customer 1"]);
    wait_for_search(&consoles).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revives_no_draft_that_was_discarded_under_a_lost_result_key() {
    let mut consoles = Consoles::start().await;
    let order_id = consoles.get_maker(1).propose_order(&create_freeze(1)).await.unwrap().order_id;
    create_backup(&consoles, "backup");
    let withdraw_order =
        async |consoles: &Consoles| consoles.get_maker(1).withdraw_order(order_id, "Vacated").await.unwrap();
    lose_later_result_key(&mut consoles, withdraw_order).await;
    let status = consoles.get_maker(1).get_order(order_id).await.unwrap().order.status;
    assert_eq!(status, OrderStatus::Withdrawn);
}

/// Runs `action` under a new result key, loses that key and the console, and restores "backup" under a third key.
async fn lose_later_result_key(consoles: &mut Consoles, action: impl AsyncFnOnce(&Consoles)) {
    let secrets_path = consoles.devnet.banks[0].path.join("secrets/console");
    let secret_paths = fs::read_dir(&secrets_path).unwrap().map(|entry| entry.unwrap().path());
    let secrets = Vec::from_iter(secret_paths.map(|path| (fs::read(&path).unwrap(), path)));
    replace_result_key(consoles).await;
    action(consoles).await;
    erase_console(consoles);
    fs::remove_dir_all(&secrets_path).unwrap();
    files::create_private_directory(&secrets_path).unwrap();
    secrets.iter().for_each(|(bytes, path)| files::write_private_file(path, bytes).unwrap());
    install_backup(consoles, "backup");
    replace_result_key(consoles).await;
}

/// Gives bank 1 to a new operator, who has the same directory and addresses.
async fn replace_operator(consoles: &mut Consoles) {
    consoles.cluster.kill_bank(to_bank(1));
    let (path, port) = (consoles.devnet.banks[0].path.clone(), consoles.devnet.banks[0].config.validator.listen.port());
    fs::remove_dir_all(&path).unwrap();
    run_command(consoles, 1, &format!("bank init --bank 1 --name Successor --host 127.0.0.1 --base-port {port}"));
    let descriptors: String = (1..=7).map(|bank| format!(" bank-{bank}/descriptor.json")).collect();
    run_command(consoles, 1, &format!("bank join --successor --genesis genesis.json{descriptors}"));
    commit_resolution(consoles, "successor");
    let source = &consoles.devnet.banks[1];
    wait_until("bank 2 has stored the change", async || source.path.join("committees.bin").exists()).await;
    let sources = [source.path.join("committees.bin"), source.get_parameters_directory()];
    assert!(Command::new("cp").arg("-a").args(sources).arg(&path).status().unwrap().success());
    consoles.devnet.banks[0] = BankDirectory::open(&path).unwrap();
    consoles.cluster.set_directory(consoles.devnet.banks[0].clone());
    consoles.cluster.start_bank(to_bank(1)).unwrap();
    consoles.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    consoles.provision_officers(1);
}

#[tokio::test(flavor = "multi_thread")]
async fn takes_over_deposits_and_payouts_of_former_operator() {
    let mut consoles = Consoles::start_with_options(|options| options.parameters = Some(&TEST_PARAMETERS)).await;
    let [claim] = crate::payouts::create_claims(&consoles, ["1"]).await;
    consoles.get_maker(1).pay_out_withdrawal(&claim).await.unwrap();
    let account_id = serve_later_customer(&consoles, 1).await;
    replace_operator(&mut consoles).await;
    let [maker, checker] = [OfficerRole::Maker, OfficerRole::Checker]
        .map(|role| ConsoleClient::for_test_officer(&consoles.devnet.banks[0].path, role).unwrap());

    assert_eq!(maker.list_payouts(&PageQuery::default()).await.unwrap().total_count, 0);
    assert_eq!(maker.list_open_payouts(&PageQuery::default()).await.unwrap().total_count, 0);
    let error = maker.pay_out_withdrawal(&claim).await.unwrap_err();
    assert!(error.code == ErrorCode::AlreadyPaidOut && error.message.contains("former operator"), "{error}");
    assert!(error.message.contains("complete-payout --finding"), "{error}");
    let payout = crate::payouts::settle_unsent_payout(&checker, &claim, None).await.unwrap();
    assert_eq!((payout.maker.as_str(), payout.settler.as_deref()), ("(former operator)", Some("checker-1")));
    assert_eq!(get_error_code(maker.pay_out_withdrawal(&claim).await), Some(ErrorCode::AlreadyPaidOut));
    let request = DepositRequest { reference: "CASH-1".into(), account_id, amount: Amount(50) };
    assert_eq!(get_error_code(maker.make_deposit(&request).await), Some(ErrorCode::Conflict));
    let request = DepositRequest { amount: Amount(5), ..request };
    for (confirm_new_deposit, expected) in [(false, ErrorCode::Conflict), (true, ErrorCode::CheckerApprovalRequired)] {
        let result =
            maker.deposit_with_options(&request, DepositOptions { confirm_new_deposit, wallet_address: None }).await;
        assert_eq!(get_error_code(result), Some(expected));
    }
    let [request] = checker.list_transfer_requests(&PageQuery::default()).await.unwrap().items.try_into().unwrap();
    checker.approve_transfer(request.request_number).await.unwrap();
}

/// Custodians give a successor no shares for a balance that an order has disclosed to its predecessor.
#[tokio::test(flavor = "multi_thread")]
async fn asks_a_successor_for_a_new_balance_order_before_a_seizure() {
    const APPROVERS: [u8; 5] = [2, 3, 4, 5, 6];
    let mut consoles = Consoles::start_with_options(|options| options.parameters = Some(&TEST_PARAMETERS)).await;
    let (account, court_account) = (consoles.register_customer(1).await, consoles.register_customer(2).await);
    let request = OrderRequest::new_sample(OrderKind::Hold, "H-1", ["account;amount".into(), format!("{account};5")]);
    let hold_id = HoldId { order_id: consoles.propose_order(&request, &APPROVERS).await, row_index: 0 };
    consoles.wait_for_status(2, hold_id.order_id, OrderStatus::Committed).await;
    let request = OrderRequest::new_sample(OrderKind::Balances, "Q-0", [account]);
    let inquiry_id = consoles.propose_order(&request, &APPROVERS).await;
    consoles.wait_for_status(2, inquiry_id, OrderStatus::Committed).await;
    replace_operator(&mut consoles).await;
    let maker = ConsoleClient::for_test_officer(&consoles.devnet.banks[0].path, OfficerRole::Maker).unwrap();
    let find_caught_amount = async |client: &ConsoleClient| {
        let filter = HoldFilter { account: Some(account), order_id: None };
        client.list_holds(filter, &PageQuery::default()).await.ok()?.items.first()?.caught
    };
    let is_known = async |client| matches!(find_caught_amount(client).await, Some(CaughtAmount::Known { .. }));

    // The account is empty, so bank 2 needs a false balance to enter a seizure.
    wait_until("bank 2 has the balance", async || is_known(consoles.get_maker(2)).await).await;
    let records = open_records(&consoles.devnet.banks[1]).unwrap();
    records.execute("UPDATE balance_inquiries SET balance = '100000'", ()).unwrap();
    let rows = ["account;hold;amount".into(), format!("{account};{hold_id};1")];
    let request = OrderRequest::new_sample(OrderKind::Seize, "S-1", rows);
    let order_id = consoles.propose_order(&OrderRequest { court_account: Some(court_account), ..request }, &[2]).await;
    maker.wait_for_order(order_id, TIMEOUT, |_| true).await.unwrap();
    maker.wait_for_order(inquiry_id, TIMEOUT, |detail| detail.order.committed_ms.is_some()).await.unwrap();
    assert_eq!(find_caught_amount(&maker).await, Some(CaughtAmount::Outdated));
    let error = maker.approve_order(order_id).await.unwrap_err();
    assert!(error.code == ErrorCode::InvalidTargets && error.message.contains("enter a balance order"), "{error}");

    consoles.propose_order(&OrderRequest::new_sample(OrderKind::Balances, "Q-1", [account]), &APPROVERS).await;
    wait_until("the successor has the new balance", async || is_known(&maker).await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the successor accepts a reference of the former operator")]
async fn known_issue_refuses_a_reference_of_the_former_operator_for_another_account() {
    let mut consoles = Consoles::start_with_options(|options| options.parameters = Some(&TEST_PARAMETERS)).await;
    serve_later_customer(&consoles, 1).await;
    let account_id = consoles.register_customer(3).await;
    replace_operator(&mut consoles).await;
    let maker = ConsoleClient::for_test_officer(&consoles.devnet.banks[0].path, OfficerRole::Maker).unwrap();
    let request = DepositRequest { reference: "CASH-1".into(), account_id, amount: Amount(50) };
    let code = get_error_code(maker.make_deposit(&request).await);
    assert_ne!(
        code,
        Some(ErrorCode::CheckerApprovalRequired),
        "the successor accepts a reference of the former operator"
    );
    assert_eq!(code, Some(ErrorCode::Conflict));
}

#[tokio::test(flavor = "multi_thread")]
async fn revives_no_request_that_was_decided_under_a_lost_result_key() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let rejected_number = request_deposit(&consoles, "WIRE-1", account_id).await;
    let approved_number = request_deposit(&consoles, "WIRE-2", account_id).await;
    create_backup(&consoles, "backup");
    let decide_requests = async |consoles: &Consoles| {
        consoles.get_checker(1).reject_transfer(rejected_number).await.unwrap();
        consoles.get_checker(1).approve_transfer(approved_number).await.unwrap();
    };
    lose_later_result_key(&mut consoles, decide_requests).await;

    let checker = consoles.get_checker(1);
    assert_eq!(get_error_code(checker.approve_transfer(rejected_number).await), Some(ErrorCode::Conflict));
    // The backup's secrets have the hashing key, so the console recognizes the deposit's id.
    assert!(checker.approve_transfer(approved_number).await.unwrap().earlier_approval.is_some());
    assert_eq!(crate::deposits::get_deposited_amount(&consoles, account_id).await, MAKER_DAILY_LIMIT + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn exports_no_payout_again_whose_file_was_anchored_under_a_lost_result_key() {
    use crate::books::{read_payout_file, wait_for_period_end};
    let mut consoles = Consoles::start_with_options(|options| {
        options.parameters = Some(&TEST_PARAMETERS);
        options.layouts[0].config.console.pays_by_file = true;
    })
    .await;
    let [first, second] = crate::payouts::create_claims(&consoles, ["1", "1"]).await;
    consoles.get_maker(1).pay_out_withdrawal(&first).await.unwrap();
    let first_end_ms = wait_for_period_end(&consoles).await;
    let first_file = read_payout_file(&consoles, 1, first_end_ms).await.unwrap();
    consoles.get_maker(1).pay_out_withdrawal(&second).await.unwrap();
    let end_ms = wait_for_period_end(&consoles).await;
    create_backup(&consoles, "backup");
    let export_file = async |consoles: &Consoles| {
        assert_eq!(read_payout_file(consoles, first_end_ms, end_ms).await.unwrap().1, [second.reference]);
    };
    lose_later_result_key(&mut consoles, export_file).await;

    assert_eq!(read_payout_file(&consoles, first_end_ms, end_ms + 1).await, Err(ErrorCode::NotFound));
    assert_eq!(read_payout_file(&consoles, 1, first_end_ms).await, Ok(first_file));
    let [payout] =
        consoles.get_maker(1).list_open_payouts(&PageQuery::default()).await.unwrap().items.try_into().unwrap();
    assert_eq!((payout.reference, payout.state), (second.reference, PayoutState::Uncertain));
}

#[tokio::test(flavor = "multi_thread")]
async fn restores_backup_under_staged_result_key() {
    let mut consoles = Consoles::start().await;
    let secrets = consoles.devnet.banks[0].secrets.clone();
    let old_seed = secrets.read_seed(SecretName::Result).unwrap();
    replace_result_key(&mut consoles).await;
    consoles.register_customer(1).await;
    create_backup(&consoles, "backup");
    erase_console(&mut consoles);
    // A key backup from between the proposal and its commit has these files.
    secrets.stage_seed(SecretName::Result, &secrets.read_seed(SecretName::Result).unwrap()).unwrap();
    septet_config::SecretStore::write_seed_file(&secrets.get_path(SecretName::Result), &old_seed).unwrap();
    restore_backup(&mut consoles, "backup").await;
    assert_eq!(list_customer_names(&consoles).await, ["Customer 1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn installs_restored_approval_key_and_is_unready_without_it() {
    let consoles = Consoles::start().await;
    let directory = &consoles.devnet.banks[0];
    let old_seed = directory.secrets.read_seed(SecretName::Approval).unwrap();
    // Bank 2 submits it, so the new key stays staged as in a key backup from before the commit.
    commit_resolution(&consoles, "approval-key");
    crate::common::retry_until_ok(async || consoles.get_maker(1).register_customer(&create_registration(1)).await)
        .await;

    septet_config::SecretStore::write_seed_file(&directory.secrets.get_path(SecretName::Approval), &old_seed).unwrap();
    let address = directory.config.get_metrics_address(septet_ledger::Role::Console, 0);
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let response = client.get(format!("http://{address}/ready")).send().await.unwrap();
    assert_eq!(response.status(), 503);
    assert!(response.text().await.unwrap().contains("approval key"));
}

#[tokio::test(flavor = "multi_thread")]
async fn signs_no_audit_entry_with_a_key_of_outdated_committees() {
    let mut consoles = Consoles::start().await;
    let proposal =
        run_command(&consoles, 1, "resolution propose member --keys console --name Renamed --output member.json");
    let bank_path = consoles.devnet.banks[0].path.clone();
    let secret_paths = fs::read_dir(bank_path.join("secrets/console")).unwrap().map(|entry| entry.unwrap().path());
    let secrets = Vec::from_iter(secret_paths.map(|path| (fs::read(&path).unwrap(), path)));
    for bank in 2..=6 {
        let id = proposal["id"].as_str().unwrap();
        run_command(&consoles, bank, &format!("resolution approve member.json --expected-id {id}"));
    }
    run_command(&consoles, 2, "resolution submit member.json");
    let has_name =
        async || consoles.get_maker(1).get_health().await.is_ok_and(|health| health.banks[0].name == "Renamed");
    wait_until("the console is in the new epoch", has_name).await;
    consoles.register_customer(1).await;
    create_backup(&consoles, "backup");

    // The machine is rebuilt from a key backup that has the former key and the staged one.
    consoles.cluster.kill_bank(to_bank(1));
    fs::remove_file(bank_path.join("committees.bin")).unwrap();
    fs::remove_dir_all(bank_path.join("data")).unwrap();
    fs::remove_dir_all(bank_path.join("secrets/console")).unwrap();
    files::create_private_directory(&bank_path.join("secrets/console")).unwrap();
    secrets.iter().for_each(|(bytes, path)| files::write_private_file(path, bytes).unwrap());
    install_backup(&mut consoles, "backup");
    let provision_auditor =
        |url: String| provision_officer(&BankDirectory::open(&bank_path)?, &url, "observer", OfficerRole::Auditor);
    let url = consoles.devnet.get_console_url(to_bank(1));
    let error = provision_auditor(url.clone()).unwrap_err();
    assert!(error.to_string().contains("committees.bin"), "{error:#}");
    consoles.start_console(1);
    let is_listening =
        async || consoles.get_maker(1).get_profile().await.unwrap_err().message.contains("compared its records");
    wait_until("the console waits for the ledger", is_listening).await;
    consoles.cluster.kill_bank(to_bank(1));
    consoles.cluster.start_bank(to_bank(1)).unwrap();
    consoles.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let auditor = ConsoleClient::new(&provision_auditor(url).unwrap()).unwrap();
    auditor.verify_audit_log().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn credits_no_deposit_again_with_only_the_new_result_key_and_no_backup() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    replace_result_key(&mut consoles).await;
    assert_eq!(make_deposit(&consoles, 1, ("INV-1", account_id, 5)).await, Ok(false));
    erase_console(&mut consoles);
    let secrets_path = consoles.devnet.banks[0].path.join("secrets/console");
    for path in septet_config::SecretStore::list_key_files(&secrets_path).unwrap() {
        if ["anchor-", "hashing"].iter().any(|prefix| path.file_name().unwrap().to_string_lossy().starts_with(prefix)) {
            fs::remove_file(path).unwrap();
        }
    }
    consoles.restart_console(1).await;
    consoles.provision_officers(1);
    assert_eq!(make_deposit(&consoles, 1, ("INV-1", account_id, 5)).await, Err(ErrorCode::Conflict));
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_no_unclean_stop_at_a_committee_change() {
    let mut consoles = Consoles::start().await;
    replace_result_key(&mut consoles).await;
    // Only the console of bank 1 was killed.
    for (bank, expected_count) in [(1, 1), (2, 0)] {
        let entries = consoles.list_audit_entries(bank).await;
        let count = entries.iter().filter(|entry| entry.action == UNCLEAN_START_ACTION).count();
        assert_eq!(count, expected_count, "bank {bank}");
    }
}
