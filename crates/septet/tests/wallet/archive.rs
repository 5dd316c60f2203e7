//! Everything that reads history, after all seven banks have deleted their local copies of it.

use crate::common::{EXECUTABLE, TIMEOUT, commit_order, retry_until_ok, wait_until};
use crate::gateway::get_account_body;
use crate::network::{HOME_BANK, Network, read_metric};
use crate::user::{RESTORE_WITHOUT_SCAN, User, get_text};
use septet_api::ErrorCode;
use septet_config::{BankDirectory, files::write_private_file};
use septet_console::model::{OfficerRole, OrderRequest};
use septet_crypto::{AccountId, BankId, Nullifier};
use septet_ledger::{OrderKind, ProvenOperation, Role, Sequence, view::GetEntries};
use septet_process::BankConnection;
use septet_validator::get_store_directory;
use std::{ffi::OsStr, fs, net::TcpListener, os::unix::fs::FileExt, path::PathBuf, thread, time::Duration};
use tokio::process::Command;

/// It archives to the server of `scripts/with-s3-server` if that runs, and else to a directory like the others.
const S3_BANK: BankId = BankId::ALL[0];
const S3_HEADER: &str = "\n[archive.s3]\n";

fn configure_archive(bank: &BankDirectory, silent_server: Option<&TcpListener>) {
    let path = bank.path.join("bank.toml");
    let mut text = fs::read_to_string(&path).unwrap();
    text = text.replace("retention_seconds = 604800", "retention_seconds = 1");
    text = text.replace("segment_size = 16777216", "segment_size = 4096");
    text.truncate(text.find(S3_HEADER).unwrap_or(text.len()));
    if let Some(server) = silent_server {
        write_private_file(&bank.path.join("key.toml"), b"access_key_id = 'test'\nsecret_access_key = 'test'").unwrap();
        let address = server.local_addr().unwrap();
        text += &format!(
            "{S3_HEADER}endpoint = 'http://{address}'\nregion = 'test'\nbucket = 'test'\ncredentials = 'key.toml'"
        );
    } else if let Some(s3_path) = std::env::var_os("SEPTET_TEST_S3_CONFIG").filter(|_| bank.get_bank() == S3_BANK) {
        text += &format!("{S3_HEADER}{}", fs::read_to_string(s3_path).unwrap());
    }
    fs::write(path, text).unwrap();
}

async fn wait_for_metric(bank: &BankDirectory, name: &str, min_value: f64) {
    wait_until(name, async || read_metric(bank, Role::Validator, name).await.is_some_and(|value| value >= min_value))
        .await;
}

/// Adds deposits to `account_id` until each of `banks` has archived the present block.
async fn wait_until_archived(network: &Network, banks: &[BankDirectory], account_id: AccountId) {
    let height = network.get_checkpoint().await.height.0 as f64;
    for bank in banks {
        wait_until("the bank has archived the block", async || {
            network.make_deposit(account_id, 1).await;
            read_metric(bank, Role::Validator, "septet_archive_height").await.is_some_and(|archived| archived >= height)
        })
        .await;
    }
}

async fn run_septet(arguments: &str, paths: &[impl AsRef<OsStr>]) -> Result<(), String> {
    let output = Command::new(EXECUTABLE).args(arguments.split(' ')).args(paths).output().await.unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8_lossy(&output.stderr).into_owned())
}

async fn audit_ledger(bank: &BankDirectory) -> Result<(), String> {
    run_septet("audit ledger --directory", &[&bank.path]).await
}

fn find_first_object(network: &Network, bank: &BankDirectory) -> PathBuf {
    let directory = bank.path.join(format!("data/archive/{}/00000000", network.devnet.network.genesis.get_ledger_id()));
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).min().unwrap()
}

fn has_deleted_history(bank: &BankDirectory) -> bool {
    read_log(bank)[..4_096].iter().all(|&byte| byte == 0)
}

fn read_log(bank: &BankDirectory) -> Vec<u8> {
    fs::read(get_store_directory(bank).join("log.000000")).unwrap()
}

fn find_first_local_offset(bank: &BankDirectory) -> usize {
    read_log(bank).iter().position(|&byte| byte != 0).unwrap()
}

async fn damage_log(bank: &BankDirectory, offset: usize) {
    let byte = retry_until_ok(async || read_log(bank).get(offset).copied().ok_or("the log ends before offset")).await;
    let file = fs::File::options().write(true).open(get_store_directory(bank).join("log.000000")).unwrap();
    file.write_all_at(&[byte ^ 1], offset as u64).unwrap();
}

/// Reveals a payment to which `user` is a party, verifies the evidence, and returns the rows as JSON.
pub async fn check_reveal(network: &Network, user: &User, reference: &str) -> String {
    let order_id = commit_order(&network.devnet, &OrderRequest::new_sample(OrderKind::Reveal, "1", [reference])).await;
    let officer = network.sign_in(S3_BANK, OfficerRole::Maker);
    let rows = retry_until_ok(async || officer.get_all_result_rows(order_id).await).await;
    let (rows, sender) = (serde_json::to_string(&rows).unwrap(), user.get_address().account_id.to_string());
    assert!(rows.contains(reference) && rows.contains(&sender), "{rows}");

    let bank_path = &network.devnet.get_bank(S3_BANK).path;
    let bundle = user.get_path("evidence.bundle");
    let paths = [bundle.clone(), "--credentials".into(), bank_path.join("officers/maker-1.json")];
    retry_until_ok(async || run_septet(&format!("order download {order_id} evidence --output"), &paths).await).await;
    run_septet("audit verify", &[bundle, "--genesis".into(), bank_path.join("genesis.json")]).await.unwrap();
    rows
}

/// Submits the archived `payment` again, and then another payment with its nullifiers.
async fn check_resubmission(network: &Network, payment: ProvenOperation) {
    let (client, mut body) = (&network.clients[HOME_BANK.to_index()], get_account_body(&payment));
    let certificate = retry_until_ok(async || client.submit_operation(&payment, Duration::ZERO).await).await;
    assert_eq!(certificate.entry.operation_hash, body.compute_hash());
    body.id_nullifier = Nullifier(7.into());
    let payment = (body, payment.proof).into();
    let expected = Some(ErrorCode::SpentNullifier);
    wait_until("the double spend is rejected", async || {
        client.submit_operation(&payment, Duration::ZERO).await.unwrap_err().get_code() == expected
    })
    .await;
}

/// The peers supply archived entries before a request to the archive, or the wait for its permit, times out.
///
/// A query for one entry would share the request of an earlier attempt, and so its timeout.
async fn check_hung_archive(network: &mut Network, bank: &BankDirectory, silent_server: &TcpListener) {
    network.cluster.kill_bank(bank.get_bank());
    configure_archive(bank, Some(silent_server));
    network.cluster.start_bank(bank.get_bank()).unwrap();
    let read_entry = async |connection: BankConnection| {
        let query = GetEntries { sequences: vec![Sequence(0), Sequence(1)], certified_checkpoint: None };
        Ok(retry_until_ok(async || connection.validator.run_query(query.clone(), Duration::from_secs(4)).await).await)
    };
    let proven = thread::scope(|scope| scope.spawn(|| BankConnection::run(bank, Role::Console, read_entry)).join());
    assert_eq!(proven.unwrap().unwrap().entries[0].entry.sequence, Sequence(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serves_and_repairs_archived_history_and_pays_without_an_archive() {
    // At first, every bank's archive accepts connections and never responds.
    let silent_server = TcpListener::bind("127.0.0.1:0").unwrap();
    let use_silent_server = |bank: &_| configure_archive(bank, Some(&silent_server));
    let mut network =
        Network::start_with_genesis(|_| {}, |devnet| devnet.banks.iter().for_each(use_silent_server)).await;
    let banks = network.devnet.banks.clone();
    let (payer, payee, filler) =
        tokio::join!(User::create(&network, 10_000), User::create(&network, 0), User::create(&network, 100));
    let filler_account = filler.get_address().account_id;
    let request = payee.create_request("12.50", "archived").await;
    let reference = get_text(&payer.run_command(&["pay", &request]).await["reference"]);
    let payment =
        filler.intercept_payment(&["pay", &filler.get_address().to_string(), "--amount", "0.01"], 0).await.unwrap();
    retry_until_ok(async || network.clients[0].submit_operation(&payment, Duration::ZERO).await).await;
    for bank in &banks {
        wait_for_metric(bank, "septet_archive_failing", 1.0).await;
        assert!(!has_deleted_history(bank), "bank {} has deleted history without a copy", bank.get_bank());
        configure_archive(bank, None);
    }
    network.cluster.kill_processes(|process| process.role == Role::Validator);
    network.cluster.start_all().unwrap();
    network.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    network.wait_for_all_banks().await;
    wait_until_archived(&network, &banks, filler_account).await;
    for bank in &banks {
        assert!(has_deleted_history(bank), "bank {} has deleted nothing", bank.get_bank());
    }

    assert_eq!(payee.sync_balance().await, "12.50");
    payer.delete_wallet().await;
    assert_eq!(payer.run_command(&RESTORE_WITHOUT_SCAN).await["balance"]["available"], "87.50");
    payer.run_command(&["receipt", &reference, "--output", "receipt"]).await;
    assert_eq!(payer.run_command(&["verify-receipt", "receipt"]).await["amount"], "12.50");
    check_reveal(&network, &payer, &reference).await;
    check_resubmission(&network, payment).await;
    audit_ledger(&banks[S3_BANK.to_index()]).await.unwrap();

    // A file in the place of its directory makes every call of the home bank's archive fail.
    let home_bank = &banks[HOME_BANK.to_index()];
    let [archive_path, moved_path] = ["data/archive", "data/moved"].map(|name| home_bank.path.join(name));
    wait_until("the directory is replaced", async || {
        let _ = fs::rename(&archive_path, &moved_path).or_else(|_| fs::remove_dir_all(&archive_path));
        fs::write(&archive_path, "").is_ok()
    })
    .await;
    wait_until_archived(&network, &banks[..1], filler_account).await;
    wait_for_metric(home_bank, "septet_archive_failing", 1.0).await;
    let archived_height = read_metric(home_bank, Role::Validator, "septet_archive_height").await;
    payer.run_command(&["pay", &payee.create_request("1", "outage").await]).await;
    assert_eq!(read_metric(home_bank, Role::Validator, "septet_archive_height").await, archived_height);
    // A step in progress may have read the next segment before its damage, and then needs no repair. A later one does.
    wait_until("bank 1 has archived the home bank's next segment", async || {
        network.make_deposit(filler_account, 1).await;
        find_first_local_offset(&banks[0]) > find_first_local_offset(home_bank)
    })
    .await;
    damage_log(home_bank, find_first_local_offset(&banks[0])).await;
    damage_log(home_bank, find_first_local_offset(home_bank)).await;
    fs::remove_file(&archive_path).unwrap();
    wait_until("the directory is restored", async || {
        let _ = fs::remove_dir_all(&archive_path);
        fs::rename(&moved_path, &archive_path).is_ok()
    })
    .await;

    // Bank 2 loses an object. Banks 6 and 7 lose their disks with their archives twice, and bank 7 then restores its store.
    let object_path = find_first_object(&network, &banks[1]);
    let object = fs::read(&object_path).unwrap();
    // The restart empties the bank's cache of pages.
    network.cluster.kill_bank(banks[1].get_bank());
    fs::remove_file(&object_path).unwrap();
    network.cluster.start_bank(banks[1].get_bank()).unwrap();
    network.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    for restores_store in [false, true] {
        for bank in &BankId::ALL[5..] {
            network.cluster.kill_bank(*bank);
            let directory = &banks[bank.to_index()];
            let (store_path, copy_path) = (get_store_directory(directory), directory.path.join("store-copy"));
            fs::rename(&store_path, &copy_path).unwrap();
            network.cluster.wipe_bank(*bank).unwrap();
            if restores_store && *bank == BankId::ALL[6] {
                fs::create_dir_all(&store_path).unwrap();
                fs::rename(&copy_path, &store_path).unwrap();
            } else {
                fs::remove_dir_all(&copy_path).unwrap();
            }
            network.cluster.start_bank(*bank).unwrap();
        }
        network.cluster.wait_until_ready(TIMEOUT).await.unwrap();
        wait_until_archived(&network, &banks, filler_account).await;
        for bank in [&banks[1], home_bank, &banks[5], &banks[6]] {
            retry_until_ok(async || audit_ledger(bank).await).await;
            wait_until("the bank has the object", async || {
                fs::read(find_first_object(&network, bank)).unwrap() == object
            })
            .await;
        }
    }
    for bank in [&banks[1], home_bank] {
        wait_for_metric(bank, "septet_store_history_repairs_total", 1.0).await;
    }
    check_hung_archive(&mut network, &banks[3], &silent_server).await;
    network.cluster.check_alive().unwrap();
}
