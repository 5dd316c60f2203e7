//! Wrong clocks at more than two banks, and errors of more than a day.

use std::time::{Duration, UNIX_EPOCH};

use commonware_runtime::Clock as _;
use septet_simulation::{Cluster, CrashKind, ProcessId};

use crate::{BANKS, assert_within, run_scenario, settle_payments};

const YEAR_MS: i64 = 365 * 24 * 3_600_000;

/// Returns how far the certified block time of bank 1 is ahead of the simulation's time.
async fn measure_block_time_lead(cluster: &Cluster) -> Duration {
    let block_time = Duration::from_millis(cluster.get_status(BANKS[0]).await.unwrap().certified_time_ms);
    (UNIX_EPOCH + block_time).duration_since(cluster.context.current()).unwrap_or_default()
}

/// Makes `bank_count` clocks one year fast for 4 s.
async fn step_clocks(cluster: &Cluster, bank_count: usize) {
    BANKS.iter().rev().take(bank_count).for_each(|&bank| cluster.set_clock_offset(bank, YEAR_MS));
    cluster.context.sleep(Duration::from_secs(4)).await;
    cluster.reset_conditions();
    cluster.context.sleep(Duration::from_secs(5)).await;
}

#[test]
fn keeps_block_time_when_four_clocks_are_briefly_fast() {
    run_scenario(0, async |cluster, clients| {
        step_clocks(cluster, 4).await;
        settle_payments(clients, 3).await?;
        assert_within("lead of block time", measure_block_time_lead(cluster).await, 2_000);
        Ok(())
    });
}

#[test]
fn commits_payments_and_freezes_while_block_time_is_ahead_of_all_clocks() {
    run_scenario(0, async |cluster, clients| {
        step_clocks(cluster, 7).await;
        let initial_lead = measure_block_time_lead(cluster).await;
        assert!(initial_lead > Duration::from_hours(24), "initial_lead is {initial_lead:?}");
        // The second freeze waits for block time to advance.
        for _ in 0..2 {
            clients.start_freeze();
            settle_payments(clients, 3).await?;
        }
        cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
        cluster.context.sleep(Duration::from_secs(60)).await;
        cluster.start_banks(&BANKS[..5]);
        clients.select_banks(&BANKS[..5]);
        settle_payments(clients, 3).await?;
        assert_within("latency while block time is ahead", settle_payments(clients, 10).await?, 600);
        assert!(measure_block_time_lead(cluster).await < initial_lead - Duration::from_secs(30));
        Ok(())
    });
}

#[test]
fn reports_only_a_slow_worker_as_unready_while_block_time_is_ahead() {
    run_scenario(0, async |cluster, _| {
        step_clocks(cluster, 7).await;
        cluster.set_clock_offset(BANKS[6], -60_000);
        cluster.context.sleep(Duration::from_secs(3)).await;
        for bank in BANKS {
            let worker = cluster.find_worker(ProcessId::Worker(bank, 0)).unwrap();
            assert_eq!(worker.is_current().await, bank != BANKS[6], "bank {bank}");
        }
        Ok(())
    });
}

#[test]
fn corrects_the_slow_clock_of_the_fifth_bank_after_a_long_outage() {
    run_scenario(0, async |cluster, clients| {
        cluster.crash_banks(&BANKS, CrashKind::Kill);
        cluster.context.sleep(Duration::from_secs(200)).await;
        cluster.set_clock_offset(BANKS[4], -3_600_000);
        cluster.start_banks(&BANKS[..5]);
        clients.select_banks(&BANKS[..4]);
        clients.settle_payment().await.map(drop)
    });
}

#[test]
fn corrects_two_slow_clocks_of_six_banks_after_a_long_outage() {
    run_scenario(0, async |cluster, clients| {
        cluster.crash_banks(&BANKS, CrashKind::Kill);
        cluster.context.sleep(Duration::from_secs(200)).await;
        BANKS[4..6].iter().for_each(|&bank| cluster.set_clock_offset(bank, -3_600_000));
        // The slow banks exchange reports before the fourth correct clock appears.
        cluster.start_banks(&BANKS[1..6]);
        cluster.context.sleep(Duration::from_secs(3)).await;
        cluster.start_banks(&BANKS[..1]);
        clients.select_banks(&BANKS[..4]);
        clients.settle_payment().await?;
        cluster.wait_until_ready(&BANKS[..4]).await
    });
}

#[test]
fn keeps_block_time_when_four_of_five_running_clocks_are_briefly_fast() {
    run_scenario(0, async |cluster, clients| {
        cluster.crash_banks(&BANKS[1..3], CrashKind::Kill);
        cluster.context.sleep(Duration::from_secs(3)).await;
        step_clocks(cluster, 4).await;
        cluster.start_banks(&BANKS[1..3]);
        settle_payments(clients, 3).await?;
        assert_within("lead of block time", measure_block_time_lead(cluster).await, 2_000);
        Ok(())
    });
}

#[test]
fn connects_a_bank_whose_clock_is_a_year_off() {
    for offset_ms in [-YEAR_MS, YEAR_MS] {
        run_scenario(0, async |cluster, _| {
            cluster.crash_banks(&BANKS[6..], CrashKind::Kill);
            cluster.set_clock_offset(BANKS[6], offset_ms);
            cluster.start_banks(&BANKS[6..]);
            cluster.wait_until_ready(&BANKS[6..]).await
        });
    }
}

#[test]
#[should_panic(expected = "lead of block time after the correction is")]
fn known_issue_returns_block_time_to_the_corrected_clocks() {
    run_scenario(0, async |cluster, _| {
        step_clocks(cluster, 7).await;
        assert_within("lead of block time after the correction", measure_block_time_lead(cluster).await, 2_000);
        Ok(())
    });
}
