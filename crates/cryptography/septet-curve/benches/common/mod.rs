//! Timing for the benchmarks of this crate.

use std::{hint::black_box, time::Duration};

use cpu_time::ProcessTime;

const MIN_RUN_COUNT: usize = 3;
const MIN_TOTAL_TIME: Duration = Duration::from_millis(200);

/// Returns the lowest CPU time, in seconds and summed over threads, of several runs of `operation`.
pub fn measure_seconds<R>(mut operation: impl FnMut() -> R) -> f64 {
    let (mut lowest, mut run_count) = (Duration::MAX, 0);
    let first_start = ProcessTime::now();
    while run_count < MIN_RUN_COUNT || first_start.elapsed() < MIN_TOTAL_TIME {
        let start = ProcessTime::now();
        black_box(operation());
        lowest = lowest.min(start.elapsed());
        run_count += 1;
    }
    lowest.as_secs_f64()
}
