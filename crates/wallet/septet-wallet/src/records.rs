//! The wallet's records: an ordered map that changes atomically, in an encrypted database or in memory.

use anyhow::{Context as _, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::ErrorCode::{CannotOpen, DatabaseCorrupt, DiskFull, NotADatabase, ReadOnly, SystemIoFailure};
use rusqlite::{Connection, OptionalExtension as _};
use septet_account::{RecordReader, StorageError, Table};
use septet_crypto::encoding::{decode_versioned, encode_versioned};
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};

const SCHEMA: &str = "CREATE TABLE records (
    partition_id INTEGER NOT NULL, key BLOB NOT NULL, value BLOB NOT NULL, PRIMARY KEY (partition_id, key)
) STRICT, WITHOUT ROWID";
/// The first byte of the values that this crate defines.
const FORMAT_VERSION: u8 = 1;

/// A group of records with its own keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Partition(u8);

impl Partition {
    /// The one [`crate::state::DriverState`].
    pub const DRIVER: Self = Self(0);
    /// The events of [`crate::feed`], by index.
    pub const FEED: Self = Self(1);
    /// What the network layer keeps.
    pub const NETWORK: Self = Self(2);
    /// What the importer of the first circuit keeps.
    pub const IMPORTER: Self = Self(3);
    /// The requests that were issued before the core could be loaded, by tag.
    pub const UNWATCHED_REQUESTS: Self = Self(4);
    /// The keys of the history entries beyond the reported part of the feed that the user has seen nevertheless.
    pub const REPORTED_ENTRIES: Self = Self(5);
}

impl From<Table> for Partition {
    fn from(table: Table) -> Self {
        Self(16 + table as u8)
    }
}

/// Replaces a record, or deletes it if the value is `None`.
pub(crate) type Write = (Partition, Vec<u8>, Option<Vec<u8>>);

pub(crate) fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    encode_versioned(FORMAT_VERSION, value)
}

pub(crate) fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    decode_versioned(FORMAT_VERSION, bytes).context("cannot decode a record of the wallet")
}

pub(crate) struct Database {
    connection: Connection,
    path: PathBuf,
    /// The device and the inode of the file that `connection` has opened.
    file_id: (u64, u64),
}

pub(crate) enum Records {
    Memory(BTreeMap<(Partition, Vec<u8>), Vec<u8>>),
    Database(Database),
}

fn read_file_id(path: &Path) -> std::io::Result<(u64, u64)> {
    path.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Adds the file's name to `error`, and the remedy if the file is damaged.
fn describe_failure(path: &Path, error: anyhow::Error) -> anyhow::Error {
    let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
    if matches!(code, Some(DatabaseCorrupt | NotADatabase)) {
        return anyhow!(
            "{} is damaged or belongs to another wallet; put a copy back, or move the file away and run \
             `septet wallet sync`, which restores the wallet from its seed",
            path.display()
        );
    }
    error.context(format!("cannot use {}", path.display()))
}

impl Database {
    fn connect(path: &Path, key: &[u8; 32]) -> Result<Self> {
        let (file_id, connection) = (read_file_id(path)?, septet_database::open_encrypted(path, key)?);
        connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA temp_store = MEMORY")?;
        Ok(Self { connection, path: path.to_owned(), file_id })
    }

    fn run_query<T>(&self, query: impl FnOnce(&Connection) -> rusqlite::Result<T>) -> Result<T> {
        query(&self.connection).map_err(|error| describe_failure(&self.path, error.into()))
    }

    fn write_records(&mut self, writes: Vec<Write>) -> Result<()> {
        // SQLite would go on writing to the unlinked file, and confirm what no later command finds.
        ensure!(
            read_file_id(&self.path).ok() == Some(self.file_id),
            "another program replaced or removed the file while the wallet was open; repeat the command"
        );
        septet_database::run_transaction(&mut self.connection, |transaction| {
            let mut insert = transaction.prepare_cached("INSERT OR REPLACE INTO records VALUES (?, ?, ?)")?;
            let mut delete = transaction.prepare_cached("DELETE FROM records WHERE (partition_id, key) = (?, ?)")?;
            for (Partition(partition), key, value) in writes {
                match value {
                    Some(value) => insert.execute((partition, key, value))?,
                    None => delete.execute((partition, key))?,
                };
            }
            Ok(())
        })
    }
}

impl Default for Records {
    fn default() -> Self {
        Self::Memory(BTreeMap::new())
    }
}

impl Records {
    /// Makes `path` a closed database with `writes`, atomically.
    pub fn create_file(path: &Path, key: &[u8; 32], writes: Vec<Write>) -> Result<()> {
        let create = || {
            let path = std::path::absolute(path)?;
            let parent = path.parent().context("the path has no parent directory")?;
            let temporary_path = tempfile::NamedTempFile::new_in(parent)?.into_temp_path();
            let mut database = Database::connect(&temporary_path, key)?;
            // Nothing needs to be durable before the file is complete.
            database.connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = WAL")?;
            database.connection.execute_batch(SCHEMA)?;
            database.write_records(writes)?;
            septet_database::close_database(database.connection)?;
            File::open(&temporary_path)?.sync_all()?;
            temporary_path.persist(&path)?;
            anyhow::Ok(File::open(parent)?.sync_all()?)
        };
        create().with_context(|| format!("cannot create {}", path.display()))
    }

    /// Opens the database for the process that holds the wallet's lock.
    pub fn open_writer(path: &Path, key: &[u8; 32]) -> Result<Self> {
        let database = septet_database::prepare_database(path, key).and_then(|()| Database::connect(path, key));
        database.map(Self::Database).map_err(|error| describe_failure(path, error))
    }

    /// Opens the database beside any writer. All reads see the state of the first.
    pub fn open_reader(path: &Path, key: &[u8; 32]) -> Result<Self> {
        let open = || {
            septet_database::check_database(path, key)?;
            let database = Database::connect(path, key)?;
            database.connection.execute_batch("BEGIN")?;
            Ok(Self::Database(database))
        };
        open().or_else(|error: anyhow::Error| {
            // SQLite cannot create its shared memory file on a disk that is full or read-only.
            let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
            let is_unwritable = matches!(code, Some(SystemIoFailure | DiskFull | ReadOnly | CannotOpen));
            let records = is_unwritable.then(|| Self::load_copy(path, key).ok()).flatten();
            records.ok_or_else(|| describe_failure(path, error))
        })
    }

    /// Reads all records from a temporary copy of the database and its log, which no process may be writing.
    fn load_copy(path: &Path, key: &[u8; 32]) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let (copy_path, mut log_path) = (directory.path().join("copy"), path.as_os_str().to_owned());
        log_path.push("-wal");
        std::fs::write(&copy_path, std::fs::read(path)?)?;
        if std::fs::exists(&log_path)? {
            std::fs::write(directory.path().join("copy-wal"), std::fs::read(log_path)?)?;
        }
        septet_database::check_database(&copy_path, key)?;
        let connection = Database::connect(&copy_path, key)?.connection;
        let mut query = connection.prepare("SELECT partition_id, key, value FROM records")?;
        let rows = query.query_map((), |row| Ok(((Partition(row.get(0)?), row.get(1)?), row.get(2)?)))?;
        Ok(Self::Memory(rows.collect::<Result<_, _>>()?))
    }

    pub fn read_value(&self, partition: Partition, key: &[u8]) -> Result<Option<Vec<u8>>> {
        match self {
            Self::Memory(map) => Ok(map.get(&(partition, key.to_vec())).cloned()),
            Self::Database(database) => database.run_query(|connection| {
                let mut query =
                    connection.prepare_cached("SELECT value FROM records WHERE (partition_id, key) = (?, ?)")?;
                query.query_one((partition.0, key), |row| row.get(0)).optional()
            }),
        }
    }

    /// Returns the keys and values of up to `max_count` records from `start_key` on, in the order of their keys.
    pub fn list_range(
        &self,
        partition: Partition,
        start_key: &[u8],
        max_count: usize,
    ) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        match self {
            Self::Memory(map) => {
                let records = map.range((partition, start_key.to_vec())..).take_while(|(key, _)| key.0 == partition);
                Ok(records.take(max_count).map(|((_, key), value)| (key.clone(), value.clone())).collect())
            }
            Self::Database(database) => database.run_query(|connection| {
                let sql = "SELECT key, value FROM records WHERE partition_id = ? AND key >= ? ORDER BY key LIMIT ?";
                let parameters = (partition.0, start_key, i64::try_from(max_count).unwrap_or(i64::MAX));
                connection.prepare_cached(sql)?.query_map(parameters, |row| row.try_into())?.collect()
            }),
        }
    }

    pub fn list_records(&self, partition: impl Into<Partition>) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        self.list_range(partition.into(), &[], usize::MAX)
    }

    /// Applies `writes` in order, atomically and durably. After a failure it is unknown whether they are stored.
    pub fn write_records(&mut self, writes: Vec<Write>) -> Result<()> {
        match self {
            _ if writes.is_empty() => {}
            Self::Memory(map) => {
                for (partition, key, value) in writes {
                    match value {
                        Some(value) => map.insert((partition, key), value),
                        None => map.remove(&(partition, key)),
                    };
                }
            }
            Self::Database(database) => {
                database.write_records(writes).map_err(|error| describe_failure(&database.path, error))?;
            }
        }
        Ok(())
    }
}

impl RecordReader for Records {
    fn read_record(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_value(table.into(), key).map_err(|error| StorageError(format!("{error:#}")))
    }

    fn list_keys(&self, table: Table, start_key: &[u8]) -> Result<Vec<Vec<u8>>, StorageError> {
        let records = self.list_range(table.into(), start_key, usize::MAX);
        Ok(records.map_err(|error| StorageError(format!("{error:#}")))?.into_iter().map(|(key, _)| key).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: [u8; 32] = [7; 32];

    fn create_write(partition: Partition, key: u8, value: Option<&str>) -> Write {
        (partition, vec![key], value.map(Into::into))
    }

    #[test]
    fn stores_the_same_in_a_file_and_in_memory() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("records");
        Records::create_file(&path, &KEY, Vec::new()).unwrap();
        for mut records in [Records::default(), Records::open_writer(&path, &KEY).unwrap()] {
            let mut writes = [3, 1, 2, 4].map(|key| create_write(Partition::FEED, key, Some("secret"))).to_vec();
            writes.push(create_write(Partition::FEED, 2, None));
            writes.push(create_write(Partition::FEED, 3, Some("new")));
            writes.push(create_write(Partition::NETWORK, 5, Some("other")));
            records.write_records(writes).unwrap();
            assert_eq!(records.list_range(Partition::FEED, &[2], 1).unwrap(), [(vec![3], b"new".to_vec())]);
            assert_eq!(records.list_records(Partition::FEED).unwrap().len(), 3);
            assert_eq!(records.read_value(Partition::NETWORK, &[5]).unwrap().unwrap(), b"other");
            assert_eq!(records.read_value(Partition::NETWORK, &[1]).unwrap(), None);
        }
        assert!(!String::from_utf8_lossy(&std::fs::read(&path).unwrap()).contains("secret"));
        let message = Records::open_writer(&path, &[8; 32]).err().unwrap().to_string();
        assert!(message.contains("damaged or belongs to another wallet"), "{message}");
    }

    #[test]
    fn reads_one_state_beside_a_writer() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("records");
        Records::create_file(&path, &KEY, vec![create_write(Partition::FEED, 1, Some("old"))]).unwrap();
        let mut writer = Records::open_writer(&path, &KEY).unwrap();
        let read_value = |records: &Records| records.read_value(Partition::FEED, &[1]).unwrap().unwrap();
        assert_eq!(read_value(&writer), b"old");
        let reader = Records::open_reader(&path, &KEY).unwrap();
        assert_eq!(read_value(&reader), b"old");
        writer.write_records(vec![create_write(Partition::FEED, 1, Some("new"))]).unwrap();
        assert_eq!(read_value(&reader), b"old");
        assert_eq!(read_value(&Records::open_reader(&path, &KEY).unwrap()), b"new");
        // The new value is only in the log.
        assert_eq!(read_value(&Records::load_copy(&path, &KEY).unwrap()), b"new");
    }

    #[test]
    fn keeps_a_file_that_another_program_has_put_in_place() {
        let directory = tempfile::tempdir().unwrap();
        let [path, copy_path] = ["records", "copy"].map(|name| directory.path().join(name));
        Records::create_file(&path, &KEY, Vec::new()).unwrap();
        std::fs::copy(&path, &copy_path).unwrap();
        let mut writer = Records::open_writer(&path, &KEY).unwrap();
        std::fs::rename(&copy_path, &path).unwrap();
        let error = writer.write_records(vec![create_write(Partition::FEED, 1, Some("value"))]).unwrap_err();
        assert!(format!("{error:#}").contains("another program replaced"), "{error:#}");
    }
}
