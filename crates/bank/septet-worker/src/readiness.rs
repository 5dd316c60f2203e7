//! Whether a worker can do its job.

use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use septet_link::Environment;
use septet_messages::validator::MAX_LAG_MS;

use super::{Worker, admission::LATE_DELAY_MS};

const READINESS_INTERVAL: Duration = Duration::from_millis(50);
const TIME_TIMEOUT: Duration = Duration::from_secs(1);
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

/// Returns false if the clock is wrong, or if a checkpoint that has just arrived is old, as it is after a pause.
fn matches_clock(time_ms: u64, now_ms: u64, max_skew_ms: u64) -> bool {
    (now_ms.saturating_sub(MAX_LAG_MS + max_skew_ms)..=now_ms + max_skew_ms).contains(&time_ms)
}

impl<E: Environment> Worker<E> {
    /// Keeps the process's `/ready` endpoint current.
    pub(super) async fn report_readiness(self: &Arc<Self>) -> Infallible {
        let worker = Arc::downgrade(self);
        septet_config::set_readiness_check("payments", move || worker.upgrade()?.find_problem().map(String::from));
        loop {
            septet_config::set_ready(self.is_current().await);
            self.context.sleep(READINESS_INTERVAL).await;
        }
    }

    /// Returns whether the worker follows the ledger and its clock is correct.
    pub async fn is_current(&self) -> bool {
        let (now_ms, max_skew_ms) = (self.get_time_ms(), self.config.get_genesis().max_clock_skew_ms);
        let Some(view) = self.ledger.get_current_view().filter(|view| !view.is_outdated(now_ms)) else { return false };
        let mut time_ms = view.get_checkpoint().time_ms;
        // Either this clock is slow, or fast clocks have left block time ahead of all correct ones.
        if time_ms > now_ms + max_skew_ms {
            time_ms = self.get_own_validator().get_time_ms(TIME_TIMEOUT).await.unwrap_or(time_ms);
        }
        matches_clock(time_ms, self.get_time_ms(), max_skew_ms)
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
    fn detects_old_checkpoint_and_slow_clock() {
        let results = [4_999, 5_000, 12_000, 12_001].map(|time_ms| matches_clock(time_ms, 10_000, 2_000));
        assert_eq!(results, [false, true, true, false]);
    }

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
