//! Exact products of digits by fused multiply-adds, and their Montgomery reduction.
//!
//! The compiler reorders intrinsics until their operands no longer fit in 16 registers. So the step of an
//! [`Accumulator`] is volatile assembly and its operands are volatile loads, which run in the order of the source.

use std::{
    arch::{asm, x86_64::*},
    mem::{self, MaybeUninit},
    ptr,
};

use super::{
    define_outlined_kernels,
    linear::{self, Digits, build_digits},
    modulus::{DIGIT_BITS, HALF_RADIX, Modulus},
};
use crate::macros::{define_inline_kernels, unroll};

/// The low and the high half of a product, as signed 64-bit integers of weight `2^(48 * index)`.
pub type Columns<const N: usize> = [[__m256i; N]; 2];

/// Within 2^51 of this number, consecutive values of `f64` differ by 1, and so do their bits.
pub const LOW_BIAS: f64 = (3u64 << 51) as f64;
/// Within 2^99 of this number, consecutive values of `f64` differ by 2^48, and their bits by 1.
const HIGH_BIAS: f64 = (3u128 << (51 + DIGIT_BITS)) as f64;
/// Makes every carry positive, because AVX2 has no arithmetic shift of 64-bit integers.
const CARRY_BIAS: i64 = 1 << 12;
/// The number of columns that accumulate at once. It covers the latency of a multiply-add.
const GROUP_SIZE: usize = 4;

/// A sum of at most eight digit products: `(high - HIGH_BIAS) + (low - LOW_BIAS)`.
#[derive(Clone, Copy)]
struct Accumulator {
    high: __m256d,
    low: __m256d,
}

impl Accumulator {
    /// Like [`Self::add_product`] for an empty sum. `HIGH_BIAS + LOW_BIAS` is exact, which saves the last addition.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn from_product(left: __m256d, right: __m256d) -> Self {
        let (mut high, mut low) = (_mm256_set1_pd(HIGH_BIAS), _mm256_set1_pd(HIGH_BIAS + LOW_BIAS));
        // SAFETY: the instructions use only the named registers.
        unsafe {
            asm!(
                "vfmadd231pd {high}, {left}, {right}",
                "vsubpd {low}, {low}, {high}",
                "vfmadd231pd {low}, {left}, {right}",
                high = inout(ymm_reg) high,
                low = inout(ymm_reg) low,
                left = in(ymm_reg) left,
                right = in(ymm_reg) right,
                options(nomem, nostack),
            );
        }
        Self { high, low }
    }

    /// Adds the product to `high`, which rounds it to a multiple of 2^48, and the exact rounding error to `low`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_product(&mut self, left: __m256d, right: __m256d) {
        // SAFETY: the instructions use only the named registers.
        unsafe {
            asm!(
                "vmovapd {error}, {high}",
                "vfmadd231pd {high}, {left}, {right}",
                "vsubpd {error}, {error}, {high}",
                "vfmadd231pd {error}, {left}, {right}",
                "vaddpd {low}, {low}, {error}",
                high = inout(ymm_reg) self.high,
                low = inout(ymm_reg) self.low,
                left = in(ymm_reg) left,
                right = in(ymm_reg) right,
                error = out(ymm_reg) _,
                options(nomem, nostack),
            );
        }
    }
}

/// Panics unless this thread rounds to nearest, the only mode that rounds 0.25 down and 0.75 up.
///
/// Rust requires that mode, but foreign code could change it. This costs less than reading the control register.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn assert_rounding_mode() {
    let mut sums = _mm_set_pd(0.25, 0.75);
    // SAFETY: the instruction uses only the named registers.
    unsafe {
        asm!("vaddpd {0}, {0}, {1}", inout(xmm_reg) sums, in(xmm_reg) _mm_set1_pd(LOW_BIAS), options(nomem, nostack))
    };
    let is_expected = _mm_movemask_pd(_mm_cmpeq_pd(sums, _mm_set_pd(LOW_BIAS, LOW_BIAS + 1.0))) == 0b11;
    assert!(is_expected, "the AVX2 backend requires the floating-point rounding mode to be round to nearest");
}

define_outlined_kernels! {
    fn write_product[const N: usize, const IS_SQUARE: bool](
        output: &mut MaybeUninit<Columns<N>>,
        left: &Digits<N>,
        right: &Digits<N>,
    ) {
        compute_columns::<N, IS_SQUARE, false>(output.as_mut_ptr(), left, right);
    }

    pub fn add_product[const N: usize](sum: &mut Columns<N>, left: &Digits<N>, right: &Digits<N>) {
        compute_columns::<N, false, true>(sum, left, right);
    }

    /// Returns a value that is congruent to `columns / R`, and within the modulus of it.
    ///
    /// Each of the `N - 1` lowest digits is replaced by its product with a constant, which needs no quotient, so these
    /// rows are independent. One Montgomery step then removes the remaining digit.
    pub fn divide_by_radix[M: Modulus<N>, const N: usize](columns: &Columns<N>) -> Digits<N> {
        assert_rounding_mode();
        let mut carry = _mm256_set1_epi64x(CARRY_BIAS);
        let digits = build_digits!(row < N, {
            if row < N - 1 { extract_digit(columns[0][row], &mut carry) } else { _mm256_setzero_pd() }
        });

        // The low half comes first, so that the rows of the high half overlap the latency of the quotient.
        let mut sums = [None; N];
        unroll!(row < N - 1, { add_row(&mut sums[..N / 2], digits[row], &M::FOLDING_FACTORS[row]) });
        let lowest = _mm256_add_epi64(columns[0][N - 1], add_constant(carry, -CARRY_BIAS));
        let quotient = compute_quotient::<M, N>(_mm256_add_epi64(lowest, get_low_part(&sums[0])));
        unroll!(row < N - 1, { add_row(&mut sums[N / 2..], digits[row], &M::FOLDING_FACTORS[row][N / 2..]) });
        add_row(&mut sums, quotient, &M::DIGITS);

        // This column is now a multiple of the radix, so only its carry remains.
        extract_digit(_mm256_add_epi64(lowest, get_low_part(&sums[0])), &mut carry);
        build_digits!(index < N, {
            let column = _mm256_add_epi64(columns[1][index], get_high_part(&sums[index]));
            match sums.get(index + 1) {
                Some(sum) => extract_digit(_mm256_add_epi64(column, get_low_part(sum)), &mut carry),
                None => convert_integer(_mm256_add_epi64(column, add_constant(carry, -CARRY_BIAS))),
            }
        })
    }

    /// Like [`divide_by_radix`], for a sum that needs the linear reduction too.
    fn reduce_large_sum[M: Modulus<N>, const N: usize](columns: &Columns<N>) -> Digits<N> {
        linear::reduce::<M, N>(&divide_by_radix::<M, N>(columns))
    }
}

define_inline_kernels! {
    pub fn multiply[const N: usize](left: &Digits<N>, right: &Digits<N>) -> Columns<N> {
        let mut product = MaybeUninit::uninit();
        write_product::<N, false>(&mut product, left, right);
        product.assume_init()
    }

    pub fn square[const N: usize](digits: &Digits<N>) -> Columns<N> {
        let mut product = MaybeUninit::uninit();
        write_product::<N, true>(&mut product, digits, digits);
        product.assume_init()
    }

    /// Reduces a sum of `product_count` products of values.
    pub fn reduce_sum[M: Modulus<N>, const N: usize](columns: &Columns<N>, product_count: usize) -> Digits<N> {
        match product_count <= M::MAX_SMALL_SUM_SIZE {
            true => divide_by_radix::<M, N>(columns),
            false => reduce_large_sum::<M, N>(columns),
        }
    }

    /// Adds the product to `output` if `IS_SUM`, and otherwise initializes all of `output` with it. If `IS_SQUARE`,
    /// `left` and `right` must be equal, and each cross product is computed once.
    fn compute_columns[const N: usize, const IS_SQUARE: bool, const IS_SUM: bool](
        output: *mut Columns<N>,
        left: &Digits<N>,
        right: &Digits<N>,
    ) {
        let mut high_part = _mm256_setzero_si256();
        unroll!(group < 2 * N / GROUP_SIZE, {
            let mut sums = [None; GROUP_SIZE];
            let mut loaded = [_mm256_setzero_pd(); N];
            unroll!(row < N, {
                let (first_index, mut row_digit) = (if IS_SQUARE { row } else { 0 }, None);
                unroll!(offset < GROUP_SIZE, {
                    let index = (GROUP_SIZE * group + offset).wrapping_sub(row);
                    if first_index <= index && index < N {
                        let digit = match row_digit {
                            Some(digit) => digit,
                            None => *row_digit.insert(ptr::read_volatile(&left[row])),
                        };
                        // Each row needs one digit of `right` that the previous row did not.
                        if row == 0 || offset == 0 {
                            loaded[index] = ptr::read_volatile(&right[index]);
                        }
                        let factor = if IS_SQUARE && index > row { _mm256_add_pd(digit, digit) } else { digit };
                        accumulate(&mut sums[offset], factor, loaded[index]);
                    }
                }, 0 1 2 3);
            });
            unroll!(offset < GROUP_SIZE, {
                let target = output.cast::<__m256i>().add(GROUP_SIZE * group + offset);
                let lower_high_part = mem::replace(&mut high_part, get_high_part(&sums[offset]));
                let column = _mm256_add_epi64(lower_high_part, get_low_part(&sums[offset]));
                target.write_volatile(if IS_SUM { _mm256_add_epi64(column, target.read_volatile()) } else { column });
            }, 0 1 2 3);
        }, 0 1 2 3);
    }

    /// The compiler knows at each call whether `sum` is empty.
    fn accumulate[](sum: &mut Option<Accumulator>, left: __m256d, right: __m256d) {
        match sum {
            Some(sum) => sum.add_product(left, right),
            None => *sum = Some(Accumulator::from_product(left, right)),
        }
    }

    /// Adds `digit * factors[i]` to each item `i` of `sums`.
    fn add_row[](sums: &mut [Option<Accumulator>], digit: __m256d, factors: &[f64]) {
        unroll!(index < sums.len(), { accumulate(&mut sums[index], digit, _mm256_set1_pd(factors[index])) });
    }

    fn add_constant[](integer: __m256i, constant: i64) -> __m256i {
        _mm256_add_epi64(integer, _mm256_set1_epi64x(constant))
    }

    fn get_low_part[](sum: &Option<Accumulator>) -> __m256i {
        let Some(sum) = sum else { return _mm256_setzero_si256() };
        add_constant(_mm256_castpd_si256(sum.low), -LOW_BIAS.to_bits().cast_signed())
    }

    /// Returns the part that belongs to the next column.
    fn get_high_part[](sum: &Option<Accumulator>) -> __m256i {
        let Some(sum) = sum else { return _mm256_setzero_si256() };
        add_constant(_mm256_castpd_si256(sum.high), -HIGH_BIAS.to_bits().cast_signed())
    }

    /// Converts an integer whose magnitude is below 2^51.
    fn convert_integer[](integer: __m256i) -> __m256d {
        let biased = _mm256_castsi256_pd(add_constant(integer, LOW_BIAS.to_bits().cast_signed()));
        _mm256_sub_pd(biased, _mm256_set1_pd(LOW_BIAS))
    }

    /// Returns `carry` plus the signed low 48 bits of `column`, and replaces `carry` by the rest of `column`. Both
    /// carries include [`CARRY_BIAS`].
    fn extract_digit[](column: __m256i, carry: &mut __m256i) -> __m256d {
        let biased = add_constant(column, (CARRY_BIAS << DIGIT_BITS) + HALF_RADIX);
        let low_bits = _mm256_blend_epi16::<0b1000_1000>(biased, _mm256_castpd_si256(_mm256_set1_pd(LOW_BIAS)));
        let digit = _mm256_castsi256_pd(_mm256_add_epi64(low_bits, *carry));
        *carry = _mm256_srli_epi64::<{ DIGIT_BITS as i32 }>(biased);
        _mm256_sub_pd(digit, _mm256_set1_pd(LOW_BIAS + (HALF_RADIX + CARRY_BIAS) as f64))
    }

    /// Returns the signed digit whose product with the modulus makes `column` a multiple of the radix.
    fn compute_quotient[M: Modulus<N>, const N: usize](column: __m256i) -> __m256d {
        let digit = extract_digit(column, &mut _mm256_set1_epi64x(CARRY_BIAS));
        let (factor, bias) = (_mm256_set1_pd(M::NEGATED_INVERSE), _mm256_set1_pd(HIGH_BIAS));
        _mm256_fmadd_pd(digit, factor, _mm256_sub_pd(bias, _mm256_fmadd_pd(digit, factor, bias)))
    }
}
