//! The console's databases and encrypted files.

mod backup;
mod database;
mod functions;
mod key_rotation;
mod migration;
mod previous_databases;
mod search;
mod storage_key;
mod text_index;

use std::path::{Path, PathBuf};

use anyhow::{anyhow, ensure};
pub use backup::{BackupManifest, create_backup, restore_backup};
pub(crate) use database::{Database, RowExt, keep_query_plans, query_rows};
pub(crate) use key_rotation::install_result_key;
pub(crate) use search::Search;
use septet_config::{BankDirectory, files};
use septet_crypto::{Digest, OrderId};
use septet_ledger::Role;
use septet_process::ConfigurationError;
pub(crate) use storage_key::StorageKey;
pub(crate) use text_index::IndexedTable;

/// The keyed hash of nothing in this domain identifies the hashing key.
pub(crate) const HASHING_KEY_ID_DOMAIN: &str = "septet/console/target-index-key-id/v1";
const RECORDS_FILE_NAME: &str = "records.sqlite";
const RESULTS_DIRECTORY_NAME: &str = "results";
/// The file name and the schema of each database.
const DATABASES: [(&str, &[&str]); 2] =
    [(RECORDS_FILE_NAME, migration::RECORDS_STEPS), ("content.sqlite", migration::CONTENT_STEPS)];

fn check_no_restore(path: &Path) -> anyhow::Result<()> {
    ensure!(
        !path.join(backup::RESTORE_MARKER_NAME).exists(),
        "the restore of {} is not complete; run `septet console restore` again",
        path.display()
    );
    Ok(())
}

/// Opens the records database of the console of `directory` directly, so that a test can inspect or alter its state.
#[doc(hidden)]
pub fn open_records(directory: &BankDirectory) -> anyhow::Result<rusqlite::Connection> {
    let path = directory.get_data_directory(Role::Console, 0).join(RECORDS_FILE_NAME);
    Ok(database::open_connection(&path, &StorageKey::read(&directory.secrets)?.database_key)?)
}

/// Everything that a console keeps on disk.
pub(crate) struct Storage {
    /// Officers, customers, the state of orders and the audit log.
    pub records: Database,
    /// Documents and target lists.
    pub content: Database,
    pub key: StorageKey,
    results_directory: PathBuf,
}

impl Storage {
    /// Opens or creates the storage of the console of `directory`.
    pub fn open(directory: &BankDirectory) -> anyhow::Result<Self> {
        let path = directory.get_data_directory(Role::Console, 0);
        let results_directory = path.join(RESULTS_DIRECTORY_NAME);
        files::create_private_directory(&path)?;
        files::create_private_directory(&results_directory)?;
        check_no_restore(&path)?;
        let key = StorageKey::read(&directory.secrets)?;
        database::create_together(&DATABASES.map(|(name, _)| path.join(name)), &key.database_key)?;
        let [records, content] =
            DATABASES.map(|(name, steps)| Database::open(path.join(name), &key.database_key, steps));
        let storage = Self { records: records?, content: content?, key, results_directory };
        storage.check_hashing_key().map(|()| storage)
    }

    /// Fails if the databases were written under a hashing key that this machine lacks. The ledger's deposit ids derive
    /// from that key, so a console with another one would credit their references again.
    fn check_hashing_key(&self) -> anyhow::Result<()> {
        let known_ids = self.key.list_hashes(HASHING_KEY_ID_DOMAIN, &());
        let sql = "SELECT key_id FROM target_index_key";
        let stored_ids =
            self.content.read(|connection| query_rows(connection, sql, (), |row| row.get(0).map(Digest)))?;
        if stored_ids.iter().all(|id| known_ids.contains(id)) {
            return Ok(());
        }
        let error = anyhow!(
            "the console's databases were written with a hashing.key that this machine lacks; restore all keys of the \
             console with `septet key restore --role console`, from a backup that follows the last key replacement"
        );
        Err(error.context(ConfigurationError))
    }

    /// Returns the result of [`read_file_identity`] for the records' file.
    pub fn read_file_identity(&self) -> std::io::Result<String> {
        septet_config::files::read_file_identity(&self.results_directory.with_file_name(RECORDS_FILE_NAME))
    }

    /// Adds to the records what only the databases in `before-restore-*` have.
    pub fn import_previous_databases(&self) -> crate::Result<()> {
        let console_path = self.results_directory.with_file_name("");
        self.records.write(|connection| {
            Ok(previous_databases::import_previous_databases(
                connection,
                &console_path,
                std::slice::from_ref(&self.key.database_key),
            )?)
        })
    }

    /// Creates a directory on the console's disk that is deleted when the value is dropped.
    pub fn create_temporary_directory(&self) -> std::io::Result<tempfile::TempDir> {
        tempfile::tempdir_in(&self.results_directory)
    }

    /// Returns the path of an encrypted file of the order's result.
    pub fn get_result_path(&self, order_id: OrderId, extension: &str) -> PathBuf {
        self.results_directory.join(format!("{order_id}.{extension}"))
    }
}
