//! Deposits that are interrupted or need a checker.

use septet_console::{ErrorCode, model::*};
use septet_crypto::{AccountId, Amount, Digest, encode, hash_value};
use septet_ledger::{BankAction, Deposit, Operation, SignedAction};

use crate::{common::wait_until, consoles::*};

/// Returns the sum of the deposits of bank 1 on the ledger. The refusal of an excessive deposit states the rest.
pub async fn get_deposited_amount(consoles: &Consoles, account_id: AccountId) -> u64 {
    let request = DepositRequest { reference: "excessive".into(), account_id, amount: Amount::MAX };
    let message = consoles.get_maker(1).make_deposit(&request).await.unwrap_err().message;
    let available_amount: Amount = message.replace(|character: char| !character.is_ascii_digit(), "").parse().unwrap();
    consoles.devnet.network.genesis.issuance_limits[0].0 - available_amount.0
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_interrupted_deposit_once() {
    let mut consoles = Consoles::start().await;
    let request = DepositRequest {
        reference: "D-1".into(),
        account_id: consoles.register_customer(1).await,
        amount: Amount(500),
    };
    assert_eq!(consoles.register_customer(1).await, request.account_id);
    let excessive_request = DepositRequest { amount: Amount::MAX, ..request.clone() };
    assert_eq!(
        get_error_code(consoles.get_maker(1).make_deposit(&excessive_request).await),
        Some(ErrorCode::LedgerRejected)
    );

    let paused_banks = [5, 6, 7].map(to_bank);
    paused_banks.iter().for_each(|&bank| consoles.cluster.pause_bank(bank));
    let wait_until_stored = async {
        while get_error_code(consoles.get_maker(1).make_deposit(&excessive_request).await) != Some(ErrorCode::Conflict)
        {
        }
    };
    tokio::select! {
        result = consoles.get_maker(1).make_deposit(&request) => panic!("without a quorum: {result:?}"),
        () = wait_until_stored => {}
    }
    consoles.kill_console(1);
    paused_banks.iter().for_each(|&bank| consoles.cluster.resume_bank(bank));
    consoles.start_console(1);
    consoles.cluster.wait_until_ready(TIMEOUT).await.unwrap();

    let deposits =
        futures::future::try_join_all((0..8).map(|_| consoles.get_maker(1).make_deposit(&request))).await.unwrap();
    let sequence = deposits[0].sequence;
    assert!(sequence.is_some() && deposits.iter().all(|deposit| deposit.is_repeat && deposit.sequence == sequence));
    assert_eq!(get_deposited_amount(&consoles, request.account_id).await, 500);
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_one_of_simultaneous_identical_deposits_as_new() {
    let consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let request = DepositRequest { reference: "D-1".into(), account_id, amount: Amount(5) };
    let deposits = futures::future::try_join_all((0..8).map(|_| consoles.get_maker(1).make_deposit(&request))).await;
    assert_eq!(deposits.unwrap().iter().filter(|deposit| !deposit.is_repeat).count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn requires_checker_past_daily_limit() {
    let consoles = Consoles::start().await;
    let (maker, checker, account_id) =
        (consoles.get_maker(1), consoles.get_checker(1), consoles.register_customer(1).await);
    let make_deposit = async |reference: &str, amount| {
        maker.make_deposit(&DepositRequest { reference: reference.into(), account_id, amount }).await
    };
    assert!(!make_deposit("D-1", Amount(MAKER_DAILY_LIMIT)).await.unwrap().is_repeat);
    for (reference, expected) in
        [("d-1", ErrorCode::Conflict), ("D 1", ErrorCode::Conflict), ("-", ErrorCode::InvalidInput)]
    {
        assert_eq!(
            get_error_code(make_deposit(reference, Amount(MAKER_DAILY_LIMIT)).await),
            Some(expected),
            "{reference}"
        );
    }
    for (amount, expected) in
        [(1, ErrorCode::CheckerApprovalRequired), (1, ErrorCode::CheckerApprovalRequired), (2, ErrorCode::Conflict)]
    {
        assert_eq!(get_error_code(make_deposit("D-2", Amount(amount)).await), Some(expected));
    }
    assert_eq!(get_error_code(make_deposit("d2", Amount(1)).await), Some(ErrorCode::Conflict));

    // The approval of a replaced request must not apply to its replacement.
    maker.reject_transfer(1).await.unwrap();
    assert_eq!(get_error_code(make_deposit("D-2", Amount(2)).await), Some(ErrorCode::CheckerApprovalRequired));
    assert_eq!(get_error_code(checker.approve_transfer(1).await), Some(ErrorCode::Conflict));

    let [request] = checker.list_transfer_requests(&PageQuery::default()).await.unwrap().items.try_into().unwrap();
    let approvals = futures::future::join_all((0..4).map(|_| checker.approve_transfer(request.request_number))).await;
    assert!(approvals.into_iter().all(|approval| approval.unwrap().transfer == request.transfer));
    let repetition = checker.approve_transfer(request.request_number).await.unwrap();
    assert_eq!(repetition.earlier_approval.unwrap().officer, "checker-1");
    let deposit = make_deposit("D-2", Amount(2)).await.unwrap();
    assert_eq!((deposit.checker.as_deref(), deposit.is_repeat), (Some("checker-1"), true));
    assert_eq!(get_deposited_amount(&consoles, account_id).await, MAKER_DAILY_LIMIT + 2);
    assert_eq!(checker.list_transfer_requests(&PageQuery::default()).await.unwrap().total_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_reference_with_other_separators() {
    let consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let (conflict, needs_checker) = (Some(ErrorCode::Conflict), Some(ErrorCode::CheckerApprovalRequired));
    for (reference, amount, expected) in [
        ("INV-2027-0114", 1, None),
        ("INV 2027 0114", 2, conflict),
        ("INV20270114", 2, conflict),
        ("INV 2027 0115", 1, None),
        ("INV-2027-0115", 2, conflict),
        ("INV-2027-0116", MAKER_DAILY_LIMIT, needs_checker),
        ("INV 2027 0116", 2, conflict),
        ("1/23", 1, None),
        ("12/3", 2, None),
    ] {
        let request = DepositRequest { reference: reference.into(), account_id, amount: Amount(amount) };
        assert_eq!(get_error_code(consoles.get_maker(1).make_deposit(&request).await), expected, "{reference}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_unknown_outcome_after_failed_write() {
    let consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let request = DepositRequest { reference: "D-1".into(), account_id, amount: Amount(5) };
    let database = septet_console::open_records(&consoles.devnet.banks[0]).unwrap();
    let sql = "CREATE TRIGGER failure BEFORE UPDATE ON operations BEGIN SELECT RAISE(ABORT, 'failure'); END";
    database.execute_batch(sql).unwrap();
    let error = consoles.get_maker(1).make_deposit(&request).await.unwrap_err();
    assert!(error.code == ErrorCode::Internal && error.message.contains("the outcome is unknown"), "{error}");
    database.execute_batch("DROP TRIGGER failure").unwrap();
    assert!(consoles.get_maker(1).make_deposit(&request).await.unwrap().is_repeat);
    assert_eq!(get_deposited_amount(&consoles, account_id).await, 5);
}

/// Makes the committed deposits of bank 1 those of a second console, which this one has not read.
fn hide_deposits(consoles: &Consoles) {
    let database = septet_console::open_records(&consoles.devnet.banks[0]).unwrap();
    let sql = "BEGIN IMMEDIATE; DELETE FROM deposits; DELETE FROM recovered_deposits;
               UPDATE console_state SET next_sequence = (SELECT max(sequence) + 1 FROM operations);
               DELETE FROM operations WHERE operation_id NOT IN (SELECT operation_id FROM accounts); COMMIT";
    database.execute_batch(sql).unwrap();
}

async fn make_deposit(consoles: &Consoles, account_id: AccountId, reference: &str, amount: u64) -> Option<ErrorCode> {
    let request = DepositRequest { reference: reference.into(), account_id, amount: Amount(amount) };
    get_error_code(consoles.get_maker(1).make_deposit(&request).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn credits_no_other_spelling_of_a_simultaneous_deposit() {
    let consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    assert_eq!(make_deposit(&consoles, account_id, "INV-2027-0114", 5).await, None);
    hide_deposits(&consoles);
    let error_code = make_deposit(&consoles, account_id, "INV 2027 0114", 5).await;
    assert_eq!(get_deposited_amount(&consoles, account_id).await, 5, "both spellings are credited");
    assert_eq!(error_code, Some(ErrorCode::Conflict));
}

/// Returns the operation id and the action of release 0.2.0 for a `reference` that has only lowercase letters, digits,
/// and hyphens between digits.
fn create_release_deposit(
    consoles: &Consoles,
    account_id: AccountId,
    reference: &str,
    amount: u64,
) -> (Digest, BankAction) {
    let directory = &consoles.devnet.banks[0];
    let seed = directory.secrets.read_seed(septet_config::SecretName::Result).unwrap();
    let hashing_key = hash_value("septet/console/hashing-key/v1", &*seed);
    let mut deposit_id = hash_value("septet/console/deposit-id/v2", &(hashing_key, reference));
    let characters_hash =
        hash_value("septet/console/deposit-characters/v1", &(hashing_key, reference.replace('-', "")));
    deposit_id.0[..16].copy_from_slice(&[b"septet/2", &characters_hash.0[8..16]].concat());
    let action = BankAction::Deposit(Deposit { deposit_id, account_id, amount: Amount(amount) });
    (action.compute_id(&directory.genesis.get_ledger_id(), to_bank(1)), action)
}

/// Stores each reference and amount of `deposits` as release 0.2.0 does, and waits until none is pending.
async fn submit_stored_release_deposits(
    consoles: &mut Consoles,
    account_id: AccountId,
    deposits: impl Iterator<Item = (String, u64)>,
) {
    consoles.kill_console(1);
    let records = septet_console::open_records(&consoles.devnet.banks[0]).unwrap();
    for (created_ms, (reference, amount)) in deposits.enumerate() {
        let (operation_id, action) = create_release_deposit(consoles, account_id, &reference, amount);
        records
            .execute("INSERT INTO operations VALUES (?, ?, NULL)", (operation_id.to_string(), encode(&action)))
            .unwrap();
        let sql = "INSERT INTO deposits (reference, reference_key, account_id, amount, maker, created_ms, operation_id)
                   VALUES (?1, derive_reference_key(?1), ?2, ?3, 'maker-1', ?4, ?5)";
        let values = (reference, account_id.to_string(), amount.to_string(), created_ms, operation_id.to_string());
        records.execute(sql, values).unwrap();
    }
    consoles.restart_console(1).await;
    let sql = "SELECT 1 FROM operations WHERE pending_action NOTNULL";
    wait_until("no deposit is pending", async || !records.prepare(sql).unwrap().exists(()).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn credits_stored_references_that_release_0_2_0_distinguished() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    assert_eq!(make_deposit(&consoles, account_id, "cash1-23", 1).await, None);
    // The last deposit repeats the account and the amount of the previous one.
    let deposits = [("cash123", 2), ("cash4-56", 4), ("cash456", 8), ("cash7-89", 16), ("cash789", 16)];
    let deposits = deposits.into_iter().map(|(reference, amount)| (reference.into(), amount));
    submit_stored_release_deposits(&mut consoles, account_id, deposits).await;
    assert_eq!(get_deposited_amount(&consoles, account_id).await, 31);
    for (reference, amount, expected) in
        [("cash1-23", 1, None), ("cash123", 2, None), ("cash123", 32, Some(ErrorCode::Conflict))]
    {
        assert_eq!(make_deposit(&consoles, account_id, reference, amount).await, expected, "{reference}");
    }
    assert_eq!(get_deposited_amount(&consoles, account_id).await, 31);
}

#[tokio::test(flavor = "multi_thread")]
async fn credits_only_the_first_spelling_that_release_0_2_0_stored() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    // Each prefix has more Latin letters than the previous one. The last two references are not the same.
    let spellings = [("счет", 1), ("cчет", 10), ("cчet", 100)]
        .into_iter()
        .flat_map(|(prefix, amount)| (1..=8).map(move |number| (format!("{prefix}{number}"), amount)));
    let deposits = spellings.chain([("счет1-23".into(), 1000), ("cчet12-3".into(), 2000)]);
    submit_stored_release_deposits(&mut consoles, account_id, deposits).await;
    assert_eq!(get_deposited_amount(&consoles, account_id).await, 3008);
    let entries = consoles.list_audit_entries(1).await;
    assert_eq!(entries.iter().filter(|entry| entry.action == "discard_deposit").count(), 16);
}

/// Commits a deposit of 5 under release 0.1.0's id of `reference`, which the ledger cannot relate to a current id.
fn commit_first_release_deposit(consoles: &Consoles, account_id: AccountId, reference: &str) {
    let directory = &consoles.devnet.banks[0];
    let seed = directory.secrets.read_seed(septet_config::SecretName::Result).unwrap();
    let hashing_key = hash_value("septet/console/hashing-key/v1", &*seed);
    let deposit_id = hash_value("septet/console/deposit-id/v1", &(hashing_key, reference));
    let action = BankAction::Deposit(Deposit { deposit_id, account_id, amount: Amount(5) });
    let key = directory.secrets.read_approval_key().unwrap();
    let operation = Operation::Bank(SignedAction::sign(&directory.genesis.get_ledger_id(), to_bank(1), action, &key));
    run_on_connection(directory, async |connection| {
        Ok(connection.workers.submit_operation(operation, TIMEOUT).await?)
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_lost_reference_of_release_0_1_0_in_another_letter_case() {
    let consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    for (original, repeated) in [("INV-7", "inv-7"), ("wire-8", "Wire-8")] {
        commit_first_release_deposit(&consoles, account_id, original);
        assert_eq!(make_deposit(&consoles, account_id, repeated, 6).await, Some(ErrorCode::Conflict), "{repeated}");
    }
    assert_eq!(get_deposited_amount(&consoles, account_id).await, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn submits_no_stored_deposit_that_repeats_one_of_release_0_1_0() {
    let consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    commit_first_release_deposit(&consoles, account_id, "INV-2027-0114");
    assert_eq!(make_deposit(&consoles, account_id, "INV-2027-0114", 5).await, None);
    // The console reads the first deposit from the ledger only after it has stored the second.
    let sql = "CREATE TRIGGER reset_next_sequence AFTER INSERT ON deposits BEGIN
                   UPDATE console_state SET next_sequence = 0;
               END";
    hide_deposits(&consoles);
    septet_console::open_records(&consoles.devnet.banks[0]).unwrap().execute_batch(sql).unwrap();
    assert_eq!(make_deposit(&consoles, account_id, "INV-2027-0114", 6).await, Some(ErrorCode::Conflict));
    assert_eq!(get_deposited_amount(&consoles, account_id).await, 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn credits_simultaneous_references_with_the_same_digits() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let deposits = [("1/234", 1), ("12/34", 2), ("123/4", 4)];
    for _ in 0..2 {
        let requests = deposits.map(|(reference, amount)| make_deposit(&consoles, account_id, reference, amount));
        assert_eq!(futures::future::join_all(requests).await, [None; 3]);
    }
    // A console that has lost its records recognizes the second ids too.
    consoles.kill_console(1);
    std::fs::remove_dir_all(consoles.get_data_directory(1)).unwrap();
    consoles.provision_officers(1);
    consoles.restart_console(1).await;
    for (reference, amount) in deposits {
        assert_eq!(make_deposit(&consoles, account_id, reference, amount).await, None);
        assert_eq!(make_deposit(&consoles, account_id, reference, 8).await, Some(ErrorCode::Conflict));
    }
    assert_eq!(get_deposited_amount(&consoles, account_id).await, 7);
}

/// The console has submitted an approved deposit, which the issuance limit keeps from committing for now.
#[tokio::test(flavor = "multi_thread")]
async fn confirms_no_rejection_of_a_deposit_that_another_console_has_submitted() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let amount = Amount(consoles.devnet.network.genesis.issuance_limits[0].0);
    let request = DepositRequest { reference: "WIRE-1".into(), account_id, amount };
    let [maker, checker] = [consoles.get_maker(1), consoles.get_checker(1)].map(Clone::clone);
    assert_eq!(get_error_code(maker.make_deposit(&request).await), Some(ErrorCode::CheckerApprovalRequired));
    let number = checker.list_transfer_requests(&PageQuery::default()).await.unwrap().items[0].request_number;
    let standby = crate::payouts::start_standby(&consoles).await;

    // The trigger lets the console store the approval, and fails each attempt before it submits anything.
    let records = septet_console::open_records(&consoles.devnet.banks[0]).unwrap();
    let sql = "CREATE TRIGGER failure AFTER INSERT ON deposits BEGIN
                   UPDATE operations SET pending_action = CAST(pending_action || x'00' AS BLOB)
                   WHERE operation_id = new.operation_id;
               END";
    records.execute_batch(sql).unwrap();
    assert_eq!(get_error_code(checker.approve_transfer(number).await), Some(ErrorCode::Internal));
    let other = DepositRequest { reference: "CASH-1".into(), account_id, amount: Amount(1) };
    standby.maker.make_deposit(&other).await.unwrap();
    let sql = "UPDATE operations SET pending_action = substr(pending_action, 1, length(pending_action) - 1)
               WHERE pending_action NOTNULL";
    assert_eq!(records.execute(sql, ()), Ok(1));
    let error = checker.approve_transfer(number).await.unwrap_err();
    assert!(error.code == ErrorCode::Unavailable && error.message.contains("issuance limit"), "{error}");
    consoles.kill_console(1);

    let error = standby.checker.reject_transfer(number).await.expect_err("the submitted deposit can still commit");
    assert!(error.code == ErrorCode::Conflict && error.message.contains("another console"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn asks_for_a_confirmation_after_a_recent_deposit_whose_reference_is_lost() {
    let consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    commit_first_release_deposit(&consoles, account_id, "Inv-7");
    assert_eq!(make_deposit(&consoles, account_id, "INV 7", 6).await, Some(ErrorCode::Conflict));
    let request = DepositRequest { reference: "INV-8".into(), account_id, amount: Amount(6) };
    let options = DepositOptions { confirm_new_deposit: true, wallet_address: None };
    consoles.get_maker(1).deposit_with_options(&request, options).await.unwrap();
    assert_eq!(get_deposited_amount(&consoles, account_id).await, 11);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the lost reference is credited again")]
async fn known_issue_refuses_a_lost_reference_in_another_spelling_for_another_account() {
    let consoles = Consoles::start().await;
    commit_first_release_deposit(&consoles, consoles.register_customer(1).await, "Inv-7");
    let code = make_deposit(&consoles, consoles.register_customer(2).await, "INV 7", 5).await;
    assert!(code.is_some(), "the lost reference is credited again");
}
