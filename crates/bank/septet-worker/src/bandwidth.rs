//! What a worker does while its links to other banks are the bottleneck.
//!
//! It seals a batch only when the previous one has left. Batches then grow, which lowers the bytes per payment, and
//! the queue forms before verification, where admission control can see it.

use std::time::Duration;

use septet_crypto::{BankId, QUORUM};
use septet_link::Environment;

use super::Worker;

const POLL_INTERVAL_MS: u64 = 10;
/// The time constant with which earlier waits are forgotten.
const DECAY_MS: f64 = 3_000.0;
/// With less recent waiting than this, a burst or a pause of another bank is the likelier cause.
const MIN_WAIT_MS: f64 = 200.0;
const MAX_WAIT_MS: f64 = 1_000.0;
/// Every batch costs the links 42 acknowledgements, so on full links a worker seals at most this often.
const MAX_GROUP_DURATION_MS: u64 = 250;
/// A longer wait results from an outage, and says nothing of the links' speed.
const MAX_COUNTED_INTERVALS: u32 = 50;

/// The time for which groups have recently waited for the links, with exponential decay.
#[derive(Default)]
pub struct LinkWaits {
    wait_ms: f64,
    updated_at_ms: u64,
}

impl LinkWaits {
    fn add_wait(&mut self, wait_ms: u64, now_ms: u64) {
        self.wait_ms = MAX_WAIT_MS.min(self.get_wait_ms(now_ms) + wait_ms as f64);
        self.updated_at_ms = now_ms;
    }

    fn get_wait_ms(&self, now_ms: u64) -> f64 {
        self.wait_ms * (-(now_ms.abs_diff(self.updated_at_ms) as f64) / DECAY_MS).exp()
    }

    /// Returns how long a group should stay open, or `None` if the links are not the bottleneck.
    fn compute_group_duration_ms(&self, now_ms: u64) -> Option<u64> {
        let wait_ms = self.get_wait_ms(now_ms);
        (wait_ms > MIN_WAIT_MS).then(|| MAX_GROUP_DURATION_MS.min((wait_ms - MIN_WAIT_MS / 2.0) as u64))
    }
}

impl<E: Environment> Worker<E> {
    /// Returns whether the links to other banks have recently been the bottleneck.
    pub(super) fn lacks_bandwidth(&self) -> bool {
        self.get_min_group_duration_ms() > 0
    }

    /// Returns how long a group that is not full stays open because of the links.
    pub(super) fn get_min_group_duration_ms(&self) -> u64 {
        self.link_waits.lock().compute_group_duration_ms(self.get_time_ms()).unwrap_or(0)
    }

    /// Waits until the earlier batches have left for a quorum of banks, unless no quorum is connected.
    ///
    /// It then waits up to half as long for the other banks, which would otherwise have to fetch every batch. Faulty
    /// banks can thus lengthen a wait, but not cause one.
    pub(super) async fn wait_for_bandwidth(&self) {
        let mut interval_count = 0;
        while let (connected_count @ QUORUM.., backlog_count) = self.count_backlogs()
            && connected_count - backlog_count < QUORUM
        {
            // Every bank verifies every batch, so the peers of a busy worker are probably busy too, and read late.
            // Omitting hints would then add to their load.
            if !self.verifier.is_busy() {
                self.link_waits.lock().add_wait(POLL_INTERVAL_MS, self.get_time_ms());
                metrics::counter!("septet_worker_backlogged_intervals_total").increment(1);
            }
            self.context.sleep(Duration::from_millis(POLL_INTERVAL_MS)).await;
            interval_count += 1;
        }
        for _ in 0..interval_count.min(MAX_COUNTED_INTERVALS) / 2 {
            if self.count_backlogs().1 == 0 {
                break;
            }
            self.context.sleep(Duration::from_millis(POLL_INTERVAL_MS)).await;
        }
        if self.lacks_bandwidth() {
            let _ = self.get_own_validator().report_backlog();
        }
    }

    /// Returns the number of connected banks, this one included, and of those for which batches wait.
    fn count_backlogs(&self) -> (usize, usize) {
        let peers = BankId::ALL.into_iter().filter(|bank| *bank != self.config.bank);
        let backlogs = peers.filter_map(|bank| self.workers[bank.to_index()].has_backlog());
        backlogs
            .fold((1, 0), |(count, backlog_count), has_backlog| (count + 1, backlog_count + usize::from(has_backlog)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengthens_groups_only_after_repeated_waits() {
        let mut waits = LinkWaits::default();
        waits.add_wait(150, 10_000);
        assert_eq!(waits.compute_group_duration_ms(10_000), None);
        (0..20).for_each(|index| waits.add_wait(100, 10_000 + 200 * index));
        let durations_ms = [14_000, 18_000, 20_000].map(|now_ms| waits.compute_group_duration_ms(now_ms));
        assert_eq!(durations_ms, [Some(MAX_GROUP_DURATION_MS), Some(146), None]);
    }
}
