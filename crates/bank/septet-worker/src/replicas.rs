//! Keeps a second copy of each batch at another worker of the same bank.
//!
//! A digest selects the same worker index at every bank, so without replicas one index would hold all copies.

use std::{sync::Arc, time::Duration};

use futures::FutureExt as _;
use septet_ledger::batch::Batch;
use septet_link::{EncodedRequest, Environment};
use septet_messages::worker::{WorkerRequest, WorkerResponse};

use super::Worker;

/// The longest time that an acknowledgement waits for a replica.
const REPLICA_TIMEOUT: Duration = Duration::from_millis(100);
/// A disk counts as blocked while one write has taken this long.
const BLOCKED_WRITE_MS: u64 = 1_000;

impl<E: Environment> Worker<E> {
    /// Starts to send `batch` to the next connected worker. The future completes when that worker has synced it or is late.
    pub(super) fn start_replication(&self, batch: &Batch) -> impl Future<Output = ()> + use<E> {
        let (earlier, later) =
            self.workers[self.config.bank.to_index()].get_clients().split_at(self.config.worker_index);
        let sibling =
            later.iter().skip(1).chain(earlier).find_map(|client| Some((client, client.get_response_delay()?)));
        let call = sibling.and_then(|(client, response_delay)| {
            let Batch { header, signature, .. } = *batch;
            let replica = Batch { header, signature, bodies: batch.bodies.clone(), proofs: Vec::new() };
            let request = EncodedRequest::new(&WorkerRequest::StoreReplica(Box::new(replica))).ok()?;
            let client = client.clone();
            let send_replica = move |_| async move { drop(client.call_encoded(request, REPLICA_TIMEOUT).await) };
            let task = self.context.child("replica").spawn(send_replica);
            (response_delay < REPLICA_TIMEOUT).then_some(task)
        });
        futures::future::OptionFuture::from(call).map(drop)
    }

    pub(super) async fn store_replica(&self, batch: Batch) -> Option<WorkerResponse> {
        self.log.append_batch(batch.header.compute_digest(), Arc::new(batch)).await.ok()?;
        Some(WorkerResponse::ReplicaStored)
    }

    /// Returns whether this worker refuses batches, so that their senders use another worker of its bank.
    pub(super) fn must_fail_over(&self) -> bool {
        self.count_own_workers() > 1 && self.log.get_pending_write_ms() >= BLOCKED_WRITE_MS
    }
}
