//! How far the shop has read its wallet and the ledger. Each cursor is stored in the transaction that has its results.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, Error::FromSqlConversionFailure, OptionalExtension as _, Row, types::Type};
use septet_crypto::{decode, encode};
use septet_wallet::{FeedCursor, SearchCursor};

use crate::error::Result;

/// A value that has one row in the table `cursors`.
pub trait Cursor: BorshSerialize + BorshDeserialize + Default {
    const NAME: &str;
}

impl Cursor for FeedCursor {
    const NAME: &str = "feed";
}

impl Cursor for SearchCursor {
    const NAME: &str = "search";
}

/// The time of the last restart of the ledger whose lost entries the shop has discarded, in Unix milliseconds.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct RestartCursor(pub u64);

impl Cursor for RestartCursor {
    const NAME: &str = "restart";
}

/// Whether the shop records webhook events, which it does from its first start with a receiver.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct WebhookSwitch(pub bool);

impl Cursor for WebhookSwitch {
    const NAME: &str = "webhooks";
}

/// The hash of the main token at the last start.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct LastMainToken(pub Option<[u8; 32]>);

impl Cursor for LastMainToken {
    const NAME: &str = "main_token";
}

pub fn store_cursor<T: Cursor>(connection: &Connection, cursor: &T) -> Result<()> {
    connection.prepare_cached("REPLACE INTO cursors VALUES (?, ?)")?.execute((T::NAME, encode(cursor)))?;
    Ok(())
}

pub fn load_cursor<T: Cursor>(connection: &Connection) -> Result<T> {
    let read_row = |row: &Row<'_>| {
        let to_error = |error| FromSqlConversionFailure(0, Type::Blob, Box::new(error));
        decode(&row.get::<_, Vec<u8>>(0)?).map_err(to_error)
    };
    let mut statement = connection.prepare_cached("SELECT value FROM cursors WHERE name = ?")?;
    Ok(statement.query_one([T::NAME], read_row).optional()?.unwrap_or_default())
}
