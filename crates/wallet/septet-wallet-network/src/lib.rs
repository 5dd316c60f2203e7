//! A wallet's verified access to banks, relays and mailbox hosts.

mod backoff;
mod banks;
mod error;
pub mod reads;
pub mod settlement;

pub use banks::{Banks, ConnectionSettings, DelayHandler, is_outdated, reject_response};
pub use error::NetworkError;

type Result<T, E = NetworkError> = std::result::Result<T, E>;
