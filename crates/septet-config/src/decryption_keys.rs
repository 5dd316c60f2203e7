//! The custodian's decryption keys. During a replacement it has more than one.

use crate::{SecretName, SecretStore, Seed};
use anyhow::{Context, Result};
use septet_escrow::DecryptionKey;
use septet_ledger::Role;
use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

/// The file `decryption.key`, which is generation 0, or `decryption-<generation>.key`.
#[derive(Clone, Debug)]
pub struct DecryptionKeyFile {
    /// Orders a bank's keys by age.
    pub generation: u32,
    /// The secret file.
    pub path: PathBuf,
    /// Its key.
    pub key: DecryptionKey,
}

impl DecryptionKeyFile {
    /// Removes the file and overwrites its content, in this order so that a crash leaves no invalid key file.
    pub fn destroy(&self) -> Result<()> {
        let remove_and_overwrite = || -> io::Result<()> {
            fs::set_permissions(&self.path, Permissions::from_mode(0o600))?;
            let mut file = File::options().write(true).open(&self.path)?;
            fs::remove_file(&self.path)?;
            File::open(self.path.with_file_name("."))?.sync_all()?;
            file.write_all(&vec![0; file.metadata()?.len() as usize])?;
            file.sync_all()
        };
        remove_and_overwrite().with_context(|| format!("cannot destroy {}", self.path.display()))
    }
}

fn parse_generation(path: &Path) -> Option<u32> {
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
    pub fn add_decryption_key(&self, seed: &Seed) -> Result<DecryptionKeyFile> {
        let generation = self.list_decryption_keys()?.last().map_or(0, |file| file.generation) + 1;
        let path = self.get_path(SecretName::Decryption).with_file_name(format!("decryption-{generation}.key"));
        Self::write_seed_file(&path, seed)?;
        Ok(DecryptionKeyFile { generation, path, key: DecryptionKey::from_seed(seed) })
    }
}
