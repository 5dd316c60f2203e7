//! Notices that a restart of the ledger has lost blocks which the wallet had seen, and restores the wallet.

use super::{SyncOptions, Wallet};
use crate::reads::Context;
use crate::state::{RecoveryPhase, TreePrefix};
use crate::{Result, WalletError};
use septet_api::reads::PathRow;
use septet_crypto::PartialNoteTree;
use septet_ledger::{Anchor, Checkpoint};

/// This many outputs take fewer bytes than a context read.
const MAX_APPENDED_OUTPUTS: u64 = 32;

impl Wallet {
    /// Restores the wallet in place after [`WalletError::LostBlocks`], or continues an interrupted call. The next sync
    /// reports the lost entries, and the discarded pending payments as expired.
    ///
    /// None of those outgoing payments can commit afterwards, so their ids and requests can be paid again.
    pub async fn recover_from_lost_blocks(&mut self, options: SyncOptions) -> Result<()> {
        match self.state.recovery.phase {
            RecoveryPhase::Idle => return Ok(()),
            RecoveryPhase::Required => self.account.discard_ledger_state(),
            RecoveryPhase::Running => {}
        }
        (self.last_anchor, self.clock_check) = (None, None);
        self.recent_payments.clear();
        self.save_state()?;
        self.update_notes(options).await?;
        while self.requires_fence() && self.is_registered() && !self.is_frozen() {
            let restore_count = self.get_restore_count();
            self.fence_other_copies().await?;
            if self.get_restore_count() == restore_count {
                break;
            }
        }
        self.account.finish_recovery();
        self.save_state()
    }

    /// Makes every operation fail until [`Self::recover_from_lost_blocks`], and returns their error. Call it after a
    /// [`RequestMonitor`](crate::RequestMonitor) has returned that error.
    pub fn record_lost_blocks(&mut self) -> WalletError {
        self.close_session();
        self.account.state.recovery.phase = RecoveryPhase::Required;
        self.save_state().err().unwrap_or(WalletError::LostBlocks)
    }

    /// Fails while the state has data of lost blocks.
    pub(super) fn require_valid_state(&self) -> Result<()> {
        if self.state.recovery.phase == RecoveryPhase::Required { Err(WalletError::LostBlocks) } else { Ok(()) }
    }

    /// Like [`Self::require_valid_state`], and also fails until the recovery has finished.
    pub(super) fn require_recovery(&self) -> Result<()> {
        if self.has_lost_blocks() { Err(WalletError::LostBlocks) } else { Ok(()) }
    }

    /// Fails if the verified `nodes` differ from those that the wallet has.
    pub(super) fn check_nodes(&mut self, nodes: &PartialNoteTree) -> Result<()> {
        if self.state.paths.tree.conflicts_with(nodes) || self.state.searched_prefix.frontier.conflicts_with(nodes) {
            return Err(self.record_lost_blocks());
        }
        Ok(())
    }

    /// Fails if `context` shows that the ledger does not extend what the wallet has.
    pub(super) fn check_context(&mut self, context: &Context) -> Result<()> {
        let (anchor, prefix) = (context.certified_checkpoint.checkpoint.anchor, &self.state.searched_prefix);
        if anchor.time_ms > prefix.time_ms && anchor.note_count < prefix.note_count {
            return Err(self.record_lost_blocks());
        }
        self.check_nodes(&context.nodes)
    }

    /// If few notes follow the searched prefix, checks that appending them gives `anchor`. Returns whether it has checked.
    async fn check_appended_outputs(&mut self, anchor: &Anchor) -> Result<bool> {
        let TreePrefix { ref frontier, note_count, .. } = self.state.searched_prefix;
        let rounded_count = (anchor.note_count - note_count).next_power_of_two();
        let is_short = rounded_count <= MAX_APPENDED_OUTPUTS;
        let Some(mut frontier) = frontier.get_frontier(note_count).filter(|_| is_short) else { return Ok(false) };
        let entries =
            self.banks.fetch_outputs(anchor.note_count.saturating_sub(rounded_count)..anchor.note_count).await?;
        let new_entries = entries.iter().filter(|entry| entry.position >= note_count);
        let commitments = Vec::from_iter(new_entries.map(|entry| entry.output.commitment));
        // The notes of a test network's base state have no entries.
        if note_count + commitments.len() as u64 != anchor.note_count {
            return Ok(false);
        }
        frontier.append(&commitments);
        if frontier.compute_root() == anchor.root { Ok(true) } else { Err(self.record_lost_blocks()) }
    }

    /// Checks that the ledger still has the notes which earlier lookups have searched, before lookups up to `anchor`.
    /// `status` has begun the open session. The read shows no more of the prefix than a lookup does.
    pub(super) async fn advance_searched_prefix(&mut self, anchor: &Anchor, status: &Checkpoint) -> Result<()> {
        let prefix_count = self.state.searched_prefix.note_count;
        // Otherwise the anchor's frontier has been compared with the whole prefix.
        if prefix_count < anchor.note_count {
            let row = PathRow::for_frontier(prefix_count, status.note_count.max(anchor.note_count));
            // A monitor has read this row in place of a note's.
            if self.needs_paths && !self.check_appended_outputs(anchor).await? {
                let context = self.banks.wait_for_context(row, self.state.height, prefix_count).await?;
                self.check_context(&context)?;
            }
            // An old prefix is compared without its last notes, so the lookups search those again.
            let (checked_count, state) = (row.count_covered_notes(prefix_count), &mut self.account.state);
            let counts = [&mut state.synced_note_count, &mut state.scanned_note_count];
            for position in state.watches.values_mut().chain(counts).filter(|position| **position <= prefix_count) {
                *position = checked_count.min(*position);
            }
        }
        let Anchor { note_count, time_ms, .. } = *anchor;
        let frontier = self.state.paths.tree.extract_paths(&[], note_count);
        self.account.state.searched_prefix = TreePrefix { frontier, note_count, time_ms };
        Ok(())
    }
}
