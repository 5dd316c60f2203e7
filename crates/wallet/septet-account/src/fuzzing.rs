//! The private formats, for `septet-fuzz`.

use crate::ciphertext::NoteContent;
use crate::notes::PositionUse;
use crate::receiving::Reception;
use crate::records::WorkingValue;
use crate::rollback::UndoRecord;
use crate::snapshot::Snapshot;
use crate::state_record::StateRecord;
use crate::{HistoryEntry, PaymentRequest};
use borsh::{BorshDeserialize, BorshSerialize};

/// The values of all tables.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoredValue(WorkingValue, PositionUse, UndoRecord, Reception, HistoryEntry, PaymentRequest);

/// The content of a snapshot at a mailbox host.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SnapshotContent(Snapshot);

/// The plaintexts of an output and of a state ciphertext.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Plaintext(NoteContent, StateRecord);
