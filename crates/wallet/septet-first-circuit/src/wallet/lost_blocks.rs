//! Refuses to use a state that depends on blocks which a restart of the ledger has lost, and restores the wallet.
//!
//! [`Banks`](crate::Banks) learns of a restart from the first answer after it, and compares it with the newest block seen.

use super::{SyncOptions, Wallet};
use crate::state::RecoveryPhase;
use crate::{Result, WalletError};
use septet_crypto::PartialNoteTree;

impl Wallet {
    /// Restores the wallet in place after [`WalletError::LostBlocks`], or continues an interrupted call. The next sync
    /// reports the lost entries, and the discarded pending payments as expired.
    ///
    /// No outgoing payment is reported while it can commit, so its id and its request can then be paid again.
    pub async fn recover_from_lost_blocks(&mut self, options: SyncOptions) -> Result<()> {
        if self.require_valid_state().is_err() {
            self.account.discard_ledger_state();
            self.banks.reset_position();
        } else if !self.has_lost_blocks() {
            return Ok(());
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
        self.account.finish_recovery(is_fenced, self.banks.get_committees().get_restart_time_ms());
        self.save_state()
    }

    /// Makes every operation fail until [`Self::recover_from_lost_blocks`], and returns their error. Call it after a
    /// [`RequestMonitor`](crate::RequestMonitor) has returned that error.
    pub fn record_lost_blocks(&mut self) -> WalletError {
        self.close_session();
        self.account.state.recovery.phase = RecoveryPhase::Required;
        self.save_state().err().unwrap_or(WalletError::LostBlocks)
    }

    /// Returns `result`. If that is [`WalletError::LostBlocks`], the wallet's files show it afterwards.
    pub(super) fn check_lost_blocks<T>(&mut self, result: Result<T>) -> Result<T> {
        match result {
            Err(WalletError::LostBlocks) => Err(self.record_lost_blocks()),
            result => result,
        }
    }

    /// Fails while the state has data of lost blocks.
    pub(super) fn require_valid_state(&self) -> Result<()> {
        self.require_valid_history()?;
        Ok(self.banks.require_kept_blocks()?)
    }

    /// Like [`Self::require_valid_state`], and also fails until the recovery has finished.
    pub(super) fn require_recovery(&self) -> Result<()> {
        if self.has_lost_blocks() { Err(WalletError::LostBlocks) } else { Ok(self.banks.require_kept_blocks()?) }
    }

    /// Fails if a restart has lost blocks since the wallet last read the ledger. Without an answer it knows no more.
    pub(super) async fn check_for_restart(&mut self) -> Result<()> {
        self.open_session().await;
        // Any other read would show banks that this session repeats a payment.
        self.update_status(0).await.ok();
        self.close_session();
        self.require_recovery()
    }

    /// Fails if the verified `nodes` differ from those that the wallet has, because merging them would corrupt its paths.
    pub(super) fn check_nodes(&mut self, nodes: &PartialNoteTree) -> Result<()> {
        if self.state.paths.tree.conflicts_with(nodes) { Err(self.record_lost_blocks()) } else { Ok(()) }
    }
}
