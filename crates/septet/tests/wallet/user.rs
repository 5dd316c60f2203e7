//! One person at the command line.

use crate::common::{EXECUTABLE, TIMEOUT};
use crate::gateway::{Behavior, Exchange, Gateways};
use crate::network::{HOME_BANK, Network};
use crate::relay::start_relay;
use parking_lot::Mutex;
use septet_crypto::Address;
use septet_wallet::{ConnectionSettings, Options, SyncOptions, Wallet, WalletReader};
use serde_json::Value;
use std::{fs, path::PathBuf, sync::Arc};
use tempfile::TempDir;
use tokio::{process::Command, sync::Notify};

pub const PASSPHRASE: &str = "test passphrase";
/// Restores from tags and change records alone, as beyond the first outputs of a ledger.
pub const RESTORE_WITHOUT_SCAN: [&str; 5] = ["restore", "--seed-file", "seed.txt", "--max-scan-count", "0"];

pub fn get_text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("expected a string, found {value}")).to_owned()
}

/// Returns `command` as the arguments of the program and options in `wrapper`.
pub fn wrap_command(wrapper: &[&str], command: Command) -> Command {
    let (inner, mut command) = (command.into_std(), Command::new(wrapper[0]));
    command.args(&wrapper[1..]).arg(inner.get_program()).args(inner.get_args());
    command.current_dir(inner.get_current_dir().unwrap()).env_remove("SEPTET_WALLET").kill_on_drop(true);
    command.envs(inner.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command
}

pub struct User {
    pub gateways: Arc<Gateways>,
    /// The proxy that leads to the wallet's own relay.
    relay_proxy: Option<String>,
    directory: TempDir,
    /// The submissions of the commands that [`Self::interrupt_command`] has killed.
    killed_submissions: Mutex<Vec<Exchange>>,
}

impl User {
    /// Creates a registered wallet that has synced a deposit of `amount` minor units.
    ///
    /// Its opening has a simulated proof, so it has yet to download the proving key.
    pub async fn create(network: &Network, amount: u64) -> Self {
        let mut network_file = network.devnet.network.clone();
        let gateways = Gateways::start(&mut network_file).await;
        let relay_proxy = start_relay(&gateways, &network.devnet).await;
        let user = Self {
            gateways,
            relay_proxy,
            directory: tempfile::tempdir().unwrap(),
            killed_submissions: Mutex::default(),
        };
        user.write_file("network.json", serde_json::to_vec(&network_file).unwrap());
        let account = user.run_command(&["init", "--home-bank", &HOME_BANK.to_string()]).await;
        user.set_connection(None, TIMEOUT.as_secs() as u32);
        network.register_account(get_text(&account["account_key"]).parse().unwrap()).await;
        if amount > 0 {
            network.make_deposit(get_text(&account["account_id"]).parse().unwrap(), amount).await;
        }
        network.wait_for_all_banks().await;
        let wallet = user.open_with_options(network.create_options(Options::default()).await);
        wallet.wait_for_registration(TIMEOUT).await.unwrap();
        assert!(wallet.get_status().is_registered);
        // As `register` does. The registration is the first entry.
        wallet.mark_entries_reported(&wallet.list_history().await.unwrap()[..1]).await.unwrap();
        user
    }

    /// Like [`Self::create`], for a wallet that connects to the ledger's relays and banks instead of its gateways.
    pub async fn create_direct(network: &Network, amount: u64, proxy_address: Option<String>) -> Self {
        let network_file = &network.devnet.network;
        let gateways = Gateways::start(&mut network_file.clone()).await;
        let user = Self {
            gateways,
            relay_proxy: None,
            directory: tempfile::tempdir().unwrap(),
            killed_submissions: Mutex::default(),
        };
        let settings = ConnectionSettings { proxy_address, allow_direct_connection: true, ..Default::default() };
        let (path, mnemonic) = (user.get_path("septet-wallet"), septet_wallet::generate_mnemonic());
        let wallet =
            Wallet::create(&path, PASSPHRASE, network_file, &settings, &mnemonic, HOME_BANK, Options::default())
                .unwrap();
        network.register_account(wallet.get_account_key()).await;
        if amount > 0 {
            network.make_deposit(wallet.get_address().account_id, amount).await;
        }
        network.wait_for_anchor().await;
        wallet.sync(SyncOptions::default()).await.unwrap();
        user
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), content).unwrap();
    }

    /// Without `proxy_address`, the wallet's requests pass through its gateways.
    pub fn set_connection(&self, proxy_address: Option<String>, timeout_seconds: u32) {
        let proxy_address = proxy_address.or(self.relay_proxy.clone());
        let settings = ConnectionSettings { proxy_address, timeout_seconds, allow_direct_connection: false };
        self.write_file("septet-wallet/connection.json", serde_json::to_vec(&settings).unwrap());
    }

    pub fn open_wallet(&self) -> Wallet {
        self.open_with_options(Options::default())
    }

    pub fn open_with_options(&self, options: Options) -> Wallet {
        Wallet::open(&self.get_path("septet-wallet"), PASSPHRASE, options).unwrap()
    }

    pub fn get_address(&self) -> Address {
        WalletReader::open(&self.get_path("septet-wallet"), PASSPHRASE).unwrap().get_address()
    }

    /// Returns the command `septet wallet`, whose process is killed when it is dropped.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.arg("wallet").args(arguments).current_dir(self.directory.path()).kill_on_drop(true);
        command
            .env("SEPTET_WALLET_PASSPHRASE", PASSPHRASE)
            .env("SEPTET_NETWORK", "network.json")
            .env_remove("SEPTET_WALLET");
        let has_connection_option =
            arguments.iter().any(|name| ["--proxy", "--allow-direct-connection"].contains(name));
        if arguments.first() == Some(&"restore") && !has_connection_option {
            command.args(self.relay_proxy.iter().flat_map(|address| ["--proxy", address]));
            command.args(["--timeout-seconds", &TIMEOUT.as_secs().to_string()]);
        }
        command
    }

    /// Runs `septet wallet`, and returns its result or its error. Dropping the future kills the process.
    pub async fn try_command(&self, arguments: &[&str]) -> Result<Value, Value> {
        let output = self.create_command(arguments).arg("--json").output().await.unwrap();
        let parse =
            |bytes| serde_json::from_slice::<Value>(bytes).unwrap_or_else(|_| panic!("{arguments:?}: {output:?}"));
        if output.status.success() { Ok(parse(&output.stdout)) } else { Err(parse(&output.stderr)["error"].take()) }
    }

    pub async fn run_command(&self, arguments: &[&str]) -> Value {
        self.try_command(arguments).await.unwrap_or_else(|error| panic!("{arguments:?}: {error}"))
    }

    /// Pays `request` with the library's `examples/pay.rs`, and returns its output.
    pub async fn run_example(&self, request: &str) -> String {
        let mut command = Command::new(PathBuf::from(EXECUTABLE).with_file_name("examples/pay"));
        command.arg(self.get_path("septet-wallet")).arg(request).env("SEPTET_WALLET_PASSPHRASE", PASSPHRASE);
        let output = command.output().await.expect("`cargo build --workspace --examples` has built the example");
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub async fn get_error_code(&self, arguments: &[&str]) -> String {
        get_text(&self.try_command(arguments).await.unwrap_err()["code"])
    }

    /// Runs a command, and sends it SIGKILL at the first request that `is_last` selects, which no bank receives.
    /// Returns whether that happened before the command ended.
    pub async fn interrupt_command(
        &self,
        arguments: &[&str],
        mut is_last: impl FnMut(&Exchange) -> bool + Send + 'static,
    ) -> bool {
        let interruption = Arc::new(Notify::new());
        let notifier = interruption.clone();
        let (sender, exchanges) = std::sync::mpsc::channel();
        let killed_submissions = self.killed_submissions.lock().clone();
        self.gateways.set_policy(move |exchange| {
            // A late request of an earlier command must not kill this one.
            if killed_submissions.iter().any(|other| other.body == exchange.body) {
                return Behavior::DropRequest;
            }
            sender.send(exchange.clone()).ok();
            if !is_last(exchange) {
                return Behavior::Forward;
            }
            notifier.notify_one();
            Behavior::DropRequest
        });
        let is_interrupted = tokio::select! {
            () = interruption.notified() => true,
            _ = self.run_command(arguments) => false,
        };
        // A payment goes to three banks at once, so the killed command's other requests may still be in flight.
        let exchanges = Vec::from_iter(exchanges.try_iter());
        let submissions = exchanges.iter().filter(|exchange| is_interrupted && exchange.is_submission());
        self.killed_submissions.lock().extend(submissions.cloned());
        self.gateways.set_policy(move |exchange| {
            let is_same_command = |other: &Exchange| {
                (other.bank, other.peer) == (exchange.bank, exchange.peer)
                    || other.is_submission() && other.body == exchange.body
            };
            let is_late = is_interrupted && exchanges.iter().any(is_same_command);
            if is_late { Behavior::DropRequest } else { Behavior::Forward }
        });
        is_interrupted
    }

    pub async fn create_request(&self, amount: &str, memo: &str) -> String {
        get_text(&self.run_command(&["request", "--amount", amount, "--memo", memo]).await["request"])
    }

    /// Syncs, and returns the available balance.
    pub async fn sync_balance(&self) -> String {
        get_text(&self.run_command(&["sync"]).await["balance"]["available"])
    }

    /// Deletes the wallet, and leaves its seed phrase in `seed.txt`.
    pub async fn delete_wallet(&self) {
        self.write_file("seed.txt", get_text(&self.run_command(&["show", "--seed-phrase"]).await["seed_phrase"]));
        fs::remove_dir_all(self.get_path("septet-wallet")).unwrap();
    }
}

/// Selects the requests that follow the first `count` under `prefix`.
pub fn select_after(count: usize, prefix: &'static str) -> impl FnMut(&Exchange) -> bool + Send {
    let mut request_count = 0;
    move |exchange| {
        request_count += usize::from(exchange.path.starts_with(prefix));
        request_count > count
    }
}
