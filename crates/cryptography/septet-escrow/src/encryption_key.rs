//! The key pair under which a bank receives its shares of the escrow key.

use crate::curve::{GroupElement, derive_scalar};
use crate::linear_proof::{LinearProof, Statement};
use borsh::{BorshDeserialize, BorshSerialize};
use jubjub::{ExtendedPoint, Fr};
use septet_crypto::{DecodeError, Hasher};
use std::{fmt, io};
use zeroize::Zeroizing;

/// The secret that decrypts a bank's shares from the dealings on the ledger. It is zeroized on drop.
#[derive(Clone)]
pub struct DecryptionKey(pub(crate) Zeroizing<Fr>);

impl DecryptionKey {
    /// Derives the key from a uniformly random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(derive_scalar(Hasher::new("septet/decryption-key/v1").update(seed)).into())
    }

    /// Returns the public key with its proof of possession. The result is deterministic.
    pub fn get_encryption_key(&self) -> EncryptionKey {
        let point = GroupElement::from_secret(&self.0);
        EncryptionKey { point, proof: build_possession_statement(point).prove(std::array::from_ref(&self.0)) }
    }
}

impl fmt::Debug for DecryptionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("DecryptionKey").finish_non_exhaustive()
    }
}

/// A point of prime order with a proof of possession, which decoding verifies.
///
/// A dealing encrypts to all seven keys with the same randomness. That is safe only if no bank derives its key from
/// another bank's: the proof excludes related keys, and [`crate::DealingContext`] excludes equal ones.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct EncryptionKey {
    point: GroupElement,
    proof: LinearProof<1>,
}

impl EncryptionKey {
    pub(crate) fn to_point(self) -> ExtendedPoint {
        self.point.to_extended()
    }
}

impl BorshDeserialize for EncryptionKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (point, proof): (GroupElement, _) = BorshDeserialize::deserialize_reader(reader)?;
        if point.0.is_identity().into() || !build_possession_statement(point).verify(&proof) {
            return Err(DecodeError::new("encryption key is the identity or has an invalid proof of possession").into());
        }
        Ok(Self { point, proof })
    }
}

septet_crypto::impl_hex_format!(EncryptionKey);

fn build_possession_statement(point: GroupElement) -> Statement {
    Statement::new_discrete_logarithm(Hasher::new("septet/encryption-key/v1").finalize(), point.to_extended())
}
