//! The constraint systems that this software can prove.

use super::{Assignment, ConstraintSystem, Statement, synthesize_assignment};
use crate::{PublicInputs, Witness};
use septet_crypto::Digest;

/// One constraint system for the payment relation. All have the same public inputs, so a verifier needs none of them.
#[derive(Clone, Copy, Debug)]
pub struct Circuit {
    /// The result of [`ConstraintSystem::compute_hash`], by which keys and ceremonies name the circuit.
    pub hash: Digest,
    /// Builds the matrices.
    pub synthesize_system: fn() -> ConstraintSystem,
    /// Evaluates the circuit, or returns a statement that the witness violates.
    pub synthesize_assignment: fn(&PublicInputs, &Witness) -> Result<Assignment, Statement>,
}

/// The ledger names a circuit that is not in [`Circuit::SUPPORTED`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this software lacks the circuit with hash {0}; install a release that has it")]
pub struct UnsupportedCircuit(pub Digest);

impl Circuit {
    /// The circuit of every ledger's first ceremony.
    pub const FIRST: Self = Self {
        hash: Digest(*b"\x92\x5a\x3c\x77\xc4\xc9\xe0\x11\x7a\x5c\x5f\x4f\x4e\x08\xc1\x3c\x0c\x1b\xd2\x13\x7f\x81\xf9\x04\xf2\x2e\xd7\x96\x7e\xd6\xf4\x14"),
        synthesize_system: ConstraintSystem::synthesize,
        synthesize_assignment,
    };
    /// Every circuit of this software, oldest first. A correction is a new element, and changes no earlier one.
    pub const SUPPORTED: &[Self] = &[Self::FIRST];
    /// The circuit that a new ceremony is proposed for.
    pub const LATEST: Self = Self::SUPPORTED[Self::SUPPORTED.len() - 1];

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
