//! Seven banks as processes on one machine.
//!
//! A [`Devnet`] is the seven banks' directories. A [`Cluster`] is their running processes.

mod devnet;
mod ports;
mod resolution;
mod upgrade;

pub use devnet::{Devnet, DevnetOptions, initialize_validator};
pub use ports::{PortReservation, create_loopback_layouts};
pub use resolution::commit_resolution;
pub use septet_process::{Cluster, ProcessId, Program};
