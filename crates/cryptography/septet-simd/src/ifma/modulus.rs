//! The constants of each field in radix 2^52, derived from its modulus at compile time.

use crate::modulus::{BaseModulus, PrimeField, Radix, ScalarModulus};

pub const LIMB_BITS: usize = 52;
pub const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
const RADIX: Radix = Radix { limb_bits: LIMB_BITS };

/// A prime field whose elements have `N` limbs. Its Montgomery radix is `R = 2^(52 * N)`.
pub trait Modulus<const N: usize>: PrimeField {
    /// Whether `R` exceeds the modulus by enough that sums need no reduction.
    const IS_LAZY: bool;

    const LIMBS: [i64; N] = RADIX.split_words(Self::WORDS);
    const DOUBLE: [i64; N] = RADIX.shift_left(Self::LIMBS, 1);
    /// A multiple of the modulus that makes any lazy value positive: it exceeds `MAX_TERM_COUNT` terms of `2.2 * p`.
    const OFFSET: [i64; N] = RADIX.shift_left(Self::LIMBS, 12);
    /// `-1 / modulus mod 2^52`.
    const NEGATED_INVERSE: i64 = RADIX.compute_negated_inverse(Self::WORDS[0]);
    /// `2^-52 mod modulus`.
    const RADIX_INVERSE: [i64; N] = RADIX.divide_by_radix(Self::LIMBS, RADIX.split_words(&[1]));
    /// The residue of 1.
    const ONE: [i64; N] = RADIX.compute_power_of_two(Self::LIMBS, LIMB_BITS * N);
    /// The Montgomery factor that converts an integer to a residue.
    const FROM_INTEGER: [i64; N] = RADIX.compute_power_of_two(Self::LIMBS, 2 * LIMB_BITS * N);
    /// The Montgomery factor that converts a residue to an integer.
    const TO_INTEGER: [i64; N] = RADIX.compute_power_of_two(Self::LIMBS, 0);
    /// The Montgomery factor that converts a residue of `blst`, whose radix is a power of 2^64, to one of ours.
    const FROM_BLST: [i64; N] = RADIX.compute_power_of_two(Self::LIMBS, 2 * LIMB_BITS * N - 64 * Self::WORDS.len());
    /// The Montgomery factor that converts one of our residues to a residue of `blst`.
    const TO_BLST: [i64; N] = RADIX.compute_power_of_two(Self::LIMBS, 64 * Self::WORDS.len());
}

// R / p is about 2^35.
impl Modulus<8> for BaseModulus {
    const IS_LAZY: bool = true;
}

// R / r is about 35.
impl Modulus<5> for ScalarModulus {
    const IS_LAZY: bool = false;
}
