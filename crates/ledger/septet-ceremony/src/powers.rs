//! Phase 1: the powers of tau, which depend only on the circuit's size.

use crate::{
    CeremonyError,
    points::{Points, has_same_ratio},
    update_proof::UpdateProof,
};
use blstrs::{G1Projective, G2Projective};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use group::Group;
use rand_core::CryptoRng;
use septet_crypto::{Digest, Scalar};
use zeroize::Zeroizing;

/// Multiples of the generators for an evaluation domain of size `n`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Powers {
    /// `tau^i` for `i < 2n - 1`.
    pub tau_g1: Points<G1Projective>,
    /// `alpha * tau^i` for `i < n`.
    pub alpha_g1: Points<G1Projective>,
    /// `beta * tau^i` for `i < n`.
    pub beta_g1: Points<G1Projective>,
    /// `tau^i` for `i < n`.
    pub tau_g2: Points<G2Projective>,
    /// `beta`.
    pub beta_g2: Points<G2Projective>,
}

impl Powers {
    /// Returns the state before any contribution, in which every secret is 1.
    pub fn new(domain_size: usize) -> Self {
        let [tau_g1, alpha_g1, beta_g1] =
            [2 * domain_size - 1, domain_size, domain_size].map(|count| Points(vec![G1Projective::generator(); count]));
        let [tau_g2, beta_g2] = [domain_size, 1].map(|count| Points(vec![G2Projective::generator(); count]));
        Self { tau_g1, alpha_g1, beta_g1, tau_g2, beta_g2 }
    }

    /// Multiplies the hidden tau, alpha and beta by `secrets`.
    pub fn scale(&self, [tau, alpha, beta]: &[Scalar; 3]) -> Self {
        Self {
            tau_g1: self.tau_g1.scale(&Scalar::ONE, tau),
            alpha_g1: self.alpha_g1.scale(alpha, tau),
            beta_g1: self.beta_g1.scale(beta, tau),
            tau_g2: self.tau_g2.scale(&Scalar::ONE, tau),
            beta_g2: self.beta_g2.scale(beta, tau),
        }
    }

    pub fn contribute(&self, context: &Digest, rng: &mut impl CryptoRng) -> (UpdateProof, Self) {
        let secrets = Zeroizing::new(std::array::from_fn(|_| Scalar::random(rng)));
        (UpdateProof::new(context, &*secrets), self.scale(&secrets))
    }

    pub fn get_encoded_size(&self) -> usize {
        let g1_sizes = [&self.tau_g1, &self.alpha_g1, &self.beta_g1].map(Points::get_encoded_size);
        g1_sizes.iter().sum::<usize>() + self.tau_g2.get_encoded_size() + self.beta_g2.get_encoded_size()
    }

    fn get_lengths(&self) -> [usize; 5] {
        [self.tau_g1.0.len(), self.alpha_g1.0.len(), self.beta_g1.0.len(), self.tau_g2.0.len(), self.beta_g2.0.len()]
    }

    pub fn verify_update(
        &self,
        context: &Digest,
        (proof, next): &(UpdateProof, Self),
        rng: &mut impl CryptoRng,
    ) -> Result<(), CeremonyError> {
        if next.get_lengths() != self.get_lengths() {
            return Err(CeremonyError::WrongPointCount);
        }
        let updates = [
            [self.tau_g1.0[1], next.tau_g1.0[1]],
            [self.alpha_g1.0[0], next.alpha_g1.0[0]],
            [self.beta_g1.0[0], next.beta_g1.0[0]],
        ];
        if !proof.verify(context, &updates) {
            return Err(CeremonyError::InvalidUpdateProof);
        }
        if next.is_consistent(rng) { Ok(()) } else { Err(CeremonyError::InconsistentPoints) }
    }

    /// Returns whether one tau, one alpha and one beta explain every point.
    fn is_consistent(&self, rng: &mut impl CryptoRng) -> bool {
        let (g1, g2) = (G1Projective::generator(), G2Projective::generator());
        (self.tau_g1.0[0], self.tau_g2.0[0]) == (g1, g2)
            && has_same_ratio([g1, self.beta_g1.0[0]], [g2, self.beta_g2.0[0]])
            && has_same_ratio([g1, self.tau_g1.0[1]], self.tau_g2.merge_consecutive_pairs(rng))
            && [&self.tau_g1, &self.alpha_g1, &self.beta_g1]
                .into_iter()
                .all(|points| has_same_ratio(points.merge_consecutive_pairs(rng), [g2, self.tau_g2.0[1]]))
    }
}
