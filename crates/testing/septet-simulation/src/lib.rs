//! Deterministic simulation of seven banks.
//!
//! The production validator, worker and custodian run in one thread on simulated time, disks and network. A seed
//! determines the scheduling, the traffic and the faults, so the same seed and source code repeat a run exactly.

mod batches;
mod checks;
mod clients;
mod cluster;
mod committees;
mod environment;
mod genesis;
mod holds;
mod keys;
mod latency;
mod lost_disks;
mod monitor;
mod operations;
mod process;
mod scenario;
mod shards;
mod simulation;

pub use batches::{create_batch, send_batch};
pub use checks::{check_reveal, read_ledger};
pub use clients::{Clients, Conflict};
pub use cluster::{Cluster, DiskImages};
pub use environment::CrashKind;
pub use genesis::{FIRST_RULE_VERSION, GENESIS};
pub use latency::{LatencySummary, measure_latency};
pub use process::ProcessId;
pub use scenario::run_random_scenario;
pub use simulation::{InitialState, RunSummary, run_simulation};
