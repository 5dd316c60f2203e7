//! Sign-in with a password and a TOTP code, and its throttling.
//!
//! Only failures with one correct factor lock an account, so knowing a username is not enough to lock its owner out.
//! A response must then not tell whether a failure had a correct factor, so it depends only on the count of all failures.

use argon2::{Argon2, PasswordHasher as _, PasswordVerifier as _};
use rusqlite::{Connection, OptionalExtension as _};
use tokio::task::block_in_place;

use super::{
    Officers,
    administration::derive_enrollment_code,
    sign_in_limiter::CodeCheck,
    tokens::{TOKEN_BYTES, TokenKind, insert_token},
    totp,
};
use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    model::{IssuedToken, Secret, SignInRequest, UNKNOWN_TEXT, normalize_username},
    time::{DAY_MS, HOUR_MS, MINUTE_MS, format_time, get_time_ms},
};

/// Consecutive failures after which a username must wait between attempts.
const MAX_UNTHROTTLED_FAILURES: u32 = 5;
const MIN_LOCKOUT_MS: u64 = 30_000;
pub(super) const MAX_LOCKOUT_MS: u64 = 15 * MINUTE_MS;
pub(super) const MAX_TOKEN_LIFETIME_HOURS: u32 = 366 * 24;

/// The stored form of an officer's two factors.
pub(crate) struct StoredFactors {
    pub password_hash: String,
    pub totp_secret: Secret,
}

pub(super) fn hash_password(password: &Secret) -> anyhow::Result<String> {
    Ok(block_in_place(|| Argon2::default().hash_password(password.expose().as_bytes()))?.to_string())
}

impl StoredFactors {
    pub fn new(password: &Secret, totp_secret: &Secret) -> Result<Self> {
        Ok(Self { password_hash: hash_password(password)?, totp_secret: totp_secret.clone() })
    }

    fn verify(self, request: &SignInRequest) -> Result<FactorCheck> {
        let totp_step = totp::check_code(&self.totp_secret, &request.code)?.map(|code| code.step);
        let password = request.password.expose().as_bytes();
        let verdict = block_in_place(|| Argon2::default().verify_password(password, self.password_hash.as_str()));
        Ok(FactorCheck { password_hash: self.password_hash, is_password_correct: verdict.is_ok(), totp_step })
    }
}

/// The comparison of an attempt with an officer's stored factors.
struct FactorCheck {
    /// The hash against which the password was checked. A concurrent change of the password voids the check.
    password_hash: String,
    is_password_correct: bool,
    /// The time step of the code, if the code is current.
    totp_step: Option<u64>,
}

/// Returns how long an account is locked after `failure_count` consecutive failures.
fn compute_lockout_ms(failure_count: u32) -> u64 {
    let excess_count = failure_count.checked_sub(MAX_UNTHROTTLED_FAILURES);
    excess_count.map_or(0, |excess_count| MAX_LOCKOUT_MS.min(MIN_LOCKOUT_MS << excess_count.min(16)))
}

/// Returns whether `check` authenticates the officer, and updates the officer's lockout and last used code.
///
/// Correct factors of an unconfirmed officer give an error with the enrollment code, and change nothing.
fn apply_check(connection: &Connection, username: &str, check: &FactorCheck) -> Result<bool> {
    let now_ms = get_time_ms();
    // A lockout that ends later than the longest one was set under a wrong clock.
    let sql = "SELECT last_totp_step, one_factor_failure_count, status = 'active' FROM officers
               WHERE username = ? AND password_hash = ? AND locked_until_ms - ? NOT BETWEEN 1 AND ?";
    let values = (username, &check.password_hash, now_ms, MAX_LOCKOUT_MS);
    let state = connection.query_one(sql, values, |row| row.try_into()).optional()?;
    let Some((last_totp_step, failure_count, is_active)): Option<(u64, u32, bool)> = state else {
        return Ok(false);
    };
    // The code with which the officer has just enrolled may still be the current one.
    match (check.is_password_correct, check.totp_step.filter(|&step| step > last_totp_step || !is_active)) {
        (true, Some(step)) => {
            require!(
                is_active,
                Forbidden,
                "your account is not confirmed yet; ask an auditor in person to confirm it with your enrollment code {}",
                derive_enrollment_code(&check.password_hash)
            );
            let sql = "UPDATE officers SET last_totp_step = ?, last_sign_in_ms = ?, one_factor_failure_count = 0
                       WHERE username = ?";
            connection.execute(sql, (step, now_ms, username))?;
            Ok(true)
        }
        (false, None) => Ok(false),
        _ => {
            let sql = "UPDATE officers SET one_factor_failure_count = ?, locked_until_ms = ? WHERE username = ?";
            connection.execute(sql, (failure_count + 1, now_ms + compute_lockout_ms(failure_count + 1), username))?;
            Ok(false)
        }
    }
}

/// Counts a failure, and returns its error. The stated wait is at least as long as any lockout from these failures.
fn count_failure(connection: &Connection, username_hash: &[u8; 32]) -> Result<ConsoleError> {
    let now_ms = get_time_ms();
    connection.execute("DELETE FROM sign_in_failures WHERE last_failure_ms < ?", [now_ms.saturating_sub(DAY_MS)])?;
    let sql = "INSERT INTO sign_in_failures VALUES (?1, 1, ?2)
               ON CONFLICT DO UPDATE SET failure_count = failure_count + 1, last_failure_ms = ?2
               RETURNING failure_count";
    let cause = "the username, password or code is wrong, or the code was already used";
    Ok(match compute_lockout_ms(connection.query_one(sql, (username_hash, now_ms), |row| row.get(0))?) / 1000 {
        0 => ErrorCode::Unauthenticated.with_message(cause),
        wait_seconds => ErrorCode::Throttled.with_message(format_args!(
            "too many failed sign-ins; check the password and the code, and try again in {wait_seconds} seconds"
        )),
    })
}

fn find_factors(connection: &Connection, username: &str) -> Result<Option<StoredFactors>> {
    let sql = "SELECT password_hash, totp_secret FROM officers WHERE username = ? AND totp_secret IS NOT NULL";
    let factors = connection.query_one(sql, [username], |row| {
        Ok(StoredFactors { password_hash: row.get(0)?, totp_secret: row.get::<_, String>(1)?.into() })
    });
    Ok(factors.optional()?)
}

fn check_unused_code(connection: &Connection, username: &str, code: &Secret) -> Result<CodeCheck> {
    let sql = "SELECT totp_secret, last_totp_step FROM officers
               WHERE username = ? AND status = 'active' AND totp_secret NOTNULL
                   AND locked_until_ms - ? NOT BETWEEN 1 AND ?";
    let values = (username, get_time_ms(), MAX_LOCKOUT_MS);
    let state = connection.prepare_cached(sql)?.query_one(values, |row| row.try_into()).optional()?;
    let Some((totp_secret, last_totp_step)): Option<(String, u64)> = state else {
        return Ok(CodeCheck::UnavailableAccount);
    };
    let unused_code = totp::check_code(&totp_secret.into(), code)?.filter(|code| code.step > last_totp_step);
    Ok(unused_code.map_or(CodeCheck::Invalid, CodeCheck::Valid))
}

impl Officers {
    /// Checks both factors and issues a token. A failure does not tell which part was wrong.
    pub async fn sign_in(&self, request: &SignInRequest, kind: TokenKind, lifetime_hours: u32) -> Result<IssuedToken> {
        let is_valid_lifetime = (1..=MAX_TOKEN_LIFETIME_HOURS).contains(&lifetime_hours);
        require!(
            is_valid_lifetime,
            InvalidInput,
            "lifetime_hours is {lifetime_hours}, expected 1 to {MAX_TOKEN_LIFETIME_HOURS}"
        );
        let issue_token = |connection: &Connection, username: &str| {
            let lifetime_ms = u64::from(lifetime_hours) * HOUR_MS;
            let token = insert_token(connection, kind, username, Secret::generate(TOKEN_BYTES), lifetime_ms)?;
            let detail = format!("{kind} token until {}", format_time(token.expires_ms));
            self.audit_log.log_action(connection, username, "sign_in", "", detail).map(|()| token)
        };
        self.check_factors(request, issue_token).await
    }

    /// Checks both factors, and runs `on_success` with the normalized username in the transaction that uses the code.
    pub(super) async fn check_factors<T>(
        &self,
        request: &SignInRequest,
        on_success: impl FnOnce(&Connection, &str) -> Result<T>,
    ) -> Result<T> {
        let username = normalize_username(&request.username).unwrap_or_default();
        let check_code =
            || self.storage.records.read(|connection| check_unused_code(connection, &username, &request.code));
        let authenticate = || self.authenticate_officer(&username, request, on_success);
        self.sign_in_limiter.run_attempt(&username, check_code, authenticate).await
    }

    fn authenticate_officer<T>(
        &self,
        username: &str,
        request: &SignInRequest,
        on_success: impl FnOnce(&Connection, &str) -> Result<T>,
    ) -> Result<T> {
        let username_hash = self.storage.key.hash_value("septet/console/username/v1", username).0;
        let check = match self.storage.records.read(|connection| find_factors(connection, username))? {
            Some(factors) => Some(factors.verify(request)?),
            // Takes as long as checking an existing officer's password.
            None => hash_password(&request.password).map(|_| None)?,
        };
        self.storage.records.write(|connection| {
            let verdict = check.as_ref().map_or(Ok(false), |check| apply_check(connection, username, check));
            if let Err(error @ ConsoleError { code: ErrorCode::Forbidden, .. }) = verdict {
                let detail = "unconfirmed account, correct factors";
                return self
                    .audit_log
                    .log_action(connection, username, "fail_sign_in", "", detail)
                    .map(|()| Err(error));
            }
            if verdict? {
                connection.execute("DELETE FROM sign_in_failures WHERE username_hash = ?", [username_hash])?;
                return on_success(connection, username).map(Ok);
            }
            // An unknown username may be a mistyped password.
            let sql = "SELECT status FROM officers WHERE username = ?";
            match connection.query_one(sql, [username], |row| row.get::<_, String>(0)).optional()? {
                Some(status) => {
                    self.audit_log.log_action(connection, username, "fail_sign_in", "", format!("{status} account"))?
                }
                None => self.audit_log.log_action(connection, UNKNOWN_TEXT, "fail_sign_in", "", "")?,
            }
            count_failure(connection, &username_hash).map(Err)
        })?
    }
}
