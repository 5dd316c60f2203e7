//! The test whether the result of a Miller loop is a pairing value of one.

use std::array;

use blst::{blst_fp6, blst_fp12};
use septet_simd::{BaseLanes, Lanes, Mask, Quadratic};

use super::{
    fp12::{COEFFICIENT_COUNT, Fp12},
    spread::SpreadFp12,
};
use crate::bls::constants::{FROBENIUS_COEFFICIENTS, iterate_parameter_bits};
use crate::curve::iterate_lane_exchanges;

/// A representation of the subgroup of `Fp12` of order `p^4 - p^2 + 1`.
pub trait Cyclotomic: Copy {
    fn multiply(&self, other: &Self) -> Self;
    fn square(&self) -> Self;
    /// Returns the inverse.
    fn conjugate(&self) -> Self;
    /// Returns the `p`-th power.
    fn apply_frobenius(&self) -> Self;
    fn is_one(&self) -> Mask;
}

impl<F: BaseLanes> Cyclotomic for Fp12<F> {
    fn multiply(&self, other: &Self) -> Self {
        Fp12::multiply(self, other)
    }

    fn square(&self) -> Self {
        self.square_cyclotomic()
    }

    fn conjugate(&self) -> Self {
        Fp12::conjugate(self)
    }

    fn apply_frobenius(&self) -> Self {
        Self(array::from_fn(|power| self.0[power].conjugate() * Quadratic::splat(FROBENIUS_COEFFICIENTS[power])))
    }

    fn is_one(&self) -> Mask {
        let is_constant_one = (self.0[0] - Quadratic::one()).is_zero();
        (1..COEFFICIENT_COUNT).fold(is_constant_one, |mask, power| mask & self.0[power].is_zero())
    }
}

/// Returns the lanes whose pairing value is one.
pub fn is_each_lane_one<F: BaseLanes>(miller_value: &Fp12<F>) -> Mask {
    if F::LANE_COUNT == 1 {
        return Mask::from(is_first_lane_one(miller_value));
    }
    apply_hard_part(&apply_easy_part(miller_value)).is_one()
}

/// `blst` stores the even powers of `w`, then the odd ones. Its default element is one.
fn is_first_lane_one<F: BaseLanes>(value: &Fp12<F>) -> bool {
    let get_coefficient = |power: usize| value.0[power].to_elements().next().expect("a value has a lane").into();
    let fp6 = [0, 1].map(|parity| blst_fp6 { fp2: [0, 2, 4].map(|power| get_coefficient(power + parity)) });
    blst_fp12 { fp6 }.final_exp() == blst_fp12::default()
}

/// Returns whether the product of all lanes' pairing values is one.
pub fn is_lane_product_one<F: BaseLanes>(miller_value: &Fp12<F>) -> bool {
    let product = iterate_lane_exchanges::<F>().fold(*miller_value, |product, sources| {
        product.multiply(&Fp12(product.0.map(|coefficient| coefficient.permute(sources))))
    });
    if F::LANE_COUNT < COEFFICIENT_COUNT {
        return is_first_lane_one(&product);
    }
    apply_hard_part(&SpreadFp12::new(&apply_easy_part(&product))).is_one() == F::ALL_LANES
}

/// Raises to `(p^6 - 1) * (p^2 + 1)`, which maps into the cyclotomic subgroup. Zero stays zero.
fn apply_easy_part<F: BaseLanes>(value: &Fp12<F>) -> Fp12<F> {
    let unitary = value.conjugate().multiply(&value.invert());
    unitary.apply_frobenius().apply_frobenius().multiply(&unitary)
}

/// Raises to `3 * (p^4 - p^2 + 1) / r = (z - 1)^2 * (z + p) * (z^2 + p^2 - 1) + 3`. The factor 3 is coprime to `r`, so
/// it does not change whether the result is one.
fn apply_hard_part<T: Cyclotomic>(value: &T) -> T {
    let first = raise_to_parameter(value).multiply(&value.conjugate());
    let second = raise_to_parameter(&first).multiply(&first.conjugate());
    let third = raise_to_parameter(&second).multiply(&second.apply_frobenius());
    raise_to_parameter(&raise_to_parameter(&third))
        .multiply(&third.apply_frobenius().apply_frobenius())
        .multiply(&third.conjugate())
        .multiply(&value.square().multiply(value))
}

fn raise_to_parameter<T: Cyclotomic>(base: &T) -> T {
    let mut power = *base;
    for is_set in iterate_parameter_bits() {
        power = if is_set { power.square().multiply(base) } else { power.square() };
    }
    power.conjugate()
}
