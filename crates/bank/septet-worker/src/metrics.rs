//! The metrics that change with every payment or batch. Their handles are kept, since a lookup by name is slow.

use std::time::{Duration, SystemTime};

use metrics::{Counter, Histogram, counter, histogram};

/// The consecutive stages of a payment at its entry worker.
const STAGE_NAMES: [&str; 5] = ["seal", "check", "verification", "acknowledgement", "ordering"];

pub struct WorkerMetrics {
    pub committed_payments: Counter,
    pub delayed_duplicates: Counter,
    pub started_backups: Counter,
    pub sealed_batches: Counter,
    stages: [Histogram; STAGE_NAMES.len()],
    total: Histogram,
}

impl WorkerMetrics {
    pub fn register() -> Self {
        let register_stage = |stage| histogram!("septet_worker_stage_seconds", "stage" => stage);
        Self {
            committed_payments: counter!("septet_worker_committed_payments_total"),
            delayed_duplicates: counter!("septet_worker_delayed_duplicates_total"),
            started_backups: counter!("septet_worker_started_backups_total"),
            sealed_batches: counter!("septet_worker_sealed_batches_total"),
            stages: STAGE_NAMES.map(register_stage),
            total: register_stage("total"),
        }
    }

    /// `times` are the mean arrival of a batch's payments, and the end of each stage.
    pub fn record_stages(&self, times: [SystemTime; STAGE_NAMES.len() + 1]) {
        let mut total = Duration::ZERO;
        for (stage, bounds) in self.stages.iter().zip(times.windows(2)) {
            let duration = bounds[1].duration_since(bounds[0]).unwrap_or_default();
            stage.record(duration);
            total += duration;
        }
        self.total.record(total);
    }
}
