//! Moves each block through fetch, preparation, commit and sync.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use futures::{FutureExt as _, StreamExt as _, future::BoxFuture, stream::FuturesUnordered};
use septet_crypto::Digest;
use septet_ledger::{CertifiedCheckpoint, Checkpoint, Height, Operation, execution};
use septet_link::{Environment, run_blocking};
use septet_messages::validator::Block;
use septet_store::{PreparedBlock, Preparer, Reader, Store, StoreError};

use super::{
    ChainExecutor,
    pending::{BlockState, MAX_PENDING_BLOCKS, PendingBlock, PendingChain},
};
use crate::{
    certifier::{get_block_digest, record_certificate},
    ordering::HashedBlock,
    timers::{get_elapsed_time, record_stage},
};

/// Interval at which the ledger is synced and state transfer is considered.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// State transfer starts after this many idle ticks without a commit, if a higher checkpoint is certified.
const MAX_STALLED_TICK_COUNT: u32 = 15;
/// State transfer starts when a certified checkpoint is ahead by this many blocks, and by [`MAX_EXECUTION_LAG_MS`].
const MAX_EXECUTION_LAG_BLOCKS: u64 = 256;
const MAX_EXECUTION_LAG_MS: u64 = 10_000;
/// No block is executed, and so none is signed, that is ahead of the synced ledger by this many blocks and by
/// [`MAX_UNSYNCED_TIME_MS`]. Consensus logs retain more than either below a certified checkpoint.
const MAX_UNSYNCED_BLOCKS: u64 = 16;
const MAX_UNSYNCED_TIME_MS: u64 = 5_000;

/// The result of a job on another thread.
enum Completion {
    Prepared(Box<Preparer>, Result<Arc<PreparedBlock>, StoreError>),
    /// With the certificate from which queries are now answered.
    Committed(Box<Store>, Option<Arc<CertifiedCheckpoint>>),
    Synced(Box<Checkpoint>),
    Recorded(Arc<CertifiedCheckpoint>),
}

pub struct Pipeline<'a, E> {
    executor: &'a ChainExecutor<E>,
    pending: PendingChain,
    reader: Reader,
    /// `None` while a job has it.
    preparer: Option<Box<Preparer>>,
    /// `None` while a job has it.
    store: Option<Box<Store>>,
    jobs: FuturesUnordered<BoxFuture<'static, Result<Completion>>>,
    is_syncing: bool,
    synced: Checkpoint,
    committed: Checkpoint,
    /// The last state transfer has failed to reach this height, so the lag behind it starts no other.
    unavailable_height: Height,
    /// When the preparer last became idle.
    idle_start_time: SystemTime,
    stalled_tick_count: u32,
    /// Once it is true, the pipeline only completes the final blocks.
    is_behind: bool,
    /// Whether the last block of this committee is final. Consensus may finalize more, which are never executed.
    has_epoch_ended: bool,
    /// The digest and the checkpoint of that block, until it is synced and signed.
    unsigned_last_block: Option<(Digest, Checkpoint)>,
}

impl<'a, E: Environment> Pipeline<'a, E> {
    /// All blocks of `store` must be synced.
    pub fn new(executor: &'a ChainExecutor<E>, store: Store, root: &Block, unavailable_height: Height) -> Self {
        let checkpoint = store.get_checkpoint();
        let digest = if checkpoint.height == root.height { root.compute_digest() } else { get_block_digest(&store) };
        let config = &executor.services.config;
        let has_epoch_ended =
            store.get_state().get_committee(config.get_genesis()).get_epoch() > config.get_committee_epoch();
        if has_epoch_ended {
            executor.certifier.sign_final_checkpoint(digest, checkpoint);
        }
        Self {
            executor,
            pending: PendingChain::new(checkpoint.height, digest),
            reader: store.get_reader(),
            preparer: Some(Box::new(store.create_preparer())),
            store: Some(Box::new(store)),
            jobs: FuturesUnordered::new(),
            is_syncing: false,
            synced: checkpoint,
            committed: checkpoint,
            unavailable_height,
            idle_start_time: executor.context.current(),
            stalled_tick_count: 0,
            is_behind: false,
            has_epoch_ended,
            unsigned_last_block: None,
        }
    }

    /// Returns the store, with all its blocks synced, once it needs state transfer or a rollback, or must stop.
    pub async fn run_until_behind(mut self) -> Result<Store> {
        let ChainExecutor { context, chain, head, certifier, .. } = self.executor;
        let mut tick = Box::pin(context.sleep(TICK_INTERVAL));
        loop {
            let chain_update = chain.wait_for_update();
            let head_update = head.0.wait_for_update();
            self.is_behind |= head.is_stop_requested();
            if let Err(reason) = self.follow_consensus() {
                self.executor.services.faults.halt_bank(reason);
                return std::future::pending().await;
            }
            self.start_commit();
            if self.has_epoch_ended {
                self.start_sync();
            }
            if self.jobs.is_empty() {
                let error = self.find_final_error();
                if let Some(store) = self.store.take_if(|_| self.is_behind || error.is_some()) {
                    run_blocking(context, move || self.reader.sync_blocks()).await?;
                    return error.map_or(Ok(*store), |error| Err(error.into()));
                }
            }
            let can_prepare = self.can_prepare();
            tokio::select! {
                biased;
                Some(completion) = self.jobs.next() => self.complete_job(completion?),
                certificate = certifier.wait_for_certificate() => self.apply_certificate(certificate),
                operations = receive_operations(&mut self.pending), if can_prepare => self.start_preparation(operations),
                () = &mut tick => {
                    tick = Box::pin(context.sleep(TICK_INTERVAL));
                    self.run_tick();
                }
                () = chain_update => {}
                () = head_update => {}
            }
        }
    }

    /// Makes the pending blocks the finalized ones, followed by the ancestors of the head. Fails with a reason to halt.
    fn follow_consensus(&mut self) -> Result<(), String> {
        let ChainExecutor { context, chain, head, fetcher, .. } = self.executor;
        let (final_height, final_digest) = self.pending.get_last_final();
        let last_height = self.pending.get_committed_height() + MAX_PENDING_BLOCKS;
        let mut blocks = chain.list_blocks(final_height + 1..=last_height);
        let extends_restart_root = |block: &Block| {
            final_height == self.committed.height
                && block.parent == Block::create_restart_root(&self.committed).compute_digest()
        };
        if let Some(first) = blocks.first().filter(|first| first.parent != final_digest && !extends_restart_root(first))
        {
            return Err(format!("the finalized block at height {} does not extend the executed ledger", first.height));
        }
        let finalized_height = final_height + blocks.len() as u64;
        let finalized_digest = blocks.last().map_or(final_digest, |block| block.digest);
        let head = head.0.lock().clone().filter(|head| head.height <= last_height);
        let ancestors = std::iter::successors(head, |block| chain.get_block(&block.parent));
        let unfinalized: Vec<_> = ancestors.take_while(|block| block.height > finalized_height).collect();
        if unfinalized.last().is_some_and(|oldest| oldest.parent == finalized_digest) {
            let is_consecutive = |(block, offset): &(Arc<HashedBlock>, u64)| block.height == finalized_height + *offset;
            blocks.extend(unfinalized.into_iter().rev().zip(1..).take_while(is_consecutive).map(|(block, _)| block));
        }
        self.pending.follow_chain(blocks, |block| PendingBlock {
            state: BlockState::Fetching(fetcher.start_fetch(&block)),
            block,
            arrival_time: context.current(),
            certificate: None,
        });
        self.finalize_blocks(finalized_height);
        Ok(())
    }

    /// Signs and publishes the prepared blocks up to the final one at `height`.
    fn finalize_blocks(&mut self, height: Height) {
        while let Some((block, prepared)) = self.pending.finalize_next_block(|block| block.height <= height) {
            if prepared.get_state().is_epoch_ended() {
                self.has_epoch_ended = true;
                self.unsigned_last_block = Some((block.digest, prepared.result.checkpoint));
            } else {
                self.executor.certifier.sign_final_checkpoint(block.digest, prepared.result.checkpoint);
            }
            self.executor.results.add_block(&block, &prepared);
        }
    }

    /// Returns the error with which the execution of a finalized block has failed.
    fn find_final_error(&mut self) -> Option<StoreError> {
        let PendingBlock { block, state: BlockState::Failed(error), .. } = self.pending.get_next_block()? else {
            return None;
        };
        let finalized = self.executor.chain.list_blocks(block.height..=block.height);
        let is_final = finalized.first().is_some_and(|finalized| finalized.digest == block.digest);
        (is_final && !matches!(error, StoreError::ShardUnavailable { .. })).then(|| error.clone())
    }

    /// Prepares the next block again if no copy of a shard has answered its lookup.
    fn retry_failed_lookup(&mut self) {
        if let Some(pending) = self.pending.get_next_block()
            && let BlockState::Failed(StoreError::ShardUnavailable { .. }) = pending.state
        {
            pending.state = BlockState::Fetching(self.executor.fetcher.start_fetch(&pending.block));
        }
    }

    fn can_prepare(&mut self) -> bool {
        let is_near_synced = |pending: &mut PendingBlock| {
            pending.block.height <= self.synced.height + MAX_UNSYNCED_BLOCKS
                || pending.block.time_ms <= self.synced.time_ms + MAX_UNSYNCED_TIME_MS
        };
        let is_after_epoch = self.has_epoch_ended || self.pending.has_last_block_of_epoch();
        !self.is_behind
            && !is_after_epoch
            && self.preparer.is_some()
            && self.pending.get_next_block().is_some_and(is_near_synced)
    }

    fn start_preparation(&mut self, operations: Vec<Operation>) {
        let committed_height = self.pending.get_committed_height();
        let (Some(pending), Some(mut preparer)) = (self.pending.get_next_block(), self.preparer.take()) else {
            unreachable!("can_prepare was true")
        };
        pending.state = BlockState::Preparing;
        let block = pending.block.clone();
        let wait_start_time = pending.arrival_time.max(self.idle_start_time);
        if !operations.is_empty() {
            record_stage("data_wait", get_elapsed_time(&self.executor.context, wait_start_time));
        }
        self.start_job((!operations.is_empty()).then_some("preparation"), move || {
            preparer.discard_blocks_above(block.height - 1);
            preparer.release_blocks(committed_height);
            let consensus_data = block.digest.0.into();
            let input = execution::Block { height: block.height, time_ms: block.time_ms, consensus_data, operations };
            let prepared = preparer.prepare_block(input);
            Ok(Completion::Prepared(preparer, prepared))
        });
    }

    fn start_commit(&mut self) {
        let Some(mut store) = self.store.take_if(|_| self.pending.list_final_blocks().next().is_some()) else { return };
        let blocks: Vec<_> = self.pending.list_final_blocks().filter_map(PendingBlock::get_prepared).cloned().collect();
        let certificate = self.pending.list_final_blocks().filter_map(|pending| pending.certificate.clone()).last();
        let has_entries = blocks.iter().any(|block| !block.result.entries.is_empty());
        self.start_job(has_entries.then_some("commit"), move || {
            store.commit_blocks(&blocks)?;
            certificate.iter().try_for_each(|certificate| record_certificate(&store.get_reader(), certificate))?;
            Ok(Completion::Committed(store, certificate))
        });
    }

    fn start_recording(&mut self, certificate: Arc<CertifiedCheckpoint>) {
        let reader = self.reader.clone();
        self.start_job(None, move || {
            record_certificate(&reader, &certificate).map(|()| Completion::Recorded(certificate))
        });
    }

    /// Runs `job` on another thread, and records its duration if it has a `stage`.
    fn start_job(&mut self, stage: Option<&'static str>, job: impl FnOnce() -> Result<Completion> + Send + 'static) {
        let clock = self.executor.context.child("job");
        let start_time = clock.current();
        let result = run_blocking(&clock, job);
        let record_duration = move |_: &_| {
            stage.into_iter().for_each(|stage| record_stage(stage, get_elapsed_time(&clock, start_time)));
        };
        self.jobs.push(result.inspect(record_duration).boxed());
    }

    fn complete_job(&mut self, completion: Completion) {
        let ChainExecutor { context, services, certifier, .. } = self.executor;
        match completion {
            Completion::Prepared(preparer, result) => {
                self.preparer = Some(preparer);
                self.idle_start_time = context.current();
                let is_awaited = |pending: &&mut PendingBlock| matches!(pending.state, BlockState::Preparing);
                if let Some(pending) = self.pending.get_next_block().filter(is_awaited) {
                    let arrival_time = (!pending.block.batches.is_empty()).then_some(pending.arrival_time);
                    if let Ok(prepared) = &result
                        && !prepared.get_state().is_epoch_ended()
                    {
                        certifier.add_checkpoint(pending.block.digest, prepared.result.checkpoint, arrival_time);
                    }
                    pending.state = result.map_or_else(BlockState::Failed, BlockState::Prepared);
                }
            }
            Completion::Committed(store, recorded_certificate) => {
                let checkpoint = store.get_checkpoint();
                self.store = Some(store);
                self.committed = checkpoint;
                self.stalled_tick_count = 0;
                services.progress.set_executed_height(checkpoint.height);
                let certificate = self.pending.remove_committed(checkpoint.height);
                if let Some(newest) = certificate.filter(|newest| Some(newest) != recorded_certificate.as_ref()) {
                    self.start_recording(newest);
                }
                if let Some(recorded) = recorded_certificate {
                    certifier.publish_recorded(recorded);
                }
            }
            Completion::Synced(checkpoint) => {
                self.is_syncing = false;
                self.synced = *checkpoint;
                // The next committee drops this one's consensus logs, so the signers' stores must have the block.
                if let Some((digest, last)) = self.unsigned_last_block.take_if(|(_, last)| *last == self.synced) {
                    certifier.sign_final_checkpoint(digest, last);
                }
            }
            Completion::Recorded(certificate) => certifier.publish_recorded(certificate),
        }
    }

    /// A certificate proves that its block is final, so the results need not wait for the finalization or the commit.
    fn apply_certificate(&mut self, certificate: Arc<CertifiedCheckpoint>) {
        let height = certificate.checkpoint.height;
        if height <= self.pending.get_committed_height() {
            return self.start_recording(certificate);
        }
        let is_certified = |pending: &&mut PendingBlock| {
            pending.get_prepared().is_some_and(|prepared| prepared.result.checkpoint == certificate.checkpoint)
        };
        // If the block has been discarded, a later certificate or a peer's covers it.
        if let Some(pending) = self.pending.get_block(height).filter(is_certified) {
            pending.certificate = Some(certificate.clone());
            self.finalize_blocks(height);
            self.executor.services.progress.raise_certified(certificate);
        }
    }

    fn run_tick(&mut self) {
        self.executor.certifier.resend_final_signature();
        self.retry_failed_lookup();
        let highest = self.executor.services.progress.read().get_highest_certified().map(|highest| highest.checkpoint);
        let committed_height = self.pending.get_committed_height();
        if let Some(highest) = highest.filter(|highest| highest.height > committed_height) {
            self.stalled_tick_count += u32::from(self.jobs.is_empty());
            self.is_behind |= self.stalled_tick_count >= MAX_STALLED_TICK_COUNT
                || (highest.height > committed_height + MAX_EXECUTION_LAG_BLOCKS
                    && highest.time_ms > self.committed.time_ms + MAX_EXECUTION_LAG_MS
                    && highest.height > self.unavailable_height);
        }
        self.is_behind |= self.executor.services.progress.read().rollback_height.is_some();
        self.start_sync();
    }

    fn start_sync(&mut self) {
        if !self.is_syncing && !self.is_behind && self.synced.height < self.pending.get_committed_height() {
            self.is_syncing = true;
            let reader = self.reader.clone();
            self.start_job(Some("sync"), move || Ok(Completion::Synced(Box::new(reader.sync_blocks()?))));
        }
    }
}

/// Waits for the operations of the first block that is not prepared.
async fn receive_operations(pending: &mut PendingChain) -> Vec<Operation> {
    match pending.get_next_block().map(|pending| &mut pending.state) {
        Some(BlockState::Fetching(fetch)) => fetch.wait_for_operations().await,
        _ => std::future::pending().await,
    }
}
