//! A few seeds of the random scenario. `cargo run --release -p septet-simulation` runs 2,000.

use septet_simulation::run_random_scenario;

fn run_seeds(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        run_random_scenario(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn generates_key_under_random_faults() {
    run_seeds(0..1);
}

#[test]
fn settles_payments_under_random_faults() {
    run_seeds(1..6);
}

#[test]
fn repeats_run_from_seed() {
    let [first, repeated, other] = [6, 6, 7].map(|seed| run_random_scenario(seed).unwrap());
    assert_eq!(first, repeated);
    assert_ne!(first.fingerprint, other.fingerprint);
}

#[test]
#[should_panic(expected = "accused the honest bank")]
fn known_issue_blames_no_bank_for_a_chunk_of_a_former_epoch() {
    run_seeds(617..618);
}
