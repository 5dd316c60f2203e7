//! Variable-time multi-scalar multiplication by Pippenger's method, with affine additions that share an inversion.
//!
//! A bucket holds at most one point. When a second one arrives, both leave for a queue of pairs, and their sum later
//! arrives like any other point. So the queued additions are independent, however the digits are distributed.

use std::mem;

use group::{CurveAffine, Group};
use rayon::prelude::*;
use septet_simd::{Lanes, MAX_LANE_COUNT, Mask, build_mask, fuse, is_lane_set};
use zeroize::Zeroizing;

use super::{affine::add_with_slope, curve::BlsCurve, point::Projective};
use crate::{
    curve::{Affine, LibrarySum, PackedPoint, PointSum, ScalarOf, export_points},
    integer::{convert_scalar, count_bits, get_digit_count, get_signed_digit},
};

/// The number of additions that share an inversion. The queue and the buckets fit in a 1 MB cache.
const QUEUE_CAPACITY: usize = 768;
/// The cost of one bucket in running sums, in affine additions.
const RUNNING_SUM_COST: usize = 4;
/// The number of buckets from which a weighted sum is split into rows and columns, at least [`MAX_LANE_COUNT`] of each.
const MIN_GRID_BUCKET_COUNT: usize = 512;
const MAX_WINDOW_BITS: usize = 14;

/// Returns the sum of `scalars[i] * points[i]`, with one `rayon` task per window.
pub fn sum_with_buckets<C: BlsCurve>(points: &[C::Point], scalars: &[ScalarOf<C>]) -> LibrarySum<C> {
    let convert = |(point, scalar): (&C::Point, _)| match bool::from(point.is_identity()) {
        true => [0; 4],
        false => convert_scalar(scalar),
    };
    let integers = Zeroizing::new(points.par_iter().zip(scalars).map(convert).collect::<Vec<_>>());
    let bases: Vec<_> = points.par_chunks(MAX_LANE_COUNT).map(pack_points::<C>).collect();

    let bit_count = count_bits(integers.iter());
    let estimate_cost =
        |bits: &usize| get_digit_count(bit_count, *bits) * (points.len() + estimate_bucket_cost(1 << (bits - 1)));
    let window_bits = (4..=MAX_WINDOW_BITS).min_by_key(estimate_cost).expect("the range is not empty");
    let sum_window = |window| {
        let mut buckets = Buckets::<C>::new(1 << (window_bits - 1));
        let digits = integers.iter().map(|integer| get_signed_digit(integer, window, window_bits));
        buckets.insert_all(bases.as_flattened(), digits);
        buckets.compute_weighted_sum()
    };
    let windows = (0..get_digit_count(bit_count, window_bits)).into_par_iter().with_max_len(1);
    let window_sums: Vec<_> = windows.map(sum_window).collect();
    window_sums.into_iter().rfold(Group::identity(), |sum, window_sum| shift_left(sum, window_bits) + window_sum)
}

/// Returns the cost of a window's buckets, in affine additions. In a grid, each bucket takes part in two additions, of
/// which one is saved when its first point arrives.
fn estimate_bucket_cost(bucket_count: usize) -> usize {
    (RUNNING_SUM_COST * bucket_count).min(bucket_count + (RUNNING_SUM_COST - 1) * MIN_GRID_BUCKET_COUNT)
}

fn pack_points<C: BlsCurve>(points: &[C::Point]) -> [PackedPoint<C>; MAX_LANE_COUNT] {
    let mut packed = [PackedPoint::<C>::default(); MAX_LANE_COUNT];
    for (group, output) in points.chunks(C::Field::LANE_COUNT).zip(packed.chunks_mut(C::Field::LANE_COUNT)) {
        Affine::<C>::load(group).scatter(output);
    }
    packed
}

fn shift_left<G: Group>(point: G, bit_count: usize) -> G {
    (0..bit_count).fold(point, |point, _| point.double())
}

/// The destination and the signs of a queued addition.
#[derive(Clone, Copy)]
struct Addition {
    bucket: usize,
    is_negated: [bool; 2],
}

/// None of the stored points is the identity.
struct Buckets<C: BlsCurve> {
    points: Vec<PackedPoint<C>>,
    /// Whether each bucket's point is negated, or `None` if the bucket is empty.
    signs: Vec<Option<bool>>,
    additions: Vec<Addition>,
    /// The operands of each addition. The items beyond `additions.len()` are stale.
    operands: Vec<[PackedPoint<C>; 2]>,
}

impl<C: BlsCurve> Buckets<C> {
    fn new(bucket_count: usize) -> Self {
        Self {
            points: vec![Default::default(); bucket_count],
            signs: vec![None; bucket_count],
            additions: Vec::with_capacity(QUEUE_CAPACITY),
            operands: vec![Default::default(); QUEUE_CAPACITY],
        }
    }

    /// Adds each base to the bucket of its digit's magnitude, with its digit's sign.
    fn insert_all(&mut self, bases: &[PackedPoint<C>], digits: impl Iterator<Item = i32>) {
        fuse!(C::Field, {
            for (base, digit) in bases.iter().zip(digits) {
                if digit != 0 {
                    self.insert(digit.unsigned_abs() as usize - 1, base, digit < 0);
                }
                while self.additions.len() == QUEUE_CAPACITY {
                    self.flush();
                }
            }
        });
        while !self.additions.is_empty() {
            self.flush();
        }
    }

    #[inline(always)]
    fn insert(&mut self, bucket: usize, point: &PackedPoint<C>, is_negated: bool) {
        if let Some(is_other_negated) = self.signs[bucket].take() {
            self.operands[self.additions.len()] = [*point, self.points[bucket]];
            self.additions.push(Addition { bucket, is_negated: [is_negated, is_other_negated] });
        } else {
            (self.points[bucket], self.signs[bucket]) = (*point, Some(is_negated));
        }
    }

    /// Performs the queued additions and inserts their sums. Each sum queues at most one new addition, so the new
    /// operands overwrite only those that have been read.
    #[inline(never)]
    fn flush(&mut self) {
        let lane_count = C::Field::LANE_COUNT;
        let additions = mem::replace(&mut self.additions, Vec::with_capacity(QUEUE_CAPACITY));
        let groups = self.operands.chunks(lane_count).take(additions.len().div_ceil(lane_count));
        let (mut inverses, equal_x_masks): (Vec<_>, Vec<_>) = groups.map(compute_denominator::<C>).unzip();
        C::invert_denominators(&mut inverses);

        let mut sums = [PackedPoint::<C>::default(); MAX_LANE_COUNT];
        for (index, group) in additions.chunks(lane_count).enumerate() {
            let operands = &self.operands[index * lane_count..][..lane_count];
            let is_finite = add_pairs::<C>(operands, group, &inverses[index], equal_x_masks[index], &mut sums);
            fuse!(C::Field, {
                for (lane, addition) in group.iter().enumerate().filter(|(lane, _)| is_lane_set(is_finite, *lane)) {
                    self.insert(addition.bucket, &sums[lane], addition.is_negated[0]);
                }
            });
        }
    }

    /// Returns the sum of `(index + 1) * bucket`.
    ///
    /// With `index + 1 = row * column_count + column`, it follows from the weighted sums of the rows' and the columns'
    /// totals, and those totals need only affine additions.
    fn compute_weighted_sum(&self) -> LibrarySum<C> {
        if self.points.len() < MIN_GRID_BUCKET_COUNT {
            return self.compute_running_sums();
        }
        let column_bits = self.points.len().ilog2() as usize / 2;
        let sum_totals = |total_count: usize, get_weight: &dyn Fn(usize) -> usize| {
            let digits = self.signs.iter().enumerate().map(|(index, sign)| match sign {
                None => 0,
                Some(false) => get_weight(index + 1) as i32,
                Some(true) => -(get_weight(index + 1) as i32),
            });
            let mut totals = Self::new(total_count);
            totals.insert_all(&self.points, digits);
            totals.compute_running_sums()
        };
        let row_sum = sum_totals(self.points.len() >> column_bits, &|weight| weight >> column_bits);
        shift_left(row_sum, column_bits) + sum_totals(1 << column_bits, &|weight| weight % (1 << column_bits))
    }

    /// Returns the sum of `(index + 1) * bucket`. Each lane computes running sums over one segment of the buckets.
    fn compute_running_sums(&self) -> LibrarySum<C> {
        let (lane_count, identity) = (C::Field::LANE_COUNT, PackedPoint::<C>::default());
        let segment_size = self.points.len() / lane_count;
        let get_bucket = |index: usize| if self.signs[index].is_some() { &self.points[index] } else { &identity };
        let [mut plain_sum, mut weighted_sum] = [Projective::<C>::identity(); 2];
        for offset in (0..segment_size).rev() {
            let mut bucket = fuse!(C::Field, Affine::gather(|lane| get_bucket(lane * segment_size + offset)));
            let signs = self.signs[offset..].iter().step_by(segment_size);
            bucket.negate_lanes(build_mask(signs.map(|sign| *sign == Some(true))));
            plain_sum = plain_sum.add_affine(&bucket);
            weighted_sum = weighted_sum.add(&plain_sum);
        }

        let sums = export_points::<C>(&[plain_sum, weighted_sum.sum_lanes()], lane_count + 1);
        let [mut running_sum, mut segment_sum] = [LibrarySum::<C>::identity(); 2];
        for plain_sum in sums[1..lane_count].iter().rev() {
            running_sum += plain_sum;
            segment_sum += running_sum;
        }
        shift_left(segment_sum, segment_size.ilog2() as usize) + sums[lane_count]
    }
}

/// Returns the denominator of each pair's slope, which is never zero, and the lanes whose points have equal `x`.
fn compute_denominator<C: BlsCurve>(operands: &[[PackedPoint<C>; 2]]) -> (C::Field, Mask) {
    fuse!(C::Field, {
        let difference =
            C::Field::gather(|lane| &operands[lane][1][0]) - C::Field::gather(|lane| &operands[lane][0][0]);
        let has_equal_x = difference.is_zero();
        if has_equal_x == 0 {
            return (difference, 0);
        }
        // Only a lane that was never written has y = 0.
        let double_y = C::Field::gather(|lane| &operands[lane][0][1]).scale(2);
        let replacement = C::Field::select(double_y.is_zero(), C::Field::one(), double_y);
        (C::Field::select(has_equal_x, replacement, difference), has_equal_x)
    })
}

/// Writes each pair's sum, up to the sign of its first point, and returns the lanes whose sum is not the identity.
fn add_pairs<C: BlsCurve>(
    operands: &[[PackedPoint<C>; 2]],
    additions: &[Addition],
    denominator_inverse: &C::Field,
    has_equal_x: Mask,
    sums: &mut [PackedPoint<C>; MAX_LANE_COUNT],
) -> Mask {
    let has_opposite_signs =
        build_mask(additions.iter().map(|addition| addition.is_negated[0] != addition.is_negated[1]));
    fuse!(C::Field, {
        let first = Affine::<C>::gather(|lane| &operands[lane][0]);
        let mut second = Affine::<C>::gather(|lane| &operands[lane][1]);
        if has_opposite_signs != 0 {
            second.negate_lanes(has_opposite_signs);
        }
        let mut numerator = second.y - first.y;
        let mut is_finite = Mask::MAX;
        if has_equal_x != 0 {
            is_finite = !has_equal_x | numerator.is_zero();
            numerator = C::Field::select(has_equal_x, first.x.square().scale(3), numerator);
        }
        add_with_slope(&first, &second.x, &(numerator * *denominator_inverse)).scatter(sums);
        is_finite
    })
}

#[cfg(test)]
mod tests {
    use blstrs::{G1Affine, G1Projective, Scalar};
    use septet_simd::{Backend, BackendKind, BaseLanes, dispatch};

    use super::*;
    use crate::bls::curve::G1;

    /// All points are equal up to their sign, so the totals of the rows and columns also double and cancel.
    fn check_weighted_sum<F: BaseLanes>(bucket_count: i32) {
        let signed_digits = (1..=bucket_count).map(|digit| digit * [1, -1, 1, 0, 1, 1, -1][digit as usize % 7]);
        let digits: Vec<_> = signed_digits.chain([bucket_count]).collect();
        let mut buckets = Buckets::<G1<F>>::new(bucket_count as usize);
        let base = pack_points::<G1<F>>(&[G1Affine::generator()])[0];
        buckets.insert_all(&vec![base; digits.len()], digits.iter().copied());
        let total = u64::try_from(digits.iter().sum::<i32>()).unwrap();
        assert_eq!(buckets.compute_weighted_sum(), G1Projective::generator() * Scalar::from(total));
    }

    #[test]
    fn computes_weighted_sums_with_and_without_a_grid() {
        for &kind in BackendKind::list_supported() {
            for bucket_count in [256, 512, 1_024, 8_192] {
                dispatch!(kind, B => check_weighted_sum::<<B as Backend>::Fp>(bucket_count));
            }
        }
    }
}
