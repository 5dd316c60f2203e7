//! Finds the wallet's outputs by their tags, at a cost that does not depend on other people's payments.

use super::Wallet;
use super::lookup::{CONNECTION_SUBJECTS, Lookup, Scope, fetch_bucket};
use crate::banks::{Banks, is_outdated};
use crate::routing::Subject;
use crate::state::{PAGE_SIZE, Watch};
use crate::{HistoryEntry, Result, Transfer};
use futures::future::try_join_all;
use septet_crypto::{EscrowPoint, PartialNoteTree};
use septet_ledger::Sequence;
use septet_ledger::view::{Bucket, BucketEntry, GetBucket, LedgerStatus};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

/// Largest number of buckets or pages that are requested at once.
const MAX_CONCURRENT_QUERIES: usize = 32;
/// Longest time whose progress an interrupted sync loses.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const DEFAULT_MAX_SCAN_COUNT: u64 = 1024;
/// Every sync finds the payments to the bare address below this position. A later one needs its receipt.
pub(super) const SCANNED_PREFIX_LENGTH: u64 = 65_536;

/// The extent of a sync.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyncOptions {
    /// Payments to the bare address have no tag of the wallet. A sync downloads and trial-decrypts all outputs that it
    /// has not scanned yet, about 830 bytes each, if there are at most this many. The default is 1,024, and
    /// also all of the ledger's first 65,536 outputs.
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
        let known_entries = self.state.history.keys().copied().collect();
        let mut status = self.fetch_status().await?;
        let cohort_tiles = self.restore_from_all_outputs(&status, options).await?;
        self.find_outputs(&mut status, Scope::Sync).await?;
        let checkpoint = &status.certified_checkpoint.checkpoint;
        self.scan_outputs(checkpoint.note_count, options).await?;
        self.save_state()?;
        let (_, positions) = self.partition_notes(checkpoint.anchor.note_count);
        self.update_witnesses(checkpoint, &positions).await?;
        self.account.state.note_tree = self.state.note_tree.extract_paths(&positions, checkpoint.anchor.note_count);
        self.sync_cohort_paths(&status, cohort_tiles).await?;
        let mut expired_payments = std::mem::take(&mut self.account.state.expired_payments);
        // A repeated command may have paid the same id since.
        expired_payments.retain(|transfer| self.find_transfer(&transfer.id) != Some(transfer));
        self.save_state()?;
        Ok(SyncReport { expired_payments, ..self.create_report(&known_entries, checkpoint.note_count) })
    }

    /// Finds the registration and the deposits only, and fetches their paths.
    pub async fn sync_deposits(&mut self) -> Result<SyncReport> {
        let known_entries = self.state.history.keys().copied().collect();
        let mut status = self.fetch_status().await?;
        self.find_outputs(&mut status, Scope::Deposits).await?;
        self.save_state()?;
        let checkpoint = &status.certified_checkpoint.checkpoint;
        self.update_witnesses(checkpoint, &[]).await?;
        self.sync_cohort_paths(&status, PartialNoteTree::default()).await?;
        self.save_state()?;
        Ok(self.create_report(&known_entries, checkpoint.note_count))
    }

    /// Makes the next sync look up every tag, as a restore does. An old copy of the wallet's file needs this.
    pub fn request_full_sync(&mut self) {
        self.account.watch_unknown_requests();
    }

    fn create_report(&self, known_entries: &BTreeSet<(Sequence, bool)>, note_count: u64) -> SyncReport {
        let new_entries = self.state.history.iter().filter(|(key, _)| !known_entries.contains(key));
        SyncReport {
            new_entries: new_entries.map(|(_, entry)| entry.clone()).collect(),
            expired_payments: Vec::new(),
            unscanned_count: note_count - self.state.scanned_note_count,
        }
    }

    /// Looks up the tags of `scope`. After a lookup of the account tag it also fetches the cohort's paths, which a later
    /// payment would otherwise fetch right before its submission.
    pub(super) async fn find_outputs_and_paths(&mut self, status: &LedgerStatus, scope: Scope) -> Result<()> {
        let mut status = status.clone();
        if self.find_outputs(&mut status, scope).await? {
            self.sync_cohort_paths(&status, PartialNoteTree::default()).await?;
        }
        Ok(())
    }

    /// Looks up the tags of `scope`, including those that the results lead to.
    ///
    /// Returns whether the account tag was among them. That can happen in any scope, since a result can start a restore.
    /// Such a restore replaces an outdated `status` once, because it was fetched without requiring five answers.
    async fn find_outputs(&mut self, status: &mut LedgerStatus, scope: Scope) -> Result<bool> {
        let (mut checkpoint, mut was_restoring) = (&status.certified_checkpoint.checkpoint, self.state.is_restoring);
        // No registration or payment precedes the escrow key.
        let Some(escrow_key) = status.parameters.escrow_key else { return Ok(false) };
        let connections = CONNECTION_SUBJECTS
            .iter()
            .map(|&subject| self.banks.isolate_connections(subject))
            .collect::<Result<Vec<_>>>()?;
        let (mut completed, mut last_save) = (0, Instant::now());
        while let lookups = self.plan_lookups(scope, checkpoint.note_count)
            && !lookups.is_empty()
        {
            let total = completed + lookups.len() as u64;
            for lookups in lookups.chunks(MAX_CONCURRENT_QUERIES) {
                let request_end = self.refresh_status().await?.certified_checkpoint.checkpoint.note_count;
                let fetch = |lookup| self.fetch_lookup(lookup, &connections, request_end);
                let requests: Vec<_> = lookups.iter().map(fetch).collect();
                let buckets = try_join_all(requests).await?;
                for (bucket, lookup) in buckets.iter().zip(lookups) {
                    self.apply_bucket(lookup, &bucket.entries, bucket.next_position, &escrow_key);
                }
                self.save_periodically(&mut last_save)?;
                completed += lookups.len() as u64;
                if scope == Scope::Sync {
                    self.report_progress("Syncing", completed, total);
                }
            }
            if self.state.is_restoring && !was_restoring && is_outdated(checkpoint.time_ms) {
                *status = self.fetch_status().await?;
                checkpoint = &status.certified_checkpoint.checkpoint;
            }
            was_restoring = self.state.is_restoring;
        }
        while let Some(page) = self.find_expected_page() {
            let positions = page * PAGE_SIZE..(page + 1) * PAGE_SIZE;
            let entries = self.fetch_pages(Subject::Payments, positions, checkpoint.note_count).await?;
            self.account.apply_expected_page(page, &entries);
            self.save_periodically(&mut last_save)?;
        }
        if scope == Scope::Sync || (scope == Scope::Deposits && self.state.requests.deadlines_ms.is_empty()) {
            self.account.state.synced_time_ms = Some(checkpoint.time_ms);
        }
        let includes_account = self.get_prefix_limit(scope, Watch::Account).is_some();
        self.account.finish_sync(checkpoint.note_count, checkpoint.time_ms);
        Ok(includes_account)
    }

    /// A restore looks up the wallet's whole history, so each of its buckets of payments gets its own proxy circuits.
    async fn fetch_lookup(&self, lookup: &Lookup, connections: &[Banks], request_end: u64) -> Result<Bucket> {
        let subject = CONNECTION_SUBJECTS[lookup.connection_index];
        if subject == Subject::Payments && self.state.is_restoring && self.banks.has_proxy() {
            lookup.fetch_entries(&self.banks.isolate_connections(subject)?, request_end).await
        } else {
            lookup.fetch_entries(&connections[lookup.connection_index], request_end).await
        }
    }

    /// Applies the `entries` of `lookup`, which cover its range up to `next_position`, or all of it.
    pub(super) fn apply_bucket(
        &mut self,
        lookup: &Lookup,
        entries: &[BucketEntry],
        next_position: Option<u64>,
        escrow_key: &EscrowPoint,
    ) {
        if let Some(tag) = lookup.find_account_tag() {
            self.account.state.cohort.record_lookup(&tag, lookup.query.positions.start, entries);
            self.account.state.cohort.next_page_position = next_position;
        }
        for entry in entries {
            if let Some(watch) = lookup.watches.get(&entry.output.tag)
                && self.state.watches.get(watch).is_some_and(|&start| start <= entry.position)
            {
                self.account.apply_tagged_entry(*watch, entry, escrow_key);
            }
        }
        let end = next_position.unwrap_or(lookup.query.positions.end);
        for watch in lookup.watches.values() {
            self.account.state.watches.entry(*watch).and_modify(|start| *start = end);
        }
    }

    /// Trial-decrypts the unscanned outputs, unless they are more than `options` allows.
    pub(super) async fn scan_outputs(&mut self, note_count: u64, options: SyncOptions) -> Result<()> {
        let unscanned_count = note_count - self.state.scanned_note_count;
        let note_count = match options.max_scan_count {
            Some(max_count) if unscanned_count > max_count => return Ok(()),
            None if unscanned_count > DEFAULT_MAX_SCAN_COUNT => note_count.min(SCANNED_PREFIX_LENGTH),
            _ => note_count,
        };
        let mut last_save = Instant::now();
        while self.state.scanned_note_count < note_count {
            let (entries, end) = self.fetch_next_pages(self.state.scanned_note_count, note_count).await?;
            self.account.apply_scanned_entries(&entries);
            self.account.state.scanned_note_count = end;
            self.save_periodically(&mut last_save)?;
        }
        Ok(())
    }

    /// Returns one step of a scan from position `start`, and the position at which the next step starts.
    pub(super) async fn fetch_next_pages(&self, start: u64, note_count: u64) -> Result<(Vec<BucketEntry>, u64)> {
        let end = note_count.min((start / PAGE_SIZE + MAX_CONCURRENT_QUERIES as u64) * PAGE_SIZE);
        let entries = self.fetch_pages(Subject::Ledger, start..end, note_count).await?;
        self.report_progress("Scanning", end, note_count);
        Ok((entries, end))
    }

    /// Returns the whole pages that cover `positions`. A page coincides with a leaf tile, so it shows no more than one.
    pub(super) async fn fetch_pages(
        &self,
        subject: Subject,
        positions: Range<u64>,
        note_count: u64,
    ) -> Result<Vec<BucketEntry>> {
        let banks = self.banks.isolate_connections(subject)?;
        let fetch_page = |page: u64| {
            let positions = page * PAGE_SIZE..note_count.min((page + 1) * PAGE_SIZE);
            fetch_bucket(&banks, GetBucket { prefix: 0, prefix_bits: 0, positions })
        };
        let pages = positions.start / PAGE_SIZE..positions.end.div_ceil(PAGE_SIZE);
        Ok(try_join_all(pages.map(fetch_page)).await?.into_iter().flatten().collect())
    }

    fn save_periodically(&self, last_save: &mut Instant) -> Result<()> {
        if last_save.elapsed() >= SAVE_INTERVAL {
            self.save_state()?;
            *last_save = Instant::now();
        }
        Ok(())
    }
}
