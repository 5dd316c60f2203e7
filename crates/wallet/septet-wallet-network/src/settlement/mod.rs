//! Which banks receive a payment, and when. The wallet and the benchmark's wallets both use this policy.
//!
//! A payment goes to three banks at once, of which one is honest. The first admits it immediately. The others hold it,
//! and admit it only if no batch has it by then, so a failed bank costs [`HOLD_STEP`] instead of a timeout.

#[cfg(test)]
mod tests;

use crate::backoff::{Backoff, increase_repeat_delay, is_busy};
use futures::{StreamExt, stream::FuturesUnordered};
use septet_api::{ApiError, ClientError, ErrorCode, HealthyBanks};
use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS};
use std::{collections::VecDeque, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

/// Time without a result after which one more bank receives the payment. It matters only if three banks fail.
pub const RETRY_TIMEOUT: Duration = Duration::from_millis(750);
/// How much longer each backup holds the payment than the previous bank. It exceeds the time in which five banks
/// acknowledge a batch: a seal, two verifications and a round trip.
pub const HOLD_STEP: Duration = Duration::from_millis(60);
/// Polling starts when a payment is still `pending` after this time, and continues while the bank holds each poll as long.
const MIN_POLL_DURATION: Duration = Duration::from_secs(1);
/// Number of banks among which one is honest.
const AGREEMENT_COUNT: usize = MAX_FAULTY_BANKS + 1;

/// Moves the `banks` that most of the banks' health `reports` omit to the end.
///
/// Two false reports can put two faulty banks first, which costs two hold steps.
pub fn rank_banks(banks: &mut [BankId], reports: &[HealthyBanks]) {
    banks.sort_by_key(|&bank| 2 * reports.iter().filter(|report| !report.contains(bank)).count() > reports.len());
}

/// Submits a payment to `banks`, the preferred ones first, until it has a certificate or three banks' equal rejection.
///
/// `submit` sends it to one bank with a hold time, and verifies the certificate. The caller sets the overall timeout.
pub async fn settle_payment<C, F>(
    banks: impl IntoIterator<Item = BankId>,
    retry_timeout: Duration,
    submit: impl Fn(BankId, Duration) -> F,
) -> Result<C, ApiError>
where
    F: Future<Output = Result<C, ClientError>>,
{
    let submit = &submit;
    let run_attempt = |attempt: Attempt| async move {
        if !attempt.delay.is_zero() {
            sleep(attempt.delay).await;
        }
        (attempt, submit(attempt.bank, attempt.hold).await)
    };
    let mut schedule = Schedule::new(banks);
    let holds = (0..AGREEMENT_COUNT as u32).map(|index| index * HOLD_STEP);
    let mut attempts: FuturesUnordered<_> =
        holds.filter_map(|hold| schedule.start_attempt(Duration::ZERO, hold)).map(run_attempt).collect();
    let mut retry_time = Instant::now() + retry_timeout;
    loop {
        let next_attempt = tokio::select! {
            biased;
            Some((attempt, result)) = attempts.next() => match result {
                Ok(certificate) => return Ok(certificate),
                Err(error) => schedule.replace_attempt(attempt, error, !attempts.is_empty())?,
            },
            () = sleep_until(retry_time) => {
                retry_time = Instant::now() + retry_timeout + schedule.backoff.draw_delay();
                schedule.start_attempt(Duration::ZERO, Duration::ZERO)
            }
        };
        if let Some(attempt) = next_attempt {
            // A faulty bank could otherwise postpone every retry by answering `pending`.
            if !attempt.is_poll {
                retry_time = retry_time.max(Instant::now() + attempt.delay + retry_timeout);
            }
            attempts.push(run_attempt(attempt));
        }
    }
}

/// One submission to one bank.
#[derive(Clone, Copy)]
struct Attempt {
    bank: BankId,
    /// The wallet's wait before it sends the request.
    delay: Duration,
    /// The bank's wait before it admits the payment.
    hold: Duration,
    /// The time at which both have passed.
    admission_time: Instant,
    /// Whether it repeats a request that was answered `pending`.
    is_poll: bool,
}

struct Schedule {
    /// The banks without an attempt in flight, in the order in which they are asked.
    idle_banks: VecDeque<BankId>,
    /// The least delay before each bank's next attempt.
    repeat_delays: [Duration; BANK_COUNT],
    /// The code of each bank's latest answer.
    codes: [Option<ErrorCode>; BANK_COUNT],
    backoff: Backoff,
    start_time: Instant,
    /// Whether a poll is in flight. There is at most one.
    is_polling: bool,
}

impl Schedule {
    fn new(banks: impl IntoIterator<Item = BankId>) -> Self {
        Self {
            idle_banks: banks.into_iter().collect(),
            repeat_delays: [Duration::ZERO; BANK_COUNT],
            codes: [None; BANK_COUNT],
            backoff: Backoff::default(),
            start_time: Instant::now(),
            is_polling: false,
        }
    }

    fn start_attempt(&mut self, min_delay: Duration, hold: Duration) -> Option<Attempt> {
        let bank = self.idle_banks.pop_front()?;
        let repeat_delay = &mut self.repeat_delays[bank.to_index()];
        let delay = min_delay.max(*repeat_delay);
        *repeat_delay = increase_repeat_delay(*repeat_delay);
        Some(Attempt { bank, delay, hold, admission_time: Instant::now() + delay + hold, is_poll: false })
    }

    /// Returns the attempt that replaces the `failed` one, if any does, or the rejection on which three banks agree.
    fn replace_attempt(
        &mut self,
        failed: Attempt,
        error: ClientError,
        has_other_attempts: bool,
    ) -> Result<Option<Attempt>, ApiError> {
        let code = error.get_code();
        self.codes[failed.bank.to_index()] = code;
        // Without a request in flight, the oldest payments of a stall would learn of their certificates last.
        let wait_start_time = if failed.is_poll { failed.admission_time } else { self.start_time };
        self.is_polling &= !failed.is_poll;
        if code == Some(ErrorCode::Pending) && !self.is_polling && wait_start_time.elapsed() >= MIN_POLL_DURATION {
            self.is_polling = true;
            // During a stall, a bank keeps a request open only if it has a hold.
            let (hold, admission_time) = (HOLD_STEP, Instant::now() + HOLD_STEP);
            return Ok(Some(Attempt { delay: Duration::ZERO, hold, admission_time, is_poll: true, ..failed }));
        }
        self.idle_banks.push_back(failed.bank);
        if let ClientError::Api(rejection) = error
            && !rejection.code.is_transient()
        {
            if self.count_answers(|code| code == rejection.code) >= AGREEMENT_COUNT {
                return Err(rejection);
            }
            // A backup checks the payment only after its hold, so further banks confirm a rejection sooner.
            return Ok(self.start_attempt(Duration::ZERO, Duration::ZERO));
        }
        let needs_backoff = code.is_some_and(is_busy) && self.count_answers(is_busy) >= AGREEMENT_COUNT;
        // These answers describe the load on all banks, which a further attempt would raise.
        let is_loaded = needs_backoff || matches!(code, Some(ErrorCode::Overloaded | ErrorCode::Pending));
        if is_loaded && has_other_attempts {
            return Ok(None);
        }
        let delay = if needs_backoff { self.backoff.draw_delay() } else { Duration::ZERO };
        Ok(self.start_attempt(delay, failed.admission_time.saturating_duration_since(Instant::now() + delay)))
    }

    fn count_answers(&self, condition: impl Fn(ErrorCode) -> bool) -> usize {
        self.codes.iter().filter(|code| code.is_some_and(&condition)).count()
    }
}
