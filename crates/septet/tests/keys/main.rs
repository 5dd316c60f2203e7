//! `septet key` and `septet audit` against seven real banks.

#[path = "../common/mod.rs"]
mod common;
mod consortium;
mod monitoring;
mod recovery;

use common::{TIMEOUT, retry_until_ok};
use consortium::Consortium;
use septet_config::SecretName;
use septet_console::model::{OfficerRole, OrderFile, OrderRequest, RegistrationRequest};
use septet_crypto::{AccountId, AccountKey, BankId, EscrowPlaintext, OrderId};
use septet_escrow::IdentityRecord;
use septet_ledger::{CommitCertificate, OrderKind, Role};
use serde_json::json;
use std::{cell::Cell, fs};

type KnownPayment = (CommitCertificate, EscrowPlaintext);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reveals_payment_from_before_resharing() {
    let mut consortium = Consortium::start().await;
    let mut payments = consortium.commit_payments(2).await;
    let is_reshared = Cell::new(false);
    let reshare = async {
        replace_keys_and_reshare(&consortium).await;
        is_reshared.set(true);
    };
    let generate_load = async {
        while !is_reshared.get() {
            payments.extend(consortium.commit_payments(16).await);
        }
    };
    tokio::join!(reshare, generate_load);

    restore_bank_from_backup(&mut consortium).await;
    let order_ids = [reveal_to_court(&consortium, &payments).await, identify_customer(&consortium).await];
    monitoring::assert_monitored_series_exist(consortium.devnet.get_bank(BankId::ALL[0])).await;
    audit_certificate(&consortium, &payments).await;
    for _ in 0..2 {
        let report = consortium.run_command(1, "audit ledger --work-directory audit").await;
        let listed_ids: Vec<_> = report["orders"].as_array().unwrap().iter().map(|order| &order["order_id"]).collect();
        assert_eq!(json!(listed_ids), json!(order_ids));
    }
}

/// Banks 1 to 5 replace their decryption keys, and banks 6 and 7 keep theirs.
async fn replace_keys_and_reshare(consortium: &Consortium) {
    let mut old_status = consortium.run_command(1, "key status").await;
    let (old_key_set, first_month) = (old_status["key_set"].take(), old_status["month_keys"]["month_in_use"].take());
    assert!(first_month.is_string());
    consortium.run_command(1, "key backup --output old.backup").await;
    let unconfirmed_proposal = "key propose --backup old.backup --output refused.json";
    consortium.assert_command_fails(1, unconfirmed_proposal, "no new decryption key").await;
    for number in 1..=5 {
        let path = consortium.run_command(number, "key generate").await["path"].take();
        assert_eq!(consortium.run_command(number, "key status").await["unused_decryption_keys"], json!([path]));
        if number == 1 {
            consortium.assert_command_fails(1, unconfirmed_proposal, "does not contain").await;
        }
        consortium.run_command(number, &format!("key backup --output {number}.backup")).await;
        consortium.run_command(number, &format!("key propose --backup {number}.backup --output {number}.json")).await;
        consortium.commit_resolution(&format!("{number}.json")).await;
    }
    let repeated_proposal = "key propose --backup 1.backup --output refused.json";
    consortium.assert_command_fails(1, repeated_proposal, "no new decryption key").await;
    consortium.run_command(1, "resolution propose reshare --output reshare.json").await;
    consortium.commit_resolution("reshare.json").await;

    retry_until_ok(async || {
        let has_old_key = Vec::from_iter(
            consortium.devnet.banks.iter().map(|bank| bank.secrets.get_path(SecretName::Decryption).exists()),
        );
        if has_old_key == [false, false, false, false, false, true, true] { Ok(()) } else { Err(has_old_key) }
    })
    .await;
    let status = consortium.run_command(1, "key status").await;
    let (key_set, month_keys) = (&status["key_set"], &status["month_keys"]);
    assert_eq!((&month_keys["months"][0], &month_keys["reshare_count"]), (&first_month, &json!(0)));
    assert_eq!((&key_set["epoch"], &key_set["public_key"]), (&json!(1), &old_key_set["public_key"]));
    assert!((0..7).all(|index| key_set["public_shares"][index] != old_key_set["public_shares"][index]));
    consortium.assert_command_fails(1, repeated_proposal, "no new decryption key").await;
}

/// Bank 2 loses its ledger and all its keys. Two other custodians then stop, so that every order needs its share.
async fn restore_bank_from_backup(consortium: &mut Consortium) {
    let bank = BankId::ALL[1];
    let secrets_directory = consortium.devnet.get_bank(bank).path.join("secrets");
    consortium.cluster.kill_bank(bank);
    consortium.cluster.wipe_bank(bank).unwrap();
    fs::remove_dir_all(&secrets_directory).unwrap();

    fs::write(consortium.get_path("wrong.txt"), "short").unwrap();
    consortium.assert_command_fails(2, "key restore 2.backup --passphrase-file wrong.txt", "passphrase is wrong").await;
    consortium.assert_command_fails(2, "key restore 3.backup", "not of bank 2").await;
    consortium.assert_command_fails(2, "key restore genesis.json", "not a complete key backup").await;
    assert!(!secrets_directory.exists());
    for (command_line, expected_count) in [("key restore 2.backup --role custodian", 2), ("key restore 2.backup", 5)] {
        assert_eq!(consortium.run_command(2, command_line).await["keys"].as_array().unwrap().len(), expected_count);
    }
    consortium
        .assert_command_fails(2, "key backup --output new.backup --passphrase-file wrong.txt", "at least 12")
        .await;

    consortium.cluster.start_bank(bank).unwrap();
    consortium.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    consortium
        .cluster
        .kill_processes(|process| process.role == Role::Custodian && [3, 6].contains(&process.bank.get()));
}

fn read_csv_rows(consortium: &Consortium, name: &str) -> Vec<String> {
    fs::read_to_string(consortium.get_path(name)).unwrap().lines().skip(1).map(str::to_owned).collect()
}

async fn reveal_to_court(consortium: &Consortium, payments: &[KnownPayment]) -> OrderId {
    let court_key = consortium.run_command(1, "audit court-key --key court.key").await["court_key"].take();
    assert_eq!(consortium.run_command(1, "audit court-key --key court.key").await["court_key"], court_key);
    let references = payments.iter().map(|(certificate, _)| certificate.entry.to_reference());
    let options = format!("--court Court --court-key {} --output court.json", court_key.as_str().unwrap());
    consortium.run_command(1, &format!("resolution propose court-key {options}")).await;
    consortium.commit_resolution("court.json").await;
    let request = OrderRequest {
        court: "Court".into(),
        recipient_banks: [].into(),
        court_key: serde_json::from_value(court_key).unwrap(),
        ..OrderRequest::new_sample(OrderKind::Reveal, "Case 1", references)
    };
    let order_id = consortium.execute_order(&request, OrderFile::CourtPackage, "sealed").await;

    consortium.run_command(1, "audit court-key --key other.key").await;
    let open_command = "audit open sealed --genesis genesis.json --output evidence --key";
    consortium.assert_command_fails(1, &format!("{open_command} other.key"), "is not a recipient").await;
    consortium.run_command(1, &format!("{open_command} court.key")).await;
    let report = consortium.run_command(1, "audit verify evidence --genesis genesis.json --rows payments.csv").await;
    assert_eq!((&report["order_id"], &report["cheating_banks"]), (&json!(order_id), &json!([])));

    let format_row =
        |(CommitCertificate { entry, .. }, EscrowPlaintext { sender, recipient, amount }): &KnownPayment| {
            let (reference, time) = (entry.to_reference(), septet_evidence::format_time(entry.time_ms));
            format!("{reference},{time},{sender},{recipient},{}.{:02},0.00", amount.0 / 100, amount.0 % 100)
        };
    let (mut rows, mut expected) =
        (read_csv_rows(consortium, "payments.csv"), Vec::from_iter(payments.iter().map(format_row)));
    rows.sort();
    expected.sort();
    assert_eq!(rows, expected);

    let mut bundle = fs::read(consortium.get_path("evidence")).unwrap();
    *bundle.last_mut().unwrap() ^= 1;
    fs::write(consortium.get_path("changed"), bundle).unwrap();
    consortium
        .assert_command_fails(1, "audit verify changed --genesis genesis.json --rows changed.csv", "invalid_evidence")
        .await;
    assert!(!consortium.get_path("changed.csv").exists());
    order_id
}

async fn identify_customer(consortium: &Consortium) -> OrderId {
    let (home_bank, account_key) = (BankId::ALL[0], AccountKey(1.into()));
    let identity = IdentityRecord {
        name: "=Customer 1".into(),
        date_of_birth: "1990-01-31".into(),
        identity_number: "N1".into(),
        address: "Street 1".into(),
    };
    let request = RegistrationRequest { account_key, identity };
    consortium.sign_in(home_bank, OfficerRole::Maker).register_customer(&request).await.unwrap();
    let account = AccountId::derive(&account_key, home_bank);
    let request = OrderRequest::new_sample(OrderKind::Identify, "Case 2", [account]);
    let order_id = consortium.execute_order(&request, OrderFile::Evidence, "identities").await;
    consortium.run_command(1, "audit verify identities --genesis genesis.json --rows identities.csv").await;
    let expected = format!("{account},1,readable,'=Customer 1,1990-01-31,N1,Street 1");
    assert_eq!(read_csv_rows(consortium, "identities.csv"), [expected]);
    order_id
}

async fn audit_certificate(consortium: &Consortium, payments: &[KnownPayment]) {
    let [command_line, with_other_reference] = [0, 1].map(|index| {
        format!(
            "audit certificate certificate --genesis genesis.json --reference {}",
            payments[index].0.entry.to_reference()
        )
    });
    let (path, mut certificate) = (consortium.get_path("certificate"), payments[0].0.clone());
    for content in [certificate.to_bytes(), format!("{}\r\n", hex::encode(certificate.to_bytes())).into()] {
        fs::write(&path, content).unwrap();
        consortium.run_command(1, &command_line).await;
    }
    consortium.assert_command_fails(1, &with_other_reference, "invalid_certificate").await;
    certificate.entry.time_ms += 1;
    fs::write(&path, certificate.to_bytes()).unwrap();
    consortium.assert_command_fails(1, &command_line, "is not under the checkpoint's ledger root").await;
}
