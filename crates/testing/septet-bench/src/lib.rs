//! Load generation, fault injection and history checking.
//!
//! [`run::Run`] takes a [`workload::Workload`] through seven banks. Its clients record a [`history::History`], which
//! the [`checker`] compares with the banks' ledgers and the [`report`] summarizes.

pub mod banks;
pub mod base_state;
pub mod checker;
pub mod client;
pub mod faulty;
mod harness_failure;
pub mod history;
mod ledger_reader;
pub mod load;
pub mod machine;
pub mod orders;
mod progress;
mod random;
pub mod report;
pub mod resources;
pub mod retry;
pub mod run;
pub mod simulator;
pub mod stages;
pub mod wallets;
pub mod workload;
