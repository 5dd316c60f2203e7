//! Retrieval of certified batches, for the own validator and for other workers.

use std::time::Duration;

use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_ledger::batch::BatchHeader;
use septet_link::{
    EncodedRequest, Environment, Priority, ReadLimiter, TransferProgress, find_first_success_with_retries,
};
use septet_messages::worker::{PackedBodies, WorkerPool, WorkerRequest, WorkerResponse};

use super::Worker;

/// A bank that withholds a batch delays its retrieval by this much.
const HEDGE_DELAY: Duration = Duration::from_millis(50);
/// The same while the links are full. The batch is then probably on its way from its origin, which gets this time first.
const SLOW_LINK_HEDGE_DELAY: Duration = Duration::from_millis(500);
const ARRIVAL_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A bank that has failed is asked again after this many delays without progress, even while another one is silent.
const RETRY_TICK_COUNT: u64 = 10;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

/// Limits the bodies that each bank fetches.
pub type ReadLimits = [ReadLimiter<{ 128 << 20 }>; BANK_COUNT];

/// Lists the own bank, the others in an order that varies by batch, and then the origin.
///
/// A batch is usually missing because its origin is faulty or unreachable, so the origin is asked late.
fn list_sources(header: &BatchHeader, own_bank: BankId) -> impl Iterator<Item = BankId> + use<> {
    let mut banks = BankId::ALL;
    banks.sort_by_key(|bank| {
        let random_rank = header.bodies_digest.0[bank.to_index()];
        (*bank != own_bank, *bank == header.origin, random_rank)
    });
    banks.into_iter()
}

impl<E: Environment> Worker<E> {
    /// Returns the stored bodies of a batch to a worker of `bank`.
    pub(super) async fn serve_bodies(&self, bank: BankId, digest: &Digest) -> Option<Vec<u8>> {
        let read = async { self.log.read_bodies(digest).await.ok_or(()) };
        self.read_limits[bank.to_index()].run_read(&self.context, read).await.ok()
    }

    pub(super) async fn fetch_bodies_list(&self, headers: &[BatchHeader]) -> Option<Vec<PackedBodies>> {
        let fetch_packed = async |header| Some(PackedBodies::pack(&self.fetch_bodies(header).await?));
        futures::future::join_all(headers.iter().map(fetch_packed)).await.into_iter().collect()
    }

    /// Returns those of `digests` that every worker of every bank reports as missing, or `None` if that needs a
    /// report that does not arrive.
    pub(super) async fn list_lost_batches(&self, mut digests: Vec<Digest>) -> Option<Vec<Digest>> {
        let request = EncodedRequest::new(&WorkerRequest::ListMissingBatches(digests.clone())).ok()?;
        digests.retain(|digest| !self.log.has_batch(digest));
        let mut responses = FuturesUnordered::new();
        for client in self.workers.iter().flat_map(WorkerPool::get_clients) {
            responses.push(client.call_encoded(request.clone(), LOOKUP_TIMEOUT));
        }
        let mut has_all_reports = true;
        while !digests.is_empty()
            && let Some(response) = responses.next().await
        {
            match response {
                Ok(WorkerResponse::MissingBatches(missing)) => digests.retain(|digest| missing.contains(digest)),
                _ => has_all_reports = false,
            }
        }
        (digests.is_empty() || has_all_reports).then_some(digests)
    }

    /// Returns the bodies that match `header`, from the own log or from any other worker.
    async fn fetch_bodies(&self, header: &BatchHeader) -> Option<Vec<u8>> {
        let digest = header.compute_digest();
        if let Some(bodies) = self.log.read_bodies(&digest).await {
            return Some(bodies);
        }
        let wait_for_arrival = async {
            loop {
                self.context.sleep(ARRIVAL_POLL_INTERVAL).await;
                if let Some(bodies) = self.log.find_cached_bodies(&digest) {
                    return bodies;
                }
            }
        };
        tokio::select! {
            biased;
            bodies = wait_for_arrival => Some(bodies),
            bodies = self.download_bodies(header, digest) => bodies,
        }
    }

    async fn download_bodies(&self, header: &BatchHeader, digest: Digest) -> Option<Vec<u8>> {
        let lacks_bandwidth = self.lacks_bandwidth();
        let hedge_delay = if lacks_bandwidth { SLOW_LINK_HEDGE_DELAY } else { HEDGE_DELAY };
        if lacks_bandwidth {
            self.context.sleep(hedge_delay).await;
        }
        metrics::counter!("septet_worker_remote_fetches_total").increment(1);
        let request =
            EncodedRequest::new(&WorkerRequest::GetBodies(digest)).ok()?.with_priority(self.select_fetch_priority());
        let accept_response = |response| match response {
            WorkerResponse::Bodies(bodies) if header.verify_bodies(&bodies) => Some(bodies),
            _ => None,
        };
        let (digest, request) = (&digest, &request);
        let call_bank = move |bank: BankId, progress: TransferProgress| async move {
            let (workers, request) = (&self.workers[bank.to_index()], request.report_to(progress));
            workers.call_any_worker(digest, &request, hedge_delay, accept_response).await
        };
        let (sources, start_delay) = (list_sources(header, self.config.bank), || self.context.sleep(hedge_delay));
        find_first_success_with_retries(sources, call_bank, start_delay, Some(RETRY_TICK_COUNT)).await
    }

    /// Returns the priority with which this worker downloads bodies.
    fn select_fetch_priority(&self) -> Priority {
        let is_current = self.ledger.get_current_view().is_some_and(|view| !view.is_lagging);
        if is_current { Priority::Normal } else { Priority::CatchUp }
    }
}
