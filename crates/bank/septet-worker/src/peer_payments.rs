//! Copies of a payment that another bank is settling: wallets' backup submissions and retries.
//!
//! Verifying and ordering every copy would multiply the load, most of all when the banks are slowest.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use foldhash::HashMap;
use futures::FutureExt as _;
use septet_crypto::{Digest, Nullifier};
use septet_ledger::{
    CommitCertificate,
    view::{FindPayment, NullifierStatus},
};
use septet_link::{Environment, run_with_timeout};

use super::{Worker, credit::CreditRelease};

/// A payment is remembered until at least this many others have arrived, which covers the backlog of a stall.
const GENERATION_SIZE: usize = 100_000;
/// The shortest interval at which a waiting request compares its delay with the worker's latency.
const MIN_CHECK_INTERVAL_MS: u64 = 100;
/// The lookup shares the queue of public queries, which must not hold up admission.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
/// Wallets choose hold times for this latency from admission to the fifth acknowledgement. They grow with a higher one.
const NOMINAL_ACKNOWLEDGEMENT_LATENCY_MS: u64 = 60;
/// Leaves a backup time to settle before its request times out.
const MAX_HOLD_MS: u64 = 2_000;

pub struct PeerBatch {
    pub arrival_ms: u64,
    pub release: CreditRelease,
}

#[derive(Default)]
struct Generation {
    batches: Vec<Arc<PeerBatch>>,
    /// The index in `batches` by a prefix of the body hash. A collision only delays a payment by one batch's latency.
    batch_indexes: HashMap<u64, u32>,
}

/// The payments that recently arrived in other banks' batches, oldest generation first.
#[derive(Default)]
pub struct PeerPayments(VecDeque<Generation>);

fn get_prefix(body_hash: &Digest) -> u64 {
    u64::from_le_bytes(*body_hash.0.first_chunk().expect("a digest has 32 bytes"))
}

impl PeerPayments {
    pub fn record_batch(&mut self, batch: PeerBatch, body_hashes: impl ExactSizeIterator<Item = Digest>) {
        if body_hashes.len() == 0 {
            return;
        }
        let is_full = |last: &Generation| last.batch_indexes.len().max(last.batches.len()) >= GENERATION_SIZE;
        if self.0.back().is_none_or(is_full) {
            let mut generation = if self.0.len() > 1 { self.0.pop_front() } else { None }.unwrap_or_default();
            generation.batches.clear();
            generation.batch_indexes.clear();
            self.0.push_back(generation);
        }
        let Generation { batches, batch_indexes } = self.0.back_mut().expect("a generation was added");
        for body_hash in body_hashes {
            batch_indexes.entry(get_prefix(&body_hash)).or_insert(batches.len() as u32);
        }
        batches.push(Arc::new(batch));
    }

    /// Records the payments of an executed own batch, so that their retries need no admission either.
    pub fn record_own_batch(&mut self, body_hashes: impl ExactSizeIterator<Item = Digest>) {
        let (_, release) = tokio::sync::oneshot::channel();
        self.record_batch(PeerBatch { arrival_ms: 0, release: release.shared() }, body_hashes);
    }

    fn find_first_batch(&self, body_hash: &Digest) -> Option<Arc<PeerBatch>> {
        let prefix = get_prefix(body_hash);
        self.0.iter().find_map(|item| Some(item.batches[*item.batch_indexes.get(&prefix)? as usize].clone()))
    }
}

impl<E: Environment> Worker<E> {
    /// Returns the payment's certificate if another bank's batch commits it. Such a copy needs no admission.
    ///
    /// That batch has the time `hold` to arrive.
    pub(super) async fn wait_for_peer_certificate(
        &self,
        body_hash: &Digest,
        nullifier: Nullifier,
        hold: Duration,
    ) -> Option<CommitCertificate> {
        let find_batch = || self.peer_payments.lock().find_first_batch(body_hash);
        let batch = match find_batch() {
            Some(batch) => batch,
            None if hold.is_zero() => return None,
            None => {
                self.context.sleep(self.compute_hold(hold)).await;
                find_batch().or_else(|| {
                    self.metrics.started_backups.increment(1);
                    None
                })?
            }
        };
        self.metrics.delayed_duplicates.increment(1);
        tokio::select! {
            biased;
            _ = batch.release.clone() => {}
            () = self.wait_until_overdue(&batch) => return None,
        }
        // The other bank is answering now, and the wallet will cancel a backup, which saves the lookup.
        if !hold.is_zero() {
            self.context.sleep(hold / 2).await;
        }
        // The box keeps the futures of all other requests small.
        Box::pin(self.find_certificate(body_hash, nullifier)).await
    }

    async fn find_certificate(&self, body_hash: &Digest, nullifier: Nullifier) -> Option<CommitCertificate> {
        let status = run_with_timeout(&self.context, LOOKUP_TIMEOUT, self.answer_query(FindPayment(nullifier))).await?;
        let NullifierStatus::Spent(spender) = status.ok()? else {
            return None;
        };
        Some(spender.certificate).filter(|certificate| certificate.entry.operation_hash == *body_hash)
    }

    /// Returns whether a backup gets `overloaded` without being held.
    pub(super) fn refuses_backup(&self, body_hash: &Digest) -> bool {
        self.congestion.lock().refuses_backups(self.get_time_ms())
            && self.peer_payments.lock().find_first_batch(body_hash).is_none()
    }

    /// Records the time from the mean arrival of a group to its seal as a batch.
    pub(super) fn record_entry_delay(&self, delay: Duration) {
        let delay_ms = (delay.as_millis() as u64).saturating_sub(self.get_seal_interval_ms());
        self.congestion.lock().record_delay(delay_ms, self.get_time_ms());
    }

    /// Returns how long to hold a backup for which the wallet asked `hold`.
    fn compute_hold(&self, hold: Duration) -> Duration {
        let now_ms = self.get_time_ms();
        let latency_ms = self.submissions.estimate_acknowledgement_latency_ms(now_ms);
        let scale_ms =
            latency_ms.max(NOMINAL_ACKNOWLEDGEMENT_LATENCY_MS) + self.congestion.lock().estimate_delay_ms(now_ms);
        let mut hold_ms = hold.as_millis() as u64 * scale_ms / NOMINAL_ACKNOWLEDGEMENT_LATENCY_MS;
        if !self.receives_all_copies() {
            // The ledger check then finds the payment committed, still before any verification.
            hold_ms += self.submissions.estimate_latency_ms(now_ms) * 3 / 2;
        }
        // A payment waits for the next seal anyway, and backups that end together share one wake-up.
        let end_ms = now_ms + hold_ms.min(MAX_HOLD_MS);
        Duration::from_millis(self.find_next_seal_ms(end_ms + 2) - 2 - now_ms)
    }

    /// Returns whether every bank's batch reaches the worker of this bank that wallets select for its payments.
    fn receives_all_copies(&self) -> bool {
        self.config.worker_addresses.iter().all(|addresses| addresses.len().is_multiple_of(self.count_own_workers()))
    }

    /// Waits until `batch`, which its origin may never certify, has taken twice as long as this worker's own take.
    ///
    /// That covers a change of leader, which adds up to three one-way delays to the usual four or five.
    async fn wait_until_overdue(&self, batch: &PeerBatch) {
        let mut min_interval_ms = 0;
        loop {
            let now_ms = self.get_time_ms();
            let end_ms = batch.arrival_ms + self.congestion.lock().estimate_delay_ms(now_ms);
            let end_ms = end_ms + self.submissions.estimate_latency_ms(now_ms) * 2;
            if now_ms >= end_ms {
                return;
            }
            self.context.sleep(Duration::from_millis((end_ms - now_ms).max(min_interval_ms))).await;
            min_interval_ms = (2 * min_interval_ms).clamp(MIN_CHECK_INTERVAL_MS / 8, MIN_CHECK_INTERVAL_MS);
        }
    }
}
