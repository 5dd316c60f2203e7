//! Notices that the database is a copy, and ends the access that the lost part of its history may have revoked.

use rusqlite::{Connection, OptionalExtension as _};
use zeroize::Zeroizing;

use super::{audit_log::AuditWriter, officers::replace_credentials, totp};
use crate::{
    Result,
    model::OfficerStatus,
    storage::{Storage, query_rows},
    time::get_time_ms,
};

/// Continues the request numbers at the Unix time in seconds, so that none that a checker has read gets a new meaning.
fn skip_lost_request_numbers(connection: &Connection) -> Result<()> {
    let sql = "DELETE FROM sqlite_sequence WHERE name = 'transfer_requests' RETURNING seq";
    let last_number: Option<u64> = connection.query_one(sql, (), |row| row.get(0)).optional()?;
    let number = last_number.unwrap_or(0).max(get_time_ms() / 1000);
    Ok(connection.execute("INSERT INTO sqlite_sequence VALUES ('transfer_requests', ?)", [number]).map(drop)?)
}

/// Revokes the tokens that were issued before `cutoff_ms`, and makes used one-time codes invalid again.
///
/// Anchors name each officer whose credentials were revoked. Without them, any older credentials may have been.
pub(super) fn revoke_restored_access(connection: &Connection, log: &AuditWriter<'_>, cutoff_ms: u64) -> Result<()> {
    let token_count = connection.execute("DELETE FROM tokens WHERE created_ms < ?", [cutoff_ms])?;
    let sql = "UPDATE officers SET last_totp_step = max(last_totp_step, ?) WHERE credentials_set_ms < ?";
    connection.execute(sql, (totp::to_step(cutoff_ms), cutoff_ms))?;
    let sql = "SELECT username FROM officers, console_state
               WHERE NOT is_anchored AND password_hash IS NOT NULL AND credentials_set_ms < ?";
    let usernames: Vec<String> = query_rows(connection, sql, [cutoff_ms], |row| row.get(0))?;
    for username in &usernames {
        replace_credentials(connection, username, OfficerStatus::Disabled, None)?;
    }
    skip_lost_request_numbers(connection)?;
    let officer_count = usernames.len();
    tracing::warn!(token_count, officer_count, "the database was restored, so tokens and credentials are revoked");
    let detail = format!("revoked {token_count} tokens, disabled {officer_count} officers");
    log.log_console_action(connection, "detect_restore", "", detail)
}

/// Handles a database file that is not the one that a console last opened. Call it before issuing any credential.
pub(super) fn check_database_file(storage: &Storage, log: &AuditWriter<'_>) -> Result<()> {
    let file_identity = storage.read_file_identity()?;
    storage.records.write(|connection| {
        let sql = "UPDATE console_state SET file_identity = ?1 WHERE file_identity != ?1";
        if connection.execute(sql, [&file_identity])? > 0 {
            revoke_restored_access(connection, log, get_time_ms())?;
        }
        let sql = "UPDATE console_state SET identity_secret = ? WHERE identity_secret IS NULL";
        let secret = Zeroizing::new(rand::random::<[u8; 32]>());
        connection.execute(sql, [&*secret])?;
        Ok(())
    })
}

/// Makes every later copy of the database file detectable. Until a console has served, a copy revives nothing.
pub(super) fn record_database_file(storage: &Storage) -> Result<()> {
    let file_identity = storage.read_file_identity()?;
    let sql = "UPDATE console_state SET file_identity = ?";
    storage.records.write(|connection| Ok(connection.execute(sql, [file_identity]).map(drop)?))
}
