//! The receiver's side.

use super::statement::join_digits;
use super::{DIGIT_COUNT, Dealing, MASKED_SUM_BOUND};
use crate::DecryptionKey;
use crate::curve::{
    CompressedPoint, GENERATOR, convert_integer, decompress_points, multiply_cleared_points, normalize_points,
    sum_small_products,
};
use jubjub::{AffinePoint, ExtendedPoint, Fr};
use septet_crypto::BankId;
use std::{collections::BTreeMap, sync::LazyLock};
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};
use zeroize::Zeroizing;

/// Table size of the baby-step giant-step search over the 2^25 digits that the range proof admits.
const BABY_STEP_COUNT: i64 = 1 << 15;

impl Dealing {
    /// Decrypts the share of `receiver`. This succeeds if the dealing is valid and `key` is the receiver's.
    pub(crate) fn decrypt_share(&self, receiver: BankId, key: &DecryptionKey) -> Option<Zeroizing<Fr>> {
        let pads = Zeroizing::new(multiply_cleared_points(&decompress_points(&self.shares.ephemeral_keys)?, &key.0));
        let ciphertexts = decompress_points(&self.shares.ciphertexts[receiver.to_index()])?;
        let mut digits = Zeroizing::new([Fr::zero(); DIGIT_COUNT]);
        for (digit, (pad, ciphertext)) in digits.iter_mut().zip(pads.iter().zip(ciphertexts)) {
            let point = ciphertext.mul_by_cofactor() - pad;
            *digit = find_byte_digit(&point.into()).or_else(|| search_large_digit(&point))?;
        }
        Some(join_digits(&*digits).into())
    }
}

/// Returns the digit from 0 to 255 for which `point = 8 * digit * G`, in constant time.
fn find_byte_digit(point: &AffinePoint) -> Option<Fr> {
    static MULTIPLES: LazyLock<Vec<AffinePoint>> = LazyLock::new(|| list_points(ExtendedPoint::identity(), 1, 256));
    let (mut digit, mut is_found) = (0, Choice::from(0));
    for (candidate, multiple) in (0u64..).zip(MULTIPLES.iter()) {
        let is_equal = multiple.ct_eq(point);
        digit.conditional_assign(&candidate, is_equal);
        is_found |= is_equal;
    }
    bool::from(is_found).then(|| Fr::from(digit))
}

/// Finds any digit that the range proof admits. The time depends on the digit, but only a faulty dealer sends one
/// that is not a byte, and that dealer knows it already.
fn search_large_digit(point: &ExtendedPoint) -> Option<Fr> {
    static BABY_STEPS: LazyLock<BTreeMap<CompressedPoint, i64>> = LazyLock::new(|| {
        list_points(ExtendedPoint::identity(), 1, BABY_STEP_COUNT).iter().map(AffinePoint::to_bytes).zip(0..).collect()
    });
    let bound = i64::from(MASKED_SUM_BOUND);
    let giant_steps = list_points(point + encode_digit(bound), -BABY_STEP_COUNT, 2 * bound / BABY_STEP_COUNT);
    (0..).zip(giant_steps).find_map(|(giant_index, candidate)| {
        let baby_index = BABY_STEPS.get(&candidate.to_bytes())?;
        Some(convert_integer(giant_index * BABY_STEP_COUNT + baby_index - bound))
    })
}

/// Returns `8 * digit * G`.
fn encode_digit(digit: i64) -> ExtendedPoint {
    sum_small_products(&[(digit, GENERATOR.mul_by_cofactor())])
}

/// Returns `start + 8 * index * step * G` for each index below `count`.
fn list_points(start: ExtendedPoint, step: i64, count: i64) -> Vec<AffinePoint> {
    let step = encode_digit(step).to_niels();
    let points = std::iter::successors(Some(start), |point| Some(point + step));
    normalize_points(&points.take(count as usize).collect::<Vec<_>>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_digits_at_both_ends_of_proven_range() {
        let bound = i64::from(MASKED_SUM_BOUND);
        for digit in [1 - bound, -1, 256, BABY_STEP_COUNT, bound - 1] {
            assert_eq!(search_large_digit(&encode_digit(digit)), Some(convert_integer(digit)));
        }
        assert_eq!(search_large_digit(&encode_digit(bound)), None);
    }
}
