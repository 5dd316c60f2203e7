//! The work that each proof needs once, however many equations it then takes part in.

use std::ops::Range;

use blstrs::Scalar;
use rand::CryptoRng;
use septet_simd::{BaseLanes, Lanes as _, Mask, is_lane_set};

use super::{
    BatchItem, PROOF_SIZE, RootHints,
    short_weight::{ShortWeight, multiply_points, sum_weighted_points},
    weight::{Weight, multiply_and_check},
};
use crate::bls::{
    curve::{G1, G2},
    decompress::{G1_SIZE, G2_SIZE, decompress_g1, decompress_g2, write_coordinate},
    point::Projective,
};
use crate::curve::{Affine, Curve, PackedPoint};

/// The bytes of each point, in a proof and in its [`RootHints`].
const A_RANGE: Range<usize> = 0..G1_SIZE;
const B_RANGE: Range<usize> = G1_SIZE..G1_SIZE + G2_SIZE;
const C_RANGE: Range<usize> = G1_SIZE + G2_SIZE..PROOF_SIZE;

/// A proof's part in the equation, except for `C`. The Miller loop checks that `B` is in G2.
pub struct WeightedPair<'a, F: BaseLanes> {
    pub inputs: &'a [Scalar],
    pub weight: Scalar,
    pub weighted_a: PackedPoint<G1<F>>,
    pub b: PackedPoint<G2<F>>,
}

/// A decoded proof whose points `A` and `C` are in G1.
pub struct WeightedProof<'a, F: BaseLanes> {
    /// The proof's index in the batch.
    pub index: usize,
    pub pair: WeightedPair<'a, F>,
    pub weighted_c: PackedPoint<G1<F>>,
    pub hints: RootHints,
}

/// Decoded proofs whose points `A` and `C` are on the curve.
pub struct RelayedProofs<'a, F: BaseLanes> {
    pub pairs: Vec<WeightedPair<'a, F>>,
    /// Its lanes add up to the weighted sum of `C`.
    pub c_sum: Projective<G1<F>>,
}

/// Decodes the proofs, in order, and gives each a fresh weight. It omits those that are malformed.
pub fn decode_proofs<'a, F: BaseLanes>(
    items: &[BatchItem<'a>],
    input_count: usize,
    rng: &mut dyn CryptoRng,
) -> Vec<WeightedProof<'a, F>> {
    let weights: Vec<Weight> = items.iter().map(|_| Weight::generate(rng)).collect();
    let encodings: Vec<_> = items.iter().flat_map(|item| [&item.proof[A_RANGE], &item.proof[C_RANGE]]).collect();
    let (g1_points, is_on_curve) = decompress_groups(&encodings, None, decompress_g1::<F>);
    let point_weights: Vec<_> = weights.iter().flat_map(|weight| [weight; 2]).collect();
    let (products, is_in_subgroup) = multiply_and_check(&g1_points, &point_weights);
    let products: Vec<_> = products.iter().flat_map(Affine::pack).collect();
    let g1_roots: Vec<_> = g1_points.iter().flat_map(|point| write_coordinate(point.y)).collect();
    let (b_points, is_b_on_curve) =
        decompress_groups(&list_parts(items.iter().map(|item| item.proof), B_RANGE), None, decompress_g2::<F>);
    let b_roots = b_points.iter().flat_map(|b| write_coordinate(b.y.imaginary).zip(write_coordinate(b.y.real)));

    let is_set = |masks: &[Mask], index: usize| is_lane_set(masks[index / F::LANE_COUNT], index % F::LANE_COUNT);
    let mut proofs = Vec::with_capacity(items.len());
    for (index, (item, (b, b_root))) in
        items.iter().zip(b_points.iter().flat_map(Affine::pack).zip(b_roots)).enumerate()
    {
        let a_index = 2 * index;
        let c_index = a_index + 1;
        let is_in_g1 = |point_index| is_set(&is_on_curve, point_index) && is_set(&is_in_subgroup, point_index);
        if item.inputs.len() == input_count && is_in_g1(a_index) && is_in_g1(c_index) && is_set(&is_b_on_curve, index) {
            let weight = weights[index].to_scalar();
            let pair = WeightedPair { inputs: item.inputs, weight, weighted_a: products[a_index], b };
            let roots = [g1_roots[a_index], b_root.0, b_root.1, g1_roots[c_index]];
            let hints = roots.as_flattened().try_into().expect("a proof has four coordinates");
            proofs.push(WeightedProof { index, pair, weighted_c: products[c_index], hints });
        }
    }
    proofs
}

/// Decodes the proofs without checking that `A` and `C` are in G1, and gives each a fresh weight.
///
/// Returns `None` if any proof is malformed.
pub fn decode_relayed_proofs<'a, F: BaseLanes>(
    items: &[BatchItem<'a>],
    hints: &[&RootHints],
    input_count: usize,
    rng: &mut dyn CryptoRng,
) -> Option<RelayedProofs<'a, F>> {
    if items.iter().any(|item| item.inputs.len() != input_count) {
        return None;
    }
    let a_points = decompress_all(items, hints, A_RANGE, decompress_g1::<F>)?;
    let b_points = decompress_all(items, hints, B_RANGE, decompress_g2::<F>)?;
    let c_points = decompress_all(items, hints, C_RANGE, decompress_g1::<F>)?;
    let weights: Vec<_> = items.iter().map(|_| ShortWeight::generate(rng)).collect();
    let products = multiply_points(&a_points, &weights);
    let points = products.iter().flat_map(Affine::pack).zip(b_points.iter().flat_map(Affine::pack));
    let pairs = items.iter().zip(&weights).zip(points).map(|((item, weight), (weighted_a, b))| WeightedPair {
        inputs: item.inputs,
        weight: weight.to_scalar(),
        weighted_a,
        b,
    });
    Some(RelayedProofs { pairs: pairs.collect(), c_sum: sum_weighted_points(&c_points, &weights) })
}

type Decompress<C> = fn(&[&[u8]], Option<&[&[u8]]>) -> (Affine<C>, Mask);

/// Returns the points at `range` of all `items`, or `None` unless each is on its curve.
fn decompress_all<C: Curve>(
    items: &[BatchItem],
    hints: &[&RootHints],
    range: Range<usize>,
    decompress: Decompress<C>,
) -> Option<Vec<Affine<C>>> {
    let encodings = list_parts(items.iter().map(|item| item.proof), range.clone());
    let hints = list_parts(hints.iter().copied(), range);
    let (points, masks) = decompress_groups(&encodings, Some(&hints), decompress);
    (masks.iter().map(|mask| mask.count_ones() as usize).sum::<usize>() == items.len()).then_some(points)
}

/// Returns a point and its valid lanes for each group of `encodings`.
fn decompress_groups<C: Curve>(
    encodings: &[&[u8]],
    hints: Option<&[&[u8]]>,
    decompress: Decompress<C>,
) -> (Vec<Affine<C>>, Vec<Mask>) {
    let lane_count = C::Field::LANE_COUNT;
    let mut hint_groups = hints.unwrap_or_default().chunks(lane_count);
    encodings.chunks(lane_count).map(|group| decompress(group, hint_groups.next())).unzip()
}

fn list_parts<'a>(arrays: impl Iterator<Item = &'a [u8; PROOF_SIZE]>, range: Range<usize>) -> Vec<&'a [u8]> {
    arrays.map(|array| &array[range.clone()]).collect()
}
