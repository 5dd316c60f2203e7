//! Phase 2: the parameters of one circuit, and their secret divisor delta. Gamma stays 1.

use crate::{
    CeremonyError,
    points::{PairingGroup, Points, convert_to_lagrange_basis, has_same_ratio, merge_pairs, multiply_by_coefficient},
    powers::Powers,
    update_proof::UpdateProof,
};
use blstrs::{Bls12, G1Projective, G2Projective};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use group::Group;
use rand_core::CryptoRng;
use rayon::prelude::*;
use septet_crypto::{Digest, Scalar};
use septet_proof::circuit::ConstraintSystem;
use std::sync::Arc;
use zeroize::Zeroizing;

/// The points that a phase 2 contribution changes.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeltaPoints {
    pub delta_g1: Points<G1Projective>,
    pub delta_g2: Points<G2Projective>,
    /// Groth16's `H` query, then its `L` query. Both are divided by delta.
    pub quotients: Points<G1Projective>,
}

impl DeltaPoints {
    /// Multiplies the hidden delta by `secret`.
    pub fn scale(&self, secret: &Scalar) -> Self {
        let inverse = Zeroizing::new(secret.invert().expect("a random scalar is not zero"));
        Self {
            delta_g1: self.delta_g1.scale(secret, &Scalar::ONE),
            delta_g2: self.delta_g2.scale(secret, &Scalar::ONE),
            quotients: self.quotients.scale(&inverse, &Scalar::ONE),
        }
    }

    pub fn contribute(&self, context: &Digest, rng: &mut impl CryptoRng) -> (UpdateProof, Self) {
        let secrets = Zeroizing::new([Scalar::random(rng)]);
        (UpdateProof::new(context, &*secrets), self.scale(&secrets[0]))
    }

    pub fn get_encoded_size(&self) -> usize {
        self.delta_g1.get_encoded_size() + self.delta_g2.get_encoded_size() + self.quotients.get_encoded_size()
    }

    pub fn verify_update(
        &self,
        context: &Digest,
        (proof, next): &(UpdateProof, Self),
        rng: &mut impl CryptoRng,
    ) -> Result<(), CeremonyError> {
        if [next.delta_g1.0.len(), next.delta_g2.0.len(), next.quotients.0.len()] != [1, 1, self.quotients.0.len()] {
            return Err(CeremonyError::WrongPointCount);
        }
        let (g1_update, g2_update) =
            ([self.delta_g1.0[0], next.delta_g1.0[0]], [self.delta_g2.0[0], next.delta_g2.0[0]]);
        if !proof.verify(context, &[g1_update]) {
            return Err(CeremonyError::InvalidUpdateProof);
        }
        let pairs = [g1_update, merge_pairs(&next.quotients.0, &self.quotients.0, rng)];
        let is_consistent = pairs.into_iter().all(|pair| has_same_ratio(pair, g2_update));
        if is_consistent { Ok(()) } else { Err(CeremonyError::InconsistentPoints) }
    }
}

/// Groth16 parameters under construction.
#[derive(Clone)]
pub(crate) struct CircuitKey {
    pub delta_points: DeltaPoints,
    /// The parameters at delta = 1.
    initial: groth16::Parameters<Bls12>,
}

/// Evaluates each variable's polynomial of one matrix in the exponent.
fn evaluate_matrix<G: PairingGroup>(system: &ConstraintSystem, matrix_index: usize, basis: &[G]) -> Vec<G> {
    let mut columns = vec![Vec::new(); system.variable_count];
    for (row, point) in system.rows.iter().zip(basis) {
        for (variable, coefficient) in &row[matrix_index].0 {
            columns[*variable].push((point, coefficient));
        }
    }
    let evaluate_column = |column: &Vec<(&G, &Scalar)>| {
        column.iter().map(|(point, coefficient)| multiply_by_coefficient(**point, **coefficient)).sum()
    };
    columns.par_iter().map(evaluate_column).collect()
}

/// A proving key omits the points of variables that a matrix does not use.
fn list_affine_points<G: PairingGroup>(points: &[G]) -> Arc<Vec<G::Affine>> {
    Arc::new(points.par_iter().filter(|point| !bool::from(point.is_identity())).map(G::to_affine).collect())
}

impl CircuitKey {
    /// Derives the state before any phase 2 contribution. This step has no secret.
    pub fn new(powers: &Powers, system: &ConstraintSystem) -> Self {
        let (low_powers, high_powers) = powers.tau_g1.0.split_at(powers.tau_g2.0.len());
        let basis = convert_to_lagrange_basis(low_powers);
        let [a, b, c] = [0, 1, 2].map(|matrix_index| evaluate_matrix(system, matrix_index, &basis));
        let beta_a = evaluate_matrix(system, 0, &convert_to_lagrange_basis(&powers.beta_g1.0));
        let alpha_b = evaluate_matrix(system, 1, &convert_to_lagrange_basis(&powers.alpha_g1.0));
        let b_g2 = evaluate_matrix(system, 1, &convert_to_lagrange_basis(&powers.tau_g2.0));
        let combined: Vec<_> = (0..c.len()).map(|index| beta_a[index] + alpha_b[index] + c[index]).collect();
        let (public_terms, private_terms) = combined.split_at(system.input_variable_count);
        let h: Vec<_> = high_powers.iter().zip(low_powers).map(|(high, low)| high - low).collect();
        let (g1, g2) = (G1Projective::generator(), G2Projective::generator());
        let initial = groth16::Parameters {
            vk: groth16::VerifyingKey {
                alpha_g1: powers.alpha_g1.0[0].into(),
                beta_g1: powers.beta_g1.0[0].into(),
                beta_g2: powers.beta_g2.0[0].into(),
                gamma_g2: g2.into(),
                delta_g1: g1.into(),
                delta_g2: g2.into(),
                ic: public_terms.iter().map(Into::into).collect(),
            },
            h: list_affine_points(&h),
            l: list_affine_points(private_terms),
            a: list_affine_points(&a),
            b_g1: list_affine_points(&b),
            b_g2: list_affine_points(&b_g2),
        };
        let quotients = Points([&h, private_terms].concat());
        Self {
            delta_points: DeltaPoints { delta_g1: Points(vec![g1]), delta_g2: Points(vec![g2]), quotients },
            initial,
        }
    }

    pub fn to_parameters(&self) -> groth16::Parameters<Bls12> {
        let DeltaPoints { delta_g1, delta_g2, quotients } = &self.delta_points;
        let (h, l) = quotients.0.split_at(self.initial.h.len());
        let mut parameters = self.initial.clone();
        (parameters.vk.delta_g1, parameters.vk.delta_g2) = (delta_g1.0[0].into(), delta_g2.0[0].into());
        (parameters.h, parameters.l) = (list_affine_points(h), list_affine_points(l));
        parameters
    }
}
