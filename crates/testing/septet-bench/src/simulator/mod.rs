//! Groth16's zero-knowledge simulator over a throwaway setup.
//!
//! A proof `(A, B, C)` is valid if `e(A, B) = e(alpha, beta) * e(inputs, gamma) * e(C, delta)`. Whoever knows the
//! trapdoor picks uniform `A = a*G` and `B = b*H` and solves for the logarithm of `C`. The result has the distribution
//! of a real proof, but it can prove a false statement, so it shows speed and never soundness.

mod payment;

pub use payment::{AccountPayment, Draft, PaymentDrafter, ProvingCircuit, Roots};

use crate::random::derive_rng;
use blstrs::{G1Affine, G2Affine};
use ff::Field;
use group::CurveAffine;
use rand::Rng;
use septet_crypto::Scalar;
use septet_curve::{BackendKind, FixedBaseMultiplier, get_g1_arithmetic, get_g2_arithmetic};
use septet_devnet::TestParameters;
use septet_proof::{CIRCUIT_VERSION, Instance, Proof, ProvingKey, Trapdoor, circuit::Circuit};
use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

const G1_SIZE: usize = 48;
/// Most cores that a modelled wallet proves on.
const WALLET_CORE_COUNT: usize = 8;

/// The trapdoor is public, so that every machine of a benchmark derives the same parameters.
static TRAPDOOR: LazyLock<Trapdoor> = LazyLock::new(|| Trapdoor::generate(&mut derive_rng(0, "trapdoor", 0)));

/// The proof parameters of every benchmark network, and of the tests' networks.
pub static TEST_PARAMETERS: LazyLock<TestParameters> =
    LazyLock::new(|| TestParameters::from_keys(Circuit::INITIAL, generate_proving_key));

/// [`TEST_PARAMETERS`] and the first circuit, for a ledger that starts before rule version 4.
pub static PARAMETERS_WITH_FIRST_CIRCUIT: LazyLock<TestParameters> = LazyLock::new(|| {
    TestParameters::from_keys(&[&[(CIRCUIT_VERSION, Circuit::FIRST)], Circuit::INITIAL].concat(), generate_proving_key)
});

/// The key of the first circuit.
pub static PROVING_KEY: LazyLock<ProvingKey> = LazyLock::new(|| generate_proving_key(Circuit::FIRST, CIRCUIT_VERSION));

/// Returns the parameters for which the simulator of `circuit` proves under `circuit_version`, a factor of their delta.
pub fn generate_proving_key(circuit: Circuit, circuit_version: u8) -> ProvingKey {
    let delta = TRAPDOOR.delta * Scalar::from(u64::from(circuit_version));
    septet_proof::generate_circuit_test_parameters(&(circuit.synthesize_system)(), &Trapdoor { delta, ..*TRAPDOOR })
}

/// The simulator of the first circuit.
pub static SIMULATOR: LazyLock<ProofSimulator> = LazyLock::new(|| ProofSimulator::new(Circuit::FIRST, &TRAPDOOR));
/// The simulator of the account circuit.
pub static ACCOUNT_SIMULATOR: LazyLock<ProofSimulator> =
    LazyLock::new(|| ProofSimulator::new(Circuit::ACCOUNT, &TRAPDOOR));
/// The simulator of the sweep circuit.
pub static SWEEP_SIMULATOR: LazyLock<ProofSimulator> = LazyLock::new(|| ProofSimulator::new(Circuit::SWEEP, &TRAPDOOR));

/// The median time of three real proofs of an account operation on this machine, on at most eight cores.
pub static PROVING_TIME: LazyLock<Duration> = LazyLock::new(|| {
    let thread_count = rayon::current_num_threads().min(WALLET_CORE_COUNT);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().expect("threads can be created");
    let (key, mut rng) = (&generate_proving_key(Circuit::ACCOUNT, CIRCUIT_VERSION), derive_rng(0, "proving time", 0));
    let mut durations = [(); 3].map(|()| {
        let (inputs, witness) = septet_proof::generate_sample_account_operation(&mut rng);
        let start = Instant::now();
        pool.install(|| septet_proof::prove(key, &inputs, &witness, &mut rng)).expect("the sample witness is valid");
        start.elapsed()
    });
    durations.sort();
    durations[1]
});

/// The part of a simulated proof that depends on neither the statement nor the circuit.
#[derive(Clone)]
pub struct PartialProof {
    a_and_b: [u8; Proof::SIZE - G1_SIZE],
    /// The logarithm of `C` without the terms of the constant and of the public inputs.
    c_offset: Scalar,
}

/// Creates valid proofs without witnesses.
pub struct ProofSimulator {
    g1_table: Box<dyn FixedBaseMultiplier<G1Affine>>,
    g2_table: Box<dyn FixedBaseMultiplier<G2Affine>>,
    inverse_delta: Scalar,
    constant_term: Scalar,
    input_weights: Vec<Scalar>,
}

impl ProofSimulator {
    fn new(circuit: Circuit, trapdoor: &Trapdoor) -> Self {
        let system = (circuit.synthesize_system)();
        let [u, v, w] = septet_proof::evaluate_polynomials(&system, trapdoor.tau);
        let inverse_delta = trapdoor.delta.invert().expect("delta is not zero");
        let get_weight =
            |index: usize| (trapdoor.beta * u[index] + trapdoor.alpha * v[index] + w[index]) * inverse_delta;
        Self {
            g1_table: get_g1_arithmetic(BackendKind::detect()).prepare_base(G1Affine::generator()),
            g2_table: get_g2_arithmetic(BackendKind::detect()).prepare_base(G2Affine::generator()),
            inverse_delta,
            constant_term: trapdoor.alpha * trapdoor.beta * inverse_delta + get_weight(0),
            input_weights: (1..system.input_variable_count).map(get_weight).collect(),
        }
    }

    /// Chooses `A` and `B` of `count` proofs.
    pub fn start_proofs(&self, count: usize, rng: &mut impl Rng) -> Vec<PartialProof> {
        let [a, b]: [Vec<_>; 2] = [(); 2].map(|()| (0..count).map(|_| Scalar::random(&mut *rng)).collect());
        let (a_points, b_points) = (self.g1_table.multiply_all(&a), self.g2_table.multiply_all(&b));
        let start_proof = |index: usize| {
            let mut a_and_b = [0; Proof::SIZE - G1_SIZE];
            a_and_b[..G1_SIZE].copy_from_slice(&a_points[index].to_compressed());
            a_and_b[G1_SIZE..].copy_from_slice(&b_points[index].to_compressed());
            PartialProof { a_and_b, c_offset: a[index] * b[index] * self.inverse_delta }
        };
        (0..count).map(start_proof).collect()
    }

    /// Solves each proof's `C` for its statement, with one fixed-base multiplication.
    pub fn finish_proofs<I: Instance>(&self, circuit_version: u8, statements: &[(&PartialProof, I)]) -> Vec<Proof> {
        assert_eq!(I::COUNT, self.input_weights.len(), "the statements are of another circuit");
        let version_inverse = (circuit_version != 1)
            .then(|| Scalar::from(u64::from(circuit_version)).invert().expect("circuit_version is not zero"));
        let solve_logarithm = |(partial, inputs): &(&PartialProof, I)| {
            let terms = inputs.list_scalars().into_iter().zip(&self.input_weights);
            let logarithm = terms
                .fold(partial.c_offset - self.constant_term, |logarithm, (input, weight)| logarithm - input * weight);
            version_inverse.map_or(logarithm, |inverse| logarithm * inverse)
        };
        let c_points = self.g1_table.multiply_all(&statements.iter().map(solve_logarithm).collect::<Vec<_>>());
        let proofs = statements.iter().zip(c_points).map(|((partial, _), c_point)| {
            let mut bytes = [0; Proof::SIZE];
            let (a_and_b, c) = bytes.split_at_mut(partial.a_and_b.len());
            a_and_b.copy_from_slice(&partial.a_and_b);
            c.copy_from_slice(&c_point.to_compressed());
            Proof(bytes)
        });
        proofs.collect()
    }
}
