//! Downloads the operations of blocks from this bank's workers.

use std::{sync::Arc, time::Duration};

use commonware_runtime::AbortOnDrop;
use futures::{StreamExt as _, stream};
use septet_ledger::{Operation, batch::BatchHeader};
use septet_link::Environment;
use septet_messages::worker::WorkerPool;
use tokio::sync::oneshot;

use crate::validator::{ValidatorConfig, ordering::HashedBlock};

const MAX_CONCURRENT_FETCHES_PER_BLOCK: usize = 64;
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The download of one block's operations. Dropping it cancels the download.
pub struct OperationFetch {
    operations: oneshot::Receiver<Vec<Operation>>,
    _task: AbortOnDrop<()>,
}

impl OperationFetch {
    /// Can be cancelled and called again, but completes only once.
    pub async fn wait_for_operations(&mut self) -> Vec<Operation> {
        match (&mut self.operations).await {
            Ok(operations) => operations,
            // The runtime is stopping.
            Err(_) => std::future::pending().await,
        }
    }
}

pub struct Fetcher<E> {
    context: E,
    workers: WorkerPool,
}

impl<E: Environment> Fetcher<E> {
    pub fn new(context: E, config: &ValidatorConfig) -> Self {
        let worker_key = config.genesis.get_bank(config.bank).worker_key;
        let workers =
            WorkerPool::new(context.child("workers"), config.signing_key.clone(), &config.worker_addresses, worker_key);
        Self { context, workers }
    }

    pub(super) fn start_fetch(&self, block: &Arc<HashedBlock>) -> OperationFetch {
        let (sender, operations) = oneshot::channel();
        let workers = self.workers.clone();
        let block = block.clone();
        let task = self.context.child("fetch").spawn(|context| async move {
            _ = sender.send(fetch_operations(&context, &workers, &block.batches).await);
        });
        OperationFetch { operations, _task: task.abort_on_drop() }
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
