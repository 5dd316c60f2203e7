//! A day of deposits, payments, withdrawals and a seizure through faults and restores, after which all books agree.

use std::{
    collections::{BTreeMap, BTreeSet},
    process::Command,
    time::Instant,
};

use septet_bench::simulator::TEST_PARAMETERS;
use septet_config::BankDirectory;
use septet_console::{ConsoleClient, ErrorCode, model::*, open_records, time::get_time_ms};
use septet_crypto::{AccountId, Amount, BankId, OrderId};
use septet_devnet::ProcessId;
use septet_fixtures::{create_hold_row, create_order, create_seizure_row};
use septet_ledger::{
    Approvable as _, ApprovedOrder, HoldId, Operation, Order, OrderAction, PaymentReference, Role, WithdrawalClaim,
    view::{FindHolds, GetInquiryId},
};
use serde_json::Value;

use crate::{
    access::{create_sign_in, read_credentials},
    common::{create_identity, retry_until_ok, wait_until},
    consoles::*,
    payouts::{run_named_wallet, run_wallet_command, settle_unsent_payout, wait_for_beneficiaries},
    restore::{create_backup, restore_backup},
};

const IBAN: &str = "DE02120300000000202051";
const BATCH_SIZE: u64 = 600;

fn create_batch(name: &str, account_id: AccountId, amounts: impl IntoIterator<Item = u64>) -> DepositBatch {
    let create_deposit =
        |(number, amount)| DepositRequest { reference: format!("{name}-{number}"), account_id, amount: Amount(amount) };
    DepositBatch { deposits: (1..).zip(amounts).map(create_deposit).collect() }
}

async fn add_confirmed_account(consoles: &Consoles, username: &str, scopes: &[Scope]) -> ConsoleClient {
    let (client, fingerprint) = consoles.add_service_account(username, scopes).await;
    consoles.get_client(1, OfficerRole::Auditor).confirm_officer(username, fingerprint).await.unwrap();
    client
}

/// Has `client` enter `batch`, and returns the number of its request.
async fn request_batch(consoles: &Consoles, client: &ConsoleClient, batch: &DepositBatch) -> u64 {
    assert_eq!(get_error_code(client.make_deposit_batch(batch).await), Some(ErrorCode::CheckerApprovalRequired));
    let requests = consoles.get_checker(1).list_transfer_requests(&PageQuery::default()).await.unwrap().items;
    requests.last().unwrap().request_number
}

/// Reads the whole feed from `cursor` in short pages.
async fn list_events(client: &ConsoleClient, mut cursor: Option<EventCursor>) -> Vec<Event> {
    let mut events = Vec::new();
    loop {
        let page = client.list_events(EventQuery { cursor, limit: Some(250) }).await.unwrap();
        events.extend(page.events);
        if !page.has_more {
            return events;
        }
        cursor = Some(page.cursor);
    }
}

async fn get_report(consoles: &Consoles, bank: u8, height: Option<u64>) -> BookReport {
    retry_until_ok(async || consoles.get_maker(bank).get_positions(MomentQuery { day: None, height }).await).await
}

async fn register_wallet(consoles: &Consoles, name: &str, bank: u8) -> AccountId {
    let wallet = run_named_wallet(consoles, name, &["init", "--home-bank", &bank.to_string()]);
    let account_key = wallet["account_key"].as_str().unwrap().parse().unwrap();
    let registration = RegistrationRequest { account_key, identity: create_identity(bank.into()) };
    let account_id = consoles.get_maker(bank).register_customer(&registration).await.unwrap().account_id;
    run_named_wallet(consoles, name, &["register"]);
    account_id
}

fn withdraw_amount(consoles: &Consoles, name: &str, amount: &str, bank: &str) -> PaymentReference {
    let arguments = ["withdraw", "--amount", amount, "--beneficiary", IBAN, "--bank", bank];
    run_named_wallet(consoles, name, &arguments)["reference"].as_str().unwrap().parse().unwrap()
}

async fn check_invalid_batches(consoles: &Consoles, core: &ConsoleClient, account_id: AccountId) {
    let before = get_report(consoles, 1, None).await.positions;
    let mut batch = create_batch("Invalid", account_id, [1, 0, 1, 1, 1, 1]);
    batch.deposits[2].account_id = AccountId(77.into());
    batch.deposits[3].reference = "invalid 1".into();
    batch.deposits[4].reference = "Salary-1".into();
    batch.deposits[5].reference = "--".into();
    let error = core.make_deposit_batch(&batch).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidInput);
    for expected in [
        "5 of 6 deposits",
        "deposit 2: the amount is zero",
        "has no committed registration",
        "deposit 4: the reference \"invalid 1\" has the letters and digits of deposit 1",
        "deposit 5: the reference \"Salary-1\" belongs to a deposit of 2000.00",
        "deposit 6: the reference \"--\" has no letter or digit",
    ] {
        assert!(error.message.contains(expected), "{expected:?} is not in {error}");
    }
    let limit = before.banks[0].remaining_limit as u64;
    for (amounts, expected) in [
        (vec![], ErrorCode::InvalidInput),
        (vec![limit, 1], ErrorCode::LedgerRejected),
        (vec![1; MAX_BATCH_DEPOSITS + 1], ErrorCode::TooLarge),
    ] {
        let result = core.make_deposit_batch(&create_batch("Refused", account_id, amounts)).await;
        assert_eq!(get_error_code(result), Some(expected));
    }
    let requests = consoles.get_checker(1).list_transfer_requests(&PageQuery::default()).await.unwrap();
    assert_eq!((get_report(consoles, 1, None).await.positions, requests.total_count), (before, 0));
}

/// Kills the console after it has stored the approved batch, and while the bank's worker is down.
async fn interrupt_batch(consoles: &mut Consoles, request_number: u64) {
    let (checker, worker) = (consoles.get_checker(1).clone(), ProcessId::new(to_bank(1), Role::Worker));
    let is_stored = async || checker.list_transfer_requests(&PageQuery::default()).await.unwrap().total_count == 0;
    tokio::select! {
        result = checker.approve_transfer(request_number) => drop(result.unwrap()),
        () = wait_until("the batch is stored", is_stored) => {}
    }
    consoles.cluster.kill_processes(|process| process == worker);
    consoles.kill_console(1);
    consoles.cluster.start_process(worker).unwrap();
    consoles.restart_console(1).await;
}

/// Commits an order with the approval keys of banks 1 to 5.
fn commit_action(consoles: &Consoles, action: OrderAction) -> OrderId {
    let banks = &consoles.devnet.banks;
    let content =
        Order { approval_deadline_ms: get_time_ms() + 3_600_000, ..create_order(&banks[0].genesis, 1, action) };
    let sign =
        |bank: &BankDirectory| (bank.get_bank(), content.sign_approval(&bank.secrets.read_approval_key().unwrap()));
    let (approvals, order_id) = (banks[..5].iter().map(sign).collect(), content.compute_id());
    let operation = Operation::Order(ApprovedOrder { content, approvals });
    run_on_connection(&banks[0], async |connection| {
        Ok(connection.workers.submit_operation(operation, TIMEOUT).await?)
    });
    order_id
}

/// Holds 50.00 of `debtor`, and seizes 30.00 of that for `recipient`. The second row is refused, and must not count.
fn seize_money(consoles: &Consoles, debtor: AccountId, recipient: AccountId) -> OrderId {
    let rows = vec![create_hold_row(debtor, 5_000)];
    let hold_id =
        HoldId { order_id: commit_action(consoles, OrderAction::Hold { is_urgent: true, rows }), row_index: 0 };
    let find_inquiry = async |connection: septet_process::BankConnection| {
        let holds = connection.validator.run_query(FindHolds(vec![debtor]), TIMEOUT).await?.accounts.remove(0);
        let cutoff = holds.expect("this bank has acknowledged the hold").held_since;
        Ok(connection.validator.run_query(GetInquiryId(cutoff), TIMEOUT).await?.unwrap())
    };
    let inquiry = run_on_connection(&consoles.devnet.banks[0], find_inquiry);
    let rows = vec![
        create_seizure_row(debtor, hold_id, 1, 3_000),
        create_seizure_row(debtor, HoldId { row_index: 1, ..hold_id }, 1, 5),
    ];
    commit_action(consoles, OrderAction::Seize { recipient, inquiry, rows })
}

/// Returns the height of a checkpoint that has every earlier operation, and the positions that an audit computes for it.
fn audit_books(consoles: &Consoles) -> (u64, BookReport) {
    let mut command = Command::new(EXECUTABLE);
    command.args(["--json", "audit", "ledger", "--directory", "bank-1"]).current_dir(&consoles.devnet.path);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    (report["checkpoint"]["height"].as_u64().unwrap(), serde_json::from_value(report["books"].clone()).unwrap())
}

/// Returns the sum of the deposits and returns, less the withdrawals, in the bank's statements of `days`.
async fn sum_statements(client: &ConsoleClient, days: &BTreeSet<Day>) -> i128 {
    let mut file = Vec::new();
    for &day in days {
        client.download_daily_statement(day, StatementFormat::Csv, &mut file).await.unwrap();
    }
    let parse_row = |line: &str| {
        let cells = Vec::from_iter(line.split(','));
        let sign =
            [("deposit", 1), ("return", 1), ("withdrawal", -1)].into_iter().find(|(kind, _)| *kind == cells[2])?.1;
        Some(sign * cells[3].replace('.', "").parse::<i128>().unwrap())
    };
    String::from_utf8(file).unwrap().lines().filter_map(parse_row).sum()
}

async fn download_payouts(client: &ConsoleClient, start_ms: u64, end_ms: u64) -> septet_console::Result<String> {
    let (query, mut file) =
        (PayoutFileQuery { start_ms, end_ms, debtor_account: IBAN.into(), replace: None }, Vec::new());
    client.download_payouts(&query, &mut file).await.map(|_| String::from_utf8(file).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn agrees_to_the_cent_after_faults_and_restores() {
    let mut consoles = Consoles::start_with_options(|options| {
        options.parameters = Some(&TEST_PARAMETERS);
        options.layouts[0].config.console.pays_by_file = true;
        options.layouts[1].config.console.maker_daily_limit = Some(Amount(1_000_000));
    })
    .await;
    let start_ms = get_time_ms();
    let core = add_confirmed_account(&consoles, "core", Scope::ALL).await;
    let leaked = add_confirmed_account(&consoles, "leaked", &[Scope::ReadEvents]).await;
    let (payer, payee) = (register_wallet(&consoles, "wallet", 1).await, register_wallet(&consoles, "payee", 2).await);
    let other = consoles.register_customer(9).await;

    // A batch above the maker's limit credits nothing until a checker approves it.
    let salary = create_batch("Salary", payer, [200_000]);
    let rejected = request_batch(&consoles, &core, &salary).await;
    consoles.get_checker(1).reject_transfer(rejected).await.unwrap();
    let number = request_batch(&consoles, &core, &salary).await;
    assert_eq!(get_error_code(consoles.get_checker(1).approve_transfer(rejected).await), Some(ErrorCode::Conflict));
    assert_eq!(get_report(&consoles, 1, None).await.positions.supply, 0);
    consoles.get_checker(1).approve_transfer(number).await.unwrap();
    check_invalid_batches(&consoles, &core, payer).await;
    let record = core.make_deposit_batch(&create_batch("Small", other, [300, 400])).await.unwrap();
    assert!(record.deposits.iter().all(|deposit| deposit.sequence.is_some() && !deposit.is_repeat));
    let deposit = DepositRequest { reference: "Cash".into(), account_id: payee, amount: Amount(7_001) };
    consoles.get_maker(2).make_deposit(&deposit).await.unwrap();

    // The backup has the large batch as waiting, and two banks are down while it is credited.
    let batch = create_batch("Batch", other, 1..=BATCH_SIZE);
    let number = request_batch(&consoles, &core, &batch).await;
    create_backup(&consoles, "backup");
    interrupt_batch(&mut consoles, number).await;
    [6, 7].into_iter().for_each(|bank| consoles.cluster.kill_bank(to_bank(bank)));
    let first_record = retry_until_ok(async || core.make_deposit_batch(&batch).await).await;
    run_wallet_command(&consoles, &["sync"]);
    let request = run_named_wallet(&consoles, "payee", &["request", "--amount", "500"]);
    run_wallet_command(&consoles, &["pay", request["request"].as_str().unwrap()]);
    let [paid, returned, unpaid] = [("1.25", "1"), ("20", "1"), ("900", "7")]
        .map(|(amount, bank)| withdraw_amount(&consoles, "wallet", amount, bank));

    // The bank pays from its own feed, without a claim from the customer.
    let withdrawals = core.list_unpaid_withdrawals(&PageQuery::default()).await.unwrap().items;
    assert_eq!(Vec::from_iter(withdrawals.iter().map(|item| item.reference)), [paid, returned]);
    assert_eq!(core.pay_out_withdrawal(withdrawals[0].claim.as_ref().unwrap()).await.unwrap().beneficiary, IBAN);
    let end_ms = get_time_ms() + 1;
    assert_eq!(get_error_code(download_payouts(&core, start_ms, end_ms + 3_600_000).await), Some(ErrorCode::Conflict));
    let file = retry_until_ok(async || download_payouts(&core, start_ms, end_ms + 1_000).await).await;
    assert_eq!((file.matches("<CdtTrfTxInf>").count(), file.contains(&paid.to_string())), (1, true));
    let claim = run_wallet_command(&consoles, &["return-claim", &returned.to_string()]);
    let request = ReturnRequest {
        claim: claim["return_claim"].as_str().unwrap().parse().unwrap(),
        confirm_unpaid: false,
        unpaid_file: None,
    };
    let request = consoles.get_maker(1).request_return(&request).await.unwrap();
    consoles.get_checker(1).approve_transfer(request.request_number).await.unwrap();
    let order_id = seize_money(&consoles, payee, other);
    wait_until("the books have the seizure", async || get_report(&consoles, 1, None).await.positions.seized > 0).await;
    let events = list_events(&core, None).await;
    assert!(matches!(events.last().unwrap().content, EventContent::Order { order_id: id, .. } if id == order_id));
    assert_eq!(list_events(&leaked, None).await, events[..events.len() - 2]);
    consoles.get_client(1, OfficerRole::Administrator).disable_officer("leaked").await.unwrap();

    // Bank 1 returns with an old database, bank 6 with no data at all, and bank 7 as it was.
    consoles.cluster.wipe_bank(to_bank(6)).unwrap();
    [6, 7].into_iter().for_each(|bank| consoles.cluster.start_bank(to_bank(bank)).unwrap());
    restore_backup(&mut consoles, "backup").await;
    consoles.provision_officers(6);
    assert_eq!(get_error_code(leaked.get_profile().await), Some(ErrorCode::Unauthenticated));
    assert_eq!(get_error_code(consoles.get_checker(1).reject_transfer(number).await), Some(ErrorCode::Conflict));
    consoles.get_checker(1).approve_transfer(number).await.unwrap();
    let record = core.make_deposit_batch(&batch).await.unwrap();
    for (deposit, first) in record.deposits.iter().zip(first_record.deposits) {
        assert_eq!((deposit.is_repeat, deposit.sequence, &deposit.reference), (true, first.sequence, &first.reference));
    }
    // The lost payout is uncertain, so no later file pays it again.
    assert_eq!(get_error_code(download_payouts(&core, start_ms, end_ms + 1_000).await), Some(ErrorCode::NotFound));
    let remove_reference = |mut event: Event| {
        if let EventContent::Deposit { reference, .. } = &mut event.content {
            *reference = None;
        }
        event
    };
    assert_eq!(events.len() as u64, 3 + BATCH_SIZE + 6);
    assert!(events.iter().all(|event| !matches!(event.content, EventContent::Deposit { reference: None, .. })));
    let later_events = list_events(&core, Some(events[100].cursor)).await;
    assert!(later_events.into_iter().map(remove_reference).eq(events[101..].iter().cloned().map(remove_reference)));
    let owed = consoles.get_maker(7).list_unpaid_withdrawals(&PageQuery::default()).await.unwrap().items;
    assert_eq!((owed.len(), owed[0].reference, owed[0].beneficiary.as_deref()), (1, unpaid, Some(IBAN)));

    let (height, audited) = audit_books(&consoles);
    let deposited = 200_000 + 700 + u128::from(BATCH_SIZE * (BATCH_SIZE + 1) / 2) + 2_000;
    let mut expected = [(0, 0, 0); 7];
    (expected[0], expected[1], expected[6]) = ((deposited, 2_125, 0), (7_001, 0, 0), (0, 90_000, 90_000));
    assert_eq!(audited.positions.banks.map(|bank| (bank.deposited, bank.withdrawn, bank.unpaid)), expected);
    assert_eq!(audited.positions.supply, deposited as i128 + 7_001 - 2_125 - 90_000);
    assert_eq!((audited.positions.seized, audited.positions.burned), (3_000, 0));
    let days = BTreeSet::from([Day::from_time_ms(start_ms), audited.day]);
    let mut holdings = [0; 7];
    for bank in BankId::ALL {
        assert_eq!(get_report(&consoles, bank.get(), Some(height)).await, audited, "bank {bank}");
        holdings[bank.to_index()] = sum_statements(consoles.get_checker(bank.get()), &days).await;
    }
    for &day in &days {
        let report = core.get_positions(MomentQuery { day: Some(day), height: None }).await.unwrap();
        for transfer in report.settlement.transfers {
            holdings[transfer.payer.to_index()] -= transfer.amount.cast_signed();
            holdings[transfer.payee.to_index()] += transfer.amount.cast_signed();
        }
    }
    assert_eq!(holdings, audited.positions.banks.map(|bank| bank.backing));
    assert_eq!(get_report(&consoles, 6, Some(1)).await.positions.supply, 0);
    consoles.wait_for_metric(6, "septet_books_unpaid", "issuer=\"7\"", 90_000).await;
}

/// Returns the `MsgId` and the references of the pain.001 file of a period, once block time has passed `end_ms`.
pub async fn read_payout_file(
    consoles: &Consoles,
    start_ms: u64,
    end_ms: u64,
) -> Result<(String, Vec<PaymentReference>), ErrorCode> {
    wait_until("the period has ended", async || get_report(consoles, 1, None).await.time_ms >= end_ms).await;
    // The export is unavailable if its anchor takes over 10 s.
    let attempt_download = async || match download_payouts(consoles.get_maker(1), start_ms, end_ms).await {
        Err(error) if error.code == ErrorCode::Unavailable => Err(error),
        result => Ok(result),
    };
    let file = retry_until_ok(attempt_download).await.map_err(|error| error.code)?;
    let list_texts = |tag| file.split(tag).skip(1).map(|rest| rest.split_once('<').unwrap().0);
    let references = list_texts("<EndToEndId>").map(|text| text.parse().unwrap()).collect();
    Ok((list_texts("<MsgId>").collect(), references))
}

/// Returns a time that is after all earlier payouts of bank 1, and not after any later one.
pub async fn wait_for_period_end(consoles: &Consoles) -> u64 {
    let end_ms = get_report(consoles, 1, None).await.time_ms.max(get_time_ms()) + 1;
    wait_until("the period has ended", async || get_report(consoles, 1, None).await.time_ms >= end_ms).await;
    end_ms
}

async fn request_unpaid_return(consoles: &Consoles, reference: PaymentReference, unpaid_file: Option<String>) -> u64 {
    let claim = run_wallet_command(consoles, &["return-claim", &reference.to_string()]);
    let request = ReturnRequest {
        claim: claim["return_claim"].as_str().unwrap().parse().unwrap(),
        confirm_unpaid: true,
        unpaid_file,
    };
    consoles.get_maker(1).request_return(&request).await.unwrap().request_number
}

/// Settles as not sent a payout, and confirms any file that a refusal names.
async fn settle_despite_files(
    checker: &ConsoleClient,
    claim: &WithdrawalClaim,
    earlier_settlement_count: Option<u8>,
) -> septet_console::Result<Payout> {
    let result = settle_unsent_payout(checker, claim, earlier_settlement_count).await;
    let advice = result.as_ref().err().and_then(|error| error.message.split_once("--unpaid-file "));
    let unpaid_file @ Some(_) = advice.map(|(_, message_id)| message_id.to_owned()) else { return result };
    let completion = PayoutCompletion { finding: Some(PayoutFinding::NotSent), earlier_settlement_count, unpaid_file };
    checker.complete_payout(claim.reference, completion).await
}

/// Settles `reference` as not sent on its page, with the `checked_boxes`, and returns the page that follows.
async fn submit_finding_form(consoles: &Consoles, reference: PaymentReference, checked_boxes: &[&str]) -> String {
    let credentials = read_credentials(consoles, 1, OfficerRole::Checker);
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).redirect(reqwest::redirect::Policy::none());
    let (http, url) = (http.build().unwrap(), credentials.console_url.clone());
    let create_form = |path: &str, body: String| {
        http.post(format!("{url}{path}")).header("content-type", "application/x-www-form-urlencoded").body(body)
    };
    let body = serde_urlencoded::to_string(create_sign_in(credentials)).unwrap();
    let response = create_form("/sign-in", body).send().await.unwrap();
    let cookie = response.headers()["set-cookie"].to_str().unwrap().split(';').next().unwrap().to_owned();
    let path = format!("/payouts/open/{reference}");
    let page = http.get(format!("{url}{path}")).header("cookie", &cookie).send().await.unwrap().text().await.unwrap();
    let copy_field = |name: &&str| {
        let (_, rest) = page.split_once(&format!("name=\"{name}\" value=\"")).expect(&page);
        format!("&{name}={}", rest.split_once('"').unwrap().0)
    };
    let fields = String::from_iter(checked_boxes.iter().chain(&["csrf_token"]).map(copy_field));
    let request = create_form(&path, format!("finding=not_sent{fields}")).header("cookie", cookie);
    request.send().await.unwrap().text().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn repeats_no_payout_or_message_id_of_the_fourth_release() {
    let mut consoles = Consoles::start_with_options(|options| {
        options.parameters = Some(&TEST_PARAMETERS);
        options.layouts[0].config.console.pays_by_file = true;
    })
    .await;
    let account_id = register_wallet(&consoles, "wallet", 1).await;
    consoles.get_maker(1).make_deposit_batch(&create_batch("Cash", account_id, [500])).await.unwrap();
    run_wallet_command(&consoles, &["sync"]);
    let [skipped, _, waiting] = ["1"; 3].map(|amount| withdraw_amount(&consoles, "wallet", amount, "1"));
    let withdrawals = consoles.get_maker(1).list_unpaid_withdrawals(&PageQuery::default()).await.unwrap().items;
    let claims = Vec::from_iter(withdrawals.into_iter().map(|withdrawal| withdrawal.claim.unwrap()));
    for claim in &claims[..2] {
        consoles.get_maker(1).pay_out_withdrawal(claim).await.unwrap();
    }
    let end_ms = wait_for_period_end(&consoles).await;
    assert_eq!(read_payout_file(&consoles, 1, end_ms).await.unwrap().1.len(), 2);
    consoles.get_maker(1).pay_out_withdrawal(&claims[2]).await.unwrap();

    // The migration's result for a payout in a gap, and for a file that has lost a payout since its download.
    consoles.kill_console(1);
    let sql = format!(
        "UPDATE payouts SET file_end_ms = NULL WHERE reference = '{skipped}';
         UPDATE payout_files SET is_released = FALSE, debtor_account = NULL, payout_count = 1"
    );
    open_records(consoles.devnet.get_bank(to_bank(1))).unwrap().execute_batch(&sql).unwrap();
    consoles.restart_console(1).await;

    assert_eq!(read_payout_file(&consoles, 1, end_ms).await, Err(ErrorCode::Conflict));
    let next_end_ms = wait_for_period_end(&consoles).await;
    assert_eq!(read_payout_file(&consoles, end_ms, next_end_ms).await.unwrap().1, [waiting]);
    let open_payouts = consoles.get_maker(1).list_open_payouts(&PageQuery::default()).await.unwrap().items;
    let states = Vec::from_iter(open_payouts.iter().map(|payout| (payout.reference, payout.state)));
    assert_eq!(states, [(skipped, PayoutState::Uncertain)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn puts_no_payout_into_two_files() {
    let mut consoles = Consoles::start_with_options(|options| {
        options.parameters = Some(&TEST_PARAMETERS);
        options.layouts[0].config.console.pays_by_file = true;
        options.layouts[1].config.console.maker_daily_limit = Some(Amount(100));
    })
    .await;
    let account_id = register_wallet(&consoles, "wallet", 1).await;
    consoles.get_maker(1).make_deposit_batch(&create_batch("Cash", account_id, [500])).await.unwrap();
    run_wallet_command(&consoles, &["sync"]);
    let by_hand = withdraw_amount(&consoles, "wallet", "1", "2");
    let claim = consoles.get_maker(2).get_withdrawal(by_hand).await.unwrap().claim.unwrap();
    assert!(!consoles.get_maker(2).pay_out_withdrawal(&claim).await.unwrap().is_paid_by_file);
    let end_ms = get_report(&consoles, 2, None).await.time_ms.max(get_time_ms()) + 1;
    wait_until("the period has ended", async || get_report(&consoles, 2, None).await.time_ms >= end_ms).await;
    assert_eq!(get_error_code(download_payouts(consoles.get_maker(2), 1, end_ms).await), Some(ErrorCode::NotFound));

    let [returned, settled, paid, unexported] =
        ["1"; 4].map(|amount| withdraw_amount(&consoles, "wallet", amount, "1"));
    let withdrawals = consoles.get_maker(1).list_unpaid_withdrawals(&PageQuery::default()).await.unwrap().items;
    let claims = Vec::from_iter(withdrawals.into_iter().map(|withdrawal| withdrawal.claim.unwrap()));
    create_backup(&consoles, "before-payouts");
    for claim in &claims[..3] {
        assert!(consoles.get_maker(1).pay_out_withdrawal(claim).await.unwrap().is_paid_by_file);
    }
    let error = consoles.get_maker(1).pay_out_withdrawal(&claims[0]).await.unwrap_err();
    assert!(error.message.ends_with("the next payout file pays it"), "{error}");
    let end_ms = wait_for_period_end(&consoles).await;
    consoles.get_maker(1).pay_out_withdrawal(&claims[3]).await.unwrap();
    create_backup(&consoles, "after-payouts");

    // The maker has confirmed that the money is unpaid, and a file would make that false before the approval.
    let request_number = request_unpaid_return(&consoles, returned, None).await;
    let file_during_return = read_payout_file(&consoles, 1, end_ms).await;
    consoles.get_checker(1).reject_transfer(request_number).await.unwrap();
    let (message_id, references) = read_payout_file(&consoles, 1, end_ms).await.unwrap();
    assert_eq!(references, [returned, settled, paid]);
    let overlapping_file = read_payout_file(&consoles, 1, end_ms + 1).await;
    let request_number = request_unpaid_return(&consoles, returned, Some(message_id.clone())).await;
    consoles.get_checker(1).approve_transfer(request_number).await.unwrap();
    let file_after_return = read_payout_file(&consoles, 1, end_ms).await;

    assert_eq!([file_during_return, overlapping_file, file_after_return], [const { Err(ErrorCode::Conflict) }; 3]);

    // A second database pays one payout in a later file, and stops after it has settled another.
    restore_backup(&mut consoles, "before-payouts").await;
    wait_for_beneficiaries(&consoles).await;
    let settle_payout = async |consoles: &Consoles, claim, earlier_count| {
        let result = consoles.get_maker(1).pay_out_withdrawal(claim).await;
        assert_eq!(get_error_code(result), Some(ErrorCode::AlreadyPaidOut));
        settle_despite_files(consoles.get_checker(1), claim, earlier_count).await.map_err(|error| error.code).map(drop)
    };
    let refusal = settle_unsent_payout(consoles.get_checker(1), &claims[1], None).await.unwrap_err();
    assert!(refusal.code == ErrorCode::Conflict && refusal.message.contains(&message_id), "{refusal}");
    let second_start_ms = wait_for_period_end(&consoles).await;
    settle_payout(&consoles, &claims[1], None).await.unwrap();
    let second_end_ms = wait_for_period_end(&consoles).await;
    assert_eq!(read_payout_file(&consoles, second_start_ms, second_end_ms).await.unwrap().1, [settled]);
    settle_payout(&consoles, &claims[3], None).await.unwrap();

    // The first database returns without the period of its file. It exports nothing twice, and loses no payout.
    restore_backup(&mut consoles, "after-payouts").await;
    let overlapping_file = read_payout_file(&consoles, 1, second_start_ms).await;
    let open_payouts = consoles.get_maker(1).list_open_payouts(&PageQuery::default()).await.unwrap().items;
    let states = BTreeMap::from_iter(open_payouts.iter().map(|payout| (payout.reference, payout.state)));
    let expected = BTreeMap::from([settled, paid, unexported].map(|reference| (reference, PayoutState::Uncertain)));
    assert_eq!((overlapping_file, states), (Err(ErrorCode::NotFound), expected));
    consoles.get_checker(1).complete_payout(paid, Some(PayoutFinding::Sent)).await.unwrap();
    assert_eq!(settle_payout(&consoles, &claims[3], None).await, Err(ErrorCode::AlreadyPaidOut));
    settle_payout(&consoles, &claims[3], Some(1)).await.unwrap();
    let last_end_ms = wait_for_period_end(&consoles).await;
    assert_eq!(read_payout_file(&consoles, 1, last_end_ms).await.unwrap().1, [unexported]);
    assert_eq!(consoles.get_maker(1).list_payouts(&PageQuery::default()).await.unwrap().total_count, 4);

    // Release 0.3.0 accepted any beneficiary. One that no file can have must not block the export of its period.
    let sql = "UPDATE open_payouts SET beneficiary = 'Cash at the counter'";
    open_records(consoles.devnet.get_bank(to_bank(1))).unwrap().execute(sql, ()).unwrap();
    assert_eq!(settle_payout(&consoles, &claims[1], None).await, Err(ErrorCode::AlreadyPaidOut));
    let page = submit_finding_form(&consoles, settled, &["unpaid_file", "earlier_settlement_count"]).await;
    assert!(page.contains("Pay the beneficiary now"), "{page}");
    let payouts = consoles.get_maker(1).list_payouts(&PageQuery::default()).await.unwrap().items;
    assert!(payouts.iter().any(|payout| payout.reference == settled && !payout.is_paid_by_file));
}

#[tokio::test(flavor = "multi_thread")]
async fn rejects_no_batch_whose_approval_has_begun() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let batch = create_batch("Batch", account_id, [1, 2, MAKER_DAILY_LIMIT + 1]);
    let number = request_batch(&consoles, consoles.get_maker(1), &batch).await;
    create_backup(&consoles, "standby");

    // The console commits the approval's note, and stores no deposit.
    let has_pending_operation = |consoles: &Consoles| {
        let records = open_records(consoles.devnet.get_bank(to_bank(1))).unwrap();
        records.prepare("SELECT 1 FROM operations WHERE pending_action NOTNULL").unwrap().exists(()).unwrap()
    };
    let worker = ProcessId::new(to_bank(1), Role::Worker);
    consoles.cluster.kill_processes(|process| process == worker);
    tokio::select! {
        result = consoles.get_checker(1).approve_transfer(number) => assert!(result.is_err()),
        () = wait_until("the note is stored", async || has_pending_operation(&consoles)) => {}
    }
    consoles.kill_console(1);
    consoles.cluster.start_process(worker).unwrap();
    consoles.restart_console(1).await;
    wait_until("the note is committed", async || !has_pending_operation(&consoles)).await;

    // The first row is credited, and another deposit takes the reference of the second.
    restore_backup(&mut consoles, "standby").await;
    consoles.get_maker(1).make_deposit_batch(&create_batch("Batch", account_id, [1, 20])).await.unwrap();
    let checker = consoles.get_checker(1);
    assert_eq!(get_error_code(checker.reject_transfer(number).await), Some(ErrorCode::Conflict));
    for _ in 0..2 {
        let error = checker.approve_transfer(number).await.unwrap_err();
        let expected = "its other deposits are credited, but 1 of 3 cannot be made: deposit 2: the reference";
        assert!(error.message.contains(expected), "{error}");
    }
    assert_eq!(checker.list_transfer_requests(&PageQuery::default()).await.unwrap().total_count, 0);
    assert_eq!(get_report(&consoles, 1, None).await.positions.supply, i128::from(22 + MAKER_DAILY_LIMIT));
}

#[tokio::test(flavor = "multi_thread")]
async fn discards_the_rejection_of_a_batch_whose_anchor_follows_the_approval() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let batch = create_batch("Batch", account_id, [1, MAKER_DAILY_LIMIT]);
    let number = request_batch(&consoles, consoles.get_maker(1), &batch).await;
    create_backup(&consoles, "waiting");

    // One database stores a rejection that it cannot anchor, and the other credits the batch.
    let worker = ProcessId::new(to_bank(1), Role::Worker);
    consoles.cluster.kill_processes(|process| process == worker);
    assert_eq!(get_error_code(consoles.get_checker(1).reject_transfer(number).await), Some(ErrorCode::Unavailable));
    create_backup(&consoles, "rejected");
    consoles.kill_console(1);
    consoles.cluster.start_process(worker).unwrap();
    restore_backup(&mut consoles, "waiting").await;
    let approval = consoles.get_checker(1).approve_transfer(number).await.unwrap();
    assert_eq!(approval.credited_amount, Amount(1 + MAKER_DAILY_LIMIT));

    restore_backup(&mut consoles, "rejected").await;
    let checker = consoles.get_checker(1);
    assert_eq!(get_error_code(checker.reject_transfer(number).await), Some(ErrorCode::Conflict));
    assert_eq!(checker.approve_transfer(number).await.unwrap().credited_amount, Amount::ZERO);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a benchmark"]
async fn measure_bulk_deposits() {
    let consoles = Consoles::start().await;
    let core = add_confirmed_account(&consoles, "core", &[Scope::MakeDeposits]).await;
    let mut accounts = Vec::new();
    for number in 1..=100 {
        accounts.push(consoles.register_customer(number).await);
    }
    for round in 0..5 {
        let mut batch = create_batch(&format!("Round {round} row"), accounts[0], 1..=MAX_BATCH_DEPOSITS as u64);
        batch
            .deposits
            .iter_mut()
            .zip(accounts.iter().cycle())
            .for_each(|(row, &account_id)| row.account_id = account_id);
        let start = Instant::now();
        let number = request_batch(&consoles, &core, &batch).await;
        let request_time = start.elapsed();
        consoles.get_checker(1).approve_transfer(number).await.unwrap();
        let total_time = start.elapsed();
        assert!(core.make_deposit_batch(&batch).await.unwrap().deposits.iter().all(|deposit| deposit.is_repeat));
        let (rate, repeat_time) = (MAX_BATCH_DEPOSITS as f64 / total_time.as_secs_f64(), start.elapsed() - total_time);
        println!(
            "{rate:.0} deposits/s: requested in {request_time:.1?}, credited after {total_time:.1?}, repeated in {repeat_time:.1?}"
        );
    }
    let count = MAX_BATCH_DEPOSITS as i128;
    assert_eq!(get_report(&consoles, 2, None).await.positions.supply, 5 * count * (count + 1) / 2);
}
