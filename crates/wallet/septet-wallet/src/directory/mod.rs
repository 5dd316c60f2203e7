//! The files of a wallet's directory, and its lock.
//!
//! The seed file is written once, and last, so a directory holds a wallet exactly if it has that file. If the file is a
//! symbolic link, the lock and the records are beside its target, so all names of one wallet share them. A target with
//! another name can share its directory with other wallets, so that name precedes theirs.

mod lock;

pub(crate) use lock::Lock;

use crate::profile::Seed;
use crate::records::{Records, Write};
use crate::{Profile, Result, WalletError, import};
use anyhow::{Context as _, anyhow};
use borsh::BorshSerialize as _;
use septet_config::files;
use septet_crypto::{PassphraseKey, SealedBytes, decode, encoding};
use septet_first_circuit::FILE_VERSIONS;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt as _, chown};
use std::path::{Path, PathBuf};
use std::time::Duration;
use zeroize::Zeroizing;

/// The file with the seed, which the passphrase encrypts.
pub const SEED_FILE_NAME: &str = "wallet.bin";
/// The file that every process locks before it changes the wallet.
pub const LOCK_FILE_NAME: &str = "wallet.lock";
/// The database with the balance, the history and the unfinished work.
pub const RECORDS_FILE_NAME: &str = "records.sqlite";
pub(crate) const NETWORK_FILE_NAME: &str = "network.json";
pub(crate) const SETTINGS_FILE_NAME: &str = "connection.json";

/// Earlier releases refuse this version. Their files, of versions 2 to 5, hold the whole wallet.
const FORMAT_VERSION: u8 = 6;
const ENCRYPTION_DOMAIN: &str = "septet/wallet-file/v1";
const RECORDS_KEY_PURPOSE: &str = "wallet-records";
/// Long enough for another process to finish an ordinary sync or payment.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// Where the files of one wallet are.
#[derive(Clone)]
pub(crate) struct Directory {
    /// The directory that the user has named.
    pub path: PathBuf,
    /// The seed file, without symbolic links.
    seed_path: PathBuf,
}

fn remove_file_if_present(path: &Path) -> anyhow::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot delete {}", path.display())),
    }
}

/// Returns whether `key` does not authenticate the database at `path`, which exists.
fn has_other_key(path: &Path, key: &[u8; 32]) -> bool {
    let read_schema = || {
        let connection = septet_database::open_encrypted(path, key)?;
        anyhow::Ok(connection.pragma_query_value(None, "schema_version", |row| row.get::<_, i64>(0))?)
    };
    read_schema().is_err_and(|error| septet_database::is_key_mismatch(&error))
}

impl Directory {
    /// Finds the wallet in `path`.
    pub fn find(path: &Path) -> Result<Self> {
        let link_path = path.join(SEED_FILE_NAME);
        match link_path.canonicalize() {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                match link_path.ancestors().find(|path| path.is_symlink() && !path.exists()) {
                    Some(link) => Err(anyhow!("{} is a symbolic link whose target is missing", link.display()).into()),
                    None => Err(WalletError::NotFound(path.to_owned())),
                }
            }
            result => {
                let seed_path = result.with_context(|| format!("cannot access {}", link_path.display()))?;
                Ok(Self { path: path.to_owned(), seed_path })
            }
        }
    }

    /// Creates and locks a directory that has no wallet yet.
    pub fn create(path: &Path) -> Result<(Self, Lock)> {
        if let Err(error @ WalletError::Storage(_)) = Self::find(path) {
            return Err(error);
        }
        files::create_private_directory(path)?;
        let directory = Self { path: path.to_owned(), seed_path: path.join(SEED_FILE_NAME) };
        let lock = directory.acquire_lock()?;
        match Self::find(path) {
            Ok(_) => Err(WalletError::AlreadyExists(path.to_owned())),
            Err(WalletError::NotFound(_)) => Ok((directory, lock)),
            Err(error) => Err(error),
        }
    }

    pub fn acquire_lock(&self) -> Result<Lock> {
        self.acquire_lock_within(LOCK_TIMEOUT)
    }

    fn acquire_lock_within(&self, timeout: Duration) -> Result<Lock> {
        let lock = Lock::acquire(&self.get_file_path(LOCK_FILE_NAME), self.get_records_path(), timeout);
        let lock = lock.with_context(|| format!("cannot write to the wallet's directory {}", self.path.display()))?;
        lock.ok_or_else(|| WalletError::InUse(self.path.clone()))
    }

    fn get_file_path(&self, name: &str) -> PathBuf {
        if self.seed_path.ends_with(SEED_FILE_NAME) {
            self.seed_path.with_file_name(name)
        } else {
            self.seed_path.with_added_extension(name)
        }
    }

    fn get_records_path(&self) -> PathBuf {
        self.get_file_path(RECORDS_FILE_NAME)
    }

    /// Returns the path of the wallet's records if they still have the name of version 0.4.0, which had no prefix.
    fn find_unprefixed_records(&self, key: &[u8; 32]) -> anyhow::Result<Option<PathBuf>> {
        let path = self.seed_path.with_file_name(RECORDS_FILE_NAME);
        Ok((!self.has_records()? && path.exists() && !has_other_key(&path, key)).then_some(path))
    }

    /// Gives such records their prefix. They are closed first, so that their log is empty.
    fn rename_unprefixed_records(&self, key: &[u8; 32]) -> Result<()> {
        let Some(path) = self.find_unprefixed_records(key)? else { return Ok(()) };
        let _lock = Self { seed_path: path.with_file_name(SEED_FILE_NAME), ..self.clone() }.acquire_lock()?;
        let rename = || {
            septet_database::close_database(septet_database::open_encrypted(&path, key)?)?;
            fs::rename(&path, self.get_records_path())?;
            anyhow::Ok(fs::File::open(path.parent().unwrap_or(&self.path))?.sync_all()?)
        };
        Ok(rename().with_context(|| format!("cannot rename {}", path.display()))?)
    }

    /// Returns the seed. For the file of an earlier version, it also returns the records that replace the rest of it.
    pub fn read_seed(&self, passphrase: &str) -> Result<(Seed, Option<Vec<Write>>)> {
        let path = &self.seed_path;
        let describe_damage = || format!("{} is damaged; restore the wallet from its seed phrase", path.display());
        let bytes = files::read_file(path)?;
        let earlier_version = bytes.first().copied().filter(|version| FILE_VERSIONS.contains(version));
        let version = earlier_version.unwrap_or(FORMAT_VERSION);
        let sealed: SealedBytes = encoding::decode_versioned(version, &bytes).with_context(describe_damage)?;
        let opened = sealed.open(ENCRYPTION_DOMAIN, passphrase);
        let (_, plaintext) = opened.ok_or_else(|| WalletError::WrongPassphrase(path.clone()))?;
        let content = match earlier_version {
            Some(version) => {
                import::decode_earlier_file(version, &plaintext).map(|(seed, writes)| (seed, Some(writes)))
            }
            None => decode(&plaintext).map(|seed| (seed, None)),
        };
        Ok(content.with_context(describe_damage)?)
    }

    /// Replaces the wallet file of an earlier version with a seed file and the records `writes`.
    pub fn convert_wallet(&self, lock: &Lock, passphrase: &str, profile: &Profile, writes: Vec<Write>) -> Result<()> {
        let metadata =
            self.seed_path.metadata().with_context(|| format!("cannot access {}", self.seed_path.display()))?;
        let records_path = self.get_records_path();
        if self.has_records()? && has_other_key(&records_path, &profile.derive_file_key(RECORDS_KEY_PURPOSE)) {
            let message = "is damaged or belongs to another wallet; run `septet wallet sync` with that wallet, or move";
            return Err(anyhow!("{} {message} the file away", records_path.display()).into());
        }
        self.write_wallet(lock, passphrase, profile, writes)?;
        // A command under `sudo` must not take the files from their owner. No other user can change the owner.
        for path in [&records_path, &self.seed_path] {
            chown(path, Some(metadata.uid()), Some(metadata.gid())).ok();
        }
        Ok(())
    }

    /// Replaces any records with `writes`, and then writes the seed file. An interruption leaves the earlier seed file,
    /// or none, and the records count only beside a seed file of this format.
    pub fn write_wallet(&self, _: &Lock, passphrase: &str, profile: &Profile, writes: Vec<Write>) -> Result<()> {
        self.delete_records()?;
        Records::create_file(&self.get_records_path(), &profile.derive_file_key(RECORDS_KEY_PURPOSE), writes)?;
        // A buffer that never grows leaves no copy of the seed behind.
        let length = borsh::object_length(profile.get_seed()).context("cannot encode the seed")?;
        let mut plaintext = Zeroizing::new(Vec::with_capacity(length));
        profile.get_seed().serialize(&mut *plaintext).context("cannot encode the seed")?;
        let rng = &mut rand::rng();
        let sealed = PassphraseKey::generate(passphrase, rng).seal_bytes(ENCRYPTION_DOMAIN, &plaintext, rng);
        Ok(files::write_private_file(&self.seed_path, &encoding::encode_versioned(FORMAT_VERSION, &sealed))?)
    }

    /// Opens the records for the holder of the lock. If they are missing, it creates empty ones, which start a restore.
    pub fn open_writer(&self, _: &Lock, profile: &Profile) -> Result<Records> {
        let (path, key) = (self.get_records_path(), profile.derive_file_key(RECORDS_KEY_PURPOSE));
        self.rename_unprefixed_records(&key)?;
        if !self.has_records()? {
            self.delete_records()?;
            Records::create_file(&path, &key, Vec::new())?;
        }
        Ok(Records::open_writer(&path, &key)?)
    }

    pub fn open_reader(&self, profile: &Profile) -> Result<Records> {
        let key = profile.derive_file_key(RECORDS_KEY_PURPOSE);
        match self.find_unprefixed_records(&key)? {
            Some(path) => Ok(Records::open_reader(&path, &key)?),
            None if self.has_records()? => Ok(Records::open_reader(&self.get_records_path(), &key)?),
            None => Ok(Records::default()),
        }
    }

    /// Writes a closed copy of the current records to the new file `path`.
    pub fn copy_records(&self, profile: &Profile, path: &Path) -> anyhow::Result<()> {
        let key = profile.derive_file_key(RECORDS_KEY_PURPOSE);
        septet_database::copy_database(&septet_database::open_encrypted(&self.get_records_path(), &key)?, path, &key)
    }

    fn has_records(&self) -> anyhow::Result<bool> {
        let path = self.get_records_path();
        path.try_exists().with_context(|| format!("cannot access {}", path.display()))
    }

    fn delete_records(&self) -> anyhow::Result<()> {
        let to_path = |suffix| self.get_file_path(&format!("{RECORDS_FILE_NAME}{suffix}"));
        ["", "-wal", "-shm"].into_iter().try_for_each(|suffix| remove_file_if_present(&to_path(suffix)))
    }

    /// Deletes the seed file and the closed records, so that the directory can take another wallet.
    pub fn delete_wallet(&self, _: &Lock) -> Result<()> {
        remove_file_if_present(&self.seed_path)?;
        Ok(self.delete_records()?)
    }
}

#[cfg(test)]
mod tests;
