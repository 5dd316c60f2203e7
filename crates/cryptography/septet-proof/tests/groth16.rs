//! Setup, proving and verification together.

use blstrs::{Bls12, G1Affine, G2Affine};
use group::CurveAffine;
use septet_crypto::{Digest, Scalar, decode, encode};
use septet_proof::{
    Proof, ProvingKey, PublicInputs, Trapdoor, VerifyingKey, circuit::Circuit, find_invalid_proofs,
    generate_sample_payment, generate_test_parameters, prove, verify_batch,
};
use sha2::{Digest as _, Sha256};
use std::sync::LazyLock;

static KEY: LazyLock<ProvingKey> = LazyLock::new(|| generate_test_parameters(&Trapdoor::generate(&mut rand::rng())));

fn prove_sample_payment(key: &ProvingKey) -> (PublicInputs, Proof) {
    let (inputs, witness) = generate_sample_payment(&mut rand::rng());
    let proof = prove(key, &inputs, &witness, &mut rand::rng()).unwrap();
    (inputs, proof)
}

#[test]
fn rejects_proof_for_any_other_input() {
    let (inputs, proof) = prove_sample_payment(&KEY);
    let changes: [fn(&mut PublicInputs); 14] = [
        |_| {},
        |inputs| inputs.anchor.0 = 1.into(),
        |inputs| inputs.freeze_root.0 = 1.into(),
        |inputs| inputs.nullifiers[0].0 = 1.into(),
        |inputs| inputs.nullifiers[1].0 = 1.into(),
        |inputs| inputs.commitments[0].0 = 1.into(),
        |inputs| inputs.commitments[1].0 = 1.into(),
        |inputs| inputs.withdrawal_amount.0 += 1,
        |inputs| inputs.escrow_key = inputs.escrow.ephemeral_key,
        |inputs| inputs.escrow.ephemeral_key = inputs.escrow_key,
        |inputs| inputs.escrow.elements[0] = 1.into(),
        |inputs| inputs.escrow.elements[1] = 1.into(),
        |inputs| inputs.escrow.elements[2] = 1.into(),
        |inputs| inputs.binding.0[0] ^= 1,
    ];
    let mut items = vec![(inputs, proof); changes.len()];
    items.iter_mut().zip(changes).for_each(|(item, apply_change)| apply_change(&mut item.0));
    assert_eq!(find_invalid_proofs(KEY.verifying_key(), &items, &mut rand::rng()), Vec::from_iter(1..items.len()));
}

#[test]
fn refuses_to_prove_a_false_statement() {
    let (mut inputs, witness) = generate_sample_payment(&mut rand::rng());
    inputs.withdrawal_amount.0 += 1;
    let error = prove(&KEY, &inputs, &witness, &mut rand::rng()).unwrap_err();
    assert_eq!(error.to_string(), "payment is invalid: the inputs do not equal the outputs plus the withdrawal");
}

#[test]
fn proves_with_decoded_keys() {
    let bytes = KEY.to_bytes();
    let proving_key = ProvingKey::from_bytes(&bytes, &ProvingKey::hash_bytes(&bytes)).unwrap();
    let verifying_key = decode(&encode(KEY.verifying_key())).unwrap();
    assert!(verify_batch(&verifying_key, &[prove_sample_payment(&proving_key)], &mut rand::rng()));
}

#[test]
fn rejects_degenerate_parameters() {
    let changes: [fn(&mut groth16::VerifyingKey<Bls12>); 9] = [
        |key| key.gamma_g2 = key.delta_g2,
        |key| key.gamma_g2 = -key.delta_g2,
        |key| key.gamma_g2 = G2Affine::identity(),
        |key| key.alpha_g1 = G1Affine::identity(),
        |key| key.alpha_g1 = G1Affine::generator(),
        |key| (key.delta_g1, key.delta_g2) = (G1Affine::generator(), G2Affine::generator()),
        |key| key.delta_g1 = -key.delta_g1,
        |key| key.ic[3] = key.ic[4],
        |key| key.ic.truncate(PublicInputs::COUNT),
    ];
    for (index, apply_change) in changes.iter().enumerate() {
        let mut points = KEY.verifying_key().points().clone();
        apply_change(&mut points);
        assert!(VerifyingKey::new(Circuit::FIRST.hash, points).is_err(), "change {index}");
    }
    assert!(ProvingKey::from_bytes(&KEY.to_bytes(), &Digest::default()).is_err());
}

#[test]
fn limits_the_input_points_of_a_key_for_another_circuit() {
    for (point_count, is_valid) in [(0, false), (1, true), (64, true), (65, false)] {
        let mut points = KEY.verifying_key().points().clone();
        points.ic = (0..point_count).map(|index| (G1Affine::generator() * Scalar::from(index + 2)).into()).collect();
        let mut bytes = encode(&(2_u8, Circuit::SWEEP.hash));
        points.write(&mut bytes).unwrap();
        assert_eq!(VerifyingKey::new(Circuit::SWEEP.hash, points).is_ok(), is_valid, "{point_count} points");
        assert_eq!(decode::<VerifyingKey>(&bytes).is_ok(), is_valid, "{point_count} encoded points");
    }
}

/// The hashes are those of the `bls12_381` crate's vector files, which hold the generators' first 1,000 multiples.
#[test]
fn matches_published_bls12_381_vectors() {
    fn hash_multiples<G: group::Group + group::GroupEncoding>() -> String {
        let multiples = std::iter::successors(Some(G::identity()), |point| Some(*point + G::generator())).take(1000);
        Digest(multiples.fold(Sha256::new(), |hasher, point| hasher.chain_update(point.to_bytes())).finalize().into())
            .to_string()
    }
    assert_eq!(
        hash_multiples::<blstrs::G1Projective>(),
        "8acaa1d512b4cf96f4740e4c9afc19ba4618d48fe251c452a19382395bcd0929"
    );
    assert_eq!(
        hash_multiples::<blstrs::G2Projective>(),
        "b75bc2e41289adda41e448e56a1ea39b11009a27b02e8676c8b86defedc05deb"
    );
}
