//! Browser sessions, API tokens and invitations. The database holds only their hashes.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension as _};
use tokio::time::sleep;

use super::{
    Officers,
    permissions::Officer,
    service_accounts::{check_person, read_scopes},
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{IssuedToken, Secret, define_text_enum},
    storage::RowExt as _,
    time::{MAX_CLOCK_LEAD_MS, MINUTE_MS, get_block_time_ms, get_token_time_ms},
};

const SESSION_IDLE_TIMEOUT_MS: u64 = 30 * MINUTE_MS;
const TIME_CHECK_INTERVAL: Duration = Duration::from_secs(3);
pub(crate) const TOKEN_BYTES: usize = 32;

define_text_enum! {
    /// The interface that accepts a token.
    TokenKind {
        /// A cookie of the web console.
        Session,
        /// A bearer token of the operator API.
        Api,
        /// A link that sets an officer's credentials once.
        Invitation,
        /// The bearer token of a service account, which the operator API accepts once the account is confirmed.
        Service,
    }
}

fn hash_token(token: &Secret) -> [u8; 32] {
    token.compute_fingerprint().0
}

fn format_officer_context(username: &str) -> String {
    format!("the browser state of {username}")
}

pub(super) fn insert_token(
    connection: &Connection,
    kind: TokenKind,
    username: &str,
    token: Secret,
    lifetime_ms: u64,
) -> Result<IssuedToken> {
    let expires_ms = insert_token_hash(connection, kind, username, hash_token(&token), lifetime_ms)?;
    Ok(IssuedToken { token, expires_ms })
}

/// Returns the end of the token's validity.
pub(super) fn insert_token_hash(
    connection: &Connection,
    kind: TokenKind,
    username: &str,
    token_hash: [u8; 32],
    lifetime_ms: u64,
) -> Result<u64> {
    let now_ms = get_token_time_ms();
    let expires_ms = now_ms + lifetime_ms;
    // A token that has expired only by a fast clock is valid again once that clock is corrected.
    connection.execute("DELETE FROM tokens WHERE expires_ms <= ?", [get_block_time_ms()])?;
    connection.execute(
        "INSERT INTO tokens (token_hash, kind, username, expires_ms, last_used_ms, created_ms)
         VALUES (?1, ?2, ?3, ?4, ?5, ?5)",
        (token_hash, kind.to_string(), username, expires_ms, now_ms),
    )?;
    Ok(expires_ms)
}

pub(super) fn revoke_other_tokens(connection: &Connection, username: &str, retained_token: &Secret) -> Result<()> {
    let sql = "DELETE FROM tokens WHERE username = ? AND token_hash != ?";
    Ok(connection.execute(sql, (username, hash_token(retained_token))).map(drop)?)
}

/// Returns the owner of a valid `token`, and the time since the token's last recorded use.
pub(super) fn find_token(connection: &Connection, kind: TokenKind, token: &Secret) -> Result<(Officer, u64)> {
    let sql = "SELECT * FROM tokens JOIN officers USING (username)
               WHERE token_hash = ?1 AND expires_ms > ?3 AND ?2 = iif(kind = 'service' AND status = 'active', 'api', kind)";
    let now_ms = get_token_time_ms();
    let record = connection.prepare_cached(sql)?.query_one((hash_token(token), kind.to_string(), now_ms), |row| {
        let officer = Officer {
            username: row.get("username")?,
            role: row.parse_column("role")?,
            scopes: read_scopes(row)?,
            token_hash: row.get("token_hash")?,
        };
        Ok((officer, now_ms.saturating_sub(row.get("last_used_ms")?)))
    });
    let record =
        record.optional()?.filter(|&(_, idle_ms)| kind != TokenKind::Session || idle_ms < SESSION_IDLE_TIMEOUT_MS);
    record.ok_or_else(|| {
        ErrorCode::Unauthenticated.with_message(match kind {
            TokenKind::Session => "the session has expired; sign in again",
            TokenKind::Api | TokenKind::Service => {
                "the API token is missing, revoked or expired, or its service account is not confirmed; an officer runs \
                 `septet officer sign-in`"
            }
            TokenKind::Invitation => "the invitation has been used or has expired; ask an administrator for a new one",
        })
    })
}

impl Officers {
    /// Returns the owner of `token`. This does not extend a session.
    pub fn authenticate_token(&self, kind: TokenKind, token: &Secret) -> Result<Officer> {
        Ok(self.storage.records.read(|connection| find_token(connection, kind, token))?.0)
    }

    /// Returns the owner and the expiry time of an unused `invitation`.
    pub fn get_invitation(&self, invitation: &Secret) -> Result<(Officer, u64)> {
        self.storage.records.read(|connection| {
            let (officer, _) = find_token(connection, TokenKind::Invitation, invitation)?;
            let sql = "SELECT expires_ms FROM tokens WHERE token_hash = ?";
            Ok((officer, connection.query_one(sql, [hash_token(invitation)], |row| row.get(0))?))
        })
    }

    /// Returns the owner of the session `token`, and restarts the session's idle timeout.
    pub fn extend_session(&self, token: &Secret) -> Result<Officer> {
        let (officer, idle_ms) =
            self.storage.records.read(|connection| find_token(connection, TokenKind::Session, token))?;
        if idle_ms > MINUTE_MS {
            let sql = "UPDATE tokens SET last_used_ms = ? WHERE token_hash = ?";
            self.storage
                .records
                .write(|connection| Ok(connection.execute(sql, (get_token_time_ms(), hash_token(token)))?))?;
        }
        Ok(officer)
    }

    /// Encrypts `value`, so that a browser can hold it until the officer `username` has signed in.
    pub fn seal_for_officer(&self, username: &str, value: &impl BorshSerialize) -> Result<Vec<u8>> {
        Ok(self.storage.key.seal_value(&format_officer_context(username), value)?)
    }

    /// Decrypts the output of [`Self::seal_for_officer`]. Returns `None` if it is for another officer, or malformed.
    pub fn open_for_officer<T: BorshDeserialize>(&self, officer: &Officer, sealed: &[u8]) -> Option<T> {
        self.storage.key.open_value(&format_officer_context(&officer.username), sealed).ok()
    }

    /// Ends the session or revokes the API token with which `officer` authenticated.
    pub async fn revoke_token(&self, officer: &Officer, token: &Secret) -> Result<()> {
        self.storage.records.write(|connection| {
            check_person(connection, &officer.username)?;
            self.audit_log.log_officer_action(connection, officer, "sign_out", "", "")?;
            Ok(connection.execute("DELETE FROM tokens WHERE token_hash = ?", [hash_token(token)]).map(drop)?)
        })?;
        require!(
            self.audit_log.anchor_log().await?,
            Unavailable,
            "you are signed out, but the ledger has not recorded that yet, so an older snapshot of this console's machine \
             would still accept the token; the console keeps submitting the record"
        );
        Ok(())
    }

    /// Moves back the times of tokens that were issued or used under a fast clock, so that they last no longer.
    pub async fn follow_token_times(self: Arc<Self>) {
        loop {
            sleep(TIME_CHECK_INTERVAL).await;
            if let Err(error) = self.correct_token_times().await {
                tracing::debug!(%error, "cannot compare the tokens' times with block time");
            }
        }
    }

    async fn correct_token_times(&self) -> Result<()> {
        let sql = "SELECT 1 FROM tokens WHERE max(created_ms, last_used_ms) > ?";
        let max_time_ms = get_block_time_ms() + MAX_CLOCK_LEAD_MS;
        if !self.storage.records.read(|connection| Ok(connection.prepare_cached(sql)?.exists([max_time_ms])?))? {
            return Ok(());
        }
        // A correct clock is ahead of the newest block too, while the ledger is behind or has stopped.
        let min_time_ms =
            self.ledger.wait_for_current_ledger().await?.time_ms + TIME_CHECK_INTERVAL.as_millis() as u64 / 2;
        sleep(TIME_CHECK_INTERVAL).await;
        if self.ledger.wait_for_current_ledger().await?.time_ms < min_time_ms {
            return Ok(());
        }
        let sql =
            "UPDATE tokens SET expires_ms = expires_ms - max(created_ms - ?1, 0), created_ms = min(created_ms, ?1),
                                     last_used_ms = min(last_used_ms, ?1)
                   WHERE max(created_ms, last_used_ms) > ?1 + ?2";
        let values = (get_block_time_ms(), MAX_CLOCK_LEAD_MS);
        self.storage.records.write(|connection| Ok(connection.execute(sql, values).map(drop)?))
    }
}
