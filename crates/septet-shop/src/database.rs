//! An encrypted SQLite database on its own thread. Concurrent operations share one transaction, and so one disk sync.

use std::path::Path;

use anyhow::{Context as _, ensure};
use rusqlite::{Connection, Transaction};
use tokio::sync::{mpsc, oneshot};

use crate::error::{ApiError, ErrorCode, Result};

const SCHEMA_VERSION: u32 = 1;
const MAX_QUEUED_OPERATIONS: usize = 1024;

/// Sends an operation's result, given that of the commit.
type Reply = Box<dyn FnOnce(Result<()>)>;
type Operation = Box<dyn FnOnce(&mut Transaction<'_>) -> Reply + Send>;

pub(crate) struct Database(mpsc::Sender<Operation>);

fn open_connection(path: &Path, key: &[u8; 32]) -> anyhow::Result<Connection> {
    if !path.try_exists()? {
        // SQLite gives its journal files the permissions of the database file.
        septet_config::files::write_private_file(path, &[])?;
    }
    let mut connection = septet_database::open_encrypted(path, key)?;
    let version: u32 = (connection.pragma_query_value(None, "user_version", |row| row.get(0)))
        .context("the file is damaged or belongs to another wallet")?;
    ensure!(version <= SCHEMA_VERSION, "the schema version is {version}, expected at most {SCHEMA_VERSION}");
    connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA temp_store = MEMORY")?;
    if version == 0 {
        let transaction = connection.transaction()?;
        transaction.execute_batch(include_str!("schema.sql"))?;
        transaction.commit()?;
    }
    Ok(connection)
}

fn run_operations(mut connection: Connection, mut receiver: mpsc::Receiver<Operation>) {
    let mut operations = Vec::new();
    while receiver.blocking_recv_many(&mut operations, MAX_QUEUED_OPERATIONS) > 0 {
        let mut replies = Vec::new();
        let result = connection.transaction().and_then(|mut transaction| {
            // After some errors, such as a full disk, SQLite rolls the whole transaction back.
            for operation in operations.drain(..) {
                if !transaction.is_autocommit() {
                    replies.push(operation(&mut transaction));
                }
            }
            transaction.commit()
        });
        operations.clear();
        let result = result.map_err(ApiError::from);
        replies.into_iter().for_each(|reply| reply(result.clone()));
    }
}

impl Database {
    pub fn open(path: &Path, key: &[u8; 32]) -> anyhow::Result<Self> {
        let connection = open_connection(path, key).with_context(|| format!("cannot open {}", path.display()))?;
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_OPERATIONS);
        std::thread::Builder::new().name("shop-database".into()).spawn(|| run_operations(connection, receiver))?;
        Ok(Self(sender))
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
        let create_error = || ErrorCode::StorageFailure.with_message("the shop's database has failed");
        self.0.send(operation).await.map_err(|_| create_error())?;
        receiver.await.map_err(|_| create_error())?
    }
}
