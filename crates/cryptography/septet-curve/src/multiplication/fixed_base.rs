//! Variable-time multiplication of fixed points, from tables that make doublings unnecessary.

use std::{array, iter};

use septet_simd::{Lanes, MAX_LANE_COUNT, build_mask, fuse};

use crate::{
    curve::{Affine, Curve, PackedPoint, PointSum, ScalarOf, normalize_points},
    integer::{SCALAR_BITS, convert_scalars, get_digit_count, get_signed_digit},
};

/// The multiples `digit * 2^(window_bits * window) * base` for each window and each digit magnitude, zero included.
pub struct FixedBaseTable<C: Curve> {
    window_bits: usize,
    /// Indexed by digit magnitude, then by window.
    multiples: Vec<Vec<PackedPoint<C>>>,
}

impl<C: Curve> FixedBaseTable<C> {
    pub fn new(base: C::Point, window_bits: usize) -> Self {
        let shift = |point: &C::Sum| Some((0..window_bits).fold(*point, |point, _| point.double()));
        let window_bases: Vec<_> = iter::successors(Some(C::Sum::from_affine(&Affine::splat(base))), shift)
            .take(get_digit_count(SCALAR_BITS, window_bits))
            .collect();
        let mut multiples = vec![Vec::new(); (1 << (window_bits - 1)) + 1];
        for group in window_bases.chunks(C::Field::LANE_COUNT) {
            let mut step = group[0];
            for (lane, window_base) in group.iter().enumerate() {
                step.assign_lanes(1 << lane, window_base);
            }
            let sums = iter::successors(Some(C::Sum::identity()), |sum| Some(sum.add(&step)));
            let sums: Vec<_> = sums.take(multiples.len()).collect();
            for (row, sum) in multiples.iter_mut().zip(normalize_points(&sums)) {
                row.extend(sum.pack());
            }
        }
        Self { window_bits, multiples }
    }
}

/// Adds `scalar * base` to `sum` for up to one `(table, scalar)` term per lane. All tables have one `window_bits`.
pub fn add_fixed_products<C: Curve>(sum: C::Sum, terms: &[(&FixedBaseTable<C>, ScalarOf<C>)]) -> C::Sum {
    let tables: [_; MAX_LANE_COUNT] = array::from_fn(|lane| terms.get(lane).unwrap_or(&terms[0]).0);
    let integers = convert_scalars(terms.iter().map(|term| &term.1));
    let window_bits = tables[0].window_bits;
    let look_up = |window| {
        let digits = integers.map(|integer| get_signed_digit(&integer, window, window_bits));
        fuse!(C::Field, {
            let mut summand =
                Affine::gather(|lane| &tables[lane].multiples[digits[lane].unsigned_abs() as usize][window]);
            summand.negate_lanes(build_mask(digits.map(i32::is_negative)));
            summand
        })
    };
    // All lookups come before the first addition, so that their cache misses overlap.
    let summands: Vec<_> = (0..get_digit_count(SCALAR_BITS, window_bits)).map(look_up).collect();
    summands.iter().fold(sum, |sum, summand| sum.add_affine(summand))
}
