//! The result of a run. `docs/benchmark.md` defines each key.

mod statistics;
mod summary;
#[cfg(test)]
mod tests;
mod wallets;

pub use statistics::{PaymentStatistics, Percentiles};
pub use wallets::WalletReport;

use crate::{
    checker::Violation,
    history::{History, OrderRecord, PaymentKind, PaymentRecord, ProofSource, Response},
    resources::RoleUsage,
    run::{PhaseProfile, StorageMeasurements},
    stages::StageTimes,
    workload::Workload,
};
use septet_crypto::BankId;
use septet_ledger::OrderKind;
use serde::Serialize;
use statistics::{Outcomes, get_percentile_ms};
use std::collections::{BTreeMap, BTreeSet};

const FORMAT_VERSION: u8 = 1;

/// Everything that a run measured and found.
#[derive(Debug, Serialize)]
pub struct Report {
    pub format_version: u8,
    pub violations: Vec<Violation>,
    pub real_proof_count: usize,
    pub simulated_proof_count: usize,
    #[serde(flatten)]
    pub total: PaymentStatistics,
    pub max_commit_gap_ms: f64,
    pub phases: Vec<PaymentStatistics>,
    /// The latency of the simulated wallets, by the bank of their first submission.
    pub entry_banks: BTreeMap<BankId, Percentiles>,
    /// `None` unless the workload has a `[wallets]` table.
    pub wallets: Option<WalletReport>,
    pub orders: Vec<OrderReport>,
    /// Payments that must not commit and did not, by cause.
    pub expected_rejections: BTreeMap<&'static str, u64>,
    /// Submissions by their response's error code or class.
    pub responses: BTreeMap<String, u64>,
    /// Status queries by outcome.
    pub status_queries: BTreeMap<String, u64>,
    pub generator_lag_p99_ms: Option<f64>,
    pub generator_lag_max_ms: Option<f64>,
    #[serde(flatten)]
    pub measurements: Measurements,
    /// The workload after scaling.
    pub workload: Workload,
    /// One element for each second.
    pub timeline: Vec<PaymentStatistics>,
}

/// The figures that do not come from the histories.
#[derive(Debug, Default, Serialize)]
pub struct Measurements {
    /// How long a simulated wallet takes to prove.
    pub proving_time_ms: f64,
    /// By role. It includes the banks only if they ran on this machine.
    pub resources: BTreeMap<String, RoleUsage>,
    /// Empty unless the banks ran on this machine.
    pub stages: StageTimes,
    pub phase_profiles: Vec<PhaseProfile>,
    /// Growth of all local bank directories during the run.
    pub disk_bytes: Option<u64>,
    #[serde(flatten)]
    pub storage: StorageMeasurements,
}

/// The outcome of one court order.
#[derive(Debug, Serialize)]
pub struct OrderReport {
    pub action: OrderKind,
    pub is_committed: bool,
    pub duration_ms: Option<f64>,
    pub blamed_banks: BTreeSet<BankId>,
    pub revealed_count: usize,
}

impl From<&OrderRecord> for OrderReport {
    fn from(record: &OrderRecord) -> Self {
        let interval_us = record.fifth_approval_us.zip(record.completed_us);
        Self {
            action: record.kind,
            is_committed: !record.sequences.is_empty(),
            duration_ms: interval_us.map(|(start, end)| end.saturating_sub(start) as f64 / 1e3),
            blamed_banks: record.blamed_banks.clone(),
            revealed_count: record.revealed_rows.len(),
        }
    }
}

impl Report {
    /// Summarizes the `histories` of all generators of one run of `workload`.
    pub fn new(
        workload: &Workload,
        histories: &[History],
        violations: Vec<Violation>,
        mut measurements: Measurements,
    ) -> Self {
        let outcomes = Outcomes::new(histories, workload);
        let duration_us = workload.get_duration().as_micros() as u64;
        let total = outcomes.summarize(0..duration_us);
        let wallets = workload.wallets.is_some().then(|| WalletReport::new(histories, workload.get_duration()));
        let payment_count = wallets.as_ref().map_or(total.acknowledged_count, |wallets| wallets.paid_count);
        for usage in measurements.resources.values_mut() {
            usage.cpu_us_per_payment = usage.cpu_ms as f64 * 1e3 / payment_count as f64;
        }
        let phases = workload.phases.iter().scan(0, |end_us, phase| {
            let start_us = *end_us;
            *end_us += (phase.duration_s * 1e6).round() as u64;
            Some(outcomes.summarize(start_us..*end_us))
        });
        let seconds = (0..=outcomes.get_last_time_us()).step_by(1_000_000);
        let payments = histories
            .iter()
            .flat_map(|history| history.payments.iter().filter(|payment| payment.arrival_us >= history.start_us));
        let mut status_queries = BTreeMap::new();
        for (outcome, count) in histories.iter().flat_map(|history| &history.status_queries) {
            *status_queries.entry(outcome.clone()).or_default() += count;
        }
        let lags_us = list_lags(payments.clone());
        Self {
            format_version: FORMAT_VERSION,
            violations,
            real_proof_count: outcomes.count_acknowledged(ProofSource::Real),
            simulated_proof_count: outcomes.count_acknowledged(ProofSource::Simulated),
            total,
            max_commit_gap_ms: outcomes.find_max_commit_gap_us(workload.get_deadline()) as f64 / 1e3,
            phases: phases.collect(),
            entry_banks: outcomes.summarize_entry_banks(),
            wallets,
            orders: histories.iter().flat_map(|history| &history.orders).map(OrderReport::from).collect(),
            expected_rejections: count_expected_rejections(histories),
            responses: count_responses(payments),
            status_queries,
            generator_lag_p99_ms: get_percentile_ms(&lags_us, lags_us.len(), 990),
            generator_lag_max_ms: get_percentile_ms(&lags_us, lags_us.len(), 1_000),
            measurements,
            workload: workload.clone(),
            timeline: seconds.map(|start_us| outcomes.summarize(start_us..start_us + 1_000_000)).collect(),
        }
    }
}

/// Lists, in ascending order, the delays from a payment's arrival to its first submission.
fn list_lags<'a>(payments: impl Iterator<Item = &'a PaymentRecord>) -> Vec<u64> {
    let mut lags_us: Vec<_> =
        payments.filter_map(|payment| Some(payment.get_first_sent_us()?.saturating_sub(payment.arrival_us))).collect();
    lags_us.sort_unstable();
    lags_us
}

fn count_expected_rejections(histories: &[History]) -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::new();
    for payment in histories.iter().flat_map(|history| &history.payments) {
        let cause = match payment.kind {
            PaymentKind::Valid | PaymentKind::Background => continue,
            PaymentKind::Conflicting | PaymentKind::PreloadedNullifier => "double_spend",
            PaymentKind::Frozen => "frozen",
            PaymentKind::InvalidProof => "invalid_proof",
        };
        *counts.entry(cause).or_default() += 1;
    }
    counts
}

fn count_responses<'a>(payments: impl Iterator<Item = &'a PaymentRecord>) -> BTreeMap<String, u64> {
    let mut counts = BTreeMap::<&str, u64>::new();
    for submission in payments.flat_map(|payment| &payment.submissions) {
        let name = match &submission.response {
            Response::Certified(_) => "certified",
            Response::Rejected(code) | Response::Refused(code) => code,
            Response::Invalid(_) => "invalid_response",
            Response::Disconnected => "disconnected",
            Response::Abandoned => "abandoned",
        };
        *counts.entry(name).or_default() += 1;
    }
    counts.into_iter().map(|(name, count)| (name.to_owned(), count)).collect()
}
