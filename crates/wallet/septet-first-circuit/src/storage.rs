//! The encrypted wallet file and its lock.
//!
//! Every save replaces the file atomically, so a reader needs no lock and a crash leaves the old or the new content.
//! A symbolic link to the file is followed and kept. A hard link keeps the old content, like any other copy.

use crate::{Result, WalletError, account::NETWORK_FILE_NAME, migration};
use anyhow::{Context, anyhow};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use septet_config::files;
use septet_crypto::{PassphraseKey, SealedBytes, decode, encoding};
use septet_ledger::{CommitteeChain, CommitteeEpoch, NetworkFile};
use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Read as _};
use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use zeroize::Zeroizing;

const FORMAT_VERSION: u8 = 5;
const WALLET_FILE_NAME: &str = "wallet.bin";
const ENCRYPTION_DOMAIN: &str = "septet/wallet-file/v1";
/// The length of the version, the salt and the nonce, which is random in every save.
const HEADER_BYTES: u64 = 41;
/// Long enough for another process to finish an ordinary sync or payment.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the wallet file's path without symbolic links, so that all names of one file share its lock and its saves.
fn find_wallet_file(directory: &Path) -> Result<PathBuf> {
    let path = directory.join(WALLET_FILE_NAME);
    match path.canonicalize() {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            match path.ancestors().find(|path| path.is_symlink() && !path.exists()) {
                Some(link) => Err(anyhow!("{} is a symbolic link whose target is missing", link.display()).into()),
                None => Err(WalletError::NotFound(directory.to_owned())),
            }
        }
        result => Ok(result.with_context(|| format!("cannot access {}", path.display()))?),
    }
}

/// Returns the start of the file, which identifies one save, or `None` if there is no file.
fn read_header(path: &Path) -> Result<Option<Vec<u8>>> {
    let mut header = Vec::new();
    match File::open(path).and_then(|file| file.take(HEADER_BYTES).read_to_end(&mut header)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => Ok(result.map(|_| Some(header)).with_context(|| format!("cannot read {}", path.display()))?),
    }
}

fn decrypt_file<T: BorshDeserialize>(path: &Path, passphrase: &str) -> Result<(PassphraseKey, T)> {
    let describe_damage = || format!("{} is damaged; restore the wallet from its seed phrase", path.display());
    let bytes = files::read_file(path)?;
    let outdated_version = bytes.first().copied().filter(|version| migration::OUTDATED_VERSIONS.contains(version));
    let version = outdated_version.unwrap_or(FORMAT_VERSION);
    let sealed: SealedBytes = encoding::decode_versioned(version, &bytes).with_context(describe_damage)?;
    let opened = sealed.open(ENCRYPTION_DOMAIN, passphrase);
    let (key, plaintext) = opened.ok_or_else(|| WalletError::WrongPassphrase(path.to_owned()))?;
    let plaintext = migration::upgrade_content(version, plaintext).with_context(describe_damage)?;
    Ok((key, decode(&plaintext).with_context(describe_damage)?))
}

/// Reads the content without taking the lock.
pub(crate) fn read_content<T: BorshDeserialize>(directory: &Path, passphrase: &str) -> Result<T> {
    Ok(decrypt_file(&find_wallet_file(directory)?, passphrase)?.1)
}

fn acquire_lock(directory: &Path, timeout: Duration) -> Result<File> {
    let path = directory.join("wallet.lock");
    let describe_failure = || format!("cannot lock {}", path.display());
    let file = File::create(&path)
        .with_context(|| format!("cannot write to the wallet's directory {}", directory.display()))?;
    let start = Instant::now();
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if start.elapsed() < timeout => std::thread::sleep(Duration::from_millis(20)),
            Err(TryLockError::WouldBlock) => return Err(WalletError::InUse(directory.to_owned())),
            result => return Ok(result.map(|()| file).with_context(describe_failure)?),
        }
    }
}

/// The locked wallet file.
struct WalletFile {
    path: PathBuf,
    /// The result of [`read_header`] after the last open or save.
    expected_header: Mutex<Option<Vec<u8>>>,
    key: PassphraseKey,
    /// A committee epoch and the time of a restart that the network file is known to have.
    saved_chain_end: Mutex<(CommitteeEpoch, u64)>,
    _lock: File,
}

/// Exclusive access to a wallet's directory.
pub(crate) struct Storage {
    pub directory: PathBuf,
    /// `None` if saves are discarded.
    file: Option<WalletFile>,
}

impl Storage {
    /// Locks a directory that has no wallet yet. The wallet exists from the first [`Self::save`].
    pub fn create(directory: &Path, passphrase: &str) -> Result<Self> {
        if passphrase.is_empty() {
            return Err(WalletError::from_invalid_input("the passphrase is empty"));
        }
        if let Err(error @ WalletError::Storage(_)) = find_wallet_file(directory) {
            return Err(error);
        }
        files::create_private_directory(directory)?;
        let lock = acquire_lock(directory, LOCK_TIMEOUT)?;
        match find_wallet_file(directory) {
            Ok(_) => Err(WalletError::AlreadyExists(directory.to_owned())),
            Err(WalletError::NotFound(directory)) => {
                let key = PassphraseKey::generate(passphrase, &mut rand::rng());
                let path = directory.join(WALLET_FILE_NAME);
                Ok(Self {
                    directory,
                    file: Some(WalletFile {
                        path,
                        expected_header: Mutex::new(None),
                        key,
                        saved_chain_end: Mutex::default(),
                        _lock: lock,
                    }),
                })
            }
            Err(error) => Err(error),
        }
    }

    /// Returns a storage that discards its saves, for a copy of a wallet that never pays.
    pub fn create_volatile(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), file: None }
    }

    pub fn open<T: BorshDeserialize>(directory: &Path, passphrase: &str) -> Result<(Self, T)> {
        let path = find_wallet_file(directory)?;
        let lock = acquire_lock(path.parent().unwrap_or(directory), LOCK_TIMEOUT)?;
        let expected_header = Mutex::new(read_header(&path)?);
        let (key, content) = decrypt_file(&path, passphrase)?;
        let file = Some(WalletFile { path, expected_header, key, saved_chain_end: Mutex::default(), _lock: lock });
        Ok((Self { directory: directory.to_owned(), file }, content))
    }

    /// Deletes the wallet file, and then releases the lock.
    pub fn delete_file(self) -> Result<()> {
        let Some(WalletFile { path, .. }) = &self.file else { return Ok(()) };
        Ok(std::fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))?)
    }

    /// Adds the changes of `committees` that the network file lacks. It reads the file again, to keep a user's edits.
    pub fn save_committees(&self, committees: &CommitteeChain) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let chain_end = (committees.get_newest().get_epoch(), committees.get_restart_time_ms());
        let mut saved_chain_end = file.saved_chain_end.lock();
        if *saved_chain_end != chain_end {
            let path = self.directory.join(NETWORK_FILE_NAME);
            let mut network: NetworkFile = files::read_json(&path)?;
            if network.apply_changes(committees).with_context(|| format!("cannot update {}", path.display()))? {
                files::write_json(&path, &network)?;
            }
            *saved_chain_end = chain_end;
        }
        Ok(())
    }

    /// Replaces the content durably.
    pub fn save(&self, content: &impl BorshSerialize) -> Result<()> {
        self.file.as_ref().map_or(Ok(()), |file| file.replace_content(content))
    }
}

impl WalletFile {
    /// Fails if a program that ignores the lock, such as a sync client, has changed the file.
    fn replace_content(&self, content: &impl BorshSerialize) -> Result<()> {
        // A buffer that never grows leaves no copy of the seed behind.
        let mut plaintext =
            Zeroizing::new(Vec::with_capacity(borsh::object_length(content).context("cannot encode the wallet")?));
        content.serialize(&mut *plaintext).context("cannot encode the wallet")?;
        let sealed = self.key.seal_bytes(ENCRYPTION_DOMAIN, &plaintext, &mut rand::rng());
        let bytes = encoding::encode_versioned(FORMAT_VERSION, &sealed);
        let mut expected_header = self.expected_header.lock();
        if read_header(&self.path)? != *expected_header {
            let path = self.path.display();
            return Err(anyhow!(
                "another program replaced or removed {path} while the wallet was open; repeat the command"
            )
            .into());
        }
        let previous_owner = self.path.metadata().ok().map(|metadata| (metadata.uid(), metadata.gid()));
        files::write_private_file(&self.path, &bytes)?;
        *expected_header = Some(bytes[..HEADER_BYTES as usize].to_vec());
        // A command under `sudo` must not take the file from its owner. No other user can change the owner.
        previous_owner.map(|(user, group)| std::os::unix::fs::chown(&self.path, Some(user), Some(group)));
        Ok(())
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

    #[test]
    fn saves_and_locks_through_a_symbolic_link() {
        let root = tempfile::tempdir().unwrap();
        let [target, alias] = ["target", "alias"].map(|name| root.path().join(name));
        Storage::create(&target, "x").unwrap().save(&1u8).unwrap();
        std::fs::create_dir(&alias).unwrap();
        std::os::unix::fs::symlink(target.join(WALLET_FILE_NAME), alias.join(WALLET_FILE_NAME)).unwrap();
        let (storage, _) = Storage::open::<u8>(&alias, "x").unwrap();
        storage.save(&2u8).unwrap();
        assert_eq!(read_content::<u8>(&target, "x").unwrap(), 2);
        assert!(matches!(acquire_lock(&target, Duration::ZERO), Err(WalletError::InUse(_))));
        drop(storage);

        // The target is on a medium that is not mounted.
        std::fs::remove_dir_all(&target).unwrap();
        let message = Storage::create(&alias, "x").err().unwrap().to_string();
        assert!(message.contains("symbolic link whose target is missing"), "{message}");
    }

    #[test]
    fn keeps_a_file_that_another_program_has_written() {
        let root = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| root.path().join(name));
        let storage = Storage::create(&original, "x").unwrap();
        storage.save(&1u8).unwrap();
        std::fs::create_dir(&copy).unwrap();
        std::fs::hard_link(original.join(WALLET_FILE_NAME), copy.join(WALLET_FILE_NAME)).unwrap();
        Storage::open::<u8>(&copy, "x").unwrap().0.save(&2u8).unwrap();
        assert_eq!(read_content::<u8>(&original, "x").unwrap(), 1);

        std::fs::copy(copy.join(WALLET_FILE_NAME), original.join(WALLET_FILE_NAME)).unwrap();
        let message = storage.save(&3u8).unwrap_err().to_string();
        assert!(message.contains("another program replaced"), "{message}");
        assert_eq!(read_content::<u8>(&original, "x").unwrap(), 2);
    }
}
