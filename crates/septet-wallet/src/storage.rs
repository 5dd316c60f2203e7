//! The encrypted wallet file and its lock.
//!
//! Every save replaces the file atomically, so a reader needs no lock and a crash leaves the old or the new content.

use crate::{Result, WalletError};
use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_config::files;
use septet_crypto::{PassphraseKey, SealedBytes, decode, encoding};
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use zeroize::Zeroizing;

const FORMAT_VERSION: u8 = 2;
const WALLET_FILE_NAME: &str = "wallet.bin";
const ENCRYPTION_DOMAIN: &str = "septet/wallet-file/v1";
/// Long enough for another process to finish an ordinary sync or payment.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

fn find_wallet_file(directory: &Path) -> Result<PathBuf> {
    let path = directory.join(WALLET_FILE_NAME);
    let is_present = path.try_exists().with_context(|| format!("cannot access {}", path.display()))?;
    if is_present { Ok(path) } else { Err(WalletError::NotFound(directory.to_owned())) }
}

fn decrypt_file<T: BorshDeserialize>(path: &Path, passphrase: &str) -> Result<(PassphraseKey, T)> {
    let describe_damage = || format!("{} is damaged; restore the wallet from its seed phrase", path.display());
    let sealed: SealedBytes =
        encoding::decode_versioned(FORMAT_VERSION, &files::read_file(path)?).with_context(describe_damage)?;
    let opened = sealed.open(ENCRYPTION_DOMAIN, passphrase);
    let (key, plaintext) = opened.ok_or_else(|| WalletError::WrongPassphrase(path.to_owned()))?;
    Ok((key, decode(&plaintext).with_context(describe_damage)?))
}

/// Reads the content without taking the lock.
pub(crate) fn read_content<T: BorshDeserialize>(directory: &Path, passphrase: &str) -> Result<T> {
    Ok(decrypt_file(&find_wallet_file(directory)?, passphrase)?.1)
}

fn acquire_lock(directory: &Path, timeout: Duration) -> Result<File> {
    let path = directory.join("wallet.lock");
    let describe_failure = || format!("cannot lock {}", path.display());
    let (file, start) = (File::create(&path).with_context(describe_failure)?, Instant::now());
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if start.elapsed() < timeout => std::thread::sleep(Duration::from_millis(20)),
            Err(TryLockError::WouldBlock) => return Err(WalletError::InUse(directory.to_owned())),
            result => return Ok(result.map(|()| file).with_context(describe_failure)?),
        }
    }
}

/// Exclusive access to a wallet's directory.
pub(crate) struct Storage {
    pub directory: PathBuf,
    key: PassphraseKey,
    _lock: File,
}

impl Storage {
    /// Locks a directory that has no wallet yet. The wallet exists from the first [`Self::save`].
    pub fn create(directory: &Path, passphrase: &str) -> Result<Self> {
        if passphrase.is_empty() {
            return Err(WalletError::from_invalid_input("the passphrase is empty"));
        }
        files::create_private_directory(directory)?;
        let lock = acquire_lock(directory, LOCK_TIMEOUT)?;
        match find_wallet_file(directory) {
            Ok(_) => Err(WalletError::AlreadyExists(directory.to_owned())),
            Err(WalletError::NotFound(directory)) => {
                Ok(Self { directory, key: PassphraseKey::generate(passphrase, &mut rand::rng()), _lock: lock })
            }
            Err(error) => Err(error),
        }
    }

    pub fn open<T: BorshDeserialize>(directory: &Path, passphrase: &str) -> Result<(Self, T)> {
        let path = find_wallet_file(directory)?;
        let lock = acquire_lock(directory, LOCK_TIMEOUT)?;
        let (key, content) = decrypt_file(&path, passphrase)?;
        Ok((Self { directory: directory.to_owned(), key, _lock: lock }, content))
    }

    /// Deletes the wallet file, and then releases the lock.
    pub fn delete_file(self) -> Result<()> {
        let path = self.directory.join(WALLET_FILE_NAME);
        Ok(std::fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?)
    }

    /// Replaces the content durably.
    pub fn save(&self, content: &impl BorshSerialize) -> Result<()> {
        // A buffer that never grows leaves no copy of the seed behind.
        let mut plaintext =
            Zeroizing::new(Vec::with_capacity(borsh::object_length(content).context("cannot encode the wallet")?));
        content.serialize(&mut *plaintext).context("cannot encode the wallet")?;
        let sealed = self.key.seal_bytes(ENCRYPTION_DOMAIN, &plaintext, &mut rand::rng());
        let bytes = encoding::encode_versioned(FORMAT_VERSION, &sealed);
        Ok(files::write_private_file(&self.directory.join(WALLET_FILE_NAME), &bytes)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn protects_the_content_from_readers_writers_and_damage() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, path) = (directory.path(), directory.path().join(WALLET_FILE_NAME));
        assert!(matches!(read_content::<String>(directory, "x"), Err(WalletError::NotFound(_))));
        let storage = Storage::create(directory, "caf\u{e9}").unwrap();
        storage.save(&"secret content").unwrap();
        assert_eq!(read_content::<String>(directory, "cafe\u{301}").unwrap(), "secret content");
        assert!(matches!(read_content::<String>(directory, "cafe"), Err(WalletError::WrongPassphrase(_))));
        assert!(matches!(acquire_lock(directory, Duration::ZERO), Err(WalletError::InUse(_))));
        drop(storage);
        assert!(matches!(Storage::create(directory, "x"), Err(WalletError::AlreadyExists(_))));

        let mut bytes = std::fs::read(&path).unwrap();
        assert!(!String::from_utf8_lossy(&bytes).contains("secret"));
        bytes[50] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        assert!(read_content::<String>(directory, "caf\u{e9}").is_err());
    }
}
