//! `septet mailbox`: set up and run a mailbox host.

use super::directory::describe_entry;
use crate::output::Output;
use anyhow::Result;
use clap::{Args, Subcommand};
use septet_config::files;
use septet_ledger::{DirectoryEntry, NetworkFile};
use septet_mailbox_host::HostConfig;
use septet_oblivious::get_time_ms;
use serde_json::json;
use std::{net::SocketAddr, path::PathBuf};

const NETWORK_FILE: &str = "network.json";

#[derive(Subcommand)]
pub enum MailboxCommand {
    /// Create a host's settings, its keys, its TLS certificate, and its entry for the ledger's service directory
    Init(InitOptions),
    /// Run the host
    Run {
        #[command(flatten)]
        host: HostDirectoryOption,
        /// Stop when standard input closes, as it does when the parent process dies
        #[arg(long, hide = true)]
        exit_with_stdin: bool,
    },
}

#[derive(Args)]
pub struct HostDirectoryOption {
    /// The host's directory
    #[arg(long, env = "SEPTET_MAILBOX_DIRECTORY")]
    directory: PathBuf,
}

#[derive(Args)]
pub struct InitOptions {
    #[command(flatten)]
    host: HostDirectoryOption,
    /// The host's name in the service directory: lowercase letters, digits and hyphens
    #[arg(long)]
    name: String,
    /// The URL at which relays and shops reach the host, such as https://mailbox.example
    #[arg(long)]
    url: String,
    /// The socket for relays and shops
    #[arg(long, default_value = "[::]:443")]
    listen: SocketAddr,
    /// The socket of /metrics, /health and /ready
    #[arg(long, default_value = "127.0.0.1:7791")]
    metrics_listen: SocketAddr,
    /// The ledger's network.json, to be copied. For a ledger that does not exist yet, copy it to the directory later
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
}

impl InitOptions {
    fn create_host(self, output: Output) -> Result<()> {
        let Self { host: HostDirectoryOption { directory }, name, url, listen, metrics_listen, network } = self;
        let network: Option<NetworkFile> = network.map(|path| files::read_json(&path)).transpose()?;
        let config = HostConfig::new(name, listen, metrics_listen, NETWORK_FILE.into());
        let entry = DirectoryEntry::Host(config.create_host(&directory, &url, get_time_ms(), &mut rand::rng())?.into());
        network.iter().try_for_each(|network| files::write_json(&directory.join(NETWORK_FILE), network))?;
        let entry_file = directory.join(DirectoryEntry::FILE_NAME);
        output.print(
            &json!({ "entry": entry, "entry_file": entry_file }),
            format_args!(
                "{}\nSend {} to the banks, and start the host with `septet mailbox run`.",
                describe_entry(&entry),
                entry_file.display()
            ),
        )
    }
}

impl MailboxCommand {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Init(options) => options.create_host(output),
            Self::Run { host, exit_with_stdin } => septet_mailbox_host::run(&host.directory, exit_with_stdin),
        }
    }
}
