//! Tests on seven banks that run as real processes. The history checker judges every one of them.
//!
//! They need the `septet` binary of the same build: run them with `--workspace`, or build that package first.

mod bad_input;
mod batches;
mod byzantine;
mod circuits;
mod command;
mod committees;
mod faults;
mod harness;
mod mock_worker;
mod orders;
mod payments;
mod shards;
