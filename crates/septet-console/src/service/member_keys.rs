//! Installs the console's staged keys once the ledger lists them.

use anyhow::Context as _;
use septet_config::{BankDirectory, SecretName};
use septet_crypto::SigningKey;
use septet_escrow::ResultSecretKey;

use super::{Console, results::SHARES_EXTENSION};
use crate::{ErrorCode, Result, storage::Storage};

/// Installs the committee's result key if it is staged. The results are then collected again, under that key.
pub(super) fn install_result_key(directory: &BankDirectory, storage: &Storage) -> anyhow::Result<()> {
    let secrets = &directory.secrets;
    let expected = directory.get_committee().get_bank(directory.get_bank()).result_key;
    let mut seeds = secrets.list_seeds(SecretName::Result)?.into_iter();
    let seed = seeds
        .find(|seed| ResultSecretKey::from_seed(seed).get_public_key() == expected)
        .context("this machine lacks the result key that the committee lists; restore it with `septet key restore`")?;
    if seed != secrets.read_seed(SecretName::Result)? {
        secrets.preserve_storage_seed()?;
        storage.remove_result_files(SHARES_EXTENSION)?;
    }
    secrets.install_seed(SecretName::Result, &seed)
}

impl Console {
    /// Reads the approval key for each use, so that a replaced key needs no restart.
    pub(super) fn read_approval_key(&self) -> Result<SigningKey> {
        let expected = self.approval_keys.lock()[self.bank.to_index()];
        self.directory.secrets.install_approval_key(&expected)?.ok_or_else(|| {
            ErrorCode::Conflict
                .with_message("the bank's approval key file does not match its approval key on the ledger")
        })
    }
}
