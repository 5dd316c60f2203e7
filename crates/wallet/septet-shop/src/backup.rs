//! Keeps a copy of the shop's directory current while the server runs.

use std::{
    fs::{self, File, TryLockError},
    io::ErrorKind,
    os::unix::fs::MetadataExt as _,
    path::{Path, PathBuf},
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context as _, Result, bail, ensure};
use rusqlite::{Connection, types::Value};
use septet_config::files;
use septet_wallet::{LOCK_FILE_NAME, RECORDS_FILE_NAME, SEED_FILE_NAME};
use zeroize::Zeroizing;

use crate::{DATABASE_FILE_NAME, TOKEN_FILE_NAME, WEBHOOK_SECRET_FILE_NAME, database::open_connection};

/// They are read after the wallet's records, so that the network file has every committee that those have used.
const FILE_NAMES: [&str; 4] = ["network.json", "connection.json", TOKEN_FILE_NAME, SEED_FILE_NAME];
const MIN_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL: Duration = Duration::from_mins(5);
/// The interval is this multiple of the duration of an update, which grows with the database.
const INTERVAL_FACTOR: u32 = 10;

/// Writes a copy of the wallet's records to a new file.
pub type RecordsCopier = Box<dyn Fn(&Path) -> Result<()> + Send>;

pub struct Backup {
    copy_records: RecordsCopier,
    source_directory: PathBuf,
    directory: PathBuf,
    key: Zeroizing<[u8; 32]>,
    /// A reader of the shop's database, which does not block the writer.
    connection: Connection,
    /// SQLite's `data_version` of `connection` before the last copy.
    copied_version: Option<i64>,
    /// The log of the wallet's records before their last copy. Every transaction modifies it.
    copied_log: Option<FileState>,
    /// The database in `directory` that was last checked or written.
    known_database: Option<FileState>,
    /// Excludes a server or a command that uses `directory` as its wallet, and another backup. Absent after a refusal.
    lock: Option<File>,
}

/// Changes when a file is modified or replaced, or is hidden by a mount.
#[derive(PartialEq)]
struct FileState {
    device_and_inode: (u64, u64),
    size: u64,
    modification_time: SystemTime,
}

fn read_file_state(path: &Path) -> Result<Option<FileState>> {
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let device_and_inode = (metadata.dev(), metadata.ino());
    Ok(Some(FileState { device_and_inode, size: metadata.len(), modification_time: metadata.modified()? }))
}

/// Counts the rows of `table` that `previous` has and `current` lacks. A shop never changes their `key_columns`.
fn count_missing_rows(previous: &Connection, current: &Connection, table: &str, key_columns: &str) -> Result<u64> {
    let mut lookup = current.prepare(&format!("SELECT 1 FROM {table} WHERE ({key_columns}) = (?, ?)"))?;
    let mut statement = previous.prepare(&format!("SELECT {key_columns} FROM {table}"))?;
    let mut missing_count = 0;
    for key in statement.query_map([], |row| <(Value, Value)>::try_from(row))? {
        missing_count += u64::from(!lookup.exists(key?)?);
    }
    Ok(missing_count)
}

/// Returns the pause after two updates with `durations`. The faster one counts, since the disk may have stalled once.
fn compute_interval(durations: [Duration; 2]) -> Duration {
    (durations[0].min(durations[1]) * INTERVAL_FACTOR).clamp(MIN_INTERVAL, MAX_INTERVAL)
}

impl Backup {
    /// Writes the first copy of the open shop in `source_directory`, whose database has `key`.
    pub fn create(
        source_directory: &Path,
        directory: &Path,
        key: Zeroizing<[u8; 32]>,
        copy_records: RecordsCopier,
    ) -> Result<Self> {
        files::create_private_directory(directory)?;
        ensure!(directory.canonicalize()? != source_directory.canonicalize()?, "it is the wallet's own directory");
        let connection = septet_database::open_encrypted(&source_directory.join(DATABASE_FILE_NAME), &key)?;
        let (source_directory, directory) = (source_directory.to_owned(), directory.to_owned());
        let mut backup = Self {
            copy_records,
            source_directory,
            directory,
            key,
            connection,
            copied_version: None,
            copied_log: None,
            known_database: None,
            lock: None,
        };
        backup.update_files()?;
        Ok(backup)
    }

    /// Returns whether `lock` is the file that `directory` has now.
    fn has_lock(&self) -> Result<bool> {
        let Some(lock) = &self.lock else { return Ok(false) };
        let (metadata, state) = (lock.metadata()?, read_file_state(&self.directory.join(LOCK_FILE_NAME))?);
        Ok(state.is_some_and(|state| state.device_and_inode == (metadata.dev(), metadata.ino())))
    }

    /// Locks and checks `directory`, unless it is locked and has no database other than `known_database`.
    ///
    /// Call it before each replacement of a file, because a disk can be mounted there at any time.
    fn check_directory(&mut self) -> Result<()> {
        let database = read_file_state(&self.directory.join(DATABASE_FILE_NAME))?;
        if self.has_lock()? && (database.is_none() || database == self.known_database) {
            return Ok(());
        }
        (self.lock, self.copied_version, self.copied_log) = (None, None, None);
        let lock = File::create(self.directory.join(LOCK_FILE_NAME))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process is using it"),
            result => result?,
        }
        self.check_previous_content()?;
        (self.lock, self.known_database) = (Some(lock), database);
        Ok(())
    }

    /// Fails if an update would destroy another wallet, or records that the shop lacks.
    fn check_previous_content(&self) -> Result<()> {
        let path = self.directory.join(DATABASE_FILE_NAME);
        if !path.try_exists()? {
            ensure!(!self.directory.join(SEED_FILE_NAME).try_exists()?, "it holds a wallet that is no shop's backup");
            return Ok(());
        }
        let previous_connection = open_connection(&path, &self.key)?;
        let request_count = count_missing_rows(&previous_connection, &self.connection, "requests", "id, tag")?;
        let transfer_count = count_missing_rows(&previous_connection, &self.connection, "transfers", "kind, id")?;
        ensure!(
            request_count + transfer_count == 0,
            "it has {request_count} requests and {transfer_count} transfers that the shop lacks; restore the shop from \
             it, or select another directory"
        );
        let revision_count = count_missing_rows(&previous_connection, &self.connection, "revisions", "number, nonce")?;
        ensure!(
            revision_count == 0,
            "it has {revision_count} cancellations, repeated transfers or changes of tokens that the shop lacks; \
             restore the shop from it, or select another directory"
        );
        septet_database::close_database(previous_connection)
    }

    /// Replaces each file that has changed, atomically.
    ///
    /// The copy of the wallet's records is never older than that of the database, so it has the event at the database's
    /// feed cursor, and every payment before the database's search cursor.
    fn update_files(&mut self) -> Result<()> {
        self.check_directory()?;
        let staging_directory = self.directory.join(".staging");
        // An interrupted update leaves it. If it stays, the copy fails.
        fs::remove_dir_all(&staging_directory).ok();
        fs::create_dir(&staging_directory)?;
        let [(staged_database_path, database_path), (staged_records_path, records_path)] =
            [DATABASE_FILE_NAME, RECORDS_FILE_NAME]
                .map(|name| (staging_directory.join(name), self.directory.join(name)));
        let version = self.connection.pragma_query_value(None, "data_version", |row| row.get(0))?;
        let is_database_outdated = self.copied_version != Some(version) || !database_path.try_exists()?;
        if is_database_outdated {
            septet_database::copy_database(&self.connection, &staged_database_path, &self.key)?;
        }
        let log = read_file_state(&self.source_directory.join(format!("{RECORDS_FILE_NAME}-wal")))?;
        if is_database_outdated || log.is_none() || log != self.copied_log || !records_path.try_exists()? {
            (self.copy_records)(&staged_records_path)?;
            self.check_directory()?;
            fs::rename(staged_records_path, records_path)?;
            File::open(&self.directory)?.sync_all()?;
            self.copied_log = log;
        }
        if is_database_outdated {
            let staged_database = read_file_state(&staged_database_path)?;
            self.check_directory()?;
            fs::rename(staged_database_path, database_path)?;
            self.known_database = staged_database;
            File::open(&self.directory)?.sync_all()?;
            self.copied_version = Some(version);
        }
        fs::remove_dir_all(staging_directory)?;
        let has_webhook_secret = self.source_directory.join(WEBHOOK_SECRET_FILE_NAME).try_exists()?;
        for name in has_webhook_secret.then_some(WEBHOOK_SECRET_FILE_NAME).into_iter().chain(FILE_NAMES) {
            let (path, content) = (self.directory.join(name), files::read_file(&self.source_directory.join(name))?);
            let content = Zeroizing::new(content);
            if fs::read(&path).map(Zeroizing::new).ok().as_ref() != Some(&content) {
                self.check_directory()?;
                files::write_private_file(&path, &content)?;
            }
        }
        Ok(())
    }

    /// Updates the copy periodically, and once more when the sender of `stop_receiver` is dropped.
    ///
    /// A failure is logged and retried, so that the loss of the backup's disk stops no sale.
    pub fn run(mut self, stop_receiver: &Receiver<()>) -> Result<()> {
        let mut durations = [Duration::ZERO; 2];
        while stop_receiver.recv_timeout(compute_interval(durations)) == Err(RecvTimeoutError::Timeout) {
            let start = Instant::now();
            if let Err(error) = self.update_files() {
                tracing::error!(directory = %self.directory.display(), "cannot update the backup: {error:#}");
            }
            durations = [durations[1], start.elapsed()];
        }
        self.update_files().with_context(|| format!("cannot update the backup in {}", self.directory.display()))
    }
}

#[cfg(test)]
mod tests;
