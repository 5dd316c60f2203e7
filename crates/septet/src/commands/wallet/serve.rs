//! `septet wallet serve`.

use super::{Context, create_input_error};
use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use septet_process::{install_logging, wait_for_stop_signal};
use septet_shop::{ShopServer, TOKEN_FILE_NAME};
use septet_wallet::Memo;
use serde_json::json;
use std::net::SocketAddr;

#[derive(clap::Args)]
pub struct Serve {
    /// The loopback address of the HTTP API
    #[arg(long, default_value = "127.0.0.1:7480", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Allow withdrawals through the API, and send them here, such as to an IBAN
    #[arg(long, value_name = "TEXT")]
    beneficiary: Option<Memo>,
}

impl Serve {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let has_empty_beneficiary = self.beneficiary.as_ref().is_some_and(|text| text.as_str().trim().is_empty());
        ensure!(!has_empty_beneficiary, create_input_error("the beneficiary is empty"));
        install_logging()?;
        // Each long poll holds a file descriptor, and the wallet needs some for its own files.
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).ok();
        let server = ShopServer::open(context.open_wallet()?, &context.directory, self.listen, self.beneficiary)?;
        let stop_signal = wait_for_stop_signal()?;
        let url = format!("http://{}", server.get_address());
        let token_path = context.directory.join(TOKEN_FILE_NAME);
        let text = format!("Serving at {url}. The bearer token is in {}.", token_path.display());
        context.output.print(&json!({ "url": url, "token_file": token_path }), text)?;
        server.run(stop_signal).await
    }
}
