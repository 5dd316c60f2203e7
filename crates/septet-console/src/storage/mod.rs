//! The console's databases and encrypted files.

mod database;
mod functions;
mod migration;
mod search;
mod storage_key;
mod word_index;

use std::path::PathBuf;

pub(crate) use database::{Database, RowExt, query_rows};
pub(crate) use search::Search;
use septet_config::{BankDirectory, SecretName, files};
use septet_crypto::OrderId;
use septet_ledger::Role;
pub(crate) use storage_key::StorageKey;
use word_index::WordIndex;

const RECORDS_FILE_NAME: &str = "records.sqlite";

fn read_storage_key(directory: &BankDirectory) -> anyhow::Result<StorageKey> {
    Ok(StorageKey::derive(&directory.secrets.read_seed(SecretName::Result)?))
}

/// Opens the records database of the console of `directory` directly, so that a test can inspect or alter its state.
#[doc(hidden)]
pub fn open_records(directory: &BankDirectory) -> anyhow::Result<rusqlite::Connection> {
    let path = directory.get_data_directory(Role::Console, 0).join(RECORDS_FILE_NAME);
    Ok(database::open_connection(&path, &read_storage_key(directory)?.database_key)?)
}

/// Everything that a console keeps on disk.
pub(crate) struct Storage {
    /// Officers, customers, the state of orders and the audit log.
    pub records: Database,
    /// Documents and target lists.
    pub content: Database,
    pub key: StorageKey,
    pub account_index: WordIndex,
    pub payout_index: WordIndex,
    results_directory: PathBuf,
}

impl Storage {
    /// Opens or creates the storage of the console of `directory`.
    pub fn open(directory: &BankDirectory) -> anyhow::Result<Self> {
        let path = directory.get_data_directory(Role::Console, 0);
        let results_directory = path.join("results");
        files::create_private_directory(&path)?;
        files::create_private_directory(&results_directory)?;
        let key = read_storage_key(directory)?;
        Ok(Self {
            records: Database::open(path.join(RECORDS_FILE_NAME), &key.database_key, migration::RECORDS_STEPS)?,
            content: Database::open(path.join("content.sqlite"), &key.database_key, migration::CONTENT_STEPS)?,
            key,
            account_index: WordIndex::new("account_states", "account_number"),
            payout_index: WordIndex::new("payouts", "payout_number"),
            results_directory,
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
