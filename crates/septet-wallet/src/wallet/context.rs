//! Brings the paths and the freeze gap up to the newest anchor, in the session of a sync or of a round of payments.

use super::Wallet;
use crate::banks::{Banks, is_outdated};
use crate::freeze::FreezeView;
use crate::reads::{Context, ContextQuery, StatusQuery, StatusUpdate, is_busy};
use crate::{Result, WalletError};
use septet_api::reads::PathRow;
use septet_crypto::{EscrowPoint, PartialNoteTree};
use septet_ledger::view::LedgerStatus;
use septet_ledger::{Anchor, CertifiedCheckpoint, Checkpoint};
use std::time::{Duration, Instant, UNIX_EPOCH};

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

pub(super) fn get_clock_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn require_progress(start: Instant, banks: &Banks) -> Result<()> {
    let has_time = start.elapsed() <= banks.get_timeout();
    if has_time { Ok(()) } else { Err(WalletError::Unavailable("the ledger does not advance".to_owned())) }
}

impl Wallet {
    /// Waits up to `timeout` for the ledger to have notes that no sync has covered. Returns whether it has.
    pub async fn wait_for_notes(&mut self, timeout: Duration) -> Result<bool> {
        let (banks, mut query) = (self.sync_banks.clone(), self.create_status_query());
        let wait = async {
            loop {
                let checkpoint = banks.fetch_status_update(&query).await?.status.certified_checkpoint.checkpoint;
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
        let first = self.update_status(0).await?;
        let mut checkpoint = self.update_paths(&banks, first.note_count).await?.checkpoint;
        while checkpoint.anchor.note_count < self.state.paths.note_count
            || (checkpoint.anchor.note_count < first.note_count && start.elapsed() < ANCHOR_TIMEOUT)
        {
            require_progress(start, &banks)?;
            checkpoint = self.update_paths(&banks, checkpoint.note_count).await?.checkpoint;
        }
        let anchor = checkpoint.anchor;
        let time_ms =
            if anchor.note_count < first.note_count { anchor.time_ms } else { anchor.time_ms.max(first.time_ms) };
        Ok(Horizon { anchor, time_ms })
    }

    /// Records whether the ledger was busy up to `horizon`, which a sync has yet to record as its end.
    pub(super) fn estimate_traffic(&mut self, horizon: &Horizon) {
        let previous_sync = self.state.synced_time_ms.map(|time_ms| (self.state.synced_note_count, time_ms));
        let newest_time_ms = self.list_history().next_back().map(|entry| entry.time_ms);
        let newest_note = self.state.notes.keys().next_back().copied().zip(newest_time_ms);
        let was_busy_since = |(note_count, time_ms)| {
            is_busy(horizon.anchor.note_count.saturating_sub(note_count), horizon.time_ms.saturating_sub(time_ms))
        };
        self.account.state.payment_delay.is_ledger_busy =
            previous_sync.into_iter().chain(newest_note).any(was_busy_since);
    }

    /// Call it after the last request of a sync or a download.
    pub(super) fn delay_next_payment(&mut self) {
        self.account.state.payment_delay.record_read(get_clock_time_ms());
    }

    /// Call it before a request that banks must not link to the previous reads by its time.
    pub(super) async fn wait_after_reads(&mut self) {
        if let Some(delay) = self.account.state.payment_delay.take_delay(get_clock_time_ms()) {
            tokio::time::sleep(delay).await;
        }
    }

    /// Opens new sessions, and reads the context in the one that will carry the round's payments.
    ///
    /// That session has no other read before them. Whatever else this wallet needs, it reads in the other session. If
    /// it needs another context afterwards, it starts again.
    pub(super) async fn start_round(&mut self) -> Result<LedgerStatus> {
        let mut wait_start = None;
        loop {
            self.recover_missing_paths().await?;
            self.wait_after_reads().await;
            self.banks = self.banks.isolate_connections();
            self.sync_banks = self.banks.isolate_connections();
            let cached_key = self.read_proving_key();
            let certified_checkpoint = self.update_paths(&self.banks.clone(), 0).await?;
            let (checkpoint, arrival_time) = (certified_checkpoint.checkpoint, Instant::now());
            if self.has_newer_checkpoint(&checkpoint).await? || self.list_notes_without_path().next().is_some() {
                continue;
            }
            if self.state.notes.range(checkpoint.anchor.note_count..).next().is_some() {
                require_progress(*wait_start.get_or_insert(arrival_time), &self.banks)?;
                self.update_status(checkpoint.note_count).await?;
                continue;
            }
            let has_parameters =
                self.state.parameters.as_ref().is_some_and(|known| known.compute_hash() == checkpoint.parameters_hash);
            if !has_parameters || self.state.freeze_view.as_ref().is_none_or(|view| view.root != checkpoint.freeze_root)
            {
                self.update_status(0).await?;
            }
            self.proving_key = cached_key.await.filter(|key| self.is_current_key(key));
            if self.proving_key.is_some() {
                let parameters = self.state.parameters.clone().expect("the status is updated");
                let status = LedgerStatus { certified_checkpoint, parameters };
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

    /// Adds `nodes`, which extend the paths to a tree of `note_count` notes.
    pub(super) fn merge_paths(&mut self, nodes: PartialNoteTree, note_count: u64) {
        let paths = &mut self.account.state.paths;
        paths.tree.merge_nodes(nodes);
        paths.note_count = paths.note_count.max(note_count);
    }

    fn create_status_query(&self) -> StatusQuery {
        StatusQuery {
            min_height: self.state.height,
            min_note_count: 0,
            parameters: self.state.parameters.clone(),
            freeze_list: self.state.freeze_view.as_ref().map(|view| (view.version, view.root)),
        }
    }

    /// Updates the parameters and the freeze gap in the session of syncs. Banks wait briefly for `min_note_count` notes.
    async fn update_status(&mut self, min_note_count: u64) -> Result<Checkpoint> {
        loop {
            let query = StatusQuery { min_note_count, ..self.create_status_query() };
            let StatusUpdate { status, freeze_update } = self.sync_banks.fetch_status_update(&query).await?;
            let checkpoint = status.certified_checkpoint.checkpoint;
            self.account.state.height = checkpoint.height;
            if self.has_newer_checkpoint(&checkpoint).await? {
                continue;
            }
            if let Some(update) = freeze_update {
                let (account_id, previous) = (&self.keys.address.account_id, self.state.freeze_view.as_ref());
                self.account.state.freeze_view =
                    Some(FreezeView::apply_update(&self.sync_banks, account_id, previous, update).await?);
            }
            self.account.state.parameters = Some(status.parameters);
            return Ok(checkpoint);
        }
    }

    /// Extends the paths to the newest anchor, unless the wallet's newest note is beyond the reach of a context.
    async fn update_paths(&mut self, banks: &Banks, min_note_count: u64) -> Result<CertifiedCheckpoint> {
        self.round_status = None;
        let newest_position = self.state.notes.keys().next_back();
        let row = newest_position
            .map_or_else(PathRow::default, |&position| PathRow::for_note(&self.state.paths.tree, position));
        let query = ContextQuery { row, min_height: self.state.height, min_note_count };
        let Context { certified_checkpoint, nodes } = banks.fetch_context(&query).await?;
        self.account.state.height = self.state.height.max(certified_checkpoint.checkpoint.height);
        self.merge_paths(nodes, certified_checkpoint.checkpoint.anchor.note_count);
        Ok(certified_checkpoint)
    }

    /// If `checkpoint` is outdated by the local clock, asks all banks whether the ledger is far beyond it, and raises the
    /// lowest acceptable height if it is.
    async fn has_newer_checkpoint(&mut self, checkpoint: &Checkpoint) -> Result<bool> {
        if !is_outdated(checkpoint.time_ms) {
            return Ok(false);
        }
        // A restore that ended at an outdated checkpoint would count the notes that were spent since as unspent.
        let newest = self
            .sync_banks
            .fetch_status(checkpoint.height, self.state.is_restoring)
            .await?
            .certified_checkpoint
            .checkpoint;
        let is_newer = newest.time_ms > checkpoint.time_ms + ANCHOR_TIMEOUT.as_millis() as u64;
        if is_newer {
            self.account.state.height = newest.height;
        }
        Ok(is_newer)
    }
}
