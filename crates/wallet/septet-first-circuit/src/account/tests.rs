//! Rules that need days of ledger time, or the data of an earlier version.

use super::Account;
use crate::instruction::generate_salt;
use crate::keys::Salt;
use crate::state::Watch;
use crate::storage::Storage;
use crate::{ConnectionSettings, Event, Instruction, Memo, PaymentId, PaymentRequest, Wallet, fuzzing::WalletContent};
use septet_account::PaymentLabel;
use septet_crypto::{Amount, BankId, Note};
use septet_ledger::view::{BucketEntry, NullifierPrefix};
use septet_ledger::{GenesisContent, NetworkFile, NoteCiphertext, OutputNote, RuleVersion};
use std::time::{Duration, UNIX_EPOCH};
use tempfile::TempDir;

const PASSPHRASE: &str = "test passphrase";
const DAY_MS: u64 = 86_400_000;
const EARLIER_VERSION_SALT: Salt = [9; 16];

/// Returns a new account, whose banks refuse connections, with its directory.
fn create_account() -> (Account, TempDir) {
    create_account_on_ledger(RuleVersion::LATEST)
}

fn create_account_on_ledger(format_version: RuleVersion) -> (Account, TempDir) {
    let genesis = GenesisContent { format_version, ..GenesisContent::clone(&septet_fixtures::create_genesis(None)) };
    let network = NetworkFile {
        directory: None,
        wallet_urls: BankId::ALL.map(|_| vec!["http://127.0.0.1:0".to_owned()]),
        tls_certificates: Default::default(),
        genesis: genesis.try_into().unwrap(),
        committee_changes: Vec::new(),
    };
    let (directory, mnemonic) = (tempfile::tempdir().unwrap(), crate::generate_mnemonic());
    let settings = ConnectionSettings { timeout_seconds: 1, ..Default::default() };
    let wallet = Wallet::create(directory.path(), PASSPHRASE, &network, &settings, &mnemonic, BankId::ALL[0]);
    (Account { is_batch_confirmed: Some(false), ..wallet.unwrap().into_account() }, directory)
}

fn issue_request(account: &mut Account, index: u32) -> PaymentRequest {
    account.issue_request(index, Some(Amount(1)), Memo::default(), 0, Duration::from_mins(15))
}

fn record_payment(account: &mut Account, instruction: &Instruction, salt: Salt, time_ms: u64) {
    let reference = format!("P{}-00000000", account.state.history.len()).parse().unwrap();
    account.record_sent_payment(instruction.transfer.clone(), salt, (reference, time_ms), None);
}

/// Returns instructions that pay different requests with the same terms.
fn create_instructions<const COUNT: usize>(account: &mut Account) -> [Instruction; COUNT] {
    std::array::from_fn(|index| Instruction::for_request(&issue_request(account, index as u32), None).unwrap())
}

/// Returns whether the wallet suspects the last of `rows`, which are named by their indexes, of repeating a payment.
fn is_suspected(account: &Account, rows: &[&Instruction]) -> bool {
    let rows =
        Vec::from_iter(rows.iter().zip(0u8..).map(|(&row, index)| row.clone().with_id(PaymentId::derive(&index))));
    account.check_converted_payments(&rows, &[rows.len() - 1]).is_err()
}

/// Returns whether the sync after one on `day` looks up request 0.
fn watches_first_request(account: &mut Account, day: u64) -> bool {
    account.finish_sync(0, day * DAY_MS);
    account.watch_next_requests(0);
    account.state.watches.contains_key(&Watch::Request(0))
}

#[tokio::test]
async fn watches_an_unrecorded_index_after_its_expiry() {
    let (mut account, _directory) = create_account();
    issue_request(&mut account, 0);
    assert!(watches_first_request(&mut account, 3));
}

#[tokio::test]
async fn watches_a_recorded_index_as_long_as_another_copy_would() {
    let (mut account, _directory) = create_account();
    issue_request(&mut account, 0);
    account.finish_sync(0, 3 * DAY_MS);
    account.record_request_count(1, 10 * DAY_MS);
    assert_eq!([102, 103].map(|day| watches_first_request(&mut account, day)), [true, false]);
}

#[tokio::test]
async fn watches_its_own_request_whose_index_another_copy_recorded_long_ago() {
    let (mut account, _directory) = create_account();
    let request = account.issue_request(0, None, Memo::default(), 200 * DAY_MS, Duration::from_hours(24));
    account.state.issued_requests.insert(0, request);
    account.record_request_count(2, 0);
    assert_eq!([203, 204].map(|day| watches_first_request(&mut account, day)), [true, false]);
}

#[tokio::test]
async fn attributes_no_payment_without_a_fingerprint_that_has_other_terms() {
    for (amount, memo, expected) in [(1, "", true), (2, "", false), (1, "Order 1", false)] {
        let (mut account, _directory) = create_account();
        let request = issue_request(&mut account, 0);
        // Only a stored request of an earlier version has no nonce, and can have such a payment.
        let request = PaymentRequest { tag: request.get_lookup_tag().0, ..request };
        account.state.issued_requests.insert(0, request.clone());
        let note = Note {
            owner: request.address.account_id,
            amount: Amount(amount),
            is_registered: false,
            blinding: 7.into(),
        };
        let tag = request.get_lookup_tag().derive_payment_tag(NullifierPrefix([1; 5]));
        let output = OutputNote { commitment: note.commit(), tag, ciphertext: NoteCiphertext([0; _]) };
        let entry = BucketEntry { position: 0, reference: "P1-00000000".parse().unwrap(), time_ms: 0, output };
        account.credit_payment(
            &entry,
            (note, septet_account::NoteContent { memo: memo.parse().unwrap(), ..Default::default() }),
        );
        let event = &account.list_history().next().unwrap().event;
        assert_eq!(matches!(event, Event::Received { tag, .. } if *tag == request.tag), expected, "{amount} {memo}");
    }
}

#[tokio::test]
async fn recognizes_a_restored_payment_of_version_0_1_0() {
    let current_salt = generate_salt(PaymentLabel::Plain);
    for (format_version, salt, expected) in [
        (RuleVersion::V1, EARLIER_VERSION_SALT, true),
        (RuleVersion::V1, current_salt, false),
        (RuleVersion::V2, EARLIER_VERSION_SALT, false),
    ] {
        let (mut account, _directory) = create_account_on_ledger(format_version);
        let [paid, reissued] = create_instructions(&mut account);
        record_payment(&mut account, &paid, salt, 0);
        assert_eq!(is_suspected(&account, &[&reissued]), expected, "{format_version} {salt:?}");
    }
}

#[tokio::test]
async fn asks_for_the_ledger_time_a_day_after_an_unacknowledged_payment() {
    // The banks are unreachable, so the repetition of a recent payment lacks only its certificate.
    for (age_ms, expected) in [(DAY_MS / 2, "pending"), (31 * DAY_MS, "unavailable")] {
        let (mut account, directory) = create_account();
        let mut instruction = Instruction::for_withdrawal(
            BankId::ALL[0],
            Amount(1),
            "DE02120300000000202051".parse().unwrap(),
            PaymentId::generate(),
        );
        record_payment(
            &mut account,
            &instruction,
            EARLIER_VERSION_SALT,
            UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - age_ms,
        );
        account.state.unacknowledged.push(instruction.transfer.clone());
        let (storage, _) = Storage::open::<WalletContent>(directory.path(), PASSPHRASE).unwrap();
        storage.save(&(&account.identity, &account.state)).unwrap();
        drop(storage);
        let result = Wallet::open(directory.path(), PASSPHRASE).unwrap().pay_unnamed(&mut instruction).await;
        assert_eq!(result.unwrap_err().get_code(), expected);
    }
}

#[tokio::test]
async fn suspects_a_payment_only_while_it_is_ambiguous() {
    let (mut account, _directory) = create_account_on_ledger(RuleVersion::V1);
    let [january, february, single, confirmed, new] = create_instructions(&mut account);
    record_payment(&mut account, &january, EARLIER_VERSION_SALT, 0);
    let address_row =
        Instruction::for_address(&account.get_address(), Amount(1), Memo::default(), PaymentId::generate());
    assert!(is_suspected(&account, &[&new]) && is_suspected(&account, &[&address_row]));
    assert!(!is_suspected(&account, &[&january, &new]), "the payment is that of another row");

    record_payment(&mut account, &february, EARLIER_VERSION_SALT, 0);
    account.add_id_aliases(&[february.with_id(PaymentId::derive("february"))]);
    record_payment(&mut account, &single, generate_salt(PaymentLabel::Plain), 0);
    assert!(is_suspected(&account, &[&new]), "later payments hide the first");
    account.add_id_aliases(&[january.with_id(PaymentId::derive("january"))]);
    assert!(!is_suspected(&account, &[&new]), "both payments have a name");
    account.state.id_aliases.clear();

    record_payment(&mut account, &confirmed, generate_salt(PaymentLabel::Confirmed), 0);
    assert!(!is_suspected(&account, &[&new]), "a confirmed row has the same terms");
}
