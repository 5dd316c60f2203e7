//! Scheduling of proof verification.
//!
//! A call of the verifier has a fixed cost of several proofs, so batches of different banks share one call. Honest
//! banks send only valid proofs, so a merged call fails only because of a faulty bank. Wallets' proofs are not merged
//! with them, because anyone can submit an invalid one.

use std::{convert::Infallible, sync::Arc, time::Duration};

use metrics::counter;
use parking_lot::Mutex;
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng as _};
use septet_crypto::{BankId, Digest};
use septet_link::{Environment, Watched, run_blocking, run_with_timeout};
use tokio::sync::{Semaphore, oneshot};

use super::{
    fair_queue::FairQueue,
    proof_keys::{ProofItem, ProofKeys},
};

/// A merged call starts as soon as this many proofs are queued.
const MERGE_PROOF_COUNT: usize = 64;
/// The longest wait for more batches to merge.
const MERGE_DELAY: Duration = Duration::from_millis(2);
/// A call takes no further batch once it has this many proofs.
const TARGET_PROOF_COUNT: usize = 192;

struct Job {
    digest: Digest,
    keys: Arc<ProofKeys>,
    items: Vec<ProofItem>,
    result_sender: oneshot::Sender<bool>,
}

pub struct Verifier {
    /// The credit windows bound this queue.
    jobs: Watched<FairQueue<Job>>,
    thread_permits: Arc<Semaphore>,
    rng: Mutex<ChaCha20Rng>,
}

impl Verifier {
    pub fn new(thread_count: usize, rng: &mut impl CryptoRng) -> Self {
        let rng = Mutex::new(ChaCha20Rng::from_rng(rng));
        Self { jobs: Watched::default(), thread_permits: Arc::new(Semaphore::new(thread_count)), rng }
    }

    /// Returns whether each of the wallets' proofs is valid.
    pub async fn verify_submissions(
        &self,
        context: &impl Environment,
        keys: Arc<ProofKeys>,
        items: Vec<ProofItem>,
    ) -> Vec<bool> {
        if items.is_empty() {
            return Vec::new();
        }
        let _permit = self.thread_permits.acquire().await;
        record_call("wallet", items.len());
        let mut rng = self.fork_rng();
        run_blocking(context, move || keys.verify_each_item(&items, &mut rng)).await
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

    pub async fn dispatch_jobs(&self, context: &impl Environment) -> Infallible {
        let wait_for_proofs = |count| self.jobs.wait_until(move |jobs| (jobs.get_total_cost() >= count).then_some(()));
        loop {
            wait_for_proofs(1).await;
            run_with_timeout(context, MERGE_DELAY, wait_for_proofs(MERGE_PROOF_COUNT)).await;
            let permit = self.thread_permits.clone().acquire_owned().await;
            let (jobs, mut rng) = (self.jobs.lock_silently().pop_items(TARGET_PROOF_COUNT), self.fork_rng());
            drop(run_blocking(context, move || {
                verify_jobs(jobs, &mut rng);
                drop(permit);
            }));
        }
    }

    fn fork_rng(&self) -> ChaCha20Rng {
        ChaCha20Rng::from_rng(&mut *self.rng.lock())
    }
}

fn record_call(source: &'static str, proof_count: usize) {
    counter!("septet_worker_verifier_calls_total", "source" => source).increment(1);
    counter!("septet_worker_verified_proofs_total", "source" => source).increment(proof_count as u64);
}

/// After a failed merged call, each batch is verified once more, alone and under its own keys.
fn verify_jobs(mut jobs: Vec<Job>, rng: &mut ChaCha20Rng) {
    jobs.retain(|job| !job.result_sender.is_closed());
    let Some(last_job) = jobs.last() else { return };
    record_call("bank", jobs.iter().map(|job| job.items.len()).sum());
    let are_all_valid = last_job.keys.verify_items(jobs.iter().flat_map(|job| &job.items), rng);
    let is_merged = jobs.len() > 1;
    for job in jobs {
        let _ = job.result_sender.send(are_all_valid || is_merged && job.keys.verify_items(&job.items, rng));
    }
}
