//! `septet wallet serve`.

use super::{Context, create_input_error};
use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use septet_ledger::Beneficiary;
use septet_process::{install_logging, wait_for_stop_signal};
use septet_shop::{ShopServer, TOKEN_FILE_NAME};
use septet_wallet::Options;
use serde_json::json;
use std::{net::SocketAddr, path::PathBuf, str::FromStr as _};

#[derive(clap::Args)]
pub struct Serve {
    /// The loopback address of the HTTP API
    #[arg(long, default_value = "127.0.0.1:7480", value_name = "IP:PORT")]
    listen: SocketAddr,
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
        install_logging()?;
        // Each long poll holds a file descriptor, and the wallet needs some for its own files.
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).ok();
        let wallet = context.open_wallet(Options::for_shop())?;
        let mut server = ShopServer::open(wallet, &context.directory, self.listen, beneficiary)?;
        if let Some(backup_directory) = &self.backup_directory {
            server.start_backup(&context.directory, backup_directory)?;
        }
        let stop_signal = wait_for_stop_signal()?;
        let url = format!("http://{}", server.get_address());
        let token_path = context.directory.join(TOKEN_FILE_NAME);
        let text = format!("Serving at {url}. The bearer token is in {}.", token_path.display());
        context.output.print(&json!({ "url": url, "token_file": token_path }), text)?;
        server.run(stop_signal).await
    }
}
