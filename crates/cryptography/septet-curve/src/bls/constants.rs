//! Constants of BLS12-381.

use std::{array, sync::LazyLock};

use septet_simd::{Fp, Lanes, Quadratic};

use crate::integer::{divide_words, raise_to_power};

/// The magnitude of the curve parameter `z`, which is negative. The group order is `r = z^4 - z^2 + 1`.
pub const PARAMETER: u64 = 0xd201_0000_0001_0000;

/// Item `k` is `(1 + u)^(k * (p - 1) / 6)`, the factor by which the `p`-th power multiplies `w^k` in `Fp12`.
pub static FROBENIUS_COEFFICIENTS: LazyLock<[Quadratic<Fp>; 6]> = LazyLock::new(|| {
    let first = raise_to_power(&Quadratic::<Fp>::one().multiply_by_nonresidue(), &divide_words(Fp::MODULUS, 6));
    array::from_fn(|index| raise_to_power(&first, &[index as u64]))
});

/// The inverse of 2.
pub static HALF: LazyLock<Fp> = LazyLock::new(|| Fp::one().scale(2).invert());

/// Returns the cube root of unity `beta` for which `(beta * x, y) = [-z^2] (x, y)` in G1.
pub fn get_cube_root() -> Fp {
    FROBENIUS_COEFFICIENTS[2].imaginary.square()
}

/// Returns the bits of [`PARAMETER`] below its leading one, most significant first.
pub fn iterate_parameter_bits() -> impl Iterator<Item = bool> {
    (0..PARAMETER.ilog2()).rev().map(|bit| PARAMETER >> bit & 1 == 1)
}
