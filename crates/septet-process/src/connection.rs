//! An operator command's connection to its own bank's validator and workers.

use anyhow::{Context, Result};
use commonware_runtime::Supervisor;
use septet_config::BankDirectory;
use septet_ledger::Role;
use septet_link::{TokioContext, run_process};
use septet_messages::{validator::ValidatorClient, worker::WorkerPool};

/// Clients of one bank's processes.
pub struct BankConnection {
    /// Answers queries.
    pub validator: ValidatorClient,
    /// Submits operations.
    pub workers: WorkerPool,
}

impl BankConnection {
    /// Starts to connect with the key of `role`.
    pub fn connect(context: &TokioContext, directory: &BankDirectory, role: Role) -> Result<Self> {
        let (key, bank) = (directory.read_signing_key(role)?, directory.get_bank());
        let (addresses, keys) = (directory.config.get_addresses(bank), directory.get_committee().get_bank(bank));
        let validator =
            ValidatorClient::new(context.child("validator"), key.clone(), addresses.validator, keys.consensus_key);
        let workers = WorkerPool::new(context.child("workers"), key, &addresses.workers, keys.worker_key);
        Ok(Self { validator, workers })
    }

    /// Runs `command` with a connection that authenticates with the key of `role`.
    pub fn run<T>(directory: &BankDirectory, role: Role, command: impl AsyncFnOnce(Self) -> Result<T>) -> Result<T> {
        let mut result = None;
        run_process(tempfile::tempdir()?.path(), 2, async |context| {
            result = Some(command(Self::connect(&context, directory, role)?).await?);
            Ok(())
        })?;
        result.context("interrupted by a signal")
    }
}
