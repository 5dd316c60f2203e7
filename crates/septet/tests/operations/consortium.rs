use crate::{assert_configuration_error, assert_fails, create_command, flip_last_bit, modify_json, run_successfully};
use septet_config::BankDirectory;
use septet_devnet::{Cluster, PortReservation, Program};
use septet_escrow::DecryptionKey;
use septet_ledger::{Resolution, ResolutionAction, Role};
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs, os::unix::fs::PermissionsExt, path::Path, time::Duration};
use tempfile::TempDir;

pub const DESCRIPTORS: &str = "1.json 2.json 3.json 4.json 5.json 6.json 7.json";
pub const CREATE_GENESIS: &str = "genesis create --network-name Example --currency EUR --issuance-limit 1000";

/// Seven banks that have joined, in the subdirectories `1` to `7`.
pub struct Consortium {
    directory: TempDir,
    _ports: PortReservation,
}

impl Consortium {
    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    /// Starts every process of `banks`, and waits until they are ready.
    pub async fn start_banks<const N: usize>(&self, banks: [u8; N]) -> ([BankDirectory; N], Cluster) {
        let directories = banks.map(|bank| BankDirectory::open(&self.get_path().join(bank.to_string())).unwrap());
        let mut cluster = Cluster::new(&directories, Program::from_septet(env!("CARGO_BIN_EXE_septet")));
        cluster.start_all().unwrap();
        cluster.wait_until_ready(Duration::from_secs(300)).await.unwrap();
        (directories, cluster)
    }
}

pub fn create_consortium() -> Consortium {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortReservation::acquire().unwrap());
    let path = directory.path();
    for bank in 1..=7 {
        let options = format!("--bank {bank} --name Bank-{bank} --base-port {}", ports.get_base_port() + 10 * bank);
        let host = if bank % 2 == 0 { "localhost" } else { "127.0.0.1" };
        let descriptor = run_successfully(path, &format!("bank init --directory {bank} --host {host} {options}"));
        fs::write(path.join(format!("{bank}.json")), descriptor.to_string()).unwrap();
    }
    let summary = run_successfully(path, &format!("{CREATE_GENESIS} {DESCRIPTORS}"));
    assert_eq!(summary["is_test_network"], false);
    assert_eq!(run_successfully(path, &format!("genesis verify {DESCRIPTORS}")), summary);
    // Bank 1's operator works inside the bank's directory.
    run_successfully(path, &format!("{CREATE_GENESIS} --output-directory 1 {DESCRIPTORS}"));
    for bank in 1..=7 {
        run_successfully(path, &format!("bank join --directory {bank} {DESCRIPTORS}"));
    }
    Consortium { directory, _ports: ports }
}

#[test]
fn refuses_unsafe_setup_steps() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    assert_eq!(fs::metadata(path.join("1/secrets/custodian/decryption.key")).unwrap().permissions().mode() & 0o77, 0);
    assert_fails(path, "bank init --directory 1 --bank 1 --name Bank --host 127.0.0.1", "never replaced");
    assert_fails(path, &format!("bank join --directory 1 {DESCRIPTORS}"), "already joined");
    fs::remove_file(path.join("3/genesis.json")).unwrap();
    fs::remove_dir_all(path.join("3/data")).unwrap();
    assert_fails(path, &format!("bank join --directory 3 {DESCRIPTORS}"), "already joined");
    assert_fails(path, &format!("{CREATE_GENESIS} 1.json 2.json"), "got 2 descriptor files");
    assert_fails(path, &format!("{CREATE_GENESIS} {}", DESCRIPTORS.replace('7', "6")), "expected that of bank 7");

    let replace_text = |file: &str, old: &str, new: &str| {
        fs::write(path.join(file), fs::read_to_string(path.join(file)).unwrap().replace(old, new)).unwrap();
    };
    replace_text("genesis.json", "Bank-3", "Bank-8");
    assert_fails(path, &format!("genesis verify {DESCRIPTORS}"), "bank 3 in genesis.json does not match");
    replace_text("1/bank.toml", "[custodian]", "[custodian]\nthreads = 1");
    assert_fails(path, "bank status --directory 1", "unknown field `threads`");
    replace_text("2/bank.toml", "web_listen = \"127.0.0.1", "web_listen = \"0.0.0.0");
    assert_fails(path, "bank status --directory 2", "needs tls");
}

#[test]
fn refuses_to_approve_unverified_parameters_and_keys_that_their_bank_did_not_request() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    for arguments in [
        "resolution propose reshare --output circuit.json",
        "resolution propose approval-key --output approval.json",
        "resolution propose reshare --output decryption.json",
    ] {
        run_successfully(path, &format!("{arguments} --directory 7"));
    }
    // `key propose` would need running banks.
    modify_json(&path.join("decryption.json"), |file| {
        let (directory, content) = (BankDirectory::open(&path.join("7")).unwrap(), &mut file["resolution"]["content"]);
        let (bank, encryption_key) = (directory.get_bank(), DecryptionKey::from_seed(&[7; 32]).get_encryption_key());
        let deadline_ms = content["approval_deadline_ms"].as_u64().unwrap();
        let digest =
            Resolution::compute_owner_digest(&directory.genesis.get_ledger_id(), deadline_ms, bank, &encryption_key);
        let owner_signature = directory.read_signing_key(Role::Custodian).unwrap().sign(&digest);
        content["action"] = json!(ResolutionAction::ReplaceEncryptionKey { bank, encryption_key, owner_signature });
    });
    let circuit = json!({ "circuit_version": 2, "verifying_key": "01", "proving_key_hash": "00".repeat(32) });
    let action = json!({ "kind": "add_circuit", "circuit": circuit, "transcript_hash": "00".repeat(32) });
    modify_json(&path.join("circuit.json"), |file| file["resolution"]["content"]["action"] = action);
    assert_fails(path, "resolution approve circuit.json --directory 1", "only `septet ceremony run` approves");
    for name in ["approval.json", "decryption.json"] {
        let arguments = format!("resolution approve {name} --directory 1");
        run_successfully(path, &arguments);
        // Another deadline makes another resolution, which would restore the key after a later replacement.
        let replay_path = path.join("replay.json");
        fs::copy(path.join(name), &replay_path).unwrap();
        for (deadline_ms, expected) in [(1, "bank 7, but that bank did not sign"), (u64::MAX, "more than seven days")] {
            modify_json(&replay_path, |file| {
                file["resolution"]["content"]["approval_deadline_ms"] = json!(deadline_ms)
            });
            assert_fails(path, "resolution approve replay.json --directory 1", expected);
        }
        modify_json(&path.join(name), |file| file["resolution"]["content"]["action"]["bank"] = json!(2));
        assert_fails(path, &arguments, "a key of bank 2, but that bank did not sign");
    }
}

#[test]
fn refuses_to_approve_limit_or_resharing_with_a_distant_deadline() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    for (proposal, name) in [("issuance-limit --bank 7 --limit 5", "limit.json"), ("reshare", "reshare.json")] {
        run_successfully(path, &format!("resolution propose {proposal} --output {name} --directory 7"));
        modify_json(&path.join(name), |file| file["resolution"]["content"]["approval_deadline_ms"] = json!(u64::MAX));
        assert_fails(path, &format!("resolution approve {name} --directory 1"), "more than seven days");
    }
}

#[test]
fn limits_status_and_run_to_the_roles_whose_keys_are_present() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    for role in ["validator", "custodian", "console"] {
        fs::remove_dir_all(path.join("1/secrets").join(role)).unwrap();
    }
    let output = create_command(path, "bank status --directory 1").output().unwrap();
    let expected = json!([{ "bank": 1, "role": "worker", "worker_index": 0, "state": "down" }]);
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["processes"], expected);
    assert_fails(path, "bank status --directory 1 --worker-index 1", "no worker with worker index 1");
    assert_fails(path, "bank run --directory 1", "--role runs one process");
    fs::remove_dir_all(path.join("1/secrets")).unwrap();
    assert_fails(path, "bank status --directory 1", "has no role's keys");
}

#[test]
fn prepares_the_parameters_directory_before_the_ceremony() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    // A machine with only the console has no such directory. The missing key stops the command after that step.
    fs::remove_dir(path.join("1/parameters")).unwrap();
    fs::remove_file(path.join("1/secrets/console/approval.key")).unwrap();
    assert_fails(path, "ceremony run --directory 1", "approval.key");
    assert!(path.join("1/parameters").is_dir());
}

#[test]
fn resolves_tls_paths_once_and_refuses_an_exposed_tls_key() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    let table = "[console.tls]\ncertificate = \"wallet-api.pem\"\nprivate_key = \"secrets/worker/wallet-api.key\"\n";
    fs::write(path.join("1/bank.toml"), fs::read_to_string(path.join("1/bank.toml")).unwrap() + table).unwrap();
    // With another bank's certificate, a process that has read both files exits.
    fs::copy(path.join("2/wallet-api.pem"), path.join("1/wallet-api.pem")).unwrap();
    for (mode, expected_message) in [(0o644, "has mode 644"), (0o600, "is not a certificate for the key")] {
        fs::set_permissions(path.join("1/secrets/worker/wallet-api.key"), fs::Permissions::from_mode(mode)).unwrap();
        for role_option in ["--role worker", "--role console", ""] {
            assert_configuration_error(path, &format!("bank run --directory 1 {role_option}"), expected_message);
        }
    }
}

#[test]
fn restores_every_secret_of_a_new_bank() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    let read_secrets = || {
        let entries =
            fs::read_dir(path.join("1/secrets")).unwrap().flat_map(|role| role.unwrap().path().read_dir().unwrap());
        BTreeMap::from_iter(
            entries.map(|entry| entry.unwrap().path()).map(|path| (path.clone(), fs::read(path).unwrap())),
        )
    };
    let expected = read_secrets();
    assert!(expected.contains_key(&path.join("1/secrets/worker/wallet-api.key")));
    run_successfully(path, "key backup --directory 1 --output keys.backup");
    fs::remove_dir_all(path.join("1/secrets")).unwrap();
    run_successfully(path, "key restore --directory 1 keys.backup");
    assert_eq!(read_secrets(), expected);
}

#[test]
fn initializes_an_empty_volume_but_no_restored_directory() {
    let directory = tempfile::tempdir().unwrap();
    let (path, initialize) = (directory.path(), "bank init --directory 1 --bank 1 --host localhost --name");
    assert_fails(path, &format!("{initialize}="), "expected 1 to 100 bytes");
    fs::create_dir_all(path.join("1/secrets/custodian/lost+found")).unwrap();
    run_successfully(path, &format!("{initialize} Bank"));
    run_successfully(path, "key backup --directory 1 --output keys.backup");
    fs::remove_dir_all(path.join("1/secrets")).unwrap();
    assert_fails(path, &format!("{initialize} Bank"), "bank.toml exists");
}

#[test]
fn backs_up_no_damaged_key_and_no_temporary_copy() {
    let consortium = create_consortium();
    let (path, arguments) = (consortium.get_path(), "key backup --directory 1 --output keys.backup");
    for name in ["console/result.key", "worker/signing.key", "custodian/decryption.key", "console/approval.key"] {
        let key_path = path.join("1/secrets").join(name);
        let content = fs::read(&key_path).unwrap();
        flip_last_bit(&key_path);
        assert_fails(path, arguments, name);
        fs::write(&key_path, []).unwrap();
        assert_fails(path, arguments, name);
        fs::write(&key_path, content).unwrap();
    }
    let key_file = BankDirectory::open(&path.join("1")).unwrap().secrets.list_decryption_keys().unwrap().remove(0);
    let copy_path = key_file.path.with_file_name(".tmpABCDEF");
    fs::copy(&key_file.path, &copy_path).unwrap();
    assert!(!run_successfully(path, arguments).to_string().contains(".tmpABCDEF"));
    key_file.destroy().unwrap();
    assert!(!copy_path.exists());
}

#[test]
fn backs_up_only_the_newest_decryption_key() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    run_successfully(path, "key generate --directory 1");
    let report = run_successfully(path, "key backup --directory 1 --output keys.backup");
    fs::remove_dir_all(path.join("1/secrets")).unwrap();
    run_successfully(path, "key restore --directory 1 keys.backup");
    let keys = septet_config::SecretStore::new(&path.join("1")).list_decryption_keys().unwrap();
    assert!(matches!(&keys[..], [key] if key.generation > 0), "{} decryption keys", keys.len());
    assert_eq!(report["omitted_keys"], serde_json::json!(["1/secrets/custodian/decryption.key"]));
}

#[test]
fn serves_wallets_on_the_https_port_of_each_public_host() {
    let directory = tempfile::tempdir().unwrap();
    let workers = "--worker-host a.example --worker-host a.example --worker-host b.example";
    for (name, options, expected_ports) in [
        ("default", workers.to_owned(), [443, 7711, 443]),
        ("consecutive", format!("{workers} --base-port 7700"), [7708, 7711, 7714]),
        ("local", workers.replace("a.example", "localhost"), [7708, 7711, 443]),
    ] {
        let command_line = format!("bank init --directory {name} --bank 1 --name Bank --host a.example {options}");
        let descriptor = run_successfully(directory.path(), &command_line);
        let config = fs::read_to_string(directory.path().join(name).join("bank.toml")).unwrap();
        let listen_lines = Vec::from_iter(config.lines().filter(|line| line.starts_with("wallet_listen")));
        for (index, port) in expected_ports.into_iter().enumerate() {
            let url = descriptor["wallet_urls"][index].as_str().unwrap();
            assert!(url.starts_with("https:") && url.ends_with(&format!(":{port}")), "{name}: {url}");
            assert!(listen_lines[index].contains(&format!(":{port}\"")), "{name}: {listen_lines:?}");
        }
    }
}
