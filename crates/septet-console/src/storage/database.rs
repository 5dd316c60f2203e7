//! One SQLite database with a single writer and concurrent readers.
//!
//! SQLCipher encrypts and authenticates every page, in the write-ahead log too. Temporary tables stay in memory.

use std::{
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context as _, anyhow, ensure};
use borsh::BorshDeserialize;
use parking_lot::{FairMutex, Mutex};
use rusqlite::{Connection, ErrorCode, Params, Row, TransactionBehavior, types::FromSqlError};
use septet_crypto::BankId;
use septet_link::add_disk_context;
use tokio::task::block_in_place;
use zeroize::Zeroizing;

use super::{functions::register_functions, migration::migrate_database};
use crate::Result;

const MAX_CACHED_STATEMENTS: usize = 64;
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
    register_functions(&connection)?;
    Ok(connection)
}

/// Like [`open_connection`], but creates no file and names a wrong key.
pub(super) fn open_existing(path: &Path, key: &DatabaseKey) -> anyhow::Result<Connection> {
    ensure!(path.exists(), "the file does not exist");
    open_connection(path, key).map_err(|error| match error.sqlite_error_code() {
        Some(ErrorCode::NotADatabase) => anyhow!("the file is corrupt or was encrypted under another result key"),
        _ => error.into(),
    })
}

fn open_writer(path: &Path, key: &DatabaseKey, steps: &[&str]) -> anyhow::Result<Connection> {
    if !path.exists() {
        // SQLite gives its journal files the permissions of the database file.
        septet_config::files::write_private_file(path, &[])?;
    }
    let mut connection = open_existing(path, key)?;
    migrate_database(&mut connection, steps)?;
    Ok(connection)
}

impl Database {
    pub fn open(path: PathBuf, key: &DatabaseKey, steps: &[&str]) -> anyhow::Result<Self> {
        let writer = open_writer(&path, key, steps)
            .with_context(|| format!("cannot open {}", path.display()))
            .map_err(|error| add_disk_context(error, path.parent().unwrap_or(&path)))?;
        Ok(Self { path, key: key.clone(), writer: FairMutex::new(writer), idle_readers: Mutex::default() })
    }

    /// Runs `work` on one snapshot of the database.
    pub fn read<T>(&self, work: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        block_in_place(|| {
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
        block_in_place(|| {
            let mut writer = self.writer.lock();
            let transaction = writer.transaction_with_behavior(TransactionBehavior::Immediate)?;
            let output = work(&transaction)?;
            transaction.commit()?;
            Ok(output)
        })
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
        assert!(STORAGE_FAILURE.initialized(), "{error}");
    }
}
