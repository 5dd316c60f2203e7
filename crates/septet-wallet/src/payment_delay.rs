//! Keeps a payment from following the wallet's other reads at a fixed interval.
//!
//! Banks can attribute some of those reads to an account: a first sync, or the download of the proving key after it.

use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

/// At 3,000 payments/s, 13,500 other payments start within this time.
const MAX_DELAY_MS: u64 = 4_500;
/// Covers the time that one command takes to end and the next to open the wallet.
const RECENT_READ_MS: u64 = 5_000;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentDelay {
    /// A delay hides a payment only if it is true.
    pub is_ledger_busy: bool,
    /// The local Unix time at which the last read ended, unless a delay has followed it.
    read_time_ms: Option<u64>,
}

impl PaymentDelay {
    pub fn record_read(&mut self, time_ms: u64) {
        self.read_time_ms = Some(time_ms);
    }

    /// Returns the delay of a payment that is ready at `time_ms`. The time since the read does not count toward it,
    /// because banks can predict that time.
    pub fn take_delay(&mut self, time_ms: u64) -> Option<Duration> {
        let is_recent = time_ms.abs_diff(self.read_time_ms.take()?) < RECENT_READ_MS;
        (is_recent && self.is_ledger_busy).then(|| Duration::from_millis(rand::random_range(0..MAX_DELAY_MS)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_from_the_whole_range_once_after_a_recent_read() {
        let draw_delay = |is_ledger_busy, time_ms| {
            let mut payment_delay = PaymentDelay { is_ledger_busy, ..PaymentDelay::default() };
            payment_delay.record_read(10_000);
            let delay = payment_delay.take_delay(time_ms);
            assert_eq!(payment_delay.take_delay(time_ms), None);
            delay
        };
        assert_eq!([draw_delay(false, 10_000), draw_delay(true, 15_000)], [None; 2]);
        let delays: Vec<_> = (0..1_000).map(|_| draw_delay(true, 14_999).unwrap().as_secs()).collect();
        assert_eq!((delays.iter().min(), delays.iter().max()), (Some(&0), Some(&4)));
    }
}
