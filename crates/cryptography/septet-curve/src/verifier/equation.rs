//! The weighted Groth16 equation of a set of proofs:
//!
//! ```text
//! product of e(w_i * A_i, B_i) * e(sum of w_i * alpha, -beta) * e(sum of w_i * I_i, -gamma) * e(sum of w_i * C_i, -delta) = 1
//! ```
//!
//! `I_i` is the key's combination of proof `i`'s public inputs. The last three factors are the *key pairs*.

use std::array;

use blstrs::{Bls12, Scalar};
use ff::Field;
use septet_simd::{BaseLanes, Mask};

use super::decode::{WeightedPair, WeightedProof};
use crate::{
    bls::{
        curve::{G1, G2},
        point::Projective,
    },
    curve::{Affine, PackedPoint, PointSum, normalize_points},
    multiplication::fixed_base::{FixedBaseTable, add_fixed_products},
    pairing::{PointPair, PreparedLines, is_each_lane_one, is_lane_product_one, run_miller_loop},
};

/// Gives 32 additions per public input from a table of 0.5 MB.
const TABLE_WINDOW_BITS: usize = 8;
const KEY_PAIR_COUNT: usize = 3;

type PackedPair<'a, F> = (&'a PackedPoint<G1<F>>, &'a PackedPoint<G2<F>>);

pub struct PreparedKey<F: BaseLanes> {
    alpha_table: FixedBaseTable<G1<F>>,
    /// The table of the constant input, then one per public input.
    input_tables: Vec<FixedBaseTable<G1<F>>>,
    /// `-beta`, `-gamma` and `-delta`.
    key_points: Vec<PackedPoint<G2<F>>>,
    /// The lines of each key point, in every lane.
    repeated_lines: [PreparedLines<F>; KEY_PAIR_COUNT],
    /// The lines of the key points, one point per lane.
    grouped_lines: Vec<PreparedLines<F>>,
    identity: PackedPoint<G1<F>>,
}

impl<F: BaseLanes> PreparedKey<F> {
    pub fn new(key: &groth16::VerifyingKey<Bls12>) -> Self {
        let points = [-key.beta_g2, -key.gamma_g2, -key.delta_g2];
        let groups = points.chunks(F::LANE_COUNT).map(Affine::<G2<F>>::load);
        let key_points: Vec<_> = groups.flat_map(|group| group.pack()).take(KEY_PAIR_COUNT).collect();
        let prepare = |group: &[_]| PreparedLines::new(&Affine::gather(|lane| &group[lane % group.len()]));
        Self {
            alpha_table: FixedBaseTable::new(key.alpha_g1, TABLE_WINDOW_BITS),
            input_tables: key.ic.iter().map(|base| FixedBaseTable::new(*base, TABLE_WINDOW_BITS)).collect(),
            repeated_lines: array::from_fn(|index| prepare(&key_points[index..=index])),
            grouped_lines: key_points.chunks(F::LANE_COUNT).map(prepare).collect(),
            key_points,
            identity: Default::default(),
        }
    }

    pub fn get_input_count(&self) -> usize {
        self.input_tables.len() - 1
    }

    /// Returns whether the equation holds for `proofs`, using all lanes for this one equation.
    pub fn check_set(&self, proofs: &[WeightedProof<F>]) -> bool {
        let c_sum = self
            .sum_c_points(proofs.len().div_ceil(F::LANE_COUNT), |group, lane| proofs.get(group * F::LANE_COUNT + lane));
        self.check_equation(proofs.iter().map(|proof| &proof.pair), c_sum)
    }

    /// Like [`Self::check_set`], for the proofs with `pairs`. The lanes of `c_sum` add up to their weighted sum of `C`.
    pub fn check_equation<'a>(
        &self,
        pairs: impl Iterator<Item = &'a WeightedPair<'a, F>> + Clone,
        c_sum: Projective<G1<F>>,
    ) -> bool {
        let scalars = self.fold_inputs(pairs.clone());
        let alpha_sum = add_fixed_products(Projective::identity(), &[(&self.alpha_table, scalars[0])]);
        let terms: Vec<_> = self.input_tables.iter().zip(scalars).collect();
        let input_sum = terms.chunks(F::LANE_COUNT).fold(Projective::identity(), add_fixed_products);
        let sums = normalize_points(&[alpha_sum, input_sum.sum_lanes(), c_sum.sum_lanes()]);
        let sums: Vec<_> = sums.iter().flat_map(|sum| sum.pack().take(1)).collect();

        let mut pairs: Vec<PackedPair<F>> = pairs.map(|pair| (&pair.weighted_a, &pair.b)).collect();
        let mut prepared_pairs = Vec::new();
        // The key pairs cost nothing in unused lanes of the last group.
        if pairs.len().next_multiple_of(F::LANE_COUNT) - pairs.len() >= KEY_PAIR_COUNT {
            pairs.extend(sums.iter().zip(&self.key_points));
        } else {
            let gather = |group: &[_]| Affine::gather(|lane| group.get(lane).unwrap_or(&self.identity));
            prepared_pairs.extend(sums.chunks(F::LANE_COUNT).map(gather).zip(&self.grouped_lines));
        }
        let gather = |group: &[PackedPair<F>]| self.gather_pairs(|lane| group.get(lane).copied());
        let pairs: Vec<_> = pairs.chunks(F::LANE_COUNT).map(gather).collect();
        let (miller_value, is_in_subgroup) = run_miller_loop(&pairs, &prepared_pairs);
        is_in_subgroup == F::ALL_LANES && is_lane_product_one(&miller_value)
    }

    /// Checks up to one set per lane, and returns the lanes whose equation holds.
    pub fn check_sets(&self, sets: &[&[WeightedProof<F>]]) -> Mask {
        let scalars: Vec<_> =
            sets.iter().map(|proofs| self.fold_inputs(proofs.iter().map(|proof| &proof.pair))).collect();
        let add_products = |sum, (input_index, table): (usize, _)| {
            add_fixed_products(sum, &scalars.iter().map(|scalars| (table, scalars[input_index])).collect::<Vec<_>>())
        };
        let alpha_sum = add_products(Projective::identity(), (0, &self.alpha_table));
        let input_sum = self.input_tables.iter().enumerate().fold(Projective::identity(), add_products);
        let group_count = sets.iter().map(|proofs| proofs.len()).max().unwrap_or(0);
        let get_proof = |group: usize, lane: usize| sets.get(lane)?.get(group);
        let sums = normalize_points(&[alpha_sum, input_sum, self.sum_c_points(group_count, get_proof)]);

        let prepared_pairs: Vec<_> = sums.into_iter().zip(&self.repeated_lines).collect();
        let gather = |group| {
            self.gather_pairs(|lane| get_proof(group, lane).map(|proof| (&proof.pair.weighted_a, &proof.pair.b)))
        };
        let pairs: Vec<_> = (0..group_count).map(gather).collect();
        let (miller_value, is_in_subgroup) = run_miller_loop(&pairs, &prepared_pairs);
        is_in_subgroup & is_each_lane_one(&miller_value)
    }

    /// Returns the sum of the weights, then the weighted sum of each public input.
    fn fold_inputs<'a>(&self, pairs: impl Iterator<Item = &'a WeightedPair<'a, F>>) -> Vec<Scalar> {
        let mut sums = vec![Scalar::ZERO; self.input_tables.len()];
        for pair in pairs {
            sums[0] += pair.weight;
            for (sum, input) in sums[1..].iter_mut().zip(pair.inputs) {
                *sum += pair.weight * input;
            }
        }
        sums
    }

    /// Returns each lane's sum of `weighted_c` over the proofs that `get_proof(group, lane)` yields.
    fn sum_c_points<'a>(
        &'a self,
        group_count: usize,
        get_proof: impl Fn(usize, usize) -> Option<&'a WeightedProof<'a, F>>,
    ) -> Projective<G1<F>> {
        (0..group_count).fold(Projective::identity(), |sum, group| {
            let get_point = |lane| get_proof(group, lane).map_or(&self.identity, |proof| &proof.weighted_c);
            sum.add_affine(&Affine::gather(get_point))
        })
    }

    /// Loads each lane's pair, or a pair whose pairing is one.
    fn gather_pairs<'a>(&'a self, get_pair: impl Fn(usize) -> Option<PackedPair<'a, F>>) -> PointPair<F> {
        let get_pair = |lane| get_pair(lane).unwrap_or((&self.identity, &self.key_points[0]));
        (Affine::gather(|lane| get_pair(lane).0), Affine::gather(|lane| get_pair(lane).1))
    }
}
