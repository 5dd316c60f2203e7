//! `septet bank run`.

use crate::commands::block_on;
use anyhow::{Context, Result};
use clap::Args;
use septet_config::BankDirectory;
use septet_ledger::Role;
use septet_process::{
    Cluster, ProcessId, ProcessOptions, Program, check_configuration, install_logging, load_current_configuration,
    lock_directory, prepare_process, wait_for_stop_signal,
};
use std::time::Duration;

const RESTART_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct RunOptions {
    #[command(flatten)]
    process: ProcessOptions,
    /// Run only this role: validator, worker, custodian or console [default: all, restarting any that stops]
    #[arg(long)]
    role: Option<Role>,
}

impl RunOptions {
    pub fn run(self) -> Result<()> {
        let Some(role) = self.role else {
            return block_on(supervise_bank(load_current_configuration(&self.process.directory)?));
        };
        let directory = prepare_process(&self.process, role)?;
        match role {
            Role::Validator => septet_validator::run(&directory),
            Role::Worker => septet_worker::run(&directory, self.process.worker_index),
            Role::Custodian => septet_custodian::run(&directory),
            Role::Console => septet_console::run(&directory),
        }
    }
}

async fn supervise_bank(directory: BankDirectory) -> Result<()> {
    for role in Role::ALL {
        directory.find_membership(role).with_context(|| format!("cannot run the {role}; --role runs one process"))?;
    }
    ProcessId::list(&directory).into_iter().try_for_each(|process| check_configuration(&directory, process))?;
    install_logging()?;
    lock_directory(&directory.path)?;
    let mut stop_signal = std::pin::pin!(wait_for_stop_signal()?);
    let mut cluster = Cluster::new(&[directory], Program::from_septet(std::env::current_exe()?));
    cluster.inherit_stderr();
    loop {
        cluster.start_all()?;
        if tokio::time::timeout(RESTART_INTERVAL, &mut stop_signal).await.is_ok() {
            cluster.shut_down().await;
            return Ok(());
        }
        for (process, status) in cluster.reap_exited() {
            tracing::error!(%process, %status, "a process stopped; restarting it");
        }
    }
}
