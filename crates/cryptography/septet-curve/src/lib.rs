//! Curve arithmetic on many values at once, written once above all backends of `septet-simd`.
//!
//! The interface takes slices of `blstrs` and `jubjub` values and is not generic over the backend, so that each
//! algorithm is compiled only here.

#![warn(missing_docs)]

mod bls;
mod curve;
mod edwards;
mod integer;
mod multiplication;
mod pairing;
mod prover;
#[cfg(test)]
mod term_count_tests;
mod verifier;

pub use edwards::decompress_jubjub_points;
pub use multiplication::{
    BatchArithmetic, FixedBaseMultiplier, get_g1_arithmetic, get_g2_arithmetic, get_jubjub_arithmetic,
};
pub use prover::{Assignment, Density, create_proof};
pub use septet_simd::BackendKind;
pub use verifier::{BatchItem, BatchVerifier, PROOF_SIZE, RootHints};
