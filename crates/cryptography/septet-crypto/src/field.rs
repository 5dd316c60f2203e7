//! Canonical elements of the BLS12-381 scalar field, and the values that the circuit represents with them.

use crate::DecodeError;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{cmp::Ordering, io};

/// The circuit's field in the form that arithmetic uses. It is also Jubjub's base field.
pub type Scalar = blstrs::Scalar;

/// The field modulus as (high, low) halves.
const MODULUS: (u128, u128) = (0x73ed_a753_299d_7d48_3339_d808_09a1_d805, 0x53bd_a402_fffe_5bfe_ffff_ffff_0000_0001);

/// A field element as its unique 32-byte little-endian encoding. Elements are ordered as integers.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize)]
pub struct FieldElement([u8; 32]);

impl FieldElement {
    /// The additive identity.
    pub const ZERO: Self = Self([0; 32]);

    /// Decodes a little-endian integer that is below the modulus.
    pub fn from_bytes(bytes: [u8; 32]) -> Result<Self, DecodeError> {
        let element = Self(bytes);
        if element.to_halves() < MODULUS {
            Ok(element)
        } else {
            Err(DecodeError::new("field element is not canonical: its value is not below the modulus"))
        }
    }

    /// Returns the little-endian encoding.
    pub const fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Converts to the form that arithmetic uses.
    pub fn to_scalar(&self) -> Scalar {
        Scalar::from_bytes_le(&self.0).expect("a FieldElement is below the modulus")
    }

    /// Returns the element as an integer if it is below 2^64.
    pub fn to_u64(self) -> Option<u64> {
        let (high, low) = self.to_halves();
        u64::try_from(low).ok().filter(|_| high == 0)
    }

    fn to_halves(self) -> (u128, u128) {
        let (halves, _) = self.0.as_chunks();
        (u128::from_le_bytes(halves[1]), u128::from_le_bytes(halves[0]))
    }
}

impl From<Scalar> for FieldElement {
    fn from(scalar: Scalar) -> Self {
        Self(scalar.to_bytes_le())
    }
}

impl From<jubjub::Base> for FieldElement {
    fn from(coordinate: jubjub::Base) -> Self {
        Self(coordinate.to_bytes())
    }
}

impl From<FieldElement> for jubjub::Base {
    fn from(element: FieldElement) -> Self {
        Self::from_bytes(&element.0).expect("a FieldElement is below the modulus")
    }
}

impl From<u64> for FieldElement {
    fn from(value: u64) -> Self {
        let mut bytes = [0; 32];
        bytes[..8].copy_from_slice(&value.to_le_bytes());
        Self(bytes)
    }
}

impl Ord for FieldElement {
    fn cmp(&self, other: &Self) -> Ordering {
        self.to_halves().cmp(&other.to_halves())
    }
}

impl PartialOrd for FieldElement {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl BorshDeserialize for FieldElement {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::from_bytes(BorshDeserialize::deserialize_reader(reader)?)?)
    }
}

impl zeroize::DefaultIsZeroes for FieldElement {}

crate::impl_hex_format!(FieldElement);

macro_rules! define_field_newtypes {
    ($($(#[$documentation:meta])* $name:ident,)*) => {$(
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub FieldElement);

        impl From<Scalar> for $name {
            fn from(scalar: Scalar) -> Self {
                Self(scalar.into())
            }
        }

        crate::impl_hex_format!($name);
    )*};
}

define_field_newtypes! {
    /// The hash of a spending key, which registration publishes.
    AccountKey,
    /// The hash of an account key and its home bank.
    AccountId,
    /// The value that spending a note publishes, exactly once.
    Nullifier,
    /// A hiding commitment to a note: a leaf of the note tree.
    NoteCommitment,
    /// A root of the note tree.
    NoteRoot,
    /// A root of the tree of gaps between frozen accounts.
    FreezeRoot,
    /// The value by which the holder of an account's tracing key finds one of its operations.
    TracingTag,
}

#[cfg(test)]
mod tests {
    use super::*;
    use ff::Field;
    use proptest::prelude::*;

    #[test]
    fn accepts_the_largest_element_and_rejects_the_modulus() {
        let mut bytes = (-Scalar::ONE).to_bytes_le();
        assert!(FieldElement::from_bytes(bytes).is_ok());
        bytes[0] += 1;
        assert!(FieldElement::from_bytes(bytes).is_err());
    }

    proptest! {
        #[test]
        fn accepts_the_same_encodings_as_blst(bytes: [u8; 32]) {
            let expected = bool::from(Scalar::from_bytes_le(&bytes).is_some());
            prop_assert_eq!(FieldElement::from_bytes(bytes).is_ok(), expected);
        }

        #[test]
        fn orders_elements_as_integers(left: u64, right: u64) {
            prop_assert_eq!(FieldElement::from(left).cmp(&right.into()), left.cmp(&right));
        }
    }
}
