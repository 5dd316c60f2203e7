//! The encrypted copy of a wallet's state that its hosts keep.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit as _, Nonce, aead::Aead as _};
use rand_core::CryptoRng;
use septet_crypto::{DecodeError, encoding::encode_versioned};
use zeroize::Zeroizing;

use crate::{FORMAT_VERSION, Mailbox, MailboxError, OwnerKey, message::pad_content};

/// The sizes of encrypted snapshots. Each nearly fills a size of Oblivious HTTP requests or responses.
pub const SNAPSHOT_SIZES: [usize; 4] = [1_536, 7_680, 15_872, 65_024];
/// The salt and the authentication tag.
const OVERHEAD: usize = SALT_SIZE + 16;
const SALT_SIZE: usize = 32;
/// The size of the largest [`Snapshot::content`], which follows a version byte and its length.
pub const MAX_SNAPSHOT_CONTENT_SIZE: usize = SNAPSHOT_SIZES[SNAPSHOT_SIZES.len() - 1] - OVERHEAD - 5;

/// A wallet's state. A host cannot forge one, but it can return an old one or none.
#[derive(Clone, PartialEq, Eq)]
pub struct Snapshot {
    /// One more than the highest version whose content the wallet has merged. The first version is 1.
    pub version: u64,
    /// The wallet's own encoding.
    pub content: Zeroizing<Vec<u8>>,
}

/// An encrypted [`Snapshot`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedSnapshot {
    /// The version, which the key derivation authenticates.
    pub version: u64,
    /// The salt and the ciphertext, with one of [`SNAPSHOT_SIZES`].
    pub bytes: Vec<u8>,
}

impl OwnerKey {
    fn create_snapshot_cipher(&self, mailbox: &Mailbox, version: u64, salt: &[u8; SALT_SIZE]) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new((&*mailbox.derive_key(self.secret.as_bytes(), "snapshot", &(version, salt))).into())
    }

    /// Encrypts `snapshot` for the owner's `mailbox`.
    pub fn seal_snapshot(
        &self,
        mailbox: &Mailbox,
        snapshot: &Snapshot,
        rng: &mut impl CryptoRng,
    ) -> Result<SealedSnapshot, MailboxError> {
        let content = Zeroizing::new(encode_versioned(FORMAT_VERSION, &*snapshot.content));
        let (size, max_size) = (snapshot.content.len(), MAX_SNAPSHOT_CONTENT_SIZE);
        let plaintext = SNAPSHOT_SIZES.iter().find_map(|size| pad_content("snapshot", &content, size - OVERHEAD).ok());
        let plaintext = plaintext.ok_or(MailboxError::TooLarge { name: "snapshot", size, max_size })?;
        let mut salt = [0; SALT_SIZE];
        rng.fill_bytes(&mut salt);
        let cipher = self.create_snapshot_cipher(mailbox, snapshot.version, &salt);
        let ciphertext = cipher.encrypt(&Nonce::default(), plaintext.as_slice()).expect("the plaintext is short");
        Ok(SealedSnapshot { version: snapshot.version, bytes: [&salt[..], &ciphertext].concat() })
    }

    /// Decrypts a snapshot from the owner's `mailbox`.
    pub fn open_snapshot(&self, mailbox: &Mailbox, sealed: &SealedSnapshot) -> Result<Snapshot, MailboxError> {
        let (salt, ciphertext) = sealed.bytes.split_first_chunk().ok_or(MailboxError::Undecryptable)?;
        let cipher = self.create_snapshot_cipher(mailbox, sealed.version, salt);
        let plaintext = cipher.decrypt(&Nonce::default(), ciphertext).map_err(|_| MailboxError::Undecryptable)?;
        match <(u8, Vec<u8>)>::deserialize(&mut Zeroizing::new(plaintext).as_slice()) {
            Ok((FORMAT_VERSION, content)) => Ok(Snapshot { version: sealed.version, content: content.into() }),
            _ => Err(DecodeError::new("the snapshot has an unknown format version").into()),
        }
    }
}
