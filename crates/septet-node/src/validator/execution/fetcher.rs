//! Downloads the operations of blocks from this bank's workers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use commonware_runtime::AbortOnDrop;
use futures::{StreamExt as _, stream};
use parking_lot::Mutex;
use septet_crypto::Digest;
use septet_ledger::{Height, Operation, batch::BatchHeader};
use septet_link::Environment;
use septet_messages::worker::WorkerPool;
use tokio::sync::oneshot;

use super::PIPELINE_DEPTH;
use crate::validator::{Services, ordering::HashedBlock, progress::ProgressTracker};

const MAX_CONCURRENT_FETCHES_PER_BLOCK: usize = 64;
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The download of one block's operations. Dropping it cancels the download.
pub struct OperationFetch {
    pub block: Arc<HashedBlock>,
    pub operations: oneshot::Receiver<Vec<Operation>>,
    _task: AbortOnDrop<()>,
}

pub struct Fetcher<E> {
    context: E,
    workers: WorkerPool,
    progress: Arc<ProgressTracker>,
    /// Downloads for blocks that are proposed but not yet in the executor's pipeline, by height and digest.
    prefetches: Mutex<BTreeMap<(Height, Digest), OperationFetch>>,
}

impl<E: Environment> Fetcher<E> {
    pub(in crate::validator) fn new(context: E, services: &Services<E>) -> Self {
        let config = &services.config;
        let worker_key = config.genesis.get_bank(config.bank).worker_key;
        let workers =
            WorkerPool::new(context.child("workers"), config.signing_key.clone(), &config.worker_addresses, worker_key);
        Self { context, workers, progress: services.progress.clone(), prefetches: Default::default() }
    }

    /// Returns the download for the finalized `block`, and cancels those of other blocks up to its height.
    pub(super) fn take_fetch(&self, block: Arc<HashedBlock>) -> OperationFetch {
        let mut prefetches = self.prefetches.lock();
        let prefetch = prefetches.remove(&(block.height, block.digest));
        prefetches.retain(|&(height, _), _| height > block.height);
        prefetch.unwrap_or_else(|| self.start_fetch(block))
    }

    /// Starts to download the operations of a proposed block, so that they are present when it is finalized.
    pub fn prefetch_operations(&self, block: &Arc<HashedBlock>) {
        let is_near = block.height <= self.progress.read().executed_height + PIPELINE_DEPTH;
        let mut prefetches = self.prefetches.lock();
        if is_near && prefetches.len() < PIPELINE_DEPTH as usize {
            prefetches.entry((block.height, block.digest)).or_insert_with(|| self.start_fetch(block.clone()));
        }
    }

    fn start_fetch(&self, block: Arc<HashedBlock>) -> OperationFetch {
        let (sender, operations) = oneshot::channel();
        let (workers, content) = (self.workers.clone(), block.clone());
        let task = self.context.child("fetch").spawn(|context| async move {
            _ = sender.send(fetch_operations(&context, &workers, &content.batches).await);
        });
        OperationFetch { block, operations, _task: task.abort_on_drop() }
    }
}

/// Returns the operations of `batches` in order. It retries each batch until a worker supplies it.
async fn fetch_operations(context: &impl Environment, workers: &WorkerPool, batches: &[BatchHeader]) -> Vec<Operation> {
    let fetch_batch = |index: usize| async move {
        loop {
            match workers.fetch_operations(&batches[index]).await {
                Ok(operations) => return operations,
                Err(error) => tracing::debug!(%error, "cannot fetch a batch"),
            }
            context.sleep(FETCH_RETRY_DELAY).await;
        }
    };
    let mut operations = Vec::with_capacity(batches.iter().map(|batch| batch.operation_count as usize).sum());
    let mut fetches = stream::iter(0..batches.len()).map(fetch_batch).buffered(MAX_CONCURRENT_FETCHES_PER_BLOCK);
    while let Some(batch_operations) = fetches.next().await {
        operations.extend(batch_operations);
    }
    operations
}
