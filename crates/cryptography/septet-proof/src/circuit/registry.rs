//! The constraint systems that this software can prove.

use super::ConstraintSystem;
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
    /// The circuit of every ledger's first ceremony.
    pub const FIRST: Self = Self {
        hash: Digest(*b"\x92\x5a\x3c\x77\xc4\xc9\xe0\x11\x7a\x5c\x5f\x4f\x4e\x08\xc1\x3c\x0c\x1b\xd2\x13\x7f\x81\xf9\x04\xf2\x2e\xd7\x96\x7e\xd6\xf4\x14"),
        synthesize_system: ConstraintSystem::synthesize,
    };
    /// The circuit of account operations, which no rule version accepts yet.
    pub const ACCOUNT: Self = Self {
        hash: Digest(*b"\xf9\xcf\x1a\x04\x89\x5a\xd4\xfe\xe7\x7e\x66\xac\x8b\xfd\xa9\x78\xab\xb8\xd4\xe3\x76\x17\x18\x5a\x12\xce\xa2\xce\x65\x74\x75\xd9"),
        synthesize_system: ConstraintSystem::synthesize_account,
    };
    /// The circuit of sweeps, which no rule version accepts yet.
    pub const SWEEP: Self = Self {
        hash: Digest(*b"\x35\x09\x1f\x2e\x16\x75\xcf\x51\x4e\xaf\x9f\x3e\xec\x60\xe3\xf4\xb6\x4c\x5d\xd7\x9c\x01\x59\x20\xb5\x76\xcd\x16\x32\xfb\x68\x30"),
        synthesize_system: ConstraintSystem::synthesize_sweep,
    };
    /// Every circuit that a ledger can accept, oldest first. A correction is a new element, and changes no earlier one.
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
        for circuit in Circuit::SUPPORTED.iter().chain(&[Circuit::ACCOUNT, Circuit::SWEEP]) {
            assert_eq!((circuit.synthesize_system)().compute_hash(), circuit.hash);
        }
    }
}
