//! The paths and media types of relays and gateways.

use septet_crypto::BankId;
use septet_ledger::GatewayId;

/// The media type of an encapsulated request.
pub const REQUEST_MEDIA_TYPE: &str = "message/ohttp-req";
/// The media type of an encapsulated response.
pub const RESPONSE_MEDIA_TYPE: &str = "message/ohttp-res";
/// The media type of a list of key configurations.
pub const KEYS_MEDIA_TYPE: &str = "application/ohttp-keys";

/// At a gateway, POST takes an encapsulated request and GET returns today's key configuration (RFC 9540).
pub const GATEWAY_PATH: &str = "/.well-known/ohttp-gateway";
/// At a gateway, GET returns its current keys with their proofs, as `Vec<ScheduledKey>`.
pub const GATEWAY_KEYS_PATH: &str = "/v1/gateway-keys";
/// At a relay, GET returns a [`DiscoveryDocument`](crate::DiscoveryDocument).
pub const DISCOVERY_PATH: &str = "/v1/discovery";
/// The pattern of a relay's resource for a worker.
pub const WORKER_ROUTE: &str = "/v1/banks/{bank}/{worker_index}";
/// The pattern of a relay's resource for a mailbox host.
pub const HOST_ROUTE: &str = "/v1/hosts/{name}";

/// The server to which a relay forwards a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Destination {
    /// One worker of `bank`. The relay reduces `worker_index` modulo the bank's number of workers.
    Worker { bank: BankId, worker_index: usize },
    /// The mailbox host with this name.
    Host(String),
}

impl Destination {
    /// Returns the owner of the destination's keys.
    pub fn get_gateway(&self) -> GatewayId {
        match self {
            Self::Worker { bank, .. } => GatewayId::Bank(*bank),
            Self::Host(name) => GatewayId::Host(name.clone()),
        }
    }

    /// Returns the path of the destination's resource at a relay.
    pub fn format_relay_path(&self) -> String {
        match self {
            Self::Worker { bank, worker_index } => format!("/v1/banks/{bank}/{worker_index}"),
            Self::Host(name) => format!("/v1/hosts/{name}"),
        }
    }
}

/// The code of a relay's refusal if it cannot connect to the gateway.
pub const UNREACHABLE_CODE: &str = "gateway_unreachable";
