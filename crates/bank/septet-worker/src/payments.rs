//! A payment at its entry worker: admission, grouping, batching and the result.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{
    FutureExt as _,
    future::{Either, select},
};
use septet_api::ErrorCode;
use septet_crypto::MAX_FAULTY_BANKS;
use septet_ledger::{
    ProvenOperation, Rejection,
    batch::{BatchBuilder, BatchKind, MAX_BATCH_OPERATIONS},
    execution::Outcome,
};
use septet_link::Environment;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{
    Worker,
    admission::Backlog,
    ledger_view::LedgerView,
    results::BatchResult,
    submissions::{Group, PaymentResult, SharedResult, Submission},
    validation::ValidPayments,
};

/// A request without a result is answered `pending` after this time. The payment continues.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same while the ledger is stalled. It covers the ledger check, and lets the batch reach the banks of a retry.
/// A backup keeps the longer timeout, so that its wallet has the certificate as soon as the stall ends.
const STALLED_RESPONSE_TIMEOUT: Duration = Duration::from_millis(250);
/// Groups are closed at multiples of this interval, so all banks' batches arrive together and share a verifier call
/// and a sync.
const MIN_SEAL_INTERVAL_MS: u64 = 10;
/// Every batch costs each bank signatures and messages, so a bank with more workers seals less often at each.
const MAX_SEAL_INTERVAL_MS: u64 = 40;
/// A group stays open one interval longer for each multiple of this many groups in flight, so a stall leaves few batches.
const GROUPS_PER_ADDED_INTERVAL: usize = 16;

/// Returns `pending` unless `result` arrives before `timeout`.
async fn wait_for_result(result: SharedResult, timeout: impl Future<Output = ()>) -> PaymentResult {
    match select(result, pin!(timeout)).await {
        Either::Left((Ok(result), _)) => result,
        _ => Err(ErrorCode::Pending.into()),
    }
}

impl<E: Environment> Worker<E> {
    /// Returns the certificate of `payment`, or the reason why it has none yet.
    pub async fn submit_payment(&self, payment: impl Into<ProvenOperation>) -> PaymentResult {
        self.submit_with_hold(payment.into(), Duration::ZERO).await
    }

    /// Like [`Self::submit_payment`], but starts `payment` only if no other bank's batch brings it within `hold`.
    pub async fn submit_with_hold(&self, payment: ProvenOperation, hold: Duration) -> PaymentResult {
        if payment.get_body().get_context().ledger_id != self.config.get_genesis().get_ledger_id() {
            return Err(Rejection::WrongLedger.into());
        }
        let was_stalled = self.get_settling_view()?.is_stalled(self.get_time_ms());
        let (body_hash, nullifier) = (payment.get_operation().compute_hash(), payment.get_body().get_first_nullifier());
        if !hold.is_zero()
            && let Some(result) = self.submissions.find_result(&payment, body_hash)
        {
            return wait_for_result(result, self.context.sleep(RESPONSE_TIMEOUT)).await;
        }
        if !hold.is_zero() && !was_stalled && self.refuses_backup(&body_hash) {
            return Err(ErrorCode::Overloaded.into());
        }
        let timeout = if was_stalled && hold.is_zero() { STALLED_RESPONSE_TIMEOUT } else { RESPONSE_TIMEOUT };
        let mut timeout = pin!(self.context.sleep(timeout));
        let has_timed_out = tokio::select! {
            biased;
            certificate = self.wait_for_peer_certificate(&body_hash, nullifier, hold) => match certificate {
                Some(certificate) => return Ok(certificate),
                None => false,
            },
            () = &mut timeout => true,
        };
        let view = self.get_settling_view()?;
        let now_ms = self.get_time_ms();
        // Unless a stall explains the timeout, the payment starts, so that another bank's batch cannot censor it.
        if has_timed_out && (was_stalled || view.is_stalled(now_ms)) {
            return Err(ErrorCode::Pending.into());
        }
        if !hold.is_zero() && !view.is_stalled(now_ms) && self.congestion.lock().is_severe(now_ms) {
            return Err(ErrorCode::Overloaded.into());
        }
        let backlog = Backlog {
            execution_delay_ms: view.execution_delay_ms,
            awaits_quorum: self.peer_health.prevents_quorum(now_ms),
            lacks_bandwidth: self.lacks_bandwidth(),
        };
        // Retries keep the anchor, which was the newest one when the wallet started.
        let age_ms = view.estimate_time_ms(now_ms).saturating_sub(payment.get_body().get_context().anchor_time_ms);
        let Some(result) = self.submissions.admit_payment(payment, body_hash, age_ms, backlog, self.context.current())
        else {
            self.congestion.lock().record_refusal(now_ms);
            self.slowness.record_refusal(self.log.get_write_delay_ms(), view.execution_delay_ms, now_ms);
            return Err(if view.is_stalled(now_ms) { ErrorCode::Unavailable } else { ErrorCode::Overloaded }.into());
        };
        if has_timed_out {
            return Err(ErrorCode::Pending.into());
        }
        match wait_for_result(result, &mut timeout).await {
            Err(error) if error.code == ErrorCode::Unavailable => tokio::select! {
                biased;
                result = self.find_archived_result(nullifier, body_hash) => result.unwrap_or(Err(error)),
                () = timeout => Err(error),
            },
            result => result,
        }
    }

    /// Returns the view of the ledger, or `unavailable` if another bank would settle a payment much sooner.
    ///
    /// If the ledger is stalled and four banks still take this worker's batches, no other bank can do better.
    fn get_settling_view(&self) -> Result<Arc<LedgerView>, ErrorCode> {
        let view = self.ledger.get_current_view().filter(|view| !view.is_lagging).ok_or(ErrorCode::Unavailable)?;
        let now_ms = self.get_time_ms();
        let max_refusal_count = MAX_FAULTY_BANKS + usize::from(view.is_stalled(now_ms));
        if self.peer_health.count_refusals(now_ms) > max_refusal_count { Err(ErrorCode::Unavailable) } else { Ok(view) }
    }

    pub(super) fn get_seal_interval_ms(&self) -> u64 {
        (self.count_own_workers() as u64 * MIN_SEAL_INTERVAL_MS).min(MAX_SEAL_INTERVAL_MS)
    }

    /// Returns the first time from `time_ms` on at which this worker closes a group.
    ///
    /// The workers of a bank take turns, so that the validator's load is even.
    pub(super) fn find_next_seal_ms(&self, time_ms: u64) -> u64 {
        let interval_ms = self.get_seal_interval_ms();
        let lead_ms = interval_ms * self.config.worker_index as u64 / self.count_own_workers() as u64;
        (time_ms + lead_ms).next_multiple_of(interval_ms) - lead_ms
    }

    /// Wallets' proofs get at most half of the threads. When those or the links are busy, groups grow instead of
    /// queueing, which lowers the cost per payment.
    pub(super) async fn group_payments(self: &Arc<Self>) -> Infallible {
        let permits = Arc::new(Semaphore::new(self.config.thread_count.div_ceil(2)));
        loop {
            let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
            let mut interval_count = 0;
            while self.submissions.wait_for_payments().await < MAX_BATCH_OPERATIONS
                && (interval_count <= self.submissions.count_groups() / GROUPS_PER_ADDED_INTERVAL
                    || (interval_count as u64) < self.get_min_group_duration_ms() / self.get_seal_interval_ms())
            {
                let now_ms = self.get_time_ms();
                self.context.sleep(Duration::from_millis(self.find_next_seal_ms(now_ms + 1) - now_ms)).await;
                interval_count += 1;
            }
            self.wait_for_bandwidth().await;
            let Some(group) = self.submissions.take_group() else { continue };
            self.spawn_task("group", |worker| async move {
                let (id, is_executed) = (group.id, worker.settle_payments(group, permit).await);
                worker.submissions.finish_group(id, is_executed, worker.get_time_ms());
            });
        }
    }

    /// Completes every submission, and returns whether a batch was executed.
    async fn settle_payments(&self, group: Group, permit: OwnedSemaphorePermit) -> bool {
        let arrival_time = group.get_mean_arrival();
        let Group { id, submissions, .. } = group;
        let seal_time = self.context.current();
        let ValidPayments { submissions: verified, hints, check_time } = self.validate_payments(submissions).await;
        drop(permit);
        if verified.is_empty() {
            return false;
        }
        let verification_time = self.context.current();
        self.record_entry_delay(verification_time.duration_since(arrival_time).unwrap_or_default());
        let mut builder = BatchBuilder::new(BatchKind::Payments);
        for Submission { payment, .. } in &verified {
            builder.add_operation(payment.get_operation(), Some(payment.proof));
        }
        // The hints save processor time, and cost a fifth of the bytes.
        let hints = if self.lacks_bandwidth() { Vec::new() } else { hints };
        let acknowledgement_time = OnceLock::new();
        let on_acknowledged = || {
            acknowledgement_time.get_or_init(|| self.context.current());
            self.submissions.acknowledge_group(id, verified.len(), self.get_time_ms());
        };
        // The other banks drop a stale batch from their backlog, so it may never be acknowledged.
        let staleness = self.wait_until_rejected(verified.iter().map(|submission| submission.payment.get_operation()));
        let result = tokio::select! {
            biased;
            result = self.commit_batch(builder, hints, on_acknowledged) => result,
            None = staleness.map(|()| acknowledgement_time.get()) => None,
        };
        let (is_executed, unresolved) = match result {
            Some(result) => (true, self.apply_result(verified, &result)),
            None => (false, verified),
        };
        let end_time = self.context.current();
        let acknowledgement_time = acknowledgement_time.into_inner().unwrap_or(end_time);
        self.metrics.record_stages([
            arrival_time,
            seal_time,
            check_time,
            verification_time,
            acknowledgement_time,
            end_time,
        ]);
        let ledger_results = self.query_ledger(&unresolved, ErrorCode::Pending).await;
        let uncommitted = self.submissions.complete_resolved(unresolved, ledger_results);
        self.submissions.fail_payments(uncommitted, ErrorCode::Pending);
        is_executed
    }

    /// Returns the payments whose nullifier or id was already spent, since an earlier copy of the same payment may have spent it.
    fn apply_result(&self, submissions: Vec<Submission>, result: &BatchResult) -> Vec<Submission> {
        let (mut unresolved, mut committed_count) = (Vec::new(), 0);
        for (index, submission) in submissions.into_iter().enumerate() {
            let payment_result = match result.outcomes.get(index) {
                Some(&Outcome::Accepted { sequence }) => result.build_certificate(sequence).map(Ok),
                Some(&Outcome::Rejected(cause)) if cause != Rejection::SpentNullifier => Some(Err(cause.into())),
                _ => None,
            };
            committed_count += u64::from(matches!(payment_result, Some(Ok(_))));
            match payment_result {
                Some(payment_result) => self.submissions.complete_payment(submission, payment_result),
                None => unresolved.push(submission),
            }
        }
        self.metrics.committed_payments.increment(committed_count);
        unresolved
    }
}
