//! The checks whose failure a restart cannot fix.

use crate::{ProcessId, parameters::verify_proof_parameters};
use anyhow::{Result, ensure};
use septet_config::{BankDirectory, SecretName, files};
use septet_http::TlsIdentity;
use septet_ledger::Role;
use std::{
    io::{self, ErrorKind},
    path::Path,
};

/// The context of an error in a bank's settings, keys or parameters, which the operator must correct.
#[derive(Debug, thiserror::Error)]
#[error("configuration error")]
pub struct ConfigurationError;

impl ConfigurationError {
    /// `EX_CONFIG` of `sysexits.h`. The systemd unit does not restart a process that exits with it.
    pub const EXIT_CODE: u8 = 78;
}

/// Adds [`ConfigurationError`] to `error`, unless its cause is an I/O failure that may be transient.
pub fn classify_configuration_error(error: anyhow::Error) -> anyhow::Error {
    let permanent_kinds =
        [ErrorKind::NotFound, ErrorKind::PermissionDenied, ErrorKind::IsADirectory, ErrorKind::NotADirectory];
    match error.root_cause().downcast_ref::<io::Error>() {
        Some(cause) if !permanent_kinds.contains(&cause.kind()) => error,
        _ => error.context(ConfigurationError),
    }
}

/// Like [`BankDirectory::open`], but invalid settings are a [`ConfigurationError`].
pub fn load_configuration(path: &Path) -> Result<BankDirectory> {
    BankDirectory::open(path).map_err(classify_configuration_error)
}

/// Fails with a [`ConfigurationError`] unless `directory` has valid keys, parameters and TLS files for `process`.
pub fn check_configuration(directory: &BankDirectory, process: ProcessId) -> Result<()> {
    check_process_files(directory, process).map_err(classify_configuration_error)
}

fn check_process_files(directory: &BankDirectory, process: ProcessId) -> Result<()> {
    let ProcessId { role, worker_index, .. } = process;
    ensure!(ProcessId::list(directory).contains(&process), "bank.toml has no {role} with worker index {worker_index}");
    directory.find_membership(role)?;
    match role {
        Role::Validator | Role::Worker => verify_proof_parameters(directory)?,
        Role::Custodian => ensure!(
            !directory.secrets.list_decryption_keys()?.is_empty(),
            "{} has no decryption key; `septet key restore` restores it",
            directory.path.display()
        ),
        Role::Console => {
            directory.secrets.list_seeds(SecretName::Result)?;
            directory.secrets.list_seeds(SecretName::Approval)?;
        }
    }
    if let Some(tls) = directory.config.get_tls_config(role, worker_index) {
        files::check_private_file(&tls.private_key)?;
        TlsIdentity::load(&tls.certificate, &tls.private_key)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classifies_a_missing_file_but_not_a_full_disk_as_configuration_error() {
        let classify_kind =
            |kind| classify_configuration_error(anyhow::Error::from(io::Error::from(kind)).context("cannot read"));
        assert!(classify_kind(ErrorKind::NotFound).is::<ConfigurationError>());
        assert!(!classify_kind(ErrorKind::StorageFull).is::<ConfigurationError>());
    }
}
