//! Brings the paths and the freeze gap up to the newest anchor, in the session of a sync or of a round of payments.

use super::Wallet;
use crate::banks::{Banks, is_outdated};
use crate::freeze::FreezeView;
use crate::reads::{Context, ContextQuery};
use crate::{Result, WalletError};
use septet_crypto::EscrowPoint;
use septet_ledger::view::LedgerStatus;
use septet_ledger::{Anchor, Checkpoint};
use std::time::{Duration, Instant};

/// Longest time for which a status supplies a payment's anchor. One that no other wallet still uses would mark it.
const STATUS_LIFETIME: Duration = Duration::from_secs(1);
/// How long a sync waits for an anchor over the newest notes, before it ends at the previous anchor.
const ANCHOR_TIMEOUT: Duration = Duration::from_secs(4);

/// The part of the ledger that one sync covers.
#[derive(Clone, Copy)]
pub(super) struct Horizon {
    /// The anchor over all covered notes.
    pub anchor: Anchor,
    /// A ledger time before which every block is covered.
    pub time_ms: u64,
}

impl Wallet {
    /// Waits up to `timeout` for the ledger to have notes that no sync has covered. Returns whether it has.
    pub async fn wait_for_notes(&mut self, timeout: Duration) -> Result<bool> {
        let (banks, mut query) = (self.sync_banks.clone(), self.create_context_query());
        let wait = async {
            loop {
                let checkpoint = banks.fetch_context(&query).await?.status.certified_checkpoint.checkpoint;
                if checkpoint.note_count > self.state.synced_note_count {
                    return Ok(true);
                }
                query.min_note_count = checkpoint.note_count + 1;
            }
        };
        tokio::time::timeout(timeout, wait).await.unwrap_or(Ok(false))
    }

    /// Updates the context to an anchor that covers all that had committed at the call.
    pub(super) async fn start_sync(&mut self) -> Result<Horizon> {
        let (banks, start) = (self.sync_banks.clone(), Instant::now());
        let first = self.update_context(&banks, 0).await?.certified_checkpoint.checkpoint;
        let mut checkpoint = first;
        while checkpoint.anchor.note_count < first.note_count && start.elapsed() < ANCHOR_TIMEOUT {
            checkpoint = self.update_context(&banks, first.note_count).await?.certified_checkpoint.checkpoint;
        }
        let anchor = checkpoint.anchor;
        let time_ms =
            if anchor.note_count < first.note_count { anchor.time_ms } else { anchor.time_ms.max(first.time_ms) };
        Ok(Horizon { anchor, time_ms })
    }

    /// Opens new sessions, and updates the context in the one that will carry the round's payments.
    pub(super) async fn start_round(&mut self) -> Result<LedgerStatus> {
        self.recover_missing_paths().await?;
        loop {
            self.banks = self.banks.isolate_connections()?;
            self.sync_banks = self.banks.isolate_connections()?;
            let cached_key = self.read_proving_key();
            let status = self.update_context(&self.banks.clone(), 0).await?;
            let arrival_time = Instant::now();
            self.proving_key = cached_key.await.filter(|key| self.is_current_key(key));
            if self.proving_key.is_some() {
                self.round_status = Some((status.clone(), arrival_time));
                return Ok(status);
            }
            // A payment in a session that spans the download would be recognizable as a new wallet's.
            self.load_proving_key().await?;
        }
    }

    /// Returns the status of the round that has just started, or else starts one.
    pub(super) async fn take_round_status(&mut self) -> Result<LedgerStatus> {
        if self.round_status.as_ref().is_none_or(|(_, arrival_time)| arrival_time.elapsed() > STATUS_LIFETIME) {
            self.start_round().await?;
        }
        Ok(self.round_status.take().expect("a round has started").0)
    }

    pub(super) fn get_escrow_key(&self) -> Option<EscrowPoint> {
        self.state.parameters.as_ref()?.escrow_key
    }

    fn create_context_query(&self) -> ContextQuery {
        ContextQuery {
            path_note_count: self.state.paths.note_count,
            min_height: self.state.height,
            min_note_count: 0,
            parameters: self.state.parameters.clone(),
            freeze_list: self.state.freeze_view.as_ref().map(|view| (view.version, view.root)),
        }
    }

    /// Applies the first context whose anchor covers the wallet's notes. Banks wait briefly for `min_note_count` notes.
    async fn update_context(&mut self, banks: &Banks, mut min_note_count: u64) -> Result<LedgerStatus> {
        let deadline = Instant::now() + banks.get_timeout();
        self.round_status = None;
        loop {
            let query = ContextQuery { min_note_count, ..self.create_context_query() };
            let Context { status, nodes, freeze_update } = banks.fetch_context(&query).await?;
            let checkpoint = status.certified_checkpoint.checkpoint;
            self.account.state.height = checkpoint.height;
            if is_outdated(checkpoint.time_ms) && self.has_newer_checkpoint(banks, &checkpoint).await? {
                continue;
            }
            if let Some(update) = freeze_update {
                let (account_id, previous) = (&self.keys.address.account_id, self.state.freeze_view.as_ref());
                self.account.state.freeze_view =
                    Some(FreezeView::apply_update(banks, account_id, previous, update).await?);
            }
            self.account.state.parameters = Some(status.parameters.clone());
            if let Some(nodes) = nodes {
                self.account.state.paths.tree.merge_nodes(nodes);
                self.account.state.paths.note_count = checkpoint.anchor.note_count;
                return Ok(status);
            }
            if Instant::now() > deadline {
                return Err(WalletError::Unavailable("the ledger does not advance".to_owned()));
            }
            min_note_count = checkpoint.note_count;
        }
    }

    /// Asks all banks whether the ledger is far beyond `checkpoint`, and raises the lowest acceptable height if it is.
    async fn has_newer_checkpoint(&mut self, banks: &Banks, checkpoint: &Checkpoint) -> Result<bool> {
        // A restore that ended at an outdated checkpoint would count the notes that were spent since as unspent.
        let newest =
            banks.fetch_status(checkpoint.height, self.state.is_restoring).await?.certified_checkpoint.checkpoint;
        let is_newer = newest.time_ms > checkpoint.time_ms + ANCHOR_TIMEOUT.as_millis() as u64;
        if is_newer {
            self.account.state.height = newest.height;
        }
        Ok(is_newer)
    }
}
