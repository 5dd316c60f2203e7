//! Admission of sign-ins to the password check, whose Argon2 hash is too expensive to compute for every request.
//!
//! While the queue is full, an attempt needs a correct TOTP code, which is cheap to check. A refused attempt cannot
//! count towards a lockout, because its password is unchecked. To bound the rate of guesses all the same, an account
//! with a recent refusal needs two consecutive codes.

use std::{collections::HashMap, time::Duration};

use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, sleep_until},
};

use super::totp::CodeMatch;
use crate::{ErrorCode, Result};

const MAX_QUEUED_CHECKS: usize = 64;
const MAX_RUNNING_CHECKS: usize = 4;
/// With [`MAX_RUNNING_CHECKS`], this bounds the rate at which failures extend the audit log.
const FAILURE_DELAY: Duration = Duration::from_millis(500);
/// Time after a refusal during which a single code does not bypass the queue. It equals the longest lockout.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(super::sign_in::MAX_LOCKOUT_MS);

/// Bounds the CPU time, memory and audit log entries that unauthenticated requests can consume.
pub(super) struct SignInLimiter {
    queued: Semaphore,
    running: Semaphore,
    /// The time of each existing officer's last refusal. The lock also serializes the checks that bypass the queue.
    refusal_times: Mutex<HashMap<String, Instant>>,
}

impl Default for SignInLimiter {
    fn default() -> Self {
        Self {
            queued: Semaphore::new(MAX_QUEUED_CHECKS),
            running: Semaphore::new(MAX_RUNNING_CHECKS),
            refusal_times: Mutex::default(),
        }
    }
}

/// The result of checking only the TOTP code of an attempt.
pub(super) enum CodeCheck {
    /// The username is unknown, or its account is inactive or locked.
    UnavailableAccount,
    /// The code is wrong or was already used.
    Invalid,
    Valid(CodeMatch),
}

impl SignInLimiter {
    /// Runs `authenticate` if the queue has capacity, or else if `check_code` accepts the attempt's code.
    pub async fn run_attempt<T>(
        &self,
        username: &str,
        check_code: impl FnOnce() -> Result<CodeCheck>,
        authenticate: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        if let Ok(_queue_permit) = self.queued.try_acquire() {
            let _running_permit = self.running.acquire().await;
            // A blocking sleep, because a client that disconnects would cancel an asynchronous one.
            return authenticate().inspect_err(|_| tokio::task::block_in_place(|| std::thread::sleep(FAILURE_DELAY)));
        }
        let mut refusal_times = self.refusal_times.lock().await;
        let start = Instant::now();
        let needs_two_codes = refusal_times.get(username).is_some_and(|&time| start < time + REFUSAL_LIFETIME);
        let code_check = check_code()?;
        if matches!(code_check, CodeCheck::Valid(code) if code.has_previous_code || !needs_two_codes) {
            match authenticate() {
                Err(error) if matches!(error.code, ErrorCode::Unauthenticated | ErrorCode::Throttled) => {}
                outcome => return outcome,
            }
        }
        if !matches!(code_check, CodeCheck::UnavailableAccount) {
            refusal_times.insert(username.to_owned(), start);
        }
        drop(refusal_times);
        // Every refusal has the same latency and message, so that it confirms neither a username nor a code.
        sleep_until(start + FAILURE_DELAY).await;
        Err(ErrorCode::Throttled.with_message(
            "the console is receiving too many failed sign-ins; to sign in, note your current code, wait for the next \
             one, and enter both, such as 123456 654321",
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn admits_only_valid_codes_to_full_queue() {
        let limiter = SignInLimiter { queued: Semaphore::new(0), ..SignInLimiter::default() };
        let create_valid = |has_previous_code| CodeCheck::Valid(CodeMatch { step: 1, has_previous_code });
        for (username, code_check, expected) in [
            ("unknown", CodeCheck::UnavailableAccount, false),
            ("maker", create_valid(false), true),
            ("maker", CodeCheck::Invalid, false),
            ("maker", create_valid(true), true),
            ("maker", create_valid(false), false),
            ("checker", create_valid(false), true),
        ] {
            assert_eq!(limiter.run_attempt(username, || Ok(code_check), || Ok(())).await.is_ok(), expected);
        }
        assert_eq!(limiter.refusal_times.lock().await.keys().collect::<Vec<_>>(), ["maker"]);
    }
}
