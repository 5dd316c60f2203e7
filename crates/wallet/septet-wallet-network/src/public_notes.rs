//! Finds the registration and the deposits, with the same requests as every other account of the cohort.

use crate::lookups::convert_entry;
use crate::reads::{Cohort, Notes, PublicRows};
use crate::records::Key;
use crate::witness::{MAX_READ_CONTEXT_AGE, NoteCount};
use crate::{Banks, Mail, Network, NetworkError, Result};
use septet_account::{Delivery, ImportedNote, ImportedNoteStatus, Input};
use septet_api::reads::MAX_PUBLIC_ROWS;
use septet_crypto::{Note, PartialNoteTree, derive_account_tag};
use septet_ledger::view::BucketKey;
use septet_ledger::{Anchor, NoteTag};
use std::{ops::Range, time::Duration};

const REGISTRATION_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A search is recent while the ledger has gained at most this many notes since.
const MAX_RECENT_NOTE_COUNT: u64 = 4_096;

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
            let (_, end) = self.read_consistently(|| self.read_public_notes(start)).await?;
            start = if self.get_restart_time_ms() == restart_time_ms { end } else { 0 };
            if self.get_registration().is_none() {
                tokio::time::sleep(REGISTRATION_POLL_INTERVAL).await;
            }
        }
    }

    /// Finds the registration, and the deposits that no accepted call has found.
    pub async fn find_public_notes(&self) -> Result<Mail> {
        self.read_mail_consistently(|| async {
            let start = self.lock_records().get_value(&Key::PublicNotes).unwrap_or(0);
            let (deposits, end) = self.read_public_notes(start).await?;
            let mut mail = Mail::default();
            mail.inputs.extend(deposits.into_iter().map(|deposit| Input::Receive(deposit.into())));
            mail.progress.public_notes_end = Some(end);
            Ok(mail)
        })
        .await
    }

    /// Returns the registration and the deposits from the start of `positions` to at least their end.
    pub(crate) async fn find_deposits(&self, positions: Range<u64>) -> Result<Vec<Delivery>> {
        // A receipt can arrive before three banks have its block.
        match self.read_public_notes(positions.start).await? {
            (deposits, end) if end >= positions.end => Ok(deposits),
            _ => Err(NetworkError::from_unavailable("the banks that have answered lack the deposit's block")),
        }
    }

    /// Returns the anchor at which a search from position `start` ends, and its frontier.
    ///
    /// The banks' anchor costs up to six requests, and covers the last few blocks, which the hosts' may lack. A wallet
    /// that has searched recently, or has yet to find its registration, may be waiting for a note of those blocks.
    async fn select_anchor(&self, banks: &Banks, start: u64) -> Result<(Anchor, PartialNoteTree)> {
        if self.get_registration().is_some() {
            let context = self.wait_for_context(NoteCount::Secret(0), MAX_READ_CONTEXT_AGE).await?;
            let anchor = context.get_checkpoint().anchor;
            if anchor.note_count > start + MAX_RECENT_NOTE_COUNT {
                return Ok((anchor, context.get_frontier().clone()));
            }
        }
        self.fetch_horizon(banks).await.map(|horizon| (horizon.anchor, horizon.nodes))
    }

    /// Returns the registration and the deposits from position `start` on, and the end of the search.
    async fn read_public_notes(&self, start: u64) -> Result<(Vec<Delivery>, u64)> {
        let (banks, keys) = (self.shared.create_bank_session(), &self.state.keys);
        let (anchor, frontier) = self.select_anchor(&banks, start).await?;
        let (anchor, tag) = (&anchor, NoteTag(derive_account_tag(&keys.get_address().account_id)));
        if start >= anchor.note_count {
            return Ok((Vec::new(), start));
        }
        let mut cohort: Cohort = self.lock_records().get_value(&Key::Cohort).unwrap_or_default();
        cohort.update_size(&banks, anchor.note_count).await?;
        self.lock_records().set_value(Key::Cohort, &cohort);
        let notes = banks.read_cohort(&cohort, &tag, start, anchor, &frontier).await?;
        let mut deposits = Vec::new();
        for entry in &notes.entries {
            let Some(note) = keys.read_public_note(&entry.output) else { continue };
            self.store_path(entry.position, &notes.nodes, anchor.note_count);
            if note.is_registered {
                self.lock_records().set_value(Key::Registration, &entry.position);
            }
            deposits.push(convert_entry(entry));
        }
        Ok((deposits, anchor.note_count))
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
        let bucket = cohort.select_bucket(tag, start..anchor.note_count);
        let (mut reads, mut excess_reads) = (Vec::new(), Vec::new());
        for page in self.fetch_public_keys(bucket.clone()).await?.chunks(MAX_PUBLIC_ROWS) {
            let (common_rows, excess_rows) =
                PublicRows::select_notes(&bucket, page, BucketKey::for_account(tag), start);
            reads.push((self.clone(), common_rows));
            // These rows point to the account, so they have another session.
            excess_reads.extend(excess_rows.map(|rows| (self.isolate_connections(), rows)));
        }
        let mut notes = Notes::default();
        for (banks, rows) in reads.into_iter().chain(excess_reads) {
            let Notes { entries, nodes } = banks.fetch_public_notes(anchor, frontier, &rows).await?;
            notes
                .entries
                .extend(entries.into_iter().filter(|entry| entry.position >= start && entry.output.tag == *tag));
            notes.nodes.merge_nodes(nodes);
        }
        notes.entries.sort_by_key(|entry| entry.position);
        Ok(notes)
    }
}
