//! The private formats, for `septet-fuzz`.

use crate::HistoryEntry;
use crate::ciphertext::NoteContent;
use crate::notes::PositionUse;
use crate::records::WorkingValue;
use crate::rollback::UndoRecord;
use crate::state_record::StateRecord;
use borsh::{BorshDeserialize, BorshSerialize};

/// The values of all three tables.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoredValue(WorkingValue, PositionUse, UndoRecord, HistoryEntry);

/// The plaintexts of an output and of a state ciphertext.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Plaintext(NoteContent, StateRecord);
