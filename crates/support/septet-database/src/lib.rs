//! Opens, writes and copies SQLite databases that SQLCipher encrypts.
//!
//! A database is its file and its write-ahead log. A writer calls [`prepare_database`] before it opens a connection,
//! and writes only through [`run_transaction`].

mod copy;
mod log;
mod log_frames;

use std::{path::Path, sync::Once};

use anyhow::{Context as _, Result};
pub use copy::{close_database, copy_database, verify_database};
pub use log::{check_database, prepare_database, run_transaction};
use rusqlite::{Connection, ErrorCode};
use zeroize::Zeroizing;

/// Opens or creates the database at `path`. With a wrong `key`, the first query fails.
pub fn open_encrypted(path: &Path, key: &[u8; 32]) -> rusqlite::Result<Connection> {
    // SQLite releases its initialization lock before it initializes SQLCipher, and until then other threads cannot set
    // a key. If the initialization fails, so do the calls below.
    static INITIALIZATION: Once = Once::new();
    INITIALIZATION.call_once(|| {
        // This keeps OpenSSL from freeing its state when the process exits, which crashes any thread that ends meanwhile.
        openssl_sys::init();
        drop(Connection::open_in_memory());
    });
    let connection = Connection::open(path)?;
    // SQLite without SQLCipher would ignore the key. It returns no row here, which is an error.
    connection.pragma_query_value(None, "cipher_version", |_| Ok(()))?;
    // A blob literal is a raw key, for which SQLCipher skips its password hash.
    let hex_key = Zeroizing::new(hex::encode(key));
    connection.execute_batch(&Zeroizing::new(
        ["PRAGMA cipher_log_level = NONE; PRAGMA key = \"x'", &hex_key, "'\""].concat(),
    ))?;
    Ok(connection)
}

/// Creates a database without tables that only its owner may read, unless `path` exists.
///
/// The file appears with its first page, so an empty file is always a damaged one.
pub fn create_database(path: &Path, key: &[u8; 32]) -> Result<()> {
    if path.try_exists()? {
        return Ok(());
    }
    let path = std::path::absolute(path)?;
    let directory = path.parent().context("the path has no parent directory")?;
    // SQLite gives its journal files the permissions of the database file.
    let temporary_path = tempfile::NamedTempFile::new_in(directory)?.into_temp_path();
    let connection = open_encrypted(&temporary_path, key)?;
    connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL")?;
    close_database(connection)?;
    match temporary_path.persist_noclobber(&path) {
        Err(failure) if failure.error.kind() != std::io::ErrorKind::AlreadyExists => Err(failure.error.into()),
        _ => Ok(std::fs::File::open(directory)?.sync_all()?),
    }
}

/// Returns whether `error` is a failure of the disk or of the file, after which the stored state is unknown.
pub fn is_storage_failure(error: &rusqlite::Error) -> bool {
    use ErrorCode::{DatabaseCorrupt, DiskFull, NotADatabase, SystemIoFailure};
    matches!(error.sqlite_error_code(), Some(DatabaseCorrupt | DiskFull | NotADatabase | SystemIoFailure))
}

/// Returns whether `error` says that the key does not authenticate the database's first page.
pub fn is_key_mismatch(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code) == Some(ErrorCode::NotADatabase)
}
