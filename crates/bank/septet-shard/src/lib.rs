//! The shard machines of a bank: their process, the validator's link to them, and the operator's list of them.
//!
//! `septet-store` decides what each machine holds. This crate only carries its requests.

mod link;
mod process;
mod protocol;
mod settings;

pub use link::NetworkShardLink;
pub use process::run_shard_machine;
pub use septet_store::SHARD_COUNT;
pub use settings::{MAX_MACHINE_COUNT, ShardSettings, ShardStatus};
