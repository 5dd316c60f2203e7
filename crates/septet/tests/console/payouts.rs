//! Payouts that a timeout, a restart or a restore interrupts.

use std::process::Command;

use septet_bench::simulator::TEST_PARAMETERS;
use septet_config::BankDirectory;
use septet_console::{ConsoleClient, ErrorCode, model::*};
use septet_crypto::Amount;
use septet_ledger::WithdrawalClaim;
use serde_json::Value;

use crate::{
    common::{create_identity, retry_until_ok, wait_until},
    consoles::*,
};

const IBAN: &str = "DE02120300000000202051";

pub fn run_wallet_command(consoles: &Consoles, arguments: &[&str]) -> Value {
    run_named_wallet(consoles, "wallet", arguments)
}

pub fn run_named_wallet(consoles: &Consoles, name: &str, arguments: &[&str]) -> Value {
    let mut command = Command::new(EXECUTABLE);
    command.args(["--json", "wallet", "--wallet", name]).args(arguments).current_dir(&consoles.devnet.path);
    command.env("SEPTET_NETWORK", "network.json").env("SEPTET_WALLET_PASSPHRASE", "a test passphrase");
    let output = command.output().unwrap();
    assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Returns the claim of a withdrawal at bank 1 for each of `amounts`.
pub async fn create_claims<const N: usize>(consoles: &Consoles, amounts: [&str; N]) -> [WithdrawalClaim; N] {
    let wallet = run_wallet_command(consoles, &["init", "--home-bank", "1"]);
    let account_key = wallet["account_key"].as_str().unwrap().parse().unwrap();
    let registration = RegistrationRequest { account_key, identity: create_identity(1) };
    let account_id = consoles.get_maker(1).register_customer(&registration).await.unwrap().account_id;
    let deposit = DepositRequest { reference: "D-1".into(), account_id, amount: Amount(200_000) };
    assert_eq!(
        get_error_code(consoles.get_maker(1).make_deposit(&deposit).await),
        Some(ErrorCode::CheckerApprovalRequired)
    );
    consoles.get_checker(1).approve_transfer(1).await.unwrap();
    run_wallet_command(consoles, &["register"]);
    run_wallet_command(consoles, &["sync"]);
    amounts.map(|amount| {
        let withdrawal = run_wallet_command(
            consoles,
            &["withdraw", "--amount", amount, "--beneficiary", "de02 1203 0000 0000 2020 51"],
        );
        withdrawal["withdrawal_claim"].as_str().unwrap().parse().unwrap()
    })
}

pub async fn wait_for_states(consoles: &Consoles, expected: &[PayoutState]) {
    let has_states = async || {
        let page = consoles.get_maker(1).list_open_payouts(&PageQuery::default()).await.unwrap();
        page.items.iter().map(|payout| payout.state).eq(expected.iter().copied())
    };
    wait_until(&format!("the open payouts are {expected:?}"), has_states).await;
}

/// Waits until the books have given every open payout its beneficiary.
pub async fn wait_for_beneficiaries(consoles: &Consoles) {
    let has_beneficiaries = async || {
        let page = consoles.get_maker(1).list_open_payouts(&PageQuery::default()).await.unwrap();
        page.items.iter().all(|payout| payout.beneficiary.is_some())
    };
    wait_until("every open payout has a beneficiary", has_beneficiaries).await;
}

/// Abandons `request` while the bank's worker is down, and waits until the ledger has noted the payout.
async fn interrupt_payout<T: std::fmt::Debug>(consoles: &mut Consoles, request: impl Future<Output = T>) {
    let worker = septet_devnet::ProcessId::new(to_bank(1), septet_ledger::Role::Worker);
    consoles.cluster.kill_processes(|process| process == worker);
    tokio::select! {
        result = request => panic!("without a worker: {result:?}"),
        () = wait_for_states(consoles, &[PayoutState::Pending]) => {}
    }
    consoles.cluster.start_process(worker).unwrap();
    wait_for_states(consoles, &[PayoutState::Payable]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn completes_each_interrupted_payout_once() {
    let mut consoles = Consoles::start_with_options(|options| options.parameters = Some(&TEST_PARAMETERS)).await;
    let [retried, approved, restarted, restored] = create_claims(&consoles, ["6", "1250", "3", "1"]).await;
    let [maker, checker] = [consoles.get_maker(1), consoles.get_checker(1)].map(Clone::clone);
    let already_paid = Some(ErrorCode::AlreadyPaidOut);

    // The amount is more than half of the maker's limit, so the retry must not be charged again.
    interrupt_payout(&mut consoles, maker.pay_out_withdrawal(&retried)).await;
    let retries = futures::future::join_all((0..4).map(|_| maker.pay_out_withdrawal(&retried))).await;
    let mut codes: Vec<_> = retries.into_iter().map(get_error_code).collect();
    codes.sort_by_key(Option::is_some);
    assert_eq!(codes, [None, already_paid, already_paid, already_paid]);

    assert_eq!(get_error_code(maker.pay_out_withdrawal(&approved).await), Some(ErrorCode::CheckerApprovalRequired));
    // Release 0.3.0 stored the beneficiary as the customer had typed it.
    let set_payee = |payee: &str| {
        let records = septet_console::open_records(&consoles.devnet.banks[0]).unwrap();
        records.execute("UPDATE transfer_requests SET payee = ?", [payee]).unwrap();
    };
    set_payee(&approved.beneficiary);
    assert_eq!(get_error_code(maker.pay_out_withdrawal(&approved).await), Some(ErrorCode::CheckerApprovalRequired));
    set_payee(IBAN);
    interrupt_payout(&mut consoles, checker.approve_transfer(2)).await;
    assert_eq!(checker.approve_transfer(2).await.unwrap().transfer.amount, Amount(125_000));
    let error = checker.approve_transfer(2).await.unwrap_err();
    assert!(error.code == ErrorCode::AlreadyPaidOut && error.message.contains("1250.00 EUR to DE02"), "{error}");
    let entries = consoles.list_audit_entries(1).await;
    assert!(entries.iter().any(|entry| entry.action == "refuse_second_payout" && entry.officer == "checker-1"));
    assert!(error.message.contains("send it now"), "{error}");

    // A payout of release 0.2.0 has no payer, and its checker may not be the officer who was told to pay.
    let sql = "UPDATE payouts SET payer = NULL WHERE request_number = 2";
    assert_eq!(septet_console::open_records(&consoles.devnet.banks[0]).unwrap().execute(sql, ()).unwrap(), 1);
    let error = checker.approve_transfer(2).await.unwrap_err();
    assert!(error.message.contains("already paid out at") && !error.message.contains("send it now"), "{error}");

    interrupt_payout(&mut consoles, maker.pay_out_withdrawal(&restarted)).await;
    consoles.kill_console(1);
    let files = consoles.read_console_files(1);
    consoles.restart_console(1).await;
    wait_for_states(&consoles, &[PayoutState::Uncertain]).await;
    let not_sent = Some(PayoutFinding::NotSent);
    assert_eq!(get_error_code(maker.pay_out_withdrawal(&restarted).await), already_paid);
    assert_eq!(get_error_code(checker.complete_payout(restarted.reference, None).await), already_paid);
    assert_eq!(get_error_code(maker.complete_payout(restarted.reference, not_sent).await), Some(ErrorCode::Forbidden));
    let payout = checker.complete_payout(restarted.reference, not_sent).await.unwrap();
    assert_eq!((payout.amount.0, payout.beneficiary.as_str(), payout.maker.as_str()), (300, IBAN, "maker-1"));
    assert_eq!(get_error_code(checker.complete_payout(restarted.reference, not_sent).await), already_paid);

    // The older files have one of these payouts as open, and lack the other.
    maker.pay_out_withdrawal(&restored).await.unwrap();
    consoles.overwrite_console_files(1, &files);
    consoles.restart_console(1).await;
    consoles.provision_officers(1);
    wait_for_states(&consoles, &[PayoutState::Uncertain; 2]).await;
    wait_for_beneficiaries(&consoles).await;
    for (claim, expected_maker) in [(&restarted, "maker-1"), (&restored, UNKNOWN_TEXT)] {
        assert_eq!(get_error_code(maker.pay_out_withdrawal(claim).await), already_paid);
        let payout = checker.complete_payout(claim.reference, Some(PayoutFinding::Sent)).await.unwrap();
        assert_eq!((payout.beneficiary.as_str(), payout.maker.as_str()), (IBAN, expected_maker));
        assert_eq!((payout.checker, payout.settler.as_deref()), (None, Some("checker-1")));
    }
    wait_for_states(&consoles, &[]).await;

    let reference = retried.reference.to_string();
    for (search, expected_count) in [
        ("", 4),
        ("de0212", 4),
        ("1,250", 1),
        ("€3.00", 1),
        (&reference, 1),
        ("Otto", 0),
        ("DE02 3.00 EUR", 1),
        ("1,250 Otto", 0),
    ] {
        let page = maker.list_payouts(&PageQuery { search: search.into(), ..PageQuery::default() }).await.unwrap();
        assert_eq!((page.total_count, page.items.len()), (expected_count, expected_count), "{search}");
    }
    let entries = consoles.list_audit_entries(1).await;
    let actions: Vec<_> =
        entries.iter().filter(|entry| entry.subject == reference).map(|entry| &entry.action).collect();
    assert_eq!(actions, [&["make_payout", "complete_payout"][..], &["refuse_second_payout"; 3]].concat());
}

/// A second console of bank 1.
pub struct Standby {
    process: tokio::process::Child,
    pub directory: BankDirectory,
    pub maker: ConsoleClient,
    pub checker: ConsoleClient,
}

async fn start_with_payments() -> Consoles {
    Consoles::start_with_options(|options| options.parameters = Some(&TEST_PARAMETERS)).await
}

/// Returns how often the console of `directory` has found an anchor of another console.
fn count_audit_gaps(directory: &BankDirectory) -> u64 {
    let sql = "SELECT count(*) FROM audit_log WHERE action = ?";
    septet_console::open_records(directory).unwrap().query_one(sql, [MISSING_ENTRIES_ACTION], |row| row.get(0)).unwrap()
}

/// Like [`start_standby`], and waits until the first console has read the anchor with which the standby starts.
pub async fn start_detected_standby(consoles: &Consoles) -> Standby {
    let standby = start_standby(consoles).await;
    wait_until("the console detects its standby", async || count_audit_gaps(&consoles.devnet.banks[0]) > 0).await;
    standby
}

/// Restores a new backup of bank 1 on another loopback address.
pub async fn start_standby(consoles: &Consoles) -> Standby {
    crate::restore::create_backup(consoles, "standby-backup");
    let (source_path, path) = (&consoles.devnet.banks[0].path, consoles.devnet.path.join("standby"));
    septet_config::files::create_private_directory(&path).unwrap();
    let names = ["genesis.json", "descriptor.json", "secrets"];
    assert!(Command::new("cp").arg("-a").args(names).arg(&path).current_dir(source_path).status().unwrap().success());
    let config = std::fs::read_to_string(source_path.join("bank.toml")).unwrap();
    std::fs::write(path.join("bank.toml"), config.replace("listen = \"127.0.0.1", "listen = \"127.0.0.2")).unwrap();
    let directory = BankDirectory::open(&path).unwrap();
    let create_command = |arguments: &str| {
        let mut command = tokio::process::Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).env("SEPTET_BANK_DIRECTORY", &path).current_dir(&consoles.devnet.path);
        command.kill_on_drop(true).stdout(std::process::Stdio::null()).stderr(std::process::Stdio::null());
        command
    };
    assert!(create_command("console restore standby-backup").status().await.unwrap().success());
    let url = format!("http://{}", directory.config.console.web_listen);
    let [maker, checker] = [OfficerRole::Maker, OfficerRole::Checker].map(|role| {
        let credentials = septet_console::provision_officer(&directory, &url, &format!("{role}-2"), role).unwrap();
        ConsoleClient::new(&credentials).unwrap()
    });
    let process = create_command("bank run --role console").spawn().unwrap();
    wait_until("the standby is ready", async || checker.get_profile().await.is_ok()).await;
    Standby { process, directory, maker, checker }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeats_nothing_that_standby_console_did() {
    let mut consoles = start_with_payments().await;
    let [approved, rejected, interrupted] = create_claims(&consoles, ["20", "30", "1"]).await;
    let [maker, checker] = [consoles.get_maker(1), consoles.get_checker(1)].map(Clone::clone);
    let needs_checker = Some(ErrorCode::CheckerApprovalRequired);
    for claim in [&approved, &rejected] {
        assert_eq!(get_error_code(maker.pay_out_withdrawal(claim).await), needs_checker);
    }
    let account_id = consoles.register_customer(2).await;
    let deposit = DepositRequest { reference: "D-2".into(), account_id, amount: Amount(MAKER_DAILY_LIMIT + 1) };
    assert_eq!(get_error_code(maker.make_deposit(&deposit).await), needs_checker);
    interrupt_payout(&mut consoles, maker.pay_out_withdrawal(&interrupted)).await;

    let mut standby = start_standby(&consoles).await;
    for request_number in [2, 3, 4] {
        standby.checker.approve_transfer(request_number).await.unwrap();
    }
    standby.checker.complete_payout(interrupted.reference, Some(PayoutFinding::NotSent)).await.unwrap();
    standby.process.kill().await.unwrap();

    let codes = [
        get_error_code(checker.approve_transfer(2).await),
        get_error_code(checker.reject_transfer(3).await),
        get_error_code(maker.complete_payout(interrupted.reference, None).await),
    ];
    assert_eq!(codes, [Some(ErrorCode::AlreadyPaidOut); 3]);
    checker.reject_transfer(4).await.unwrap_err();
    assert_eq!(checker.list_transfer_requests(&PageQuery::default()).await.unwrap().total_count, 0);
    wait_for_states(&consoles, &[PayoutState::Uncertain; 3]).await;
}

/// Makes both consoles store the payout of `claim` and `deposit` before either commits, and returns the payouts' codes.
async fn submit_at_both_consoles(
    consoles: &mut Consoles,
    standby: &Standby,
    claim: &WithdrawalClaim,
    deposit: &DepositRequest,
) -> Vec<Option<ErrorCode>> {
    let makers = [consoles.get_maker(1).clone(), standby.maker.clone()];
    let worker = septet_devnet::ProcessId::new(to_bank(1), septet_ledger::Role::Worker);
    consoles.cluster.kill_processes(|process| process == worker);
    let start_worker = async {
        for directory in [&consoles.devnet.banks[0], &standby.directory] {
            let records = septet_console::open_records(directory).unwrap();
            let sql =
                "SELECT 1 FROM open_payouts, deposits WHERE open_payouts.reference = ? AND deposits.reference = ?";
            let references = (claim.reference.to_string(), &deposit.reference);
            wait_until(sql, async || records.prepare(sql).unwrap().exists(references.clone()).unwrap()).await;
        }
        consoles.cluster.start_process(worker).unwrap();
    };
    let (payouts, deposits, ()) = tokio::join!(
        futures::future::join_all(makers.iter().map(|maker| maker.pay_out_withdrawal(claim))),
        futures::future::join_all(makers.iter().map(|maker| maker.make_deposit(deposit))),
        start_worker
    );
    let mut repeat_flags = Vec::from_iter(deposits.into_iter().map(|deposit| deposit.unwrap().is_repeat));
    repeat_flags.sort_unstable();
    assert_eq!(repeat_flags, [false, true]);
    let mut codes = Vec::from_iter(payouts.into_iter().map(get_error_code));
    codes.sort_by_key(Option::is_some);
    codes
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_a_payout_and_a_deposit_of_two_simultaneous_consoles_once() {
    let mut consoles = start_with_payments().await;
    let claims = create_claims(&consoles, ["1"; 5]).await;
    let account_id = consoles.register_customer(2).await;
    let standby = start_detected_standby(&consoles).await;
    let directories = [consoles.devnet.banks[0].clone(), standby.directory.clone()];
    // A periodic anchor of one console makes the open payout uncertain at the other, so only a race without one shows
    // that the ledger's entry alone selects exactly one console.
    for (index, claim) in claims.iter().enumerate() {
        let deposit = DepositRequest { reference: format!("RACE-{index}"), account_id, amount: Amount(5) };
        let gap_counts = directories.each_ref().map(count_audit_gaps);
        let codes = submit_at_both_consoles(&mut consoles, &standby, claim, &deposit).await;
        assert_eq!(codes[1], Some(ErrorCode::AlreadyPaidOut));
        if directories.each_ref().map(count_audit_gaps) == gap_counts {
            return assert_eq!(codes[0], None);
        }
        assert!(codes[0].is_none_or(|code| code == ErrorCode::AlreadyPaidOut), "{codes:?}");
    }
    panic!("an anchor has interrupted each of {} races", claims.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn repeats_no_instruction_to_pay_after_a_standby_settled() {
    let consoles = start_with_payments().await;
    let [claim] = create_claims(&consoles, ["1"]).await;
    let (maker, standby) = (consoles.get_maker(1), start_detected_standby(&consoles).await);
    maker.pay_out_withdrawal(&claim).await.unwrap();
    assert!(maker.pay_out_withdrawal(&claim).await.unwrap_err().message.contains("send it now"));
    assert_eq!(get_error_code(standby.maker.pay_out_withdrawal(&claim).await), Some(ErrorCode::AlreadyPaidOut));
    settle_unsent_payout(&standby.checker, &claim, None).await.unwrap();
    let error = maker.pay_out_withdrawal(&claim).await.unwrap_err();
    assert!(error.message.contains("do not pay"), "{error}");
}

/// Release 0.2.0 reads only its database before it completes a noted payout, so the test evaluates its condition there.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a console of release 0.2.0 can complete the settled payout")]
async fn known_issue_settles_no_payout_that_a_paused_console_of_release_0_2_0_can_complete() {
    let mut consoles = start_with_payments().await;
    let [claim] = create_claims(&consoles, ["1"]).await;
    let maker = consoles.get_maker(1).clone();
    interrupt_payout(&mut consoles, maker.pay_out_withdrawal(&claim)).await;
    consoles.kill_console(1);
    let standby = start_standby(&consoles).await;
    let is_settled = settle_unsent_payout(&standby.checker, &claim, None).await.is_ok();
    let sql = "SELECT 1 FROM open_payouts JOIN operations USING (operation_id)
               WHERE pending_action IS NULL AND NOT is_uncertain";
    let records = septet_console::open_records(&consoles.devnet.banks[0]).unwrap();
    let is_payable = records.prepare(sql).unwrap().exists(()).unwrap();
    assert!(!(is_settled && is_payable), "a console of release 0.2.0 can complete the settled payout");
}

/// Repeats the request while an anchor of the other console takes its anchor's number.
pub async fn settle_unsent_payout(
    checker: &ConsoleClient,
    claim: &WithdrawalClaim,
    earlier_settlement_count: Option<u8>,
) -> septet_console::Result<Payout> {
    let completion =
        PayoutCompletion { finding: Some(PayoutFinding::NotSent), earlier_settlement_count, unpaid_file: None };
    retry_until_ok(async || match checker.complete_payout(claim.reference, completion.clone()).await {
        Err(error) if error.code == ErrorCode::Unavailable => Err(error),
        result => Ok(result),
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn tells_one_of_two_simultaneous_checkers_to_pay() {
    let mut consoles = start_with_payments().await;
    let [claim] = create_claims(&consoles, ["1"]).await;
    let maker = consoles.get_maker(1).clone();
    interrupt_payout(&mut consoles, maker.pay_out_withdrawal(&claim)).await;
    consoles.restart_console(1).await;
    let standby = start_standby(&consoles).await;
    let mut checkers = [consoles.get_checker(1), &standby.checker];
    let mut results =
        futures::future::join_all(checkers.map(|checker| settle_unsent_payout(checker, &claim, None))).await;
    if results[0].is_err() {
        checkers.reverse();
        results.reverse();
    }
    let codes = Vec::from_iter(results.into_iter().map(get_error_code));
    assert_eq!(codes, [None, Some(ErrorCode::AlreadyPaidOut)]);

    // Either checker may have lost the response, so only a finding that acknowledges that refusal counts.
    let error = settle_unsent_payout(checkers[1], &claim, None).await.unwrap_err();
    assert!(error.message.ends_with("--earlier-settlement-count 1"), "{error}");
    assert_eq!(get_error_code(settle_unsent_payout(checkers[1], &claim, Some(2)).await), Some(ErrorCode::Conflict));
    settle_unsent_payout(checkers[1], &claim, Some(1)).await.unwrap();
    let error = settle_unsent_payout(checkers[0], &claim, None).await.unwrap_err();
    assert!(error.message.contains("do not pay"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn notes_no_settlement_for_an_unknown_beneficiary() {
    let mut consoles = start_with_payments().await;
    let [claim] = create_claims(&consoles, ["1"]).await;
    consoles.kill_console(1);
    let files = consoles.read_console_files(1);
    consoles.restart_console(1).await;
    consoles.get_maker(1).pay_out_withdrawal(&claim).await.unwrap();
    consoles.overwrite_console_files(1, &files);
    consoles.restart_console(1).await;
    consoles.provision_officers(1);
    wait_for_states(&consoles, &[PayoutState::Uncertain]).await;
    // A wallet of release 0.3.0 seals no claim.
    wait_for_beneficiaries(&consoles).await;
    let sql = "UPDATE withdrawals SET claim = NULL";
    septet_console::open_records(&consoles.devnet.banks[0]).unwrap().execute(sql, ()).unwrap();
    let result = settle_unsent_payout(consoles.get_checker(1), &claim, None).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::Conflict));
    assert_eq!(get_error_code(consoles.get_maker(1).pay_out_withdrawal(&claim).await), Some(ErrorCode::AlreadyPaidOut));
    consoles.kill_console(1);
    consoles.restart_console(1).await;
    settle_unsent_payout(consoles.get_checker(1), &claim, None).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn recognizes_its_own_entry_after_an_approval_key_replacement() {
    let mut consoles = start_with_payments().await;
    let [claim] = create_claims(&consoles, ["1"]).await;
    let maker = consoles.get_maker(1).clone();
    interrupt_payout(&mut consoles, maker.pay_out_withdrawal(&claim)).await;
    crate::order_decisions::commit_resolution(&consoles, "bank-1", "approval-key");
    maker.pay_out_withdrawal(&claim).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn opens_payout_that_has_only_its_operation() {
    let mut consoles = Consoles::start_with_options(|options| options.parameters = Some(&TEST_PARAMETERS)).await;
    let [interrupted, later] = create_claims(&consoles, ["6", "4"]).await;
    let maker = consoles.get_maker(1).clone();
    let worker = septet_devnet::ProcessId::new(to_bank(1), septet_ledger::Role::Worker);
    consoles.cluster.kill_processes(|process| process == worker);
    tokio::select! {
        result = maker.pay_out_withdrawal(&interrupted) => panic!("without a worker: {result:?}"),
        () = wait_for_states(&consoles, &[PayoutState::Pending]) => {}
    }
    consoles.kill_console(1);
    // Release 0.1.0 had no open payouts.
    septet_console::open_records(&consoles.devnet.banks[0]).unwrap().execute("DELETE FROM open_payouts", ()).unwrap();
    consoles.cluster.start_process(worker).unwrap();
    consoles.restart_console(1).await;
    wait_for_states(&consoles, &[PayoutState::Payable]).await;
    // Together they equal the maker's limit.
    for claim in [interrupted, later] {
        assert_eq!(maker.pay_out_withdrawal(&claim).await.unwrap().beneficiary, IBAN);
    }
}
