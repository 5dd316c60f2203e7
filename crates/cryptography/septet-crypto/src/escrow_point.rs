//! The public parts of a payment's escrow.

use crate::{DecodeError, FieldElement};
use borsh::{BorshDeserialize, BorshSerialize};
use jubjub::{AffinePoint, Base};
use std::io;

/// A Jubjub point that is not of small order: the escrow public key, or a ciphertext's ephemeral key `R`.
///
/// It is encoded as both affine coordinates, which are public inputs of the circuit, so that a bank computes no square
/// root. Decoding does not check the subgroup: a proof shows that `R = r*G`, and decryption clears the cofactor.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize)]
pub struct EscrowPoint {
    u: FieldElement,
    v: FieldElement,
}

impl EscrowPoint {
    /// Checks that (`u`, `v`) is on the curve and is not of small order.
    pub fn from_coordinates(u: FieldElement, v: FieldElement) -> Result<Self, DecodeError> {
        let (u_squared, v_squared) = (Base::from(u).square(), Base::from(v).square());
        // The curve is v^2 - u^2 = 1 + d*u^2*v^2 with d = -10240/10241.
        let residual = v_squared - u_squared - Base::one();
        if residual + const { Base::from_raw([10240, 0, 0, 0]) } * (residual + u_squared * v_squared) != Base::zero() {
            return Err(DecodeError::new("escrow point is not on the curve"));
        }
        // Points of order 1 or 2 have u = 0, of order 4 have v = 0, and of order 8 double to a point with v = 0.
        if [u_squared, v_squared, u_squared + v_squared].contains(&Base::zero()) {
            return Err(DecodeError::new("escrow point is the identity or has small order"));
        }
        Ok(Self { u, v })
    }

    /// Returns the affine coordinates `[u, v]`.
    pub fn to_coordinates(&self) -> [FieldElement; 2] {
        [self.u, self.v]
    }

    /// Converts to the form that arithmetic uses.
    pub fn to_affine(&self) -> AffinePoint {
        AffinePoint::from_raw_unchecked(self.u.into(), self.v.into())
    }
}

impl TryFrom<AffinePoint> for EscrowPoint {
    type Error = DecodeError;

    fn try_from(point: AffinePoint) -> Result<Self, DecodeError> {
        Self::from_coordinates(point.get_u().into(), point.get_v().into())
    }
}

impl BorshDeserialize for EscrowPoint {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (u, v) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::from_coordinates(u, v)?)
    }
}

crate::impl_hex_format!(EscrowPoint);

/// A payment's sender, recipient and amount, encrypted to the escrow key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize)]
pub struct EscrowCiphertext {
    /// `R = r*G`.
    pub ephemeral_key: EscrowPoint,
    /// Sender, recipient and amount, each plus one element of the keystream.
    pub elements: [FieldElement; 3],
}

#[cfg(test)]
mod tests {
    use super::*;
    use ff::Field;
    use group::Group;
    use jubjub::{ExtendedPoint, Fr};
    use std::collections::BTreeSet;

    #[test]
    fn rejects_all_eight_small_order_points_and_off_curve_points() {
        let mut rejected = BTreeSet::new();
        while rejected.len() < 8 {
            let point = ExtendedPoint::random(&mut rand::rng());
            let [u, v] = EscrowPoint::try_from(AffinePoint::from(point)).unwrap().to_coordinates();
            assert!(EscrowPoint::from_coordinates(v, u).is_err());
            let torsion = AffinePoint::from(point * -Fr::ONE + point);
            assert!(EscrowPoint::try_from(torsion).unwrap_err().to_string().contains("small order"));
            rejected.insert(torsion.to_bytes());
        }
    }
}
