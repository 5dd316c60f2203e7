use crate::{assert_configuration_error, assert_fails, create_command, modify_json, run_successfully};
use septet_devnet::PortReservation;
use serde_json::Value;
use std::{fs, net::TcpListener, path::Path};
use tempfile::TempDir;

/// A devnet in the default directory, which is stopped on drop.
pub struct TestDevnet {
    directory: TempDir,
    pub ports: PortReservation,
}

impl TestDevnet {
    pub fn new() -> Self {
        Self { directory: tempfile::tempdir().unwrap(), ports: PortReservation::acquire().unwrap() }
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    pub fn format_start_command(&self) -> String {
        format!("devnet up --base-port {}", self.ports.get_base_port())
    }

    pub fn run(&self, arguments: &str) -> Value {
        run_successfully(self.get_path(), arguments)
    }

    pub fn approve_resolution(&self, file: &str, banks: &[u8]) {
        for bank in banks {
            self.run(&format!("resolution approve {file} --directory .septet/devnet/bank-{bank}"));
        }
    }

    /// Registers a wallet at bank 1, and returns the start of a command that deposits to it.
    pub fn register_wallet(&self) -> String {
        let wallet = self.run("wallet init --network .septet/devnet/network.json --home-bank 1");
        let [key, account] = ["account_key", "account_id"].map(|field| wallet[field].as_str().unwrap());
        let identity = "--name Customer --date-of-birth 1990-01-31 --identity-number 1 --address Street";
        self.run(&format!("customer register {MAKER} --account-key {key} {identity}"));
        format!("customer deposit {MAKER} --account {account}")
    }
}

impl Drop for TestDevnet {
    fn drop(&mut self) {
        create_command(self.get_path(), "devnet down").output().unwrap();
    }
}

pub const BANK: &str = "--directory .septet/devnet/bank-1";
const MAKER: &str = "--credentials .septet/devnet/bank-1/officers/maker-1.json";

#[test]
fn keeps_state_and_resolutions_across_a_restart() {
    let devnet = TestDevnet::new();
    assert_fails(devnet.get_path(), "devnet status", "holds no devnet");
    let ledger_id = devnet.run(&devnet.format_start_command())["network"]["ledger_id"].clone();
    let deposit = devnet.register_wallet();
    devnet.run(&format!("{deposit} --amount 60 --reference first"));

    for (role, path) in [
        ("validator", "data/validator"),
        ("worker", "data/worker-0"),
        ("custodian", "data/custodian"),
        ("console", "console"),
    ] {
        let expected = format!("another process is using the directory .septet/devnet/bank-1/{path}");
        assert_fails(devnet.get_path(), &format!("bank run --role {role} {BANK}"), &expected);
    }

    devnet.run(&format!("resolution propose issuance-limit --bank 1 --limit 100 --output limit.json {BANK}"));
    devnet.approve_resolution("limit.json", &[2, 3, 4, 5, 5]);
    assert_fails(devnet.get_path(), &format!("resolution submit limit.json {BANK}"), "has 4 approvals");
    fs::copy(devnet.get_path().join("limit.json"), devnet.get_path().join("faulty.json")).unwrap();
    modify_json(&devnet.get_path().join("faulty.json"), |file| {
        let approvals = &mut file["resolution"]["approvals"];
        for bank in ["6", "7"] {
            approvals[bank] = approvals["2"].clone();
        }
    });
    assert_fails(devnet.get_path(), &format!("resolution submit faulty.json {BANK}"), "banks [6, 7] are invalid");
    devnet.approve_resolution("limit.json", &[6]);
    devnet.run(&format!("resolution submit limit.json faulty.json {BANK}"));
    devnet.run(&format!("resolution propose approval-key --output key.json {BANK}"));
    // The bank that commits the replacement need not return the approved file to its proposer.
    fs::copy(devnet.get_path().join("key.json"), devnet.get_path().join("unapproved.json")).unwrap();
    let submit_unapproved = format!("resolution submit unapproved.json {BANK}");
    devnet.approve_resolution("key.json", &[1, 4, 5, 6, 7]);
    let key_path = devnet.get_path().join(BANK.trim_start_matches("--directory ")).join("secrets/console/approval.key");
    let read_approval_key = || fs::read(&key_path).unwrap();
    let old_key = read_approval_key();
    let result = devnet.run("resolution submit key.json --directory .septet/devnet/bank-7");
    assert_eq!(result["is_approval_key_installed"], false);
    assert_eq!(devnet.run(&submit_unapproved)["is_approval_key_installed"], true);
    let new_key = read_approval_key();
    assert_eq!(devnet.run(&format!("resolution submit key.json {BANK}"))["is_approval_key_installed"], true);
    assert!(new_key != old_key && read_approval_key() == new_key);
    devnet.run(&format!("resolution propose approval-key --output uncommitted.json {BANK}"));
    assert_fails(devnet.get_path(), &format!("resolution submit uncommitted.json {BANK}"), "is not committed: ");

    assert_eq!(devnet.run("devnet down")["was_running"], true);
    assert_fails(devnet.get_path(), "devnet status", "32 of 32 processes are not ready");
    assert_eq!(devnet.run("devnet up")["network"]["ledger_id"], ledger_id);
    assert_fails(devnet.get_path(), &format!("{deposit} --amount 40.01 --reference second"), "issuance limit");
    devnet.run(&format!("{deposit} --amount 40 --reference third"));
}

#[test]
fn names_an_occupied_port_and_damaged_parameters() {
    let devnet = TestDevnet::new();
    let port = devnet.ports.get_base_port();
    let _listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
    assert_fails(devnet.get_path(), &devnet.format_start_command(), &format!("127.0.0.1:{port}"));

    let bank_path = devnet.get_path().join(".septet/devnet/bank-1");
    let start_worker = format!("bank run --role worker {BANK}");
    fs::write(fs::read_dir(bank_path.join("parameters")).unwrap().next().unwrap().unwrap().path(), "damaged").unwrap();
    assert_configuration_error(devnet.get_path(), &start_worker, ".proving-key has hash");

    let mut genesis: Value = serde_json::from_slice(&fs::read(bank_path.join("genesis.json")).unwrap()).unwrap();
    let verifying_key = &mut genesis["test_network"]["circuits"][0]["verifying_key"];
    let mut digits = verifying_key.as_str().unwrap().as_bytes().to_vec();
    // The encoding is a format byte and the circuit's hash, then alpha, beta (G1), beta, gamma (G2), delta (G1) and delta (G2).
    let (gamma_offset, delta_offset) = (33 + 96 + 96 + 192, 33 + 96 + 96 + 192 + 192 + 96);
    digits.copy_within(2 * delta_offset..2 * (delta_offset + 192), 2 * gamma_offset);
    *verifying_key = String::from_utf8(digits).unwrap().into();
    fs::write(bank_path.join("genesis.json"), genesis.to_string()).unwrap();
    assert_configuration_error(devnet.get_path(), &start_worker, "degenerate");
}
