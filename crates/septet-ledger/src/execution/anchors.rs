//! The anchors under which payments can still be proved.

use crate::{Anchor, Rejection};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::NoteRoot;
use std::collections::VecDeque;

/// Block time between two anchors of an idle ledger, and between any two under rule version 1.
pub const ANCHOR_INTERVAL_MS: u64 = 1_000;
/// Least block time between two anchors from rule version 2 on. A note is spendable from the next anchor.
pub const MIN_ANCHOR_INTERVAL_MS: u64 = 100;

/// The times and roots of recent anchors, oldest first.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Anchors {
    lifetime_ms: u64,
    anchors: VecDeque<(u64, NoteRoot)>,
}

impl Anchors {
    pub fn new(lifetime_ms: u64) -> Self {
        Self { lifetime_ms, anchors: VecDeque::new() }
    }

    pub fn push(&mut self, anchor: &Anchor) {
        let expired_count = self.anchors.partition_point(|&(time_ms, _)| self.is_expired(time_ms, anchor.time_ms));
        self.anchors.drain(..expired_count);
        self.anchors.push_back((anchor.time_ms, anchor.root));
    }

    /// An anchor is live while block time is less than its time plus the lifetime.
    pub fn check_anchor(&self, anchor_time_ms: u64, root: NoteRoot, block_time_ms: u64) -> Result<(), Rejection> {
        if self.is_expired(anchor_time_ms, block_time_ms) {
            return Err(Rejection::ExpiredAnchor);
        }
        self.anchors.binary_search(&(anchor_time_ms, root)).map(drop).map_err(|_| Rejection::UnknownAnchor)
    }

    fn is_expired(&self, anchor_time_ms: u64, block_time_ms: u64) -> bool {
        block_time_ms.saturating_sub(anchor_time_ms) >= self.lifetime_ms
    }
}
