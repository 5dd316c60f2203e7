//! Produces database files that are complete without a log.

use std::{fs::File, os::unix::fs::OpenOptionsExt as _, path::Path};

use anyhow::{Context as _, Result, ensure};
use rusqlite::{
    Connection,
    backup::{Backup, StepResult},
};

use crate::{check_database, open_encrypted};

/// Moves every transaction from the log to the file, syncs the file and empties the log.
pub(crate) fn checkpoint_log(connection: &Connection) -> Result<()> {
    let is_blocked: bool = connection.query_one("PRAGMA wal_checkpoint(TRUNCATE)", (), |row| row.get(0))?;
    ensure!(!is_blocked, "another process is using the database");
    Ok(())
}

/// Closes `connection` with every transaction in the file. SQLite's own close ignores a failed checkpoint.
pub fn close_database(connection: Connection) -> Result<()> {
    checkpoint_log(&connection)?;
    Ok(connection.close().map_err(|(_, error)| error)?)
}

/// Authenticates every page that the closed database at `path` uses, and merges its log into the file.
pub fn verify_database(path: &Path, key: &[u8; 32]) -> Result<()> {
    check_database(path, key)?;
    let connection = open_encrypted(path, key)?;
    let page_count: u64 = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
    ensure!(page_count > 1, "the database is empty");
    let verdict: String = connection.pragma_query_value(None, "quick_check", |row| row.get(0))?;
    ensure!(verdict == "ok", "the file is damaged: {verdict}");
    close_database(connection)
}

/// Writes one snapshot of `source` to the new file `copy_path`, and verifies the closed file.
pub fn copy_database(source: &Connection, copy_path: &Path, copy_key: &[u8; 32]) -> Result<()> {
    let file = File::options().write(true).create_new(true).mode(0o600).open(copy_path)?;
    let mut copy = open_encrypted(copy_path, copy_key)?;
    // With a log, the copy would need twice its size.
    copy.execute_batch("PRAGMA journal_mode = OFF")?;
    // A copy in several steps would start again after each write to the source.
    let result =
        Backup::new(source, &mut copy)?.step(-1).context("the file is damaged, or a disk is full or has failed")?;
    ensure!(result == StepResult::Done, "the database is locked");
    copy.close().map_err(|(_, error)| error)?;
    file.sync_all()?;
    verify_database(copy_path, copy_key).with_context(|| format!("cannot verify {}", copy_path.display()))
}
