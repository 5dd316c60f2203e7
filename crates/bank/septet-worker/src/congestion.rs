//! An estimate of how long payments queue at the busiest bank, from how long they queue at this worker.
//!
//! Near capacity, a bank with six times the traffic has a far longer queue than this worker's own latency suggests. A
//! backup that starts meanwhile is verified again by all seven banks. No other bank's claim enters the estimate, since a
//! faulty one could then delay the backups of the payments that it drops.

/// A worker with spare cores checks and verifies a group within this time.
const NOMINAL_DELAY_MS: u64 = 15;
/// The assumed ratio of the busiest bank's queueing delay to this worker's.
const DELAY_FACTOR: u64 = 16;
/// A lower estimate may result from one pause, and is ignored.
const MIN_DELAY_MS: u64 = 150;
/// Admission control keeps every bank's queue below this.
const MAX_DELAY_MS: u64 = 800;
/// The estimate falls by one millisecond in this many.
const DECAY_DIVISOR: u64 = 4;
/// An overloaded worker refuses a payment at least this often.
const REFUSAL_LIFETIME_MS: u64 = 1_000;

#[derive(Default)]
pub struct Congestion {
    delay_ms: u64,
    updated_at_ms: u64,
    refused_at_ms: u64,
}

impl Congestion {
    /// Records that a group became a batch `delay_ms` after the end of its seal interval.
    pub fn record_delay(&mut self, delay_ms: u64, now_ms: u64) {
        let estimate_ms = (delay_ms.saturating_sub(NOMINAL_DELAY_MS) * DELAY_FACTOR).min(MAX_DELAY_MS);
        let previous_ms = self.get_decayed_delay_ms(now_ms);
        // No queue grows faster than time passes, so the groups that one pause delays count once.
        let max_growth_ms = delay_ms.min(now_ms.abs_diff(self.updated_at_ms));
        self.delay_ms = estimate_ms.clamp(previous_ms, previous_ms + max_growth_ms);
        self.updated_at_ms = now_ms;
    }

    /// Records that the admission window was full for a payment.
    pub fn record_refusal(&mut self, now_ms: u64) {
        self.refused_at_ms = now_ms;
    }

    /// Returns whether the worker lacks CPU time and has just refused a payment. No hold then outlasts every queue.
    pub fn refuses_backups(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.refused_at_ms) < REFUSAL_LIFETIME_MS && self.estimate_delay_ms(now_ms) > 0
    }

    /// Returns whether holds are so long that a backup would start together with its wallet's retry.
    pub fn is_severe(&self, now_ms: u64) -> bool {
        self.estimate_delay_ms(now_ms) >= MAX_DELAY_MS / 2
    }

    pub fn estimate_delay_ms(&self, now_ms: u64) -> u64 {
        let delay_ms = self.get_decayed_delay_ms(now_ms);
        if delay_ms < MIN_DELAY_MS { 0 } else { delay_ms }
    }

    fn get_decayed_delay_ms(&self, now_ms: u64) -> u64 {
        self.delay_ms.saturating_sub(now_ms.abs_diff(self.updated_at_ms) / DECAY_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_backups_only_with_a_delay_and_a_recent_refusal() {
        let mut congestion = Congestion::default();
        congestion.record_refusal(5_000);
        assert!(!congestion.refuses_backups(5_000));
        congestion.record_delay(600, 5_000);
        assert_eq!([5_999, 6_000].map(|now_ms| congestion.refuses_backups(now_ms)), [true, false]);
    }

    #[test]
    fn follows_lasting_delays_only() {
        let mut congestion = Congestion::default();
        (0..100).for_each(|index| congestion.record_delay(NOMINAL_DELAY_MS, 10 * index));
        assert_eq!(congestion.estimate_delay_ms(990), 0);
        (0..8).for_each(|index| congestion.record_delay(120 - 10 * index, 1_110 + index));
        assert_eq!(congestion.estimate_delay_ms(1_120), 0);
        assert!(!congestion.is_severe(1_120));
        (0..=30).for_each(|index| congestion.record_delay(70, 1_500 + 50 * index));
        assert_eq!([3_000, 6_200].map(|now_ms| congestion.estimate_delay_ms(now_ms)), [MAX_DELAY_MS, 0]);
        assert!(congestion.is_severe(3_000));
    }
}
