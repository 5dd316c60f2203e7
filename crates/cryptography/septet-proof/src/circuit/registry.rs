//! The constraint systems that this software can prove.

use super::ConstraintSystem;
use crate::{ACCOUNT_CIRCUIT_VERSION, SWEEP_CIRCUIT_VERSION};
use septet_crypto::Digest;

/// One constraint system. Its keys give the number of public inputs, so a verifier does not need it.
#[derive(Clone, Copy, Debug)]
pub struct Circuit {
    /// The result of [`ConstraintSystem::compute_hash`], by which keys and ceremonies name the circuit.
    pub hash: Digest,
    /// Builds the matrices.
    pub synthesize_system: fn() -> ConstraintSystem,
}

/// The ledger names a circuit that is not in [`Circuit::SUPPORTED`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this software lacks the circuit with hash {0}; install a release that has it")]
pub struct UnsupportedCircuit(pub Digest);

impl Circuit {
    /// The circuit with which the ledgers of 0.3.0 and earlier started. No wallet of this software proves it.
    pub const FIRST: Self = Self {
        hash: Digest(*b"\x92\x5a\x3c\x77\xc4\xc9\xe0\x11\x7a\x5c\x5f\x4f\x4e\x08\xc1\x3c\x0c\x1b\xd2\x13\x7f\x81\xf9\x04\xf2\x2e\xd7\x96\x7e\xd6\xf4\x14"),
        synthesize_system: ConstraintSystem::synthesize,
    };
    /// The circuit of account operations, from rule version 4.
    pub const ACCOUNT: Self = Self {
        hash: Digest(*b"\xf9\xcf\x1a\x04\x89\x5a\xd4\xfe\xe7\x7e\x66\xac\x8b\xfd\xa9\x78\xab\xb8\xd4\xe3\x76\x17\x18\x5a\x12\xce\xa2\xce\x65\x74\x75\xd9"),
        synthesize_system: ConstraintSystem::synthesize_account,
    };
    /// The circuit of sweeps, from rule version 4.
    pub const SWEEP: Self = Self {
        hash: Digest(*b"\x4c\x26\x21\xc1\xa7\x14\x7e\x69\x81\x0e\xdf\x3c\x80\xcd\xf0\xa2\x3d\xed\x87\xd1\xbe\x81\xe9\x51\x00\x42\xb0\x8f\x8c\xba\xbd\x99"),
        synthesize_system: ConstraintSystem::synthesize_sweep,
    };
    /// Every circuit that a ledger can accept, oldest first. A correction is a new element, and changes no earlier one.
    pub const SUPPORTED: &[Self] = &[Self::FIRST, Self::ACCOUNT, Self::SWEEP];
    /// The circuits with which a new ledger starts, each with its `circuit_version`.
    pub const INITIAL: &[(u8, Self)] =
        &[(ACCOUNT_CIRCUIT_VERSION, Self::ACCOUNT), (SWEEP_CIRCUIT_VERSION, Self::SWEEP)];

    /// Returns the supported circuit with `hash`.
    pub fn find_supported(hash: &Digest) -> Result<&'static Self, UnsupportedCircuit> {
        Self::SUPPORTED.iter().find(|circuit| circuit.hash == *hash).ok_or(UnsupportedCircuit(*hash))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_each_circuit_by_the_hash_of_its_matrices() {
        for circuit in Circuit::SUPPORTED {
            assert_eq!((circuit.synthesize_system)().compute_hash(), circuit.hash);
        }
    }
}
