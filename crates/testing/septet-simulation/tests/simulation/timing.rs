//! Latency, timeout backoff, outages and clock skew.

use std::time::Duration;

use commonware_runtime::Clock as _;
use septet_api::ErrorCode;
use septet_crypto::FreezeRoot;
use septet_ledger::view::ListOrders;
use septet_ledger::{AccountKind, Operation, ProvenOperation};
use septet_messages::validator::ORDERS_POLL_TIMEOUT;
use septet_simulation::{CrashKind, ProcessId, measure_latency};

use crate::{BANKS, assert_within, run_scenario, settle_payments};

#[test]
fn makes_one_block_per_second_when_idle() {
    run_scenario(0, async |cluster, clients| {
        let first_height = cluster.get_status(BANKS[0]).await.unwrap().certified_height;
        let first_view_count = cluster.count_voted_views(BANKS[0]);
        cluster.context.sleep(Duration::from_secs(20)).await;
        let block_count = cluster.get_status(BANKS[0]).await.unwrap().certified_height - first_height;
        assert!((18..=22).contains(&block_count), "block_count is {block_count}");
        // Each of up to five changes of leader takes one view without a block.
        assert!(cluster.count_voted_views(BANKS[0]) - first_view_count <= 22 + 5);
        assert_within("latency without faults", settle_payments(clients, 20).await?, 200);
        Ok(())
    });
}

#[test]
fn anchors_the_last_payment_of_a_burst_without_the_idle_interval() {
    run_scenario(0, async |cluster, clients| {
        for _ in 0..8 {
            measure_latency(clients, Duration::from_millis(30), Duration::from_millis(120)).await?;
            cluster.context.sleep(Duration::from_millis(200)).await;
            let checkpoint = clients.fetch_checkpoint().await;
            assert_eq!(checkpoint.anchor.note_count, checkpoint.note_count);
        }
        Ok(())
    });
}

#[test]
fn ends_a_wait_for_orders_when_one_commits() {
    run_scenario(0, async |cluster, clients| {
        let measure_wait = async |known_count| {
            let start_time = cluster.context.current();
            cluster.get_validator(BANKS[0]).wait_for_orders(known_count).await?;
            anyhow::Ok(cluster.context.current().duration_since(start_time)?)
        };
        assert!(measure_wait(0).await? >= ORDERS_POLL_TIMEOUT);
        clients.start_freeze();
        assert!(measure_wait(0).await? < ORDERS_POLL_TIMEOUT);
        let query = cluster.get_validator(BANKS[0]).run_query(ListOrders { first_index: 0 }, Duration::from_secs(1));
        assert_eq!(query.await?.len(), 1);
        assert!(measure_wait(1).await? >= ORDERS_POLL_TIMEOUT);
        Ok(())
    });
}

#[test]
fn skips_two_stopped_leaders() {
    run_scenario(0, async |cluster, clients| {
        cluster.crash_process(septet_simulation::ProcessId::Validator(BANKS[1]), CrashKind::PowerLoss);
        cluster.crash_banks(&BANKS[2..3], CrashKind::Kill);
        clients.select_banks(&BANKS[3..]);
        assert_within("latency as two banks stop", settle_payments(clients, 7).await?, 1_000);
        assert_within("latency with two banks stopped", settle_payments(clients, 14).await?, 300);
        Ok(())
    });
}

#[test]
fn commits_with_slow_disks_and_network() {
    for (sync_ms, round_trip_ms) in [(100, 30), (1, 500), (400, 1_000)] {
        run_scenario(0, async |cluster, clients| {
            cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
            clients.select_banks(&BANKS[..5]);
            cluster.set_sync_duration(&BANKS, Duration::from_millis(sync_ms));
            cluster.set_round_trip(Duration::from_millis(round_trip_ms));
            let description = format!("latency with {sync_ms} ms syncs and {round_trip_ms} ms round trips");
            assert_within(&description, settle_payments(clients, 10).await?, 25 * (sync_ms + round_trip_ms));
            cluster.reset_conditions();
            settle_payments(clients, 10).await?;
            assert_within("latency after the slowdown", settle_payments(clients, 7).await?, 600);
            Ok(())
        });
    }
}

#[test]
fn resumes_within_three_seconds_of_quorum() {
    run_scenario(0, async |cluster, clients| {
        for outage in [Duration::from_secs(2), Duration::from_secs(90)] {
            cluster.partition_banks(&BANKS[..3], false);
            clients.start_payments(1);
            cluster.context.sleep(outage).await;
            cluster.reset_conditions();
            assert_within("first payment after a partition", clients.settle_payment().await?, 3_000);

            cluster.crash_banks(&BANKS[..3], CrashKind::PowerLoss);
            clients.start_payments(1);
            cluster.context.sleep(outage).await;
            cluster.start_banks(&BANKS[..1]);
            assert_within("first payment after the fifth bank restarts", clients.settle_payment().await?, 3_000);

            cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
            cluster.context.sleep(outage).await;
            cluster.start_banks(&BANKS);
            assert_within("first payment after all banks restart", clients.settle_payment().await?, 3_000);
            cluster.wait_until_ready(&BANKS).await?;
        }
        Ok(())
    });
}

#[test]
fn resumes_when_the_fifth_bank_to_start_is_the_leader() {
    run_scenario(0, async |cluster, clients| {
        let banks = cluster.wait_for_next_term().await?;
        cluster.crash_banks(&banks[1..4], CrashKind::Kill);
        clients.select_banks(&banks[4..]);
        cluster.context.sleep(Duration::from_secs(2)).await;
        // The other four have voted to end the term, and the next one belongs to this bank.
        cluster.start_banks(&banks[1..2]);
        assert_within("first payment after the leader restarts", clients.settle_payment().await?, 3_000);
        Ok(())
    });
}

#[test]
fn resumes_when_fifth_validator_restarts_on_slow_network() {
    run_scenario(0, async |cluster, clients| {
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        clients.select_banks(&BANKS[..5]);
        cluster.set_round_trip(Duration::from_millis(250));
        // The first bank to start was stopped before the network slowed down. A longer absence adds catch-up time.
        for (stopped_index, started_index) in [(4, 5), (1, 1), (2, 2), (3, 3), (5, 5)] {
            settle_payments(clients, 7).await?;
            cluster.crash_process(ProcessId::Validator(BANKS[stopped_index]), CrashKind::Kill);
            cluster.context.sleep(Duration::from_secs(1)).await;
            cluster.start_banks(&[BANKS[started_index]]);
            clients.select_banks(&BANKS[..1]);
            assert_within("first payment after a restart on a slow network", clients.settle_payment().await?, 3_000);
        }
        Ok(())
    });
}

#[test]
fn bounds_block_time_with_two_wrong_clocks() {
    run_scenario(0, async |cluster, clients| {
        for (bank, offset_ms) in BANKS.into_iter().zip([3_600_000, -3_600_000, 900, -900]) {
            cluster.set_clock_offset(bank, offset_ms);
        }
        clients.select_banks(&BANKS[2..]);
        assert_within("latency with two wrong clocks", settle_payments(clients, 20).await?, 1_000);
        let block_time = Duration::from_millis(cluster.get_status(BANKS[6]).await.unwrap().certified_time_ms);
        let true_time = cluster.context.current().duration_since(std::time::UNIX_EPOCH)?;
        assert_within("error of block time", block_time.abs_diff(true_time), 3_000);
        Ok(())
    });
}

#[test]
fn answers_unavailable_for_roots_above_own_checkpoint() {
    run_scenario(0, async |cluster, clients| {
        let worker = cluster.find_worker(ProcessId::Worker(BANKS[0], 0)).unwrap();
        cluster.partition_banks(&BANKS[..1], false);
        clients.select_banks(&BANKS[1..]);
        cluster.context.sleep(Duration::from_secs(5)).await;
        let result = worker.submit_payment(clients.create_payment().await).await;
        assert_eq!(result.err(), Some(ErrorCode::Unavailable.into()));

        // A freeze can follow the isolated bank's last checkpoint within the same anchor.
        clients.select_banks(&BANKS[..1]);
        let payment = clients.create_payment().await;
        let Operation::Account(mut body) = payment.get_operation().clone() else {
            panic!("expected an account operation")
        };
        body.kind = AccountKind::Private { freeze_root: FreezeRoot(1.into()), withdrawal: None };
        let payment = ProvenOperation::from((*body, payment.proof));
        assert_eq!(worker.submit_payment(payment.clone()).await.err(), Some(ErrorCode::Unavailable.into()));
        let current_worker = cluster.find_worker(ProcessId::Worker(BANKS[1], 0)).unwrap();
        assert_eq!(current_worker.submit_payment(payment).await.unwrap_err().code, ErrorCode::StaleFreezeRoot);
        Ok(())
    });
}

#[test]
fn commits_within_ten_seconds_of_a_sudden_slowdown() {
    run_scenario(0, async |cluster, clients| {
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        clients.select_banks(&BANKS[..5]);
        cluster.set_sync_duration(&BANKS, Duration::from_millis(400));
        cluster.set_round_trip(Duration::from_secs(1));
        assert_within("latency after a sudden slowdown", settle_payments(clients, 3).await?, 10_000);
        Ok(())
    });
}
