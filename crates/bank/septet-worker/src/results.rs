//! Follows the certified results of the own validator.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use septet_api::encode_response;
use septet_crypto::{Digest, FreezeRoot};
use septet_ledger::{
    CertifiedCheckpoint, CommitCertificate, Height, LedgerEntry, Operation, Sequence,
    execution::Outcome,
    merkle_range::RangePaths,
    view::{
        CheckPayments, CommittedMonths, GetMonthSchedule, GetStatus, LedgerStatus, PaymentCheck, PaymentProbe,
        ProvingParameters,
    },
};
use septet_link::{Environment, Watched, run_blocking};
use septet_messages::validator::{CertifiedResults, ExecutedBatch, ValidatorError};
use tokio::sync::oneshot;

use super::{Worker, ledger_view::LedgerView, proof_keys::ProofKeys, queries::QUERY_TIMEOUT};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Earlier parameters serve wallets whose checkpoint is a moment old. Each dealing of a key changes them.
const RETAINED_PARAMETER_COUNT: usize = 16;
/// A batch that has waited this long for its verification is part of a backlog. Younger ones complete despite a freeze,
/// because a leader may have listed them.
const MIN_ABANDONED_BATCH_AGE: Duration = Duration::from_millis(150);

/// What execution did with a batch.
pub struct BatchResult {
    /// One outcome per operation.
    pub outcomes: Vec<Outcome>,
    checkpoint: CertifiedCheckpoint,
    entries: Vec<LedgerEntry>,
    /// `None` if there are no entries.
    paths: Option<RangePaths>,
}

impl BatchResult {
    fn new(ExecutedBatch { outcomes, entries, boundary, .. }: ExecutedBatch, checkpoint: CertifiedCheckpoint) -> Self {
        let paths = entries.first().and_then(|first| {
            let leaf_hashes = entries.iter().map(LedgerEntry::compute_hash).collect();
            RangePaths::new(first.sequence.0, leaf_hashes, checkpoint.checkpoint.entry_count, &boundary)
        });
        let paths = paths.filter(|paths| paths.get_root() == checkpoint.checkpoint.ledger_root);
        Self { outcomes, checkpoint, entries, paths }
    }

    /// Lists the hashes of the operations that the batch added to the ledger.
    pub fn list_committed_hashes(&self) -> impl ExactSizeIterator<Item = Digest> {
        self.entries.iter().map(|entry| entry.operation_hash)
    }

    /// Returns the certificate of an operation that the batch added to the ledger at `sequence`.
    pub fn build_certificate(&self, sequence: Sequence) -> Option<CommitCertificate> {
        let entry = *self.entries.get(sequence.0.checked_sub(self.entries.first()?.sequence.0)? as usize)?;
        let path = self.paths.as_ref()?.build_path(sequence.0)?;
        Some(CommitCertificate { entry, path, certified_checkpoint: self.checkpoint.clone() })
    }
}

#[derive(Default)]
pub struct LedgerFollower {
    view: Watched<Option<Arc<LedgerView>>>,
    /// The view's `previous_freeze_root`. Its waiters do not wake at every checkpoint.
    replaced_freeze_root: Watched<Option<FreezeRoot>>,
    /// Whether the validator is reachable and has caught up.
    is_current: Mutex<bool>,
    /// The expiry time and the recipient of the result of each own batch.
    subscribers: Mutex<BTreeMap<Digest, (u64, oneshot::Sender<BatchResult>)>>,
}

impl LedgerFollower {
    /// Returns the last view, even while the validator is unavailable.
    pub fn get_last_view(&self) -> Option<Arc<LedgerView>> {
        self.view.lock().clone()
    }

    /// Returns the view from which wallets may be answered.
    pub fn get_current_view(&self) -> Option<Arc<LedgerView>> {
        self.get_last_view().filter(|_| *self.is_current.lock())
    }

    /// Returns the first view that satisfies `condition`.
    pub async fn wait_for_view(&self, condition: impl Fn(&LedgerView) -> bool) -> Arc<LedgerView> {
        self.view.wait_until(|view| view.as_ref().filter(|view| condition(view)).cloned()).await
    }

    /// The channel closes without a result if the batch expires or the worker misses any block.
    pub fn subscribe_to_batch(&self, digest: Digest, expiry_ms: u64) -> oneshot::Receiver<BatchResult> {
        let (sender, receiver) = oneshot::channel();
        self.subscribers.lock().insert(digest, (expiry_ms, sender));
        receiver
    }

    pub fn unsubscribe_from_batch(&self, digest: &Digest) {
        self.subscribers.lock().remove(digest);
    }

    fn notify_subscribers(&self, results: CertifiedResults) {
        for batch in results.own_batches {
            let subscriber = self.subscribers.lock().remove(&batch.digest);
            if let Some((_, sender)) = subscriber {
                let _ = sender.send(BatchResult::new(batch, results.checkpoint.clone()));
            }
        }
        // A batch whose digest selects another worker has no details here, so its outcome is unknown.
        let mut subscribers = self.subscribers.lock();
        results.batch_digests.iter().for_each(|digest| _ = subscribers.remove(digest));
    }
}

impl<E: Environment> Worker<E> {
    pub(super) async fn follow_results(&self) -> Infallible {
        let mut height = None;
        loop {
            let result = self.poll_results(&mut height).await;
            let is_current = result.is_ok() && height.is_some();
            if is_current != *self.ledger.is_current.lock() {
                tracing::info!(
                    is_current,
                    error = result.as_ref().err().map(tracing::field::display),
                    "validator status"
                );
                *self.ledger.is_current.lock() = is_current;
            }
            if result.is_err() {
                self.context.sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Waits until `freeze_root` is replaced, and a batch that starts now is old enough to be abandoned.
    ///
    /// A root that is replaced already never ends the wait, so an origin gets no credit back early by choosing one.
    async fn wait_until_stale(&self, freeze_root: FreezeRoot) {
        let min_time = self.context.current() + MIN_ABANDONED_BATCH_AGE;
        let replaced_root = &self.ledger.replaced_freeze_root;
        replaced_root.wait_for_update().await;
        replaced_root.wait_until(|root| (*root == Some(freeze_root)).then_some(())).await;
        self.context.sleep_until(min_time).await;
    }

    /// Waits until a batch that starts now with `operations` is not worth verifying, since execution would reject it.
    ///
    /// An honest origin has checked all operations against one freeze root, so the first that has a root decides.
    pub(super) async fn wait_until_rejected<'a>(&self, mut operations: impl Iterator<Item = &'a Operation>) {
        let Some((operation, body, freeze_root)) = operations.find_map(|operation| {
            let body = operation.to_proven_body()?;
            Some((operation, body, body.get_context().freeze_root?))
        }) else {
            return std::future::pending().await;
        };
        self.wait_until_stale(freeze_root).await;
        loop {
            // An unfreeze replaces the root too, but the previous one stays accepted.
            let next_replacement = self.ledger.replaced_freeze_root.wait_for_update();
            let query = CheckPayments(vec![PaymentProbe::new(body, operation.compute_hash())]);
            let checks = self.get_own_validator().run_query(query, QUERY_TIMEOUT).await;
            if !matches!(checks.as_deref(), Ok([PaymentCheck::Admissible])) {
                return;
            }
            next_replacement.await;
        }
    }

    /// Applies the results that follow `height`, and advances it.
    async fn poll_results(&self, height: &mut Option<Height>) -> Result<(), ValidatorError> {
        let worker_index = Some(self.config.worker_index as u32);
        let Some(results) = self.get_own_validator().get_results(*height, worker_index).await? else { return Ok(()) };
        self.update_view(&results).await?;
        let checkpoint = results.checkpoint.checkpoint;
        let has_gap = height.replace(checkpoint.height).is_some_and(|height| results.first_height > height + 1);
        let mut credits = self.credits.lock();
        results.batch_digests.iter().for_each(|digest| credits.record_execution(*digest));
        credits.release_expired(checkpoint.time_ms);
        if has_gap {
            credits.release_acknowledged();
        }
        drop(credits);
        self.log.set_certified_time(results.durable_time_ms);
        self.ledger.notify_subscribers(results);
        self.ledger.subscribers.lock().retain(|_, (expiry_ms, _)| !has_gap && checkpoint.time_ms <= *expiry_ms);
        Ok(())
    }

    /// Returns the newest status, with its monthly keys if one of its circuits needs them.
    async fn fetch_status(&self) -> Result<(LedgerStatus, Option<CommittedMonths>), ValidatorError> {
        let status = self.get_own_validator().run_query(GetStatus, QUERY_TIMEOUT).await?;
        if !status.parameters.needs_month_keys() {
            return Ok((status, None));
        }
        let certified = self.get_own_validator().run_query(GetMonthSchedule, QUERY_TIMEOUT).await?;
        let months = certified.status.parameters.needs_month_keys().then_some(certified.months);
        Ok((certified.status, months))
    }

    async fn update_view(&self, results: &CertifiedResults) -> Result<(), ValidatorError> {
        let CertifiedResults { checkpoint: ref certified, is_lagging, execution_delay_ms, .. } = *results;
        let time_ms = certified.checkpoint.time_ms;
        let (status, keys, parameter_responses) = match self.ledger.get_last_view() {
            Some(view) if view.get_checkpoint().height >= certified.checkpoint.height => return Ok(()),
            Some(view)
                if view.get_checkpoint().parameters_hash == certified.checkpoint.parameters_hash
                    && !view.keys.has_expired_key(time_ms) =>
            {
                let parameters = view.status.parameters.clone();
                let status = LedgerStatus { certified_checkpoint: certified.clone(), parameters };
                (status, view.keys.clone(), view.parameter_responses.clone())
            }
            previous => {
                let (status, months) = self.fetch_status().await?;
                let parameters = ProvingParameters { public: status.parameters.clone(), months };
                let response = (parameters.compute_hash(), encode_response(&parameters).into());
                let older = previous.iter().flat_map(|view| view.parameter_responses.iter().cloned());
                let responses = [response].into_iter().chain(older).take(RETAINED_PARAMETER_COUNT).collect();
                let decode_keys = move || {
                    let schedule = parameters.months.map(|months| months.schedule).unwrap_or_default();
                    let previous_keys = previous.as_ref().map(|view| &*view.keys);
                    Arc::new(ProofKeys::new(&parameters.public, schedule).inherit_keys(previous_keys, time_ms))
                };
                (status, run_blocking(&self.context, decode_keys).await, responses)
            }
        };
        let previous_freeze_root = self.ledger.get_last_view().and_then(|view| {
            let root = view.get_checkpoint().freeze_root;
            if root == status.certified_checkpoint.checkpoint.freeze_root {
                view.previous_freeze_root
            } else {
                Some(root)
            }
        });
        let view = LedgerView {
            status,
            keys,
            parameter_responses,
            received_at_ms: self.get_time_ms(),
            previous_freeze_root,
            is_lagging,
            execution_delay_ms,
        };
        self.ledger.view.update(|current| *current = Some(Arc::new(view)));
        if *self.ledger.replaced_freeze_root.lock() != previous_freeze_root {
            self.ledger.replaced_freeze_root.update(|root| *root = previous_freeze_root);
        }
        Ok(())
    }
}
