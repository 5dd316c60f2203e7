//! Finds a changed bit in the approval and decryption keys of 0.1.0 and 0.2.0, whose files have no checksum.

use crate::commands::resolution::fetch_parameters;
use anyhow::Result;
use septet_config::{BankDirectory, SecretName, SecretStore};
use septet_crypto::SigningKey;
use septet_evidence::fetch_key_state;
use septet_ledger::Role;
use septet_process::BankConnection;
use std::{path::PathBuf, time::Duration};

/// A backup must also work while the bank is down.
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

fn query_ledger<T>(
    directory: &BankDirectory,
    role: Role,
    query: impl AsyncFnOnce(&BankConnection) -> Result<T>,
) -> Result<T> {
    BankConnection::run(directory, role, async |connection| {
        tokio::time::timeout(QUERY_TIMEOUT, query(&connection)).await?
    })
}

/// Returns the approval key's file if it has no checksum, and no key of this machine is the ledger's.
pub fn find_damaged_approval_key(directory: &BankDirectory) -> Result<Option<PathBuf>> {
    let path = directory.secrets.get_path(SecretName::Approval);
    if !SecretStore::lacks_checksum(&path) {
        return Ok(None);
    }
    let parameters =
        query_ledger(directory, Role::Console, async |connection| fetch_parameters(directory, connection).await)?;
    let expected = parameters.approval_keys[directory.get_bank().to_index()];
    let seeds = directory.secrets.list_seeds(SecretName::Approval)?;
    Ok(seeds.iter().all(|seed| SigningKey::from_seed(seed).get_public_key() != expected).then_some(path))
}

/// Returns a decryption key's file without a checksum that the ledger does not list, if a listed key is missing.
pub fn find_damaged_decryption_key(directory: &BankDirectory) -> Result<Option<PathBuf>> {
    let files = directory.secrets.list_decryption_keys().unwrap_or_default();
    let mut candidates = files.iter().filter(|file| SecretStore::lacks_checksum(&file.path)).peekable();
    if candidates.peek().is_none() {
        return Ok(None);
    }
    let fetch = async |connection: &BankConnection| fetch_key_state(&connection.validator, &directory.committees).await;
    let state = query_ledger(directory, Role::Custodian, fetch)?.key_state;
    let listed_keys =
        Vec::from_iter(super::status::list_required_keys(&state, directory.get_bank()).map(|(.., key)| key));
    // Once a newer key exists, the backup serves its proposal, and the ledger no longer tells an outdated key from a damaged one.
    let is_being_replaced = files.last().is_some_and(|file| !SecretStore::lacks_checksum(&file.path));
    let is_complete = listed_keys.iter().all(|key| files.iter().any(|file| file.key.get_encryption_key() == *key));
    let unlisted = candidates.find(|file| !listed_keys.contains(&file.key.get_encryption_key()));
    Ok(unlisted.filter(|_| !is_complete && !is_being_replaced).map(|file| file.path.clone()))
}
