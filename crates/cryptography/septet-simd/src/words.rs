//! Modular addition and subtraction of 64-bit words, least significant first, in constant time.
//!
//! They are inlined, which is faster than a call to `blst`. Operands must be below the
//! modulus, whose highest bit must be clear.

use std::{array, hint::black_box};

/// Returns `left + right` modulo `modulus`.
#[inline(always)]
pub fn add_modular<const N: usize>(left: [u64; N], right: [u64; N], modulus: &[u64; N]) -> [u64; N] {
    // With a constant subtrahend, the compiler replaces each subtraction with borrow by about eight instructions.
    let sum = add_wrapping(left, right);
    let (difference, borrow) = subtract_wrapping(sum, *black_box(modulus));
    select_words(borrow, sum, difference)
}

/// Returns `left - right`, plus `modulus` if that is negative.
#[inline(always)]
pub fn subtract_modular<const N: usize>(left: [u64; N], right: [u64; N], modulus: &[u64; N]) -> [u64; N] {
    let (difference, borrow) = subtract_wrapping(left, right);
    add_wrapping(difference, select_words(borrow, *modulus, [0; N]))
}

/// Returns `words / 8` modulo an odd `modulus` whose three highest bits are clear.
#[inline(always)]
pub fn divide_by_eight<const N: usize>(mut words: [u64; N], modulus: &[u64; N]) -> [u64; N] {
    // An odd integer is its own inverse modulo 8.
    let (factor, mut carry) = (words[0].wrapping_mul(modulus[0]).wrapping_neg() % 8, 0);
    for index in 0..N {
        (words[index], carry) = modulus[index].carrying_mul_add(factor, words[index], carry);
    }
    array::from_fn(|index| words[index] >> 3 | words.get(index + 1).map_or(0, |word| word << 61))
}

/// Returns `if_set` if `flag` is true, and otherwise `if_clear`.
#[inline(always)]
pub fn select_words<const N: usize>(flag: bool, if_set: [u64; N], if_clear: [u64; N]) -> [u64; N] {
    let mask = hide_word(u64::from(flag).wrapping_neg());
    array::from_fn(|index| hide_word(if_clear[index] ^ (if_clear[index] ^ if_set[index]) & mask))
}

/// Keeps the compiler from turning the uses of `word` into branches, or from moving its computation into a carry chain.
/// Unlike [`black_box`], it leaves `word` in a register.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
#[inline(always)]
fn hide_word(mut word: u64) -> u64 {
    // SAFETY: the template has no instruction.
    unsafe { std::arch::asm!("/* {} */", inout(reg) word, options(nomem, nostack, preserves_flags)) };
    word
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
use black_box as hide_word;

#[inline(always)]
fn subtract_wrapping<const N: usize>(mut left: [u64; N], right: [u64; N]) -> ([u64; N], bool) {
    let mut borrow = false;
    for index in 0..N {
        (left[index], borrow) = left[index].borrowing_sub(right[index], borrow);
    }
    (left, borrow)
}

#[inline(always)]
fn add_wrapping<const N: usize>(left: [u64; N], right: [u64; N]) -> [u64; N] {
    let mut sum = [0; N];
    let mut carry = false;
    for index in 0..N {
        (sum[index], carry) = left[index].carrying_add(right[index], carry);
    }
    sum
}

#[cfg(test)]
mod tests {
    use blst::{blst_fp, blst_fp_add, blst_fp_sub};

    use super::*;
    use crate::Fp;

    /// Returns integers below `p` whose words are 0, the maximum or the word of `p`, so every carry chain occurs.
    fn list_operands() -> Vec<[u64; 6]> {
        let build = |code: usize| {
            array::from_fn(|index| [0, u64::MAX, Fp::MODULUS[index]][code / 3usize.pow(index as u32) % 3])
        };
        let mut operands: Vec<_> = (0..3usize.pow(6)).map(build).collect();
        let mut largest = Fp::MODULUS;
        largest[0] -= 1;
        operands.extend([[1, 0, 0, 0, 0, 0], largest]);
        operands.retain(|words| words.iter().rev().lt(Fp::MODULUS.iter().rev()));
        operands
    }

    #[test]
    fn divides_every_residue_by_eight() {
        for (index, mut words) in list_operands().into_iter().enumerate() {
            words[0] = words[0].saturating_sub(index as u64 % 8);
            let double = |words, _| add_modular(words, words, &Fp::MODULUS);
            assert_eq!((0..3).fold(divide_by_eight(words, &Fp::MODULUS), double), words);
        }
    }

    #[test]
    fn matches_sums_and_differences_of_blst() {
        let operands = list_operands();
        for (&left, &right) in operands.iter().flat_map(|left| operands.iter().map(move |right| (left, right))) {
            let [mut sum, mut difference] = [blst_fp::default(); 2];
            // SAFETY: every pointer comes from a reference.
            unsafe {
                blst_fp_add(&mut sum, &blst_fp { l: left }, &blst_fp { l: right });
                blst_fp_sub(&mut difference, &blst_fp { l: left }, &blst_fp { l: right });
            }
            assert_eq!(add_modular(left, right, &Fp::MODULUS), sum.l);
            assert_eq!(subtract_modular(left, right, &Fp::MODULUS), difference.l);
        }
    }
}
