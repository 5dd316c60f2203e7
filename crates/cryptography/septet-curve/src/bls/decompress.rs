//! Decoding of compressed points in the Zcash format.
//!
//! Each function takes up to one encoding per lane and returns the lanes that hold a canonical encoding of a curve
//! point other than the identity. The other lanes' coordinates are arbitrary. Subgroup checks are the caller's.

use std::array;

use septet_simd::{BaseLanes, Fp, Lanes, Mask, Quadratic, build_mask};

use super::curve::{BlsCurve, G1, G2};
use crate::{
    curve::Affine,
    integer::{divide_words, raise_to_power},
};

pub const G1_SIZE: usize = 48;
pub const G2_SIZE: usize = 96;

const COMPRESSED_FLAG: u8 = 0x80;
const IDENTITY_FLAG: u8 = 0x40;
const LARGER_ROOT_FLAG: u8 = 0x20;
const ALL_FLAGS: u8 = COMPRESSED_FLAG | IDENTITY_FLAG | LARGER_ROOT_FLAG;

/// `(p - 1) / 2`.
const HALF_MODULUS: [u64; 6] = divide_words(Fp::MODULUS, 2);
/// `(p - 3) / 4`.
const INVERSE_ROOT_EXPONENT: [u64; 6] = divide_words(Fp::MODULUS, 4);

/// Each of `hints` may be the `y` of its point, as [`write_coordinate`] encodes it. They never change the result.
pub fn decompress_g1<F: BaseLanes>(encodings: &[&[u8]], hints: Option<&[&[u8]]>) -> (Affine<G1<F>>, Mask) {
    let (x, is_canonical) = read_coordinate::<F>(encodings, 0, ALL_FLAGS);
    let y_squared = evaluate_curve::<G1<F>>(x);
    let hint = hints.map(|hints| read_coordinate::<F>(hints, 0, 0).0);
    let (y, is_on_curve) = find_root(y_squared, encodings.len(), hint, compute_base_root);
    let mut point = Affine::<G1<F>> { x, y };
    point.negate_lanes(is_larger_root(point.y) ^ read_flag(encodings, LARGER_ROOT_FLAG));
    (point, has_finite_flags(encodings) & is_canonical & is_on_curve)
}

/// Each of `hints` may be the imaginary and then the real part of its point's `y`. They never change the result.
pub fn decompress_g2<F: BaseLanes>(encodings: &[&[u8]], hints: Option<&[&[u8]]>) -> (Affine<G2<F>>, Mask) {
    let (imaginary, is_imaginary_canonical) = read_coordinate::<F>(encodings, 0, ALL_FLAGS);
    let (real, is_real_canonical) = read_coordinate::<F>(encodings, G1_SIZE, 0);
    let x = Quadratic::new(real, imaginary);
    let hint = hints.map(|hints| Quadratic::new(read_coordinate(hints, G1_SIZE, 0).0, read_coordinate(hints, 0, 0).0));
    let (y, is_on_curve) = find_root(evaluate_curve::<G2<F>>(x), encodings.len(), hint, compute_quadratic_root);
    let is_larger = is_larger_root(y.imaginary) | y.imaginary.is_zero() & is_larger_root(y.real);
    let mut point = Affine { x, y };
    point.negate_lanes(is_larger ^ read_flag(encodings, LARGER_ROOT_FLAG));
    (point, has_finite_flags(encodings) & is_imaginary_canonical & is_real_canonical & is_on_curve)
}

/// Returns a root of `square` and the lanes that have one. `hint` is used if it is a root in `lane_count` lanes.
fn find_root<L: Lanes>(square: L, lane_count: usize, hint: Option<L>, compute_root: impl Fn(L) -> L) -> (L, Mask) {
    let check_root = |root: L| (root, (root.square() - square).is_zero());
    let covers_lanes = |(_, is_root): &(L, Mask)| is_root.trailing_ones() as usize >= lane_count;
    hint.map(check_root).filter(covers_lanes).unwrap_or_else(|| check_root(compute_root(square)))
}

/// Returns each lane of `coordinate` as a big-endian integer.
pub fn write_coordinate<F: BaseLanes>(coordinate: F) -> impl Iterator<Item = [u8; G1_SIZE]> {
    coordinate.to_integers().map(|words| {
        let mut bytes = [0; G1_SIZE];
        bytes.as_chunks_mut().0.iter_mut().rev().zip(words).for_each(|(chunk, word)| *chunk = word.to_be_bytes());
        bytes
    })
}

fn read_flag(encodings: &[&[u8]], flag: u8) -> Mask {
    build_mask(encodings.iter().map(|encoding| encoding[0] & flag != 0))
}

fn has_finite_flags(encodings: &[&[u8]]) -> Mask {
    read_flag(encodings, COMPRESSED_FLAG) & !read_flag(encodings, IDENTITY_FLAG)
}

/// Reads the big-endian integer at `offset`, without `flags` in its first byte, and returns the lanes below `p`.
fn read_coordinate<F: BaseLanes>(encodings: &[&[u8]], offset: usize, flags: u8) -> (F, Mask) {
    let read_integer = |lane: usize| {
        let (chunks, _) = encodings.get(lane)?[offset..].as_chunks();
        let mut words = array::from_fn(|index| u64::from_be_bytes(chunks[5 - index]));
        words[5] &= !(u64::from(flags) << 56);
        is_less(&words, &Fp::MODULUS).then_some(words)
    };
    let is_canonical = build_mask((0..F::LANE_COUNT).map(|lane| read_integer(lane).is_some()));
    (F::from_integers(|lane| read_integer(lane).unwrap_or_default()), is_canonical)
}

fn is_less(left: &[u64; 6], right: &[u64; 6]) -> bool {
    left.iter().rev().lt(right.iter().rev())
}

fn is_larger_root<F: BaseLanes>(root: F) -> Mask {
    build_mask(root.to_integers().map(|integer| is_less(&HALF_MODULUS, &integer)))
}

fn evaluate_curve<C: BlsCurve>(x: C::Field) -> C::Field {
    x.square() * x + C::multiply_by_twist(C::Field::one().scale(4))
}

/// Returns a square root of `value` or of `-value`. In one lane, `blst` is faster because it reduces its squares lazily.
fn compute_base_root<F: BaseLanes>(value: F) -> F {
    if F::LANE_COUNT == 1 {
        F::splat(value.to_elements().next().expect("the value has a lane").compute_root())
    } else {
        value * compute_inverse_root(&value)
    }
}

/// Returns `root` with `root^2 * value = 1` if `value` is a nonzero square, and `-1` if it is no square.
fn compute_inverse_root<F: BaseLanes>(value: &F) -> F {
    raise_to_power(value, &INVERSE_ROOT_EXPONENT)
}

/// Returns a square root of `value` if it has one, with two exponentiations in the base field.
///
/// If `m^2` is the norm of `value`, then `(value + m)^2 = value * 2 * (value.real + m)`.
fn compute_quadratic_root<F: BaseLanes>(value: Quadratic<F>) -> Quadratic<F> {
    let norm = value.compute_norm();
    let magnitude = compute_base_root(norm);
    let sum = value.real + magnitude;
    let sum = F::select(sum.is_zero(), value.real - magnitude, sum);
    let root = Quadratic::new(sum, value.imaginary).multiply_by_base(&compute_inverse_root(&sum.scale(2)));
    Quadratic::select((root.square() - value).is_zero(), root, Quadratic::new(-root.imaginary, root.real))
}

#[cfg(test)]
mod tests {
    use septet_simd::{Backend, BackendKind, dispatch};

    use super::*;

    fn check_quadratic_roots<F: BaseLanes>() {
        let parts: Vec<F> = (1..8).map(|value| F::one().scale(value) - F::one()).collect();
        for (&real, &imaginary) in parts.iter().flat_map(|real| parts.iter().map(move |other| (real, other))) {
            let square = Quadratic::new(real, imaginary).square();
            assert_eq!((compute_quadratic_root(square).square() - square).is_zero(), F::ALL_LANES);
        }
    }

    #[test]
    fn finds_roots_with_zero_or_equal_coefficients() {
        for &kind in BackendKind::list_supported() {
            dispatch!(kind, B => check_quadratic_roots::<<B as Backend>::Fp>());
        }
    }
}
