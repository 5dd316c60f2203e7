//! The deterministic rules that turn ordered blocks into the ledger, as `docs/protocol/execution.md` specifies them.
//!
//! An [`Executor`] holds the small [`LedgerState`]. The set of nullifiers, accounts and operation ids is large, so
//! the caller stores it and lends it as a [`LedgerIndex`].

mod anchors;
mod block;
mod circuits;
mod executor;
mod extension;
mod freeze_run;
mod freezes;
mod hold_rules;
mod holds;
mod index;
mod issuance;
mod keys;
mod members;
mod month_keys;
mod month_schedule;
mod note_tree;
mod preparation;
mod proven_rules;
mod rules;
mod state;

pub use anchors::{ANCHOR_INTERVAL_MS, MIN_ANCHOR_INTERVAL_MS};
pub use block::{Block, BlockError, BlockResult, OperationSource, Outcome, SequencedOperation};
pub use circuits::{CeremonyOpening, CircuitHistory};
pub use executor::{Executor, ExecutorSnapshot};
pub use extension::StateExtension;
pub use freezes::{ActiveFreeze, FreezeState};
pub use holds::{HoldState, MAX_ACCOUNT_HOLDS, MAX_QUEUED_HOLD_ROWS, MAX_SHARD_HOLDS};
pub use index::{IndexKey, KeyOrigin, LedgerIndex};
pub use issuance::Issuance;
pub use keys::{BadDealer, CompletedEpoch, KeyState, OpenEpoch};
pub(crate) use month_keys::combine_month_hashes;
pub use month_keys::{MONTH_GENERATION_INTERVAL_MS, MONTHS_AHEAD, MonthKeys, MonthSharing, combine_key_hashes};
pub use month_schedule::{MonthSchedule, ScheduledMonth};
pub use preparation::{Verification, get_public_note, list_outputs};
pub use proven_rules::PaymentProbe;
pub(crate) use state::require;
pub use state::{Blame, LedgerState, OrderSummary, PublicParameters};
