//! Admits batch certificates, and proposes and verifies blocks.

use std::{sync::Arc, time::Duration};

use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_ledger::{
    batch::{BatchCertificate, BatchHeader},
    execution::ANCHOR_INTERVAL_MS,
};
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_messages::validator::{Block, BlockFormat, PeerMessage, Round};
use tokio::sync::Semaphore;

use super::{
    Orderer,
    block::{HashedBlock, is_batch_expired, is_batch_live},
    chain::{Ancestry, Chain},
    pool::Pool,
};
use crate::validator::log::Effect;

/// Limits the block rate, and so the cost of consensus, where the network alone would not.
const MIN_BLOCK_INTERVAL_MS: u64 = 25;
/// A notarized block that gathers no finalization needs a descendant. The leader waits this long before it adds one.
const EMPTY_BLOCK_DELAY: Duration = Duration::from_millis(50);
/// A leader lists no batches while execution is this many blocks behind, at its own bank and at a quorum.
const MAX_UNEXECUTED_BLOCK_COUNT: u64 = 64;
/// After an invalid certificate, nothing from its origin is verified for this time.
const INVALID_BATCH_PENALTY: Duration = Duration::from_secs(1);

impl<E: Environment> Orderer<E> {
    pub(super) fn update_pool(&self, change: impl FnOnce(&mut Pool)) {
        self.pool.update(|pool| {
            change(pool);
            self.engine_clock.set_has_work(!pool.is_empty());
        });
    }

    /// Adds the new, live and valid certificates among those that a worker of `origin` sent to the pool.
    pub async fn admit_batches(&self, origin: BankId, certificates: Vec<BatchCertificate>) {
        let time_ms = self.get_time_ms().max(self.chain.lock().get_finalized_time_ms());
        let is_admissible = |pool: &Pool, batch: &BatchCertificate| {
            batch.header.origin == origin && is_batch_live(&batch.header, time_ms) && pool.has_capacity_for(batch)
        };
        self.admit_certificates(origin, &self.admission_permits, certificates, is_admissible).await;
    }

    /// Adds the new and valid certificates among those that the validator of `sender` relayed to the pool.
    pub async fn admit_relayed_batches(&self, sender: BankId, certificates: Vec<BatchCertificate>) {
        let time_ms = self.chain.lock().get_finalized_time_ms();
        let is_unexpired = |_: &Pool, batch: &BatchCertificate| !is_batch_expired(&batch.header, time_ms);
        self.admit_certificates(sender, &self.relay_permits, certificates, is_unexpired).await;
    }

    async fn admit_certificates(
        &self,
        sender: BankId,
        permits: &[Semaphore; BANK_COUNT],
        certificates: Vec<BatchCertificate>,
        is_admissible: impl Fn(&Pool, &BatchCertificate) -> bool,
    ) {
        // One permit per sender bounds the CPU time that it can consume, and none of its certificates is verified twice.
        let _permit = permits[sender.to_index()].acquire().await;
        let mut batches: Vec<_> = certificates.into_iter().map(|batch| (batch.get_digest(), batch)).collect();
        batches.sort_unstable_by_key(|&(digest, _)| digest);
        batches.dedup_by_key(|&mut (digest, _)| digest);
        {
            let (pool, chain) = (self.pool.lock(), self.chain.lock());
            batches.retain(|(digest, batch)| {
                let is_new = pool.find_batch(*digest, &batch.header).is_none() && !chain.is_batch_finalized(digest);
                is_new && is_admissible(&pool, batch)
            });
        }
        if !self.verify_batches(batches).await {
            self.report_misbehavior(sender, "it sent an invalid batch certificate");
            self.context.sleep(INVALID_BATCH_PENALTY).await;
        }
    }

    /// Returns whether all signatures are valid, and if so adds the batches to the pool.
    async fn verify_batches(&self, batches: Vec<(Digest, BatchCertificate)>) -> bool {
        if batches.is_empty() {
            return true;
        }
        metrics::counter!("septet_consensus_verified_batches_total").increment(batches.len() as u64);
        let genesis = self.config.genesis.clone();
        let verify = move || batches.iter().all(|(_, batch)| batch.verify(&genesis).is_ok()).then_some(batches);
        let Some(batches) = run_blocking(&self.context, verify).await else { return false };
        self.update_pool(|pool| {
            let chain = self.chain.lock();
            for (digest, batch) in batches.into_iter().filter(|(digest, _)| !chain.is_batch_finalized(digest)) {
                pool.add_batch(digest, batch);
            }
        });
        true
    }

    /// Builds and stores a child of `parent_digest` as soon as there is content, or when an empty block is due.
    pub async fn propose_block(&self, round: Round, parent_digest: Digest) -> Digest {
        let ancestry = self.obtain_ancestry(parent_digest).await;
        let delay_ms = (ancestry.parent.time_ms + MIN_BLOCK_INTERVAL_MS).saturating_sub(self.get_time_ms());
        if delay_ms > 0 {
            self.context.sleep(Duration::from_millis(delay_ms.min(MIN_BLOCK_INTERVAL_MS))).await;
        }
        // A wallet cannot spend its change before the next anchor, so an empty block is due then.
        let next_anchor_ms = (ancestry.parent.time_ms + 1).next_multiple_of(ANCHOR_INTERVAL_MS);
        let mut block = loop {
            let has_content = |block: &Block| !block.batches.is_empty() || !block.nonces.is_empty();
            let content =
                self.pool.wait_until(|pool| Some(self.build_block(round, pool, &ancestry)).filter(has_content));
            let anchor_delay = Duration::from_millis(next_anchor_ms.saturating_sub(self.get_time_ms()));
            let idle_time = self.engine_clock.get_remaining_idle_time().min(anchor_delay);
            if let Some(block) = run_with_timeout(&self.context, idle_time.min(EMPTY_BLOCK_DELAY), content).await {
                break block;
            }
            let pool = self.pool.lock();
            if idle_time <= EMPTY_BLOCK_DELAY || !pool.is_empty() {
                break self.build_block(round, &pool, &ancestry);
            }
        };
        self.config.hooks.edit_proposal(&mut block).await;
        let block = HashedBlock::new(Arc::new(block));
        self.store_block(&block);
        block.digest
    }

    fn build_block(&self, round: Round, pool: &Pool, ancestry: &Ancestry) -> Block {
        let parent = &ancestry.parent;
        let time_ms = self.get_time_ms().max(parent.time_ms + 1);
        let chain = self.chain.lock();
        let is_new = |digest, header: &BatchHeader| chain.is_batch_ordered(ancestry, digest, header) == Some(false);
        let has_backlog =
            parent.height > self.progress.read().get_highest_executed_height() + MAX_UNEXECUTED_BLOCK_COUNT;
        Block {
            format: BlockFormat::V2 { round, suspensions: Vec::new() },
            height: parent.height + 1,
            parent: parent.digest,
            time_ms,
            nonces: pool.list_nonces().filter(|nonce| !ancestry.unfinalized_content.contains(nonce)).collect(),
            batches: if has_backlog { Vec::new() } else { pool.select_batches(time_ms, is_new) },
        }
    }

    /// Sends this validator's block `digest` to all peers, with the certificates of its batches.
    pub fn broadcast_proposal(&self, digest: &Digest) {
        let Some(block) = self.chain.lock().get_block(digest).cloned() else { return };
        let certificates = {
            let pool = self.pool.lock();
            block.list_batches().filter_map(|(digest, header)| pool.find_batch(digest, header).cloned()).collect()
        };
        for message in [PeerMessage::Proposal(block.block.clone()), PeerMessage::BatchCertificates(certificates)] {
            self.log.queue_effect(Effect::Send { recipient: None, message });
        }
    }

    /// Checks the proposed block `digest` and stores it if it is valid. Waits for the certificates of its batches, and while
    /// its time is too far ahead.
    pub async fn verify_block(&self, round: Round, parent_digest: Digest, digest: Digest) -> Result<(), &'static str> {
        let (blocks, ancestry) = futures::join!(self.obtain_blocks(digest, 1), self.obtain_ancestry(parent_digest));
        let block = &blocks[0];
        block.check_structure(round, &ancestry.parent)?;
        let has_duplicate = |chain: &mut Chain| {
            block.list_batches().try_fold(false, |found, (digest, batch)| {
                Some(found | chain.is_batch_ordered(&ancestry, digest, batch)?)
            })
        };
        if self.chain.wait_until(has_duplicate).await {
            return Err("an ancestor lists one of the batches");
        }
        let has_all_batches =
            |pool: &mut Pool| block.list_batches().all(|(digest, header)| pool.find_batch(digest, header).is_some());
        self.pool.wait_until(|pool| has_all_batches(pool).then_some(())).await;
        let earliest_vote_time_ms = block.time_ms.saturating_sub(self.config.genesis.max_clock_skew_ms);
        while self.get_time_ms() < earliest_vote_time_ms {
            self.context.sleep(Duration::from_millis(MIN_BLOCK_INTERVAL_MS)).await;
        }
        self.store_block(block);
        Ok(())
    }
}
