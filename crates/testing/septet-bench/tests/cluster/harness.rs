//! Runs a workload on seven local banks.
//!
//! A test that workload events describe calls [`run_workload`]. Any other test calls [`start_run`], acts on the
//! [`Run`] (for example in a `join!` with [`Run::execute`]), and ends with [`TestRun::check_history`].

use clap::Parser;
use septet_bench::{
    history::{PaymentKind, PaymentRecord, ProofSource, Response, Submission},
    report::Report,
    retry::retry_until,
    run::{Run, RunOptions},
    simulator::{AccountPayment, Draft},
    workload::Workload,
};
use septet_crypto::BankId;
use septet_ledger::ProvenBody;
use std::{ops::Deref, sync::LazyLock, time::Duration};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

pub const BANKS: [BankId; 7] = BankId::ALL;
const CORES_PER_CLUSTER: usize = 6;

/// Limits how many clusters run at once.
pub static CLUSTER_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(rayon::current_num_threads().div_ceil(CORES_PER_CLUSTER)));

/// Returns the text of a workload with one phase. `tables` adds keys to that phase, and then further tables.
pub fn format_workload(duration_s: u32, rate_per_s: u32, tables: &str) -> String {
    format!(
        "seed = 1
        wallet_count = 10_000
        preloaded_nullifier_count = 100_000
        preloaded_payment_count = 0
        round_trip_ms = 0
        retry_timeout_ms = 2_000
        deadline_ms = 90_000
        [traffic]
        payer_zipf_exponent = 0.7
        payee_zipf_exponent = 1.1
        amount_median = 2_000
        amount_sigma = 1.0
        entry_bank_weights = [1, 1, 1, 1, 1, 1, 1]
        duplicate_fraction = 0.05
        double_spend_fraction = 0.05
        invalid_proof_fraction = 0.01
        [[phase]]
        duration_s = {duration_s}
        rate_per_s = {rate_per_s}
        arrival = 'poisson'
        {tables}"
    )
}

/// Returns a workload with one phase. Each of `events` is the content of an inline TOML table.
pub fn create_workload(duration_s: u32, rate_per_s: u32, events: &[&str]) -> Workload {
    let events: Vec<_> = events.iter().map(|event| format!("{{ {event} }}")).collect();
    format!("event = [{}]\n{}", events.join(", "), format_workload(duration_s, rate_per_s, "")).parse().unwrap()
}

/// Returns a deadline that a loaded machine meets too.
pub fn create_deadline() -> Instant {
    Instant::now() + Duration::from_secs(120)
}

pub struct TestRun {
    run: Run,
    _permit: SemaphorePermit<'static>,
}

/// Starts the banks of `workload`, and returns when they take payments.
pub async fn start_run(workload: Workload) -> TestRun {
    start_run_with_workers(workload, 1).await
}

/// Like [`start_run`], with `worker_count` workers per bank.
pub async fn start_run_with_workers(workload: Workload, worker_count: usize) -> TestRun {
    let permit = CLUSTER_PERMITS.acquire().await.unwrap();
    let mut options = RunOptions::parse_from(["run", "--work-directory", env!("CARGO_TARGET_TMPDIR")]);
    options.local.worker_count = worker_count.try_into().unwrap();
    options.local.bench_binary = Some(env!("CARGO_BIN_EXE_septet-bench").into());
    TestRun { run: Box::pin(Run::prepare(workload, &options)).await.unwrap(), _permit: permit }
}

/// Runs `workload`, and asserts what [`TestRun::check_history`] does.
pub async fn run_workload(workload: Workload) -> Report {
    let run = start_run(workload).await;
    Box::pin(run.execute()).await.unwrap();
    run.check_history().await
}

impl TestRun {
    /// Asserts that no promise is broken and that every valid payment has a certificate.
    pub async fn check_history(self) -> Report {
        let report = Box::pin(self.run.finish()).await.unwrap();
        println!("{report}");
        assert!(report.violations.is_empty(), "{:#?}", report.violations);
        assert_eq!(report.total.deadline_miss_count, 0);
        report
    }

    /// Applies the fault that `action`, the content of an inline TOML table, describes.
    pub fn apply_action(&self, action: &str) {
        let table: toml::Value = format!("{{ {action} }}").parse().unwrap();
        self.inject_fault(&table.try_into().unwrap()).unwrap();
    }

    /// Submits `payment`, which completes `draft`, to `bank` until it is certified or rejected, and records it.
    pub async fn submit_until_final(
        &self,
        kind: PaymentKind,
        draft: &Draft,
        payment: &AccountPayment,
        bank: BankId,
    ) -> Response {
        let wait_for_result =
            async || match self.generator.client.submit_payment(bank, (&payment.to_operation()).into()).await {
                response @ (Response::Refused(_) | Response::Disconnected) => {
                    anyhow::bail!("bank {bank}: {response:?}")
                }
                response => Ok(response),
            };
        let sent_us = self.get_clock().read_us();
        let response = retry_until(create_deadline(), wait_for_result).await.unwrap();
        let mut submission = Submission::new(Some(bank), payment.body.compute_hash(), sent_us);
        (submission.response, submission.received_us) = (response.clone(), self.get_clock().read_us());
        let mut records = self.generator.records.lock();
        match records.iter_mut().rfind(|record| record.submissions[0].body_hash == submission.body_hash) {
            Some(record) => record.submissions.push(submission),
            None => {
                let record = PaymentRecord::new(
                    kind,
                    ProofSource::Simulated,
                    draft.plaintext,
                    ProvenBody::Account(&payment.body),
                );
                records.push(PaymentRecord { arrival_us: sent_us, submissions: vec![submission], ..record });
            }
        }
        response
    }
}

impl Deref for TestRun {
    type Target = Run;

    fn deref(&self) -> &Run {
        &self.run
    }
}
