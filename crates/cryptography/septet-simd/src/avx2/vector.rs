//! The safe interface to the kernels.
//!
//! Every constructor of [`Vector`] checks the CPU's features, so the existence of a value proves that the kernels may run.

use std::{
    array,
    marker::PhantomData,
    ops::{Add, Deref, Mul, Neg, Sub},
};

use super::{
    is_supported,
    linear::{self, Digits, MAX_SMALL_FACTOR, Row},
    modulus::{DIGIT_BITS, Modulus, RADIX, to_signed_digits},
    product::{self, LOW_BIAS},
};
use crate::{
    Lanes, MAX_LANE_COUNT, Mask, PrimeLanes, ScalarLanes, invert_batch,
    lanes::{assert_combination, assert_product_count},
    macros::unroll,
    modulus::ScalarModulus,
};

const LANE_COUNT: usize = 4;

/// Four elements of the field `M`. Every operation reduces its result, so term counts do not matter.
///
/// Each digit is an integer of at most `2^47 + 2^12` in magnitude, and each value at most 1.6 times the modulus.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Vector<M, const N: usize>(pub(super) Digits<N>, pub(super) PhantomData<M>);

/// Compiles `body` with the features enabled. It is inlined into callers that have them too.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn run_inline<R>(body: impl FnOnce() -> R) -> R {
    body()
}

/// Evaluates `$body`, which calls inline kernels. A `Vector` must exist, or [`assert_supported`] have passed.
macro_rules! with_features {
    ($body:expr) => {
        // SAFETY: kernels require only the CPU features, which the condition above guarantees.
        unsafe {
            run_inline(
                #[inline(always)]
                || $body,
            )
        }
    };
}

#[inline]
fn assert_supported() {
    assert!(is_supported(), "the AVX2 backend requires a CPU with AVX2 and FMA");
}

impl<M: Modulus<N>, const N: usize> Vector<M, N> {
    #[inline(always)]
    fn from_constant(constant: &[f64; N]) -> Self {
        assert_supported();
        with_features!(Self(linear::splat(constant), PhantomData))
    }

    /// Returns the Montgomery product with `factor`. The base field has the radix of `blst`, so that factor is one.
    #[inline(always)]
    fn multiply_by_constant(self, factor: &[f64; N]) -> Self {
        if *factor == M::ONE { self } else { self * Self::from_constant(factor) }
    }

    /// Returns the value whose residues are the words of each lane, which must be below the modulus.
    fn from_words(get_words: impl Fn(usize) -> M::Words) -> Self {
        let mut rows = [Row::default(); LANE_COUNT];
        for (lane, row) in rows.iter_mut().enumerate() {
            let digits = to_signed_digits::<N>(RADIX.split_words(get_words(lane).as_ref()));
            row.0.as_flattened_mut()[..N].copy_from_slice(&digits);
        }
        Self::gather(|lane| &rows[lane])
    }

    /// Returns the canonical words of each lane's residue.
    fn to_words(self) -> [M::Words; LANE_COUNT] {
        with_features!(linear::store_rows(&linear::reduce::<M, N>(&self.0))).map(|row| {
            // A cast would compare the digit with the limits of `i64`, which may compile to a branch.
            let convert = |digit: f64| (digit + LOW_BIAS).to_bits().wrapping_sub(LOW_BIAS.to_bits()).cast_signed();
            let signed = RADIX.combine([1, 0], array::from_fn(|index| convert(row.0.as_flattened()[index])), [0; N]);
            let is_negative = std::hint::black_box(signed[N - 1] >> 63 & 1);
            let mut words = M::Words::default();
            for (index, limb) in RADIX.combine([1, is_negative], signed, M::LIMBS).into_iter().enumerate() {
                let shifted = (limb as u128) << (index * DIGIT_BITS % 64);
                let targets = words.as_mut().iter_mut().skip(index * DIGIT_BITS / 64);
                targets.zip([shifted as u64, (shifted >> 64) as u64]).for_each(|(word, bits)| *word |= bits);
            }
            words
        })
    }

    #[cold]
    fn scale_by_large_factor(self, factor: u32) -> Self {
        let even_multiple = self.scale(factor / 2).scale(2);
        if factor % 2 == 1 { even_multiple + self } else { even_multiple }
    }
}

impl<M: Modulus<N>, const N: usize> Add for Vector<M, N> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { linear::add::<M, N>(&self.0, &other.0) }, PhantomData)
    }
}

impl<M: Modulus<N>, const N: usize> Sub for Vector<M, N> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { linear::subtract::<M, N>(&self.0, &other.0) }, PhantomData)
    }
}

impl<M: Modulus<N>, const N: usize> Neg for Vector<M, N> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        with_features!(Self(linear::negate(&self.0), PhantomData))
    }
}

impl<M: Modulus<N>, const N: usize> Mul for Vector<M, N> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.multiply_by(&other)
    }
}

impl<M: Modulus<N>, const N: usize> Lanes for Vector<M, N> {
    const LANE_COUNT: usize = LANE_COUNT;

    type Element = M::Element;
    type Packed = Row;
    type Factor = Self;

    #[inline(always)]
    fn zero() -> Self {
        Self::from_constant(&[0.0; N])
    }

    #[inline(always)]
    fn one() -> Self {
        Self::from_constant(&M::ONE)
    }

    fn from_fn(get_element: impl Fn(usize) -> M::Element) -> Self {
        Self::from_words(|lane| M::to_blst_words(get_element(lane))).multiply_by_constant(&M::FROM_BLST)
    }

    fn to_elements(self) -> impl Iterator<Item = M::Element> {
        self.multiply_by_constant(&M::TO_BLST).to_words().into_iter().map(M::from_blst_words)
    }

    #[inline(always)]
    fn gather<'a>(get_packed: impl Fn(usize) -> &'a Row) -> Self {
        assert_supported();
        let rows = array::from_fn(get_packed);
        with_features!(Self(linear::load_rows(rows), PhantomData))
    }

    #[inline(always)]
    fn scatter<T>(self, output: &mut [T], get_packed: impl Fn(&mut T) -> &mut Row) {
        with_features!({
            let rows = linear::store_rows(&self.0);
            unroll!(lane < output.len(), { *get_packed(&mut output[lane]) = rows[lane] }, 0 1 2 3);
        })
    }

    #[inline(always)]
    fn permute(self, sources: [u8; MAX_LANE_COUNT]) -> Self {
        with_features!(Self(linear::permute(&self.0, sources), PhantomData))
    }

    #[inline(always)]
    fn select(mask: Mask, if_set: Self, if_clear: Self) -> Self {
        with_features!(Self(linear::select(mask, &if_set.0, &if_clear.0), PhantomData))
    }

    #[inline(always)]
    fn is_zero(self) -> Mask {
        // SAFETY: `self` exists.
        unsafe { linear::is_zero::<M, N>(&self.0) }
    }

    #[inline(always)]
    fn normalize(self) -> Self {
        self
    }

    #[inline(always)]
    fn square(&self) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { product::divide_by_radix::<M, N>(&product::square(&self.0)) }, PhantomData)
    }

    fn square_repeatedly(&self, count: usize) -> Self {
        with_features!({
            let mut power = *self;
            for _ in 0..count {
                let columns = product::square(&power.0);
                power.0 = product::divide_by_radix::<M, N>(&columns);
            }
            power
        })
    }

    #[inline(always)]
    fn scale(self, factor: u32) -> Self {
        if factor > MAX_SMALL_FACTOR {
            return self.scale_by_large_factor(factor);
        }
        // SAFETY: `self` exists.
        Self(unsafe { linear::scale::<M, N>(&self.0, factor) }, PhantomData)
    }

    #[inline(always)]
    fn to_factor(&self) -> Self {
        *self
    }

    #[inline(always)]
    fn sum_products(pairs: &[[&Self; 2]]) -> Self {
        assert_product_count(pairs.len());
        // SAFETY: `pairs` is not empty, so a `Vector` exists.
        unsafe {
            let mut sum = product::multiply(&pairs[0][0].0, &pairs[0][1].0);
            pairs[1..].iter().for_each(|[left, right]| product::add_product(&mut sum, &left.0, &right.0));
            Self(product::reduce_sum::<M, N>(&sum, pairs.len()), PhantomData)
        }
    }

    #[inline(always)]
    fn combine_terms<const K: usize>(terms: [(i8, &Self); K]) -> Self {
        assert_combination(&terms);
        let terms = terms.map(|(factor, value)| (f64::from(factor), &value.0));
        // SAFETY: `terms` is not empty, so a `Vector` exists.
        Self(unsafe { linear::combine::<M, N, K>(&terms) }, PhantomData)
    }

    #[inline(always)]
    fn borrow_factor(&self) -> impl Deref<Target = Self> {
        self
    }

    #[inline(always)]
    fn multiply_by(&self, other: &Self) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { product::divide_by_radix::<M, N>(&product::multiply(&self.0, &other.0)) }, PhantomData)
    }

    // One binary GCD in `blst` is several times faster than an exponentiation in lanes.
    fn invert(self) -> Self {
        let mut elements = self.multiply_by_constant(&M::TO_BLST).to_words().map(M::from_blst_words);
        invert_batch(&mut elements);
        Self::from_fn(|lane| elements[lane])
    }

    #[inline(always)]
    fn run_fused<R>(formula: impl FnOnce() -> R) -> R {
        assert_supported();
        // SAFETY: the features were just checked.
        unsafe { run_inline(formula) }
    }
}

impl<M: Modulus<N>, const N: usize> PrimeLanes for Vector<M, N> {
    type Integer = M::Words;

    fn from_integers(get_integer: impl Fn(usize) -> M::Words) -> Self {
        Self::from_words(get_integer).multiply_by_constant(&M::FROM_INTEGER)
    }

    fn to_integers(self) -> impl Iterator<Item = M::Words> {
        self.multiply_by_constant(&M::TO_INTEGER).to_words().into_iter()
    }
}

impl ScalarLanes for Vector<ScalarModulus, 6> {
    #[inline(always)]
    fn as_factor(&self) -> &Self {
        self
    }
}
