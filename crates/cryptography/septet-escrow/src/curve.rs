//! Jubjub arithmetic on slices of points, and the derivation of scalars from hashes.

use borsh::{BorshDeserialize, BorshSerialize};
use group::Curve;
use jubjub::{AffinePoint, ExtendedPoint, Fr};
use septet_crypto::{DecodeError, Digest, Hasher, get_escrow_generator, hash_value};
use septet_curve::{BackendKind, BatchArithmetic, decompress_jubjub_points, get_jubjub_arithmetic};
use std::{io, sync::LazyLock};
use zeroize::Zeroizing;

/// Order of the curve divided by the order of its prime subgroup.
pub(crate) const COFACTOR: i64 = 8;

/// The generator `G` of the prime-order subgroup.
pub(crate) static GENERATOR: LazyLock<ExtendedPoint> = LazyLock::new(|| get_escrow_generator().into());

/// The 32-byte encoding of a point, not yet validated.
pub(crate) type CompressedPoint = [u8; 32];

/// A point of the prime-order subgroup, encoded in compressed form.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct GroupElement(pub AffinePoint);

impl GroupElement {
    /// Returns `secret * G`, in constant time.
    pub fn from_secret(secret: &Fr) -> Self {
        Self((*GENERATOR * secret).into())
    }

    pub fn decompress(bytes: CompressedPoint) -> Option<Self> {
        AffinePoint::from_bytes(bytes).into_option().filter(|point| point.is_torsion_free().into()).map(Self)
    }

    pub fn to_extended(self) -> ExtendedPoint {
        self.0.to_extended()
    }
}

impl BorshSerialize for GroupElement {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0.to_bytes())
    }
}

impl BorshDeserialize for GroupElement {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::decompress(BorshDeserialize::deserialize_reader(reader)?)
            .ok_or_else(|| DecodeError::new("point is not in the prime-order subgroup of Jubjub").into())
    }
}

septet_crypto::impl_hex_format!(GroupElement);

fn get_arithmetic() -> &'static dyn BatchArithmetic<AffinePoint> {
    get_jubjub_arithmetic(BackendKind::detect())
}

/// Returns `scalars[i] * points[i]` for each `i`, in constant time.
pub(crate) fn multiply_pairs(points: &[AffinePoint], scalars: &[Fr]) -> Vec<AffinePoint> {
    get_arithmetic().multiply_pairs(points, scalars)
}

/// Returns `8 * scalar * point` for each of `points`, in constant time.
///
/// Clearing the cofactor first keeps a small-order component of a point from revealing `scalar` modulo 8.
pub(crate) fn multiply_cleared_points(points: &[AffinePoint], scalar: &Fr) -> Vec<AffinePoint> {
    multiply_pairs(&combine_columns(&[points], &[COFACTOR]), &Zeroizing::new(vec![*scalar; points.len()]))
}

/// Returns the sum over `j` of `factors[j] * columns[j][i]` for each `i`. The factors must be public.
pub(crate) fn combine_columns(columns: &[&[AffinePoint]], factors: &[i64]) -> Vec<AffinePoint> {
    get_arithmetic().combine_columns(columns, factors)
}

/// Returns the sum of `weights[i] * points[i]`. The weights must be public.
pub(crate) fn sum_products(points: &[AffinePoint], weights: &[Fr]) -> ExtendedPoint {
    get_arithmetic().sum_products(points, weights)
}

/// Returns the sum of `factor * point` over `terms`, sharing the doublings. The factors must be public.
pub(crate) fn sum_small_products(terms: &[(i64, ExtendedPoint)]) -> ExtendedPoint {
    let factor_bits = terms.iter().fold(0, |bits, (factor, _)| bits | factor.unsigned_abs());
    (0..u64::BITS - factor_bits.leading_zeros()).rev().fold(ExtendedPoint::identity(), |sum, bit_index| {
        let selected = terms.iter().filter(|(factor, _)| (factor.unsigned_abs() >> bit_index) & 1 == 1);
        selected.fold(sum.double(), |sum, (factor, point)| if *factor < 0 { sum - point } else { sum + point })
    })
}

pub(crate) fn double_repeatedly(point: ExtendedPoint, count: usize) -> ExtendedPoint {
    (0..count).fold(point, |point, _| point.double())
}

/// Converts `points` to affine form with one field inversion.
pub(crate) fn normalize_points(points: &[ExtendedPoint]) -> Vec<AffinePoint> {
    let mut normalized = vec![AffinePoint::identity(); points.len()];
    ExtendedPoint::batch_normalize(points, &mut normalized);
    normalized
}

/// Decodes canonical curve points, without a subgroup check.
pub(crate) fn decompress_points(encodings: &[CompressedPoint]) -> Option<Vec<AffinePoint>> {
    decompress_jubjub_points(BackendKind::detect(), encodings).into_iter().collect()
}

/// Reduces 512 bits derived from `hasher` to a uniform scalar.
pub(crate) fn derive_scalar(hasher: &Hasher) -> Fr {
    let mut bytes = Zeroizing::new([0; 64]);
    for (index, half) in (0u8..).zip(bytes.chunks_exact_mut(32)) {
        half.copy_from_slice(&hasher.clone().update(&[index]).finalize().0);
    }
    Fr::from_bytes_wide(&bytes)
}

/// Expands `seed` to an unbounded sequence of 128-bit integers.
pub(crate) fn expand_seed(seed: Digest) -> impl Iterator<Item = u128> {
    (0u32..).map(move |index| {
        let digest = hash_value("septet/escrow-expand/v1", &(seed, index));
        u128::from_le_bytes(digest.0.as_chunks().0[0])
    })
}

/// Derives the `count` 128-bit weights of a random linear combination.
pub(crate) fn derive_weights(seed: Digest, count: usize) -> Vec<Fr> {
    expand_seed(seed).take(count).map(|weight| Fr::from_raw([weight as u64, (weight >> 64) as u64, 0, 0])).collect()
}

/// Converts a public integer to a scalar.
pub(crate) fn convert_integer(value: i64) -> Fr {
    let magnitude = Fr::from(value.unsigned_abs());
    if value < 0 { -magnitude } else { magnitude }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_signed_small_products() {
        let terms = [(-45, *GENERATOR), (0, *GENERATOR), (7, GENERATOR.double())];
        assert_eq!(sum_small_products(&terms), *GENERATOR * convert_integer(-31));
    }
}
