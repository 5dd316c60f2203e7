//! Obtains the batches that a proposal lists without a certificate, if their origin did not send them to this bank.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use commonware_runtime::AbortOnDrop;
use futures::future::join_all;
use septet_consensus::terms::Term;
use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_ledger::batch::{BatchAcknowledgement, BatchHeader};
use septet_link::{Environment, run_with_timeout};
use septet_messages::validator::PeerMessage;

use super::{
    Orderer,
    block::{HashedBlock, is_batch_live},
    proposals::{MAX_UNCERTIFIED_BYTES, has_all_batches},
};

/// A batch counts as missing this long after its proposal arrived. It grows with the timeouts.
const MISSING_BATCH_DELAY: Duration = Duration::from_millis(12);

impl<E: Environment> Orderer<E> {
    /// Starts to obtain the missing batches of `block` from `sender`, if that is the leader of this term or the next.
    ///
    /// The engine verifies one block at a time, so fetches that started only then would add up.
    pub(super) fn start_batch_fetch(
        self: &Arc<Self>,
        sender: BankId,
        block: &Arc<HashedBlock>,
    ) -> Option<AbortOnDrop<()>> {
        let term = Term::from_view(block.get_round()?.view);
        let current_term = self.monitor.lock().get_term();
        let is_current = term >= current_term && term.count_terms_after(current_term) <= 1;
        if !is_current || term.get_leader() != sender || has_all_batches(&self.pool.lock(), block) {
            return None;
        }
        let orderer = self.clone();
        let block = block.clone();
        let fetch = move |context: E| async move {
            let completion = orderer.pool.wait_until(|pool| has_all_batches(pool, &block).then_some(()));
            let delay = orderer.engine_clock.scale_duration(MISSING_BATCH_DELAY);
            let is_missing = run_with_timeout(&context, delay, completion).await.is_none();
            let finalized_tip = orderer.chain.lock().get_finalized_tip().cloned();
            if is_missing && orderer.is_time_current(block.time_ms, finalized_tip.as_deref()) {
                orderer.fetch_missing_batches(sender, &block).await;
            }
        };
        Some(self.context.child("missing_batches").spawn(fetch).abort_on_drop())
    }

    async fn fetch_missing_batches(&self, leader: BankId, block: &HashedBlock) {
        let batches = self.list_missing_batches(block);
        metrics::counter!("septet_consensus_missing_batches_total").increment(batches.len() as u64);
        let origins = BTreeSet::from_iter(batches.iter().map(|(_, header)| header.origin));
        self.peers.send_messages(&Vec::from_iter(
            origins.into_iter().map(|origin| (Some(leader), PeerMessage::MissingBatch { origin })),
        ));
        let fetch_batch = async |(digest, header): (Digest, BatchHeader)| {
            let Some(signature) = self.workers.acknowledge_batch(&header, leader).await else { return };
            self.update_pool(|pool| {
                if !self.chain.lock().is_batch_finalized(&digest) {
                    self.add_acknowledgement(
                        pool,
                        digest,
                        self.config.bank,
                        &BatchAcknowledgement { header, signature },
                    );
                }
            });
        };
        join_all(batches.into_iter().map(fetch_batch)).await;
    }

    /// Returns the missing batches of `block`, up to the size that a correct leader lists without certificates.
    fn list_missing_batches(&self, block: &HashedBlock) -> Vec<(Digest, BatchHeader)> {
        let pool = self.pool.lock();
        let chain = self.chain.lock();
        let mut byte_counts = [0_u32; BANK_COUNT];
        let is_missing = |&(digest, header): &(Digest, &BatchHeader)| {
            if pool.permits_vote(digest, header) || chain.is_batch_finalized(&digest) {
                return false;
            }
            let byte_count = &mut byte_counts[header.origin.to_index()];
            *byte_count = byte_count.saturating_add(header.bodies_size);
            *byte_count <= MAX_UNCERTIFIED_BYTES && is_batch_live(header, block.time_ms)
        };
        block.list_batches().filter(is_missing).map(|(digest, header)| (digest, *header)).collect()
    }

    /// Lists only certified batches of `origin` for the rest of this validator's term. A false report thus costs one
    /// message delay, and a true one cannot repeat.
    pub fn demote_origin(&self, origin: BankId) {
        self.monitor.lock_silently().term.is_origin_demoted[origin.to_index()] = true;
    }
}
