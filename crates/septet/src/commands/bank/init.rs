//! `septet bank init`.

use super::DirectoryOption;
use crate::output::Output;
use anyhow::Result;
use clap::Args;
use septet_config::{BankHosts, BankLayout, Host, TlsConfig, create_bank, files};
use septet_crypto::BankId;
use std::collections::BTreeSet;
use zeroize::Zeroizing;

const CERTIFICATE_PATH: &str = "wallet-api.pem";
const PRIVATE_KEY_PATH: &str = "secrets/worker/wallet-api.key";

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
    /// First port. A bank uses seven consecutive ports, and three more for each worker
    #[arg(long, default_value_t = 7700)]
    base_port: u16,
}

impl InitOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let hosts = BankHosts {
            validator: self.host,
            workers: if self.worker_hosts.is_empty() { vec![self.host] } else { self.worker_hosts },
            custodian: self.custodian_host.unwrap_or(self.host),
            console: self.console_host.unwrap_or(self.host),
        };
        let mut layout = BankLayout::new(self.bank, &hosts, self.base_port)?;
        let names: BTreeSet<_> = hosts.workers.iter().map(Host::to_string).collect();
        let identity = rcgen::generate_simple_self_signed(Vec::from_iter(names))?;
        let (certificate, private_key) = (identity.cert.pem(), Zeroizing::new(identity.signing_key));
        enable_wallet_tls(&mut layout, &certificate);

        let path = &self.directory.directory;
        let descriptor = create_bank(path, &self.name, layout, &mut rand::rng())?;
        files::write_public_file(&path.join(CERTIFICATE_PATH), certificate.as_bytes())?;
        files::write_private_file(
            &path.join(PRIVATE_KEY_PATH),
            Zeroizing::new(private_key.serialize_pem()).as_bytes(),
        )?;
        output.print(&descriptor, serde_json::to_string_pretty(&descriptor)?)
    }
}

fn enable_wallet_tls(layout: &mut BankLayout, certificate: &str) {
    for worker in &mut layout.config.workers {
        worker.tls = Some(TlsConfig { certificate: CERTIFICATE_PATH.into(), private_key: PRIVATE_KEY_PATH.into() });
    }
    for url in &mut layout.wallet_urls {
        *url = url.replacen("http:", "https:", 1);
    }
    layout.tls_certificate = Some(certificate.to_owned());
}
