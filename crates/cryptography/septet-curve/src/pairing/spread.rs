//! One element of `Fp12` with its six coefficients in six lanes.
//!
//! A batch has one final exponentiation, so lanes cannot hold independent elements there.

use std::array;

use septet_simd::{BaseLanes, Lanes, Mask, Quadratic, fuse};

use super::{
    final_exponentiation::Cyclotomic,
    fp12::{COEFFICIENT_COUNT, Fp12},
};
use crate::bls::constants::FROBENIUS_COEFFICIENTS;

const ALL_POWERS: Mask = 0b11_1111;
const ODD_POWERS: Mask = 0b10_1010;
const LOW_POWERS: Mask = 0b00_0111;

/// Lane `k` holds the coefficient of `w^k`. `F` must have at least [`COEFFICIENT_COUNT`] lanes.
#[derive(Clone, Copy)]
pub struct SpreadFp12<F>(Quadratic<F>);

impl<F: BaseLanes> SpreadFp12<F> {
    /// Converts `element`, which must be the same in every lane.
    pub fn new(element: &Fp12<F>) -> Self {
        let insert = |lanes, power: usize| Quadratic::select(1 << power, element.0[power], lanes);
        Self((0..COEFFICIENT_COUNT).fold(Quadratic::zero(), insert))
    }
}

/// Moves each coefficient up by `distance` lanes, cyclically.
#[inline(always)]
fn rotate<F: BaseLanes>(coefficients: Quadratic<F>, distance: usize) -> Quadratic<F> {
    coefficients.permute(array::from_fn(|lane| ((lane + COEFFICIENT_COUNT - distance) % COEFFICIENT_COUNT) as u8))
}

impl<F: BaseLanes> Cyclotomic for SpreadFp12<F> {
    fn multiply(&self, other: &Self) -> Self {
        let factors: [_; COEFFICIENT_COUNT] = array::from_fn(|power| {
            fuse!(F, {
                let rotated = rotate(other.0, power);
                let shifted = Quadratic::select((1 << power) - 1, rotated.multiply_by_nonresidue(), rotated);
                [self.0.permute([power as u8; _]).to_factor(), shifted.to_factor()]
            })
        });
        Self(Quadratic::sum_products(&factors.each_ref().map(<[_; 2]>::each_ref)))
    }

    /// Evaluates the formula of [`Fp12::square_cyclotomic`] with one product per lane. For an element `a + b * w^3`
    /// of `Fp4`, the lane of `a` computes `(a + b) * (a + (1 + u) * b)` and the lane of `b` computes `a * b`.
    fn square(&self) -> Self {
        fuse!(F, {
            let (own, partner) = (self.0, rotate(self.0, 3));
            let products = Quadratic::select(LOW_POWERS, own + partner, own)
                * Quadratic::select(LOW_POWERS, own + partner.multiply_by_nonresidue(), partner);
            let cross = rotate(products, 3);
            let low = products - cross - cross.multiply_by_nonresidue();
            let squares = Quadratic::select(LOW_POWERS, low, products.scale(2)).permute([0, 5, 1, 3, 2, 4, 6, 7]);
            let squares = Quadratic::select(0b10, squares.multiply_by_nonresidue(), squares);
            Self((squares.scale(3) - self.conjugate().0.scale(2)).normalize())
        })
    }

    #[inline(always)]
    fn conjugate(&self) -> Self {
        Self(Quadratic::select(ODD_POWERS, -self.0, self.0))
    }

    fn apply_frobenius(&self) -> Self {
        Self(self.0.conjugate() * Quadratic::load_group(&*FROBENIUS_COEFFICIENTS, |coefficient| *coefficient))
    }

    fn is_one(&self) -> Mask {
        let one = Quadratic::select(1, Quadratic::one(), Quadratic::zero());
        if (self.0 - one).is_zero() & ALL_POWERS == ALL_POWERS { F::ALL_LANES } else { 0 }
    }
}
