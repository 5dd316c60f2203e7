//! The limits of each client. This is the only module that sees a client's address, and it keeps it only in memory.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
    time::{Duration, Instant},
};

use axum::http::StatusCode;
use metrics::{counter, gauge};
use parking_lot::Mutex;
use septet_oblivious::Refusal;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::ClientLimits;

/// This many bytes cost a client as much as one request.
const BYTES_PER_REQUEST: usize = 16 << 10;
/// Beyond this number of clients, the limits of a new one apply to each of its connections separately.
const MAX_CLIENT_COUNT: usize = 1 << 19;

struct Client {
    limits: ClientLimits,
    connection_permits: Arc<Semaphore>,
    request_permits: Semaphore,
    /// When the client's token bucket is full again. A large response can put the bucket in debt.
    refill_time: Mutex<Instant>,
}

/// One connection of a client, without its address.
pub(crate) struct ClientConnection {
    client: Arc<Client>,
    _permit: OwnedSemaphorePermit,
}

impl ClientConnection {
    fn get_cost(&self, request_count: u32) -> Duration {
        Duration::from_secs(request_count.into()) / self.client.limits.requests_per_second.get()
    }

    /// Counts one request at `now`. It is in flight until the result is dropped.
    pub fn admit_request(&self, now: Instant) -> Result<SemaphorePermit<'_>, Refusal> {
        let ClientLimits { requests_per_second, burst_size, max_concurrent_requests, .. } = self.client.limits;
        let permit = self.client.request_permits.try_acquire().map_err(|_| {
            let message = format!("this address has {max_concurrent_requests} requests in flight, which is the limit");
            Refusal::new(StatusCode::TOO_MANY_REQUESTS, "too_many_concurrent_requests", message)
        })?;
        let mut refill_time = self.client.refill_time.lock();
        if *refill_time > now + self.get_cost(burst_size.get() - 1) {
            let message = format!("this address has exceeded the limit of {requests_per_second} requests per second");
            return Err(Refusal::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", message));
        }
        *refill_time = now.max(*refill_time) + self.get_cost(1);
        Ok(permit)
    }

    /// Counts `size` bytes of a body toward the client's rate.
    pub fn charge_bytes(&self, size: usize, now: Instant) {
        let mut refill_time = self.client.refill_time.lock();
        *refill_time = now.max(*refill_time) + self.get_cost((size / BYTES_PER_REQUEST) as u32);
    }
}

pub(crate) struct ClientTable {
    limits: ClientLimits,
    clients: Mutex<HashMap<IpAddr, Arc<Client>>>,
}

impl ClientTable {
    pub fn new(limits: ClientLimits) -> Self {
        Self { limits, clients: Mutex::default() }
    }

    fn get_prefix(&self, address: IpAddr) -> IpAddr {
        let mask = u128::MAX << (128 - self.limits.ipv6_prefix_length);
        match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & mask).into(),
            address => address,
        }
    }

    fn create_client(&self, now: Instant) -> Arc<Client> {
        Arc::new(Client {
            limits: self.limits,
            connection_permits: Semaphore::new(self.limits.max_connections.get() as usize).into(),
            request_permits: Semaphore::new(self.limits.max_concurrent_requests.get() as usize),
            refill_time: now.into(),
        })
    }

    /// Registers a connection from `address`, unless its client is at the limit.
    pub fn admit_connection(&self, address: IpAddr, now: Instant) -> Option<ClientConnection> {
        let (prefix, mut clients) = (self.get_prefix(address), self.clients.lock());
        let client = clients.get(&prefix).cloned().unwrap_or_else(|| {
            let client = self.create_client(now);
            if clients.len() < MAX_CLIENT_COUNT {
                clients.insert(prefix, client.clone());
            }
            client
        });
        let permit = client.connection_permits.clone().try_acquire_owned();
        let permit = permit.inspect_err(|_| counter!("septet_relay_refused_connections_total").increment(1)).ok()?;
        Some(ClientConnection { client, _permit: permit })
    }

    /// Forgets the clients that have no connection and a full bucket, and returns the number of the others.
    pub fn remove_idle_clients(&self, now: Instant) -> usize {
        let mut clients = self.clients.lock();
        clients.retain(|_, client| Arc::strong_count(client) > 1 || *client.refill_time.lock() > now);
        gauge!("septet_relay_clients").set(clients.len() as f64);
        clients.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_table() -> ClientTable {
        let [requests_per_second, burst_size, max_concurrent_requests, max_connections] =
            [10, 3, 2, 1].map(|limit: u32| limit.try_into().unwrap());
        let ipv6_prefix_length = 56;
        let limits = ClientLimits {
            requests_per_second,
            burst_size,
            max_concurrent_requests,
            max_connections,
            ipv6_prefix_length,
        };
        ClientTable::new(limits)
    }

    fn count_admitted_requests(connection: &ClientConnection, now: Instant) -> usize {
        (0..100).filter(|_| connection.admit_request(now).is_ok()).count()
    }

    #[test]
    fn groups_addresses_by_prefix() {
        let (table, now) = (create_table(), Instant::now());
        let addresses = [
            "2001:db8:0:100::1",
            "2001:db8:0:1ff::2",
            "2001:db8:0:200::1",
            "192.0.2.1",
            "::ffff:192.0.2.1",
            "::ffff:192.0.2.2",
        ];
        let connections = addresses.map(|address| table.admit_connection(address.parse().unwrap(), now));
        assert_eq!(connections.each_ref().map(Option::is_some), [true, false, true, true, false, true]);
    }

    #[test]
    fn keeps_the_rate_limit_across_connections() {
        let (table, now, address) = (create_table(), Instant::now(), [192, 0, 2, 1].into());
        assert_eq!(count_admitted_requests(&table.admit_connection(address, now).unwrap(), now), 3);
        assert_eq!(table.remove_idle_clients(now), 1);
        let connection = table.admit_connection(address, now).unwrap();
        assert_eq!(connection.admit_request(now).unwrap_err().code, "rate_limited");
        assert_eq!(count_admitted_requests(&connection, now + Duration::from_millis(200)), 2);

        connection.charge_bytes(1 << 20, now + Duration::from_secs(1));
        assert_eq!(
            [7, 8].map(|time_s| count_admitted_requests(&connection, now + Duration::from_secs(time_s))),
            [0, 3]
        );
        assert_eq!(table.remove_idle_clients(now + Duration::from_secs(9)), 1);
        drop(connection);
        assert_eq!(table.remove_idle_clients(now + Duration::from_secs(9)), 0);
    }

    #[test]
    fn limits_requests_in_flight() {
        let now = Instant::now();
        let connection = create_table().admit_connection([192, 0, 2, 1].into(), now).unwrap();
        let permits = [(); 2].map(|()| connection.admit_request(now).unwrap());
        assert_eq!(connection.admit_request(now).unwrap_err().code, "too_many_concurrent_requests");
        drop(permits);
        assert!(connection.admit_request(now).is_ok());
    }
}
