//! Brings the paths and the freeze gap up to the newest anchor, in the session of a sync or of a round of payments.

use super::Wallet;
use super::change::POLL_INTERVAL;
use super::session::SessionState;
use crate::Result;
use crate::freeze::FreezeView;
use crate::reads::{Context, ContextQuery, StatusQuery, StatusUpdate};
use septet_api::reads::PathRow;
use septet_crypto::{EscrowPoint, FreezeChange, PartialNoteTree};
use septet_ledger::view::LedgerStatus;
use septet_ledger::{Anchor, CertifiedCheckpoint, Checkpoint};
use septet_wallet_network::is_outdated;
use std::time::{Duration, Instant, UNIX_EPOCH};

/// Longest time for which a status supplies a payment's anchor. One that no other wallet still uses would mark it.
const STATUS_LIFETIME: Duration = Duration::from_secs(1);
/// How long a sync waits for an anchor over the newest notes, before it ends at the previous anchor.
const ANCHOR_TIMEOUT: Duration = Duration::from_secs(4);
/// A round starts again after a missed delay and each kind of other read. Further starts wait for the ledger, and have a timeout.
const MAX_IMMEDIATE_STARTS: usize = 7;
/// After this many updates of the freeze list, a round proves against the last, even if the root has changed again.
/// Freezes are seconds apart, so the changes are then unfreezes, which keep earlier roots valid and have no rate limit.
const MAX_FREEZE_LIST_UPDATES: usize = 2;

/// What all banks answered after a checkpoint was far from the local clock.
#[derive(Clone, Copy)]
pub(super) struct ClockCheck {
    /// The local time minus that of the newest checkpoint.
    offset_ms: i64,
    /// Whether five banks answered.
    has_quorum: bool,
}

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

impl Wallet {
    /// Waits up to `timeout` for the ledger to have notes that no sync has covered. Returns whether it has.
    pub async fn wait_for_notes(&mut self, timeout: Duration) -> Result<bool> {
        let mut query = self.create_status_query();
        let wait = async {
            self.open_sync_session().await;
            loop {
                let checkpoint = self.banks.fetch_status_update(&query).await?.status.certified_checkpoint.checkpoint;
                if checkpoint.note_count > self.state.synced_note_count {
                    return Ok(true);
                }
                query.min_note_count = checkpoint.note_count + 1;
            }
        };
        let result = tokio::time::timeout(timeout, wait).await;
        self.close_session();
        result.unwrap_or(Ok(false))
    }

    /// Updates the context, in the open session, to an anchor that covers all that had committed at the call.
    pub(super) async fn start_sync(&mut self) -> Result<Horizon> {
        let first = self.update_status(0).await?;
        let start = Instant::now();
        let mut checkpoint = self.update_paths(first.note_count).await?.checkpoint;
        while checkpoint.anchor.note_count < self.state.paths.note_count
            || (checkpoint.anchor.note_count < first.note_count && start.elapsed() < ANCHOR_TIMEOUT)
        {
            self.banks.require_progress(start)?;
            checkpoint = self.update_paths(checkpoint.note_count).await?.checkpoint;
        }
        let anchor = checkpoint.anchor;
        let time_ms =
            if anchor.note_count < first.note_count { anchor.time_ms } else { anchor.time_ms.max(first.time_ms) };
        Ok(Horizon { anchor, time_ms })
    }

    /// Opens the session of a payment, and reads the context in it.
    ///
    /// If the wallet needs any other read, which would mark the payment, it starts again afterwards.
    pub(super) async fn start_round(&mut self) -> Result<LedgerStatus> {
        let (mut start_count, mut wait_start, mut update_count) = (0, None, 0);
        loop {
            start_count += 1;
            if start_count > MAX_IMMEDIATE_STARTS {
                self.close_session();
                self.banks.require_progress(*wait_start.get_or_insert_with(Instant::now))?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            self.recover_missing_paths().await?;
            let was_ledger_busy = self.state.payment_delay.is_ledger_busy();
            self.open_session().await;
            let cached_key = self.read_proving_key();
            let certified_checkpoint = self.update_paths(0).await?;
            let (checkpoint, arrival_time) = (certified_checkpoint.checkpoint, Instant::now());
            self.proving_key = cached_key.await.filter(|key| self.is_current_key(key));
            if self.has_missed_delay(was_ledger_busy)
                || self.check_clock(&checkpoint).await?
                || self.list_notes_without_path().next().is_some()
            {
                continue;
            }
            if self.state.notes.range(checkpoint.anchor.note_count..).next().is_some() {
                self.update_status(checkpoint.note_count).await?;
                continue;
            }
            let has_recent_root = update_count >= MAX_FREEZE_LIST_UPDATES && self.has_parameters(&checkpoint);
            if !self.has_status(&checkpoint) && !has_recent_root {
                self.update_status(0).await?;
                update_count += 1;
                continue;
            }
            if self.proving_key.is_some() {
                let parameters = self.state.parameters.clone().expect("the status is updated");
                let status = LedgerStatus { certified_checkpoint, parameters };
                self.round_status = Some((status.clone(), arrival_time));
                self.session_state = SessionState::ReadyToPay;
                return Ok(status);
            }
            // A payment in a session that spans the download would be recognizable as a new wallet's.
            self.load_proving_key().await?;
            update_count = 0;
        }
    }

    /// Returns the status of the round that has just started, or else starts one.
    pub(super) async fn take_round_status(&mut self) -> Result<LedgerStatus> {
        if self.round_status.as_ref().is_none_or(|(_, arrival_time)| arrival_time.elapsed() > STATUS_LIFETIME) {
            self.start_round().await?;
        }
        Ok(self.round_status.take().expect("a round has started").0)
    }

    /// Returns whether the wallet has the parameters and the freeze list of `checkpoint`.
    pub(super) fn has_status(&self, checkpoint: &Checkpoint) -> bool {
        self.has_parameters(checkpoint)
            && self.state.freeze_view.as_ref().is_some_and(|view| view.root == checkpoint.freeze_root)
    }

    fn has_parameters(&self, checkpoint: &Checkpoint) -> bool {
        self.state.parameters.as_ref().is_some_and(|known| known.compute_hash() == checkpoint.parameters_hash)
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
        let (time_ms, lifetime_ms) = (get_clock_time_ms(), self.get_genesis().anchor_lifetime_ms);
        StatusQuery {
            min_height: self.state.height,
            min_note_count: 0,
            parameters: self.state.parameters.clone(),
            freeze_list: self.state.freeze_view.as_ref().map(|view| (view.version, view.root)),
            // They show whether a freeze that has ended since interrupted the attempt.
            requires_changes: self.state.pending.iter().any(|pending| pending.is_expired(time_ms, lifetime_ms)),
        }
    }

    async fn fetch_status_update(&mut self, query: &StatusQuery) -> Result<StatusUpdate> {
        self.require_valid_state()?;
        let result = self.banks.fetch_status_update(query).await;
        self.check_lost_blocks(result.map_err(Into::into))
    }

    /// Updates the parameters and the freeze gap in the open session. Banks wait briefly for `min_note_count` notes.
    pub(super) async fn update_status(&mut self, min_note_count: u64) -> Result<Checkpoint> {
        let mut query = StatusQuery { min_note_count, ..self.create_status_query() };
        let mut update = self.fetch_status_update(&query).await?;
        if self.check_clock(&update.status.certified_checkpoint.checkpoint).await? {
            query.min_height = self.state.height;
            update = self.fetch_status_update(&query).await?;
        }
        let StatusUpdate { status, freeze_update } = update;
        let checkpoint = status.certified_checkpoint.checkpoint;
        self.record_checkpoint(&checkpoint);
        if let Some(update) = freeze_update {
            let (account_id, previous) = (&self.keys.get_address().account_id, self.state.freeze_view.as_ref());
            let was_frozen = update.changes.iter().flatten().any(|change| *change == FreezeChange::Freeze(*account_id));
            self.account.state.freeze_view =
                Some(FreezeView::apply_update(&self.banks, account_id, previous, update).await?);
            if (was_frozen || self.is_frozen()) && self.state.pending.iter().any(|pending| !pending.is_committed) {
                self.account.state.withdrawal_delay.has_frozen_attempt = true;
            }
        }
        self.account.state.parameters = Some(status.parameters);
        Ok(checkpoint)
    }

    /// Extends the paths to the newest anchor, unless the wallet's newest note is beyond the reach of a context.
    async fn update_paths(&mut self, min_note_count: u64) -> Result<CertifiedCheckpoint> {
        self.require_valid_state()?;
        let result = self.banks.fetch_context(&self.create_context_query(min_note_count)).await;
        self.check_lost_blocks(result.map_err(Into::into)).and_then(|context| self.apply_context(context))
    }

    pub(super) fn create_context_query(&self, min_note_count: u64) -> ContextQuery {
        let state = &self.state;
        let newest_position = state.notes.keys().next_back().filter(|_| self.needs_paths);
        let row =
            newest_position.map_or_else(PathRow::default, |&position| PathRow::for_note(&state.paths.tree, position));
        ContextQuery { row, min_height: state.height, min_note_count }
    }

    pub(super) fn apply_context(&mut self, context: Context) -> Result<CertifiedCheckpoint> {
        self.check_nodes(&context.nodes)?;
        let Context { certified_checkpoint, nodes } = context;
        self.record_checkpoint(&certified_checkpoint.checkpoint);
        self.merge_paths(nodes, certified_checkpoint.checkpoint.anchor.note_count);
        Ok(certified_checkpoint)
    }

    pub(super) fn record_checkpoint(&mut self, checkpoint: &Checkpoint) {
        let state = &mut self.account.state;
        if checkpoint.height >= state.height {
            state.height = checkpoint.height;
            state.payment_delay.record_checkpoint(checkpoint.time_ms, checkpoint.entry_count);
        }
    }

    /// If `checkpoint` is outdated by the local clock, asks all banks whether the ledger is far beyond it, and raises the
    /// lowest acceptable height if it is. Returns whether it has asked, in which case the caller repeats its read.
    ///
    /// Later checkpoints are judged by the clock's offset from that answer, so a wrong clock causes one repetition.
    async fn check_clock(&mut self, checkpoint: &Checkpoint) -> Result<bool> {
        if !is_outdated(checkpoint.time_ms) {
            self.clock_check = None;
            return Ok(false);
        }
        // A restore that ended at an outdated checkpoint would count the notes that were spent since as unspent.
        let requires_quorum = self.state.is_restoring;
        if let Some(ClockCheck { offset_ms, has_quorum }) = self.clock_check
            && (has_quorum || !requires_quorum)
            && !is_outdated(checkpoint.time_ms.saturating_add_signed(offset_ms))
        {
            return Ok(false);
        }
        let newest = self.banks.fetch_status(checkpoint.height, requires_quorum).await?.certified_checkpoint.checkpoint;
        let is_newer = newest.time_ms > checkpoint.time_ms + ANCHOR_TIMEOUT.as_millis() as u64;
        self.record_checkpoint(if is_newer { &newest } else { checkpoint });
        let offset_ms = get_clock_time_ms().wrapping_sub(newest.time_ms).cast_signed();
        self.clock_check = Some(ClockCheck { offset_ms, has_quorum: requires_quorum });
        Ok(true)
    }
}
