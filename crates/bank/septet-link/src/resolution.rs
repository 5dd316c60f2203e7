//! The socket addresses at which a client looks for its server.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use parking_lot::Mutex;
use septet_address::PeerAddress;

use crate::{Environment, Watched};

/// The time between two lookups of a name while its client has no connection.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// Each attempt dials all addresses of a name, up to this many.
const MAX_ADDRESS_COUNT: usize = 8;

type HostAddresses = BTreeMap<String, Vec<IpAddr>>;

/// Each new client starts from these, because a committee change replaces a validator's clients within its process.
static RESOLVED_HOSTS: Mutex<HostAddresses> = Mutex::new(BTreeMap::new());

/// Returns the last addresses of each name that this process or a predecessor has resolved.
pub fn list_resolved_hosts() -> HostAddresses {
    RESOLVED_HOSTS.lock().clone()
}

/// Makes clients use a predecessor's [`list_resolved_hosts`] until their own lookups succeed.
pub fn inherit_resolved_hosts(mut hosts: HostAddresses) {
    let mut resolved_hosts = RESOLVED_HOSTS.lock();
    hosts.append(&mut resolved_hosts);
    *resolved_hosts = hosts;
}

fn create_sockets(ips: &[IpAddr], port: u16) -> Vec<SocketAddr> {
    ips.iter().map(|&ip| SocketAddr::new(ip, port)).collect()
}

/// The last known addresses of one server. The handshake authenticates the server, so a false answer only delays.
pub(crate) struct AddressCache {
    address: PeerAddress,
    /// `None` until the first lookup ends, unless the name was resolved earlier.
    sockets: Watched<Option<Vec<SocketAddr>>>,
}

impl AddressCache {
    pub fn new(address: PeerAddress) -> Self {
        let sockets = match &address {
            PeerAddress::Socket(socket) => Some(vec![*socket]),
            PeerAddress::Name(name, port) => {
                RESOLVED_HOSTS.lock().get(name.as_str()).map(|ips| create_sockets(ips, *port))
            }
        };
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
                Ok(mut ips) => {
                    ips.truncate(MAX_ADDRESS_COUNT);
                    self.sockets.update(|sockets| *sockets = Some(create_sockets(&ips, *port)));
                    RESOLVED_HOSTS.lock().insert(name.as_str().into(), ips);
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

#[cfg(test)]
mod tests {
    use futures::FutureExt as _;

    use super::*;

    #[test]
    fn offers_inherited_addresses_before_the_first_lookup_ends() {
        inherit_resolved_hosts([("bank.example".into(), vec![[192, 0, 2, 1].into()])].into());
        let get_sockets = |address: &str| AddressCache::new(address.parse().unwrap()).wait_for_sockets().now_or_never();
        assert_eq!(get_sockets("bank.example:3000"), Some(vec![([192, 0, 2, 1], 3000).into()]));
        assert_eq!(get_sockets("other.example:3000"), None);
    }
}
