//! Retrieval of certified batches, for the own validator and for other workers.

use std::time::Duration;

use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_ledger::batch::BatchHeader;
use septet_link::{EncodedRequest, Environment, ReadLimiter, find_first_success};
use septet_messages::worker::{PackedBodies, WorkerPool, WorkerRequest, WorkerResponse};

use super::Worker;

/// A bank that withholds a batch delays its retrieval by this much.
const HEDGE_DELAY: Duration = Duration::from_millis(50);
/// A bank that has failed is asked again after this time, even while another one is silent.
const RETRY_DELAY: Duration = Duration::from_millis(500);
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
        metrics::counter!("septet_worker_remote_fetches_total").increment(1);
        let request = EncodedRequest::new(&WorkerRequest::GetBodies(digest)).ok()?;
        let accept_response = |response| match response {
            WorkerResponse::Bodies(bodies) if header.verify_bodies(&bodies) => Some(bodies),
            _ => None,
        };
        // A slow download must not be started a second time.
        let locks = [const { tokio::sync::Mutex::const_new(()) }; BANK_COUNT];
        let (digest, request, locks) = (&digest, &request, &locks);
        let call_bank = move |bank: BankId| async move {
            let _guard = locks[bank.to_index()].lock().await;
            self.workers[bank.to_index()].call_any_worker(digest, request, HEDGE_DELAY, accept_response).await
        };
        let retry_bank = move |bank| {
            Box::pin(async move {
                loop {
                    self.context.sleep(RETRY_DELAY).await;
                    if let Some(bodies) = call_bank(bank).await {
                        return bodies;
                    }
                }
            })
        };
        let attempts = list_sources(header, self.config.bank).map(call_bank).collect();
        tokio::select! {
            biased;
            bodies = find_first_success(attempts, || self.context.sleep(HEDGE_DELAY)) => bodies,
            (bodies, ..) = futures::future::select_all(BankId::ALL.map(retry_bank)) => Some(bodies),
        }
    }
}
