//! Court orders: intake, the exchange of decisions with the other consoles, and submission to the ledger.

mod bank_history;
mod commit;
mod court_keys;
mod decisions;
mod download;
mod feed;
mod intake;
mod lifts;
mod monitoring;
mod overlap;
mod peer_service;
mod queue;
mod records;
mod review;
mod revocation;
mod saved_inputs;
mod search;
mod submission;
mod targets;
mod void_approvals;

use std::collections::HashMap;

pub(super) use decisions::clear_open_reviews;
pub(crate) use intake::{ListConfirmations, PreparedOrder};
use parking_lot::Mutex;
pub(super) use records::load_order;
use septet_crypto::OrderId;
use septet_ledger::Rejection;
pub use targets::parse_account;
use tokio::sync::watch;

/// What the console has learned about orders since it started.
#[derive(Default)]
pub(super) struct OrderState {
    synchronization: watch::Sender<Option<commit::Synchronization>>,
    /// The approved orders that the ledger refuses for a temporary cause.
    deferrals: Mutex<HashMap<OrderId, Rejection>>,
}
