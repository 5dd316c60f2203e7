//! The operator API and its commands on seven local banks. The web pages are tested in `tests/browser`.

mod access;
mod books;
mod byzantine;
mod commands;
mod committees;
#[path = "../common/mod.rs"]
mod common;
mod consoles;
mod customers;
mod deposits;
mod holds;
mod instructions;
mod order_decisions;
mod order_model;
mod orders;
mod outages;
mod payouts;
mod persons;
mod receipts;
mod restore;
mod returns;
mod rule_versions;
