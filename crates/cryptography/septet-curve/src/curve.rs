//! What G1, G2 and Jubjub have in common, with one point per lane.

use std::array;

use ff::PrimeField;
use group::CurveAffine;
use septet_simd::{Lanes, MAX_LANE_COUNT, Mask, invert_batch};

pub type Element<C> = <<C as Curve>::Field as Lanes>::Element;
pub type ScalarOf<C> = <<C as Curve>::Point as CurveAffine>::Scalar;
/// One projective point as its library stores it.
pub type LibrarySum<C> = <<C as Curve>::Point as CurveAffine>::Curve;
/// The coordinates `[x, y]` of one affine point in a table.
pub type PackedPoint<C> = [<<C as Curve>::Field as Lanes>::Packed; 2];

/// A curve over one backend's lanes.
pub trait Curve: Copy + Send + Sync + 'static {
    type Field: Lanes;
    /// One affine point as its library stores it.
    type Point: CurveAffine<Scalar: PrimeField<Repr = [u8; 32]>>;
    type Sum: PointSum<Self>;

    fn get_coordinates(point: &Self::Point) -> [Element<Self>; 2];
    fn build_point(x: Element<Self>, y: Element<Self>) -> Self::Point;
    fn negate_lanes(point: &mut Affine<Self>, mask: Mask);
}

/// Points in projective coordinates. The operations are complete and run in constant time.
pub trait PointSum<C: Curve>: Copy + Send + Sync {
    fn identity() -> Self;
    fn from_affine(point: &Affine<C>) -> Self;
    /// Returns `[x, y, z]`, for the affine point `(x / z, y / z)`.
    fn get_coordinates(&self) -> [&C::Field; 3];
    /// Copies the lanes in `mask` from `source`.
    fn assign_lanes(&mut self, mask: Mask, source: &Self);
    fn negate_lanes(&mut self, mask: Mask);
    fn double(&self) -> Self;
    fn add(&self, other: &Self) -> Self;
    fn add_affine(&self, other: &Affine<C>) -> Self;
}

/// Points in affine coordinates.
#[derive(Clone, Copy)]
pub struct Affine<C: Curve> {
    pub x: C::Field,
    pub y: C::Field,
}

impl<C: Curve> Affine<C> {
    /// Loads up to one point per lane. The remaining lanes hold the identity.
    pub fn load(group: &[C::Point]) -> Self {
        let mut coordinates = [[Element::<C>::default(); 2]; MAX_LANE_COUNT];
        for (lane, pair) in coordinates.iter_mut().enumerate().take(C::Field::LANE_COUNT) {
            *pair = C::get_coordinates(&group.get(lane).copied().unwrap_or_else(C::Point::identity));
        }
        Self { x: C::Field::from_fn(|lane| coordinates[lane][0]), y: C::Field::from_fn(|lane| coordinates[lane][1]) }
    }

    pub fn splat(point: C::Point) -> Self {
        Self::load(&[point; MAX_LANE_COUNT])
    }

    #[inline(always)]
    pub fn gather<'a>(get_point: impl Fn(usize) -> &'a PackedPoint<C>) -> Self {
        Self { x: C::Field::gather(|lane| &get_point(lane)[0]), y: C::Field::gather(|lane| &get_point(lane)[1]) }
    }

    #[inline(always)]
    pub fn scatter(&self, output: &mut [PackedPoint<C>]) {
        self.x.scatter(output, |point| &mut point[0]);
        self.y.scatter(output, |point| &mut point[1]);
    }

    /// Returns the point of each lane.
    pub fn pack(&self) -> impl Iterator<Item = PackedPoint<C>> + use<C> {
        let mut points = [PackedPoint::<C>::default(); MAX_LANE_COUNT];
        self.scatter(&mut points);
        points.into_iter().take(C::Field::LANE_COUNT)
    }

    #[inline(always)]
    pub fn negate_lanes(&mut self, mask: Mask) {
        C::negate_lanes(self, mask);
    }
}

/// Returns the permutations of a reduction across lanes: each exchanges the lanes whose indexes differ in one bit.
pub fn iterate_lane_exchanges<F: Lanes>() -> impl Iterator<Item = [u8; MAX_LANE_COUNT]> {
    (0..F::LANE_COUNT.ilog2()).map(|bit| array::from_fn(|lane| lane as u8 ^ 1 << bit))
}

/// Converts all points to affine coordinates with one inversion.
pub fn normalize_points<C: Curve>(points: &[impl PointSum<C>]) -> Vec<Affine<C>> {
    let mut inverses: Vec<_> = points.iter().map(|point| *point.get_coordinates()[2]).collect();
    invert_batch(&mut inverses);
    let coordinates = points.iter().map(PointSum::get_coordinates);
    coordinates.zip(&inverses).map(|([x, y, _], inverse)| Affine { x: *x * *inverse, y: *y * *inverse }).collect()
}

/// Returns the first `point_count` lanes of `groups` as library points.
pub fn export_points<C: Curve>(groups: &[C::Sum], point_count: usize) -> Vec<C::Point> {
    let mut points = Vec::with_capacity(groups.len() * C::Field::LANE_COUNT);
    for group in &normalize_points(groups) {
        points.extend(group.x.to_elements().zip(group.y.to_elements()).map(|(x, y)| C::build_point(x, y)));
    }
    points.truncate(point_count);
    points
}
