//! The custodian's decryption keys. During a replacement it has more than one.

use crate::{SecretName, SecretStore, Seed, secrets::VERSION_1_HEADER};
use anyhow::{Context, Result};
use septet_escrow::DecryptionKey;
use septet_ledger::Role;
use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

/// The file `decryption.key`, which is generation 0, or `decryption-<generation>.key`.
#[derive(Clone, Debug)]
pub struct DecryptionKeyFile {
    /// Orders a bank's keys by age.
    pub generation: u64,
    /// The secret file.
    pub path: PathBuf,
    /// Its key.
    pub key: DecryptionKey,
}

impl DecryptionKeyFile {
    /// Overwrites the key and removes the file.
    ///
    /// The new content is a valid random key, so after a crash or an error the file is listed and destroyed again.
    pub fn destroy(&self) -> Result<()> {
        for path in crate::files::list_temporary_copies(&self.path)? {
            Self { path, ..self.clone() }.destroy_with_sync(File::sync_all)?;
        }
        self.destroy_with_sync(File::sync_all)
    }

    fn destroy_with_sync(&self, sync_file: impl FnOnce(&File) -> io::Result<()>) -> Result<()> {
        let overwrite_and_remove = || -> io::Result<()> {
            fs::set_permissions(&self.path, Permissions::from_mode(0o600))?;
            let mut file = File::options().write(true).open(&self.path)?;
            let seed = SecretStore::generate_seed(&mut rand::rng());
            // The size stays, because a power loss could keep the new content with the old size.
            let content = if SecretStore::lacks_checksum(&self.path) {
                [VERSION_1_HEADER, seed.as_slice()].concat()
            } else {
                SecretStore::encode_seed(&seed).to_vec()
            };
            file.write_all(&content)?;
            sync_file(&file)?;
            fs::remove_file(&self.path)
        };
        overwrite_and_remove().with_context(|| format!("cannot destroy {}", self.path.display()))
    }
}

fn parse_generation(path: &Path) -> Option<u64> {
    match path.file_name()?.to_str()?.strip_prefix("decryption")?.strip_suffix(".key")? {
        "" => Some(0),
        suffix => suffix.strip_prefix('-')?.parse().ok(),
    }
}

impl SecretStore {
    /// Reads every decryption key, oldest first.
    pub fn list_decryption_keys(&self) -> Result<Vec<DecryptionKeyFile>> {
        let directory = self.get_role_directory(Role::Custodian);
        let mut files = Vec::new();
        for entry in fs::read_dir(&directory).with_context(|| format!("cannot list {}", directory.display()))? {
            let path = entry?.path();
            if let Some(generation) = parse_generation(&path) {
                let key = DecryptionKey::from_seed(&*Self::read_seed_file(&path)?);
                files.push(DecryptionKeyFile { generation, path, key });
            }
        }
        files.sort_by_key(|file| file.generation);
        Ok(files)
    }

    /// Stores the key of `seed` as the newest generation.
    ///
    /// The generation is at least the Unix time in seconds, so it also exceeds that of a lost key that is restored later.
    pub fn add_decryption_key(&self, seed: &Seed) -> Result<DecryptionKeyFile> {
        let last_generation = self.list_decryption_keys()?.last().map_or(0, |file| file.generation);
        let generation = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().max(last_generation + 1);
        let path = self.get_path(SecretName::Decryption).with_file_name(format!("decryption-{generation}.key"));
        Self::write_seed_file(&path, seed)?;
        Ok(DecryptionKeyFile { generation, path, key: DecryptionKey::from_seed(seed) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tempfile::TempDir;

    const SEED: [u8; 32] = [7; 32];

    fn create_store_with_key() -> (TempDir, SecretStore, DecryptionKeyFile) {
        let directory = tempfile::tempdir().unwrap();
        let store = SecretStore::new(directory.path());
        crate::files::create_private_directory(&store.get_role_directory(Role::Custodian)).unwrap();
        let file = store.add_decryption_key(&Seed::new(SEED)).unwrap();
        (directory, store, file)
    }

    /// Returns a hard link, which shows the content and mode of `file` after its removal.
    fn create_link(file: &DecryptionKeyFile) -> PathBuf {
        let link_path = file.path.with_file_name("link");
        fs::hard_link(&file.path, &link_path).unwrap();
        link_path
    }

    #[test]
    fn destroys_read_only_key_file() {
        let (_directory, _, file) = create_store_with_key();
        let link_path = create_link(&file);
        fs::set_permissions(&file.path, Permissions::from_mode(0o400)).unwrap();

        file.destroy().unwrap();
        assert!(!file.path.exists());
        assert!(fs::read(&link_path).unwrap().windows(8).all(|window| *window != SEED[..8]));
        // Root can write to a read-only file, so under root only this assertion detects a missing mode change.
        assert!(!fs::metadata(&link_path).unwrap().permissions().readonly());
    }

    #[test]
    fn lists_keys_after_power_loss_reverts_a_removal() {
        let (_directory, store, file) = create_store_with_key();
        let link_path = create_link(&file);
        file.destroy().unwrap();
        fs::rename(link_path, &file.path).unwrap();

        let remaining_file = store.list_decryption_keys().unwrap().pop().unwrap();
        assert_ne!(remaining_file.key.get_encryption_key(), file.key.get_encryption_key());
    }

    #[test]
    fn keeps_file_for_a_retry_after_a_failed_sync() {
        let (_directory, store, file) = create_store_with_key();
        file.destroy_with_sync(|_| Err(io::Error::other("injected failure"))).unwrap_err();

        store.list_decryption_keys().unwrap().pop().expect("no file remains for a retry").destroy().unwrap();
        assert!(!file.path.exists());
    }

    #[test]
    fn orders_restored_key_before_the_key_generated_after_its_loss() {
        let (_directory, store, new_file) = create_store_with_key();
        let old_generation = UNIX_EPOCH.elapsed().unwrap().as_secs() - 3_600;
        let restored_path = new_file.path.with_file_name(format!("decryption-{old_generation}.key"));
        SecretStore::write_seed_file(&restored_path, &Seed::new([8; 32])).unwrap();

        let paths = Vec::from_iter(store.list_decryption_keys().unwrap().into_iter().map(|file| file.path));
        assert_eq!(paths, [restored_path, new_file.path]);
    }
}
