//! Batches that a leader has listed before they had five acknowledgements.
//!
//! The own validator votes for such a block only once this bank has verified and stored the batch. Its origin may have
//! withheld it, or have had itself suspended here. So the batch comes from the leader's bank and counts against that
//! bank's credit, and no origin can make an honest leader's block fail.

use std::{sync::Arc, time::Duration};

use septet_crypto::{BankId, Digest, Signature};
use septet_ledger::batch::{Batch, BatchHeader};
use septet_link::{EncodedRequest, Environment};
use septet_messages::worker::{WorkerRequest, WorkerResponse};

use super::{
    Worker,
    credit::{Account, Reservation},
};

/// Only one worker of the leader's bank holds the batch, and the others say so at once.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

impl<E: Environment> Worker<E> {
    /// Returns this bank's acknowledgement of the batch with `header`, which `leader` has listed in a block.
    pub(super) async fn acknowledge_proposed_batch(&self, header: &BatchHeader, leader: BankId) -> Option<Signature> {
        let digest = header.compute_digest();
        if let Some(signature) = self.wait_for_held_batch(&digest, leader).await {
            return Some(signature);
        }
        if self.credits.lock().is_executed(&digest) {
            return None;
        }
        let batch = Arc::new(self.fetch_batch(&digest, header, leader).await?);
        let view = self.ledger.get_last_view()?;
        // The origin's own copy can arrive meanwhile, and be cancelled by its suspension. That happens at most once.
        for _ in 0..2 {
            let reservation =
                self.credits.lock().reserve_credit(digest, &batch, Account::Leader(leader), self.get_time_ms());
            match reservation {
                Reservation::Granted(ticket) => {
                    return self.acknowledge_batch(digest, &batch, Vec::new(), ticket, leader, &view).await?.ok();
                }
                Reservation::Held(_) => {}
                Reservation::Refused | Reservation::Suspended => return None,
            }
            if let Some(signature) = self.wait_for_held_batch(&digest, leader).await {
                return Some(signature);
            }
        }
        None
    }

    /// Returns `None` if the batch is not held, or is released before its acknowledgement.
    async fn wait_for_held_batch(&self, digest: &Digest, leader: BankId) -> Option<Signature> {
        let acknowledgement = self.credits.lock().find_acknowledgement(digest)?;
        self.verifier.move_batch(digest, leader);
        acknowledgement.await.ok()
    }

    /// Accepts only what the origin signed, so that a leader can neither frame it nor list a batch in its name.
    async fn fetch_batch(&self, digest: &Digest, header: &BatchHeader, source: BankId) -> Option<Batch> {
        metrics::counter!("septet_worker_relayed_batches_total").increment(1);
        let request = EncodedRequest::new(&WorkerRequest::GetBatch(*digest)).ok()?;
        let is_authentic =
            |batch: &Batch| batch.header == *header && batch.verify_authenticity(self.config.get_committee()).is_ok();
        let accept_response = |response| match response {
            WorkerResponse::Batch(batch) if is_authentic(&batch) => Some(*batch),
            _ => None,
        };
        self.workers[source.to_index()].call_any_worker(digest, &request, HEDGE_DELAY, accept_response).await
    }

    /// Returns an acknowledged batch with its proofs to a worker of `bank`, until it is executed or expires.
    pub(super) async fn serve_batch(&self, bank: BankId, digest: &Digest) -> Option<Box<Batch>> {
        let read = async { self.credits.lock().find_acknowledged_batch(digest).map(Arc::unwrap_or_clone).ok_or(()) };
        self.read_limits[bank.to_index()].run_read(&self.context, read).await.ok().map(Box::new)
    }
}
