//! The time to create one proof of each circuit, witness generation included, beside `bellman` over `blstrs`.
//!
//! `RAYON_NUM_THREADS` sets the number of threads, and `SEPTET_ARITHMETIC_BACKEND` selects the backend.

#[path = "../../septet-curve/benches/common/mod.rs"]
mod common;

use cpu_time::ProcessTime;
use septet_crypto::{FieldElement, poseidon};
use septet_curve::BackendKind;
use septet_proof::circuit::{BellmanCircuit, Relation, synthesize_assignment};
use septet_proof::{
    Proof, ProvingKey, Trapdoor, generate_circuit_test_parameters, generate_sample_account_operation,
    generate_sample_payment, generate_sample_sweep, prove, verify_batch,
};
use std::hint::black_box;
use std::time::{Duration, Instant};

/// Prints the lowest CPU time and the lowest wall time of several runs.
fn print_times<R>(label: &str, mut operation: impl FnMut() -> R) {
    let mut wall_time = Duration::MAX;
    let cpu_seconds = common::measure_seconds(|| {
        let start = Instant::now();
        let result = operation();
        wall_time = wall_time.min(start.elapsed());
        result
    });
    println!("{label:<36} CPU {:>8.1} ms  wall {:>8.1} ms", cpu_seconds * 1e3, wall_time.as_secs_f64() * 1e3);
}

/// Prints the times of one circuit, and returns a function that creates one more proof.
fn measure_circuit<W: Relation<Inputs: Clone>>(name: &str, (inputs, witness): (W::Inputs, W)) -> impl Fn() -> Proof {
    let rng = &mut rand::rng();
    let system = (W::CIRCUIT.synthesize_system)();
    let key = generate_circuit_test_parameters(&system, &Trapdoor::generate(rng));
    let key_bytes = key.to_bytes();
    let key_hash = ProvingKey::hash_bytes(&key_bytes);
    println!("{name}: {} constraints, {} bytes of proving key", system.rows.len(), key_bytes.len());
    let mut proofs = Vec::new();

    print_times("load the proving key", || ProvingKey::from_bytes(&key_bytes, &key_hash).unwrap());
    print_times("generate the witness", || synthesize_assignment(&inputs, &witness).unwrap());
    print_times("prove", || proofs.push(prove(&key, &inputs, &witness, rng).unwrap()));
    print_times("prove with bellman", || {
        let assignment = synthesize_assignment(&inputs, &witness).unwrap();
        let circuit = BellmanCircuit { system: &system, variables: &assignment.variables };
        proofs.push(Proof::from(groth16::create_random_proof(circuit, key.parameters(), rng).unwrap()));
    });
    let items: Vec<_> = proofs.into_iter().map(|proof| (inputs.clone(), proof)).collect();
    assert!(verify_batch(key.verifying_key(), &items, rng));
    move || prove(&key, &inputs, &witness, &mut rand::rng()).unwrap()
}

/// Runs `provers` alternately, so that a change of load affects all alike, and prints each one's median CPU time and the
/// median of its ratio to the first.
fn compare_provers(provers: [(&str, &dyn Fn() -> Proof); 3]) {
    let measure_round = |_| {
        provers.map(|(_, create_proof)| {
            let start = ProcessTime::now();
            black_box(create_proof());
            start.elapsed().as_secs_f64()
        })
    };
    let rounds: [_; 15] = std::array::from_fn(measure_round);
    let find_median = |mut values: [f64; 15]| *values.select_nth_unstable_by(7, f64::total_cmp).1;
    for (index, (name, _)) in provers.iter().enumerate() {
        let seconds = find_median(rounds.map(|round| round[index]));
        let ratio = find_median(rounds.map(|round| round[index] / round[0]));
        println!("alternating, {name:<23} CPU {:>8.1} ms  ratio {ratio:.2}", seconds * 1e3);
    }
}

fn main() {
    println!("backend {}, {} threads", BackendKind::detect(), rayon::current_num_threads());
    let first = measure_circuit("first circuit", generate_sample_payment(&mut rand::rng()));
    let account = measure_circuit("account operation", generate_sample_account_operation(&mut rand::rng()));
    let sweep = measure_circuit("sweep", generate_sample_sweep(&mut rand::rng()));
    compare_provers([("first circuit", &first), ("account operation", &account), ("sweep", &sweep)]);

    let (domain, nodes) = (poseidon::Domain::NoteNode, [[FieldElement::from(1); 4]; 1_000]);
    print_times("hash 1,000 tree nodes", || poseidon::hash_many(domain, &nodes));
    print_times("hash 1,000 tree nodes one by one", || nodes.map(|node| poseidon::hash(domain, &node)));
}
