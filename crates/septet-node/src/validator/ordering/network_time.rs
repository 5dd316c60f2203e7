//! The time for blocks: this machine's clock, unless most banks' clocks disagree with it.

use std::{convert::Infallible, sync::Arc, time::Duration};

use commonware_utils::SystemTimeExt as _;
use septet_crypto::{BANK_COUNT, BankId};
use septet_link::Environment;
use septet_messages::validator::PeerMessage;

use super::Orderer;

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_LIFETIME: Duration = Duration::from_secs(2);

/// How far each bank's clock is ahead of this one.
#[derive(Default)]
pub(super) struct ClockOffsets {
    /// Each offset in milliseconds, with the uptime of its measurement.
    reports: [(i64, Duration); BANK_COUNT],
    correction_ms: i64,
}

impl ClockOffsets {
    /// Adopts the median offset if it exceeds `tolerance_ms`. A bank without a recent report counts as agreeing with
    /// this clock, so a correction needs four peers, and lies between the clocks of two correct banks.
    fn update_correction(&mut self, now: Duration, tolerance_ms: u64) {
        let mut offsets_ms =
            self.reports.map(|(offset_ms, time)| if now <= time + REPORT_LIFETIME { offset_ms } else { 0 });
        offsets_ms.sort_unstable();
        let median_ms = offsets_ms[BANK_COUNT / 2];
        self.correction_ms = if median_ms.unsigned_abs() > tolerance_ms { median_ms } else { 0 };
    }
}

impl<E: Environment> Orderer<E> {
    /// Returns the corrected Unix time.
    pub(super) fn get_time_ms(&self) -> u64 {
        self.context.current().epoch_millis().saturating_add_signed(self.clock_offsets.lock().correction_ms)
    }

    pub fn receive_time(&self, bank: BankId, time_ms: u64) {
        let offset_ms = time_ms.checked_signed_diff(self.context.current().epoch_millis()).unwrap_or(i64::MAX);
        let now = self.engine_clock.get_uptime();
        let mut offsets = self.clock_offsets.lock();
        offsets.reports[bank.to_index()] = (offset_ms, now);
        offsets.update_correction(now, self.config.get_genesis().max_clock_skew_ms / 2);
    }

    /// Sends this machine's uncorrected time to the peers.
    pub async fn report_time(self: Arc<Self>) -> anyhow::Result<Infallible> {
        loop {
            let time_ms = self.context.current().epoch_millis();
            self.peers.broadcast_messages([PeerMessage::Time { time_ms }]);
            // The own offset is 0, and recording it removes the expired reports.
            self.receive_time(self.config.bank, time_ms);
            let correction_ms = self.clock_offsets.lock().correction_ms;
            metrics::gauge!("septet_clock_correction_seconds").set(correction_ms as f64 / 1_000.0);
            self.context.sleep(REPORT_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrects_only_a_clock_that_four_recent_reports_contradict() {
        for (offsets_ms, now_s, expected_ms) in [
            ([0, i64::MAX, i64::MAX, 9_000, -15, -15, -15], 0, 0),
            ([0, i64::MIN, i64::MAX, 60_000, 60_010, 60_020, 60_030], 0, 60_010),
            ([0, 60_000, 60_000, 60_000, 60_000, 60_000, 60_000], 3, 0),
            ([0, -900, -900, -900, -900, -900, -900], 0, 0),
        ] {
            let reports = offsets_ms.map(|offset_ms| (offset_ms, Duration::ZERO));
            let mut offsets = ClockOffsets { reports, correction_ms: 1 };
            offsets.update_correction(Duration::from_secs(now_s), 1_000);
            assert_eq!(offsets.correction_ms, expected_ms, "{offsets_ms:?}");
        }
    }
}
