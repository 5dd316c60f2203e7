//! Prints the payment latency in simulated time, in which computation is free, with and without faults.
//!
//! The differences between the first rows give the number of one-way delays and of log syncs on the critical path.
//! Arguments select the rows whose names contain one of them.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use commonware_runtime::Clock as _;
use septet_bench::faulty::{FaultyLeader, LeaderFault};
use septet_crypto::BankId;
use septet_simulation::{
    Clients, Cluster, CrashKind, InitialState, create_batch, measure_latency, run_simulation, send_batch,
};

const PAYMENT_INTERVAL: Duration = Duration::from_millis(7);
/// Every bank leads at least once in this time.
const DURATION: Duration = Duration::from_secs(30);
const FAULT_START: Duration = Duration::from_millis(200);

/// What differs from 30 ms round trips, 1 ms syncs and seven honest banks.
#[derive(Clone, Copy, Debug)]
enum Condition {
    RoundTripMs(u64),
    SyncMs(u64),
    OneDistantBank,
    TwoSlowDisks,
    TwoWrongClocks,
    TwoPowerLosses,
    TwoLeaders(LeaderFault),
    /// Two origins send their batches to the current leader alone.
    TwoSelectiveSenders,
}

const CONDITIONS: [Condition; 14] = [
    Condition::RoundTripMs(0),
    Condition::RoundTripMs(30),
    Condition::RoundTripMs(60),
    Condition::SyncMs(6),
    Condition::OneDistantBank,
    Condition::TwoSlowDisks,
    Condition::TwoWrongClocks,
    Condition::TwoPowerLosses,
    Condition::TwoLeaders(LeaderFault::Silence),
    Condition::TwoLeaders(LeaderFault::Censorship),
    Condition::TwoLeaders(LeaderFault::FutureTime),
    Condition::TwoLeaders(LeaderFault::DelayedBatches(90)),
    Condition::TwoLeaders(LeaderFault::DelayedBatches(130)),
    Condition::TwoSelectiveSenders,
];

async fn send_selective_batches(cluster: &Cluster, clients: &Clients, origins: &[BankId]) {
    let end_time = cluster.context.current() + DURATION;
    for &origin in origins.iter().cycle().take_while(|_| cluster.context.current() < end_time) {
        let batch = create_batch(cluster, clients, origin, true).await;
        if let Some(leader) = cluster.get_leader().filter(|&leader| leader != origin) {
            send_batch(cluster, &batch, leader).await;
        }
        cluster.context.sleep(PAYMENT_INTERVAL).await;
    }
}

async fn apply_condition(cluster: &Cluster, clients: &Clients, condition: Condition, faulty_banks: &[BankId]) {
    match condition {
        Condition::RoundTripMs(round_trip_ms) => cluster.set_round_trip(Duration::from_millis(round_trip_ms)),
        Condition::SyncMs(sync_ms) => cluster.set_sync_duration(&BankId::ALL, Duration::from_millis(sync_ms)),
        Condition::OneDistantBank => cluster.set_added_round_trip(faulty_banks[0], Duration::from_millis(60)),
        Condition::TwoSlowDisks => cluster.set_sync_duration(faulty_banks, Duration::from_millis(100)),
        Condition::TwoWrongClocks => {
            cluster.set_clock_offset(faulty_banks[0], 60_000);
            cluster.set_clock_offset(faulty_banks[1], -60_000);
        }
        Condition::TwoPowerLosses => cluster.crash_banks(faulty_banks, CrashKind::PowerLoss),
        Condition::TwoLeaders(fault) => {
            faulty_banks.iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(FaultyLeader::from(fault))))
        }
        Condition::TwoSelectiveSenders => send_selective_batches(cluster, clients, faulty_banks).await,
    }
}

/// Returns one row. The faults begin under load, at the leader and the next one. Payments enter at the five other banks.
fn measure_condition(condition: Condition) -> Result<String> {
    let mut row = String::new();
    run_simulation(0, InitialState::KeyGenerated, async |cluster, clients| {
        cluster.wait_until_ready(&BankId::ALL).await?;
        clients.settle_payment().await?;
        let banks = cluster.wait_for_next_term().await?;
        clients.select_banks(&banks[2..]);
        let first_view_count = cluster.count_voted_views(banks[6]);
        let start_fault = async {
            cluster.context.sleep(FAULT_START).await;
            apply_condition(cluster, clients, condition, &banks[..2]).await;
        };
        let summary = futures::join!(measure_latency(clients, PAYMENT_INTERVAL, DURATION), start_fault).0?;
        let view_rate = (cluster.count_voted_views(banks[6]) - first_view_count) as u64 / DURATION.as_secs();
        let [p50, p99, max, gap] =
            [summary.p50, summary.p99, summary.max, summary.max_commit_gap].map(|time| time.as_millis());
        row = format!("{condition:?} | {p50} | {p99} | {max} | {gap} | {view_rate}");
        Ok(())
    })?;
    Ok(row)
}

fn main() -> Result<()> {
    let filters: Vec<_> = std::env::args().skip(1).collect();
    let is_selected = |condition: &Condition| {
        filters.is_empty() || filters.iter().any(|filter| format!("{condition:?}").contains(filter))
    };
    let start_thread = |condition| std::thread::spawn(move || measure_condition(condition));
    let threads: Vec<_> = CONDITIONS.into_iter().filter(is_selected).map(start_thread).collect();
    println!("condition | p50 ms | p99 ms | max ms | longest commit gap ms | views/s");
    for thread in threads {
        println!("{}", thread.join().expect("a simulation panicked")?);
    }
    Ok(())
}
