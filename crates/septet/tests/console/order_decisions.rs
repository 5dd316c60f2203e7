//! Decisions on orders keep their effect across restores, key replacements and temporary refusals.

use std::{fs, process::Command};

use commonware_runtime::Supervisor as _;
use rustix::process::{Pid, Signal, kill_process};
use septet_config::{BankDirectory, SecretName};
use septet_console::{ErrorCode, model::*, open_records};
use septet_crypto::{
    AccountId, Digest, FREEZE_TREE_CAPACITY, KeyEpoch, OrderId, decode, encode, get_escrow_generator, hash_value,
};
use septet_devnet::ProcessId;
use septet_escrow::{BadShareEvidence, ChunkHeader, ChunkTargets, ResultSecretKey};
use septet_ledger::{
    Approvable as _, Approved, BankAction, CaseReference, MAX_FREEZE_ACCOUNTS, Operation, Order, OrderAction,
    OrderKind, Rejection, Role, SignedAction,
};
use septet_link::{Client, TokioContext};
use septet_messages::{
    console::{SignedStatement, Statement, StatementKind},
    custodian::{CustodianProtocol, CustodianRequest, CustodianResponse, ShareRecipient, ShareRefusal, ShareRequest},
    worker::{SubmitError, WorkerPool},
};
use septet_process::BankConnection;
use serde_json::Value;

use crate::{
    commands::register_court_key,
    common::{retry_until_ok, wait_until},
    consoles::*,
    orders::list_names,
};

fn run_command(consoles: &Consoles, directory: &str, arguments: &str) -> Value {
    let mut command = Command::new(EXECUTABLE);
    command.arg("--json").args(arguments.split(' ')).env("SEPTET_BANK_DIRECTORY", directory);
    let output = command.current_dir(&consoles.devnet.path).output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Proposes a resolution in the bank `directory`, and commits it with the approvals of banks 2 to 6.
pub fn commit_resolution(consoles: &Consoles, directory: &str, arguments: &str) {
    let proposal =
        run_command(consoles, directory, &format!("resolution propose {arguments} --output resolution.json"));
    for bank in 2..=6 {
        let arguments =
            format!("resolution approve resolution.json --expected-id {}", proposal["id"].as_str().unwrap());
        run_command(consoles, &format!("bank-{bank}"), &arguments);
    }
    run_command(consoles, "bank-2", "resolution submit resolution.json");
    fs::remove_file(consoles.devnet.path.join("resolution.json")).unwrap();
}

async fn wait_for_name(consoles: &Consoles, banks: impl IntoIterator<Item = u8>, name: &str) {
    for bank in banks {
        let has_name =
            async || consoles.get_maker(bank).get_health().await.is_ok_and(|health| health.banks[0].name == name);
        wait_until("the console is in the new epoch", has_name).await;
    }
}

/// Restores the backup of bank 1, and waits until its console answers.
async fn restore_console(consoles: &mut Consoles) {
    consoles.kill_console(1);
    run_command(consoles, "bank-1", "console restore backup");
    consoles.start_console(1);
    let is_serving =
        async || get_error_code(consoles.get_maker(1).get_profile().await) == Some(ErrorCode::Unauthenticated);
    wait_until("the restored console answers", is_serving).await;
    consoles.devnet.banks[0] = BankDirectory::open(&consoles.devnet.banks[0].path).unwrap();
    consoles.provision_officers(1);
}

#[tokio::test(flavor = "multi_thread")]
async fn revokes_a_restored_draft_that_was_published() {
    let mut consoles = Consoles::start().await;
    let order_id = consoles.get_maker(1).propose_order(&create_freeze(1)).await.unwrap().order_id;
    run_command(&consoles, "bank-1", "console backup --output backup");
    consoles.approve_order(order_id, &[1, 2]).await;
    (2..=7).for_each(|bank| consoles.kill_console(bank));
    restore_console(&mut consoles).await;
    consoles.wait_for_status(1, order_id, OrderStatus::Draft).await;
    consoles.get_checker(1).withdraw_order(order_id, "Vacated").await.unwrap();
    assert!(consoles.get_checker(1).get_order_review(order_id).await.unwrap().revocation_sequence.is_some());
    consoles.start_console(2);
    consoles.wait_for_status(2, order_id, OrderStatus::Withdrawn).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovers_orders_without_retracted_reviews_or_late_approval_times() {
    let mut consoles = Consoles::start().await;
    let rejected_id = consoles.propose_order(&create_freeze(1), &[2]).await;
    consoles.wait_until(1, rejected_id, |_| true).await;
    consoles.get_maker(1).approve_order(rejected_id).await.unwrap();
    run_command(&consoles, "bank-1", "console backup --output backup");
    consoles.get_maker(1).reject_order(rejected_id, "Wrong account").await.unwrap();
    let request = create_freeze(2);
    let committed_id = consoles.propose_order(&request, &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, committed_id, OrderStatus::Committed).await;
    restore_console(&mut consoles).await;

    let detail = consoles
        .wait_until(1, committed_id, |detail| detail.order.sequence.is_some() && detail.order.document_name.is_some())
        .await;
    let has_late_approval = detail.banks.iter().any(|bank| bank.decided_ms > detail.order.committed_ms);
    let approval_error = get_error_code(consoles.get_checker(1).approve_order(rejected_id).await);
    let repeated_id = consoles.get_maker(1).propose_order(&request).await.ok().map(|order| order.order_id);
    let withdrawal_error = get_error_code(consoles.get_checker(1).withdraw_order(committed_id, "Vacated").await);
    assert_eq!(
        (has_late_approval, approval_error, repeated_id, withdrawal_error),
        (false, Some(ErrorCode::MakerReviewRequired), Some(committed_id), Some(ErrorCode::LedgerRejected))
    );
    let request = OrderRequest { served_ms: None, court: request.court.replace(' ', "\u{a0}"), ..request };
    assert_eq!(consoles.get_maker(1).propose_order(&request).await.unwrap().order_id, committed_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn asks_again_for_an_approval_under_a_replaced_key() {
    let mut consoles = Consoles::start().await;
    consoles.kill_console(7);
    let order_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4]).await;
    consoles.wait_until(1, order_id, |detail| detail.order.approval_count == 4).await;
    commit_resolution(&consoles, "bank-1", "member --keys console,approval --name Renamed");
    consoles.start_console(7);
    wait_for_name(&consoles, 1..=7, "Renamed").await;
    for bank in [1, 2, 7] {
        let is_void = |detail: &OrderDetail| detail.order.approval_count == 3 && detail.banks[0].decision.is_none();
        consoles.wait_until(bank, order_id, is_void).await;
    }
    consoles.approve_order(order_id, &[7, 1]).await;
    consoles.wait_for_status(7, order_id, OrderStatus::Committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovers_decisions_from_before_a_console_key_replacement_and_before_relays() {
    let mut consoles = Consoles::start().await;
    let rejected_id = consoles.propose_order(&create_freeze(1), &[2]).await;
    consoles.wait_until(1, rejected_id, |_| true).await;
    run_command(&consoles, "bank-1", "console backup --output backup");
    (3..=7).for_each(|bank| consoles.kill_console(bank));
    let published_id = consoles.propose_order(&create_freeze(2), &[1]).await;
    consoles.wait_until(2, published_id, |_| true).await;
    // Release 0.1.0 kept no copy of a statement to relay.
    open_records(consoles.devnet.get_bank(to_bank(2))).unwrap().execute("DELETE FROM relayed_statements", ()).unwrap();
    consoles.get_checker(1).reject_order(rejected_id, "Wrong account").await.unwrap();
    consoles.wait_until(2, rejected_id, |detail| detail.order.rejection_count == 1).await;
    commit_resolution(&consoles, "bank-1", "member --keys console --name Renamed");
    wait_for_name(&consoles, 1..=2, "Renamed").await;
    // Bank 2 has read the whole feed again when it has this order.
    let later_id = retry_until_ok(async || consoles.get_maker(1).propose_order(&create_freeze(3)).await).await.order_id;
    consoles.approve_order(later_id, &[1, 2]).await;

    restore_console(&mut consoles).await;
    consoles.wait_until(1, rejected_id, |detail| detail.order.own_decision == Some(Decision::Rejected)).await;
    consoles.wait_for_status(1, published_id, OrderStatus::Pending).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn gets_orders_that_their_connected_approver_has_lost() {
    let mut consoles = Consoles::start().await;
    consoles.kill_console(7);
    let mut order_ids = Vec::new();
    for number in 1..=3 {
        let request = OrderRequest { document: vec![1; 1 << 20], ..create_freeze(number) };
        order_ids.push(consoles.propose_order(&request, &[1]).await);
        consoles.wait_until(2, order_ids[order_ids.len() - 1], |_| true).await;
    }
    // Like a console that is still recovering, bank 1 has two of its approvals, and none of the orders.
    let sql = "DELETE FROM feed WHERE number = 3; DELETE FROM orders";
    open_records(consoles.devnet.get_bank(to_bank(1))).unwrap().execute_batch(sql).unwrap();
    consoles.start_console(7);
    for order_id in order_ids {
        consoles.wait_for_status(7, order_id, OrderStatus::Pending).await;
    }
    let sql = "SELECT byte_count FROM peer_usage WHERE bank = 1";
    let charged_bytes: u64 =
        open_records(consoles.devnet.get_bank(to_bank(2))).unwrap().query_one(sql, (), |row| row.get(0)).unwrap();
    assert!(charged_bytes < 2 << 20, "one document of 1 MiB has used {charged_bytes} bytes of the quota");
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_or_withdraws_an_order_after_a_temporary_refusal() {
    let consoles = Consoles::start().await;
    let request = OrderRequest::new_sample(OrderKind::Freeze, "F-1", [1_u64, 2].map(|number| AccountId(number.into())));
    let first_id = consoles.propose_order(&request, &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, first_id, OrderStatus::Committed).await;
    fill_freeze_list(&consoles, FREEZE_TREE_CAPACITY - 2);
    let mut order_ids = Vec::new();
    for number in [3, 4] {
        order_ids.push(consoles.propose_order(&create_freeze(number), &[1, 2, 3, 4]).await);
    }
    for &order_id in &order_ids {
        consoles.approve_order(order_id, &[5]).await;
        let detail = consoles.wait_until(1, order_id, |detail| detail.order.ledger_rejection.is_some()).await;
        assert_eq!(detail.order.status, OrderStatus::Approved);
    }
    consoles.get_checker(1).withdraw_order(order_ids[0], "Vacated").await.unwrap();
    consoles.propose_order(&OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [first_id]), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(7, order_ids[1], OrderStatus::Committed).await;
    consoles.wait_for_status(7, order_ids[0], OrderStatus::Withdrawn).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn submits_a_lift_after_a_freeze_that_was_approved_with_it() {
    let consoles = Consoles::start().await;
    let first_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, first_id, OrderStatus::Committed).await;
    let accounts = (1..=20_000_u64).map(|number| AccountId(number.into()));
    let wider_id =
        consoles.propose_order(&OrderRequest::new_sample(OrderKind::Freeze, "F-2", accounts), &[1, 2, 3, 4]).await;
    let lift_id =
        consoles.propose_order(&OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [first_id]), &[1, 2, 3, 4]).await;
    for order_id in [lift_id, wider_id] {
        for bank in 1..=7 {
            consoles.wait_until(bank, order_id, |detail| detail.order.approval_count == 4).await;
        }
    }
    for client in [consoles.get_maker(5), consoles.get_checker(5)] {
        client.approve_orders(&[lift_id, wider_id]).await.unwrap();
    }
    let lift = consoles.wait_for_status(1, lift_id, OrderStatus::Committed).await.order;
    let wider = consoles.wait_for_status(1, wider_id, OrderStatus::Committed).await.order;
    assert!(wider.sequence < lift.sequence, "the account was free between its two freezes");

    let filter = OrderFilter { view: OrderView::ActiveFreezes, ..OrderFilter::default() };
    let prefix = &AccountId(1.into()).to_string()[..12];
    for search in [prefix.to_owned(), format!("{prefix}…")] {
        let page = consoles.get_maker(1).list_orders(&filter, &PageQuery { search, ..PageQuery::default() }).await;
        assert_eq!(get_error_code(page), Some(ErrorCode::InvalidInput));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn returns_a_committed_lift_that_is_entered_again() {
    let consoles = Consoles::start().await;
    let freeze_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, freeze_id, OrderStatus::Committed).await;
    let request = OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [freeze_id]);
    let lift_id = consoles.propose_order(&request, &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, lift_id, OrderStatus::Committed).await;
    assert_eq!(consoles.get_maker(1).propose_order(&request).await.unwrap().order_id, lift_id);
    let other_request = OrderRequest { case_number: "U-2".into(), ..request };
    assert_eq!(get_error_code(consoles.get_maker(1).propose_order(&other_request).await), Some(ErrorCode::Conflict));
}

/// Waits until `sql` selects a row in the records of `bank`.
async fn wait_for_row(consoles: &Consoles, bank: u8, sql: &str) {
    let records = open_records(consoles.devnet.get_bank(to_bank(bank))).unwrap();
    wait_until(sql, async || records.prepare(sql).unwrap().exists(()).unwrap()).await;
}

fn execute_sql(consoles: &Consoles, bank: u8, sql: &str) {
    open_records(consoles.devnet.get_bank(to_bank(bank))).unwrap().execute_batch(sql).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn revokes_a_restored_draft_whose_approval_is_void() {
    let mut consoles = Consoles::start().await;
    let order_id = consoles.get_maker(1).propose_order(&create_freeze(1)).await.unwrap().order_id;
    run_command(&consoles, "bank-1", "console backup --output backup");
    consoles.approve_order(order_id, &[1, 2]).await;
    for bank in 2..=7 {
        wait_for_row(&consoles, bank, "SELECT 1 FROM relayed_statements WHERE author = 1").await;
    }
    commit_resolution(&consoles, "bank-1", "approval-key");
    restore_console(&mut consoles).await;
    wait_for_row(&consoles, 1, "SELECT count(*) FROM relay_cursors WHERE author = 1 HAVING count(*) = 6").await;
    let later_id = consoles.propose_order(&create_freeze(2), &[2, 3, 4, 5, 6]).await;
    consoles.wait_for_status(1, later_id, OrderStatus::Committed).await;
    consoles.get_checker(1).withdraw_order(order_id, "Vacated").await.unwrap();
    let review = consoles.get_checker(1).get_order_review(order_id).await.unwrap();
    assert!(review.revocation_sequence.is_some(), "the ledger has no revocation of the withdrawn order");
}

#[tokio::test(flavor = "multi_thread")]
async fn resumes_the_revocation_of_a_draft_after_a_restart() {
    let mut consoles = Consoles::start().await;
    let (maker, checker) = (consoles.get_maker(1).clone(), consoles.get_checker(1).clone());
    let is_revoked = async |order_id| {
        retry_until_ok(async || checker.get_order_review(order_id).await).await.revocation_sequence.is_some()
    };
    let order_id = maker.propose_order(&create_freeze(2)).await.unwrap().order_id;
    let worker = ProcessId::new(to_bank(1), Role::Worker);
    consoles.cluster.kill_processes(|process| process == worker);
    tokio::select! {
        Ok(()) = checker.withdraw_order(order_id, "Vacated") => panic!("a withdrawal succeeds without a worker"),
        _ = consoles.wait_for_status(1, order_id, OrderStatus::Withdrawn) => {}
    }
    consoles.kill_console(1);
    consoles.cluster.start_process(worker).unwrap();
    consoles.start_console(1);
    wait_until("the ledger has the revocation", async || is_revoked(order_id).await).await;
}

/// Enters a draft at bank 1, calls `before_discard`, and discards the draft.
async fn discard_draft(consoles: &Consoles, before_discard: impl FnOnce()) -> OrderId {
    let order_id = consoles.get_maker(1).propose_order(&create_freeze(1)).await.unwrap().order_id;
    before_discard();
    consoles.get_maker(1).withdraw_order(order_id, "Vacated").await.unwrap();
    let review = consoles.get_maker(1).get_order_review(order_id).await.unwrap();
    assert!(review.revocation_sequence.is_some(), "the ledger has no revocation of the discarded draft");
    order_id
}

#[tokio::test(flavor = "multi_thread")]
async fn revives_no_discarded_draft_after_a_restore() {
    let mut consoles = Consoles::start().await;
    let kept_id = consoles.get_maker(1).propose_order(&create_freeze(2)).await.unwrap().order_id;
    let replace_backup = || {
        let _ = fs::remove_dir_all(consoles.devnet.path.join("backup"));
        run_command(&consoles, "bank-1", "console backup --output backup");
    };
    let discarded_id = discard_draft(&consoles, replace_backup).await;
    consoles.kill_console(1);
    fs::remove_dir_all(consoles.get_data_directory(1)).unwrap();
    restore_console(&mut consoles).await;
    if consoles.get_maker(1).approve_order(discarded_id).await.is_ok() {
        consoles.approve_order(discarded_id, &[1, 2, 3, 4, 5]).await;
        consoles.wait_for_status(1, discarded_id, OrderStatus::Committed).await;
    }
    assert_eq!(consoles.get_maker(1).get_order(discarded_id).await.unwrap().order.status, OrderStatus::Withdrawn);
    consoles.approve_order(kept_id, &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, kept_id, OrderStatus::Committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withdraws_a_discarded_draft_that_a_copy_has_as_published() {
    let mut consoles = Consoles::start().await;
    let replace_backup = || {
        let _ = fs::remove_dir_all(consoles.devnet.path.join("backup"));
        execute_sql(&consoles, 1, "UPDATE orders SET is_draft = FALSE");
        run_command(&consoles, "bank-1", "console backup --output backup");
        execute_sql(&consoles, 1, "UPDATE orders SET is_draft = TRUE");
    };
    let order_id = discard_draft(&consoles, replace_backup).await;
    restore_console(&mut consoles).await;
    consoles.wait_for_status(1, order_id, OrderStatus::Withdrawn).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withdraws_a_revoked_draft_before_a_restored_console_serves() {
    let mut consoles = Consoles::start().await;
    let order_id = consoles.get_maker(1).propose_order(&create_freeze(1)).await.unwrap().order_id;
    run_command(&consoles, "bank-1", "console backup --output backup");
    consoles.get_maker(1).withdraw_order(order_id, "Vacated").await.unwrap();
    restore_console(&mut consoles).await;
    assert_eq!(consoles.get_maker(1).get_order(order_id).await.unwrap().order.status, OrderStatus::Withdrawn);
}

#[tokio::test(flavor = "multi_thread")]
async fn warns_of_a_withdrawn_draft_until_the_ledger_has_its_revocation() {
    let mut consoles = Consoles::start().await;
    let path = consoles.devnet.banks[0].path.clone();
    let has_warning = |order_id: OrderId| {
        let arguments = format!("order show {order_id} --credentials officers/checker-1.json");
        let output = Command::new(EXECUTABLE).args(arguments.split(' ')).current_dir(&path).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8_lossy(&output.stdout).contains("can still commit")
    };
    let discarded_id = discard_draft(&consoles, || {}).await;
    let order_id = consoles.get_maker(1).propose_order(&create_freeze(2)).await.unwrap().order_id;
    let worker = ProcessId::new(to_bank(1), Role::Worker);
    consoles.cluster.kill_processes(|process| process == worker);
    tokio::select! {
        Ok(()) = consoles.get_checker(1).withdraw_order(order_id, "Vacated") => panic!("a revocation needs a worker"),
        _ = consoles.wait_for_status(1, order_id, OrderStatus::Withdrawn) => {}
    }
    assert_eq!([discarded_id, order_id].map(has_warning), [false, true]);
    consoles.cluster.start_process(worker).unwrap();
    wait_until("the warning is gone", async || !has_warning(order_id)).await;
    assert!(consoles.get_checker(1).get_order_review(order_id).await.unwrap().revocation_sequence.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn agrees_on_the_rejection_before_a_void_approval_until_its_renewal() {
    let mut consoles = Consoles::start().await;
    consoles.kill_console(7);
    let order_id = consoles.propose_order(&create_freeze(1), &[2]).await;
    consoles.wait_until(1, order_id, |_| true).await;
    consoles.get_maker(1).reject_order(order_id, "Not served").await.unwrap();
    consoles.approve_order(order_id, &[1]).await;
    consoles.wait_until(2, order_id, |detail| detail.order.approval_count == 2).await;
    commit_resolution(&consoles, "bank-1", "approval-key");
    // Bank 7 cannot verify the approval, so the rejection is all that it can know.
    consoles.start_console(7);
    let wait_for_decision = async |expected| {
        for bank in 1..=7 {
            consoles.wait_until(bank, order_id, |detail| detail.banks[0].decision == Some(expected)).await;
        }
    };
    wait_for_decision(Decision::Rejected).await;
    let filter = OrderFilter { view: OrderView::NeedsChecker, ..OrderFilter::default() };
    assert_eq!(consoles.get_checker(1).list_orders(&filter, &PageQuery::default()).await.unwrap().total_count, 1);
    consoles.get_checker(1).approve_order(order_id).await.unwrap();
    wait_for_decision(Decision::Approved).await;
}

/// Executes `sql` with the content database of bank 1 attached.
fn execute_content_sql(consoles: &Consoles, sql: &str) {
    let seed = consoles.devnet.banks[0].secrets.read_seed(SecretName::Result).unwrap();
    let key = hash_value("septet/console/database-key/v1", &*seed);
    let path = consoles.get_data_directory(1).join("content.sqlite");
    execute_sql(consoles, 1, &format!("ATTACH '{}' AS content KEY \"x'{key}'\"; {sql}", path.display()));
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuilds_a_target_index_that_has_keys_of_another_hashing_key() {
    let mut consoles = Consoles::start().await;
    for number in 1..=3 {
        consoles.get_maker(1).propose_order(&create_freeze(number)).await.unwrap();
    }
    let wait_for_searches = async |consoles: &Consoles| {
        for number in 1..=3_u64 {
            let query = PageQuery { search: AccountId(number.into()).to_string(), ..PageQuery::default() };
            let filter = OrderFilter::default();
            let has_order = async || consoles.get_maker(1).list_orders(&filter, &query).await.unwrap().total_count == 1;
            wait_until("the search by target finds the order", has_order).await;
        }
    };
    wait_for_searches(&consoles).await;
    // Release 0.2.0 kept its index when the hashing key changed, so any of its orders can have other keys.
    // In the last case, all have, and the console had stopped while it indexed the order with the lowest key.
    let restore_release_schema = "DROP TABLE saved_inputs; DROP TABLE person_answers; DROP TABLE IF EXISTS target_index_key; PRAGMA content.user_version = 1";
    let outdate_keys = "UPDATE target_index SET target_key = unhex('ffffffff' || hex(randomblob(12)))";
    for sql in [
        format!("{outdate_keys} WHERE proposal_number = 1"),
        format!("{outdate_keys} WHERE proposal_number = 2"),
        format!("{outdate_keys} WHERE proposal_number = 3"),
        format!(
            "{outdate_keys}; INSERT OR IGNORE INTO unindexed_proposals SELECT order_id FROM proposals
             WHERE proposal_number = (SELECT proposal_number FROM target_index LIMIT 1)"
        ),
    ] {
        consoles.kill_console(1);
        execute_content_sql(&consoles, &format!("{sql}; {restore_release_schema}"));
        consoles.restart_console(1).await;
        wait_for_searches(&consoles).await;
    }
}

/// Gives bank 2 an approval by bank 1, and wakes no console that waits for its statements.
fn insert_standby_approval(consoles: &Consoles, order_id: OrderId) {
    let directory = &consoles.devnet.banks[0];
    let (approval_key, console_key) =
        (directory.secrets.read_approval_key().unwrap(), directory.read_signing_key(Role::Console).unwrap());
    let kind = StatementKind::Approval(approval_key.sign(&Order::derive_approval_digest(&order_id)));
    let signed = SignedStatement::sign(&directory.genesis.get_ledger_id(), Statement { order_id, kind }, &console_key);
    let sql = "INSERT INTO relayed_statements (author, number, signed_statement)
               SELECT 1, coalesce(max(number), 0) + 1, ? FROM relayed_statements WHERE author = 1";
    open_records(&consoles.devnet.banks[1]).unwrap().execute(sql, [encode(&signed)]).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_rejection_directly_after_the_approval_of_a_standby() {
    let consoles = Consoles::start().await;
    for number in 1..=2 {
        let order_id = consoles.propose_order(&create_freeze(number), &[2]).await;
        consoles.wait_for_status(1, order_id, OrderStatus::Pending).await;
        insert_standby_approval(&consoles, order_id);
        let rejection = consoles.get_checker(1).reject_order(order_id, "No legal basis").await;
        assert_eq!(get_error_code(rejection), Some(ErrorCode::Conflict));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn confirms_no_rejection_while_a_silent_console_may_have_the_approval_of_a_standby() {
    let mut consoles = Consoles::start().await;
    let order_id = consoles.propose_order(&create_freeze(1), &[2]).await;
    consoles.wait_for_status(1, order_id, OrderStatus::Pending).await;
    let standby = crate::payouts::start_standby(&consoles).await;
    wait_for_row(&consoles, 1, &format!("SELECT 1 FROM audit_log WHERE action = '{MISSING_ENTRIES_ACTION}'")).await;
    drop(standby);
    consoles.kill_console(2);
    insert_standby_approval(&consoles, order_id);
    // The second time, the order was served before the standby ran, and reached this console three days after that.
    for delay_ms in [0, 3 * 86_400_000] {
        let sql = format!(
            "UPDATE orders SET served_ms = served_ms - {delay_ms};
             UPDATE audit_log SET time_ms = time_ms - {delay_ms}"
        );
        execute_sql(&consoles, 1, &sql);
        let error = consoles.get_checker(1).reject_order(order_id, "No legal basis").await.unwrap_err();
        assert!(error.code == ErrorCode::Unavailable && error.message.contains("not confirmed"), "{error}");
    }
    consoles.restart_console(2).await;
    consoles.wait_until(1, order_id, |detail| detail.order.own_decision == Some(Decision::Approved)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revokes_an_order_that_gets_its_fifth_approval_during_the_withdrawal() {
    let consoles = Consoles::start().await;
    let order_id = consoles.propose_order(&create_freeze(1), &[1]).await;
    let records = open_records(&consoles.devnet.banks[0]).unwrap();
    records.execute_batch("BEGIN IMMEDIATE; UPDATE orders SET approval_count = 5").unwrap();
    let commit_approval = async {
        // The result must not depend on this delay, during which the withdrawal can read but not write.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        records.execute_batch("COMMIT").unwrap();
    };
    tokio::join!(consoles.get_checker(1).withdraw_order(order_id, "Vacated"), commit_approval).0.unwrap();
    assert!(consoles.get_checker(1).get_order_review(order_id).await.unwrap().revocation_sequence.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_learning_the_approvals_of_a_standby_from_relays() {
    let consoles = Consoles::start().await;
    // The console may read the first approval as part of its start.
    for number in 1..=2 {
        let order_id = consoles.propose_order(&create_freeze(number), &[2]).await;
        consoles.wait_for_status(1, order_id, OrderStatus::Pending).await;
        insert_standby_approval(&consoles, order_id);
        consoles.wait_until(1, order_id, |detail| detail.order.own_decision == Some(Decision::Approved)).await;
        let rejection = consoles.get_checker(1).reject_order(order_id, "No legal basis").await;
        assert_eq!(get_error_code(rejection), Some(ErrorCode::Conflict));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clears_a_restored_review_whose_approval_is_void() {
    let mut consoles = Consoles::start().await;
    let order_id = consoles.propose_order(&create_freeze(1), &[2, 1]).await;
    run_command(&consoles, "bank-1", "console backup --output backup");
    commit_resolution(&consoles, "bank-1", "approval-key");
    consoles.wait_until(1, order_id, |detail| detail.order.approval_count == 1).await;
    (2..=7).for_each(|bank| consoles.kill_console(bank));
    consoles.get_maker(1).reject_order(order_id, "Forged").await.unwrap();
    restore_console(&mut consoles).await;
    consoles.wait_until(1, order_id, |detail| detail.order.approval_count == 1).await;
    let approval_error = get_error_code(consoles.get_checker(1).approve_order(order_id).await);
    assert_eq!(approval_error, Some(ErrorCode::MakerReviewRequired));
    consoles.approve_order(order_id, &[1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_a_rejection_that_arrives_before_a_void_approval_is_removed() {
    let mut consoles = Consoles::start().await;
    let order_id = consoles.propose_order(&create_freeze(1), &[2]).await;
    consoles.wait_until(1, order_id, |_| true).await;
    consoles.get_maker(1).reject_order(order_id, "Forged").await.unwrap();
    consoles.wait_until(7, order_id, |detail| detail.order.rejection_count == 1).await;
    // Like a console whose ledger is behind, bank 7 also has an approval that the key of bank 1 does not verify.
    let sql = "UPDATE statements SET approval = (SELECT approval FROM statements WHERE bank = 2) WHERE bank = 1;
               UPDATE orders SET approval_count = 2, rejection_count = 0";
    execute_sql(&consoles, 7, sql);
    consoles.restart_console(7).await;
    let detail = consoles.wait_until(7, order_id, |detail| detail.order.approval_count == 1).await;
    assert_eq!(detail.order.rejection_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn replaces_a_void_approval_with_a_relayed_one() {
    let mut consoles = Consoles::start().await;
    consoles.kill_console(7);
    let order_id = consoles.propose_order(&create_freeze(1), &[1]).await;
    consoles.wait_until(2, order_id, |_| true).await;
    consoles.kill_console(1);
    let signature_bytes = size_of::<septet_crypto::Signature>();
    let sql = format!("INSERT INTO statements VALUES ('{order_id}', 1, zeroblob({signature_bytes}), NULL, NULL, 0)");
    execute_sql(&consoles, 7, &sql);
    consoles.start_console(7);
    consoles.wait_until(7, order_id, |detail| detail.order.approval_count == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn submits_a_lift_after_a_queued_freeze() {
    let consoles = Consoles::start().await;
    let first_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, first_id, OrderStatus::Committed).await;
    let wider_request = OrderRequest::new_sample(OrderKind::Freeze, "F-9", [AccountId(1.into()), AccountId(3.into())]);
    let wider_id = consoles.propose_order(&wider_request, &[1, 2, 3, 4]).await;
    let lift_id =
        consoles.propose_order(&OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [first_id]), &[1, 2, 3, 4]).await;
    for bank in 1..=7 {
        consoles.wait_until(bank, wider_id, |detail| detail.order.approval_count == 4).await;
    }
    // The ledger queues a freeze that closely follows another.
    let unrelated_id = consoles.propose_order(&create_freeze(2), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(5, unrelated_id, OrderStatus::Committed).await;
    consoles.approve_order(wider_id, &[5]).await;
    consoles.approve_order(lift_id, &[5]).await;
    let lift = consoles.wait_for_status(1, lift_id, OrderStatus::Committed).await.order;
    let wider = consoles.wait_for_status(1, wider_id, OrderStatus::Committed).await.order;
    assert!(wider.sequence < lift.sequence, "the lift committed before the queued freeze");
}

#[tokio::test(flavor = "multi_thread")]
async fn submits_no_lift_while_an_approved_order_is_not_downloaded() {
    let consoles = Consoles::start().await;
    let freeze_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, freeze_id, OrderStatus::Committed).await;
    // This download has no job, so it stays pending.
    let missing_id = "01".repeat(32);
    let sql = format!(
        "INSERT INTO statements SELECT '{missing_id}', bank, approval, NULL, NULL, 0 FROM statements LIMIT 3;
         INSERT INTO pending_downloads VALUES ('{missing_id}', 1)"
    );
    for bank in 1..=7 {
        consoles.wait_for_status(bank, freeze_id, OrderStatus::Committed).await;
        execute_sql(&consoles, bank, &sql);
    }
    let request = OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [freeze_id]);
    let lift_id = consoles.propose_order(&request, &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_metric(5, "septet_console_task_failures_total", "submit_order", 4).await;
    assert_eq!(consoles.wait_until(5, lift_id, |_| true).await.order.status, OrderStatus::Approved);
    execute_sql(&consoles, 5, "DELETE FROM pending_downloads");
    consoles.wait_for_status(5, lift_id, OrderStatus::Committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn signs_no_lift_while_an_order_with_five_approvals_is_not_downloaded() {
    let consoles = Consoles::start().await;
    let freeze_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4, 5]).await;
    for bank in 1..=2 {
        consoles.wait_for_status(bank, freeze_id, OrderStatus::Committed).await;
    }
    let lift_id =
        consoles.propose_order(&OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [freeze_id]), &[1]).await;
    consoles.wait_for_status(2, lift_id, OrderStatus::Pending).await;
    // This download has no job, so it stays pending.
    let missing_id = "01".repeat(32);
    let sql = format!(
        "INSERT INTO statements SELECT '{missing_id}', bank, approval, NULL, NULL, 0 FROM statements
             WHERE order_id = '{freeze_id}';
         INSERT INTO pending_downloads VALUES ('{missing_id}', 1)"
    );
    execute_sql(&consoles, 2, &sql);
    consoles.get_maker(2).approve_order(lift_id).await.unwrap();
    let error = consoles.get_checker(2).approve_order(lift_id).await.unwrap_err();
    assert!(error.code == ErrorCode::Unavailable && error.message.contains("waits for the download"), "{error}");
    assert_eq!(consoles.get_maker(2).get_order(lift_id).await.unwrap().order.own_decision, None);
    execute_sql(&consoles, 2, "DELETE FROM pending_downloads");
    consoles.get_checker(2).approve_order(lift_id).await.unwrap();
    consoles.wait_until(1, lift_id, |detail| detail.order.approval_count == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fails_a_draft_lift_of_a_freeze_that_was_lifted_while_its_ledger_was_behind() {
    let mut consoles = Consoles::start().await;
    let freeze_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4, 5]).await;
    for bank in [1, 7] {
        consoles.wait_for_status(bank, freeze_id, OrderStatus::Committed).await;
    }
    let validator = ProcessId::new(to_bank(7), Role::Validator);
    consoles.cluster.kill_processes(|process| process == validator);
    let create_lift = |case_number| OrderRequest::new_sample(OrderKind::Unfreeze, case_number, [freeze_id]);
    let lift_id = consoles.propose_order(&create_lift("U-1"), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, lift_id, OrderStatus::Committed).await;
    let draft_id = consoles.get_maker(7).propose_order(&create_lift("U-2")).await.unwrap().order_id;
    consoles.cluster.start_process(validator).unwrap();
    let draft = consoles.wait_for_status(7, draft_id, OrderStatus::Failed).await.order;
    assert_eq!(draft.ledger_rejection, Some(format!("order {lift_id} has already lifted the freeze")));
    assert_eq!(get_error_code(consoles.get_checker(7).approve_order(draft_id).await), Some(ErrorCode::Conflict));
}

#[tokio::test(flavor = "multi_thread")]
async fn collects_damaged_results_again() {
    let mut consoles = Consoles::start().await;
    let request = OrderRequest::new_sample(OrderKind::Identify, "I-1", [consoles.register_customer(1).await]);
    let order_id = consoles.propose_order(&request, &[1, 2, 3, 4, 5]).await;
    for (bank, extension, file) in [(2, "rows", OrderFile::Csv), (3, "shares", OrderFile::Evidence)] {
        assert_eq!(list_names(&consoles, bank, order_id).await, ["Customer 1"]);
        let path = consoles.get_data_directory(bank).join(format!("results/{order_id}.{extension}"));
        let mut bytes = fs::read(&path).unwrap();
        bytes[40] ^= 1;
        fs::write(path, bytes).unwrap();
        consoles.restart_console(bank).await;
        let download_file =
            async || consoles.get_maker(bank).download_order_file(order_id, file, &mut Vec::new()).await;
        assert_eq!(get_error_code(download_file().await), Some(ErrorCode::Unavailable));
        consoles.wait_for_status(bank, order_id, OrderStatus::Committed).await;
        download_file().await.unwrap();
    }
    let mut evidence = Vec::new();
    consoles.get_maker(3).download_order_file(order_id, OrderFile::Evidence, &mut evidence).await.unwrap();
    fs::write(consoles.devnet.path.join("evidence"), evidence).unwrap();
    let report = run_command(&consoles, "bank-3", "audit verify evidence --genesis genesis.json");
    assert_eq!(report["is_test_network"], consoles.devnet.banks[0].genesis.test_network.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_no_target_invalid_while_its_ledger_may_be_behind() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    consoles.cluster.kill_processes(|process| process.role == Role::Validator && process.bank != to_bank(1));
    for kind in [OrderKind::Freeze, OrderKind::Identify] {
        for (target, expected) in [(account_id, None), (AccountId(9.into()), Some(ErrorCode::Unavailable))] {
            let request = OrderRequest { allow_unregistered: false, ..OrderRequest::new_sample(kind, "C-1", [target]) };
            assert_eq!(get_error_code(consoles.get_maker(1).preview_order(&request).await), expected, "{kind}");
        }
    }
    let order_id = consoles.get_maker(1).propose_order(&create_freeze(9)).await.unwrap().order_id;
    assert!(consoles.get_maker(1).get_order_review(order_id).await.unwrap().ledger_error.is_some());
}

/// Returns a freeze and a lift of an earlier freeze of its account. Banks 1 to 4 have approved both, and bank 5 the
/// freeze. Bank 5 has the only running console, and no worker to submit the freeze.
async fn approve_unsubmitted_freeze(consoles: &mut Consoles) -> [OrderId; 2] {
    let first_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, first_id, OrderStatus::Committed).await;
    let wider_request = OrderRequest::new_sample(OrderKind::Freeze, "F-9", [AccountId(1.into()), AccountId(3.into())]);
    let wider_id = consoles.propose_order(&wider_request, &[1, 2, 3, 4]).await;
    let lift_id =
        consoles.propose_order(&OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [first_id]), &[1, 2, 3, 4]).await;
    for bank in 1..=7 {
        consoles.wait_until(bank, wider_id, |detail| detail.order.approval_count == 4).await;
        consoles.wait_until(bank, lift_id, |detail| detail.order.approval_count == 4).await;
    }
    consoles.cluster.kill_processes(|process| {
        process.role == if process.bank == to_bank(5) { Role::Worker } else { Role::Console }
    });
    consoles.approve_order(wider_id, &[5]).await;
    [wider_id, lift_id]
}

/// With that signature, a faulty bank could submit the lift first.
#[tokio::test(flavor = "multi_thread")]
async fn signs_no_lift_before_the_ledger_has_an_approved_freeze() {
    let mut consoles = Consoles::start().await;
    let [freeze_id, lift_id] = approve_unsubmitted_freeze(&mut consoles).await;
    for bank in [1, 2, 3, 4] {
        let worker = ProcessId::new(to_bank(bank), Role::Worker);
        consoles.cluster.kill_processes(|process| process == worker);
        consoles.start_console(bank);
        consoles.wait_for_status(bank, freeze_id, OrderStatus::Approved).await;
    }
    consoles.get_maker(5).approve_order(lift_id).await.unwrap();
    let error = consoles.get_checker(5).approve_order(lift_id).await.unwrap_err();
    assert!(error.message.contains(&freeze_id.to_string()), "{error}");
    assert_eq!(consoles.wait_until(5, lift_id, |_| true).await.order.approval_count, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn signs_no_lift_while_an_unreachable_bank_may_have_approved_a_freeze() {
    let mut consoles = Consoles::start().await;
    let [freeze_id, lift_id] = approve_unsubmitted_freeze(&mut consoles).await;
    consoles.kill_console(5);
    [1, 2, 3, 4, 6, 7].into_iter().for_each(|bank| consoles.start_console(bank));
    retry_until_ok(async || consoles.get_maker(6).approve_order(lift_id).await).await;
    let error_code = get_error_code(consoles.get_checker(6).approve_order(lift_id).await);
    assert!(error_code.is_some(), "the lift is signed before the approved freeze");
    assert_eq!(error_code, Some(ErrorCode::Unavailable));
    consoles.start_console(5);
    retry_until_ok(async || consoles.get_checker(6).approve_order(lift_id).await).await;
    let lift = consoles.wait_for_status(6, lift_id, OrderStatus::Committed).await.order;
    assert!(consoles.wait_for_status(6, freeze_id, OrderStatus::Committed).await.order.sequence < lift.sequence);
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_a_lift_without_two_consoles_once_a_freeze_that_they_can_approve_is_withdrawn() {
    let mut consoles = Consoles::start().await;
    let first_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, first_id, OrderStatus::Committed).await;
    (6..=7).for_each(|bank| consoles.kill_console(bank));
    let request = OrderRequest::new_sample(OrderKind::Freeze, "F-2", [AccountId(1.into())]);
    let second_id = consoles.propose_order(&request, &[1, 2, 3]).await;
    for bank in 4..=5 {
        consoles.wait_until(bank, second_id, |_| true).await;
        consoles.get_checker(bank).reject_order(second_id, "Not served").await.unwrap();
    }
    let request = OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [first_id]);
    let lift_id = consoles.get_maker(1).propose_order(&request).await.unwrap().order_id;
    let error = consoles.get_checker(1).approve_order(lift_id).await.unwrap_err();
    assert!(error.message.contains(&second_id.to_string()), "{error}");
    consoles.get_checker(1).withdraw_order(second_id, "Not served").await.unwrap();
    consoles.approve_order(lift_id, &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, lift_id, OrderStatus::Committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn submits_no_lift_before_it_has_read_the_fifth_approval_of_a_freeze() {
    let mut consoles = Consoles::start().await;
    let [freeze_id, lift_id] = approve_unsubmitted_freeze(&mut consoles).await;
    consoles.kill_console(5);
    // Bank 6 returns with the lift's fifth approval, and cannot read the feed that has the freeze's.
    let key = consoles.devnet.get_bank(to_bank(7)).secrets.read_approval_key().unwrap();
    let approval = hex::encode(key.sign(&Order::derive_approval_digest(&lift_id)).0);
    let sql = format!(
        "INSERT INTO statements VALUES ('{lift_id}', 7, x'{approval}', NULL, NULL, 0);
         UPDATE orders SET approval_count = 5 WHERE order_id = '{lift_id}'"
    );
    execute_sql(&consoles, 6, &sql);
    [1, 2, 3, 4, 6, 7].into_iter().for_each(|bank| consoles.start_console(bank));
    let is_decided = |OrderDetail { order, .. }: &OrderDetail| {
        order.sequence.is_some()
            || order.ledger_rejection.as_ref().is_some_and(|cause| cause.contains(&freeze_id.to_string()))
    };
    assert_eq!(consoles.wait_until(6, lift_id, is_decided).await.order.sequence, None);
    consoles.start_console(5);
    let lift = consoles.wait_for_status(6, lift_id, OrderStatus::Committed).await.order;
    assert!(consoles.wait_for_status(6, freeze_id, OrderStatus::Committed).await.order.sequence < lift.sequence);
}

#[tokio::test(flavor = "multi_thread")]
async fn gets_an_order_with_one_approval_from_a_proposer_that_replaced_its_keys() {
    let mut consoles = Consoles::start().await;
    consoles.kill_console(7);
    let order_id = consoles.propose_order(&create_freeze(1), &[1, 2]).await;
    commit_resolution(&consoles, "bank-1", "member --keys console,approval --name Renamed");
    consoles.start_console(7);
    wait_for_name(&consoles, 1..=7, "Renamed").await;
    consoles.wait_for_status(7, order_id, OrderStatus::Pending).await;
    consoles.approve_order(order_id, &[7, 6, 5, 4]).await;
    consoles.wait_for_status(7, order_id, OrderStatus::Committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovers_own_pending_orders_after_a_key_replacement_and_a_restore() {
    let mut consoles = Consoles::start().await;
    run_command(&consoles, "bank-1", "console backup --output backup");
    let order_ids = [
        consoles.propose_order(&create_freeze(1), &[1, 2, 3]).await,
        consoles.propose_order(&create_freeze(2), &[1]).await,
    ];
    for (bank, order_id) in (2..=7).flat_map(|bank| order_ids.map(|order_id| (bank, order_id))) {
        consoles.wait_for_status(bank, order_id, OrderStatus::Pending).await;
    }
    commit_resolution(&consoles, "bank-1", "member --keys console,approval --name Renamed");
    wait_for_name(&consoles, 1..=7, "Renamed").await;
    restore_console(&mut consoles).await;
    for order_id in order_ids {
        consoles.wait_for_status(1, order_id, OrderStatus::Pending).await;
        consoles.get_checker(1).withdraw_order(order_id, "Vacated").await.unwrap();
        consoles.wait_for_status(2, order_id, OrderStatus::Withdrawn).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recovers_a_rejection_that_only_a_replaced_console_key_has_signed() {
    let mut consoles = Consoles::start().await;
    let order_id = consoles.propose_order(&create_freeze(1), &[2]).await;
    consoles.wait_until(1, order_id, |_| true).await;
    run_command(&consoles, "bank-1", "console backup --output backup");
    consoles.get_checker(1).reject_order(order_id, "Forged").await.unwrap();
    for bank in 2..=4 {
        consoles.wait_until(bank, order_id, |detail| detail.order.rejection_count == 1).await;
    }
    consoles.kill_console(1);
    commit_resolution(&consoles, "bank-1", "member --keys console --name Renamed");
    wait_for_name(&consoles, 2..=7, "Renamed").await;
    restore_console(&mut consoles).await;
    consoles.wait_until(1, order_id, |detail| detail.banks[0].reason.as_deref() == Some("Forged")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_unregistered_accounts_on_a_current_ledger() {
    let consoles = Consoles::start().await;
    let account_id = AccountId::derive(&create_registration(1).account_key, to_bank(1));
    let order_id =
        consoles.propose_order(&OrderRequest::new_sample(OrderKind::Freeze, "F-1", [account_id]), &[1]).await;
    consoles.wait_for_status(7, order_id, OrderStatus::Pending).await;
    let validator = ProcessId::new(to_bank(7), Role::Validator);
    let (_, pid) = consoles.cluster.list_pids().into_iter().find(|(process, _)| *process == validator).unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::STOP).unwrap();
    for number in (1..=10).rev() {
        consoles.register_customer(number).await;
    }
    // The review logs its view and then asks the validator, which answers before it has executed the last of those blocks.
    let resume_validator = async {
        wait_for_row(&consoles, 7, "SELECT 1 FROM audit_log WHERE action = 'view_order' AND officer = 'checker-1'")
            .await;
        consoles.cluster.resume_bank(to_bank(7));
    };
    let review_order = retry_until_ok(async || {
        let review = consoles.get_checker(7).get_order_review(order_id).await.unwrap();
        review.ledger_error.map_or(Ok(review.unregistered_count), Err)
    });
    assert_eq!(tokio::join!(review_order, resume_validator).0, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn fails_an_order_whose_court_key_was_removed() {
    let consoles = Consoles::start().await;
    let court_key = ResultSecretKey::from_seed(&[7; 32]).get_public_key();
    register_court_key(&consoles, "Court", &court_key.to_string());
    let request = OrderRequest::new_sample(OrderKind::Identify, "I-1", [consoles.register_customer(1).await]);
    let request = OrderRequest { court: "Court".into(), court_key: Some(court_key), ..request };
    let order_id = consoles.propose_order(&request, &[1, 2, 3, 4]).await;
    commit_resolution(&consoles, "bank-1", &format!("court-key-removal --court-key {court_key}"));
    consoles.approve_order(order_id, &[5]).await;
    for bank in 1..=7 {
        let detail = consoles.wait_until(bank, order_id, |detail| detail.order.ledger_rejection.is_some()).await;
        assert_eq!(detail.order.status, OrderStatus::Failed);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an order that had failed is committed")]
async fn known_issue_commits_no_order_that_failed_in_release_while_its_proposer_is_down() {
    let mut consoles = Consoles::start().await;
    let order_id = consoles.propose_order(&create_freeze(1), &[1, 2, 3, 4]).await;
    consoles.kill_console(7);
    // Release 0.2.0 stored a temporary refusal like this.
    let sql = format!(
        "CREATE TRIGGER fail_order AFTER UPDATE OF approval_count ON orders WHEN new.approval_count = 5 BEGIN
             UPDATE orders SET ledger_rejection = '{}';
         END",
        Rejection::FreezeListFull
    );
    (1..=6).for_each(|bank| execute_sql(&consoles, bank, &sql));
    consoles.approve_order(order_id, &[5]).await;
    for bank in 1..=6 {
        consoles.wait_for_status(bank, order_id, OrderStatus::Failed).await;
    }
    consoles.kill_console(1);
    consoles.start_console(7);
    let is_final = |detail: &OrderDetail| !matches!(detail.order.status, OrderStatus::Pending | OrderStatus::Approved);
    let status = consoles.wait_until(7, order_id, is_final).await.order.status;
    assert!(status != OrderStatus::Committed, "an order that had failed is committed");
}

/// Commits freezes of `account_count` further accounts, of which no console has a proposal.
fn fill_freeze_list(consoles: &Consoles, account_count: usize) {
    let banks = &consoles.devnet.banks;
    let accounts = Vec::from_iter((0..account_count as u64).map(|index| AccountId((1000 + index).into())));
    let operations = Vec::from_iter(accounts.chunks(MAX_FREEZE_ACCOUNTS).map(|accounts| {
        let content = Order {
            ledger_id: banks[0].genesis.get_ledger_id(),
            proposer: to_bank(1),
            case: CaseReference { court: "Sample Court".into(), case_number: "F-0".into() },
            document_hash: Digest::default(),
            details_hash: Digest::default(),
            approval_deadline_ms: septet_console::time::get_time_ms() + 3_600_000,
            action: OrderAction::Freeze { accounts: accounts.iter().copied().collect() },
        };
        let sign_order =
            |bank: &BankDirectory| (bank.get_bank(), content.sign_approval(&bank.secrets.read_approval_key().unwrap()));
        let approvals = banks[..5].iter().map(sign_order).collect();
        Operation::Order(Approved { content, approvals })
    }));
    let submit_all = async |connection: BankConnection| {
        let submissions =
            operations.into_iter().map(|operation| connection.workers.submit_operation(operation, TIMEOUT));
        Ok(futures::future::try_join_all(submissions).await.map(drop)?)
    };
    run_on_connection(&banks[0], submit_all);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the freeze list is full, so lift another freeze first")]
async fn known_issue_commits_a_lift_that_makes_room_for_a_freeze_with_a_common_account() {
    let consoles = Consoles::start().await;
    let create_request = |case_number, numbers: [u64; 2]| {
        OrderRequest::new_sample(OrderKind::Freeze, case_number, numbers.map(|number| AccountId(number.into())))
    };
    let first_id = consoles.propose_order(&create_request("F-1", [1, 2]), &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, first_id, OrderStatus::Committed).await;
    fill_freeze_list(&consoles, FREEZE_TREE_CAPACITY - 2);
    let second_id = consoles.propose_order(&create_request("F-2", [1, 3]), &[1, 2, 3, 4, 5]).await;
    consoles.wait_until(1, second_id, |detail| detail.order.ledger_rejection.is_some()).await;
    let request = OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [first_id]);
    let lift_id = consoles.get_maker(1).propose_order(&request).await.unwrap().order_id;
    // On a loaded machine, an attempt can also fail for unread feeds.
    let is_decided = async || {
        let result = consoles.get_checker(1).approve_order(lift_id).await;
        assert!(!result.as_ref().is_err_and(|error| error.message.contains(&second_id.to_string())), "{result:?}");
        result.is_ok()
    };
    wait_until("bank 1 approves the lift", is_decided).await;
    consoles.approve_order(lift_id, &[2, 3, 4, 5]).await;
    consoles.wait_for_status(1, second_id, OrderStatus::Committed).await;
}

/// Submits evidence with a signature of zeros, which the ledger rejects and records.
async fn submit_false_blame(consoles: &Consoles, context: TokioContext, request: &ShareRequest) {
    let directory = consoles.devnet.get_bank(to_bank(7));
    let (bank, ledger_id) = (to_bank(7), directory.genesis.get_ledger_id());
    let ShareRequest { order_id, epoch, chunk_index, .. } = *request;
    let header =
        ChunkHeader { ledger_id, order_id, epoch, bank, chunk_index, chunk_digest: request.targets.compute_digest() };
    let signed_chunk = decode(&encode(&(header, 0_u32, [0_u8; 128]))).unwrap();
    let action = BankAction::Blame(BadShareEvidence { targets: request.targets.clone(), signed_chunk }.into());
    let blame = SignedAction::sign(&ledger_id, bank, action, &directory.secrets.read_approval_key().unwrap());
    let (key, worker_key) =
        (directory.read_signing_key(Role::Console).unwrap(), directory.get_committee().get_bank(bank).worker_key);
    let workers = WorkerPool::new(context, key, &directory.config.get_addresses(bank).workers, worker_key);
    let result = workers.submit_operation(Operation::Bank(blame), TIMEOUT).await;
    assert_eq!(result, Err(SubmitError::Rejected(Rejection::InvalidEvidence)));
}

#[test]
fn gives_a_successor_neither_the_results_nor_the_decisions_of_its_predecessor() {
    let runtime_directory = tempfile::tempdir().unwrap();
    let run_test = async |context: TokioContext| {
        let mut consoles = Consoles::start().await;
        let request = OrderRequest::new_sample(OrderKind::Identify, "I-1", [consoles.register_customer(1).await]);
        let order_id = consoles.propose_order(&request, &[1, 2, 3, 4, 5]).await;
        consoles.wait_for_status(2, order_id, OrderStatus::Committed).await;
        let targets = ChunkTargets::new(Digest::default(), vec![get_escrow_generator().try_into()?])?;
        let request = ShareRequest {
            order_id,
            recipient: ShareRecipient::CallingBank,
            epoch: KeyEpoch(0),
            chunk_index: 0,
            targets,
        };
        submit_false_blame(&consoles, context.child("workers"), &request).await;

        let sql = "INSERT INTO blames VALUES (?, 1, 0)";
        open_records(consoles.devnet.get_bank(to_bank(2)))?.execute(sql, [order_id.to_string()])?;
        assert_eq!(consoles.get_maker(2).get_health().await?.banks[0].blame_count, 1);

        consoles.cluster.kill_processes(|process| process.bank == to_bank(1));
        let port = consoles.devnet.banks[0].config.validator.listen.port();
        run_command(
            &consoles,
            "successor",
            &format!("bank init --bank 1 --name Successor --host 127.0.0.1 --base-port {port}"),
        );
        let descriptors: String = (2..=7).map(|bank| format!(" bank-{bank}/descriptor.json")).collect();
        run_command(
            &consoles,
            "successor",
            &format!("bank join --successor --genesis genesis.json successor/descriptor.json{descriptors}"),
        );
        commit_resolution(&consoles, "successor", "successor");
        wait_for_name(&consoles, [2], "Successor").await;

        let [source, copy] = ["bank-2", "successor"].map(|name| consoles.devnet.path.join(name).join("committees.bin"));
        fs::copy(source, copy)?;
        let key = BankDirectory::open(&consoles.devnet.path.join("successor"))?.read_signing_key(Role::Console)?;
        let directory = consoles.devnet.get_bank(to_bank(2));
        let custodian_key = directory.get_committee().get_bank(to_bank(2)).custodian_key;
        let custodian =
            Client::<CustodianProtocol>::new(context, key, directory.config.custodian.listen, custodian_key);
        let refusal = retry_until_ok(async || {
            match custodian
                .call(CustodianRequest::Shares(request.clone()), TIMEOUT)
                .await
                .map(CustodianResponse::into_chunk)
            {
                Ok(Err(refusal)) if refusal != ShareRefusal::LedgerUnavailable => Ok(refusal),
                response => Err(format!("{response:?}")),
            }
        })
        .await;
        let name = consoles.get_maker(2).get_order(order_id).await?.banks.remove(0).name;
        assert_eq!((refusal, name.as_str()), (ShareRefusal::NotRecipient, "Bank 1"));
        assert_eq!(consoles.get_maker(2).get_order(order_id).await?.banks[0].blamed_name.as_deref(), Some("Bank 1"));
        assert_eq!(consoles.get_maker(2).get_health().await?.banks[0].blame_count, 0);
        assert_eq!(run_command(&consoles, "bank-2", "audit ledger")["orders"][0]["order_id"], order_id.to_string());
        Ok(())
    };
    septet_link::run_process(runtime_directory.path(), 2, run_test).unwrap();
}
