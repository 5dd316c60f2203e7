//! Ordering: collects the acknowledgements of batches, runs consensus on blocks of them, and keeps the recent chain.
//!
//! `docs/protocol/ordering.md` specifies the rules. Locks are taken in the order in which [`Orderer`] declares them.

mod admission;
mod application;
mod block;
mod blocks;
mod chain;
mod missing_batches;
mod network_time;
mod pool;
mod proposals;
mod restart_root;
mod startup_nonce;
mod store_reports;
mod term_monitor;

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc, time::Duration};

use commonware_runtime::AbortOnDrop;
use parking_lot::Mutex;
use septet_consensus::{Consensus, ConsensusConfig, ConsensusLog, Effect, EngineClock};
use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_ledger::Height;
use septet_link::{Environment, Watched};
use septet_messages::validator::Block;
use septet_messages::worker::WorkerPool;
use tokio::sync::Semaphore;

pub use self::block::HashedBlock;
use self::{
    chain::Chain, network_time::ClockOffsets, pool::Pool, startup_nonce::StartupNonce, term_monitor::TermMonitor,
};
use super::{
    Services, ValidatorConfig, certifier::Certifier, execution::ChainHead, faults::FaultReporter, peers::Peers,
    progress::ProgressTracker,
};

/// An unverified block, and the task that obtains its missing batches.
struct CachedProposal {
    block: Arc<HashedBlock>,
    _batch_fetch: Option<AbortOnDrop<()>>,
}

/// The last proposals from each bank.
type ProposalCaches = [VecDeque<CachedProposal>; BANK_COUNT];

/// The state of ordering.
pub struct Orderer<E: Environment> {
    context: E,
    config: Arc<ValidatorConfig>,
    peers: Arc<Peers>,
    faults: Arc<FaultReporter<E>>,
    nonce: Watched<StartupNonce>,
    admission_permits: [Semaphore; BANK_COUNT],
    relay_permits: [Semaphore; BANK_COUNT],
    bulk_response_permits: [Semaphore; BANK_COUNT],
    workers: WorkerPool,
    /// The uptime until which each bank's acknowledgements are ignored.
    penalty_end_times: Mutex<[Duration; BANK_COUNT]>,
    monitor: Watched<TermMonitor>,
    pool: Watched<Pool>,
    chain: Arc<Watched<Chain>>,
    progress: Arc<ProgressTracker>,
    pub(super) consensus: Arc<Consensus<E>>,
    engine_clock: Arc<EngineClock<E>>,
    proposals: Watched<ProposalCaches>,
    clock_offsets: Mutex<ClockOffsets>,
    head: Arc<ChainHead>,
    certifier: Arc<Certifier<E>>,
}

impl<E: Environment> Orderer<E> {
    /// `logged_blocks` are the blocks that `log` held when it was opened.
    pub(super) fn new(
        context: E,
        services: &Services<E>,
        log: Arc<ConsensusLog>,
        logged_blocks: Vec<Arc<Block>>,
        head: Arc<ChainHead>,
        certifier: Arc<Certifier<E>>,
    ) -> Self {
        let root = Arc::new(Block::create_root(&services.config.committees));
        let mut chain = Chain::new(root.height);
        for block in logged_blocks.into_iter().chain([root]) {
            chain.insert_block(HashedBlock::new(block));
        }
        let ValidatorConfig { committees, bank, signing_key, .. } = &*services.config;
        let config = ConsensusConfig { committees: committees.clone(), bank: *bank, signing_key: signing_key.clone() };
        let consensus = Arc::new(Consensus::new(context.child("consensus"), config, log));
        Self {
            engine_clock: consensus.get_clock().clone(),
            workers: services.config.connect_workers(&context),
            context,
            config: services.config.clone(),
            peers: services.peers.clone(),
            faults: services.faults.clone(),
            nonce: Default::default(),
            admission_permits: [const { Semaphore::const_new(1) }; BANK_COUNT],
            relay_permits: [const { Semaphore::const_new(1) }; BANK_COUNT],
            bulk_response_permits: [const { Semaphore::const_new(1) }; BANK_COUNT],
            penalty_end_times: Default::default(),
            monitor: Default::default(),
            pool: Default::default(),
            chain: Arc::new(Watched::new(chain)),
            progress: services.progress.clone(),
            consensus,
            proposals: Default::default(),
            clock_offsets: Default::default(),
            head,
            certifier,
        }
    }

    pub fn get_finalized_chain(&self) -> FinalizedChain {
        FinalizedChain(self.chain.clone())
    }

    pub fn receive_nonce(&self, bank: BankId, nonce: Digest) {
        self.update_pool(|pool| pool.set_nonce(bank, nonce));
    }

    /// Performs `effects`, whose preceding votes are durable.
    pub fn release_effects(&self, effects: Vec<Effect>) {
        let mut messages = Vec::new();
        for effect in effects {
            match effect {
                Effect::Send { recipient, message } => messages.push((recipient, message)),
                Effect::Finalize(digest) => {
                    self.chain.lock_silently().clear_missing_tip();
                    self.finalize_block(digest);
                }
                Effect::Wake(waiter) => _ = waiter.send(()),
            }
        }
        self.peers.send_messages(&messages);
    }

    /// Removes the blocks that are no longer needed from the chain and the log.
    pub fn prune_blocks(&self) {
        let certified_height = self.progress.read().get_highest_certified_height();
        let lowest_retained_height = self.chain.lock_silently().prune_blocks(certified_height);
        self.consensus.prune_blocks(lowest_retained_height);
    }

    fn report_misbehavior(&self, bank: BankId, cause: &str) {
        self.faults.report_misbehavior(bank, cause);
    }
}

/// Read access to the finalized blocks and their possible descendants.
#[derive(Clone)]
pub struct FinalizedChain(Arc<Watched<Chain>>);

impl FinalizedChain {
    pub fn has_block(&self, height: Height) -> bool {
        !self.list_blocks(height..=height).is_empty()
    }

    /// Returns the blocks of `heights` up to the first missing one.
    pub fn list_blocks(&self, heights: RangeInclusive<Height>) -> Vec<Arc<HashedBlock>> {
        let chain = self.0.lock();
        (heights.start().0..=heights.end().0)
            .map_while(|height| chain.get_executable_block(Height(height)).cloned())
            .collect()
    }

    /// Returns a stored block, which need not be finalized.
    pub fn get_block(&self, digest: &Digest) -> Option<Arc<HashedBlock>> {
        self.0.lock().get_block(digest).cloned()
    }

    /// Returns a future that completes when a block is next stored or finalized.
    pub fn wait_for_update(&self) -> impl Future<Output = ()> {
        self.0.wait_for_update()
    }
}
