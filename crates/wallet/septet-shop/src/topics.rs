//! Wakes the calls that wait for a change. A change costs nothing for the calls that wait for another.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit, watch},
    time::{Instant, timeout_at},
};

use crate::{
    error::{ErrorCode, Result},
    model::Request,
};

/// Something for which a call of the API can wait.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    Payments,
    Request(String),
    Transfer(String),
}

pub struct Topics {
    /// It has an entry while the topic has a subscription. The value is the request that the last change has paid.
    senders: Mutex<HashMap<Topic, watch::Sender<Option<Request>>>>,
    long_poll_permits: Semaphore,
}

/// Receives the changes of one topic that follow its creation.
pub struct Subscription<'a> {
    pub deadline: Instant,
    topics: &'a Topics,
    topic: Topic,
    /// It is `None` only during the drop.
    receiver: Option<watch::Receiver<Option<Request>>>,
    permit: Option<SemaphorePermit<'a>>,
}

impl Topics {
    pub fn new(max_long_poll_count: usize) -> Self {
        Self { senders: Mutex::default(), long_poll_permits: Semaphore::new(max_long_poll_count) }
    }

    pub fn subscribe(&self, topic: Topic, timeout: Duration) -> Subscription<'_> {
        let receiver = Some(self.senders.lock().entry(topic.clone()).or_default().subscribe());
        Subscription { deadline: Instant::now() + timeout, topics: self, topic, receiver, permit: None }
    }

    /// Wakes the subscribers of `topic`. They answer with `paid_request`, or else query the database again.
    pub fn announce_change(&self, topic: &Topic, paid_request: Option<Request>) {
        self.senders.lock().get(topic).map(|sender| sender.send_replace(paid_request));
    }

    pub fn announce_all_changes(&self) {
        self.senders.lock().values().for_each(|sender| drop(sender.send_replace(None)));
    }
}

impl Subscription<'_> {
    pub fn has_expired(&self) -> bool {
        Instant::now() >= self.deadline
    }

    /// Returns at the next change or at the deadline, with the request that the change has paid.
    pub async fn wait_for_change(&mut self) -> Result<Option<Request>> {
        if self.permit.is_none() {
            let to_error =
                |_| ErrorCode::Unavailable.with_message("too many calls are waiting; follow /v1/payments instead");
            self.permit = Some(self.topics.long_poll_permits.try_acquire().map_err(to_error)?);
        }
        let receiver = self.receiver.as_mut().expect("the subscription is not dropped");
        let result = timeout_at(self.deadline, receiver.changed()).await;
        Ok(result.ok().and_then(|_| receiver.borrow_and_update().clone()))
    }
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        let mut senders = self.topics.senders.lock();
        self.receiver = None;
        if senders.get(&self.topic).is_some_and(watch::Sender::is_closed) {
            senders.remove(&self.topic);
        }
    }
}
