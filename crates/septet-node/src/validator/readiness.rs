//! Decides when a validator may answer its own bank's queries.

use septet_link::Environment;
use septet_messages::validator::VotingMode;

use super::{Validator, progress::MAX_LAG_BLOCKS};

impl<E: Environment> Validator<E> {
    /// Queries are answered from the certified checkpoint, whose saved copy can be arbitrarily old. The block with the
    /// startup nonce is above every checkpoint that any bank served before this process started.
    pub(super) fn update_readiness(&self) {
        let finalized_height = self.chain.lock().get_finalized_height();
        let progress = self.progress.lock();
        let height = progress.get_certified_height();
        let becomes_ready = !progress.is_ready
            && progress.mode == VotingMode::Voting
            && progress.nonce_height.is_some_and(|nonce_height| height >= nonce_height)
            && finalized_height <= progress.executed_height + MAX_LAG_BLOCKS
            && progress.get_highest_certified_height() <= height + MAX_LAG_BLOCKS;
        drop(progress);
        if becomes_ready {
            tracing::info!(%height, "caught up with the ledger");
            self.progress.update(|progress| progress.is_ready = true);
        }
    }
}
