//! Account operations and sweeps for code that verifies no proof.

use crate::{TestLedger, create_payment_body, derive_element, sign_month_dealing};
use rand::SeedableRng as _;
use septet_crypto::{BankId, Digest, Month, NoteCommitment, Nullifier, QUORUM, Scalar, TracingTag, hash_value};
use septet_escrow::Dealing;
use septet_ledger::{
    AccountBody, AccountKind, CircuitParameters, Operation, ResolutionAction, STATE_CIPHERTEXT_SIZE, StateCiphertext,
    SweepBody, TransitionHeader, execution::LedgerState,
};
use septet_proof::{
    AccountInputs, Instance as _, SweepInputs, TransitionInputs, Trapdoor,
    circuit::{ConstraintSystem, LinearCombination},
    generate_circuit_test_parameters,
};

/// The version that [`add_account_circuits`] gives the account circuit.
pub const ACCOUNT_VERSION: u8 = 2;
/// The same for the sweep circuit.
pub const SWEEP_VERSION: u8 = 3;

/// Returns a tiny circuit with `input_count` public inputs, and its hash.
pub fn create_test_circuit(circuit_version: u8, input_count: usize) -> (CircuitParameters, Digest) {
    let create_row = |variable| [(); 3].map(|()| LinearCombination(vec![(variable, Scalar::from(1))]));
    let (input_variable_count, variable_count) = (input_count + 1, input_count + 2);
    let rows = (0..variable_count).map(create_row).collect();
    let system = ConstraintSystem { input_variable_count, variable_count, rows };
    let trapdoor = Trapdoor::generate(&mut rand_chacha::ChaCha20Rng::seed_from_u64(circuit_version.into()));
    let (circuit, _) = CircuitParameters::encode_proving_key(&generate_circuit_test_parameters(&system, &trapdoor));
    (CircuitParameters { circuit_version, ..circuit }, system.compute_hash())
}

/// Commits the opening of a ceremony for [`create_test_circuit`], and returns the resolution that adds the circuit.
pub fn open_test_ceremony(ledger: &mut impl TestLedger, circuit_version: u8, input_count: usize) -> Operation {
    let (circuit, circuit_hash) = create_test_circuit(circuit_version, input_count);
    ledger.assert_accepted(&ledger.create_resolution(ResolutionAction::OpenCeremony { circuit_version, circuit_hash }));
    ledger.create_resolution(ResolutionAction::AddCircuit { circuit, transcript_hash: Digest::default() })
}

pub fn add_account_circuits(ledger: &mut impl TestLedger) {
    for (version, input_count) in [(ACCOUNT_VERSION, AccountInputs::COUNT), (SWEEP_VERSION, SweepInputs::COUNT)] {
        let addition = open_test_ceremony(ledger, version, input_count);
        ledger.assert_accepted(&addition);
    }
}

/// Commits five dealings for the month whose key is due. The key applies from the next anchor of that month.
pub fn generate_month_key(ledger: &mut impl TestLedger) {
    for &dealer in &BankId::ALL[..QUORUM] {
        let LedgerState { extension, keys, checkpoint, .. } = ledger.get_state();
        let (month, open) = extension.month_keys.find_open_sharing(keys, checkpoint.time_ms).unwrap();
        let context = open.generation.get_context();
        let mut rng = rand_chacha::ChaCha20Rng::from_seed(hash_value("test/month-dealing", &(month, dealer)).0);
        let dealing = Dealing::generate(context, dealer, None, &mut rng).unwrap().to_bytes();
        ledger.assert_accepted(&sign_month_dealing(&checkpoint.ledger_id, dealer, (context.epoch, month), dealing));
    }
}

fn create_header(state: &LedgerState, circuit_version: u8) -> TransitionHeader {
    let (ledger_id, anchor) = (state.checkpoint.ledger_id, state.checkpoint.anchor);
    let month = state.find_month_key(anchor.time_ms).map_or(Month(0), |(month, _)| month);
    TransitionHeader { ledger_id, circuit_version, anchor_time_ms: anchor.time_ms, anchor: anchor.root, month }
}

fn create_transition<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
    state: &LedgerState,
    index: u64,
) -> TransitionInputs<NOTE_COUNT, ELEMENT_COUNT> {
    let derive_input = |domain, input: usize| derive_element(domain, 16 * index + input as u64);
    TransitionInputs {
        state_nullifier: Nullifier(derive_element("test/state-nullifier", index)),
        state_commitment: NoteCommitment(derive_element("test/state", index)),
        tracing_tag: TracingTag(derive_element("test/tracing-tag", index)),
        ephemeral_key: state.parameters.escrow_key.unwrap(),
        balance_ciphertext: derive_element("test/balance", index),
        note_nullifiers: std::array::from_fn(|input| Nullifier(derive_input("test/note-nullifier", input))),
        position_ciphertext: std::array::from_fn(|element| derive_input("test/positions", element)),
    }
}

/// Returns a private operation that `state` accepts. Different indexes give different nullifiers and tags.
pub fn create_account_body(state: &LedgerState, index: u64) -> AccountBody {
    AccountBody {
        header: create_header(state, ACCOUNT_VERSION),
        transition: create_transition(state, index),
        state_ciphertext: StateCiphertext([index as u8; STATE_CIPHERTEXT_SIZE]),
        id_nullifier: Nullifier(derive_element("test/id-nullifier", index)),
        output: create_payment_body(state, index).outputs[1],
        escrow_ciphertext: [index.into(); 3],
        kind: AccountKind::Private { freeze_root: state.checkpoint.freeze_root, withdrawal: None },
    }
}

/// Returns a sweep that `state` accepts. It conflicts with the account operation that has the same `index`.
pub fn create_sweep_body(state: &LedgerState, index: u64) -> SweepBody {
    SweepBody {
        header: create_header(state, SWEEP_VERSION),
        transition: create_transition(state, index),
        state_ciphertext: StateCiphertext([index as u8; STATE_CIPHERTEXT_SIZE]),
    }
}
