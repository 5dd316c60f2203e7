//! Modular addition and subtraction of 64-bit words, least significant first, in constant time.
//!
//! They are inlined, which is faster than a call to `blst`. Operands must be below the
//! modulus, whose highest bit must be clear.

use std::{array, hint::black_box};

/// Returns `left + right` modulo `modulus`.
#[inline(always)]
pub fn add_modular<const N: usize>(left: [u64; N], right: [u64; N], modulus: &[u64; N]) -> [u64; N] {
    // With a constant subtrahend, the compiler replaces each subtraction with borrow by about eight instructions.
    let modulus = black_box(modulus);
    subtract_modular(add_wrapping(left, right), *modulus, modulus)
}

/// Returns `left - right`, plus `modulus` if that is negative.
#[inline(always)]
pub fn subtract_modular<const N: usize>(left: [u64; N], right: [u64; N], modulus: &[u64; N]) -> [u64; N] {
    let mut difference = [0; N];
    let mut borrow = false;
    for index in 0..N {
        (difference[index], borrow) = left[index].borrowing_sub(right[index], borrow);
    }
    let mask = expand_flag(borrow);
    add_wrapping(difference, array::from_fn(|index| modulus[index] & mask))
}

/// Returns `if_set` if `flag` is true, and otherwise `if_clear`.
#[inline(always)]
pub fn select_words<const N: usize>(flag: bool, if_set: [u64; N], if_clear: [u64; N]) -> [u64; N] {
    let mask = expand_flag(flag);
    array::from_fn(|index| if_clear[index] ^ (if_clear[index] ^ if_set[index]) & mask)
}

/// Returns a word whose bits all equal `flag`. The barrier keeps the compiler from turning its uses into branches.
#[inline(always)]
fn expand_flag(flag: bool) -> u64 {
    black_box(u64::from(flag).wrapping_neg())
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
