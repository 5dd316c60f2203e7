//! Rules that need days of ledger time, or the data of an earlier version.

use super::Account;
use crate::state::Watch;
use crate::storage::Storage;
use crate::{ConnectionSettings, Instruction, Memo, PaymentId, PaymentRequest, Wallet, fuzzing::WalletContent};
use septet_crypto::{Amount, BankId};
use septet_ledger::NetworkFile;
use std::time::{Duration, UNIX_EPOCH};
use tempfile::TempDir;

const PASSPHRASE: &str = "test passphrase";
const DAY_MS: u64 = 86_400_000;

/// Returns a new account, whose banks refuse connections, with its directory.
fn create_account() -> (Account, TempDir) {
    let network = NetworkFile {
        wallet_urls: BankId::ALL.map(|_| vec!["http://127.0.0.1:0".to_owned()]),
        tls_certificates: Default::default(),
        genesis: septet_fixtures::create_genesis(None),
        committee_changes: Vec::new(),
    };
    let (directory, mnemonic) = (tempfile::tempdir().unwrap(), crate::generate_mnemonic());
    let settings = ConnectionSettings { timeout_seconds: 1, ..Default::default() };
    let wallet = Wallet::create(directory.path(), PASSPHRASE, &network, &settings, &mnemonic, BankId::ALL[0]);
    (wallet.unwrap().into_account(), directory)
}

fn issue_request(account: &mut Account, index: u32) -> PaymentRequest {
    account.issue_request(index, Some(Amount(1)), Memo::default(), 0, Duration::from_mins(15))
}

fn record_payment(account: &mut Account, instruction: &Instruction, time_ms: u64) {
    account.record_sent_payment(instruction.transfer.clone(), [0; 16], ("P1-00000000".parse().unwrap(), time_ms), None);
}

/// Returns whether a sync on the fourth day looks up request 0, of which the ledger records `recorded_count`.
fn watches_expired_request(recorded_count: u32) -> bool {
    let (mut account, _directory) = create_account();
    issue_request(&mut account, 0);
    account.state.requests.recorded_count = recorded_count;
    account.finish_sync(0, 3 * DAY_MS);
    account.watch_next_requests(0);
    account.state.watches.contains_key(&Watch::Request(0))
}

#[tokio::test]
async fn watches_an_unrecorded_index_after_its_expiry() {
    assert!(watches_expired_request(0));
}

#[tokio::test]
#[should_panic(expected = "another copy's request with this index can still be paid")]
async fn known_issue_watches_a_recorded_index_as_long_as_another_copy_would() {
    assert!(watches_expired_request(1), "another copy's request with this index can still be paid");
}

#[tokio::test]
#[should_panic(expected = "the row is paid again")]
async fn known_issue_recognizes_a_restored_payment_of_version_0_1_0() {
    let (mut account, _directory) = create_account();
    let [paid, reissued] =
        [0, 1].map(|index| Instruction::for_request(&issue_request(&mut account, index), None).unwrap());
    record_payment(&mut account, &paid, 0);
    let result = account.check_converted_payments(&[reissued.with_id(PaymentId::derive("row"))], &[0]);
    assert!(result.is_err(), "the row is paid again");
}

#[tokio::test]
async fn asks_for_the_ledger_time_a_day_after_an_unacknowledged_payment() {
    for (age_ms, expected) in [(DAY_MS / 2, None), (31 * DAY_MS, Some("unavailable"))] {
        let (mut account, directory) = create_account();
        let instruction =
            Instruction::for_withdrawal(BankId::ALL[0], Amount(1), Memo::default(), PaymentId::generate());
        record_payment(&mut account, &instruction, UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - age_ms);
        account.state.unacknowledged.push(instruction.transfer);
        let (storage, _) = Storage::open::<WalletContent>(directory.path(), PASSPHRASE).unwrap();
        storage.save(&(&account.identity, &account.state)).unwrap();
        drop(storage);
        let result = Wallet::open(directory.path(), PASSPHRASE).unwrap().update_unacknowledged_payments().await;
        assert_eq!(result.err().map(|error| error.get_code()), expected);
    }
}

#[tokio::test]
async fn suspects_the_payments_that_the_first_sync_of_a_converted_file_finds() {
    for has_synced in [false, true] {
        let (mut account, _directory) = create_account();
        let [paid, reissued] =
            [0, 1].map(|index| Instruction::for_request(&issue_request(&mut account, index), None).unwrap());
        account.state.is_converting = true;
        account.state.synced_time_ms = has_synced.then_some(1);
        account.finish_sync(0, 1);
        record_payment(&mut account, &paid, 0);
        let result = account.check_converted_payments(&[reissued.with_id(PaymentId::derive("row"))], &[0]);
        assert_eq!(result.is_ok(), has_synced);
    }
}
