//! Seven banks for one test, and what their officers do for customers.

use crate::common::{self, Resources, retry_until_ok, wait_until};
use septet_api::{ApiClient, ClientOptions};
use septet_bench::simulator::TEST_PARAMETERS;
use septet_config::BankDirectory;
use septet_console::ConsoleClient;
use septet_console::model::{DepositRequest, OfficerRole, OrderRequest, RegistrationRequest};
use septet_crypto::{AccountId, AccountKey, Amount, BankId, NoteCommitment, Nullifier};
use septet_devnet::{Devnet, ServiceCluster, get_service_base_port};
use septet_ledger::view::{GetStatus, LedgerStatus};
use septet_ledger::{Checkpoint, GatewayId, GenesisContent, OrderKind, Role};
use septet_oblivious::{DiscoveryDocument, resources::DISCOVERY_PATH};
use septet_process::Cluster;
use septet_store::BaseSource;
use septet_validator::get_store_directory;

pub const HOME_BANK: BankId = BankId::ALL[2];

/// A relay is ready once five banks answer. Until it also has the hosts' keys, wallets work as if both hosts were down.
async fn wait_for_host_keys(devnet: &Devnet) {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let (relays, hosts): (Vec<_>, Vec<_>) =
        devnet.list_services().unwrap().into_iter().partition(|service| service.role == "relay");
    for relay in relays {
        retry_until_ok(async || {
            let body = client.get(format!("http://{}{DISCOVERY_PATH}", relay.address)).send().await?.bytes().await?;
            let document: DiscoveryDocument = septet_api::decode_response(200, &body)?;
            let has_key = |name: &String| document.keys.iter().any(|(id, _)| *id == GatewayId::Host(name.clone()));
            anyhow::ensure!(hosts.iter().all(|host| has_key(&host.name)), "{} lacks a host's key", relay.name);
            Ok(())
        })
        .await;
    }
}

/// A base state with only notes.
struct BaseNotes(u64);

impl BaseSource for BaseNotes {
    fn account_count(&self) -> u64 {
        0
    }

    fn get_account(&self, _: u64) -> AccountId {
        unreachable!("there are no accounts")
    }

    fn note_count(&self) -> u64 {
        self.0
    }

    fn get_note(&self, position: u64) -> NoteCommitment {
        NoteCommitment((position + 1).into())
    }

    fn nullifier_count(&self) -> u64 {
        0
    }

    fn get_nullifier(&self, _: u64) -> Nullifier {
        unreachable!("there are no nullifiers")
    }
}

/// Returns the first series of the metric `name`, from the first process of `role`.
pub async fn read_metric(bank: &BankDirectory, role: Role, name: &str) -> Option<f64> {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let url = format!("http://{}/metrics", bank.config.get_metrics_address(role, 0));
    let exposition = client.get(url).send().await.ok()?.text().await.ok()?;
    exposition.lines().find(|line| line.starts_with(&format!("{name}{{")))?.rsplit(' ').next()?.parse().ok()
}

pub struct Network {
    pub cluster: Cluster,
    /// The relays and the mailbox hosts.
    pub services: ServiceCluster,
    pub devnet: Devnet,
    /// Direct connections to each bank.
    pub clients: Vec<ApiClient>,
    _resources: Option<Resources>,
}

impl Network {
    /// Uses the running banks of `septet-bench prepare --directory $SEPTET_PREPARED_NETWORK`, of which 6 and 7 may be
    /// faulty. Without that variable, it starts banks.
    pub async fn attach_or_start() -> Self {
        let Some(path) = std::env::var_os("SEPTET_PREPARED_NETWORK") else { return Self::start().await };
        let devnet = Devnet::open(path.as_ref()).unwrap();
        let create_client = |index: usize| {
            let root_certificates = devnet.network.tls_certificates[index].clone().map(String::into_bytes);
            let options =
                ClientOptions { allow_direct_connection: true, root_certificates, ..ClientOptions::default() };
            ApiClient::new(&devnet.network.wallet_urls[index][0], &options).unwrap()
        };
        let clients = (0..septet_crypto::QUORUM).map(create_client).collect();
        let cluster = Cluster::new(&devnet.banks, septet_process::Program::from_septet(common::EXECUTABLE));
        let services = ServiceCluster::start(&[], common::EXECUTABLE.as_ref()).unwrap();
        let network = Self { cluster, services, devnet, clients, _resources: None };
        wait_until("the escrow key exists", async || network.get_status().await.parameters.escrow_key.is_some()).await;
        network
    }

    pub async fn start() -> Self {
        Self::start_with_anchor_lifetime(3_600_000).await
    }

    pub async fn start_with_anchor_lifetime(anchor_lifetime_ms: u64) -> Self {
        Self::start_with_genesis(|genesis| genesis.anchor_lifetime_ms = anchor_lifetime_ms, |_| {}).await
    }

    /// Starts a ledger that already has `note_count` notes without tags.
    pub async fn start_with_notes(note_count: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let digest = septet_store::build_base(directory.path(), &BaseNotes(note_count), drop).unwrap();
        let link_files = |devnet: &Devnet| {
            for bank in &devnet.banks {
                septet_store::link_base(directory.path(), &get_store_directory(bank)).unwrap();
            }
        };
        Self::start_with_genesis(|genesis| genesis.test_network.as_mut().unwrap().base_state = Some(digest), link_files)
            .await
    }

    pub async fn start_with_genesis(
        edit_genesis: impl FnOnce(&mut GenesisContent),
        prepare_files: impl FnOnce(&Devnet),
    ) -> Self {
        Self::start_devnet(true, edit_genesis, prepare_files).await
    }

    /// Starts a ledger without relays and hosts, whose wallets connect to the banks.
    pub async fn start_without_services() -> Self {
        Self::start_devnet(false, |_| {}, |_| {}).await
    }

    async fn start_devnet(
        has_services: bool,
        edit_genesis: impl FnOnce(&mut GenesisContent),
        prepare_files: impl FnOnce(&Devnet),
    ) -> Self {
        let (cluster, devnet, resources) = common::start_prepared_devnet(
            |options| {
                options.parameters = Some(&TEST_PARAMETERS);
                let base_port = options.layouts[0].config.validator.listen.port();
                options.service_base_port = has_services.then(|| get_service_base_port(base_port, 1));
                options.edit_genesis = Box::new(edit_genesis);
            },
            prepare_files,
        )
        .await;
        let create_client = |urls: &Vec<String>| ApiClient::new(&urls[0], &ClientOptions::default()).unwrap();
        let clients = devnet.network.wallet_urls.iter().map(create_client).collect();
        let mut services =
            ServiceCluster::start(&devnet.list_services().unwrap(), common::EXECUTABLE.as_ref()).unwrap();
        services.wait_until_ready(common::TIMEOUT).await.unwrap();
        wait_for_host_keys(&devnet).await;
        let network = Self { cluster, services, devnet, clients, _resources: Some(resources) };
        wait_until("the escrow key exists", async || network.get_status().await.parameters.escrow_key.is_some()).await;
        network.wait_for_all_banks().await;
        network
    }

    /// Starts the relays and hosts that have been killed, and waits until they are ready.
    pub async fn restart_services(&mut self) {
        self.services.start_services(&self.devnet.list_services().unwrap(), common::EXECUTABLE.as_ref()).unwrap();
        self.services.wait_until_ready(common::TIMEOUT).await.unwrap();
    }

    pub async fn wait_for_time(&self, time_ms: u64) {
        wait_until("the ledger reaches time_ms", async || self.get_checkpoint().await.time_ms > time_ms).await;
        self.wait_for_all_banks().await;
    }

    pub async fn get_status(&self) -> LedgerStatus {
        retry_until_ok(async || self.clients[HOME_BANK.to_index()].send_query(&GetStatus).await).await
    }

    pub async fn get_checkpoint(&self) -> Checkpoint {
        self.get_status().await.certified_checkpoint.checkpoint
    }

    /// Waits until every bank serves all that any bank has committed, so that the next sync must find it.
    pub async fn wait_for_all_banks(&self) {
        let time_ms = jiff::Timestamp::now().as_millisecond() as u64;
        for client in &self.clients {
            let is_current = |status: LedgerStatus| status.certified_checkpoint.checkpoint.time_ms >= time_ms;
            wait_until("every bank is current", async || client.send_query(&GetStatus).await.is_ok_and(is_current))
                .await;
        }
    }

    /// Waits until every bank's anchor covers all notes.
    pub async fn wait_for_anchor(&self) {
        let covers_all_notes = |checkpoint: Checkpoint| checkpoint.anchor.note_count == checkpoint.note_count;
        wait_until("the anchor covers all notes", async || covers_all_notes(self.get_checkpoint().await)).await;
        self.wait_for_all_banks().await;
    }

    pub fn sign_in(&self, bank: BankId, role: OfficerRole) -> ConsoleClient {
        common::sign_in(&self.devnet, bank, role)
    }

    pub async fn register_account(&self, account_key: AccountKey) {
        let request = RegistrationRequest { account_key, identity: common::create_identity(1) };
        self.sign_in(HOME_BANK, OfficerRole::Maker).register_customer(&request).await.unwrap();
    }

    pub async fn make_deposit(&self, account_id: AccountId, amount: u64) {
        let request =
            DepositRequest { reference: rand::random::<u64>().to_string(), account_id, amount: Amount(amount) };
        self.sign_in(HOME_BANK, OfficerRole::Maker).make_deposit(&request).await.unwrap();
    }

    pub async fn freeze_accounts(&self, accounts: impl IntoIterator<Item = AccountId>) {
        let request = OrderRequest::new_sample(OrderKind::Freeze, &rand::random::<u64>().to_string(), accounts);
        common::commit_order(&self.devnet, &request).await;
        self.wait_for_all_banks().await;
        self.wait_for_freeze_root().await;
    }
}
