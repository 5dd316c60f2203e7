//! The event loop of one request.

use super::Banks;
use super::failures::{ConnectionFailures, Failures};
use super::schedule::{RequestKind, Schedule};
use crate::{NetworkError, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use septet_api::reads::MAX_REQUEST_BYTES;
use septet_api::{ApiClient, ClientError, MAX_TRANSFER_TIME, MIN_PROGRESS_BYTES, compute_upload_time};
use septet_crypto::{BANK_COUNT, BankId};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// How long a bank must refuse connections to count as unreachable. All workers restart at a change of the committee.
const RECONNECT_PERIOD: Duration = Duration::from_secs(3);
/// A bank that has sent fewer bytes may have sent only settings, session tickets and headers.
const MIN_SENDING_BYTES: usize = 1024;
/// The timeout is at least this multiple of the first answer's latency. Replacing a silent bank takes over three times
/// that latency, including the wait for stragglers.
const MIN_TIMEOUT_LATENCY_FACTOR: u32 = 5;
/// Time without a result after which the [`DelayHandler`](super::DelayHandler) is called.
pub(super) const DELAY_REPORT_TIME: Duration = Duration::from_secs(2);

/// Names the time since `wait_start`, which exceeds `timeout_seconds` if answers have extended the wait.
pub(super) fn create_timeout_error(wait_start: Instant, cause: &str) -> NetworkError {
    NetworkError::Unavailable(format!("no result within {} s; {cause}", wait_start.elapsed().as_secs()))
}

impl Banks {
    /// Sends `request` to the banks, and passes their answers to `decide` until it has a result.
    ///
    /// The timeout restarts while a request is leaving or a response is arriving, so their sizes do not limit the speed of the connection.
    /// `wait_start` is the start of the caller's first attempt, from which a timeout error counts.
    pub(super) async fn collect_answers<T, R, F>(
        &self,
        wait_start: Instant,
        kind: RequestKind,
        request: impl Fn(BankId, ApiClient) -> F,
        mut decide: impl FnMut(BankId, T) -> Option<R>,
    ) -> Result<R>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let start = Instant::now();
        let (mut deadline, mut report_time) = (start + self.get_timeout(), Some(start + DELAY_REPORT_TIME));
        let banks = self.preference.lock().clone();
        let (mut schedule, mut failures) = (Schedule::new(kind, banks, start), Failures::default());
        let (mut calls, mut partial_sizes) = (FuturesUnordered::new(), [0; BANK_COUNT]);
        let mut has_answer = false;
        loop {
            let now = Instant::now();
            if now >= deadline {
                // Each repeated attempt counts as an upload, so the time since the first limits them.
                let is_uploading = now < start + compute_upload_time(MAX_REQUEST_BYTES)
                    && BankId::ALL.into_iter().any(|bank| self.may_be_uploading(bank));
                if !(self.detect_progress(&mut partial_sizes) || is_uploading) || now >= start + MAX_TRANSFER_TIME {
                    return Err(create_timeout_error(wait_start, &failures.describe_delay()));
                }
                deadline = now + self.get_timeout();
            }
            if report_time.take_if(|time| *time <= now).is_some() {
                self.report_delay(&failures);
            }
            let may_be_queued =
                |bank: BankId| self.workers[bank.to_index()].lock().iter().any(ApiClient::may_be_queued);
            schedule.limit_transfers(now, |bank| {
                self.is_sending(bank) || self.may_be_uploading(bank) || may_be_queued(bank)
            });
            for attempt in schedule.start_attempts(now) {
                failures.record_attempt(attempt);
                calls.push(self.call_bank(attempt, &request));
            }
            let timers = [Some(schedule.due_time), report_time];
            let (attempt, answer) = tokio::select! {
                biased;
                Some(response) = calls.next() => response,
                () = sleep_until(timers.into_iter().flatten().fold(deadline, Instant::min)) => {
                    self.demote_banks(&schedule.active_banks);
                    continue;
                }
            };
            self.require_kept_blocks()?;
            failures.record_result(attempt.bank, answer.as_ref().err());
            schedule.finish_attempt(attempt, answer.as_ref().err(), Instant::now());
            match answer.map(|answer| decide(attempt.bank, answer)) {
                Ok(Some(result)) => return Ok(result),
                Ok(None) if !std::mem::replace(&mut has_answer, true) => {
                    let latency = start.elapsed().min(self.get_timeout());
                    deadline = deadline.max(start + latency * MIN_TIMEOUT_LATENCY_FACTOR);
                }
                Ok(None) => {}
                Err(_) => self.demote_banks(&[attempt.bank]),
            }
            self.require_reachable_banks(kind.get_initial_count(), &failures)?;
        }
    }

    /// Returns the number of bytes that have arrived of the incomplete responses of `bank`.
    fn count_partial_bytes(&self, bank: BankId) -> usize {
        self.workers[bank.to_index()].lock().iter().map(ApiClient::count_partial_bytes).sum()
    }

    /// Returns whether a response of `bank` is arriving.
    pub(super) fn is_sending(&self, bank: BankId) -> bool {
        self.count_partial_bytes(bank) >= MIN_SENDING_BYTES
    }

    fn may_be_uploading(&self, bank: BankId) -> bool {
        self.workers[bank.to_index()].lock().iter().any(ApiClient::may_be_uploading)
    }

    /// Updates the `partial_sizes` of each bank's incomplete responses, and returns whether one has grown enough.
    fn detect_progress(&self, partial_sizes: &mut [usize; BANK_COUNT]) -> bool {
        let sizes = BankId::ALL.map(|bank| self.count_partial_bytes(bank));
        let previous_sizes = std::mem::replace(partial_sizes, sizes);
        sizes.into_iter().zip(previous_sizes).any(|(size, previous_size)| size >= previous_size + MIN_PROGRESS_BYTES)
    }

    pub(super) fn report_delay(&self, failures: &Failures) {
        let timeout_seconds = self.settings.timeout_seconds;
        (self.delay_handler)(&format!(
            "Waiting for the banks (timeout_seconds is {timeout_seconds}): {}",
            failures.describe_delay()
        ));
    }

    /// Counts the banks that may be reachable. A bank is unreachable once each of its workers has refused a
    /// connection and one has refused another, over at least [`RECONNECT_PERIOD`].
    fn count_reachable_banks(&self, failures: &Failures) -> usize {
        let is_reachable = |&index: &usize| {
            let worker_count = self.workers[index].lock().len();
            let may_recover = |bank_failures: ConnectionFailures| {
                bank_failures.count <= worker_count || bank_failures.duration < RECONNECT_PERIOD
            };
            worker_count > 0 && failures.connection_failures[index].is_none_or(may_recover)
        };
        (0..BANK_COUNT).filter(is_reachable).count()
    }

    /// Fails unless `required_count` banks may be reachable.
    pub(super) fn require_reachable_banks(&self, required_count: usize, failures: &Failures) -> Result<()> {
        let reachable_count = self.count_reachable_banks(failures);
        let Some(cause) = failures.last_failure.as_ref().filter(|_| reachable_count < required_count) else {
            return Ok(());
        };
        let route = self.settings.proxy_address.as_ref().map(|address| format!(" through the proxy at {address}"));
        Err(NetworkError::Unavailable(format!(
            "{} of {BANK_COUNT} are unreachable{}; {cause}",
            BANK_COUNT - reachable_count,
            route.unwrap_or_default()
        )))
    }
}
