//! Reaches a bank's worker through the relays.

use super::AGREEMENT_COUNT;
use crate::settlement::RETRY_TIMEOUT;
use axum::http::{Request, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use septet_api::{ClientError, Tunnel, TunnelOptions, endpoint};
use septet_crypto::{BANK_COUNT, BankId};
use septet_oblivious::{Destination, ObliviousClient, RequestOptions};
use std::time::Duration;
use tokio::time::Instant;

/// How long a worker may wait for an anchor before it answers a read.
const READ_WAIT: Duration = Duration::from_millis(1_500);
/// How long a worker may wait for a tag.
const TAG_WAIT: Duration = Duration::from_secs(10);

pub(super) struct RelayTunnel {
    pub relays: ObliviousClient,
    pub worker: Destination,
}

impl Tunnel for RelayTunnel {
    fn may_be_uploading(&self) -> bool {
        self.relays.may_be_uploading()
    }

    fn send_request(
        &self,
        request: Request<Bytes>,
        TunnelOptions { route_index, received_size }: TunnelOptions,
    ) -> BoxFuture<'_, Result<Response<Bytes>, ClientError>> {
        let wait = if request.uri().path().starts_with(endpoint::TAG.get_prefix()) { TAG_WAIT } else { READ_WAIT };
        let options = RequestOptions { wait, received_size: Some(received_size), relay_index: route_index };
        Box::pin(async move { self.relays.with_request_options(options).send_request(&self.worker, &request).await })
    }
}

/// The attempts of one submission since a bank last answered it.
///
/// One of three banks works, so three lost attempts show that their relay does not. The submission's own retries then
/// use the next relay, and it needs no further hedge.
#[derive(Default)]
pub(super) struct Silence {
    failure_count: usize,
    /// The start of each bank's attempt in flight.
    start_times: [Option<Instant>; BANK_COUNT],
}

impl Silence {
    /// Returns the index of the relay for a new attempt at `bank`.
    pub fn start_attempt(&mut self, bank: BankId) -> usize {
        // The timer of a retry starts just before the attempts that it replaces.
        let is_overdue = |start: &&Instant| start.elapsed() >= RETRY_TIMEOUT.mul_f64(0.9);
        let lost_count = self.failure_count + self.start_times.iter().flatten().filter(is_overdue).count();
        self.start_times[bank.to_index()] = Some(Instant::now());
        lost_count / AGREEMENT_COUNT
    }

    pub fn finish_attempt(&mut self, bank: BankId, has_answer: bool) {
        if has_answer {
            *self = Self::default();
        } else if self.start_times[bank.to_index()].take().is_some() {
            self.failure_count += 1;
        }
    }
}
