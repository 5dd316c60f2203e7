//! Times dealings, and a reveal's cryptography with one proof per chunk and with one proof per share.
//!
//! Usage: `cargo bench -p septet-escrow -- [PAYMENT_COUNT]`. `RAYON_NUM_THREADS` sets the number of cores.

use ff::Field;
use group::{Curve, Wnaf};
use jubjub::{AffinePoint, ExtendedPoint, Fr};
use rayon::prelude::*;
use septet_crypto::{
    BankId, Digest, EscrowPoint, EscrowRandomness, KeyEpoch, LedgerId, OrderId, QUORUM, SigningKey,
    get_escrow_generator, hash_value,
};
use septet_escrow::*;
use std::time::Instant;

const LEDGER_ID: LedgerId = LedgerId(Digest([1; 32]));
const ORDER_ID: OrderId = OrderId(Digest([2; 32]));

fn measure_stage<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{name:<40} {:>10.1} ms", start.elapsed().as_secs_f64() * 1e3);
    result
}

/// Banks 2 and 5 send bad shares.
fn is_honest(bank: BankId) -> bool {
    ![2, 5].contains(&bank.get())
}

fn generate_key_shares() -> Vec<KeyShare> {
    let keys = BankId::ALL.map(|_| DecryptionKey::from_seed(&rand::random()));
    let encryption_keys = keys.each_ref().map(DecryptionKey::get_encryption_key);
    let context = DealingContext { ledger_id: LEDGER_ID, epoch: KeyEpoch(0), encryption_keys, previous_key_set: None };
    let create_dealing = |&bank| (bank, Dealing::generate(&context, bank, None, &mut rand::rng()).unwrap().to_bytes());
    let dealings: Vec<_> =
        measure_stage("create 5 dealings", || BankId::ALL[..QUORUM].iter().map(create_dealing).collect());
    let mut generation = KeyGeneration::new(context.clone()).unwrap();
    let add_dealing = |(bank, dealing): &(BankId, Vec<u8>)| generation.add_dealing(*bank, dealing).unwrap();
    let name = format!("verify 5 dealings of {} bytes", dealings[0].1.len());
    assert!(measure_stage(&name, || dealings.iter().find_map(add_dealing)).is_some());
    let recover_share = |bank: BankId| KeyShare::recover(&context, &dealings, bank, &keys[bank.to_index()]).unwrap();
    measure_stage("recover 7 key shares", || BankId::ALL.map(recover_share).into())
}

fn measure_batched_proofs(key_shares: &[KeyShare], points: &[EscrowPoint], expected_secrets: &[EscrowPoint]) {
    let signing_key = SigningKey::from_seed(&rand::random());
    let chunks: Vec<_> =
        points.chunks(CHUNK_SIZE).map(|points| ChunkTargets::new(Digest::default(), points.into()).unwrap()).collect();
    let compute_chunks = |share: &KeyShare| -> Vec<_> {
        let compute_chunk = |(index, targets): (usize, &ChunkTargets)| {
            let mut chunk = share.compute_chunk(LEDGER_ID, ORDER_ID, index as u32, targets);
            if !is_honest(share.get_bank()) {
                chunk.shares[0].copy_from_slice(&septet_crypto::encode(&points[0]));
            }
            chunk.sign(&signing_key)
        };
        chunks.par_iter().enumerate().map(compute_chunk).collect()
    };
    let responses: Vec<_> =
        measure_stage("batched: compute and prove, 7 banks", || key_shares.par_iter().map(compute_chunks).collect());
    let verify_chunk = |(signed, targets): (&SignedShareChunk, &ChunkTargets)| {
        let result =
            signed.verify(&signed.chunk.header, targets, key_shares[0].get_key_set(), &signing_key.get_public_key());
        assert_eq!(result.is_ok(), is_honest(signed.chunk.header.bank));
        result.ok()
    };
    let verified: Vec<Vec<_>> = measure_stage("batched: verify, 7 banks", || {
        responses
            .par_iter()
            .filter_map(|signed| {
                signed.par_iter().zip(&chunks).map(verify_chunk).collect::<Vec<_>>().into_iter().collect()
            })
            .collect()
    });
    let combine_chunk = |index| combine_shares(std::array::from_fn(|bank_index| &verified[bank_index][index])).unwrap();
    let secrets: Vec<_> =
        measure_stage("combine", || (0..chunks.len()).into_par_iter().flat_map_iter(combine_chunk).collect());
    assert!(secrets == expected_secrets);
}

/// A share with its own Chaum-Pedersen proof.
struct ProvenShare {
    share: ExtendedPoint,
    challenge: Fr,
    response: Fr,
}

/// Derives a 128-bit challenge.
fn derive_challenge(points: [ExtendedPoint; 5]) -> Fr {
    let mut normalized = [AffinePoint::identity(); 5];
    ExtendedPoint::batch_normalize(&points.map(|point| point.mul_by_cofactor()), &mut normalized);
    let mut bytes = hash_value("septet/benchmark/v1", &normalized.map(|point| point.to_bytes())).0;
    bytes[16..].fill(0);
    Fr::from_bytes(&bytes).unwrap()
}

/// The baseline, on the `jubjub` crate alone. Its verifier uses variable-time multiplication and no subgroup check.
fn measure_individual_proofs(points: &[EscrowPoint]) {
    let generator = get_escrow_generator().to_extended();
    let points: Vec<_> = points.iter().map(|point| point.to_affine().to_extended()).collect();
    let keys = BankId::ALL.map(|_| Fr::random(&mut rand::rng())).map(|secret| (secret, generator * secret));
    let jobs: Vec<_> = BankId::ALL.iter().flat_map(|&bank| points.iter().map(move |&point| (bank, point))).collect();
    let prove_share = |&(bank, point): &(BankId, ExtendedPoint)| {
        let ((secret, public_share), nonce) = (keys[bank.to_index()], Fr::random(&mut rand::rng()));
        let share = point * (secret + Fr::from(u64::from(!is_honest(bank))));
        let challenge = derive_challenge([public_share, point, share, generator * nonce, point * nonce]);
        ProvenShare { share, challenge, response: nonce + challenge * secret }
    };
    let shares: Vec<_> =
        measure_stage("one by one: compute and prove, 7 banks", || jobs.par_iter().map(prove_share).collect());
    let verify_share = |(&(bank, point), proven): (&(BankId, ExtendedPoint), &ProvenShare)| {
        let recover_commitment = |base: ExtendedPoint, image: ExtendedPoint| {
            Wnaf::new().scalar(&proven.response).base(base) - Wnaf::new().scalar(&proven.challenge).base(image)
        };
        let public_share = keys[bank.to_index()].1;
        let (first, second) = (recover_commitment(generator, public_share), recover_commitment(point, proven.share));
        assert_eq!(
            derive_challenge([public_share, point, proven.share, first, second]) == proven.challenge,
            is_honest(bank)
        );
    };
    measure_stage("one by one: verify, 7 banks", || jobs.par_iter().zip(&shares).for_each(verify_share));
}

fn main() {
    let payment_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(50_000usize);
    println!("{payment_count} payments, {} threads", rayon::current_num_threads());
    let key_shares = generate_key_shares();
    let generate_target = |_| {
        let randomness = EscrowRandomness::generate(&mut rand::rng());
        (randomness.derive_ephemeral_key(), randomness.derive_shared_point(&key_shares[0].get_key_set().public_key))
    };
    let (points, secrets): (Vec<_>, Vec<_>) = (0..payment_count).into_par_iter().map(generate_target).unzip();
    measure_batched_proofs(&key_shares, &points, &secrets);
    measure_individual_proofs(&points);
}
