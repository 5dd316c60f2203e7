//! The key index on several machines. `docs/protocol/shards.md` has the argument.
//!
//! The validator's index keeps the newest keys. The [`balancer`] uploads older ones to two copies of each shard, and
//! then drops the local runs that hold them. The [`client`] reads them back from a [`ShardStore`] on each machine.

mod balancer;
mod client;
mod copy;
mod health;
mod install;
mod link;
mod map;
mod memory;
mod messages;
mod server;
#[cfg(test)]
mod tests;
mod upload;

pub use balancer::ShardReport;
pub(crate) use balancer::balance_shards;
pub(crate) use client::ShardClient;
pub(crate) use install::{InstallProgress, upload_installed_runs};
pub use link::{ShardLink, ShardResponder, attach_shard_link};
pub use map::{SHARD_COPY_COUNT, SHARD_COUNT};
pub(crate) use map::{ShardMap, get_shard};
pub use memory::{MemoryShards, ShardFault};
pub use messages::{ShardRequest, ShardResponse};
pub use server::ShardStore;
