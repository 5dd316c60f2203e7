//! Notices that a restart of the ledger has lost blocks which the wallet had seen, and restores the wallet.

use super::{SyncOptions, Wallet};
use crate::reads::Context;
use crate::state::{RecoveryPhase, State, TreePrefix};
use crate::{Result, WalletError};
use septet_api::reads::PathRow;
use septet_crypto::PartialNoteTree;
use septet_ledger::{Anchor, Checkpoint};

/// This many outputs take fewer bytes than a context read.
const MAX_APPENDED_OUTPUTS: u64 = 32;

impl State {
    /// Returns the note count and the ledger time up to which lookups have searched. A file of an earlier format has
    /// no `searched_prefix`, so its last sync supplies them, and `paths` has that frontier. Version 0.1.0 also advanced
    /// `synced_note_count` without `synced_time_ms`, so the pair counts only once `paths` has reached it.
    fn get_search_end(&self) -> (u64, u64) {
        match self.searched_prefix {
            TreePrefix { note_count: 0, .. } if self.synced_note_count <= self.paths.note_count => {
                (self.synced_note_count, self.synced_time_ms.unwrap_or_default())
            }
            TreePrefix { note_count, time_ms, .. } => (note_count, time_ms),
        }
    }

    /// Returns whether `anchor` is later than the searched notes, and yet has fewer.
    fn exceeds_later_anchor(&self, anchor: &Anchor) -> bool {
        let (note_count, time_ms) = self.get_search_end();
        anchor.time_ms > time_ms && anchor.note_count < note_count
    }

    /// Returns the row that has the frontier of the searched notes, in a tree of `note_count` notes.
    fn select_frontier_row(&self, note_count: u64) -> PathRow {
        PathRow::for_frontier(self.get_search_end().0, note_count)
    }

    /// An old prefix is compared without the last notes below `row`, so the lookups search those again.
    fn rewind_lookups(&mut self, row: PathRow) {
        let prefix_count = self.searched_prefix.note_count;
        let checked_count = row.count_covered_notes(prefix_count);
        if self.restored_note_count <= self.scanned_note_count {
            // The restore's scan stays complete, although later syncs may have too many outputs to scan.
            self.restored_note_count = checked_count.min(self.restored_note_count);
        }
        let counts = [&mut self.synced_note_count, &mut self.scanned_note_count];
        for position in self.watches.values_mut().chain(counts).filter(|position| **position <= prefix_count) {
            *position = checked_count.min(*position);
        }
    }
}

impl Wallet {
    /// Restores the wallet in place after [`WalletError::LostBlocks`], or continues an interrupted call. The next sync
    /// reports the lost entries, and the discarded pending payments as expired.
    ///
    /// No outgoing payment is reported while it can commit, so its id and its request can then be paid again.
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
        let is_fenced = !self.requires_fence() || !self.is_registered() || !self.is_frozen();
        self.account.finish_recovery(is_fenced);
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
        if self.state.exceeds_later_anchor(&context.certified_checkpoint.checkpoint.anchor) {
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
            let row = self.state.select_frontier_row(status.note_count.max(anchor.note_count));
            // A monitor has read this row in place of a note's.
            if self.needs_paths && !self.check_appended_outputs(anchor).await? {
                let context = self.banks.wait_for_context(row, self.state.height, prefix_count).await?;
                self.check_context(&context)?;
            }
            self.account.state.rewind_lookups(row);
        }
        let Anchor { note_count, time_ms, .. } = *anchor;
        let frontier = self.state.paths.tree.extract_paths(&[], note_count);
        self.account.state.searched_prefix = TreePrefix { frontier, note_count, time_ms };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{Paths, Watch};
    use septet_crypto::NoteFrontier;

    /// Returns the state of a converted file, whose last sync ended at 5,000 notes and 60,000 ms.
    fn create_converted_state() -> State {
        let watches = [(Watch::Request(0), 5_000)].into();
        let paths = Paths { note_count: 5_000, ..Paths::default() };
        State { paths, synced_note_count: 5_000, synced_time_ms: Some(60_000), watches, ..State::default() }
    }

    #[test]
    fn compares_the_last_sync_of_a_converted_file() {
        let (state, root) = (create_converted_state(), NoteFrontier::default().compute_root());
        for (note_count, time_ms, expected) in [(4_999, 60_001, true), (4_999, 60_000, false), (5_000, 60_001, false)] {
            let anchor = Anchor { time_ms, root, note_count };
            assert_eq!(state.exceeds_later_anchor(&anchor), expected, "{anchor:?}");
        }
        assert_eq!(state.select_frontier_row(6_000), PathRow::for_frontier(5_000, 6_000));
        let version_2_state = State { paths: Paths::default(), ..state };
        assert!(!version_2_state.exceeds_later_anchor(&Anchor { time_ms: 60_001, root, note_count: 4_999 }));
    }

    #[test]
    fn rewind_leaves_a_scanned_restore_complete() {
        for (scanned_note_count, expected_count) in [(5_000, 0), (4_000, 1_000)] {
            let searched_prefix = TreePrefix { note_count: 5_000, ..TreePrefix::default() };
            let mut state =
                State { searched_prefix, scanned_note_count, restored_note_count: 5_000, ..State::default() };
            state.rewind_lookups(state.select_frontier_row(70_000));
            assert_eq!(state.restored_note_count - state.scanned_note_count, expected_count);
        }
    }

    #[test]
    #[should_panic(expected = "the lookups skip notes that the row does not cover")]
    fn known_issue_converted_file_searches_its_last_notes_again() {
        let mut state = create_converted_state();
        let row = state.select_frontier_row(70_000);
        state.rewind_lookups(row);
        let is_covered = state.watches[&Watch::Request(0)] <= row.count_covered_notes(5_000);
        assert!(is_covered, "the lookups skip notes that the row does not cover");
    }
}
