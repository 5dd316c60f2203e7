//! Seven simulated banks under chosen and random faults. Every test ends with the checks of `run_simulation`.
//!
//! Durations are simulated, so the limits in these tests do not depend on the machine.

mod abandoned_certificates;
mod archived_snapshots;
mod byzantine;
mod clocks;
mod committees;
mod duplicates;
mod holds;
mod leaders;
mod ledger_copies;
mod lost_batches;
mod optimistic_votes;
mod proposed_batches;
mod random;
mod restart;
mod restart_roots;
mod selective_senders;
mod slow_links;
mod snapshots;
mod speculation;
mod stale_batches;
mod stalls;
mod timing;
mod worker_failover;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use septet_crypto::BankId;
use septet_simulation::{Clients, Cluster, InitialState, run_simulation};

const BANKS: [BankId; 7] = BankId::ALL;

/// Runs `scenario` once all banks are ready.
fn run_scenario(seed: u64, scenario: impl AsyncFnOnce(&Arc<Cluster>, &Arc<Clients>) -> Result<()>) {
    _ = tracing_subscriber::fmt()
        .without_time()
        .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
        .try_init();
    let result = run_simulation(seed, InitialState::KeyGenerated, async |cluster, clients| {
        cluster.wait_until_ready(&BANKS).await?;
        clients.settle_payment().await?;
        scenario(cluster, clients).await
    });
    result.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
}

/// Runs `scenario` for as many seeds as the environment `variable` says, or else for `default_count`, on up to 16 threads.
fn run_seeds(
    variable: &str,
    default_count: u64,
    scenario: impl AsyncFn(&Arc<Cluster>, &Arc<Clients>, u64) -> Result<()> + Sync,
) {
    const THREAD_COUNT: u64 = 16;
    let seed_count = std::env::var(variable).map_or(default_count, |count| count.parse().unwrap());
    let run_from = |first_seed| {
        for seed in (first_seed..seed_count).step_by(THREAD_COUNT as usize) {
            run_scenario(seed, async |cluster, clients| scenario(cluster, clients, seed).await);
        }
    };
    std::thread::scope(|scope| {
        (0..THREAD_COUNT.min(seed_count)).for_each(|first_seed| _ = scope.spawn(move || run_from(first_seed)));
    });
}

/// Makes `count` payments in sequence and returns the highest latency.
async fn settle_payments(clients: &Clients, count: usize) -> Result<Duration> {
    let mut max_latency = Duration::ZERO;
    for _ in 0..count {
        max_latency = max_latency.max(clients.settle_payment().await?);
    }
    Ok(max_latency)
}

/// Prints `duration`, so that `--nocapture` shows the figures of the documentation, and checks it.
#[track_caller]
fn assert_within(description: &str, duration: Duration, limit_ms: u64) {
    println!("{description}: {} ms", duration.as_millis());
    assert!(
        duration <= Duration::from_millis(limit_ms),
        "{description} is {duration:?}, expected at most {limit_ms} ms"
    );
}
