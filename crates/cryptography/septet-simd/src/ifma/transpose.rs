//! Conversion between one register per element and one register per limb.

use std::arch::x86_64::*;

use super::{
    kernel::{Limbs, build_limbs},
    modulus::{LIMB_BITS, LIMB_MASK},
};
use crate::macros::unroll;

/// The limbs or the 64-bit words of one element, in one cache line.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Row(pub [u64; 8]);

impl From<Row> for __m512i {
    #[inline(always)]
    fn from(row: Row) -> Self {
        // SAFETY: both types consist of 64 bytes and have no invalid values.
        unsafe { std::mem::transmute(row) }
    }
}

impl From<__m512i> for Row {
    #[inline(always)]
    fn from(register: __m512i) -> Self {
        // SAFETY: both types consist of 64 bytes and have no invalid values.
        unsafe { std::mem::transmute(register) }
    }
}

/// Transposes an 8 by 8 matrix, of which the first `INPUT` rows are given and the first `OUTPUT` columns returned.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn transpose<const INPUT: usize, const OUTPUT: usize>(rows: &Limbs<INPUT>) -> Limbs<OUTPUT> {
    let mut matrix = build_limbs!(index < 8, if index < INPUT { rows[index] } else { _mm512_setzero_si512() });
    // Each round moves the even items of each pair of rows to the first half and the odd items to the second.
    unroll!(round < 3, {
        matrix = build_limbs!(index < 8, {
            let (first, second) = (matrix[2 * (index % 4)], matrix[2 * (index % 4) + 1]);
            match (round, index < 4) {
                (0, true) => _mm512_unpacklo_epi64(first, second),
                (0, false) => _mm512_unpackhi_epi64(first, second),
                (_, true) => _mm512_shuffle_i64x2::<0b10_00_10_00>(first, second),
                (_, false) => _mm512_shuffle_i64x2::<0b11_01_11_01>(first, second),
            }
        });
    });
    build_limbs!(index < OUTPUT, matrix[index])
}

/// Splits 64-bit words into limbs.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn split_words<const N: usize>(words: &Limbs<8>) -> Limbs<N> {
    build_limbs!(index < N, {
        let (word, shift) = (index * LIMB_BITS / 64, (index * LIMB_BITS % 64) as i64);
        let low = _mm512_srlv_epi64(words[word], _mm512_set1_epi64(shift));
        let high = _mm512_sllv_epi64(words[word + 1], _mm512_set1_epi64(64 - shift));
        _mm512_and_si512(_mm512_or_si512(low, high), _mm512_set1_epi64(LIMB_MASK))
    })
}

/// Joins limbs in `[0, 2^52)` into 64-bit words.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn join_limbs<const N: usize>(limbs: &Limbs<N>) -> Limbs<8> {
    let mut words = [_mm512_setzero_si512(); 8];
    unroll!(index < N, {
        let (word, shift) = (index * LIMB_BITS / 64, (index * LIMB_BITS % 64) as i64);
        let low = _mm512_sllv_epi64(limbs[index], _mm512_set1_epi64(shift));
        let high = _mm512_srlv_epi64(limbs[index], _mm512_set1_epi64(64 - shift));
        words[word] = _mm512_or_si512(words[word], low);
        words[word + 1] = _mm512_or_si512(words[word + 1], high);
    });
    words
}
