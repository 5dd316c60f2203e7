//! Service accounts: officers of the role `service`, whose only credential is one token.
//!
//! That token takes the position of a password. A second person confirms it, and it survives a restore unless an anchor
//! says that the account was disabled.

use rusqlite::Connection;

use super::{Officer, Officers, Permission, TokenKind, administration::insert_officer, tokens::insert_token_hash};
use crate::{
    Result,
    error::require,
    model::{NewServiceAccount, OfficerRole, Scope, format_scopes, normalize_username},
    time::{DAY_MS, format_time},
};

const LIFETIME_MS: u64 = 366 * DAY_MS;

pub(super) fn read_scopes(row: &rusqlite::Row<'_>) -> rusqlite::Result<Vec<Scope>> {
    let scopes = row.get_ref("scopes")?.as_str()?.split_whitespace().map(str::parse).collect::<Result<_, _>>();
    Ok(scopes.map_err(rusqlite::types::FromSqlError::other)?)
}

/// Fails if `username` is a service account, which must never get an invitation or a password.
pub(super) fn check_person(connection: &Connection, username: &str) -> Result<()> {
    require!(
        !connection.prepare("SELECT 1 FROM officers WHERE username = ? AND role = 'service'")?.exists([username])?,
        Conflict,
        "{username:?} is a service account; to replace its token, add another account and have this one disabled"
    );
    Ok(())
}

impl Officers {
    /// Creates an unconfirmed service account. [`Self::confirm_officer`] activates it, with its fingerprint as the code.
    pub fn add_service_account(&self, officer: &Officer, account: &NewServiceAccount) -> Result<()> {
        officer.check_permission(Permission::ManageOfficers)?;
        let username = normalize_username(&account.username)?;
        let scopes = Vec::from_iter(Scope::ALL.iter().copied().filter(|scope| account.scopes.contains(scope)));
        require!(!scopes.is_empty(), InvalidInput, "scopes is empty, expected some of: {}", format_scopes(Scope::ALL));
        self.storage.records.write(|connection| {
            require!(
                !connection.prepare("SELECT 1 FROM tokens WHERE token_hash = ?")?.exists([account.fingerprint.0])?,
                Conflict,
                "another account has the token with this fingerprint"
            );
            let is_new = insert_officer(connection, &username, OfficerRole::Service)?;
            require!(is_new, Conflict, "the username {username:?} is taken");
            let sql = "UPDATE officers SET status = 'unconfirmed', inviter = ?, password_hash = ?, scopes = ?
                       WHERE username = ?";
            let scopes = format_scopes(&scopes);
            connection.execute(sql, (&officer.username, account.fingerprint.to_string(), &scopes, &username))?;
            let expires_ms =
                insert_token_hash(connection, TokenKind::Service, &username, account.fingerprint.0, LIFETIME_MS)?;
            let detail = format!("scopes {scopes}, until {}", format_time(expires_ms));
            self.audit_log.log_officer_action(connection, officer, "add_service_account", &username, detail)
        })
    }
}
