//! The wallet's persistent state, as small records that change one at a time. The driver stores and encrypts them.

use crate::PaymentId;
use crate::account::Progress;
use crate::chains::Chain;
use crate::jobs::{Job, JobId};
use crate::notes::UnspentNote;
use crate::notices::{PendingNotice, PendingNoticeV1};
use crate::payments::PendingPayment;
use crate::{PaymentGroup, Terms};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{DecodeError, NoteCommitment, Subaccount};
use septet_ledger::{NoteTag, Sequence};

/// The first byte of every value.
pub(crate) const FORMAT_VERSION: u8 = 1;

/// A group of records with its own keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// The unfinished work and the unspent money. [`crate::Account::load`] takes all of it.
    Working,
    /// The paid ids, the used note positions, and what undoes each operation.
    Index,
    /// The [`crate::HistoryEntry`] values, in ledger order of their keys.
    History,
    /// The issued payment requests, in the order of their expiry.
    Requests,
}

impl Table {
    /// All tables.
    pub const ALL: [Self; 4] = [Self::Working, Self::Index, Self::History, Self::Requests];
}

/// Replaces or deletes one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The record's table.
    pub table: Table,
    /// The record's key.
    pub key: Vec<u8>,
    /// The new value, or `None` to delete the record.
    pub value: Option<Vec<u8>>,
}

/// The saved records. Those outside [`Table::Working`] grow with the history, so the core does not keep them in memory.
pub trait RecordReader {
    /// Returns the value that the saved changes have given `key`.
    fn read_record(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError>;

    /// Returns the keys of `table` that are not before `start_key` in lexicographic order.
    fn list_keys(&self, table: Table, start_key: &[u8]) -> Result<Vec<Vec<u8>>, StorageError>;
}

/// The saved records cannot be read. The driver loads the account again, or stops.
#[derive(Debug, thiserror::Error)]
#[error("cannot read the wallet's records: {0}")]
pub struct StorageError(pub String);

impl From<DecodeError> for StorageError {
    fn from(error: DecodeError) -> Self {
        Self(error.to_string())
    }
}

#[derive(BorshSerialize)]
pub(crate) enum WorkingKey {
    Progress,
    Chain(Subaccount),
    Note(u64),
    Payment(PaymentId),
    Job(JobId),
    Notice(NoteCommitment),
    Unacknowledged(PaymentId),
    UnrecordedAlias(PaymentId),
    OtherAttemptsExpiry,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum WorkingValue {
    Progress(Progress),
    Chain(Subaccount, Box<Chain>),
    Note(u64, UnspentNote),
    /// The payment of version 0.4.0, which is only read.
    PaymentWithoutExpiry(Box<PendingPayment>),
    Job(Job),
    NoticeV1(PendingNoticeV1),
    Unacknowledged(PaymentId, Terms),
    UnrecordedAlias(PaymentId),
    Notice(PendingNotice),
    /// A pending payment, and the block time at which it expires.
    Payment(Box<PendingPayment>, Option<u64>),
    OtherAttemptsExpiry(u64),
}

impl WorkingValue {
    pub fn get_key(&self) -> WorkingKey {
        match self {
            Self::Progress(_) => WorkingKey::Progress,
            Self::Chain(subaccount, _) => WorkingKey::Chain(*subaccount),
            Self::Note(position, _) => WorkingKey::Note(*position),
            Self::PaymentWithoutExpiry(payment) | Self::Payment(payment, _) => {
                WorkingKey::Payment(payment.call.instruction.id)
            }
            Self::OtherAttemptsExpiry(_) => WorkingKey::OtherAttemptsExpiry,
            Self::Job(job) => WorkingKey::Job(job.get_id()),
            Self::NoticeV1(notice) => WorkingKey::Notice(PendingNotice::from(*notice).get_commitment()),
            Self::Notice(notice) => WorkingKey::Notice(notice.get_commitment()),
            Self::Unacknowledged(id, _) => WorkingKey::Unacknowledged(*id),
            Self::UnrecordedAlias(alias) => WorkingKey::UnrecordedAlias(*alias),
        }
    }
}

/// The expiry in seconds and the name of a request in [`Table::Requests`].
#[derive(BorshSerialize)]
pub(crate) struct RequestKey(#[borsh(serialize_with = "write_big_endian")] pub u64, pub NoteTag);

#[derive(Clone, Copy, BorshSerialize)]
pub(crate) enum IndexKey {
    /// The value is a [`crate::SentPayment`].
    RequestKey([u8; 8]),
    /// The value lists the request keys of the payments and aliases with this caller key.
    CallerKey([u8; 8]),
    /// The value lists the aliases with this request key.
    Aliases([u8; 8]),
    /// The value lists the request keys of the group's payments.
    Group(PaymentGroup),
    /// The value lists the issued requests with this public tag.
    Requests(NoteTag),
    /// The value is a [`crate::receiving::Reception`].
    Reception(Sequence),
    /// The history has a payment with this output. The value is empty.
    Commitment(NoteCommitment),
    /// The value is the [`crate::rollback::UndoRecord`] of the operation that created this counter.
    Undo(Subaccount, u64),
    /// The value is a [`crate::notes::PositionUse`]. These keys are the last of the table, and sort by position.
    Position(#[borsh(serialize_with = "write_big_endian")] u64),
}

fn write_big_endian<W: std::io::Write>(value: &u64, writer: &mut W) -> std::io::Result<()> {
    writer.write_all(&value.to_be_bytes())
}
