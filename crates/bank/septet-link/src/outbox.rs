//! The outgoing queue of one connection.

use std::{collections::VecDeque, sync::Arc};

use commonware_runtime::IoBufs;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::frame::{MAX_FRAGMENT_SIZE, Message};

/// Bytes that each of the two queues contributes to one socket write, so that neither starves the other.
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
    _reservation: OwnedSemaphorePermit,
}

/// Messages that wait to be written. Single-record messages have their own queue, so bulk transfers do not delay them.
#[derive(Default)]
pub(crate) struct Outbox {
    queues: Mutex<[VecDeque<QueuedMessage>; 2]>,
    message_queued: Notify,
}

impl Outbox {
    /// Queues `message` and holds `reservation` until its last fragment is taken.
    pub fn push(&self, message: Message, reservation: OwnedSemaphorePermit) {
        let queue_index = usize::from(message.payload.len() > MAX_FRAGMENT_SIZE);
        self.queues.lock()[queue_index].push_back(QueuedMessage { message, offset: 0, _reservation: reservation });
        self.message_queued.notify_one();
    }

    /// Waits for a message and returns the records of one socket write. Cancellation loses no record.
    pub async fn wait_for_records(&self) -> Vec<IoBufs> {
        loop {
            let records = self.take_records();
            if !records.is_empty() {
                return records;
            }
            self.message_queued.notified().await;
        }
    }

    fn take_records(&self) -> Vec<IoBufs> {
        let mut records = Vec::new();
        for queue in self.queues.lock().iter_mut() {
            let mut byte_count = 0;
            while byte_count < WRITE_QUANTUM
                && let Some(queued) = queue.front_mut()
            {
                let record = queued.message.encode_record(queued.offset);
                byte_count += record.len();
                records.push(record);
                queued.offset += MAX_FRAGMENT_SIZE;
                if queued.offset >= queued.message.payload.len() {
                    queue.pop_front();
                }
            }
        }
        records
    }
}
