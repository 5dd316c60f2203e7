//! A wallet's client of the mailbox hosts. `septet-mailbox` does all encryption and verification.
//!
//! - A payer calls [`MailboxClient::prepare_delivery`], stores the result, and passes it to
//!   [`MailboxClient::deliver_message`] until both hosts have it.
//! - A payee reads each of its two mailboxes with an [`OwnerSession`].
//! - [`MailboxClient::fetch_context`] returns the anchor under which the other ledger reads verify.

mod delivery;
mod directory;
mod ledger;
mod owner;
mod shared_tiles;

use std::{sync::Arc, time::Duration};

use axum::http::{Request, Response, StatusCode, header::CONTENT_TYPE};
use bytes::Bytes;
use septet_api::{ClientError, endpoint::BINARY_MEDIA_TYPE};
use septet_crypto::LedgerId;
use septet_ledger::{GatewayId, HOSTS_PER_MAILBOX, HostEntry};
use septet_mailbox::{HostRequest, MailboxError, Refusal, RefusalCode};
use septet_oblivious::{Destination, ObliviousClient, RequestOptions};

pub use delivery::Delivery;
pub use owner::OwnerSession;
pub use shared_tiles::SharedTiles;

/// The failure of a request to the hosts.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostError {
    /// The host answered with an error.
    #[error("host {host} refused the request: {refusal}")]
    Refused { host: String, refusal: Refusal },
    /// No response arrived. A write may have taken effect.
    #[error("host {host} is unreachable: {cause}")]
    Unreachable { host: String, cause: ClientError },
    /// The host's answer is malformed, or contradicts the certified checkpoint.
    #[error("host {host} sent an invalid response: {cause}")]
    InvalidResponse { host: String, cause: MailboxError },
    /// The caller's message, snapshot or key cannot be used. No request was sent.
    #[error(transparent)]
    InvalidInput(#[from] MailboxError),
    /// The note tree does not have the commitment at the given position, or near the given certificate.
    #[error("the certified anchor does not have the note at the expected position")]
    MissingNote,
    /// The directory has no such host, or no hosts.
    #[error("the ledger's service directory has no mailbox host for the request")]
    NoHost,
}

impl HostError {
    /// Returns the host's error code, if it answered with one.
    pub fn get_code(&self) -> Option<RefusalCode> {
        if let Self::Refused { refusal, .. } = self { Some(refusal.code) } else { None }
    }

    fn from_invalid_response(host: &str, cause: impl Into<MailboxError>) -> Self {
        Self::InvalidResponse { host: host.to_owned(), cause: cause.into() }
    }
}

/// A client of all hosts in the directory that its relays' client knows. Clones share the connections.
#[derive(Clone)]
pub struct MailboxClient {
    relays: ObliviousClient,
    tiles: Arc<SharedTiles>,
}

impl MailboxClient {
    /// Creates a client that sends its requests through `relays`.
    pub fn new(relays: ObliviousClient) -> Self {
        Self { relays, tiles: Arc::default() }
    }

    /// Returns a client that shares its requests for tiles with the other clients that have `tiles`.
    pub fn with_shared_tiles(self, tiles: Arc<SharedTiles>) -> Self {
        Self { tiles, ..self }
    }

    /// Returns the two hosts of the address with `encryption_key`.
    pub fn select_hosts(&self, encryption_key: &[u8; 32]) -> Result<[HostEntry; HOSTS_PER_MAILBOX], HostError> {
        self.relays.read_discovery(|discovery| {
            Ok(discovery.get_directory().select_hosts(encryption_key).ok_or(HostError::NoHost)?.map(Clone::clone))
        })
    }

    /// Returns the directory's entry of the host with `name`.
    pub fn find_host(&self, name: &str) -> Option<HostEntry> {
        self.relays.read_discovery(|discovery| discovery.get_directory().find_host(name).cloned())
    }

    /// Returns the names of all hosts.
    pub fn list_hosts(&self) -> Vec<String> {
        self.relays.read_discovery(|known| known.get_directory().hosts.iter().map(|host| host.name.clone()).collect())
    }

    /// Returns the time after which a small request is overdue.
    pub fn get_hedge_delay(&self) -> Duration {
        self.relays.get_hedge_delay()
    }

    /// Returns whether `host` has recently failed or stalled, and has not answered since.
    pub fn is_suspected(&self, host: &str) -> bool {
        self.relays.is_suspected(&GatewayId::Host(host.to_owned()))
    }

    /// Returns the unverified response of `host` to `request`, once the client has any newer directory of that host.
    pub async fn send_request<R: HostRequest>(&self, host: &str, request: &R) -> Result<R::Response, HostError> {
        let response = self.relays.send_request(&Destination::Host(host.to_owned()), &encode_request(request)).await;
        self.follow_directory(host, directory::read_directory_version(&response)).await?;
        decode_response::<R>(host, response)
    }

    /// Returns a client for requests that a host may hold for `wait`, and whose responses can be large.
    fn allow_slow_response(&self, wait: Duration) -> Self {
        let options = RequestOptions { wait, received_size: Some(Default::default()), relay_index: None };
        Self::new(self.relays.with_request_options(options))
    }

    fn get_ledger_id(&self) -> LedgerId {
        self.relays.read_discovery(|discovery| discovery.get_committees().get_genesis().get_ledger_id())
    }
}

fn encode_request<R: HostRequest>(request: &R) -> Request<Bytes> {
    let builder = Request::post(R::PATH).header(CONTENT_TYPE, BINARY_MEDIA_TYPE);
    builder.body(request.to_bytes().into()).expect("the path and the header are valid")
}

fn decode_response<R: HostRequest>(
    host: &str,
    response: Result<Response<Bytes>, ClientError>,
) -> Result<R::Response, HostError> {
    let response = response.map_err(|cause| HostError::Unreachable { host: host.to_owned(), cause })?;
    let convert_error = |error| HostError::from_invalid_response(host, error);
    if response.status() == StatusCode::OK {
        return R::decode_response(response.body()).map_err(convert_error);
    }
    Err(HostError::Refused {
        host: host.to_owned(),
        refusal: Refusal::from_bytes(response.body()).map_err(convert_error)?,
    })
}
