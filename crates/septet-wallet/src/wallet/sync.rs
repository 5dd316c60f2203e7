//! Finds the wallet's outputs by their tags, with transfers that barely depend on other people's payments.

use super::Wallet;
use super::lookup::{Lookup, Scope};
use crate::banks::is_outdated;
use crate::reads::{KeyMatch, round_start};
use crate::state::{PAGE_SIZE, SCANNED_PREFIX_LENGTH, Watch};
use crate::{HistoryEntry, Result, Transfer};
use septet_api::reads::{MAX_PUBLIC_ROWS, WINDOW_SIZE, get_window};
use septet_crypto::EscrowPoint;
use septet_ledger::view::{BucketEntry, BucketKey};
use septet_ledger::{Anchor, Sequence};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// Longest time whose progress an interrupted sync loses.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const DEFAULT_MAX_SCAN_COUNT: u64 = 1024;
/// Downloading this many outputs takes three times the bytes of one private read of a note, and far less computation.
const OUTPUTS_PER_PRIVATE_READ: u64 = 128;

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
    /// The number of outputs among which a payment to the bare address would have been missed.
    pub unscanned_count: u64,
}

impl Wallet {
    /// Brings the notes, the history and the frozen state up to the newest certified checkpoint.
    ///
    /// It submits nothing. Follow it with [`Self::submit_pending_payments`] and [`Self::record_untagged_notes`].
    pub async fn sync(&mut self, options: SyncOptions) -> Result<SyncReport> {
        let report = self.sync_unacknowledged(options).await?;
        self.acknowledge_report(&report).map(|()| report)
    }

    /// Like [`Self::sync`], but later syncs report the same entries and expiries until [`Self::acknowledge_report`].
    pub async fn sync_unacknowledged(&mut self, options: SyncOptions) -> Result<SyncReport> {
        let known_keys = self.state.history.keys().filter(|key| !self.state.unreported_entries.contains(key));
        let known_entries: BTreeSet<_> = known_keys.copied().collect();
        let result = self.update_notes(options).await;
        let state = &mut self.account.state;
        if state.history.len() > known_entries.len() + state.unreported_entries.len() {
            state.unreported_entries =
                state.history.keys().filter(|key| !known_entries.contains(key)).copied().collect();
            self.save_state()?;
        }
        result?;
        let mut expired_payments = std::mem::take(&mut self.account.state.expired_payments);
        // A repeated command may have paid the same id since.
        expired_payments.retain(|transfer| self.find_transfer(&transfer.id) != Some(transfer));
        self.account.state.expired_payments.clone_from(&expired_payments);
        Ok(SyncReport { expired_payments, ..self.create_report(&known_entries) })
    }

    /// Records that the user has seen `report`, the latest result of [`Self::sync_unacknowledged`].
    pub fn acknowledge_report(&mut self, report: &SyncReport) -> Result<()> {
        let state = &mut self.account.state;
        if state.unreported_entries.is_empty() && report.expired_payments.is_empty() {
            return Ok(());
        }
        state.unreported_entries.clear();
        state.expired_payments.retain(|transfer| !report.expired_payments.contains(transfer));
        self.save_state()
    }

    /// Finds the registration, the deposits and all else that has a tag. It does not scan, or report expiries.
    pub async fn sync_deposits(&mut self) -> Result<SyncReport> {
        let known_entries = self.state.history.keys().copied().collect();
        self.update_notes(SyncOptions { max_scan_count: Some(0) }).await?;
        Ok(self.create_report(&known_entries))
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
            unscanned_count: self.count_unscanned_outputs(),
        }
    }

    /// Looks up all tags, and scans as far as `options` allows.
    pub(super) async fn update_notes(&mut self, options: SyncOptions) -> Result<()> {
        // Few syncs look for change, and banks know which payments ended without reading theirs.
        if !self.state.pending.is_empty() && !self.state.is_restoring {
            self.find_outputs(Scope::PendingChange).await?;
            self.delay_next_payment();
            self.wait_after_reads().await;
            self.sync_banks = self.sync_banks.isolate_connections();
        }
        let anchor = self.find_outputs(Scope::Sync).await?;
        self.scan_outputs(anchor.note_count, options).await?;
        self.complete_paths(Scope::Sync, &anchor).await
    }

    /// Syncs if a note lacks its path: after an interrupted sync, from an older file format, or beyond a context's reach.
    pub(super) async fn recover_missing_paths(&mut self) -> Result<()> {
        let has_all_paths = self.list_notes_without_path().next().is_none();
        if has_all_paths { Ok(()) } else { self.update_notes(SyncOptions::default()).await }
    }

    /// Looks up the tags of `scope`.
    pub(super) async fn run_lookups(&mut self, scope: Scope) -> Result<()> {
        let anchor = self.find_outputs(scope).await?;
        self.complete_paths(scope, &anchor).await
    }

    /// Looks up the tags of `scope`, including those that the results lead to. Returns the anchor that it reached.
    async fn find_outputs(&mut self, scope: Scope) -> Result<Anchor> {
        let (mut horizon, mut was_restoring) = (self.start_sync().await?, self.state.is_restoring);
        // No registration or payment precedes the escrow key.
        let Some(escrow_key) = self.get_escrow_key() else { return Ok(horizon.anchor) };
        self.fetch_missing_paths(&horizon.anchor).await?;
        self.account.rewind_account_watch();
        let (mut completed, mut last_save, mut previous_end) = (0, Instant::now(), None);
        loop {
            if self.state.is_in_scope(scope, Watch::Account) {
                self.find_public_notes(&horizon.anchor, &mut last_save).await?;
            }
            if scope == Scope::Sync && self.needs_paths && !self.state.is_restoring {
                self.account.watch_next_requests(horizon.anchor.note_count);
            }
            let (note_count, derive_key) = (horizon.anchor.note_count, |watch| self.derive_lookup_key(watch));
            let Some(lookup) = self.state.plan_lookup(scope, note_count, previous_end, derive_key) else { break };
            previous_end = Some(self.apply_lookup(&lookup, &horizon.anchor, &escrow_key, &mut last_save).await?);
            self.save_periodically(&mut last_save)?;
            completed += 1;
            if scope == Scope::Sync {
                self.report_progress("Syncing", completed, completed + 1);
            }
            // A result can start a restore, which accepts an outdated checkpoint only after five answers.
            if self.state.is_restoring && !was_restoring && is_outdated(horizon.time_ms) {
                horizon = self.start_sync().await?;
            }
            was_restoring = self.state.is_restoring;
        }
        self.find_expected_notes(&horizon.anchor).await?;
        if self.state.is_in_scope(scope, Watch::Account) {
            self.estimate_traffic(&horizon);
            // Any scope can end a restore here.
            self.delay_next_payment();
        }
        let state = &mut self.account.state;
        if scope == Scope::Sync || state.is_restoring {
            state.synced_time_ms = Some(horizon.time_ms);
            state.synced_note_count = horizon.anchor.note_count;
        }
        self.account.finish_sync(horizon.anchor.note_count, horizon.time_ms);
        Ok(horizon.anchor)
    }

    /// Finds the registration and the deposits, with the same requests as every other account of the cohort.
    async fn find_public_notes(&mut self, anchor: &Anchor, last_save: &mut Instant) -> Result<()> {
        let Some(&start) = self.state.watches.get(&Watch::Account).filter(|&&start| start < anchor.note_count) else {
            return Ok(());
        };
        let tag = self.derive_account_tag();
        self.account.state.cohort.update_size(&self.sync_banks, anchor.note_count).await?;
        let bucket = self.state.cohort.select_bucket(&tag, start..anchor.note_count);
        let directory = self.sync_banks.fetch_public_keys(bucket.clone()).await?;
        for page in directory.chunks(MAX_PUBLIC_ROWS) {
            let key = BucketKey::for_account(&tag);
            let notes = self.sync_banks.fetch_public_notes(anchor, &self.state.paths.tree, &bucket, page, key).await?;
            self.account.state.paths.tree.merge_nodes(notes.nodes);
            for entry in notes.entries.iter().filter(|entry| entry.output.tag == tag) {
                self.account.apply_public_entry(entry);
            }
            self.account.state.watches.insert(Watch::Account, start.max(page[page.len() - 1].1 + 1));
            self.save_periodically(last_save)?;
        }
        self.account.state.watches.insert(Watch::Account, anchor.note_count);
        Ok(())
    }

    /// Applies the notes that `lookup` finds, and returns the end of its directories.
    async fn apply_lookup(
        &mut self,
        lookup: &Lookup,
        anchor: &Anchor,
        escrow_key: &EscrowPoint,
        last_save: &mut Instant,
    ) -> Result<u64> {
        let Lookup { rounded_starts, max_directory_count, .. } = lookup;
        let (mut matches, end) =
            self.sync_banks.look_up_keys(rounded_starts, anchor.note_count, *max_directory_count).await?;
        matches.retain(|key_match| key_match.position >= lookup.exact_starts[&key_match.key]);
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
        if self.needs_paths || anchor.note_count - start > max_output_count {
            return self.fetch_notes(anchor, positions).await;
        }
        let mut entries = self.sync_banks.fetch_outputs(start..anchor.note_count).await?;
        entries.retain(|entry| positions.binary_search(&entry.position).is_ok());
        Ok(entries)
    }

    /// Trial-decrypts the positions and the pages to which change records lead.
    async fn find_expected_notes(&mut self, anchor: &Anchor) -> Result<()> {
        let positions: Vec<_> = self.state.expected_positions.range(..anchor.note_count).copied().collect();
        let entries = self.fetch_notes(anchor, positions).await?;
        self.account.apply_expected_entries(&entries);
        while let Some(page) = self.state.expected_pages.first() {
            // A request for the page alone would show more than any other read does.
            let window = get_window(page * PAGE_SIZE, anchor.note_count);
            let mut entries = self.sync_banks.fetch_outputs(window.clone()).await?;
            entries.retain(|entry| self.state.expected_pages.contains(&(entry.position / PAGE_SIZE)));
            self.account.apply_expected_entries(&entries);
            self.account.state.expected_pages.pop_first();
            self.account.state.expected_pages.retain(|page| !window.contains(&(page * PAGE_SIZE)));
        }
        Ok(())
    }

    /// Returns the entries at the ascending `positions`, and keeps their paths.
    pub(super) async fn fetch_notes(
        &mut self,
        anchor: &Anchor,
        positions: impl IntoIterator<Item = u64>,
    ) -> Result<Vec<BucketEntry>> {
        let positions = Vec::from_iter(positions);
        let notes = self.sync_banks.fetch_notes(anchor, &self.state.paths.tree, &positions).await?;
        self.account.state.paths.tree.merge_nodes(notes.nodes);
        Ok(notes.entries)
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
            self.fetch_notes(anchor, positions).await?;
        }
    }

    /// Fetches the missing paths, and saves the result of the sync.
    async fn complete_paths(&mut self, scope: Scope, anchor: &Anchor) -> Result<()> {
        self.fetch_missing_paths(anchor).await?;
        self.account.prune_paths();
        if self.state.is_in_scope(scope, Watch::Account) {
            self.delay_next_payment();
        }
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
            let entries = self.sync_banks.fetch_outputs(start..end).await?;
            self.account
                .apply_scanned_entries(&entries[entries.partition_point(|entry| entry.position < scanned_count)..]);
            self.account.state.scanned_note_count = end;
            self.report_progress("Scanning", end, note_count);
            self.save_periodically(&mut last_save)?;
        }
        Ok(())
    }

    fn save_periodically(&self, last_save: &mut Instant) -> Result<()> {
        if last_save.elapsed() >= SAVE_INTERVAL {
            self.save_state()?;
            *last_save = Instant::now();
        }
        Ok(())
    }
}
