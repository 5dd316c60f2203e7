//! Encryption of files under a passphrase, with Argon2id and XChaCha20-Poly1305.

use argon2::{Algorithm, Argon2, Params, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use rand_core::CryptoRng;
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

const ARGON2_MEMORY_KIB: u32 = 19 * 1024;
const ARGON2_PASS_COUNT: u32 = 2;

/// A key derived from a passphrase. Deriving is slow, so one key seals many versions of a file.
pub struct PassphraseKey {
    salt: [u8; 16],
    cipher: XChaCha20Poly1305,
}

impl PassphraseKey {
    /// Derives a key with a random salt.
    pub fn generate(passphrase: &str, rng: &mut impl CryptoRng) -> Self {
        let mut salt = [0; 16];
        rng.fill_bytes(&mut salt);
        Self::derive(passphrase, salt)
    }

    fn derive(passphrase: &str, salt: [u8; 16]) -> Self {
        // Keyboards differ in how they compose accented letters.
        let passphrase = Zeroizing::new(passphrase.nfkd().collect::<String>());
        let parameters =
            Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, 1, None).expect("the parameters are in range");
        let mut key = Zeroizing::new([0; 32]);
        Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
            .hash_password_into(passphrase.as_bytes(), &salt, key.as_mut())
            .expect("the lengths are in range");
        Self { salt, cipher: XChaCha20Poly1305::new((&*key).into()) }
    }

    /// Encrypts `plaintext`. `domain` names the kind of file, and is authenticated.
    pub fn seal_bytes(&self, domain: &'static str, plaintext: &[u8], rng: &mut impl CryptoRng) -> SealedBytes {
        let mut nonce = [0; 24];
        rng.fill_bytes(&mut nonce);
        let ciphertext = self.cipher.encrypt(&nonce.into(), Payload { msg: plaintext, aad: domain.as_bytes() });
        SealedBytes { salt: self.salt, nonce, ciphertext: ciphertext.expect("the plaintext is below 256 GiB") }
    }
}

/// Bytes encrypted under a passphrase. The version of the file that holds them fixes the Argon2id parameters.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SealedBytes {
    salt: [u8; 16],
    nonce: [u8; 24],
    ciphertext: Vec<u8>,
}

impl SealedBytes {
    /// Returns the key and the plaintext, or `None` if the passphrase or domain is wrong, or the bytes are damaged.
    pub fn open(&self, domain: &'static str, passphrase: &str) -> Option<(PassphraseKey, Zeroizing<Vec<u8>>)> {
        let key = PassphraseKey::derive(passphrase, self.salt);
        let plaintext =
            key.cipher.decrypt(&self.nonce.into(), Payload { msg: &self.ciphertext, aad: domain.as_bytes() });
        Some((key, Zeroizing::new(plaintext.ok()?)))
    }
}
