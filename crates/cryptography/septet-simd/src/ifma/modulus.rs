//! The constants of each field in radix 2^52, derived from its modulus at compile time.

use crate::{Fp, Fr, Lanes};

pub const LIMB_BITS: usize = 52;
pub const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;

/// A prime field whose elements have `N` limbs. Its Montgomery radix is `R = 2^(52 * N)`.
pub trait Modulus<const N: usize>: Copy + Send + Sync + 'static {
    type Element: Lanes<Element = Self::Element> + Default + PartialEq;
    type Words: Copy + Default + AsRef<[u64]> + AsMut<[u64]>;

    const WORDS: &[u64];
    /// Whether `R` exceeds the modulus by enough that sums need no reduction.
    const IS_LAZY: bool;

    const LIMBS: [i64; N] = split_words(Self::WORDS);
    const DOUBLE: [i64; N] = shift_left(Self::LIMBS, 1);
    /// A multiple of the modulus that makes any lazy value positive: it exceeds `MAX_TERM_COUNT` terms of `2.2 * p`.
    const OFFSET: [i64; N] = shift_left(Self::LIMBS, 12);
    /// `-1 / modulus mod 2^52`.
    const NEGATED_INVERSE: i64 = invert_word(Self::WORDS[0]).wrapping_neg() as i64 & LIMB_MASK;
    /// `2^-52 mod modulus`.
    const RADIX_INVERSE: [i64; N] = compute_radix_inverse(Self::LIMBS, Self::NEGATED_INVERSE);
    /// The residue of 1.
    const ONE: [i64; N] = compute_power_of_two(Self::LIMBS, LIMB_BITS * N);
    /// The Montgomery factor that converts an integer to a residue.
    const FROM_INTEGER: [i64; N] = compute_power_of_two(Self::LIMBS, 2 * LIMB_BITS * N);
    /// The Montgomery factor that converts a residue to an integer.
    const TO_INTEGER: [i64; N] = compute_power_of_two(Self::LIMBS, 0);
    /// The Montgomery factor that converts a residue of `blst`, whose radix is a power of 2^64, to one of ours.
    const FROM_BLST: [i64; N] = compute_power_of_two(Self::LIMBS, 2 * LIMB_BITS * N - 64 * Self::WORDS.len());
    /// The Montgomery factor that converts one of our residues to a residue of `blst`.
    const TO_BLST: [i64; N] = compute_power_of_two(Self::LIMBS, 64 * Self::WORDS.len());

    fn to_blst_words(element: Self::Element) -> Self::Words;
    fn from_blst_words(words: Self::Words) -> Self::Element;
}

macro_rules! define_modulus {
    ($name:ident, $element:ident, limb_count: $limb_count:literal, is_lazy: $is_lazy:literal) => {
        #[derive(Clone, Copy)]
        pub struct $name;

        impl Modulus<$limb_count> for $name {
            type Element = $element;
            type Words = [u64; $element::MODULUS.len()];

            const WORDS: &[u64] = &$element::MODULUS;
            const IS_LAZY: bool = $is_lazy;

            #[inline]
            fn to_blst_words(element: $element) -> Self::Words {
                element.to_montgomery()
            }

            #[inline]
            fn from_blst_words(words: Self::Words) -> $element {
                $element::from_montgomery(words)
            }
        }
    };
}

// R / p is about 2^35, and R / r is about 35.
define_modulus!(BaseModulus, Fp, limb_count: 8, is_lazy: true);
define_modulus!(ScalarModulus, Fr, limb_count: 5, is_lazy: false);

const fn split_words<const N: usize>(words: &[u64]) -> [i64; N] {
    let mut limbs = [0; N];
    let mut bit = 0;
    while bit < 64 * words.len() {
        limbs[bit / LIMB_BITS] |= ((words[bit / 64] >> (bit % 64) & 1) as i64) << (bit % LIMB_BITS);
        bit += 1;
    }
    limbs
}

/// Returns `2 * limbs - subtrahend`. The top limb is not masked and carries the sign.
const fn double_and_subtract<const N: usize>(mut limbs: [i64; N], subtrahend: [i64; N]) -> [i64; N] {
    let (mut index, mut carry) = (0, 0);
    while index < N {
        let limb = 2 * limbs[index] - subtrahend[index] + carry;
        limbs[index] = if index == N - 1 { limb } else { limb & LIMB_MASK };
        carry = limb >> LIMB_BITS;
        index += 1;
    }
    limbs
}

const fn shift_left<const N: usize>(limbs: [i64; N], bit_count: usize) -> [i64; N] {
    if bit_count == 0 { limbs } else { shift_left(double_and_subtract(limbs, [0; N]), bit_count - 1) }
}

const fn compute_power_of_two<const N: usize>(modulus: [i64; N], mut exponent: usize) -> [i64; N] {
    let mut power = split_words(&[1]);
    while exponent > 0 {
        let reduced = double_and_subtract(power, modulus);
        power = if reduced[N - 1] < 0 { shift_left(power, 1) } else { reduced };
        exponent -= 1;
    }
    power
}

/// Inverts an odd `word` modulo 2^64 by Newton's iteration.
const fn invert_word(word: u64) -> u64 {
    let mut inverse = 1u64;
    while word.wrapping_mul(inverse) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(word.wrapping_mul(inverse)));
    }
    inverse
}

/// Returns `(modulus * negated_inverse + 1) / 2^52`.
const fn compute_radix_inverse<const N: usize>(modulus: [i64; N], negated_inverse: i64) -> [i64; N] {
    let mut limbs = [0; N];
    let (mut index, mut sum) = (0, 1i128);
    while index < N {
        sum += modulus[index] as i128 * negated_inverse as i128;
        if index > 0 {
            limbs[index - 1] = sum as i64 & LIMB_MASK;
        }
        sum >>= LIMB_BITS;
        index += 1;
    }
    limbs[N - 1] = sum as i64;
    limbs
}
