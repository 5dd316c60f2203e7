//! The services of a test network's directory, which belong to no bank.

use crate::{Devnet, commit_resolution};
use anyhow::{Context, Result, bail};
use rand::CryptoRng;
use septet_config::{SecretStore, files};
use septet_crypto::BankId;
use septet_ledger::{
    BankEntry, DirectoryEntry, DirectoryProof, ResolutionAction, Role, ServiceDirectory,
    view::{GetCommitteeChanges, GetDirectory},
};
use septet_mailbox_host::HostConfig;
use septet_oblivious::{KeyFile, get_time_ms};
use septet_process::{BankConnection, ProcessState, pause_children, probe_endpoint, resume_children, spawn_child};
use septet_relay::RelayConfig;
use serde::Serialize;
use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::{Child, Command},
    time::{Duration, Instant},
};

/// The number of relays of a new network, and that of its hosts.
const DEFAULT_COUNT: usize = 2;
const NETWORK_FILE: &str = "../network.json";
/// The number of consecutive ports that the services use: one for clients and one for metrics each.
pub const SERVICE_PORT_COUNT: usize = 2 * (DEFAULT_COUNT + DEFAULT_COUNT);
const QUERY_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One service of a test network.
#[derive(Clone, Debug, Serialize)]
pub struct Service {
    /// The subcommand of `septet` that runs it.
    pub role: &'static str,
    /// Its name in the directory.
    pub name: String,
    /// The socket for clients.
    pub address: SocketAddr,
    /// The socket of its metrics.
    pub metrics_address: SocketAddr,
    /// The directory with its settings.
    pub path: PathBuf,
}

/// The state of one service's process.
#[derive(Clone, Debug, Serialize)]
pub struct ServiceStatus {
    /// The service's name.
    pub name: String,
    /// Its state.
    pub state: ProcessState,
    /// Why it is not ready.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub problems: Vec<String>,
}

impl Service {
    /// Asks the service's process whether it is ready.
    pub async fn probe_status(&self) -> Result<ServiceStatus> {
        let (state, problems) = probe_endpoint(self.metrics_address, &format!("{} {}", self.role, self.name)).await?;
        Ok(ServiceStatus { name: self.name.clone(), state, problems })
    }

    /// Returns whether the service is a relay, and not a mailbox host.
    pub fn is_relay(&self) -> bool {
        self.role == "relay"
    }

    /// Lists the relays and then the hosts of a new network in `path`, on loopback ports from `base_port`.
    pub fn list_defaults(path: &Path, base_port: u16) -> Result<Vec<Self>> {
        Self::list_new(path, base_port, DEFAULT_COUNT, DEFAULT_COUNT)
    }

    /// Like [`Self::list_defaults`], with `relay_count` relays and `host_count` hosts.
    pub fn list_new(path: &Path, base_port: u16, relay_count: usize, host_count: usize) -> Result<Vec<Self>> {
        let mut addresses = (base_port..=u16::MAX).map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let mut take_address = || addresses.next().context("the services need ports above 65535");
        let create_service = |(role, name): (_, String)| {
            let (address, metrics_address) = (take_address()?, take_address()?);
            Ok(Self { role, path: path.join(&name), name, address, metrics_address })
        };
        let relays = list_names("relay").take(relay_count).map(|name| ("relay", name));
        relays.chain(list_names("host").take(host_count).map(|name| ("mailbox", name))).map(create_service).collect()
    }

    /// Writes the settings and keys of a service that clients reach at `public_address`, with TLS unless that is loopback.
    ///
    /// A host's gateway keys start on the day of `time_ms`. [`Devnet::create`] keeps a service that exists.
    pub fn create_directory(&self, public_address: SocketAddr, time_ms: u64, rng: &mut impl CryptoRng) -> Result<()> {
        let Self { name, address: listen, metrics_address: metrics_listen, path, .. } = self.clone();
        let url = format!("{}://{public_address}", if public_address.ip().is_loopback() { "http" } else { "https" });
        if self.is_relay() {
            return RelayConfig::new(name, listen, metrics_listen, NETWORK_FILE.into())
                .create_relay(&path, &url, rng)
                .map(drop);
        }
        let mut config = HostConfig::new(name, listen, metrics_listen, NETWORK_FILE.into());
        // A test network stores little, and must start on a small disk.
        config.limits.min_free_bytes = 0;
        config.create_host(&path, &url, time_ms, rng).map(drop)
    }

    fn get_log_path(&self) -> PathBuf {
        self.path.join(format!("{}.log", self.role))
    }
}

fn list_names(prefix: &'static str) -> impl Iterator<Item = String> {
    (1..).map(move |number| format!("{prefix}-{number}"))
}

/// Lists the directories `prefix-N` in `path` that have settings. Those beyond the default count end at the first gap.
fn list_directories(path: &Path, prefix: &'static str, has_settings: fn(&Path) -> bool) -> Vec<PathBuf> {
    let list_paths = || list_names(prefix).map(|name| path.join(name));
    let defaults = list_paths().take(DEFAULT_COUNT).filter(|path| has_settings(path));
    defaults.chain(list_paths().skip(DEFAULT_COUNT).take_while(|path| has_settings(path))).collect()
}

fn read_services(path: &Path) -> Result<Vec<Service>> {
    let read_relay = |path: PathBuf| {
        let RelayConfig { name, listen, metrics_listen, .. } = RelayConfig::read(&path)?;
        Ok(Service { role: "relay", name, address: listen, metrics_address: metrics_listen, path })
    };
    let read_host = |path: PathBuf| {
        let HostConfig { name, listen, metrics_listen, .. } = HostConfig::read(&path)?;
        Ok(Service { role: "mailbox", name, address: listen, metrics_address: metrics_listen, path })
    };
    let relays = list_directories(path, "relay", RelayConfig::exists).into_iter().map(read_relay);
    relays.chain(list_directories(path, "host", HostConfig::exists).into_iter().map(read_host)).collect()
}

/// Creates in `path` the gateway keys and the services that do not exist yet, and returns a directory with all of them.
pub(crate) fn create_services(
    path: &Path,
    base_port: u16,
    version: u32,
    time_ms: u64,
    rng: &mut impl CryptoRng,
) -> Result<ServiceDirectory> {
    let mut entries = Vec::new();
    for bank in BankId::ALL {
        let bank_path = crate::devnet::get_bank_path(path, bank);
        let key_file = KeyFile(SecretStore::new(&bank_path).get_gateway_keys_path());
        let entry = DirectoryEntry::Bank(BankEntry { bank, key_schedule: key_file.create_if_absent(time_ms, rng)? });
        files::write_json(&bank_path.join(DirectoryEntry::FILE_NAME), &entry)?;
        entries.push(entry);
    }
    for service in Service::list_defaults(path, base_port)? {
        if !RelayConfig::exists(&service.path) && !HostConfig::exists(&service.path) {
            service.create_directory(service.address, time_ms, rng)?;
        }
    }
    for service in read_services(path)? {
        entries.push(files::read_json(&service.path.join(DirectoryEntry::FILE_NAME))?);
    }
    Ok(ServiceDirectory::from_entries(version, entries)?)
}

impl Devnet {
    /// Lists the services whose settings exist.
    pub fn list_services(&self) -> Result<Vec<Service>> {
        read_services(&self.path)
    }

    /// Creates the services of a network that has no directory, and returns the one for [`Self::publish_directory`].
    pub fn create_missing_services(&self, base_port: u16) -> Result<Option<ServiceDirectory>> {
        let create_directory = || create_services(&self.path, base_port, 1, get_time_ms(), &mut rand::rng());
        self.network.directory.is_none().then(create_directory).transpose()
    }

    /// Commits `directory` with all banks' approvals unless the ledger has one, and adds the ledger's to `network.json`.
    ///
    /// It starts a runtime, so it must not be called inside one.
    pub fn publish_directory(&mut self, directory: ServiceDirectory) -> Result<()> {
        let mut committees = self.banks[0].committees.clone();
        let resolution = BankConnection::run(&self.banks[0], Role::Console, async |connection| {
            if connection.validator.run_query(GetDirectory, QUERY_TIMEOUT).await?.is_none() {
                commit_resolution(&connection, &self.banks, |_| ResolutionAction::SetDirectory(directory)).await?;
            }
            let resolution = connection.validator.run_query(GetDirectory, QUERY_TIMEOUT).await?;
            // Activating later rules on a ledger of version 0.1.0 has just added a committee.
            let query = GetCommitteeChanges { first_epoch: committees.get_newest().get_epoch() };
            committees.extend(connection.validator.run_query(query, QUERY_TIMEOUT).await?)?;
            resolution.context("the validator lacks the committed service directory")
        })?;
        self.network.apply_changes(&committees)?;
        self.network.directory = Some(DirectoryProof::Resolution(resolution.into()));
        files::write_json(&self.get_network_path(), &self.network)
    }
}

/// Waits until all `services` are ready, or until `check_alive` fails.
pub async fn wait_for_services(
    services: &[Service],
    timeout: Duration,
    mut check_alive: impl FnMut() -> Result<()>,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    for service in services {
        while let ServiceStatus { name, state, problems } = service.probe_status().await?
            && state != ProcessState::Ready
        {
            check_alive()?;
            if Instant::now() >= deadline {
                bail!("not ready after {timeout:?}: {name} ({})", state.describe(&problems));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// The running services of a test network. They are killed on drop, and exit by themselves if this process dies.
pub struct ServiceCluster(Vec<(Service, Child)>);

impl ServiceCluster {
    /// Starts `services` with the `septet` binary at `executable`. Each logs to a file in its directory.
    pub fn start(services: &[Service], executable: &Path) -> Result<Self> {
        let mut cluster = Self(Vec::new());
        cluster.start_services(services, executable)?;
        Ok(cluster)
    }

    /// Starts those of `services` that this cluster does not run.
    pub fn start_services(&mut self, services: &[Service], executable: &Path) -> Result<()> {
        for service in services {
            if self.0.iter().all(|(other, _)| other.name != service.name) {
                let mut command = Command::new(executable);
                command.args([service.role, "run", "--directory"]).arg(&service.path);
                self.0.push((service.clone(), spawn_child(command, Some(&service.get_log_path()))?));
            }
        }
        Ok(())
    }

    /// Sends SIGSTOP to the selected services, and waits until they have stopped.
    pub fn pause_services(&self, is_selected: impl Fn(&Service) -> bool) {
        pause_children(&self.list_children(is_selected));
    }

    /// Sends SIGCONT to the selected services.
    pub fn resume_services(&self, is_selected: impl Fn(&Service) -> bool) {
        resume_children(&self.list_children(is_selected));
    }

    fn list_children(&self, is_selected: impl Fn(&Service) -> bool) -> Vec<&Child> {
        self.0.iter().filter(|(service, _)| is_selected(service)).map(|(_, child)| child).collect()
    }

    /// Fails, with the last line of its log, if a process has exited by itself.
    pub fn check_alive(&mut self) -> Result<()> {
        for (service, child) in &mut self.0 {
            if let Some(status) = child.try_wait()? {
                let log = fs::read_to_string(service.get_log_path()).unwrap_or_default();
                bail!("{} stopped ({status}): {}", service.name, log.lines().next_back().unwrap_or_default());
            }
        }
        Ok(())
    }

    /// Waits until every started service is ready.
    pub async fn wait_until_ready(&mut self, timeout: Duration) -> Result<()> {
        let services = Vec::from_iter(self.0.iter().map(|(service, _)| service.clone()));
        wait_for_services(&services, timeout, || self.check_alive()).await
    }

    /// Returns the operating system's id of each started process.
    pub fn list_pids(&self) -> Vec<(&Service, u32)> {
        self.0.iter().map(|(service, child)| (service, child.id())).collect()
    }

    /// Sends SIGKILL to the selected services, and waits for them to exit.
    pub fn kill_services(&mut self, is_selected: impl Fn(&Service) -> bool) {
        for (_, mut child) in self.0.extract_if(.., |(service, _)| is_selected(service)) {
            child.kill().and_then(|()| child.wait()).expect("the process is a child of this one");
        }
    }
}

impl Drop for ServiceCluster {
    fn drop(&mut self) {
        self.kill_services(|_| true);
    }
}
