//! The path of an own batch: five acknowledgements, a certificate for validators that missed them, and the result.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_crypto::{BankId, Digest, QUORUM, Signature};
use septet_ledger::batch::{BATCH_LIFETIME_MS, Batch, BatchBuilder, BatchCertificate, BatchHeader};
use septet_link::{EncodedRequest, Environment, run_with_timeout};
use septet_messages::worker::{PackedBatch, WorkerProtocol, WorkerRequest, WorkerResponse, select_worker_index};
use septet_proof::ProofHints;

use super::{
    Worker, WorkerConfig,
    credit::{Account, Reservation},
    health::BatchAnswer,
    results::BatchResult,
};

const BATCH_LIFETIME: Duration = Duration::from_millis(BATCH_LIFETIME_MS);
const MAX_BACKDATING_MS: usize = 256;
/// A second worker repeats the verification, so this exceeds the latency under overload.
const BATCH_HEDGE_DELAY: Duration = Duration::from_secs(3);
const BATCH_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A batch that is not executed this long after its fifth acknowledgement is sent to the validators as a certificate.
const FIRST_CERTIFICATE_DELAY: Duration = Duration::from_millis(250);
/// The same while the links are full, which slows consensus too.
const SLOW_LINK_CERTIFICATE_DELAY: Duration = Duration::from_secs(1);
const CERTIFICATE_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The delay between repeats doubles up to this, so that they do not add to the load that has delayed the batch.
const MAX_CERTIFICATE_RETRY_DELAY: Duration = Duration::from_secs(4);

impl<E: Environment> Worker<E> {
    /// Seals and disseminates a batch. Returns `None` if it expires or its result is missed, so its outcome is unknown.
    ///
    /// `on_acknowledged` is called when the batch has its certificate.
    pub(super) async fn commit_batch(
        &self,
        builder: BatchBuilder,
        hints: Vec<ProofHints>,
        on_acknowledged: impl FnOnce(),
    ) -> Option<BatchResult> {
        let batch = self.seal_batch(builder, self.ledger.get_last_view()?.estimate_time_ms(self.get_time_ms()));
        let digest = batch.header.compute_digest();
        self.metrics.sealed_batches.increment(1);
        let result = tokio::select! {
            biased;
            result = self.ledger.subscribe_to_batch(digest, batch.header.get_expiry_ms()) => result.ok(),
            None = self.disseminate_batch(digest, batch, hints, on_acknowledged) => None,
            () = self.context.sleep(BATCH_LIFETIME) => None,
        };
        self.ledger.unsubscribe_from_batch(&digest);
        // During a stall, no checkpoint would release an expired batch.
        self.credits.lock().release_credit(&digest);
        if let Some(result) = &result {
            self.peer_payments.lock().record_own_batch(result.list_committed_hashes());
        }
        result
    }

    /// Backdates the batch by a few milliseconds until its digest selects this worker, where the validator looks first.
    fn seal_batch(&self, builder: BatchBuilder, time_ms: u64) -> Batch {
        let WorkerConfig { bank, worker_index, signing_key, .. } = &self.config;
        let genesis = self.config.get_genesis();
        let worker_count = self.count_own_workers();
        let mut batch = builder.seal(&genesis.get_ledger_id(), *bank, time_ms, signing_key);
        let mut headers = (0..=time_ms)
            .rev()
            .take(MAX_BACKDATING_MS)
            .map(|created_at_ms| BatchHeader { created_at_ms, ..batch.header });
        let header =
            headers.find(|header| select_worker_index(&header.compute_digest(), worker_count) == *worker_index);
        if let Some(header) = header.filter(|header| *header != batch.header) {
            (batch.header, batch.signature) = (header, header.sign_as_origin(&genesis.get_ledger_id(), signing_key));
        }
        batch
    }

    /// Stores the batch, sends it to all banks, and repeats its certificate for as long as it is polled.
    async fn disseminate_batch(
        &self,
        digest: Digest,
        batch: Batch,
        hints: Vec<ProofHints>,
        on_acknowledged: impl FnOnce(),
    ) -> Option<Infallible> {
        let header = batch.header;
        let request =
            EncodedRequest::new(&WorkerRequest::StoreBatch(Box::new(PackedBatch::pack(&batch, hints)))).ok()?;
        let batch = Arc::new(batch);

        let request_acknowledgement = async |bank| {
            let signature = if bank == header.origin {
                self.store_own_batch(digest, &batch).await?
            } else {
                self.send_batch(bank, &digest, &request).await
            };
            Some((bank, signature))
        };
        let calls: FuturesUnordered<_> = BankId::ALL.into_iter().map(request_acknowledgement).collect();
        let mut responses = calls.filter_map(std::future::ready).chain(futures::stream::pending());
        let mut unverified: Vec<_> = responses.by_ref().take(QUORUM).collect().await;
        on_acknowledged();
        let delay = self.context.sleep(if self.lacks_bandwidth() {
            SLOW_LINK_CERTIFICATE_DELAY
        } else {
            FIRST_CERTIFICATE_DELAY
        });
        // The validators get the acknowledgements directly, so most batches are executed before this ends.
        unverified.extend(responses.by_ref().take_until(delay).collect::<Vec<_>>().await);
        let is_valid = |(bank, signature): &_| {
            std::future::ready(header.verify_acknowledgement(self.config.get_committee(), *bank, signature))
        };
        let valid = futures::stream::iter(unverified).chain(responses.by_ref()).filter(is_valid).take(QUORUM);
        let certificate =
            BatchCertificate { header, acknowledgements: valid.collect::<Vec<_>>().await.into_iter().collect() };
        // The remaining banks still receive the batch, which saves them a fetch before execution.
        Some(futures::future::join(self.send_certificate(certificate), responses.count()).await.0)
    }

    /// Returns the own acknowledgement once the batch is synced. Five other banks can certify it without that.
    async fn store_own_batch(&self, digest: Digest, batch: &Arc<Batch>) -> Option<Signature> {
        let reservation = self.credits.lock().reserve_credit(digest, batch, Account::Own, self.get_time_ms());
        let acknowledgement = match reservation {
            Reservation::Granted(ticket) => {
                let replication = self.start_replication(batch);
                self.log.append_batch(digest, batch.clone()).await.ok()?;
                replication.await;
                self.queue_acknowledgement(digest, batch.clone());
                ticket.acknowledgement
            }
            Reservation::Held(acknowledgement) => acknowledgement,
            Reservation::Refused | Reservation::Suspended => return None,
        };
        acknowledgement.await.ok()
    }

    async fn send_batch(&self, bank: BankId, digest: &Digest, request: &EncodedRequest<WorkerProtocol>) -> Signature {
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
            let signature = workers.call_any_worker(digest, request, BATCH_HEDGE_DELAY, accept_response).await;
            let failure = if is_refused.load(Ordering::Relaxed) { BatchAnswer::Refused } else { BatchAnswer::Failed };
            self.peer_health.record_answer(
                bank,
                signature.map_or(failure, |_| BatchAnswer::Acknowledged),
                self.get_time_ms(),
            );
            match signature {
                Some(signature) => return signature,
                None => _ = wait_for_retry().await,
            }
        }
    }

    /// Validators keep certificates in memory only, so the origin repeats them.
    async fn send_certificate(&self, certificate: BatchCertificate) -> Infallible {
        let mut delay = CERTIFICATE_RETRY_DELAY;
        loop {
            for validator in &self.validators {
                let _ = validator.submit_batches(vec![certificate.clone()]);
            }
            self.context.sleep(delay).await;
            delay = MAX_CERTIFICATE_RETRY_DELAY.min(2 * delay);
        }
    }
}
