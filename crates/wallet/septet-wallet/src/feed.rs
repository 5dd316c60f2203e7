//! The wallet's events in the order in which it learned of them. Each is saved in the step that causes it.

use crate::records::{Partition, Records, Write, decode_value, encode_value};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_account::{Event, Failure, HistoryEntry, Instruction, PaymentId};

/// Something that has changed the balance or ended a payment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FeedEvent {
    /// The history has a new entry.
    Recorded(HistoryEntry),
    /// A payment has ended unpaid.
    Failed(PaymentId, Failure),
    /// A restart of the ledger has removed an entry from the history.
    Lost(HistoryEntry),
    /// Has the instruction of the [`Self::Failed`] that follows, if its attempt has expired or a restart has lost it.
    Abandoned(Box<Instruction>, Failure),
}

impl FeedEvent {
    pub(crate) fn from_event(event: &Event) -> Option<Self> {
        match event {
            Event::Recorded(entry) => Some(Self::Recorded(entry.clone())),
            Event::Failed(id, failure) => Some(Self::Failed(*id, *failure)),
            Event::Lost(entry) => Some(Self::Lost(entry.clone())),
            Event::Abandoned(instruction, failure) => Some(Self::Abandoned(instruction.clone(), *failure)),
            _ => None,
        }
    }
}

/// The position after one event of one copy of a wallet. The default is the start of the feed.
///
/// A copy that lacks the event reads from the start, so a consumer must tolerate repeated events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedCursor {
    /// The number of events up to the position.
    pub event_count: u64,
    /// A random value that is stored with the last of them.
    pub nonce: u64,
}

impl FeedCursor {
    /// Moves the end of the feed past `event`, and returns the write that stores it.
    pub(crate) fn append_event(&mut self, event: &FeedEvent) -> Write {
        *self = Self { event_count: self.event_count + 1, nonce: rand::random() };
        (Partition::FEED, self.event_count.to_be_bytes().into(), Some(encode_value(&(*self, event))))
    }
}

pub(crate) fn read_feed(
    records: &Records,
    after: FeedCursor,
    max_count: usize,
) -> Result<Vec<(FeedCursor, FeedEvent)>> {
    let last_value = records.read_value(Partition::FEED, &after.event_count.to_be_bytes())?;
    let last_event = last_value.map(|bytes| decode_value::<(FeedCursor, FeedEvent)>(&bytes)).transpose()?;
    let start = if last_event.is_some_and(|(cursor, _)| cursor == after) { after.event_count + 1 } else { 0 };
    let values = records.list_range(Partition::FEED, &start.to_be_bytes(), max_count)?;
    values.iter().map(|(_, bytes)| decode_value(bytes)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_from_the_start_after_a_cursor_of_another_copy() {
        let events = [Failure::Frozen, Failure::Expired, Failure::Lost]
            .map(|failure| FeedEvent::Failed(septet_crypto::decode(&[1; 16]).unwrap(), failure));
        let [original, copy] = [(); 2].map(|()| {
            let (mut records, mut end) = (Records::default(), FeedCursor::default());
            records.write_records(events.iter().map(|event| end.append_event(event)).collect()).unwrap();
            records
        });
        let list_events = |records: &Records, after| -> Vec<_> {
            read_feed(records, after, 10).unwrap().into_iter().map(|(_, event)| event).collect()
        };
        let (cursor, _) = read_feed(&original, FeedCursor::default(), 2).unwrap().pop().unwrap();
        assert_eq!(list_events(&original, cursor), events[2..]);
        assert_eq!(list_events(&copy, cursor), events);
        assert_eq!(list_events(&original, FeedCursor { event_count: u64::MAX, ..cursor }), events);
    }
}
