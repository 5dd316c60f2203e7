//! Finds the wallet's outputs by their tags, with transfers that barely depend on other people's payments.

use super::Wallet;
use super::context::{Horizon, get_clock_time_ms};
use super::lookup::{Lookup, Scope};
use crate::reads::{KeyMatch, Notes, PublicRows, list_windows, round_start, select_cover_start};
use crate::state::{PAGE_SIZE, SCANNED_PREFIX_LENGTH, Watch};
use crate::{Banks, Event, HistoryEntry, Result, Transfer, WalletError};
use futures::{TryStreamExt as _, stream::FuturesUnordered};
use septet_api::reads::{MAX_PUBLIC_ROWS, PathRow, WINDOW_SIZE};
use septet_crypto::EscrowPoint;
use septet_ledger::view::{BucketEntry, BucketKey};
use septet_ledger::{Anchor, Checkpoint, Sequence};
use septet_wallet_network::is_outdated;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// Longest time whose progress an interrupted sync loses.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const DEFAULT_MAX_SCAN_COUNT: u64 = 1024;
/// Downloading this many outputs takes three times the bytes of one private read of a note, and far less computation.
const OUTPUTS_PER_PRIVATE_READ: u64 = 128;
/// Bounds the connections of the sessions that read notes.
const MAX_NOTE_SESSIONS: usize = 32;
/// On a quiet ledger their times link the reads anyway, so further notes share this many sessions.
const QUIET_NOTE_SESSIONS: usize = 8;
/// Each timeout divides the number of concurrent sessions that read notes by this value.
const SESSION_LIMIT_DIVISOR: usize = 8;

/// The notes that one session reads.
struct NoteRead<'a> {
    positions: &'a [u64],
    cover_start: Option<u64>,
    result: Option<(Checkpoint, Notes)>,
}

/// The extent of a sync.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyncOptions {
    /// Payments to the bare address have no tag of the wallet. A sync downloads and trial-decrypts all outputs that it
    /// has not scanned yet, 252 bytes each, if there are at most this many. The default is 1,024, and also all of the
    /// ledger's first 65,536 outputs.
    pub max_scan_count: Option<u64>,
}

/// The result of a sync.
#[derive(Clone, Debug)]
pub struct SyncReport {
    /// The entries that the history gained.
    pub new_entries: Vec<HistoryEntry>,
    /// The payments that expired without committing, whose amounts are available again.
    pub expired_payments: Vec<Transfer>,
    /// The entries that the history no longer has, after [`Wallet::recover_from_lost_blocks`].
    pub lost_entries: Vec<HistoryEntry>,
    /// The number of outputs among which a payment to the bare address would have been missed.
    pub unscanned_count: u64,
}

impl Wallet {
    /// Brings the notes, the history and the frozen state up to the newest certified checkpoint.
    ///
    /// It submits nothing. Follow it with [`Self::submit_pending_payments`], [`Self::record_untagged_notes`] and
    /// [`Self::merge_exposed_notes`].
    pub async fn sync(&mut self, options: SyncOptions) -> Result<SyncReport> {
        let report = self.sync_unacknowledged(options).await?;
        self.acknowledge_report(&report).map(|()| report)
    }

    /// Like [`Self::sync`], but later syncs report the same entries and expiries until [`Self::acknowledge_report`].
    pub async fn sync_unacknowledged(&mut self, options: SyncOptions) -> Result<SyncReport> {
        self.require_recovery()?;
        let known_keys = self.state.history.keys().filter(|key| !self.state.unreported_entries.contains(key));
        let known_entries: BTreeSet<_> = known_keys.copied().collect();
        let result = self.update_notes(options).await;
        let result = self.check_lost_blocks(result);
        let state = &mut self.account.state;
        if state.history.len() > known_entries.len() + state.unreported_entries.len() {
            state.unreported_entries =
                state.history.keys().filter(|key| !known_entries.contains(key)).copied().collect();
            self.save_state()?;
        }
        result?;
        // A repeated command, or whoever kept the submission, may have paid the same id since.
        let is_unpaid = |transfer: &Transfer| self.find_transfer(&transfer.id) != Some(transfer);
        let (mut expired_payments, mut lost_entries) =
            (self.state.expired_payments.clone(), self.state.recovery.lost_entries.clone());
        expired_payments.retain(is_unpaid);
        lost_entries.retain(|entry| !matches!(&entry.event, Event::Sent(transfer) if !is_unpaid(transfer)));
        self.account.state.expired_payments.clone_from(&expired_payments);
        self.account.state.recovery.lost_entries.clone_from(&lost_entries);
        if self.state.discarded_expiry_ms.is_some() {
            expired_payments.clear();
            lost_entries.retain(|entry| !matches!(entry.event, Event::Sent(_)));
        }
        Ok(SyncReport { expired_payments, lost_entries, ..self.create_report(&known_entries) })
    }

    /// Records that the user has seen `report`, the latest result of [`Self::sync_unacknowledged`].
    pub fn acknowledge_report(&mut self, report: &SyncReport) -> Result<()> {
        if report.new_entries.is_empty() && report.expired_payments.is_empty() && report.lost_entries.is_empty() {
            return Ok(());
        }
        for entry in &report.new_entries {
            self.account.mark_entry_reported((entry.reference.sequence, !matches!(entry.event, Event::Sent(_))));
        }
        let state = &mut self.account.state;
        state.recovery.lost_entries.retain(|entry| !report.lost_entries.contains(entry));
        state.expired_payments.retain(|transfer| !report.expired_payments.contains(transfer));
        self.save_state()
    }

    /// Finds the registration, the deposits and all else that has a tag. It does not scan, or report expiries.
    pub async fn sync_deposits(&mut self) -> Result<SyncReport> {
        let known_entries = self.state.history.keys().copied().collect();
        self.update_notes(SyncOptions { max_scan_count: Some(0) }).await?;
        let report = self.create_report(&known_entries);
        self.acknowledge_report(&report).map(|()| report)
    }

    /// Makes the next sync look up every tag in the whole ledger, as a restore does.
    pub fn request_full_sync(&mut self) {
        self.account.watch_all_requests();
    }

    fn create_report(&self, known_entries: &BTreeSet<(Sequence, bool)>) -> SyncReport {
        let new_entries = self.state.history.iter().filter(|(key, _)| !known_entries.contains(key));
        SyncReport {
            new_entries: new_entries.map(|(_, entry)| entry.clone()).collect(),
            expired_payments: Vec::new(),
            lost_entries: Vec::new(),
            unscanned_count: self.count_unscanned_outputs(),
        }
    }

    /// Looks up all tags, and scans as far as `options` allows.
    pub(super) async fn update_notes(&mut self, options: SyncOptions) -> Result<()> {
        // Banks know which payments ended without reading their change, so this lookup must not show the cohort.
        if !self.state.pending.is_empty() && !self.state.is_restoring {
            self.find_outputs(Scope::PendingChange).await?;
        }
        let anchor = self.find_outputs(Scope::Sync).await?;
        self.scan_outputs(anchor.note_count, options).await?;
        self.complete_paths(&anchor).await
    }

    /// Syncs if a note lacks its path: after an interrupted sync, from an older file format, or beyond a context's reach.
    pub(super) async fn recover_missing_paths(&mut self) -> Result<()> {
        let has_all_paths = self.list_notes_without_path().next().is_none();
        if has_all_paths { Ok(()) } else { self.update_notes(SyncOptions::default()).await }
    }

    /// Looks up the tags of `scope`.
    pub(super) async fn run_lookups(&mut self, scope: Scope) -> Result<()> {
        let anchor = self.find_outputs(scope).await?;
        self.complete_paths(&anchor).await
    }

    /// Opens the session for the lookups of `scope`, and returns their end.
    async fn start_lookups(&mut self, scope: Scope) -> Result<Horizon> {
        let is_sync = self.state.is_in_scope(scope, Watch::Account);
        loop {
            let was_ledger_busy = self.state.payment_delay.is_ledger_busy();
            if is_sync {
                self.open_sync_session().await;
            } else {
                self.open_session().await;
            }
            let horizon = self.start_sync().await?;
            if self.has_missed_delay(was_ledger_busy) {
                continue;
            }
            if is_sync {
                self.account.state.payment_delay.record_sync(get_clock_time_ms());
            }
            return Ok(horizon);
        }
    }

    /// Looks up the tags of `scope`, including those that the results lead to. Returns the anchor that it reached.
    async fn find_outputs(&mut self, scope: Scope) -> Result<Anchor> {
        let (mut horizon, mut was_restoring) = (self.start_lookups(scope).await?, self.state.is_restoring);
        // No registration or payment precedes the escrow key.
        let Some(escrow_key) = self.get_escrow_key() else { return Ok(horizon.anchor) };
        self.fetch_missing_paths(&horizon.anchor).await?;
        self.account.rewind_account_watch();
        let (mut completed, mut last_save, mut previous_end) = (0, Instant::now(), None);
        let mut excess_rows = Vec::new();
        loop {
            self.report_restore(&horizon.anchor);
            if self.state.is_in_scope(scope, Watch::Account) && excess_rows.is_empty() {
                excess_rows = self.find_public_notes(&horizon.anchor, &mut last_save).await?;
            }
            if scope == Scope::Sync && self.needs_paths && !self.state.is_restoring {
                self.account.watch_next_requests(horizon.anchor.note_count);
            }
            let (note_count, derive_key) = (horizon.anchor.note_count, |watch| self.derive_lookup_key(watch));
            let Some(lookup) = self.state.plan_lookup(scope, note_count, previous_end, derive_key) else {
                if excess_rows.is_empty() {
                    break;
                }
                self.read_excess_rows(std::mem::take(&mut excess_rows), &horizon.anchor, &mut last_save).await?;
                continue;
            };
            previous_end = Some(self.apply_lookup(&lookup, &horizon.anchor, &escrow_key, &mut last_save).await?);
            self.save_periodically(&mut last_save)?;
            completed += 1;
            if scope == Scope::Sync {
                self.report_progress("Syncing", completed, completed + 1);
            }
            // A result can start a restore, which accepts an outdated checkpoint only after five answers.
            if self.state.is_restoring && !was_restoring && is_outdated(horizon.time_ms) {
                self.resume_session().await;
                horizon = self.start_sync().await?;
            }
            was_restoring = self.state.is_restoring;
        }
        self.find_expected_notes(&horizon.anchor).await?;
        let state = &mut self.account.state;
        if scope == Scope::Sync || state.is_restoring {
            state.synced_time_ms = Some(horizon.time_ms);
            state.synced_note_count = horizon.anchor.note_count;
        }
        self.account.finish_sync(horizon.anchor.note_count, horizon.time_ms);
        self.report_restore(&horizon.anchor);
        Ok(horizon.anchor)
    }

    fn report_restore(&self, anchor: &Anchor) {
        (self.restore_handler)(self.state.is_restoring.then(|| self.state.count_remaining_outputs(anchor.note_count)));
    }

    /// Finds the registration and the deposits, with the same requests as every other account of the cohort.
    ///
    /// Returns the rows that those requests could not hold, each with the position to which it advances the watch.
    async fn find_public_notes(&mut self, anchor: &Anchor, last_save: &mut Instant) -> Result<Vec<(PublicRows, u64)>> {
        let mut excess_rows = Vec::new();
        let Some(&start) = self.state.watches.get(&Watch::Account).filter(|&&start| start < anchor.note_count) else {
            return Ok(excess_rows);
        };
        let tag = self.derive_account_tag();
        self.resume_session().await;
        self.account.state.cohort.update_size(&self.banks, anchor.note_count).await?;
        let bucket = self.state.cohort.select_bucket(&tag, start..anchor.note_count);
        let directory = self.banks.fetch_public_keys(bucket.clone()).await?;
        for page in directory.chunks(MAX_PUBLIC_ROWS) {
            let (common_rows, other_rows) =
                PublicRows::select_notes(&bucket, page, BucketKey::for_account(&tag), start);
            let notes = self.banks.fetch_public_notes(anchor, &self.state.paths.tree, &common_rows).await?;
            self.apply_public_notes(notes)?;
            let end = start.max(page[page.len() - 1].1 + 1);
            excess_rows.extend(other_rows.map(|rows| (rows, end)));
            if excess_rows.is_empty() {
                self.account.state.watches.insert(Watch::Account, end);
            }
            self.save_periodically(last_save)?;
        }
        match excess_rows.last_mut() {
            Some((_, end)) => *end = anchor.note_count,
            None => drop(self.account.state.watches.insert(Watch::Account, anchor.note_count)),
        }
        Ok(excess_rows)
    }

    /// Reads the result of [`Self::find_public_notes`], which points to the account, with another session and anchor.
    async fn read_excess_rows(
        &mut self,
        pages: Vec<(PublicRows, u64)>,
        anchor: &Anchor,
        last_save: &mut Instant,
    ) -> Result<()> {
        self.open_session().await;
        let context = self.banks.wait_for_context(PathRow::default(), self.state.height, anchor.note_count).await?;
        let anchor = context.certified_checkpoint.checkpoint.anchor;
        for (rows, end) in pages {
            let notes = self.banks.fetch_public_notes(&anchor, &context.nodes, &rows).await?;
            self.apply_public_notes(notes)?;
            self.account.state.watches.insert(Watch::Account, end);
            self.save_periodically(last_save)?;
        }
        self.close_session();
        Ok(())
    }

    fn apply_public_notes(&mut self, notes: Notes) -> Result<()> {
        self.check_nodes(&notes.nodes)?;
        let tag = self.derive_account_tag();
        self.account.state.paths.tree.merge_nodes(notes.nodes);
        for entry in notes.entries.iter().filter(|entry| entry.output.tag == tag) {
            self.account.apply_public_entry(entry);
        }
        Ok(())
    }

    /// Returns the new matches of `lookup`, and the end of its directories.
    ///
    /// Only a restore stops before `note_count`. A sync that paused to read a note would show in which directory it is.
    async fn find_matches(&mut self, lookup: &Lookup, note_count: u64) -> Result<(Vec<KeyMatch>, u64)> {
        self.resume_session().await;
        let (mut starts, mut matches, mut step_count) = (lookup.rounded_starts.clone(), Vec::new(), 0);
        loop {
            let (new_matches, end) = self.banks.look_up_keys(&starts, note_count, lookup.max_directory_count).await?;
            let is_new = |key_match: &KeyMatch| key_match.position >= lookup.exact_starts[&key_match.key];
            matches.extend(new_matches.into_iter().filter(is_new));
            if end == note_count || self.state.is_restoring {
                return Ok((matches, end));
            }
            starts.values_mut().for_each(|start| *start = end.max(*start));
            step_count += 1;
            self.report_progress("Syncing", step_count, step_count + 1);
        }
    }

    /// Applies the notes that `lookup` finds, and returns the end of its directories.
    async fn apply_lookup(
        &mut self,
        lookup: &Lookup,
        anchor: &Anchor,
        escrow_key: &EscrowPoint,
        last_save: &mut Instant,
    ) -> Result<u64> {
        let (mut matches, end) = self.find_matches(lookup, anchor.note_count).await?;
        while let next_matches = self.state.take_next_matches(lookup, &mut matches, anchor.note_count)
            && !next_matches.is_empty()
        {
            let positions = next_matches.iter().map(|key_match| key_match.position).collect();
            let entries = self.fetch_matches(anchor, lookup, positions).await?;
            for KeyMatch { position, key, nullifier_prefix } in next_matches {
                let Ok(entry_index) = entries.binary_search_by_key(&position, |entry| entry.position) else { continue };
                let entry = &entries[entry_index];
                match lookup.watches[&key] {
                    Watch::Account => unreachable!("the account has no lookup key"),
                    Watch::Request(index) => self.account.apply_request_entry(index, nullifier_prefix, entry),
                    Watch::Change(input_position) => self.account.apply_change_entry(input_position, entry, escrow_key),
                }
            }
            if let Some(next_match) = matches.first() {
                self.account.state.advance_watches(lookup, next_match.position);
                self.save_periodically(last_save)?;
            }
        }
        self.account.state.advance_watches(lookup, end);
        Ok(end)
    }

    /// Returns the entries at the ascending `positions`, which `lookup` has found.
    async fn fetch_matches(
        &mut self,
        anchor: &Anchor,
        lookup: &Lookup,
        positions: Vec<u64>,
    ) -> Result<Vec<BucketEntry>> {
        let start = lookup.rounded_starts.values().copied().fold(anchor.note_count, u64::min);
        let max_output_count = WINDOW_SIZE.min(OUTPUTS_PER_PRIVATE_READ * positions.len() as u64);
        if self.needs_paths || self.state.payment_delay.is_ledger_busy() || anchor.note_count - start > max_output_count
        {
            return self.fetch_notes(anchor, positions, select_cover_start(start, anchor.note_count)).await;
        }
        let mut entries = self.banks.fetch_outputs(start..anchor.note_count).await?;
        entries.retain(|entry| positions.binary_search(&entry.position).is_ok());
        Ok(entries)
    }

    /// Trial-decrypts the positions and the pages to which change records lead.
    async fn find_expected_notes(&mut self, anchor: &Anchor) -> Result<()> {
        let positions: Vec<_> = self.state.expected_positions.range(..anchor.note_count).copied().collect();
        let entries = self.fetch_notes(anchor, positions, select_cover_start(0, anchor.note_count)).await?;
        self.account.apply_expected_entries(&entries);
        while let Some(&page) = self.state.expected_pages.first() {
            // A request for the page alone would show more than any other read does.
            self.open_session().await;
            let cover = self.banks.fetch_covers(&[page * PAGE_SIZE], anchor.note_count).await?.remove(0);
            let mut entries = Vec::new();
            for window in list_windows(&cover, anchor.note_count) {
                entries.extend(self.banks.fetch_outputs(window).await?);
                entries.retain(|entry| self.state.expected_pages.contains(&(entry.position / PAGE_SIZE)));
            }
            self.close_session();
            self.account.apply_expected_entries(&entries);
            self.account.state.expected_pages.pop_first();
            self.account.state.expected_pages.retain(|page| !cover.contains(&(page * PAGE_SIZE)));
        }
        Ok(())
    }

    /// Returns the entries at the ascending `positions`, and keeps their paths under `anchor`.
    ///
    /// The payer of a request chooses windows that its issuer reads. So that they mark no other read, each note has its
    /// own session, delay and anchor. `cover_start` is that of [`Banks::fetch_notes`].
    pub(super) async fn fetch_notes(
        &mut self,
        anchor: &Anchor,
        positions: impl IntoIterator<Item = u64>,
        cover_start: Option<u64>,
    ) -> Result<Vec<BucketEntry>> {
        let positions = Vec::from_iter(positions);
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        self.close_session();
        let session_count =
            if self.state.payment_delay.is_ledger_busy() { positions.len() } else { QUIET_NOTE_SESSIONS };
        let groups = positions.chunks(positions.len().div_ceil(session_count));
        let mut reads = Vec::from_iter(groups.map(|positions| NoteRead { positions, cover_start, result: None }));
        let mut session_limit = MAX_NOTE_SESSIONS;
        while let Err(error) = self.run_note_reads(anchor, &mut reads, session_limit).await {
            // Sessions that share a slow link can all time out, although fewer at a time would succeed.
            let concurrent_count = session_limit.min(reads.len());
            if concurrent_count == 1 || !matches!(error, WalletError::Unavailable(_)) {
                return Err(error);
            }
            session_limit = concurrent_count.div_ceil(SESSION_LIMIT_DIVISOR);
        }
        let mut entries = Vec::new();
        for read in reads {
            let (checkpoint, notes) = read.result.expect("every read has succeeded");
            self.check_nodes(&notes.nodes)?;
            self.record_checkpoint(&checkpoint);
            self.account.state.paths.tree.merge_nodes(notes.nodes);
            entries.extend(notes.entries);
        }
        Ok(entries)
    }

    /// Runs the `reads` that have no result, at most `session_limit` at a time. The first failure cancels the others.
    async fn run_note_reads(
        &mut self,
        anchor: &Anchor,
        reads: &mut [NoteRead<'_>],
        session_limit: usize,
    ) -> Result<()> {
        let (permits, min_height) = (&Semaphore::new(session_limit), self.state.height);
        let futures = FuturesUnordered::new();
        for read in reads.iter_mut().filter(|read| read.result.is_none()) {
            let (session, positions, cover_start) = (self.open_concurrent_session(), read.positions, read.cover_start);
            let read_notes = move |banks: Banks| async move {
                let context = banks.wait_for_context(PathRow::default(), min_height, anchor.note_count).await?;
                let checkpoint = context.certified_checkpoint.checkpoint;
                let notes = banks.fetch_notes(&checkpoint.anchor, &context.nodes, positions, cover_start).await;
                notes.map(|notes| (checkpoint, notes))
            };
            futures.push(async move {
                // Under a reduced limit most sessions wait for another one to end, so their delays start after that.
                let early_permit = if session_limit < MAX_NOTE_SESSIONS { Some(permits.acquire().await) } else { None };
                let banks = session.await;
                let _permit = if let Some(permit) = early_permit { permit } else { permits.acquire().await };
                Box::pin(read_notes(banks)).await.map(|result| read.result = Some(result))
            });
        }
        Ok(futures.try_collect().await?)
    }

    /// Fetches the paths that payments' outputs lack, because they came without one or the context did not reach them.
    async fn fetch_missing_paths(&mut self, anchor: &Anchor) -> Result<()> {
        loop {
            // The window of a registration or a deposit would point to the account, so only the cohort supplies its path.
            let mut positions = self.select_notes_without_path();
            positions.retain(|&position| position < anchor.note_count && !self.is_public_note(position));
            if positions.is_empty() || !self.needs_paths {
                return Ok(());
            }
            self.fetch_notes(anchor, positions, None).await?;
        }
    }

    /// Fetches the missing paths, and saves the result of the sync.
    async fn complete_paths(&mut self, anchor: &Anchor) -> Result<()> {
        self.fetch_missing_paths(anchor).await?;
        self.account.prune_paths();
        self.close_session();
        self.save_state()
    }

    /// Trial-decrypts the unscanned outputs, unless they are more than `options` allows.
    async fn scan_outputs(&mut self, note_count: u64, options: SyncOptions) -> Result<()> {
        let unscanned_count = note_count.saturating_sub(self.state.scanned_note_count);
        let note_count = match options.max_scan_count {
            Some(max_count) if unscanned_count > max_count => return Ok(()),
            None if unscanned_count > DEFAULT_MAX_SCAN_COUNT => note_count.min(SCANNED_PREFIX_LENGTH),
            _ => note_count,
        };
        let mut last_save = Instant::now();
        while let scanned_count = self.state.scanned_note_count
            && scanned_count < note_count
        {
            let start = round_start(scanned_count..note_count).start.max(scanned_count / WINDOW_SIZE * WINDOW_SIZE);
            let end = note_count.min((start / WINDOW_SIZE + 1) * WINDOW_SIZE);
            self.resume_session().await;
            let entries = self.banks.fetch_outputs(start..end).await?;
            self.account
                .apply_scanned_entries(&entries[entries.partition_point(|entry| entry.position < scanned_count)..]);
            self.account.state.scanned_note_count = end;
            self.report_progress("Scanning", end, note_count);
            self.save_periodically(&mut last_save)?;
        }
        Ok(())
    }

    fn save_periodically(&mut self, last_save: &mut Instant) -> Result<()> {
        if last_save.elapsed() >= SAVE_INTERVAL {
            self.save_state()?;
            *last_save = Instant::now();
        }
        Ok(())
    }
}
