//! The two moduli, and the compile-time arithmetic from which each vector backend derives its constants.

use crate::{Fp, Fr, Lanes};

/// A prime field, and its representation in `blst`.
pub trait PrimeField: Copy + Send + Sync + 'static {
    type Element: Lanes<Element = Self::Element> + Default + PartialEq;
    type Words: Copy + Default + AsRef<[u64]> + AsMut<[u64]>;

    /// The modulus, least significant word first.
    const WORDS: &[u64];

    fn to_blst_words(element: Self::Element) -> Self::Words;
    fn from_blst_words(words: Self::Words) -> Self::Element;
}

macro_rules! define_modulus {
    ($name:ident, $element:ident) => {
        #[derive(Clone, Copy)]
        pub struct $name;

        impl PrimeField for $name {
            type Element = $element;
            type Words = [u64; $element::MODULUS.len()];

            const WORDS: &[u64] = &$element::MODULUS;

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

define_modulus!(BaseModulus, Fp);
define_modulus!(ScalarModulus, Fr);

/// Integers as limbs in `[0, 2^limb_bits)`, least significant first. The top limb is not masked and carries the sign.
#[derive(Clone, Copy)]
pub struct Radix {
    pub limb_bits: usize,
}

impl Radix {
    const fn get_mask(self) -> i64 {
        (1 << self.limb_bits) - 1
    }

    #[inline(always)]
    pub const fn split_words<const N: usize>(self, words: &[u64]) -> [i64; N] {
        let (mut limbs, mut index) = ([0; N], 0);
        while index < N {
            let (word_index, shift) = (index * self.limb_bits / 64, index * self.limb_bits % 64);
            let low = if word_index < words.len() { words[word_index] } else { 0 };
            let high = if word_index + 1 < words.len() { words[word_index + 1] } else { 0 };
            limbs[index] = (((high as u128) << 64 | low as u128) >> shift) as i64 & self.get_mask();
            index += 1;
        }
        limbs
    }

    /// Returns `factors[0] * left + factors[1] * right`. The operands' limbs may be negative or have carries.
    #[inline(always)]
    pub const fn combine<const N: usize>(self, factors: [i64; 2], mut left: [i64; N], right: [i64; N]) -> [i64; N] {
        let (mut index, mut carry) = (0, 0);
        while index < N {
            let limb = factors[0] * left[index] + factors[1] * right[index] + carry;
            left[index] = if index == N - 1 { limb } else { limb & self.get_mask() };
            carry = limb >> self.limb_bits;
            index += 1;
        }
        left
    }

    pub const fn shift_left<const N: usize>(self, limbs: [i64; N], bit_count: usize) -> [i64; N] {
        if bit_count == 0 { limbs } else { self.shift_left(self.combine([1, 1], limbs, limbs), bit_count - 1) }
    }

    /// Returns `2^exponent mod modulus`.
    pub const fn compute_power_of_two<const N: usize>(self, modulus: [i64; N], mut exponent: usize) -> [i64; N] {
        let mut power = self.split_words(&[1]);
        while exponent > 0 {
            let reduced = self.combine([2, -1], power, modulus);
            power = if reduced[N - 1] < 0 { self.shift_left(power, 1) } else { reduced };
            exponent -= 1;
        }
        power
    }

    /// Returns `-1 / word mod 2^limb_bits` for an odd `word`, by Newton's iteration.
    pub const fn compute_negated_inverse(self, word: u64) -> i64 {
        let mut inverse = 1u64;
        while word.wrapping_mul(inverse) != 1 {
            inverse = inverse.wrapping_mul(2u64.wrapping_sub(word.wrapping_mul(inverse)));
        }
        inverse.wrapping_neg() as i64 & self.get_mask()
    }

    /// Returns `value / 2^limb_bits mod modulus`, for `value` in `[0, modulus)`.
    pub const fn divide_by_radix<const N: usize>(self, modulus: [i64; N], mut value: [i64; N]) -> [i64; N] {
        let quotient = value[0].wrapping_mul(self.compute_negated_inverse(modulus[0] as u64)) & self.get_mask();
        let (mut index, mut sum) = (0, 0i128);
        while index < N {
            sum += value[index] as i128 + modulus[index] as i128 * quotient as i128;
            if index > 0 {
                value[index - 1] = sum as i64 & self.get_mask();
            }
            sum >>= self.limb_bits;
            index += 1;
        }
        value[N - 1] = sum as i64;
        value
    }
}
