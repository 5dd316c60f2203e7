//! Builds this validator's proposals, and verifies those of other leaders.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use septet_consensus::{
    IDLE_BLOCK_INTERVAL,
    terms::{Term, compute_suspensions, is_term_start},
};
use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_ledger::{
    batch::BatchHeader,
    execution::{ANCHOR_INTERVAL_MS, MIN_ANCHOR_INTERVAL_MS},
};
use septet_link::{Environment, run_with_timeout};
use septet_messages::validator::{Block, BlockFormat, PeerMessage, Round, View};

use super::{
    Orderer,
    admission::CertificateRequest,
    block::{HashedBlock, is_control},
    chain::{Ancestry, Chain},
    pool::{PendingBatch, Pool},
    term_monitor::TermMonitor,
};
use crate::timers::record_stage;

/// Limits the block rate, and so the cost of consensus. A batch waits for half of it on average.
const MIN_BLOCK_INTERVAL: Duration = Duration::from_millis(10);
/// The same while the bank's links are full, where each block costs every bank as many bytes as about two payments.
const MAX_SLOW_LINK_BLOCK_INTERVAL: Duration = Duration::from_millis(150);
/// That interval is at most the view timeout divided by this, which leaves the rest for the message delays.
const INTERVALS_PER_VIEW_TIMEOUT: u32 = 4;
/// The voters' timeouts run while a confirmed batch is waiting. A leader that cannot list it proposes this often.
const EMPTY_BLOCK_DELAY: Duration = Duration::from_millis(40);
/// A leader lists no batches while execution is this many blocks behind, at its own bank and at a quorum.
const MAX_UNEXECUTED_BLOCK_COUNT: u64 = 256;
/// The most bytes of one origin that a block lists without certificates. Voters may have to fetch them from the leader.
pub(super) const MAX_UNCERTIFIED_BYTES: u32 = 128 << 10;
/// An unconfirmed batch that the own worker acknowledged earlier than this has probably not reached the other banks.
const MAX_UNCONFIRMED_AGE: Duration = Duration::from_millis(50);
/// The other banks verify the leader's own batch one delay later than it does. A proposal that lists the batch at once
/// would wait for that verification.
const OWN_BATCH_DELAY: Duration = Duration::from_millis(4);
/// A worker reports a backlog with each batch.
const LINK_BACKLOG_LIFETIME: Duration = Duration::from_secs(1);
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A block, and the batches in it whose certificates the voters need.
struct Draft {
    block: Block,
    certificate_requests: Vec<CertificateRequest>,
}

/// Decides which batches one block lists, and which of them need a certificate.
struct ListingPolicy {
    own_bank: BankId,
    now: Duration,
    max_unconfirmed_age: Duration,
    is_origin_demoted: [bool; BANK_COUNT],
    /// Whether a validator awaits its nonce, before which its workers acknowledge no batch. Its vote may be needed.
    has_pending_nonce: bool,
    /// Whether the bank's links are full. Voters would then get a batch late, and fetch a second copy over those links.
    has_link_backlog: bool,
    /// Whether an origin has an old unconfirmed batch, which its newer unconfirmed ones must not overtake.
    has_stale_batch: [bool; BANK_COUNT],
    uncertified_bytes: [u32; BANK_COUNT],
    certified_digests: BTreeSet<Digest>,
}

impl ListingPolicy {
    /// Returns whether the block lists `batch`. The batches of one origin arrive oldest first.
    fn try_add(&mut self, batch: &PendingBatch) -> bool {
        self.try_add_uncertified(batch) || (batch.is_confirmed() && self.certified_digests.insert(batch.digest))
    }

    fn try_add_uncertified(&mut self, batch: &PendingBatch) -> bool {
        let index = batch.header.origin.to_index();
        let Some(time) = batch.own_acknowledgement_time.filter(|_| !is_control(&batch.header)) else { return false };
        if !batch.is_confirmed() {
            let age = self.now.saturating_sub(time);
            self.has_stale_batch[index] |= age > self.max_unconfirmed_age;
            if self.has_pending_nonce
                || self.has_link_backlog
                || self.has_stale_batch[index]
                || (batch.header.origin == self.own_bank && age < OWN_BATCH_DELAY)
            {
                return false;
            }
        }
        let byte_count = self.uncertified_bytes[index].saturating_add(batch.header.bodies_size);
        let is_listed = !self.is_origin_demoted[index] && byte_count <= MAX_UNCERTIFIED_BYTES;
        if is_listed {
            self.uncertified_bytes[index] = byte_count;
        }
        is_listed
    }
}

fn has_link_backlog(monitor: &TermMonitor, now: Duration) -> bool {
    monitor.link_backlog_time.is_some_and(|time| now < time + LINK_BACKLOG_LIFETIME)
}

fn has_content(block: &Block) -> bool {
    !block.batches.is_empty() || !block.nonces.is_empty()
}

impl<E: Environment> Orderer<E> {
    /// Builds and stores a child of `parent_digest` as soon as there is content, or when an empty block is due.
    pub async fn propose_block(&self, round: Round, parent_digest: Digest) -> Digest {
        let ancestry = self.obtain_ancestry(parent_digest).await;
        self.wait_for_vote_permission(round.view).await;
        if ancestry.parent.is_last_of_term() && !is_term_start(round.view) {
            return std::future::pending().await;
        }
        if self.monitor.lock().declines_term(self.engine_clock.get_uptime()) {
            tracing::debug!("proposing no block, because the consensus log's disk is slower than the quorum");
            return std::future::pending().await;
        }
        let elapsed = self.monitor.lock().get_time_since_parent_vote(round.view, self.engine_clock.get_uptime());
        if let Some(delay) = elapsed.and_then(|elapsed| self.get_block_interval().checked_sub(elapsed)) {
            self.context.sleep(delay).await;
        }
        let Draft { mut block, certificate_requests } = self.wait_for_draft(round, &ancestry).await;
        let start_time = self.engine_clock.get_uptime();
        self.record_proposal_waits(&block, start_time);
        if !certificate_requests.is_empty() {
            let mut uncertified_digests =
                BTreeSet::from_iter(certificate_requests.iter().map(|request| request.digest));
            let (digests, certificates): (Vec<_>, _) =
                self.certify_batches(certificate_requests).await.into_iter().unzip();
            digests.iter().for_each(|digest| _ = uncertified_digests.remove(digest));
            block.batches.retain(|header| !uncertified_digests.contains(&header.compute_digest()));
            self.consensus.broadcast_after_sync(PeerMessage::BatchCertificates(certificates));
        }
        self.config.hooks.edit_proposal(&mut block).await;
        let block = HashedBlock::new(Arc::new(block));
        self.accept_block(round.view, &block, start_time);
        block.digest
    }

    fn get_block_interval(&self) -> Duration {
        if !has_link_backlog(&self.monitor.lock(), self.engine_clock.get_uptime()) {
            return MIN_BLOCK_INTERVAL;
        }
        MAX_SLOW_LINK_BLOCK_INTERVAL.min(self.engine_clock.get_view_timeout() / INTERVALS_PER_VIEW_TIMEOUT)
    }

    /// Proposes fewer blocks, and lists only confirmed batches, for the next [`LINK_BACKLOG_LIFETIME`].
    pub fn record_link_backlog(&self) {
        self.monitor.lock_silently().link_backlog_time = Some(self.engine_clock.get_uptime());
    }

    /// Records how long the leader has held each batch of `block`.
    fn record_proposal_waits(&self, block: &Block, now: Duration) {
        let pool = self.pool.lock();
        let find_time =
            |header: &BatchHeader| pool.find_batch(header.compute_digest(), header)?.own_acknowledgement_time;
        block
            .batches
            .iter()
            .filter_map(find_time)
            .for_each(|time| record_stage("proposal_wait", now.saturating_sub(time)));
    }

    async fn wait_for_draft(&self, round: Round, ancestry: &Ancestry) -> Draft {
        // A wallet cannot spend its change before the next anchor, so an empty block is due then.
        let interval_ms = if ancestry.parent.batches.is_empty() { ANCHOR_INTERVAL_MS } else { MIN_ANCHOR_INTERVAL_MS };
        let next_anchor_ms = (ancestry.parent.time_ms + 1).next_multiple_of(interval_ms);
        let anchor_delay = Duration::from_millis(next_anchor_ms.saturating_sub(self.get_time_ms()));
        // Within a term, the voters' idle time restarts when the parent is notarized, which has not happened yet.
        let idle_time =
            if is_term_start(round.view) { self.engine_clock.get_remaining_idle_time() } else { IDLE_BLOCK_INTERVAL };
        let due_time = self.engine_clock.get_uptime() + anchor_delay.min(idle_time);
        let mut empty_block_time = self.engine_clock.get_uptime() + EMPTY_BLOCK_DELAY;
        // An own batch becomes eligible without a further update of the pool.
        let mut may_have_own_batch = true;
        loop {
            let update = self.pool.wait_for_update();
            let now = self.engine_clock.get_uptime();
            let (draft, is_needed) = self.build_draft(round, ancestry);
            if has_content(&draft.block) || now >= due_time || (is_needed && now >= empty_block_time) {
                return draft;
            }
            if !is_needed {
                empty_block_time = now + EMPTY_BLOCK_DELAY;
            }
            let delay = if is_needed { empty_block_time.min(due_time) } else { due_time } - now;
            let delay = if may_have_own_batch { delay.min(OWN_BATCH_DELAY) } else { delay };
            may_have_own_batch = run_with_timeout(&self.context, delay, update).await.is_some();
        }
    }

    /// Returns the block that this validator would propose now, and whether it must propose one even if it is empty.
    fn build_draft(&self, round: Round, ancestry: &Ancestry) -> (Draft, bool) {
        let parent = &ancestry.parent;
        let time_ms = self.compute_block_time_ms(parent);
        let now = self.engine_clock.get_uptime();
        let max_unconfirmed_age = self.engine_clock.scale_duration(MAX_UNCONFIRMED_AGE);
        let monitor = self.monitor.lock();
        let pool = self.pool.lock();
        let chain = self.chain.lock();
        let has_backlog =
            parent.height > self.progress.read().get_highest_executed_height() + MAX_UNEXECUTED_BLOCK_COUNT;

        let mut policy = ListingPolicy {
            own_bank: self.config.bank,
            now,
            max_unconfirmed_age,
            is_origin_demoted: monitor.term.is_origin_demoted,
            has_pending_nonce: pool.list_nonces().next().is_some(),
            has_link_backlog: has_link_backlog(&monitor, now),
            has_stale_batch: Default::default(),
            uncertified_bytes: Default::default(),
            certified_digests: Default::default(),
        };
        let is_new =
            |batch: &PendingBatch| chain.is_batch_ordered(ancestry, batch.digest, &batch.header) == Some(false);
        let batches = pool.select_batches(time_ms, |batch| !has_backlog && is_new(batch) && policy.try_add(batch));
        let certified_batches = batches.iter().filter(|batch| policy.certified_digests.contains(&batch.digest));
        let block = Block {
            format: BlockFormat::V2 {
                round,
                suspensions: compute_suspensions(parent, round, time_ms),
                is_last_of_term: monitor.is_last_block_due(round.view, now),
            },
            height: parent.height + 1,
            parent: parent.digest,
            time_ms,
            nonces: pool.list_nonces().filter(|nonce| !ancestry.unfinalized_content.contains(nonce)).collect(),
            batches: batches.iter().map(|batch| batch.header).collect(),
        };
        // The blocks of an earlier term may gather no finalization of their own, and then need a descendant.
        let is_waiting =
            |batch: &PendingBatch| is_term_start(round.view) || !ancestry.unfinalized_content.contains(&batch.digest);
        let certificate_requests = certified_batches.map(|batch| CertificateRequest::from(*batch)).collect();
        (Draft { block, certificate_requests }, pool.list_confirmed_batches().any(is_waiting))
    }

    /// Sends this validator's block `digest` to all peers.
    pub fn broadcast_proposal(&self, digest: &Digest) {
        if let Some(block) = self.chain.lock().get_block(digest) {
            self.consensus.broadcast_after_sync(PeerMessage::Proposal(block.block.clone()));
        }
    }

    /// Checks the proposed block `digest` and stores it if it is valid.
    ///
    /// It waits while a condition that may be local prevents the vote: a missing batch, or a time that is far off.
    pub async fn verify_block(&self, round: Round, parent_digest: Digest, digest: Digest) -> Result<(), &'static str> {
        let (blocks, ancestry) = futures::join!(self.obtain_blocks(digest, 1), self.obtain_ancestry(parent_digest));
        let block = &blocks[0];
        let start_time = self.engine_clock.get_uptime();
        block.check_structure(round, &ancestry.parent)?;
        let has_duplicate = |chain: &mut Chain| {
            block.list_batches().try_fold(false, |found, (digest, batch)| {
                Some(found | chain.is_batch_ordered(&ancestry, digest, batch)?)
            })
        };
        if self.chain.wait_until(has_duplicate).await {
            return Err("an ancestor lists one of the batches");
        }
        self.wait_for_vote_permission(round.view).await;
        self.pool.wait_until(|pool| has_all_batches(pool, block).then_some(())).await;
        while !self.is_time_current(block.time_ms, Some(&ancestry.parent)) {
            self.context.sleep(CLOCK_POLL_INTERVAL).await;
        }
        self.accept_block(round.view, block, start_time);
        Ok(())
    }

    async fn wait_for_vote_permission(&self, view: View) {
        self.monitor.wait_until(|monitor| monitor.permits_vote(view).then_some(())).await;
    }

    /// Stores a block for which this validator is about to vote, and whose processing began at `start_time`.
    fn accept_block(&self, view: View, block: &Arc<HashedBlock>, start_time: Duration) {
        self.monitor.lock_silently().record_vote(view, start_time);
        {
            let mut pool = self.pool.lock_silently();
            for (digest, header) in block.list_batches() {
                pool.start_deadline(digest, header, Term::from_view(view), Duration::ZERO);
            }
        }
        self.store_block(block);
    }

    /// Returns whether execution is so far behind that a correct leader may list no batches.
    pub(super) fn is_execution_behind(&self) -> bool {
        let progress = self.progress.read();
        progress.finalized_height > progress.get_highest_executed_height() + MAX_UNEXECUTED_BLOCK_COUNT / 2
    }
}

pub(super) fn has_all_batches(pool: &Pool, block: &HashedBlock) -> bool {
    block.list_batches().all(|(digest, header)| pool.permits_vote(digest, header))
}
