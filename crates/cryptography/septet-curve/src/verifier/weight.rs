//! Random batch weights whose multiplication reuses the doublings of the G1 subgroup check.
//!
//! The check computes `2^i * P` and `2^i * |z| * P` for `i < 64`, and the endomorphism `(x, y) -> (beta * x, y)`
//! multiplies by `lambda = -z^2`, a cube root of unity. A weight is a sum of 31 such multiples, so it costs 31 additions
//! and no doubling:
//!
//! ```text
//! weight = sum over j < 16 of digit_j * 16^j + |z| * sum over j < 15 of digit_(16 + j) * 16^j
//! digit  = (1 or -1) * (1, lambda or lambda^2) * (1, 2 or 4)
//! ```
//!
//! The `18^31 > 2^129` digit strings give distinct, nonzero scalars:
//!
//! 1. Read `lambda` as a complex cube root of unity. An Eisenstein integer that is zero modulo
//!    `r = lambda^2 + lambda + 1` has a norm divisible by `r`. A difference of weights has a magnitude below
//!    `2^123 < sqrt(r)`, so weights that are equal as scalars are equal as Eisenstein integers.
//! 2. Two first sums differ by less than `2^63.1 < |z|`, so equal weights agree in both sums.
//! 3. In the Eisenstein integers 2 is prime, so the 2-adic valuation of a sum gives the shift of its lowest digit. The
//!    next digit lies at least two bits higher and the six units differ modulo 4, which gives the unit. Subtract that
//!    digit and repeat.

use std::array;

use blstrs::Scalar;
use ff::PrimeField;
use rand::{
    CryptoRng,
    distr::{Distribution, Uniform},
};
use septet_simd::{BaseLanes, Mask, build_mask, fuse};

use crate::bls::{
    affine::AffineBatch,
    constants::{PARAMETER, get_cube_root},
    curve::G1,
    point::Projective,
};
use crate::curve::{Affine, PointSum, normalize_points};

const DIGIT_COUNT: usize = 31;
const WINDOW_BITS: usize = 4;
const WINDOWS_PER_PASS: usize = 16;
/// The number of points from which affine formulas save more than their 166 inversions cost, in one lane. In several
/// lanes the projective formulas share reductions and are as fast.
const MIN_AFFINE_POINT_COUNT: usize = 12;

/// The scalar `(-1)^is_negative * lambda^rotation * 2^shift`, with `rotation` and `shift` below 3.
#[derive(Clone, Copy)]
struct Digit {
    is_negative: bool,
    rotation: u8,
    shift: u8,
}

pub struct Weight([Digit; DIGIT_COUNT]);

impl Weight {
    pub fn generate(rng: &mut dyn CryptoRng) -> Self {
        let distribution = Uniform::new(0u8, 18).expect("the range is not empty");
        Self(array::from_fn(|_| {
            let code = distribution.sample(rng);
            Digit { is_negative: code >= 9, rotation: code / 3 % 3, shift: code % 3 }
        }))
    }

    pub fn to_scalar(&self) -> Scalar {
        let mut coefficients = [0i128; 3];
        for (index, digit) in self.0.iter().enumerate() {
            let pass_factor = if index < WINDOWS_PER_PASS { 1 } else { i128::from(PARAMETER) };
            let magnitude = pass_factor << (index % WINDOWS_PER_PASS * WINDOW_BITS + usize::from(digit.shift));
            coefficients[usize::from(digit.rotation)] += if digit.is_negative { -magnitude } else { magnitude };
        }
        combine_coefficients(coefficients)
    }
}

/// Returns the scalar with these coefficients of 1, `lambda` and `lambda^2`, whose magnitudes are below `2^126`.
pub fn combine_coefficients(coefficients: [i128; 3]) -> Scalar {
    // 1 + lambda + lambda^2 = 0, so adding 2^126 to each coefficient makes it positive and keeps the sum.
    let [constant, linear, quadratic] = coefficients.map(|value| convert_to_scalar((value + (1 << 126)) as u128));
    let lambda = -convert_to_scalar(u128::from(PARAMETER).pow(2));
    (quadratic * lambda + linear) * lambda + constant
}

fn convert_to_scalar(value: u128) -> Scalar {
    let mut bytes = [0; 32];
    bytes[..16].copy_from_slice(&value.to_le_bytes());
    Scalar::from_repr(bytes).expect("a 128-bit integer is below the modulus")
}

/// Multiplies each lane of `points` by its item of `weights`, and returns the lanes that are in G1, by the test that
/// `blst` uses: `(beta * x, y) = [-z^2] (x, y)`. The results are arbitrary in lanes that are the identity or not on the
/// curve, and so are the products of lanes outside G1.
pub fn multiply_and_check<F: BaseLanes>(
    points: &[Affine<G1<F>>],
    weights: &[&Weight],
) -> (Vec<Affine<G1<F>>>, Vec<Mask>) {
    if F::LANE_COUNT == 1 && points.len() >= MIN_AFFINE_POINT_COUNT {
        multiply_affine(points, weights)
    } else {
        multiply_projective(points, weights)
    }
}

fn multiply_projective<F: BaseLanes>(points: &[Affine<G1<F>>], weights: &[&Weight]) -> (Vec<Affine<G1<F>>>, Vec<Mask>) {
    let rotations = get_rotations::<F>();
    let multiply = |(point, weights): (&Affine<G1<F>>, &[&Weight])| {
        let select = |multiples: &[Projective<G1<F>>; WINDOW_BITS], digit_index| {
            let digits = DigitLanes::new(weights, digit_index);
            let Affine { x, y } = digits.apply(|shift| [&multiples[shift].x, &multiples[shift].y], &rotations);
            Projective { x, y, z: digits.select_shift(|shift| &multiples[shift].z) }
        };
        let [product, Projective { x, y, z }] =
            compute_multiples(Projective::from_affine(point), Projective::double, Projective::add, select);
        (product, (point.x * rotations[1] * z - x).is_zero() & (point.y * z + y).is_zero())
    };
    let (products, masks): (Vec<_>, _) = points.iter().zip(weights.chunks(F::LANE_COUNT)).map(multiply).unzip();
    (normalize_points(&products), masks)
}

/// A zero denominator proves that a point `P` is outside G1. It needs two summands `a * P = b * P` or `a * P = -b * P`,
/// but neither `a - b` nor `a + b` is a multiple of `r`. In the product by `|z|`, `0 < a < b < 2^64`. In the product
/// by a weight, each is a prefix of a digit string, which is not zero by the argument at the top of this file.
fn multiply_affine<F: BaseLanes>(points: &[Affine<G1<F>>], weights: &[&Weight]) -> (Vec<Affine<G1<F>>>, Vec<Mask>) {
    let rotations = get_rotations::<F>();
    let select = |multiples: &[AffineBatch<F>; WINDOW_BITS], digit_index| {
        let summands = weights.chunks(F::LANE_COUNT).enumerate().map(|(index, weights)| {
            let get_coordinates = |shift: usize| [&multiples[shift].points[index].x, &multiples[shift].points[index].y];
            DigitLanes::new(weights, digit_index).apply(get_coordinates, &rotations)
        });
        AffineBatch { points: summands.collect(), is_defined: multiples[WINDOW_BITS - 1].is_defined.clone() }
    };
    let [product, multiple] =
        compute_multiples(AffineBatch::new(points), AffineBatch::double, AffineBatch::add, select);
    let masks = points.iter().zip(&multiple.points).enumerate().map(|(index, (point, Affine { x, y }))| {
        let is_defined = product.is_defined[index] & multiple.is_defined[index];
        is_defined & (point.x * rotations[1] - *x).is_zero() & (point.y + *y).is_zero()
    });
    let masks = masks.collect();
    (product.points, masks)
}

/// Returns `[weight * base, z^2 * base]`. `select_summand(multiples, i)` must return `digit_i * multiples[0]`, where
/// each item of `multiples` is twice the previous one.
fn compute_multiples<P: Clone>(
    base: P,
    double: impl Fn(&P) -> P,
    add: impl Fn(&P, &P) -> P,
    select_summand: impl Fn(&[P; WINDOW_BITS], usize) -> P,
) -> [P; 2] {
    let accumulate = |sum: &mut Option<P>, summand: &P| match sum {
        Some(sum) => *sum = add(sum, summand),
        None => *sum = Some(summand.clone()),
    };
    let mut product = None;
    let mut multiples: [P; WINDOW_BITS] = array::from_fn(|_| base.clone());
    for pass in 0..2 {
        let mut parameter_multiple = None;
        for bit in 0..WINDOWS_PER_PASS * WINDOW_BITS {
            let (digit_index, shift) = (pass * WINDOWS_PER_PASS + bit / WINDOW_BITS, bit % WINDOW_BITS);
            if bit > 0 {
                multiples[shift] = double(&multiples[(bit - 1) % WINDOW_BITS]);
            }
            if PARAMETER >> bit & 1 == 1 {
                accumulate(&mut parameter_multiple, &multiples[shift]);
            }
            if shift == WINDOW_BITS - 1 && digit_index < DIGIT_COUNT {
                accumulate(&mut product, &select_summand(&multiples, digit_index));
            }
        }
        multiples[0] = parameter_multiple.expect("the parameter is not zero");
    }
    let [multiple, ..] = multiples;
    [product.expect("a weight has digits"), multiple]
}

/// Returns `[1, beta, beta^2]`.
pub fn get_rotations<F: BaseLanes>() -> [F; 3] {
    let beta = F::splat(get_cube_root());
    [F::one(), beta, beta.square()]
}

/// One digit per lane. Item `i` of each array holds the lanes with the value `i + 1`.
struct DigitLanes {
    is_negative: Mask,
    rotations: [Mask; 2],
    shifts: [Mask; 2],
}

impl DigitLanes {
    fn new(weights: &[&Weight], digit_index: usize) -> Self {
        let digits = || weights.iter().map(|weight| weight.0[digit_index]);
        Self {
            is_negative: build_mask(digits().map(|digit| digit.is_negative)),
            rotations: [1, 2].map(|rotation| build_mask(digits().map(|digit| digit.rotation == rotation))),
            shifts: [1, 2].map(|shift| build_mask(digits().map(|digit| digit.shift == shift))),
        }
    }

    fn select_shift<'a, F: BaseLanes>(&self, get_value: impl Fn(usize) -> &'a F) -> F {
        select_lanes(self.shifts, get_value)
    }

    /// Returns `x` and `y` of `digit * P`, from those of `2^shift * P`.
    fn apply<'a, F: BaseLanes>(
        &self,
        get_coordinates: impl Fn(usize) -> [&'a F; 2],
        rotations: &[F; 3],
    ) -> Affine<G1<F>> {
        fuse!(F, {
            let x = self.select_shift(|shift| get_coordinates(shift)[0]);
            let mut y = self.select_shift(|shift| get_coordinates(shift)[1]);
            y.negate_lanes(self.is_negative);
            Affine { x: x * select_lanes(self.rotations, |rotation| &rotations[rotation]), y }
        })
    }
}

/// Takes the lanes in `masks[i]` from `get_value(i + 1)`, and the others from `get_value(0)`.
#[inline(always)]
pub fn select_lanes<'a, F: BaseLanes>(masks: [Mask; 2], get_value: impl Fn(usize) -> &'a F) -> F {
    fuse!(F, F::select(masks[1], *get_value(2), F::select(masks[0], *get_value(1), *get_value(0))))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use blstrs::{G1Affine, G1Projective};
    use group::Group;
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use septet_simd::{Fp, Lanes};

    use super::*;
    use crate::curve::Curve;

    /// A point outside G1 may satisfy the pairing equation, so only this check rejects it.
    #[test]
    fn matches_products_and_subgroup_check_of_blst_with_both_formulas() {
        let mut rng = StdRng::seed_from_u64(1);
        let order_three = G1::<Fp>::build_point(Fp::zero(), Fp::one().scale(2));
        let mut points = vec![order_three];
        for _ in 0..16 {
            let member = G1Projective::random(&mut rng);
            let decode = || G1Affine::from_compressed_unchecked(&rng.random()).into_option();
            let curve_point = std::iter::repeat_with(decode).flatten().next().unwrap();
            points.extend([member.into(), (member + order_three).into(), curve_point]);
        }
        let weights: Vec<_> = points.iter().map(|_| Weight::generate(&mut rng)).collect();
        let lanes: Vec<_> = points.iter().map(|point| Affine::<G1<Fp>>::splat(*point)).collect();
        for multiply in [multiply_affine::<Fp>, multiply_projective::<Fp>] {
            let (products, masks) = multiply(&lanes, &weights.iter().collect::<Vec<_>>());
            for (index, point) in points.iter().enumerate() {
                assert_eq!(masks[index], point.is_torsion_free().unwrap_u8(), "index {index}");
                if masks[index] == 1 {
                    let product = G1::<Fp>::build_point(products[index].x, products[index].y);
                    assert_eq!(product, (point * weights[index].to_scalar()).into());
                }
            }
        }
    }

    /// Proofs would still verify with fewer distinct weights, so only this test detects a loss of soundness.
    #[test]
    fn generates_all_combinations_of_adjacent_digits_as_distinct_scalars() {
        let mut rng = StdRng::seed_from_u64(1);
        let samples: Vec<_> = (0..8_000).map(|_| Weight::generate(&mut rng)).collect();
        for index in 0..DIGIT_COUNT - 1 {
            let replace_digits = |sample: &Weight| {
                let mut weight = Weight(samples[0].0);
                weight.0[index..index + 2].copy_from_slice(&sample.0[index..index + 2]);
                weight.to_scalar().to_repr()
            };
            assert_eq!(samples.iter().map(replace_digits).collect::<HashSet<_>>().len(), 18 * 18, "index {index}");
        }
    }
}
