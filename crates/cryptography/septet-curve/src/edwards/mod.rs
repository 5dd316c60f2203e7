//! Jubjub, the twisted Edwards curve `-x^2 + y^2 = 1 + d * x^2 * y^2` over the scalar field of BLS12-381.

mod decompress;

use std::marker::PhantomData;

use blstrs::Scalar;
pub use decompress::decompress_jubjub_points;
use jubjub::{AffinePoint, Base};
use septet_simd::{Fr, Mask, ScalarLanes, fuse};

use crate::curve::{Affine, Curve, PointSum};

#[derive(Clone, Copy)]
pub struct Jubjub<F>(PhantomData<F>);

impl<F: ScalarLanes> Curve for Jubjub<F> {
    type Field = F;
    type Point = AffinePoint;
    type Sum = Extended<F>;

    fn get_coordinates(point: &AffinePoint) -> [Fr; 2] {
        let convert = |value: Base| Fr(Scalar::from_bytes_le(&value.to_bytes()).expect("the fields are the same"));
        [convert(point.get_u()), convert(point.get_v())]
    }

    fn build_point(x: Fr, y: Fr) -> AffinePoint {
        let convert = |value: Fr| Base::from_bytes(&value.0.to_bytes_le()).expect("the fields are the same");
        AffinePoint::from_raw_unchecked(convert(x), convert(y))
    }

    #[inline(always)]
    fn negate_lanes(point: &mut Affine<Self>, mask: Mask) {
        point.x.negate_lanes(mask);
    }
}

/// Returns the curve's constant `d = -10240 / 10241`.
#[inline(always)]
fn get_curve_constant<F: ScalarLanes>() -> F {
    F::from_integers(|_| [0x0106_5fd6_d634_3eb1, 0x292d_7f6d_3757_9d26, 0xf5fd_9207_e6bd_7fd4, 0x2a93_18e7_4bfa_2b48])
}

/// The extended coordinates of Hisil, Wong, Carter and Dawson: the point `(x / z, y / z)` with `t = x * y / z`.
#[derive(Clone, Copy)]
pub struct Extended<F> {
    x: F,
    y: F,
    z: F,
    /// The factors of `t`, whose product a doubling does not need.
    t_factors: [F; 2],
}

impl<F: ScalarLanes> Extended<F> {
    /// Returns the point `(x_numerator / x_denominator, y_numerator / y_denominator)`.
    #[inline(always)]
    fn from_fractions([x_numerator, x_denominator]: [F; 2], [y_numerator, y_denominator]: [F; 2]) -> Self {
        Self {
            x: x_numerator * y_denominator,
            y: y_numerator * x_denominator,
            z: x_denominator * y_denominator,
            t_factors: [x_numerator, y_numerator],
        }
    }

    /// Adds the point with the coordinates `x`, `y` and `t`. `z_product` is the product of both points' `z`.
    #[inline(always)]
    fn add_coordinates(&self, [x, y, t]: [F; 3], z_product: F) -> Self {
        let [x1, y1, x2, y2] = [&self.x.to_factor(), &self.y.to_factor(), &x.to_factor(), &y.to_factor()];
        let own_t = self.t_factors[0] * self.t_factors[1];
        let (x_sum, y_sum) = (F::sum_products(&[[x1, y2], [y1, x2]]), F::sum_products(&[[y1, y2], [x1, x2]]));
        let scaled_t = own_t * (t * get_curve_constant());
        Self::from_fractions([x_sum, z_product + scaled_t], [y_sum, z_product - scaled_t])
    }
}

impl<F: ScalarLanes> PointSum<Jubjub<F>> for Extended<F> {
    fn identity() -> Self {
        fuse!(F, Self::from_affine(&Affine { x: F::zero(), y: F::one() }))
    }

    #[inline(always)]
    fn from_affine(point: &Affine<Jubjub<F>>) -> Self {
        Self { x: point.x, y: point.y, z: F::one(), t_factors: [point.x, point.y] }
    }

    fn get_coordinates(&self) -> [&F; 3] {
        [&self.x, &self.y, &self.z]
    }

    fn assign_lanes(&mut self, mask: Mask, source: &Self) {
        fuse!(F, {
            self.x = F::select(mask, source.x, self.x);
            self.y = F::select(mask, source.y, self.y);
            self.z = F::select(mask, source.z, self.z);
            for (factor, replacement) in self.t_factors.iter_mut().zip(&source.t_factors) {
                *factor = F::select(mask, *replacement, *factor);
            }
        });
    }

    fn negate_lanes(&mut self, mask: Mask) {
        fuse!(F, {
            self.x.negate_lanes(mask);
            self.t_factors[0].negate_lanes(mask);
        });
    }

    fn double(&self) -> Self {
        fuse!(F, {
            let (x_squared, y_squared, z_squared) = (self.x.square(), self.y.square(), self.z.square());
            let (sum, difference) = (y_squared + x_squared, y_squared - x_squared);
            Self::from_fractions([(self.x * self.y).scale(2), difference], [sum, z_squared.scale(2) - difference])
        })
    }

    fn add(&self, other: &Self) -> Self {
        fuse!(F, self.add_coordinates([other.x, other.y, other.t_factors[0] * other.t_factors[1]], self.z * other.z))
    }

    fn add_affine(&self, other: &Affine<Jubjub<F>>) -> Self {
        fuse!(F, self.add_coordinates([other.x, other.y, other.x * other.y], self.z))
    }
}
