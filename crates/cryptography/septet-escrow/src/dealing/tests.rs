use super::creation::{Digits, Prover, split_shares};
use super::*;
use crate::KeyGeneration;
use crate::curve::{GENERATOR, convert_integer};
use crate::polynomial::Polynomial;
use crate::tests::{SHARING, Sharing, build_context, generate_torsion_point, get_bank};
use ff::Field;
use jubjub::{AffinePoint, ExtendedPoint, Fr};
use rayon::prelude::*;
use std::collections::BTreeSet;

const DEALER: BankId = BankId::ALL[0];

fn generate_polynomial() -> Polynomial {
    Polynomial::generate(&Fr::random(&mut rand::rng()), &mut rand::rng())
}

/// Runs the prover on arbitrary digits, and returns an attempt whose masked sums are in range if there is one.
fn prove_digits(
    context: &DealingContext,
    polynomial: &Polynomial,
    digits: Digits,
    mutate: impl FnOnce(&mut EncryptedShares),
) -> Dealing {
    let mut prover = Prover::encrypt_digits(context, DEALER, polynomial, digits, &mut rand::rng());
    mutate(&mut prover.shares);
    let attempt_proof = || prover.attempt_proof(&mut rand::rng()).unwrap();
    let mut attempts = std::iter::repeat_with(attempt_proof).take(40);
    attempts.find(Dealing::has_masked_sums_in_range).unwrap_or_else(attempt_proof)
}

/// Returns bank 1's valid dealing of `polynomial`.
pub fn deal_polynomial(context: &DealingContext, polynomial: &Polynomial) -> (BankId, Vec<u8>) {
    (DEALER, prove_digits(context, polynomial, split_shares(polynomial), |_| {}).to_bytes())
}

fn add_to_point(point: &mut CompressedPoint, offset: ExtendedPoint) {
    *point = AffinePoint::from(offset + AffinePoint::from_bytes(*point).unwrap()).to_bytes();
}

/// Asserts that `dealing` and four honest ones give all seven banks the shares that the key set commits to.
fn assert_all_banks_recover(dealing: &Dealing) {
    let mut dealings = SHARING.dealings.clone();
    dealings[0] = (DEALER, dealing.to_bytes());
    let sharing = Sharing::from_dealings(&build_context(None), dealings);
    for share in &sharing.shares {
        assert_eq!(GroupElement::from_secret(&share.secret), sharing.key_set.get_public_share(share.get_bank()));
    }
}

#[test]
fn rejects_wrong_commitment_length() {
    for previous in [None, Some(&*SHARING)] {
        let context = build_context(previous);
        let mut generation = KeyGeneration::new(context.clone()).unwrap();
        let sharing = Sharing::generate(previous, [1, 2, 3, 4, 5]);
        for length in [0, 4, 6, 8] {
            let mut dealing = Dealing::from_bytes(&sharing.dealings[0].1).unwrap();
            dealing.shares.commitment.resize(length, AffinePoint::identity().to_bytes());
            let result = generation.add_dealing(DEALER, &dealing.to_bytes());
            assert_eq!(result, Err(DealingError::WrongCommitmentLength(length)));
        }
        let results = sharing.dealings.iter().map(|(dealer, dealing)| generation.add_dealing(*dealer, dealing));
        assert_eq!(results.map(Result::unwrap).find_map(|key_set| key_set), Some(sharing.key_set));
    }
}

#[test]
fn rejects_shares_of_higher_degree_than_commitment() {
    let (context, mut polynomial) = (build_context(None), generate_polynomial());
    polynomial.0.push(Fr::ONE);
    let dealing =
        prove_digits(&context, &polynomial, split_shares(&polynomial), |shares| shares.commitment.truncate(5));
    assert_eq!(dealing.verify(&context, DEALER), Err(DealingError::InvalidProof));
}

#[test]
fn rejects_dealing_without_knowledge_proof() {
    let context = build_context(None);
    let (dealer, original) = (SHARING.dealings[0].0, Dealing::from_bytes(&SHARING.dealings[0].1).unwrap());
    let commitment = original.verify(&context, dealer).unwrap();
    assert_eq!(original.verify(&context, DEALER), Err(DealingError::InvalidProof));
    let other_ledger = DealingContext { ledger_id: LedgerId(Default::default()), ..context.clone() };
    let other_epoch = DealingContext { epoch: KeyEpoch(1), ..context.clone() };
    for other_context in [other_ledger, other_epoch] {
        assert_eq!(original.verify(&other_context, dealer), Err(DealingError::InvalidProof));
    }

    // Subtracting another dealing gives consistent ciphertexts whose secret would cancel that bank's contribution.
    let polynomial = generate_polynomial();
    let dealing = prove_digits(&context, &polynomial, split_shares(&polynomial), |shares| {
        let subtract_points = |points: &mut [CompressedPoint], others: &[CompressedPoint]| {
            for (point, other) in points.iter_mut().zip(others) {
                add_to_point(point, -AffinePoint::from_bytes(*other).unwrap().to_extended());
            }
        };
        subtract_points(&mut shares.commitment, &original.shares.commitment);
        subtract_points(&mut shares.ephemeral_keys, &original.shares.ephemeral_keys);
        subtract_points(shares.ciphertexts.as_flattened_mut(), original.shares.ciphertexts.as_flattened());
    });
    let joint_key = dealing.shares.decode_commitment().unwrap().evaluate(0) + commitment.evaluate(0);
    assert_eq!(joint_key, *GENERATOR * polynomial.0[0]);
    assert_eq!(dealing.verify(&context, DEALER), Err(DealingError::InvalidProof));
}

#[test]
fn rejects_wrong_share_for_any_bank() {
    let (context, polynomial) = (build_context(None), generate_polynomial());
    for bank_index in 0..BANK_COUNT {
        let mut digits = split_shares(&polynomial);
        digits[bank_index][bank_index] += Fr::ONE;
        let dealing = prove_digits(&context, &polynomial, digits, |_| ());
        assert_eq!(dealing.verify(&context, DEALER), Err(DealingError::InvalidProof));
    }
}

/// Returns a dealing of correct shares in which `carry` has moved from the second digit of bank 4 to its first.
fn deal_with_carry(carry: i64) -> Dealing {
    let polynomial = generate_polynomial();
    let mut digits = split_shares(&polynomial);
    digits[3][0] += convert_integer(256 * carry);
    digits[3][1] -= convert_integer(carry);
    prove_digits(&build_context(None), &polynomial, digits, |_| ())
}

#[test]
fn rejects_digit_too_large_to_decrypt() {
    // The first dealing has true masked sums that are out of range. The second has sums that wrap around into range.
    let polynomial = Polynomial([1 << 25, 0, 0, 0, 0].map(Fr::from).to_vec().into());
    let mut digits = split_shares(&polynomial);
    (digits[3][0], digits[3][3]) = (polynomial.0[0], Fr::ZERO);
    let with_true_sums = prove_digits(&build_context(None), &polynomial, digits, |_| ());
    for (dealing, is_in_range) in [(with_true_sums, false), (deal_with_carry(1 << 32), true)] {
        assert_eq!(dealing.has_masked_sums_in_range(), is_in_range);
        assert_eq!(dealing.verify(&build_context(None), DEALER), Err(DealingError::InvalidProof));
    }
}

#[test]
fn recovers_share_from_digits_that_are_not_bytes() {
    assert_all_banks_recover(&deal_with_carry(256));
    assert_all_banks_recover(&deal_with_carry(-256));
}

#[test]
fn ignores_small_order_components_of_ciphertexts() {
    let (context, polynomial) = (build_context(None), generate_polynomial());
    let mut dealing = prove_digits(&context, &polynomial, split_shares(&polynomial), |shares| {
        add_to_point(&mut shares.ephemeral_keys[0], generate_torsion_point());
        add_to_point(&mut shares.ciphertexts[2][1], generate_torsion_point());
    });
    assert_all_banks_recover(&dealing);
    add_to_point(&mut dealing.shares.commitment[0], generate_torsion_point());
    assert_eq!(dealing.verify(&context, DEALER), Err(DealingError::InvalidPoint));
}

#[test]
fn rejects_resharing_of_another_secret() {
    let (context, polynomial) = (build_context(Some(&SHARING)), generate_polynomial());
    let dealing = prove_digits(&context, &polynomial, split_shares(&polynomial), |_| ());
    assert_eq!(dealing.verify(&context, DEALER), Err(DealingError::WrongSecret));
    for share in [None, Some(&SHARING.shares[1])] {
        assert_eq!(Dealing::generate(&context, DEALER, share, &mut rand::rng()), Err(DealingError::WrongSecret));
    }
}

#[test]
fn rejects_change_to_any_field() {
    let (dealer, original) = &SHARING.dealings[0];
    let generation = KeyGeneration::new(build_context(None)).unwrap();
    (0..original.len()).into_par_iter().step_by(31).for_each(|byte_index| {
        let mut bytes = original.clone();
        bytes[byte_index] ^= 1;
        assert!(generation.clone().add_dealing(*dealer, &bytes).is_err(), "byte {byte_index} is not checked");
        assert!(Dealing::from_bytes(&original[..byte_index]).is_err());
    });
}

#[test]
fn binds_challenge_to_statement() {
    let mutations: [fn(&mut DealingContext, &mut BankId, &mut Dealing); 13] = [
        |_, _, _| (),
        |context, _, _| context.ledger_id.0.0[0] ^= 1,
        |context, _, _| context.epoch.0 += 1,
        |context, _, _| context.encryption_keys.swap(5, 6),
        |context, _, _| context.previous_key_set = Some(SHARING.key_set.clone()),
        |_, dealer, _| *dealer = get_bank(2),
        |_, _, dealing| dealing.shares.commitment.swap(3, 4),
        |_, _, dealing| dealing.shares.ephemeral_keys.swap(30, 31),
        |_, _, dealing| dealing.shares.ciphertexts[6].swap(30, 31),
        |_, _, dealing| add_to_point(&mut dealing.masks.encryption_key, *GENERATOR),
        |_, _, dealing| dealing.masks.ephemeral_keys.swap(126, 127),
        |_, _, dealing| dealing.masks.ciphertexts.swap(126, 127),
        |_, _, dealing| dealing.masked_sums[127] ^= 1,
    ];
    let derive_challenges = |mutate: fn(&mut DealingContext, &mut BankId, &mut Dealing)| {
        let (mut context, mut dealer) = (build_context(None), DEALER);
        let mut dealing = Dealing::from_bytes(&SHARING.dealings[0].1).unwrap();
        mutate(&mut context, &mut dealer, &mut dealing);
        let Dealing { shares, masks, masked_sums, .. } = &dealing;
        let subsets = statement::SubsetChallenge::derive(&context, dealer, shares, masks);
        let weights = subsets.derive_weights(masked_sums);
        let statement = weights.build_statement(&shares.decode_commitment().unwrap(), shares, masks).unwrap();
        (subsets.selections, weights.mask_weights[0].to_bytes(), statement.derive_test_challenge())
    };
    let (subsets, weights, challenges): (BTreeSet<_>, BTreeSet<_>, BTreeSet<_>) =
        mutations.into_iter().map(derive_challenges).collect();
    // The masked sums answer the subsets, so only the later challenges depend on them.
    assert_eq!((subsets.len(), weights.len(), challenges.len()), (12, 13, 13));
}
