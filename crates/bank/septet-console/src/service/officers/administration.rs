//! Officers' accounts.
//!
//! An administrator could use an invitation personally, and so become both a maker and a checker. An account therefore
//! works only after an auditor or another administrator has confirmed it.

use rusqlite::{Connection, Row};
use subtle::ConstantTimeEq as _;

use super::{
    Officers,
    permissions::{Officer, Permission},
    service_accounts::{check_person, read_scopes},
    sign_in::{StoredFactors, hash_password},
    tokens::{TokenKind, find_token, insert_token, revoke_other_tokens},
    totp,
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{
        IssuedToken, NewOfficer, OfficerRecord, OfficerRole, OfficerStatus, PENDING_REVOCATION_WARNING, PasswordChange,
        Secret, SignInRequest, normalize_username,
    },
    storage::{RowExt as _, query_rows},
    time::DAY_MS,
};

const INVITATION_LIFETIME_MS: u64 = 3 * DAY_MS;
const MIN_PASSWORD_LENGTH: usize = 15;

/// Creates the officer unless the username exists, and returns whether it did.
pub(super) fn insert_officer(connection: &Connection, username: &str, role: OfficerRole) -> Result<bool> {
    let sql = "INSERT OR IGNORE INTO officers (username, role, status) VALUES (?, ?, 'invited')";
    Ok(connection.execute(sql, (username, role.to_string()))? == 1)
}

/// Sets an officer's status and factors, and revokes all of the officer's sessions, API tokens and invitations.
pub(crate) fn replace_credentials(
    connection: &Connection,
    username: &str,
    status: OfficerStatus,
    factors: Option<&StoredFactors>,
) -> Result<()> {
    let (password_hash, totp_secret) =
        factors.map(|factors| (&factors.password_hash, factors.totp_secret.expose())).unzip();
    let sql = "UPDATE officers SET status = ?, password_hash = ?, totp_secret = ?, last_totp_step = 0,
                   one_factor_failure_count = 0, locked_until_ms = 0
               WHERE username = ?";
    let row_count = connection.execute(sql, (status.to_string(), password_hash, totp_secret, username))?;
    require!(row_count == 1, NotFound, "there is no officer {username:?}");
    connection.execute("DELETE FROM tokens WHERE username = ?", [username])?;
    Ok(())
}

fn issue_invitation(connection: &Connection, inviter: &Officer, username: &str, token: Secret) -> Result<IssuedToken> {
    check_person(connection, username)?;
    connection.execute("UPDATE officers SET inviter = ? WHERE username = ?", (&inviter.username, username))?;
    insert_token(connection, TokenKind::Invitation, username, token, INVITATION_LIFETIME_MS)
}

/// Returns the normalized `username`, unless it is that of `administrator`, who would lose access.
fn check_other_officer(administrator: &Officer, username: &str) -> Result<String> {
    administrator.check_permission(Permission::ManageOfficers)?;
    let username = normalize_username(username)?;
    require!(username != administrator.username, Conflict, "administrators cannot reset or disable their own account");
    Ok(username)
}

/// Fails if nobody could confirm the account `username` after `inviter` has reset it.
fn check_confirmer(connection: &Connection, inviter: &Officer, username: &str) -> Result<()> {
    let sql = "SELECT 1 FROM officers
               WHERE status = 'active' AND role IN ('auditor', 'administrator') AND username NOT IN (?, ?)";
    require!(
        connection.prepare(sql)?.exists((&inviter.username, username))?,
        Conflict,
        "no other auditor or administrator could confirm {username:?} after a reset; have a second one confirmed \
         first, or disable the account and ask the operator to run `septet officer provision`"
    );
    Ok(())
}

fn check_password_length(password: &Secret) -> Result<()> {
    let length = password.expose().chars().count();
    require!(
        length >= MIN_PASSWORD_LENGTH,
        InvalidInput,
        "the new password has {length} characters, and needs at least {MIN_PASSWORD_LENGTH}"
    );
    Ok(())
}

/// Identifies one enrollment, so that a confirmation does not activate a later one by someone else.
pub(super) fn derive_enrollment_code(password_hash: &str) -> String {
    format!("{:.8}", septet_crypto::hash_value("septet/enrollment-code/v1", password_hash))
}

impl Officers {
    pub fn list_officers(&self, officer: &Officer) -> Result<Vec<OfficerRecord>> {
        officer.check_permission(Permission::ConfirmOfficers)?;
        self.audit_log.log_view(officer, "list_officers", "", "")?;
        self.storage.records.read(|connection| {
            let sql =
                "SELECT *, (SELECT expires_ms FROM tokens WHERE username = officers.username AND kind = 'service')
                                 AS expires_ms
                       FROM officers ORDER BY status = 'disabled', username";
            query_rows(connection, sql, (), |row| {
                Ok(OfficerRecord {
                    username: row.get("username")?,
                    role: row.parse_column("role")?,
                    status: row.parse_column("status")?,
                    inviter: row.get("inviter")?,
                    last_sign_in_ms: row.get("last_sign_in_ms")?,
                    scopes: read_scopes(row)?,
                    expires_ms: row.get("expires_ms")?,
                })
            })
        })
    }

    /// Creates an officer, whose invitation is the random `token`.
    pub fn invite_officer(&self, officer: &Officer, new_officer: &NewOfficer, token: Secret) -> Result<IssuedToken> {
        officer.check_permission(Permission::ManageOfficers)?;
        let username = normalize_username(&new_officer.username)?;
        self.storage.records.write(|connection| {
            require!(
                insert_officer(connection, &username, new_officer.role)?,
                Conflict,
                "the username {username:?} is taken"
            );
            self.audit_log.log_officer_action(connection, officer, "invite_officer", &username, new_officer.role)?;
            issue_invitation(connection, officer, &username, token)
        })
    }

    /// Returns the normalized `username` if `officer` can reset that account.
    pub fn check_reset(&self, officer: &Officer, username: &str) -> Result<String> {
        let username = check_other_officer(officer, username)?;
        self.storage.records.read(|connection| {
            check_person(connection, &username)?;
            check_confirmer(connection, officer, &username)
        })?;
        Ok(username)
    }

    /// Revokes an officer's credentials, and makes the random `token` the officer's invitation.
    pub async fn reset_officer(&self, officer: &Officer, username: &str, token: Secret) -> Result<IssuedToken> {
        let username = check_other_officer(officer, username)?;
        let invitation = self.storage.records.write(|connection| {
            replace_credentials(connection, &username, OfficerStatus::Invited, None)?;
            check_confirmer(connection, officer, &username)?;
            self.audit_log.log_officer_action(connection, officer, "reset_officer", &username, "")?;
            issue_invitation(connection, officer, &username, token)
        })?;
        self.audit_log.anchor_revocations().await;
        Ok(invitation)
    }

    pub fn confirm_officer(&self, officer: &Officer, username: &str, enrollment_code: &str) -> Result<()> {
        officer.check_permission(Permission::ConfirmOfficers)?;
        let username = normalize_username(username)?;
        self.storage.records.write(|connection| {
            let sql = "UPDATE officers SET status = 'active' WHERE username = ? AND status = 'unconfirmed'
                       RETURNING inviter, password_hash, role = 'service'";
            let enrollment =
                query_rows(connection, sql, [&username], |row| <(String, String, bool)>::try_from(row))?.pop();
            let (inviter, password_hash, is_service) = enrollment.ok_or_else(|| {
                ErrorCode::NotFound.with_message(format_args!("there is no unconfirmed officer {username:?}"))
            })?;
            require!(
                inviter != officer.username,
                Conflict,
                "you issued the invitation, so someone else must confirm it"
            );
            // The inviter knows the owner's fingerprint, and could find a token that matches a short code.
            let expected_code = if is_service { password_hash } else { derive_enrollment_code(&password_hash) };
            require!(
                enrollment_code.trim().eq_ignore_ascii_case(&expected_code),
                InvalidInput,
                "the enrollment code is mistyped, or someone else has since set up the account {username:?}"
            );
            self.audit_log.log_officer_action(connection, officer, "confirm_officer", &username, "")
        })
    }

    pub async fn disable_officer(&self, officer: &Officer, username: &str) -> Result<()> {
        let username = check_other_officer(officer, username)?;
        self.storage.records.write(|connection| {
            replace_credentials(connection, &username, OfficerStatus::Disabled, None)?;
            self.audit_log.log_officer_action(connection, officer, "disable_officer", &username, "")
        })?;
        require!(
            self.audit_log.anchor_revocations().await,
            Unavailable,
            "officer {username} is disabled. {PENDING_REVOCATION_WARNING}"
        );
        Ok(())
    }

    /// Replaces the password of `officer`, and revokes all of the officer's tokens except `current_token`.
    pub async fn change_password(
        &self,
        officer: &Officer,
        current_token: &Secret,
        change: PasswordChange,
    ) -> Result<()> {
        let PasswordChange { password, code, new_password } = change;
        check_password_length(&new_password)?;
        let store_password = |connection: &Connection, username: &str| {
            let sql = "UPDATE officers SET password_hash = ? WHERE username = ?";
            connection.execute(sql, (hash_password(&new_password)?, username))?;
            revoke_other_tokens(connection, username, current_token)?;
            self.audit_log.log_action(connection, username, "change_password", "", "")
        };
        self.check_factors(&SignInRequest { username: officer.username.clone(), password, code }, store_password)
            .await?;
        self.audit_log.anchor_revocations().await;
        Ok(())
    }

    /// Consumes `invitation` and sets the officer's factors. `code` shows that the authenticator app has `totp_secret`.
    pub fn enroll_officer(
        &self,
        invitation: &Secret,
        password: &Secret,
        totp_secret: &Secret,
        code: &Secret,
    ) -> Result<()> {
        let username = self.authenticate_token(TokenKind::Invitation, invitation)?.username;
        check_password_length(password)?;
        let code = totp::check_code(totp_secret, code)?.ok_or_else(|| {
            ErrorCode::InvalidInput.with_message("the code is not the authenticator app's current code")
        })?;
        let factors = StoredFactors::new(password, totp_secret)?;
        self.storage.records.write(|connection| {
            find_token(connection, TokenKind::Invitation, invitation)?;
            replace_credentials(connection, &username, OfficerStatus::Unconfirmed, Some(&factors))?;
            connection.execute("UPDATE officers SET last_totp_step = ? WHERE username = ?", (code.step, &username))?;
            self.audit_log.log_action(connection, &username, "enroll", "", "")
        })
    }

    /// Returns the code that [`Self::confirm_officer`] requires for the unconfirmed officer who has `totp_secret`.
    pub fn find_enrollment_code(&self, totp_secret: &Secret) -> Result<Option<String>> {
        let sql = "SELECT totp_secret, password_hash FROM officers WHERE status = 'unconfirmed' AND role != 'service'";
        let read_factors = |row: &Row<'_>| Ok((Secret::from(row.get::<_, String>(0)?), row.get::<_, String>(1)?));
        let factors = self.storage.records.read(|connection| query_rows(connection, sql, (), read_factors))?;
        let is_same = |secret: &Secret| bool::from(secret.expose().as_bytes().ct_eq(totp_secret.expose().as_bytes()));
        Ok(factors.iter().find(|(secret, _)| is_same(secret)).map(|(_, hash)| derive_enrollment_code(hash)))
    }
}
