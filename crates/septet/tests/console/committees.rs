//! A console whose bank replaces its keys.

use std::{
    fs,
    io::{BufRead as _, BufReader},
    process::{Command, Stdio},
};

use septet_config::{BankDirectory, SecretName, SecretStore};
use septet_console::{ErrorCode, model::*, open_records};
use septet_crypto::Amount;
use septet_devnet::ProcessId;
use septet_ledger::{OrderKind, Role};
use serde_json::Value;

use crate::{common::wait_until, consoles::*, orders::list_names};

pub fn run_command(consoles: &Consoles, bank: u8, arguments: &str) -> Value {
    let mut command = Command::new(EXECUTABLE);
    command.arg("--json").args(arguments.split(' ')).env("SEPTET_BANK_DIRECTORY", format!("bank-{bank}"));
    let output = command.current_dir(&consoles.devnet.path).output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Has bank 1 make the resolution of `septet resolution propose` with the words of `proposal`, and commits it.
pub fn commit_resolution(consoles: &Consoles, proposal: &str) {
    let proposal = run_command(consoles, 1, &format!("resolution propose {proposal} --output resolution.json"));
    for bank in 2..=6 {
        let id = proposal["id"].as_str().unwrap();
        run_command(consoles, bank, &format!("resolution approve resolution.json --expected-id {id}"));
    }
    run_command(consoles, 2, "resolution submit resolution.json");
    fs::remove_file(consoles.devnet.path.join("resolution.json")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_records_and_results_under_new_keys() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let deposit = DepositRequest { reference: "CASH-1".into(), account_id, amount: Amount(5) };
    consoles.get_maker(1).make_deposit(&deposit).await.unwrap();
    let create_request = |case_number| OrderRequest::new_sample(OrderKind::Identify, case_number, [account_id]);
    let earlier_id = consoles.propose_order(&create_request("CR-1"), &[1, 2, 3, 4, 5]).await;
    assert_eq!(list_names(&consoles, 1, earlier_id).await, ["Customer 1"]);
    // A revocation commits an anchor at once, under the old key.
    let directory = consoles.devnet.get_bank(to_bank(1)).clone();
    septet_console::provision_officer(
        &directory,
        &consoles.devnet.get_console_url(to_bank(1)),
        "maker-9",
        OfficerRole::Maker,
    )
    .unwrap();
    consoles.get_client(1, OfficerRole::Administrator).disable_officer("maker-9").await.unwrap();
    let old_seed = directory.secrets.read_seed(SecretName::Result).unwrap();
    let read_identity_secret = || -> [u8; 32] {
        let sql = "SELECT identity_secret FROM console_state";
        open_records(&directory).unwrap().query_one(sql, (), |row| row.get(0)).unwrap()
    };
    let old_identity_secret = read_identity_secret();
    let old_approval_seed = directory.secrets.read_seed(SecretName::Approval).unwrap();

    let keys = "consensus,worker,custodian,console,approval,result";
    let proposal = run_command(
        &consoles,
        1,
        &format!("resolution propose member --keys {keys} --name Renamed --output member.json"),
    );
    for bank in 2..=6 {
        let id = proposal["id"].as_str().unwrap();
        run_command(&consoles, bank, &format!("resolution approve member.json --expected-id {id}"));
    }
    run_command(&consoles, 1, "resolution submit member.json");
    let is_installed = async || directory.secrets.read_seed(SecretName::Approval).unwrap() != old_approval_seed;
    wait_until("the console installs its approval key", is_installed).await;
    for bank in 2..=7 {
        let has_restarted =
            async || consoles.get_maker(bank).get_health().await.is_ok_and(|health| health.banks[0].name == "Renamed");
        wait_until("every console is in the new epoch", has_restarted).await;
    }
    consoles.cluster.wait_until_ready(TIMEOUT).await.unwrap();

    // The officers' tokens are still valid.
    assert_eq!(list_names(&consoles, 1, earlier_id).await, ["Customer 1"]);
    assert_eq!(consoles.get_client(1, OfficerRole::Auditor).verify_audit_log().await.unwrap().gaps.len(), 0);
    let later_id = consoles.propose_order(&create_request("CR-2"), &[1, 2, 3, 4, 5]).await;
    assert_eq!(list_names(&consoles, 1, later_id).await, ["Customer 1"]);
    let rejected_id = consoles.propose_order(&create_freeze(1), &[2]).await;
    consoles.wait_until(1, rejected_id, |_| true).await;
    consoles.get_checker(1).reject_order(rejected_id, "Wrong court").await.unwrap();
    consoles.wait_until(2, rejected_id, |detail| detail.banks[0].reason.is_some()).await;

    assert_ne!(read_identity_secret(), old_identity_secret);
    let thief_directory = tempfile::tempdir().unwrap();
    let secrets = SecretStore::new(thief_directory.path());
    fs::create_dir_all(secrets.get_path(SecretName::Result).parent().unwrap()).unwrap();
    SecretStore::write_seed_file(&secrets.get_path(SecretName::Result), &old_seed).unwrap();
    assert!(open_records(&BankDirectory { secrets, ..directory.clone() }).is_err());

    // Without its database, the console knows the reference only by the id on the ledger.
    consoles.kill_console(1);
    fs::remove_dir_all(consoles.get_data_directory(1)).unwrap();
    consoles.restart_console(1).await;
    consoles.devnet.banks[0] = BankDirectory::open(&directory.path).unwrap();
    consoles.provision_officers(1);
    let result = consoles.get_maker(1).make_deposit(&DepositRequest { amount: Amount(6), ..deposit }).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::Conflict));
}

#[tokio::test(flavor = "multi_thread")]
async fn approves_resolution_with_the_key_that_the_ledger_listed_while_the_bank_was_paused() {
    let mut consoles = Consoles::start().await;
    consoles.kill_console(1);
    run_command(&consoles, 1, "resolution propose approval-key --output key.json");
    consoles.cluster.pause_bank(to_bank(1));
    // A bank needs no ledger to approve the proposal of its only staged key.
    for bank in 1..=5 {
        run_command(&consoles, bank, "resolution approve key.json");
    }
    run_command(&consoles, 2, "resolution submit key.json");
    run_command(&consoles, 2, "resolution propose issuance-limit --bank 2 --limit 5 --output limit.json");
    consoles.cluster.resume_bank(to_bank(1));
    for bank in 1..=5 {
        run_command(&consoles, bank, "resolution approve limit.json");
    }
    run_command(&consoles, 2, "resolution submit limit.json");
}

#[tokio::test(flavor = "multi_thread")]
async fn installs_a_result_key_after_another_process_has_closed_the_database() {
    let mut consoles = Consoles::start().await;
    let directory = consoles.devnet.get_bank(to_bank(1)).clone();
    let old_seed = directory.secrets.read_seed(SecretName::Result).unwrap();
    let backup_connection = open_records(&directory).unwrap();
    backup_connection.query_one("SELECT count(*) FROM console_state", (), |row| row.get::<_, i64>(0)).unwrap();
    commit_resolution(&consoles, "member --keys result");
    let log_path = consoles.cluster.get_log_path(ProcessId::new(to_bank(1), Role::Console));
    let has_retried = async || {
        assert_eq!(consoles.cluster.reap_exited(), [], "a process has exited");
        fs::read_to_string(&log_path).unwrap().matches("another process has").count() > 1
    };
    wait_until("the console tries the open database twice", has_retried).await;

    drop(backup_connection);
    let is_installed = async || directory.secrets.read_seed(SecretName::Result).unwrap() != old_seed;
    wait_until("the console installs its result key", is_installed).await;
    wait_until("the console serves", async || consoles.get_maker(1).get_health().await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn submits_a_resolution_while_the_validator_restarts() {
    let mut consoles = Consoles::start().await;
    run_command(&consoles, 2, "resolution propose issuance-limit --bank 2 --limit 5 --output limit.json");
    for bank in 1..=5 {
        run_command(&consoles, bank, "resolution approve limit.json");
    }
    let validator = ProcessId::new(to_bank(2), Role::Validator);
    consoles.cluster.kill_processes(|process| process == validator);
    let mut command = Command::new(EXECUTABLE);
    command.args(["resolution", "submit", "limit.json", "--directory", "bank-2"]).current_dir(&consoles.devnet.path);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let first_line = lines.next().unwrap();
    assert!(first_line.contains("validator does not answer"), "{first_line}");
    consoles.cluster.start_process(validator).unwrap();
    let other_lines: Vec<_> = lines.collect();
    assert!(child.wait().unwrap().success(), "{first_line} {other_lines:?}");
}
