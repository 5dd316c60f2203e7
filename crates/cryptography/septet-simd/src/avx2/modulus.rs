//! The constants of each field as signed digits, derived from its modulus at compile time.

use crate::{
    MAX_PRODUCT_COUNT,
    modulus::{BaseModulus, PrimeField, Radix, ScalarModulus},
};

pub const DIGIT_BITS: usize = 48;
pub const HALF_RADIX: i64 = 1 << (DIGIT_BITS - 1);
pub const RADIX: Radix = Radix { limb_bits: DIGIT_BITS };

/// A prime field whose elements have `N` digits, an even number up to 8. Its Montgomery radix is `R = 2^(48 * N)`.
///
/// Each constant's digits are at most 2^47 in magnitude, and each residue is at most half of the modulus in magnitude.
pub trait Modulus<const N: usize>: PrimeField {
    /// The largest number of products whose sum needs only the Montgomery reduction.
    const MAX_SMALL_SUM_SIZE: usize;

    /// The modulus as unsigned limbs.
    const LIMBS: [i64; N] = RADIX.split_words(Self::WORDS);
    const DIGITS: [f64; N] = to_signed_digits(Self::LIMBS);
    /// `-1 / modulus mod 2^48`.
    const NEGATED_INVERSE: f64 = to_signed_digits([RADIX.compute_negated_inverse(Self::WORDS[0]), 0])[0];
    /// Item `k` is `2^(-48 * (N - 1 - k)) mod modulus`.
    const FOLDING_FACTORS: [[f64; N]; N] = compute_folding_factors(Self::LIMBS);
    /// The residue of 1.
    const ONE: [f64; N] = compute_signed_power(Self::LIMBS, DIGIT_BITS * N);
    /// The Montgomery factor that converts an integer to a residue.
    const FROM_INTEGER: [f64; N] = compute_signed_power(Self::LIMBS, 2 * DIGIT_BITS * N);
    /// The Montgomery factor that converts a residue to an integer.
    const TO_INTEGER: [f64; N] = compute_signed_power(Self::LIMBS, 0);
    /// The Montgomery factor that converts a residue of `blst`, whose radix is a power of 2^64, to one of ours.
    const FROM_BLST: [f64; N] = compute_signed_power(Self::LIMBS, 2 * DIGIT_BITS * N - 64 * Self::WORDS.len());
    /// The Montgomery factor that converts one of our residues to a residue of `blst`.
    const TO_BLST: [f64; N] = compute_signed_power(Self::LIMBS, 64 * Self::WORDS.len());
}

// R / p is about 9.8.
impl Modulus<8> for BaseModulus {
    const MAX_SMALL_SUM_SIZE: usize = 3;
}

// R / r is about 2^33.
impl Modulus<6> for ScalarModulus {
    const MAX_SMALL_SUM_SIZE: usize = MAX_PRODUCT_COUNT;
}

/// Returns the same integer with every digit but the top one in `[-2^47, 2^47)`.
#[inline(always)]
pub const fn to_signed_digits<const N: usize>(limbs: [i64; N]) -> [f64; N] {
    let (mut digits, mut index, mut carry) = ([0.0; N], 0, 0);
    while index < N {
        let limb = limbs[index] + carry;
        carry = if index == N - 1 { 0 } else { (limb + HALF_RADIX) >> DIGIT_BITS };
        digits[index] = (limb - (carry << DIGIT_BITS)) as f64;
        index += 1;
    }
    digits
}

/// Returns the congruent integer of least magnitude for `residue` in `[0, modulus)`.
const fn to_signed_residue<const N: usize>(modulus: [i64; N], residue: [i64; N]) -> [f64; N] {
    let is_below_half = RADIX.combine([2, -1], residue, modulus)[N - 1] < 0;
    to_signed_digits(if is_below_half { residue } else { RADIX.combine([1, -1], residue, modulus) })
}

const fn compute_signed_power<const N: usize>(modulus: [i64; N], exponent: usize) -> [f64; N] {
    to_signed_residue(modulus, RADIX.compute_power_of_two(modulus, exponent))
}

const fn compute_folding_factors<const N: usize>(modulus: [i64; N]) -> [[f64; N]; N] {
    let (mut factors, mut index, mut power) = ([[0.0; N]; N], N, RADIX.split_words(&[1]));
    while index > 0 {
        index -= 1;
        factors[index] = to_signed_residue(modulus, power);
        power = RADIX.divide_by_radix(modulus, power);
    }
    factors
}
