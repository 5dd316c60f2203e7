//! Execution: owns the store, and executes the finalized blocks in order.

mod fetcher;

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use septet_ledger::{Height, Operation, batch::BatchHeader, execution};
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_store::{ExecutedBlock, Store};

pub use self::fetcher::Fetcher;
use self::fetcher::OperationFetch;
use super::{
    Services,
    certifier::Certifier,
    ordering::{FinalizedChain, HashedBlock},
    results::{BlockResult, RecentResults},
    transfer::StateTransfer,
};

/// Operations are fetched for this many blocks above the executed height. All fetched blocks share one sync.
const PIPELINE_DEPTH: u64 = 16;
/// Interval at which a waiting executor reconsiders state transfer.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// State transfer starts after this many polls without an executable block, if a higher checkpoint is certified.
const MAX_STALLED_POLL_COUNT: u32 = 15;
/// State transfer starts when a certified checkpoint is this many blocks ahead.
const MAX_EXECUTION_LAG: u64 = 256;

pub(super) struct ChainExecutor<E> {
    pub context: E,
    pub services: Services<E>,
    pub chain: FinalizedChain,
    pub fetcher: Arc<Fetcher<E>>,
    pub certifier: Arc<Certifier<E>>,
    pub results: Arc<RecentResults>,
}

impl<E: Environment> ChainExecutor<E> {
    /// Executes finalized blocks in order, and uses state transfer when they are unavailable or too many.
    pub async fn execute_chain(self, mut store: Store) -> anyhow::Result<Infallible> {
        let (mut pipeline, mut stalled_poll_count) = (VecDeque::new(), 0);
        loop {
            let executed_height = store.get_checkpoint().height;
            let lag = self.services.progress.read().get_highest_certified_height().count_blocks_above(executed_height);
            if lag > MAX_EXECUTION_LAG || stalled_poll_count >= MAX_STALLED_POLL_COUNT {
                pipeline.clear();
                stalled_poll_count = 0;
                store = self.transfer_state(store).await?;
                continue;
            }
            match run_with_timeout(&self.context, POLL_INTERVAL, self.receive_blocks(&mut pipeline, executed_height))
                .await
            {
                Some(blocks) => (store, stalled_poll_count) = (self.execute_blocks(store, blocks?).await?, 0),
                None => stalled_poll_count += u32::from(lag > 0),
            }
        }
    }

    async fn transfer_state(&self, store: Store) -> anyhow::Result<Store> {
        let Self { context, services, chain, certifier, .. } = self;
        services.progress.set_transferring(true);
        let store = StateTransfer { context, services, chain, certifier }.transfer_state(store).await?;
        services.progress.set_transferring(false);
        Ok(store)
    }

    /// Waits for the operations of the next block, and returns them with those of all following complete blocks.
    async fn receive_blocks(
        &self,
        pipeline: &mut VecDeque<OperationFetch>,
        executed_height: Height,
    ) -> anyhow::Result<Vec<(Arc<HashedBlock>, Vec<Operation>)>> {
        let heights = executed_height + 1 + pipeline.len() as u64..=executed_height + PIPELINE_DEPTH;
        if pipeline.is_empty() {
            self.chain.wait_for_block(executed_height + 1).await;
        }
        pipeline.extend(self.chain.list_blocks(heights).into_iter().map(|block| self.fetcher.take_fetch(block)));
        let Some(next_fetch) = pipeline.front_mut() else { return std::future::pending().await };
        let mut next_operations = Some((&mut next_fetch.operations).await?);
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
            self.services.faults.halt_bank(format!(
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
        for (block, result) in blocks.iter().zip(results) {
            self.results.add_result(split_result(block, result));
        }
        self.services.progress.set_executed_height(store.get_checkpoint().height);
        self.certifier.sign_checkpoints(checkpoints);
        Ok(store)
    }
}

/// Assigns the outcomes of an executed block to its batches.
fn split_result(block: &HashedBlock, result: ExecutedBlock) -> BlockResult {
    let ExecutedBlock { outcomes, entries, frontier_before, .. } = result;
    let operation_count = outcomes.len();
    let mut outcomes = outcomes.into_iter();
    let take_outcomes =
        |(digest, batch): (_, &BatchHeader)| (digest, outcomes.by_ref().take(batch.operation_count as usize).collect());
    let batches = block.list_batches().map(take_outcomes).collect();
    BlockResult { height: block.height, frontier_before, entries, batches, operation_count }
}
