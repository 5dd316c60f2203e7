//! Encryption of share chunks to an order's recipient, and of claims to a withdrawal's paying bank.
//!
//! This is HPKE (RFC 9180) in base mode with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and ChaCha20-Poly1305. A court
//! also signs its batches of orders with its key, by Ed25519 with the same scalar.

use crate::SignedShareChunk;
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{
    VerifyingKey,
    hazmat::{ExpandedSecretKey, raw_sign},
};
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable, aead::ChaCha20Poly1305, kdf::HkdfSha256};
use rand::CryptoRng;
use septet_crypto::{DecodeError, Digest, PublicKey, Signature, decode, encode, hash_value};
use std::{fmt, io};
use zeroize::Zeroizing;

type Kem = hpke::kem::X25519HkdfSha256;

const CHUNK_INFO: &[u8] = b"septet/sealed-chunk/v1";
const RECORD_INFO: &[u8] = b"septet/sealed-entries/v1";
const CLAIM_INFO: &[u8] = b"septet/sealed-claim/v1";

/// The bytes that [`ResultPublicKey::seal_claim`] adds to its plaintext: the encapsulated key and the authenticator.
pub const SEALING_OVERHEAD: usize = 32 + 16;

/// The ledger entries of an order or of its targets, encrypted to the order's recipient.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SealedRecord(SealedChunk);

/// The secret with which a bank's console or a court opens the shares of an order.
#[derive(Clone)]
pub struct ResultSecretKey(<Kem as hpke::Kem>::PrivateKey);

impl ResultSecretKey {
    /// Derives the key from a uniformly random `seed`, with HPKE's `DeriveKeyPair`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Kem::derive_keypair(seed).0)
    }

    /// Returns the key by which an order names this recipient.
    pub fn get_public_key(&self) -> ResultPublicKey {
        ResultPublicKey(Kem::sk_to_pk(&self.0).to_bytes().into())
    }

    /// Signs `digest` with the Ed25519 key that has this key's scalar.
    pub fn sign(&self, digest: &Digest) -> ResultSignature {
        let mut bytes = Zeroizing::new([0; 64]);
        self.0.write_exact(&mut bytes[..32]);
        let nonce_prefix = Zeroizing::new(hash_value("septet/result-nonce-prefix/v1", &*bytes).0);
        bytes[32..].copy_from_slice(&*nonce_prefix);
        let secret_key = ExpandedSecretKey::from_bytes(&bytes);
        let key = VerifyingKey::from(&secret_key);
        ResultSignature {
            key: PublicKey::from_bytes(key.as_bytes()).expect("a clamped scalar gives a point of prime order"),
            signature: Signature(raw_sign::<sha2::Sha512>(&secret_key, &digest.0, &key).to_bytes()),
        }
    }

    /// Decrypts and decodes `sealed`. The result is not yet verified.
    pub fn open_chunk(&self, sealed: &SealedChunk) -> Result<SignedShareChunk, OpenError> {
        self.open_value(CHUNK_INFO, sealed)
    }

    /// Decrypts and decodes the output of [`ResultPublicKey::seal_record`]. The result is not yet verified.
    pub fn open_record<T: BorshDeserialize>(&self, sealed: &SealedRecord) -> Result<T, OpenError> {
        self.open_value(RECORD_INFO, &sealed.0)
    }

    /// Decrypts and decodes the output of [`ResultPublicKey::seal_claim`].
    pub fn open_claim<T: BorshDeserialize>(&self, sealed: &[u8]) -> Result<T, OpenError> {
        let (&encapsulated_key, ciphertext) = sealed.split_first_chunk().ok_or(OpenError)?;
        self.open_value(CLAIM_INFO, &SealedChunk { encapsulated_key, ciphertext: ciphertext.into() })
    }

    fn open_value<T: BorshDeserialize>(&self, info: &[u8], sealed: &SealedChunk) -> Result<T, OpenError> {
        let encapsulated_key = Deserializable::from_bytes(&sealed.encapsulated_key).map_err(|_| OpenError)?;
        let open = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, Kem>;
        let plaintext = open(&OpModeR::Base, &self.0, &encapsulated_key, info, &sealed.ciphertext, &[]);
        decode(&plaintext.map_err(|_| OpenError)?).map_err(|_| OpenError)
    }
}

impl fmt::Debug for ResultSecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ResultSecretKey").field("public_key", &self.get_public_key()).finish_non_exhaustive()
    }
}

/// A recipient's X25519 public key. Decoding rejects points of small order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct ResultPublicKey([u8; 32]);

impl ResultPublicKey {
    /// Encrypts `chunk` so that only this recipient can read it.
    pub fn seal_chunk(&self, chunk: &SignedShareChunk, rng: &mut impl CryptoRng) -> SealedChunk {
        self.seal_value(CHUNK_INFO, chunk, rng)
    }

    /// Encrypts `record` so that only this recipient can read it.
    pub fn seal_record(&self, record: &impl BorshSerialize, rng: &mut impl CryptoRng) -> SealedRecord {
        SealedRecord(self.seal_value(RECORD_INFO, record, rng))
    }

    /// Encrypts a withdrawal's `claim` to this bank. The result has no length prefix.
    pub fn seal_claim(&self, claim: &impl BorshSerialize, rng: &mut impl CryptoRng) -> Vec<u8> {
        let SealedChunk { encapsulated_key, ciphertext } = self.seal_value(CLAIM_INFO, claim, rng);
        [&encapsulated_key[..], &ciphertext].concat()
    }

    fn seal_value(&self, info: &[u8], value: &impl BorshSerialize, rng: &mut impl CryptoRng) -> SealedChunk {
        let key = Deserializable::from_bytes(&self.0).expect("an X25519 key has 32 bytes");
        let (encapsulated_key, ciphertext) = hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, Kem>(
            &OpModeS::Base,
            &key,
            info,
            &encode(value),
            &[],
            rng,
        )
        .expect("the key is not of small order");
        SealedChunk { encapsulated_key: encapsulated_key.to_bytes().into(), ciphertext }
    }
}

impl BorshDeserialize for ResultPublicKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = <[u8; 32]>::deserialize_reader(reader)?;
        // A key exchange with any secret key fails exactly if the point has small order.
        Deserializable::from_bytes(&bytes)
            .and_then(|point| Kem::decap(&ResultSecretKey::from_seed(&[0; 32]).0, None, &point))
            .map_err(|_| DecodeError::new("result key is an X25519 point of small order"))?;
        Ok(Self(bytes))
    }
}

septet_crypto::impl_hex_format!(ResultPublicKey);

/// An Ed25519 signature, with a public key whose Montgomery form is a [`ResultPublicKey`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ResultSignature {
    key: PublicKey,
    signature: Signature,
}

impl ResultSignature {
    /// Returns the key whose holder has signed `digest`, or `None` if the signature is invalid.
    pub fn find_signer(&self, digest: &Digest) -> Option<ResultPublicKey> {
        let key = VerifyingKey::from_bytes(self.key.as_bytes()).ok()?;
        self.key.verify(digest, &self.signature).then(|| ResultPublicKey(key.to_montgomery().to_bytes()))
    }
}

/// A [`SignedShareChunk`], encrypted to one recipient.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedChunk {
    encapsulated_key: [u8; 32],
    ciphertext: Vec<u8>,
}

/// A sealed chunk that is for another key, or whose content is not a signed chunk. It proves nothing about its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("sealed chunk does not decrypt to a signed share chunk under this result key")]
pub struct OpenError;
