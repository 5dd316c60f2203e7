//! Chooses between the highest notarized block and the highest certified checkpoint as the root of an all-bank restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
};

use anyhow::{Context as _, Result, bail, ensure};
use futures::StreamExt as _;
use septet_consensus::{REPORT_POLL_INTERVAL, RESTART_LOG_INTERVAL, RestartRoot};
use septet_crypto::{Digest, MAX_FAULTY_BANKS};
use septet_ledger::{Checkpoint, Height, Restart, Sequence};
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_messages::{
    validator::{Block, Request, Response, RestartConsent, RestartEpoch},
    worker::MAX_DIGEST_COUNT,
};

use super::{HashedBlock, Orderer};
use crate::faults::{BlockLoss, LostBlocksError, UnprovenEntriesError};

impl<E: Environment> Orderer<E> {
    /// Stores and returns the root, and removes the ledger store's blocks that it does not extend.
    ///
    /// The root is the notarized block `logged_digest` if that extends the highest certified checkpoint of any store, or
    /// its last ancestor that can be executed. Fails if it drops a block that may have been acknowledged, unless
    /// `consent` permits that.
    pub(super) async fn prepare_root(&self, consent: &RestartConsent, logged_digest: Digest) -> Result<RestartRoot> {
        let committee_end = self.config.committees.get_changes().last().map(|change| *change.get_checkpoint());
        let certified = self.certify_stored_checkpoint().await?.into_iter().chain(committee_end);
        let certified = certified.max_by_key(|checkpoint| checkpoint.height);
        let certified_height = certified.map_or(Height::ZERO, |checkpoint| checkpoint.height);
        let highest = self.progress.read().get_highest_certified().map(|certified| certified.checkpoint);
        let logged = self.obtain_blocks(logged_digest, 1).await.remove(0);
        // Height and time increase along a chain, so this rules out a block even if its ancestors are lost.
        let may_extend = certified.is_none_or(|last| logged.height >= last.height && logged.time_ms >= last.time_ms);
        let last_height = if may_extend { self.compare_with_store(&logged, certified_height).await? } else { None };
        let (root, last_height, has_lost_batch) = match last_height {
            Some(last_height) => {
                // The own workers may be stopped, and a root that keeps all blocks loses nothing.
                let root = tokio::select! {
                    biased;
                    root = self.find_executable_root(logged.clone(), certified_height) => root,
                    () = self.wait_for_root_signers(consent.epoch, logged.digest) => logged.clone(),
                };
                let (last_height, has_lost_batch) = (last_height.min(root.height), root.digest != logged.digest);
                (root, last_height, has_lost_batch)
            }
            None => {
                let checkpoint =
                    certified.context("the highest notarized block does not extend the ledger's genesis")?;
                tracing::warn!(height = %certified_height, "restarting from a certified checkpoint that no consensus log extends, once this bank has its blocks");
                self.wait_for_stored_height(certified_height).await;
                (HashedBlock::new(Arc::new(Block::create_restart_root(&checkpoint))), certified_height, false)
            }
        };
        let blocks = self.list_uncertified_blocks(root.clone(), certified_height).await;
        let is_dropped = |highest: &Checkpoint| {
            let is_kept = |block: &Arc<HashedBlock>| (block.height, block.time_ms) == (highest.height, highest.time_ms);
            highest.height > certified_height && !blocks.iter().any(is_kept)
        };
        let loss = match highest.filter(is_dropped) {
            _ if has_lost_batch => Some(BlockLoss::Batch { last_height: logged.height }),
            dropped => dropped.map(|checkpoint| BlockLoss::Certified { last_height: checkpoint.height }),
        };
        if let Some(loss) = loss {
            let error = LostBlocksError { height: root.height, loss };
            ensure!(consent.discard_height.is_some_and(|height| height <= root.height), error);
            tracing::warn!(height = %root.height, %loss, "the restart drops the blocks above this height, as the operator has permitted");
        }
        self.discard_blocks_above(last_height).await?;
        self.store_block(&root);
        Ok(RestartRoot {
            digest: root.digest,
            height: root.height,
            block_times_ms: blocks.iter().take(Restart::MAX_BLOCK_TIME_COUNT).map(|block| block.time_ms).collect(),
            first_uncertain_sequence: Sequence(certified.map_or(0, |checkpoint| checkpoint.entry_count)),
        })
    }

    /// Waits until three peers have signed `root_digest` in `epoch`.
    ///
    /// One of them is honest, and the first honest signer has found a holder of each batch.
    async fn wait_for_root_signers(&self, epoch: RestartEpoch, root_digest: Digest) {
        let mut reports = self.peers.poll_peers(&self.context, Request::GetVoteReport, REPORT_POLL_INTERVAL);
        let mut signers = BTreeSet::new();
        while signers.len() <= MAX_FAULTY_BANKS {
            let Some((bank, Response::VoteReport(report))) = reports.next().await else { continue };
            let consent = report.restart_consent.filter(|consent| consent.epoch == epoch);
            if consent
                .and_then(|consent| consent.signed_restart)
                .is_some_and(|signed| signed.0.root_digest == root_digest)
            {
                signers.insert(bank);
            }
        }
    }

    /// Returns `last` and its ancestors above `certified_height`, newest first.
    async fn list_uncertified_blocks(&self, last: Arc<HashedBlock>, certified_height: Height) -> Vec<Arc<HashedBlock>> {
        let mut blocks = vec![last];
        while let Some(oldest) =
            blocks.last().filter(|block| block.height > certified_height + 1 && !block.is_restart_root())
        {
            let ancestors = self.obtain_blocks(oldest.parent, oldest.height - certified_height - 1).await;
            blocks.extend(ancestors);
        }
        blocks.retain(|block| block.height > certified_height);
        blocks
    }

    /// Returns `last`, or the parent of its first ancestor above `certified_height` that lists a lost batch.
    async fn find_executable_root(&self, last: Arc<HashedBlock>, certified_height: Height) -> Arc<HashedBlock> {
        let blocks = self.list_uncertified_blocks(last.clone(), certified_height).await;
        let digests = Vec::from_iter(blocks.iter().rev().flat_map(|block| &block.batch_digests).copied());
        for digests in digests.chunks(MAX_DIGEST_COUNT) {
            let lost_digests = self.list_lost_batches(digests).await;
            let has_lost_batch =
                |block: &&Arc<HashedBlock>| block.batch_digests.iter().any(|digest| lost_digests.contains(digest));
            if let Some(first) = blocks.iter().rfind(has_lost_batch) {
                return self.obtain_blocks(first.parent, 1).await.remove(0);
            }
        }
        last
    }

    /// Waits until a worker has each batch of `digests` or all workers lack it, and returns the latter.
    async fn list_lost_batches(&self, digests: &[Digest]) -> Vec<Digest> {
        let mut lookup = pin!(async {
            loop {
                match self.workers.list_lost_batches(digests).await {
                    Some(lost_digests) => return lost_digests,
                    None => self.context.sleep(REPORT_POLL_INTERVAL).await,
                }
            }
        });
        loop {
            match run_with_timeout(&self.context, RESTART_LOG_INTERVAL, &mut lookup).await {
                Some(lost_digests) => return lost_digests,
                None => tracing::warn!(
                    "the restart waits for a batch that this bank's workers have not found or cannot look up; start all workers of all banks"
                ),
            }
        }
    }

    async fn wait_for_stored_height(&self, height: Height) {
        self.progress.wait_until(|progress| (progress.executed_height >= height).then_some(())).await;
    }

    /// Returns the height up to which the store may keep its blocks under the root `logged`, or `None` if `logged`
    /// does not extend the block at `certified_height`.
    ///
    /// A checkpoint does not show its block's digest, so this bank first obtains that block by state transfer.
    async fn compare_with_store(&self, logged: &Arc<HashedBlock>, certified_height: Height) -> Result<Option<Height>> {
        tracing::info!(height = %certified_height, "comparing the highest notarized block with the certified ledger, once this bank has its blocks");
        self.wait_for_stored_height(certified_height).await;
        let digests = self.fetch_chain_digests(logged, certified_height).await;
        let last_height = self.progress.read().executed_height.min(logged.height);
        for (height, result) in [(last_height, logged.height), (certified_height, certified_height)] {
            // Below the root of an earlier restart there is no digest, and that root stands for a certified block.
            let Some(&digest) = digests.get(&height) else { return Ok(Some(result)) };
            if self.is_stored_block(height, digest).await? {
                return Ok(Some(result));
            }
        }
        Ok(None)
    }

    /// Returns the digests of `last` and of its ancestors, down to `first_height` or to the root of an earlier restart.
    async fn fetch_chain_digests(&self, last: &Arc<HashedBlock>, first_height: Height) -> BTreeMap<Height, Digest> {
        let (mut digests, mut blocks) = (BTreeMap::from([(last.height, last.digest)]), vec![last.clone()]);
        loop {
            for block in &blocks {
                if block.height <= first_height || block.is_restart_root() {
                    return digests;
                }
                digests.insert(block.height - 1, block.parent);
            }
            match digests.first_key_value() {
                Some((&height, &digest)) if height > first_height => {
                    blocks = self.obtain_blocks(digest, height - first_height).await;
                }
                _ => return digests,
            }
        }
    }

    /// Returns whether `digest` is that of the store's block at `height`, or of a root that stands for that block.
    async fn is_stored_block(&self, height: Height, digest: Digest) -> Result<bool> {
        if digest == self.consensus.get_root_digest(None) {
            return Ok(true);
        }
        let reader = self.certifier.get_reader().clone();
        Ok(run_blocking(&self.context, move || reader.read_consensus_data(height)).await? == digest.0
            || Block::create_restart_root(&self.read_stored_checkpoint(height).await?).compute_digest() == digest)
    }

    async fn read_stored_checkpoint(&self, height: Height) -> Result<Checkpoint> {
        let reader = self.certifier.get_reader().clone();
        let checkpoint = run_blocking(&self.context, move || reader.get_checkpoint(height)).await?;
        checkpoint.with_context(|| format!("the ledger store lacks height {height}"))
    }

    /// Removes the store's blocks above `height`, which no peer could verify. Fails if they have entries, since a
    /// client may hold their certificate.
    async fn discard_blocks_above(&self, height: Height) -> Result<()> {
        let progress = self.progress.read().clone();
        let executed_height = progress.executed_height;
        if executed_height <= height {
            return Ok(());
        }
        let first_sequence = self.read_stored_checkpoint(height).await?.entry_count;
        let entry_count = self.read_stored_checkpoint(executed_height).await?.entry_count;
        if entry_count > first_sequence {
            bail!(UnprovenEntriesError { height, first_sequence, last_sequence: entry_count - 1 });
        }
        ensure!(
            progress.certified.is_some(),
            "cannot restart: the highest block in any consensus log or certificate has height {height}, but height {executed_height} has been executed and this ledger store has no certificate; restore another copy of it"
        );
        self.progress.set_rollback_height(Some(height));
        self.progress.wait_until(|progress| progress.rollback_height.is_none().then_some(())).await;
        Ok(())
    }
}
