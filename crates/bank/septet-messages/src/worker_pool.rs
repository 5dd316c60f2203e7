//! A client of all workers of one bank.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt as _, future::BoxFuture};
use septet_crypto::{BankId, Digest, PublicKey, Signature, SigningKey};
use septet_ledger::{
    CommitCertificate, Operation, Rejection,
    batch::{BatchHeader, MAX_BATCH_BYTES},
};

use super::worker::{PackedBodies, WorkerProtocol, WorkerRequest, WorkerResponse};
use septet_link::{Client, EncodedRequest, Environment, PeerAddress, Priority, find_first_success};

/// Exceeds the time for which a worker holds any request. The link detects a dead worker much sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A second worker must first fetch the batch itself, so a short delay would multiply the traffic of a busy link.
const FETCH_HEDGE_DELAY: Duration = Duration::from_secs(3);
const SUBMIT_HEDGE_DELAY: Duration = Duration::from_secs(1);
const SUBMIT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The reason why an operation has no certificate.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// Execution rejected the operation.
    #[error("the ledger rejected the operation: {0}")]
    Rejected(Rejection),
    /// There was no result in time. The operation may still commit, and submitting it again is safe.
    #[error("no result within {0:?}: this bank's workers or validator, or a quorum of banks, are unavailable")]
    Timeout(Duration),
    /// The operation does not fit in a control batch.
    #[error("the operation is a payment or exceeds {MAX_BATCH_BYTES} bytes")]
    Unsupported,
}

/// Returns the worker that a bank's peers try first for the batch with `digest`.
pub fn select_worker_index(digest: &Digest, worker_count: usize) -> usize {
    usize::from(u16::from_le_bytes([digest.0[0], digest.0[1]])) % worker_count.max(1)
}

/// Connections to the workers of one bank, with failover among them. Clones share the connections.
#[derive(Clone)]
pub struct WorkerPool {
    clients: Arc<[Client<WorkerProtocol>]>,
    /// The runtime's timer, type-erased so that `WorkerPool` has no runtime parameter.
    sleep: Arc<dyn Fn(Duration) -> BoxFuture<'static, ()> + Send + Sync>,
}

impl WorkerPool {
    /// Starts connecting to the workers at `addresses`, which share `worker_key`, in tasks of `context`.
    pub fn new<E: Environment>(
        context: E,
        signing_key: SigningKey,
        addresses: &[PeerAddress],
        worker_key: PublicKey,
    ) -> Self {
        let connect = |&address| Client::new(context.child("worker"), signing_key.clone(), address, worker_key);
        let clients = addresses.iter().map(connect).collect();
        Self { clients, sleep: Arc::new(move |duration| context.sleep(duration).boxed()) }
    }

    /// Returns the connections by worker index.
    pub fn get_clients(&self) -> &[Client<WorkerProtocol>] {
        &self.clients
    }

    /// Returns the first response that `accept_response` converts, or `None` if no worker gives one.
    ///
    /// `digest` selects the first worker. The next is called when a call fails or makes no progress for `hedge_delay`.
    pub async fn call_any_worker<T>(
        &self,
        digest: &Digest,
        request: &EncodedRequest<WorkerProtocol>,
        hedge_delay: Duration,
        accept_response: impl Fn(WorkerResponse) -> Option<T>,
    ) -> Option<T> {
        let first_index = select_worker_index(digest, self.clients.len());
        let accept_response = &accept_response;
        let call_worker = move |index: usize, progress| async move {
            accept_response(self.clients[index].call_encoded(request.report_to(progress), CALL_TIMEOUT).await.ok()?)
        };
        let indexes = (first_index..self.clients.len()).chain(0..first_index);
        find_first_success(indexes, call_worker, || (self.sleep)(hedge_delay)).await
    }

    /// Returns whether batches of payments wait because the link to a worker is too slow, or `None` if none is connected.
    pub fn has_backlog(&self) -> Option<bool> {
        let connected_clients = self.clients.iter().filter(|client| client.is_connected());
        connected_clients.map(|client| client.has_backlog(Priority::Normal)).max()
    }

    /// Returns the bodies of each batch of `headers` from the caller's own bank, whose worker checks their digests.
    ///
    /// `digest` selects the first worker. The bodies must fit in one message together.
    pub async fn fetch_bodies(&self, digest: &Digest, headers: &[BatchHeader]) -> Option<Vec<PackedBodies>> {
        let request = EncodedRequest::new(&WorkerRequest::FetchBodies(headers.to_vec())).ok()?;
        let accept_response = |response| match response {
            WorkerResponse::BodiesList(bodies) if bodies.len() == headers.len() => Some(bodies),
            _ => None,
        };
        self.call_any_worker(digest, &request, FETCH_HEDGE_DELAY, accept_response).await
    }

    /// Returns those of `digests` that no worker of any bank stores, or `None` if a worker that may have one is silent.
    pub async fn list_lost_batches(&self, digests: &[Digest]) -> Option<Vec<Digest>> {
        let request = EncodedRequest::new(&WorkerRequest::ListLostBatches(digests.to_vec())).ok()?;
        let accept_response = |response| match response {
            WorkerResponse::MissingBatches(lost_digests) => Some(lost_digests),
            _ => None,
        };
        self.call_any_worker(digests.first()?, &request, FETCH_HEDGE_DELAY, accept_response).await
    }

    /// Has the caller's own bank verify and store a batch that the leader `source` has listed, and returns its
    /// acknowledgement. The caller must have checked the header's time, and sets the timeout.
    pub async fn acknowledge_batch(&self, header: &BatchHeader, source: BankId) -> Option<Signature> {
        let request = EncodedRequest::new(&WorkerRequest::AcknowledgeBatch { header: *header, source }).ok()?;
        let accept_response = |response| match response {
            WorkerResponse::Acknowledged(signature) => Some(signature),
            _ => None,
        };
        self.call_any_worker(&header.compute_digest(), &request, FETCH_HEDGE_DELAY, accept_response).await
    }

    /// Commits `operation` through the caller's own bank, retrying for at most `timeout`.
    ///
    /// An operation applies at most once. If it was first committed with other signatures, such as another set of
    /// approvals or another bank's evidence, the certificate's operation hash is that of the committed version.
    pub async fn submit_operation(
        &self,
        operation: Operation,
        timeout: Duration,
    ) -> Result<CommitCertificate, SubmitError> {
        let digest = operation.compute_hash();
        let request = WorkerRequest::SubmitOperation(Box::new(operation));
        let request = EncodedRequest::new(&request).map_err(|_| SubmitError::Unsupported)?;
        let accept_response = |response| match response {
            WorkerResponse::Committed(certificate) => Some(Ok(*certificate)),
            WorkerResponse::Rejected(rejection) => Some(Err(SubmitError::Rejected(rejection))),
            WorkerResponse::InvalidBatch(_) => Some(Err(SubmitError::Unsupported)),
            _ => None,
        };
        let attempts = async {
            loop {
                if let Some(result) = self.call_any_worker(&digest, &request, SUBMIT_HEDGE_DELAY, accept_response).await
                {
                    return result;
                }
                (self.sleep)(SUBMIT_RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            result = attempts => result,
            () = (self.sleep)(timeout) => Err(SubmitError::Timeout(timeout)),
        }
    }
}
