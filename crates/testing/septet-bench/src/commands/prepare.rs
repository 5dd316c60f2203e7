//! `septet-bench prepare`.

use super::WorkloadArguments;
use anyhow::{Context, Result, ensure};
use septet_bench::{banks::create_network, base_state::BaseState, faulty::set_bad_share_fraction, workload::Action};
use septet_config::{BankDirectory, BankHosts, BankLayout};
use septet_console::{Credentials, model::OfficerRole, provision_test_officers};
use septet_crypto::{BANK_COUNT, BankId, Digest, hash_value};
use std::{
    net::{IpAddr, ToSocketAddrs},
    path::PathBuf,
};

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
    /// The first port of bank 1. The banks use consecutive ports, so they can share a host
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
        ensure!(!workload.uses_relays, "the workload sets uses_relays, which needs banks on this machine");
        let create_layout = |bank: BankId| {
            let earlier_banks = self.banks[..bank.to_index()].iter();
            let port_offset: usize = earlier_banks.map(|hosts| BankLayout::count_ports(hosts.workers.len())).sum();
            let base_port =
                u16::try_from(usize::from(self.base_port) + port_offset).context("--base-port is too high")?;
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
        let devnet = create_network(&self.directory, &workload, layouts, &base, None, |_, _, address| address)?;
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

fn resolve_hosts(text: &str) -> Result<BankHosts> {
    let resolve_host = |host: &str| {
        let addresses = (host.trim(), 0).to_socket_addrs().ok().into_iter().flatten();
        addresses.map(|address| address.ip()).min().with_context(|| format!("cannot resolve host {host:?}"))
    };
    let hosts: Vec<IpAddr> = text.split(',').map(resolve_host).collect::<Result<_>>()?;
    let workers = if hosts.len() == 1 { &hosts } else { &hosts[1..] };
    Ok(BankHosts { workers: workers.iter().map(|&ip| ip.into()).collect(), ..BankHosts::from_single_host(hosts[0], 0) })
}
