//! `septet recovery`: inspects a validator's consensus log, and prepares it after a restore or lost disks.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context as _, Result};
use clap::Subcommand;
use septet_config::BankDirectory;
use septet_ledger::{Height, Role};
use septet_messages::validator::RestartEpoch;
use septet_process::BankConnection;
use septet_validator::{self as validator, LogStatus, LogSummary};

use super::{audit::certificate::read_certificate, bank::DirectoryOption};
use crate::output::Output;

const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Subcommand)]
pub enum RecoveryCommand {
    /// Show the epoch of a running or stopped validator's consensus log, and whether that log permits voting
    Status {
        #[command(flatten)]
        directory: DirectoryOption,
    },
    /// Prepare a stopped validator whose disk or machine was restored from a backup or snapshot
    ///
    /// The restored consensus log lacks the votes that the bank sent after the copy was made. After this command the
    /// validator does not rely on that log, and votes only once five other banks have finalized a new block.
    Rejoin {
        #[command(flatten)]
        directory: DirectoryOption,
    },
    /// Agree to restart consensus after three or more banks have lost their disks
    ///
    /// Stop the validator, run this command, and start the validator again. It never votes again until all seven
    /// banks have done the same with the same epoch. The ledger then resumes with every finalized block that a
    /// bank still has. After five lost disks, that may not be all: see docs/recovery.md.
    Restart {
        #[command(flatten)]
        directory: DirectoryOption,
        /// The new epoch: one more than the highest that `septet recovery status` shows at any bank
        #[arg(long)]
        epoch: u64,
    },
    /// Prove the last blocks of a stopped validator's ledger store, so that a restart keeps them
    ///
    /// Afterwards all seven banks repeat `restart` with a higher epoch.
    ImportCertificate {
        #[command(flatten)]
        directory: DirectoryOption,
        /// A commit certificate whose checkpoint is in the store, as for `septet audit certificate`
        ///
        /// It proves the blocks up to that checkpoint. A certificate that was fetched after the store was copied has a
        /// later checkpoint, and is refused.
        certificate: PathBuf,
    },
    /// Let a restart continue without the blocks above a height, which nothing proves or which no bank can execute
    ///
    /// Their payments are lost, even if they were acknowledged. The command removes them from the stopped validator's
    /// ledger store, so keep a copy of that.
    Discard {
        #[command(flatten)]
        directory: DirectoryOption,
        /// The height of the last block to keep, from the validator's error message
        #[arg(long, value_name = "HEIGHT")]
        above_height: u64,
    },
}

impl RecoveryCommand {
    pub fn run(self, output: Output) -> Result<()> {
        let (Self::Status { directory }
        | Self::Rejoin { directory }
        | Self::Restart { directory, .. }
        | Self::ImportCertificate { directory, .. }
        | Self::Discard { directory, .. }) = &self;
        let directory = directory.open()?;
        match self {
            Self::Status { .. } => {}
            Self::Rejoin { .. } => validator::prepare_rejoin(&directory)?,
            Self::Restart { epoch, .. } => validator::agree_to_restart(&directory, RestartEpoch(epoch))?,
            Self::ImportCertificate { certificate, .. } => {
                let certificate = read_certificate(&certificate, &directory.committees, None, None)?;
                validator::import_certificate(&directory, certificate.certified_checkpoint)?;
            }
            Self::Discard { above_height, .. } => validator::discard_blocks_above(&directory, Height(above_height))?,
        }
        print_summary(load_log_summary(&directory)?, output)
    }
}

/// Reads the log, or asks the validator if that holds the lock.
fn load_log_summary(directory: &BankDirectory) -> Result<LogSummary> {
    match validator::read_log_summary(directory) {
        Err(error) if validator::is_lock_error(&error) => {
            let get_report =
                async |connection: BankConnection| Ok(connection.validator.get_log_report(REPORT_TIMEOUT).await?);
            let report = BankConnection::run(directory, Role::Validator, get_report).with_context(|| {
                format!("{error}, and the validator does not answer; retry once it has opened its store, or stop it")
            })?;
            Ok(report.into())
        }
        result => result,
    }
}

fn print_summary(LogSummary { status, epoch, finalized_view }: LogSummary, output: Output) -> Result<()> {
    let (status, epoch, description) = match status {
        LogStatus::Complete { .. } => ("complete", epoch, "the validator can vote".into()),
        LogStatus::Incomplete => {
            ("incomplete", epoch, "the validator votes once five other banks finalize a block".into())
        }
        LogStatus::Sealed(consent) => {
            ("sealed", consent.epoch, "the validator votes once all seven banks agree to restart".into())
        }
        LogStatus::Halted { reason } => ("halted", epoch, reason),
    };
    let text =
        format!("Consensus log: {status} ({description})\nEpoch: {epoch}\nLast finalized view: {finalized_view}");
    let value = serde_json::json!({ "status": status, "description": description, "epoch": epoch.0, "finalized_view": finalized_view.0 });
    output.print(&value, text)
}
