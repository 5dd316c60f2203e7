//! `septet bank status`.

use super::DirectoryOption;
use crate::output::Output;
use anyhow::{Result, ensure};
use clap::Args;
use septet_devnet::ServiceStatus;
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
        print_statuses(&directory.genesis, &statuses, &[], output)
    }
}

/// Prints each process's state, and fails unless all are ready.
pub fn print_statuses(
    genesis: &septet_ledger::Genesis,
    statuses: &[ProcessStatus],
    services: &[ServiceStatus],
    output: Output,
) -> Result<()> {
    let summary = crate::commands::genesis::GenesisSummary::new(genesis);
    let mut rows: String =
        statuses.iter().map(|status| format!("\n{:<20}{}", status.process, status.describe_state())).collect();
    rows.extend(
        services.iter().map(|status| format!("\n{:<20}{}", status.name, status.state.describe(&status.problems))),
    );
    let mut value = serde_json::json!({ "network": summary, "processes": statuses });
    if !services.is_empty() {
        value["services"] = serde_json::to_value(services)?;
    }
    output.print(&value, format_args!("{summary}{rows}"))?;
    let states = statuses.iter().map(|status| status.state).chain(services.iter().map(|status| status.state));
    let unready_count = states.filter(|state| *state != ProcessState::Ready).count();
    ensure!(unready_count == 0, "{unready_count} of {} processes are not ready", statuses.len() + services.len());
    Ok(())
}
