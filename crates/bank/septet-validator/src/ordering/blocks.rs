//! Receives, fetches, stores and finalizes blocks.

use std::{convert::Infallible, sync::Arc, time::Duration};

use septet_consensus::terms::OPTIMISTIC_VIEW_COUNT;
use septet_crypto::{BankId, Digest};
use septet_link::Environment;
use septet_messages::validator::{Block, MAX_BATCHES_PER_RESPONSE, Request, Response};

use super::{
    CachedProposal, Orderer,
    block::{HashedBlock, is_within_size_limit},
    chain::{Ancestry, ForkError},
};
use crate::peers::{MAX_URGENT_BLOCK_COUNT, Search};

/// Number of unverified proposals that are kept for each bank. A leader can be two windows ahead of a voter.
const PROPOSAL_CACHE_SIZE: usize = 2 * (OPTIMISTIC_VIEW_COUNT as usize + 2);
const MAX_BLOCKS_PER_RESPONSE: u64 = 2_048;
/// Limits the rate at which one bank can request responses of several megabytes.
const BULK_RESPONSE_INTERVAL: Duration = Duration::from_millis(10);
const FETCH_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// The same for many blocks, which only a validator that has been absent needs.
const BULK_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// A peer that lacked a block may have it now, so silent peers delay the next request by only this many hedge delays.
const FETCH_RETRY_TICK_COUNT: u64 = 20;
const BACKFILL_CHECK_INTERVAL: Duration = Duration::from_secs(3);

impl<E: Environment> Orderer<E> {
    /// Keeps a block that `bank` sent until the engine asks for it.
    pub fn cache_proposal(self: &Arc<Self>, bank: BankId, block: Arc<Block>) {
        if !is_within_size_limit(&block) {
            return self.report_misbehavior(bank, "it proposed an oversized block");
        }
        let block = HashedBlock::new(block);
        let batch_fetch = self.start_batch_fetch(bank, &block);
        self.proposals.update(|proposals| {
            let cache = &mut proposals[bank.to_index()];
            cache.truncate(PROPOSAL_CACHE_SIZE - 1);
            cache.push_front(CachedProposal { block, _batch_fetch: batch_fetch });
        });
    }

    /// Adds a valid or notarized block to the chain and the log. Any later vote makes it durable.
    pub fn store_block(&self, block: &Arc<HashedBlock>) {
        block.storage_time.get_or_init(|| self.engine_clock.get_uptime());
        self.chain.update(|chain| {
            if chain.insert_block(block.clone()) {
                self.consensus.append_block(block.block.clone());
            }
        });
        self.head.offer_block(block);
    }

    /// Releases the block `digest` and its ancestors for execution.
    pub(super) fn finalize_block(&self, digest: Digest) {
        let blocks = match self.chain.update(|chain| chain.finalize_block(digest)) {
            Ok(blocks) => blocks,
            Err(ForkError { height }) => {
                return self.faults.halt_bank(format!("two blocks were finalized at height {height}"));
            }
        };
        self.update_pool(|pool| {
            blocks.iter().for_each(|block| pool.remove_finalized(block, self.engine_clock.get_uptime()))
        });
        if let Some(newest) = blocks.first() {
            self.progress.raise_finalized(newest.height, newest.time_ms);
        }
        let nonce = self.nonce.lock().value;
        if let Some(block) = blocks.iter().find(|block| block.nonces.contains(&nonce)) {
            if block.height <= self.nonce.lock().stored_height {
                let reason = format!(
                    "a new block was finalized at height {}, where the ledger store has an older one",
                    block.height
                );
                return self.faults.halt_bank(reason);
            }
            self.nonce.update(|nonce| _ = nonce.block.get_or_insert(block.clone()));
        }
    }

    /// Returns the block `digest`, from a peer if necessary, followed by up to `count - 1` of its ancestors.
    pub async fn obtain_blocks(&self, digest: Digest, count: u64) -> Vec<Arc<HashedBlock>> {
        let find_proposal = |caches: &mut super::ProposalCaches| {
            caches.iter().flatten().map(|proposal| &proposal.block).find(|block| block.digest == digest).cloned()
        };
        let fetch = async {
            loop {
                match self.fetch_blocks(digest, count).await {
                    Some(blocks) => return blocks,
                    None => self.context.sleep(FETCH_HEDGE_DELAY).await,
                }
            }
        };
        tokio::select! {
            biased;
            block = self.chain.wait_until(|chain| chain.get_block(&digest).cloned()) => vec![block],
            block = self.proposals.wait_until(find_proposal) => vec![block],
            blocks = fetch => blocks,
        }
    }

    async fn fetch_blocks(&self, digest: Digest, count: u64) -> Option<Vec<Arc<HashedBlock>>> {
        let count = count.clamp(1, MAX_BLOCKS_PER_RESPONSE);
        let accept_response = |bank, response| {
            let Response::Blocks(blocks) = response else { return None };
            let blocks: Vec<_> = blocks.into_iter().take(count as usize).map(HashedBlock::new).collect();
            let expected_digests = std::iter::once(digest).chain(blocks.iter().map(|block| block.parent));
            let is_valid = blocks.iter().zip(expected_digests).all(|(block, expected)| block.digest == expected);
            if !is_valid {
                self.report_misbehavior(bank, "its blocks do not match the requested digest");
            }
            (is_valid && !blocks.is_empty()).then_some(blocks)
        };
        let search = Search {
            hedge_delay: if count > MAX_URGENT_BLOCK_COUNT { BULK_HEDGE_DELAY } else { FETCH_HEDGE_DELAY },
            retry_tick_count: Some(FETCH_RETRY_TICK_COUNT),
            excluded_banks: &[],
        };
        self.peers.find_response(&self.context, Request::GetBlocks { digest, count }, search, accept_response).await
    }

    /// Returns the block `digest` and its ancestors, as far as they are known and fit in one response.
    pub async fn list_blocks(&self, caller: BankId, digest: Digest, count: u64) -> Vec<Arc<Block>> {
        if count > 1 {
            let _permit = self.bulk_response_permits[caller.to_index()].acquire().await;
            self.context.sleep(BULK_RESPONSE_INTERVAL).await;
        }
        let chain = self.chain.lock();
        let mut batch_count = 0;
        std::iter::successors(chain.get_block(&digest), |block| chain.get_block(&block.parent))
            .take(count.min(MAX_BLOCKS_PER_RESPONSE) as usize)
            .take_while(|block| {
                let has_capacity = batch_count < MAX_BATCHES_PER_RESPONSE;
                batch_count += block.batches.len();
                has_capacity
            })
            .map(|block| block.block.clone())
            .collect()
    }

    /// Returns the chain that ends at the notarized block `parent_digest`, and fetches its unfinalized blocks.
    pub(super) async fn obtain_ancestry(&self, parent_digest: Digest) -> Ancestry {
        loop {
            let missing_digest = match self.chain.lock().get_ancestry(parent_digest) {
                Ok(ancestry) => return ancestry,
                Err(digest) => digest,
            };
            tokio::select! {
                biased;
                ancestry = self.chain.wait_until(|chain| chain.get_ancestry(parent_digest).ok()) => return ancestry,
                blocks = self.obtain_blocks(missing_digest, 1) => self.store_block(&blocks[0]),
            }
        }
    }

    /// Fetches missing finalized blocks, newest first.
    pub async fn backfill_blocks(self: Arc<Self>) -> anyhow::Result<Infallible> {
        loop {
            let find_missing =
                |chain: &mut super::Chain| chain.find_missing_blocks(self.progress.read().executed_height);
            let (digest, count) = self.chain.wait_until(find_missing).await;
            // Every peer may have pruned the blocks, so the download ends once they are no longer needed.
            let wait_until_unneeded = async {
                loop {
                    self.context.sleep(BACKFILL_CHECK_INTERVAL).await;
                    if find_missing(&mut self.chain.lock_silently()).is_none_or(|(missing, _)| missing != digest) {
                        return;
                    }
                }
            };
            tokio::select! {
                biased;
                blocks = self.obtain_blocks(digest, count) => {
                    blocks.iter().rev().for_each(|block| self.store_block(block));
                    self.finalize_block(digest);
                }
                () = wait_until_unneeded => {}
            }
        }
    }
}
