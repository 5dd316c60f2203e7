//! Assigns a bank's sockets to consecutive ports.

use crate::{ArchiveConfig, BankAddresses, BankConfig, ConsoleConfig, MAX_WORKER_COUNT, ValidatorConfig, WorkerConfig};
use anyhow::{Result, ensure};
use septet_address::{Host, PeerAddress};
use septet_crypto::BankId;
use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
};

const HTTPS_PORT: u16 = 443;

/// The machines of one bank, as other machines reach them.
#[derive(Clone, Debug)]
pub struct BankHosts {
    /// The validator's machine.
    pub validator: Host,
    /// Each worker's machine.
    pub workers: Vec<Host>,
    /// The custodian's machine.
    pub custodian: Host,
    /// The console's machine.
    pub console: Host,
}

impl BankHosts {
    /// Puts every process on `host`.
    pub fn from_single_host(host: IpAddr, worker_count: usize) -> Self {
        let host = host.into();
        Self { validator: host, workers: vec![host; worker_count], custodian: host, console: host }
    }
}

/// Returns the local address on which the machine that others reach as `host` listens.
fn select_listen_ip(host: &Host) -> IpAddr {
    match host {
        Host::Ip(address) if address.is_loopback() => *address,
        Host::Name(name) if name.as_str() == "localhost" => Ipv4Addr::LOCALHOST.into(),
        Host::Ip(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        Host::Ip(IpAddr::V4(_)) | Host::Name(_) => Ipv4Addr::UNSPECIFIED.into(),
    }
}

/// A new bank's settings and the addresses that it publishes.
#[derive(Clone, Debug)]
pub struct BankLayout {
    /// The settings, without members.
    pub config: BankConfig,
    /// Where other banks reach its processes.
    pub addresses: BankAddresses,
    /// Where wallets reach its workers.
    pub wallet_urls: Vec<String>,
    /// The PEM root certificate of `wallet_urls`, if wallets need one.
    pub tls_certificate: Option<String>,
}

impl BankLayout {
    /// Returns how many consecutive ports a bank with `worker_count` workers uses.
    pub const fn count_ports(worker_count: usize) -> usize {
        7 + 3 * worker_count
    }

    /// Assigns ports from `base_port`, without TLS. The console's web socket and all metrics stay on loopback.
    pub fn new(bank: BankId, hosts: &BankHosts, base_port: u16) -> Result<Self> {
        let worker_count = hosts.workers.len();
        let is_count_valid = (1..=MAX_WORKER_COUNT).contains(&worker_count);
        ensure!(is_count_valid, "worker count is {worker_count}, expected 1 to {MAX_WORKER_COUNT}");
        let last_port = usize::from(base_port) + Self::count_ports(worker_count) - 1;
        let is_range_valid = base_port > 0 && last_port <= u16::MAX.into();
        ensure!(is_range_valid, "bank {bank} needs ports {base_port} to {last_port}, expected ports 1 to 65535");

        let advertise = |host: Host, offset: usize| PeerAddress::new(host, base_port + offset as u16);
        let listen = |host: Host, offset: usize| SocketAddr::new(select_listen_ip(&host), base_port + offset as u16);
        let listen_locally = |offset| listen(Host::Ip(Ipv4Addr::LOCALHOST.into()), offset);
        let configure_process = |host, offset| ValidatorConfig {
            listen: listen(host, offset),
            metrics_listen: listen_locally(4 + offset),
            thread_count: None,
        };
        let workers = || hosts.workers.iter().enumerate().map(|(index, host)| (*host, Self::count_ports(index)));
        let configure_worker = |(host, offset)| WorkerConfig {
            listen: listen(host, offset),
            wallet_listen: listen(host, offset + 1),
            metrics_listen: listen_locally(offset + 2),
            thread_count: None,
            read_cache_mib: None,
            tls: None,
        };
        Ok(Self {
            config: BankConfig {
                format_version: BankConfig::FORMAT_VERSION,
                bank,
                validator: configure_process(hosts.validator, 0),
                archive: ArchiveConfig::default(),
                workers: workers().map(configure_worker).collect(),
                custodian: configure_process(hosts.custodian, 1),
                console: ConsoleConfig {
                    listen: listen(hosts.console, 2),
                    web_listen: listen_locally(3),
                    metrics_listen: listen_locally(6),
                    thread_count: None,
                    maker_daily_limit: None,
                    pays_by_file: false,
                    tls: None,
                },
                members: Vec::new(),
            },
            addresses: BankAddresses {
                bank,
                validator: advertise(hosts.validator, 0),
                workers: workers().map(|(host, offset)| advertise(host, offset)).collect(),
                custodian: advertise(hosts.custodian, 1),
                console: advertise(hosts.console, 2),
                committee_epoch: None,
            },
            tls_certificate: None,
            wallet_urls: workers().map(|(host, offset)| format!("http://{}", advertise(host, offset + 1))).collect(),
        })
    }

    /// Gives port 443, which Tor's reduced exit policy permits, to the first worker of each host that is not local.
    pub fn move_wallet_api_to_https_port(&mut self) {
        let mut hosts = BTreeSet::new();
        let workers = self.config.workers.iter_mut().zip(&self.addresses.workers).zip(&mut self.wallet_urls);
        for ((worker, address), url) in workers {
            if !worker.wallet_listen.ip().is_loopback() && hosts.insert(address.get_host()) {
                worker.wallet_listen.set_port(HTTPS_PORT);
                *url = format!("http://{}", PeerAddress::new(address.get_host(), HTTPS_PORT));
            }
        }
    }
}
