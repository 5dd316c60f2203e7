//! The reads of simulated wallets. Each is a call of the shipped wallet's code, for a wallet with a made-up past.

use anyhow::Result;
use septet_api::reads::MAX_TABLES;
use septet_first_circuit::{
    Banks, RequestTag,
    reads::{Cohort, ContextQuery, LookupKey, StatusQuery, StatusUpdate, round_start, select_cover_start},
};
use septet_ledger::{Anchor, CommitCertificate, NoteTag};
use std::collections::BTreeSet;

/// What every simulated wallet knew when the run started.
pub(super) struct WalletKnowledge {
    /// After a freeze during the run, every wallet therefore fetches the change.
    status_query: StatusQuery,
    cohort: Cohort,
    /// The number of notes that the ledger gains between two syncs of a wallet.
    notes_per_sync: u64,
}

impl WalletKnowledge {
    /// Reads what a wallet's first sync stores.
    pub async fn fetch(banks: &Banks, notes_per_sync: u64) -> Result<Self> {
        let StatusUpdate { status, freeze_update, .. } = banks.fetch_status_update(&StatusQuery::default()).await?;
        let checkpoint = status.certified_checkpoint.checkpoint;
        let mut cohort = Cohort::default();
        cohort.update_size(banks, checkpoint.anchor.note_count).await?;
        let freeze_list = freeze_update.map(|update| (update.summary.version, checkpoint.freeze_root));
        let status_query = StatusQuery { parameters: Some(status.parameters), freeze_list, ..StatusQuery::default() };
        Ok(Self { status_query, cohort, notes_per_sync })
    }

    /// Makes the reads that precede a payment's proof. Returns the anchor.
    pub async fn read_before_payment(&self, banks: &Banks) -> Result<Anchor> {
        let checkpoint = banks.fetch_context(&ContextQuery::default()).await?.certified_checkpoint.checkpoint;
        if self.status_query.freeze_list.is_none_or(|(_, root)| root != checkpoint.freeze_root) {
            banks.isolate_connections().fetch_status_update(&self.status_query).await?;
        }
        Ok(checkpoint.anchor)
    }

    /// Makes the reads that follow the `certificate` of a payment with `anchor`.
    pub async fn read_after_payment(
        &self,
        banks: &Banks,
        certificate: &CommitCertificate,
        anchor: &Anchor,
    ) -> Result<()> {
        Ok(banks.fetch_change(certificate, anchor).await.map(drop)?)
    }

    /// Makes the reads of a routine sync of a random account that watches `tags`. Returns the number that it finds.
    pub async fn sync_wallet(&self, banks: &Banks, tags: &BTreeSet<RequestTag>) -> Result<usize> {
        let status = banks.fetch_status_update(&self.status_query).await?.status;
        let min_note_count = status.certified_checkpoint.checkpoint.note_count;
        let context = banks.fetch_context(&ContextQuery { min_note_count, ..ContextQuery::default() }).await?;
        let anchor = context.certified_checkpoint.checkpoint.anchor;
        // A wallet compares the frontier of its previous sync with the ledger.
        banks.fetch_context(&ContextQuery::default()).await?;
        let positions = anchor.note_count.saturating_sub(self.notes_per_sync)..anchor.note_count;
        banks.fetch_public_keys(self.cohort.select_bucket(&NoteTag(rand::random()), positions.clone())).await?;
        let (mut start, mut found) = (round_start(positions).start, BTreeSet::new());
        let cover_start = select_cover_start(start, anchor.note_count);
        while start < anchor.note_count {
            let starts = tags.iter().map(|&tag| (LookupKey::Request(tag), start)).collect();
            let (matches, end) = banks.look_up_keys(&starts, anchor.note_count, MAX_TABLES).await?;
            found.extend(matches.iter().map(|key_match| key_match.position));
            start = end;
        }
        let notes = banks.fetch_notes(&anchor, &context.nodes, &Vec::from_iter(found), cover_start).await?;
        let public_tags: BTreeSet<_> = tags.iter().map(RequestTag::derive_public_tag).collect();
        Ok(notes.entries.iter().filter(|entry| public_tags.contains(&entry.output.tag.remove_authenticator())).count())
    }
}
