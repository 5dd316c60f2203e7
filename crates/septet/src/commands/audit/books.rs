//! Recomputes the banks' positions from an audited copy of the ledger.

use anyhow::{Context as _, Result};
use clap::Args;
use septet_books::{BookReport, Day, MemoryBooks};
use septet_ledger::{Genesis, Height, Sequence, view::ListBookEntries};
use septet_store::Store;

#[derive(Args)]
pub struct MomentOptions {
    /// Report the positions at the end of this UTC day, such as 2027-01-31 [default: the newest checkpoint]
    #[arg(long, conflicts_with = "height")]
    pub day: Option<Day>,
    /// Report the positions at the checkpoint with this height
    #[arg(long)]
    pub height: Option<u64>,
}

impl MomentOptions {
    fn select_time_ms(&self, store: &Store) -> Result<u64> {
        let newest = store.get_checkpoint();
        if let Some(day) = self.day {
            return Ok(day.select_last_time_ms(&newest)?);
        }
        let height = self.height.map_or(newest.height, Height);
        let checkpoint = store.get_reader().get_checkpoint(height)?;
        Ok(checkpoint.with_context(|| format!("--height is {height}, expected at most {}", newest.height))?.time_ms)
    }

    /// Posts every entry of `store`, and fails unless the result equals the totals of execution.
    pub(super) fn compute_report(&self, store: &Store, genesis: &Genesis) -> Result<BookReport> {
        let time_ms = self.select_time_ms(store)?;
        let start_ms = Day::from_time_ms(time_ms).get_start_ms();
        let mut books = MemoryBooks::new(genesis);
        let (mut opening, mut closing) = (books.totals.clone(), books.totals.clone());
        let mut first_sequence = Sequence(0);
        while first_sequence.0 < store.get_checkpoint().entry_count {
            let page = store.get_reader().run_query(ListBookEntries { first_sequence })?;
            for posting in page.entries.iter().filter_map(|entry| books.post_entry(entry)) {
                if posting.time_ms < start_ms {
                    opening.add_posting(&posting);
                }
                if posting.time_ms <= time_ms {
                    closing.add_posting(&posting);
                }
            }
            books.totals.check_page(&page)?;
            first_sequence = page.next_sequence;
        }
        Ok(BookReport::new(time_ms, &opening, &closing))
    }
}
