//! The execution rules, queries, recovery and state transfer, through the store's public interface.

mod accounts;
mod archive;
mod archived_snapshots;
mod bank_actions;
mod base_state;
mod books;
mod circuits;
mod consortium;
mod freezes;
mod index_repair;
mod keys;
mod members;
mod migration;
mod model;
mod payments;
mod preparer;
mod queries;
mod recovery;
mod restarts;
mod rule_version_3;
mod rule_versions;
mod serial;
mod service_directory;
mod snapshots;
mod test_bank;
mod transfer;
