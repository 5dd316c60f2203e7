//! Keeps the books at the end of this bank's ledger, and exports their totals as metrics.

use std::{sync::Arc, time::Duration};

use metrics::gauge;
use rusqlite::Connection;
use septet_books::Positions;
use septet_config::SecretName;
use septet_escrow::ResultSecretKey;
use septet_ledger::{Checkpoint, Sequence, view::ListBookEntries};
use tokio::time::{sleep, timeout};

use super::{Books, journal::Journal};
use crate::{
    ErrorCode, Result,
    service::{ledger::to_ledger_error, tasks::FailureTracker},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A request waits this long for books that are behind, as they are after a restore.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(20);
/// Pages without a book entry are not stored until they have this many entries, which a restart then reads again.
const MAX_UNSTORED_ENTRIES: u64 = 1 << 18;

impl Books {
    pub(super) fn to_journal<'a>(&'a self, connection: &'a Connection) -> Journal<'a> {
        Journal { connection, genesis: &self.genesis, bank: self.bank }
    }

    /// Adds the next page. Returns the newest checkpoint if the books then have all of its entries.
    async fn add_next_page(&self) -> Result<Option<Checkpoint>> {
        let (mut next_sequence, records) = (self.next_sequence.lock().await, &self.storage.records);
        let (stored_sequence, _) = records.read(|connection| self.to_journal(connection).read_state())?;
        let first_sequence = Sequence(stored_sequence.max(*next_sequence));
        let page = self.ledger.query_ledger(ListBookEntries { first_sequence }).await?;
        if !page.entries.is_empty() || page.next_sequence.0 - stored_sequence >= MAX_UNSTORED_ENTRIES {
            // A wallet can seal a claim to a staged key before the console has restarted with it.
            let seeds = self.directory.secrets.list_seeds(SecretName::Result)?;
            let result_keys = Vec::from_iter(seeds.iter().map(|seed| ResultSecretKey::from_seed(seed)));
            records.write(|connection| self.to_journal(connection).add_page(&page, &result_keys))?;
        }
        *next_sequence = page.next_sequence.0;
        Ok((page.next_sequence.0 == page.checkpoint.entry_count).then_some(page.checkpoint))
    }

    async fn add_all_pages(&self) -> Result<Checkpoint> {
        loop {
            if let Some(checkpoint) = self.add_next_page().await? {
                return Ok(checkpoint);
            }
        }
    }

    /// Returns a checkpoint whose entries the books have, and which this bank's validator had not passed at the call.
    pub(super) async fn update_books(&self) -> Result<Checkpoint> {
        let checkpoint = timeout(UPDATE_TIMEOUT, self.add_all_pages()).await.map_err(|_| {
            ErrorCode::Unavailable
                .with_message("the console is still reading the ledger into its books; try again later")
        })??;
        // This fails if the validator knows a restart of the ledger with which the books were not compared.
        self.ledger.query_status().await?.verify(&self.directory.committees).map_err(to_ledger_error)?;
        Ok(checkpoint)
    }

    pub async fn follow_ledger(self: Arc<Self>) {
        let mut failures = FailureTracker::new("keep_books", ());
        loop {
            let result = self.add_all_pages().await.and_then(|checkpoint| self.export_metrics(&checkpoint));
            failures.record_result(&result);
            sleep(POLL_INTERVAL).await;
        }
    }

    fn export_metrics(&self, checkpoint: &Checkpoint) -> Result<()> {
        let (_, totals) = self.storage.records.read(|connection| self.to_journal(connection).read_state())?;
        let Positions { banks, supply, seized, burned } = (&totals).into();
        for position in banks {
            for (name, amount) in [
                ("septet_books_deposited", position.deposited as f64),
                ("septet_books_withdrawn", position.withdrawn as f64),
                ("septet_books_unpaid", position.unpaid as f64),
                ("septet_books_remaining_limit", position.remaining_limit as f64),
                ("septet_books_backing", position.backing as f64),
            ] {
                gauge!(name, "issuer" => position.bank.to_string()).set(amount);
            }
        }
        gauge!("septet_books_supply").set(supply as f64);
        gauge!("septet_books_seized").set(seized as f64);
        gauge!("septet_books_burned").set(burned as f64);
        gauge!("septet_books_height").set(checkpoint.height.0 as f64);
        Ok(())
    }
}
