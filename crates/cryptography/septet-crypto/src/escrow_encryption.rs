//! Hashed ElGamal encryption of a payment's sender, recipient and amount to the escrow key.

use crate::poseidon::{Domain, WIDTH_5, absorb, squeeze_many};
use crate::{AccountId, Amount, DecodeError, EscrowCiphertext, EscrowPoint, FieldElement, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use group::Group;
use jubjub::{AffinePoint, ExtendedPoint, Fr, SubgroupPoint};
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use std::array::from_fn;
use zeroize::{ZeroizeOnDrop, Zeroizing};

/// Returns `G`, the generator of Jubjub's prime-order subgroup.
pub fn get_escrow_generator() -> AffinePoint {
    ExtendedPoint::from(SubgroupPoint::generator()).into()
}

/// What a reveal order discloses of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EscrowPlaintext {
    /// The owner of both inputs and of the change.
    pub sender: AccountId,
    /// The owner of output 1.
    pub recipient: AccountId,
    /// The amount of output 1.
    pub amount: Amount,
}

/// The nonzero scalar `r` of one payment attempt.
#[derive(Clone, ZeroizeOnDrop)]
pub struct EscrowRandomness([u8; 32]);

impl EscrowRandomness {
    /// Generates a random scalar.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut bytes = zeroize::Zeroizing::new([0; 64]);
        rng.fill_bytes(bytes.as_mut());
        Self::from_uniform_bytes(&bytes)
    }

    /// Reduces a uniformly random little-endian integer. The result is zero with probability 2^-251.
    pub fn from_uniform_bytes(bytes: &[u8; 64]) -> Self {
        Self(Fr::from_bytes_wide(bytes).to_bytes())
    }

    /// Returns the little-endian scalar, which the prover needs.
    pub fn expose_secret(&self) -> &[u8; 32] {
        &self.0
    }

    /// Returns `R = r*G`.
    pub fn derive_ephemeral_key(&self) -> EscrowPoint {
        self.multiply_point(&get_escrow_generator())
    }

    /// Returns `S = r*PK`.
    pub fn derive_shared_point(&self, escrow_key: &EscrowPoint) -> EscrowPoint {
        self.multiply_point(&escrow_key.to_affine())
    }

    fn multiply_point(&self, point: &AffinePoint) -> EscrowPoint {
        let product = AffinePoint::from(point.to_niels().multiply_bits(&self.0));
        product.try_into().expect("a nonzero scalar keeps the prime-order component")
    }
}

/// The secrets that derive from the shared point `S`.
#[derive(ZeroizeOnDrop)]
pub struct EscrowKeystream {
    pads: [Scalar; 3],
    blinding: Scalar,
}

impl EscrowKeystream {
    /// Expands `shared_point`, which is `r*PK` to the payer and `x*R` to the recipient of a reveal.
    pub fn derive(shared_point: &AffinePoint) -> Self {
        let [_, pads @ .., blinding] = absorb(&WIDTH_5, Domain::EscrowKeystream, &Self::build_input(shared_point));
        Self { pads, blinding }
    }

    /// Applies [`Self::derive`] to each point, in vector lanes.
    pub fn derive_many(shared_points: &[AffinePoint]) -> Vec<Self> {
        let inputs = Zeroizing::new(shared_points.iter().map(Self::build_input).collect::<Vec<_>>());
        let outputs = Zeroizing::new(squeeze_many::<4, 4>(Domain::EscrowKeystream, &inputs));
        let rows = outputs.iter().map(|row| row.each_ref().map(FieldElement::to_scalar));
        rows.map(|[pads @ .., blinding]| Self { pads, blinding }).collect()
    }

    fn build_input(shared_point: &AffinePoint) -> [FieldElement; 4] {
        [shared_point.get_u().into(), shared_point.get_v().into(), FieldElement::ZERO, FieldElement::ZERO]
    }

    /// Returns the blinding of output 1.
    pub fn get_output_blinding(&self) -> FieldElement {
        self.blinding.into()
    }

    /// Encrypts `plaintext`. `ephemeral_key` is the `R` that belongs to this keystream.
    pub fn encrypt(&self, ephemeral_key: EscrowPoint, plaintext: &EscrowPlaintext) -> EscrowCiphertext {
        let elements = [plaintext.sender.0, plaintext.recipient.0, plaintext.amount.into()];
        EscrowCiphertext {
            ephemeral_key,
            elements: from_fn(|index| (elements[index].to_scalar() + self.pads[index]).into()),
        }
    }

    /// Decrypts `ciphertext`. A wrong shared point passes the range check of the amount with probability 2^-190.
    pub fn decrypt(&self, ciphertext: &EscrowCiphertext) -> Result<EscrowPlaintext, DecodeError> {
        let [sender, recipient, amount] = from_fn(|index| ciphertext.elements[index].to_scalar() - self.pads[index]);
        let amount = FieldElement::from(amount).to_u64().map(Amount).ok_or_else(|| {
            DecodeError::new("shared point does not decrypt the ciphertext: the amount exceeds 64 bits")
        })?;
        Ok(EscrowPlaintext { sender: sender.into(), recipient: recipient.into(), amount })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ff::Field;

    #[test]
    fn decrypts_with_the_escrow_secret_only() {
        let secret = Fr::random(&mut rand::rng());
        let escrow_key = AffinePoint::from(get_escrow_generator() * secret).try_into().unwrap();
        let plaintext =
            EscrowPlaintext { sender: AccountId(1.into()), recipient: AccountId(2.into()), amount: Amount::MAX };
        let randomness = EscrowRandomness::generate(&mut rand::rng());
        let ciphertext = EscrowKeystream::derive(&randomness.derive_shared_point(&escrow_key).to_affine())
            .encrypt(randomness.derive_ephemeral_key(), &plaintext);

        let decrypt_with = |secret: Fr| {
            EscrowKeystream::derive(&(ciphertext.ephemeral_key.to_affine() * secret).into()).decrypt(&ciphertext)
        };
        assert_eq!(decrypt_with(secret), Ok(plaintext));
        assert!(decrypt_with(secret + Fr::ONE).is_err());
    }

    #[test]
    fn derives_the_same_keystreams_in_lanes() {
        let points: Vec<AffinePoint> = (0..11).map(|_| ExtendedPoint::random(&mut rand::rng()).into()).collect();
        let get_secrets = |keystream: EscrowKeystream| (keystream.pads, keystream.blinding);
        let expected: Vec<_> = points.iter().map(EscrowKeystream::derive).map(get_secrets).collect();
        assert_eq!(EscrowKeystream::derive_many(&points).into_iter().map(get_secrets).collect::<Vec<_>>(), expected);
    }
}
