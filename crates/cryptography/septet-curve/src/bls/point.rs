//! Projective points of G1 and G2.
//!
//! Addition and doubling use the complete projective formulas of Renes, Costello and Batina (ePrint 2015/1060). Both
//! curves have odd order, so the formulas hold for all points, those outside the subgroup and the identity included.

use septet_simd::{Lanes, Mask, fuse};

use super::curve::BlsCurve;
use crate::curve::{Affine, Curve, PointSum, iterate_lane_exchanges};

/// Points in homogeneous coordinates: `(x / z, y / z)`.
#[derive(Clone, Copy)]
pub struct Projective<C: Curve> {
    pub x: C::Field,
    pub y: C::Field,
    pub z: C::Field,
}

/// The intermediate values of a doubling that also define the tangent.
pub struct DoublingTerms<C: Curve> {
    pub y_squared: C::Field,
    /// `3 * b * z^2`.
    pub scaled_z_squared: C::Field,
    /// `2 * y * z`.
    pub double_yz: C::Field,
}

/// Multiplies by three times the curve's constant `b`.
#[inline(always)]
fn multiply_by_3b<C: BlsCurve>(value: C::Field) -> C::Field {
    C::multiply_by_twist(value).scale(12)
}

/// Returns `value - first - second`.
#[inline(always)]
fn subtract_both<F: Lanes>(value: &F, first: &F, second: &F) -> F {
    F::combine_terms([(1, value), (-1, first), (-1, second)])
}

// No point has order two, so the identity is the only affine point with `y = 0`.
impl<C: BlsCurve> PointSum<C> for Projective<C> {
    fn identity() -> Self {
        Self { x: C::Field::zero(), y: C::Field::one(), z: C::Field::zero() }
    }

    fn from_affine(point: &Affine<C>) -> Self {
        let mut converted = Self { x: point.x, y: point.y, z: C::Field::one() };
        converted.assign_lanes(point.y.is_zero(), &Self::identity());
        converted
    }

    fn get_coordinates(&self) -> [&C::Field; 3] {
        [&self.x, &self.y, &self.z]
    }

    fn assign_lanes(&mut self, mask: Mask, source: &Self) {
        fuse!(C::Field, {
            self.x = C::Field::select(mask, source.x, self.x);
            self.y = C::Field::select(mask, source.y, self.y);
            self.z = C::Field::select(mask, source.z, self.z);
        });
    }

    fn negate_lanes(&mut self, mask: Mask) {
        fuse!(C::Field, self.y.negate_lanes(mask));
    }

    fn double(&self) -> Self {
        fuse!(C::Field, self.finish_doubling(&self.compute_doubling_terms()))
    }

    fn add(&self, other: &Self) -> Self {
        fuse!(C::Field, {
            let (xx, yy, zz) =
                (self.x.multiply_by(&other.x), self.y.multiply_by(&other.y), self.z.multiply_by(&other.z));
            let xy = subtract_both(&((self.x + self.y) * (other.x + other.y)), &xx, &yy);
            let yz = subtract_both(&((self.y + self.z) * (other.y + other.z)), &yy, &zz);
            let xz = subtract_both(&((self.x + self.z) * (other.x + other.z)), &xx, &zz);
            Self::finish_addition([&xx, &yy, &zz], [&xy, &yz, &xz])
        })
    }

    fn add_affine(&self, other: &Affine<C>) -> Self {
        let mut sum = self.add_finite(other);
        sum.assign_lanes(other.y.is_zero(), self);
        sum
    }
}

impl<C: BlsCurve> Projective<C> {
    #[inline(always)]
    pub fn compute_doubling_terms(&self) -> DoublingTerms<C> {
        let (y_squared, z_squared) = (self.y.square(), self.z.square());
        let double_yz = subtract_both(&(self.y + self.z).square(), &y_squared, &z_squared);
        DoublingTerms { y_squared, scaled_z_squared: multiply_by_3b::<C>(z_squared), double_yz }
    }

    #[inline(always)]
    pub fn finish_doubling(&self, terms: &DoublingTerms<C>) -> Self {
        let DoublingTerms { y_squared, scaled_z_squared, double_yz } = terms;
        let xy = self.x.multiply_by(&self.y);
        let (quadruple, difference) = (
            y_squared.scale(4).to_factor(),
            C::Field::combine_terms([(1, y_squared), (-3, scaled_z_squared)]).to_factor(),
        );
        let z = C::Field::sum_products(&[[&quadruple, &*double_yz.borrow_factor()]]);
        let (sum, doubled) = ((*y_squared + *scaled_z_squared).to_factor(), scaled_z_squared.scale(2).to_factor());
        let y = C::Field::sum_products(&[[&difference, &sum], [&quadruple, &doubled]]);
        Self { x: C::Field::sum_products(&[[&difference, &xy.scale(2).to_factor()]]), y, z }
    }

    /// Adds `other`, no lane of which may be the identity.
    pub fn add_finite(&self, other: &Affine<C>) -> Self {
        fuse!(C::Field, {
            let (xx, yy) = (self.x.multiply_by(&other.x), self.y.multiply_by(&other.y));
            let xy = subtract_both(&((self.x + self.y) * (other.x + other.y)), &xx, &yy);
            let (yz, xz) = (self.z.multiply_by(&other.y) + self.y, self.z.multiply_by(&other.x) + self.x);
            Self::finish_addition([&xx, &yy, &self.z], [&xy, &yz, &xz])
        })
    }

    /// Takes the products of like coordinates, and the mixed sums such as `xy = x1 * y2 + x2 * y1`.
    #[inline(always)]
    fn finish_addition([xx, yy, zz]: [&C::Field; 3], [xy, yz, xz]: [&C::Field; 3]) -> Self {
        let scaled_zz = multiply_by_3b::<C>(*zz);
        let (sum, difference) = ((*yy + scaled_zz).to_factor(), (*yy - scaled_zz).to_factor());
        let (triple_xx, xy, negated_yz, yz) =
            (xx.scale(3).to_factor(), xy.borrow_factor(), (-*yz).to_factor(), yz.borrow_factor());
        let scaled_xz = multiply_by_3b::<C>(*xz).to_factor();
        Self {
            x: C::Field::sum_products(&[[&*xy, &difference], [&negated_yz, &scaled_xz]]),
            y: C::Field::sum_products(&[[&sum, &difference], [&triple_xx, &scaled_xz]]),
            z: C::Field::sum_products(&[[&*yz, &sum], [&triple_xx, &*xy]]),
        }
    }

    /// Returns the sum of all lanes in every lane.
    pub fn sum_lanes(self) -> Self {
        iterate_lane_exchanges::<C::Field>().fold(self, |sum, sources| {
            sum.add(&Self { x: sum.x.permute(sources), y: sum.y.permute(sources), z: sum.z.permute(sources) })
        })
    }
}
