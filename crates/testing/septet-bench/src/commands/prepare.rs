//! `septet-bench prepare`.

use super::WorkloadArguments;
use anyhow::{Context, Result, ensure};
use septet_bench::{
    banks::{create_network, create_services},
    base_state::BaseState,
    faulty::set_bad_share_fraction,
    workload::Action,
};
use septet_config::{BankDirectory, BankHosts, BankLayout};
use septet_console::{Credentials, model::OfficerRole, provision_test_officers};
use septet_crypto::{BANK_COUNT, BankId, Digest, hash_value};
use septet_devnet::Service;
use std::{
    net::{IpAddr, Ipv4Addr, ToSocketAddrs},
    path::PathBuf,
};

/// A service directory needs this many relays, and a mailbox this many hosts.
const MIN_SERVICE_COUNT: usize = 2;

#[derive(clap::Args)]
pub struct PrepareCommand {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// The new directory. The same arguments give the same keys and genesis on every machine
    #[arg(long)]
    directory: PathBuf,
    /// One bank's hosts; give it seven times. The first host runs the validator, the custodian and the console. Each
    /// further host runs a worker; without one, the first host does
    #[arg(long = "bank", required = true, value_name = "HOST[,WORKER_HOST...]", value_parser = resolve_hosts)]
    banks: Vec<BankHosts>,
    /// The host of a relay; give it at least twice. The default is two relays on the loopback address, which `run` starts
    #[arg(long = "relay", value_name = "HOST", value_parser = resolve_host)]
    relays: Vec<IpAddr>,
    /// The same for the mailbox hosts
    #[arg(long = "mailbox", value_name = "HOST", value_parser = resolve_host)]
    mailboxes: Vec<IpAddr>,
    /// The first port of bank 1. The banks, and then the relays and mailbox hosts, use consecutive ports, so they can share a host
    #[arg(long, default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// The directory of cached base states, on the file system of --directory
    #[arg(long, default_value = ".septet/bench", value_name = "DIRECTORY")]
    work_directory: PathBuf,
    /// Name the base state by the digest that another machine printed, instead of building it. Only validators need it
    #[arg(long, value_name = "DIGEST")]
    base_digest: Option<Digest>,
}

impl PrepareCommand {
    pub fn run(self) -> Result<()> {
        ensure!(self.banks.len() == BANK_COUNT, "--bank is given {} times, expected {BANK_COUNT}", self.banks.len());
        let workload = self.workload.load_workload()?;
        let get_port_after = |bank_count: usize| {
            let port_counts = self.banks[..bank_count].iter().map(|hosts| BankLayout::count_ports(hosts.workers.len()));
            u16::try_from(usize::from(self.base_port) + port_counts.sum::<usize>()).context("--base-port is too high")
        };
        let service_port = get_port_after(BANK_COUNT)?;
        let relays = select_service_hosts("--relay", &self.relays)?;
        let mailboxes = select_service_hosts("--mailbox", &self.mailboxes)?;
        let mut services = Service::list_new(&self.directory, service_port, relays.len(), mailboxes.len())?;
        services.iter_mut().zip([relays, mailboxes].concat()).for_each(|(service, ip)| service.address.set_ip(ip));
        let create_layout = |bank: BankId| {
            let base_port = get_port_after(bank.to_index())?;
            let mut layout = BankLayout::new(bank, &self.banks[bank.to_index()], base_port)?;
            // The generator acts as every bank's officers.
            layout.config.console.web_listen.set_ip(layout.config.console.listen.ip());
            Ok(layout)
        };
        let layouts = BankId::ALL.into_iter().map(create_layout).collect::<Result<_>>()?;
        let base = match self.base_digest {
            Some(digest) => BaseState { digest, directory: None },
            None => BaseState::load_or_build(&workload, &self.work_directory)?,
        };
        create_services(&services, &workload, Ok)?;
        let devnet = create_network(&self.directory, &workload, layouts, &base, service_port, |_, _, address| address)?;
        devnet.banks.iter().try_for_each(|bank| derive_officer_tokens(bank, workload.seed))?;
        for event in workload.list_events_by_time() {
            if let Action::SendBadShares { banks, fraction } = &event.action {
                banks.iter().try_for_each(|bank| set_bad_share_fraction(devnet.get_bank(*bank), *fraction))?;
            }
        }
        println!("ledger_id {}\nbase_digest {}", devnet.network.genesis.get_ledger_id(), base.digest);
        Ok(())
    }
}

/// Returns the `addresses` that `option` has given, or the default ones.
fn select_service_hosts(option: &str, addresses: &[IpAddr]) -> Result<Vec<IpAddr>> {
    let count = addresses.len();
    if count == 0 {
        return Ok(vec![Ipv4Addr::LOCALHOST.into(); MIN_SERVICE_COUNT]);
    }
    ensure!(count >= MIN_SERVICE_COUNT, "{option} is given {count} times, expected at least {MIN_SERVICE_COUNT}");
    Ok(addresses.to_vec())
}

/// Replaces the officers' random API tokens with ones that a generator on another machine derives too.
fn derive_officer_tokens(bank: &BankDirectory, seed: u64) -> Result<()> {
    let mut console_url = String::new();
    for &role in OfficerRole::ALL {
        let path = Credentials::get_test_officer_path(&bank.path, role);
        let mut credentials = Credentials::read(&path)?;
        credentials.api_token =
            hash_value("septet/bench-token/v1", &(seed, bank.get_bank(), &credentials.username)).to_string().into();
        credentials.write(&path)?;
        console_url = credentials.console_url;
    }
    provision_test_officers(bank, &console_url)
}

fn resolve_host(host: &str) -> Result<IpAddr> {
    let addresses = (host.trim(), 0).to_socket_addrs().ok().into_iter().flatten();
    addresses.map(|address| address.ip()).min().with_context(|| format!("cannot resolve host {host:?}"))
}

fn resolve_hosts(text: &str) -> Result<BankHosts> {
    let hosts: Vec<IpAddr> = text.split(',').map(resolve_host).collect::<Result<_>>()?;
    let workers = if hosts.len() == 1 { &hosts } else { &hosts[1..] };
    Ok(BankHosts { workers: workers.iter().map(|&ip| ip.into()).collect(), ..BankHosts::from_single_host(hosts[0], 0) })
}
