//! Seven banks as processes on one machine.
//!
//! A [`Devnet`] is the seven banks' directories. A [`Cluster`] is their running processes, and a
//! [`ServiceCluster`] is those of its relays.

mod devnet;
mod parameters;
mod ports;
mod resolution;
mod services;
mod shards;
mod upgrade;

pub use devnet::{Devnet, DevnetOptions, initialize_validator};
pub use parameters::TestParameters;
pub use ports::{PortReservation, create_loopback_layouts, get_service_base_port, get_shard_base_port};
pub use resolution::commit_resolution;
pub use septet_process::{Cluster, ProcessId, Program};
pub use services::{Service, ServiceCluster, ServiceStatus, wait_for_services};
pub use shards::{ShardCluster, ShardMachine};
