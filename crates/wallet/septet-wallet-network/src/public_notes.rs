//! Finds the registration and the deposits, with the same requests as every other account of the cohort.

use crate::lookups::{Horizon, convert_entry};
use crate::reads::{Cohort, Notes, PublicRows};
use crate::records::Key;
use crate::witness::{MAX_READ_CONTEXT_AGE, NoteCount};
use crate::{Banks, Mail, Network, NetworkError, Result};
use septet_account::{Delivery, ImportedNote, ImportedNoteStatus, Input};
use septet_api::reads::MAX_PUBLIC_ROWS;
use septet_crypto::{Note, PartialNoteTree, derive_account_tag};
use septet_ledger::view::BucketKey;
use septet_ledger::{Anchor, HOSTS_PER_MAILBOX, NoteTag};
use septet_mailbox::GetPublicNoteFilter;
use std::{collections::VecDeque, ops::Range, time::Duration};

const REGISTRATION_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A search is recent while the ledger has gained at most this many notes since.
const MAX_RECENT_NOTE_COUNT: u64 = 4_096;

/// A search at the banks, between two of its pages.
pub(crate) struct PublicSearch {
    banks: Banks,
    cohort: Cohort,
    anchor: Anchor,
    frontier: PartialNoteTree,
    /// The keys and positions of the pages that remain.
    keys: VecDeque<(BucketKey, u64)>,
    /// The search has found all of the account's notes before this position.
    start: u64,
    restart_time_ms: u64,
}

struct PublicPage {
    deliveries: Vec<Delivery>,
    /// The start of the next search.
    end: u64,
    has_more: bool,
}

impl Network {
    /// Returns the account's registration note, once [`Self::find_public_notes`] has found it.
    pub fn get_registration(&self) -> Option<ImportedNote> {
        let note = Note::for_registration(self.state.keys.get_address().account_id);
        let position = self.lock_records().get_value(&Key::Registration)?;
        // Only a wallet file can tell that no earlier copy has shown its nullifier.
        Some(ImportedNote { note, position, status: ImportedNoteStatus::Exposed })
    }

    /// Returns the registration note as soon as the ledger has it.
    pub async fn wait_for_registration(&self) -> Result<ImportedNote> {
        let mut start = 0;
        loop {
            if let Some(registration) = self.get_registration() {
                return Ok(registration);
            }
            let restart_time_ms = self.get_restart_time_ms();
            let page = self.read_consistently(|| self.read_public_notes(start)).await?;
            start = if self.get_restart_time_ms() == restart_time_ms { page.end } else { 0 };
            if !page.has_more && self.get_registration().is_none() {
                tokio::time::sleep(REGISTRATION_POLL_INTERVAL).await;
            }
        }
    }

    /// Finds the registration and the deposits that no accepted call has found, one page of the cohort's at a time.
    ///
    /// With `asks_hosts`, it reads at the banks only if the account's hosts cannot exclude a new note.
    pub async fn find_public_notes(&self, asks_hosts: bool) -> Result<Mail> {
        self.read_mail_consistently(|| async {
            let (start, mut mail) = (self.lock_records().get_value(&Key::PublicNotes), Mail::default());
            let is_searching = self.state.public_search.lock().is_some();
            if let Some(start) = start.filter(|_| asks_hosts && !is_searching)
                && let Some(end) = self.exclude_public_notes(start).await?
            {
                mail.progress.public_notes_end = Some(end);
                return Ok(mail);
            }
            let PublicPage { deliveries, end, has_more } = self.read_public_notes(start.unwrap_or(0)).await?;
            mail.inputs.extend(deliveries.into_iter().map(|delivery| Input::Receive(delivery.into())));
            (mail.progress.public_notes_end, mail.has_more) = (Some(end), has_more);
            Ok(mail)
        })
        .await
    }

    /// Returns the position from which the next search starts, or `None` if the banks must be asked from `start`.
    ///
    /// One host can hide a note, so the position advances only on the word of both.
    async fn exclude_public_notes(&self, start: u64) -> Result<Option<u64>> {
        let end =
            self.wait_for_context(NoteCount::Secret(0), MAX_READ_CONTEXT_AGE).await?.get_checkpoint().anchor.note_count;
        // The hosts' anchor can lack the last few blocks, for whose note a wallet that has just searched may be waiting.
        let Some(hosts) = self.shared.get_hosts().ok().filter(|_| end > start + MAX_RECENT_NOTE_COUNT) else {
            return Ok(None);
        };
        let (address, cohort) = (self.state.keys.get_address(), self.get_cohort());
        let key = BucketKey::for_account(&self.get_account_tag());
        let request =
            GetPublicNoteFilter::for_key(key, cohort.get_prefix_bits(), start..end, self.get_restart_time_ms());
        let max_retry_time = self.shared.get_timeout() / 2;
        let filters = hosts.fetch_public_note_filters(&address.encryption_key, &request, max_retry_time).await;
        if filters.is_empty() || filters.iter().any(|filter| filter.may_contain(key)) {
            return Ok(None);
        }
        Ok(Some(if filters.len() == HOSTS_PER_MAILBOX { end } else { start }))
    }

    /// Returns the registration and the deposits from the start of `positions` to at least their end.
    pub(crate) async fn find_deposits(&self, positions: Range<u64>) -> Result<Vec<Delivery>> {
        let (mut search, mut deliveries) = (self.start_public_search(positions.start).await?, Vec::new());
        // A receipt can arrive before three banks have its block.
        if search.anchor.note_count < positions.end {
            return Err(NetworkError::from_unavailable("the banks that have answered lack the deposit's block"));
        }
        while !search.keys.is_empty() {
            deliveries.extend(self.read_next_page(&mut search).await?);
        }
        Ok(deliveries)
    }

    fn get_cohort(&self) -> Cohort {
        self.lock_records().get_value(&Key::Cohort).unwrap_or_default()
    }

    fn get_account_tag(&self) -> NoteTag {
        NoteTag(derive_account_tag(&self.state.keys.get_address().account_id))
    }

    /// Downloads the keys of the cohort's public notes from position `start` on.
    async fn start_public_search(&self, start: u64) -> Result<PublicSearch> {
        let (banks, restart_time_ms) = (self.shared.create_bank_session(), self.get_restart_time_ms());
        let Horizon { anchor, nodes: frontier, .. } = self.fetch_horizon(&banks).await?;
        let (mut cohort, mut keys) = (self.get_cohort(), VecDeque::new());
        if start < anchor.note_count {
            cohort.update_size(&banks, anchor.note_count).await?;
            self.lock_records().set_value(Key::Cohort, &cohort);
            keys = banks
                .fetch_public_keys(cohort.select_bucket(&self.get_account_tag(), start..anchor.note_count))
                .await?
                .into();
        }
        Ok(PublicSearch { banks, cohort, anchor, frontier, keys, start, restart_time_ms })
    }

    /// Removes one page from the keys of `search`, and returns the account's notes in it.
    async fn read_next_page(&self, search: &mut PublicSearch) -> Result<Vec<Delivery>> {
        let PublicSearch { banks, cohort, anchor, frontier, keys, start, .. } = search;
        let (page, tag) = (Vec::from_iter(keys.drain(..keys.len().min(MAX_PUBLIC_ROWS))), self.get_account_tag());
        let notes = banks.read_cohort_page(cohort, &tag, &page, *start, anchor, frontier).await?;
        let mut deliveries = Vec::new();
        for entry in &notes.entries {
            let Some(note) = self.state.keys.read_public_note(&entry.output) else { continue };
            self.store_path(entry.position, &notes.nodes, anchor.note_count);
            if note.is_registered {
                self.lock_records().set_value(Key::Registration, &entry.position);
            }
            deliveries.push(convert_entry(entry));
        }
        *start = keys.front().map_or(anchor.note_count, |&(_, position)| position).max(*start);
        Ok(deliveries)
    }

    /// Reads the page at position `start`. It keeps the later pages' keys, whose repeated download would be quadratic.
    async fn read_public_notes(&self, start: u64) -> Result<PublicPage> {
        let restart_time_ms = self.get_restart_time_ms();
        let search = self.state.public_search.lock().take().map(|search| *search);
        let mut search =
            match search.filter(|search| (search.start, search.restart_time_ms) == (start, restart_time_ms)) {
                Some(search) => search,
                None => self.start_public_search(start).await?,
            };
        let deliveries = self.read_next_page(&mut search).await?;
        let page = PublicPage { deliveries, end: search.start, has_more: !search.keys.is_empty() };
        *self.state.public_search.lock() = page.has_more.then(|| search.into());
        Ok(page)
    }
}

impl Banks {
    /// Returns the public notes with the account's `tag` from position `start` on. `frontier` is that of `anchor`.
    pub async fn read_cohort(
        &self,
        cohort: &Cohort,
        tag: &NoteTag,
        start: u64,
        anchor: &Anchor,
        frontier: &PartialNoteTree,
    ) -> Result<Notes> {
        let mut notes = Notes::default();
        let keys = self.fetch_public_keys(cohort.select_bucket(tag, start..anchor.note_count)).await?;
        for page in keys.chunks(MAX_PUBLIC_ROWS) {
            let Notes { entries, nodes } = self.read_cohort_page(cohort, tag, page, start, anchor, frontier).await?;
            notes.entries.extend(entries);
            notes.nodes.merge_nodes(nodes);
        }
        Ok(notes)
    }

    /// Like [`Self::read_cohort`], for one `page` of the cohort's keys and positions.
    async fn read_cohort_page(
        &self,
        cohort: &Cohort,
        tag: &NoteTag,
        page: &[(BucketKey, u64)],
        start: u64,
        anchor: &Anchor,
        frontier: &PartialNoteTree,
    ) -> Result<Notes> {
        if page.is_empty() {
            return Ok(Notes::default());
        }
        let bucket = cohort.select_bucket(tag, 0..anchor.note_count);
        let (common_rows, excess_rows) = PublicRows::select_notes(&bucket, page, BucketKey::for_account(tag), start);
        let mut notes = self.fetch_public_notes(anchor, frontier, &common_rows).await?;
        if let Some(rows) = excess_rows {
            // These rows point to the account, so they have another session.
            let Notes { entries, nodes } =
                self.isolate_connections().fetch_public_notes(anchor, frontier, &rows).await?;
            notes.entries.extend(entries);
            notes.nodes.merge_nodes(nodes);
        }
        notes.entries.retain(|entry| entry.position >= start && entry.output.tag == *tag);
        notes.entries.sort_by_key(|entry| entry.position);
        Ok(notes)
    }
}
