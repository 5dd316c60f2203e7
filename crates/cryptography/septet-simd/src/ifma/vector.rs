//! The safe interface to the kernels.
//!
//! Every constructor of [`Vector`] checks the CPU's features, so the existence of a value proves that the kernels may run.

use std::{
    arch::x86_64::*,
    array,
    marker::PhantomData,
    ops::{Add, Mul, Neg, Sub},
};

use super::{
    is_supported,
    kernel::{self, Limbs, build_limbs},
    modulus::Modulus,
    transpose::{Row, join_limbs, split_words, transpose},
};
use crate::{
    Lanes, Mask, PrimeLanes, ScalarLanes, invert_batch, lanes::assert_product_count, macros::unroll,
    modulus::ScalarModulus,
};

/// Eight elements of the field `M`.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Vector<M, const N: usize>(pub(super) Limbs<N>, pub(super) PhantomData<M>);

/// A prepared [`Vector`], whose existence proves the same.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Factor<M, const N: usize>(Limbs<N>, PhantomData<M>);

/// Compiles `body` with the features enabled. It is inlined into callers that have them too.
#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn run_inline<R>(body: impl FnOnce() -> R) -> R {
    body()
}

/// Evaluates `$body`, which calls kernels. A `Vector` must exist, or [`assert_supported`] have passed.
macro_rules! with_features {
    ($body:expr) => {
        // SAFETY: kernels and intrinsics require only the CPU features, which the condition above guarantees.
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
    assert!(is_supported(), "the IFMA backend requires a CPU with AVX-512 F, DQ and IFMA");
}

/// Defines the operations that are too large to inline: one copy of each stays in the instruction cache.
macro_rules! define_outlined_operations {
    ($($(#[$attribute:meta])* fn $name:ident($($parameters:tt)*) -> $output:ty $body:block)*) => {$(
        $(#[$attribute])*
        #[inline(never)]
        #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
        fn $name($($parameters)*) -> $output {
            // SAFETY: this function enables the features that kernels require.
            unsafe { $body }
        }
    )*};
}
pub(super) use define_outlined_operations;

impl<M: Modulus<N>, const N: usize> Vector<M, N> {
    /// Wraps the result of a linear operation.
    #[inline(always)]
    fn from_sum(limbs: Limbs<N>) -> Self {
        if M::IS_LAZY { Self(limbs, PhantomData) } else { Self(limbs, PhantomData).normalize() }
    }

    #[inline(always)]
    fn from_constant(constant: &[i64; N]) -> Self {
        assert_supported();
        with_features!(Self(kernel::splat(constant), PhantomData))
    }

    /// Returns the Montgomery product of `factor` and the words of each lane.
    fn from_words(get_words: impl Fn(usize) -> M::Words, factor: &[i64; N]) -> Self {
        let mut rows = [Row::default(); 8];
        for (lane, row) in rows.iter_mut().enumerate() {
            row.0[..M::WORDS.len()].copy_from_slice(get_words(lane).as_ref());
        }
        let factor = Self::from_constant(factor);
        with_features!(Self::split_rows(&rows)) * factor
    }

    /// Returns the canonical words of the Montgomery product of `factor` and each lane.
    fn to_words(self, factor: &[i64; N]) -> [M::Words; 8] {
        with_features!((self * Self::from_constant(factor)).join_rows()).map(|row| {
            let mut words = M::Words::default();
            words.as_mut().copy_from_slice(&Row::from(row).0[..M::WORDS.len()]);
            words
        })
    }

    define_outlined_operations! {
        fn split_rows(rows: &[Row; 8]) -> Self {
            let words = transpose::<8, 8>(&build_limbs!(lane < 8, _mm512_load_epi64(rows[lane].0.as_ptr().cast())));
            Self(split_words(&words), PhantomData)
        }

        fn join_rows(&self) -> Limbs<8> {
            transpose(&join_limbs(&kernel::canonicalize::<M, N>(&self.0)))
        }

        fn multiply_outlined(&self, other: &Self) -> Self {
            Self(kernel::multiply::<M, N>(&self.0, &other.0), PhantomData)
        }

        fn square_outlined(&self) -> Self {
            Self(kernel::square::<M, N>(&self.0), PhantomData)
        }

        fn square_repeatedly_outlined(&self, count: usize) -> Self {
            Self(kernel::square_repeatedly::<M, N>(&self.0, count), PhantomData)
        }

        fn sum_products_outlined(pairs: &[[&Factor<M, N>; 2]]) -> Self {
            let mut sum = [kernel::splat(&[0; N]); 2];
            for [left, right] in pairs {
                kernel::add_product(&mut sum, &left.0, &right.0);
            }
            Self(kernel::reduce_sum::<M, N>(sum), PhantomData)
        }
    }
}

macro_rules! implement_linear_operator {
    ($operator:ident, $method:ident, $kernel:path) => {
        impl<M: Modulus<N>, const N: usize> $operator for Vector<M, N> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                with_features!(Self::from_sum($kernel(&self.0, &other.0)))
            }
        }
    };
}

implement_linear_operator!(Add, add, kernel::add);
implement_linear_operator!(Sub, sub, kernel::subtract);

impl<M: Modulus<N>, const N: usize> Neg for Vector<M, N> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        with_features!(Self::from_sum(kernel::scale(&self.0, _mm512_set1_epi64(-1))))
    }
}

impl<M: Modulus<N>, const N: usize> Mul for Vector<M, N> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        // SAFETY: `self` exists.
        unsafe { self.multiply_outlined(&other) }
    }
}

impl<M: Modulus<N>, const N: usize> Lanes for Vector<M, N> {
    const LANE_COUNT: usize = 8;

    type Element = M::Element;
    type Packed = Row;
    type Factor = Factor<M, N>;

    #[inline(always)]
    fn zero() -> Self {
        Self::from_constant(&[0; N])
    }

    #[inline(always)]
    fn one() -> Self {
        Self::from_constant(&M::ONE)
    }

    fn from_fn(get_element: impl Fn(usize) -> M::Element) -> Self {
        Self::from_words(|lane| M::to_blst_words(get_element(lane)), &M::FROM_BLST)
    }

    fn to_elements(self) -> impl Iterator<Item = M::Element> {
        self.to_words(&M::TO_BLST).into_iter().map(M::from_blst_words)
    }

    #[inline(always)]
    fn gather<'a>(get_packed: impl Fn(usize) -> &'a Row) -> Self {
        assert_supported();
        let rows: [&Row; 8] = array::from_fn(get_packed);
        with_features!(Self(transpose(&build_limbs!(lane < 8, (*rows[lane]).into())), PhantomData))
    }

    #[inline(always)]
    fn scatter<T>(self, output: &mut [T], get_packed: impl Fn(&mut T) -> &mut Row) {
        with_features!({
            let rows: Limbs<8> = transpose(&self.0);
            unroll!(lane < output.len(), { *get_packed(&mut output[lane]) = rows[lane].into() });
        })
    }

    #[inline(always)]
    fn permute(self, sources: [u8; 8]) -> Self {
        with_features!({
            let indexes = _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(i64::from_le_bytes(sources)));
            Self(build_limbs!(index < N, _mm512_permutexvar_epi64(indexes, self.0[index])), PhantomData)
        })
    }

    #[inline(always)]
    fn select(mask: Mask, if_set: Self, if_clear: Self) -> Self {
        with_features!(Self(kernel::select(mask, &if_set.0, &if_clear.0), PhantomData))
    }

    #[inline(always)]
    fn is_zero(self) -> Mask {
        with_features!(kernel::is_zero::<M, N>(&self.0))
    }

    #[inline(always)]
    fn normalize(self) -> Self {
        with_features!(Self(kernel::normalize::<M, N>(&self.0), PhantomData))
    }

    #[inline(always)]
    fn square(&self) -> Self {
        // SAFETY: `self` exists.
        unsafe { self.square_outlined() }
    }

    #[inline(always)]
    fn scale(self, factor: u32) -> Self {
        with_features!(Self::from_sum(kernel::scale(&self.0, _mm512_set1_epi64(factor.into()))))
    }

    #[inline(always)]
    fn to_factor(&self) -> Factor<M, N> {
        with_features!(Factor(kernel::prepare_factor::<M, N>(&self.0), PhantomData))
    }

    #[inline(always)]
    fn sum_products(pairs: &[[&Factor<M, N>; 2]]) -> Self {
        assert_product_count(pairs.len());
        // SAFETY: `pairs` is not empty, so a factor exists.
        unsafe { Self::sum_products_outlined(pairs) }
    }

    #[inline(always)]
    fn square_repeatedly(&self, count: usize) -> Self {
        // SAFETY: `self` exists.
        if count == 0 { self.normalize() } else { unsafe { self.square_repeatedly_outlined(count) } }
    }

    // One binary GCD in `blst` is several times faster than an exponentiation in lanes.
    fn invert(self) -> Self {
        let mut elements = self.to_words(&M::TO_BLST).map(M::from_blst_words);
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
        Self::from_words(get_integer, &M::FROM_INTEGER)
    }

    fn to_integers(self) -> impl Iterator<Item = M::Words> {
        self.to_words(&M::TO_INTEGER).into_iter()
    }
}

impl ScalarLanes for Vector<ScalarModulus, 5> {
    #[inline(always)]
    fn as_factor(&self) -> &Self::Factor {
        // SAFETY: both types are transparent wrappers of the same limbs.
        unsafe { &*std::ptr::from_ref(self).cast() }
    }
}
