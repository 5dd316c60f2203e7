//! Ceremonies for a small circuit, and the second phase for the account and sweep circuits.

use crate::{
    circuit_key::{CircuitKey, DeltaPoints},
    powers::Powers,
    update_proof::UpdateProof,
    *,
};
use blstrs::{Bls12, G1Projective, G2Projective};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use group::Group;
use rand::rng;
use septet_crypto::{BankId, Digest, NoteFrontier, Scalar, SigningKey, decode, encode};
use septet_fixtures::{
    add_approvals, certify_checkpoint, create_genesis_content, create_replacement, derive_link_key, derive_signing_key,
    list_successor_keys,
};
use septet_ledger::{
    Approved, Checkpoint, CommitCertificate, Committee, CommitteeChain, CommitteeChange, LedgerEntry, Operation,
    Resolution, ResolutionAction, Role, Sequence, execution::Executor,
};
use septet_proof::{
    ProvingKey,
    circuit::{BellmanCircuit, ConstraintSystem, LinearCombination, Relation},
};

/// Differs from that of the first circuit, as those of the account and sweep circuits do.
const INPUT_VARIABLE_COUNT: usize = 20;

/// Constrains `x * (3x - y) = first input` for private `x` and `y`.
fn create_system() -> ConstraintSystem {
    let (x, y, one) = (INPUT_VARIABLE_COUNT, INPUT_VARIABLE_COUNT + 1, Scalar::ONE);
    let mut rows = vec![[vec![(x, one)], vec![(x, Scalar::from(3)), (y, -one)], vec![(1, one)]]];
    rows.extend((0..INPUT_VARIABLE_COUNT).map(|input| [vec![(input, one)], vec![], vec![]]));
    ConstraintSystem {
        input_variable_count: INPUT_VARIABLE_COUNT,
        variable_count: y + 1,
        rows: rows.into_iter().map(|row| row.map(LinearCombination)).collect(),
    }
}

const CIRCUIT_VERSION: u8 = 3;

fn get_bank(number: u8) -> (BankId, SigningKey) {
    let bank = number.try_into().unwrap();
    (bank, derive_link_key(bank, Role::Console))
}

fn create_committee() -> Committee {
    Committee::from_genesis(&create_genesis_content().try_into().unwrap())
}

fn contribute(ceremony: &Ceremony, number: u8) -> Contribution {
    let (bank, key) = get_bank(number);
    ceremony.contribute(bank, &key, &mut rng())
}

fn run_ceremony(contributors: &[u8]) -> Ceremony {
    let mut ceremony = Ceremony::new(create_committee(), CIRCUIT_VERSION, create_system());
    for number in contributors {
        ceremony.append(contribute(&ceremony, *number), &mut rng()).unwrap();
    }
    ceremony
}

fn sign_payload(ceremony: &Ceremony, number: u8, payload: Vec<u8>) -> Contribution {
    let (bank, key) = get_bank(number);
    Contribution::sign(bank, ceremony.head_hash, payload, &key)
}

fn append_modified<T: BorshSerialize + BorshDeserialize>(
    ceremony: &Ceremony,
    modify: impl Fn(&mut T),
) -> CeremonyError {
    let mut update: (UpdateProof, T) = decode(&contribute(ceremony, 7).payload).unwrap();
    modify(&mut update.1);
    ceremony.clone().append(sign_payload(ceremony, 7, encode(&update)), &mut rng()).unwrap_err()
}

fn post_contribution(board: &mut Board, contribution: Contribution) -> Option<BoardEvent> {
    let (bank, parts) = (contribution.bank, Message::Contribution(contribution).encode_parts(CIRCUIT_VERSION));
    parts.iter().fold(None, |_, part| board.apply_part(bank, part, &mut rng()))
}

#[test]
fn matches_the_library_setup_for_the_product_of_all_secrets() {
    let [first, second] = [(); 2].map(|()| [(); 4].map(|()| Scalar::random(&mut rng())));
    let system = create_system();
    let powers = Powers::new(32).scale(first.first_chunk().unwrap()).scale(second.first_chunk().unwrap());
    let mut key = CircuitKey::new(&powers, &system);
    key.delta_points = key.delta_points.scale(&first[3]).scale(&second[3]);

    let [tau, alpha, beta, delta] = std::array::from_fn(|index| first[index] * second[index]);
    let (circuit, g1, g2) =
        (BellmanCircuit { system: &system, variables: &[] }, Group::generator(), Group::generator());
    let expected = groth16::generate_parameters::<Bls12, _>(circuit, g1, g2, alpha, beta, Scalar::ONE, delta, tau);
    assert!(key.to_parameters() == expected.unwrap());
}

/// Derives the key of the witness's circuit, applies one verified contribution to phase 2, and proves with the result.
fn prove_with_ceremony_key<W: Relation>((inputs, witness): (W::Inputs, W)) {
    let system = (W::CIRCUIT.synthesize_system)();
    let powers = Powers::new(system.get_domain_size()).scale(&[(); 3].map(|()| Scalar::random(&mut rng())));
    let mut key = CircuitKey::new(&powers, &system);
    let update = key.delta_points.contribute(&Digest::default(), &mut rng());
    key.delta_points.verify_update(&Digest::default(), &update, &mut rng()).unwrap();
    key.delta_points = update.1;
    let key = ProvingKey::new(&system, key.to_parameters()).unwrap();
    let proof = septet_proof::prove(&key, &inputs, &witness, &mut rng()).unwrap();
    assert!(septet_proof::verify_batch(key.verifying_key(), &[(inputs, proof)], &mut rng()));
}

#[test]
#[ignore = "takes several core-minutes"]
fn derives_a_working_key_for_the_account_circuit() {
    prove_with_ceremony_key(septet_proof::generate_sample_account_operation(&mut rng()));
}

#[test]
#[ignore = "takes four times as long as the account circuit"]
fn derives_a_working_key_for_the_sweep_circuit() {
    prove_with_ceremony_key(septet_proof::generate_sample_sweep(&mut rng()));
}

#[test]
fn derives_encoded_sizes_from_point_counts() {
    let powers = Powers::new(32);
    assert_eq!(powers.get_encoded_size(), encode(&powers).len());
    let delta_points = CircuitKey::new(&powers, &create_system()).delta_points;
    assert_eq!(delta_points.get_encoded_size(), encode(&delta_points).len());
}

#[test]
fn rejects_each_modified_point_of_phase_one() {
    let ceremony = run_ceremony(&[1]);
    let (g1, g2) = (G1Projective::generator(), G2Projective::generator());
    let modifications: [&dyn Fn(&mut Powers); 7] = [
        &|powers| powers.tau_g1.0[0] += g1,
        &|powers| powers.tau_g1.0[62] += g1,
        &|powers| powers.alpha_g1.0[31] += g1,
        &|powers| powers.beta_g1.0[5] += g1,
        &|powers| powers.tau_g2.0[31] += g2,
        &|powers| powers.tau_g2 = powers.tau_g2.scale(&Scalar::from(2), &Scalar::ONE),
        &|powers| powers.beta_g2.0[0] += g2,
    ];
    for modify in modifications {
        assert_eq!(append_modified(&ceremony, modify), CeremonyError::InconsistentPoints);
    }
    let truncate = |powers: &mut Powers| powers.tau_g1.0.truncate(1);
    assert_eq!(append_modified(&ceremony, truncate), CeremonyError::WrongPointCount);
    let append_identity = |powers: &mut Powers| powers.tau_g1.0.push(Group::identity());
    assert_eq!(append_modified(&ceremony, append_identity), CeremonyError::WrongPointCount);
    let set_identity = |powers: &mut Powers| powers.alpha_g1.0.fill(Group::identity());
    assert!(matches!(append_modified(&ceremony, set_identity), CeremonyError::Malformed(_)));
}

#[test]
fn rejects_each_modified_point_of_phase_two() {
    let ceremony = run_ceremony(&[1, 2, 3, 4, 5, 1]);
    let (g1, g2) = (G1Projective::generator(), G2Projective::generator());
    type Modification<'a> = &'a dyn Fn(&mut DeltaPoints);
    let modifications: [(Modification, _); 5] = [
        (&|points| points.quotients.0[0] += g1, CeremonyError::InconsistentPoints),
        (&|points| points.quotients.0[32] += g1, CeremonyError::InconsistentPoints),
        (&|points| points.delta_g2.0[0] += g2, CeremonyError::InconsistentPoints),
        (&|points| points.delta_g1.0[0] += g1, CeremonyError::InvalidUpdateProof),
        (&|points| points.delta_g1.0.clear(), CeremonyError::WrongPointCount),
    ];
    for (modify, expected) in modifications {
        assert_eq!(append_modified(&ceremony, modify), expected);
    }
}

#[test]
fn rejects_contributions_that_discard_copy_repeat_or_impersonate() {
    let mut ceremony = run_ceremony(&[1]);
    let from_known_secrets = Powers::new(32).contribute(&ceremony.compute_proof_context(get_bank(2).0), &mut rng());
    let cases = [
        (sign_payload(&ceremony, 2, encode(&from_known_secrets)), CeremonyError::InvalidUpdateProof),
        (sign_payload(&ceremony, 2, contribute(&ceremony, 3).payload), CeremonyError::InvalidUpdateProof),
        (contribute(&ceremony, 1), CeremonyError::NotEligible),
        (ceremony.contribute(get_bank(2).0, &get_bank(1).1, &mut rng()), CeremonyError::InvalidSignature),
    ];
    for (contribution, expected) in cases {
        assert_eq!(ceremony.append(contribution, &mut rng()), Err(expected));
    }
}

#[test]
fn completes_with_one_silent_and_one_cheating_bank() {
    let mut board = Board::new(run_ceremony(&[]));
    let oversized = sign_payload(board.get_ceremony(), 2, vec![7; 3 << 20]);
    assert!(matches!(
        post_contribution(&mut board, oversized),
        Some(BoardEvent::Rejected(CeremonyError::WrongPointCount))
    ));
    assert_eq!([1, 2, 3].map(|number| board.count_earlier_turns(get_bank(number).0)), [Some(0), None, Some(1)]);

    for number in [3, 4, 5, 6, 7, 3, 4, 5, 6, 7] {
        let [winner, loser] = [number, 7].map(|number| contribute(board.get_ceremony(), number));
        assert_eq!(post_contribution(&mut board, winner), Some(BoardEvent::Extended));
        assert_eq!(post_contribution(&mut board, loser), None);
    }
    assert_eq!(*board.get_cheating_banks(), [get_bank(2).0].into());

    let mut auditor = run_ceremony(&[]);
    for contribution in Transcript::from_bytes(&board.get_ceremony().get_transcript().to_bytes()).unwrap().contributions
    {
        auditor.append(contribution, &mut rng()).unwrap();
    }
    assert_eq!(auditor.finish().unwrap().resolution, board.get_ceremony().finish().unwrap().resolution);
    assert_eq!(auditor.append(contribute(&auditor, 1), &mut rng()), Err(CeremonyError::NotEligible));

    let resolution = auditor.finish().unwrap().resolution;
    let unrelated = Resolution { action: ResolutionAction::Reshare, ..resolution.clone() };
    for (content, is_closed) in [(unrelated, false), (resolution, true)] {
        board.apply_operation(&Operation::Resolution(Approved { content, approvals: Default::default() }), &mut rng());
        assert_eq!(board.is_closed(), is_closed);
    }
}

#[test]
fn counts_only_the_new_console_key_after_a_replacement() {
    let mut board = Board::new(run_ceremony(&[1]));
    let bank = get_bank(2).0;
    let by_new_key = board.get_ceremony().contribute(bank, &derive_signing_key("successor console", bank), &mut rng());
    assert_eq!(
        board.get_ceremony().clone().append(by_new_key.clone(), &mut rng()),
        Err(CeremonyError::InvalidSignature)
    );

    let replacement = add_approvals(create_replacement(&create_committee(), bank, list_successor_keys(bank)));
    board.apply_operation(&Operation::Resolution(replacement.clone()), &mut rng());
    let by_old_key = contribute(board.get_ceremony(), 2);
    assert_eq!(post_contribution(&mut board, by_old_key), None);
    assert_eq!(post_contribution(&mut board, by_new_key), Some(BoardEvent::Extended));

    let founding = CommitteeChain::new(create_genesis_content().try_into().unwrap());
    let operation_hash = Operation::Resolution(replacement.clone()).compute_hash();
    let entry = LedgerEntry { sequence: Sequence(0), time_ms: 1, operation_hash };
    let first = Executor::new(founding.get_genesis().clone(), NoteFrontier::default()).get_state().checkpoint;
    let last = Checkpoint { time_ms: 1, entry_count: 1, ledger_root: entry.compute_hash(), ..first };
    let certificate = CommitCertificate { entry, path: Vec::new(), certified_checkpoint: certify_checkpoint(last) };
    let chain = founding.to_extended(&[CommitteeChange { resolution: replacement, certificate }.into()]).unwrap();
    for (committees, expected) in [(founding, Err(CeremonyError::InvalidSignature)), (chain, Ok(()))] {
        let mut auditor = run_ceremony(&[]);
        let contributions = board.get_ceremony().get_transcript().contributions.iter().cloned();
        let results = contributions.map(|contribution| auditor.append_recorded(contribution, &committees, &mut rng()));
        assert_eq!(Vec::from_iter(results), [Ok(()), expected]);
    }
}

#[test]
fn rejects_degenerate_parameters() {
    let mut ceremony = run_ceremony(&[1, 2, 3, 4, 5, 1, 2, 3, 4]);
    assert_eq!(ceremony.finish().err(), Some(CeremonyError::Incomplete(9)));
    ceremony.append(contribute(&ceremony, 5), &mut rng()).unwrap();
    let result = ceremony.finish().unwrap();
    assert!(ProvingKey::from_bytes(&result.proving_key, &result.circuit.proving_key_hash).is_ok());
    assert!(ProvingKey::from_bytes(&result.proving_key, &Digest::default()).is_err());

    let powers = Powers::new(32).contribute(&Digest::default(), &mut rng()).1;
    let mut key = CircuitKey::new(&powers, &create_system());
    assert!(ProvingKey::new(&create_system(), key.to_parameters()).is_err(), "gamma equals delta");
    key.delta_points = key.delta_points.scale(&Scalar::random(&mut rng()));
    let mut parameters = key.to_parameters();
    assert!(ProvingKey::new(&create_system(), parameters.clone()).is_ok());
    parameters.vk.alpha_g1 = G1Projective::identity().into();
    assert!(ProvingKey::new(&create_system(), parameters).is_err(), "alpha is the identity");
}

#[test]
fn ignores_the_messages_of_earlier_ceremonies() {
    let mut board = Board::new(run_ceremony(&[]));
    for circuit_version in [1, 2] {
        let contribution = contribute(&Ceremony::new(create_committee(), circuit_version, create_system()), 1);
        assert_eq!(
            board.get_ceremony().clone().append(contribution.clone(), &mut rng()),
            Err(CeremonyError::StaleParent)
        );
        // Without its first part, this message would be malformed.
        let oversized = Contribution { payload: vec![7; 3 << 19], ..contribution };
        let last_part = Message::Contribution(oversized).encode_parts(circuit_version).pop().unwrap();
        assert_eq!(board.apply_part(get_bank(1).0, &last_part, &mut rng()), None);
    }
    let contribution = contribute(board.get_ceremony(), 1);
    assert_eq!(post_contribution(&mut board, contribution), Some(BoardEvent::Extended));
}

#[test]
fn reads_a_transcript_of_the_first_format() {
    let contributions = run_ceremony(&[1, 2]).get_transcript().contributions.clone();
    let transcript = Transcript::from_bytes(&encode(&(1_u8, &contributions))).unwrap();
    assert_eq!((transcript.circuit_version, transcript.circuit_hash), (1, septet_proof::circuit::Circuit::FIRST.hash));
    assert_eq!(transcript.contributions, contributions);
}
