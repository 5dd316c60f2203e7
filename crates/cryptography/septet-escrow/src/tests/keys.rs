use super::*;
use crate::curve::{GroupElement, convert_integer};
use jubjub::AffinePoint;
use septet_crypto::{decode, encode};

/// Interpolates at zero without the crate's Lagrange code, and returns whether the result is the escrow secret key.
fn interpolates_to_secret_key(shares: &[&KeyShare]) -> bool {
    let get_argument = |share: &KeyShare| convert_integer(share.get_bank().get().into());
    let compute_term = |share: &&KeyShare| {
        let others = shares.iter().map(|other| get_argument(other)).filter(|other| *other != get_argument(share));
        others.fold(*share.secret, |term, other| term * other * (other - get_argument(share)).invert().unwrap())
    };
    GroupElement::from_secret(&shares.iter().map(compute_term).sum()).0 == SHARING.key_set.public_key.to_affine()
}

#[test]
fn decrypts_with_every_five_bank_subset() {
    let (targets, expected) = generate_targets(3);
    let verified = SHARING.compute_verified_shares(&targets);
    assert_eq!(list_subsets::<5>().len(), 21);
    for banks in list_subsets::<5>() {
        assert_eq!(combine_shares(banks.map(|bank| &verified[bank.to_index()])).as_ref(), Some(&expected));
        assert!(interpolates_to_secret_key(&banks.map(|bank| &SHARING.shares[bank.to_index()])));
    }
}

#[test]
fn decrypts_with_no_four_bank_subset() {
    let verified = SHARING.compute_verified_shares(&generate_targets(1).0);
    assert_eq!(list_subsets::<4>().len(), 35);
    for banks in list_subsets::<4>() {
        assert!(!interpolates_to_secret_key(&banks.map(|bank| &SHARING.shares[bank.to_index()])));
        assert_eq!(combine_shares([0, 1, 2, 3, 0].map(|index| &verified[banks[index].to_index()])), None);
    }
}

#[test]
fn preserves_key_across_refresh() {
    let (targets, expected) = generate_targets(2);
    let refreshed = Sharing::generate(Some(&Sharing::generate(Some(&SHARING), [1, 2, 4, 6, 7])), [5, 4, 3, 2, 1]);
    assert_eq!((refreshed.key_set.epoch, refreshed.key_set.public_key), (KeyEpoch(2), SHARING.key_set.public_key));
    let (old_shares, new_shares) =
        (SHARING.compute_verified_shares(&targets), refreshed.compute_verified_shares(&targets));
    for banks in list_subsets::<5>() {
        let mut shares = banks.map(|bank| &new_shares[bank.to_index()]);
        assert_eq!(combine_shares(shares).as_ref(), Some(&expected));
        shares[2] = &old_shares[banks[2].to_index()];
        assert_eq!(combine_shares(shares), None);
        let mut key_shares = banks.map(|bank| &refreshed.shares[bank.to_index()]);
        for index in 0..4 {
            key_shares[index] = &SHARING.shares[banks[index].to_index()];
            assert!(!interpolates_to_secret_key(&key_shares));
        }
    }
}

#[test]
fn completes_with_first_five_distinct_dealers() {
    let mut generation = KeyGeneration::new(build_context(None)).unwrap();
    for (index, (dealer, dealing)) in SHARING.dealings.iter().rev().enumerate() {
        let expected = (index == 4).then(|| SHARING.key_set.clone());
        assert_eq!(generation.add_dealing(*dealer, dealing), Ok(expected));
        generation = decode(&encode(&generation)).unwrap();
        assert_eq!(generation.add_dealing(*dealer, dealing), Err(DealingError::NotNeeded));
    }
    assert!(!generation.needs_dealing(get_bank(1)));
}

#[test]
fn names_cause_of_failed_recovery() {
    let (context, bank) = (build_context(None), get_bank(1));
    let recover = |dealings, epoch| KeyShare::recover(&context, dealings, bank, &get_decryption_key(bank, epoch)).err();
    assert_eq!(recover(&SHARING.dealings, KeyEpoch(1)), Some(RecoveryError::WrongDecryptionKey(bank, KeyEpoch(0))));
    assert_eq!(recover(&SHARING.dealings[1..], KeyEpoch(0)), Some(RecoveryError::WrongDealingCount(4)));
}

#[test]
fn rejects_encryption_key_derived_from_another() {
    let mut context = build_context(None);
    let key = context.encryption_keys[0];
    assert_eq!(key.to_string().parse(), Ok(key));
    for offset in [*GENERATOR, generate_torsion_point(), -key.to_point()] {
        let mut bytes = encode(&key);
        bytes[..32].copy_from_slice(&AffinePoint::from(key.to_point() + offset).to_bytes());
        assert!(decode::<EncryptionKey>(&bytes).is_err());
    }
    context.encryption_keys[5] = key;
    let expected = Some(DealingError::DuplicateKey(get_bank(6)));
    assert_eq!(Dealing::generate(&context, get_bank(2), None, &mut rand::rng()).err(), expected);
    assert_eq!(KeyGeneration::new(context).err(), expected);
}
