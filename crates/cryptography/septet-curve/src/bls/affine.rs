//! Affine doubling and addition of many independent points, which share one inversion per operation.
//!
//! The formulas are exact for curve points whenever the slope's denominator is not zero. Both curves have odd order, so
//! that denominator is zero only in an addition of points with equal `x`.

use septet_simd::{BaseLanes, Lanes, Mask, divide_nonzero_batch, fuse};

use super::{constants::HALF, curve::G1};
use crate::curve::{Affine, Curve};

/// Returns the sum of `point` and the point at `other_x` on the line through `point` with `slope`.
#[inline(always)]
pub fn add_with_slope<C: Curve>(point: &Affine<C>, other_x: &C::Field, slope: &C::Field) -> Affine<C> {
    let x = C::Field::combine_terms([(1, &slope.square()), (-1, &point.x), (-1, other_x)]).normalize();
    Affine { x, y: (slope.multiply_by(&(point.x - x)) - point.y).normalize() }
}

/// Returns `3 / 2`. The tangent at `(x, y)` has the slope `x^2 * (3 / 2) / y`.
pub fn get_tangent_factor<F: BaseLanes>() -> F {
    F::splat(*HALF) + F::one()
}

/// Replaces each denominator by `numerator / denominator`, and removes from `masks` the lanes where it is zero. Those
/// lanes' quotients are arbitrary.
pub fn divide_batch<F: Lanes>(numerator: F, denominators: &mut [F], masks: &mut [Mask]) {
    for (denominator, mask) in denominators.iter_mut().zip(masks) {
        let is_zero = denominator.is_zero();
        if is_zero != 0 {
            *denominator = F::select(is_zero, F::one(), *denominator);
            *mask &= !is_zero;
        }
    }
    divide_nonzero_batch(numerator, denominators);
}

/// Finite points of G1's curve.
#[derive(Clone)]
pub struct AffineBatch<F: BaseLanes> {
    pub points: Vec<Affine<G1<F>>>,
    /// For each item of `points`, the lanes that derive from no zero denominator. The other lanes are arbitrary.
    pub is_defined: Vec<Mask>,
}

impl<F: BaseLanes> AffineBatch<F> {
    pub fn new(points: &[Affine<G1<F>>]) -> Self {
        Self { points: points.to_vec(), is_defined: vec![F::ALL_LANES; points.len()] }
    }

    /// With `q = 3 / y`, the curve's equation gives `2 * (x, y) = (x * (1 / 4 - q^2), y / 8 + q * (3 - 2 * q^2))`, which
    /// takes one product fewer than the tangent.
    pub fn double(&self) -> Self {
        let mut is_defined = self.is_defined.clone();
        let mut quotients: Vec<_> = self.points.iter().map(|point| point.y).collect();
        let (three, quarter) = (F::one().scale(3).normalize(), F::one().scale(2).divide_by_eight());
        divide_batch(three, &mut quotients, &mut is_defined);
        let double = |(point, quotient): (&Affine<G1<F>>, &F)| {
            fuse!(F, {
                let square = quotient.square();
                let y = point.y.divide_by_eight() + *quotient * (three - square - square);
                Affine { x: point.x * (quarter - square), y: y.normalize() }
            })
        };
        Self { points: self.points.iter().zip(&quotients).map(double).collect(), is_defined }
    }

    pub fn add(&self, other: &Self) -> Self {
        let mut is_defined: Vec<_> = self.is_defined.iter().zip(&other.is_defined).map(|(a, b)| a & b).collect();
        let pairs = || self.points.iter().zip(&other.points);
        let mut inverses: Vec<_> = pairs().map(|(first, second)| second.x - first.x).collect();
        divide_batch(F::one(), &mut inverses, &mut is_defined);
        let sums = pairs().zip(&inverses).map(|((first, second), inverse)| {
            fuse!(F, add_with_slope(first, &second.x, &((second.y - first.y) * *inverse)))
        });
        Self { points: sums.collect(), is_defined }
    }
}

#[cfg(test)]
mod tests {
    use blstrs::{G1Affine, Scalar};
    use group::CurveAffine;
    use septet_simd::Fp;

    use super::*;

    fn build_multiple(factor: i64) -> G1Affine {
        let point = G1Affine::from(G1Affine::generator() * Scalar::from(factor.unsigned_abs()));
        if factor < 0 { -point } else { point }
    }

    #[test]
    fn marks_only_results_that_derive_from_a_zero_denominator() {
        let load =
            |factors: [i64; 4]| AffineBatch::<Fp>::new(&factors.map(|factor| Affine::splat(build_multiple(factor))));
        let sums = load([1, 2, 3, 4]).add(&load([5, 2, -3, 7]));
        let results = load([1; 4]).add(&sums.double());
        assert_eq!(results.is_defined, [1, 0, 0, 1]);
        for (index, factor) in [(0, 13), (3, 23)] {
            let Affine { x, y } = results.points[index];
            assert_eq!(G1::<Fp>::build_point(x, y), build_multiple(factor));
        }
    }
}
