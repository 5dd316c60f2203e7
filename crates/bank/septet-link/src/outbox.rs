//! The outgoing queues of one connection.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::SystemTime,
};

use commonware_runtime::{Clock, IoBufs};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::{
    Priority,
    frame::{Fragment, MAX_FRAGMENT_SIZE, Message, MessageKind, is_flow_controlled},
    window::{ACKNOWLEDGEMENT_THRESHOLD, Window},
};

/// The most bytes that each queue contributes to one socket write.
const WRITE_QUANTUM: usize = 128 << 10;
/// Bytes charged per message in addition to its payload, which bounds the number of empty messages.
const MESSAGE_OVERHEAD: usize = 128;

/// A limit on the bytes buffered for one peer. Clones share it.
#[derive(Clone)]
pub(crate) struct ByteBudget(Arc<Semaphore>);

impl ByteBudget {
    pub fn new(byte_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(byte_count)))
    }

    pub fn try_reserve(&self, payload_size: usize) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_many_owned((payload_size + MESSAGE_OVERHEAD) as u32).ok()
    }

    pub async fn reserve(&self, payload_size: usize) -> Option<OwnedSemaphorePermit> {
        self.0.clone().acquire_many_owned((payload_size + MESSAGE_OVERHEAD) as u32).await.ok()
    }

    /// Makes pending and future reservations fail.
    pub fn close(&self) {
        self.0.close();
    }
}

struct QueuedMessage {
    message: Message,
    offset: usize,
    reservation: OwnedSemaphorePermit,
}

/// A first-in, first-out queue with an index by call id, because a peer can cancel thousands of calls per second.
#[derive(Default)]
struct MessageQueue {
    by_sequence: BTreeMap<u64, QueuedMessage>,
    /// The call id and the sequence number of each message except notifications. A faulty peer can repeat a call id.
    call_index: BTreeSet<(u64, u64)>,
}

impl MessageQueue {
    fn is_empty(&self) -> bool {
        self.by_sequence.is_empty()
    }

    fn push_message(&mut self, queued: QueuedMessage) {
        let sequence = self.by_sequence.last_key_value().map_or(0, |(sequence, _)| sequence + 1);
        if queued.message.kind != MessageKind::Notification {
            self.call_index.insert((queued.message.call_id, sequence));
        }
        self.by_sequence.insert(sequence, queued);
    }

    fn get_first_mut(&mut self) -> Option<&mut QueuedMessage> {
        self.by_sequence.values_mut().next()
    }

    fn remove_first(&mut self) {
        if let Some((sequence, queued)) = self.by_sequence.pop_first() {
            self.call_index.remove(&(queued.message.call_id, sequence));
        }
    }

    fn remove_call(&mut self, call_id: u64) -> Option<QueuedMessage> {
        let key @ (_, sequence) = *self.call_index.range((call_id, 0)..=(call_id, u64::MAX)).next()?;
        self.call_index.remove(&key);
        self.by_sequence.remove(&sequence)
    }
}

/// The messages of one priority that do not bypass it, and the bytes of that priority that the peer has sent.
struct Lane {
    queue: MessageQueue,
    window: Option<Window>,
    received_count: u64,
    acknowledged_count: u64,
}

impl Lane {
    fn get_fragment_size(&self) -> Option<usize> {
        self.window.as_ref().map_or(Some(MAX_FRAGMENT_SIZE), Window::get_fragment_size)
    }

    fn is_acknowledgement_due(&self) -> bool {
        self.received_count >= self.acknowledged_count + ACKNOWLEDGEMENT_THRESHOLD as u64
    }
}

struct Queues {
    /// The single-record messages without flow control, which are written first.
    immediate: VecDeque<QueuedMessage>,
    lanes: [Lane; Priority::ALL.len()],
}

/// The records of one socket write, and those of them that are under flow control.
#[derive(Default)]
pub(crate) struct Write {
    pub records: Vec<IoBufs>,
    pub fragments: Vec<Fragment>,
}

/// Messages that wait to be written, by priority.
pub(crate) struct Outbox {
    queues: Mutex<Queues>,
    changed: Notify,
}

impl Default for Outbox {
    fn default() -> Self {
        let lanes = Priority::ALL.map(|priority| Lane {
            queue: MessageQueue::default(),
            window: priority.create_window(),
            received_count: 0,
            acknowledged_count: 0,
        });
        Self { queues: Mutex::new(Queues { immediate: VecDeque::new(), lanes }), changed: Notify::new() }
    }
}

impl Outbox {
    /// Queues `message` and holds `reservation` until its last fragment is taken.
    pub fn push(&self, message: Message, reservation: OwnedSemaphorePermit) {
        let (priority, size) = (message.priority, message.payload.len());
        let queues = &mut *self.queues.lock();
        let is_immediate = size <= MAX_FRAGMENT_SIZE && !is_flow_controlled(priority, size);
        let queued = QueuedMessage { message, offset: 0, reservation };
        if is_immediate {
            queues.immediate.push_back(queued);
        } else {
            queues.lanes[priority as usize].queue.push_message(queued);
        }
        self.changed.notify_one();
    }

    /// Removes the message of `call_id` from the queue of `priority`, and returns whether it was there.
    ///
    /// If it has been written in part, the peer is told to discard that part.
    pub fn remove_message(&self, priority: Priority, call_id: u64) -> bool {
        let queues = &mut *self.queues.lock();
        let Some(queued) = queues.lanes[priority as usize].queue.remove_call(call_id) else { return false };
        if queued.offset > 0 {
            let message = Message::create_empty(MessageKind::Cancellation, priority, call_id);
            // It must precede the next fragment of its lane. Each write leaves at most one partial message per lane.
            queues.immediate.push_front(QueuedMessage { message, offset: 0, reservation: queued.reservation });
            self.changed.notify_one();
        }
        true
    }

    /// Returns whether a message of `priority` waits, either for its window or in a queue below the process.
    pub fn has_backlog(&self, priority: Priority, now: SystemTime) -> bool {
        let lane = &self.queues.lock().lanes[priority as usize];
        (!lane.queue.is_empty() && lane.get_fragment_size().is_none())
            || lane.window.as_ref().is_some_and(|window| window.is_overdue(now))
    }

    /// Counts a `fragment` of the peer, for the next acknowledgement.
    pub fn record_arrival(&self, fragment: &Fragment) {
        let lane = &mut self.queues.lock().lanes[fragment.priority as usize];
        lane.received_count += fragment.size as u64;
        if lane.is_acknowledgement_due() {
            self.changed.notify_one();
        }
    }

    /// Applies the peer's acknowledgement of `byte_count` bytes in total, and returns whether it is valid.
    pub fn acknowledge_bytes(&self, priority: Priority, byte_count: u64, now: SystemTime) -> bool {
        let lane = &mut self.queues.lock().lanes[priority as usize];
        if !lane.queue.is_empty() {
            self.changed.notify_one();
        }
        lane.window.as_mut().is_some_and(|window| window.acknowledge_bytes(byte_count, now))
    }

    /// Waits until a record may be written, and returns one socket write. Cancellation loses no record.
    pub async fn wait_for_write(&self, clock: &impl Clock) -> Write {
        loop {
            let write = self.take_write(clock);
            if !write.records.is_empty() {
                return write;
            }
            self.changed.notified().await;
        }
    }

    fn take_write(&self, clock: &impl Clock) -> Write {
        let (mut write, queues) = (Write::default(), &mut *self.queues.lock());
        for (priority, lane) in Priority::ALL.into_iter().zip(&mut queues.lanes) {
            if lane.is_acknowledgement_due() {
                lane.acknowledged_count = lane.received_count;
                let message = Message::create_empty(MessageKind::Acknowledgement, priority, lane.received_count);
                write.records.push(message.encode_record(0..0));
            }
        }
        let mut byte_count = 0;
        while byte_count < WRITE_QUANTUM
            && let Some(QueuedMessage { message, .. }) = queues.immediate.pop_front()
        {
            byte_count += message.payload.len() + MESSAGE_OVERHEAD;
            write.records.push(message.encode_record(0..message.payload.len()));
        }
        for lane in &mut queues.lanes {
            let mut byte_count = 0;
            while byte_count < WRITE_QUANTUM
                && let Some(max_size) = lane.get_fragment_size()
                && let Some(QueuedMessage { message, offset, .. }) = lane.queue.get_first_mut()
            {
                let size = max_size.min(message.payload.len() - *offset);
                write.records.push(message.encode_record(*offset..*offset + size));
                byte_count += size;
                *offset += size;
                let remaining_size = message.payload.len() - *offset;
                if let Some(window) = &mut lane.window {
                    window.record_fragment(size, clock.current());
                    let Message { priority, call_id, .. } = *message;
                    write.fragments.push(Fragment { priority, call_id, size, remaining_size });
                }
                if remaining_size == 0 {
                    lane.queue.remove_first();
                }
            }
        }
        write
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner as _, deterministic};

    use super::*;
    use crate::frame::Reassembler;

    #[test]
    fn cancels_partial_and_queued_messages_and_keeps_the_order_of_the_others() {
        const SIZE: usize = 3 * MAX_FRAGMENT_SIZE;
        deterministic::Runner::default().start(|clock| async move {
            let (outbox, budget) = (Outbox::default(), ByteBudget::new(usize::from(u16::MAX) << 10));
            let push_message = |priority, call_id, size| {
                let message = Message { kind: MessageKind::Payload, priority, call_id, payload: vec![0; size].into() };
                outbox.push(message, budget.try_reserve(size).unwrap());
            };
            [1, 5, 3, 3, 2].into_iter().for_each(|call_id| push_message(Priority::Normal, call_id, SIZE));
            let mut reassembler = Reassembler::new(SIZE, ByteBudget::new(2 * SIZE));
            let (mut byte_count, mut messages) = (0, Vec::new());
            let mut transfer_write = || {
                let Write { records, fragments } = outbox.take_write(&clock);
                let has_records = !records.is_empty();
                for record in records {
                    let message = reassembler.push_record(record.coalesce().into()).unwrap().message;
                    let normal_message = message.filter(|message| message.priority == Priority::Normal);
                    messages.extend(normal_message.map(|message| (message.kind, message.call_id)));
                }
                byte_count += fragments.iter().map(|fragment| fragment.size as u64).sum::<u64>();
                outbox.acknowledge_bytes(Priority::Normal, byte_count, clock.current());
                has_records
            };
            transfer_write();
            // These fill more than one write, and the cancellation must not wait behind them.
            (0..2 * WRITE_QUANTUM / MESSAGE_OVERHEAD).for_each(|_| push_message(Priority::Urgent, 0, 0));
            let results = [1, 1, 3, 4].map(|call_id| outbox.remove_message(Priority::Normal, call_id));
            assert_eq!(results, [true, false, true, false]);
            while transfer_write() {}
            let payloads = [5, 3, 2].map(|call_id| (MessageKind::Payload, call_id));
            assert_eq!(messages, [&[(MessageKind::Cancellation, 1)], &payloads[..]].concat());
            assert!(outbox.queues.lock().lanes.iter().all(|lane| lane.queue.call_index.is_empty()));
        });
    }
}
