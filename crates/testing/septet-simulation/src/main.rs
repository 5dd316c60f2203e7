//! Runs many seeds of the random scenario in parallel.

use std::{num::NonZeroUsize, process::ExitCode, time::Duration};

use anyhow::{Result, anyhow};
use clap::Parser;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use septet_simulation::{RunSummary, run_random_scenario};

/// Simulate seven banks under random faults and check safety and liveness.
///
/// To see the steps of a failing seed: RUST_LOG=info septet-simulation --first-seed SEED --seed-count 1
#[derive(Parser)]
struct Options {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Number of consecutive seeds
    #[arg(long, default_value_t = 2_000)]
    seed_count: u64,
    /// Number of seeds that run at once [default: the number of cores]
    #[arg(long)]
    thread_count: Option<NonZeroUsize>,
}

fn run_seed(seed: u64) -> Result<RunSummary> {
    std::panic::catch_unwind(|| run_random_scenario(seed)).unwrap_or_else(|_| Err(anyhow!("a task panicked")))
}

fn main() -> Result<ExitCode> {
    let Options { first_seed, seed_count, thread_count } = Options::parse();
    tracing_subscriber::fmt().without_time().with_env_filter(tracing_subscriber::EnvFilter::from_default_env()).init();
    let thread_count = thread_count.map_or_else(std::thread::available_parallelism, Ok)?;
    let seeds = Mutex::new(first_seed..first_seed.saturating_add(seed_count));
    let (summaries, progress) = (Mutex::new(Vec::new()), ProgressBar::new(seed_count));
    // Plain threads, because the simulated processes wait on the rayon pool.
    let run_seeds = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            match run_seed(seed) {
                Ok(summary) => summaries.lock().push(summary),
                Err(error) => progress.suspend(|| println!("seed {seed}: {error:#}")),
            }
            progress.inc(1);
        }
    };
    std::thread::scope(|scope| (0..thread_count.get()).for_each(|_| drop(scope.spawn(run_seeds))));
    progress.finish_and_clear();

    let summaries = summaries.into_inner();
    let duration: Duration = summaries.iter().map(|summary| summary.duration).sum();
    let operation_count: usize = summaries.iter().map(|summary| summary.operation_count).sum();
    println!(
        "{} of {seed_count} seeds passed, with {operation_count} operations in {} simulated seconds",
        summaries.len(),
        duration.as_secs()
    );
    Ok(if summaries.len() as u64 == seed_count { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
