//! The time for blocks: this machine's clock, unless most banks' clocks disagree with it.

use std::{convert::Infallible, sync::Arc, time::Duration};

use commonware_utils::SystemTimeExt as _;
use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS, QUORUM};
use septet_link::Environment;
use septet_messages::validator::PeerMessage;

use super::{HashedBlock, Orderer};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// Four of five or six peers can move the time at most this far beyond the finalized block time and the clocks of five.
/// Block time never decreases, so four wrong clocks must not lead the correct ones far ahead.
const MAX_UNCONFIRMED_CORRECTION_MS: i64 = 120_000;
/// The most that a leader adds to the time of a parent that is ahead of its own time.
const MAX_TIME_STEP_MS: u64 = 500;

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
    fn update_correction(&mut self, now: Duration, tolerance_ms: u64, finalized_offset_ms: i64) {
        let mut offsets_ms =
            self.reports.map(|(offset_ms, time)| if now <= time + REPORT_LIFETIME { offset_ms } else { 0 });
        offsets_ms.sort_unstable();
        let median_ms = offsets_ms[BANK_COUNT / 2];
        let confirmed_ms = offsets_ms[BANK_COUNT - QUORUM].max(0);
        // With only four peers, none contradicts them, and the ledger needs this validator.
        let report_count = self.reports.iter().filter(|(_, time)| now <= *time + REPORT_LIFETIME).count();
        let is_plausible = report_count <= QUORUM
            || median_ms <= confirmed_ms.max(finalized_offset_ms).saturating_add(MAX_UNCONFIRMED_CORRECTION_MS);
        let offset_ms = if is_plausible { median_ms } else { confirmed_ms };
        self.correction_ms = if offset_ms.unsigned_abs() > tolerance_ms { offset_ms } else { 0 };
    }
}

impl<E: Environment> Orderer<E> {
    /// Returns the corrected Unix time.
    pub(super) fn get_time_ms(&self) -> u64 {
        self.context.current().epoch_millis().saturating_add_signed(self.clock_offsets.lock().correction_ms)
    }

    /// Returns the time for this validator's child of `parent`.
    ///
    /// If wrong clocks have left the parent far ahead, block time runs at half speed until the clocks reach it.
    pub(super) fn compute_block_time_ms(&self, parent: &HashedBlock) -> u64 {
        let now_ms = self.get_time_ms();
        if parent.time_ms <= now_ms.saturating_add(self.config.get_genesis().max_clock_skew_ms) {
            return now_ms.max(parent.time_ms + 1);
        }
        parent.time_ms + (parent.get_age_ms(self.engine_clock.get_uptime()) / 2).clamp(1, MAX_TIME_STEP_MS)
    }

    /// Returns whether a proposal that descends from `ancestor` may have `time_ms` now.
    ///
    /// A time beyond the skew limit is valid if it is no further ahead than `ancestor` was when it arrived.
    pub(super) fn is_time_current(&self, time_ms: u64, ancestor: Option<&HashedBlock>) -> bool {
        let now_ms = self.get_time_ms();
        let skew_ms = self.config.get_genesis().max_clock_skew_ms;
        let max_age_ms = skew_ms + self.engine_clock.get_view_timeout().as_millis() as u64;
        let ledger_time_ms =
            ancestor.map_or(0, |block| block.time_ms + block.get_age_ms(self.engine_clock.get_uptime()).max(1));
        (now_ms.saturating_sub(max_age_ms)..=now_ms.saturating_add(skew_ms).max(ledger_time_ms)).contains(&time_ms)
    }

    pub fn receive_time(&self, bank: BankId, time_ms: u64) {
        let clock_ms = self.context.current().epoch_millis();
        let compute_offset_ms = |time_ms: u64| time_ms.checked_signed_diff(clock_ms).unwrap_or(i64::MAX);
        let finalized_offset_ms = compute_offset_ms(self.progress.read().finalized_time_ms);
        let now = self.engine_clock.get_uptime();
        let mut offsets = self.clock_offsets.lock();
        offsets.reports[bank.to_index()] = (compute_offset_ms(time_ms), now);
        offsets.update_correction(now, self.config.get_genesis().max_clock_skew_ms / 2, finalized_offset_ms);
    }

    /// Sends this machine's uncorrected time to the peers.
    pub async fn report_time(self: Arc<Self>) -> anyhow::Result<Infallible> {
        let (skew_ms, mut last_problem) = (self.config.get_genesis().max_clock_skew_ms, None);
        loop {
            let time_ms = self.context.current().epoch_millis();
            self.peers.broadcast_messages([PeerMessage::Time { time_ms }]);
            // The own offset is 0, and recording it removes the expired reports.
            self.receive_time(self.config.bank, time_ms);
            let correction_ms = self.clock_offsets.lock().correction_ms;
            metrics::gauge!("septet_clock_correction_seconds").set(correction_ms as f64 / 1_000.0);
            let (now, reports) = (self.engine_clock.get_uptime(), self.clock_offsets.lock().reports);
            let is_different = |(offset_ms, time): &(i64, Duration)| {
                now <= *time + REPORT_LIFETIME && offset_ms.abs_diff(correction_ms) > skew_ms
            };
            let finalized_time_ms = self.progress.read().finalized_time_ms;
            let problem = if reports.into_iter().filter(is_different).count() > MAX_FAULTY_BANKS {
                Some("the clocks of three or more banks differ from this validator's time, which can stop the ledger")
            } else {
                (finalized_time_ms > self.get_time_ms().saturating_add(2 * skew_ms))
                    .then_some("block time is ahead of the banks' clocks, and runs at half speed until they reach it")
            };
            if let Some(problem) = problem.filter(|_| problem != last_problem) {
                tracing::warn!(finalized_time_ms, "{problem}");
            }
            last_problem = problem;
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
            ([0, 0, 0, 121_000, 121_000, 121_000, 121_000], 0, 0),
            ([0, 0, 121_000, 121_000, 121_000, 121_000, 121_000], 0, 121_000),
            ([0, 1_500, 1_500, i64::MAX, i64::MAX, i64::MAX, i64::MAX], 0, 1_500),
            ([0, -900, -900, -900, -900, -900, -900], 0, 0),
        ] {
            let reports = offsets_ms.map(|offset_ms| (offset_ms, Duration::ZERO));
            let mut offsets = ClockOffsets { reports, correction_ms: 1 };
            offsets.update_correction(Duration::from_secs(now_s), 1_000, 0);
            assert_eq!(offsets.correction_ms, expected_ms, "{offsets_ms:?}");
        }
    }
}
