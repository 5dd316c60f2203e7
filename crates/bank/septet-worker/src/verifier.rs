//! Scheduling of proof verification.
//!
//! A call of the verifier has a fixed cost of several proofs, so batches of different banks share one call. Honest
//! banks send only valid proofs, so a merged call fails only because of a faulty bank. Wallets' proofs are not merged
//! with them, because anyone can submit an invalid one.

use std::{convert::Infallible, sync::Arc};

use futures::StreamExt as _;
use metrics::{Counter, counter};
use parking_lot::Mutex;
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng as _};
use septet_crypto::{BankId, Digest};
use septet_link::{Environment, Watched, run_blocking};
use septet_proof::ProofHints;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::{
    call_timing::{Load, wait_for_call},
    fair_queue::FairQueue,
    proof_keys::{ProofItem, ProofKeys},
};

/// A call takes no further batch once it has its thread's share of the queued proofs, within these limits.
const MIN_TARGET_PROOF_COUNT: usize = 192;
const MAX_TARGET_PROOF_COUNT: usize = 512;
/// A call is split among idle threads in parts of at least this many proofs, while half of the threads stay idle.
const MIN_PART_SIZE: usize = 32;
/// Each further part saves less time and costs another fixed 0.55 to 1.3 ms, on cores that other processes may need.
const MAX_PART_COUNT: usize = 2;
/// The verifier works on up to this many proofs at once, so a part's size is a multiple of it.
const LANE_COUNT: usize = 8;

struct Job {
    digest: Digest,
    keys: Arc<ProofKeys>,
    items: Vec<ProofItem>,
    result_sender: oneshot::Sender<bool>,
}

pub struct Verifier {
    /// The credit windows bound this queue.
    jobs: Watched<FairQueue<Job>>,
    /// The number of running calls for other banks' batches.
    running_call_count: Watched<usize>,
    thread_count: usize,
    thread_permits: Arc<Semaphore>,
    wallet_counters: CallCounters,
    bank_counters: CallCounters,
    rng: Mutex<ChaCha20Rng>,
}

impl Verifier {
    pub fn new(thread_count: usize, rng: &mut impl CryptoRng) -> Self {
        let rng = Mutex::new(ChaCha20Rng::from_rng(rng));
        Self {
            jobs: Watched::default(),
            running_call_count: Watched::default(),
            thread_permits: Arc::new(Semaphore::new(thread_count)),
            thread_count,
            wallet_counters: CallCounters::register("wallet"),
            bank_counters: CallCounters::register("bank"),
            rng,
        }
    }

    /// Returns whether more than half of the threads are verifying proofs.
    pub fn is_busy(&self) -> bool {
        2 * self.thread_permits.available_permits() < self.thread_count
    }

    /// Returns the hints of each of the wallets' proofs that is valid, and `None` for each other.
    pub async fn verify_submissions(
        &self,
        context: &impl Environment,
        keys: Arc<ProofKeys>,
        items: Vec<ProofItem>,
    ) -> Vec<Option<ProofHints>> {
        if items.is_empty() {
            return Vec::new();
        }
        let permit = self.acquire_thread().await;
        let verify_part = move |items: &[ProofItem], rng: &mut _| keys.verify_each_item(items, rng);
        self.verify_in_parts(context, &self.wallet_counters, permit, MAX_PART_COUNT, &items.into(), verify_part)
            .await
            .concat()
    }

    /// Queues a batch from `sender`. The result is whether all its proofs are valid; dropping it cancels the job.
    pub fn verify_batch(
        &self,
        digest: Digest,
        sender: BankId,
        keys: Arc<ProofKeys>,
        items: Vec<ProofItem>,
    ) -> oneshot::Receiver<bool> {
        let (result_sender, result) = oneshot::channel();
        if items.is_empty() {
            let _ = result_sender.send(true);
        } else {
            self.jobs.update(|jobs| jobs.push(sender, items.len(), Job { digest, keys, items, result_sender }));
        }
        result
    }

    /// Queues the batch with `digest` as one from `sender` if that is sooner, so that its origin's backlog cannot delay it.
    pub fn move_batch(&self, digest: &Digest, sender: BankId) {
        self.jobs.update(|jobs| jobs.advance_item(sender, |job| job.digest == *digest));
    }

    /// Verifies the queued batches. `on_call` runs whenever some of them leave the queue.
    pub async fn dispatch_jobs(&self, context: &impl Environment, on_call: impl Fn()) -> Infallible {
        let take_jobs = async |()| {
            let max_part_count = match wait_for_call(context, &self.jobs, &self.running_call_count).await {
                Load::Idle => MAX_PART_COUNT,
                Load::Busy => 1,
            };
            let permit = self.acquire_thread().await;
            let share = self.jobs.lock().get_total_cost() / self.thread_count;
            let jobs = self.jobs.lock_silently().pop_items(share.clamp(MIN_TARGET_PROOF_COUNT, MAX_TARGET_PROOF_COUNT));
            on_call();
            self.running_call_count.update(|count| *count += 1);
            Some(((jobs, permit, max_part_count), ()))
        };
        let run_call = |(jobs, permit, max_part_count)| async move {
            self.verify_jobs(context, jobs, permit, max_part_count).await;
            self.running_call_count.update(|count| *count -= 1);
        };
        let calls = futures::stream::unfold((), take_jobs);
        calls.for_each_concurrent(None, run_call).await;
        unreachable!("take_jobs always yields a call")
    }

    /// After a failed merged call, each batch is verified once more, alone and under its own keys.
    async fn verify_jobs(
        &self,
        context: &impl Environment,
        mut jobs: Vec<Job>,
        permit: OwnedSemaphorePermit,
        max_part_count: usize,
    ) {
        jobs.retain(|job| !job.result_sender.is_closed());
        let Some(keys) = jobs.last().map(|job| job.keys.clone()) else { return };
        let item_counts: Vec<_> = jobs.iter().map(|job| job.items.len()).collect();
        let items: Arc<[_]> = jobs.iter_mut().flat_map(|job| std::mem::take(&mut job.items)).collect();
        let verify_part = move |items: &[ProofItem], rng: &mut _| keys.verify_relayed_items(items, rng);
        let results = self.verify_in_parts(context, &self.bank_counters, permit, max_part_count, &items, verify_part);
        let are_all_valid = !results.await.contains(&false);
        if are_all_valid || jobs.len() == 1 {
            return jobs.into_iter().for_each(|job| _ = job.result_sender.send(are_all_valid));
        }
        let _permit = self.acquire_thread().await;
        let mut rng = self.fork_rng();
        let verify_separately = move || {
            let mut remaining = &items[..];
            for (job, item_count) in jobs.into_iter().zip(item_counts) {
                let items = remaining.split_off(..item_count).expect("items holds the proofs of all jobs");
                let _ = job.result_sender.send(job.keys.verify_relayed_items(items, &mut rng));
            }
        };
        run_blocking(context, verify_separately).await;
    }

    /// Runs `verify_part` on consecutive parts of `items`, on the thread of `permit` and on idle ones.
    async fn verify_in_parts<R: Send + 'static>(
        &self,
        context: &impl Environment,
        counters: &CallCounters,
        permit: OwnedSemaphorePermit,
        max_part_count: usize,
        items: &Arc<[ProofItem]>,
        verify_part: impl Fn(&[ProofItem], &mut ChaCha20Rng) -> R + Clone + Send + 'static,
    ) -> Vec<R> {
        let mut permits = vec![permit];
        while permits.len() < (items.len() / MIN_PART_SIZE).min(max_part_count)
            && self.thread_permits.available_permits() > self.thread_count / 2
            && let Ok(permit) = self.thread_permits.clone().try_acquire_owned()
        {
            permits.push(permit);
        }
        counters.calls.increment(permits.len() as u64);
        counters.proofs.increment(items.len() as u64);
        let part_size = items.len().div_ceil(permits.len()).next_multiple_of(LANE_COUNT);
        let start_part = |(start, permit): (usize, OwnedSemaphorePermit)| {
            let items = items.clone();
            let verify_part = verify_part.clone();
            let mut rng = self.fork_rng();
            run_blocking(context, move || {
                let _permit = permit;
                verify_part(&items[start..items.len().min(start + part_size)], &mut rng)
            })
        };
        futures::future::join_all((0..items.len()).step_by(part_size).zip(permits).map(start_part)).await
    }

    async fn acquire_thread(&self) -> OwnedSemaphorePermit {
        self.thread_permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    fn fork_rng(&self) -> ChaCha20Rng {
        ChaCha20Rng::from_rng(&mut *self.rng.lock())
    }
}

struct CallCounters {
    calls: Counter,
    proofs: Counter,
}

impl CallCounters {
    fn register(source: &'static str) -> Self {
        Self {
            calls: counter!("septet_worker_verifier_calls_total", "source" => source),
            proofs: counter!("septet_worker_verified_proofs_total", "source" => source),
        }
    }
}
