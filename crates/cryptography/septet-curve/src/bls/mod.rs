//! The groups G1 and G2 of BLS12-381.

pub mod affine;
pub mod buckets;
pub mod constants;
pub mod curve;
pub mod decompress;
pub mod point;
