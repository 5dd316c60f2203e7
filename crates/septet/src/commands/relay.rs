//! `septet relay`: set up and run an Oblivious HTTP relay.

use super::directory::describe_entry;
use crate::output::Output;
use anyhow::Result;
use clap::{Args, Subcommand};
use septet_config::files;
use septet_ledger::{DirectoryEntry, NetworkFile};
use septet_relay::RelayConfig;
use serde_json::json;
use std::{net::SocketAddr, path::PathBuf};

const NETWORK_FILE: &str = "network.json";

#[derive(Subcommand)]
pub enum RelayCommand {
    /// Create a relay's settings, its TLS certificate, and its entry for the ledger's service directory
    Init(InitOptions),
    /// Run the relay
    Run {
        #[command(flatten)]
        relay: RelayDirectoryOption,
        /// Stop when standard input closes, as it does when the parent process dies
        #[arg(long, hide = true)]
        exit_with_stdin: bool,
    },
}

#[derive(Args)]
pub struct RelayDirectoryOption {
    /// The relay's directory
    #[arg(long, env = "SEPTET_RELAY_DIRECTORY")]
    directory: PathBuf,
}

#[derive(Args)]
pub struct InitOptions {
    #[command(flatten)]
    relay: RelayDirectoryOption,
    /// The relay's name in the service directory: lowercase letters, digits and hyphens
    #[arg(long)]
    name: String,
    /// The URL at which wallets reach the relay, such as https://relay.example
    #[arg(long)]
    url: String,
    /// The socket for wallets
    #[arg(long, default_value = "[::]:443")]
    listen: SocketAddr,
    /// The socket of /metrics, /health and /ready
    #[arg(long, default_value = "127.0.0.1:7790")]
    metrics_listen: SocketAddr,
    /// The ledger's network.json, to be copied. For a ledger that does not exist yet, copy it to the directory later
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
}

impl InitOptions {
    fn create_relay(self, output: Output) -> Result<()> {
        let Self { relay: RelayDirectoryOption { directory }, name, url, listen, metrics_listen, network } = self;
        let network: Option<NetworkFile> = network.map(|path| files::read_json(&path)).transpose()?;
        let config = RelayConfig::new(name, listen, metrics_listen, NETWORK_FILE.into());
        let entry = DirectoryEntry::Relay(config.create_relay(&directory, &url, &mut rand::rng())?);
        network.iter().try_for_each(|network| files::write_json(&directory.join(NETWORK_FILE), network))?;
        let entry_file = directory.join(DirectoryEntry::FILE_NAME);
        output.print(
            &json!({ "entry": entry, "entry_file": entry_file }),
            format_args!(
                "{}\nSend {} to the banks, and start the relay with `septet relay run`.",
                describe_entry(&entry),
                entry_file.display()
            ),
        )
    }
}

impl RelayCommand {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Init(options) => options.create_relay(output),
            Self::Run { relay, exit_with_stdin } => septet_relay::run(&relay.directory, exit_with_stdin),
        }
    }
}
