//! Tells from the checkpoints that a wallet has seen whether other people's operations can hide its own.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::Checkpoint;

/// A quiet ledger gains fewer entries within [`SAMPLE_INTERVAL_MS`], which is one per second. At that rate, the longest
/// delay hides an operation among four others.
const MIN_BUSY_ENTRY_COUNT: u64 = 300;
const SAMPLE_INTERVAL_MS: u64 = 300_000;
/// An idle ledger makes a block each second. One that makes fewer than half as many has stalled.
const MAX_BLOCK_INTERVAL_MS: u64 = 2_000;

/// The default is the genesis.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sample {
    time_ms: u64,
    height: u64,
    entry_count: u64,
}

impl From<&Checkpoint> for Sample {
    fn from(checkpoint: &Checkpoint) -> Self {
        Self { time_ms: checkpoint.time_ms, height: checkpoint.height.0, entry_count: checkpoint.entry_count }
    }
}

/// Two samples that are at least [`SAMPLE_INTERVAL_MS`] apart, oldest first.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LedgerActivity([Sample; 2]);

impl LedgerActivity {
    pub fn record_sample(&mut self, sample: Sample) {
        if sample.time_ms >= self.0[1].time_ms + SAMPLE_INTERVAL_MS {
            self.0 = [self.0[1], sample];
        }
    }

    /// Returns whether the ledger is proved to have been running and nearly idle before the recorded `newest`.
    ///
    /// All entries since the older sample may be recent, so their mean rate proves nothing.
    pub fn is_quiet(&self, newest: Sample) -> bool {
        let older = self.0[0];
        let has_stalled = newest.height.saturating_sub(older.height)
            < newest.time_ms.saturating_sub(older.time_ms) / MAX_BLOCK_INTERVAL_MS;
        let entry_count = newest.entry_count.checked_sub(older.entry_count);
        newest.entry_count < MIN_BUSY_ENTRY_COUNT
            || !has_stalled && entry_count.is_some_and(|count| count < MIN_BUSY_ENTRY_COUNT)
    }

    /// Returns the mean number of entries per second up to the recorded `newest`, unless that is the first sample.
    pub fn compute_rate(&self, newest: Sample) -> Option<u64> {
        let older = self.0.iter().find(|sample| sample.time_ms > 0)?;
        (newest.entry_count.checked_sub(older.entry_count)? * 1_000)
            .checked_div(newest.time_ms.checked_sub(older.time_ms)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records a checkpoint after each of `phases`, which has its seconds, its blocks and its entries. Returns whether
    /// the ledger is quiet after the last one.
    fn is_quiet_after(phases: &[(u64, u64, u64)]) -> bool {
        let mut sample = Sample { time_ms: 1 << 40, height: 1 << 20, entry_count: 1 << 30 };
        let mut activity = LedgerActivity::default();
        activity.record_sample(sample);
        for (seconds, block_count, entry_count) in phases {
            sample.time_ms += seconds * 1_000;
            sample.height += block_count;
            sample.entry_count += entry_count;
            activity.record_sample(sample);
        }
        activity.is_quiet(sample)
    }

    #[test]
    fn is_not_quiet_while_a_delay_hides_an_operation_among_a_few_others() {
        for rate in [1, 2, 100, 700] {
            assert!(!is_quiet_after(&[(10, 100, 10 * rate); 100]), "{rate} entries per second");
        }
        assert!(is_quiet_after(&[(10, 10, 1); 100]));
    }

    #[test]
    fn is_not_quiet_after_a_stall() {
        for seconds in [1, 5, 60, 300, 86_400] {
            assert!(!is_quiet_after(&[(600, 6_000, 1_800_000), (seconds, 3, 0)]), "a stall of {seconds} s");
        }
    }

    #[test]
    fn is_not_quiet_without_proof() {
        assert!(!is_quiet_after(&[]));
        assert!(!is_quiet_after(&[(299, 299, 0)]));
        assert!(is_quiet_after(&[(300, 300, 0)]));
        assert!(!is_quiet_after(&[(86_400, 86_400, 300)]));
    }

    #[test]
    fn is_quiet_while_the_ledger_has_few_entries_in_total() {
        let is_quiet = |entry_count| LedgerActivity::default().is_quiet(Sample { time_ms: 1, height: 1, entry_count });
        assert_eq!([299, 300].map(is_quiet), [true, false]);
    }
}
