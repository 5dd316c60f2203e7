//! Court orders: intake, the exchange of decisions with the other consoles, and submission to the ledger.

mod commit;
mod court_keys;
mod decisions;
mod download;
mod feed;
mod intake;
mod monitoring;
mod overlap;
mod peer_service;
mod queue;
mod records;
mod review;
mod revocation;
mod search;
mod submission;
mod targets;

pub(crate) use intake::PreparedOrder;
pub(super) use records::load_order;
pub use targets::parse_account;
