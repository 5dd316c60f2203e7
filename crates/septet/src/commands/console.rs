//! `septet console`: back up and restore the records that only this bank has.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use clap::Subcommand;
use septet_console::{create_backup, restore_backup, time::format_time_with_seconds};
use septet_ledger::Role;
use septet_process::lock_directory;
use serde_json::json;

use super::bank::DirectoryOption;
use crate::output::Output;

#[derive(Subcommand)]
pub enum ConsoleCommand {
    /// Write a consistent, encrypted copy of the console's databases; the console may be running
    Backup {
        #[command(flatten)]
        bank: DirectoryOption,
        /// The directory to create
        #[arg(long = "output", value_name = "DIRECTORY")]
        output_path: PathBuf,
    },
    /// Replace the databases of the stopped console with a backup, and keep the old ones beside them
    Restore {
        #[command(flatten)]
        bank: DirectoryOption,
        /// The directory that `console backup` created
        backup: PathBuf,
    },
}

impl ConsoleCommand {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Backup { bank, output_path } => {
                let manifest = create_backup(&bank.open()?, &output_path)?;
                output.print(
                    &json!({ "path": output_path, "bank": manifest.bank, "created_ms": manifest.created_ms }),
                    format_args!("Wrote {}. It is readable only with the bank's key backup.", output_path.display()),
                )
            }
            Self::Restore { bank, backup } => {
                let directory = bank.open()?;
                lock_directory(&directory.get_data_directory(Role::Console, 0)).context("stop the console first")?;
                let (manifest, previous_path) = restore_backup(&directory, &backup)?;
                output.print(
                    &json!({ "created_ms": manifest.created_ms, "previous_path": previous_path }),
                    format_args!(
                        "Restored the backup of {}. The previous databases are in {}.\n\
                         Start the console. It reconciles with the ledger, and every officer must sign in again.",
                        format_time_with_seconds(manifest.created_ms),
                        previous_path.display()
                    ),
                )
            }
        }
    }
}
