//! An operator command's connection to its own bank's validator and workers.

use anyhow::{Context, Result};
use commonware_runtime::Supervisor;
use septet_config::BankDirectory;
use septet_crypto::{BANK_COUNT, BankId, SigningKey};
use septet_ledger::Role;
use septet_link::{TokioContext, run_process};
use septet_messages::{validator::ValidatorClient, worker::WorkerPool};
use std::time::Duration;

const KEY_POLL_INTERVAL: Duration = Duration::from_secs(1);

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
        run_command(async |context| command(Self::connect(&context, directory, role)?).await)
    }
}

fn run_command<T>(command: impl AsyncFnOnce(TokioContext) -> Result<T>) -> Result<T> {
    let mut result = None;
    run_process(tempfile::tempdir()?.path(), 2, async |context| {
        result = Some(command(context).await?);
        Ok(())
    })?;
    result.context("interrupted by a signal")
}

/// Starts to connect to every bank's validator with `key`.
pub fn connect_validators(
    context: &TokioContext,
    directory: &BankDirectory,
    key: &SigningKey,
) -> [ValidatorClient; BANK_COUNT] {
    BankId::ALL.map(|bank| {
        let (address, member) =
            (directory.config.get_addresses(bank).validator, directory.get_committee().get_bank(bank));
        ValidatorClient::new(context.child("validator"), key.clone(), address, member.consensus_key)
    })
}

/// Runs `command`, and starts it again whenever the bank's processes have stored new keys or addresses of the bank.
///
/// Such a change ends the command's connections for good, or voids its signatures.
pub fn run_with_current_keys<T>(
    directory: &BankDirectory,
    command: impl AsyncFn(&TokioContext, &BankDirectory) -> Result<T>,
) -> Result<T> {
    let read_keys = |directory: &BankDirectory| {
        let approval_key = directory.secrets.read_approval_key().ok().map(|key| key.get_public_key());
        (directory.get_committee().get_bank(directory.get_bank()).clone(), approval_key)
    };
    let mut directory = directory.clone();
    loop {
        let keys = read_keys(&directory);
        let find_change = || BankDirectory::open(&directory.path).ok().filter(|current| read_keys(current) != keys);
        let wait_for_change = async {
            while find_change().is_none() {
                tokio::time::sleep(KEY_POLL_INTERVAL).await;
            }
        };
        let result = run_command(async |context| {
            tokio::select! {
                result = command(&context, &directory) => Ok(Some(result)),
                () = wait_for_change => Ok(None),
            }
        })?;
        match (result, find_change()) {
            (Some(result @ Ok(_)), _) | (Some(result), None) => return result,
            (_, Some(current)) => directory = current,
            (None, None) => {}
        }
    }
}
