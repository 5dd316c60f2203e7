//! A proof's encoding.

use blstrs::Bls12;
use borsh::{BorshDeserialize, BorshSerialize};

/// The compressed points `A`, `B` and `C` of a Groth16 proof. Verification decodes and checks them.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Proof(pub [u8; Proof::SIZE]);

septet_crypto::impl_hex_format!(Proof);

impl Proof {
    /// Size of the encoding in bytes.
    pub const SIZE: usize = septet_curve::PROOF_SIZE;
}

/// The coordinates that a [`Proof`] omits. They make its verification faster, and false ones change no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofHints(pub septet_curve::RootHints);

impl From<groth16::Proof<Bls12>> for Proof {
    fn from(points: groth16::Proof<Bls12>) -> Self {
        let mut bytes = [0; Self::SIZE];
        points.write(bytes.as_mut_slice()).expect("three compressed points have 192 bytes");
        Self(bytes)
    }
}
