//! Authenticated, encrypted calls between bank processes.
//!
//! A [`Client`] keeps one connection to one server and multiplexes concurrent calls over it. Both ends authenticate
//! with Ed25519 keys. A call is delivered at most once, and concurrent calls are not ordered: a small message
//! overtakes a large one, and a higher [`Priority`] a lower one. After any error the handler may or may not have run,
//! so requests should be idempotent.

mod client;
mod connection;
#[doc(hidden)]
pub mod delegation;
mod disk;
mod frame;
#[doc(hidden)]
pub mod fuzzing;
mod handshake;
mod hedge;
mod limits;
mod outbox;
mod pacing;
mod priority;
mod public_list;
mod resolution;
mod runtime;
mod server;
mod stall;
mod watched;
mod window;

use std::{net::SocketAddr, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
pub use client::{Client, EncodedRequest};
pub use disk::{add_disk_context, get_available_bytes};
pub use handshake::{convert_public_key, convert_signing_key};
pub use hedge::{TransferProgress, find_first_success, find_first_success_with_retries};
pub use limits::{AllowedCaller, CallerLimits, ResponseLimit};
pub use pacing::ReadLimiter;
pub use priority::Priority;
pub use public_list::{PublicList, offer_public_items, wait_for_public_item};
pub use resolution::{inherit_resolved_hosts, list_resolved_hosts};
pub use runtime::{
    Environment, TokioContext, count_runtime_threads, run_blocking, run_process, run_with_timeout, run_without_signals,
};
pub use septet_address::PeerAddress;
pub use server::{ConnectedCallers, Server, serve, serve_with_public_list};
pub use stall::{StallTimer, list_threads_in_disk_wait};
pub use watched::Watched;

/// The messages and limits of one server role.
pub trait Protocol: Send + Sync + 'static {
    /// Name of the protocol. The handshake fails unless both ends use the same name.
    const NAME: &'static str;
    /// Maximum encoded size of a request or a response, in bytes.
    const MAX_MESSAGE_SIZE: usize;
    /// Maximum number of concurrent calls of one client, and of concurrent handlers for one caller key.
    const MAX_CALLS_IN_FLIGHT: usize = 4096;
    /// Maximum number of buffered bytes per peer and direction. Must exceed `MAX_MESSAGE_SIZE` by at least 1 KiB.
    const MAX_BYTES_IN_FLIGHT: usize = 2 * Self::MAX_MESSAGE_SIZE + (32 << 20);

    /// Message from the client to the server.
    type Request: BorshSerialize + BorshDeserialize + Send + Sync + 'static;
    /// Message from the server to the client.
    type Response: BorshSerialize + BorshDeserialize + Send + 'static;

    /// Returns the priority of `request` and of its response.
    fn get_priority(_request: &Self::Request) -> Priority {
        Priority::Urgent
    }

    /// Returns the responses to `request` that a client decodes.
    fn get_response_limit(_request: &Self::Request) -> ResponseLimit {
        ResponseLimit::from_size(Self::MAX_MESSAGE_SIZE)
    }
}

/// Failure of a call or of a listener.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// There is no connection, or it was lost before the response arrived.
    #[error("not connected to {0}")]
    Disconnected(Box<PeerAddress>),
    /// The call made no progress within the timeout.
    #[error("no response within {0:?}")]
    Timeout(Duration),
    /// The limit of calls or bytes in flight is reached.
    #[error("too many calls or bytes are in flight")]
    Overloaded,
    /// The request or the response exceeds [`Protocol::MAX_MESSAGE_SIZE`].
    #[error("the message exceeds the limit of {limit} bytes")]
    MessageTooLarge {
        /// The protocol's maximum message size.
        limit: usize,
    },
    /// The request or the response cannot be encoded or decoded.
    #[error("malformed message: {0}")]
    Malformed(String),
    /// The listening socket cannot be bound.
    #[error("cannot listen on {0}: the port is in use or the address is not local")]
    Bind(SocketAddr),
}

/// Encodes `message` and checks it against the size limit of `P`.
fn encode_message<P: Protocol>(message: &impl BorshSerialize) -> Result<bytes::Bytes, LinkError> {
    let bytes = borsh::to_vec(message).map_err(|error| LinkError::Malformed(error.to_string()))?;
    if bytes.len() > P::MAX_MESSAGE_SIZE {
        return Err(LinkError::MessageTooLarge { limit: P::MAX_MESSAGE_SIZE });
    }
    Ok(bytes.into())
}
