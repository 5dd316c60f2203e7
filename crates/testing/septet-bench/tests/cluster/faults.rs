//! Crashes, lost disks, partitions and slow links under load.

use crate::harness::{BANKS, create_deadline, create_workload, run_workload, start_run, start_run_with_workers};
use septet_bench::{
    history::{PaymentKind, Response},
    retry::retry_until,
    workload::Impairment,
};
use septet_crypto::Amount;
use septet_ledger::Role;
use std::time::Duration;
use tokio::time::sleep;

#[tokio::test(flavor = "multi_thread")]
async fn keeps_payments_and_nullifiers_after_sigkill_of_all_banks() {
    let events = [
        "at_s = 3, action = 'kill', banks = [1, 2, 3, 4, 5, 6, 7]",
        "at_s = 3, action = 'restart', banks = [1, 2, 3, 4, 5, 6, 7]",
    ];
    let mut workload = create_workload(5, 100, &events);
    workload.preloaded_payment_count = 100;
    let run = start_run(workload).await;
    run.execute().await.unwrap();

    // The checker finds every acknowledged payment in every ledger. This part spends the last ones again.
    let kill_us = run.local_banks.as_ref().unwrap().list_quorum_changes()[2].time_us;
    let mut survivors = run.generator.records.lock().clone();
    survivors.retain(|record| record.find_acknowledgement().is_some_and(|(first, _)| first.received_us < kill_us));
    assert!(survivors.len() >= 100);
    for (index, survivor) in survivors.iter().rev().take(98).enumerate() {
        let mut draft = run.generator.draft_payment(1, 2, Amount(3));
        draft.nullifiers[0] = survivor.nullifiers[index % 2];
        let payment = run.generator.complete_draft(&draft);
        let response = run.submit_until_final(PaymentKind::Conflicting, &draft, &payment, BANKS[index % 7]).await;
        assert_eq!(response, Response::Rejected("spent_nullifier".into()));
    }
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_payments_after_every_bank_loses_a_worker() {
    let run = start_run_with_workers(create_workload(5, 100, &[]), 2).await;
    let kill_workers = async {
        sleep(Duration::from_secs(2)).await;
        let mut cluster = run.local_banks.as_ref().unwrap().cluster.lock();
        cluster.kill_processes(|process| {
            process.role == Role::Worker && process.worker_index == process.bank.to_index() % 2
        });
    };
    tokio::join!(run.execute(), kill_workers).0.unwrap();
    assert!(run.check_history().await.responses["disconnected"] > 0);
}

/// After the second kill, every certificate needs the signatures of both recovered banks, and the reveal their shares.
#[tokio::test(flavor = "multi_thread")]
async fn votes_and_decrypts_after_recovering_from_an_empty_disk() {
    let mut workload = create_workload(
        4,
        100,
        &["at_s = 0, action = 'reveal', payment_count = 50, approving_banks = [1, 2, 3, 4, 5]"],
    );
    workload.preloaded_payment_count = 2_000;
    let run = start_run(workload).await;
    for action in ["kill", "wipe", "restart"] {
        run.apply_action(&format!("action = '{action}', banks = [1, 2]"));
    }
    run.local_banks.as_ref().unwrap().wait_until_ready(&run.devnet).await.unwrap();
    run.apply_action("action = 'kill', banks = [6, 7]");
    run.execute().await.unwrap();
    let removal_us = run.local_banks.as_ref().unwrap().list_quorum_changes().last().unwrap().time_us;
    assert!(run.orders.records.lock()[0].completed_us.unwrap() < removal_us);
    assert_eq!(run.check_history().await.orders[0].revealed_count, 50);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_payments_without_a_quorum_and_resumes_with_it() {
    let events = ["at_s = 2, action = 'partition', groups = [[1, 2, 3], [4, 5, 6, 7]]", "at_s = 9, action = 'heal'"];
    let report = run_workload(create_workload(11, 50, &events)).await;
    assert!(report.total.refusal_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_payments_while_two_banks_are_unreachable() {
    let events = [
        "at_s = 1, action = 'partition', groups = [[1, 2], [3, 4, 5, 6, 7]]",
        "at_s = 4, action = 'heal'",
        "at_s = 5, action = 'kill', banks = [3]",
        "at_s = 5, action = 'pause', banks = [4]",
    ];
    run_workload(create_workload(9, 100, &events)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_payments_over_slow_links() {
    let mut workload = create_workload(5, 50, &[]);
    workload.round_trip_ms = 500.0;
    assert!(run_workload(workload).await.total.latency_p50_ms > Some(500.0));
}

/// `workloads/catch-up.toml` is the full-length version.
#[tokio::test(flavor = "multi_thread")]
async fn catches_up_under_load() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let pay_repeatedly = async |bank, is_finished: &dyn Fn() -> bool| {
        while !is_finished() {
            let draft = run.generator.draft_payment(1, 2, Amount(3));
            run.submit_until_final(PaymentKind::Valid, &draft, &run.generator.complete_draft(&draft), bank).await;
        }
    };
    let send_load = async |is_finished: &dyn Fn() -> bool| {
        futures::future::join_all((0..60).map(|index| pay_repeatedly(BANKS[index % 6], is_finished))).await
    };
    run.apply_action("action = 'kill', banks = [7]");
    send_load(&|| run.generator.records.lock().len() >= 3_000).await;
    run.apply_action("action = 'restart', banks = [7]");

    // The load continues until the restarted bank is at the height of another bank.
    let has_caught_up = std::cell::Cell::new(false);
    let wait_for_catch_up = async {
        let is_current = async || {
            let expected = run.generator.client.get_status(BANKS[0]).await?.certified_checkpoint.checkpoint.height;
            let actual = run.generator.client.get_status(BANKS[6]).await?.certified_checkpoint.checkpoint.height;
            anyhow::ensure!(actual >= expected, "bank 7 is at height {actual}, expected {expected}");
            Ok(())
        };
        retry_until(create_deadline(), is_current).await.unwrap();
        has_caught_up.set(true);
    };
    let is_finished = || has_caught_up.get();
    tokio::join!(send_load(&is_finished), wait_for_catch_up);
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_payments_with_two_wrong_clocks() {
    let mut workload = create_workload(3, 100, &[]);
    workload.impairments = [(BANKS[0], 5_000), (BANKS[1], -60_000)]
        .map(|(bank, clock_offset_ms)| Impairment { banks: vec![bank], clock_offset_ms, ..Impairment::default() })
        .into();
    assert_eq!(run_workload(workload).await.total.deadline_miss_count, 0);
}
