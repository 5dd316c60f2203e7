//! Reads the account's outputs at the banks, in steps after each of which the caller can store the importer.

use crate::ImportResult;
use crate::discovery::Discovery;
use crate::horizon::Horizon;
use crate::lookup::Lookup;
use crate::state::{Importer, Watch};
use septet_account::{Keys, RequestTag};
use septet_api::reads::WINDOW_SIZE;
use septet_crypto::{TILE_WIDTH, derive_account_tag};
use septet_ledger::{Genesis, NoteTag};
use septet_wallet_network::reads::{Context, KeyMatch, list_windows, round_start, select_cover_start};
use septet_wallet_network::{Banks, NetworkError};

/// Earlier versions pay a bare address without a receipt only below this position.
const SCANNED_PREFIX_LENGTH: u64 = 65_536;
const DEFAULT_MAX_SCAN_COUNT: u64 = 1_024;
/// The number of outputs in each page that a change record lists.
const PAGE_SIZE: u64 = TILE_WIDTH as u64;
const MAX_POSITIONS_PER_STEP: usize = 64;
/// The most by which the clock of a device that generates a seed may be ahead.
const MAX_CLOCK_LEAD_MS: u64 = 86_400_000;

/// What a sync looks for besides the importer's own tags.
#[derive(Clone, Debug, Default)]
pub struct SyncScope {
    /// The lookup tags of the wallet's open requests, listed after the sync's [`Horizon`] was fetched.
    pub request_tags: Vec<RequestTag>,
    /// The sync trial-decrypts all outputs that it has not scanned yet, if there are at most this many. The default is
    /// 1,024, and also all of the ledger's first 65,536 outputs.
    pub max_scan_count: Option<u64>,
}

/// A lookup whose matches remain to be read.
struct FoundMatches {
    lookup: Lookup,
    matches: Vec<KeyMatch>,
    /// The end of its directories.
    end: u64,
}

/// A running sync. Dropping it, or a future of its methods, loses only the current step.
pub struct ImportSync<'a> {
    discovery: Discovery<'a>,
    banks: &'a Banks,
    horizon: &'a Horizon,
    scan_end: u64,
    found: Option<FoundMatches>,
    previous_end: Option<u64>,
}

impl Importer {
    /// Starts a sync up to `horizon`. Returns `None` if the ledger has no escrow key yet, and hence no account.
    pub fn start_sync<'a>(
        &'a mut self,
        keys: &'a Keys,
        banks: &'a Banks,
        horizon: &'a Horizon,
        scope: SyncScope,
    ) -> Option<ImportSync<'a>> {
        let (escrow_key, note_count) = (horizon.escrow_key?, horizon.get_note_count());
        for RequestTag(tag) in scope.request_tags {
            self.watches.entry(Watch::OpenRequest(tag)).or_insert(self.synced_note_count);
        }
        let unscanned_count = note_count.saturating_sub(self.scanned_note_count);
        let scan_end = match scope.max_scan_count {
            Some(max_count) if unscanned_count > max_count => 0,
            None if unscanned_count > DEFAULT_MAX_SCAN_COUNT => note_count.min(SCANNED_PREFIX_LENGTH),
            _ => note_count,
        };
        let ledger_id = banks.get_committees().get_genesis().get_ledger_id();
        let discovery = Discovery::new(self, keys, ledger_id, escrow_key);
        Some(ImportSync { discovery, banks, horizon, scan_end, found: None, previous_end: None })
    }
}

impl ImportSync<'_> {
    /// Returns the state as of the last step.
    pub fn get_importer(&self) -> &Importer {
        self.discovery.importer
    }

    /// Returns the position up to which all tags are looked up, and the one at which the sync ends.
    pub fn get_progress(&self) -> (u64, u64) {
        let (importer, note_count) = (self.get_importer(), self.horizon.get_note_count());
        (importer.watches.values().copied().fold(note_count, u64::min), note_count)
    }

    /// Returns the result of the sync, which must have ended. The caller stores it and the importer atomically.
    pub fn take_result(self, genesis: &Genesis) -> ImportResult {
        self.discovery.importer.take_result(self.discovery.keys, genesis, self.discovery.escrow_key)
    }

    /// Makes the next step, and returns whether the sync has ended.
    pub async fn run_step(&mut self) -> Result<bool, NetworkError> {
        let (importer, note_count) = (&mut *self.discovery.importer, self.horizon.get_note_count());
        // A scan finds every incoming payment, whatever its tag.
        for (_, start) in importer.watches.iter_mut().filter(|(watch, _)| watch.is_request()) {
            *start = importer.scanned_note_count.max(*start);
        }
        if importer.scanned_note_count < self.scan_end {
            self.scan_next_window().await?;
        } else if let Some(&start) = importer.watches.get(&Watch::Account).filter(|&&start| start < note_count) {
            self.read_public_notes(start).await?;
        } else if let Some(found) = self.found.take() {
            self.read_next_matches(found).await?;
        } else if let Some(lookup) = self.plan_lookup() {
            self.find_matches(lookup).await?;
        } else if !self.read_expected_positions().await? && !self.read_expected_page().await? {
            self.finish_sync();
            return Ok(true);
        }
        Ok(false)
    }

    async fn scan_next_window(&mut self) -> Result<(), NetworkError> {
        let scanned_count = self.get_importer().scanned_note_count;
        let end = if self.follows_scanned_prefix().await? {
            SCANNED_PREFIX_LENGTH
        } else {
            let start = round_start(scanned_count..self.scan_end).start.max(scanned_count / WINDOW_SIZE * WINDOW_SIZE);
            let end = self.scan_end.min((start / WINDOW_SIZE + 1) * WINDOW_SIZE);
            let entries = self.banks.fetch_outputs(start..end).await?;
            self.discovery.apply_entries(&entries[entries.partition_point(|entry| entry.position < scanned_count)..]);
            end
        };
        let importer = &mut *self.discovery.importer;
        importer
            .watches
            .values_mut()
            .filter(|start| (scanned_count..end).contains(start))
            .for_each(|start| *start = end);
        (importer.scanned_note_count, importer.creation_time_ms) = (end, None);
        Ok(())
    }

    /// Returns whether the seed is newer than all outputs that a sync scans by default.
    async fn follows_scanned_prefix(&self) -> Result<bool, NetworkError> {
        let creation_time_ms = self.get_importer().creation_time_ms;
        let Some(creation_time_ms) = creation_time_ms.filter(|_| self.scan_end >= SCANNED_PREFIX_LENGTH) else {
            return Ok(false);
        };
        let entries = self.banks.fetch_outputs(SCANNED_PREFIX_LENGTH - 1..SCANNED_PREFIX_LENGTH).await?;
        Ok(entries.iter().all(|entry| entry.time_ms + MAX_CLOCK_LEAD_MS < creation_time_ms.min(self.horizon.time_ms)))
    }

    async fn read_public_notes(&mut self, start: u64) -> Result<(), NetworkError> {
        let tag = NoteTag(derive_account_tag(&self.discovery.keys.get_address().account_id));
        let (banks, cohort) = (self.banks.isolate_connections(), &mut self.discovery.importer.cohort);
        let Context { certified_checkpoint, nodes } = &self.horizon.context;
        let anchor = &certified_checkpoint.checkpoint.anchor;
        cohort.update_size(&banks, anchor.note_count).await?;
        let notes = banks.read_cohort(cohort, &tag, start, anchor, nodes).await?;
        self.discovery.apply_entries(&notes.entries);
        self.discovery.importer.watches.insert(Watch::Account, self.horizon.get_note_count());
        Ok(())
    }

    fn plan_lookup(&self) -> Option<Lookup> {
        let derive_key = |watch| self.discovery.derive_lookup_key(watch);
        self.get_importer().plan_lookup(self.horizon.get_note_count(), self.previous_end, derive_key)
    }

    async fn find_matches(&mut self, lookup: Lookup) -> Result<(), NetworkError> {
        let (starts, note_count) = (&lookup.rounded_starts, self.horizon.get_note_count());
        let (mut matches, end) = self.banks.look_up_keys(starts, note_count, lookup.max_directory_count).await?;
        matches.retain(|key_match| key_match.position >= lookup.exact_starts[&key_match.key]);
        self.found = Some(FoundMatches { lookup, matches, end });
        Ok(())
    }

    async fn read_next_matches(&mut self, found: FoundMatches) -> Result<(), NetworkError> {
        let (FoundMatches { lookup, mut matches, end }, note_count) = (found, self.horizon.get_note_count());
        let next_matches = self.get_importer().take_next_matches(&lookup, &mut matches, note_count);
        let mut positions = Vec::from_iter(next_matches.iter().map(|key_match| key_match.position));
        positions.dedup();
        let first_start = lookup.rounded_starts.values().copied().fold(note_count, u64::min);
        let cover_start = select_cover_start(first_start, note_count);
        let entries = self.horizon.fetch_entries(self.banks, &positions, cover_start).await?;
        let own_positions = self.discovery.apply_entries(&entries);

        let importer = &mut *self.discovery.importer;
        for KeyMatch { position, key, nullifier_prefix } in next_matches {
            let watch = lookup.watches[&key][0];
            if watch.is_request() && own_positions.binary_search(&position).is_ok() {
                importer.request_payments.insert((watch, nullifier_prefix));
            }
        }
        importer.advance_watches(&lookup, matches.first().map_or(end, |key_match| key_match.position));
        if matches.is_empty() {
            self.previous_end = Some(end);
        } else {
            self.found = Some(FoundMatches { lookup, matches, end });
        }
        Ok(())
    }

    /// Returns whether there was a position to read.
    async fn read_expected_positions(&mut self) -> Result<bool, NetworkError> {
        let note_count = self.horizon.get_note_count();
        let expected = self.get_importer().expected_positions.range(..note_count);
        let positions = Vec::from_iter(expected.copied().take(MAX_POSITIONS_PER_STEP));
        let entries = self.horizon.fetch_entries(self.banks, &positions, select_cover_start(0, note_count)).await?;
        self.discovery.apply_entries(&entries);
        positions.iter().for_each(|position| _ = self.discovery.importer.expected_positions.remove(position));
        Ok(!positions.is_empty())
    }

    /// Returns whether there was a page to read. A request for the page alone would show more than any other read does.
    async fn read_expected_page(&mut self) -> Result<bool, NetworkError> {
        let note_count = self.horizon.get_note_count();
        let Some(&page) = self.get_importer().expected_pages.range(..note_count.div_ceil(PAGE_SIZE)).next() else {
            return Ok(false);
        };
        let banks = self.banks.isolate_connections();
        let cover = banks.fetch_covers(&[page * PAGE_SIZE], note_count).await?.remove(0);
        for window in list_windows(&cover, note_count) {
            let mut entries = banks.fetch_outputs(window).await?;
            entries.retain(|entry| self.get_importer().expected_pages.contains(&(entry.position / PAGE_SIZE)));
            self.discovery.apply_entries(&entries);
        }
        self.discovery.importer.expected_pages.retain(|page| !cover.contains(&(page * PAGE_SIZE)));
        Ok(true)
    }

    fn finish_sync(&mut self) {
        let importer = &mut *self.discovery.importer;
        importer.remove_expired_watches(self.horizon.time_ms);
        (importer.is_restoring, importer.is_retired) = (false, self.horizon.is_retired);
        // Whatever remains is in lost blocks.
        importer.expected_positions.clear();
        importer.expected_pages.clear();
        if self.horizon.get_note_count() >= importer.synced_note_count {
            (importer.synced_note_count, importer.synced_time_ms) =
                (self.horizon.get_note_count(), self.horizon.time_ms);
        }
    }
}
