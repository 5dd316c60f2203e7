//! The messages, requests and cryptography of mailboxes, as `docs/protocol/mailboxes.md` specifies them.
//!
//! This crate does no I/O. A payer encrypts a [`Message`] to a [`Mailbox`], and the payee reads it with its
//! [`OwnerKey`]. A [`Context`] verifies the ledger data that a host serves.

mod authentication;
mod context;
mod cursor;
mod freeze;
mod mailbox;
mod message;
mod public_notes;
mod refusal;
mod request;
mod snapshot;
mod tile;

pub use authentication::{HostKey, OwnerRequest};
pub use context::{Context, ContextResponse, GetContext, GetParameters, Witness};
pub use cursor::{Continuity, Cursor, Inbox, Page};
pub use freeze::{FreezeView, GetFreezeChanges, GetFreezeShards, MAX_SERVED_BYTES};
pub use mailbox::{Mailbox, MailboxId, OwnerKey};
pub use message::{Message, MessageId, NOTICE_SIZE, Notice, RECEIPT_SIZE, Receipt, SealedMessage};
pub use public_notes::{ACCOUNT_KEY_BITS, GetPublicNoteFilter, MAX_COHORT_BITS, PublicNoteFilter};
pub use refusal::{Refusal, RefusalCode};
pub use request::{
    DIRECTORY_VERSION_HEADER, GetDirectory, HostRequest, MAX_WAIT_MS, OwnerCommand, OwnerResponse, WriteMessage,
};
pub use snapshot::{MAX_SNAPSHOT_CONTENT_SIZE, SNAPSHOT_SIZES, SealedSnapshot, Snapshot};
pub use tile::{GetTile, NoteLocation, TILE_NODE_COUNT};

/// The first byte of every request, response and plaintext.
const FORMAT_VERSION: u8 = 1;

/// The reason why a value cannot be encrypted, decrypted or verified.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MailboxError {
    /// The content does not fit the fixed size of its ciphertext.
    #[error("the {name} has {size} bytes, expected at most {max_size}")]
    TooLarge { name: &'static str, size: usize, max_size: usize },
    /// The key has a small order, so anyone could compute the shared secret.
    #[error("the public key has a small order")]
    WeakKey,
    /// The ciphertext is for another key, host or ledger, or is damaged.
    #[error("the ciphertext is not for this mailbox, or is damaged")]
    Undecryptable,
    /// The bytes do not encode a value.
    #[error(transparent)]
    Malformed(#[from] septet_crypto::DecodeError),
    /// Five banks of the known committees have not signed the checkpoint.
    #[error(transparent)]
    Certificate(#[from] septet_ledger::CertificateError),
    /// The named data contradicts the certified checkpoint.
    #[error("the {0} does not match the certified checkpoint")]
    Uncertified(&'static str),
}

fn truncate_digest(digest: septet_crypto::Digest) -> [u8; 16] {
    digest.0.as_chunks().0[0]
}
