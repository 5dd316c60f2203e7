//! The wallet's core: a state machine over the account states of `docs/protocol/accounts.md`.
//!
//! It does no I/O, and has no clock or randomness of its own. A driver repeats three calls: [`Account::handle_inputs`]
//! returns an [`UnsavedStep`], [`UnsavedStep::save`] stores its changes and only then releases the [`Request`]s, and the
//! driver turns the result of each request into an [`Input`] of a later step. `journal/wallet-core.md` has the design.

mod account;
mod assembly;
mod attempts;
mod chains;
mod ciphertext;
mod committed;
#[doc(hidden)]
pub mod fuzzing;
mod history;
mod instruction;
mod jobs;
mod keys;
mod messages;
mod notes;
mod payments;
mod planner;
mod records;
mod request_tag;
mod rollback;
mod scan;
mod settlement;
mod state_record;
mod step;

pub use account::{Account, Balance, Ledger, Settings, UnsavedStep};
pub use assembly::{OperationBody, ProofTask};
pub use committed::{CommittedBody, CommittedOperation};
pub use history::{HistoryEntry, ReceivedPayment, SentPayment};
pub use instruction::{Destination, Instruction, Memo, PaidRequest, Payee, Terms};
pub use keys::Keys;
pub use messages::{
    Answer, Delivery, Event, Failure, ImportedNote, ImportedNoteStatus, Input, Notice, Output, Refusal, Request,
    RequestId, RestartCutoff, Witness,
};
pub use payments::MAX_PENDING_PAYMENTS;
pub use records::{Change, RecordReader, StorageError, Table};
pub use request_tag::{RequestNonce, RequestTag};
