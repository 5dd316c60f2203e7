//! Mailboxes, their owners' keys, and the key derivation that all ciphertexts share.

use borsh::{BorshDeserialize, BorshSerialize};
use hkdf::Hkdf;
use septet_crypto::{LedgerId, encode, hash_value, impl_hex_format};
use sha2::Sha256;
use x25519_dalek::{PublicKey, SharedSecret, StaticSecret};
use zeroize::Zeroizing;

use crate::{MailboxError, truncate_digest};

/// The name under which a host stores a mailbox. It differs at each host.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct MailboxId(pub [u8; 16]);

impl_hex_format!(MailboxId);

/// The mailbox of one address at one host.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Mailbox {
    /// The ledger whose directory lists the host.
    pub ledger_id: LedgerId,
    /// The host's name in that directory.
    pub host: String,
    /// The X25519 key of the owner's address.
    pub encryption_key: [u8; 32],
}

impl Mailbox {
    /// Returns the id that a payer names to the host.
    pub fn compute_id(&self) -> MailboxId {
        MailboxId(truncate_digest(hash_value("septet/mailbox-id/v1", self)))
    }

    /// Derives 32 bytes from `secret` that are specific to this mailbox, `label` and `context`.
    pub(crate) fn derive_key(
        &self,
        secret: &[u8; 32],
        label: &str,
        context: &impl BorshSerialize,
    ) -> Zeroizing<[u8; 32]> {
        let mut key = Zeroizing::new([0; 32]);
        let hkdf = Hkdf::<Sha256>::new(Some(b"septet/mailbox/v1"), secret);
        hkdf.expand(&encode(&(label, self, context)), key.as_mut()).expect("the output is one block");
        key
    }
}

pub(crate) fn compute_shared_secret(secret: &StaticSecret, public_key: [u8; 32]) -> Result<SharedSecret, MailboxError> {
    let shared_secret = secret.diffie_hellman(&public_key.into());
    if shared_secret.was_contributory() { Ok(shared_secret) } else { Err(MailboxError::WeakKey) }
}

/// The decryption key of an address, which alone can read its mailboxes.
#[derive(Clone)]
pub struct OwnerKey {
    pub(crate) secret: StaticSecret,
    encryption_key: [u8; 32],
}

impl OwnerKey {
    /// Wraps the X25519 secret key of an address.
    pub fn new(decryption_key: &[u8; 32]) -> Self {
        let secret = StaticSecret::from(*decryption_key);
        Self { encryption_key: PublicKey::from(&secret).to_bytes(), secret }
    }

    /// Returns the `encryption_key` of the address.
    pub fn get_encryption_key(&self) -> &[u8; 32] {
        &self.encryption_key
    }

    /// Returns the owner's mailbox at the host with the name `host`.
    pub fn to_mailbox(&self, ledger_id: LedgerId, host: &str) -> Mailbox {
        Mailbox { ledger_id, host: host.to_owned(), encryption_key: self.encryption_key }
    }
}
