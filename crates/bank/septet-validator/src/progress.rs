//! How far this validator has finalized, executed and certified the ledger, and whether it may answer queries.

use std::{ops::Deref, sync::Arc};

use septet_crypto::QUORUM;
use septet_ledger::{CertifiedCheckpoint, Checkpoint, Height};
use septet_link::Watched;
use septet_messages::validator::{MAX_LAG_MS, VotingMode};

/// A validator that is behind by at most this many blocks is current, however old they are.
const MAX_LAG_BLOCKS: u64 = 8;
/// A validator becomes ready within this many blocks of the others, which is under half a second under load.
const MAX_READY_LAG_BLOCKS: u64 = 32;

#[derive(Clone, Default)]
pub struct Progress {
    pub mode: VotingMode,
    /// Whether the validator answers queries.
    pub is_ready: bool,
    pub is_transferring: bool,
    pub finalized_height: Height,
    /// Time of the block at `finalized_height`.
    pub finalized_time_ms: u64,
    /// Height of the last committed block.
    pub executed_height: Height,
    /// Height of the certified checkpoint from which queries are answered. It trails `certified` by one commit.
    readable_height: Height,
    /// The highest certified checkpoint that this validator has executed.
    pub certified: Option<Arc<CertifiedCheckpoint>>,
    /// The highest certified checkpoint that a peer has shown.
    pub peer_certified: Option<Arc<CertifiedCheckpoint>>,
    /// Height of the finalized block that holds this process's startup nonce, once the store is known to be on its chain.
    pub nonce_height: Option<Height>,
    /// The height above which execution must discard the store's blocks, for an all-bank restart.
    pub rollback_height: Option<Height>,
    /// The highest checkpoint that three banks have signed in an all-bank restart, and that this bank therefore signs.
    pub cosigned_checkpoint: Option<Arc<Checkpoint>>,
}

fn get_height(certified: &Option<Arc<CertifiedCheckpoint>>) -> Height {
    certified.as_ref().map_or(Height::ZERO, |certified| certified.checkpoint.height)
}

impl Progress {
    pub fn get_certified_height(&self) -> Height {
        get_height(&self.certified)
    }

    /// Returns the highest known certificate, whether or not this validator has executed its block.
    pub fn get_highest_certified(&self) -> Option<&Arc<CertifiedCheckpoint>> {
        [&self.certified, &self.peer_certified].into_iter().max_by_key(|certified| get_height(certified))?.as_ref()
    }

    /// Returns the highest height that is known to be certified, whether or not this validator has executed it.
    pub fn get_highest_certified_height(&self) -> Height {
        get_height(&self.certified).max(get_height(&self.peer_certified))
    }

    /// Returns the highest height that this validator or a quorum has executed.
    pub fn get_highest_executed_height(&self) -> Height {
        self.executed_height.max(get_height(&self.peer_certified))
    }

    /// Returns whether a peer's certified checkpoint is ahead by more than both [`MAX_LAG_BLOCKS`] and [`MAX_LAG_MS`].
    pub fn is_lagging(&self) -> bool {
        let (Some(own), Some(peer)) = (&self.certified, &self.peer_certified) else { return false };
        peer.checkpoint.height > own.checkpoint.height + MAX_LAG_BLOCKS
            && peer.checkpoint.time_ms > own.checkpoint.time_ms + MAX_LAG_MS
    }

    /// Returns the earliest stage on the way to the next certificate that has not completed.
    pub fn describe_wait(&self, connected_peer_count: usize) -> &'static str {
        if connected_peer_count < QUORUM - 1 {
            "connections to four other validators"
        } else if self.mode == VotingMode::Restarting {
            "the other banks' consent to the restart"
        } else if self.is_transferring {
            "a snapshot or blocks from other banks"
        } else if self.finalized_height > self.executed_height {
            "the execution of a finalized block, which needs its batches and the disk"
        } else if self.executed_height > self.get_certified_height() {
            "five signatures of an executed block"
        } else if self.mode == VotingMode::Observing {
            "the other validators' reports of its earlier votes, or a finalized block"
        } else {
            "a leader's proposal and five votes for it"
        }
    }

    fn raise_certified(&mut self, certified: Arc<CertifiedCheckpoint>) {
        if certified.checkpoint.height > self.get_certified_height() {
            self.certified = Some(certified);
        }
    }

    /// Queries are answered from the certified checkpoint, whose saved copy can be arbitrarily old. The block with the
    /// startup nonce is above every checkpoint that any bank served before this process started.
    fn has_caught_up(&self) -> bool {
        let height = self.get_certified_height();
        self.mode == VotingMode::Voting
            && self.nonce_height.is_some_and(|nonce_height| height >= nonce_height)
            && self.finalized_height <= self.executed_height + MAX_READY_LAG_BLOCKS
            && self.get_highest_certified_height() <= height + MAX_READY_LAG_BLOCKS
    }
}

/// Where the components publish their [`Progress`]. It calls no component while it is locked.
#[derive(Default)]
pub struct ProgressTracker(Watched<Progress>);

impl ProgressTracker {
    pub fn read(&self) -> impl Deref<Target = Progress> {
        self.0.lock()
    }

    /// Evaluates `condition` now and after every change, until it returns a value.
    pub async fn wait_until<R>(&self, mut condition: impl FnMut(&Progress) -> Option<R>) -> R {
        self.0.wait_until(|progress| condition(progress)).await
    }

    pub fn set_mode(&self, mode: VotingMode) {
        self.update(|progress| progress.mode = mode);
    }

    pub fn set_nonce_height(&self, height: Height) {
        self.update(|progress| progress.nonce_height = Some(height));
    }

    pub fn raise_finalized(&self, height: Height, time_ms: u64) {
        self.update(|progress| {
            progress.finalized_height = progress.finalized_height.max(height);
            progress.finalized_time_ms = progress.finalized_time_ms.max(time_ms);
        });
    }

    pub fn set_rollback_height(&self, height: Option<Height>) {
        self.update(|progress| progress.rollback_height = height);
    }

    pub fn set_cosigned_checkpoint(&self, checkpoint: Checkpoint) {
        self.update(|progress| progress.cosigned_checkpoint = Some(Arc::new(checkpoint)));
    }

    pub fn set_executed_height(&self, height: Height) {
        self.update(|progress| progress.executed_height = height);
    }

    /// The validator answers no queries while `is_transferring` is true.
    pub fn set_transferring(&self, is_transferring: bool) {
        self.update(|progress| progress.is_transferring = is_transferring);
    }

    pub fn raise_certified(&self, certified: Arc<CertifiedCheckpoint>) {
        self.update(|progress| progress.raise_certified(certified));
    }

    /// Records that queries are answered from `certified`.
    pub fn raise_readable(&self, certified: Arc<CertifiedCheckpoint>) {
        self.update(|progress| {
            progress.readable_height = progress.readable_height.max(certified.checkpoint.height);
            progress.raise_certified(certified);
        });
    }

    /// Waits until queries see every checkpoint that has been published so far.
    pub async fn wait_until_readable(&self) {
        let certified_height = self.read().get_certified_height();
        self.wait_until(|progress| (progress.readable_height >= certified_height).then_some(())).await;
    }

    pub fn raise_peer_certified(&self, certified: Arc<CertifiedCheckpoint>) {
        self.update(|progress| {
            if certified.checkpoint.height > progress.get_highest_certified_height() {
                progress.peer_certified = Some(certified);
            }
        });
    }

    fn update(&self, change: impl FnOnce(&mut Progress)) {
        self.0.update(|progress| {
            change(progress);
            if progress.is_transferring {
                progress.is_ready = false;
            } else if !progress.is_ready && progress.has_caught_up() {
                tracing::info!(height = %progress.get_certified_height(), "caught up with the ledger");
                progress.is_ready = true;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use septet_ledger::execution::Executor;

    use super::*;

    #[test]
    fn reports_lag_only_beyond_both_limits() {
        let initial = Executor::new(septet_fixtures::create_genesis(None), Default::default()).get_state().checkpoint;
        let create_certified = |height, time_ms| {
            Some(Arc::new(septet_fixtures::certify_checkpoint(Checkpoint { height, time_ms, ..initial })))
        };
        for (height, time_ms, expected) in [(9, 3_001, true), (8, 60_000, false), (200, 3_000, false)] {
            let (certified, peer_certified) =
                (create_certified(Height::ZERO, 0), create_certified(Height(height), time_ms));
            let progress = Progress { certified, peer_certified, ..Progress::default() };
            assert_eq!(progress.is_lagging(), expected, "height {height}, time_ms {time_ms}");
        }
    }

    #[test]
    fn names_the_stage_that_a_stall_waits_for() {
        let idle = Progress { mode: VotingMode::Voting, ..Progress::default() };
        let finalized = Progress { finalized_height: Height(1), ..idle.clone() };
        let executed = Progress { executed_height: Height(1), ..finalized.clone() };
        for (progress, peer_count, expected) in [
            (&idle, 3, "connections"),
            (&idle, 4, "proposal"),
            (&finalized, 4, "execution"),
            (&executed, 4, "signatures"),
        ] {
            assert!(progress.describe_wait(peer_count).contains(expected), "expected {expected}");
        }
    }
}
