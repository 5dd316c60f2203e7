//! The work that each proof needs once, however many equations it then takes part in.

use blstrs::Scalar;
use rand::CryptoRng;
use septet_simd::{BaseLanes, is_lane_set};

use super::{
    BatchItem,
    weight::{Weight, multiply_and_check},
};
use crate::bls::{
    curve::{G1, G2},
    decompress::{G1_SIZE, G2_SIZE, decompress_g1, decompress_g2},
};
use crate::curve::{Affine, PackedPoint};

/// A decoded proof whose points `A` and `C` are in G1. The Miller loop checks that `B` is in G2.
pub struct WeightedProof<'a, F: BaseLanes> {
    /// The proof's index in the batch.
    pub index: usize,
    pub inputs: &'a [Scalar],
    pub weight: Scalar,
    pub weighted_a: PackedPoint<G1<F>>,
    pub b: PackedPoint<G2<F>>,
    pub weighted_c: PackedPoint<G1<F>>,
}

/// Decodes the proofs, in order, and gives each a fresh weight. It omits those that are malformed.
pub fn decode_proofs<'a, F: BaseLanes>(
    items: &[BatchItem<'a>],
    input_count: usize,
    rng: &mut dyn CryptoRng,
) -> Vec<WeightedProof<'a, F>> {
    let weights: Vec<Weight> = items.iter().map(|_| Weight::generate(rng)).collect();
    let g1_points = decode_g1_points::<F>(items, &weights);
    let g2_points = decode_g2_points::<F>(items);
    let mut proofs = Vec::with_capacity(items.len());
    for (index, item) in items.iter().enumerate().filter(|(_, item)| item.inputs.len() == input_count) {
        if let (Some(weighted_a), Some(b), Some(weighted_c)) =
            (g1_points[2 * index], g2_points[index], g1_points[2 * index + 1])
        {
            let weight = weights[index].to_scalar();
            proofs.push(WeightedProof { index, inputs: item.inputs, weight, weighted_a, b, weighted_c });
        }
    }
    proofs
}

/// Returns `weight * A` and `weight * C` of each proof in turn.
fn decode_g1_points<F: BaseLanes>(items: &[BatchItem], weights: &[Weight]) -> Vec<Option<PackedPoint<G1<F>>>> {
    let encodings: Vec<_> =
        items.iter().flat_map(|item| [&item.proof[..G1_SIZE], &item.proof[G1_SIZE + G2_SIZE..]]).collect();
    let weights: Vec<_> = weights.iter().flat_map(|weight| [weight; 2]).collect();
    let (points, is_on_curve): (Vec<_>, Vec<_>) = encodings.chunks(F::LANE_COUNT).map(decompress_g1::<F>).unzip();
    let (products, is_in_subgroup) = multiply_and_check(&points, &weights);
    let masks =
        is_on_curve.iter().zip(is_in_subgroup).map(|(is_on_curve, is_in_subgroup)| is_on_curve & is_in_subgroup);
    let validity = masks.flat_map(|mask| (0..F::LANE_COUNT).map(move |lane| is_lane_set(mask, lane)));
    products.iter().flat_map(Affine::pack).zip(validity).map(|(point, is_valid)| is_valid.then_some(point)).collect()
}

/// Returns `B` of each proof.
fn decode_g2_points<F: BaseLanes>(items: &[BatchItem]) -> Vec<Option<PackedPoint<G2<F>>>> {
    let encodings: Vec<_> = items.iter().map(|item| &item.proof[G1_SIZE..G1_SIZE + G2_SIZE]).collect();
    let mut points = Vec::with_capacity(encodings.len().next_multiple_of(F::LANE_COUNT));
    for encodings in encodings.chunks(F::LANE_COUNT) {
        let (point, is_on_curve) = decompress_g2::<F>(encodings);
        points.extend(point.pack().enumerate().map(|(lane, point)| is_lane_set(is_on_curve, lane).then_some(point)));
    }
    points
}
