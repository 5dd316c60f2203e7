//! Keys that wait beside the installed one until the ledger lists them.

use crate::{SecretName, SecretStore, Seed};
use anyhow::{Context, Result};
use septet_crypto::{PublicKey, SigningKey, hash_value};
use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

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
        // Another process may install a staged key meanwhile. It removes that file last, so it is read first.
        let mut seeds = Self::read_seed_files(&self.get_path(name).with_file_name(""), &self.get_staged_prefix(name))?;
        if seeds.is_empty() || self.get_path(name).exists() {
            seeds.push(self.read_seed(name)?);
        }
        Ok(seeds)
    }

    /// Reads the secret files in `directory` whose names start with `prefix`.
    pub fn read_seed_files(directory: &Path, prefix: &str) -> Result<Vec<Seed>> {
        let mut seeds = Vec::new();
        for entry in fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(prefix) {
                match Self::read_seed_file(&entry.path()) {
                    Err(_) if !entry.path().exists() => {}
                    result => seeds.push(result?),
                }
            }
        }
        Ok(seeds)
    }

    /// Installs the approval key whose public key is `expected`, if it is staged.
    pub fn install_approval_key(&self, expected: &PublicKey) -> Result<()> {
        // `resolution propose approval-key` of releases 0.1.0 and 0.2.0 staged the key under this name.
        let release_path =
            self.get_path(SecretName::Approval).with_file_name(format!("approval-{expected:.16}.pending"));
        if let Ok(seed) = Self::read_seed_file(&release_path) {
            match fs::rename(&release_path, self.get_staged_path(SecretName::Approval, &seed)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result.with_context(|| format!("cannot rename {}", release_path.display()))?,
            }
        }
        let mut seeds = self.list_seeds(SecretName::Approval)?.into_iter();
        let seed = seeds.find(|seed| SigningKey::from_seed(seed).get_public_key() == *expected);
        seed.map_or(Ok(()), |seed| self.install_seed(SecretName::Approval, &seed))
    }

    /// Makes `seed` the key `name` if it is staged. The previous key is lost.
    pub fn install_seed(&self, name: SecretName, seed: &Seed) -> Result<()> {
        let staged_path = self.get_staged_path(name, seed);
        if !staged_path.exists() {
            return Ok(());
        }
        // An interrupted write may have left the previous key. Copies of `seed` can be another process's current write.
        let copy_paths = crate::files::list_temporary_copies(&self.get_path(name))?;
        if self.read_seed(name).is_ok_and(|installed_seed| installed_seed != *seed) {
            copy_paths.iter().try_for_each(|path| remove_key_file(path))?;
        }
        Self::write_seed_file(&self.get_path(name), seed)?;
        remove_key_file(&staged_path)
    }
}

/// Succeeds if another process has removed `path` already.
fn remove_key_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_crypto::BankId;
    use septet_ledger::Role;

    #[test]
    fn removes_temporary_copies_of_the_replaced_key_only() {
        let directory = tempfile::tempdir().unwrap();
        let store = SecretStore::new(directory.path());
        store.generate_keys(BankId::ALL[0], "Bank 1", &mut rand::rng()).unwrap();
        let (path, seed) = (store.get_path(SecretName::Result), Seed::new([1; 32]));
        let copy_paths = [".tmpOld", ".tmpNew"].map(|name| path.with_file_name(name));
        fs::copy(&path, &copy_paths[0]).unwrap();
        // The second round is that of a process that finds the key installed.
        for _ in 0..2 {
            fs::copy(store.stage_seed(SecretName::Result, &seed).unwrap(), &copy_paths[1]).unwrap();
            store.install_seed(SecretName::Result, &seed).unwrap();
            assert_eq!(copy_paths.each_ref().map(|path| path.exists()), [false, true]);
        }
    }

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
