//! Verification, storage and acknowledgement of another bank's batch.

use std::sync::Arc;

use futures::future::OptionFuture;
use metrics::counter;
use septet_crypto::{BankId, Digest, Signature};
use septet_ledger::batch::{Batch, BatchError, BatchHeader, BatchKind, MAX_BATCH_CLOCK_SKEW_MS};
use septet_link::{Environment, run_blocking};
use septet_messages::worker::{PackedBatch, WorkerResponse};
use septet_proof::ProofHints;

use super::{
    Worker,
    credit::{Account, Reservation, Ticket},
    ledger_view::LedgerView,
    peer_payments::PeerBatch,
    proof_keys::{ProofItem, ProofKeys},
};

/// Either the clock or the ledger may vouch for the time, so that neither a slow clock nor a lagging validator alone
/// makes a worker refuse batches.
fn is_timely(header: &BatchHeader, view: &LedgerView, now_ms: u64) -> bool {
    let latest_time_ms = view.clamp_time_ms(now_ms).max(view.estimate_time_ms(now_ms));
    header.created_at_ms <= latest_time_ms + MAX_BATCH_CLOCK_SKEW_MS
        && view.get_checkpoint().time_ms <= header.get_expiry_ms()
}

impl<E: Environment> Worker<E> {
    /// Returns `None` if the batch cannot be taken now, or needs no acknowledgement any more.
    pub(super) async fn receive_batch(&self, batch: PackedBatch) -> Option<WorkerResponse> {
        let (header, now_ms, view) = (batch.header, self.get_time_ms(), self.ledger.get_last_view()?);
        if !is_timely(&header, &view, now_ms) {
            counter!("septet_worker_refused_batches_total", "cause" => "time").increment(1);
            return None;
        }
        let digest = header.compute_digest();
        let (batch, hints) = batch.unpack();
        let batch = Arc::new(batch);
        let account = Account::Origin(header.origin, header.kind);
        let reservation = self.credits.lock().reserve_credit(digest, &batch, account, now_ms);
        let result = match reservation {
            Reservation::Granted(ticket) => match batch.verify_authenticity(self.config.get_committee()) {
                Ok(()) => self.acknowledge_batch(digest, &batch, hints, ticket, header.origin, &view).await?,
                Err(error) => {
                    self.record_invalid_batch(&batch, &error).await;
                    Err(error)
                }
            },
            Reservation::Held(acknowledgement) => match batch.verify_content() {
                Ok(()) => Ok(acknowledgement.await.ok()?),
                Err(error) => Err(error),
            },
            Reservation::Suspended => {
                counter!("septet_worker_refused_batches_total", "cause" => "suspension").increment(1);
                return Some(WorkerResponse::Suspended);
            }
            Reservation::Refused => {
                counter!("septet_worker_refused_batches_total", "cause" => "credit").increment(1);
                return None;
            }
        };
        Some(result.map_or_else(WorkerResponse::InvalidBatch, WorkerResponse::Acknowledged))
    }

    /// Verifies, stores and acknowledges an authentic batch in the verifier's queue of `sender`.
    ///
    /// Returns `None` if the batch is released first, or if this worker cannot verify or store it.
    pub(super) async fn acknowledge_batch(
        &self,
        digest: Digest,
        batch: &Arc<Batch>,
        hints: Vec<ProofHints>,
        Ticket { release, acknowledgement }: Ticket,
        sender: BankId,
        view: &LedgerView,
    ) -> Option<Result<Signature, BatchError>> {
        let peer_batch = PeerBatch { arrival_ms: self.get_time_ms(), release: release.clone() };
        let result = tokio::select! {
            biased;
            _ = release => return None,
            result = self.verify_and_store(digest, batch, hints, peer_batch, sender, &view.keys) => result,
        };
        if result == Some(Ok(())) {
            self.queue_acknowledgement(digest, batch.clone());
            let signature = acknowledgement.await.ok()?;
            // The validators' copies are written first, because votes wait for them.
            commonware_runtime::reschedule().await;
            return Some(Ok(signature));
        }
        self.credits.lock().release_credit(&digest);
        let error = result?.err()?;
        self.record_invalid_batch(batch, &error).await;
        Some(Err(error))
    }

    /// The write overlaps the verification. Returns `None` if this worker lacks a key or the batch has become stale.
    async fn verify_and_store(
        &self,
        digest: Digest,
        batch: &Arc<Batch>,
        hints: Vec<ProofHints>,
        peer_batch: PeerBatch,
        sender: BankId,
        keys: &Arc<ProofKeys>,
    ) -> Option<Result<(), BatchError>> {
        let operations = match batch.header.kind {
            BatchKind::Payments => batch.decode_operations(),
            BatchKind::Control => {
                let batch = batch.clone();
                run_blocking(&self.context, move || batch.decode_operations()).await
            }
        };
        let operations = match operations {
            Ok(operations) => operations,
            Err(error) => return Some(Err(error)),
        };
        let mut items = keys.create_items(&operations, &batch.proofs)?;
        items.iter_mut().zip(hints).for_each(|(item, hints)| item.hints = hints);
        self.peer_payments.lock().record_batch(peer_batch, items.iter().map(ProofItem::get_body_hash));
        // The verifier starts the write, so that the batches of one call share a sync.
        let sync = self.log.queue_batch(digest, batch.clone());
        let replication = self.start_replication(batch);
        if items.is_empty() {
            self.log.start_write();
        }
        // A vote waits for a batch that a leader relays.
        let is_from_origin = sender == batch.header.origin;
        let staleness = OptionFuture::from(is_from_origin.then(|| self.wait_until_rejected(operations.iter())));
        let verify_and_sync = async {
            if !self.verifier.verify_batch(digest, sender, keys.clone(), items).await.ok()? {
                return Some(Err(BatchError::InvalidProof));
            }
            replication.await;
            sync.await.ok().map(Ok)
        };
        tokio::select! {
            biased;
            result = verify_and_sync => result,
            Some(()) = staleness => None,
        }
    }

    async fn record_invalid_batch(&self, batch: &Batch, error: &BatchError) {
        let origin = batch.header.origin;
        counter!("septet_worker_invalid_batches_total", "origin" => origin.to_string()).increment(1);
        if !self.credits.lock().suspend_origin(origin, self.get_time_ms()) {
            return;
        }
        tracing::error!(%origin, digest = %batch.header.compute_digest(), %error, "a bank sent an invalid batch");
        let is_authentic = !matches!(error, BatchError::InvalidSignature | BatchError::WrongContent);
        if is_authentic && let Err(error) = self.evidence.write_batch(batch).await {
            tracing::error!(%origin, %error, "cannot store the invalid batch as evidence");
        }
    }
}
