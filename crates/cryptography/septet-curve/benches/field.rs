//! Nanoseconds per element for each field operation and backend. The portable backend is `blst` itself.

mod common;

use std::hint::black_box;

use septet_simd::{Backend, BackendKind, Lanes, Quadratic, dispatch, fuse};

const ITERATION_COUNT: usize = 2_000;

/// Applies `operation` repeatedly to each of `CHAIN_COUNT` independent values.
fn measure_chains<F: Lanes, const CHAIN_COUNT: usize>(operation: impl Fn(&F) -> F) -> f64 {
    let mut values = [F::one().scale(3); CHAIN_COUNT];
    let seconds = common::measure_seconds(|| {
        for _ in 0..ITERATION_COUNT {
            black_box(&mut values).iter_mut().for_each(|value| *value = operation(value));
        }
    });
    seconds * 1e9 / (ITERATION_COUNT * CHAIN_COUNT * F::LANE_COUNT) as f64
}

fn print_operation<F: Lanes>(label: &str, operation: impl Fn(&F) -> F) {
    let (dependent, independent) = (measure_chains::<F, 1>(&operation), measure_chains::<F, 4>(&operation));
    println!("{label:<32} {dependent:>10.2} {independent:>12.2}");
}

fn print_field<F: Lanes>(label: &str) {
    let factor = black_box(F::one().scale(5));
    print_operation(&format!("{label} multiply"), |value: &F| fuse!(F, *value * factor));
    print_operation(&format!("{label} square"), |value: &F| fuse!(F, value.square()));
    let factor = factor.to_factor();
    print_operation(&format!("{label} sum of 3 products"), |value: &F| {
        fuse!(F, F::sum_products(&[[&value.to_factor(), &factor]; 3]))
    });
}

fn main() {
    println!("{:<32} {:>10} {:>12}", "ns per element", "dependent", "independent");
    for &kind in BackendKind::list_supported() {
        dispatch!(kind, B => {
            print_field::<<B as Backend>::Fp>(&format!("{kind} Fp"));
            print_field::<Quadratic<<B as Backend>::Fp>>(&format!("{kind} Fp2"));
            print_field::<<B as Backend>::Fr>(&format!("{kind} Fr"));
        });
    }
}
