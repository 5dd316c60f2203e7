//! Consoles and resolutions between the restart of an upgrade and the activation of the newest rules.

use std::process::Command;

use septet_console::{ErrorCode, model::*};
use septet_crypto::{Amount, Digest, OrderId};
use septet_ledger::{
    Rejection, RuleVersion, compute_revocation_id,
    view::{FindOperations, OperationStatus},
};

use crate::{committees::commit_resolution, common::wait_until, consoles::*};

/// Runs `septet resolution` with `arguments` at bank 1, and returns its standard error.
fn run_resolution_command(consoles: &Consoles, arguments: &str) -> String {
    let mut command = Command::new(EXECUTABLE);
    command.arg("resolution").args(arguments.split(' ')).args(["--directory", "bank-1"]);
    String::from_utf8(command.current_dir(&consoles.devnet.path).output().unwrap().stderr).unwrap()
}

/// Waits until every console refuses requests with the step that activates `next_version`.
async fn wait_for_refusals(consoles: &Consoles, next_version: u8) -> String {
    let step = format!("`septet resolution propose rules --rule-version {next_version}`");
    for bank in 1..=7 {
        let is_refused = async || {
            let error = consoles.get_maker(bank).propose_order(&create_freeze(1)).await.unwrap_err();
            error.code == ErrorCode::Unavailable && error.message.contains(&step)
        };
        wait_until("the console names the upgrade step", is_refused).await;
    }
    step
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_console_work_and_resolutions_until_rule_version_3() {
    let mut consoles = Consoles::start_under_rules(RuleVersion::V1).await;
    assert_eq!(run_resolution_command(&consoles, "propose approval-key --output key.json"), "");
    for next_version in [2, 3] {
        let step = wait_for_refusals(&consoles, next_version).await;
        let message = run_resolution_command(&consoles, "approve key.json");
        assert!(message.contains(&step), "{message}");
        let message = run_resolution_command(&consoles, "submit key.json");
        assert!(message.contains(&step), "{message}");
        commit_resolution(&consoles, &format!("rules --rule-version {next_version}"));
    }

    // Version 3 is that of release 0.3.0, so that upgrade interrupts no freeze and no deposit.
    consoles.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(run_resolution_command(&consoles, "approve key.json"), "");
    let account_id = consoles.register_customer(1).await;
    let deposit = DepositRequest { reference: "D-1".into(), account_id, amount: Amount(5) };
    consoles.get_maker(1).make_deposit(&deposit).await.unwrap();
    let freeze_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, freeze_id, OrderStatus::Committed).await;

    // An approval counts across the activation.
    let pending_id = consoles.propose_order(&create_freeze(2), &[1, 2, 3, 4]).await;
    commit_resolution(&consoles, "rules --rule-version 4");
    consoles.approve_order(pending_id, &[5]).await;
    consoles.wait_for_status(1, pending_id, OrderStatus::Committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revokes_withdrawn_and_failed_orders_of_earlier_releases_before_any_console_serves() {
    let mut consoles = Consoles::start_under_rules(RuleVersion::V1).await;
    wait_for_refusals(&consoles, 2).await;
    consoles.kill_console(1);
    let directory = consoles.devnet.banks[0].clone();
    let order_ids = [1, 2].map(|byte| OrderId(Digest([byte; 32])));
    let outcomes = [(Some("Vacated"), None), (None, Some(Rejection::FreezeListFull.to_string()))];
    for (order_id, (withdrawal_reason, ledger_rejection)) in order_ids.iter().zip(outcomes) {
        let sql = "INSERT INTO orders (
                       order_id, approval_deadline_ms, withdrawal_reason, ledger_rejection, kind, proposer, court,
                       case_number, document_hash, target_count, is_recipient, search_text, served_ms, deadline_ms
                   ) VALUES (?1, ?2, ?3, ?4, 'freeze', 1, 'Court', 'F-1', ?1, 1, FALSE, '', 0, 0)";
        let deadline_ms = septet_console::time::get_time_ms() + 3_600_000;
        let values = (order_id.to_string(), deadline_ms, withdrawal_reason, ledger_rejection);
        septet_console::open_records(&directory).unwrap().execute(sql, values).unwrap();
    }
    consoles.start_console(1);
    commit_resolution(&consoles, "rules --rule-version 2");

    let ledger_id = directory.genesis.get_ledger_id();
    let query =
        FindOperations(order_ids.map(|order_id| compute_revocation_id(&ledger_id, to_bank(1), order_id)).into());
    let are_revoked = async || {
        let find_revocations = async |connection: septet_process::BankConnection| {
            Ok(connection.validator.run_query(query.clone(), TIMEOUT).await?)
        };
        let statuses = run_on_connection(&directory, find_revocations);
        statuses.iter().all(|status| matches!(status, OperationStatus::Committed(_)))
    };
    wait_until("the ledger has both revocations", are_revoked).await;
    wait_for_refusals(&consoles, 3).await;
}
