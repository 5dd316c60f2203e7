//! Microseconds of CPU time per proof for batch verification, decoding included, beside `groth16::batch` over `blstrs`.
//!
//! The verifiers run alternately, and each figure is the median round: on a shared machine, a minimum would favor the
//! shortest runs. Numeric arguments replace the default batch sizes.

mod common;
#[path = "../tests/common/mod.rs"]
mod simulator;

use std::time::Duration;

use blstrs::{Bls12, Scalar};
use common::measure_seconds;
use cpu_time::ProcessTime;
use ff::Field;
use groth16::batch::{PreparedBatchVerifyingKey, Verifier};
use rand::{SeedableRng, rngs::StdRng, seq::index};
use septet_curve::{BackendKind, BatchItem, BatchVerifier};
use simulator::{OwnedItem, Simulator, borrow_items};

const DEFAULT_BATCH_SIZES: [usize; 7] = [1, 4, 16, 29, 64, 256, 1024];
const ROUND_COUNT: usize = 9;
const MIN_ROUND_TIME: Duration = Duration::from_millis(50);
const SEARCH_ITEM_COUNT: usize = 512;

fn verify_with_library(key: &PreparedBatchVerifyingKey<Bls12>, items: &[BatchItem], rng: &mut StdRng) -> bool {
    let mut verifier = Verifier::new();
    for item in items {
        verifier.queue((groth16::Proof::read(&item.proof[..]).unwrap(), item.inputs.to_vec()));
    }
    verifier.verify_prepared(rng, key).is_ok()
}

/// Returns the mean CPU seconds of `verify` over one round.
fn measure_mean(mut verify: impl FnMut() -> bool) -> f64 {
    let (start, mut run_count) = (ProcessTime::now(), 0);
    while start.elapsed() < MIN_ROUND_TIME {
        assert!(verify());
        run_count += 1;
    }
    start.elapsed().as_secs_f64() / f64::from(run_count)
}

fn print_time(name: &str, seconds: f64, item_count: usize) {
    print!("  {name} {:>7.1} us", seconds * 1e6 / item_count as f64);
}

/// Prints the times of another bank's batch, without hints and with them.
fn print_relayed_times(verifiers: &[(String, BatchVerifier)], items: &[BatchItem], rng: &mut StdRng) {
    print!("relayed, batch {:>3}:", items.len());
    for (name, verifier) in verifiers {
        let hints: Vec<_> = verifier.verify_each_item(items, rng).into_iter().flatten().collect();
        for (label, hints) in [("no hints", Vec::new()), ("hints", hints.iter().collect())] {
            let measure_round = |_| measure_mean(|| verifier.verify_relayed_batch(items, &hints, rng));
            let mut samples: Vec<_> = (0..ROUND_COUNT).map(measure_round).collect();
            samples.sort_by(f64::total_cmp);
            print_time(&format!("{name}, {label}"), samples[ROUND_COUNT / 2], items.len());
        }
    }
    println!();
}

fn print_search(verifiers: &[(String, BatchVerifier)], mut items: Vec<OwnedItem>, percent: usize, rng: &mut StdRng) {
    let invalid_count = items.len() * percent / 100;
    for index in index::sample(rng, items.len(), invalid_count) {
        items[index].inputs[0] += Scalar::ONE;
    }
    let items = borrow_items(&items);
    for batch_size in [16, 128] {
        print!("search, {percent:>3}% invalid, batch {batch_size:>4}:");
        for (name, verifier) in verifiers {
            let seconds = measure_seconds(|| {
                let counts = items.chunks(batch_size).map(|batch| verifier.find_invalid_items(batch, rng).len());
                assert_eq!(counts.sum::<usize>(), invalid_count);
            });
            print_time(name, seconds, items.len());
        }
        println!();
    }
}

fn main() {
    let requested_sizes: Vec<usize> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    let batch_sizes = if requested_sizes.is_empty() { &DEFAULT_BATCH_SIZES[..] } else { &requested_sizes };
    let mut rng = StdRng::seed_from_u64(1);
    let simulator = Simulator::generate(&mut rng);
    let library_key = PreparedBatchVerifyingKey::from(&simulator.key);
    let prepare = |&kind: &BackendKind| (kind.to_string(), BatchVerifier::new(kind, &simulator.key));
    let verifiers: Vec<_> = BackendKind::list_supported().iter().map(prepare).collect();

    for &batch_size in batch_sizes {
        let items = simulator.simulate_items(batch_size, &mut rng);
        let items = borrow_items(&items);
        print!("verify, batch {batch_size:>4}:");
        let mut samples = vec![Vec::new(); 1 + verifiers.len()];
        for _ in 0..ROUND_COUNT {
            samples[0].push(measure_mean(|| verify_with_library(&library_key, &items, &mut rng)));
            for ((_, verifier), samples) in verifiers.iter().zip(&mut samples[1..]) {
                samples.push(measure_mean(|| verifier.verify_batch(&items, &mut rng)));
            }
        }
        samples.iter_mut().for_each(|samples| samples.sort_by(f64::total_cmp));
        let library_seconds = samples[0][ROUND_COUNT / 2];
        print_time("groth16::batch", library_seconds, batch_size);
        for ((name, _), samples) in verifiers.iter().zip(&samples[1..]) {
            print_time(name, samples[ROUND_COUNT / 2], batch_size);
            print!(" ({:.2}x)", library_seconds / samples[ROUND_COUNT / 2]);
        }
        println!();
        print_relayed_times(&verifiers, &items, &mut rng);
    }
    if requested_sizes.is_empty() {
        for percent in [1, 10, 50, 100] {
            print_search(&verifiers, simulator.simulate_items(SEARCH_ITEM_COUNT, &mut rng), percent, &mut rng);
        }
        for kind in BackendKind::list_supported() {
            println!("key preparation: {kind} {:.1} ms", measure_seconds(|| prepare(kind)) * 1e3);
        }
    }
}
