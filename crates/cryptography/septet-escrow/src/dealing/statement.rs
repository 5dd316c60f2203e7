//! The challenges and equations of a dealing's proof, which the dealer and the verifier compute alike.

use super::{DIGIT_COUNT, DealingContext, DealingError, EncryptedMasks, EncryptedShares, REPETITION_COUNT};
use crate::curve::{
    CompressedPoint, GENERATOR, decompress_points, derive_weights, double_repeatedly, expand_seed, sum_products,
};
use crate::linear_proof::{Equation, Statement};
use crate::polynomial::Commitment;
use jubjub::{AffinePoint, ExtendedPoint, Fr};
use septet_crypto::{BANK_COUNT, BankId, Digest, hash_value};

/// Witness 0 is the weighted sum of the masks' randomness. Witness `i`, for each bank `i`, is the sum of the digits'
/// randomness under that bank's weights.
pub(super) const MASK_WITNESS: u8 = 0;
/// The digits' randomness, read as a base-256 number.
pub(super) const RANDOMNESS_WITNESS: u8 = 8;
/// The polynomial's constant term.
pub(super) const SECRET_WITNESS: u8 = 9;
pub(super) const WITNESS_COUNT: usize = 10;

/// The first challenge: which digits each masked sum includes.
pub(super) struct SubsetChallenge<'a> {
    context: &'a DealingContext,
    digest: Digest,
    /// Bit `k` of a digit's entry is set if masked sum `k` includes that digit.
    pub selections: Vec<u128>,
}

impl<'a> SubsetChallenge<'a> {
    pub fn derive(
        context: &'a DealingContext,
        dealer: BankId,
        shares: &EncryptedShares,
        masks: &EncryptedMasks,
    ) -> Self {
        let digest = hash_value("septet/dealing-subsets/v1", &(context, dealer, shares, masks));
        Self { context, digest, selections: expand_seed(digest).take(BANK_COUNT * DIGIT_COUNT).collect() }
    }

    pub fn derive_weights(&self, masked_sums: &[u32; REPETITION_COUNT]) -> WeightChallenge<'a> {
        let digest = hash_value("septet/dealing-weights/v1", &(self.digest, masked_sums));
        let mask_weights = derive_weights(digest, REPETITION_COUNT);
        let sum_selected_weights = |selection: &u128| {
            (0..REPETITION_COUNT).filter(|index| (selection >> index) & 1 == 1).map(|index| mask_weights[index]).sum()
        };
        let digit_weights = self.selections.iter().map(sum_selected_weights).collect();
        let weighted_sum = compute_inner_product(&mask_weights, &masked_sums.map(|sum| Fr::from(u64::from(sum))));
        WeightChallenge { context: self.context, digest, mask_weights, digit_weights, weighted_sum }
    }
}

/// The second challenge: a random linear combination of the 128 claims that a masked sum is correct.
pub(super) struct WeightChallenge<'a> {
    context: &'a DealingContext,
    digest: Digest,
    pub mask_weights: Vec<Fr>,
    /// For each digit, the sum of the weights of the masked sums that include it.
    digit_weights: Vec<Fr>,
    /// The combination of the masked sums themselves.
    weighted_sum: Fr,
}

impl WeightChallenge<'_> {
    pub fn get_digit_weights(&self, bank: BankId) -> &[Fr] {
        &self.digit_weights[bank.to_index() * DIGIT_COUNT..][..DIGIT_COUNT]
    }

    pub fn build_statement(
        &self,
        commitment: &Commitment,
        shares: &EncryptedShares,
        masks: &EncryptedMasks,
    ) -> Result<Statement, DealingError> {
        let decompress = |points: &[CompressedPoint]| decompress_points(points).ok_or(DealingError::InvalidPoint);
        let ephemeral_keys = decompress(&shares.ephemeral_keys)?;
        let ciphertexts = decompress(shares.ciphertexts.as_flattened())?;
        let mask_ephemeral_key = sum_products(&decompress(&masks.ephemeral_keys)?, &self.mask_weights);

        // The weighted sum of all ciphertexts decrypts to the weighted sum of the masked sums.
        let zero_ciphertext = sum_products(&ciphertexts, &self.digit_weights)
            + sum_products(&decompress(&masks.ciphertexts)?, &self.mask_weights)
            - *GENERATOR * self.weighted_sum;
        let mask_key = decompress(&[masks.encryption_key])?[0].to_extended();
        let mut range_equation = Equation::new(zero_ciphertext, MASK_WITNESS, mask_key);

        let mut equations = vec![
            Equation::new(commitment.evaluate(0), SECRET_WITNESS, *GENERATOR),
            Equation::new(join_digit_points(&ephemeral_keys), RANDOMNESS_WITNESS, *GENERATOR),
            Equation::new(mask_ephemeral_key, MASK_WITNESS, *GENERATOR),
        ];
        for (bank, ciphertexts) in BankId::ALL.into_iter().zip(ciphertexts.chunks(DIGIT_COUNT)) {
            let encryption_key = self.context.encryption_keys[bank.to_index()].to_point();
            // The bank's digits, read as a base-256 number, are its committed share.
            let difference = join_digit_points(ciphertexts) - commitment.evaluate(bank.get());
            equations.push(Equation::new(difference, RANDOMNESS_WITNESS, encryption_key));
            let ephemeral_key = sum_products(&ephemeral_keys, self.get_digit_weights(bank));
            equations.push(Equation::new(ephemeral_key, bank.get(), *GENERATOR));
            range_equation.terms.push((bank.get(), encryption_key));
        }
        equations.push(range_equation);
        Ok(Statement { context: self.digest, equations })
    }
}

pub(super) fn compute_inner_product(left: &[Fr], right: &[Fr]) -> Fr {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

/// Returns the sum of `256^j * digits[j]`.
pub(super) fn join_digits(digits: &[Fr]) -> Fr {
    digits.iter().rev().fold(Fr::zero(), |sum, digit| sum * Fr::from(256) + digit)
}

/// Returns the sum of `256^j * points[j]`.
fn join_digit_points(points: &[AffinePoint]) -> ExtendedPoint {
    points.iter().rev().fold(ExtendedPoint::identity(), |sum, point| double_repeatedly(sum, 8) + point)
}
