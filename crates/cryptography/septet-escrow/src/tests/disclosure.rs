use super::*;
use crate::curve::convert_integer;
use crate::dealing::tests::deal_polynomial;
use crate::polynomial::{Polynomial, compute_lagrange_coefficients};
use crate::share_chunk::{
    SHARE_DIVISOR, build_statement, decode_share, derive_share_weights, encode_share, hash_shares,
};
use jubjub::AffinePoint;
use septet_crypto::{AccountId, decode, encode};
use std::collections::BTreeSet;

const HEADER_MUTATIONS: [fn(&mut ChunkHeader); 6] = [
    |header| header.ledger_id.0.0[0] ^= 1,
    |header| header.order_id.0.0[0] ^= 1,
    |header| header.epoch.0 += 1,
    |header| header.bank = get_bank(7),
    |header| header.chunk_index += 1,
    |header| header.chunk_digest.0[0] ^= 1,
];

fn add_to_share(share: &mut DecryptionShare, offset: ExtendedPoint) {
    *share = encode_share(&(offset + decode_share(share).unwrap()).into());
}

/// Returns the chunk of bank 3 after `corrupt`, with a fresh proof and signature.
fn corrupt_chunk(targets: &ChunkTargets, corrupt: impl FnOnce(&mut Vec<DecryptionShare>)) -> SignedShareChunk {
    let ShareChunk { header, mut shares, .. } = SHARING.compute_chunk(get_bank(3), targets).chunk;
    corrupt(&mut shares);
    let points: Vec<_> = targets.get_points().iter().map(EscrowPoint::to_affine).collect();
    SHARING.shares[2].prove_shares(header, &points, shares).sign(&get_signing_key(header.bank))
}

fn verify_evidence(targets: &ChunkTargets, signed_chunk: SignedShareChunk) -> Result<(), EvidenceError> {
    let evidence: BadShareEvidence = decode(&encode(&(targets, signed_chunk))).unwrap();
    evidence.verify(LEDGER_ID, &SHARING.key_set, &get_signing_key(evidence.get_header().bank).get_public_key())
}

#[test]
fn accepts_evidence_for_every_kind_of_bad_chunk() {
    let (targets, _) = generate_targets(20);
    let corruptions: [fn(&mut Vec<DecryptionShare>); 8] = [
        |shares| add_to_share(&mut shares[19], *GENERATOR),
        |shares| {
            add_to_share(&mut shares[0], *GENERATOR);
            add_to_share(&mut shares[1], -*GENERATOR);
        },
        |shares| shares.swap(4, 5),
        |shares| shares.truncate(19),
        |shares| shares.push(shares[0]),
        |shares| shares[7][0] ^= 1,
        |shares| shares[7] = [0xff; 64],
        |shares| shares[7] = encode_share(&AffinePoint::identity()),
    ];
    for corrupt in corruptions {
        assert_eq!(verify_evidence(&targets, corrupt_chunk(&targets, corrupt)), Ok(()));
    }
}

/// Bank 1 knows each target's `r`. It fixes wrong shares, and then deals last so that its new key share fits their sum.
#[test]
fn rejects_wrong_shares_under_a_key_share_chosen_to_fit_them() {
    let (dealers, context) = ([2, 3, 4, 5, 1], build_context(Some(&SHARING)));
    let (bank, epoch) = (get_bank(1), context.epoch);
    let mut dealings = Sharing::generate(Some(&SHARING), dealers).dealings;
    let mut complete_resharing = |polynomial: &Polynomial| {
        dealings[4] = deal_polynomial(&context, polynomial);
        Sharing::from_dealings(&context, dealings.clone())
    };
    let mut polynomial = Polynomial::generate(&SHARING.shares[0].secret, &mut rand::rng());
    let trial = complete_resharing(&polynomial);

    // The targets are G and 2 * G, so no key share gives G as both decryption shares.
    let points = normalize_points(&[*GENERATOR, GENERATOR.double()]);
    let shares = vec![encode_share(&points[0]); 2];
    let ephemeral_keys = points.iter().map(|&point| point.try_into().unwrap());
    let targets = ChunkTargets::new(Digest::default(), ephemeral_keys.collect()).unwrap();
    let header = ChunkHeader { epoch, ..SHARING.compute_chunk(bank, &targets).chunk.header };
    let weights = derive_share_weights(hash_shares(&header, &shares), &trial.key_set, bank, 2);
    let ratio = (weights[0] + weights[1]) * (weights[0] + weights[1].double()).invert().unwrap();
    let chosen_secret = convert_integer(SHARE_DIVISOR) * ratio;

    let coefficient = compute_lagrange_coefficients(&dealers.map(get_bank))[4];
    polynomial.0[1] += (chosen_secret - *trial.shares[0].secret) * coefficient.invert().unwrap();
    let sharing = complete_resharing(&polynomial);
    assert_eq!((*sharing.shares[0].secret, sharing.key_set.public_key), (chosen_secret, SHARING.key_set.public_key));

    let signed = sharing.shares[0].prove_shares(header, &points, shares).sign(&get_signing_key(bank));
    let result = signed.verify(&header, &targets, &sharing.key_set, &get_signing_key(bank).get_public_key());
    assert_eq!(result.err(), Some(ChunkError::BadShares));
}

#[test]
fn rejects_evidence_against_honest_bank() {
    let (targets, _) = generate_targets(4);
    let signed = SHARING.compute_chunk(get_bank(3), &targets);
    assert_eq!(verify_evidence(&targets, signed.clone()), Err(EvidenceError::ValidShares));
    let wrong_header = Err(EvidenceError::NotAttributable(ChunkError::WrongHeader));
    assert_eq!(verify_evidence(&generate_targets(4).0, signed.clone()), wrong_header);

    let evidence = BadShareEvidence { targets, signed_chunk: signed };
    let signer = get_signing_key(get_bank(3)).get_public_key();
    let next_key_set = Sharing::generate(Some(&SHARING), [1, 2, 3, 4, 5]).key_set;
    assert_eq!(evidence.verify(LEDGER_ID, &next_key_set, &signer), wrong_header);
    let other_ledger_key_set = EscrowKeySet { epoch: KeyEpoch(0), ..next_key_set };
    assert_eq!(evidence.verify(LedgerId(Digest([9; 32])), &other_ledger_key_set, &signer), wrong_header);

    for byte_index in 0..encode(&evidence).len() {
        let mut bytes = encode(&evidence);
        bytes[byte_index] ^= 1;
        if let Ok(BadShareEvidence { targets, signed_chunk }) = decode(&bytes) {
            assert!(matches!(verify_evidence(&targets, signed_chunk), Err(EvidenceError::NotAttributable(_))));
        }
    }
}

#[test]
fn ignores_small_order_component_of_share() {
    let (targets, expected) = generate_targets(3);
    let signed = corrupt_chunk(&targets, |shares| add_to_share(&mut shares[1], generate_torsion_point()));
    let mut verified = SHARING.compute_verified_shares(&targets);
    let signer = get_signing_key(get_bank(3)).get_public_key();
    verified[2] = signed.verify(&signed.chunk.header, &targets, &SHARING.key_set, &signer).unwrap();
    for banks in list_subsets::<5>() {
        assert_eq!(combine_shares(banks.map(|bank| &verified[bank.to_index()])).as_ref(), Some(&expected));
    }
}

#[test]
fn ignores_small_order_component_of_target() {
    let (targets, expected) = generate_targets(1);
    let point = targets.get_points()[0];
    let shifted_point = AffinePoint::from(generate_torsion_point() + point.to_affine()).try_into().unwrap();
    let targets = ChunkTargets::new(Digest::default(), vec![point, shifted_point]).unwrap();
    let verified = SHARING.compute_verified_shares(&targets);
    assert!(verified.iter().all(|shares| shares.points[0] == shares.points[1]));
    assert_eq!(combine_shares([0, 1, 2, 3, 4].map(|index| &verified[index])), Some(vec![expected[0]; 2]));
}

#[test]
fn binds_challenge_to_statement() {
    let ShareChunk { header, shares, .. } = SHARING.compute_chunk(get_bank(3), &generate_targets(2).0).chunk;
    let (digest, point, other_point) = (hash_shares(&header, &shares), *GENERATOR, GENERATOR.double());
    let mut inputs = vec![
        (digest, header.bank, point, point),
        (digest, get_bank(4), point, point),
        (digest, header.bank, other_point, point),
        (digest, header.bank, point, other_point),
        (hash_shares(&header, &[shares[1], shares[0]]), header.bank, point, point),
    ];
    for mutate in HEADER_MUTATIONS {
        let mut mutated = header;
        mutate(&mut mutated);
        inputs.push((hash_shares(&mutated, &shares), header.bank, point, point));
    }
    let challenges = inputs.iter().map(|&(digest, bank, target_sum, image)| {
        build_statement(digest, &SHARING.key_set, bank, target_sum, image).derive_test_challenge()
    });
    assert_eq!(challenges.collect::<BTreeSet<_>>().len(), inputs.len());
}

#[test]
fn rejects_empty_and_oversized_chunk() {
    let point = SHARING.key_set.public_key;
    for (count, is_valid) in [(0, false), (CHUNK_SIZE, true), (CHUNK_SIZE + 1, false)] {
        assert_eq!(decode::<ChunkTargets>(&encode(&(Digest::default(), vec![point; count]))).is_ok(), is_valid);
    }
}

#[test]
fn opens_sealed_chunk_only_with_recipient_key() {
    let signed = SHARING.compute_chunk(get_bank(1), &generate_targets(2).0);
    let key = ResultSecretKey::from_seed(&[1; 32]);
    let sealed = key.get_public_key().seal_chunk(&signed, &mut rand::rng());
    assert!(!encode(&sealed).windows(64).any(|window| window == signed.chunk.shares[0]));
    assert_eq!(ResultSecretKey::from_seed(&[2; 32]).open_chunk(&sealed), Err(OpenError));
    assert_eq!(key.open_chunk(&sealed), Ok(signed));
    assert_eq!(key.get_public_key().to_string().parse(), Ok(key.get_public_key()));
    assert!(decode::<ResultPublicKey>(&[0; 32]).is_err());
}

#[test]
fn decrypts_identity_record_of_any_admitted_length() {
    let account = AccountId(7.into());
    let encrypt = |name: String| {
        let record = IdentityRecord { name, identity_number: "N-01".into(), ..Default::default() };
        let result =
            IdentityCiphertext::encrypt(&record, &SHARING.key_set.public_key, LEDGER_ID, account, &mut rand::rng());
        result.map(|ciphertext| (record, ciphertext))
    };
    for name in ["Customer 1".into(), "ü".repeat(182)] {
        let (record, ciphertext) = encrypt(name).unwrap();
        assert_eq!(encode(&ciphertext).len(), 512);
        let targets = ChunkTargets::new(Digest::default(), vec![ciphertext.ephemeral_key]).unwrap();
        let verified = SHARING.compute_verified_shares(&targets);
        let secrets = combine_shares([6, 1, 2, 3, 4].map(|index| &verified[index])).unwrap();
        assert_eq!(ciphertext.decrypt(&secrets[0]), Ok(record));
        assert_eq!(ciphertext.decrypt(&ciphertext.ephemeral_key), Err(IdentityRecordError::Malformed));
    }
    assert_eq!(encrypt("x".repeat(365)), Err(IdentityRecordError::TooLong(369)));
}

#[test]
fn binds_identity_ciphertext_to_ledger_account_and_content() {
    let (account, key) = (AccountId(7.into()), SHARING.key_set.public_key);
    let original =
        IdentityCiphertext::encrypt(&IdentityRecord::default(), &key, LEDGER_ID, account, &mut rand::rng()).unwrap();
    assert!(original.verify(LEDGER_ID, account));
    assert!(!original.verify(LedgerId(Digest([9; 32])), account));
    assert!(!original.verify(LEDGER_ID, AccountId(8.into())));
    let (mut with_payment_key, mut with_other_text) = (original.clone(), original);
    with_payment_key.ephemeral_key = generate_targets(1).0.get_points()[0];
    with_other_text.ciphertext[383] ^= 1;
    assert!(!with_payment_key.verify(LEDGER_ID, account));
    assert!(!with_other_text.verify(LEDGER_ID, account));
}

#[test]
fn recovers_identity_record_only_with_its_key() {
    let (account, key) = (AccountId(7.into()), SHARING.key_set.public_key);
    let records = ["First", "Second"].map(|name| IdentityRecord { name: name.into(), ..Default::default() });
    let ciphertexts = records.each_ref().map(|record| {
        IdentityCiphertext::encrypt_recoverably(record, &key, LEDGER_ID, account, &[1; 32], &mut rand::rng()).unwrap()
    });
    assert_ne!(ciphertexts[0].ephemeral_key, ciphertexts[1].ephemeral_key);
    for (ciphertext, record) in ciphertexts.iter().zip(records) {
        assert!(ciphertext.verify(LEDGER_ID, account));
        assert_eq!(ciphertext.recover_record(&key, LEDGER_ID, account, &[1; 32]), Some(record));
        assert_eq!(ciphertext.recover_record(&key, LEDGER_ID, account, &[2; 32]), None);
        assert_eq!(ciphertext.recover_record(&key, LEDGER_ID, AccountId(8.into()), &[1; 32]), None);
    }
}
