//! When a request goes to one more bank, and to which.

use super::AGREEMENT_COUNT;
use crate::backoff::{Backoff, increase_repeat_delay, is_busy};
use septet_api::ClientError;
use septet_crypto::{BankId, MAX_FAULTY_BANKS};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

/// Time without an answer after which one more bank is asked.
const HEDGE_DELAY: Duration = Duration::from_millis(750);
/// Three banks are asked, so at least one answers. The others may then take this long, and a quarter of its time.
const STRAGGLER_DELAY: Duration = Duration::from_millis(40);
/// A first answer that takes longer was probably queued. More requests would only lengthen the banks' queues.
const MAX_UNQUEUED_LATENCY: Duration = Duration::from_millis(250);
/// Time without any of three answers after which one more bank is asked. It exceeds a bank's wait for a checkpoint.
const SILENCE_DELAY: Duration = Duration::from_secs(2);
/// The interval at which a postponed attempt is reconsidered.
const POSTPONEMENT: Duration = Duration::from_millis(100);

/// Returns how much longer than the first of three banks, which took `latency`, the others may take.
pub(super) fn compute_straggler_delay(latency: Duration) -> Duration {
    STRAGGLER_DELAY + latency / 4 + latency.saturating_sub(MAX_UNQUEUED_LATENCY)
}

/// How a request uses the banks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestKind {
    /// One bank's answer suffices, because the wallet verifies it.
    VerifiedQuery,
    /// Three banks must answer. One may take this much longer than another, for its transfers or its disk.
    AgreedQuery(Duration),
}

impl RequestKind {
    /// Returns the number of banks that are asked at the start.
    pub fn get_initial_count(self) -> usize {
        if matches!(self, Self::AgreedQuery(_)) { AGREEMENT_COUNT } else { 1 }
    }
}

/// One call of one bank.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub bank: BankId,
    /// The wait before the call, which is zero for the bank's first attempt.
    pub delay: Duration,
}

impl From<BankId> for Attempt {
    fn from(bank: BankId) -> Self {
        Self { bank, delay: Duration::ZERO }
    }
}

/// The attempts of one request. One more starts whenever an attempt fails or stalls, or all have ended.
pub(super) struct Schedule {
    kind: RequestKind,
    queue: VecDeque<Attempt>,
    /// The banks with an attempt in flight.
    pub active_banks: Vec<BankId>,
    /// The banks whose latest answer was `overloaded`, `unavailable` or `pending`.
    busy_banks: BTreeSet<BankId>,
    /// The time at which the next `due_count` attempts start.
    pub due_time: Instant,
    due_count: usize,
    start: Instant,
    /// The time that the first answer took.
    first_latency: Option<Duration>,
    retry_backoff: Backoff,
}

impl Schedule {
    pub fn new(kind: RequestKind, banks: impl IntoIterator<Item = BankId>, now: Instant) -> Self {
        Self {
            kind,
            queue: banks.into_iter().map(Attempt::from).collect(),
            active_banks: Vec::new(),
            busy_banks: BTreeSet::new(),
            due_time: now,
            due_count: kind.get_initial_count(),
            start: now,
            first_latency: None,
            retry_backoff: Backoff::default(),
        }
    }

    /// Returns the attempts that start at `now`.
    pub fn start_attempts(&mut self, now: Instant) -> Vec<Attempt> {
        if now < self.due_time {
            return Vec::new();
        }
        let attempts: Vec<_> = self.queue.drain(..self.due_count.min(self.queue.len())).collect();
        self.active_banks.extend(attempts.iter().map(|attempt| attempt.bank));
        (self.due_time, self.due_count) = (now + self.compute_hedge_delay(), 1);
        attempts
    }

    /// Limits the active banks to three at `now` while a request or a response of one is in transfer, as `is_transferring` tells.
    ///
    /// One of three is honest. If it is slow too, so is the wallet's own link, which more transfers would only divide.
    pub fn limit_transfers(&mut self, now: Instant, is_transferring: impl Fn(BankId) -> bool) {
        if now < self.due_time || !self.active_banks.iter().any(|&bank| is_transferring(bank)) {
            return;
        }
        match AGREEMENT_COUNT.saturating_sub(self.active_banks.len()) {
            0 => self.due_time = now + POSTPONEMENT,
            free_count => self.due_count = self.due_count.min(free_count),
        }
    }

    /// Returns the time until the next attempt, if none ends meanwhile.
    fn compute_hedge_delay(&self) -> Duration {
        let RequestKind::AgreedQuery(allowance) = self.kind else { return HEDGE_DELAY };
        let Some(latency) = self.first_latency else { return SILENCE_DELAY + allowance };
        // More than two silent banks include a slow honest one, so the delay doubles with each.
        let excess_count = self.active_banks.len().saturating_sub(MAX_FAULTY_BANKS);
        (latency + compute_straggler_delay(latency)) * (1 << excess_count) + allowance
    }

    /// Records that `attempt` ended at `now`, with `error` or with an answer that did not complete the request.
    pub fn finish_attempt(&mut self, Attempt { bank, delay }: Attempt, error: Option<&ClientError>, now: Instant) {
        self.active_banks.retain(|&other| other != bank);
        // A bank that lags by one block fails once, and is asked again before those that have answered.
        let index = if error.is_some() && delay.is_zero() {
            self.queue.partition_point(|attempt| attempt.delay.is_zero())
        } else {
            self.queue.len()
        };
        self.queue.insert(index, Attempt { bank, delay: increase_repeat_delay(delay) });

        let is_busy = error.and_then(ClientError::get_code).is_some_and(is_busy);
        self.busy_banks.remove(&bank);
        self.busy_banks.extend(is_busy.then_some(bank));
        if let RequestKind::AgreedQuery(allowance) = self.kind
            && error.is_none()
            && !self.active_banks.is_empty()
        {
            if self.first_latency.is_none() {
                let latency = *self.first_latency.insert(now - self.start);
                // Two more banks suffice: they replace two faulty ones, or one of them replaces the only faulty one.
                (self.due_time, self.due_count) =
                    (now + compute_straggler_delay(latency) + allowance, MAX_FAULTY_BANKS);
            }
            return;
        }
        let needs_backoff = is_busy && self.has_busy_honest_bank();
        self.due_time = match self.active_banks.is_empty() {
            true if needs_backoff => now + self.retry_backoff.draw_delay(),
            false if needs_backoff => self.due_time,
            false if error.is_none() => now + HEDGE_DELAY,
            _ => now,
        };
    }

    /// Returns whether three banks are busy.
    fn has_busy_honest_bank(&self) -> bool {
        self.busy_banks.len() >= AGREEMENT_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_api::ErrorCode;

    const TIMEOUT: Duration = Duration::from_secs(20);

    /// Returns the start times of the attempts within [`TIMEOUT`], if each bank fails as `get_failure` specifies.
    fn simulate_attempts(kind: RequestKind, get_failure: impl Fn(BankId) -> (Duration, ErrorCode)) -> Vec<Duration> {
        let start = Instant::now();
        let (mut schedule, mut now) = (Schedule::new(kind, BankId::ALL, start), start);
        let (mut start_times, mut responses) = (Vec::new(), Vec::new());
        while now < start + TIMEOUT {
            for attempt in schedule.start_attempts(now) {
                start_times.push(now - start);
                let (latency, code) = get_failure(attempt.bank);
                responses.push((now + attempt.delay + latency, attempt, ClientError::Api(code.into())));
            }
            now = responses.iter().map(|response| response.0).fold(schedule.due_time, Instant::min);
            for (_, attempt, error) in responses.extract_if(.., |response| response.0 == now) {
                schedule.finish_attempt(attempt, Some(&error), now);
            }
        }
        start_times
    }

    #[test]
    fn backs_off_after_three_busy_banks() {
        for code in [ErrorCode::Overloaded, ErrorCode::Unavailable, ErrorCode::Pending] {
            let times = simulate_attempts(RequestKind::VerifiedQuery, |_| (Duration::ZERO, code));
            assert_eq!(times[..3], [Duration::ZERO; 3]);
            // The shortest delays are 0.5 s, 1 s and then 2 s.
            assert!(times[3] >= Duration::from_millis(500) && (7..=14).contains(&times.len()), "{code}: {times:?}");
        }
    }

    #[test]
    fn retries_lagging_banks_without_backoff() {
        let times = simulate_attempts(RequestKind::VerifiedQuery, |_| (Duration::ZERO, ErrorCode::NotCertified));
        assert_eq!(times[..8], [Duration::ZERO; 8]);
    }

    #[test]
    fn asks_one_more_bank_after_each_hedge_delay() {
        let times = simulate_attempts(RequestKind::VerifiedQuery, |_| (TIMEOUT, ErrorCode::Unavailable));
        assert_eq!(times, [0, 1, 2, 3, 4, 5, 6].map(|index| HEDGE_DELAY * index));
    }

    #[test]
    fn replaces_two_silent_banks_soon_after_the_first_answer() {
        let (start, latency) = (Instant::now(), Duration::from_millis(100));
        let mut schedule = Schedule::new(RequestKind::AgreedQuery(Duration::ZERO), BankId::ALL, start);
        let attempts = schedule.start_attempts(start);
        schedule.finish_attempt(attempts[0], None, start + latency);
        assert_eq!(schedule.due_time - start, latency + Duration::from_millis(65));
        assert_eq!((attempts.len(), schedule.start_attempts(schedule.due_time).len()), (3, 2));
    }

    #[test]
    fn adds_few_requests_while_all_banks_are_slow() {
        let (start, latency) = (Instant::now(), Duration::from_secs(1));
        let mut schedule = Schedule::new(RequestKind::AgreedQuery(Duration::ZERO), BankId::ALL, start);
        let attempts = schedule.start_attempts(start);
        schedule.finish_attempt(attempts[0], None, start + latency);
        let mut count_attempts = |end_factor: u32| {
            while schedule.due_time <= start + end_factor * latency {
                schedule.start_attempts(schedule.due_time);
            }
            1 + schedule.active_banks.len()
        };
        assert_eq!([2, 10, 20].map(&mut count_attempts), [3, 5, 6]);
    }

    #[test]
    fn ignores_two_busy_or_silent_banks() {
        for (latency, expected) in [(Duration::ZERO, Duration::ZERO), (TIMEOUT, 2 * HEDGE_DELAY)] {
            let times = simulate_attempts(RequestKind::VerifiedQuery, |bank| {
                if bank.get() <= 2 { (latency, ErrorCode::Pending) } else { (Duration::ZERO, ErrorCode::NotCertified) }
            });
            assert_eq!(times[2..7], [expected; 5]);
        }
    }
}
