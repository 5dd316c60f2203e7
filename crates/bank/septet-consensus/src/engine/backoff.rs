//! The view timeout, which follows the last term of each leader, and the measured delays of the network and the log.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS};

/// The shortest time within which a block, or a confirmed batch, must be finalized.
pub const MIN_VIEW_TIMEOUT: Duration = Duration::from_millis(150);
/// Bounds the interval between vote retransmissions, and with it the time to resume after an outage.
const MAX_VIEW_TIMEOUT: Duration = Duration::from_secs(6);
/// A reconnection lowers the timeout no further, because the network can have slowed down since the value was saved.
const MIN_RESTORED_TIMEOUT: Duration = Duration::from_millis(600);
/// Without progress, a bank's reconnection lowers the timeout again only after this time, which then doubles.
const MIN_RESTORATION_INTERVAL: Duration = Duration::from_secs(10);
/// Ratio of the view timeout to the delay from a vote to its finalization, which is two message delays. A batch needs
/// up to three and a half.
const TIMEOUT_MARGIN: f64 = 3.5;
/// The same ratio for a delay that is computed from a round trip and two syncs. It suffices for the three message delays
/// of a view, and is lower so that the terms decide once they have been measured.
const ESTIMATE_MARGIN: f64 = 2.5;

/// How a term ended.
#[derive(Clone, Copy, Debug)]
pub enum TermOutcome {
    /// Its leader was suspended or not connected.
    Skipped,
    /// `mean_delay` is the mean time from this validator's vote for a block to its finalization.
    Completed {
        mean_delay: Duration,
    },
    Failed {
        last_view_duration: Duration,
    },
}

impl TermOutcome {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Skipped => "skipped",
            Self::Completed { .. } => "completed",
            Self::Failed { .. } => "failed",
        }
    }
}

#[derive(Default)]
pub struct Backoff {
    /// The timeout that each bank's last term as leader needed.
    samples: [Duration; BANK_COUNT],
    reported_timeouts: [Duration; BANK_COUNT],
    /// The timeout to which each bank's next connection returns.
    saved_timeouts: [Duration; BANK_COUNT],
    /// For each bank whose connection has lowered the timeout since the last progress, the uptime at which it last did,
    /// and the interval before it may again.
    restorations: BTreeMap<BankId, (Duration, Duration)>,
    /// The leaders of the blocks that were finalized since the last progress.
    finalized_leaders: BTreeSet<BankId>,
    /// The last result of [`compute_min_timeout`].
    min_timeout: Duration,
}

/// Returns the timeout that a view needs with `round_trip` to a quorum and `sync_duration` before each vote.
///
/// No leader affects either value, so one measurement suffices, while the samples need three terms.
pub fn compute_min_timeout(round_trip: Duration, sync_duration: Duration) -> Duration {
    (round_trip + 2 * sync_duration).mul_f64(ESTIMATE_MARGIN).clamp(MIN_VIEW_TIMEOUT, MAX_VIEW_TIMEOUT)
}

/// Returns the third longest duration, which two banks cannot raise above every honest bank's.
fn select_timeout(mut durations: [Duration; BANK_COUNT]) -> Duration {
    durations.sort_unstable();
    durations[BANK_COUNT - 1 - MAX_FAULTY_BANKS].clamp(MIN_VIEW_TIMEOUT, MAX_VIEW_TIMEOUT)
}

impl Backoff {
    pub fn compute_timeout(&self) -> Duration {
        select_timeout(self.samples).max(self.min_timeout)
    }

    pub fn get_min_timeout(&self) -> Duration {
        self.min_timeout
    }

    pub fn set_min_timeout(&mut self, timeout: Duration) {
        self.min_timeout = timeout;
    }

    /// A sample is at most four times the timeout, so that a term that spans an outage does not slow the recovery.
    pub fn record_term(&mut self, leader: BankId, outcome: TermOutcome) {
        // `min_timeout` can come from an outage, and must end with it.
        let timeout = select_timeout(self.samples);
        let sample = match outcome {
            TermOutcome::Skipped => Duration::ZERO,
            TermOutcome::Completed { mean_delay } => mean_delay.mul_f64(TIMEOUT_MARGIN),
            TermOutcome::Failed { last_view_duration } => 2 * last_view_duration.max(timeout),
        };
        self.samples[leader.to_index()] = sample.min(4 * timeout);
    }

    /// Replaces the own samples with the peers' timeouts, for a validator that does not vote yet.
    pub fn adopt_peer_timeout(&mut self, bank: BankId, timeout: Duration) {
        self.reported_timeouts[bank.to_index()] = timeout;
        self.samples.fill(select_timeout(self.reported_timeouts));
    }

    /// Saves the timeout for `connected_banks` if `leader` is the third to have a block finalized since the last time.
    ///
    /// One of those leaders is honest. A bank that keeps reconnecting therefore cannot prevent progress.
    pub fn record_finalization(&mut self, leader: BankId, connected_banks: impl Iterator<Item = BankId>) {
        self.finalized_leaders.insert(leader);
        if self.finalized_leaders.len() > MAX_FAULTY_BANKS {
            self.finalized_leaders.clear();
            self.restorations.clear();
            let timeout = select_timeout(self.samples);
            connected_banks.for_each(|bank| self.saved_timeouts[bank.to_index()] = timeout);
        }
    }

    /// Undoes the backoff since `bank` was last connected. Without it, the quorum may have depended on faulty banks.
    pub fn record_reconnection(&mut self, bank: BankId, uptime: Duration) {
        let timeout = self.saved_timeouts[bank.to_index()].max(MIN_RESTORED_TIMEOUT);
        let (last_uptime, interval) = self.restorations.get(&bank).copied().unwrap_or_default();
        if uptime >= last_uptime + interval && self.samples.iter().any(|&sample| sample > timeout) {
            self.restorations.insert(bank, (uptime, MIN_RESTORATION_INTERVAL.max(2 * interval)));
            self.samples = self.samples.map(|sample| sample.min(timeout));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BANKS: [BankId; BANK_COUNT] = BankId::ALL;
    const TIMED_OUT: TermOutcome = TermOutcome::Failed { last_view_duration: Duration::ZERO };
    const STALLED: TermOutcome = TermOutcome::Failed { last_view_duration: Duration::from_secs(60) };

    fn complete_term(mean_delay_ms: u64) -> TermOutcome {
        TermOutcome::Completed { mean_delay: Duration::from_millis(mean_delay_ms) }
    }

    /// Gives `outcomes` to the banks in turn, from bank 1, and returns the timeout in milliseconds.
    fn run_terms(backoff: &mut Backoff, outcomes: &[TermOutcome]) -> u64 {
        BANKS.into_iter().cycle().zip(outcomes).for_each(|(leader, outcome)| backoff.record_term(leader, *outcome));
        backoff.compute_timeout().as_millis() as u64
    }

    fn finalize_blocks(backoff: &mut Backoff, leaders: &[BankId], connected_banks: &[BankId]) {
        leaders.iter().for_each(|&leader| backoff.record_finalization(leader, connected_banks.iter().copied()));
    }

    fn reconnect_bank(backoff: &mut Backoff, bank: BankId) -> u64 {
        backoff.record_reconnection(bank, Duration::ZERO);
        run_terms(backoff, &[])
    }

    #[test]
    fn ignores_two_slow_leaders() {
        let outcomes = [&[STALLED, complete_term(9_000)][..], &[complete_term(35); 5]].concat();
        assert_eq!(run_terms(&mut Backoff::default(), &outcomes.repeat(3)), 150);
    }

    #[test]
    fn backs_off_after_three_failed_terms_and_recovers() {
        let backoff = &mut Backoff::default();
        assert_eq!(run_terms(backoff, &[TIMED_OUT; 3]), 300);
        assert_eq!(run_terms(backoff, &[STALLED; 14]), 6_000);
        assert_eq!(run_terms(backoff, &[complete_term(35); 5]), 150);
    }

    #[test]
    fn returns_to_timeout_from_before_the_disconnection() {
        let backoff = &mut Backoff::default();
        assert_eq!(run_terms(backoff, &[complete_term(200); 7]), 700);
        finalize_blocks(backoff, &BANKS[..3], &BANKS);
        run_terms(backoff, &[STALLED; 14]);
        finalize_blocks(backoff, &BANKS[..3], &BANKS[1..]);
        assert_eq!([BANKS[1], BANKS[0]].map(|bank| reconnect_bank(backoff, bank)), [6_000, 700]);
    }

    #[test]
    fn ignores_repeated_reconnections_until_an_honest_block_is_final() {
        let backoff = &mut Backoff::default();
        for (leaders, expected_ms) in [(&BANKS[..0], 600), (&BANKS[..2].repeat(9), 6_000), (&BANKS[2..3], 600)] {
            run_terms(backoff, &[STALLED; 14]);
            finalize_blocks(backoff, leaders, &BANKS[1..]);
            assert_eq!(reconnect_bank(backoff, BANKS[0]), expected_ms);
        }
    }

    #[test]
    fn lowers_the_timeout_after_the_first_connection_and_then_at_doubling_intervals() {
        let backoff = &mut Backoff::default();
        backoff.record_reconnection(BANKS[0], Duration::ZERO);
        for (uptime_s, expected_ms) in
            [(1, 600), (10, 6_000), (11, 600), (30, 6_000), (31, 600), (70, 6_000), (71, 600)]
        {
            run_terms(backoff, &[STALLED; 14]);
            backoff.record_reconnection(BANKS[0], Duration::from_secs(uptime_s));
            assert_eq!(run_terms(backoff, &[]), expected_ms, "uptime_s is {uptime_s}");
        }
    }

    #[test]
    fn adopts_no_timeout_that_only_two_peers_report() {
        let backoff = &mut Backoff::default();
        for (bank, (timeout_ms, expected_ms)) in BANKS.into_iter().zip([(u64::MAX, 150), (9_000, 150), (700, 700)]) {
            backoff.adopt_peer_timeout(bank, Duration::from_millis(timeout_ms));
            assert_eq!(run_terms(backoff, &[]), expected_ms);
        }
    }
}
