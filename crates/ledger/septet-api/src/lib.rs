//! Wire types and HTTP client of the wallet API.
//!
//! Payments, certificates and query results travel as Borsh bytes after one version byte. Errors are JSON. The client
//! decodes responses but trusts no bank: its caller verifies them against the genesis.

mod client;
mod committees;
pub mod endpoint;
mod error;
mod openapi;
mod query;
pub mod reads;
mod response;
mod submission;
pub mod transport;
mod tunnel;

pub use client::{ApiClient, ClientOptions, MAX_TRANSFER_TIME, MIN_PROGRESS_BYTES, compute_upload_time};
pub use committees::fetch_committees;
pub use error::{ApiError, ClientError, ErrorCode};
pub use openapi::generate_openapi_document;
pub use query::WalletQuery;
pub use response::{decode_response, encode_response};
pub use submission::{HEALTHY_BANKS_HEADER, HealthyBanks, format_submission_path, parse_hold, select_entry_worker};
pub use tunnel::{Tunnel, TunnelOptions};
