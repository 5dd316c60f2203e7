//! Sums, multiples and data movement. No result depends on the rounding mode for its bounds or its residue.

use std::arch::x86_64::*;

use super::{
    define_outlined_kernels,
    modulus::{DIGIT_BITS, Modulus},
};
use crate::{
    Mask,
    macros::{define_inline_kernels, unroll},
};

pub type Digits<const N: usize> = [__m256d; N];

/// The largest factor of [`scale`].
pub const MAX_SMALL_FACTOR: u32 = 12;
const _: () = assert!(crate::lanes::MAX_COMBINED_FACTOR <= MAX_SMALL_FACTOR);
const RADIX: f64 = (1u64 << DIGIT_BITS) as f64;

/// The digits of one element, in one cache line.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Row(pub [[f64; 4]; 2]);

/// Builds an array of `$count` digits from an expression of the digit index.
macro_rules! build_digits {
    ($index:ident < $count:expr, $digit:expr) => {{
        let mut digits = [_mm256_setzero_pd(); $count];
        unroll!($index < $count, { digits[$index] = $digit });
        digits
    }};
}
pub(super) use build_digits;

define_outlined_kernels! {
    pub fn add[M: Modulus<N>, const N: usize](left: &Digits<N>, right: &Digits<N>) -> Digits<N> {
        reduce::<M, N>(&add_digits(left, right))
    }

    pub fn subtract[M: Modulus<N>, const N: usize](left: &Digits<N>, right: &Digits<N>) -> Digits<N> {
        reduce::<M, N>(&subtract_digits(left, right))
    }

    /// Multiplies by `factor`, which is at most [`MAX_SMALL_FACTOR`].
    pub fn scale[M: Modulus<N>, const N: usize](digits: &Digits<N>, factor: u32) -> Digits<N> {
        reduce::<M, N>(&build_digits!(index < N, _mm256_mul_pd(digits[index], _mm256_set1_pd(factor.into()))))
    }

    /// Returns the sum of `factor * digits` over `terms`. The factors are integers whose magnitudes add up to at most
    /// [`MAX_SMALL_FACTOR`], so no partial sum exceeds the largest multiple in [`scale`].
    pub fn combine[M: Modulus<N>, const N: usize, const K: usize](terms: &[(f64, &Digits<N>); K]) -> Digits<N> {
        let mut sum = build_digits!(index < N, _mm256_mul_pd(terms[0].1[index], _mm256_set1_pd(terms[0].0)));
        for &(factor, digits) in &terms[1..] {
            sum = build_digits!(index < N, _mm256_fmadd_pd(digits[index], _mm256_set1_pd(factor), sum[index]));
        }
        reduce::<M, N>(&sum)
    }

    // The reduced value is zero, not another multiple of the modulus. Digits below the radix write zero in one way.
    pub fn is_zero[M: Modulus<N>, const N: usize](digits: &Digits<N>) -> Mask {
        let (reduced, mut bits) = (reduce::<M, N>(digits), _mm256_setzero_pd());
        unroll!(index < N, { bits = _mm256_or_pd(bits, reduced[index]) });
        _mm256_movemask_pd(_mm256_cmp_pd::<_CMP_EQ_OQ>(bits, _mm256_setzero_pd())) as Mask
    }
}

define_inline_kernels! {
    pub fn splat[const N: usize](constant: &[f64; N]) -> Digits<N> {
        build_digits!(index < N, _mm256_set1_pd(constant[index]))
    }

    /// Adds without a reduction.
    pub fn add_digits[const N: usize](left: &Digits<N>, right: &Digits<N>) -> Digits<N> {
        build_digits!(index < N, _mm256_add_pd(left[index], right[index]))
    }

    /// Subtracts without a reduction.
    pub fn subtract_digits[const N: usize](left: &Digits<N>, right: &Digits<N>) -> Digits<N> {
        build_digits!(index < N, _mm256_sub_pd(left[index], right[index]))
    }

    pub fn negate[const N: usize](digits: &Digits<N>) -> Digits<N> {
        build_digits!(index < N, _mm256_xor_pd(digits[index], _mm256_set1_pd(-0.0)))
    }

    /// Returns the integer nearest to `value * factor`. The instruction names its own rounding mode.
    fn round_product[](value: __m256d, factor: f64) -> __m256d {
        _mm256_round_pd::<{ _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC }>(_mm256_mul_pd(value, _mm256_set1_pd(factor)))
    }

    /// Returns a congruent value of at most 0.51 times the modulus, from one of at most 20 times the modulus.
    pub fn reduce[M: Modulus<N>, const N: usize](digits: &Digits<N>) -> Digits<N> {
        let quotient = round_product(digits[N - 1], 1.0 / M::DIGITS[N - 1]);
        let mut carry = _mm256_setzero_pd();
        build_digits!(index < N, {
            let mut digit = _mm256_fnmadd_pd(quotient, _mm256_set1_pd(M::DIGITS[index]), digits[index]);
            let lower_carry = carry;
            if index < N - 1 {
                carry = round_product(digit, 1.0 / RADIX);
                digit = _mm256_fnmadd_pd(carry, _mm256_set1_pd(RADIX), digit);
            }
            if index == 0 { digit } else { _mm256_add_pd(digit, lower_carry) }
        })
    }

    pub fn select[const N: usize](mask: Mask, if_set: &Digits<N>, if_clear: &Digits<N>) -> Digits<N> {
        let signs = _mm256_sllv_epi64(_mm256_set1_epi64x(mask.into()), _mm256_setr_epi64x(63, 62, 61, 60));
        build_digits!(index < N, _mm256_blendv_pd(if_clear[index], if_set[index], _mm256_castsi256_pd(signs)))
    }

    /// Returns the value whose lane `i` is lane `sources[i] % 4` of `digits`.
    pub fn permute[const N: usize](digits: &Digits<N>, sources: [u8; 8]) -> Digits<N> {
        let [a, b, c, d, ..] = sources.map(|source| 2 * i32::from(source));
        let indexes = _mm256_setr_epi32(a, a + 1, b, b + 1, c, c + 1, d, d + 1);
        build_digits!(index < N, _mm256_castps_pd(_mm256_permutevar8x32_ps(_mm256_castpd_ps(digits[index]), indexes)))
    }

    fn transpose[](rows: &Digits<4>) -> Digits<4> {
        let [even_low, even_high] = [_mm256_unpacklo_pd(rows[0], rows[1]), _mm256_unpacklo_pd(rows[2], rows[3])];
        let [odd_low, odd_high] = [_mm256_unpackhi_pd(rows[0], rows[1]), _mm256_unpackhi_pd(rows[2], rows[3])];
        [
            _mm256_permute2f128_pd::<0x20>(even_low, even_high),
            _mm256_permute2f128_pd::<0x20>(odd_low, odd_high),
            _mm256_permute2f128_pd::<0x31>(even_low, even_high),
            _mm256_permute2f128_pd::<0x31>(odd_low, odd_high),
        ]
    }

    pub fn load_rows[const N: usize](rows: [&Row; 4]) -> Digits<N> {
        let low = transpose(&build_digits!(lane < 4, _mm256_loadu_pd(rows[lane].0[0].as_ptr())));
        let high = transpose(&build_digits!(lane < 4, _mm256_loadu_pd(rows[lane].0[1].as_ptr())));
        build_digits!(index < N, [low, high][index / 4][index % 4])
    }

    pub fn store_rows[const N: usize](digits: &Digits<N>) -> [Row; 4] {
        let mut rows = [Row::default(); 4];
        unroll!(half < 2, {
            let halves = transpose(&build_digits!(index < 4, *digits.get(4 * half + index).unwrap_or(&_mm256_setzero_pd())));
            unroll!(lane < 4, { _mm256_storeu_pd(rows[lane].0[half].as_mut_ptr(), halves[lane]) }, 0 1 2 3);
        }, 0 1);
        rows
    }
}
