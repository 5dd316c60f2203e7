//! The four-lane backend, on AVX2 and FMA.
//!
//! An element is a Montgomery residue with signed digits in radix 2^48. One 256-bit register holds the same digit of
//! four elements, as integers of type `f64`. `docs/arithmetic.md` proves that every operation on them is exact.

mod linear;
mod modulus;
mod product;
mod quadratic;
#[cfg(test)]
mod tests;
mod vector;

use vector::Vector;

use crate::{
    Backend,
    modulus::{BaseModulus, ScalarModulus},
};

/// The backend for CPUs with AVX2 and FMA. Constructing one of its values on another CPU panics, and so does a
/// multiplication on a thread whose floating-point operations do not round to nearest.
pub struct Avx2;

impl Backend for Avx2 {
    type Fp = Vector<BaseModulus, 8>;
    type Fr = Vector<ScalarModulus, 6>;
}

/// Returns whether this CPU has every feature that this module enables.
#[inline]
pub(crate) fn is_supported() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}

/// Defines the operations that are too large to inline: one copy of each stays in the instruction cache.
macro_rules! define_outlined_kernels {
    ($(
        $(#[$attribute:meta])*
        $visibility:vis fn $name:ident[$($generics:tt)*]($($parameters:tt)*) $(-> $output:ty)? $body:block
    )*) => {$(
        $(#[$attribute])*
        #[inline(never)]
        #[target_feature(enable = "avx2,fma")]
        $visibility fn $name<$($generics)*>($($parameters)*) $(-> $output)? {
            // SAFETY: this function enables the features that kernels require, and its pointers come from references.
            #[allow(unused_unsafe)]
            unsafe { $body }
        }
    )*};
}
use define_outlined_kernels;
