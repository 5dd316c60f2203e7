//! Keeps a session from following the wallet's previous one at an interval that banks can predict.

use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

/// At 3,000 payments/s, 13,500 other payments start within this time.
const MAX_DELAY_MS: u64 = 4_500;
/// A quiet ledger gains fewer entries within [`MAX_DELAY_MS`], which is 730 per second.
const MIN_BUSY_ENTRY_COUNT: u64 = 3_285;
/// Banks may learn whether a sync has found anything, so each covers at least this time. It exceeds
/// [`MAX_DELAY_MS`], so that reading a note does not postpone a monitor's next sync.
const MIN_SYNC_INTERVAL_MS: u64 = 5_000;

/// The size of the ledger at one checkpoint.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct LedgerSample {
    time_ms: u64,
    entry_count: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentDelay {
    /// False only if the ledger is known to have been quiet before the newest checkpoint. A delay would then hide little.
    is_ledger_busy: bool,
    /// Two checkpoints that are at least [`MAX_DELAY_MS`] apart, oldest first.
    samples: [LedgerSample; 2],
    /// The local Unix time at which the last sync received its anchor.
    sync_time_ms: u64,
    /// Whether this process has seen a checkpoint. If not, `is_ledger_busy` may precede a command that saved nothing.
    #[borsh(skip)]
    has_checkpoint: bool,
}

impl PaymentDelay {
    pub fn is_ledger_busy(&self) -> bool {
        self.is_ledger_busy
    }

    /// Returns whether only the wallet file shows the ledger to be quiet.
    pub fn is_quiet_unconfirmed(&self) -> bool {
        !self.is_ledger_busy && !self.has_checkpoint
    }

    /// All entries since the older sample may be recent, so their mean rate proves nothing.
    pub fn record_checkpoint(&mut self, time_ms: u64, entry_count: u64) {
        if time_ms >= self.samples[1].time_ms + MAX_DELAY_MS {
            self.samples = [self.samples[1], LedgerSample { time_ms, entry_count }];
        }
        self.is_ledger_busy = entry_count >= self.samples[0].entry_count + MIN_BUSY_ENTRY_COUNT;
        self.has_checkpoint = true;
    }

    pub fn record_sync(&mut self, clock_time_ms: u64) {
        self.sync_time_ms = clock_time_ms;
    }

    /// Returns the delay of a session. It does not depend on the time of the previous one, which a command that is
    /// killed cannot save.
    pub fn draw_delay(&self) -> Duration {
        Duration::from_millis(if self.is_ledger_busy { rand::random_range(0..MAX_DELAY_MS) } else { 0 })
    }

    /// Returns the delay of a sync that is ready at `clock_time_ms`.
    pub fn draw_sync_delay(&self, clock_time_ms: u64) -> Duration {
        self.get_sync_wait(clock_time_ms) + self.draw_delay()
    }

    /// Returns what remains at `clock_time_ms` of the interval between two syncs.
    pub fn get_sync_wait(&self, clock_time_ms: u64) -> Duration {
        let interval_ms = if self.is_ledger_busy { MIN_SYNC_INTERVAL_MS } else { 0 };
        Duration::from_millis(interval_ms.saturating_sub(clock_time_ms.abs_diff(self.sync_time_ms)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_busy_unless_the_last_seconds_are_known_to_be_quiet() {
        const DAY_MS: u64 = 86_400_000;
        let mut payment_delay = PaymentDelay::default();
        let checkpoints = [
            (DAY_MS, 3_000, false),
            // The mean rate of this day is 0.1 per second.
            (2 * DAY_MS, 12_000, true),
            (2 * DAY_MS + 4_000, 12_000, true),
            (2 * DAY_MS + 5_000, 12_100, false),
            (2 * DAY_MS + 7_000, 18_000, true),
        ];
        for (time_ms, entry_count, expected) in checkpoints {
            payment_delay.record_checkpoint(time_ms, entry_count);
            assert_eq!(payment_delay.is_ledger_busy(), expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn draws_from_the_whole_range_at_any_time() {
        let get_range_seconds = |draw_delay: &dyn Fn() -> Duration| {
            let delays: Vec<_> = (0..1_000).map(|_| draw_delay().as_secs()).collect();
            (*delays.iter().min().unwrap(), *delays.iter().max().unwrap())
        };
        for (is_ledger_busy, time_ms, expected) in
            [(false, 100_000, [(0, 0); 2]), (true, 102_000, [(0, 4), (3, 7)]), (true, 130_000, [(0, 4), (0, 4)])]
        {
            let payment_delay = PaymentDelay { is_ledger_busy, sync_time_ms: 100_000, ..PaymentDelay::default() };
            let session_range = get_range_seconds(&|| payment_delay.draw_delay());
            assert_eq!([session_range, get_range_seconds(&|| payment_delay.draw_sync_delay(time_ms))], expected);
        }
    }
}
