//! Deposits, request numbers and identity records across restores.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn removes_restored_request_of_credited_deposit() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let request_number = request_deposit(&consoles, "WIRE-1", account_id).await;
    create_backup(&consoles, "backup");
    consoles.get_checker(1).approve_transfer(request_number).await.unwrap();
    restore_backup(&mut consoles, "backup").await;

    let rejection = consoles.get_checker(1).reject_transfer(request_number).await;
    assert_eq!(get_error_code(rejection), Some(ErrorCode::Conflict));
    let request = DepositRequest { reference: "WIRE-1".into(), account_id, amount: Amount(MAKER_DAILY_LIMIT + 1) };
    let deposit = consoles.get_maker(1).make_deposit(&request).await.unwrap();
    assert_eq!((deposit.is_repeat, deposit.maker.as_str()), (true, "maker-1"));
}

#[tokio::test(flavor = "multi_thread")]
async fn reuses_no_request_number_after_second_restore() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    create_backup(&consoles, "first");
    restore_backup(&mut consoles, "first").await;
    for index in 0..45 {
        request_deposit(&consoles, &format!("WIRE-{index}"), account_id).await;
    }
    create_backup(&consoles, "second");
    let lost_number = request_deposit(&consoles, "REVIEWED", account_id).await;
    restore_backup(&mut consoles, "second").await;
    assert!(request_deposit(&consoles, "UNREVIEWED", account_id).await > lost_number);
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_identities_of_replaced_database() {
    let mut consoles = Consoles::start().await;
    create_backup(&consoles, "original");
    consoles.register_customer(1).await;
    erase_console(&mut consoles);
    consoles.provision_officers(1);
    consoles.restart_console(1).await;
    consoles.register_customer(2).await;
    create_backup(&consoles, "interim");
    assert_eq!(list_customer_names(&consoles).await, ["", "Customer 2"]);

    // The first of these has only the secret that decrypts the record of customer 1.
    install_backup(&mut consoles, "original");
    for name in ["interim", "original"] {
        restore_backup(&mut consoles, name).await;
        assert_eq!(list_customer_names(&consoles).await, ["Customer 1", "Customer 2"], "{name}");
    }
}

/// The two backups have different root secrets, and neither has the last customer of its own history.
#[tokio::test(flavor = "multi_thread")]
async fn recovers_all_identities_from_backups_with_different_root_secrets() {
    let mut consoles = Consoles::start().await;
    create_backup(&consoles, "original");
    erase_console(&mut consoles);
    consoles.provision_officers(1);
    consoles.restart_console(1).await;
    create_backup(&consoles, "interim");
    consoles.register_customer(1).await;
    restore_backup(&mut consoles, "original").await;
    consoles.register_customer(2).await;

    erase_console(&mut consoles);
    restore_backup(&mut consoles, "interim").await;
    assert_eq!(list_customer_names(&consoles).await, ["", "Customer 1"]);
    restore_backup(&mut consoles, "original").await;
    assert_eq!(list_customer_names(&consoles).await, ["Customer 1", "Customer 2"]);
}

/// The ledger commits a deposit that the lost database had submitted, after the restored console has reconciled.
#[tokio::test(flavor = "multi_thread")]
async fn discards_deposit_whose_reference_committed_late() {
    let consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    assert_eq!(make_deposit(&consoles, 1, ("CASH-1", account_id, 5)).await, Ok(false));
    let database = septet_console::open_records(consoles.devnet.get_bank(to_bank(1))).unwrap();
    // The console reads the first deposit from the ledger only after it has stored the second.
    let sql = "BEGIN IMMEDIATE; DELETE FROM deposits;
               UPDATE console_state SET next_sequence = (SELECT max(sequence) + 1 FROM operations);
               CREATE TRIGGER reset_next_sequence AFTER INSERT ON deposits BEGIN
                   UPDATE console_state SET next_sequence = 0;
               END;
               DELETE FROM operations WHERE operation_id NOT IN (SELECT operation_id FROM accounts); COMMIT";
    database.execute_batch(sql).unwrap();

    assert_eq!(make_deposit(&consoles, 1, ("CASH-1", account_id, 6)).await, Err(ErrorCode::Conflict));
    let sql = "SELECT group_concat(amount) FROM deposit_states";
    assert_eq!(database.query_one(sql, (), |row| row.get::<_, String>(0)).unwrap(), "5");
}

#[tokio::test(flavor = "multi_thread")]
async fn reuses_no_request_number_after_snapshot() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    // Without a worker, no anchor reveals the snapshot.
    let worker = septet_devnet::ProcessId::new(to_bank(1), septet_ledger::Role::Worker);
    consoles.cluster.kill_processes(|process| process == worker);
    consoles.kill_console(1);
    let files = consoles.read_console_files(1);
    consoles.restart_console(1).await;
    let lost_number = request_deposit(&consoles, "REVIEWED", account_id).await;
    consoles.overwrite_console_files(1, &files);
    consoles.restart_console(1).await;
    consoles.provision_officers(1);
    assert!(request_deposit(&consoles, "UNREVIEWED", account_id).await > lost_number);
}

/// A console that starts during a backup finds the database open, and so cannot start the generation itself.
#[tokio::test(flavor = "multi_thread")]
async fn starts_log_generation_when_backup_opens_closed_database() {
    let mut consoles = Consoles::start().await;
    consoles.kill_console(1);
    let read_generation = || -> i32 {
        let records = septet_console::open_records(&consoles.devnet.banks[0]).unwrap();
        records.pragma_query_value(None, "application_id", |row| row.get(0)).unwrap()
    };
    let previous_generation = read_generation();
    create_backup(&consoles, "backup");
    assert_ne!(read_generation(), previous_generation);
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_rejections_of_requests_before_and_after_the_backup() {
    let mut consoles = Consoles::start().await;
    let account_id = consoles.register_customer(1).await;
    let saved_number = request_deposit(&consoles, "WIRE-1", account_id).await;
    create_backup(&consoles, "backup");
    let lost_number = request_deposit(&consoles, "WIRE-2", account_id).await;
    let standby = crate::payouts::start_standby(&consoles).await;
    for request_number in [saved_number, lost_number, lost_number] {
        consoles.get_checker(1).reject_transfer(request_number).await.unwrap();
    }
    let error = standby.checker.approve_transfer(lost_number).await.unwrap_err();
    assert!(error.code == ErrorCode::Conflict && error.message.contains("rejected by checker-1"), "{error}");
    drop(standby);

    restore_backup(&mut consoles, "backup").await;
    let (maker, checker) = (consoles.get_maker(1), consoles.get_checker(1));
    assert_eq!(checker.list_transfer_requests(&PageQuery::default()).await.unwrap().total_count, 0);
    let error = checker.approve_transfer(saved_number).await.unwrap_err();
    assert!(error.code == ErrorCode::Conflict && error.message.contains("rejected by checker-1"), "{error}");
    // The amount is within the maker's limit.
    for (reference, request_number) in [("wire 1", saved_number), ("wire 2", lost_number)] {
        let request = DepositRequest { reference: reference.into(), account_id, amount: Amount(1) };
        let error = maker.make_deposit(&request).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::CheckerApprovalRequired);
        assert!(error.message.contains(&format!("request {request_number} was rejected by checker-1")), "{error}");
    }
    assert_eq!(make_deposit(&consoles, 1, ("WIRE-3", account_id, 1)).await, Ok(false));
    for request in checker.list_transfer_requests(&PageQuery::default()).await.unwrap().items {
        assert_eq!(request.earlier_rejection.unwrap().officer, "checker-1");
        checker.approve_transfer(request.request_number).await.unwrap();
    }
    assert_eq!(crate::deposits::get_deposited_amount(&consoles, account_id).await, 3);
}
