//! How a request proves that it comes from the owner of a mailbox.

use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use septet_crypto::{LedgerId, SigningKey, hash_value};
use septet_ledger::HostEntry;
use subtle::ConstantTimeEq as _;
use x25519_dalek::{SharedSecret, StaticSecret};
use zeroize::Zeroizing;

use crate::{Mailbox, MailboxError, MailboxId, OwnerCommand, OwnerKey, mailbox::compute_shared_secret};

/// A command with the proof that its sender has the decryption key of `encryption_key`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnerRequest {
    /// The key of the owner's address.
    pub encryption_key: [u8; 32],
    /// The sender's estimate of the host's Unix time.
    pub time_ms: u64,
    /// A random value. A host accepts each pair of `time_ms` and `nonce` once.
    pub nonce: [u8; 16],
    /// The command.
    pub command: OwnerCommand,
    /// Authenticates all other fields, the ledger and the host. Only the owner and the host can compute it.
    pub authenticator: [u8; 32],
}

impl OwnerRequest {
    fn compute_authenticator(&self, mailbox: &Mailbox, shared_secret: &SharedSecret) -> [u8; 32] {
        let digest = hash_value("septet/mailbox-request/v1", &(self.time_ms, self.nonce, &self.command));
        *mailbox.derive_key(shared_secret.as_bytes(), "request", &digest)
    }
}

impl OwnerKey {
    /// Returns a request that only `host` accepts, only once, and only around its Unix time `time_ms`.
    pub fn authenticate_command(
        &self,
        ledger_id: LedgerId,
        host: &HostEntry,
        command: OwnerCommand,
        time_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Result<OwnerRequest, MailboxError> {
        let host_key = ed25519_dalek::VerifyingKey::from_bytes(host.signing_key.as_bytes());
        let host_key = host_key.expect("a decoded public key is a point").to_montgomery().to_bytes();
        let shared_secret = compute_shared_secret(&self.secret, host_key)?;
        let encryption_key = *self.get_encryption_key();
        let mut request = OwnerRequest { encryption_key, time_ms, nonce: [0; 16], command, authenticator: [0; 32] };
        rng.fill_bytes(&mut request.nonce);
        request.authenticator = request.compute_authenticator(&self.to_mailbox(ledger_id, &host.name), &shared_secret);
        Ok(request)
    }
}

/// The key with which a host authenticates owners: the X25519 form of its signing key.
pub struct HostKey {
    ledger_id: LedgerId,
    name: String,
    secret: StaticSecret,
}

impl HostKey {
    /// Returns the key of the host with `name`, whose directory entry has the public key of `signing_key`.
    pub fn new(ledger_id: LedgerId, name: String, signing_key: &SigningKey) -> Self {
        let scalar = Zeroizing::new(ed25519_dalek::SigningKey::from_bytes(signing_key.expose_seed()).to_scalar_bytes());
        Self { ledger_id, name, secret: StaticSecret::from(*scalar) }
    }

    /// Returns the mailbox whose owner made `request` for this host, if any did. The caller checks that it is fresh.
    pub fn authenticate_request(&self, request: &OwnerRequest) -> Option<MailboxId> {
        let encryption_key = request.encryption_key;
        let mailbox = Mailbox { ledger_id: self.ledger_id, host: self.name.clone(), encryption_key };
        let expected =
            request.compute_authenticator(&mailbox, &compute_shared_secret(&self.secret, encryption_key).ok()?);
        bool::from(expected.ct_eq(&request.authenticator)).then(|| mailbox.compute_id())
    }
}
