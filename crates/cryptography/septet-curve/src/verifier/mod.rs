//! Groth16 batch verification, from encoded proofs.
//!
//! A proof is valid if `groth16::Proof::read` over `blstrs` decodes it (canonical encodings of subgroup points, none the
//! identity) and `groth16::verify_proof` accepts it. Each equation that covers an invalid proof holds with a probability
//! below 2^-129 over the verifier's fresh weights. A valid proof is never reported as invalid.
//!
//! [`BatchVerifier::verify_relayed_batch`] checks the same equation for the components of `A` and `C` in G1.

mod decode;
mod equation;
mod short_weight;
mod weight;

use std::collections::VecDeque;

use blstrs::{Bls12, Scalar};
use decode::{WeightedProof, decode_proofs, decode_relayed_proofs};
use equation::PreparedKey;
use rand::CryptoRng;
use septet_simd::{Backend, BackendKind, BaseLanes, MAX_LANE_COUNT, dispatch, is_lane_set};

use crate::bls::decompress::{G1_SIZE, G2_SIZE};

/// The size of the compressed points `A`, `B` and `C`, in bytes.
pub const PROOF_SIZE: usize = 2 * G1_SIZE + G2_SIZE;

/// An encoded proof and its public inputs.
#[derive(Clone, Copy, Debug)]
pub struct BatchItem<'a> {
    /// The proof, which may be any bytes.
    pub proof: &'a [u8; PROOF_SIZE],
    /// The public inputs, without the constant 1. The item is invalid if their number differs from the key's.
    pub inputs: &'a [Scalar],
}

/// The coordinates `y` of a proof's points. They save four square roots, and false ones change no result.
pub type RootHints = [u8; PROOF_SIZE];

/// A verifying key with precomputed tables, about 0.5 MB per public input.
pub struct BatchVerifier(Box<dyn Verify>);

impl BatchVerifier {
    /// Prepares `key`, whose points must be in their subgroups and not the identity.
    pub fn new(backend: BackendKind, key: &groth16::VerifyingKey<Bls12>) -> Self {
        dispatch!(backend, B => Self::with_lanes::<<B as Backend>::Fp>(key))
    }

    pub(crate) fn with_lanes<F: BaseLanes>(key: &groth16::VerifyingKey<Bls12>) -> Self {
        Self(Box::new(PreparedKey::<F>::new(key)))
    }

    /// Returns whether every item is valid. Provers must not be able to predict `rng`.
    pub fn verify_batch(&self, items: &[BatchItem], rng: &mut dyn CryptoRng) -> bool {
        items.is_empty() || self.0.verify_batch(items, rng)
    }

    /// Returns the indexes of the invalid items in ascending order. If there is none, this costs the same as
    /// [`Self::verify_batch`]; at worst it costs a constant factor more.
    pub fn find_invalid_items(&self, items: &[BatchItem], rng: &mut dyn CryptoRng) -> Vec<usize> {
        let results = self.verify_each_item(items, rng);
        (0..items.len()).filter(|&index| results[index].is_none()).collect()
    }

    /// Like [`Self::find_invalid_items`], but returns the hints of each valid item and `None` for each other.
    pub fn verify_each_item(&self, items: &[BatchItem], rng: &mut dyn CryptoRng) -> Vec<Option<RootHints>> {
        self.0.verify_each_item(items, rng)
    }

    /// Like [`Self::verify_batch`], except that `A` and `C` may be any points of their curve other than the identity.
    ///
    /// The pairing ignores their components outside G1, so an accepted item still proves its statement. An equation that
    /// covers any other item holds with a probability of at most 2^-128. `hints` are those of the first items.
    pub fn verify_relayed_batch(&self, items: &[BatchItem], hints: &[&RootHints], rng: &mut dyn CryptoRng) -> bool {
        items.is_empty() || self.0.verify_relayed_batch(items, hints, rng)
    }
}

/// Erases the backend's type.
trait Verify: Send + Sync {
    fn verify_batch(&self, items: &[BatchItem], rng: &mut dyn CryptoRng) -> bool;
    fn verify_each_item(&self, items: &[BatchItem], rng: &mut dyn CryptoRng) -> Vec<Option<RootHints>>;
    fn verify_relayed_batch(&self, items: &[BatchItem], hints: &[&RootHints], rng: &mut dyn CryptoRng) -> bool;
}

impl<F: BaseLanes> Verify for PreparedKey<F> {
    fn verify_batch(&self, items: &[BatchItem], rng: &mut dyn CryptoRng) -> bool {
        let proofs = decode_proofs(items, self.get_input_count(), rng);
        proofs.len() == items.len() && self.check_set(&proofs)
    }

    fn verify_each_item(&self, items: &[BatchItem], rng: &mut dyn CryptoRng) -> Vec<Option<RootHints>> {
        let proofs = decode_proofs(items, self.get_input_count(), rng);
        let mut results = vec![None; items.len()];
        for proof in find_valid_sets(self, &proofs).into_iter().flatten() {
            results[proof.index] = Some(proof.hints);
        }
        results
    }

    fn verify_relayed_batch(&self, items: &[BatchItem], hints: &[&RootHints], rng: &mut dyn CryptoRng) -> bool {
        decode_relayed_proofs(items, hints, self.get_input_count(), rng)
            .is_some_and(|proofs| self.check_equation(proofs.pairs.iter(), proofs.c_sum))
    }
}

/// Returns sets that cover exactly the valid proofs, by a breadth-first search that splits each failing set in eight.
fn find_valid_sets<'a, F: BaseLanes>(
    key: &PreparedKey<F>,
    proofs: &'a [WeightedProof<'a, F>],
) -> Vec<&'a [WeightedProof<'a, F>]> {
    if proofs.is_empty() || key.check_set(proofs) {
        return vec![proofs];
    }
    let split = |set: &'a [_]| set.chunks(set.len().div_ceil(MAX_LANE_COUNT)).filter(|part| part.len() < set.len());
    let mut pending: VecDeque<_> = split(proofs).collect();
    let mut valid_sets = Vec::new();
    while !pending.is_empty() {
        let sets: Vec<_> = pending.drain(..pending.len().min(F::LANE_COUNT)).collect();
        let valid_lanes = key.check_sets(&sets);
        for (lane, set) in sets.into_iter().enumerate() {
            if is_lane_set(valid_lanes, lane) {
                valid_sets.push(set);
            } else {
                pending.extend(split(set));
            }
        }
    }
    valid_sets
}
