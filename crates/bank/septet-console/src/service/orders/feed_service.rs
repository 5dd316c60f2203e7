//! Serves this bank's feed, and the feeds that it relays, to the other consoles.

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::BankId;
use septet_messages::console::{FeedCursor, FeedPage, MAX_FEED_PAGE_SIZE, SignedStatement};

use super::Orders;
use crate::{
    Result,
    storage::{RowExt as _, query_rows},
};

type FeedEntry = (FeedCursor, SignedStatement);

fn read_relay_cursor(row: &Row<'_>) -> rusqlite::Result<FeedCursor> {
    let cursor = i128::from(row.get::<_, i64>("number")?) << 64 | i128::from(row.get::<_, i64>("nonce")? as u64);
    Ok(cursor.to_be_bytes())
}

/// Returns the stored statements of `author`, another bank, that follow `cursor`.
fn read_relayed_entries(connection: &Connection, author: BankId, cursor: Option<FeedCursor>) -> Result<Vec<FeedEntry>> {
    let cursor = i128::from_be_bytes(cursor.unwrap_or_default());
    let sql = "SELECT * FROM relayed_statements WHERE author = ?1 AND number > coalesce(
                   (SELECT number FROM relayed_statements WHERE author = ?1 AND number = ?2 AND nonce = ?3), 0
               ) ORDER BY number LIMIT ?4";
    query_rows(connection, sql, (author.get(), (cursor >> 64) as i64, cursor as i64, MAX_FEED_PAGE_SIZE), |row| {
        Ok((read_relay_cursor(row)?, row.decode_column("signed_statement")?))
    })
}

impl Orders {
    fn read_own_entries(&self, connection: &Connection, cursor: Option<FeedCursor>) -> Result<Vec<FeedEntry>> {
        let sql = "SELECT * FROM feed WHERE number > coalesce((SELECT number FROM feed WHERE cursor = ?), 0)
                   ORDER BY number LIMIT ?";
        let ledger_id = self.genesis.get_ledger_id();
        query_rows(connection, sql, (cursor, MAX_FEED_PAGE_SIZE), |row| {
            Ok((
                row.get("cursor")?,
                SignedStatement::sign(&ledger_id, row.decode_column("statement")?, &self.console_key),
            ))
        })
    }

    pub async fn wait_for_page(&self, author: BankId, cursor: Option<FeedCursor>) -> Result<FeedPage> {
        loop {
            let feed_extended = self.feeds_extended[author.to_index()].notified();
            let entries = self.storage.records.read(|connection| {
                if author == self.bank {
                    self.read_own_entries(connection, cursor)
                } else {
                    read_relayed_entries(connection, author, cursor)
                }
            })?;
            if let Some(&(cursor, _)) = entries.last() {
                let statements = entries.into_iter().map(|(_, statement)| statement).collect();
                return Ok(FeedPage { statements, cursor });
            }
            feed_extended.await;
        }
    }

    pub fn read_feed_end(&self) -> Result<Option<FeedCursor>> {
        self.storage.records.read(|connection| {
            let mut statement = connection.prepare_cached("SELECT cursor FROM feed ORDER BY number DESC LIMIT 1")?;
            Ok(statement.query_one((), |row| row.get(0)).optional()?)
        })
    }

    pub fn read_relayed_feed_end(&self, author: BankId) -> Result<Option<FeedCursor>> {
        let sql = "SELECT number, nonce FROM relayed_statements WHERE author = ? ORDER BY number DESC LIMIT 1";
        self.storage
            .records
            .read(|connection| Ok(connection.query_one(sql, [author.get()], read_relay_cursor).optional()?))
    }
}
