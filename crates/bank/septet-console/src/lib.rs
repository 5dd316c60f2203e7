//! A bank's console: the officers' web application and the operator API.
//!
//! Both interfaces are thin layers over one service, which makes every permission check and writes the audit log.
//! [`ConsoleClient`] is the typed client of the operator API, and [`model`] has its requests and responses.

#![warn(missing_docs)]

mod api;
mod client;
mod credentials;
mod error;
mod http;
mod matching;
pub mod model;
mod process;
mod service;
mod storage;
pub mod time;
mod web;

pub use client::ConsoleClient;
pub use credentials::Credentials;
pub use error::{ConsoleError, ErrorCode, Result};
pub use process::run;
pub use service::{
    intake::parse_account,
    is_control_character,
    officers::provisioning::{generate_totp_code, provision_officer, provision_test_officers},
};
pub use storage::{BackupManifest, create_backup, open_records, restore_backup};
