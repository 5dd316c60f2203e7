//! Two Byzantine banks under load. Each test also shows, from the banks' metrics, that the misbehavior occurred.

use crate::harness::{BANKS, TestRun, create_deadline, create_workload, start_run};
use anyhow::{Result, ensure};
use septet_bench::{
    faulty::{Behavior, FAULTY_ACTIONS_METRIC},
    retry::retry_until,
    workload::ByzantineBanks,
};
use septet_crypto::BankId;
use septet_ledger::Role;
use std::time::UNIX_EPOCH;

/// They lead consecutive terms.
const FAULTY_BANKS: [BankId; 2] = [BANKS[1], BANKS[2]];
const HONEST_BANKS: [BankId; 5] = [BANKS[0], BANKS[3], BANKS[4], BANKS[5], BANKS[6]];
pub const VIOLATIONS_METRIC: &str = "septet_validator_violations_total";
const ORDER_EVENTS: [&str; 2] = [
    "at_s = 1, action = 'freeze', label = 'a', first_payer_rank = 1, wallet_count = 9, approving_banks = [1, 4, 5, 6, 7]",
    "at_s = 2, action = 'reveal', payment_count = 20, approving_banks = [1, 4, 5, 6, 7]",
];

/// Starts banks of which [`FAULTY_BANKS`] have `behaviors`, for a workload with payments, a freeze and a reveal.
async fn start_faulty_run(behaviors: [Behavior; 2]) -> TestRun {
    let mut workload = create_workload(4, 100, &ORDER_EVENTS);
    workload.preloaded_payment_count = 50;
    let create_group = |(bank, behavior)| ByzantineBanks { banks: vec![bank], behavior };
    workload.byzantine = FAULTY_BANKS.into_iter().zip(behaviors).map(create_group).collect();
    start_run(workload).await
}

async fn execute_faulty_run(behaviors: [Behavior; 2]) -> TestRun {
    let run = start_faulty_run(behaviors).await;
    Box::pin(run.execute()).await.unwrap();
    run
}

/// Returns the sum, over the `role` process of each of `banks`, of the series of the metric `name` that have `label`.
pub async fn sum_metric(run: &TestRun, banks: &[BankId], role: Role, name: &str, label: &str) -> Result<u64> {
    let (client, mut sum) = (reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?, 0);
    for &bank in banks {
        let address = run.devnet.get_bank(bank).config.get_metrics_address(role, 0);
        let text = client.get(format!("http://{address}/metrics")).send().await?.text().await?;
        for (series, value) in text.lines().filter_map(|line| line.rsplit_once(' ')) {
            if series.starts_with(name) && series.contains(label) {
                sum += value.parse::<u64>()?;
            }
        }
    }
    Ok(sum)
}

pub async fn wait_for_metric(run: &TestRun, banks: &[BankId], role: Role, name: &str, label: &str) {
    let check_metric = async || {
        ensure!(sum_metric(run, banks, role, name, label).await? > 0, "{name}{{{label}}} is 0 at banks {banks:?}");
        Ok(())
    };
    retry_until(create_deadline(), check_metric).await.unwrap();
}

async fn wait_for_faulty_actions(run: &TestRun, role: Role) {
    for bank in FAULTY_BANKS {
        wait_for_metric(run, &[bank], role, FAULTY_ACTIONS_METRIC, "").await;
    }
}

/// Asserts that honest validators report a violation by each of `expected_banks`, and none by an honest bank.
async fn assert_violations(run: &TestRun, expected_banks: &[BankId]) {
    for bank in expected_banks {
        wait_for_metric(run, &HONEST_BANKS, Role::Validator, VIOLATIONS_METRIC, &format!("bank=\"{bank}\"")).await;
    }
    for bank in HONEST_BANKS {
        let count =
            sum_metric(run, &HONEST_BANKS, Role::Validator, VIOLATIONS_METRIC, &format!("bank=\"{bank}\"")).await;
        assert_eq!(count.unwrap(), 0, "an honest validator reported a violation by bank {bank}");
    }
}

/// Runs the load, and checks the history and that honest validators name both faulty banks.
async fn check_detected_behaviors(behaviors: [Behavior; 2]) {
    let run = execute_faulty_run(behaviors).await;
    wait_for_faulty_actions(&run, behaviors[0].get_role()).await;
    assert_violations(&run, &FAULTY_BANKS).await;
    run.check_history().await;
}

/// A twin is an unmodified validator, so its only possible violation is a vote that conflicts with the other twin's.
#[tokio::test(flavor = "multi_thread")]
async fn keeps_one_ledger_with_equivocating_twins() {
    check_detected_behaviors([Behavior::Twins; 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_payments_with_silent_and_censoring_leaders() {
    let run = execute_faulty_run([Behavior::SilentLeader, Behavior::CensoringLeader]).await;
    wait_for_faulty_actions(&run, Role::Validator).await;
    assert_violations(&run, &[]).await;
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rejects_false_timestamps() {
    let run = execute_faulty_run([Behavior::PastTime, Behavior::FutureTime]).await;
    let newest_time_ms = run.generator.client.list_checkpoints().iter().map(|checkpoint| checkpoint.time_ms).max();
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(newest_time_ms.unwrap() <= now_ms + run.devnet.network.genesis.max_clock_skew_ms);
    wait_for_faulty_actions(&run, Role::Validator).await;
    assert_violations(&run, &FAULTY_BANKS[..1]).await;
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rejects_blocks_with_repeated_or_forged_batches() {
    check_detected_behaviors([Behavior::RepeatedBatches, Behavior::ForgedBatches]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ignores_false_checkpoints() {
    check_detected_behaviors([Behavior::FalseCheckpoints; 2]).await;
}

/// The faulty banks vote correctly, so the ledger keeps a quorum while bank 1 recovers.
#[tokio::test(flavor = "multi_thread")]
async fn recovers_an_empty_disk_despite_false_state_transfer() {
    let run = start_faulty_run([Behavior::FalseState, Behavior::WithheldState]).await;
    for action in ["kill", "wipe", "restart"] {
        run.apply_action(&format!("action = '{action}', banks = [1]"));
    }
    run.execute().await.unwrap();
    wait_for_faulty_actions(&run, Role::Validator).await;
    assert_violations(&run, &[]).await;
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fetches_withheld_batches_from_other_banks() {
    let run = execute_faulty_run([Behavior::WithheldBatches; 2]).await;
    wait_for_faulty_actions(&run, Role::Worker).await;
    wait_for_metric(&run, &BANKS[..1], Role::Worker, "septet_worker_remote_fetches_total", "").await;
    wait_for_metric(&run, &FAULTY_BANKS, Role::Worker, "septet_worker_committed_payments_total", "").await;
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_payments_whose_batches_reach_one_bank() {
    let run = execute_faulty_run([Behavior::SingleRecipient; 2]).await;
    let read_metric = async |banks, name| sum_metric(&run, banks, Role::Worker, name, "").await.unwrap();
    assert!(read_metric(&FAULTY_BANKS[..], "septet_worker_sealed_batches_total").await > 10);
    let name = "septet_worker_committed_payments_total";
    // Bank 2 sends to bank 3, so no honest bank can obtain its batches.
    assert!(read_metric(&FAULTY_BANKS[..1], "septet_worker_sealed_batches_total").await > 0);
    assert_eq!(read_metric(&FAULTY_BANKS[..1], name).await, 0);
    // Bank 3 sends to the honest bank 4, from which voters fetch the batches that it lists as leader.
    assert!(read_metric(&FAULTY_BANKS[..], name).await < read_metric(&HONEST_BANKS[..], name).await);
    run.check_history().await;
}

/// The checker would report an altered payment in the ledger as one that no client submitted.
#[tokio::test(flavor = "multi_thread")]
async fn drops_batches_with_invalid_proofs() {
    let run = execute_faulty_run([Behavior::InvalidProofs; 2]).await;
    for bank in FAULTY_BANKS {
        let label = format!("origin=\"{bank}\"");
        wait_for_metric(&run, &HONEST_BANKS, Role::Worker, "septet_worker_invalid_batches_total", &label).await;
    }
    assert_violations(&run, &FAULTY_BANKS).await;
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_payments_while_validators_flood() {
    check_detected_behaviors([Behavior::ValidatorFlood; 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_payments_while_workers_flood() {
    check_detected_behaviors([Behavior::WorkerFlood; 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_payments_that_their_entry_bank_drops() {
    let run = execute_faulty_run([Behavior::DroppedPayments; 2]).await;
    wait_for_faulty_actions(&run, Role::Worker).await;
    run.check_history().await;
}

/// The checker compares each real wallet's final balance with the ledger.
#[tokio::test(flavor = "multi_thread")]
async fn settles_payments_despite_false_answers_to_wallets() {
    let run = execute_faulty_run([Behavior::FalseAnswers; 2]).await;
    wait_for_faulty_actions(&run, Role::Worker).await;
    let report = run.check_history().await;
    assert!(report.responses["invalid_response"] > 0 && report.responses["expired_anchor"] > 0);
    assert!(report.real_proof_count > 0);
}
