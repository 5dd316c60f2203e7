//! The path of an own batch: five acknowledgements, a certificate to every validator, and the result.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_crypto::{BankId, Digest, Signature};
use septet_ledger::{
    BankSignatures,
    batch::{BATCH_LIFETIME_MS, Batch, BatchBuilder, BatchCertificate, BatchHeader},
};
use septet_link::{EncodedRequest, Environment, run_with_timeout};
use septet_messages::worker::{WorkerProtocol, WorkerRequest, WorkerResponse, select_worker_index};

use super::{Worker, WorkerConfig, health::BatchAnswer, results::BatchResult};

const BATCH_LIFETIME: Duration = Duration::from_millis(BATCH_LIFETIME_MS);
const MAX_BACKDATING_MS: usize = 256;
const BATCH_RETRY_DELAY: Duration = Duration::from_millis(250);
const CERTIFICATE_RETRY_DELAY: Duration = Duration::from_millis(500);

impl<E: Environment> Worker<E> {
    /// Seals and disseminates a batch. Returns `None` if it expires or its result is missed, so its outcome is unknown.
    ///
    /// `on_acknowledged` is called when the batch has its certificate.
    pub(super) async fn commit_batch(
        &self,
        builder: BatchBuilder,
        on_acknowledged: impl FnOnce(),
    ) -> Option<BatchResult> {
        let batch = self.seal_batch(builder, self.ledger.get_last_view()?.estimate_time_ms(self.get_time_ms()));
        let digest = batch.header.compute_digest();
        self.metrics.sealed_batches.increment(1);
        let result = tokio::select! {
            biased;
            result = self.ledger.subscribe_to_batch(digest, batch.header.get_expiry_ms()) => result.ok(),
            None = self.disseminate_batch(digest, batch, on_acknowledged) => None,
            () = self.context.sleep(BATCH_LIFETIME) => None,
        };
        self.ledger.unsubscribe_from_batch(&digest);
        result
    }

    /// Backdates the batch by a few milliseconds until its digest selects this worker, where the validator looks first.
    fn seal_batch(&self, builder: BatchBuilder, time_ms: u64) -> Batch {
        let WorkerConfig { genesis, bank, worker_index, signing_key, .. } = &self.config;
        let worker_count = self.count_own_workers();
        let mut batch = builder.seal(&genesis.get_ledger_id(), *bank, time_ms, signing_key);
        let mut headers = (0..=time_ms)
            .rev()
            .take(MAX_BACKDATING_MS)
            .map(|created_at_ms| BatchHeader { created_at_ms, ..batch.header });
        let header =
            headers.find(|header| select_worker_index(&header.compute_digest(), worker_count) == *worker_index);
        if let Some(header) = header.filter(|header| *header != batch.header) {
            (batch.header, batch.signature) =
                (header, header.sign_acknowledgement(&genesis.get_ledger_id(), signing_key));
        }
        batch
    }

    /// Ends only if the batch cannot be stored.
    async fn disseminate_batch(
        &self,
        digest: Digest,
        batch: Batch,
        on_acknowledged: impl FnOnce(),
    ) -> Option<Infallible> {
        let header = batch.header;
        let mut acknowledgements = BankSignatures::from_iter([(header.origin, batch.signature)]);
        let request = EncodedRequest::new(&WorkerRequest::StoreBatch(Box::new(batch.clone()))).ok()?;
        let sync = self.log.append_batch(digest, Arc::new(batch));
        let peers = BankId::ALL.into_iter().filter(|bank| *bank != header.origin);
        let mut calls: FuturesUnordered<_> = peers.map(|bank| self.send_batch(bank, &digest, &request)).collect();
        while !acknowledgements.has_quorum() {
            let (bank, signature) = calls.next().await?;
            if header.verify_acknowledgement(&self.config.genesis, bank, &signature) {
                acknowledgements.0.insert(bank, signature);
            }
        }
        // The own signature counts as an acknowledgement only once the own copy is durable.
        sync.await.ok()?;
        on_acknowledged();
        let certificate = BatchCertificate { header, acknowledgements };
        // The remaining banks still receive the batch, which saves them a fetch before execution.
        Some(futures::future::join(self.send_certificate(certificate), calls.count()).await.0)
    }

    /// A slow worker is not hedged, since a second one would repeat its verification.
    async fn send_batch(
        &self,
        bank: BankId,
        digest: &Digest,
        request: &EncodedRequest<WorkerProtocol>,
    ) -> (BankId, Signature) {
        let is_refused = AtomicBool::default();
        let accept_response = |response| {
            // Any other failure concerns this batch alone.
            is_refused.fetch_and(response == WorkerResponse::Suspended, Ordering::Relaxed);
            if let WorkerResponse::Acknowledged(signature) = response { Some(signature) } else { None }
        };
        let wait_for_retry =
            || run_with_timeout(&self.context, BATCH_RETRY_DELAY, self.peer_health.wait_for_recovery(bank));
        // The batches that wait for this bank are older, so this one must not overtake them.
        if self.peer_health.is_awaited(bank, self.get_time_ms()) {
            wait_for_retry().await;
        }
        loop {
            let workers = &self.workers[bank.to_index()];
            is_refused.store(!workers.get_clients().is_empty(), Ordering::Relaxed);
            let signature = workers.call_any_worker(digest, request, BATCH_LIFETIME, accept_response).await;
            let failure = if is_refused.load(Ordering::Relaxed) { BatchAnswer::Refused } else { BatchAnswer::Failed };
            self.peer_health.record_answer(
                bank,
                signature.map_or(failure, |_| BatchAnswer::Acknowledged),
                self.get_time_ms(),
            );
            match signature {
                Some(signature) => return (bank, signature),
                None => _ = wait_for_retry().await,
            }
        }
    }

    /// Validators keep certificates in memory only, so the origin repeats them.
    async fn send_certificate(&self, certificate: BatchCertificate) -> Infallible {
        loop {
            for validator in &self.validators {
                let _ = validator.submit_batches(vec![certificate.clone()]);
            }
            self.context.sleep(CERTIFICATE_RETRY_DELAY).await;
        }
    }
}
