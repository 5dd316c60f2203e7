//! Multi-precision arithmetic on vectors of limbs.
//!
//! A limb is a signed 64-bit integer of weight `2^(52 * index)`. The multiplier reads only the low 52 bits of its
//! operands, so [`prepare_factor`] must first make a value positive and propagate its carries.
//!
//! # Bounds
//!
//! *Base field.* One term has a magnitude below `2.2 * p` and limbs below `2^52 + 2^11`. So 512 terms, and the
//! multiple of `p` that [`normalize`] subtracts from them, fit in the limbs, and adding `2^12 * p` gives a factor in
//! `(0, 2^12.4 * p)`. A column of a product has at most 15 summands below 2^52, so 128 products and the 16 summands
//! of a reduction fit in 63 bits. Their sum `T` has `|T / R| < 0.1 * p`, and the reduction adds less than `2.01 * p`,
//! which gives one term again.
//!
//! *Scalar field.* Every value lies in `[0, 4 * r)` with its carries propagated. A product reduces to less than
//! `16 * r^2 / R + 2.01 * r < 2.5 * r`; everything else passes through [`normalize`].

use std::arch::x86_64::*;

use super::modulus::{LIMB_MASK, Modulus};
use crate::{
    Mask,
    macros::{define_inline_kernels, unroll},
};

pub type Limbs<const N: usize> = [__m512i; N];
/// The low and the high half of a product.
pub type WideLimbs<const N: usize> = [Limbs<N>; 2];

/// Builds an array of `$count` limbs from an expression of the limb index.
macro_rules! build_limbs {
    ($index:ident < $count:expr, $limb:expr) => {{
        let mut limbs = [_mm512_setzero_si512(); $count];
        unroll!($index < $count, { limbs[$index] = $limb });
        limbs
    }};
}
pub(super) use build_limbs;

define_inline_kernels! {
    pub fn splat[const N: usize](constant: &[i64; N]) -> Limbs<N> {
        build_limbs!(index < N, _mm512_set1_epi64(constant[index]))
    }

    pub fn add[const N: usize](left: &Limbs<N>, right: &Limbs<N>) -> Limbs<N> {
        build_limbs!(index < N, _mm512_add_epi64(left[index], right[index]))
    }

    pub fn subtract[const N: usize](left: &Limbs<N>, right: &Limbs<N>) -> Limbs<N> {
        build_limbs!(index < N, _mm512_sub_epi64(left[index], right[index]))
    }

    pub fn scale[const N: usize](limbs: &Limbs<N>, factor: __m512i) -> Limbs<N> {
        build_limbs!(index < N, _mm512_mullo_epi64(limbs[index], factor))
    }

    pub fn select[const N: usize](mask: Mask, if_set: &Limbs<N>, if_clear: &Limbs<N>) -> Limbs<N> {
        build_limbs!(index < N, _mm512_mask_blend_epi64(mask, if_clear[index], if_set[index]))
    }

    fn add_carry[](limb: __m512i, lower_limb: __m512i) -> __m512i {
        _mm512_add_epi64(limb, _mm512_srai_epi64::<52>(lower_limb))
    }

    fn clear_carry[](limb: __m512i) -> __m512i {
        _mm512_and_si512(limb, _mm512_set1_epi64(LIMB_MASK))
    }

    /// Leaves every limb but the top one in `[0, 2^52)`.
    fn propagate_carries[const N: usize](mut limbs: Limbs<N>) -> Limbs<N> {
        unroll!(index < N - 1, {
            limbs[index + 1] = add_carry(limbs[index + 1], limbs[index]);
            limbs[index] = clear_carry(limbs[index]);
        });
        limbs
    }

    /// Moves each carry up by one limb, which bounds the limbs without a dependency chain.
    fn shift_carries[const N: usize](limbs: &Limbs<N>) -> Limbs<N> {
        let mut shifted = build_limbs!(index < N, if index < N - 1 { clear_carry(limbs[index]) } else { limbs[index] });
        unroll!(index < N - 1, { shifted[index + 1] = add_carry(shifted[index + 1], limbs[index]) });
        shifted
    }

    /// Returns a congruent value whose digits are the low 52 bits of its limbs.
    pub fn prepare_factor[M: Modulus<N>, const N: usize](limbs: &Limbs<N>) -> Limbs<N> {
        if !M::IS_LAZY {
            return *limbs;
        }
        let mut factor = add(limbs, &splat(&M::OFFSET));
        unroll!(index < N - 1, { factor[index + 1] = add_carry(factor[index + 1], factor[index]) });
        factor
    }

    /// Adds the 104-bit product of two digits to `columns[index]` and `columns[index + 1]`.
    fn accumulate[](columns: &mut [__m512i], index: usize, left: __m512i, right: __m512i) {
        columns[index] = _mm512_madd52lo_epu64(columns[index], left, right);
        columns[index + 1] = _mm512_madd52hi_epu64(columns[index + 1], left, right);
    }

    /// Adds the product of two prepared factors to `sum`.
    pub fn add_product[const N: usize](sum: &mut WideLimbs<N>, left: &Limbs<N>, right: &Limbs<N>) {
        let columns = sum.as_flattened_mut();
        unroll!(row < N, { unroll!(index < N, { accumulate(columns, row + index, left[index], right[row]) }) });
    }

    pub fn multiply[M: Modulus<N>, const N: usize](left: &Limbs<N>, right: &Limbs<N>) -> Limbs<N> {
        let mut product = [[_mm512_setzero_si512(); N]; 2];
        add_product(&mut product, &prepare_factor::<M, N>(left), &prepare_factor::<M, N>(right));
        reduce_product::<M, N>(product)
    }

    /// Computes each cross product once.
    fn square_factor[const N: usize](limbs: &Limbs<N>) -> WideLimbs<N> {
        let mut product = [[_mm512_setzero_si512(); N]; 2];
        let columns = product.as_flattened_mut();
        unroll!(row < N, { unroll!(index < row, { accumulate(columns, row + index, limbs[index], limbs[row]) }) });
        product = [add(&product[0], &product[0]), add(&product[1], &product[1])];
        let columns = product.as_flattened_mut();
        unroll!(index < N, { accumulate(columns, 2 * index, limbs[index], limbs[index]) });
        product
    }

    /// Squares `count` times, at least once. Intermediate values are positive, so they need only their carries.
    pub fn square_repeatedly[M: Modulus<N>, const N: usize](limbs: &Limbs<N>, mut count: usize) -> Limbs<N> {
        let mut limbs = prepare_factor::<M, N>(limbs);
        loop {
            limbs = propagate_carries(divide_by_radix::<M, N>(square_factor(&limbs)));
            count -= 1;
            if count == 0 {
                return limbs;
            }
        }
    }

    pub fn square[M: Modulus<N>, const N: usize](limbs: &Limbs<N>) -> Limbs<N> {
        reduce_product::<M, N>(square_factor(&prepare_factor::<M, N>(limbs)))
    }

    /// Returns a value congruent to `wide / R`, less than `2.01 * modulus` above it, with unpropagated carries.
    ///
    /// Each of the first `N - 1` steps replaces the lowest digit `d` by `d * (2^-52 mod modulus)` one limb higher.
    /// Unlike a Montgomery step, this needs no quotient digit, which shortens the dependency chain. It does not shrink
    /// the value enough, so the last step is Montgomery's.
    fn divide_by_radix[M: Modulus<N>, const N: usize](mut wide: WideLimbs<N>) -> Limbs<N> {
        let columns = wide.as_flattened_mut();
        let radix_inverse = splat(&M::RADIX_INVERSE);
        unroll!(row < N - 1, {
            let digit = columns[row];
            unroll!(index < N, { accumulate(columns, row + 1 + index, digit, radix_inverse[index]) });
            columns[row + 1] = add_carry(columns[row + 1], digit);
        });
        let modulus = splat(&M::LIMBS);
        let zero = _mm512_setzero_si512();
        let quotient = _mm512_madd52lo_epu64(zero, columns[N - 1], _mm512_set1_epi64(M::NEGATED_INVERSE));
        unroll!(index < N, { accumulate(columns, N - 1 + index, quotient, modulus[index]) });
        columns[N] = add_carry(columns[N], columns[N - 1]);
        wide[1]
    }

    /// Reduces one product.
    fn reduce_product[M: Modulus<N>, const N: usize](wide: WideLimbs<N>) -> Limbs<N> {
        let limbs = divide_by_radix::<M, N>(wide);
        if M::IS_LAZY { shift_carries(&limbs) } else { propagate_carries(limbs) }
    }

    /// Reduces a signed sum of products.
    pub fn reduce_sum[M: Modulus<N>, const N: usize](wide: WideLimbs<N>) -> Limbs<N> {
        let limbs = divide_by_radix::<M, N>(wide);
        if M::IS_LAZY { shift_carries(&limbs) } else { normalize::<M, N>(&limbs) }
    }

    /// Returns a congruent value between 0.9 and 2.1 times the modulus, with its carries propagated.
    pub fn normalize[M: Modulus<N>, const N: usize](limbs: &Limbs<N>) -> Limbs<N> {
        // The top 17 bits of the modulus give the quotient with an error below 0.1.
        let shift = M::LIMBS[N - 1].ilog2() - 16;
        let reciprocal = _mm512_set1_epi64((1 << 46) / (M::LIMBS[N - 1] >> shift));
        let top = _mm512_srav_epi64(limbs[N - 1], _mm512_set1_epi64(shift.into()));
        let quotient = _mm512_srai_epi64::<46>(_mm512_mul_epi32(top, reciprocal));
        let multiple = scale(&splat(&M::LIMBS), _mm512_sub_epi64(quotient, _mm512_set1_epi64(1)));
        propagate_carries(subtract(limbs, &multiple))
    }

    fn is_equal[const N: usize](left: &Limbs<N>, right: &Limbs<N>) -> Mask {
        let mut mask = Mask::MAX;
        unroll!(index < N, { mask &= _mm512_cmpeq_epi64_mask(left[index], right[index]) });
        mask
    }

    pub fn is_zero[M: Modulus<N>, const N: usize](limbs: &Limbs<N>) -> Mask {
        let normalized = normalize::<M, N>(limbs);
        is_equal(&normalized, &splat(&M::LIMBS)) | is_equal(&normalized, &splat(&M::DOUBLE))
    }

    /// Returns the congruent value in `[0, modulus)`.
    pub fn canonicalize[M: Modulus<N>, const N: usize](limbs: &Limbs<N>) -> Limbs<N> {
        let mut limbs = normalize::<M, N>(limbs);
        for _ in 0..2 {
            let difference = propagate_carries(subtract(&limbs, &splat(&M::LIMBS)));
            limbs = select(_mm512_movepi64_mask(difference[N - 1]), &limbs, &difference);
        }
        limbs
    }
}
