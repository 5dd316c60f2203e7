//! Binary formats: everything that a wallet or another bank sends, and the contents of files.

use std::hint::black_box;

use blstrs::{Bls12, G1Projective, G2Projective, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use group::Group as _;
use rand::Rng as _;
use rand_chacha::ChaCha8Rng;
use septet_account::Receipt;
use septet_api::reads::{ReadRequest, ReadResponse};
use septet_crypto::{BankId, SealedBytes, SigningKey, decode, encode};
use septet_escrow::{BadShareEvidence, Dealing};
use septet_evidence::{SealedStatement, Trace};
use septet_first_circuit::{Importer, WalletFile};
use septet_ledger::{
    AccountBody, CertifiedRestart, ChainLink, CommitCertificate, Operation, Payment, ProvenOperation, SweepBody,
    batch::{Batch, BatchBuilder, BatchKind},
    view::{GetStatus, Query, QueryResult},
};
use septet_link::Protocol;
use septet_messages::{custodian::CustodianProtocol, validator::ValidatorProtocol, worker::WorkerProtocol};
use septet_proof::{PublicInputs, VerifyingKey};
use septet_worker::BatchEvidence;

use crate::{
    Decoder,
    generator::{generate_encoding, generate_value},
    ledger::LEDGER,
};

pub const DECODERS: &[Decoder] = &[
    Decoder {
        name: "payment",
        check_input: check_payment,
        generate_input: |rng| generate_value::<Payment>(rng).to_bytes(),
    },
    Decoder {
        name: "proven_operation",
        check_input: check_proven_operation,
        generate_input: generate_proven_operation,
    },
    Decoder { check_input: check_certificate, ..describe_type::<CommitCertificate>("certificate") },
    Decoder { name: "batch", check_input: check_batch, generate_input: generate_batch },
    Decoder { generate_input: generate_verifying_key, ..describe_type::<VerifyingKey>("verifying_key") },
    describe_type::<Operation>("operation"),
    describe_type::<AccountBody>("account_body"),
    describe_type::<SweepBody>("sweep_body"),
    Decoder {
        generate_input: |rng| encode(&ChainLink::from(generate_value::<CertifiedRestart>(rng))),
        ..describe_type::<ChainLink>("chain_link")
    },
    describe_type::<Dealing>("dealing"),
    describe_type::<SealedStatement>("sealed_statement"),
    describe_type::<Trace>("trace"),
    describe_type::<BadShareEvidence>("bad_share_evidence"),
    describe_type::<Receipt>("receipt"),
    describe_type::<SealedBytes>("wallet_envelope"),
    Decoder {
        name: "earlier_wallet_file",
        check_input: |input| decode::<WalletFile>(input).is_ok(),
        generate_input: generate_encoding::<WalletFile>,
    },
    describe_type::<Importer>("importer"),
    describe_type::<septet_account::fuzzing::StoredValue>("account_record"),
    describe_type::<septet_account::fuzzing::Plaintext>("account_plaintext"),
    describe_type::<septet_account::fuzzing::SnapshotContent>("account_snapshot"),
    describe_type::<septet_wallet::fuzzing::StoredValue>("wallet_record"),
    describe_type::<septet_wallet::fuzzing::SnapshotContent>("wallet_snapshot"),
    Decoder { generate_input: generate_batch_evidence, ..describe_type::<BatchEvidence>("batch_evidence") },
    describe_type::<ReadRequest>("read_request"),
    describe_type::<ReadResponse>("read_response"),
    describe_type::<septet_store::fuzzing::SegmentsAnswer>("gap_segments"),
    describe_type::<septet_store::fuzzing::BlocksAnswer>("gap_blocks"),
    describe_type::<Query>("query"),
    describe_type::<QueryResult>("query_result"),
    describe_type::<<WorkerProtocol as Protocol>::Request>("worker_request"),
    describe_type::<<WorkerProtocol as Protocol>::Response>("worker_response"),
    describe_type::<<ValidatorProtocol as Protocol>::Request>("validator_request"),
    describe_type::<<ValidatorProtocol as Protocol>::Response>("validator_response"),
    describe_type::<<CustodianProtocol as Protocol>::Request>("custodian_request"),
    describe_type::<<CustodianProtocol as Protocol>::Response>("custodian_response"),
    describe_type::<septet_store::ShardRequest>("shard_request"),
    describe_type::<septet_store::ShardResponse>("shard_response"),
];

pub const fn describe_type<T: BorshSerialize + BorshDeserialize>(name: &'static str) -> Decoder {
    Decoder {
        name,
        check_input: |input| decode_canonical::<T>(input).is_some(),
        generate_input: generate_encoding::<T>,
    }
}

/// A value has one encoding. Otherwise it would have several hashes, and a nullifier could be spent twice.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(input: &[u8]) -> Option<T> {
    decode(input).ok().inspect(|value: &T| assert!(encode(value) == input, "the encoding is not canonical"))
}

fn check_payment(input: &[u8]) -> bool {
    let Ok(payment) = Payment::from_bytes(input) else { return false };
    assert!(input.len() == Payment::WIRE_SIZE && payment.to_bytes() == input);
    assert_eq!(payment.body.compute_hash(), Operation::Payment(payment.body).compute_hash());
    true
}

fn check_proven_operation(input: &[u8]) -> bool {
    let Ok(proven) = ProvenOperation::from_bytes(input) else { return false };
    assert!(input.len() <= ProvenOperation::MAX_WIRE_SIZE && proven.to_bytes() == input);
    black_box(proven.get_body().list_outputs());
    true
}

fn generate_proven_operation(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let proof = generate_value(rng);
    let proven: ProvenOperation = match rng.next_u32() % 3 {
        0 => Payment { body: generate_value(rng), proof }.into(),
        1 => (generate_value::<AccountBody>(rng), proof).into(),
        _ => (generate_value::<SweepBody>(rng), proof).into(),
    };
    proven.to_bytes()
}

fn check_certificate(input: &[u8]) -> bool {
    let Some(certificate) = decode_canonical::<CommitCertificate>(input) else { return false };
    let _ = black_box(certificate.verify_inclusion(&certificate.entry.operation_hash));
    true
}

/// A batch that decodes has a proof for every payment.
fn check_batch(input: &[u8]) -> bool {
    let Some(batch) = decode_canonical::<Batch>(input) else { return false };
    let Ok(operations) = batch.decode_operations() else { return false };
    assert!(operations.iter().flat_map(encode).eq(batch.bodies));
    let payment_count = operations.iter().filter(|operation| operation.needs_proof()).count();
    assert_eq!(payment_count, batch.proofs.len());
    true
}

fn generate_batch(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let operation: Operation = generate_value(rng);
    let proof = operation.needs_proof().then(|| generate_value(rng));
    let mut builder = BatchBuilder::new(if proof.is_some() { BatchKind::Payments } else { BatchKind::Control });
    builder.add_operation(&operation, proof).add_operation(&operation, proof);
    encode(&builder.seal(&generate_value(rng), BankId::ALL[0], 0, &SigningKey::generate(rng)))
}

fn generate_batch_evidence(rng: &mut ChaCha8Rng) -> Vec<u8> {
    [encode(&LEDGER.reader.run_query(GetStatus).expect("the ledger is certified")), generate_batch(rng)].concat()
}

fn generate_verifying_key(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let [(alpha_g1, _), (beta_g1, beta_g2), (_, gamma_g2), (delta_g1, delta_g2)] = [(); 4].map(|()| {
        let scalar = Scalar::from(rng.next_u64());
        ((G1Projective::generator() * scalar).into(), (G2Projective::generator() * scalar).into())
    });
    let ic = [(); PublicInputs::COUNT + 1].map(|()| G1Projective::random(&mut *rng).into());
    let points =
        groth16::VerifyingKey::<Bls12> { alpha_g1, beta_g1, beta_g2, gamma_g2, delta_g1, delta_g2, ic: ic.into() };
    encode(
        &VerifyingKey::new(septet_proof::circuit::Circuit::FIRST.hash, points)
            .expect("random points are not degenerate"),
    )
}
