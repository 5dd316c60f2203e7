//! Seven running banks. By default they have no proof parameters, which orders and registrations do not need.

use std::{collections::BTreeMap, fs, path::PathBuf};

use septet_console::{
    ConsoleClient, Credentials, ErrorCode,
    model::{
        AuditEntry, NewServiceAccount, OfficerRole, OrderDetail, OrderRequest, OrderStatus, RegistrationRequest, Scope,
        Secret,
    },
};
use septet_crypto::{AccountId, AccountKey, Amount, BankId, OrderId};
use septet_devnet::{Cluster, Devnet, DevnetOptions, ProcessId};
use septet_ledger::{GenesisContent, OrderKind, Role, RuleVersion};

use crate::common::{self, Resources};
pub use crate::common::{EXECUTABLE, TIMEOUT, run_on_connection};

/// The limit at bank 1.
pub const MAKER_DAILY_LIMIT: u64 = 1000;

pub fn to_bank(number: u8) -> BankId {
    number.try_into().unwrap()
}

pub fn get_error_code<T>(result: septet_console::Result<T>) -> Option<ErrorCode> {
    result.err().map(|error| error.code)
}

pub fn create_registration(number: u64) -> RegistrationRequest {
    RegistrationRequest { account_key: AccountKey(number.into()), identity: common::create_identity(number) }
}

pub fn create_freeze(number: u64) -> OrderRequest {
    OrderRequest::new_sample(OrderKind::Freeze, &format!("F-{number}"), [AccountId(number.into())])
}

pub struct Consoles {
    pub cluster: Cluster,
    pub devnet: Devnet,
    clients: Vec<Vec<ConsoleClient>>,
    _resources: Resources,
}

impl Consoles {
    pub async fn start() -> Self {
        Self::start_with_options(|_| {}).await
    }

    pub async fn start_with_options<'a>(edit_options: impl FnOnce(&mut DevnetOptions<'a>)) -> Self {
        let (cluster, devnet, resources) = common::start_devnet(|options| {
            options.layouts[0].config.console.maker_daily_limit = Some(Amount(MAKER_DAILY_LIMIT));
            edit_options(options);
        })
        .await;
        Self::new(cluster, devnet, resources)
    }

    /// Starts a ledger with the first rule version `rule_version`, and waits for every process but the consoles.
    pub async fn start_under_rules(rule_version: RuleVersion) -> Self {
        let edit_genesis = move |genesis: &mut GenesisContent| genesis.format_version = rule_version;
        let (mut cluster, devnet, resources) =
            common::spawn_devnet(|options| options.edit_genesis = Box::new(edit_genesis), |_| {});
        let is_awaited = |process: ProcessId| process.role != Role::Console;
        septet_process::wait_until_ready(&devnet.banks, TIMEOUT, is_awaited, || cluster.check_alive()).await.unwrap();
        Self::new(cluster, devnet, resources)
    }

    fn new(cluster: Cluster, devnet: Devnet, resources: Resources) -> Self {
        let create_clients =
            |path| OfficerRole::ALL.iter().map(|&role| ConsoleClient::for_test_officer(path, role).unwrap()).collect();
        let clients = devnet.banks.iter().map(|bank| bank.path.as_path()).map(create_clients).collect();
        Self { cluster, devnet, clients, _resources: resources }
    }

    pub fn get_client(&self, bank: u8, role: OfficerRole) -> &ConsoleClient {
        &self.clients[to_bank(bank).to_index()][role as usize]
    }

    /// Creates a service account at bank 1, and returns its client and its fingerprint. It is not confirmed yet.
    pub async fn add_service_account(&self, username: &str, scopes: &[Scope]) -> (ConsoleClient, String) {
        let path = Credentials::get_test_officer_path(&self.devnet.banks[0].path, OfficerRole::Maker);
        let credentials = Credentials { api_token: Secret::generate(32), ..Credentials::read(&path).unwrap() };
        let fingerprint = credentials.api_token.compute_fingerprint();
        let account = NewServiceAccount { username: username.into(), scopes: scopes.into(), fingerprint };
        self.get_client(1, OfficerRole::Administrator).add_service_account(&account).await.unwrap();
        (ConsoleClient::new(&credentials).unwrap(), fingerprint.to_string())
    }

    pub fn get_maker(&self, bank: u8) -> &ConsoleClient {
        self.get_client(bank, OfficerRole::Maker)
    }

    pub fn get_checker(&self, bank: u8) -> &ConsoleClient {
        self.get_client(bank, OfficerRole::Checker)
    }

    pub fn get_data_directory(&self, bank: u8) -> PathBuf {
        self.devnet.get_bank(to_bank(bank)).get_data_directory(Role::Console, 0)
    }

    pub fn kill_console(&mut self, bank: u8) {
        self.cluster.kill_processes(|process| process == ProcessId::new(to_bank(bank), Role::Console));
    }

    pub fn start_console(&mut self, bank: u8) {
        self.cluster.start_process(ProcessId::new(to_bank(bank), Role::Console)).unwrap();
    }

    pub async fn restart_console(&mut self, bank: u8) {
        self.kill_console(bank);
        self.start_console(bank);
        self.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    }

    /// Returns the databases of a killed console, with their write-ahead logs.
    pub fn read_console_files(&self, bank: u8) -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = fs::read_dir(self.get_data_directory(bank)).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.is_file()).map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// Kills the console, and writes `files` over its own.
    pub fn overwrite_console_files(&mut self, bank: u8, files: &BTreeMap<PathBuf, Vec<u8>>) {
        self.kill_console(bank);
        files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }

    /// Makes the credentials of the test officers valid again.
    pub fn provision_officers(&self, bank: u8) {
        let url = self.devnet.get_console_url(to_bank(bank));
        septet_console::provision_test_officers(self.devnet.get_bank(to_bank(bank)), &url).unwrap();
    }

    pub async fn list_audit_entries(&self, bank: u8) -> Vec<AuditEntry> {
        let mut log = Vec::new();
        self.get_client(bank, OfficerRole::Auditor).download_audit_log(&mut log).await.unwrap();
        serde_json::Deserializer::from_slice(&log).into_iter().map(Result::unwrap).collect()
    }

    /// Registers customer `number` at bank 1.
    pub async fn register_customer(&self, number: u64) -> AccountId {
        self.get_maker(1).register_customer(&create_registration(number)).await.unwrap().account_id
    }

    /// Enters `request` at the first of `banks`, and approves it at each of them.
    pub async fn propose_order(&self, request: &OrderRequest, banks: &[u8]) -> OrderId {
        let order_id = self.get_maker(banks[0]).propose_order(request).await.unwrap().order_id;
        self.approve_order(order_id, banks).await;
        order_id
    }

    pub async fn approve_order(&self, order_id: OrderId, banks: &[u8]) {
        for &bank in banks {
            self.wait_until(bank, order_id, |_| true).await;
            self.get_maker(bank).approve_order(order_id).await.unwrap();
            self.get_checker(bank).approve_order(order_id).await.unwrap();
        }
    }

    pub async fn wait_until(
        &self,
        bank: u8,
        order_id: OrderId,
        condition: impl Fn(&OrderDetail) -> bool,
    ) -> OrderDetail {
        self.get_maker(bank).wait_for_order(order_id, TIMEOUT, condition).await.unwrap()
    }

    /// Waits until the console of `bank` exports the metric `name` with `label` and a value of at least `min_value`.
    pub async fn wait_for_metric(&self, bank: u8, name: &str, label: &str, min_value: u32) {
        let address = self.devnet.get_bank(to_bank(bank)).config.get_metrics_address(Role::Console, 0);
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let has_series = async || {
            let text = client.get(format!("http://{address}/metrics")).send().await.unwrap().text().await.unwrap();
            let mut lines = text.lines().filter(|line| line.starts_with(name) && line.contains(label));
            lines.any(|line| line.rsplit_once(' ').unwrap().1.parse::<u32>().unwrap() >= min_value)
        };
        common::wait_until(name, has_series).await;
    }

    pub async fn wait_for_status(&self, bank: u8, order_id: OrderId, status: OrderStatus) -> OrderDetail {
        self.wait_until(bank, order_id, |detail| detail.order.status == status).await
    }
}
