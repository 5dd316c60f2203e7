//! The dealer's side.

use super::statement::{
    MASK_WITNESS, RANDOMNESS_WITNESS, SECRET_WITNESS, SubsetChallenge, WITNESS_COUNT, compute_inner_product,
    join_digits,
};
use super::{DIGIT_COUNT, Dealing, DealingContext, DealingError, EncryptedMasks, EncryptedShares, MASKED_SUM_BOUND};
use crate::KeyShare;
use crate::curve::{CompressedPoint, GENERATOR, GroupElement, combine_columns, multiply_pairs};
use crate::polynomial::Polynomial;
use ff::Field;
use jubjub::{AffinePoint, ExtendedPoint, Fr};
use rand::{CryptoRng, RngExt};
use septet_crypto::{BANK_COUNT, BankId};
use zeroize::Zeroizing;

/// The largest sum of an honest dealer's digits.
const MAX_DIGIT_SUM: u64 = (BANK_COUNT * DIGIT_COUNT) as u64 * u8::MAX as u64;

/// Each bank's digits, least significant first.
pub(super) type Digits = Zeroizing<[[Fr; DIGIT_COUNT]; BANK_COUNT]>;

impl Dealing {
    /// Creates the dealing of `dealer`: of a random secret in the first sharing, and of `previous_share` in a
    /// resharing.
    pub fn generate(
        context: &DealingContext,
        dealer: BankId,
        previous_share: Option<&KeyShare>,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, DealingError> {
        context.check_encryption_keys()?;
        let expected_owner = context.previous_key_set.as_ref().map(|key_set| (dealer, key_set));
        if previous_share.map(|share| (share.get_bank(), share.get_key_set())) != expected_owner {
            return Err(DealingError::WrongSecret);
        }
        let secret = previous_share.map_or_else(|| Fr::random(rng).into(), |share| share.secret.clone());
        let polynomial = Polynomial::generate(&secret, rng);
        let prover = Prover::encrypt_digits(context, dealer, &polynomial, split_shares(&polynomial), rng);
        loop {
            // Rejection sampling makes the masked sums independent of the digits. An attempt succeeds 65% of the time.
            let dealing = prover.attempt_proof(rng)?;
            if dealing.has_masked_sums_in_range() {
                return Ok(dealing);
            }
        }
    }
}

pub(super) fn split_shares(polynomial: &Polynomial) -> Digits {
    BankId::ALL.map(|bank| polynomial.evaluate(bank).to_bytes().map(|digit| Fr::from(u64::from(digit)))).into()
}

/// Encrypted shares with the secrets that their proof needs.
pub(super) struct Prover<'a> {
    context: &'a DealingContext,
    dealer: BankId,
    polynomial: &'a Polynomial,
    digits: Digits,
    randomness: Zeroizing<[Fr; DIGIT_COUNT]>,
    pub shares: EncryptedShares,
}

impl<'a> Prover<'a> {
    pub fn encrypt_digits(
        context: &'a DealingContext,
        dealer: BankId,
        polynomial: &'a Polynomial,
        digits: Digits,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let randomness = Zeroizing::new(std::array::from_fn(|_| Fr::random(rng)));
        let shares = EncryptedShares {
            commitment: polynomial.0.iter().map(|value| GroupElement::from_secret(value).0.to_bytes()).collect(),
            ephemeral_keys: compute_ephemeral_keys(&randomness),
            ciphertexts: std::array::from_fn(|index| {
                encrypt_scalars(&digits[index], &randomness, &context.encryption_keys[index].to_point())
            }),
        };
        Self { context, dealer, polynomial, digits, randomness, shares }
    }

    /// Proves with fresh masks. The result must be discarded if a masked sum is out of range.
    pub fn attempt_proof(&self, rng: &mut impl CryptoRng) -> Result<Dealing, DealingError> {
        let mask_values = Zeroizing::new(std::array::from_fn(|_| {
            Fr::from(rng.random_range(0..MAX_DIGIT_SUM + u64::from(MASKED_SUM_BOUND))) - Fr::from(MAX_DIGIT_SUM)
        }));
        let mask_randomness = Zeroizing::new(std::array::from_fn(|_| Fr::random(rng)));
        let mask_key = GroupElement::from_secret(&Zeroizing::new(Fr::random(rng)));
        let masks = EncryptedMasks {
            encryption_key: mask_key.0.to_bytes(),
            ephemeral_keys: compute_ephemeral_keys(&mask_randomness),
            ciphertexts: encrypt_scalars(&mask_values, &mask_randomness, &mask_key.to_extended()),
        };
        let subsets = SubsetChallenge::derive(self.context, self.dealer, &self.shares, &masks);
        let masked_sums = std::array::from_fn(|index| {
            let digits = self.digits.as_flattened().iter().zip(&subsets.selections);
            let selected = digits.filter(|(_, selection)| (*selection >> index) & 1 == 1);
            truncate_scalar(&selected.fold(mask_values[index], |sum, (digit, _)| sum + digit))
        });
        let weights = subsets.derive_weights(&masked_sums);

        let mut witnesses = Zeroizing::new([Fr::ZERO; WITNESS_COUNT]);
        witnesses[usize::from(MASK_WITNESS)] = compute_inner_product(&weights.mask_weights, &*mask_randomness);
        witnesses[usize::from(RANDOMNESS_WITNESS)] = join_digits(&*self.randomness);
        witnesses[usize::from(SECRET_WITNESS)] = self.polynomial.0[0];
        for bank in BankId::ALL {
            witnesses[usize::from(bank.get())] =
                compute_inner_product(weights.get_digit_weights(bank), &*self.randomness);
        }
        let proof = weights.build_statement(&self.shares.decode_commitment()?, &self.shares, &masks)?.prove(&witnesses);
        Ok(Dealing { shares: Box::new(self.shares.clone()), masks: Box::new(masks), masked_sums, proof })
    }
}

/// Converts a scalar of magnitude below 2^31 to its two's complement, in constant time.
fn truncate_scalar(scalar: &Fr) -> u32 {
    u32::from_le_bytes((scalar + Fr::from(1 << 32)).to_bytes().as_chunks().0[0])
}

fn compute_ephemeral_keys<const N: usize>(randomness: &[Fr; N]) -> [CompressedPoint; N] {
    compress_points(&multiply_base(&GENERATOR, randomness))
}

fn encrypt_scalars<const N: usize>(
    values: &[Fr; N],
    randomness: &[Fr; N],
    key: &ExtendedPoint,
) -> [CompressedPoint; N] {
    compress_points(&combine_columns(&[&multiply_base(&GENERATOR, values), &multiply_base(key, randomness)], &[1, 1]))
}

fn multiply_base(base: &ExtendedPoint, scalars: &[Fr]) -> Zeroizing<Vec<AffinePoint>> {
    multiply_pairs(&vec![base.into(); scalars.len()], scalars).into()
}

fn compress_points<const N: usize>(points: &[AffinePoint]) -> [CompressedPoint; N] {
    std::array::from_fn(|index| points[index].to_bytes())
}
