//! The payment circuit, its Groth16 prover and its batch verifier. This crate does no I/O.

pub mod circuit;
mod keys;
mod proof;
mod prover;
mod public_inputs;
mod sample;
mod setup;
mod verifier;
mod witness;

pub use keys::{ProvingKey, VerifyingKey};
pub use proof::{Proof, ProofHints};
pub use prover::{ProveError, prove, prove_circuit};
pub use public_inputs::PublicInputs;
pub use sample::generate_sample_payment;
pub use setup::{Trapdoor, evaluate_polynomials, generate_circuit_test_parameters, generate_test_parameters};
pub use verifier::{find_invalid_proofs, verify_batch, verify_each_proof, verify_relayed_batch};
pub use witness::{PaymentEffects, SpentNote, Witness};

/// The `circuit_version` of a ledger's first parameters. Each later ceremony takes the next number.
pub const CIRCUIT_VERSION: u8 = 1;
