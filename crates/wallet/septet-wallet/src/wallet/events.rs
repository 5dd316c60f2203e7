//! Subscriptions to the feed, and the part of it that the user has seen.

use super::Wallet;
use crate::engine::{Draft, Store};
use crate::records::Partition;
use crate::{FeedCursor, FeedEvent, Result, feed};
use septet_account::HistoryEntry;
use std::collections::BTreeSet;

fn get_entry_key(entry: &HistoryEntry) -> Vec<u8> {
    septet_crypto::encode(&match entry {
        HistoryEntry::Sent(payment) => (payment.reference, false),
        HistoryEntry::Received(payment) => (payment.reference, true),
    })
}

impl Wallet {
    /// Returns up to `max_count` of the events that follow `after`, each with the cursor that follows it.
    pub async fn read_feed(&self, after: FeedCursor, max_count: usize) -> Result<Vec<(FeedCursor, FeedEvent)>> {
        self.engine.read_store(move |store| Ok(feed::read_feed(&store.records, after, max_count)?)).await
    }

    /// Like [`Self::read_feed`], and waits until there is an event.
    pub async fn wait_for_feed(&self, after: FeedCursor, max_count: usize) -> Result<Vec<(FeedCursor, FeedEvent)>> {
        let empty_ends = [after, FeedCursor::default()];
        self.engine.wait_until(u64::MAX, |activity, _| !empty_ends.contains(&activity.feed_end)).await?;
        self.read_feed(after, max_count).await
    }

    /// Returns the events that the user has not seen, and the cursor for [`Self::mark_events_reported`].
    pub async fn list_unreported_events(&self) -> Result<(Vec<FeedEvent>, FeedCursor)> {
        let list_events = |store: &Store| {
            let records = store.records.list_records(Partition::REPORTED_ENTRIES)?;
            let keys: BTreeSet<_> = records.into_iter().map(|(key, _)| key).collect();
            let events = feed::read_feed(&store.records, store.state.reported_cursor, usize::MAX)?.into_iter();
            let is_reported =
                |event: &FeedEvent| matches!(event, FeedEvent::Recorded(entry) if keys.contains(&get_entry_key(entry)));
            Ok((events.map(|(_, event)| event).filter(|event| !is_reported(event)).collect(), store.state.feed_end))
        };
        self.engine.read_store(list_events).await
    }

    /// Records that the user has seen the events up to `cursor`.
    pub async fn mark_events_reported(&self, cursor: FeedCursor) -> Result<()> {
        let prepare = move |draft: &mut Draft<'_>| {
            draft.store.state.reported_cursor = cursor;
            if cursor == draft.store.state.feed_end {
                let records = draft.store.records.list_records(Partition::REPORTED_ENTRIES)?;
                draft.writes.extend(records.into_iter().map(|(key, _)| (Partition::REPORTED_ENTRIES, key, None)));
            }
            Ok(())
        };
        self.engine.run_command(Vec::new(), prepare).await
    }

    /// Records that the user has seen `entries`, such as the result of a payment.
    pub async fn mark_entries_reported(&self, entries: &[HistoryEntry]) -> Result<()> {
        let to_write = |entry| (Partition::REPORTED_ENTRIES, get_entry_key(entry), Some(Vec::new()));
        let writes: Vec<_> = entries.iter().map(to_write).collect();
        let prepare = |draft: &mut Draft<'_>| {
            draft.writes.extend(writes);
            Ok(())
        };
        self.engine.run_command(Vec::new(), prepare).await
    }
}
