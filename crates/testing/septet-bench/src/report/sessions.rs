//! What the wallets of a workload with a `[wallets]` table experienced.

use super::statistics::Percentiles;
use crate::history::{History, SessionHistory, SessionRecord, Traffic};
use serde::Serialize;
use std::collections::BTreeMap;

/// The times and the traffic of wallets with sessions of their own.
#[derive(Debug, Serialize)]
pub struct SessionReport {
    /// From the start of `pay` to the end of the reads that precede the proof.
    pub pay_to_context: Percentiles,
    pub pay_to_certificate: Percentiles,
    /// It includes the reads that follow the certificate.
    pub pay_to_end: Percentiles,
    pub pay_to_detection: Percentiles,
    /// Zero for a payee that knows before its payer.
    pub certificate_to_detection: Percentiles,
    pub sync: Percentiles,
    /// The mean of one session, by the wallet's role.
    pub traffic: BTreeMap<&'static str, MeanTraffic>,
    /// By the step that failed or missed the deadline.
    pub failures: BTreeMap<String, FailureCount>,
}

/// The connections of one session, and their bytes with TLS and without TCP.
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

impl SessionReport {
    pub(super) fn new(histories: &[History]) -> Self {
        let sessions = || histories.iter().map(|history| &history.sessions);
        let payments = || sessions().flat_map(|history| &history.payments);
        let measure_from_start = |get_end_us: fn(&SessionRecord) -> Option<u64>| {
            Percentiles::from_iter(payments().map(|record| Some(get_end_us(record)?.saturating_sub(record.start_us))))
        };
        let detections = payments().filter_map(|record| {
            record.certificate_us.map(|start_us| record.detection_us.map(|end_us| end_us.saturating_sub(start_us)))
        });
        let syncs = sessions().flat_map(|history| &history.syncs);
        let sync = Percentiles::from_iter(syncs.map(|record| Some(record.end_us?.saturating_sub(record.start_us))));
        let compute_mean = |get_traffic: fn(&SessionHistory) -> Traffic, session_count: usize| {
            let divide = |get_value: fn(Traffic) -> u64| {
                sessions().map(get_traffic).map(get_value).sum::<u64>() as f64 / session_count.max(1) as f64
            };
            MeanTraffic {
                connection_count: divide(|traffic| traffic.connection_count),
                sent_bytes: divide(|traffic| traffic.sent_bytes),
                received_bytes: divide(|traffic| traffic.received_bytes),
            }
        };
        let mut failures = BTreeMap::new();
        for (step, (count, cause)) in sessions().flat_map(|history| &history.failures) {
            failures.entry(step.clone()).or_insert(FailureCount { count: 0, first_cause: cause.clone() }).count +=
                count;
        }
        Self {
            pay_to_context: measure_from_start(|record| record.context_us),
            pay_to_certificate: measure_from_start(|record| record.certificate_us),
            pay_to_end: measure_from_start(|record| record.end_us),
            pay_to_detection: measure_from_start(|record| record.detection_us),
            certificate_to_detection: detections.collect(),
            traffic: BTreeMap::from([
                ("payer", compute_mean(|history| history.payer_traffic, payments().count())),
                ("payee", compute_mean(|history| history.payee_traffic, payments().count())),
                ("sync", compute_mean(|history| history.sync_traffic, sync.count)),
            ]),
            sync,
            failures,
        }
    }
}
