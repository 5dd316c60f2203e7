//! The quotient polynomial, by radix-2 transforms with consecutive elements in the lanes of one value.
//!
//! Evaluations are in bit-reversed order and coefficients in natural order, so no transform has to reorder.

use std::{array, iter};

use blstrs::Scalar;
use ff::{Field, PrimeField};
use septet_simd::{Fr, MAX_LANE_COUNT, Mask, ScalarLanes, build_mask, fuse};
use zeroize::Zeroizing;

/// Returns the first `size - 1` coefficients of `(a * b - c) / (x^size - 1)`, from the values of `a`, `b` and `c` at
/// the powers of a root of unity. Missing values are zero. `size` is a power of two and at least the lane count.
///
/// Let `a * b = low + x^size * high`. Then `c = low + high` and the quotient is `high`. Interpolating `a * b` on the
/// coset where `x^size = s` gives `low + s * high`, so `c` needs no transform to the coset.
pub fn compute_quotient<F: ScalarLanes>([a, b, c]: [&[Scalar]; 3], size: usize) -> Zeroizing<Vec<Scalar>> {
    let invert = |value: Scalar| value.invert().expect("the value is not zero");
    let root = Scalar::ROOT_OF_UNITY.pow_vartime([1 << (Scalar::S - size.ilog2())]);
    let (shift, size_inverse) = (Scalar::MULTIPLICATIVE_GENERATOR, invert(Scalar::from(size as u64)));
    let (forward, inverse) = rayon::join(|| Twiddles::<F>::new(root, size), || Twiddles::new(invert(root), size));
    let interpolate = |values| inverse.decimate_in_time(Polynomial::load_reversed(values, size));
    let evaluate_on_coset = |values| forward.decimate_in_frequency(interpolate(values).scale(size_inverse, shift));

    let divisor_inverse = size_inverse * invert(shift.pow_vartime([size as u64]) - Scalar::ONE);
    let interpolate_product = || {
        let (mut product, factor) = rayon::join(|| evaluate_on_coset(a), || evaluate_on_coset(b));
        product.0.iter_mut().zip(&factor.0).for_each(|(value, factor)| *value = *value * *factor);
        inverse.decimate_in_time(product).scale(divisor_inverse, invert(shift))
    };
    let (product, c) = rayon::join(interpolate_product, || interpolate(c).scale(divisor_inverse, Scalar::ONE));

    let mut quotient = Zeroizing::new(Vec::with_capacity(size));
    for (product, c) in product.0.iter().zip(&c.0) {
        quotient.extend((*product - *c).to_elements().map(|element| element.0));
    }
    quotient.pop();
    quotient
}

/// Coefficients or evaluations that derive from a witness.
struct Polynomial<F: ScalarLanes>(Vec<F>);

impl<F: ScalarLanes> Drop for Polynomial<F> {
    fn drop(&mut self) {
        self.0.fill(F::zero());
        std::hint::black_box(&self.0);
    }
}

impl<F: ScalarLanes> Polynomial<F> {
    fn load_reversed(values: &[Scalar], size: usize) -> Self {
        let get_value = |index: usize| {
            Fr(values.get(index.reverse_bits() >> (usize::BITS - size.ilog2())).copied().unwrap_or(Scalar::ZERO))
        };
        Self((0..size).step_by(F::LANE_COUNT).map(|start| F::from_fn(|lane| get_value(start + lane))).collect())
    }

    /// Multiplies element `i` by `first * ratio^i`.
    fn scale(mut self, first: Scalar, ratio: Scalar) -> Self {
        self.0.iter_mut().zip(iterate_powers::<F>(first, ratio)).for_each(|(value, power)| *value = *value * power);
        self
    }
}

fn iterate_powers<F: ScalarLanes>(first: Scalar, ratio: Scalar) -> impl Iterator<Item = F> {
    let step = F::splat(Fr(ratio.pow_vartime([F::LANE_COUNT as u64])));
    let first_group = F::from_fn(|lane| Fr(first * ratio.pow_vartime([lane as u64])));
    iter::successors(Some(first_group), move |group| Some(*group * step))
}

/// A stage whose butterflies join two lanes of one value.
struct LaneStage<F> {
    partners: [u8; MAX_LANE_COUNT],
    upper_lanes: Mask,
    /// One in the lower lane of each butterfly.
    twiddle: F,
}

impl<F: ScalarLanes> LaneStage<F> {
    /// Replaces `(lower, upper)` by `(lower + upper, lower - upper)`.
    #[inline(always)]
    fn apply_butterflies(&self, mut value: F) -> F {
        let partner = value.permute(self.partners);
        value.negate_lanes(self.upper_lanes);
        partner + value
    }
}

/// The twiddle factors of each stage, by ascending distance between the elements of a butterfly.
struct Twiddles<F> {
    lane_stages: Vec<LaneStage<F>>,
    value_stages: Vec<Vec<F>>,
}

impl<F: ScalarLanes> Twiddles<F> {
    fn new(root: Scalar, size: usize) -> Self {
        let (mut lane_stages, mut value_stages) = (Vec::new(), Vec::new());
        for distance in (0..size.ilog2()).map(|stage| 1usize << stage) {
            let stage_root = root.pow_vartime([(size / distance / 2) as u64]);
            if distance >= F::LANE_COUNT {
                value_stages.push(iterate_powers(Scalar::ONE, stage_root).take(distance / F::LANE_COUNT).collect());
                continue;
            }
            let get_exponent = |lane: usize| (lane % (2 * distance)).saturating_sub(distance) as u64;
            lane_stages.push(LaneStage {
                partners: array::from_fn(|lane| (lane ^ distance) as u8),
                upper_lanes: build_mask((0..F::LANE_COUNT).map(|lane| lane & distance != 0)),
                twiddle: F::from_fn(|lane| Fr(stage_root.pow_vartime([get_exponent(lane)]))),
            });
        }
        Self { lane_stages, value_stages }
    }

    /// Transforms from bit-reversed to natural order.
    fn decimate_in_time(&self, mut values: Polynomial<F>) -> Polynomial<F> {
        fuse!(F, {
            for stage in &self.lane_stages {
                for value in &mut values.0 {
                    *value = stage.apply_butterflies(*value * stage.twiddle);
                }
            }
            for twiddles in &self.value_stages {
                for ((lower, upper), twiddle) in iterate_butterflies(&mut values.0, twiddles) {
                    let product = *upper * *twiddle;
                    (*lower, *upper) = (*lower + product, *lower - product);
                }
            }
        });
        values
    }

    /// Transforms from natural to bit-reversed order.
    fn decimate_in_frequency(&self, mut values: Polynomial<F>) -> Polynomial<F> {
        fuse!(F, {
            for twiddles in self.value_stages.iter().rev() {
                for ((lower, upper), twiddle) in iterate_butterflies(&mut values.0, twiddles) {
                    (*lower, *upper) = (*lower + *upper, (*lower - *upper) * *twiddle);
                }
            }
            for stage in self.lane_stages.iter().rev() {
                for value in &mut values.0 {
                    *value = stage.apply_butterflies(*value) * stage.twiddle;
                }
            }
        });
        values
    }
}

#[inline(always)]
fn iterate_butterflies<'a, F>(
    values: &'a mut [F],
    twiddles: &'a [F],
) -> impl Iterator<Item = ((&'a mut F, &'a mut F), &'a F)> {
    values.chunks_exact_mut(2 * twiddles.len()).flat_map(move |block| {
        let (lower, upper) = block.split_at_mut(twiddles.len());
        lower.iter_mut().zip(upper).zip(twiddles)
    })
}
