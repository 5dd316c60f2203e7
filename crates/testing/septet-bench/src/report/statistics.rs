//! Latency and throughput over intervals of a run. Times count from the start of the first phase.

use crate::history::{History, PaymentKind, ProofSource, Response};
use crate::workload::Workload;
use itertools::Itertools;
use septet_crypto::BankId;
use serde::Serialize;
use std::{collections::BTreeMap, ops::Range, time::Duration};

/// The valid payments that arrived in an interval, and the responses that were received in it.
#[derive(Debug, PartialEq, Serialize)]
pub struct PaymentStatistics {
    pub scheduled_count: usize,
    pub acknowledged_count: usize,
    pub deadline_miss_count: usize,
    /// `None` if the percentile is infinite, or if no payment arrived.
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
    pub latency_p999_ms: Option<f64>,
    /// First certificates received per second.
    pub goodput_per_s: f64,
    pub refusal_count: usize,
}

/// The distribution of one duration. A percentile is `None` if it is infinite, or if `count` is zero.
#[derive(Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub count: usize,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
}

/// Takes microseconds, and `None` for an infinite duration.
impl FromIterator<Option<u64>> for Percentiles {
    fn from_iter<I: IntoIterator<Item = Option<u64>>>(durations_us: I) -> Self {
        let mut count = 0;
        let finite_us = durations_us.into_iter().inspect(|_| count += 1).flatten().sorted_unstable().collect_vec();
        let [p50_ms, p99_ms, p999_ms] =
            [500, 990, 999].map(|per_mille| get_percentile_ms(&finite_us, count, per_mille));
        Self { count, p50_ms, p99_ms, p999_ms }
    }
}

/// One valid payment, or one conflicting pair.
struct Outcome {
    /// A real wallet's last payment can arrive after the last phase, and counts as arriving at its end.
    arrival_us: u64,
    latency_us: Option<u64>,
    source: ProofSource,
    /// The bank of the first submission. `None` if the wallet library chose it.
    entry_bank: Option<BankId>,
}

/// The outcomes of all generators. Each list is sorted by time.
#[derive(Default)]
pub(super) struct Outcomes {
    payments: Vec<Outcome>,
    certificate_times_us: Vec<u64>,
    refusal_times_us: Vec<u64>,
}

impl Outcomes {
    pub fn new(histories: &[History], workload: &Workload) -> Self {
        let mut outcomes = Self::default();
        for history in histories {
            outcomes.add_history(history, workload);
        }
        outcomes.payments.sort_unstable_by_key(|outcome| outcome.arrival_us);
        outcomes.certificate_times_us.sort_unstable();
        outcomes.refusal_times_us.sort_unstable();
        outcomes
    }

    fn add_history(&mut self, history: &History, workload: &Workload) {
        let [deadline_us, duration_us] =
            [workload.get_deadline(), workload.get_duration()].map(|time| time.as_micros() as u64);
        for group in history.payments.chunk_by(|_, next| next.kind == PaymentKind::Conflicting) {
            if group[0].kind != PaymentKind::Valid || group[0].arrival_us < history.start_us {
                continue;
            }
            let acknowledgements = group.iter().filter_map(|payment| payment.find_acknowledgement());
            let certificate_us =
                acknowledgements.map(|(submission, _)| submission.received_us - history.start_us).min();
            let arrival_us = group[0].arrival_us - history.start_us;
            let certificate_us = certificate_us.filter(|time_us| time_us - arrival_us <= deadline_us);
            let latency_us = certificate_us.map(|time_us| time_us - arrival_us);
            self.payments.push(Outcome {
                arrival_us: arrival_us.min(duration_us - 1),
                latency_us,
                source: group[0].source,
                entry_bank: group[0].submissions.first().and_then(|submission| submission.bank),
            });
            self.certificate_times_us.extend(certificate_us);
            let submissions = group[0].submissions.iter();
            let refusals = submissions.filter(|submission| matches!(submission.response, Response::Refused(_)));
            self.refusal_times_us.extend(refusals.map(|submission| submission.received_us - history.start_us));
        }
    }

    pub fn summarize(&self, interval_us: Range<u64>) -> PaymentStatistics {
        let payments = select_interval(&self.payments, &interval_us, |outcome| outcome.arrival_us);
        let latencies = Percentiles::from_iter(payments.iter().map(|outcome| outcome.latency_us));
        let acknowledged_count = payments.iter().filter(|outcome| outcome.latency_us.is_some()).count();
        let certificate_count = select_interval(&self.certificate_times_us, &interval_us, |time_us| *time_us).len();
        PaymentStatistics {
            scheduled_count: payments.len(),
            acknowledged_count,
            deadline_miss_count: payments.len() - acknowledged_count,
            latency_p50_ms: latencies.p50_ms,
            latency_p99_ms: latencies.p99_ms,
            latency_p999_ms: latencies.p999_ms,
            goodput_per_s: certificate_count as f64 * 1e6 / (interval_us.end - interval_us.start) as f64,
            refusal_count: select_interval(&self.refusal_times_us, &interval_us, |time_us| *time_us).len(),
        }
    }

    pub fn summarize_entry_banks(&self) -> BTreeMap<BankId, Percentiles> {
        let summarize_bank = |bank| {
            let payments = self.payments.iter().filter(|outcome| outcome.entry_bank == Some(bank));
            (bank, payments.map(|outcome| outcome.latency_us).collect())
        };
        BankId::ALL.map(summarize_bank).into()
    }

    pub fn count_acknowledged(&self, source: ProofSource) -> usize {
        self.payments.iter().filter(|outcome| outcome.source == source && outcome.latency_us.is_some()).count()
    }

    /// Returns the time of the last arrival or certificate.
    pub fn get_last_time_us(&self) -> u64 {
        let last_arrival_us = self.payments.last().map(|outcome| outcome.arrival_us);
        last_arrival_us.max(self.certificate_times_us.last().copied()).unwrap_or(0)
    }

    /// Returns the longest interval without a new certificate between the first arrival and the end of the last payment,
    /// which is its certificate or `deadline`. It omits the real wallets, whose last `pay` returns after the load has ended.
    pub fn find_max_commit_gap_us(&self, deadline: Duration) -> u64 {
        let payments = self
            .payments
            .iter()
            .filter(|outcome| outcome.entry_bank.is_some() || outcome.source == ProofSource::Simulated);
        let get_end_us =
            |outcome: &Outcome| outcome.arrival_us + outcome.latency_us.unwrap_or(deadline.as_micros() as u64);
        let bounds_us = [payments.clone().next().map(|first| first.arrival_us), payments.clone().map(get_end_us).max()];
        let certificate_times_us = payments.filter(|outcome| outcome.latency_us.is_some()).map(get_end_us);
        let times_us = certificate_times_us.chain(bounds_us.into_iter().flatten()).sorted_unstable();
        times_us.tuple_windows().map(|(earlier_us, later_us)| later_us - earlier_us).max().unwrap_or(0)
    }
}

fn select_interval<'a, T>(sorted: &'a [T], interval: &Range<u64>, get_time: impl Fn(&T) -> u64) -> &'a [T] {
    let find_index = |time| sorted.partition_point(|element| get_time(element) < time);
    &sorted[find_index(interval.start)..find_index(interval.end)]
}

/// Returns the nearest-rank percentile of `total_count` values, of which those beyond `sorted_us` are infinite.
pub(super) fn get_percentile_ms(sorted_us: &[u64], total_count: usize, per_mille: usize) -> Option<f64> {
    let index = (total_count * per_mille).div_ceil(1_000).checked_sub(1)?;
    sorted_us.get(index).map(|value_us| *value_us as f64 / 1e3)
}
