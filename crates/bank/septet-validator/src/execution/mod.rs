//! Execution: owns the store, executes blocks as soon as they are proposed, and commits those that become final.
//!
//! One task decides what runs. Preparation, commit and sync each run on a thread of their own, so they overlap.
//! `docs/protocol/certification.md` explains why no certificate has to wait for the last two.

mod fetcher;
mod pending;
mod pipeline;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use septet_ledger::Height;
use septet_link::{Environment, Watched, run_blocking};
use septet_messages::validator::Block;
use septet_store::Store;

pub use self::fetcher::Fetcher;
use self::pipeline::Pipeline;
use super::{
    Services,
    certifier::Certifier,
    ordering::{FinalizedChain, HashedBlock},
    results::RecentResults,
    transfer::StateTransfer,
};

/// The valid block of the highest round. Execution speculates on the chain that ends there.
#[derive(Default)]
pub struct ChainHead(Watched<Option<Arc<HashedBlock>>>, AtomicBool);

impl ChainHead {
    /// Makes execution complete its final blocks and return the store.
    pub fn request_stop(&self) {
        self.0.update(|_| self.1.store(true, Ordering::Release));
    }

    fn is_stop_requested(&self) -> bool {
        self.1.load(Ordering::Acquire)
    }

    /// Offers a valid or notarized `block`.
    pub fn offer_block(&self, block: &Arc<HashedBlock>) {
        let is_newer =
            |head: &Option<Arc<HashedBlock>>| head.as_ref().is_none_or(|head| head.get_round() < block.get_round());
        if is_newer(&self.0.lock()) {
            self.0.update(|head| is_newer(head).then(|| *head = Some(block.clone())));
        }
    }
}

pub(super) struct ChainExecutor<E> {
    pub context: E,
    pub services: Services<E>,
    pub chain: FinalizedChain,
    pub head: Arc<ChainHead>,
    pub fetcher: Fetcher<E>,
    pub certifier: Arc<Certifier<E>>,
    pub results: Arc<RecentResults>,
}

impl<E: Environment> ChainExecutor<E> {
    /// Executes blocks in order, and uses state transfer when they are unavailable or too many.
    ///
    /// After [`ChainHead::request_stop`], it returns the store with all its blocks synced.
    pub async fn execute_chain(self, mut store: Store) -> anyhow::Result<Store> {
        let Self { context, services, chain, certifier, .. } = &self;
        let root = Block::create_root(&services.config.committees);
        let mut unavailable_height = Height::ZERO;
        loop {
            // The blocks of earlier committees come only from the peers' stores.
            if store.get_checkpoint().height >= root.height {
                store = Pipeline::new(&self, store, &root, unavailable_height).run_until_behind().await?;
            }
            if self.head.is_stop_requested() {
                return Ok(store);
            }
            let rollback_height = services.progress.read().rollback_height;
            if let Some(height) = rollback_height {
                certifier.discard_blocks_above(height);
                services.progress.set_executed_height(height);
                store = run_blocking(context, move || store.discard_blocks_above(height)).await?;
                certifier.publish_store_state(&store);
                services.progress.set_rollback_height(None);
                continue;
            }
            services.progress.set_transferring(true);
            store = StateTransfer { context, services, chain, certifier }.transfer_state(store).await?;
            services.progress.set_transferring(false);
            unavailable_height = services.progress.read().get_highest_certified_height();
        }
    }
}
