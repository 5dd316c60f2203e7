//! Officers and tokens across restores.

use septet_console::{ConsoleClient, Credentials, generate_totp_code, open_records};
use septet_devnet::ProcessId;
use septet_ledger::{Role, RuleVersion};

use super::*;
use crate::committees::commit_resolution;

fn execute_sql(consoles: &Consoles, sql: &str) {
    open_records(consoles.devnet.get_bank(to_bank(1))).unwrap().execute_batch(sql).unwrap();
}

fn provision_client(consoles: &Consoles, username: &str, role: OfficerRole) -> ConsoleClient {
    let (directory, url) = (consoles.devnet.get_bank(to_bank(1)), consoles.devnet.get_console_url(to_bank(1)));
    ConsoleClient::new(&provision_officer(directory, &url, username, role).unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_officer_disabled_in_newer_backup() {
    let mut consoles = Consoles::start().await;
    create_backup(&consoles, "older");
    provision_client(&consoles, "checker-1", OfficerRole::Checker);
    create_backup(&consoles, "newer");
    install_backup(&mut consoles, "older");
    consoles.restart_console(1).await;
    let administrator = provision_client(&consoles, "administrator-2", OfficerRole::Administrator);
    administrator.disable_officer("checker-1").await.unwrap();
    erase_console(&mut consoles);
    install_backup(&mut consoles, "newer");
    consoles.restart_console(1).await;
    assert_only_checker_disabled(&consoles, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_and_keeps_revocation_without_anchor() {
    let mut consoles = Consoles::start().await;
    create_backup(&consoles, "backup");
    let worker = septet_devnet::ProcessId::new(to_bank(1), septet_ledger::Role::Worker);
    consoles.cluster.kill_processes(|process| process == worker);
    let error = consoles.get_client(1, OfficerRole::Administrator).disable_officer("checker-1").await.unwrap_err();
    assert!(error.code == ErrorCode::Unavailable && error.message.contains("is disabled"), "{error}");
    assert_eq!(get_error_code(consoles.get_checker(1).get_profile().await), Some(ErrorCode::Unauthenticated));
    install_backup(&mut consoles, "backup");
    consoles.cluster.start_process(worker).unwrap();
    consoles.restart_console(1).await;
    assert_only_checker_disabled(&consoles, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revokes_restored_tokens_that_are_newer_than_clock() {
    let mut consoles = Consoles::start().await;
    execute_sql(&consoles, "UPDATE tokens SET created_ms = created_ms + 3600000");
    create_backup(&consoles, "backup");
    install_backup(&mut consoles, "backup");
    consoles.restart_console(1).await;
    assert_tokens_revoked(&consoles, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn admits_officer_after_fast_clock_is_corrected() {
    let mut consoles = Consoles::start().await;
    // A restore and a lockout store these values under a clock that is nine hours ahead.
    let sql = "UPDATE officers SET last_totp_step = (get_time_ms() + 32400000) / 30000,
                                   locked_until_ms = get_time_ms() + 32400000";
    execute_sql(&consoles, sql);
    consoles.restart_console(1).await;
    let path = Credentials::get_test_officer_path(&consoles.devnet.get_bank(to_bank(1)).path, OfficerRole::Maker);
    let Credentials { username, password, totp_secret, .. } = Credentials::read(&path).unwrap();
    // The code of the time of the start is used up, so this stands for the wait until the next one.
    execute_sql(&consoles, "UPDATE officers SET last_totp_step = last_totp_step - 1");
    let code = generate_totp_code(&totp_secret.unwrap()).unwrap();
    let sign_in = SignInRequest { username, password: password.unwrap(), code };
    consoles.get_maker(1).create_token(&TokenRequest { sign_in, lifetime_hours: 1 }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn detects_copy_without_file_identity() {
    let mut consoles = Consoles::start().await;
    consoles.kill_console(1);
    // The migration of a copy from release 0.1.0 has this result.
    execute_sql(&consoles, "UPDATE console_state SET file_identity = NULL");
    consoles.restart_console(1).await;
    assert_tokens_revoked(&consoles, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn anchors_revocation_right_after_activation() {
    let mut consoles = Consoles::start_under_rules(RuleVersion::V2).await;
    commit_resolution(&consoles, "rules --rule-version 3");
    consoles.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    disable_checker(&consoles, 1).await;
    create_backup(&consoles, "backup");
    install_backup(&mut consoles, "backup");
    consoles.restart_console(1).await;
    assert_only_checker_disabled(&consoles, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_request_whose_body_follows_revocation() {
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
    let consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let directory = consoles.devnet.get_bank(to_bank(1));
    let credentials = Credentials::read(&Credentials::get_test_officer_path(&directory.path, OfficerRole::Maker));
    let body =
        serde_json::json!(DepositRequest { reference: "LATE".into(), account_id, amount: Amount(5) }).to_string();
    let headers = format!(
        "POST /api/v1/deposits HTTP/1.1\r\nHost: console\r\nContent-Type: application/json\r\nConnection: close\r\n\
         Expect: 100-continue\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n",
        credentials.unwrap().api_token.expose(),
        body.len()
    );
    let mut stream = tokio::net::TcpStream::connect(directory.config.console.web_listen).await.unwrap();
    stream.write_all(headers.as_bytes()).await.unwrap();
    // The console asks for the body after it has checked the token.
    let expected = *b"HTTP/1.1 100 Continue\r\n\r\n";
    let mut interim_response = expected.map(|_| 0);
    stream.read_exact(&mut interim_response).await.unwrap();
    assert_eq!(interim_response, expected);
    consoles.get_client(1, OfficerRole::Administrator).disable_officer("maker-1").await.unwrap();
    stream.write_all(body.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 401"), "{response}");
    consoles.provision_officers(1);
    assert_eq!(make_deposit(&consoles, 1, ("LATE", account_id, 6)).await, Ok(false));
}

#[tokio::test(flavor = "multi_thread")]
async fn anchors_log_at_start() {
    let mut consoles = Consoles::start().await;
    consoles.restart_console(1).await;
    let entries = consoles.list_audit_entries(1).await;
    let start = entries.iter().rfind(|entry| entry.action == UNCLEAN_START_ACTION).unwrap();
    let find_anchor = async || {
        let verification = consoles.get_client(1, OfficerRole::Auditor).verify_audit_log().await.unwrap();
        verification.anchor.filter(|anchor| anchor.head.entry_count >= start.number)
    };
    crate::common::wait_until("an anchor covers the start", async || find_anchor().await.is_some()).await;
    // A console that restarts more often than the interval of its anchors would otherwise never make one.
    assert!(find_anchor().await.unwrap().entry.time_ms < start.time_ms + 60_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn shortens_tokens_that_a_fast_clock_has_issued() {
    let consoles = Consoles::start().await;
    // Under a clock that is nine hours ahead, the maker gets a token for 1 ms, and the checker one for an hour.
    let sql = "UPDATE tokens SET created_ms = get_time_ms() + 32400000,
                                 expires_ms = get_time_ms() + 32400000 + iif(username = 'maker-1', 1, 3600000)
               WHERE username IN ('maker-1', 'checker-1')";
    execute_sql(&consoles, sql);
    let is_expired =
        async || get_error_code(consoles.get_maker(1).get_profile().await) == Some(ErrorCode::Unauthenticated);
    crate::common::wait_until("the maker's token has expired", is_expired).await;
    consoles.get_checker(1).get_profile().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_revocation_that_release_has_not_anchored() {
    let mut consoles = Consoles::start().await;
    create_backup(&consoles, "backup");
    consoles.kill_console(1);
    let sql = "INSERT INTO pending_revocations SELECT password_hash FROM officers WHERE username = 'checker-1'";
    execute_sql(&consoles, sql);
    install_backup(&mut consoles, "backup");
    consoles.restart_console(1).await;
    assert_only_checker_disabled(&consoles, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_token_signed_out_after_snapshot() {
    let mut consoles = Consoles::start().await;
    consoles.kill_console(1);
    let files = consoles.read_console_files(1);
    consoles.restart_console(1).await;
    consoles.get_maker(1).revoke_token().await.unwrap();
    consoles.overwrite_console_files(1, &files);
    consoles.restart_console(1).await;
    assert_eq!(get_error_code(consoles.get_maker(1).get_profile().await), Some(ErrorCode::Unauthenticated));
}

#[tokio::test(flavor = "multi_thread")]
async fn fails_a_sign_out_that_a_snapshot_could_undo() {
    let mut consoles = Consoles::start().await;
    consoles.cluster.kill_processes(|process| process == ProcessId::new(to_bank(1), Role::Worker));
    assert_eq!(get_error_code(consoles.get_maker(1).revoke_token().await), Some(ErrorCode::Unavailable));
    assert_eq!(get_error_code(consoles.get_maker(1).get_profile().await), Some(ErrorCode::Unauthenticated));
}

/// Sends SIGTERM to the console of bank 1, and waits for its exit.
async fn stop_console(consoles: &mut Consoles) {
    let console = ProcessId::new(to_bank(1), Role::Console);
    let (_, pid) = consoles.cluster.list_pids().into_iter().find(|(process, _)| *process == console).unwrap();
    assert!(Command::new("kill").arg(pid.to_string()).status().unwrap().success());
    while !consoles.cluster.reap_exited().iter().any(|(process, _)| *process == console) {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
}

/// Resets the console to the files of now after it has logged a request, and requires that entry or a sign of its loss.
async fn check_reset_to_snapshot(consoles: &mut Consoles, is_anchored: bool) {
    let files = consoles.read_console_files(1);
    consoles.restart_console(1).await;
    consoles.get_maker(1).list_orders(&OrderFilter::default(), &PageQuery::default()).await.unwrap();
    if is_anchored {
        let entries = consoles.list_audit_entries(1).await;
        let start_number = entries.iter().rfind(|entry| entry.action == "start_console").unwrap().number;
        let auditor = consoles.get_client(1, OfficerRole::Auditor);
        while auditor
            .verify_audit_log()
            .await
            .unwrap()
            .anchor
            .is_none_or(|anchor| anchor.head.entry_count < start_number)
        {}
    }
    stop_console(consoles).await;
    consoles.overwrite_console_files(1, &files);
    consoles.restart_console(1).await;
    let sql = "SELECT count(*) FROM audit_log WHERE action IN ('list_orders', ?, ?)";
    let records = open_records(consoles.devnet.get_bank(to_bank(1))).unwrap();
    let count: u64 = records.query_one(sql, [MISSING_ENTRIES_ACTION, UNCLEAN_START_ACTION], |row| row.get(0)).unwrap();
    assert!(count > 0, "the audit log has neither the entry nor a gap");
}

/// Without a worker, the result does not depend on when an anchor is due.
async fn start_without_worker() -> Consoles {
    let mut consoles = Consoles::start().await;
    consoles.cluster.kill_processes(|process| process == ProcessId::new(to_bank(1), Role::Worker));
    consoles
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_a_reset_to_the_snapshot_of_a_running_console() {
    let mut consoles = start_without_worker().await;
    consoles.kill_console(1);
    check_reset_to_snapshot(&mut consoles, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_a_reset_to_the_snapshot_of_a_stopped_console() {
    let mut consoles = Consoles::start().await;
    stop_console(&mut consoles).await;
    check_reset_to_snapshot(&mut consoles, true).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the audit log has neither the entry nor a gap")]
async fn known_issue_reports_a_reset_to_the_snapshot_of_a_stopped_console_in_an_outage() {
    let mut consoles = start_without_worker().await;
    stop_console(&mut consoles).await;
    check_reset_to_snapshot(&mut consoles, false).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the restore has lost the draft")]
async fn known_issue_keeps_a_draft_that_is_newer_than_the_backup() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    create_backup(&consoles, "backup");
    let request = OrderRequest::new_sample(septet_ledger::OrderKind::Freeze, "F-1", [account_id]);
    consoles.get_maker(1).propose_order(&request).await.unwrap();
    erase_console(&mut consoles);
    install_backup(&mut consoles, "backup");
    consoles.restart_console(1).await;
    consoles.provision_officers(1);
    let orders = consoles.get_maker(1).list_orders(&OrderFilter::default(), &PageQuery::default()).await.unwrap();
    assert_eq!(orders.total_count, 1, "the restore has lost the draft");
}
