//! How a client recognizes that a restart has lost blocks on which its stored state depends.

use super::CommitteeChain;
use crate::{Checkpoint, Height};
use borsh::{BorshDeserialize, BorshSerialize};

/// Identifies a final block across restarts. A later block is greater, and the default is genesis.
///
/// A client stores the greatest position that it has seen, since the ledger has every earlier block if it has that one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockPosition {
    /// The `time_ms` of the restart that led to the block, or 0.
    pub restart_time_ms: u64,
    /// The block's height.
    pub height: Height,
    /// The block's time in Unix milliseconds.
    pub time_ms: u64,
}

impl BlockPosition {
    /// Returns the position of `checkpoint`, whose certificate `committees` has verified.
    pub fn new(checkpoint: &Checkpoint, committees: &CommitteeChain) -> Self {
        let restart_time_ms = committees.list_restarts_before(checkpoint).next().map_or(0, |restart| restart.time_ms);
        Self { restart_time_ms, height: checkpoint.height, time_ms: checkpoint.time_ms }
    }

    /// Returns whether a restart of `committees` has lost the block.
    pub fn is_lost(&self, committees: &CommitteeChain) -> bool {
        let mut later_restarts = committees.list_restarts_after(self.restart_time_ms);
        let is_dropped = later_restarts.any(|restart| !restart.keeps_block(self.height, self.time_ms));
        self.height > Height::ZERO && (is_dropped || committees.has_replaced_restart(self.restart_time_ms))
    }
}
