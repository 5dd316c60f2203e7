//! Backups, and consoles whose database is older than the ledger.

mod access;
mod identity_secrets;
mod keys;
mod random;
mod records;

use std::{fs, process::Command};

use septet_config::SecretName;
use septet_console::{ErrorCode, model::*, provision_officer};
use septet_crypto::{AccountId, Amount, hash_value};

use crate::consoles::*;

/// Runs `septet console` with the words of `arguments` in the devnet's directory, and returns its error text.
fn run_console_command(consoles: &Consoles, arguments: &str) -> String {
    let mut command = Command::new(EXECUTABLE);
    let output = command.arg("console").args(arguments.split(' ')).current_dir(&consoles.devnet.path).output().unwrap();
    assert_eq!(output.status.success(), output.stderr.is_empty());
    String::from_utf8(output.stderr).unwrap()
}

pub fn create_backup(consoles: &Consoles, name: &str) {
    assert_eq!(run_console_command(consoles, &format!("backup --directory bank-1 --output {name}")), "");
}

/// Kills the console of bank 1, and installs the backup `name`.
fn install_backup(consoles: &mut Consoles, name: &str) {
    consoles.kill_console(1);
    assert_eq!(run_console_command(consoles, &format!("restore --directory bank-1 {name}")), "");
}

/// Restores the console of bank 1, and makes the test officers' credentials valid again.
pub async fn restore_backup(consoles: &mut Consoles, name: &str) {
    install_backup(consoles, name);
    consoles.restart_console(1).await;
    consoles.provision_officers(1);
}

fn erase_console(consoles: &mut Consoles) {
    consoles.kill_console(1);
    fs::remove_dir_all(consoles.get_data_directory(1)).unwrap();
}

/// Returns the sorted names of the customers of bank 1.
async fn list_customer_names(consoles: &Consoles) -> Vec<String> {
    let accounts = consoles.get_maker(1).find_customers(&PageQuery::default()).await.unwrap().items;
    let mut names: Vec<_> = accounts.into_iter().map(|account| account.identity.name).collect();
    names.sort();
    names
}

/// Stores a deposit that needs a checker, and returns its request number.
async fn request_deposit(consoles: &Consoles, reference: &str, account_id: AccountId) -> u64 {
    let result = make_deposit(consoles, 1, (reference, account_id, MAKER_DAILY_LIMIT + 1)).await;
    assert_eq!(result, Err(ErrorCode::CheckerApprovalRequired));
    let requests = consoles.get_maker(1).list_transfer_requests(&PageQuery::default()).await.unwrap().items;
    requests.iter().find(|request| request.transfer.reference == reference).unwrap().request_number
}

async fn make_deposit(
    consoles: &Consoles,
    bank: u8,
    (reference, account_id, amount): (&str, AccountId, u64),
) -> Result<bool, ErrorCode> {
    let request = DepositRequest { reference: reference.into(), account_id, amount: Amount(amount) };
    consoles.get_maker(bank).make_deposit(&request).await.map(|deposit| deposit.is_repeat).map_err(|error| error.code)
}

/// Registers customer 2, and makes two deposits.
async fn serve_later_customer(consoles: &Consoles, bank: u8) -> AccountId {
    let account_id = consoles.get_maker(bank).register_customer(&create_registration(2)).await.unwrap().account_id;
    for (reference, amount) in [("CASH-1", 5), ("Desk 7/12", 1)] {
        assert_eq!(make_deposit(consoles, bank, (reference, account_id, amount)).await, Ok(false));
    }
    account_id
}

async fn check_later_deposit(consoles: &Consoles, bank: u8, account_id: AccountId) {
    for (reference, amount, expected) in [
        ("CASH-1", 6, Err(ErrorCode::Conflict)),
        ("cash 1", 6, Err(ErrorCode::Conflict)),
        ("CASH-1", 5, Ok(true)),
        ("CASH-2", 5, Ok(false)),
        ("Desk 7 12", 1, Err(ErrorCode::Conflict)),
        ("Desk 7 12", 3, Err(ErrorCode::Conflict)),
        ("Desk ٧/١٢", 3, Err(ErrorCode::Conflict)),
        ("Desk 71/2", 2, Ok(false)),
        ("Desk 712", 2, Err(ErrorCode::Conflict)),
    ] {
        assert_eq!(make_deposit(consoles, bank, (reference, account_id, amount)).await, expected, "{reference}");
    }
}

async fn list_statuses(consoles: &Consoles, bank: u8) -> Vec<OfficerStatus> {
    let directory = consoles.devnet.get_bank(to_bank(bank));
    let url = consoles.devnet.get_console_url(to_bank(bank));
    let credentials = provision_officer(directory, &url, "observer", OfficerRole::Auditor).unwrap();
    let officers = septet_console::ConsoleClient::new(&credentials).unwrap().list_officers().await.unwrap();
    let get_status = |role| officers.iter().find(|officer| officer.username == format!("{role}-1")).unwrap().status;
    OfficerRole::ALL.iter().map(get_status).collect()
}

async fn assert_tokens_revoked(consoles: &Consoles, bank: u8) {
    for &role in OfficerRole::ALL {
        let profile = consoles.get_client(bank, role).get_profile().await;
        assert_eq!(get_error_code(profile), Some(ErrorCode::Unauthenticated), "the {role} of bank {bank}");
    }
}

async fn disable_checker(consoles: &Consoles, bank: u8) {
    consoles.get_client(bank, OfficerRole::Administrator).disable_officer("checker-1").await.unwrap();
}

async fn assert_only_checker_disabled(consoles: &Consoles, bank: u8) {
    use OfficerStatus::{Active, Disabled};
    assert_tokens_revoked(consoles, bank).await;
    assert_eq!(list_statuses(consoles, bank).await, [Active, Disabled, Active, Active]);
}

fn check_restore_refusals(consoles: &mut Consoles) {
    assert!(run_console_command(consoles, "backup --directory bank-1 --output backup").contains("already exists"));
    assert!(run_console_command(consoles, "restore --directory bank-1 backup").contains("stop the console first"));
    consoles.kill_console(2);
    assert!(run_console_command(consoles, "restore --directory bank-2 backup").contains("is of bank 1"));
    consoles.start_console(2);
    consoles.kill_console(1);
    let files = consoles.read_console_files(1);
    let path = consoles.devnet.path.join("backup/records.sqlite");
    let bytes = fs::read(&path).unwrap();
    let mut modified_bytes = bytes.clone();
    modified_bytes[bytes.len() - 2000] ^= 1;
    for damaged_bytes in [&modified_bytes[..], &bytes[..bytes.len() / 2], &[]] {
        fs::write(&path, damaged_bytes).unwrap();
        assert!(run_console_command(consoles, "restore --directory bank-1 backup").contains("not a usable backup"));
    }
    fs::write(path, bytes).unwrap();
    assert!(consoles.read_console_files(1) == files);
}

async fn check_restored_backup(consoles: &mut Consoles) {
    consoles.register_customer(1).await;
    assert_eq!(run_console_command(consoles, "backup --directory bank-1 --output backup"), "");
    let account_id = serve_later_customer(consoles, 1).await;
    let needs_checker = Err(ErrorCode::CheckerApprovalRequired);
    assert_eq!(make_deposit(consoles, 1, ("WIRE-1", account_id, MAKER_DAILY_LIMIT + 1)).await, needs_checker);
    disable_checker(consoles, 1).await;
    check_restore_refusals(consoles);
    assert_eq!(run_console_command(consoles, "restore --directory bank-1 backup"), "");
    consoles.restart_console(1).await;
    assert_only_checker_disabled(consoles, 1).await;

    consoles.provision_officers(1);
    let accounts = consoles.get_maker(1).find_customers(&PageQuery::default()).await.unwrap().items;
    let identities: Vec<_> = accounts.into_iter().map(|account| account.identity).collect();
    assert_eq!(identities, [2, 1].map(|number| create_registration(number).identity));
    let other_name = RegistrationRequest { identity: create_registration(3).identity, ..create_registration(2) };
    assert_eq!(get_error_code(consoles.get_maker(1).register_customer(&other_name).await), Some(ErrorCode::Conflict));
    check_later_deposit(consoles, 1, account_id).await;
    // The lost deposits of 6 count toward the limit, like the new ones of 7.
    assert_eq!(make_deposit(consoles, 1, ("WIRE-2", account_id, MAKER_DAILY_LIMIT - 12)).await, needs_checker);
    assert_eq!(get_error_code(consoles.get_checker(1).approve_transfer(1).await), Some(ErrorCode::NotFound));
    let verification = consoles.get_client(1, OfficerRole::Auditor).verify_audit_log().await.unwrap();
    assert_eq!(verification.gaps.len(), 1);
    check_lost_release_deposit(consoles, account_id).await;
}

/// Gives the recovered deposit the id that release 0.1.0 derived from the exact spelling of a reference.
async fn check_lost_release_deposit(consoles: &Consoles, account_id: AccountId) {
    let directory = consoles.devnet.get_bank(to_bank(1));
    let seed = directory.secrets.read_seed(SecretName::Result).unwrap();
    let hashing_key = hash_value("septet/console/hashing-key/v1", &*seed);
    let deposit_id = hash_value("septet/console/deposit-id/v1", &(hashing_key, "Desk 9b"));
    let sql = "UPDATE recovered_deposits SET deposit_id = ?, reference_key = NULL WHERE amount = '5'";
    septet_console::open_records(directory).unwrap().execute(sql, [deposit_id.to_string()]).unwrap();
    for (reference, amount, expected) in [
        ("DESK-9B", 5, Err(ErrorCode::Conflict)),
        ("Desk 9b", 4, Err(ErrorCode::Conflict)),
        ("Desk/9b", 4, Err(ErrorCode::Conflict)),
        ("Desk 9b", 5, Ok(true)),
        ("DESK-9B", 5, Ok(true)),
        ("CASH-4", 5, Ok(false)),
    ] {
        assert_eq!(make_deposit(consoles, 1, (reference, account_id, amount)).await, expected, "{reference}");
    }
}

/// The files keep their inodes, as under a snapshot of the machine, so only the ledger shows the restore.
async fn check_overwritten_files(consoles: &mut Consoles) {
    consoles.kill_console(2);
    let files = consoles.read_console_files(2);
    consoles.restart_console(2).await;
    disable_checker(consoles, 2).await;
    consoles.overwrite_console_files(2, &files);

    let paused_banks = [5, 6, 7].map(to_bank);
    paused_banks.iter().for_each(|&bank| consoles.cluster.pause_bank(bank));
    consoles.start_console(2);
    let is_refused_at_start = async || {
        let error = consoles.get_checker(2).get_profile().await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
        error.message.contains("compared its records with the ledger")
    };
    crate::common::wait_until("the console refuses requests", is_refused_at_start).await;
    paused_banks.iter().for_each(|&bank| consoles.cluster.resume_bank(bank));
    consoles.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_only_checker_disabled(consoles, 2).await;
}

/// Signing out leaves nothing on the ledger.
async fn check_copied_directory(consoles: &mut Consoles) {
    consoles.kill_console(3);
    let files = consoles.read_console_files(3);
    consoles.restart_console(3).await;
    consoles.get_maker(3).revoke_token().await.unwrap();
    consoles.kill_console(3);
    let path = consoles.get_data_directory(3);
    fs::rename(&path, path.with_extension("old")).unwrap();
    fs::create_dir(path).unwrap();
    consoles.overwrite_console_files(3, &files);
    consoles.restart_console(3).await;
    assert_tokens_revoked(consoles, 3).await;
    assert_eq!(list_statuses(consoles, 3).await, [OfficerStatus::Active; 4]);
}

async fn check_empty_disk(consoles: &mut Consoles) {
    let account_id = serve_later_customer(consoles, 4).await;
    consoles.kill_console(4);
    fs::remove_dir_all(consoles.get_data_directory(4)).unwrap();
    consoles.provision_officers(4);
    consoles.restart_console(4).await;
    check_later_deposit(consoles, 4, account_id).await;

    let maker = consoles.get_maker(4);
    let request = create_registration(2);
    assert_eq!(get_error_code(maker.register_customer(&request).await), Some(ErrorCode::IdentityMissing));
    let options = RegistrationOptions { reenter_identity: true, ..RegistrationOptions::default() };
    maker.register_with_options(&request, options).await.unwrap();
    let query = PageQuery { search: "customer 2".into(), ..PageQuery::default() };
    let [account] = maker.find_customers(&query).await.unwrap().items.try_into().unwrap();
    assert_eq!((account.account_id, account.identity_status), (account_id, IdentityStatus::Reentered));
}

async fn check_truncated_log(consoles: &Consoles) {
    let auditor = consoles.get_client(5, OfficerRole::Auditor);
    disable_checker(consoles, 5).await;
    let verification = auditor.verify_audit_log().await.unwrap();
    assert!(verification.gaps.is_empty());
    let anchored_count = verification.anchor.unwrap().head.entry_count;
    let database = septet_console::open_records(consoles.devnet.get_bank(to_bank(5))).unwrap();
    // The second removal takes the report of the first one with it.
    for _ in 0..2 {
        database.execute("DELETE FROM audit_log WHERE number >= ?", [anchored_count]).unwrap();
        let [gap] = auditor.verify_audit_log().await.unwrap().gaps.try_into().unwrap();
        assert!(gap.detail.contains(&format!("had {anchored_count} entries")), "{}", gap.detail);
    }
    consoles.get_client(5, OfficerRole::Administrator).disable_officer("maker-1").await.unwrap();
    let verification = auditor.verify_audit_log().await.unwrap();
    assert!(verification.anchor.is_some() && verification.gaps.len() == 1, "{verification:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn reconciles_each_kind_of_restore_before_serving() {
    let mut consoles = Consoles::start().await;
    check_restored_backup(&mut consoles).await;
    check_overwritten_files(&mut consoles).await;
    check_copied_directory(&mut consoles).await;
    check_empty_disk(&mut consoles).await;
    check_truncated_log(&consoles).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn disables_the_officers_of_a_backup_from_before_anchors() {
    let mut consoles = Consoles::start().await;
    let sql = "UPDATE console_state SET is_anchored = FALSE";
    septet_console::open_records(&consoles.devnet.banks[0]).unwrap().execute(sql, ()).unwrap();
    assert_eq!(run_console_command(&consoles, "backup --directory bank-1 --output backup"), "");
    let account_id = serve_later_customer(&consoles, 1).await;
    disable_checker(&consoles, 1).await;
    consoles.kill_console(1);
    assert_eq!(run_console_command(&consoles, "restore --directory bank-1 backup"), "");
    consoles.restart_console(1).await;
    assert_tokens_revoked(&consoles, 1).await;
    assert_eq!(list_statuses(&consoles, 1).await, [OfficerStatus::Disabled; 4]);
    consoles.provision_officers(1);
    check_later_deposit(&consoles, 1, account_id).await;
}
