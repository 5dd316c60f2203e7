//! The wallet's core: a state machine over the account states of `docs/protocol/accounts.md`.
//!
//! It does no I/O, and [`Account`] has no clock or randomness of its own. A driver repeats three calls: [`Account::handle_inputs`]
//! returns an [`UnsavedStep`], [`UnsavedStep::save`] stores its changes and only then releases the [`Request`]s, and the
//! driver turns the result of each request into an [`Input`] of a later step. `journal/wallet-core.md` has the design.

mod absorption;
mod account;
mod assembly;
mod attempts;
mod batch;
mod chains;
mod ciphertext;
mod committed;
#[doc(hidden)]
pub mod fuzzing;
mod history;
mod holds;
mod ids;
mod import;
mod instruction;
mod jobs;
mod keys;
mod memo;
mod messages;
mod mnemonic;
mod notes;
mod notices;
mod opening;
mod paid_ids;
mod payments;
mod planner;
mod receipt;
mod receiving;
mod records;
mod request;
mod request_tag;
mod revocation;
mod rollback;
mod scan;
mod settlement;
mod snapshot;
mod state_record;
mod step;

pub use account::{Account, Balance, Ledger, Settings, UnsavedStep};
pub use assembly::{OperationBody, ProofTask};
pub use batch::{BatchError, MAX_ROW_COUNT, RowCheck};
pub use bip39::Mnemonic;
pub use ciphertext::{NoteContent, encrypt_note, open_content, seal_content};
pub use committed::{CommittedBody, CommittedOperation};
pub use history::{HistoryEntry, ReceivedKind, ReceivedPayment, SentPayment};
pub use ids::{PaymentGroup, PaymentId, PaymentLabel};
pub use import::{FirstCircuitHistory, ImportedNote, ImportedNoteStatus};
pub use instruction::{Destination, Instruction, Recipient, Terms};
pub use keys::Keys;
pub use memo::Memo;
pub use messages::{
    Answer, Delivery, Event, Failure, Input, Notice, Output, Refusal, Request, RequestId, VerifiedReceipt, Witness,
};
pub use mnemonic::{derive_home_bank, generate_mnemonic, generate_mnemonic_for_bank, parse_mnemonic};
pub use payments::MAX_PENDING_PAYMENTS;
pub use receipt::Receipt;
pub use records::{Change, RecordReader, StorageError, Table};
pub use request::{MAX_REQUEST_LIFETIME, Payee, PaymentRequest, RequestFingerprint, SecretHint, get_ledger_prefix};
pub use request_tag::{RequestNonce, RequestTag};
pub use rollback::RestartCutoff;
