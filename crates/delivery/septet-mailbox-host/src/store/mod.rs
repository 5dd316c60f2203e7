//! The interface to the engine that holds the mailboxes. The rules are in [`Batch::plan_changes`], not in an engine.

mod batch;
mod embedded;
mod journal;
mod postgres;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::BoxFuture;
use septet_crypto::Digest;
use septet_mailbox::{Cursor, MailboxId, SealedMessage, SealedSnapshot};

pub use batch::{Batch, Changes, Command, Outcome};
pub use embedded::EmbeddedStore;
pub use postgres::PostgresStore;

/// The version of the records below, and of each engine's tables.
const FORMAT_VERSION: u8 = 1;

/// The state of one mailbox. The default is that of a mailbox which has never been written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// The position of the oldest stored message.
    pub start: Cursor,
    /// The position of the next message.
    pub end: Cursor,
    /// No stored message arrived earlier.
    pub start_time_ms: u64,
    /// When the mailbox last got a message or a snapshot.
    pub write_time_ms: u64,
    /// The version of the stored snapshot, or 0.
    pub snapshot_version: u64,
    /// The hash of the stored snapshot.
    pub snapshot_hash: Digest,
}

impl Head {
    pub fn count_messages(&self) -> u64 {
        self.end.index - self.start.index
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredMessage {
    /// The position before the message.
    pub cursor: Cursor,
    /// When the message arrived.
    pub time_ms: u64,
    pub message: SealedMessage,
}

/// A storage engine. Several processes may share one, if it implements the last two methods.
pub trait Store: Send + Sync {
    /// Applies the changes that `batch` plans, atomically and with its mailboxes locked. They are durable on return.
    fn commit_batch(&self, batch: Batch) -> BoxFuture<'_, Result<Vec<Outcome>>>;

    /// Returns the head and up to `max_count` stored messages from `first_index` on, as of one instant.
    fn read_messages(
        &self,
        id: MailboxId,
        first_index: u64,
        max_count: u64,
    ) -> BoxFuture<'_, Result<(Head, Vec<StoredMessage>)>>;

    fn read_snapshot(&self, id: MailboxId) -> BoxFuture<'_, Result<Option<SealedSnapshot>>>;

    /// Returns up to `max_count` heads whose ids follow `previous_id`, in ascending order.
    fn list_heads(
        &self,
        previous_id: Option<MailboxId>,
        max_count: usize,
    ) -> BoxFuture<'_, Result<Vec<(MailboxId, Head)>>>;

    /// Deletes the ids of messages that arrived before the day of `time_ms`.
    fn expire_message_ids(&self, time_ms: u64) -> BoxFuture<'_, Result<()>>;

    /// Returns whether a commit can succeed after one has failed.
    fn can_recover(&self) -> bool;

    /// Records an owner's request, and returns whether no other process has.
    fn record_request(&self, _time_ms: u64, _nonce: [u8; 16]) -> BoxFuture<'_, Result<bool>> {
        Box::pin(async { Ok(true) })
    }

    /// Calls `report_write` for each mailbox to which any process appends, and with `None` if it may have missed one.
    fn watch_writes<'a>(&'a self, _report_write: &'a (dyn Fn(Option<MailboxId>) + Sync)) -> BoxFuture<'a, Result<()>> {
        Box::pin(std::future::pending())
    }
}
