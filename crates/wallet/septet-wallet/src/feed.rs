//! The wallet's events in the order in which it learned of them. Each is saved in the step that causes it.

use crate::records::{Partition, Records, Write, decode_value, encode_value};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_account::{Event, Failure, HistoryEntry, Instruction, PaymentId, Table};
use septet_crypto::encode;

/// The feed keeps between one and two times this many events, and deletes this many at a time.
const RETAINED_EVENT_COUNT: u64 = 1 << 16;
/// Marks the `event_count` of a cursor that is within the history.
const HISTORY_FLAG: u64 = 1 << 63;

/// Something that has changed the balance or ended a payment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FeedEvent {
    /// The history has a new entry.
    Recorded(HistoryEntry),
    /// A payment has ended unpaid.
    Failed(PaymentId, Failure),
    /// A restart of the ledger has removed an entry from the history.
    Lost(HistoryEntry),
    /// Has the instruction of the [`Self::Failed`] that follows, if no command may have reported that failure.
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
/// A copy that lacks the event reads from the start, so a consumer must tolerate repeated events. Once the feed has
/// deleted old events, it starts with a [`FeedEvent::Recorded`] for each entry of the history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedCursor {
    /// The number of events up to the position.
    pub event_count: u64,
    /// A random value that is stored with the last of them.
    pub nonce: u64,
}

impl FeedCursor {
    /// Moves the end of the feed past `event`, and returns the writes that store it and delete old events.
    pub(crate) fn append_event(&mut self, event: &FeedEvent) -> Vec<Write> {
        *self = Self { event_count: self.event_count + 1, nonce: rand::random() };
        let create_write = |event_count: u64, value| (Partition::FEED, event_count.to_be_bytes().into(), value);
        let mut writes = vec![create_write(self.event_count, Some(encode_value(&(*self, event))))];
        let last_deleted = self.event_count.saturating_sub(RETAINED_EVENT_COUNT);
        if last_deleted > 0 && last_deleted.is_multiple_of(RETAINED_EVENT_COUNT) {
            writes.extend(
                (last_deleted - RETAINED_EVENT_COUNT + 1..=last_deleted).map(|count| create_write(count, None)),
            );
        }
        writes
    }
}

type Events = Vec<(FeedCursor, FeedEvent)>;

fn list_events(records: &Records, first_count: u64, max_count: usize) -> Result<Events> {
    let values = records.list_range(Partition::FEED, &first_count.to_be_bytes(), max_count)?;
    values.iter().map(|(_, bytes)| decode_value(bytes)).collect()
}

/// Lists the history after the cursor `after`, or from its start if that cursor is not within it.
///
/// A cursor has the index of its entry as `nonce`. Its `event_count` depends on `first_event`, the oldest of the feed,
/// so that it is void in another copy, and once the feed has deleted the events of entries that it may have passed.
fn list_history(records: &Records, first_event: FeedCursor, after: FeedCursor, max_count: usize) -> Result<Events> {
    let event_count = HISTORY_FLAG | first_event.nonce;
    let start_index = if after.event_count == event_count { after.nonce.saturating_add(1) } else { 0 };
    let start_key = encode(&((start_index / 2).to_be_bytes(), start_index % 2 == 1));
    let convert_entry = |(_, bytes): &(Vec<u8>, Vec<u8>)| {
        let entry = HistoryEntry::from_bytes(bytes)?;
        let nonce = 2 * entry.get_reference().sequence.0 + u64::from(matches!(entry, HistoryEntry::Received(_)));
        Ok((FeedCursor { event_count, nonce }, FeedEvent::Recorded(entry)))
    };
    records.list_range(Table::History.into(), &start_key, max_count)?.iter().map(convert_entry).collect()
}

pub(crate) fn read_feed(records: &Records, after: FeedCursor, max_count: usize) -> Result<Events> {
    if list_events(records, after.event_count, 1)?.first().is_some_and(|(cursor, _)| *cursor == after) {
        return list_events(records, after.event_count + 1, max_count);
    }
    let mut events = match list_events(records, 0, 1)?.first() {
        Some(&(first_event, _)) if first_event.event_count > 1 => list_history(records, first_event, after, max_count)?,
        _ => Vec::new(),
    };
    events.extend(list_events(records, 0, max_count - events.len())?);
    Ok(events)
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
            records.write_records(events.iter().flat_map(|event| end.append_event(event)).collect()).unwrap();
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

    #[test]
    fn replaces_old_events_by_the_history() {
        let create_entry = |sequence| {
            HistoryEntry::Received(septet_account::ReceivedPayment {
                reference: septet_ledger::PaymentReference::new(septet_ledger::Sequence(sequence), &Default::default()),
                time_ms: 0,
                kind: septet_account::ReceivedKind::Payment,
                amount: Default::default(),
                memo: Default::default(),
                tag: septet_ledger::NoteTag([0; 16]),
                request_fingerprint: None,
            })
        };
        let (mut records, mut end) = (Records::default(), FeedCursor::default());
        let failure = FeedEvent::Failed(PaymentId([1; 16]), Failure::Frozen);
        let mut append_entry = |records: &mut Records, sequence: u64, failure_count| {
            let (key, entry) = (encode(&(sequence.to_be_bytes(), true)), create_entry(sequence));
            let mut writes = end.append_event(&FeedEvent::Recorded(entry.clone()));
            writes.push((Table::History.into(), key, Some(septet_crypto::encoding::encode_versioned(1, &entry))));
            writes.extend((0..failure_count).flat_map(|_| end.append_event(&failure)));
            records.write_records(writes).unwrap();
        };
        let read_next = |records: &Records, after| read_feed(records, after, 1).unwrap().pop().unwrap();
        append_entry(&mut records, 5, 0);
        let (deleted_cursor, _) = read_next(&records, FeedCursor::default());
        append_entry(&mut records, 7, 2 * RETAINED_EVENT_COUNT - 2);
        assert_eq!(records.list_records(Partition::FEED).unwrap().len() as u64, RETAINED_EVENT_COUNT);

        let (mut cursor, mut cursors) = (deleted_cursor, Vec::new());
        for expected in [FeedEvent::Recorded(create_entry(5)), FeedEvent::Recorded(create_entry(7)), failure.clone()] {
            let event;
            (cursor, event) = read_next(&records, cursor);
            assert_eq!(event, expected);
            cursors.push(cursor);
        }
        assert_eq!(read_next(&records, cursor).0.event_count, RETAINED_EVENT_COUNT + 2);

        // The reader has passed the position of this entry, whose event is deleted before it continues.
        append_entry(&mut records, 3, 2 * RETAINED_EVENT_COUNT);
        assert_eq!(read_next(&records, cursors[0]).1, FeedEvent::Recorded(create_entry(3)));
    }
}
