//! Multiplication of variable points by Straus's method, with signed four-bit digits.
//!
//! Branches and memory accesses depend only on the number of terms and digits.

use septet_simd::build_mask;

use crate::{
    curve::{Affine, Curve, PointSum},
    integer::{LaneIntegers, SCALAR_BITS, count_bits, get_digit_count, get_signed_digit},
};

const WINDOW_BITS: usize = 4;
const MAX_DIGIT: usize = 1 << (WINDOW_BITS - 1);
/// The number of digits that any scalar fits in.
pub const FULL_DIGIT_COUNT: usize = get_digit_count(SCALAR_BITS, WINDOW_BITS);

/// A point and its integer factor in each lane.
pub struct Term<C: Curve> {
    /// Item `i` is `(i + 1) * point`.
    multiples: [C::Sum; MAX_DIGIT],
    integers: LaneIntegers,
}

impl<C: Curve> Term<C> {
    pub fn new(point: &Affine<C>, integers: LaneIntegers) -> Self {
        let mut multiples = [C::Sum::from_affine(point); MAX_DIGIT];
        for index in 1..MAX_DIGIT {
            multiples[index] =
                if index % 2 == 1 { multiples[index / 2].double() } else { multiples[index - 1].add_affine(point) };
        }
        Self { multiples, integers }
    }

    /// Returns `digit * point`, reading every multiple.
    fn select_multiple(&self, digit_index: usize) -> C::Sum {
        let digits = self.integers.each_ref().map(|integer| get_signed_digit(integer, digit_index, WINDOW_BITS));
        let mut selected = C::Sum::identity();
        for (magnitude, multiple) in (1..).zip(&self.multiples) {
            selected.assign_lanes(build_mask(digits.map(|digit| digit.unsigned_abs() == magnitude)), multiple);
        }
        selected.negate_lanes(build_mask(digits.map(i32::is_negative)));
        selected
    }
}

/// Returns the number of digits of the largest integer, in variable time.
pub fn count_digits<C: Curve>(terms: &[Term<C>]) -> usize {
    get_digit_count(count_bits(terms.iter().flat_map(|term| term.integers.iter())), WINDOW_BITS)
}

/// Returns each lane's sum of `integer * point` over `terms`, whose integers have at most `digit_count` digits.
pub fn sum_terms<C: Curve>(terms: &[Term<C>], digit_count: usize) -> C::Sum {
    let mut sum = C::Sum::identity();
    for digit_index in (0..digit_count).rev() {
        for term in terms {
            sum = sum.add(&term.select_multiple(digit_index));
        }
        if digit_index > 0 {
            sum = sum.double().double().double().double();
        }
    }
    sum
}
