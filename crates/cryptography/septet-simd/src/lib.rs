//! The two prime fields of BLS12-381, with several independent elements per value.
//!
//! An algorithm is written once, generic over [`Backend`] or [`Lanes`], and [`dispatch!`] instantiates it for each
//! backend:
//!
//! | Backend | Lanes | Requires |
//! |---|--:|---|
//! | `Ifma` | 8 | x86-64 with AVX-512 F, DQ and IFMA, detected at run time |
//! | `Avx2` | 4 | x86-64 with AVX2 and FMA, detected at run time |
//! | [`Portable`] | 1 | any target of `blst` |
//!
//! ```
//! use blstrs::Scalar;
//! use septet_simd::{Backend, BackendKind, Fr, Lanes, dispatch};
//!
//! fn square_all<B: Backend>(values: &[Fr]) -> Vec<Fr> {
//!     let groups = B::Fr::load_groups(values, |value| *value);
//!     groups.flat_map(|group| group.square().to_elements()).take(values.len()).collect()
//! }
//!
//! let values = [Fr(Scalar::from(3))];
//! let squares = dispatch!(BackendKind::detect(), B => square_all::<B>(&values));
//! assert_eq!(squares, [Fr(Scalar::from(9))]);
//! ```
//!
//! No operation branches on, or indexes memory by, the value of an element or of a [`Mask`].

#[cfg(target_arch = "x86_64")]
mod avx2;
mod backend;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod lanes;
mod macros;
#[cfg(target_arch = "x86_64")]
mod modulus;
mod portable;
mod quadratic;
mod words;

#[cfg(target_arch = "x86_64")]
pub use avx2::Avx2;
pub use backend::{BACKEND_VARIABLE, Backend, BackendKind, UnsupportedBackend};
#[cfg(target_arch = "x86_64")]
pub use ifma::Ifma;
pub use lanes::{
    BaseLanes, Lanes, MAX_COMBINED_FACTOR, MAX_COMBINED_TERM_COUNT, MAX_LANE_COUNT, MAX_PRODUCT_COUNT, MAX_TERM_COUNT,
    Mask, PrimeLanes, ScalarLanes, build_mask, divide_nonzero_batch, invert_batch, invert_nonzero_batch, is_lane_set,
};
pub use portable::{Fp, Fr, Portable};
pub use quadratic::Quadratic;
