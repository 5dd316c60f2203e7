//! Decoding of compressed Jubjub points.

use blstrs::Scalar;
use ff::PrimeField;
use jubjub::AffinePoint;
use septet_simd::{Backend, BackendKind, Fr, ScalarLanes, build_mask, dispatch, fuse, invert_batch, is_lane_set};

use super::{Jubjub, get_curve_constant};
use crate::{
    curve::Curve,
    integer::{divide_words, raise_to_power},
};

/// The exponent `s` in `r - 1 = 2^s * t` with odd `t`.
const TWO_ADICITY: usize = Scalar::S as usize;
/// The number of bits of a discrete logarithm that one chain of squarings isolates.
const BLOCK_BITS: usize = 8;

/// Decodes each encoding like `jubjub::AffinePoint::from_bytes`: it accepts only canonical encodings of curve points,
/// and makes no subgroup check.
pub fn decompress_jubjub_points(backend: BackendKind, encodings: &[[u8; 32]]) -> Vec<Option<AffinePoint>> {
    dispatch!(backend, B => decompress_points::<<B as Backend>::Fr>(encodings))
}

fn decompress_points<F: ScalarLanes>(encodings: &[[u8; 32]]) -> Vec<Option<AffinePoint>> {
    let parsed: Vec<_> = encodings.iter().map(parse_encoding).collect();
    let y_groups: Vec<F> = F::load_groups(&parsed, |(y, _)| Fr(y.unwrap_or_default())).collect();
    let (one, constant, corrections) = (F::one(), get_curve_constant::<F>(), list_root_corrections());
    let mut inverses: Vec<F> = y_groups.iter().map(|y| constant * y.square() + one).collect();
    invert_batch(&mut inverses);

    let mut points = Vec::with_capacity(encodings.len());
    for ((group, y), inverse) in parsed.chunks(F::LANE_COUNT).zip(y_groups).zip(inverses) {
        let x_squared = (y.square() - one) * inverse;
        let mut x = compute_root(&x_squared, &corrections);
        let expects_odd = build_mask(group.iter().map(|(_, is_odd)| *is_odd));
        x.negate_lanes(expects_odd ^ build_mask(x.to_integers().map(|integer| integer[0] % 2 == 1)));
        let is_valid = (x.square() - x_squared).is_zero() & !(x.is_zero() & expects_odd);
        for (lane, ((y, _), x)) in group.iter().zip(x.to_elements()).enumerate() {
            points.push(y.filter(|_| is_lane_set(is_valid, lane)).map(|y| Jubjub::<F>::build_point(x, Fr(y))));
        }
    }
    points
}

/// Returns `y` if it is canonical, and whether `x` is odd.
fn parse_encoding(encoding: &[u8; 32]) -> (Option<Scalar>, bool) {
    let mut bytes = *encoding;
    bytes[31] &= 0x7f;
    (Scalar::from_bytes_le(&bytes).into(), encoding[31] >> 7 == 1)
}

/// Returns `g^(-2^i)` for each `i < s`, where `g` is a root of unity of order `2^s`.
fn list_root_corrections<F: ScalarLanes>() -> Vec<F> {
    let first = F::splat(Fr(Scalar::ROOT_OF_UNITY_INV));
    std::iter::successors(Some(first), |power| Some(power.square())).take(TWO_ADICITY).collect()
}

/// Returns a square root of `value` if it has one, by the method of Tonelli and Shanks.
///
/// An exponentiation gives `root^2 = value * error` with `error = g^k` and even `k`. The bits of `k`, found from the
/// lowest, give `correction = g^(-k / 2)`.
fn compute_root<F: ScalarLanes>(value: &F, corrections: &[F]) -> F {
    let power = raise_to_power(value, &const { divide_words(Fr::MODULUS, 2 << TWO_ADICITY) });
    fuse!(F, {
        let (one, root) = (F::one(), *value * power);
        let error = root * power;
        let mut correction = one;
        for start in (1..TWO_ADICITY).step_by(BLOCK_BITS) {
            let end = TWO_ADICITY.min(start + BLOCK_BITS);
            let mut block = (error * correction.square()).square_repeatedly(TWO_ADICITY - end);
            for bit in start..end {
                let is_clear = (block.square_repeatedly(end - 1 - bit) - one).is_zero();
                block = F::select(is_clear, block, block * corrections[bit + TWO_ADICITY - end]);
                correction = F::select(is_clear, correction, correction * corrections[bit - 1]);
            }
        }
        root * correction
    })
}
