//! `septet committee`: the banks of the newest epoch, and the proof of that epoch for wallets and verifiers.

use super::bank::DirectoryOption;
use crate::output::Output;
use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use septet_config::files;
use septet_evidence::format_time;
use septet_ledger::{CommitteeChain, Member, NetworkFile};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(Subcommand)]
pub enum CommitteeCommand {
    /// Print the newest committee that this bank's directory knows
    Show(DirectoryOption),
    /// Write the committee changes and restarts since genesis for offline verifiers, or for new wallets
    Export {
        #[command(flatten)]
        bank: DirectoryOption,
        #[command(flatten)]
        paths: ExportPaths,
    },
}

#[derive(Args)]
#[group(required = true)]
pub struct ExportPaths {
    /// The file to create for the verifiers' --committees option
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// A network.json to update with the changes and their addresses
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
}

impl CommitteeCommand {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Show(bank) => print_committee(&bank.open()?.committees, output),
            Self::Export { bank, paths } => export_changes(&bank.open()?.committees, &paths, output),
        }
    }
}

fn print_committee(committees: &CommitteeChain, output: Output) -> Result<()> {
    let (epoch, members) = (committees.get_newest().get_epoch(), committees.get_newest().get_members());
    let format_member = |Member { bank, name, consensus_key, .. }: &Member| {
        let last_change = committees.list_replacements(*bank).next_back();
        let start = last_change.map_or("genesis".into(), |(time_ms, _)| format_time(time_ms));
        format!("\nBank {bank}  consensus key {consensus_key:.16}  {name:?}, unchanged since {start}")
    };
    let lines: String = members.iter().map(format_member).collect();
    output.print(&json!({ "epoch": epoch, "members": members }), format_args!("Committee epoch {epoch}{lines}"))
}

fn export_changes(committees: &CommitteeChain, paths: &ExportPaths, output: Output) -> Result<()> {
    if let Some(path) = &paths.output {
        ensure!(!path.exists(), "{} exists; select another --output", path.display());
    }
    paths.network.iter().try_for_each(|path| update_network_file(committees, path))?;
    paths.output.iter().try_for_each(|path| files::write_public_file(path, &committees.to_bytes()))?;
    let epoch = committees.get_newest().get_epoch();
    output.print(&json!({ "epoch": epoch }), format_args!("Exported the changes up to committee epoch {epoch}."))
}

fn update_network_file(committees: &CommitteeChain, path: &Path) -> Result<()> {
    let mut network: NetworkFile = files::read_json(path)?;
    let (actual, expected) = (network.genesis.get_ledger_id(), committees.get_genesis().get_ledger_id());
    ensure!(actual == expected, "{} is of ledger {actual}, expected {expected}", path.display());
    network.apply_changes(committees).with_context(|| format!("{} has an invalid committee change", path.display()))?;
    files::write_json(path, &network)
}
