//! Encryption at rest, under a key that derives from the operator's first result key.

use anyhow::{Context as _, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::{
    KeyInit as _, XChaCha20Poly1305,
    aead::{Aead as _, Payload},
};
use septet_config::Seed;
use septet_crypto::{Digest, decode, encode, hash_value};
use zeroize::Zeroizing;

use super::database::DatabaseKey;

const FORMAT_VERSION: u8 = 1;
const NONCE_SIZE: usize = 24;

pub(crate) struct StorageKey {
    cipher: XChaCha20Poly1305,
    hashing_key: Zeroizing<[u8; 32]>,
    pub(super) database_key: DatabaseKey,
}

impl StorageKey {
    pub fn derive(result_seed: &Seed) -> Self {
        let derive_key = |domain| Zeroizing::new(hash_value(domain, &**result_seed).0);
        Self {
            cipher: XChaCha20Poly1305::new((&*derive_key("septet/console/encryption-key/v1")).into()),
            hashing_key: derive_key("septet/console/hashing-key/v1"),
            database_key: derive_key("septet/console/database-key/v1"),
        }
    }

    /// Returns a hash of `value` that cannot be used to guess `value` without the key.
    pub fn hash_value(&self, domain: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Digest {
        hash_value(domain, &(&*self.hashing_key, value))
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
        let ciphertext = self.cipher.encrypt(&nonce.into(), Payload { msg: plaintext, aad: context.as_bytes() });
        Ok([&[FORMAT_VERSION][..], &nonce, &ciphertext.map_err(|_| anyhow!("cannot encrypt {context}"))?].concat())
    }

    /// Decrypts the output of [`StorageKey::seal`].
    fn open(&self, context: &str, sealed: &[u8]) -> anyhow::Result<Zeroizing<Vec<u8>>> {
        let (&[version, nonce @ ..], ciphertext) =
            sealed.split_first_chunk::<{ 1 + NONCE_SIZE }>().with_context(|| format!("{context} is truncated"))?;
        ensure!(version == FORMAT_VERSION, "{context} has format version {version}, expected {FORMAT_VERSION}");
        let plaintext = self.cipher.decrypt(&nonce.into(), Payload { msg: ciphertext, aad: context.as_bytes() });
        plaintext
            .map(Zeroizing::new)
            .map_err(|_| anyhow!("{context} is corrupt or was encrypted under another result key"))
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
