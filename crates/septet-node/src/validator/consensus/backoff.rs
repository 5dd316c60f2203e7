//! The view timeout, which follows the last term of each leader.

use std::{collections::BTreeSet, time::Duration};

use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS};

/// The shortest time within which a block, or a confirmed batch, must be finalized.
pub const MIN_VIEW_TIMEOUT: Duration = Duration::from_millis(150);
/// Bounds the interval between vote retransmissions, and with it the time to resume after an outage.
const MAX_VIEW_TIMEOUT: Duration = Duration::from_secs(6);
/// A reconnection lowers the timeout no further, because the network can have slowed down since the value was saved.
const MIN_RESTORED_TIMEOUT: Duration = Duration::from_millis(600);
/// Ratio of the view timeout to the delay from a vote to its finalization, which is two message delays. A batch needs
/// up to three and a half.
const TIMEOUT_MARGIN: f64 = 3.5;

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
    /// The banks whose connection has lowered the timeout since the last progress.
    restored_banks: BTreeSet<BankId>,
    /// The leaders of the blocks that were finalized since the last progress.
    finalized_leaders: BTreeSet<BankId>,
}

/// Returns the third longest duration, which two banks cannot raise above every honest bank's.
fn select_timeout(mut durations: [Duration; BANK_COUNT]) -> Duration {
    durations.sort_unstable();
    durations[BANK_COUNT - 1 - MAX_FAULTY_BANKS].clamp(MIN_VIEW_TIMEOUT, MAX_VIEW_TIMEOUT)
}

impl Backoff {
    pub fn compute_timeout(&self) -> Duration {
        select_timeout(self.samples)
    }

    /// A sample is at most four times the timeout, so that a term that spans an outage does not slow the recovery.
    pub fn record_term(&mut self, leader: BankId, outcome: TermOutcome) {
        let timeout = self.compute_timeout();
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
            self.restored_banks.clear();
            let timeout = self.compute_timeout();
            connected_banks.for_each(|bank| self.saved_timeouts[bank.to_index()] = timeout);
        }
    }

    /// Undoes the backoff since `bank` was last connected. Without it, the quorum may have depended on faulty banks.
    pub fn record_reconnection(&mut self, bank: BankId) {
        if self.restored_banks.insert(bank) {
            let timeout = self.saved_timeouts[bank.to_index()].max(MIN_RESTORED_TIMEOUT);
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
        backoff.record_reconnection(bank);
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
    fn adopts_no_timeout_that_only_two_peers_report() {
        let backoff = &mut Backoff::default();
        for (bank, (timeout_ms, expected_ms)) in BANKS.into_iter().zip([(u64::MAX, 150), (9_000, 150), (700, 700)]) {
            backoff.adopt_peer_timeout(bank, Duration::from_millis(timeout_ms));
            assert_eq!(run_terms(backoff, &[]), expected_ms);
        }
    }
}
