//! The traffic of a client, by kind of request.

use std::collections::BTreeMap;

use crate::Destination;

/// The traffic of one kind of request. Sizes include padding and encryption, but not HTTP or TLS.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// The number of requests sent, including hedges and retries.
    pub request_count: u64,
    /// The size of their bodies.
    pub sent_bytes: u64,
    /// The size of the bodies of their complete responses.
    pub received_bytes: u64,
}

/// The traffic by kind: the server's role and the resource, such as `host/context`, `bank/payments` or `relay/discovery`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics(pub BTreeMap<String, Traffic>);

impl Statistics {
    /// Returns the sum of the kinds that start with `prefix`.
    pub fn sum_traffic(&self, prefix: &str) -> Traffic {
        let kinds = self.0.iter().filter(|(kind, _)| kind.starts_with(prefix));
        kinds.fold(Traffic::default(), |sum, (_, traffic)| sum.add_traffic(traffic))
    }

    /// Counts `traffic` for the resource at `path` of `destination`, or of a relay.
    pub(crate) fn record_traffic(&mut self, destination: Option<&Destination>, path: &str, traffic: Traffic) {
        let role = match destination {
            Some(Destination::Worker { .. }) => "bank",
            Some(Destination::Host(_)) => "host",
            None => "relay",
        };
        let sum = self.0.entry(format!("{role}/{}", path.split('/').nth(2).unwrap_or_default())).or_default();
        *sum = sum.add_traffic(&traffic);
    }
}

impl Traffic {
    /// Returns the traffic of one request with a body of `size` bytes.
    pub fn from_request(size: usize) -> Self {
        Self { request_count: 1, sent_bytes: size as u64, received_bytes: 0 }
    }

    /// Returns the traffic of one response with a body of `size` bytes.
    pub fn from_response(size: usize) -> Self {
        Self { received_bytes: size as u64, ..Self::default() }
    }

    fn add_traffic(self, other: &Self) -> Self {
        Self {
            request_count: self.request_count + other.request_count,
            sent_bytes: self.sent_bytes + other.sent_bytes,
            received_bytes: self.received_bytes + other.received_bytes,
        }
    }
}
