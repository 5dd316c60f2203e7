//! What a worker knows of the ledger, and how current that is.

use std::sync::Arc;

use axum::body::Bytes;
use septet_crypto::{Digest, FreezeRoot};
use septet_ledger::{
    Checkpoint, ProofContext, Rejection, batch::MAX_BATCH_CLOCK_SKEW_MS, execution::MIN_ANCHOR_INTERVAL_MS,
    view::LedgerStatus,
};
use septet_messages::validator::MAX_LAG_MS;

use super::proof_keys::ProofKeys;

/// Bounds the expiry of stored batches, so that a wrong clock cannot prevent pruning.
const MAX_TIME_AHEAD_MS: u64 = 120_000;

/// The ledger at one certified checkpoint.
pub struct LedgerView {
    pub status: LedgerStatus,
    pub keys: Arc<ProofKeys>,
    /// The encoded `ProvingParameters` of this checkpoint and of a few earlier ones, each with its hash, newest first.
    pub parameter_responses: Arc<[(Digest, Bytes)]>,
    /// The worker's clock when it learned of the checkpoint.
    pub received_at_ms: u64,
    /// The last other freeze root that the worker has seen.
    pub previous_freeze_root: Option<FreezeRoot>,
    /// Whether the validator knew of a much newer checkpoint.
    pub is_lagging: bool,
    /// The block time between the checkpoint and the validator's newest finalized block.
    pub execution_delay_ms: u64,
}

impl LedgerView {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.status.certified_checkpoint.checkpoint
    }

    pub fn find_parameter_response(&self, hash: &Digest) -> Option<Bytes> {
        self.parameter_responses.iter().find(|(other, _)| other == hash).map(|(_, response)| response.clone())
    }

    /// Returns the time that a block would have now. It does not depend on the offset of the worker's clock.
    pub fn estimate_time_ms(&self, now_ms: u64) -> u64 {
        self.clamp_time_ms(self.get_checkpoint().time_ms + now_ms.saturating_sub(self.received_at_ms))
    }

    /// Returns whether the bank has no quorum or lags behind it, so that wallets should use another bank.
    pub fn is_outdated(&self, now_ms: u64) -> bool {
        self.is_lagging || self.is_stalled(now_ms)
    }

    /// Returns whether the next checkpoint is overdue.
    pub fn is_stalled(&self, now_ms: u64) -> bool {
        now_ms > self.received_at_ms + MAX_LAG_MS
    }

    /// Returns whether a body with `context` can have met `rejection` because it is proved against a later checkpoint than this one.
    pub fn may_lag_behind(&self, context: &ProofContext, rejection: Rejection, now_ms: u64) -> bool {
        let own_anchor_ms = self.get_checkpoint().anchor.time_ms;
        let latest_time_ms = now_ms.max(self.estimate_time_ms(now_ms)) + MAX_BATCH_CLOCK_SKEW_MS;
        match rejection {
            Rejection::UnknownAnchor => {
                context.anchor_time_ms.is_multiple_of(MIN_ANCHOR_INTERVAL_MS)
                    && (own_anchor_ms + 1..=latest_time_ms).contains(&context.anchor_time_ms)
            }
            Rejection::StaleFreezeRoot => {
                let known_roots = [Some(self.get_checkpoint().freeze_root), self.previous_freeze_root];
                context.anchor_time_ms >= own_anchor_ms && !known_roots.contains(&context.freeze_root)
            }
            Rejection::UnknownCircuit => (own_anchor_ms..=latest_time_ms).contains(&context.anchor_time_ms),
            _ => false,
        }
    }

    pub fn clamp_time_ms(&self, time_ms: u64) -> u64 {
        time_ms.min(self.get_checkpoint().time_ms + MAX_TIME_AHEAD_MS)
    }
}
