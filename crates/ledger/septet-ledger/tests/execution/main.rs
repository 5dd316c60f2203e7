//! The execution rules, on an executor without a store.

mod accounts;
mod ceremonies;
mod freezes;
mod hold_model;
mod holds;
mod keys;
mod month_keys;
mod orders;
mod payments;
mod releases;
mod rule_versions;

use septet_fixtures::memory_bank;
