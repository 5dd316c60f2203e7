//! The time for blocks: this machine's clock, unless most banks' clocks disagree with it.

use std::{convert::Infallible, sync::Arc, time::Duration};

use commonware_utils::SystemTimeExt as _;
use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS, QUORUM};
use septet_link::Environment;
use septet_messages::validator::PeerMessage;

use super::{HashedBlock, Orderer};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// The most by which a leader follows the median beyond both the confirmed time and the finalized block time.
/// Block time never decreases, so four wrong clocks must not lead the correct ones far ahead.
const MAX_UNCONFIRMED_CORRECTION_MS: u64 = 120_000;
/// The most that a leader adds to the time of a parent that is ahead of its own time.
const MAX_TIME_STEP_MS: u64 = 500;

/// How far each bank's clock is ahead of this one.
#[derive(Default)]
pub(super) struct ClockOffsets {
    /// Each offset in milliseconds, with the uptime of its measurement.
    reports: [(i64, Duration); BANK_COUNT],
    correction_ms: i64,
    /// Each bank's reported time minus the uptime of its arrival. A step of this machine's clock does not affect it.
    start_times_ms: [Option<u64>; BANK_COUNT],
    /// The last value on which five of `start_times_ms` agreed. Adding the uptime gives the confirmed time.
    confirmed_start_time_ms: Option<u64>,
    finalized_time_ms: u64,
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

    /// Updates the confirmed time if five recent reports are within `tolerance_ms` of each other.
    fn update_confirmed_time(&mut self, now: Duration, tolerance_ms: u64) {
        let reports = self.start_times_ms.iter().zip(&self.reports);
        let recent_reports = reports.filter(|(_, (_, time))| now <= *time + REPORT_LIFETIME);
        let mut times_ms: Vec<_> = recent_reports.filter_map(|(time_ms, _)| *time_ms).collect();
        times_ms.sort_unstable();
        if let Some(quorum) = times_ms.windows(QUORUM).find(|quorum| quorum[QUORUM - 1] - quorum[0] <= tolerance_ms) {
            self.confirmed_start_time_ms = Some(quorum[QUORUM / 2]);
        }
    }

    /// Returns the confirmed time, if `median_time_ms` is too far ahead for a leader to follow.
    ///
    /// `get_uptime` locks and advances the engine's clock, so it is not called while block time is current.
    fn get_holdover_time_ms(&self, get_uptime: impl FnOnce() -> Duration, median_time_ms: u64) -> Option<u64> {
        let is_far_behind = |time_ms: u64| median_time_ms > time_ms.saturating_add(MAX_UNCONFIRMED_CORRECTION_MS);
        let start_time_ms = self.confirmed_start_time_ms.filter(|_| is_far_behind(self.finalized_time_ms))?;
        let confirmed_time_ms = start_time_ms.saturating_add(get_uptime().as_millis() as u64);
        is_far_behind(confirmed_time_ms).then_some(confirmed_time_ms)
    }
}

impl<E: Environment> Orderer<E> {
    /// Returns the median of the banks' clocks, and the time that replaces it during holdover.
    fn read_times_ms(&self) -> (u64, Option<u64>) {
        let offsets = self.clock_offsets.lock();
        let median_time_ms = self.context.current().epoch_millis().saturating_add_signed(offsets.correction_ms);
        (median_time_ms, offsets.get_holdover_time_ms(|| self.engine_clock.get_uptime(), median_time_ms))
    }

    /// Returns the corrected Unix time.
    pub fn get_time_ms(&self) -> u64 {
        let (median_time_ms, holdover_time_ms) = self.read_times_ms();
        holdover_time_ms.unwrap_or(median_time_ms)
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
        let (now_ms, holdover_time_ms) = self.read_times_ms();
        let skew_ms = self.config.get_genesis().max_clock_skew_ms;
        let max_age_ms = skew_ms + self.engine_clock.get_view_timeout().as_millis() as u64;
        let ledger_time_ms =
            ancestor.map_or(0, |block| block.time_ms + block.get_age_ms(self.engine_clock.get_uptime()).max(1));
        // Either the median or the confirmed time is wrong during holdover. Refusing one could halt the ledger.
        let min_time_ms = if holdover_time_ms.is_some() { 0 } else { now_ms.saturating_sub(max_age_ms) };
        (min_time_ms..=now_ms.saturating_add(skew_ms).max(ledger_time_ms)).contains(&time_ms)
    }

    pub fn receive_time(&self, bank: BankId, time_ms: u64) {
        let clock_ms = self.context.current().epoch_millis();
        let skew_ms = self.config.get_genesis().max_clock_skew_ms;
        let finalized_time_ms = self.progress.read().finalized_time_ms;
        let now = self.engine_clock.get_uptime();
        let mut offsets = self.clock_offsets.lock();
        offsets.reports[bank.to_index()] = (time_ms.checked_signed_diff(clock_ms).unwrap_or(i64::MAX), now);
        offsets.start_times_ms[bank.to_index()] = time_ms.checked_sub(now.as_millis() as u64);
        offsets.finalized_time_ms = finalized_time_ms;
        offsets.update_correction(now, skew_ms / 2);
        offsets.update_confirmed_time(now, skew_ms);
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
            let (_, holdover_time_ms) = self.read_times_ms();
            let applied_ms = holdover_time_ms.map_or(correction_ms as f64, |other_ms| other_ms as f64 - time_ms as f64);
            metrics::gauge!("septet_clock_correction_seconds").set(applied_ms / 1_000.0);
            let (now, reports) = (self.engine_clock.get_uptime(), self.clock_offsets.lock().reports);
            let is_different = |(offset_ms, time): &(i64, Duration)| {
                now <= *time + REPORT_LIFETIME && offset_ms.abs_diff(correction_ms) > skew_ms
            };
            let finalized_time_ms = self.progress.read().finalized_time_ms;
            let problem = if holdover_time_ms.is_some() {
                Some("fewer than five clocks confirm a forward step, so proposals use the monotonic clock")
            } else if reports.into_iter().filter(is_different).count() > MAX_FAULTY_BANKS {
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
            ([0, 0, 121_000, 121_000, 121_000, 121_000, 121_000], 0, 121_000),
            ([0, -900, -900, -900, -900, -900, -900], 0, 0),
        ] {
            let reports = offsets_ms.map(|offset_ms| (offset_ms, Duration::ZERO));
            let mut offsets = ClockOffsets { reports, correction_ms: 1, ..Default::default() };
            offsets.update_correction(Duration::from_secs(now_s), 1_000);
            assert_eq!(offsets.correction_ms, expected_ms, "{offsets_ms:?}");
        }
    }

    #[test]
    fn keeps_the_confirmed_time_until_five_clocks_confirm_a_step() {
        for (times_ms, finalized_time_ms, expected_ms) in [
            ([0, 0, 0, 121_000, 121_000, 121_000, 121_000], 0, Some(0)),
            ([0, 0, 0, 121_000, 121_000, 121_000, 121_000], 1_000, None),
            ([0, 0, 121_000, 121_000, 121_000, 121_000, 121_000], 0, None),
            ([0, 1_500, 1_500, u64::MAX, u64::MAX, u64::MAX, u64::MAX], 0, Some(0)),
        ] {
            let mut offsets = ClockOffsets { finalized_time_ms, ..Default::default() };
            assert_eq!(offsets.get_holdover_time_ms(|| Duration::ZERO, times_ms[3]), None);
            for times_ms in [[0; BANK_COUNT], times_ms] {
                offsets.start_times_ms = times_ms.map(Some);
                offsets.update_confirmed_time(Duration::ZERO, 2_000);
            }
            assert_eq!(offsets.get_holdover_time_ms(|| Duration::ZERO, times_ms[3]), expected_ms, "{times_ms:?}");
        }
    }
}
