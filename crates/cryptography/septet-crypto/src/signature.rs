//! Ed25519 signatures over domain-separated digests.

use crate::memo::{MemoTable, truncate_to_hash};
use crate::{DecodeError, Digest, hash_value};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{
    Signer,
    hazmat::{ExpandedSecretKey, raw_sign},
};
use rand_core::CryptoRng;
use std::{cell::RefCell, cmp::Ordering, fmt, io};
use zeroize::Zeroizing;

/// An Ed25519 secret key, zeroized on drop.
#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    /// Creates the key whose RFC 8032 private key is `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(seed))
    }

    /// Generates a random key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(seed.as_mut());
        Self::from_seed(&seed)
    }

    /// Returns the secret RFC 8032 private key.
    pub fn expose_seed(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// Returns the key that verifies this key's signatures.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key())
    }

    /// Signs the 32 bytes of `digest`, whose hash domain states what the signature means.
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.0.sign(&digest.0).to_bytes())
    }

    /// Like [`Self::sign`], but each `salt` gives another signature, by which holders of one key can be told apart.
    ///
    /// The nonce still derives from the secret key and `digest`, so `salt` need be neither secret nor unique.
    pub fn sign_with_salt(&self, digest: &Digest, salt: &[u8; 32]) -> Signature {
        let mut key = ExpandedSecretKey::from(self.0.as_bytes());
        key.hash_prefix = hash_value("septet/salted-nonce-prefix/v1", &(&key.hash_prefix, salt)).0;
        Signature(raw_sign::<sha2::Sha512>(&key, &digest.0, &self.0.verifying_key()).to_bytes())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SigningKey").field("public_key", &self.get_public_key()).finish_non_exhaustive()
    }
}

/// An Ed25519 public key of prime order, kept decompressed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PublicKey(ed25519_dalek::VerifyingKey);

impl PublicKey {
    /// Decodes a compressed key.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, DecodeError> {
        ed25519_dalek::VerifyingKey::from_bytes(bytes)
            .ok()
            .filter(|key| !key.is_weak() && key.to_edwards().is_torsion_free())
            .map(Self)
            .ok_or_else(|| DecodeError::new("public key is not an Ed25519 point of prime order"))
    }

    /// Returns the compressed key.
    pub fn as_bytes(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// Returns whether `signature` signs `digest`, under the strict, cofactorless rules that every bank applies.
    #[must_use]
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        self.0.verify_strict(&digest.0, &ed25519_dalek::Signature::from_bytes(&signature.0)).is_ok()
    }

    /// Like [`Self::verify`], for a signature that arrives many times, as that of a checkpoint does with each of its entries.
    pub fn verify_recurring(&self, digest: &Digest, signature: &Signature) -> bool {
        type Results = MemoTable<([u8; 32], Digest, Signature), bool, 2_048>;
        thread_local! {
            static RECENT_RESULTS: RefCell<Results> = const { RefCell::new(MemoTable::new()) };
        }
        let (key_hash, key) = (truncate_to_hash(&signature.0), (*self.as_bytes(), *digest, *signature));
        RECENT_RESULTS
            .with_borrow_mut(|results| results.get_or_compute(key_hash, key, || self.verify(digest, signature)))
    }
}

impl Ord for PublicKey {
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_bytes().cmp(other.as_bytes())
    }
}

impl PartialOrd for PublicKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl BorshSerialize for PublicKey {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for PublicKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::from_bytes(&BorshDeserialize::deserialize_reader(reader)?)?)
    }
}

crate::impl_hex_format!(PublicKey);

/// An Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

crate::impl_hex_format!(Signature);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verifies_only_the_signed_digest_under_the_signing_key() {
        let key = SigningKey::from_seed(&[1; 32]);
        let signature = key.sign(&Digest([2; 32]));
        assert!(key.get_public_key().verify(&Digest([2; 32]), &signature));
        assert!(!key.get_public_key().verify(&Digest([3; 32]), &signature));
        assert!(!SigningKey::from_seed(&[4; 32]).get_public_key().verify(&Digest([2; 32]), &signature));
    }

    #[test]
    fn derives_a_salted_nonce_from_the_key_the_digest_and_the_salt() {
        let compute_nonce_point = |[seed, digest, salt]: [u8; 3]| {
            let (key, digest) = (SigningKey::from_seed(&[seed; 32]), Digest([digest; 32]));
            let signature = key.sign_with_salt(&digest, &[salt; 32]);
            assert!(key.get_public_key().verify(&digest, &signature));
            signature.0[..32].to_vec()
        };
        let points = [[1, 1, 1], [2, 1, 1], [1, 2, 1], [1, 1, 2]].map(compute_nonce_point);
        assert_eq!(std::collections::BTreeSet::from_iter(&points).len(), 4);
        assert_eq!(compute_nonce_point([1, 1, 1]), points[0]);
    }

    #[test]
    fn rejects_identity_public_key() {
        let mut identity = [0; 32];
        identity[0] = 1;
        assert!(PublicKey::from_bytes(&identity).is_err());
    }
}
