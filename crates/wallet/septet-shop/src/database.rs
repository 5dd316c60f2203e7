//! An encrypted SQLite database on its own thread. Concurrent operations share one transaction, and so one disk sync.

use std::{path::Path, sync::Arc};

use anyhow::{Context as _, anyhow, ensure};
use rusqlite::{Connection, Transaction};
use tokio::sync::{SetOnce, mpsc, oneshot};

use crate::{
    error::{ApiError, ErrorCode, Result},
    records::{requests::add_earlier_public_tags, transfers::add_missing_keys},
};

/// Element `n` converts schema version `n` to the next.
pub(crate) const MIGRATIONS: [&str; 4] = [
    include_str!("schema.sql"),
    include_str!("schema_2.sql"),
    include_str!("schema_3.sql"),
    include_str!("schema_4.sql"),
];
const SCHEMA_VERSION: u32 = MIGRATIONS.len() as u32;
const MAX_QUEUED_OPERATIONS: usize = 1024;
/// It exceeds the number of the shop's statements.
const STATEMENT_CACHE_CAPACITY: usize = 96;

/// Sends an operation's result, given that of the commit.
type Reply = Box<dyn FnOnce(Result<()>)>;
type Operation = Box<dyn FnOnce(&mut Transaction<'_>) -> Reply + Send>;

#[derive(Clone)]
pub(crate) struct Database {
    sender: mpsc::Sender<Operation>,
    /// The failure of the disk or the file that has ended the database's thread.
    failure: Arc<SetOnce<String>>,
}

fn open_migrated_connection(path: &Path, key: &[u8; 32]) -> anyhow::Result<Connection> {
    let open_with_version = || {
        septet_database::create_database(path, key)?;
        septet_database::prepare_database(path, key)?;
        let connection = septet_database::open_encrypted(path, key)?;
        anyhow::Ok((connection.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))?, connection))
    };
    let (version, mut connection) = open_with_version().map_err(|error| {
        if septet_database::is_key_mismatch(&error) {
            return anyhow!("the file is damaged or belongs to another wallet");
        }
        error
    })?;
    ensure!(version <= SCHEMA_VERSION, "the schema version is {version}, expected at most {SCHEMA_VERSION}");
    connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA temp_store = MEMORY")?;
    if version < SCHEMA_VERSION {
        // A migration replaces a table to which others refer.
        connection.pragma_update(None, "foreign_keys", false)?;
        let transaction = connection.transaction()?;
        transaction.execute_batch(&MIGRATIONS[version as usize..].concat())?;
        add_missing_keys(&transaction)?;
        add_earlier_public_tags(&transaction)?;
        transaction.commit()?;
        connection.pragma_update(None, "foreign_keys", true)?;
    }
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    Ok(connection)
}

pub(crate) fn open_connection(path: &Path, key: &[u8; 32]) -> anyhow::Result<Connection> {
    open_migrated_connection(path, key).with_context(|| format!("cannot open {}", path.display()))
}

/// Passes the first storage failure to `report_failure`, and then ends without a reply to any operation.
fn run_operations(
    mut connection: Connection,
    mut receiver: mpsc::Receiver<Operation>,
    report_failure: impl FnOnce(rusqlite::Error),
) {
    let mut operations = Vec::new();
    while receiver.blocking_recv_many(&mut operations, MAX_QUEUED_OPERATIONS) > 0 {
        let mut replies = Vec::new();
        let result = septet_database::run_transaction(&mut connection, |transaction| {
            // After some errors, such as a full disk, SQLite rolls the whole transaction back.
            for operation in operations.drain(..) {
                if !transaction.is_autocommit() {
                    replies.push(operation(transaction));
                }
            }
            Ok(())
        });
        operations.clear();
        let result = match result {
            Err(error) if septet_database::is_storage_failure(&error) => return report_failure(error),
            result => result.map_err(ApiError::from),
        };
        replies.into_iter().for_each(|reply| reply(result.clone()));
    }
}

impl Database {
    pub fn open(path: &Path, key: &[u8; 32]) -> anyhow::Result<Self> {
        let connection = open_connection(path, key)?;
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_OPERATIONS);
        let database = Self { sender, failure: Arc::default() };
        let (failure, path) = (database.failure.clone(), path.to_owned());
        let report_failure = move |error| drop(failure.set(format!("cannot write {}: {error}", path.display())));
        let thread = std::thread::Builder::new().name("shop-database".into());
        thread.spawn(|| run_operations(connection, receiver, report_failure))?;
        Ok(database)
    }

    /// Returns when a commit has failed. The next start may find it durable, so the server must stop without answering.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        anyhow!("{}", self.failure.wait().await)
    }

    /// Runs `work` atomically, and returns when all that it wrote or read is durable. An error undoes its writes.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        let operation: Operation = Box::new(|transaction| {
            let result = transaction.savepoint().map_err(ApiError::from).and_then(|savepoint| {
                let value = work(&savepoint)?;
                Ok(savepoint.commit().map(|()| value)?)
            });
            Box::new(|commit_result| drop(sender.send(commit_result.and(result))))
        });
        if self.sender.send(operation).await.is_ok()
            && let Ok(result) = receiver.await
        {
            return result;
        }
        if self.failure.initialized() {
            return std::future::pending().await;
        }
        Err(ErrorCode::StorageFailure.with_message("the shop's database has failed"))
    }
}
