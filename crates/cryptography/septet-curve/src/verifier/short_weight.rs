//! Random batch weights that take 66 doublings, for points whose subgroup is not checked.
//!
//! The endomorphism `(x, y) -> (beta * x, y)` multiplies a point of G1 by `lambda`, a cube root of unity:
//!
//! ```text
//! weight = sum over j < 23 of digit_j * 8^j
//! digit  = (1 or -1) * (1, lambda or lambda^2) * (one of the eight MULTIPLES)
//! ```
//!
//! The `48^23 > 2^128` digit strings give distinct scalars. Read `lambda` as a complex cube root of unity. The digits
//! then differ modulo 8, so the strings are distinct Eisenstein integers. An Eisenstein integer that is zero modulo
//! `r = lambda^2 + lambda + 1` has a norm divisible by `r`, and a difference of weights has a norm below `2^140 < r`.
//!
//! All formulas are complete, so they hold for every point of the curve.

use std::array;

use blstrs::Scalar;
use rand::{
    CryptoRng,
    distr::{Distribution, Uniform},
};
use septet_simd::{BaseLanes, build_mask, fuse};

use super::weight::{combine_coefficients, get_rotations, select_lanes};
use crate::{
    bls::{curve::G1, point::Projective},
    curve::{Affine, PointSum, normalize_points},
};

const DIGIT_COUNT: usize = 23;
const WINDOW_BITS: usize = 3;
const MULTIPLE_COUNT: usize = 8;

/// The scalar `(-1)^is_negative * lambda^rotation`, with `rotation` below 3.
#[derive(Clone, Copy)]
struct Unit {
    is_negative: bool,
    rotation: u8,
}

/// Multiple 0 is 1. Multiple `i + 1` is the sum of an earlier multiple and a unit, which item `i` gives.
const MULTIPLE_STEPS: [(usize, Unit); MULTIPLE_COUNT - 1] = {
    let one = Unit { is_negative: false, rotation: 0 };
    let minus_lambda = Unit { is_negative: true, rotation: 1 };
    let one_plus_lambda = Unit { is_negative: true, rotation: 2 };
    [
        (0, one_plus_lambda),
        (1, one),
        (1, one_plus_lambda),
        (2, minus_lambda),
        (2, one),
        (3, one_plus_lambda),
        (5, one_plus_lambda),
    ]
};

/// The coefficients of 1, `lambda` and `lambda^2` in each multiple.
const MULTIPLES: [[i8; 3]; MULTIPLE_COUNT] = {
    let mut multiples = [[1, 0, 0]; MULTIPLE_COUNT];
    let mut index = 1;
    while index < MULTIPLE_COUNT {
        let (source_index, unit) = MULTIPLE_STEPS[index - 1];
        multiples[index] = multiples[source_index];
        multiples[index][unit.rotation as usize] += if unit.is_negative { -1 } else { 1 };
        index += 1;
    }
    multiples
};

#[derive(Clone, Copy)]
struct Digit {
    unit: Unit,
    multiple_index: u8,
}

impl Digit {
    const VALUE_COUNT: u8 = 6 * MULTIPLE_COUNT as u8;

    fn from_code(code: u8) -> Self {
        Self { unit: Unit { is_negative: code % 2 == 1, rotation: code / 2 % 3 }, multiple_index: code / 6 }
    }

    /// Returns the coefficients of 1, `lambda` and `lambda^2`.
    fn to_coefficients(self) -> [i8; 3] {
        let mut coefficients = MULTIPLES[usize::from(self.multiple_index)];
        coefficients.rotate_right(self.unit.rotation.into());
        coefficients.map(|value| if self.unit.is_negative { -value } else { value })
    }
}

pub struct ShortWeight([Digit; DIGIT_COUNT]);

impl ShortWeight {
    pub fn generate(rng: &mut dyn CryptoRng) -> Self {
        let distribution = Uniform::new(0, Digit::VALUE_COUNT).expect("the range is not empty");
        Self(array::from_fn(|_| Digit::from_code(distribution.sample(rng))))
    }

    pub fn to_scalar(&self) -> Scalar {
        combine_coefficients(self.0.iter().rev().fold([0; 3], |sums: [i128; 3], digit| {
            let coefficients = digit.to_coefficients();
            array::from_fn(|power| (sums[power] << WINDOW_BITS) + i128::from(coefficients[power]))
        }))
    }
}

/// The [`MULTIPLES`] of one point per lane, with the weights of those lanes.
struct MultipleTable<'a, F: BaseLanes> {
    multiples: [Projective<G1<F>>; MULTIPLE_COUNT],
    weights: &'a [ShortWeight],
    rotations: &'a [F; 3],
}

impl<'a, F: BaseLanes> MultipleTable<'a, F> {
    /// The lanes of `point` that have a weight must be on the curve and not the identity.
    fn new(point: &Affine<G1<F>>, weights: &'a [ShortWeight], rotations: &'a [F; 3]) -> Self {
        let rotated_x = [point.x, point.x * rotations[1], point.x * rotations[2]];
        let mut multiples = [Projective::from_affine(point); MULTIPLE_COUNT];
        for (index, (source_index, unit)) in MULTIPLE_STEPS.into_iter().enumerate() {
            let y = if unit.is_negative { -point.y } else { point.y };
            multiples[index + 1] =
                multiples[source_index].add_finite(&Affine { x: rotated_x[usize::from(unit.rotation)], y });
        }
        let unused_lanes = build_mask((0..F::LANE_COUNT).map(|lane| lane >= weights.len()));
        multiples[0].assign_lanes(unused_lanes, &Projective::identity());
        Self { multiples, weights, rotations }
    }

    /// Returns each lane's digit at `digit_index` times its point, or the identity in a lane without a weight.
    fn select_summand(&self, digit_index: usize) -> Projective<G1<F>> {
        let digits = || self.weights.iter().map(|weight| weight.0[digit_index]);
        let mut summand = self.multiples[0];
        for (index, multiple) in self.multiples.iter().enumerate().skip(1) {
            let lanes = build_mask(digits().map(|digit| usize::from(digit.multiple_index) == index));
            if lanes != 0 {
                summand.assign_lanes(lanes, multiple);
            }
        }
        summand.negate_lanes(build_mask(digits().map(|digit| digit.unit.is_negative)));
        let rotated_lanes = [1, 2].map(|rotation| build_mask(digits().map(|digit| digit.unit.rotation == rotation)));
        summand.x = fuse!(F, summand.x * select_lanes(rotated_lanes, |rotation| &self.rotations[rotation]));
        summand
    }
}

/// Returns the sum of `8^j * get_summand(j)` over all digit indexes `j`.
fn combine_digits<F: BaseLanes>(get_summand: impl Fn(usize) -> Projective<G1<F>>) -> Projective<G1<F>> {
    (0..DIGIT_COUNT - 1).rev().fold(get_summand(DIGIT_COUNT - 1), |sum, digit_index| {
        (0..WINDOW_BITS).fold(sum, |sum, _| sum.double()).add(&get_summand(digit_index))
    })
}

/// Multiplies each lane of `points` by its item of `weights`.
pub fn multiply_points<F: BaseLanes>(points: &[Affine<G1<F>>], weights: &[ShortWeight]) -> Vec<Affine<G1<F>>> {
    let rotations = get_rotations::<F>();
    let multiply = |(point, weights)| {
        let table = MultipleTable::new(point, weights, &rotations);
        combine_digits(|digit_index| table.select_summand(digit_index))
    };
    normalize_points(&points.iter().zip(weights.chunks(F::LANE_COUNT)).map(multiply).collect::<Vec<_>>())
}

/// Returns each lane's sum of the products that [`multiply_points`] gives. All points share the doublings.
pub fn sum_weighted_points<F: BaseLanes>(points: &[Affine<G1<F>>], weights: &[ShortWeight]) -> Projective<G1<F>> {
    let rotations = get_rotations::<F>();
    let mut sums = [None::<Projective<G1<F>>>; DIGIT_COUNT];
    for (point, weights) in points.iter().zip(weights.chunks(F::LANE_COUNT)) {
        let table = MultipleTable::new(point, weights, &rotations);
        for (digit_index, sum) in sums.iter_mut().enumerate() {
            let summand = table.select_summand(digit_index);
            *sum = Some(sum.as_ref().map_or(summand, |sum| sum.add(&summand)));
        }
    }
    combine_digits(|digit_index| sums[digit_index].unwrap_or_else(Projective::identity))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use ff::PrimeField;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    /// Proofs would still verify with fewer distinct weights, so only these tests detect a loss of soundness.
    #[test]
    fn has_digits_that_differ_modulo_the_base() {
        let get_residue = |code| {
            let [constant, linear, quadratic] = Digit::from_code(code).to_coefficients();
            [constant - quadratic, linear - quadratic].map(|value| value.rem_euclid(1 << WINDOW_BITS))
        };
        let residue_count = (0..Digit::VALUE_COUNT).map(get_residue).collect::<HashSet<_>>().len();
        assert_eq!(residue_count, 48);
        assert!((residue_count as f64).log2() * DIGIT_COUNT as f64 > 128.0);
    }

    #[test]
    fn generates_all_combinations_of_adjacent_digits_as_distinct_scalars() {
        let mut rng = StdRng::seed_from_u64(1);
        let samples: Vec<_> = (0..40_000).map(|_| ShortWeight::generate(&mut rng)).collect();
        for index in 0..DIGIT_COUNT - 1 {
            let replace_digits = |sample: &ShortWeight| {
                let mut weight = ShortWeight(samples[0].0);
                weight.0[index..index + 2].copy_from_slice(&sample.0[index..index + 2]);
                weight.to_scalar().to_repr()
            };
            assert_eq!(samples.iter().map(replace_digits).collect::<HashSet<_>>().len(), 48 * 48, "index {index}");
        }
    }
}
