//! `septet recovery`: inspects a stopped validator's consensus log, and prepares it after a restore or lost disks.

use anyhow::Result;
use clap::Subcommand;
use septet_messages::validator::RestartEpoch;
use septet_node::validator::{self, LogStatus, LogSummary};

use super::bank::DirectoryOption;
use crate::output::Output;

#[derive(Subcommand)]
pub enum RecoveryCommand {
    /// Show whether a stopped validator's consensus log permits voting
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
    /// banks have done the same with the same epoch. The ledger then resumes with every finalized block.
    Restart {
        #[command(flatten)]
        directory: DirectoryOption,
        /// The new epoch: one more than the highest that `septet recovery status` shows at any bank
        #[arg(long)]
        epoch: u64,
    },
}

impl RecoveryCommand {
    pub fn run(self, output: Output) -> Result<()> {
        let (Self::Status { directory } | Self::Rejoin { directory } | Self::Restart { directory, .. }) = &self;
        let directory = directory.open()?;
        match self {
            Self::Status { .. } => {}
            Self::Rejoin { .. } => validator::prepare_rejoin(&directory)?,
            Self::Restart { epoch, .. } => validator::agree_to_restart(&directory, RestartEpoch(epoch))?,
        }
        print_summary(validator::read_log_summary(&directory)?, output)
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
