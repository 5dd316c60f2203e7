//! Whether a worker can do its job.

use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use septet_link::Environment;

use super::{Worker, admission::LATE_DELAY_MS};

const READINESS_INTERVAL: Duration = Duration::from_millis(50);
/// Refusals come in bursts, between which the worker must not appear ready.
const SLOWNESS_LIFETIME_MS: u64 = 5_000;

/// The last refusal of a payment that the bank's own disks or execution explain.
///
/// Load alone is no such cause. Otherwise a flood of payments would remove every worker from its load balancer.
#[derive(Default)]
pub struct SlownessRecord(Mutex<Option<(u64, &'static str)>>);

impl SlownessRecord {
    pub fn record_refusal(&self, write_delay_ms: u64, execution_delay_ms: u64, now_ms: u64) {
        if write_delay_ms >= LATE_DELAY_MS {
            *self.0.lock() = Some((now_ms, "it refuses payments because its disk is too slow"));
        } else if execution_delay_ms >= LATE_DELAY_MS {
            *self.0.lock() = Some((now_ms, "it refuses payments because its validator executes or syncs too slowly"));
        }
    }

    fn find_problem(&self, now_ms: u64) -> Option<&'static str> {
        let (time_ms, problem) = (*self.0.lock())?;
        (now_ms.abs_diff(time_ms) < SLOWNESS_LIFETIME_MS).then_some(problem)
    }
}

impl<E: Environment> Worker<E> {
    /// Keeps the process's `/ready` endpoint current.
    pub(super) async fn report_readiness(self: &Arc<Self>) -> Infallible {
        let worker = Arc::downgrade(self);
        septet_config::set_readiness_check("payments", move || worker.upgrade()?.find_problem().map(String::from));
        loop {
            let view = self.ledger.get_current_view();
            let max_skew_ms = self.config.get_genesis().max_clock_skew_ms;
            septet_config::set_ready(view.is_some_and(|view| view.is_ready(self.get_time_ms(), max_skew_ms)));
            self.context.sleep(READINESS_INTERVAL).await;
        }
    }

    /// Returns why the worker cannot settle payments although it follows the ledger.
    pub(super) fn find_problem(&self) -> Option<&'static str> {
        let now_ms = self.get_time_ms();
        if self.peer_health.prevents_quorum(now_ms) {
            return Some("three other banks are unreachable or refuse its batches");
        }
        self.slowness.find_problem(now_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_only_recent_refusals_with_a_local_cause() {
        for (write_delay_ms, execution_delay_ms, expected) in
            [(0, 0, None), (600, 0, Some(true)), (0, 600, Some(false))]
        {
            let record = SlownessRecord::default();
            record.record_refusal(write_delay_ms, execution_delay_ms, 1_000);
            assert_eq!(record.find_problem(5_999).map(|problem| problem.contains("its disk")), expected);
            assert_eq!(record.find_problem(6_000), None);
        }
    }
}
