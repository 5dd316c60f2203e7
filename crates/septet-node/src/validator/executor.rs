//! Fetches the operations of blocks from the workers and executes the finalized ones.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use commonware_runtime::AbortOnDrop;
use futures::{StreamExt as _, stream};
use septet_crypto::Digest;
use septet_ledger::{Height, Operation, batch::BatchCertificate, execution};
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_messages::worker::WorkerPool;
use septet_store::{ExecutedBlock, Store};
use tokio::sync::oneshot;

use super::{Validator, block::HashedBlock, progress::BlockResult};

/// Operations are fetched for this many blocks above the executed height. All fetched blocks share one sync.
const PIPELINE_DEPTH: u64 = 16;
const MAX_CONCURRENT_FETCHES_PER_BLOCK: usize = 64;
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Interval at which a waiting executor reconsiders state transfer and readiness.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// State transfer starts after this many polls without an executable block, if a higher checkpoint is certified.
const MAX_STALLED_POLL_COUNT: u32 = 15;
/// State transfer starts when a certified checkpoint is this many blocks ahead.
const MAX_EXECUTION_LAG: u64 = 256;

/// The download of one block's operations. Dropping it cancels the download.
pub struct OperationFetch {
    block: Arc<HashedBlock>,
    operations: oneshot::Receiver<Vec<Operation>>,
    _task: AbortOnDrop<()>,
}

/// Downloads for blocks that are proposed but not yet in the executor's pipeline, by height and digest.
pub type Prefetches = BTreeMap<(Height, Digest), OperationFetch>;

impl<E: Environment> Validator<E> {
    /// Starts to download the operations of a proposed block, so that they are present when it is finalized.
    pub(super) fn prefetch_operations(&self, block: &Arc<HashedBlock>) {
        let is_near = block.height <= self.progress.lock().executed_height + PIPELINE_DEPTH;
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

    /// Executes finalized blocks in order, and uses state transfer when they are unavailable or too many.
    pub(super) async fn execute_chain(self: Arc<Self>, mut store: Store) -> anyhow::Result<Infallible> {
        let (mut pipeline, mut stalled_poll_count) = (VecDeque::new(), 0);
        loop {
            let executed_height = store.get_checkpoint().height;
            let lag = self.progress.lock().get_highest_certified_height().count_blocks_above(executed_height);
            if lag > MAX_EXECUTION_LAG || stalled_poll_count >= MAX_STALLED_POLL_COUNT {
                pipeline.clear();
                stalled_poll_count = 0;
                self.progress.update(|progress| progress.is_ready = false);
                store = self.transfer_state(store).await?;
                continue;
            }
            self.update_readiness();
            match run_with_timeout(&self.context, POLL_INTERVAL, self.receive_blocks(&mut pipeline, executed_height))
                .await
            {
                Some(blocks) => (store, stalled_poll_count) = (self.execute_blocks(store, blocks?).await?, 0),
                None => stalled_poll_count += u32::from(lag > 0),
            }
        }
    }

    /// Waits for the operations of the next block, and returns them with those of all following complete blocks.
    async fn receive_blocks(
        &self,
        pipeline: &mut VecDeque<OperationFetch>,
        executed_height: Height,
    ) -> anyhow::Result<Vec<(Arc<HashedBlock>, Vec<Operation>)>> {
        let heights = executed_height.0 + 1 + pipeline.len() as u64..=executed_height.0 + PIPELINE_DEPTH;
        let find_blocks = |chain: &mut super::Chain| {
            let blocks: Vec<_> =
                heights.clone().map_while(|height| chain.get_finalized_block(Height(height)).cloned()).collect();
            (!blocks.is_empty() || *heights.start() > executed_height.0 + 1).then_some(blocks)
        };
        for block in self.chain.wait_until(find_blocks).await {
            let mut prefetches = self.prefetches.lock();
            let prefetch = prefetches.remove(&(block.height, block.digest));
            prefetches.retain(|&(height, _), _| height > block.height);
            pipeline.push_back(prefetch.unwrap_or_else(|| self.start_fetch(block)));
        }
        let mut next_operations = Some((&mut pipeline[0].operations).await?);
        let mut blocks = Vec::new();
        while let Some(operations) = next_operations {
            blocks.extend(pipeline.pop_front().map(|fetch| (fetch.block, operations)));
            next_operations = pipeline.front_mut().and_then(|fetch| fetch.operations.try_recv().ok());
        }
        Ok(blocks)
    }

    async fn execute_blocks(
        &self,
        mut store: Store,
        blocks: Vec<(Arc<HashedBlock>, Vec<Operation>)>,
    ) -> anyhow::Result<Store> {
        if let Some((first, _)) =
            blocks.first().filter(|(first, _)| first.height > Height(1) && first.parent.0 != store.get_consensus_data())
        {
            self.halt_bank(format!(
                "the finalized block at height {} does not extend the executed ledger",
                first.height
            ));
            return std::future::pending().await;
        }
        let convert_block = |(block, operations): (Arc<HashedBlock>, _)| {
            (
                execution::Block {
                    height: block.height,
                    time_ms: block.time_ms,
                    consensus_data: block.digest.0.into(),
                    operations,
                },
                block,
            )
        };
        let (inputs, blocks): (Vec<_>, Vec<_>) = blocks.into_iter().map(convert_block).unzip();
        let start_time = self.context.current();
        let (results, store) = run_blocking(&self.context, move || (store.execute_blocks(inputs), store)).await;
        let results = results?;
        metrics::histogram!("septet_execution_seconds")
            .record(self.context.current().duration_since(start_time).unwrap_or_default());
        let checkpoints = results.iter().map(|result| result.checkpoint).collect();
        let results: Vec<_> = blocks.iter().zip(results).map(|(block, result)| split_result(block, result)).collect();
        self.progress.update(|progress| results.into_iter().for_each(|result| progress.add_result(result)));
        self.sign_checkpoints(checkpoints);
        Ok(store)
    }
}

/// Returns the operations of `batches` in order. It retries each batch until a worker supplies it.
async fn fetch_operations(
    context: &impl Environment,
    workers: &WorkerPool,
    batches: &[BatchCertificate],
) -> Vec<Operation> {
    let fetch_batch = |index: usize| async move {
        loop {
            match workers.fetch_operations(&batches[index]).await {
                Ok(operations) => return operations,
                Err(error) => tracing::debug!(%error, "cannot fetch a batch"),
            }
            context.sleep(FETCH_RETRY_DELAY).await;
        }
    };
    let mut operations = Vec::with_capacity(batches.iter().map(|batch| batch.header.operation_count as usize).sum());
    let mut fetches = stream::iter(0..batches.len()).map(fetch_batch).buffered(MAX_CONCURRENT_FETCHES_PER_BLOCK);
    while let Some(batch_operations) = fetches.next().await {
        operations.extend(batch_operations);
    }
    operations
}

/// Assigns the outcomes of an executed block to its batches.
fn split_result(block: &HashedBlock, result: ExecutedBlock) -> BlockResult {
    let ExecutedBlock { outcomes, entries, frontier_before, .. } = result;
    let operation_count = outcomes.len();
    let mut outcomes = outcomes.into_iter();
    let take_outcomes = |(digest, batch): (_, &BatchCertificate)| {
        (digest, outcomes.by_ref().take(batch.header.operation_count as usize).collect())
    };
    let batches = block.list_batches().map(take_outcomes).collect();
    BlockResult { height: block.height, frontier_before, entries, batches, operation_count }
}
