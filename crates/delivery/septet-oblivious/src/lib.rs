//! Oblivious HTTP (RFC 9458), as `docs/protocol/delivery.md` specifies it.
//!
//! A relay sees a client's address and not its request, and a gateway sees the request and not the address.
//!
//! - [`message`], [`encapsulate_request`], [`GatewaySecret`] and [`Discovery`] do no I/O.
//! - [`Gateway`] puts a router behind one route, and [`KeyFile`] stores and erases its keys.
//! - [`ObliviousClient`] sends requests through the relays of the ledger's directory.

mod body;
mod client;
mod discovery;
mod encapsulation;
mod exchange;
mod failover;
mod gateway;
mod health;
mod key_file;
pub mod message;
mod pacing;
mod refresh;
mod refusal;
mod relay;
pub mod resources;
mod secret;
mod statistics;
mod uplink;

pub use body::{BodyError, read_body};
pub use client::{ObliviousClient, RelayOptions, RequestOptions};
pub use discovery::{Discovery, DiscoveryDocument};
pub use encapsulation::{ObliviousError, ResponseDecapsulator, encapsulate_request, encode_key_config};
pub use exchange::send_bounded_request;
pub use gateway::{Gateway, MinResponseSize};
pub use health::Health;
pub use key_file::KeyFile;
pub use refresh::{QuerySender, fetch_directory};
pub use refusal::{Refusal, read_encapsulated_request};
pub use resources::Destination;
pub use secret::GatewaySecret;
pub use statistics::{Statistics, Traffic};

/// Returns this machine's Unix time in milliseconds.
pub fn get_time_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
