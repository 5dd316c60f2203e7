//! Proof creation.

use crate::circuit::{Relation, Statement, synthesize_assignment};
use crate::{Proof, ProvingKey};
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
}

/// Proves that `witness` satisfies `inputs` in the circuit of its type, on the current `rayon` pool.
///
/// Memory accesses depend on the witness; see [`create_proof`].
pub fn prove<W: Relation>(
    key: &ProvingKey,
    inputs: &W::Inputs,
    witness: &W,
    rng: &mut impl CryptoRng,
) -> Result<Proof, ProveError> {
    if key.verifying_key().get_circuit_hash() != W::CIRCUIT.hash {
        return Err(ProveError::KeyMismatch);
    }
    let values = synthesize_assignment(inputs, witness)?;
    let assignment = Assignment { variables: &values.variables, rows: [&values.a, &values.b, &values.c] };
    let randomness = Zeroizing::new([Scalar::random(rng), Scalar::random(rng)]);
    create_proof(BackendKind::detect(), key.parameters(), key.density(), assignment, &randomness)
        .map(Proof::from)
        .ok_or(ProveError::KeyMismatch)
}
