//! Encryption at rest, under keys that derive from the bank's result key.

use std::path::Path;

use anyhow::{Context as _, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::{
    KeyInit as _, XChaCha20Poly1305,
    aead::{Aead as _, Payload},
};
use septet_config::{SecretName, SecretStore, Seed};
use septet_crypto::{Digest, decode, encode, hash_value};
use septet_ledger::Role;
use septet_process::ConfigurationError;
use zeroize::Zeroizing;

use super::database::{DatabaseKey, open_existing};

const FORMAT_VERSION: u8 = 1;
const NONCE_SIZE: usize = 24;
/// The hashing key of the operator's first result key. It never changes, because the ledger has ids that derive from it.
const HASHING_KEY_FILE_NAME: &str = "hashing.key";
/// Starts the name of the encryption key of each replaced result key, which opens the earlier anchors on the ledger.
const ANCHOR_KEY_PREFIX: &str = "anchor-";
/// Starts the name of the hashing key of each other replaced result key.
const FALLBACK_KEY_PREFIX: &str = "hashing-";

pub(crate) struct StorageKey {
    encryption_key: Seed,
    former_encryption_keys: Vec<Seed>,
    hashing_key: Seed,
    /// The hashing keys of the other result keys. A console uses one while the first result key is lost.
    fallback_hashing_keys: Vec<Seed>,
    pub(super) database_key: DatabaseKey,
}

fn create_cipher(key: &Seed) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new((&**key).into())
}

/// Lists the database keys of the installed result key and then of the staged ones.
///
/// The installed one comes first, because only it can apply a write-ahead log that a crash has left.
pub(super) fn list_database_keys(secrets: &SecretStore) -> anyhow::Result<Vec<DatabaseKey>> {
    Ok(secrets.list_seeds(SecretName::Result)?.iter().rev().map(|seed| StorageKey::derive(seed).database_key).collect())
}

/// Returns the one of `keys` that opens the database at `path`, or else the first, with which the caller then fails.
pub(super) fn select_database_key<'a>(path: &Path, keys: &'a [DatabaseKey]) -> &'a DatabaseKey {
    keys.iter().find(|key| keys.len() == 1 || open_existing(path, key).is_ok()).unwrap_or(&keys[0])
}

impl StorageKey {
    pub(super) fn derive(result_seed: &Seed) -> Self {
        let derive_key = |domain| Zeroizing::new(hash_value(domain, &**result_seed).0);
        Self {
            encryption_key: derive_key("septet/console/encryption-key/v1"),
            former_encryption_keys: Vec::new(),
            hashing_key: derive_key("septet/console/hashing-key/v1"),
            fallback_hashing_keys: Vec::new(),
            database_key: derive_key("septet/console/database-key/v1"),
        }
    }

    /// Returns the keys of the installed result key, with those that [`Self::save_ledger_keys`] has kept.
    pub(super) fn read(secrets: &SecretStore) -> anyhow::Result<Self> {
        let mut key = Self::derive(&secrets.read_seed(SecretName::Result)?);
        let read_keys = |prefix| SecretStore::read_seed_files(&secrets.get_role_directory(Role::Console), prefix);
        key.former_encryption_keys = read_keys(ANCHOR_KEY_PREFIX)?;
        key.fallback_hashing_keys = read_keys(FALLBACK_KEY_PREFIX)?;
        key.fallback_hashing_keys.push(key.hashing_key.clone());
        match read_keys(HASHING_KEY_FILE_NAME)?.pop() {
            Some(hashing_key) => key.hashing_key = hashing_key,
            // An anchor key is saved only after that file.
            None if !key.former_encryption_keys.is_empty() => {
                let error = anyhow!(
                    "{} is missing; restore it with `septet key restore`. If no backup has it, move {ANCHOR_KEY_PREFIX}*.key \
                     away, and replace the result key before the console starts",
                    secrets.get_role_directory(Role::Console).join(HASHING_KEY_FILE_NAME).display()
                );
                return Err(error.context(ConfigurationError));
            }
            None => {}
        }
        key.fallback_hashing_keys.retain(|fallback_key| *fallback_key != key.hashing_key);
        Ok(key)
    }

    /// Saves the keys that the bank's ledger entries need after the result key is gone. They open no database or share.
    pub(super) fn save_ledger_keys(&self, secrets: &SecretStore) -> anyhow::Result<()> {
        let directory = secrets.get_role_directory(Role::Console);
        let id = hash_value("septet/console/anchor-key-id/v1", &*self.encryption_key);
        SecretStore::write_seed_file(&directory.join(HASHING_KEY_FILE_NAME), &self.hashing_key)?;
        for key in &self.fallback_hashing_keys {
            let id = hash_value("septet/console/hashing-key-id/v1", &**key);
            SecretStore::write_seed_file(&directory.join(format!("{FALLBACK_KEY_PREFIX}{id:.16}.key")), key)?;
        }
        SecretStore::write_seed_file(&directory.join(format!("{ANCHOR_KEY_PREFIX}{id:.16}.key")), &self.encryption_key)
    }

    /// Gives a checksum to the ledger keys that release 0.2.0 has saved. No public key shows a changed bit in them.
    pub fn add_checksums(secrets: &SecretStore) -> anyhow::Result<()> {
        for path in SecretStore::list_key_files(&secrets.get_role_directory(Role::Console))? {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let prefixes = [HASHING_KEY_FILE_NAME, FALLBACK_KEY_PREFIX, ANCHOR_KEY_PREFIX];
            if prefixes.iter().any(|prefix| name.starts_with(prefix)) && SecretStore::lacks_checksum(&path) {
                SecretStore::write_seed_file(&path, &SecretStore::read_seed_file(&path)?)?;
            }
        }
        Ok(())
    }

    /// Returns how many result keys this operator has replaced while it had them.
    pub fn count_former_keys(&self) -> usize {
        self.former_encryption_keys.len()
    }

    /// Returns a hash of `value` that cannot be used to guess `value` without the key.
    pub fn hash_value(&self, domain: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Digest {
        hash_value(domain, &(&*self.hashing_key, value))
    }

    /// Lists the result of [`Self::hash_value`], and then the hash of `value` under each fallback key.
    pub fn list_hashes(&self, domain: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Vec<Digest> {
        let keys = [&self.hashing_key].into_iter().chain(&self.fallback_hashing_keys);
        keys.map(|key| hash_value(domain, &(&**key, value))).collect()
    }

    /// Like [`StorageKey::seal`], for the encoding of `value`.
    pub fn seal_value(&self, context: &str, value: &impl BorshSerialize) -> anyhow::Result<Vec<u8>> {
        self.seal(context, &Zeroizing::new(encode(value)))
    }

    /// Decrypts the output of [`StorageKey::seal_value`].
    pub fn open_value<T: BorshDeserialize>(&self, context: &str, sealed: &[u8]) -> anyhow::Result<T> {
        Ok(decode(&self.open(context, sealed)?)?)
    }

    /// Encrypts `plaintext` and binds it to `context`, so that it cannot be moved to another file.
    fn seal(&self, context: &str, plaintext: &[u8]) -> anyhow::Result<Vec<u8>> {
        let nonce: [u8; NONCE_SIZE] = rand::random();
        let ciphertext = create_cipher(&self.encryption_key)
            .encrypt(&nonce.into(), Payload { msg: plaintext, aad: context.as_bytes() });
        Ok([&[FORMAT_VERSION][..], &nonce, &ciphertext.map_err(|_| anyhow!("cannot encrypt {context}"))?].concat())
    }

    /// Decrypts the output of [`StorageKey::seal`].
    fn open(&self, context: &str, sealed: &[u8]) -> anyhow::Result<Zeroizing<Vec<u8>>> {
        let (&[version, nonce @ ..], ciphertext) =
            sealed.split_first_chunk::<{ 1 + NONCE_SIZE }>().with_context(|| format!("{context} is truncated"))?;
        ensure!(version == FORMAT_VERSION, "{context} has format version {version}, expected {FORMAT_VERSION}");
        let decrypt =
            |key| create_cipher(key).decrypt(&nonce.into(), Payload { msg: ciphertext, aad: context.as_bytes() }).ok();
        let plaintext = [&self.encryption_key].into_iter().chain(&self.former_encryption_keys).find_map(decrypt);
        plaintext
            .map(Zeroizing::new)
            .with_context(|| format!("{context} is corrupt or was encrypted under another result key"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_only_with_same_key_and_context() {
        let key = StorageKey::derive(&Seed::new([1; 32]));
        let sealed = key.seal("first", b"plaintext").unwrap();
        assert_eq!(*key.open("first", &sealed).unwrap(), b"plaintext");
        assert!(key.open("second", &sealed).is_err());
        assert!(key.open("first", &sealed[..10]).is_err());
        assert!(StorageKey::derive(&Seed::new([2; 32])).open("first", &sealed).is_err());
    }
}
