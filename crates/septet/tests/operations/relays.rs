//! Relays and the service directory on a running devnet.

use crate::{
    assert_configuration_error, assert_fails,
    consortium::{CREATE_GENESIS, DESCRIPTORS, create_consortium},
    create_command,
    devnet::{BANK, TestDevnet},
    modify_json, run_successfully,
};
use axum::Router;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use septet_api::ErrorCode;
use septet_config::files;
use septet_crypto::{Amount, BankId};
use septet_devnet::Devnet;
use septet_ledger::{KEY_PERIOD_MS, NetworkFile, Operation, ProvenOperation, view::GetStatus};
use septet_oblivious::{Destination, Discovery, Gateway, KeyFile, ObliviousClient, RelayOptions, get_time_ms};
use septet_proof::{Proof, ProvingKey};
use septet_wallet::{Instruction, Memo, Options, ProofTask, Prover, SyncOptions, Wallet};
use std::{fs, sync::Arc, time::Duration};
use tokio::{net::TcpListener, process::Command, time::timeout};

const NETWORK: &str = "--network .septet/devnet/network.json";
pub const TIMEOUT: Duration = Duration::from_secs(300);

pub async fn retry_until_some<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let retry = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    timeout(TIMEOUT, retry).await.unwrap()
}

/// Makes real proofs, and keeps the last.
struct RecordingProver(ProvingKey, Mutex<Option<Proof>>);

impl Prover for RecordingProver {
    fn prove(&self, task: ProofTask) -> BoxFuture<'static, Result<Proof, String>> {
        let ProofTask::Account(task) = task else { unreachable!("the wallet does not sweep") };
        let proof = septet_proof::prove(&self.0, &task.0, &task.1, &mut rand::rng()).unwrap();
        Box::pin(std::future::ready(Ok(*self.1.lock().insert(proof))))
    }
}

/// Lets a new wallet pay itself through the directory's relays, and returns that payment with its proof.
pub async fn commit_payment(devnet: &TestDevnet) -> ProvenOperation {
    devnet.run(&format!("{} --amount 60 --reference first", devnet.register_wallet()));
    // The account's opening downloads the proving key.
    devnet.run("wallet register");
    let path = devnet.get_path().join("septet-wallet");
    let key_bytes = fs::read(path.join("proving-key.bin")).unwrap();
    let key = ProvingKey::from_bytes(&key_bytes, &ProvingKey::hash_bytes(&key_bytes)).unwrap();
    let prover = Arc::new(RecordingProver(key, Mutex::default()));
    let wallet = Wallet::open(&path, "test passphrase", Options { prover: Some(prover.clone()), ..Options::default() });
    let wallet = wallet.unwrap();
    retry_until_some(async || {
        wallet.sync(SyncOptions::default()).await.unwrap();
        (wallet.get_status().available > 0).then_some(())
    })
    .await;
    let request = wallet.create_request(Some(Amount(100)), Memo::default(), Duration::from_hours(1)).await.unwrap();
    let paid = wallet.pay(Instruction::for_request(&request, None).unwrap()).await.unwrap();
    let Operation::Account(body) = paid.committed.unwrap().operation else { panic!("expected an account operation") };
    (*body, prover.1.lock().unwrap()).into()
}

pub fn read_network(devnet: &TestDevnet) -> NetworkFile {
    Devnet::open(&devnet.get_path().join(".septet/devnet")).unwrap().network
}

/// The client tries a second relay only after a failure.
pub fn create_client(network: &NetworkFile) -> ObliviousClient {
    let options = RelayOptions { hedge_delay: TIMEOUT, ..RelayOptions::new(None).unwrap() };
    ObliviousClient::new(Discovery::from_network(network).unwrap().unwrap(), options)
}

pub fn select_worker(bank_index: usize) -> Destination {
    Destination::Worker { bank: BankId::ALL[bank_index], worker_index: 0 }
}

/// Creates a relay with TLS on the reserved port with `port_offset`, and returns its address.
fn create_relay(devnet: &TestDevnet, name: &str, port_offset: u16) -> String {
    let [address, metrics_address] =
        [0, 1].map(|offset| format!("127.0.0.1:{}", devnet.ports.get_base_port() + port_offset + offset));
    let sockets = format!("--listen {address} --metrics-listen {metrics_address}");
    let scheme = if name == "lying" { "http" } else { "https" };
    devnet.run(&format!("relay init --directory {name} --name {name} --url {scheme}://{address} {sockets} {NETWORK}"));
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn settles_a_payment_while_the_preferred_relays_are_down_and_lie() {
    let devnet = TestDevnet::new();
    devnet.run(&devnet.format_start_command());
    let first_network = read_network(&devnet);
    let outdated_client = create_client(&first_network);
    let status = outdated_client.send_query(&select_worker(0), &GetStatus).await.unwrap();
    status.verify(&first_network.verify_committees().unwrap()).unwrap();

    create_relay(&devnet, "down", 100);
    create_relay(&devnet, "new", 102);
    let listener = TcpListener::bind(create_relay(&devnet, "lying", 104)).await.unwrap();
    tokio::spawn(axum::serve(listener, Router::new().fallback(async || vec![0u8; 4_128])).into_future());
    let mut command = Command::from(create_command(devnet.get_path(), "relay run --directory new"));
    let log_path = devnet.get_path().join("new.log");
    let _relay = command.stderr(fs::File::create(&log_path).unwrap()).kill_on_drop(true).spawn().unwrap();

    let entries = ["down", "lying", "new"].map(|name| format!("{name}/directory-entry.json")).join(" ");
    let propose = format!("resolution propose directory {BANK} {NETWORK} --remove relay-1 relay-2");
    devnet.run(&format!("{propose} --entry {entries} --output relays.json"));
    fs::copy(devnet.get_path().join("relays.json"), devnet.get_path().join("forged.json")).unwrap();
    modify_json(&devnet.get_path().join("forged.json"), |file| {
        let banks = &mut file["resolution"]["content"]["action"]["banks"];
        banks[0]["key_schedule"] = banks[6]["key_schedule"].clone();
    });
    assert_fails(
        devnet.get_path(),
        &format!("resolution approve forged.json {BANK}"),
        "lacks this bank's gateway keys",
    );
    devnet.approve_resolution("relays.json", &[1, 2, 3, 4, 5]);
    devnet.run(&format!("resolution submit relays.json {BANK}"));

    outdated_client.refresh_directory(&select_worker(0)).await.unwrap();
    let mut names = outdated_client.list_relays();
    names.sort();
    assert_eq!(names, ["down", "lying", "new"]);
    assert_eq!(devnet.run(&format!("directory export {NETWORK}"))["version"], 1);

    let (payment, network) = (commit_payment(&devnet).await, read_network(&devnet));
    let mut certificates = Vec::new();
    for bank_index in [2, 5] {
        let certificate = retry_until_some(async || {
            let client = create_client(&network);
            client.prefer_relay("lying");
            client.prefer_relay("down");
            let result = client
                .submit_encoded_payment(&select_worker(bank_index), payment.to_bytes().into(), Duration::ZERO)
                .await;
            assert_eq!(client.list_relays(), ["new", "down", "lying"], "{result:?}");
            result.inspect_err(|error| assert!(error.get_code().is_some_and(ErrorCode::is_transient), "{error}")).ok()
        });
        certificates.push(certificate.await);
    }
    for certificate in &certificates {
        certificate.verify_operation(&network.verify_committees().unwrap(), payment.get_operation()).unwrap();
    }
    assert_eq!(certificates[0].entry, certificates[1].entry);

    let url = format!("http://127.0.0.1:{}/ready", devnet.ports.get_base_port() + 103);
    let http_client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    retry_until_some(async || http_client.get(&url).send().await.ok()?.error_for_status().ok()).await;
    let log = fs::read_to_string(log_path).unwrap();
    assert!(log.contains("starting") && !log.contains("127.0.0.1"), "{log}");
}

#[test]
fn refuses_unsafe_relay_settings() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    assert_fails(path, "relay init --directory a --name a --url http://relay.example", "needs a [tls] table");
    assert_fails(path, "relay init --directory a --name A --url https://relay.example", "lowercase letters");
    run_successfully(path, "relay init --directory a --name a --url https://relay.example");
    assert_fails(path, "relay init --directory a --name a --url https://relay.example", "already holds a relay");
    assert_configuration_error(path, "relay run --directory a", "cannot read a/network.json");
    let config = String::from_utf8(files::read_file(&path.join("a/relay.toml")).unwrap()).unwrap();
    fs::write(path.join("a/relay.toml"), config.replace("length = 56", "length = 0")).unwrap();
    assert_configuration_error(path, "relay run --directory a", "ipv6_prefix_length is 0");
}

#[test]
fn starts_a_ledger_with_a_directory() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    for name in ["a", "b"] {
        run_successfully(path, &format!("relay init --directory {name} --name {name} --url https://{name}.example"));
    }
    let format_command = |operators: &str| {
        let options: String =
            operators.chars().map(|name| format!("--directory-entry {name}/directory-entry.json ")).collect();
        format!("{CREATE_GENESIS} --output-directory new {options} {DESCRIPTORS}")
    };
    assert_fails(path, &format_command("1234567a"), "1 relays, expected 2 to 32");
    let summary = run_successfully(path, &format_command("b7654321a"));
    assert_eq!(run_successfully(path, &format_command("1234567ab")), summary);
    let discovery =
        Discovery::from_network(&files::read_json(&path.join("new/network.json")).unwrap()).unwrap().unwrap();
    assert_eq!((discovery.get_directory().banks.len(), discovery.get_directory().relays.len()), (7, 2));
}

#[test]
fn restores_a_backup_beside_gateway_keys_that_have_rotated() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    let key_file = KeyFile(path.join("1/secrets/worker/gateway.keys"));
    run_successfully(path, "key backup --directory 1 --output keys.backup");
    let first_content = fs::read(&key_file.0).unwrap();
    key_file.update_gateway(&Gateway::new(get_time_ms), get_time_ms() + 5 * KEY_PERIOD_MS).unwrap();
    run_successfully(path, "key restore keys.backup --directory 1");
    assert!(fs::read(&key_file.0).unwrap() != first_content);

    fs::remove_file(&key_file.0).unwrap();
    run_successfully(path, "directory bank-entry --directory 1");
    assert_fails(path, "key restore keys.backup --directory 1", "gateway.keys differs from the backup");
}
