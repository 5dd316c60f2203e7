//! The eight-lane backend, on AVX-512 IFMA.
//!
//! An element is a Montgomery residue in radix 2^52, and one 512-bit register holds the same limb of eight elements.

mod kernel;
mod modulus;
mod quadratic;
mod transpose;
mod vector;

use vector::Vector;

use crate::{
    Backend,
    modulus::{BaseModulus, ScalarModulus},
};

/// The backend for CPUs with AVX-512 F, DQ and IFMA. Constructing one of its values on another CPU panics.
pub struct Ifma;

impl Backend for Ifma {
    type Fp = Vector<BaseModulus, 8>;
    type Fr = Vector<ScalarModulus, 5>;
}

/// Returns whether this CPU has every feature that this module enables.
#[inline]
pub(crate) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512ifma")
}
