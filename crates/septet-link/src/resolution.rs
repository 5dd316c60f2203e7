//! The socket addresses at which a client looks for its server.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    sync::OnceLock,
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

/// The results of the process that this one has replaced.
static INHERITED_HOSTS: OnceLock<HostAddresses> = OnceLock::new();
static RESOLVED_HOSTS: Mutex<HostAddresses> = Mutex::new(BTreeMap::new());

/// Returns the last addresses of each name that this process or a predecessor has resolved.
pub fn list_resolved_hosts() -> HostAddresses {
    let mut hosts = INHERITED_HOSTS.get().cloned().unwrap_or_default();
    hosts.extend(RESOLVED_HOSTS.lock().clone());
    hosts
}

/// Makes clients use a predecessor's [`list_resolved_hosts`] until their own lookups succeed.
pub fn inherit_resolved_hosts(hosts: HostAddresses) {
    INHERITED_HOSTS.get_or_init(|| hosts);
}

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
        let to_sockets = |ips: &Vec<IpAddr>| Vec::from_iter(ips.iter().map(|&ip| SocketAddr::new(ip, *port)));
        let mut has_failed = false;
        loop {
            match context.resolve(name.as_str()).await {
                Ok(mut ips) => {
                    ips.truncate(MAX_ADDRESS_COUNT);
                    self.sockets.update(|sockets| *sockets = Some(to_sockets(&ips)));
                    RESOLVED_HOSTS.lock().insert(name.as_str().into(), ips);
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!(address = %self.address, %error, "cannot resolve a host name");
                    }
                    let inherited = INHERITED_HOSTS.get().and_then(|hosts| hosts.get(name.as_str())).map(to_sockets);
                    self.sockets.update(|sockets| _ = sockets.get_or_insert(inherited.unwrap_or_default()));
                }
            }
            context.sleep(LOOKUP_INTERVAL).await;
        }
    }
}
