//! Notices that the database is a copy, and ends the access that the lost part of its history may have revoked.

use rusqlite::{Connection, OptionalExtension as _};
use septet_config::{BankDirectory, files};
use zeroize::Zeroizing;

use super::Reconciler;
use crate::{
    Result,
    error::require,
    model::OfficerStatus,
    service::{
        audit::AuditWriter,
        officers::{replace_credentials, totp},
        orders::clear_open_reviews,
        transfers::compute_unused_request_number,
    },
    storage::{Storage, query_rows},
    time::MAX_TIME_MS,
};

/// This file in the bank's directory says that a console has served, which a replaced `console/` cannot tell.
const START_MARKER_NAME: &str = "console-started";

/// Continues the request numbers after `block_time_ms`, so that none that a checker has read gets a new meaning.
fn skip_lost_request_numbers(connection: &Connection, block_time_ms: u64) -> Result<()> {
    let sql = "DELETE FROM sqlite_sequence WHERE name = 'transfer_requests' RETURNING seq";
    let last_number: Option<u64> = connection.query_one(sql, (), |row| row.get(0)).optional()?;
    let number = last_number.unwrap_or(0).max(compute_unused_request_number(block_time_ms));
    Ok(connection.execute("INSERT INTO sqlite_sequence VALUES ('transfer_requests', ?)", [number]).map(drop)?)
}

/// Revokes the tokens that were issued before `cutoff_ms`. [`Console::finish_restore`] does the rest.
///
/// Anchors name each officer whose credentials were revoked. Without them, any older credentials may have been.
/// A service account's token counts as such a credential, since no sign-out ends it.
pub(super) fn revoke_restored_access(connection: &Connection, log: &AuditWriter<'_>, cutoff_ms: u64) -> Result<()> {
    let sql = "DELETE FROM tokens
               WHERE created_ms < ? AND kind != 'service'
                   AND username NOT IN (SELECT username FROM officers WHERE is_newly_provisioned)";
    let token_count = connection.execute(sql, [cutoff_ms])?;
    let sql = "SELECT username FROM officers, console_state
               WHERE NOT is_anchored AND password_hash NOTNULL AND credentials_set_ms < ? AND NOT is_newly_provisioned";
    let usernames: Vec<String> = query_rows(connection, sql, [cutoff_ms], |row| row.get(0))?;
    for username in &usernames {
        replace_credentials(connection, username, OfficerStatus::Disabled, None)?;
    }
    connection.execute("UPDATE console_state SET is_restored = TRUE", ())?;
    clear_open_reviews(connection)?;
    let officer_count = usernames.len();
    tracing::warn!(token_count, officer_count, "the database was restored, so tokens and credentials are revoked");
    let detail = format!("revoked {token_count} tokens, disabled {officer_count} officers");
    log.log_console_action(connection, "detect_restore", "", detail)
}

/// Handles a database file that is not the one that a console last opened. Call it before issuing any credential.
pub(crate) fn check_database_file(directory: &BankDirectory, storage: &Storage, log: &AuditWriter<'_>) -> Result<()> {
    let has_served = directory.path.join(START_MARKER_NAME).exists();
    let file_identity = storage.read_file_identity()?;
    storage.records.write(|connection| {
        let sql = "UPDATE console_state SET file_identity = ?1 WHERE coalesce(file_identity != ?1, ?2)";
        if connection.execute(sql, (&file_identity, has_served))? > 0 {
            connection.execute("UPDATE officers SET is_newly_provisioned = FALSE", ())?;
            revoke_restored_access(connection, log, MAX_TIME_MS)?;
        }
        let sql = "UPDATE console_state SET identity_secret = ? WHERE identity_secret IS NULL";
        let secret = Zeroizing::new(rand::random::<[u8; 32]>());
        connection.execute(sql, [&*secret])?;
        Ok(())
    })
}

impl Reconciler {
    /// Ends a reconciliation that began at the block time `start_ms`.
    ///
    /// Every later copy of the database file is detectable. Until a console has served, a copy revives nothing.
    pub(super) async fn finish_restore(&self, start_ms: u64) -> Result<()> {
        let file_identity = self.storage.read_file_identity()?;
        let block_time_ms = self.ledger.refresh_ledger_status().await?.time_ms;
        let marker_path = self.directory.path.join(START_MARKER_NAME);
        self.storage.records.write(|connection| {
            let is_restored: bool =
                connection.query_one("SELECT is_restored FROM console_state", (), |row| row.get(0))?;
            if is_restored {
                // Only a block from after the start is later than everything that the lost history has used.
                require!(block_time_ms > start_ms, Unavailable, "this bank's ledger is not advancing");
            }
            // Any later start can be that of a machine snapshot, which nothing may reveal.
            if is_restored || marker_path.exists() {
                skip_lost_request_numbers(connection, block_time_ms)?;
            }
            // The lost history may have used the current code, and a wrong clock may have stored a future one.
            let sql = "UPDATE officers SET last_totp_step = ?1
                       WHERE last_totp_step > ?1 + 2 OR (?2 AND last_totp_step < ?1 AND NOT is_newly_provisioned)";
            connection.execute(sql, (totp::to_step(block_time_ms), is_restored))?;
            connection.execute("UPDATE officers SET is_newly_provisioned = FALSE", ())?;
            connection.execute("UPDATE console_state SET file_identity = ?, is_restored = FALSE", [file_identity])?;
            Ok(())
        })?;
        if !marker_path.exists() {
            files::write_private_file(&marker_path, &[])?;
        }
        Ok(())
    }
}
