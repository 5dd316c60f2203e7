//! `septet bank init`.

use super::DirectoryOption;
use crate::output::Output;
use anyhow::Result;
use clap::Args;
use septet_config::{BankHosts, BankLayout, Host, create_bank_with_tls};
use septet_crypto::BankId;

const DEFAULT_BASE_PORT: u16 = 7700;

#[derive(Args)]
pub struct InitOptions {
    #[command(flatten)]
    directory: DirectoryOption,
    /// This bank's number, from 1 to 7, as agreed with the other banks
    #[arg(long)]
    bank: BankId,
    /// The name that consoles and reports show
    #[arg(long)]
    name: String,
    /// DNS name or IP address at which other banks reach this bank's validator, and by default its other processes
    #[arg(long)]
    host: Host,
    /// DNS name or IP address of a worker; repeat it for each worker [default: one worker on --host]
    #[arg(long = "worker-host", value_name = "HOST")]
    worker_hosts: Vec<Host>,
    /// DNS name or IP address of the custodian [default: --host]
    #[arg(long, value_name = "HOST")]
    custodian_host: Option<Host>,
    /// DNS name or IP address of the console [default: --host]
    #[arg(long, value_name = "HOST")]
    console_host: Option<Host>,
    /// First port. A bank uses seven consecutive ports, and three more for each worker [default: 7700, and the first
    /// worker of each public host serves wallets on 443]
    #[arg(long)]
    base_port: Option<u16>,
}

impl InitOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let hosts = BankHosts {
            validator: self.host,
            workers: if self.worker_hosts.is_empty() { vec![self.host] } else { self.worker_hosts },
            custodian: self.custodian_host.unwrap_or(self.host),
            console: self.console_host.unwrap_or(self.host),
        };
        let mut layout = BankLayout::new(self.bank, &hosts, self.base_port.unwrap_or(DEFAULT_BASE_PORT))?;
        if self.base_port.is_none() {
            layout.move_wallet_api_to_https_port();
        }
        let descriptor = create_bank_with_tls(&self.directory.directory, &self.name, layout, &mut rand::rng())?;
        crate::commands::directory::write_bank_entry(&self.directory.directory, self.bank)?;
        output.print(&descriptor, serde_json::to_string_pretty(&descriptor)?)
    }
}
