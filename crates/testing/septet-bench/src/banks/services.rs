//! The two relays and the two mailbox hosts of a benchmark.

use super::network_emulator::NetworkEmulator;
use crate::{
    random::derive_rng,
    workload::{Action, Processes, Workload},
};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use septet_config::files;
use septet_crypto::BankId;
use septet_devnet::{Devnet, Service, ServiceCluster, wait_for_services};
use septet_process::ProcessState;
use std::{
    net::SocketAddr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};

const READINESS_TIMEOUT: Duration = Duration::from_secs(300);
/// The network file with the emulated links from the services to the workers.
const EMULATED_NETWORK_FILE: &str = "emulated-network.json";

/// Writes the directory of each of `services`. `map_host_address` gives the address at which others reach a host.
pub fn create_services(
    services: &[Service],
    workload: &Workload,
    mut map_host_address: impl FnMut(SocketAddr) -> Result<SocketAddr>,
) -> Result<()> {
    let mut rng = derive_rng(workload.seed, "services", 0);
    for service in services {
        let public_address = if service.is_relay() { service.address } else { map_host_address(service.address)? };
        // The machines of a benchmark must derive the same keys, whatever their clocks show.
        service.create_directory(public_address, 0, &mut rng)?;
        if service.is_relay() {
            // All simulated wallets have the generator's address, so the limits of one client must not apply to it.
            let names = ["requests_per_second", "burst_size", "max_concurrent_requests", "max_connections"];
            set_value(
                service,
                "client_limits",
                toml::Table::from_iter(names.map(|name| (name.into(), u32::MAX.into()))),
            )?;
        }
    }
    Ok(())
}

/// Makes the services of `devnet` reach each worker through an emulated link, and gives each `thread_count` threads.
pub(super) fn configure_local_services(
    devnet: &Devnet,
    round_trip: Duration,
    thread_count: NonZeroUsize,
    emulator: &mut NetworkEmulator,
) -> Result<()> {
    let mut network = devnet.network.clone();
    for (bank, urls) in BankId::ALL.into_iter().zip(&mut network.wallet_urls) {
        for url in urls {
            let (scheme, address) = url.split_once("://").context("a worker's URL has no scheme")?;
            *url = format!("{scheme}://{}", add_service_link(emulator, bank, round_trip, address.parse()?)?);
        }
    }
    files::write_json(&devnet.path.join(EMULATED_NETWORK_FILE), &network)?;
    for service in devnet.list_services()? {
        set_value(&service, "network_file", format!("../{EMULATED_NETWORK_FILE}"))?;
        set_value(&service, "thread_count", thread_count.get() as u32)?;
    }
    Ok(())
}

/// Returns the address at which `target` is `round_trip` away. No partition affects the link, whose ends count as `bank`.
pub(super) fn add_service_link(
    emulator: &mut NetworkEmulator,
    bank: BankId,
    round_trip: Duration,
    target: SocketAddr,
) -> Result<SocketAddr> {
    Ok(if round_trip.is_zero() { target } else { emulator.add_link([bank; 2], round_trip, target)? })
}

fn set_value(service: &Service, key: &str, value: impl Into<toml::Value>) -> Result<()> {
    let path = service.path.join(format!("{}.toml", service.role));
    let mut config: toml::Table = toml::from_slice(&files::read_file(&path)?)?;
    config.insert(key.into(), value.into());
    Ok(std::fs::write(path, toml::to_string(&config)?)?)
}

/// The relays and hosts that this process runs. They are killed on drop.
pub struct LocalServices {
    services: Vec<Service>,
    cluster: Mutex<ServiceCluster>,
    septet_binary: PathBuf,
}

impl LocalServices {
    /// Starts each service of `devnet` that has a loopback address and is not running.
    pub async fn start(devnet: &Devnet, septet_binary: &Path) -> Result<Self> {
        let mut services = Vec::new();
        for service in devnet.list_services()? {
            if service.address.ip().is_loopback() && service.probe_status().await?.state == ProcessState::Down {
                services.push(service);
            }
        }
        ensure!(
            services.is_empty() || septet_binary.is_file(),
            "{} does not exist; build the `septet` package",
            septet_binary.display()
        );
        let cluster = ServiceCluster::start(&services, septet_binary)?.into();
        Ok(Self { services, cluster, septet_binary: septet_binary.into() })
    }

    /// Waits until every service is ready, which needs a ledger with a service directory.
    pub async fn wait_until_ready(&self) -> Result<()> {
        wait_for_services(&self.services, READINESS_TIMEOUT, || self.check_alive()).await
    }

    /// Fails if a process has exited without being killed.
    pub fn check_alive(&self) -> Result<()> {
        self.cluster.lock().check_alive()
    }

    /// Lists the role and the operating system's id of each running process.
    pub fn list_processes(&self) -> Vec<(String, u32)> {
        self.cluster.lock().list_pids().into_iter().map(|(service, id)| (service.role.to_owned(), id)).collect()
    }

    /// Applies the part of `action` that names relays or hosts.
    pub fn inject_fault(&self, action: &Action) -> Result<()> {
        let select = |processes: &Processes| {
            let relays = processes.relays.iter().map(|number| format!("relay-{number}"));
            let names = Vec::from_iter(relays.chain(processes.hosts.iter().map(|number| format!("host-{number}"))));
            move |service: &Service| names.contains(&service.name)
        };
        let mut cluster = self.cluster.lock();
        match action {
            Action::Kill(processes) => cluster.kill_services(select(processes)),
            Action::Pause(processes) => cluster.pause_services(select(processes)),
            Action::Resume(processes) => cluster.resume_services(select(processes)),
            Action::Restart(processes) => {
                let mut services = self.services.clone();
                services.retain(select(processes));
                cluster.start_services(&services, &self.septet_binary)?;
            }
            _ => {}
        }
        Ok(())
    }
}
