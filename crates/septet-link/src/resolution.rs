//! The socket addresses at which a client looks for its server.

use std::{convert::Infallible, net::SocketAddr, time::Duration};

use septet_address::PeerAddress;

use crate::{Environment, Watched};

/// The time between two lookups of a name while its client has no connection.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// Each attempt dials all addresses of a name, up to this many.
const MAX_ADDRESS_COUNT: usize = 8;

/// The last known addresses of one server. The handshake authenticates the server, so a false answer only delays.
pub(crate) struct AddressCache {
    address: PeerAddress,
    /// `None` until the first lookup ends.
    sockets: Watched<Option<Vec<SocketAddr>>>,
}

impl AddressCache {
    pub fn new(address: PeerAddress) -> Self {
        let sockets = if let PeerAddress::Socket(socket) = address { Some(vec![socket]) } else { None };
        Self { address, sockets: Watched::new(sockets) }
    }

    /// The result is empty if no lookup has succeeded.
    pub async fn wait_for_sockets(&self) -> Vec<SocketAddr> {
        self.sockets.wait_until(|sockets| sockets.clone()).await
    }

    /// Looks the name up repeatedly. A failed lookup keeps the last addresses, so that a DNS outage cuts off no bank.
    pub async fn refresh_sockets(&self, context: &impl Environment) -> Infallible {
        let PeerAddress::Name(name, port) = &self.address else { return std::future::pending().await };
        let mut has_failed = false;
        loop {
            match context.resolve(name.as_str()).await {
                Ok(ips) => {
                    let found = ips.into_iter().take(MAX_ADDRESS_COUNT).map(|ip| SocketAddr::new(ip, *port)).collect();
                    self.sockets.update(|sockets| *sockets = Some(found));
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!(address = %self.address, %error, "cannot resolve a host name");
                    }
                    self.sockets.update(|sockets| _ = sockets.get_or_insert_default());
                }
            }
            context.sleep(LOOKUP_INTERVAL).await;
        }
    }
}
