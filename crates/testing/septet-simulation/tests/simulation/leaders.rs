//! Leaders that fail, delay batches or propose invalid blocks.

use std::{sync::Arc, time::Duration};

use commonware_runtime::Clock as _;
use septet_bench::faulty::{FaultyLeader, LeaderFault};
use septet_simulation::{CrashKind, measure_latency};

use crate::{assert_within, run_scenario, settle_payments};

const PAYMENT_INTERVAL: Duration = Duration::from_millis(25);

/// The limits of the other tests hold for two failed leaders, so the start must not add a third.
#[test]
fn starts_without_a_suspended_leader() {
    run_scenario(0, async |cluster, _| {
        cluster.wait_for_next_term().await?;
        assert_eq!(cluster.list_suspended_banks(), []);
        Ok(())
    });
}

#[test]
fn suspends_two_faulty_leaders() {
    use LeaderFault::*;
    for fault in [Silence, Censorship, DelayedBatches(250), FutureTime, PastTime, RepeatedBatch, ForgedBatch] {
        run_scenario(0, async |cluster, clients| {
            let banks = cluster.wait_for_next_term().await?;
            banks[..2].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(FaultyLeader::from(fault))));
            clients.select_banks(&banks[2..]);
            let summary = measure_latency(clients, PAYMENT_INTERVAL, Duration::from_secs(1)).await?;
            assert_within(&format!("latency with leader fault {fault:?}"), summary.max, 600);
            assert_eq!(cluster.list_suspended_banks(), banks[..2], "{fault:?}");

            let block_time = Duration::from_millis(cluster.get_status(banks[2]).await.unwrap().certified_time_ms);
            assert!(std::time::UNIX_EPOCH + block_time <= cluster.context.current());
            let expected_count = if matches!(fault, PastTime | RepeatedBatch | ForgedBatch) { 2 } else { 0 };
            assert_eq!(cluster.list_accused_banks().len(), expected_count, "{fault:?}");
            Ok(())
        });
    }
}

#[test]
fn skips_suspended_leaders_without_a_timeout() {
    run_scenario(0, async |cluster, clients| {
        let banks = cluster.wait_for_next_term().await?;
        banks[..2].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(FaultyLeader::from(LeaderFault::Silence))));
        clients.select_banks(&banks[2..]);
        while cluster.wait_for_next_term().await?[0] != banks[6] {}
        cluster.context.sleep(Duration::from_secs(3)).await;

        let summary = measure_latency(clients, PAYMENT_INTERVAL, Duration::from_secs(2)).await?;
        assert_within("longest commit gap across two suspended terms", summary.max_commit_gap, 125);
        assert_eq!(cluster.wait_for_next_term().await?[0], banks[3]);
        Ok(())
    });
}

#[test]
fn bounds_latency_under_leaders_just_below_the_deadline() {
    run_scenario(0, async |cluster, clients| {
        let banks = cluster.wait_for_next_term().await?;
        let suspended_banks = cluster.list_suspended_banks();
        cluster.set_hooks(banks[0], Arc::new(FaultyLeader::from(LeaderFault::DelayedBatches(85))));
        let summary = measure_latency(clients, PAYMENT_INTERVAL, Duration::from_secs(2)).await?;
        assert!(summary.p50 > Duration::from_millis(160), "the leader delayed too little: {summary:?}");
        assert_within("latency under a slow leader", summary.max, 250);
        cluster.wait_for_next_term().await?;
        assert_eq!(cluster.list_suspended_banks(), suspended_banks);
        Ok(())
    });
}

#[test]
fn keeps_commit_gap_short_when_the_leader_and_the_next_lose_power() {
    run_scenario(0, async |cluster, clients| {
        let banks = cluster.wait_for_next_term().await?;
        clients.select_banks(&banks[2..]);
        let cut_power = async {
            cluster.context.sleep(Duration::from_millis(300)).await;
            cluster.crash_banks(&banks[..2], CrashKind::PowerLoss);
        };
        let summary =
            futures::join!(measure_latency(clients, Duration::from_millis(10), Duration::from_secs(1)), cut_power).0?;
        assert_within("longest commit gap", summary.max_commit_gap, 250);
        Ok(())
    });
}

#[test]
fn keeps_leaders_and_block_time_with_two_wrong_clocks() {
    run_scenario(0, async |cluster, clients| {
        let banks = cluster.wait_for_next_term().await?;
        cluster.set_clock_offset(banks[2], 3_600_000);
        cluster.set_clock_offset(banks[3], -3_600_000);
        cluster.wait_for_next_term().await?;
        let suspended_banks = cluster.list_suspended_banks();
        // Both wrong clocks are then part of every quorum.
        cluster.crash_banks(&banks[5..], CrashKind::Kill);
        clients.select_banks(&banks[..2]);
        for leader in &banks[2..4] {
            assert_eq!(cluster.wait_for_next_term().await?[0], *leader);
            assert_within("latency under a leader with a wrong clock", settle_payments(clients, 3).await?, 150);
            let block_time = Duration::from_millis(cluster.get_status(banks[0]).await.unwrap().certified_time_ms);
            let true_time = cluster.context.current().duration_since(std::time::UNIX_EPOCH)?;
            assert_within("error of block time", block_time.abs_diff(true_time), 200);
        }
        assert_eq!(cluster.list_suspended_banks(), suspended_banks);
        Ok(())
    });
}

/// Syncs of 45 ms are within every timeout, and would delay all payments of those banks' terms.
#[test]
fn suspends_leaders_whose_disks_are_slower_than_the_quorum() {
    for (slow_count, expected_count) in [(2, 2), (7, 0)] {
        run_scenario(0, async |cluster, clients| {
            let mut banks = cluster.wait_for_next_term().await?;
            banks.rotate_left(4);
            cluster.set_sync_duration(&banks[..slow_count], Duration::from_millis(45));
            clients.select_banks(&banks[2..]);
            while cluster.wait_for_next_term().await?[0] != banks[6] {}
            while !banks[2..5].contains(&cluster.wait_for_next_term().await?[0]) {}
            assert_eq!(cluster.list_suspended_banks(), banks[..expected_count]);
            Ok(())
        });
    }
}
