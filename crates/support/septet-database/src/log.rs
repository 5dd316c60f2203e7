//! Binds a write-ahead log to its database file, and makes damage to it detectable.
//!
//! SQLite applies any log that it finds beside a file. Here the first page's `application_id` is a random generation,
//! which changes whenever a writer finds the database closed, and every transaction writes that page to the log. A copy
//! of a closed database therefore has another generation than any later log.

use std::{fs::File, os::unix::ffi::OsStrExt as _, path::Path, time::Duration};

use anyhow::{Context as _, Result, ensure};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::{Connection, ErrorCode, Transaction, TransactionBehavior, config::DbConfig};

use crate::{
    copy::checkpoint_log,
    log_frames::{check_frames, iter_first_pages},
    open_encrypted,
};

fn read_generation(connection: &Connection) -> rusqlite::Result<i32> {
    connection.pragma_query_value(None, "application_id", |row| row.get(0))
}

fn write_generation(connection: &Connection, generation: i32) -> rusqlite::Result<()> {
    connection.pragma_update(None, "application_id", generation)
}

/// Returns the generation of the file at `path` without its log, which SQLite ignores for an immutable file.
fn read_file_generation(path: &Path, key: &[u8; 32]) -> rusqlite::Result<i32> {
    let uri = format!("file:{}?immutable=1", percent_encode(path.as_os_str().as_bytes(), NON_ALPHANUMERIC));
    let connection = open_encrypted(uri.as_ref(), key)?;
    // Otherwise SQLite refuses a file with fewer pages than its first page states.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, true)?;
    read_generation(&connection)
}

/// Returns the generation of the first copy of the first page in `log_file` that `key` authenticates.
fn read_damaged_log_generation(log_file: &File, key: &[u8; 32]) -> Result<Option<i32>> {
    let page_path = tempfile::NamedTempFile::new()?.into_temp_path();
    for page in iter_first_pages(log_file) {
        std::fs::write(&page_path, page)?;
        if let Ok(generation) = read_file_generation(&page_path, key) {
            return Ok(Some(generation));
        }
    }
    Ok(None)
}

/// Returns the only connection to a checked database, or `None` if a connection that has checked it is still open.
fn open_exclusively(path: &Path, key: &[u8; 32]) -> Result<Option<Connection>> {
    // SQLite takes an empty file for a new database, and deletes its log.
    ensure!(path.metadata()?.len() > 0, "the file is empty; restore a backup");
    let connection = open_encrypted(path, key)?;
    connection.busy_timeout(Duration::ZERO)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    let log_generation = read_generation(&connection);
    match log_generation.as_ref().map_err(rusqlite::Error::sqlite_error_code) {
        Err(Some(ErrorCode::DatabaseBusy)) => return Ok(None),
        // The pages of another file's log fail authentication.
        Ok(_) | Err(Some(ErrorCode::NotADatabase | ErrorCode::DatabaseCorrupt)) => {}
        Err(_) => return Ok(log_generation.map(|_| None)?),
    }
    let mut log_path = path.canonicalize()?.into_os_string();
    log_path.push("-wal");
    if std::fs::exists(&log_path)? {
        let log_file = File::options().read(true).write(true).open(&log_path)?;
        let frame_check = check_frames(&log_file).with_context(|| format!("cannot use {}", log_path.display()));
        // A crash during a checkpoint can tear the file's first page, which the log then replaces.
        let is_foreign = match read_file_generation(path, key) {
            Ok(generation) if frame_check.is_ok() => log_generation.as_ref() != Ok(&generation),
            Ok(generation) => read_damaged_log_generation(&log_file, key)?.is_some_and(|other| other != generation),
            Err(_) => false,
        };
        if is_foreign && log_file.metadata()?.len() > 0 {
            tracing::warn!("discarding {}, which belongs to another state of the database", log_path.display());
            log_file.set_len(0).and_then(|()| log_file.sync_all())?;
            drop(connection);
            return open_exclusively(path, key);
        }
        frame_check?;
    }
    Ok(log_generation.map(|_| Some(connection))?)
}

/// Fails if the file at `path` is empty or its log has lost a transaction, and discards the log of another state.
pub fn check_database(path: &Path, key: &[u8; 32]) -> Result<()> {
    open_exclusively(path, key).map(drop)
}

/// Like [`check_database`], and starts a new generation if no other connection is open.
pub fn prepare_database(path: &Path, key: &[u8; 32]) -> Result<()> {
    let Some(connection) = open_exclusively(path, key)? else { return Ok(()) };
    // A crash before the second checkpoint makes the log foreign, so it must hold no other transaction.
    checkpoint_log(&connection)?;
    write_generation(&connection, rand::random_range(1..=i32::MAX))?;
    checkpoint_log(&connection)
}

/// Runs `work` in a transaction, which is synced to disk if `work` succeeds and rolled back otherwise.
///
/// After a [storage failure](crate::is_storage_failure), only the next process to open the database knows which happened.
pub fn run_transaction<T, E: From<rusqlite::Error>>(
    connection: &mut Connection,
    work: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
) -> Result<T, E> {
    let previous_change_count = connection.total_changes();
    let mut transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let output = work(&mut transaction)?;
    if transaction.total_changes() == previous_change_count {
        return Ok(transaction.commit().map(|()| output)?);
    }
    let generation = read_generation(&transaction)?;
    write_generation(&transaction, generation)?;
    transaction.commit()?;
    // Damage to a log's last transaction looks like a torn write, so a confirmed one is never the last. The next
    // frame starts in the sector in which this transaction ends, so only the one after it survives that sector's loss.
    (0..2).try_for_each(|_| write_generation(connection, generation))?;
    Ok(output)
}
