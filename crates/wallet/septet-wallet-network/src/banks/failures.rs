//! The failures of one request, from which its delay is explained.

use super::schedule::Attempt;
use septet_api::ClientError;
use septet_crypto::{BANK_COUNT, BankId};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::Instant;

/// The consecutive connection failures of one bank.
#[derive(Clone, Copy)]
pub(super) struct ConnectionFailures {
    pub count: usize,
    /// The time from the first to the latest.
    pub duration: Duration,
    start: Instant,
}

#[derive(Default)]
pub(super) struct Failures {
    /// The banks that were asked and have sent no response.
    silent_banks: BTreeSet<BankId>,
    /// Set for each bank whose latest attempt could not connect.
    pub connection_failures: [Option<ConnectionFailures>; BANK_COUNT],
    pub last_failure: Option<String>,
}

impl Failures {
    pub fn record_attempt(&mut self, attempt: Attempt) {
        self.silent_banks.extend(attempt.delay.is_zero().then_some(attempt.bank));
    }

    pub fn record_result(&mut self, bank: BankId, error: Option<&ClientError>) {
        let is_refused = matches!(error, Some(ClientError::Connection(_) | ClientError::Unreachable(_)));
        if !is_refused && !matches!(error, Some(ClientError::Transport(_))) {
            self.silent_banks.remove(&bank);
        }
        let bank_failures = &mut self.connection_failures[bank.to_index()];
        *bank_failures = is_refused.then(|| {
            let (count, start) = bank_failures.map_or((0, Instant::now()), |previous| (previous.count, previous.start));
            ConnectionFailures { count: count + 1, duration: start.elapsed(), start }
        });
        if let Some(error) = error {
            self.last_failure = Some(format!("bank {bank}: {error}"));
        }
    }

    /// Names the banks that have not answered, and the latest failure.
    pub fn describe_delay(&self) -> String {
        let numbers: Vec<_> = self.silent_banks.iter().map(BankId::to_string).collect();
        let noun = if numbers.len() == 1 { "bank" } else { "banks" };
        let silence = format!("no answer from {noun} {}", numbers.join(", "));
        match (numbers.is_empty(), self.last_failure.as_deref()) {
            (true, failure) => failure.unwrap_or("too few banks agree").to_owned(),
            (false, None) => silence,
            (false, Some(failure)) => format!("{silence}; {failure}"),
        }
    }
}
