//! `septet bank`: set up and run one bank.

mod init;
mod run;
pub mod status;

use super::{block_on, genesis};
use crate::output::Output;
use anyhow::Result;
use clap::{Args, Subcommand};
use septet_config::{BankDirectory, join_as_successor, join_consortium};
use std::path::PathBuf;

/// The option that selects a bank's directory.
#[derive(Args)]
pub struct DirectoryOption {
    /// The bank's directory
    #[arg(long, env = "SEPTET_BANK_DIRECTORY")]
    pub directory: PathBuf,
}

impl DirectoryOption {
    pub fn open(&self) -> Result<BankDirectory> {
        BankDirectory::open(&self.directory)
    }
}

#[derive(Subcommand)]
pub enum BankCommand {
    /// Generate this bank's secret keys and settings, and print its public descriptor
    Init(Box<init::InitOptions>),
    /// Check the genesis against the seven descriptors, and create this bank's voting disk
    Join {
        #[command(flatten)]
        bank: DirectoryOption,
        #[command(flatten)]
        consortium: genesis::ConsortiumFiles,
        /// Join a running ledger as a bank's new operator. The descriptors then only give the other banks' addresses
        #[arg(long)]
        successor: bool,
    },
    /// Run all of the bank's processes, or one role
    Run(run::RunOptions),
    /// Show whether the bank's processes on this machine are ready
    Status(status::StatusOptions),
}

impl BankCommand {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Init(options) => options.run(output),
            Self::Join { bank, consortium, successor } => join_bank(&bank, &consortium, successor, output),
            Self::Run(options) => options.run(),
            Self::Status(options) => block_on(options.run(output)),
        }
    }
}

fn join_bank(
    bank: &DirectoryOption,
    consortium: &genesis::ConsortiumFiles,
    is_successor: bool,
    output: Output,
) -> Result<()> {
    let (genesis, members) = if is_successor { consortium.read_files()? } else { consortium.read_and_verify()? };
    let network = consortium.read_network_with_directory(&genesis)?;
    let join = if is_successor { join_as_successor } else { join_consortium };
    let directory = join(&bank.directory, &genesis, members.map(|member| member.addresses).into())?;
    septet_validator::initialize(&directory)?;
    network.iter().try_for_each(|network| directory.write_network_file(network))?;
    let (bank, ledger_id) = (directory.get_bank(), genesis.get_ledger_id());
    output.print(
        &serde_json::json!({ "bank": bank, "ledger_id": ledger_id }),
        format_args!("Bank {bank} has joined ledger {ledger_id}.\nStart it with `septet bank run`."),
    )
}
