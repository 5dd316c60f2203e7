//! The search for a person's accounts, while bank 6 is down and a mock console with the keys of bank 7 lies.

use std::{
    fs,
    sync::{Arc, Mutex},
};

use commonware_runtime::Supervisor as _;
use septet_console::{ErrorCode, model::*};
use septet_crypto::{AccountId, AccountKey, OrderId, encode};
use septet_escrow::{IdentityCiphertext, IdentityRecord};
use septet_evidence::person::PersonBundle;
use septet_ledger::{
    BankAction, CommitteeChain, Operation, OrderKind, Registration, Role, SignedAction, view::GetStatus,
};
use septet_link::{Client, TokioContext};
use septet_messages::{console::*, person::SignedAnswer};
use septet_process::BankConnection;

use crate::{commands::*, common::wait_until, consoles::*};

const APPROVERS: [u8; 5] = [1, 2, 3, 4, 5];

async fn register_person(consoles: &Consoles, bank: u8, number: u64, fields: [&str; 3]) -> AccountId {
    let [name, date_of_birth, identity_number] = fields.map(String::from);
    let identity = IdentityRecord { name, date_of_birth, identity_number, address: "1 Sample Street".into() };
    let request = RegistrationRequest { account_key: AccountKey(number.into()), identity };
    consoles.get_maker(bank).register_customer(&request).await.unwrap().account_id
}

fn create_request(case_number: &str, fields: [&str; 3]) -> OrderRequest {
    let [name, date_of_birth, identity_number] = fields.map(String::from);
    let person = Some(Person { name, date_of_birth, identity_number });
    OrderRequest { person, ..OrderRequest::new_sample(OrderKind::FindPerson, case_number, [""; 0]) }
}

/// Returns bank 1's result once it has the answers of `answer_count` banks.
async fn wait_for_result(consoles: &Consoles, order_id: OrderId, answer_count: usize) -> PersonResult {
    consoles.wait_for_status(1, order_id, OrderStatus::Committed).await;
    let get_result = async || consoles.get_maker(1).get_person_accounts(order_id).await.unwrap();
    let has_answers = async || {
        let is_complete =
            get_result().await.answers[..answer_count].iter().all(|&answer| answer != AnswerStatus::NoAnswer);
        if !is_complete {
            run_successfully(consoles, &format_order_command(1, "maker", &format!("result {order_id} --ask-again")));
        }
        is_complete
    };
    wait_until("the answers", has_answers).await;
    get_result().await
}

fn list_accounts(result: &PersonResult) -> Vec<(usize, u8, AccountId)> {
    result.accounts.iter().map(|found| (found.holder_number, found.home_bank.get(), found.account)).collect()
}

async fn download_file(consoles: &Consoles, bank: u8, order_id: OrderId, file: OrderFile) -> Vec<u8> {
    let mut bytes = Vec::new();
    consoles.get_maker(bank).download_order_file(order_id, file, &mut bytes).await.unwrap();
    bytes
}

/// Returns whom the audit log of bank 4 names as recipients of its answer to `order_id`, sorted.
async fn list_logged_recipients(consoles: &Consoles, order_id: OrderId) -> Vec<String> {
    let entries = consoles.list_audit_entries(4).await.into_iter();
    let entries =
        entries.filter(|entry| entry.action == "answer_person_search" && entry.subject == order_id.to_string());
    let mut recipients = Vec::from_iter(entries.map(|entry| entry.detail));
    recipients.sort();
    recipients
}

/// Checks that the bundle verifies offline only as the banks have signed it, and that the ledger hides the person.
fn check_bundle(consoles: &Consoles, bytes: &[u8]) {
    fs::write(consoles.devnet.path.join("person.bin"), bytes).unwrap();
    let report = run_successfully(consoles, "audit verify person.bin --genesis genesis.json --rows person.csv");
    assert_eq!(report["answering_banks"], serde_json::json!(APPROVERS));
    assert_eq!((&report["row_count"], &report["person"]["identity_number"]), (&2.into(), &"t22000129".into()));
    let rows = fs::read_to_string(consoles.devnet.path.join("person.csv")).unwrap();
    assert!(["3,no match", "6,no answer", "Anna Müller"].iter().all(|text| rows.contains(text)), "{rows}");

    let (bundle, committees) =
        (PersonBundle::from_bytes(bytes).unwrap(), CommitteeChain::new(consoles.devnet.network.genesis.clone()));
    assert!(!String::from_utf8_lossy(&encode(&bundle.order_proof)).contains("22000129"));
    let check_change = |expected_cause: &str, change: &dyn Fn(&mut PersonBundle)| {
        let mut changed = bundle.clone();
        change(&mut changed);
        let error = format!("{:#}", changed.verify(&committees).unwrap_err());
        assert!(error.contains(expected_cause), "{error}");
    };
    let get_answer = |bank| bundle.answers[&to_bank(bank)].clone();
    check_change("another person", &|bundle| bundle.person.person.identity_number.push('0'));
    check_change("another person", &|bundle| bundle.person.salt = Default::default());
    check_change("4 banks have answered", &|bundle| _ = bundle.answers.remove(&to_bank(2)));
    check_change("signature is invalid", &|bundle| _ = bundle.answers.insert(to_bank(2), get_answer(3)));
    check_change("has not registered", &|bundle| {
        bundle.answers.get_mut(&to_bank(2)).unwrap().registrations = get_answer(4).registrations
    });
}

/// Bank 6 is no recipient, and collects a package that only the court opens.
async fn check_court_package(consoles: &Consoles, order_id: OrderId, expected_account: AccountId) {
    consoles.wait_until(6, order_id, |detail| detail.order.sequence.is_some() && detail.order.person.is_some()).await;
    assert_eq!(get_error_code(consoles.get_maker(6).get_person_accounts(order_id).await), Some(ErrorCode::Forbidden));
    let arguments = format!("download {order_id} court_package --output package.bin");
    run_successfully(consoles, &format_order_command(6, "maker", &arguments));
    let package = fs::read(consoles.devnet.path.join("package.bin")).unwrap();
    let sealed = septet_evidence::person::SealedPersonBundle::from_bytes(&package).unwrap();
    assert_eq!(encode(&sealed.answers[&to_bank(2)]).len(), encode(&sealed.answers[&to_bank(3)]).len());
    run_successfully(consoles, "audit open package.bin --genesis genesis.json --key court.key --output court.bin");
    run_successfully(consoles, "audit verify court.bin --genesis genesis.json --rows court.csv");
    assert!(
        fs::read_to_string(consoles.devnet.path.join("court.csv")).unwrap().contains(&expected_account.to_string())
    );
}

async fn check_searches(context: TokioContext) -> anyhow::Result<()> {
    let mut consoles = Consoles::start().await;
    let first = register_person(&consoles, 2, 1, ["Anna Müller", "1985-03-04", "T22 000-129"]).await;
    let second = register_person(&consoles, 4, 2, ["Anna Maria Mueller", "1985-03-04", "T22000129"]).await;
    let namesake = register_person(&consoles, 6, 3, ["Anna Muller", "1985-03-04", "X 777"]).await;
    register_person(&consoles, 2, 4, ["Anna Müller", "1985-04-03", "Y 1"]).await;
    register_person(&consoles, 2, 5, ["Berta Müller", "1985-03-04", "Y 2"]).await;
    let court_key = run_successfully(&consoles, "audit court-key --key court.key")["court_key"].clone();
    register_court_key(&consoles, "Court", court_key.as_str().unwrap());
    let error =
        consoles.get_maker(1).preview_order(&create_request("P-0", ["Anna", "04/03/1985", ""])).await.unwrap_err();
    assert!(error.message.contains("1985-03-04 or 1985-04-03"), "{error}");

    // All banks answer that nobody matches.
    let absent_id =
        consoles.propose_order(&create_request("P-1", ["Carla Müller", "4 March 1985", ""]), &APPROVERS).await;
    let result = wait_for_result(&consoles, absent_id, 7).await;
    assert_eq!(
        (result.outcome, result.answers, result.gaps),
        (SearchOutcome::NoMatch, vec![AnswerStatus::NoMatch; 7], vec![])
    );

    consoles.kill_console(6);
    consoles.kill_console(7);
    let directory = consoles.devnet.get_bank(to_bank(7)).clone();
    let (key, address) =
        (directory.read_signing_key(Role::Console)?, directory.config.get_addresses(to_bank(4)).console);
    let peer_key = directory.get_committee().get_bank(to_bank(4)).console_key;
    let client = Client::<ConsoleProtocol>::new(context.child("client"), key.clone(), address, peer_key);

    // Bank 7 is a recipient of this order, and gets no answer before the commit.
    let mut request = create_request("P-2", ["", "", "t22000129"]);
    request.recipient_banks = [1, 2, 7].map(to_bank).into();
    let number_id = consoles.propose_order(&request, &APPROVERS[..4]).await;
    assert_eq!(consoles.get_maker(1).propose_order(&request).await?.order_id, number_id);
    assert_eq!(consoles.get_maker(4).get_order(number_id).await?.order.person, request.person);
    assert!(matches!(client.call(ConsoleRequest::FindPerson(number_id), TIMEOUT).await?, ConsoleResponse::NotFound));
    assert_eq!(get_error_code(consoles.get_maker(1).get_person_accounts(number_id).await), Some(ErrorCode::Conflict));
    assert_eq!(list_logged_recipients(&consoles, number_id).await, [""; 0]);
    consoles.approve_order(number_id, &[5]).await;

    // It is no recipient of this one.
    let arguments = format!(
        "propose find_person --name Müller,Anna --date-of-birth 04.03.1985 --recipients 1 --court-key {} --court Court \
         --case-number P-3 --legal-basis Act --document genesis.json --deadline 2099-01-31",
        court_key.as_str().unwrap()
    );
    let proposal = run_successfully(&consoles, &format_order_command(1, "maker", &arguments));
    let name_id: OrderId = proposal["order"]["order_id"].as_str().unwrap().parse()?;
    consoles.approve_order(name_id, &APPROVERS).await;
    consoles.wait_for_status(4, name_id, OrderStatus::Committed).await;
    for request in [ConsoleRequest::FindPerson(name_id), ConsoleRequest::FindPersonForCourt(number_id)] {
        assert!(matches!(client.call(request, TIMEOUT).await?, ConsoleResponse::NotFound));
    }

    let result = wait_for_result(&consoles, number_id, 5).await;
    assert_eq!(
        (result.outcome, list_accounts(&result)),
        (SearchOutcome::OnePerson, vec![(1, 2, first), (1, 4, second)])
    );
    assert_eq!(result.answers[4..], [AnswerStatus::NoMatch, AnswerStatus::NoAnswer, AnswerStatus::NoAnswer]);
    assert!(
        result.gaps.len() == 2 && result.gaps[0].starts_with("Bank 6 has given no valid answer"),
        "{:?}",
        result.gaps
    );
    check_bundle(&consoles, &download_file(&consoles, 1, number_id, OrderFile::Evidence).await);
    assert_eq!(list_accounts(&wait_for_result(&consoles, name_id, 5).await), list_accounts(&result));

    // The order does not cover a later account. Bank 7 signs bank 4's answer as its own.
    register_person(&consoles, 4, 6, ["Anna Müller", "1985-03-04", "T22000129"]).await;
    let response = client.call(ConsoleRequest::FindPerson(number_id), TIMEOUT).await?;
    let ConsoleResponse::Person(signed) = response else { panic!("{response:?}") };
    assert_eq!(Vec::from_iter(signed.answer.accounts.iter().map(|(account, _)| *account)), [second]);
    consoles.wait_for_status(2, number_id, OrderStatus::Committed).await;
    assert_eq!(list_logged_recipients(&consoles, number_id).await, ["to bank 1", "to bank 2", "to bank 7"]);
    let false_answer =
        SignedAnswer { signature: key.sign(&signed.answer.compute_digest(name_id, to_bank(7))), ..*signed };
    let request_count = Arc::new(Mutex::new(0));
    let served_count = request_count.clone();
    let handler = move |_, request| {
        let is_search = matches!(request, ConsoleRequest::FindPerson(_));
        *served_count.lock().unwrap() += usize::from(is_search);
        let response = if is_search {
            ConsoleResponse::Person(Box::new(false_answer.clone()))
        } else {
            ConsoleResponse::Unavailable
        };
        async move { response }
    };
    let callers = directory.genesis.founding_banks.iter().map(|bank| bank.console_key);
    let _server =
        septet_link::serve::<ConsoleProtocol, _>(context, directory.config.console.listen, key, callers, handler)
            .await?;

    // Bank 6 returns, and its late answer adds a namesake.
    consoles.start_console(6);
    wait_until("bank 6", async || consoles.get_maker(6).get_order(name_id).await.is_ok()).await;
    let has_asked_mock = async || {
        consoles.get_maker(1).request_missing_answers(name_id).await.unwrap();
        *request_count.lock().unwrap() > 0
    };
    wait_until("the false answer", has_asked_mock).await;
    let result = wait_for_result(&consoles, name_id, 6).await;
    assert_eq!(list_accounts(&result), [(1, 2, first), (1, 4, second), (2, 6, namesake)]);
    assert_eq!((result.outcome, result.answers[6]), (SearchOutcome::SeveralPersons, AnswerStatus::NoAnswer));
    check_court_package(&consoles, name_id, first).await;
    Ok(())
}

#[test]
fn finds_the_accounts_of_a_person() {
    let runtime_directory = tempfile::tempdir().unwrap();
    septet_link::run_process(runtime_directory.path(), 2, check_searches).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_an_account_that_a_second_console_has_just_registered() {
    let consoles = Consoles::start().await;
    let account_id = register_person(&consoles, 2, 1, ["Anna Maria Müller", "1985-03-04", "T1"]).await;
    let directory = consoles.devnet.get_bank(to_bank(3));
    let register_account = async |connection: BankConnection| {
        let escrow_key = connection.validator.run_query(GetStatus, TIMEOUT).await?.parameters.escrow_key.unwrap();
        let (account_key, ledger_id) = (AccountKey(2.into()), directory.genesis.get_ledger_id());
        let (account_id, record) = (AccountId::derive(&account_key, to_bank(3)), IdentityRecord::default());
        let identity = IdentityCiphertext::encrypt(&record, &escrow_key, ledger_id, account_id, &mut rand::rng())?;
        let action = BankAction::Register(Box::new(Registration { account_key, identity }));
        let signed = SignedAction::sign(&ledger_id, to_bank(3), action, &directory.secrets.read_approval_key()?);
        Ok(connection.workers.submit_operation(Operation::Bank(signed), TIMEOUT).await?)
    };
    let request = create_request("P-1", ["Dr. Anna Müller", "1985-03-04", ""]);
    let order_id = consoles.propose_order(&request, &APPROVERS[..4]).await;
    run_on_connection(directory, register_account);
    consoles.approve_order(order_id, &[5]).await;
    let result = wait_for_result(&consoles, order_id, 7).await;
    let expected_gap = "Bank 3 has lost identity records; accounts not searched: 1.".to_owned();
    assert_eq!((list_accounts(&result), result.gaps), (vec![(1, 2, account_id)], vec![expected_gap]));
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_a_possible_match_without_its_record() {
    let consoles = Consoles::start().await;
    let similar_name = register_person(&consoles, 2, 1, ["Anna Berger", "1985-03-04", "T1"]).await;
    let equal_number = register_person(&consoles, 3, 2, ["Other Person", "1955-06-07", "T2"]).await;
    register_person(&consoles, 4, 3, ["Be An", "1985-03-04", "T3"]).await;
    let order_id = consoles.propose_order(&create_request("P-1", ["Ann Berg", "1985-03-04", "T2"]), &APPROVERS).await;
    let result = wait_for_result(&consoles, order_id, 7).await;
    assert_eq!(list_accounts(&result), [(1, 2, similar_name), (2, 3, equal_number)]);
    assert_eq!((result.outcome, result.answers[1]), (SearchOutcome::PossibleMatches, AnswerStatus::PossibleMatch));
    let bundle = PersonBundle::from_bytes(&download_file(&consoles, 1, order_id, OrderFile::Evidence).await).unwrap();
    assert!(bundle.list_accounts().all(|(_, _, record)| record == IdentityRecord::default()));

    let arguments = format!(
        "propose freeze --accounts-of {order_id} --court Court --case-number P-2 --legal-basis Act \
         --document genesis.json --deadline 2099-01-31"
    );
    let (_, error) = run_command(&consoles, &format_order_command(1, "maker", &arguments), "");
    assert_eq!(error, "failed");
    let arguments = arguments.replace(&format!("--accounts-of {order_id}"), &similar_name.to_string());
    run_successfully(&consoles, &format_order_command(1, "maker", &arguments));
}

/// A change of the result key, and a restore, both remove the result files.
#[tokio::test(flavor = "multi_thread")]
async fn keeps_an_answer_that_its_bank_cannot_repeat() {
    let mut consoles = Consoles::start().await;
    let account_id = register_person(&consoles, 3, 1, ["Anna Berg", "1985-03-04", "T1"]).await;
    let order_id = consoles.propose_order(&create_request("P-1", ["", "", "T1"]), &APPROVERS).await;
    wait_for_result(&consoles, order_id, 7).await;
    consoles.kill_console(3);
    consoles.kill_console(1);
    fs::remove_dir_all(consoles.get_data_directory(1).join("results")).unwrap();
    consoles.start_console(1);
    let get_result = async || consoles.get_maker(1).get_person_accounts(order_id).await;
    wait_until("the result", async || get_result().await.is_ok()).await;
    assert_eq!(list_accounts(&get_result().await.unwrap()), [(1, 3, account_id)]);
}
