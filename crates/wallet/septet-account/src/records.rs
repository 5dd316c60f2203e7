//! The wallet's persistent state, as small records that change one at a time. The driver stores and encrypts them.

use crate::account::Progress;
use crate::chains::Chain;
use crate::jobs::{Job, JobId};
use crate::notes::UnspentNote;
use crate::payments::PendingPayment;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{DecodeError, PaymentId, Subaccount};

/// The first byte of every value.
pub(crate) const FORMAT_VERSION: u8 = 1;

/// A group of records with its own keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// The unfinished work and the unspent money. [`crate::Account::load`] takes all of it.
    Working,
    /// The paid ids, the used note positions, and what undoes each operation.
    Index,
    /// The [`crate::HistoryEntry`] values, in ledger order of their keys. The core reads them only to undo lost blocks.
    History,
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
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum WorkingValue {
    Progress(Progress),
    Chain(Subaccount, Box<Chain>),
    Note(u64, UnspentNote),
    Payment(PendingPayment),
    Job(Job),
}

impl WorkingValue {
    pub fn get_key(&self) -> WorkingKey {
        match self {
            Self::Progress(_) => WorkingKey::Progress,
            Self::Chain(subaccount, _) => WorkingKey::Chain(*subaccount),
            Self::Note(position, _) => WorkingKey::Note(*position),
            Self::Payment(payment) => WorkingKey::Payment(payment.instruction.id),
            Self::Job(job) => WorkingKey::Job(job.get_id()),
        }
    }
}

#[derive(BorshSerialize)]
pub(crate) enum IndexKey {
    /// The value is a [`crate::SentPayment`].
    PaidId(PaymentId),
    /// The value is the [`crate::rollback::UndoRecord`] of the operation that created this counter.
    Undo(Subaccount, u64),
    /// The value is a [`crate::notes::PositionUse`]. These keys are the last of the table, and sort by position.
    Position(#[borsh(serialize_with = "write_big_endian")] u64),
}

fn write_big_endian<W: std::io::Write>(value: &u64, writer: &mut W) -> std::io::Result<()> {
    writer.write_all(&value.to_be_bytes())
}
