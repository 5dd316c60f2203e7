//! `septet wallet serve`.

use super::{Context, create_input_error};
use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use septet_http::TlsIdentity;
use septet_ledger::Beneficiary;
use septet_process::{install_logging, wait_for_stop_signal};
use septet_shop::{ShopServer, TOKEN_FILE_NAME, WEBHOOK_SECRET_FILE_NAME};
use septet_wallet::Options;
use serde_json::json;
use std::{net::SocketAddr, path::PathBuf, str::FromStr as _};

#[derive(clap::Args)]
pub struct Serve {
    /// The address of the API. Without TLS it must be a loopback address
    #[arg(long, default_value = "127.0.0.1:7480", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Serve HTTPS with this PEM certificate chain
    #[arg(long, requires = "tls_key", value_name = "FILE")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, requires = "tls_certificate", value_name = "FILE")]
    tls_key: Option<PathBuf>,
    /// Send signed events to this HTTPS URL, or HTTP URL with a loopback host
    #[arg(long, value_name = "URL")]
    webhook_url: Option<String>,
    /// Allow withdrawals through the API, and send them to this IBAN, or BIC/ACCOUNT in a country without IBANs
    #[arg(long, value_name = "ACCOUNT")]
    beneficiary: Option<String>,
    /// Keep a current copy of the wallet and the sales in this directory, which should be on another disk
    #[arg(long, value_name = "DIRECTORY")]
    backup_directory: Option<PathBuf>,
}

impl Serve {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let beneficiary = self.beneficiary.as_deref().map(Beneficiary::from_str).transpose();
        let beneficiary = beneficiary.map_err(create_input_error)?;
        let tls_paths = self.tls_certificate.zip(self.tls_key);
        let tls = tls_paths.map(|(certificate, key)| TlsIdentity::load(&certificate, &key)).transpose()?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        install_logging()?;
        // Each long poll holds a file descriptor, and the wallet needs some for its own files.
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).ok();
        let wallet = context.open_wallet(Options::for_shop())?;
        let mut server = ShopServer::open(wallet, &context.directory, self.listen, tls, beneficiary)?;
        if let Some(url) = &self.webhook_url {
            server.enable_webhooks(&context.directory, url)?;
        }
        if let Some(backup_directory) = &self.backup_directory {
            server.start_backup(&context.directory, backup_directory)?;
        }
        let stop_signal = wait_for_stop_signal()?;
        let url = format!("{scheme}://{}", server.get_address());
        let token_path = context.directory.join(TOKEN_FILE_NAME);
        let secret_path = self.webhook_url.map(|_| context.directory.join(WEBHOOK_SECRET_FILE_NAME));
        let mut text = format!("Serving at {url}. The bearer token is in {}.", token_path.display());
        text.extend(secret_path.iter().map(|path| format!(" The webhook secret is in {}.", path.display())));
        context
            .output
            .print(&json!({ "url": url, "token_file": token_path, "webhook_secret_file": secret_path }), text)?;
        server.run(stop_signal).await
    }
}
