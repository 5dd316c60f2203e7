//! Positions in a mailbox, and the pages that a host returns.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::hash_value;

use crate::{Mailbox, Message, MessageId, OwnerKey, SealedMessage, truncate_digest};

/// The position after the first `index` messages of one mailbox. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// The number of messages before the position.
    pub index: u64,
    /// Commits to those messages, so a host that has lost any of them does not recognize the cursor.
    pub hash: [u8; 16],
}

impl Cursor {
    /// Returns the position after the message with `id`, which follows this position.
    #[must_use]
    pub fn append_message(self, id: &MessageId) -> Self {
        let hash = truncate_digest(hash_value("septet/mailbox-cursor/v1", &(self, id)));
        Self { index: self.index.wrapping_add(1), hash }
    }
}

/// Consecutive messages of one mailbox.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    /// The requested cursor if the host recognizes it, and otherwise the position of its oldest message.
    pub start: Cursor,
    /// The messages after `start`.
    pub messages: Vec<SealedMessage>,
    /// Whether further messages follow.
    pub has_more: bool,
    /// The version of the stored snapshot, or 0.
    pub snapshot_version: u64,
}

/// How a page relates to the cursor of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// The page starts at the cursor.
    Continued,
    /// Messages after the cursor are deleted: another copy of the wallet has acknowledged them, or they have expired.
    Skipped,
    /// The host has lost data. The page starts at its oldest message, which the wallet may have read before.
    Reset,
}

/// A decrypted [`Page`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inbox {
    /// Whether the wallet may have missed messages.
    pub continuity: Continuity,
    /// The position before the messages.
    pub start: Cursor,
    /// Whether the host has refused writes because the mailbox was full.
    pub has_overflow: bool,
    /// The messages in order. Neither a notice nor an unverified receipt shows that a payment exists.
    pub messages: Vec<Message>,
    /// The number of further ciphertexts that did not decrypt or decode.
    pub invalid_count: usize,
    /// The cursor for the next read, and for acknowledging this page.
    pub cursor: Cursor,
    /// Whether further messages follow.
    pub has_more: bool,
    /// The version of the stored snapshot, or 0.
    pub snapshot_version: u64,
}

impl OwnerKey {
    /// Decrypts the `page` that the host of `mailbox` returned for `cursor`.
    pub fn open_page(&self, mailbox: &Mailbox, cursor: Cursor, page: &Page) -> Inbox {
        let continuity = match page.start {
            start if start == cursor => Continuity::Continued,
            start if start.index > cursor.index => Continuity::Skipped,
            _ => Continuity::Reset,
        };
        let messages =
            Vec::from_iter(page.messages.iter().filter_map(|sealed| self.open_message(mailbox, sealed).ok()));
        let id = mailbox.compute_id();
        Inbox {
            continuity,
            start: page.start,
            has_overflow: page.messages.iter().any(SealedMessage::is_overflow_marker),
            invalid_count: page.messages.len() - messages.len(),
            messages,
            cursor: page
                .messages
                .iter()
                .fold(page.start, |cursor, sealed| cursor.append_message(&sealed.compute_id(&id))),
            has_more: page.has_more && !page.messages.is_empty(),
            snapshot_version: page.snapshot_version,
        }
    }
}
