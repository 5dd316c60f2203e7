//! Non-interactive Schnorr proofs of knowledge for systems of linear equations over Jubjub.
//!
//! Every proof in this crate is an instance: proofs of possession, Chaum-Pedersen proofs and the proof of a dealing.
//! The challenge hashes the whole statement here, so that no caller can omit a part of it. Both sides of each equation
//! are multiplied by the cofactor, so a proof says nothing about the small-order components of its points.

use crate::curve::{GENERATOR, derive_scalar, multiply_pairs, normalize_points};
use borsh::{BorshDeserialize, BorshSerialize};
use jubjub::{ExtendedPoint, Fr};
use septet_crypto::{Digest, Hasher};
use zeroize::Zeroizing;

/// The claim that `image` is the sum of `witnesses[index] * base` over `terms`.
#[derive(Clone)]
pub(crate) struct Equation {
    pub image: ExtendedPoint,
    pub terms: Vec<(u8, ExtendedPoint)>,
}

impl Equation {
    /// Returns `image = witnesses[witness_index] * base`.
    pub fn new(image: ExtendedPoint, witness_index: u8, base: ExtendedPoint) -> Self {
        Self { image, terms: vec![(witness_index, base)] }
    }
}

/// Equations with common witnesses, and the hash of everything else that a proof must bind.
#[derive(Clone)]
pub(crate) struct Statement {
    pub context: Digest,
    pub equations: Vec<Equation>,
}

impl Statement {
    /// Returns the statement that the prover knows the discrete logarithm of `point` to the base `G`.
    pub fn new_discrete_logarithm(context: Digest, point: ExtendedPoint) -> Self {
        Self { context, equations: vec![Equation::new(point, 0, *GENERATOR)] }
    }

    /// Proves the statement. The nonces derive from the witnesses and the statement, as in EdDSA.
    pub fn prove<const N: usize>(&self, witnesses: &[Fr; N]) -> LinearProof<N> {
        let digest = self.compute_digest();
        let mut nonce_hasher = Hasher::new("septet/linear-proof-nonce/v1");
        nonce_hasher.update(&digest.0).update(Zeroizing::new(witnesses.map(|value| value.to_bytes())).as_flattened());
        let nonces: Zeroizing<[Fr; N]> =
            std::array::from_fn(|index| derive_scalar(nonce_hasher.clone().update_value(&index))).into();
        self.prove_with_nonces(&digest, witnesses, &nonces)
    }

    /// Proves the statement so that the holder of `key` can [recover](Self::recover_witness) the witness.
    ///
    /// The nonce derives from `key` and the whole statement, so one nonce never meets two challenges.
    pub fn prove_recoverably(&self, witness: &[Fr; 1], key: &[u8; 32]) -> LinearProof<1> {
        let digest = self.compute_digest();
        self.prove_with_nonces(&digest, witness, &derive_keyed_nonce(&digest, key))
    }

    /// Returns the witness if [`Self::prove_recoverably`] made `proof` with `key`, and otherwise an unrelated scalar.
    pub fn recover_witness(&self, proof: &LinearProof<1>, key: &[u8; 32]) -> Option<Zeroizing<Fr>> {
        let inverse_challenge = Fr::from_bytes(&proof.challenge).into_option()?.invert().into_option()?;
        let response = Fr::from_bytes(&proof.responses[0]).into_option()?;
        Some(Zeroizing::new((response - derive_keyed_nonce(&self.compute_digest(), key)[0]) * inverse_challenge))
    }

    fn prove_with_nonces<const N: usize>(
        &self,
        digest: &Digest,
        witnesses: &[Fr; N],
        nonces: &[Fr; N],
    ) -> LinearProof<N> {
        let challenge = derive_challenge(digest, self.compute_commitments(nonces, Fr::zero()));
        let responses = std::array::from_fn(|index| (nonces[index] + challenge * witnesses[index]).to_bytes());
        LinearProof { challenge: challenge.to_bytes(), responses }
    }

    #[must_use]
    pub fn verify<const N: usize>(&self, proof: &LinearProof<N>) -> bool {
        let decode_scalar = |bytes| Fr::from_bytes(bytes).into_option();
        let responses: Option<Vec<_>> = proof.responses.iter().map(decode_scalar).collect();
        let (Some(challenge), Some(responses)) = (decode_scalar(&proof.challenge), responses) else {
            return false;
        };
        derive_challenge(&self.compute_digest(), self.compute_commitments(&responses, challenge)) == challenge
    }

    /// Returns, for each equation, its terms evaluated at `scalars`, minus `challenge * image`.
    fn compute_commitments(&self, scalars: &[Fr], challenge: Fr) -> impl Iterator<Item = ExtendedPoint> {
        let terms = self.equations.iter().flat_map(|Equation { image, terms }| {
            terms.iter().map(|(index, base)| (*base, scalars[usize::from(*index)])).chain([(-*image, challenge)])
        });
        // The exact capacity keeps a reallocation from leaving copies of the nonces.
        let mut factors = Zeroizing::new(Vec::with_capacity(terms.clone().count()));
        factors.extend(terms.clone().map(|(_, factor)| factor));
        let points = normalize_points(&terms.map(|(point, _)| point).collect::<Vec<_>>());
        let mut products = multiply_pairs(&points, &factors).into_iter().map(ExtendedPoint::from);
        self.equations.iter().map(move |equation| products.by_ref().take(equation.terms.len() + 1).sum())
    }

    fn compute_digest(&self) -> Digest {
        let mut hasher = Hasher::new("septet/linear-proof-statement/v1");
        hasher.update(&self.context.0);
        for Equation { image, terms } in &self.equations {
            hasher.update_value(&terms.iter().map(|(index, _)| *index).collect::<Vec<_>>());
            hash_cleared_points(&mut hasher, terms.iter().map(|(_, base)| *base).chain([*image]));
        }
        hasher.finalize()
    }

    /// Returns the challenge for fixed commitments, to show which parts of a statement it depends on.
    #[cfg(test)]
    pub fn derive_test_challenge(&self) -> [u8; 32] {
        derive_challenge(&self.compute_digest(), std::iter::once(*GENERATOR)).to_bytes()
    }
}

/// A proof for `N` witnesses. Verification, not decoding, rejects scalars that are not canonical, so that a signed
/// message with such a proof remains evidence against its signer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinearProof<const N: usize> {
    challenge: [u8; 32],
    responses: [[u8; 32]; N],
}

fn derive_keyed_nonce(statement_digest: &Digest, key: &[u8; 32]) -> Zeroizing<[Fr; 1]> {
    let mut hasher = Hasher::new("septet/linear-proof-keyed-nonce/v1");
    Zeroizing::new([derive_scalar(hasher.update(key).update(&statement_digest.0))])
}

fn derive_challenge(statement_digest: &Digest, commitments: impl Iterator<Item = ExtendedPoint>) -> Fr {
    let mut hasher = Hasher::new("septet/linear-proof-challenge/v1");
    hash_cleared_points(hasher.update(&statement_digest.0), commitments);
    derive_scalar(&hasher)
}

fn hash_cleared_points(hasher: &mut Hasher, points: impl Iterator<Item = ExtendedPoint>) {
    for point in normalize_points(&points.map(|point| point.mul_by_cofactor()).collect::<Vec<_>>()) {
        hasher.update(&point.to_bytes());
    }
}
