//! The rules that open ceremonies, and add and retire circuits.

use crate::{consortium::*, rule_versions::create_first_version_bank, test_bank::*};
use rand::SeedableRng;
use septet_crypto::{Digest, encode};
use septet_ledger::{
    BankAction, CircuitParameters, GenesisContent, Height, Operation, PaymentBody, Rejection, ResolutionAction,
    RuleVersion, Sequence,
    execution::Outcome,
    view::{CeremonyOpening, GetCircuitHistory, ListCeremonyEntries},
};
use septet_proof::{Trapdoor, VerifyingKey, circuit::Circuit, generate_test_parameters};
use std::sync::LazyLock;

const OTHER_HASH: Digest = Digest([7; 32]);

static KEY: LazyLock<VerifyingKey> = LazyLock::new(|| {
    let trapdoor = Trapdoor::generate(&mut rand_chacha::ChaCha20Rng::seed_from_u64(1));
    generate_test_parameters(&trapdoor).verifying_key().clone()
});

fn encode_key(circuit_hash: Digest) -> Vec<u8> {
    encode(&VerifyingKey::new(circuit_hash, KEY.points().clone()).unwrap())
}

fn create_opening(bank: &TestBank, circuit_version: u8) -> Operation {
    bank.create_resolution(ResolutionAction::OpenCeremony { circuit_version, circuit_hash: OTHER_HASH })
}

fn create_addition(bank: &TestBank, circuit_version: u8, verifying_key: Vec<u8>) -> Operation {
    let circuit = CircuitParameters { circuit_version, verifying_key, proving_key_hash: Digest::default() };
    bank.create_resolution(ResolutionAction::AddCircuit { circuit, transcript_hash: Digest::default() })
}

fn create_retirement(bank: &TestBank, circuit_version: u8) -> Operation {
    bank.create_resolution(ResolutionAction::RetireCircuit { circuit_version })
}

fn create_payment(bank: &TestBank, circuit_version: u8, index: u64) -> Operation {
    Operation::Payment(PaymentBody { circuit_version, ..create_payment_body(bank.store.get_state(), index) })
}

fn create_part(bank: &TestBank, size: usize) -> Operation {
    bank.sign_action(BankAction::PostCeremonyPart(vec![0; size]))
}

fn add_circuit(bank: &mut TestBank, circuit_version: u8) {
    bank.assert_accepted(&create_opening(bank, circuit_version));
    bank.assert_accepted(&create_addition(bank, circuit_version, encode_key(OTHER_HASH)));
}

#[test]
fn adds_only_the_circuit_of_the_open_ceremony() {
    let mut bank = TestBank::with_escrow_key();
    let key = encode_key(OTHER_HASH);
    bank.assert_rejected(&create_addition(&bank, 2, key.clone()), Rejection::NoSuchCeremony);
    for circuit_version in [0, 1, 3] {
        bank.assert_rejected(&create_opening(&bank, circuit_version), Rejection::WrongCircuitVersion);
    }
    bank.assert_accepted(&create_opening(&bank, 2));
    let sequence = bank.assert_accepted(&create_opening(&bank, 3));
    let expected =
        CeremonyOpening { circuit_version: 3, circuit_hash: OTHER_HASH, first_sequence: Sequence(sequence.0 + 1) };
    assert_eq!(bank.run_query(GetCircuitHistory).get_newest_ceremony(), expected);

    bank.assert_rejected(&create_addition(&bank, 1, key.clone()), Rejection::InvalidResolution);
    bank.assert_rejected(&create_addition(&bank, 2, key.clone()), Rejection::NoSuchCeremony);
    bank.assert_rejected(&create_addition(&bank, 3, encode(&*KEY)), Rejection::NoSuchCeremony);
    bank.assert_rejected(&create_addition(&bank, 3, key[1..].to_vec()), Rejection::InvalidResolution);
    bank.assert_rejected(&create_payment(&bank, 3, 0), Rejection::UnknownCircuit);
    bank.assert_accepted(&create_addition(&bank, 3, key));
    bank.assert_accepted(&create_payment(&bank, 3, 0));
}

#[test]
fn rejects_a_key_with_another_number_of_public_inputs() {
    let mut bank = TestBank::with_escrow_key();
    bank.assert_accepted(&create_opening(&bank, 2));
    let mut points = KEY.points().clone();
    points.ic.pop();
    let key = encode(&VerifyingKey::new(OTHER_HASH, points).unwrap());
    bank.assert_rejected(&create_addition(&bank, 2, key), Rejection::InvalidResolution);
}

#[test]
fn retires_a_circuit_at_its_sequence_number_and_for_good() {
    let mut bank = TestBank::with_escrow_key();
    bank.assert_rejected(&create_retirement(&bank, 1), Rejection::LastCircuit);
    bank.assert_rejected(&create_retirement(&bank, 2), Rejection::UnknownCircuit);
    add_circuit(&mut bank, 2);

    let first = bank.store.get_checkpoint().entry_count;
    let operations = vec![
        create_payment(&bank, 1, 0),
        create_retirement(&bank, 1),
        create_payment(&bank, 1, 1),
        create_retirement(&bank, 2),
        create_payment(&bank, 2, 1),
    ];
    let [retired, last] = [Rejection::RetiredCircuit, Rejection::LastCircuit].map(Outcome::Rejected);
    let expected = [to_accepted(first), to_accepted(first + 1), retired, last, to_accepted(first + 2)];
    assert_eq!(bank.commit_block(1, operations).outcomes, expected);

    let mut bank = bank.restart_copy();
    bank.commit_block(1, Vec::new());
    assert_eq!(bank.run_query(GetCircuitHistory).retirements, [(1, Sequence(first + 1))].into());
    bank.assert_rejected(&create_payment(&bank, 1, 2), Rejection::RetiredCircuit);
    bank.assert_rejected(&create_retirement(&bank, 1), Rejection::RetiredCircuit);

    // The retirement of the newest version does not reopen its ceremony.
    add_circuit(&mut bank, 3);
    bank.assert_accepted(&create_retirement(&bank, 3));
    bank.assert_rejected(&create_addition(&bank, 3, encode_key(OTHER_HASH)), Rejection::NoSuchCeremony);
    bank.assert_rejected(&create_opening(&bank, 3), Rejection::WrongCircuitVersion);
    bank.assert_rejected(&create_part(&bank, 1), Rejection::CeremonyClosed);
}

#[test]
fn changes_circuits_of_a_first_version_ledger_after_the_activation() {
    let mut bank = create_first_version_bank();
    bank.assert_rejected(&create_opening(&bank, 2), Rejection::InactiveRule);
    bank.assert_rejected(&create_addition(&bank, 2, encode_key(OTHER_HASH)), Rejection::InvalidResolution);
    bank.assert_accepted(&create_addition(&bank, 2, encode_key(Circuit::FIRST.hash)));
    bank.assert_rejected(&create_retirement(&bank, 1), Rejection::InactiveRule);

    let activation = ResolutionAction::ActivateRules { rule_version: RuleVersion::V2, height: Height::ZERO };
    bank.assert_accepted(&bank.create_resolution(activation));
    add_circuit(&mut bank, 3);
    bank.assert_accepted(&create_retirement(&bank, 1));
}

#[test]
fn accepts_bounded_parts_only_during_a_ceremony() {
    let mut bank = TestBank::at_genesis();
    bank.assert_rejected(&create_part(&bank, 1), Rejection::CeremonyClosed);

    let content = GenesisContent { test_network: None, format_version: RuleVersion::V3, ..(*bank.genesis).clone() };
    let mut bank = TestBank::open(Default::default(), &content.try_into().unwrap()).unwrap();
    bank.assert_accepted(&create_part(&bank, (128 << 20) - 4_096));
    bank.assert_accepted(&create_part(&bank, 1));
    bank.assert_rejected(&create_part(&bank, 2), Rejection::CeremonyClosed);

    let expected = [create_opening(&bank, 2), create_part(&bank, 2), create_addition(&bank, 2, encode_key(OTHER_HASH))];
    let first_sequence = bank.assert_accepted(&expected[0]);
    bank.assert_accepted(&bank.sign_action(BankAction::RecordPayout(first_sequence)));
    expected[1..].iter().for_each(|operation| _ = bank.assert_accepted(operation));
    bank.assert_rejected(&create_part(&bank, 3), Rejection::CeremonyClosed);
    let page = bank.run_query(ListCeremonyEntries { first_sequence });
    assert_eq!(Vec::from_iter(page.entries.into_iter().map(|(_, operation)| operation)), expected);
}
