//! Keys that wait beside the installed one until the ledger lists them.

use crate::{SecretName, SecretStore, Seed};
use anyhow::{Context, Result};
use septet_crypto::{PublicKey, SigningKey, hash_value};
use std::{fs, io::ErrorKind, path::PathBuf};

impl SecretStore {
    /// Returns the start of the file names of the staged keys of `name`, as in `signing.pending-`.
    fn get_staged_prefix(&self, name: SecretName) -> String {
        self.get_path(name).with_extension("pending-").file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    fn get_staged_path(&self, name: SecretName, seed: &Seed) -> PathBuf {
        let id = hash_value("septet/staged-key/v1", &**seed);
        self.get_path(name).with_file_name(format!("{}{id:.16}.key", self.get_staged_prefix(name)))
    }

    /// Stores `seed` as a possible successor of the key `name`, and returns its file.
    pub fn stage_seed(&self, name: SecretName, seed: &Seed) -> Result<PathBuf> {
        let path = self.get_staged_path(name, seed);
        Self::write_seed_file(&path, seed).map(|()| path)
    }

    /// Returns the staged seeds of `name`, followed by the installed one.
    pub fn list_seeds(&self, name: SecretName) -> Result<Vec<Seed>> {
        let directory = self.get_path(name).with_file_name("");
        let prefix = self.get_staged_prefix(name);
        let mut seeds = Vec::new();
        // Another process may install a staged key meanwhile. It removes that file last, so it is read first.
        for entry in fs::read_dir(&directory).with_context(|| format!("cannot list {}", directory.display()))? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(&prefix) {
                match Self::read_seed_file(&entry.path()) {
                    Err(_) if !entry.path().exists() => {}
                    result => seeds.push(result?),
                }
            }
        }
        if seeds.is_empty() || self.get_path(name).exists() {
            seeds.push(self.read_seed(name)?);
        }
        Ok(seeds)
    }

    /// Returns the approval key whose public key is `expected`, after installing it if it is staged.
    pub fn install_approval_key(&self, expected: &PublicKey) -> Result<Option<SigningKey>> {
        let mut seeds = self.list_seeds(SecretName::Approval)?.into_iter();
        let seed = seeds.find(|seed| SigningKey::from_seed(seed).get_public_key() == *expected);
        seed.map(|seed| self.install_seed(SecretName::Approval, &seed).map(|()| SigningKey::from_seed(&seed)))
            .transpose()
    }

    fn get_storage_seed_path(&self) -> PathBuf {
        self.get_path(SecretName::Result).with_file_name("storage.key")
    }

    /// Reads the seed that encrypts the console's disk, which is that of the operator's first result key.
    pub fn read_storage_seed(&self) -> Result<Seed> {
        let path = self.get_storage_seed_path();
        if path.try_exists()? { Self::read_seed_file(&path) } else { self.read_seed(SecretName::Result) }
    }

    /// Gives the storage seed its own file, so that the result key can be replaced.
    pub fn preserve_storage_seed(&self) -> Result<()> {
        Self::write_seed_file(&self.get_storage_seed_path(), &self.read_storage_seed()?)
    }

    /// Makes `seed` the key `name` if it is staged. The previous key is lost.
    pub fn install_seed(&self, name: SecretName, seed: &Seed) -> Result<()> {
        let staged_path = self.get_staged_path(name, seed);
        if !staged_path.exists() {
            return Ok(());
        }
        Self::write_seed_file(&self.get_path(name), seed)?;
        match fs::remove_file(&staged_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot remove {}", staged_path.display())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_crypto::BankId;
    use septet_ledger::Role;

    #[test]
    fn installs_one_staged_key_and_keeps_the_others() {
        let directory = tempfile::tempdir().unwrap();
        let store = SecretStore::new(directory.path());
        store.generate_keys(BankId::ALL[0], "Bank 1", &mut rand::rng()).unwrap();
        let name = SecretName::Link(Role::Console);
        let [first, second] = [1, 2].map(|byte| Seed::new([byte; 32]));
        store.stage_seed(name, &first).unwrap();
        store.stage_seed(name, &second).unwrap();
        assert_eq!([name, SecretName::Approval].map(|name| store.list_seeds(name).unwrap().len()), [3, 1]);

        store.install_seed(name, &first).unwrap();
        assert_eq!(store.list_seeds(name).unwrap(), [second, first]);
    }
}
