//! Proof creation.

use crate::circuit::{Circuit, Statement, UnsupportedCircuit};
use crate::{Proof, ProvingKey, PublicInputs, Witness};
use ff::Field;
use rand_core::CryptoRng;
use septet_crypto::Scalar;
use septet_curve::{Assignment, BackendKind, create_proof};
use zeroize::Zeroizing;

/// The cause of a failure to create a proof.
#[derive(Debug, thiserror::Error)]
pub enum ProveError {
    #[error("payment is invalid: {0}")]
    Unsatisfied(#[from] Statement),
    #[error("proving key does not belong to this version of the circuit")]
    KeyMismatch,
    #[error(transparent)]
    Unsupported(#[from] UnsupportedCircuit),
}

/// Proves that `witness` satisfies `inputs` in the circuit of `key`, on the current `rayon` pool.
///
/// Memory accesses depend on the witness; see [`create_proof`].
pub fn prove(
    key: &ProvingKey,
    inputs: &PublicInputs,
    witness: &Witness,
    rng: &mut impl CryptoRng,
) -> Result<Proof, ProveError> {
    prove_circuit(Circuit::find_supported(&key.verifying_key().get_circuit_hash())?, key, inputs, witness, rng)
}

/// Like [`prove`], for a `circuit` that need not be in [`Circuit::SUPPORTED`].
pub fn prove_circuit(
    circuit: &Circuit,
    key: &ProvingKey,
    inputs: &PublicInputs,
    witness: &Witness,
    rng: &mut impl CryptoRng,
) -> Result<Proof, ProveError> {
    if key.verifying_key().get_circuit_hash() != circuit.hash {
        return Err(ProveError::KeyMismatch);
    }
    let values = (circuit.synthesize_assignment)(inputs, witness)?;
    let assignment = Assignment { variables: &values.variables, rows: [&values.a, &values.b, &values.c] };
    let randomness = Zeroizing::new([Scalar::random(rng), Scalar::random(rng)]);
    create_proof(BackendKind::detect(), key.parameters(), key.density(), assignment, &randomness)
        .map(Proof::from)
        .ok_or(ProveError::KeyMismatch)
}
