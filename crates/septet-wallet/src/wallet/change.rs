//! What the ledger shows of the pending payments.

use super::Wallet;
use super::lookup::Scope;
use crate::{Result, WalletError};
use septet_api::ErrorCode;
use septet_ledger::Checkpoint;
use septet_ledger::view::LedgerStatus;
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Wallet {
    /// Drops the payments that the ledger shows as committed, superseded or expired, and proves the stale ones again.
    pub(super) async fn recover_from_rejection(&mut self, code: ErrorCode) -> Result<()> {
        let status = self.fetch_status().await?;
        let Checkpoint { freeze_root, time_ms, .. } = status.certified_checkpoint.checkpoint;
        let lifetime_ms = self.get_genesis().anchor_lifetime_ms;
        let stale = self.state.pending.iter().filter(|pending| {
            !pending.is_committed
                && pending.payment.body.freeze_root != freeze_root
                && !pending.is_expired(time_ms, lifetime_ms)
        });
        // No more than can be proved at once, or the next freeze could overtake all of them again.
        let stale = stale.take(rayon::current_num_threads());
        let stale: Vec<_> = stale.map(|pending| (pending.instruction.clone(), pending.inputs)).collect();
        if !stale.is_empty() {
            return self.prove_payments(stale).await;
        }
        self.find_outputs_and_paths(&status, Scope::PendingChange).await?;
        if code == ErrorCode::SpentNullifier && self.state.pending.iter().any(|pending| !pending.is_committed) {
            let status = self.refresh_status().await?;
            self.find_outputs_and_paths(&status, Scope::AllChange).await?;
        }
        self.save_state()?;
        sleep(POLL_INTERVAL).await;
        Ok(())
    }

    /// Finds the change of the payments that have committed.
    pub(super) async fn locate_change(&mut self) -> Result<LedgerStatus> {
        let status = self.fetch_status().await?;
        if !self.state.pending.is_empty() || self.state.is_restoring {
            self.find_outputs_and_paths(&status, Scope::PendingChange).await?;
            self.save_state()?;
        }
        Ok(status)
    }

    /// Returns a status whose anchor covers `note_count` notes. A note is spendable about a second after it commits.
    pub(super) async fn wait_for_anchor(&mut self, mut status: LedgerStatus, note_count: u64) -> Result<LedgerStatus> {
        let deadline = Instant::now() + self.banks.get_timeout();
        while status.certified_checkpoint.checkpoint.anchor.note_count < note_count {
            if Instant::now() > deadline {
                return Err(WalletError::Unavailable("the ledger does not advance".to_owned()));
            }
            sleep(POLL_INTERVAL).await;
            status = self.fetch_status().await?;
        }
        Ok(status)
    }
}
