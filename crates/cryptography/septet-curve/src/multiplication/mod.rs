//! Scalar multiplication of many points of one curve.

pub mod fixed_base;
mod interleaved;

use std::ops::Range;

use blstrs::{G1Affine, G2Affine};
use fixed_base::{FixedBaseTable, add_fixed_products};
use group::CurveAffine;
use interleaved::{FULL_DIGIT_COUNT, Term, count_digits, sum_terms};
use septet_simd::{Backend, BackendKind, Lanes, MAX_LANE_COUNT, Mask, dispatch};

use crate::{
    bls::{
        buckets::sum_with_buckets,
        curve::{BlsCurve, G1, G2},
    },
    curve::{Affine, Curve, LibrarySum, PointSum, ScalarOf, export_points},
    edwards::Jubjub,
    integer::convert_scalars,
};

/// Gives 24 additions per product from a table of 3 MB, or 6 MB in G2.
const FIXED_BASE_WINDOW_BITS: usize = 11;
/// The number of points that share an inversion or a chain of doublings. It bounds the temporary memory.
const CHUNK_SIZE: usize = 512;

/// Operations on slices of points, which must be on their curve but may be outside its prime-order subgroup.
///
/// They run on the calling thread unless stated otherwise, and panic if slices that belong together differ in length.
pub trait BatchArithmetic<P: CurveAffine>: Send + Sync {
    /// Returns `scalars[i] * points[i]` for each `i`, in constant time.
    fn multiply_pairs(&self, points: &[P], scalars: &[P::Scalar]) -> Vec<P>;

    /// Returns the sum over `j` of `factors[j] * columns[j][i]` for each `i`. Only the factors affect the time.
    fn combine_columns(&self, columns: &[&[P]], factors: &[i64]) -> Vec<P>;

    /// Returns the sum of `scalars[i] * points[i]`, in variable time. In G1 and G2 it uses the current `rayon` pool.
    fn sum_products(&self, points: &[P], scalars: &[P::Scalar]) -> P::Curve;

    /// Precomputes multiples of `base`, at the cost of about 1,000 multiplications with the result.
    fn prepare_base(&self, base: P) -> Box<dyn FixedBaseMultiplier<P>>;
}

/// The precomputed multiples of one point.
pub trait FixedBaseMultiplier<P: CurveAffine>: Send + Sync {
    /// Returns `scalar * base` for each scalar. Memory accesses depend on the scalars.
    fn multiply_all(&self, scalars: &[P::Scalar]) -> Vec<P>;
}

// Inlining these three functions would compile the methods of their results again in the calling crate.

/// Returns the operations of G1.
#[inline(never)]
pub fn get_g1_arithmetic(backend: BackendKind) -> &'static dyn BatchArithmetic<G1Affine> {
    dispatch!(backend, B => &Arithmetic::<G1<<B as Backend>::Fp>>::WITH_BUCKETS)
}

/// Returns the operations of G2.
#[inline(never)]
pub fn get_g2_arithmetic(backend: BackendKind) -> &'static dyn BatchArithmetic<G2Affine> {
    dispatch!(backend, B => &Arithmetic::<G2<<B as Backend>::Fp>>::WITH_BUCKETS)
}

/// Returns the operations of Jubjub.
#[inline(never)]
pub fn get_jubjub_arithmetic(backend: BackendKind) -> &'static dyn BatchArithmetic<jubjub::AffinePoint> {
    dispatch!(backend, B => &Arithmetic::<Jubjub<<B as Backend>::Fr>>::INTERLEAVED)
}

type SumFunction<C> = fn(&[<C as Curve>::Point], &[ScalarOf<C>]) -> LibrarySum<C>;

struct Arithmetic<C: Curve> {
    sum_products: SumFunction<C>,
}

impl<C: Curve> Arithmetic<C> {
    const INTERLEAVED: Self = Self { sum_products: sum_interleaved::<C> };
}

impl<C: BlsCurve> Arithmetic<C> {
    const WITH_BUCKETS: Self = Self { sum_products: sum_with_buckets::<C> };
}

impl<C: Curve> BatchArithmetic<C::Point> for Arithmetic<C> {
    fn multiply_pairs(&self, points: &[C::Point], scalars: &[ScalarOf<C>]) -> Vec<C::Point> {
        assert_eq!(points.len(), scalars.len(), "each point has one scalar");
        map_groups::<C>(points.len(), |range| {
            sum_terms(&[load_term::<C>((&points[range.clone()], &scalars[range]))], FULL_DIGIT_COUNT)
        })
    }

    fn combine_columns(&self, columns: &[&[C::Point]], factors: &[i64]) -> Vec<C::Point> {
        let point_count = columns.first().map_or(0, |column| column.len());
        assert_eq!(columns.len(), factors.len(), "each column has one factor");
        assert!(columns.iter().all(|column| column.len() == point_count), "all columns have the same length");
        map_groups::<C>(point_count, |range| {
            let build_term = |(column, factor): (&&[_], &i64)| {
                let mut point = Affine::<C>::load(&column[range.clone()]);
                point.negate_lanes(if factor.is_negative() { Mask::MAX } else { 0 });
                Term::new(&point, [[factor.unsigned_abs(), 0, 0, 0]; MAX_LANE_COUNT].into())
            };
            let terms: Vec<_> = columns.iter().zip(factors).map(build_term).collect();
            sum_terms(&terms, count_digits(&terms))
        })
    }

    fn sum_products(&self, points: &[C::Point], scalars: &[ScalarOf<C>]) -> LibrarySum<C> {
        assert_eq!(points.len(), scalars.len(), "each point has one scalar");
        (self.sum_products)(points, scalars)
    }

    fn prepare_base(&self, base: C::Point) -> Box<dyn FixedBaseMultiplier<C::Point>> {
        Box::new(FixedBaseTable::<C>::new(base, FIXED_BASE_WINDOW_BITS))
    }
}

impl<C: Curve> FixedBaseMultiplier<C::Point> for FixedBaseTable<C> {
    fn multiply_all(&self, scalars: &[ScalarOf<C>]) -> Vec<C::Point> {
        map_groups::<C>(scalars.len(), |range| {
            let terms: Vec<_> = scalars[range].iter().map(|scalar| (self, *scalar)).collect();
            add_fixed_products(C::Sum::identity(), &terms)
        })
    }
}

/// Returns `point_count` points, from a function that computes the points of one range of indexes in its lanes.
fn map_groups<C: Curve>(point_count: usize, compute_group: impl Fn(Range<usize>) -> C::Sum) -> Vec<C::Point> {
    let split = |range: Range<usize>, size| range.step_by(size).map(move |start| start..point_count.min(start + size));
    let mut points = Vec::with_capacity(point_count);
    for chunk in split(0..point_count, CHUNK_SIZE) {
        let groups: Vec<_> = split(chunk.clone(), C::Field::LANE_COUNT).map(&compute_group).collect();
        points.extend(export_points::<C>(&groups, chunk.len()));
    }
    points
}

fn load_term<C: Curve>((points, scalars): (&[C::Point], &[ScalarOf<C>])) -> Term<C> {
    Term::new(&Affine::load(points), convert_scalars(scalars))
}

fn sum_interleaved<C: Curve>(points: &[C::Point], scalars: &[ScalarOf<C>]) -> LibrarySum<C> {
    let lane_count = C::Field::LANE_COUNT;
    let mut sum = C::Sum::identity();
    for (points, scalars) in points.chunks(CHUNK_SIZE).zip(scalars.chunks(CHUNK_SIZE)) {
        let terms: Vec<_> = points.chunks(lane_count).zip(scalars.chunks(lane_count)).map(load_term::<C>).collect();
        sum = sum.add(&sum_terms(&terms, count_digits(&terms)));
    }
    export_points::<C>(&[sum], lane_count).iter().map(CurveAffine::to_curve).sum()
}
