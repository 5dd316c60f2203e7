//! The data of a release, which `tests/release-data/create` archived after all seven banks crashed.

mod fourth_release;
mod open_work;
mod wallets;

use crate::create_command;
use jiff::{SignedDuration, Timestamp};
use septet_bench::simulator::PROVING_KEY;
use septet_config::BankLayout;
use septet_config::SecretStore;
use septet_crypto::BANK_COUNT;
use septet_devnet::{Devnet, PortReservation};
use septet_ledger::CircuitParameters;
use septet_proof::circuit::Circuit;
use serde_json::Value;
use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
    sync::LazyLock,
    time::{Duration, Instant},
};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt as _, BufReader};

const ARCHIVE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/release-data");
const FIRST_RELEASE: &str = "0cf39a3";
const ARCHIVED_BASE_PORT: u16 = 7_000;
const TIMEOUT: Duration = Duration::from_secs(300);
const GENESIS: &str = "--genesis devnet/genesis.json";

/// The unpacked archive on free ports. Its banks stop on drop.
struct ReleaseData {
    commit: &'static str,
    directory: TempDir,
    /// How far the clock of every command and bank is ahead of the real one.
    clock_offset: SignedDuration,
    _ports: PortReservation,
}

/// Moves the addresses in every settings file under `path` to the ports from `base_port`.
fn replace_ports(path: &Path, base_port: u16) {
    if path.is_dir() {
        fs::read_dir(path).unwrap().for_each(|entry| replace_ports(&entry.unwrap().path(), base_port));
    } else if path.extension().is_some_and(|extension| extension == "json" || extension == "toml") {
        let replace_port = |text: String, offset| {
            text.replace(
                &format!("127.0.0.1:{}", ARCHIVED_BASE_PORT + offset),
                &format!("127.0.0.1:{}", base_port + offset),
            )
        };
        let offsets = 0..(BANK_COUNT * BankLayout::count_ports(1)) as u16;
        fs::write(path, offsets.fold(fs::read_to_string(path).unwrap(), replace_port)).unwrap();
    }
}

fn format_credentials(bank: u8, role: &str) -> String {
    format!("--credentials devnet/bank-{bank}/officers/{role}-1.json")
}

fn get_text<'a>(value: &'a Value, key: &str) -> &'a str {
    value[key].as_str().unwrap_or_else(|| panic!("{value} has no text at {key}"))
}

impl ReleaseData {
    fn unpack(commit: &'static str, further_archives: &[&str]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        for name in [commit].iter().chain(further_archives) {
            let archive = format!("{ARCHIVE_DIRECTORY}/{name}.tar.xz");
            assert!(Command::new("tar").args(["-xf", &archive]).current_dir(&directory).status().unwrap().success());
        }
        let ports = PortReservation::acquire().unwrap();
        replace_ports(directory.path(), ports.get_base_port());
        let (circuit, bytes) = CircuitParameters::encode_proving_key(&PROVING_KEY);
        for bank in Devnet::open(&directory.path().join("devnet")).unwrap().banks {
            fs::write(bank.get_proving_key_path(&circuit.proving_key_hash), &bytes).unwrap();
        }
        Self { commit, directory, clock_offset: SignedDuration::ZERO, _ports: ports }
    }

    /// Sets the clock to `downtime` after the archive's last payment.
    fn set_downtime(&mut self, downtime: SignedDuration) {
        let payment_time: Timestamp = get_text(&self.read_json("unseen-payment.json"), "time").parse().unwrap();
        self.clock_offset = (payment_time + downtime).duration_since(Timestamp::now());
    }

    fn create_command(&self, arguments: &str) -> Command {
        static FAKETIME_LIBRARY: LazyLock<String> = LazyLock::new(|| {
            let output = Command::new("faketime").args(["-m", "now", "printenv", "LD_PRELOAD"]).output();
            String::from_utf8(output.expect("this test needs the program faketime").stdout).unwrap().trim().to_owned()
        });
        let mut command = create_command(self.directory.path(), arguments);
        if !self.clock_offset.is_zero() {
            command.env("LD_PRELOAD", &*FAKETIME_LIBRARY).env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
            command.env("FAKETIME", format!("{:+}", self.clock_offset.as_secs()));
        }
        command
    }

    #[track_caller]
    fn run(&self, arguments: &str) -> Value {
        crate::read_json_output(self.create_command(arguments))
    }

    #[track_caller]
    fn assert_fails(&self, arguments: &str, expected_message: &str) {
        crate::assert_command_exits(self.create_command(arguments), 1, expected_message);
    }

    fn retry_until_success(&self, arguments: &str) {
        let start = Instant::now();
        while let output = self.create_command(arguments).output().unwrap()
            && !output.status.success()
        {
            assert!(start.elapsed() < TIMEOUT, "septet {arguments}: {}", String::from_utf8_lossy(&output.stderr));
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn read_text(&self, name: &str) -> String {
        fs::read_to_string(self.directory.path().join(name)).unwrap()
    }

    fn read_json(&self, name: &str) -> Value {
        serde_json::from_str(&self.read_text(name)).unwrap()
    }

    fn list_circuits(&self) -> Vec<septet_crypto::Digest> {
        let status = self.run("ceremony status --directory devnet/bank-1");
        status["accepted"]
            .as_array()
            .unwrap()
            .iter()
            .map(|circuit| get_text(circuit, "circuit_hash").parse().unwrap())
            .collect()
    }

    fn sync_balance(&self, wallet: &str) -> String {
        get_text(&self.run(&format!("wallet sync --wallet {wallet}"))["balance"], "available").to_owned()
    }

    /// From the second release on, a console notices that its files are a copy, and revokes every token.
    fn provision_officers(&self, bank: u8) {
        for role in ["maker", "checker", "auditor"] {
            let path = format!("devnet/bank-{bank}/officers/{role}-1.json");
            let url = get_text(&self.read_json(&path), "console_url").to_owned();
            let show_orders = format!("order list --credentials {path}");
            self.assert_fails(&show_orders, "unauthenticated");
            fs::remove_file(self.directory.path().join(&path)).unwrap();
            self.run(&format!(
                "officer provision {role}-1 --role {role} --url {url} --credentials {path} --directory devnet/bank-{bank}"
            ));
        }
    }

    fn check_offline_files(&self) {
        let payment = self.read_json("payment.json");
        let reference = get_text(&payment, "reference");
        fs::write(self.directory.path().join("payment.certificate"), get_text(&payment, "certificate")).unwrap();
        self.run(&format!("audit certificate payment.certificate --reference {reference} {GENESIS}"));
        self.run(&format!("wallet verify-receipt receipts/{reference}.receipt --network devnet/network.json"));
        self.run(&format!("order verify freeze.certificate {GENESIS}"));
        self.run(&format!("audit verify evidence.bundle {GENESIS}"));
        self.run(&format!("officer verify-log audit.log --bank 1 {GENESIS}"));
    }

    /// Repeats the deposits around the crash. Each must be credited once, whether or not it had committed.
    fn check_transfers(&self) {
        let maker = format_credentials(1, "maker");
        let parse_balance = || self.sync_balance("frozen").parse::<f64>().unwrap();
        assert!(parse_balance() >= 100.0 + self.read_text("confirmed-deposits.txt").lines().count() as f64);
        let account = get_text(&self.read_json("frozen.json"), "address").to_owned();
        for index in 1..=40 {
            self.run(&format!("customer deposit {maker} --account {account} --amount 1 --reference crash-{index}"));
        }
        assert_eq!(parse_balance(), 140.0);
        let claim = get_text(&self.read_json("withdrawal.json"), "withdrawal_claim").to_owned();
        self.assert_fails(&format!("customer pay-out {claim} {maker}"), "already");
    }

    /// The secret files of the first two releases have no checksum. Bank 7's processes have already read theirs.
    fn check_damaged_keys(&self) {
        let arguments = "key backup --directory devnet/bank-7 --output new-keys.backup";
        for name in ["console/result.key", "worker/signing.key", "custodian/decryption.key", "console/approval.key"] {
            let path = self.directory.path().join("devnet/bank-7/secrets").join(name);
            crate::flip_last_bit(&path);
            self.assert_fails(arguments, name);
            crate::flip_last_bit(&path);
        }
        self.run(arguments);

        // A bank that lacks its current key must still be able to back up and propose a new one.
        let path = self.directory.path().join("devnet/bank-7/secrets/custodian/decryption.key");
        crate::flip_last_bit(&path);
        self.run("key generate --directory devnet/bank-7");
        self.run("key backup --directory devnet/bank-7 --output replacement.backup");
        crate::flip_last_bit(&path);
    }

    fn check_reveals(&self) {
        let maker = format_credentials(1, "maker");
        let reference = get_text(&self.read_json("unseen-payment.json"), "reference").to_owned();
        let deadline = Timestamp::now() + self.clock_offset + Duration::from_secs(86_400);
        let proposal = self.run(&format!(
            "order propose reveal {reference} --court Court --case-number reveal-2 --legal-basis Act --document order.txt \
             --deadline {deadline:.0} --recipients 1,2,3 {maker}"
        ));
        let order_id = get_text(&proposal["order"], "order_id");
        for (bank, role) in (1..=5).flat_map(|bank| [(bank, "maker"), (bank, "checker")]).skip(1) {
            self.retry_until_success(&format!("order approve {order_id} {}", format_credentials(bank, role)));
        }
        let accounts =
            ["payer.json", "payee.json"].map(|name| get_text(&self.read_json(name), "account_id").to_owned());
        for (order_id, amount) in [(get_text(&self.read_json("orders.json"), "reveal"), "10.00"), (order_id, "20.00")] {
            self.retry_until_success(&format!("order result {order_id} --output {order_id}.csv {maker}"));
            let rows = self.read_text(&format!("{order_id}.csv"));
            assert!(rows.contains(amount) && accounts.iter().all(|account| rows.contains(account)), "{rows}");
        }
    }
}

impl Drop for ReleaseData {
    fn drop(&mut self) {
        create_command(self.directory.path(), "devnet down --directory devnet").output().unwrap();
    }
}

/// Starts the banks, and checks what the archive of every release has.
fn check_release(data: &ReleaseData) {
    data.check_offline_files();
    let histories = data.check_unmigrated_wallets();
    data.run("devnet up --directory devnet");
    let rules = data.run("resolution show-rules --directory devnet/bank-1");
    assert_eq!(rules["current"], rules["latest_supported"]);
    data.check_first_syncs(&histories);
    data.check_wallets();
    if data.commit != FIRST_RELEASE {
        (1..=5).for_each(|bank| data.provision_officers(bank));
    }
    data.check_transfers();
    data.check_reveals();
    data.run("audit ledger --directory devnet/bank-1");
    data.run(&format!("officer export-log --output new-audit.log {}", format_credentials(1, "auditor")));
    assert!(data.read_text("new-audit.log").starts_with(&data.read_text("audit.log")));
    assert_eq!(data.list_circuits(), [Circuit::FIRST, Circuit::ACCOUNT, Circuit::SWEEP].map(|circuit| circuit.hash));
}

#[test]
fn opens_all_data_of_the_release() {
    let data = ReleaseData::unpack(FIRST_RELEASE, &[]);
    check_release(&data);
    data.check_retirement();
    data.check_damaged_keys();
}

/// Starts the shop, and returns its answer to a `GET` of each of `paths`.
async fn read_shop_records<const COUNT: usize>(data: &ReleaseData, paths: [&str; COUNT]) -> [Value; COUNT] {
    let command = data.create_command("wallet serve --wallet shop --listen 127.0.0.1:0");
    let mut process = tokio::process::Command::from(command).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let line = BufReader::new(process.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    let url = get_text(&serde_json::from_str(&line).unwrap(), "url").to_owned();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let mut records = paths.map(|_| Value::Null);
    for (record, path) in records.iter_mut().zip(paths) {
        let call = client.get(format!("{url}/v1/{path}")).bearer_auth(data.read_text("shop/shop-token"));
        *record = serde_json::from_slice(&call.send().await.unwrap().bytes().await.unwrap()).unwrap();
    }
    process.kill().await.unwrap();
    records
}

/// Completes the customer's pending payment to the shop, which has `shop_balance` afterwards.
async fn check_shop(data: &ReleaseData, shop_balance: &str) {
    let shop_address = get_text(&data.read_json("shop.json"), "address").to_owned();
    assert_eq!(data.run("wallet history --wallet customer"), data.read_json("pending-history.json"));
    assert_eq!(data.read_balance("customer"), ["90.00", "3.00"]);
    data.run(&format!("wallet pay {shop_address} --amount 3 --id pending --wallet customer"));
    assert_eq!([data.sync_balance("customer"), data.sync_balance("shop")], ["90.00", shop_balance]);
    assert_eq!(read_shop_records(data, ["requests/sale"]).await[0]["status"], "paid");
}

/// Restores the keys and the console of bank 1, and leaves the banks stopped.
fn restore_backups(data: &ReleaseData) {
    data.run("devnet down --directory devnet");
    fs::remove_dir_all(data.directory.path().join("devnet/bank-1/secrets")).unwrap();
    data.run("key restore keys.backup --directory devnet/bank-1");
    let key_path = data.directory.path().join("devnet/bank-1/secrets/console/result.key");
    SecretStore::write_seed_file(&key_path, &SecretStore::read_seed_file(&key_path).unwrap()).unwrap();
    data.run("key restore keys.backup --directory devnet/bank-1");
    data.run("console restore console-backup --directory devnet/bank-1");
}

#[tokio::test]
async fn opens_all_data_of_the_second_release() {
    let data = ReleaseData::unpack("a4e529d", &[]);
    check_release(&data);
    data.check_damaged_keys();
    check_shop(&data, "110.00").await;
    data.check_retirement();
    restore_backups(&data);
    // Release 0.2.0 wrote this file when it replaced the result key.
    let hashing_key_path = data.directory.path().join("devnet/bank-2/secrets/console/hashing.key");
    septet_config::files::write_private_file(&hashing_key_path, &[&b"septet-secret-v1\n"[..], &[7; 32]].concat())
        .unwrap();
    data.run("devnet up --directory devnet");
    assert_eq!(*SecretStore::read_seed_file(&hashing_key_path).unwrap(), [7; 32]);
    crate::flip_last_bit(&hashing_key_path);
    data.assert_fails("key backup --directory devnet/bank-2 --output hashing.backup", "hashing.key");
}

/// The operator's guide has each bank compare the circuit hash of a ceremony with the changelog's.
#[test]
fn lists_the_circuit_hashes_in_the_changelog() {
    for (_, circuit) in Circuit::INITIAL {
        let hash = circuit.hash.to_string();
        assert!(include_str!("../../../../CHANGELOG.md").contains(&hash), "CHANGELOG.md lacks the circuit hash {hash}");
    }
}

#[test]
fn reports_the_newest_version_of_the_changelog() {
    let heading = include_str!("../../../../CHANGELOG.md").lines().find(|line| line.starts_with("## ")).unwrap();
    let version = heading.split(' ').nth(1).unwrap();
    let output = create_command(Path::new("."), "--version").output().unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap(), format!("septet {version}\n"));
}
