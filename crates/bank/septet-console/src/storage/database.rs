//! One SQLite database with a single writer and concurrent readers.
//!
//! SQLCipher encrypts and authenticates every page, in the write-ahead log too. Temporary tables stay in memory.

use std::{
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context as _, anyhow};
use borsh::BorshDeserialize;
use parking_lot::{FairMutex, Mutex};
use rusqlite::{Connection, Params, Row, config::DbConfig, types::FromSqlError};
use septet_crypto::BankId;
use septet_link::add_disk_context;
use tokio::task::block_in_place;
use zeroize::Zeroizing;

use super::{functions::register_functions, migration::migrate_database};
use crate::{Result, error::DATABASE_PATH};

const MAX_CACHED_STATEMENTS: usize = 64;
/// A page that is not cached must be decrypted. With SQLite's 2 MB, one deposit of a batch read about 29 pages, because
/// its indexes have random keys (journal/books.md). Each commit clears the readers' caches, so theirs are smaller.
const WRITER_CACHE_KIB: i64 = 64 << 10;
const READER_CACHE_KIB: i64 = 8 << 10;
const MAX_IDLE_READERS: usize = 8;
/// Time to wait for another process, such as `septet officer provision`, to finish writing.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) type DatabaseKey = Zeroizing<[u8; 32]>;

pub(crate) struct Database {
    path: PathBuf,
    key: DatabaseKey,
    writer: FairMutex<Connection>,
    idle_readers: Mutex<Vec<Connection>>,
}

pub(super) fn open_connection(path: &Path, key: &DatabaseKey) -> rusqlite::Result<Connection> {
    let connection = septet_database::open_encrypted(path, key)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.set_prepared_statement_cache_capacity(MAX_CACHED_STATEMENTS);
    connection.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON; PRAGMA temp_store = MEMORY",
    )?;
    connection.pragma_update(None, "cache_size", -READER_CACHE_KIB)?;
    register_functions(&connection)?;
    Ok(connection)
}

pub(super) fn describe_key_mismatch(error: anyhow::Error) -> anyhow::Error {
    if septet_database::is_key_mismatch(&error) {
        return anyhow!("the file is corrupt or was encrypted under another result key");
    }
    error
}

/// Like [`open_connection`], but creates no file, checks the write-ahead log and names a wrong key.
pub(super) fn open_existing(path: &Path, key: &DatabaseKey) -> anyhow::Result<Connection> {
    let connection = septet_database::check_database(path, key).and_then(|()| Ok(open_connection(path, key)?));
    connection.map_err(describe_key_mismatch)
}

fn open_writer(path: &Path, key: &DatabaseKey, steps: &[&str]) -> anyhow::Result<Connection> {
    septet_database::create_database(path, key)?;
    septet_database::prepare_database(path, key)?;
    let mut connection = open_connection(path, key)?;
    connection.pragma_update(None, "cache_size", -WRITER_CACHE_KIB)?;
    migrate_database(&mut connection, steps)?;
    Ok(connection)
}

/// Creates those of `paths` that are missing, unless another of them has a schema. They are then lost, and not new.
pub(super) fn create_together(paths: &[PathBuf], key: &DatabaseKey) -> anyhow::Result<()> {
    for missing_path in paths.iter().filter(|path| !path.exists()) {
        for path in paths.iter().filter(|path| path.exists()) {
            let connection = open_existing(path, key).with_context(|| format!("cannot open {}", path.display()))?;
            let has_schema = connection.prepare("SELECT 1 FROM sqlite_schema")?.exists(())?;
            // Another process may have created all of them meanwhile.
            anyhow::ensure!(
                !has_schema || missing_path.exists(),
                "{} is missing, although {} is in use; restore a backup",
                missing_path.display(),
                path.display()
            );
        }
        septet_database::create_database(missing_path, key)
            .with_context(|| format!("cannot create {}", missing_path.display()))?;
    }
    Ok(())
}

impl Database {
    pub fn open(path: PathBuf, key: &DatabaseKey, steps: &[&str]) -> anyhow::Result<Self> {
        let writer = open_writer(&path, key, steps)
            .map_err(describe_key_mismatch)
            .with_context(|| format!("cannot open {}", path.display()))
            .map_err(|error| add_disk_context(error, path.parent().unwrap_or(&path)))?;
        Ok(Self { path, key: key.clone(), writer: FairMutex::new(writer), idle_readers: Mutex::default() })
    }

    /// Creates an empty records database in `directory`.
    #[cfg(test)]
    pub fn create_test_records(directory: &Path) -> Self {
        Self::open(directory.join("records.sqlite"), &DatabaseKey::new([1; 32]), super::migration::RECORDS_STEPS)
            .unwrap()
    }

    /// Closes the database, and fails unless its file is then complete without the write-ahead log.
    pub fn close(self) -> anyhow::Result<()> {
        drop(self.idle_readers);
        septet_database::close_database(self.writer.into_inner())
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn run_blocking<T>(&self, work: impl FnOnce() -> T) -> T {
        block_in_place(|| DATABASE_PATH.sync_scope(self.path.clone(), work))
    }

    /// Runs `work` on one snapshot of the database.
    pub fn read<T>(&self, work: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        self.run_blocking(|| {
            let idle_reader = self.idle_readers.lock().pop();
            let mut reader = idle_reader.map_or_else(|| open_connection(&self.path, &self.key), Ok)?;
            let result = work(&*reader.transaction()?);
            let mut idle_readers = self.idle_readers.lock();
            if idle_readers.len() < MAX_IDLE_READERS {
                idle_readers.push(reader);
            }
            result
        })
    }

    /// Runs `work` in a transaction, which is synced to disk if `work` succeeds and rolled back otherwise.
    pub fn write<T>(&self, work: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        self.run_blocking(|| septet_database::run_transaction(&mut self.writer.lock(), |transaction| work(transaction)))
    }
}

/// Returns every row of the query `sql`, converted by `read_row`.
pub(crate) fn query_rows<T>(
    connection: &Connection,
    sql: &str,
    parameters: impl Params,
    read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
) -> Result<Vec<T>> {
    Ok(connection.prepare_cached(sql)?.query_map(parameters, read_row)?.collect::<rusqlite::Result<_>>()?)
}

/// Runs `work`, whose statements keep their first plans.
///
/// SQLite otherwise compiles a cached statement again for each new value of a parameter that could select a better index.
pub(crate) fn keep_query_plans<T>(connection: &Connection, work: impl FnOnce() -> Result<T>) -> Result<T> {
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    let result = work();
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, false)?;
    result
}

/// Reads the columns whose types SQLite does not know.
pub(crate) trait RowExt {
    fn parse_optional<T: FromStr<Err: std::error::Error + Send + Sync + 'static>>(
        &self,
        column: &str,
    ) -> rusqlite::Result<Option<T>>;
    fn decode_optional<T: BorshDeserialize>(&self, column: &str) -> rusqlite::Result<Option<T>>;
    fn get_bank(&self, column: &str) -> rusqlite::Result<BankId>;

    fn parse_column<T: FromStr<Err: std::error::Error + Send + Sync + 'static>>(
        &self,
        column: &str,
    ) -> rusqlite::Result<T> {
        Ok(self.parse_optional(column)?.ok_or(FromSqlError::InvalidType)?)
    }

    fn decode_column<T: BorshDeserialize>(&self, column: &str) -> rusqlite::Result<T> {
        Ok(self.decode_optional(column)?.ok_or(FromSqlError::InvalidType)?)
    }
}

impl RowExt for Row<'_> {
    fn parse_optional<T: FromStr<Err: std::error::Error + Send + Sync + 'static>>(
        &self,
        column: &str,
    ) -> rusqlite::Result<Option<T>> {
        Ok(self.get_ref(column)?.as_str_or_null()?.map(str::parse).transpose().map_err(FromSqlError::other)?)
    }

    fn decode_optional<T: BorshDeserialize>(&self, column: &str) -> rusqlite::Result<Option<T>> {
        Ok(self
            .get_ref(column)?
            .as_blob_or_null()?
            .map(septet_crypto::decode)
            .transpose()
            .map_err(FromSqlError::other)?)
    }

    fn get_bank(&self, column: &str) -> rusqlite::Result<BankId> {
        Ok(BankId::try_from(self.get::<_, u8>(column)?).map_err(FromSqlError::other)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::error::STORAGE_FAILURE;

    #[test]
    fn rejects_other_key_and_modified_page() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("test.sqlite");
        let schema = "CREATE TABLE amounts (amount INTEGER); INSERT INTO amounts VALUES (7);";
        let open_database = |key_byte| Database::open(path.clone(), &DatabaseKey::new([key_byte; 32]), &[schema]);
        let read_amounts = || {
            let database = open_database(1).unwrap();
            database.read(|connection| query_rows(connection, "SELECT * FROM amounts", (), |row| row.get::<_, u8>(0)))
        };
        assert_eq!(read_amounts().unwrap(), [7]);
        let message = format!("{:#}", open_database(2).err().unwrap());
        assert!(message.contains("another result key") && message.contains("test.sqlite"), "{message}");
        assert_eq!(read_amounts().unwrap(), [7]);

        let mut bytes = std::fs::read(&path).unwrap();
        let unused_byte_index = bytes.len() - 2000;
        bytes[unused_byte_index] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        let error = read_amounts().unwrap_err();
        assert!(STORAGE_FAILURE.get().is_some_and(|cause| cause.contains("test.sqlite")), "{error}");
    }

    #[test]
    fn refuses_an_emptied_or_missing_database() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["first.sqlite", "second.sqlite"].map(|name| directory.path().join(name));
        let key = DatabaseKey::new([1; 32]);
        let open_databases = || {
            create_together(&paths, &key)?;
            paths.iter().try_for_each(|path| Database::open(path.clone(), &key, &["CREATE TABLE t (value)"])?.close())
        };
        // A crash has interrupted the first start.
        septet_database::create_database(&paths[0], &key).unwrap();
        open_databases().unwrap();
        std::fs::write(&paths[0], []).unwrap();
        assert!(format!("{:#}", open_databases().unwrap_err()).contains("first.sqlite: the file is empty"));
        std::fs::remove_file(&paths[0]).unwrap();
        assert!(format!("{:#}", open_databases().unwrap_err()).contains("first.sqlite is missing"));
    }
}
