//! The reads of simulated wallets. Each is a call of the shipped wallet's code, for a wallet with a made-up past.

use anyhow::Result;
use rand::RngExt as _;
use septet_crypto::FreezeRoot;
use septet_ledger::{
    Anchor, NoteTag, Sequence,
    view::{BucketKey, PublicParameters},
};
use septet_wallet::{
    Banks,
    reads::{Cohort, Context, ContextQuery, select_tag_bucket},
};
use std::collections::BTreeSet;

/// What every simulated wallet knew when the run started.
pub(super) struct WalletKnowledge {
    parameters: PublicParameters,
    /// The version and the root. After a freeze during the run, every wallet therefore fetches the change.
    freeze_list: Option<(u64, FreezeRoot)>,
    cohort: Cohort,
    /// The number of notes that the ledger gains between two syncs of a wallet.
    notes_per_sync: u64,
}

impl WalletKnowledge {
    /// Reads what a wallet's first sync stores.
    pub async fn fetch(banks: &Banks, notes_per_sync: u64) -> Result<Self> {
        let Context { status, freeze_update, .. } = banks.fetch_context(&ContextQuery::default()).await?;
        let checkpoint = status.certified_checkpoint.checkpoint;
        let mut cohort = Cohort::default();
        cohort.update_size(banks, checkpoint.anchor.note_count).await?;
        let freeze_list = freeze_update.map(|update| (update.summary.version, checkpoint.freeze_root));
        Ok(Self { parameters: status.parameters, freeze_list, cohort, notes_per_sync })
    }

    /// Returns the query of a wallet whose last activity was at a random time since its last sync.
    fn draw_context_query(&self, note_count: u64) -> ContextQuery {
        ContextQuery {
            path_note_count: note_count - rand::rng().random_range(0..self.notes_per_sync.min(note_count)),
            parameters: Some(self.parameters.clone()),
            freeze_list: self.freeze_list,
            ..ContextQuery::default()
        }
    }

    /// Makes the reads that precede a payment's proof, on a ledger of at least `note_count` notes. Returns the anchor.
    pub async fn read_before_payment(&self, banks: &Banks, note_count: u64) -> Result<Anchor> {
        let context = banks.fetch_context(&self.draw_context_query(note_count)).await?;
        Ok(context.status.certified_checkpoint.checkpoint.anchor)
    }

    /// Makes the reads that follow the certificate of the payment with `sequence` and `anchor`.
    pub async fn read_after_payment(&self, banks: &Banks, sequence: Sequence, anchor: &Anchor) -> Result<()> {
        Ok(banks.fetch_change(sequence, anchor).await.map(drop)?)
    }

    /// Makes the reads of a routine sync of a random account that watches `tags`. Returns the number that it finds.
    pub async fn sync_wallet(&self, banks: &Banks, note_count: u64, tags: &BTreeSet<NoteTag>) -> Result<usize> {
        let context = banks.fetch_context(&self.draw_context_query(note_count)).await?;
        let (anchor, tree) = (context.status.certified_checkpoint.checkpoint.anchor, context.nodes.unwrap_or_default());
        let positions = anchor.note_count.saturating_sub(self.notes_per_sync)..anchor.note_count;
        let cohort_bucket = self.cohort.select_bucket(&NoteTag(rand::random()), positions.clone());
        banks.look_up_keys(vec![(cohort_bucket, None)]).await?;
        let create_lookup =
            |tag| (select_tag_bucket(tag, positions.clone()), Some(BTreeSet::from([BucketKey::for_payment(tag)])));
        let directories = banks.look_up_keys(tags.iter().map(create_lookup).collect()).await?;
        let found: BTreeSet<_> = directories.into_iter().flatten().map(|(_, position)| position).collect();
        let notes = banks.fetch_notes(&anchor, &tree, &Vec::from_iter(found)).await?;
        Ok(notes.entries.iter().filter(|entry| tags.contains(&entry.output.tag)).count())
    }
}
