//! `septet bank status`.

use super::DirectoryOption;
use crate::output::Output;
use anyhow::{Result, ensure};
use clap::Args;
use septet_ledger::Role;
use septet_process::{ProcessState, ProcessStatus, probe_banks};

#[derive(Args)]
pub struct StatusOptions {
    #[command(flatten)]
    directory: DirectoryOption,
    /// Show only this role: validator, worker, custodian or console [default: those whose keys are in the directory]
    #[arg(long)]
    role: Option<Role>,
    /// Omit every other worker
    #[arg(long)]
    worker_index: Option<usize>,
}

impl StatusOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let directory = self.directory.open()?;
        if let Some(index) = self.worker_index {
            ensure!(index < directory.config.workers.len(), "bank.toml has no worker with worker index {index}");
        }
        let mut statuses = probe_banks(std::slice::from_ref(&directory)).await?;
        statuses.retain(|ProcessStatus { process, .. }| {
            let has_keys = directory.secrets.get_role_directory(process.role).exists();
            let is_other_worker =
                process.role == Role::Worker && self.worker_index.is_some_and(|index| index != process.worker_index);
            self.role.map_or(has_keys, |role| role == process.role) && !is_other_worker
        });
        ensure!(!statuses.is_empty(), "{} has no role's keys; select a --role", directory.path.display());
        print_statuses(&directory.genesis, &statuses, output)
    }
}

/// Prints each process's state, and fails unless all are ready.
pub fn print_statuses(genesis: &septet_ledger::Genesis, statuses: &[ProcessStatus], output: Output) -> Result<()> {
    let summary = crate::commands::genesis::GenesisSummary::new(genesis);
    let rows: String =
        statuses.iter().map(|status| format!("\n{:<20}{}", status.process, status.describe_state())).collect();
    output.print(&serde_json::json!({ "network": summary, "processes": statuses }), format_args!("{summary}{rows}"))?;
    let unready_count = statuses.iter().filter(|status| status.state != ProcessState::Ready).count();
    ensure!(unready_count == 0, "{unready_count} of {} processes are not ready", statuses.len());
    Ok(())
}
