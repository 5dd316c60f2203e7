//! The execution rules, on an executor without a store.

mod accounts;
mod ceremonies;
mod freezes;
mod keys;
mod memory_bank;
mod month_keys;
mod orders;
mod payments;
mod rule_versions;
