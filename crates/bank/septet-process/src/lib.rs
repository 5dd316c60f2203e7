//! Supervision, logs, metrics and readiness of bank processes, and the process that takes part in the ceremony.

mod ceremony;
mod certificate;
mod cluster;
mod committees;
mod configuration;
mod connection;
mod current_ledger;
mod health;
mod journald;
mod lock;
mod parameters;
mod service;
mod startup;
mod telemetry;

pub use ceremony::{Participant, list_due_ceremonies};
pub use cluster::{Cluster, ProcessId, Program, pause_children, resume_children, spawn_child};
pub use committees::load_current_configuration;
pub use configuration::{ConfigurationError, check_configuration, classify_configuration_error, load_configuration};
pub use connection::{BankConnection, connect_validators, run_with_current_keys};
pub use current_ledger::{UnconfirmedLedger, wait_for_current_ledger};
pub use health::{ProcessState, ProcessStatus, probe_banks, probe_endpoint, wait_until_ready};
pub use journald::wait_for_log;
pub use lock::lock_directory;
pub use service::{ServiceProcess, read_service_network};
pub use startup::{ProcessOptions, prepare_process, wait_for_stop_signal};
pub use telemetry::install_logging;
