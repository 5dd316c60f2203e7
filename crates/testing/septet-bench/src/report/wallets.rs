//! What the wallets of a workload with a `[wallets]` table experienced and caused.

use super::statistics::Percentiles;
use crate::history::{History, PayeeKind, Traffic, WholePayment};
use foldhash::HashMap;
use serde::Serialize;
use std::{collections::BTreeMap, time::Duration};

/// The times, the operations and the traffic of whole payments.
#[derive(Debug, Serialize)]
pub struct WalletReport {
    /// The payments that were to be made, without those of frozen payers.
    pub scheduled_count: usize,
    pub paid_count: usize,
    pub frozen_count: usize,
    /// The payments that were certified during the phases, per second.
    pub paid_per_s: f64,
    /// The payments that their payees had reported by the end of the phases. People find theirs in their next sync.
    pub received_count: usize,
    /// From the scheduled start to the call of `pay`, which is the generator's lag.
    pub start_to_pay: Percentiles,
    /// From the scheduled start of a person's payment to the start of its last proof.
    pub pay_to_context: Percentiles,
    pub pay_to_certificate: Percentiles,
    /// Until `pay` returns.
    pub pay_to_end: Percentiles,
    /// Until a shop reports the sale as paid.
    pub pay_to_detection: Percentiles,
    /// Zero for a shop that knows before its payer.
    pub certificate_to_detection: Percentiles,
    /// From the start of a payroll to the certificate of a row.
    pub payroll_to_certificate: Percentiles,
    pub sync: Percentiles,
    pub sync_after_absence: Percentiles,
    /// The committed operations for each paid payment, by purpose.
    pub operations: BTreeMap<String, f64>,
    /// The requests for each paid payment, by the server's role and the resource.
    pub requests: BTreeMap<String, MeanRequests>,
    /// The connections for each paid payment: those of the shops as `payee`, and all others as `payer`.
    pub traffic: BTreeMap<&'static str, MeanTraffic>,
    /// By the step that failed.
    pub failures: BTreeMap<String, FailureCount>,
}

/// Requests, and the bytes of their padded and encrypted bodies.
#[derive(Debug, Serialize)]
pub struct MeanRequests {
    pub request_count: f64,
    pub sent_bytes: f64,
    pub received_bytes: f64,
}

/// New connections, and the bytes on all connections without TCP.
#[derive(Debug, Serialize)]
pub struct MeanTraffic {
    pub connection_count: f64,
    pub sent_bytes: f64,
    pub received_bytes: f64,
}

/// The failures of one step.
#[derive(Debug, Serialize)]
pub struct FailureCount {
    pub count: u64,
    pub first_cause: String,
}

/// A scheduled payment with the times of its certificate and of its reception.
struct Timeline<'a> {
    payment: &'a WholePayment,
    phases_end_us: u64,
    certificate_us: Option<u64>,
    reception_us: Option<u64>,
}

fn list_timelines(history: &History, duration: Duration) -> impl Iterator<Item = Timeline<'_>> {
    let acknowledgements = history.payments.iter().filter_map(|record| record.find_acknowledgement());
    let certificates =
        HashMap::from_iter(acknowledgements.map(|(submission, sequence)| (sequence, submission.received_us)));
    let receptions =
        HashMap::from_iter(history.wallets.receptions.iter().map(|reception| (reception.sequence, reception.time_us)));
    history.wallets.payments.iter().filter(|payment| payment.payee_kind.is_some()).map(move |payment| Timeline {
        payment,
        phases_end_us: history.start_us + duration.as_micros() as u64,
        // A wallet can also learn of a commit by a lookup.
        certificate_us: payment.sequence.and_then(|sequence| certificates.get(&sequence).copied()).or(payment.end_us),
        reception_us: payment.sequence.and_then(|sequence| receptions.get(&sequence).copied()),
    })
}

impl WalletReport {
    pub(super) fn new(histories: &[History], duration: Duration) -> Self {
        let timelines = histories.iter().flat_map(|history| list_timelines(history, duration));
        let (frozen, timelines): (Vec<_>, Vec<_>) = timelines.partition(|timeline| timeline.payment.is_frozen);
        let select = |kinds: &'static [PayeeKind]| {
            timelines.iter().filter(|timeline| timeline.payment.payee_kind.is_some_and(|kind| kinds.contains(&kind)))
        };
        let measure_from_start = |kinds, get_end_us: fn(&Timeline) -> Option<u64>| {
            select(kinds)
                .map(|timeline| Some(get_end_us(timeline)?.saturating_sub(timeline.payment.start_us)))
                .collect()
        };
        let count_within_phases = |get_time_us: fn(&Timeline) -> Option<u64>| {
            timelines
                .iter()
                .filter(|timeline| get_time_us(timeline).is_some_and(|time_us| time_us < timeline.phases_end_us))
                .count()
        };
        let detections = select(&[PayeeKind::Shop]).filter_map(|timeline| {
            timeline.certificate_us.map(|start_us| timeline.reception_us.map(|end_us| end_us.saturating_sub(start_us)))
        });
        let wallets = || histories.iter().map(|history| &history.wallets);
        let measure_syncs = |follows_absence: bool| {
            let syncs =
                wallets().flat_map(|history| &history.syncs).filter(|record| record.follows_absence == follows_absence);
            syncs.map(|record| Some(record.end_us?.saturating_sub(record.start_us))).collect()
        };

        let paid_count = timelines.iter().filter(|timeline| timeline.payment.sequence.is_some()).count();
        let divide = |total: u64| total as f64 / paid_count.max(1) as f64;
        let (mut operations, mut failures) = (BTreeMap::<String, f64>::new(), BTreeMap::new());
        let (mut requests, mut connections) = (BTreeMap::<&String, Traffic>::new(), [Traffic::default(); 2]);
        for history in wallets() {
            history
                .operation_counts
                .iter()
                .for_each(|(purpose, count)| *operations.entry(purpose.clone()).or_default() += divide(*count));
            history.requests.iter().for_each(|(kind, traffic)| *requests.entry(kind).or_default() += *traffic);
            connections.iter_mut().zip(history.connections).for_each(|(total, traffic)| *total += traffic);
            for (step, (count, cause)) in &history.failures {
                failures.entry(step.clone()).or_insert(FailureCount { count: 0, first_cause: cause.clone() }).count +=
                    count;
            }
        }
        let compute_means = |traffic: Traffic| [traffic.count, traffic.sent_bytes, traffic.received_bytes].map(divide);
        let convert_requests = |(kind, traffic): (&String, Traffic)| {
            let [request_count, sent_bytes, received_bytes] = compute_means(traffic);
            (kind.clone(), MeanRequests { request_count, sent_bytes, received_bytes })
        };
        let traffic = connections.map(compute_means).map(|[connection_count, sent_bytes, received_bytes]| {
            MeanTraffic { connection_count, sent_bytes, received_bytes }
        });
        let single_payments = &[PayeeKind::Shop, PayeeKind::Person];
        Self {
            scheduled_count: timelines.len(),
            paid_count,
            frozen_count: frozen.len(),
            paid_per_s: count_within_phases(|timeline| timeline.certificate_us) as f64 / duration.as_secs_f64(),
            received_count: count_within_phases(|timeline| timeline.reception_us),
            start_to_pay: measure_from_start(single_payments, |timeline| timeline.payment.call_us),
            pay_to_context: measure_from_start(single_payments, |timeline| timeline.payment.context_us),
            pay_to_certificate: measure_from_start(single_payments, |timeline| timeline.certificate_us),
            pay_to_end: measure_from_start(single_payments, |timeline| timeline.payment.end_us),
            pay_to_detection: measure_from_start(&[PayeeKind::Shop], |timeline| timeline.reception_us),
            certificate_to_detection: detections.collect(),
            payroll_to_certificate: measure_from_start(&[PayeeKind::Employee], |timeline| timeline.certificate_us),
            sync: measure_syncs(false),
            sync_after_absence: measure_syncs(true),
            operations,
            requests: requests.into_iter().filter(|(_, traffic)| traffic.count > 0).map(convert_requests).collect(),
            traffic: ["payer", "payee"].into_iter().zip(traffic).collect(),
            failures,
        }
    }
}
