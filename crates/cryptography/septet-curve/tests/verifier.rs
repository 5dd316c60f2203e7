//! Compares the batch verifier of each backend with `groth16` over `blst`, one proof at a time.

mod common;

use std::{ops::Range, sync::LazyLock};

use blstrs::{Bls12, G1Affine, G2Affine, Scalar};
use common::{INPUT_COUNT, OwnedItem, Simulator, borrow_items};
use ff::{Field, PrimeField};
use group::{Curve, CurveAffine, Group};
use num_bigint::BigUint;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use septet_curve::{BackendKind, BatchVerifier, PROOF_SIZE};
use septet_simd::Fp;

const A_RANGE: Range<usize> = 0..48;
const B_RANGE: Range<usize> = 48..144;
const C_RANGE: Range<usize> = 144..192;
const G1_COFACTOR: &str = "396c8c005555e1568c00aaab0000aaab";
const G2_COFACTOR: &str = "5d543a95414e7f1091d50792876a202cd91de4547085abaa68a205b2e5a7ddfa\
                           628f1cb4d9e82ef21537e293a6691ae1616ec6e786f0c70cf1c38e31c7238e5";

struct Fixture {
    simulator: Simulator,
    library_key: groth16::PreparedVerifyingKey<Bls12>,
    verifiers: Vec<BatchVerifier>,
    valid_items: Vec<OwnedItem>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut rng = StdRng::seed_from_u64(1);
    let simulator = Simulator::generate(&mut rng);
    Fixture {
        library_key: groth16::prepare_verifying_key(&simulator.key),
        verifiers: BackendKind::list_supported().iter().map(|&kind| BatchVerifier::new(kind, &simulator.key)).collect(),
        valid_items: simulator.simulate_items(150, &mut rng),
        simulator,
    }
});

fn verify_with_library(item: &OwnedItem) -> bool {
    groth16::Proof::read(&item.proof[..])
        .is_ok_and(|proof| groth16::verify_proof(&FIXTURE.library_key, &proof, &item.inputs).is_ok())
}

/// Returns the component in G1 of the curve point that `encoding` holds, unless it holds none or the identity.
fn project_to_g1(encoding: &[u8]) -> Option<G1Affine> {
    let point = G1Affine::from_compressed_unchecked(encoding.try_into().unwrap()).into_option();
    // The library refuses to decode the two points of order three.
    let is_order_three = encoding[0] & !0x20 == 0x80 && encoding[1..] == [0; 47];
    if is_order_three {
        return Some(G1Affine::identity());
    }
    let point = point.filter(|point| !bool::from(point.is_identity()))?;
    let cofactor = u128::from_str_radix(G1_COFACTOR, 16).unwrap();
    let multiple = multiply_by_integer(point.to_curve(), &cofactor.into());
    Some((multiple * Scalar::from_u128(cofactor).invert().unwrap()).to_affine())
}

/// Returns whether the library accepts the components of `A` and `C` in G1, with the original `B`.
fn verify_projection_with_library(item: &OwnedItem) -> bool {
    let b = G2Affine::from_compressed(item.proof[B_RANGE].try_into().unwrap()).into_option();
    let b = b.filter(|b| !bool::from(b.is_identity()));
    let points = project_to_g1(&item.proof[A_RANGE]).zip(b).zip(project_to_g1(&item.proof[C_RANGE]));
    points.is_some_and(|((a, b), c)| {
        groth16::verify_proof(&FIXTURE.library_key, &groth16::Proof { a, b, c }, &item.inputs).is_ok()
    })
}

/// Asserts that the result for relayed `items` is `expected`, with their own hints and with those of other items.
fn assert_relayed_result(verifier: &BatchVerifier, items: &[OwnedItem], expected: bool) {
    let items = borrow_items(items);
    let results = verifier.verify_each_item(&items, &mut rand::rng());
    let mut hints: Vec<_> = results.iter().map(|hints| hints.as_ref().unwrap_or(&[0xff; PROOF_SIZE])).collect();
    assert_eq!(verifier.verify_relayed_batch(&items, &hints, &mut rand::rng()), expected);
    hints.reverse();
    assert_eq!(verifier.verify_relayed_batch(&items, &hints, &mut rand::rng()), expected);
}

/// Asserts that every backend agrees with the library, and returns the number of invalid items.
fn compare_with_library(items: &[OwnedItem]) -> usize {
    let expected: Vec<_> = (0..items.len()).filter(|&index| !verify_with_library(&items[index])).collect();
    let has_valid_projections = expected.iter().all(|&index| verify_projection_with_library(&items[index]));
    for verifier in &FIXTURE.verifiers {
        assert_relayed_result(verifier, items, has_valid_projections);
        assert_eq!(verifier.find_invalid_items(&borrow_items(items), &mut rand::rng()), expected);
        assert_eq!(verifier.verify_batch(&borrow_items(items), &mut rand::rng()), expected.is_empty());
    }
    expected.len()
}

/// Asserts that each item is rejected alone and among valid items, which it must not affect.
fn assert_each_rejected(invalid_items: Vec<OwnedItem>) {
    invalid_items.into_par_iter().enumerate().for_each(|(index, item)| {
        let mut items = FIXTURE.valid_items[..9].to_vec();
        items[index % 9] = item.clone();
        assert_eq!(compare_with_library(&items), 1, "case {index}");
        assert_eq!(compare_with_library(&[item]), 1, "case {index}");
    });
}

fn replace_bytes(item: &OwnedItem, range: Range<usize>, bytes: &[u8]) -> OwnedItem {
    let mut item = item.clone();
    item.proof[range].copy_from_slice(bytes);
    item
}

/// Multiplies without the endomorphisms of `blst`, which are only valid in the subgroup.
fn multiply_by_integer<G: Group>(point: G, integer: &BigUint) -> G {
    let add_bit = |sum: G, bit| if integer.bit(bit) { sum.double() + point } else { sum.double() };
    (0..integer.bits()).rev().fold(G::identity(), add_bit)
}

/// Returns a random point whose order divides the cofactor.
fn generate_torsion_point<A: CurveAffine>(rng: &mut StdRng) -> A::Curve {
    loop {
        let mut encoding = A::Repr::default();
        rng.fill(encoding.as_mut());
        if let Some(point) = A::from_bytes_unchecked(&encoding).into_option() {
            return multiply_by_integer(point.to_curve(), &BigUint::from_bytes_le(&Scalar::char()));
        }
    }
}

/// Returns items whose point at `range` is, or is offset by, a torsion point of each prime order or a random one.
fn list_wrong_subgroup_items<A: CurveAffine>(range: Range<usize>, cofactor: &str, primes: &[u32]) -> Vec<OwnedItem> {
    let mut rng = StdRng::seed_from_u64(2);
    let mut torsion_points = vec![generate_torsion_point::<A>(&mut rng)];
    for &prime in primes {
        let mut complement = BigUint::parse_bytes(cofactor.as_bytes(), 16).unwrap();
        while &complement % prime == BigUint::ZERO {
            complement /= prime;
        }
        let generate = || multiply_by_integer(generate_torsion_point::<A>(&mut rng), &complement);
        let point = std::iter::repeat_with(generate).find(|point| !bool::from(point.is_identity())).unwrap();
        assert!(bool::from(multiply_by_integer(point, &prime.into()).is_identity()), "order {prime}");
        torsion_points.extend([point, -point]);
    }
    let item = &FIXTURE.valid_items[0];
    let mut encoding = A::Repr::default();
    encoding.as_mut().copy_from_slice(&item.proof[range.clone()]);
    let original = A::from_bytes(&encoding).unwrap().to_curve();
    let points = torsion_points.into_iter().flat_map(|torsion| [torsion, torsion + original]);
    points.map(|point| replace_bytes(item, range.clone(), point.to_affine().to_bytes().as_ref())).collect()
}

#[test]
fn accepts_valid_batches_of_every_size() {
    for item_count in (0..=18).chain([64, 150]) {
        assert_eq!(compare_with_library(&FIXTURE.valid_items[..item_count]), 0);
    }
}

#[test]
fn accepts_repeated_and_opposite_points_and_extreme_inputs() {
    let mut items = vec![FIXTURE.valid_items[0].clone(); 9];
    for input in [Scalar::ZERO, Scalar::ONE, -Scalar::ONE] {
        for (a, b) in [(Scalar::ONE, Scalar::ONE), (-Scalar::ONE, Scalar::ONE), (-Scalar::ONE, -Scalar::ONE)] {
            items.push(FIXTURE.simulator.simulate_with(a, b, vec![input; INPUT_COUNT]));
        }
    }
    assert_eq!(compare_with_library(&items), 0);
    assert_eq!(compare_with_library(&items[9..10]), 0);
}

#[test]
fn finds_invalid_proofs_at_every_density() {
    let mut rng = StdRng::seed_from_u64(3);
    for (item_count, probability) in [(150, 0.02), (150, 0.1), (70, 0.5), (20, 1.0), (2, 1.0)] {
        let mut items = FIXTURE.valid_items[..item_count].to_vec();
        for item in &mut items {
            item.inputs[rng.random_range(..INPUT_COUNT)] += Scalar::from(u64::from(rng.random_bool(probability)));
        }
        assert!(compare_with_library(&items) > 0);
    }
}

#[test]
fn rejects_points_outside_the_subgroups() {
    let g1_primes = [3, 11, 10_177, 859_267, 52_437_899];
    assert_each_rejected(list_wrong_subgroup_items::<G1Affine>(A_RANGE, G1_COFACTOR, &g1_primes));
    assert_each_rejected(list_wrong_subgroup_items::<G1Affine>(C_RANGE, G1_COFACTOR, &g1_primes));
    assert_each_rejected(list_wrong_subgroup_items::<G2Affine>(B_RANGE, G2_COFACTOR, &[13, 23, 2713, 11_953, 262_069]));
}

#[test]
fn accepts_a_relayed_proof_whose_components_in_g1_are_valid() {
    for range in [A_RANGE, C_RANGE] {
        let items = list_wrong_subgroup_items::<G1Affine>(range, G1_COFACTOR, &[3, 11]);
        let offset_items: Vec<_> = items.into_iter().skip(1).step_by(2).collect();
        FIXTURE.verifiers.iter().for_each(|verifier| assert_relayed_result(verifier, &offset_items, true));
    }
}

#[test]
fn returns_the_coordinates_of_the_library_as_hints() {
    let items = &FIXTURE.valid_items[..11];
    for verifier in &FIXTURE.verifiers {
        for (item, hints) in items.iter().zip(verifier.verify_each_item(&borrow_items(items), &mut rand::rng())) {
            let groth16::Proof::<Bls12> { a, b, c } = groth16::Proof::read(&item.proof[..]).unwrap();
            let expected =
                [&a.to_uncompressed()[48..], &b.to_uncompressed()[96..], &c.to_uncompressed()[48..]].concat();
            assert_eq!(hints.unwrap()[..], expected);
        }
    }
}

#[test]
fn rejects_identity_points_that_satisfy_the_equation() {
    let inputs = &FIXTURE.valid_items[0].inputs;
    let target = FIXTURE.simulator.compute_target(inputs);
    let logarithms = [(Scalar::ZERO, Scalar::ONE), (Scalar::ONE, Scalar::ZERO), (target, Scalar::ONE)];
    assert_each_rejected(logarithms.map(|(a, b)| FIXTURE.simulator.simulate_with(a, b, inputs.clone())).to_vec());
}

#[test]
fn rejects_noncanonical_coordinates_and_flags() {
    let modulus = BigUint::from_bytes_le(Fp::MODULUS.map(u64::to_le_bytes).as_flattened());
    let mut items = Vec::new();
    for offset in (0..PROOF_SIZE).step_by(48) {
        let range = offset..offset + 48;
        let build_alias = |item: &OwnedItem| {
            let sum = BigUint::from_bytes_be(&item.proof[range.clone()]) + &modulus;
            let bytes = sum.to_bytes_be();
            let has_same_flags = bytes.len() == 48 && bytes[0] >> 5 == item.proof[offset] >> 5;
            has_same_flags.then(|| replace_bytes(item, range.clone(), &bytes))
        };
        items.push(FIXTURE.valid_items.iter().find_map(build_alias).unwrap());
        let original = &FIXTURE.valid_items[0];
        for coordinate in [&original.proof[range.clone()], &[0; 48], &modulus.to_bytes_be(), &[0xff; 48]] {
            for flags in 1..8 {
                let mut item = replace_bytes(original, range.clone(), coordinate);
                item.proof[offset] ^= flags << 5;
                items.push(item);
            }
        }
    }
    assert_each_rejected(items);
}

#[test]
fn rejects_a_change_to_any_byte_or_input() {
    let mut items = Vec::new();
    for index in 0..PROOF_SIZE + INPUT_COUNT {
        let mut item = FIXTURE.valid_items[index % 150].clone();
        items.push(item.clone());
        match item.proof.get_mut(index) {
            Some(byte) => *byte ^= 1 << (index % 8),
            None => item.inputs[index - PROOF_SIZE] += Scalar::ONE,
        }
        items.push(item);
    }
    assert_eq!(compare_with_library(&items), PROOF_SIZE + INPUT_COUNT);
}

#[test]
fn rejects_wrong_input_count() {
    let item = FIXTURE.simulator.simulate_with(Scalar::ONE, Scalar::ONE, vec![Scalar::ZERO; INPUT_COUNT]);
    let resize = |input_count| OwnedItem { inputs: vec![Scalar::ZERO; input_count], ..item.clone() };
    assert_each_rejected([0, INPUT_COUNT - 1, INPUT_COUNT + 1].map(resize).to_vec());
}

/// Errors that cancel under equal weights must not cancel, in neighboring lanes or in the same lane.
#[test]
fn binds_batch_weights_to_proof() {
    for other_index in [1, 4, 8] {
        let originals = [0, other_index].map(|index| &FIXTURE.valid_items[index]);
        let mut items = FIXTURE.valid_items[..16].to_vec();
        items[0] = replace_bytes(originals[0], C_RANGE, &originals[1].proof[C_RANGE]);
        items[other_index] = replace_bytes(originals[1], C_RANGE, &originals[0].proof[C_RANGE]);
        assert_eq!(compare_with_library(&items), 2);

        let mut items = FIXTURE.valid_items[..16].to_vec();
        items[0].inputs[3] += Scalar::ONE;
        items[other_index].inputs[3] -= Scalar::ONE;
        assert_eq!(compare_with_library(&items), 2);
    }
}
