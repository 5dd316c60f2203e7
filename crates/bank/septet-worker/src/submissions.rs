//! The payments in flight at an entry worker.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use commonware_utils::SystemTimeExt as _;
use foldhash::HashMap;
use futures::{FutureExt as _, future::Shared};
use septet_api::{ApiError, ErrorCode};
use septet_crypto::{Digest, hash_value};
use septet_ledger::{CommitCertificate, ProvenOperation, batch::MAX_BATCH_OPERATIONS};
use septet_link::Watched;
use tokio::sync::oneshot;

use super::admission::{AdmissionWindow, Backlog, GroupId};

pub type PaymentResult = Result<CommitCertificate, ApiError>;
pub type SharedResult = Shared<oneshot::Receiver<PaymentResult>>;

/// An admitted payment. It occupies the window until it is passed to [`Submissions::complete_payment`].
pub struct Submission {
    pub payment: ProvenOperation,
    pub body_hash: Digest,
    /// Covers the proof too. Otherwise a copy with an invalid proof could decide the result of the valid payment.
    key: Digest,
    result_sender: oneshot::Sender<PaymentResult>,
}

/// The payments of one future batch.
pub struct Group {
    pub id: GroupId,
    pub submissions: Vec<Submission>,
    first_arrival: SystemTime,
    /// The sum of the times by which the payments arrived after the first.
    total_offset: Duration,
}

impl Group {
    pub fn get_mean_arrival(&self) -> SystemTime {
        self.first_arrival + self.total_offset / self.submissions.len() as u32
    }
}

struct State {
    window: AdmissionWindow,
    results: HashMap<Digest, SharedResult>,
    queued_groups: VecDeque<Group>,
}

fn compute_key(payment: &ProvenOperation, body_hash: Digest) -> Digest {
    hash_value("septet/submission/v1", &(body_hash, payment.proof))
}

pub struct Submissions(Watched<State>);

impl Submissions {
    pub fn new(worker_count: usize, min_worker_count: usize) -> Self {
        let window = AdmissionWindow::new(worker_count, min_worker_count);
        Self(Watched::new(State { window, results: HashMap::default(), queued_groups: VecDeque::new() }))
    }

    /// Returns the result of an identical payment in flight.
    pub fn find_result(&self, payment: &ProvenOperation, body_hash: Digest) -> Option<SharedResult> {
        let key = compute_key(payment, body_hash);
        self.0.lock_silently().results.get(&key).cloned()
    }

    /// Queues `payment`, or joins an identical one in flight. Returns `None` if the window is full.
    pub fn admit_payment(
        &self,
        payment: ProvenOperation,
        body_hash: Digest,
        age_ms: u64,
        backlog: Backlog,
        now: SystemTime,
    ) -> Option<SharedResult> {
        let now_ms = now.epoch_millis();
        let key = compute_key(&payment, body_hash);
        self.0.update(|state| {
            if let Some(earlier_result) = state.results.get(&key) {
                return Some(earlier_result.clone());
            }
            if !state.window.has_capacity(state.results.len(), age_ms, backlog, now_ms) {
                return None;
            }
            let (result_sender, receiver) = oneshot::channel();
            let submission = Submission { payment, body_hash, key, result_sender };
            let result = receiver.shared();
            state.results.insert(key, result.clone());
            match state.queued_groups.back_mut() {
                Some(group) if group.submissions.len() < MAX_BATCH_OPERATIONS => {
                    group.submissions.push(submission);
                    group.total_offset += now.duration_since(group.first_arrival).unwrap_or_default();
                }
                _ => {
                    let id = state.window.start_group(now_ms);
                    state.queued_groups.push_back(Group {
                        id,
                        submissions: vec![submission],
                        first_arrival: now,
                        total_offset: Duration::ZERO,
                    });
                }
            }
            Some(result)
        })
    }

    /// Waits for a queued group and returns its number of payments.
    pub async fn wait_for_payments(&self) -> usize {
        self.0.wait_until(|state| Some(state.queued_groups.front()?.submissions.len())).await
    }

    pub fn estimate_latency_ms(&self, now_ms: u64) -> u64 {
        self.0.lock().window.estimate_latency_ms(now_ms)
    }

    pub fn get_acknowledgement_latency_ms(&self) -> u64 {
        self.0.lock().window.get_acknowledgement_latency_ms()
    }

    pub fn estimate_acknowledgement_latency_ms(&self, now_ms: u64) -> u64 {
        self.0.lock().window.estimate_acknowledgement_latency_ms(now_ms)
    }

    /// Returns the number of groups without a result.
    pub fn count_groups(&self) -> usize {
        self.0.lock().window.count_groups()
    }

    /// Returns the oldest group without a result, and whether five banks have acknowledged it.
    pub fn find_oldest_group(&self) -> Option<(GroupId, bool)> {
        self.0.lock().window.find_oldest_group()
    }

    pub fn take_group(&self) -> Option<Group> {
        self.0.lock_silently().queued_groups.pop_front()
    }

    pub fn acknowledge_group(&self, id: GroupId, payment_count: usize, now_ms: u64) {
        self.0.lock_silently().window.acknowledge_group(id, payment_count, now_ms);
    }

    pub fn finish_group(&self, id: GroupId, is_executed: bool, now_ms: u64) {
        let gauge = metrics::gauge!("septet_worker_payments_in_flight");
        let mut state = self.0.lock_silently();
        state.window.finish_group(id, is_executed, now_ms);
        gauge.set(state.results.len() as f64);
    }

    pub fn complete_payment(&self, submission: Submission, result: PaymentResult) {
        self.0.lock_silently().results.remove(&submission.key);
        let _ = submission.result_sender.send(result);
    }

    /// Completes each of `submissions` that has one of `results`, and returns the others.
    pub fn complete_resolved(
        &self,
        submissions: Vec<Submission>,
        results: impl IntoIterator<Item = Option<PaymentResult>>,
    ) -> Vec<Submission> {
        let mut unresolved = Vec::with_capacity(submissions.len());
        for (submission, result) in submissions.into_iter().zip(results) {
            match result {
                Some(result) => self.complete_payment(submission, result),
                None => unresolved.push(submission),
            }
        }
        unresolved
    }

    pub fn fail_payments(&self, submissions: impl IntoIterator<Item = Submission>, code: ErrorCode) {
        submissions.into_iter().for_each(|submission| self.complete_payment(submission, Err(code.into())));
    }
}
