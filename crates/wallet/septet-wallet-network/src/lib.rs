//! A wallet's verified access to banks, relays and mailbox hosts.
//!
//! A [`Network`] answers the requests of one account's core, and reads its mailboxes. It uses no disk: its driver saves
//! [`Network::take_changes`]. A [`SharedNetwork`] has the connections and the public data, which many wallets can share.
//! No method spawns a task, and every future can be dropped at any time.

mod activity;
mod backoff;
mod banks;
mod decoys;
mod delivery;
mod error;
mod freeze;
mod ledger_data;
mod lookups;
mod mail;
mod network;
mod operations;
mod proving_key;
mod public_notes;
pub mod reads;
mod records;
pub mod settlement;
mod shared;
mod witness;

pub use banks::{Banks, ConnectionSettings, DelayHandler, is_outdated, reject_response};
pub use error::NetworkError;
pub use lookups::SearchCursor;
pub use mail::{Mail, MailListener, MailProgress, SnapshotContent};
pub use network::{Network, list_restarts};
pub use records::RecordChange;
pub use septet_oblivious::{Statistics, Traffic};
pub use shared::{SharedNetwork, SubmissionObserver};

type Result<T, E = NetworkError> = std::result::Result<T, E>;
