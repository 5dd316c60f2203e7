//! The circuits, their Groth16 prover and their batch verifier. This crate does no I/O.

mod account;
pub mod circuit;
mod keys;
mod proof;
mod prover;
mod public_inputs;
mod sample;
mod setup;
mod sweep;
mod transition;
mod verifier;
mod witness;

pub use account::{
    AccountAction, AccountEffects, AccountInputs, AccountMode, AccountTransition, AccountWitness, Transfer,
};
pub use keys::{ProvingKey, VerifyingKey};
pub use proof::{Proof, ProofHints};
pub use prover::{ProveError, prove};
pub use public_inputs::{Instance, PublicInputs};
pub use sample::{generate_sample_account_operation, generate_sample_payment, generate_sample_sweep};
pub use septet_curve::BackendKind;
pub use setup::{Trapdoor, evaluate_polynomials, generate_circuit_test_parameters, generate_test_parameters};
pub use sweep::{SWEEP_NOTE_COUNT, SweepInputs, SweepTransition, SweepWitness};
pub use transition::{LedgerContext, ProvenState, StateSource, TransitionInputs, TransitionWitness, WitnessError};
pub use verifier::{find_invalid_proofs, verify_batch, verify_each_proof, verify_relayed_batch};
pub use witness::{PaymentEffects, SpentNote, Witness};

/// The `circuit_version` of the first circuit on a ledger of 0.3.0 or earlier. Each later ceremony takes the next number.
pub const CIRCUIT_VERSION: u8 = 1;
/// The `circuit_version` of a new ledger's account circuit.
pub const ACCOUNT_CIRCUIT_VERSION: u8 = 2;
/// The `circuit_version` of a new ledger's sweep circuit.
pub const SWEEP_CIRCUIT_VERSION: u8 = 3;
